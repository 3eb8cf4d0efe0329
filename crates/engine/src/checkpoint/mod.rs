//! Checkpoints: edges, flags, owners and the sequencer's state, and never a computed value.
//!
//! Every few seconds the leader calls for a *barrier*. Each worker then seals its journal as a *delta*, and now and
//! then copies its whole graph as a *base*. Both are saved in the background. A base and the deltas after it make a
//! checkpoint, which counts only once the control log says so. Deltas go on being added to the old base while a new one
//! is on its way.

mod checkpointer;
mod fallback;
mod handover;
mod load;
mod plan;
mod portable;
mod restore;
mod upload;

use std::borrow::Cow;

use bytes::Bytes;
use tidewater_model::format::{Format, FormatError, append, take};
use tidewater_model::{ClusterId, Rank};

pub use self::checkpointer::{Checkpointer, SaveProgress};
pub(crate) use self::fallback::Fallback;
pub(crate) use self::load::Loader;
pub(crate) use self::plan::Planner;
pub use self::plan::{Barrier, Urgency};
pub(crate) use self::restore::Restored;
use crate::{Checkpoint, ControlState, Epoch};

const OBJECT: Format = Format { name: "checkpoint object", tag: *b"TWck", version: 8 };
/// Release 0.1.0's objects differ only in the sequencer, whose reader takes both.
const RELEASED_OBJECT: Format = OBJECT.at_version(7);
/// The quickest. Higher ones save little more of a delta.
const COMPRESSION_LEVEL: i32 = 1;

/// Where checkpoints are, in the store and in a worker's cache.
pub const FOLDER: &str = "checkpoints";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    /// A worker's base, and which part of it. Each part begins with how many there are so far, and the
    /// first is saved last, so it has the full count.
    Base(Rank, usize),
    Delta(Rank),
    Sequencer,
    Probe,
}

/// An object's name. No name is ever written with two different contents.
fn key(epoch: &Epoch, barrier: u64, kind: Kind) -> String {
    format!("{}/{}", folder(epoch), name(barrier, kind))
}

fn folder(epoch: &Epoch) -> String {
    format!("{FOLDER}/{}-{}-{:016x}", epoch.cluster, epoch.number, epoch.nonce)
}

/// Whether a key is that of one of this cluster's checkpoint objects.
pub fn is_key_of(cluster: ClusterId, key: &str) -> bool {
    Origin::of(key).is_some_and(|origin| origin.cluster == cluster) && key.split('/').count() == 3
}

fn name(barrier: u64, kind: Kind) -> String {
    let name = match kind {
        Kind::Base(rank, 0) => format!("base-{rank}"),
        Kind::Base(rank, part) => format!("base-{rank}.{part}"),
        Kind::Delta(rank) => format!("delta-{rank}"),
        Kind::Sequencer => "sequencer".into(),
        Kind::Probe => "probe".into(),
    };
    format!("{barrier}.{name}")
}

/// Where workers try writing an empty object: among the checkpoints, so that it needs the same rights and is collected.
pub(crate) fn probe_key(epoch: &Epoch) -> String {
    key(epoch, 0, Kind::Probe)
}

/// Objects by which to tell that a store holds a checkpoint: the leader's last delta, if there is one, and its base.
pub(crate) fn identifying_keys(Checkpoint { epoch, base, head, .. }: &Checkpoint) -> impl Iterator<Item = String> {
    let delta = (head > base).then(|| key(epoch, *head, Kind::Delta(Epoch::LEADER)));
    delta.into_iter().chain([key(epoch, *base, Kind::Base(Epoch::LEADER, 0))])
}

/// An object holds its own name, so that a whole one in the wrong place is noticed too. Its contents are compressed.
fn seal(key: &str, pieces: Vec<Vec<u8>>) -> Bytes {
    let compressed = zstd::bulk::compress(&pieces.concat(), COMPRESSION_LEVEL).expect("any bytes can be compressed");
    seal_envelope(key, &compressed)
}

fn seal_envelope(key: &str, compressed: &[u8]) -> Bytes {
    OBJECT.seal(size_of::<usize>() + key.len() + compressed.len(), |bytes| {
        append(bytes, &key);
        bytes.extend_from_slice(compressed);
    })
}

fn open(key: &str, object: &[u8]) -> Result<Vec<u8>, FormatError> {
    zstd::decode_all(without_key(key, &open_envelope(object)?)?).map_err(|_| FormatError::Malformed(OBJECT.name))
}

fn open_envelope(object: &[u8]) -> Result<Cow<'_, [u8]>, FormatError> {
    if RELEASED_OBJECT.labels(object) { RELEASED_OBJECT.open(object) } else { OBJECT.open(object) }
}

fn without_key<'a>(key: &str, mut payload: &'a [u8]) -> Result<&'a [u8], FormatError> {
    if take::<&str>(&mut payload)? == key { Ok(payload) } else { Err(FormatError::Malformed(OBJECT.name)) }
}

/// What an object's name says about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin {
    pub cluster: ClusterId,
    pub epoch: u64,
    pub nonce: u64,
    pub barrier: u64,
}

impl Origin {
    pub(crate) fn of(key: &str) -> Option<Self> {
        let (folder, name) = key.strip_prefix(FOLDER)?.strip_prefix('/')?.split_once('/')?;
        let (cluster, folder) = folder.split_once('-')?;
        let (epoch, nonce) = folder.split_once('-')?;
        let (barrier, _) = name.split_once('.')?;
        Some(Self {
            cluster: cluster.parse().ok()?,
            epoch: epoch.parse().ok()?,
            nonce: u64::from_str_radix(nonce, 16).ok()?,
            barrier: barrier.parse().ok()?,
        })
    }

    /// Whether the object is no use to the checkpoints that any replica keeps, nor to any that a present or later epoch
    /// may yet commit. Once true it stays true, so it is safe to act on an old view of the control log. Another
    /// cluster's object never is.
    pub(crate) fn is_garbage(&self, state: &ControlState) -> bool {
        if state.cluster != Some(self.cluster) {
            return false;
        }
        let own = || state.checkpoints().chain(state.held_checkpoints()).filter(|it| it.epoch.number == self.epoch);
        let has_ended = self.epoch <= state.epoch_number() && state.epochs().all(|epoch| epoch.number != self.epoch);
        let is_past = has_ended || own().any(|checkpoint| self.barrier < checkpoint.base);
        is_past && !own().any(|checkpoint| (checkpoint.base..=checkpoint.head).contains(&self.barrier))
    }
}
