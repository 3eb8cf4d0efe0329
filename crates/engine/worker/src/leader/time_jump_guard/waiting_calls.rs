//! The calls that are acknowledged, and too far ahead of stream time to count yet.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_graph::CrossChecked;
use tidewater_model::{Edge, Fields, Time, VertexId};
use tidewater_protocol::results::Waiting;

/// A call's time, its number, its caller, its callee and its weight. The number tells equal calls apart.
type ByTime = [CrossChecked; 5];
/// Its caller, its callee, its time, its number and its weight.
type ByEdge = [CrossChecked; 5];

/// The calls in two orders, so that neither a release nor an expiry looks at the others.
#[derive(Clone, Debug, Default)]
pub(super) struct WaitingCalls {
    by_time: BTreeSet<ByTime>,
    by_edge: BTreeSet<ByEdge>,
    /// The outcome, the handset and the cell of each call that has fields, by its number.
    fields: BTreeMap<CrossChecked, [CrossChecked; 3]>,
    pushed: u64,
}

impl WaitingCalls {
    pub(super) fn len(&self) -> u64 {
        self.by_time.len() as u64
    }

    /// How many are dated `time_max` or earlier. As a rule all are, so the others are the ones counted.
    pub(super) fn count_until(&self, time_max: Time) -> u64 {
        self.len() - self.by_time.range(key([u64::from(time_max) + 1, 0, 0, 0, 0])..).count() as u64
    }

    pub(super) fn earliest(&self) -> Option<Time> {
        self.by_time.first().map(|entry| call(entry).time)
    }

    pub(super) fn summary(&self) -> Option<Waiting> {
        Some(Waiting { calls: self.len(), earliest: self.earliest()?, latest: call(self.by_time.last()?).time })
    }

    /// Earliest first.
    pub(super) fn iter(&self) -> impl Iterator<Item = (Edge, Option<Fields>)> {
        self.by_time.iter().map(|entry @ [_, number, ..]| (call(entry), self.fields.get(number).copied().map(unpack)))
    }

    #[cold]
    pub(super) fn push(&mut self, Edge { src, dst, weight, time }: Edge, fields: Option<Fields>) {
        self.pushed += 1;
        if let Some(fields) = fields {
            let packed = [fields.outcome_bits().into(), fields.imei, fields.cell];
            self.fields.insert(CrossChecked::new(self.pushed), packed.map(CrossChecked::new));
        }
        self.by_time.insert(key([time.into(), self.pushed, src, dst, weight.into()]));
        self.by_edge.insert(key([src, dst, time.into(), self.pushed, weight.into()]));
    }

    pub(super) fn pop_earliest(&mut self) -> Option<(Edge, Option<Fields>)> {
        let entry = self.by_time.pop_first()?;
        let [time, number, src, dst, weight] = entry.map(CrossChecked::get);
        self.by_edge.remove(&key([src, dst, time, number, weight]));
        Some((call(&entry), self.fields.remove(&CrossChecked::new(number)).map(unpack)))
    }

    #[inline]
    pub(super) fn remove_edge(&mut self, src: VertexId, dst: VertexId) {
        if self.by_edge.is_empty() {
            return;
        }
        let of_edge = key([src, dst, 0, 0, 0])..key([src, dst, u64::MAX, 0, 0]);
        for entry in self.by_edge.extract_if(of_edge, |_| true) {
            let [_, _, time, number, weight] = entry.map(CrossChecked::get);
            self.by_time.remove(&key([time, number, src, dst, weight]));
            self.fields.remove(&CrossChecked::new(number));
        }
    }
}

fn key(fields: [u64; 5]) -> [CrossChecked; 5] {
    fields.map(CrossChecked::new)
}

fn unpack(packed: [CrossChecked; 3]) -> Fields {
    let [outcome, imei, cell] = packed.map(CrossChecked::get);
    Fields::from_outcome_bits(outcome as u32, imei, cell)
}

fn call(entry: &ByTime) -> Edge {
    let [time, _, src, dst, weight] = entry.map(CrossChecked::get);
    Edge { src, dst, weight: weight as u32, time: time as Time }
}
