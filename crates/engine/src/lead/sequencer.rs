//! The two decisions that need the whole order of the log: which updates were seen before, and what time it is.

use std::collections::BTreeMap;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use tidewater_model::format::append;
use tidewater_model::hash::mix_all;
use tidewater_model::{Batch, BulkChunk, Change, Edge, Position, Source, Time};

/// Stream time: the greatest time of any insert so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamClock {
    window: Option<Time>,
    time: Time,
}

impl StreamClock {
    /// Edges whose time is at most this are gone.
    pub(crate) fn horizon(self) -> Option<Time> {
        self.time.checked_sub(self.window?)
    }

    pub(crate) fn advance(&mut self, time: Time) {
        self.time = self.time.max(time);
    }

    /// Stamps an insert with the horizon that it meets, which is all that its edge needs to know of the other updates.
    pub(crate) fn stamp(&mut self, edge: Edge) -> Option<Sequenced> {
        (edge.src != edge.dst).then(|| {
            let horizon = self.horizon();
            self.advance(edge.time);
            Sequenced { change: Change::Insert(edge), horizon }
        })
    }
}

/// An update that is to be applied. From here on, only its order among the updates of the same edge or flag matters.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sequenced {
    pub change: Change,
    pub horizon: Option<Time>,
}

/// How far the log has been applied, and what must be remembered of it. It is part of every checkpoint.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sequencer {
    pub position: Position,
    /// Of the record at `position`, and of all records up to it.
    pub last_checksum: u64,
    pub log_checksum: u64,
    pub clock: StreamClock,
    /// Every id ever applied. A source that counts upwards costs a few bytes for every 65,536 updates.
    seen: BTreeMap<Source, RoaringTreemap>,
}

impl Sequencer {
    pub(crate) fn new(window: Option<Time>) -> Self {
        Self { clock: StreamClock { window, time: 0 }, ..Self::default() }
    }

    pub(crate) fn reach(&mut self, position: Position, checksum: u64) {
        (self.position, self.last_checksum) = (position, checksum);
        self.log_checksum = mix_all([self.log_checksum, position, checksum]);
    }

    pub(crate) fn admit_batch(&mut self, batch: &Batch, mut apply: impl FnMut(Sequenced)) {
        for run in batch.updates.chunk_by(|first, second| first.source == second.source) {
            let source = &batch.sources[usize::from(run[0].source)];
            let seen = match self.seen.get_mut(source) {
                Some(seen) => seen,
                None => self.seen.entry(source.clone()).or_default(),
            };
            for update in run.iter().filter(|update| seen.insert(update.seq)) {
                match update.change {
                    Change::Insert(edge) => self.clock.stamp(edge).into_iter().for_each(&mut apply),
                    Change::Expire { src, dst } if src == dst => {}
                    change => apply(Sequenced { change, horizon: None }),
                }
            }
        }
    }

    /// The clock as the chunk's first insert meets it, unless the chunk was seen before.
    pub(crate) fn admit_chunk(&mut self, chunk: &BulkChunk) -> Option<StreamClock> {
        self.seen.entry(chunk.source.clone()).or_default().insert(chunk.seq).then(|| {
            let before = self.clock;
            self.clock.advance(chunk.latest.unwrap_or(0));
            before
        })
    }

    pub(crate) fn save(&mut self) -> Vec<u8> {
        for seen in self.seen.values_mut() {
            seen.optimize();
        }
        let mut bytes = Vec::new();
        append(&mut bytes, self);
        bytes
    }
}
