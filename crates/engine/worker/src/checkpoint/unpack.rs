//! Making a graph of a checkpoint's objects, within the memory limit under which that graph was admitted.
//!
//! Activities and notes are as large in a base as in memory, and deltas can add up to more than their base. So objects
//! stay compressed until their turn, and are dropped after it. Memory is looked at between the steps, and not estimated.

use std::io::Read;

use bytes::Bytes;
use tidewater_compute::Shape;
use tidewater_graph::base::{next_group, slot_count};
use tidewater_lanes::{Loading, Store};
use tidewater_model::Rank;
use tidewater_model::format::FormatError;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::LOADED_SLOT_BYTES;
use tidewater_protocol::store::checkpoint_objects::{OBJECT, open_envelope, split_part, without_key};

const MALFORMED: FormatError = FormatError::Malformed(OBJECT.name);
/// How much of a delta is replayed in one step.
const DELTA_STEP_BYTES: u64 = 1 << 18;

/// The contents of an object whose checksum and name are right.
pub(super) struct Compressed(Bytes);

impl Compressed {
    pub(super) fn of(key: &str, object: &Bytes) -> Result<Self, FormatError> {
        Ok(Self(match open_envelope(object)? {
            std::borrow::Cow::Borrowed(payload) => object.slice_ref(without_key(key, payload)?),
            converted => Bytes::copy_from_slice(without_key(key, &converted)?),
        }))
    }

    /// The parts of a tail, as one delta.
    pub(super) fn of_tail(parts: &[Bytes]) -> Option<Self> {
        (!parts.is_empty()).then(|| Self(parts.concat().into()))
    }

    pub(super) fn bytes(&self) -> u64 {
        self.0.len() as u64
    }

    pub(super) fn open(&self) -> Result<Vec<u8>, FormatError> {
        zstd::decode_all(&*self.0).map_err(|_| MALFORMED)
    }

    /// How many parts a base has, if this is its first.
    pub(super) fn part_count(&self) -> Result<usize, FormatError> {
        Ok(split_part(&self.open()?)?.0)
    }

    fn to_part(&self) -> Result<Bytes, FormatError> {
        let contents = Bytes::from(self.open()?);
        Ok(contents.slice_ref(split_part(&contents)?.1))
    }
}

impl AsRef<[u8]> for Compressed {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// One worker's graph, as of the last delta that has been replayed.
pub(super) struct Unpacking<EnsureRoom> {
    graph: Loading,
    ensure_room: EnsureRoom,
}

impl<EnsureRoom: Fn(u64) -> Result<(), EpochError>> Unpacking<EnsureRoom> {
    /// Reads a base. `ensure_room` is asked before each step, with the bytes that it takes if it is not a small one.
    pub(super) fn of_base(parts: Vec<Compressed>, shape: &Shape, ensure_room: EnsureRoom) -> Result<Self, EpochError> {
        let (mut parts, lanes) = (parts.into_iter(), &shape.lanes);
        let first = parts.next().ok_or(MALFORMED)?.to_part()?;
        let slots = slot_count(&first)?;
        ensure_room(u64::from(slots) * LOADED_SLOT_BYTES)?;
        let groups = std::iter::from_fn(|| {
            let group = Some(next_group(&mut parts, lanes, slots)).filter(|group| !group.is_empty())?;
            Some(lanes.map(0..lanes.count(), |lane, _| group.get(lane).map(Compressed::to_part)))
        });
        let later = groups.flatten().flatten().map(|part| ensure_room(0).and(part.map_err(EpochError::from)));
        let graph = itertools::process_results(later, |later| shape.read(std::iter::once(first).chain(later)))??;
        Ok(Self { graph, ensure_room })
    }

    pub(super) fn replay(&mut self, delta: Compressed) -> Result<(), EpochError> {
        let mut decoder = zstd::Decoder::with_buffer(&*delta.0).map_err(|_| MALFORMED)?;
        let mut entries = Vec::new();
        while decoder.by_ref().take(DELTA_STEP_BYTES).read_to_end(&mut entries).map_err(|_| MALFORMED)? > 0 {
            (self.ensure_room)(0)?;
            entries.drain(..self.graph.replay_start_of(&entries));
        }
        if entries.is_empty() { Ok(()) } else { Err(tidewater_graph::base::MALFORMED.into()) }
    }

    /// The graph, if the worker of this rank could have held it, and there is room to index it.
    pub(super) fn finish(self, rank: Rank) -> Result<Store, EpochError> {
        (self.ensure_room)(self.graph.used_count() as u64 * LOADED_SLOT_BYTES)?;
        Ok(self.graph.finish(rank)?)
    }
}
