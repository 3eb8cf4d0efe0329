//! A checkpoint outside its cluster: in a backup, or on the machine that verifies.
//!
//! There an object has only the last part of its key, its *name*. An object holds its own key, so it is sealed anew on the
//! way out and on the way in. Its contents stay as they are.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_model::format::FormatError;
use tidewater_model::{Change, ClusterId, Position, Time, Window};

use super::load::{Stored, split_part};
use super::{Kind, OBJECT, folder, name, open, open_envelope, seal_envelope, without_key};
use crate::leader::Sequencer;
use crate::{Checkpoint, Epoch, EpochError, Member, Settings};

impl Checkpoint {
    /// A backup's checkpoint in the cluster that is restored from it. It is of epoch 0, which comes before every claim.
    pub fn restored(cluster: ClusterId, workers: &[String], barriers: RangeInclusive<u64>, cutoff: Position) -> Self {
        let member =
            |name: &String| Member { name: name.clone(), machine: String::new(), address: "".into(), incarnation: 0 };
        let epoch = Epoch {
            cluster,
            number: 0,
            replica: 0,
            replicas: 1,
            is_shadow: false,
            is_voluntary: false,
            nonce: 0,
            home_key: 0,
            members: workers.iter().map(member).collect(),
            settings: Settings::default(),
            reason: "restored from a backup".into(),
        };
        Self { epoch: Arc::new(epoch), base: *barriers.start(), head: *barriers.end(), cutoff }
    }

    /// The names of its objects, but for the further parts of bases, which [`Checkpoint::take_out`] finds.
    pub fn first_names(&self) -> Vec<String> {
        let of_rank = |rank| {
            let deltas = (self.base + 1..=self.head).map(move |barrier| name(barrier, Kind::Delta(rank)));
            deltas.chain([name(self.base, Kind::Base(rank, 0))])
        };
        (0..self.epoch.members.len()).flat_map(of_rank).chain([self.sequencer_name()]).collect()
    }

    /// The name of the object with the ids that were seen.
    pub fn sequencer_name(&self) -> String {
        name(self.head, Kind::Sequencer)
    }

    /// Where the object of this name is in its cluster's store.
    pub fn key_of(&self, name: &str) -> String {
        format!("{}/{name}", folder(&self.epoch))
    }

    /// Checks an object from the store. Returns it sealed under its name, and the names of any further parts.
    pub fn take_out(&self, object_name: &str, stored: &[u8]) -> Result<(Bytes, Vec<String>), FormatError> {
        let key = self.key_of(object_name);
        let mut further = Vec::new();
        let is_first_part = |&rank: &usize| object_name == name(self.base, Kind::Base(rank, 0));
        if let Some(rank) = object_name.rsplit('-').next().and_then(|rank| rank.parse().ok()).filter(is_first_part) {
            let (parts, _) = split_part(&open(&key, stored)?)?;
            further.extend((1..parts).map(|part| name(self.base, Kind::Base(rank, part))));
        }
        Ok((rename(stored, &key, object_name)?, further))
    }

    /// The inverse of [`Checkpoint::take_out`]: the object as it is to be stored under [`Checkpoint::key_of`].
    pub fn take_in(&self, name: &str, object: &[u8]) -> Result<Bytes, FormatError> {
        rename(object, name, &self.key_of(name))
    }

    /// Reads the object that was taken out under [`Checkpoint::sequencer_name`].
    pub fn sequencer(&self, object: &[u8]) -> Result<Sequencer, FormatError> {
        let sequencer = Sequencer::decode(open(&self.sequencer_name(), object)?)?;
        if sequencer.position() == self.cutoff { Ok(sequencer) } else { Err(FormatError::Malformed(OBJECT.name)) }
    }

    /// Gives `visit` changes that make its graph, from all the objects that were taken out.
    pub fn changes(
        &self,
        objects: &BTreeMap<String, Bytes>,
        window: Option<Time>,
        mut visit: impl FnMut(Change),
    ) -> Result<(), EpochError> {
        let window = window.map(Window::new);
        let sequencer = objects.get(&self.sequencer_name()).ok_or(FormatError::Malformed(OBJECT.name))?;
        let now = self.sequencer(sequencer)?.stream_time();
        let read = |barrier, kind| {
            let name = name(barrier, kind);
            open(&name, objects.get(&name).ok_or(FormatError::Malformed(OBJECT.name))?)
        };
        for rank in 0..self.epoch.members.len() {
            let (parts, _) = split_part(&read(self.base, Kind::Base(rank, 0))?)?;
            let base = (0..parts).map(|part| read(self.base, Kind::Base(rank, part))).collect::<Result<_, _>>()?;
            let deltas = (self.base + 1..=self.head).map(|barrier| read(barrier, Kind::Delta(rank)));
            let graph =
                Stored { rank, base, deltas: deltas.collect::<Result<_, _>>()? }.into_graph(|_| Ok(()), drop)?;
            for slot in graph.owned() {
                let calls = graph.edge_pairs(slot).flat_map(|neighbour| graph.calls(slot, neighbour, window, now));
                calls.map(Change::Insert).for_each(&mut visit);
                if graph.is_flagged(slot) {
                    visit(Change::Flag(graph.id(slot)));
                } else if graph.is_cleared(slot) {
                    visit(Change::Clear(graph.id(slot)));
                }
            }
        }
        Ok(())
    }
}

fn rename(object: &[u8], old: &str, new: &str) -> Result<Bytes, FormatError> {
    Ok(seal_envelope(new, without_key(old, &open_envelope(object)?)?))
}
