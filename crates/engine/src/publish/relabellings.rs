//! The rows in which recent supersteps changed only ids, each as it was.
//!
//! The history leaves these out, since they cross no threshold. But with them it gives any row as a recent superstep had
//! it, which a feed needs in order to tell that a crossing in one replica had been undone in another. They are many, so
//! they have room of their own, and never shorten the history.

use rpds::RedBlackTreeMapSync;
use tidewater_model::hash::checksum;
use tidewater_model::{Superstep, VertexId};

use super::history::ENTRY_BYTES;
use super::seal::ensure_whole;

#[derive(Clone)]
pub(super) struct Relabellings {
    bytes_max: usize,
    /// All that came after this superstep are kept.
    complete_after: Superstep,
    /// Each with its [seal](seal_of).
    past: RedBlackTreeMapSync<Superstep, (Runs, u64)>,
    past_bytes: usize,
    present: Runs,
    present_bytes: usize,
}

/// For each program, a run of: an id, and the packed row before.
type Runs = Vec<Vec<u8>>;

impl Relabellings {
    pub(super) fn new(programs: usize, bytes_max: usize) -> Self {
        Self {
            bytes_max,
            complete_after: 0,
            past: RedBlackTreeMapSync::new_sync(),
            past_bytes: 0,
            present: vec![Vec::new(); programs],
            present_bytes: 0,
        }
    }

    #[inline]
    pub(super) fn note(&mut self, id: VertexId, program: usize, before: &[u8]) {
        if self.present_bytes <= self.bytes_max {
            for part in [&id.to_le_bytes(), before] {
                self.present[program].extend_from_slice(part);
                self.present_bytes += part.len();
            }
        }
    }

    /// Ends a superstep. One that ran out of room is over the limit by itself, and so is forgotten at once.
    pub(super) fn close(&mut self, superstep: Superstep) {
        if self.present_bytes > 0 {
            let runs = self.present.iter_mut().map(|run| Box::<[u8]>::from(std::mem::take(run)).into());
            let runs: Runs = runs.collect();
            let seal = seal_of(superstep, &runs);
            self.past.insert_mut(superstep, (runs, seal));
            self.past_bytes += ENTRY_BYTES + std::mem::take(&mut self.present_bytes);
        }
        while self.past_bytes > self.bytes_max
            && let Some((&oldest, (runs, _))) = self.past.first()
        {
            self.past_bytes -= ENTRY_BYTES + runs.iter().map(Vec::len).sum::<usize>();
            self.past.remove_mut(&oldest);
            self.complete_after = oldest;
        }
    }

    /// A program's run in each superstep after this one. `None` if some have been forgotten.
    pub(super) fn after(&self, after: Superstep, program: usize) -> Option<impl Iterator<Item = (Superstep, &[u8])>> {
        let runs = self.past.range(after.saturating_add(1)..).map(move |(&superstep, (runs, seal))| {
            ensure_whole(seal_of(superstep, runs) == *seal);
            (superstep, &runs[program][..])
        });
        (after >= self.complete_after).then_some(runs)
    }
}

fn seal_of(superstep: Superstep, runs: &Runs) -> u64 {
    runs.iter().fold(superstep, |seed, run| checksum(seed, run))
}
