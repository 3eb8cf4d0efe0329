//! The graph at a cutoff, rebuilt from what the writers sent.

use std::collections::BTreeMap;

use tidewater_model::{Batch, Change, Edge, Record, Time, VertexId};
use tidewater_reference::{Graph, Snapshot};

use super::advance::Advance;
use super::positions::{Inclusion, Positions};
use crate::history::{BatchName, Micros};

/// It only moves forwards, and forgets each batch once it has applied it.
pub struct Replay {
    graph: Graph,
    window: Option<u32>,
    advance: Advance,
    cutoff: u64,
    waiting: BTreeMap<BatchName, (Time, Record)>,
}

/// One way that the batches in doubt and stream time may have gone, and the graph that it gives.
pub struct Possibility {
    /// Whether each batch in doubt is in. Those that the window has passed leave no tally, and are left out.
    pub taken: Vec<(BatchName, bool)>,
    /// Stream time before those batches.
    pub time: Time,
    pub graph: Snapshot,
}

impl Replay {
    pub fn new(
        window: Option<u32>,
        unix_time: Time,
        cutoff: u64,
        edges: &[Edge],
        flagged: &[VertexId],
        cleared: &[VertexId],
    ) -> Self {
        let mut graph = Graph::new(window);
        edges.iter().for_each(|&edge| graph.change(Change::Insert(edge)));
        flagged.iter().for_each(|&id| graph.change(Change::Flag(id)));
        cleared.iter().for_each(|&id| graph.change(Change::Clear(id)));
        let advance = Advance::new(unix_time, graph.stream_time());
        Self { graph, window, advance, cutoff, waiting: BTreeMap::new() }
    }

    pub fn sending(&mut self, name: BatchName, at: Micros, batch: Batch) {
        let times = batch.updates.iter().filter_map(|update| match update.change {
            Change::Insert(edge) => Some(edge.time),
            _ => None,
        });
        let time = times.max().unwrap_or(0);
        self.advance.sending(name, at, time);
        self.waiting.insert(name, (time, Record::Batch(batch)));
    }

    pub fn memory_full(&mut self, name: BatchName) {
        self.advance.memory_full(name);
    }

    pub fn sent(&mut self, name: BatchName, at: Micros) {
        self.advance.sent(name, at);
    }

    /// Holds later cutoffs to a stream time that this one has been shown to have reached.
    pub fn learn(&mut self, time: Time) {
        self.graph.apply(&Record::Advance(time), &[]);
    }

    /// The earliest cutoff that it can still rebuild.
    pub fn cutoff(&self) -> u64 {
        self.cutoff
    }

    /// Every graph that the cutoff may rightly have if it was read by `seen`, earliest stream time first. There is
    /// just one unless answers were lost or memory was full.
    pub fn possibilities(
        &mut self,
        positions: &Positions,
        cutoff: u64,
        seen: Micros,
    ) -> impl Iterator<Item = Possibility> + use<'_> {
        assert!(cutoff >= self.cutoff, "a replay only moves forwards");
        self.cutoff = cutoff;
        let mut due: Vec<_> =
            self.waiting.extract_if(.., |&name, _| positions.inclusion(name, cutoff) == Inclusion::In).collect();
        due.sort_by_key(|&(name, _)| positions.in_from(name));
        due.iter().for_each(|(_, (_, record))| self.graph.apply(record, &[]));

        let doubtful: Vec<_> = self
            .waiting
            .keys()
            .copied()
            .filter(|&name| positions.inclusion(name, cutoff) == Inclusion::Doubtful)
            .collect();
        let earliest = self.graph.stream_time();
        let times = earliest..=self.window.map_or(0, |_| self.advance.time_max(seen)).max(earliest);

        let choices = 1_usize << doubtful.len();
        let this = &*self;
        let ways = times.flat_map(move |time| (0..choices).map(move |choice| (time, choice)));
        ways.map(move |(time, choice)| {
            let taken = doubtful.iter().enumerate().map(|(bit, &name)| (name, choice >> bit & 1 == 1)).collect();
            this.suppose(taken, time)
        })
    }

    fn suppose(&self, mut taken: Vec<(BatchName, bool)>, time: Time) -> Possibility {
        if taken.is_empty() && time == self.graph.stream_time() {
            return Possibility { taken, time, graph: self.graph.snapshot() };
        }
        let mut graph = self.graph.clone();
        taken.iter().filter(|(_, is_in)| *is_in).for_each(|(name, _)| graph.apply(&self.waiting[name].1, &[]));
        graph.apply(&Record::Advance(time), &[]);
        let has_tally =
            |name| self.window.is_none_or(|window| self.waiting[&name].0.saturating_add(window) > graph.stream_time());
        taken.retain(|&(name, _)| has_tally(name));
        Possibility { taken, time, graph: graph.snapshot() }
    }
}
