//! Which vertices are due in which rounds.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_graph::Slot;

use super::histories::Round;
use crate::limits::rounds_converging_agenda::UNMERGED_MAX;

/// A vertex whose history is in doubt from the round in which it is due, up to `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Due {
    pub slot: Slot,
    pub until: Round,
}

/// The vertices that are due, by round. It is empty between supersteps.
pub(super) struct Agenda {
    limit: Round,
    rounds: BTreeMap<Round, Vec<Due>>,
}

impl Agenda {
    pub(super) fn new(limit: Round) -> Self {
        Self { limit, rounds: BTreeMap::new() }
    }

    /// Notes that a vertex's values in these rounds are in doubt. Rounds beyond the limit never come.
    #[inline]
    pub(super) fn add(&mut self, slot: Slot, doubted: Range<Round>) {
        if doubted.start <= self.limit {
            let list = self.rounds.entry(doubted.start).or_default();
            // Merging before the list grows bounds it by the vertices, and not by their edges.
            if list.len() == list.capacity() && list.len() >= UNMERGED_MAX {
                merge(list);
                list.reserve(list.len());
            }
            list.push(Due { slot, until: doubted.end.min(self.limit + 1) });
        }
    }

    /// The first round in which any vertex is due.
    pub(super) fn next_round(&self) -> Option<Round> {
        self.rounds.keys().next().copied()
    }

    /// Takes up to so many of the vertices that are due in a round, each once, in the order of their slots.
    pub(super) fn take(&mut self, round: Round, count_max: usize) -> Vec<Due> {
        let mut list = self.rounds.remove(&round).unwrap_or_default();
        merge(&mut list);
        if list.len() > count_max {
            self.rounds.insert(round, list.split_off(count_max));
        }
        list
    }
}

fn merge(list: &mut Vec<Due>) {
    list.sort_unstable_by_key(|due| due.slot);
    list.dedup_by(|later, kept| {
        if later.slot == kept.slot {
            kept.until = kept.until.max(later.until);
        }
        later.slot == kept.slot
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_comes_in_slices_and_each_vertex_once_with_its_longest_doubt() {
        let mut agenda = Agenda::new(900);
        for (slot, doubted) in [(3, 5..6), (1, 5..7), (3, 5..9), (4, 5..6), (2, 800..5_000), (2, 901..902)] {
            agenda.add(slot, doubted);
        }
        assert_eq!(agenda.take(5, 2), [Due { slot: 1, until: 7 }, Due { slot: 3, until: 9 }]);
        assert_eq!((agenda.next_round(), agenda.take(5, 2).len()), (Some(5), 1));
        assert_eq!((agenda.next_round(), agenda.take(800, 2)), (Some(800), vec![Due { slot: 2, until: 901 }]));
        assert_eq!(agenda.next_round(), None);
    }
}
