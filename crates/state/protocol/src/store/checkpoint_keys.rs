//! The keys of checkpoints' objects.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_model::{ClusterId, Position, Rank};

use crate::control::{Checkpoint, ControlState};
use crate::epoch::{Epoch, Member};
use crate::settings::Settings;
use crate::term::Term;

/// Where checkpoints are, in the store and in a worker's cache.
pub const FOLDER: &str = "checkpoints";

/// Stands for a vacant rank in a list of names. No command line or host name can have it.
const VACANT: &str = "\0";

/// What an object of a checkpoint holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Kind {
    /// A worker's base, and which part of it. Each part begins with how many there are so far, and the
    /// first is saved last, so it has the full count.
    Base(Rank, usize),
    Delta(Rank),
    Sequencer,
    Probe,
}

/// An object's name. No name is ever written with two different contents.
pub fn key(epoch: &Epoch, barrier: u64, kind: Kind) -> String {
    format!("{}/{}", folder(epoch), name(barrier, kind))
}

/// Where an epoch's objects are.
pub fn folder(epoch: &Epoch) -> String {
    format!("{FOLDER}/{}-{}-{:016x}", epoch.cluster, epoch.number, epoch.nonce)
}

/// Whether a key is that of one of this cluster's checkpoint objects.
pub fn is_key_of(cluster: ClusterId, key: &str) -> bool {
    Origin::of(key).is_some_and(|origin| origin.cluster == cluster) && key.split('/').count() == 3
}

/// The last part of an object's key.
pub fn name(barrier: u64, kind: Kind) -> String {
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
pub fn probe_key(epoch: &Epoch) -> String {
    key(epoch, 0, Kind::Probe)
}

/// Objects by which to tell that a store holds a checkpoint: the leader's last delta, if there is one, and its base.
pub fn identifying_keys(Checkpoint { epoch, base, head, .. }: &Checkpoint) -> impl Iterator<Item = String> {
    let delta = (head > base).then(|| key(epoch, *head, Kind::Delta(epoch.leader())));
    delta.into_iter().chain([key(epoch, *base, Kind::Base(epoch.leader(), 0))])
}

/// What an object's name says about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Origin {
    pub cluster: ClusterId,
    pub epoch: u64,
    pub nonce: u64,
    pub barrier: u64,
}

impl Origin {
    /// Reads a key, if it is a checkpoint's.
    pub fn of(key: &str) -> Option<Self> {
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
    pub fn is_garbage(&self, state: &ControlState) -> bool {
        if state.cluster() != Some(self.cluster) {
            return false;
        }
        let kept = || state.checkpoints().chain(state.held_checkpoints()).chain(state.reserved_checkpoints());
        let own = || kept().filter(|it| it.epoch.number == self.epoch);
        let has_ended = self.epoch <= state.epoch_number() && state.epochs().all(|epoch| epoch.number != self.epoch);
        let is_past = has_ended || own().any(|checkpoint| self.barrier < checkpoint.base);
        is_past && !own().any(|checkpoint| (checkpoint.base..=checkpoint.head).contains(&self.barrier))
    }
}

impl Checkpoint {
    /// A backup's checkpoint in the cluster that is restored from it. It is of epoch 0, which comes before every claim.
    /// The `workers` are its [names by rank](Self::names_by_rank).
    pub fn restored(cluster: ClusterId, workers: &[String], barriers: RangeInclusive<u64>, cutoff: Position) -> Self {
        let member = |name: &String| Member {
            name: name.clone(),
            machine: String::new(),
            address: "".into(),
            incarnation: 0,
            zone: None,
        };
        let epoch = Epoch {
            cluster,
            number: 0,
            replica: 0,
            replicas: 1,
            is_shadow: false,
            is_voluntary: false,
            is_repairable: false,
            nonce: 0,
            home_key: 0,
            members: workers.iter().filter(|name| *name != VACANT).map(member).collect(),
            settings: Settings::default(),
            reason: "restored from a backup".into(),
            term: Term {
                vacant: (0..workers.len()).filter(|&rank| workers[rank] == VACANT).collect(),
                ..Term::default()
            },
        };
        Self { epoch: Arc::new(epoch), base: *barriers.start(), head: *barriers.end(), cutoff }
    }

    /// The names of the workers that saved it. Vacant ranks keep their places.
    pub fn names_by_rank(&self) -> Vec<String> {
        let name = |rank| if self.epoch.is_vacant(rank) { VACANT.into() } else { self.epoch.member(rank).name.clone() };
        (0..self.epoch.rank_count()).map(name).collect()
    }

    /// The names of its objects, but for the further parts of bases, which only their first parts name.
    pub fn first_names(&self) -> Vec<String> {
        let of_rank = |rank| {
            let deltas = (self.base + 1..=self.head).map(move |barrier| name(barrier, Kind::Delta(rank)));
            deltas.chain([name(self.base, Kind::Base(rank, 0))])
        };
        self.epoch.ranks().flat_map(of_rank).chain([self.sequencer_name()]).collect()
    }

    /// Whether a listing of the store has every one of its objects, given how many parts its bases have between them.
    pub fn is_whole_in(&self, listed: &BTreeSet<String>, base_parts: u64) -> bool {
        let has_part = |rank, part| listed.contains(&key(&self.epoch, self.base, Kind::Base(rank, part)));
        let parts = self.epoch.ranks().map(|rank| (0..).take_while(|&part| has_part(rank, part)).count() as u64);
        parts.sum::<u64>() == base_parts && self.first_names().iter().all(|name| listed.contains(&self.key_of(name)))
    }

    /// The name of the object with the ids that were seen.
    pub fn sequencer_name(&self) -> String {
        name(self.head, Kind::Sequencer)
    }

    /// Where the object of this name is in its cluster's store.
    pub fn key_of(&self, name: &str) -> String {
        format!("{}/{name}", folder(&self.epoch))
    }
}
