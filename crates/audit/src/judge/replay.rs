//! The graph at a cutoff, rebuilt from what the writers sent.

use std::collections::BTreeMap;

use tidewater_model::{Batch, Change, Edge, Record, Time, VertexId};
use tidewater_reference::{Graph, Snapshot};

use super::ledger::{Ledger, Standing};
use crate::history::BatchName;

/// It only moves forwards, and forgets each batch once it has applied it.
pub struct Replay {
    graph: Graph,
    has_window: bool,
    cutoff: u64,
    waiting: BTreeMap<BatchName, (Time, Record)>,
}

/// One way that the batches in doubt may have gone, and the graph that it gives.
pub struct Possibility {
    pub taken: Vec<(BatchName, bool)>,
    pub graph: Snapshot,
}

impl Replay {
    pub fn new(window: Option<u32>, cutoff: u64, edges: &[Edge], flagged: &[VertexId]) -> Self {
        let mut graph = Graph::new(window);
        edges.iter().for_each(|&edge| graph.change(Change::Insert(edge)));
        flagged.iter().for_each(|&id| graph.change(Change::Flag(id)));
        Self { graph, has_window: window.is_some(), cutoff, waiting: BTreeMap::new() }
    }

    pub fn sending(&mut self, name: BatchName, batch: Batch) {
        let times = batch.updates.iter().filter_map(|update| match update.change {
            Change::Insert(edge) => Some(edge.time),
            _ => None,
        });
        self.waiting.insert(name, (times.max().unwrap_or(0), Record::Batch(batch)));
    }

    /// The earliest cutoff that it can still rebuild.
    pub fn cutoff(&self) -> u64 {
        self.cutoff
    }

    /// Every graph that the cutoff may rightly have. There is just one unless answers were lost.
    pub fn possibilities(&mut self, ledger: &Ledger, cutoff: u64) -> impl Iterator<Item = Possibility> + use<'_> {
        assert!(cutoff >= self.cutoff, "a replay only moves forwards");
        self.cutoff = cutoff;
        let mut due: Vec<_> =
            self.waiting.extract_if(.., |&name, _| ledger.standing(name, cutoff) == Standing::In).collect();
        due.sort_by_key(|&(name, _)| ledger.in_from(name));
        due.iter().for_each(|(_, (_, record))| self.graph.apply(record, &[]));

        let doubtful: Vec<_> =
            self.waiting.keys().copied().filter(|&name| ledger.standing(name, cutoff) == Standing::Doubtful).collect();
        // A batch that is refused for lack of memory still moves stream time.
        let refused = self.waiting.iter().filter(|&(&name, _)| ledger.may_be_refused(name, cutoff));
        let mut times: Vec<_> = refused.map(|(_, &(time, _))| time).collect();
        times.retain(|&time| self.has_window && time > self.graph.stream_time());
        times.push(0);
        times.sort_unstable();
        times.dedup();

        let choices = 1_usize << doubtful.len();
        let this = &*self;
        let ways = times.into_iter().flat_map(move |time| (0..choices).map(move |choice| (time, choice)));
        ways.map(move |(time, choice)| {
            let taken = doubtful.iter().enumerate().map(|(bit, &name)| (name, choice >> bit & 1 == 1)).collect();
            this.suppose(taken, time)
        })
    }

    fn suppose(&self, taken: Vec<(BatchName, bool)>, time: Time) -> Possibility {
        if taken.is_empty() && time == 0 {
            return Possibility { taken, graph: self.graph.snapshot() };
        }
        let mut graph = self.graph.clone();
        taken.iter().filter(|(_, is_in)| *is_in).for_each(|(name, _)| graph.apply(&self.waiting[name].1, &[]));
        graph.apply(&Record::Advance(time), &[]);
        Possibility { taken, graph: graph.snapshot() }
    }
}
