//! The order in which a draining worker's vertices leave.

use tidewater_lanes::{Slot, Store};
use tidewater_placement::LocalGraph;

/// More neighbours than this among the vertices that have left make no difference.
const SCORE_MAX: u8 = 15;
const TAKEN: u8 = u8::MAX;
/// A vertex with a greater load is a hub or a busy subscriber, whose neighbours have nothing to do with each other.
const SOCIAL_LOAD_MAX: u64 = 256;

/// Always takes next the vertex with most neighbours among those already taken, and the latest to get there among
/// equals (a maximum cardinality search). That finishes a community before it leaves it, at every scale.
///
/// The graph changes between steps, which at worst misleads a score.
#[derive(Default)]
pub struct LeavingOrder {
    scores: Vec<u8>,
    /// For each score, the vertices that have had it. Those that have been taken since are skipped.
    waiting: [Vec<Slot>; SCORE_MAX as usize],
    /// Where to look for a vertex when none is waiting.
    next_slot: Slot,
}

impl LeavingOrder {
    /// Each owned vertex at most once, and all of them in the end.
    pub fn step(&mut self, graph: &Store) -> impl Iterator<Item = Slot> {
        let Self { scores, waiting, next_slot } = self;
        let count = graph.slot_count();
        scores.resize(scores.len().max(count as usize), 0);
        // New vertices may have taken slots that had been passed.
        let first = count.min(*next_slot);
        let mut others = (first..count).chain(0..first).inspect(move |&slot| *next_slot = slot + 1);
        std::iter::from_fn(move || {
            let mut candidates = std::iter::from_fn(|| waiting.iter_mut().rev().find_map(Vec::pop)).chain(&mut others);
            let slot = candidates.find(|&slot| scores[slot as usize] != TAKEN && graph.owns(slot))?;
            scores[slot as usize] = TAKEN;
            if graph.load(slot) <= SOCIAL_LOAD_MAX {
                graph.for_each_neighbour(slot, |other, _| {
                    let score = &mut scores[other as usize];
                    if *score < SCORE_MAX && graph.owns(other) {
                        waiting[usize::from(*score)].push(other);
                        *score += 1;
                    }
                });
            }
            Some(slot)
        })
    }

    /// Forgets the vertices that a step has taken, since their slots will be used again.
    pub(super) fn forget(&mut self, taken: impl Iterator<Item = Slot>) {
        taken.for_each(|slot| self.scores[slot as usize] = 0);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_exchange::in_memory;

    use super::*;
    use crate::apply::Shard;
    use crate::apply::fixtures::insert;

    #[test]
    fn communities_leave_whole_however_their_slots_are_mixed() {
        let by_worker = in_memory(1, Default::default(), async |mut peers| {
            let calls = (0..60).flat_map(|src| (src + 6..60).step_by(6).map(move |dst| insert(src, dst)));
            let mut shard = Shard::empty(&peers);
            shard.apply_changes(&mut peers, calls).await?;
            shard.commit();
            Ok(Vec::from_iter(LeavingOrder::default().step(shard.store()).map(|slot| shard.store().id(slot))))
        });
        let ids = by_worker.unwrap().remove(0);
        assert_eq!((ids.len(), ids.chunk_by(|one, next| one % 6 == next % 6).count()), (60, 6));
    }
}
