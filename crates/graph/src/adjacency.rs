//! Every owned vertex's ties: the largest thing that a worker holds, and what its rounds spend their time reading.
//!
//! All of them are kept packed. What does not fit is kept apart, so all are exact.

mod overflow;
mod packed;

use std::borrow::Cow;

use tidewater_model::Weights;

use self::overflow::Overflow;
use self::packed::Packed;
use crate::clock::Made;
use crate::lists::{Item, Lists};
use crate::{EdgePair, Neighbour, Slot};

#[derive(Clone, Debug, Default)]
pub(crate) struct Adjacency {
    packed: Lists<Packed>,
    /// Apart from each other, since heavy edges are far commoner than calls too many to count by turn, and need less.
    heavy: Overflow<Weights>,
    busy: Overflow<Made>,
}

/// One vertex's ties, side by side in memory. The default has none.
#[derive(Debug, Default)]
pub struct NeighbourSlice<'a> {
    packed: Cow<'a, [Packed]>,
    source: Option<(&'a Adjacency, Slot)>,
}

impl NeighbourSlice<'_> {
    /// Each neighbour, and the calls with it.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Slot, Weights)> {
        self.packed.iter().map(|tie| (tie.key(), tie.weights().unwrap_or_else(|| self.look_up(tie.key()))))
    }

    #[cold]
    fn look_up(&self, other: Slot) -> Weights {
        let (ties, slot) = self.source.expect("ties come from somewhere");
        ties.heavy.get(slot, other)
    }
}

impl Adjacency {
    /// Makes room for `slot_count` vertices.
    pub(crate) fn grow(&mut self, slot_count: Slot) {
        self.packed.grow(slot_count);
    }

    /// Builds all lists at once. `fill` appends a slot's ties.
    pub(crate) fn build(slot_count: Slot, mut fill: impl FnMut(Slot, &mut Vec<Neighbour>)) -> Self {
        let (mut built, mut ties) = (Self::default(), Vec::new());
        let packed = Lists::build(slot_count, |slot, packed| {
            fill(slot, &mut ties);
            let start = packed.len();
            packed.extend(ties.iter().copied().map(Packed::new));
            built.replace_overflow(slot, &[], &ties, &packed[start..]);
            ties.clear();
        });
        Self { packed, ..built }
    }

    /// The lists as they are stored, for what needs no weights: lengths, counts, neighbours and prefetching.
    #[inline]
    pub(crate) fn lists(&self) -> &Lists<impl Item> {
        &self.packed
    }

    #[inline]
    pub(crate) fn iter(&self, slot: Slot) -> impl Iterator<Item = Neighbour> {
        self.packed.iter(slot).map(move |&tie| self.unpack(slot, tie))
    }

    /// Each neighbour and the calls with it, which is less work than whole ties.
    #[inline]
    pub(crate) fn calls(&self, slot: Slot) -> impl Iterator<Item = (Slot, Weights)> {
        self.packed.iter(slot).map(move |&tie| (tie.key(), self.unpack_calls(slot, tie)))
    }

    #[inline]
    pub(crate) fn calls_with(&self, slot: Slot, other: Slot) -> Option<Weights> {
        self.packed.get(slot, other).map(|tie| self.unpack_calls(slot, tie))
    }

    #[inline]
    pub(crate) fn slice(&self, slot: Slot) -> NeighbourSlice<'_> {
        NeighbourSlice { packed: self.packed.slice(slot), source: Some((self, slot)) }
    }

    pub(crate) fn get(&self, slot: Slot, other: Slot) -> Option<Neighbour> {
        self.packed.get(slot, other).map(|tie| self.unpack(slot, tie))
    }

    /// Adds or replaces a tie, or removes it if its link is empty.
    pub(crate) fn set(&mut self, slot: Slot, tie: Neighbour) {
        let new = (!tie.edges.is_empty()).then(|| Packed::new(tie));
        let old = self.packed.set(slot, tie.other, new);
        let [was_heavy, is_heavy] = [old, new].map(|tie| tie.is_some_and(Packed::has_clipped_calls));
        self.heavy.set(slot, tie.other, was_heavy, is_heavy.then(|| tie.edges.weights()));
        let [was_busy, is_busy] = [old, new].map(|tie| tie.is_some_and(Packed::has_clipped_times));
        self.busy.set(slot, tie.other, was_busy, is_busy.then_some(tie.edges.made));
    }

    /// Replaces all of a slot's ties.
    pub(crate) fn replace(&mut self, slot: Slot, ties: &[Neighbour]) {
        let (old, new) = (self.packed.slice(slot).into_owned(), Vec::from_iter(ties.iter().copied().map(Packed::new)));
        self.replace_overflow(slot, &old, ties, &new);
        self.packed.replace(slot, &new);
    }

    /// Lets go of a slot's ties, once all before it have gone.
    pub(crate) fn release(&mut self, slot: Slot) {
        self.packed.release(slot);
    }

    #[inline]
    fn unpack_calls(&self, slot: Slot, tie: Packed) -> Weights {
        tie.weights().unwrap_or_else(|| self.heavy.get(slot, tie.key()))
    }

    #[inline]
    fn unpack(&self, slot: Slot, tie: Packed) -> Neighbour {
        let Weights { made, received } = self.unpack_calls(slot, tie);
        let made = tie.made(made).unwrap_or_else(|| self.busy.get(slot, tie.key()));
        Neighbour { other: tie.key(), edges: EdgePair { made, received } }
    }

    /// Forgets what was clipped from `old`, and keeps what was clipped from `ties` to make `new`.
    fn replace_overflow(&mut self, slot: Slot, old: &[Packed], ties: &[Neighbour], new: &[Packed]) {
        let clipped = |test: fn(Packed) -> bool| ties.iter().zip(new).filter(move |(_, packed)| test(**packed));
        let heavy = clipped(Packed::has_clipped_calls).map(|(tie, _)| (tie.other, tie.edges.weights()));
        self.heavy.replace(slot, old.iter().any(|tie| tie.has_clipped_calls()), heavy);
        let busy = clipped(Packed::has_clipped_times).map(|(tie, _)| (tie.other, tie.edges.made));
        self.busy.replace(slot, old.iter().any(|tie| tie.has_clipped_times()), busy);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    const SLOTS: Slot = 40;

    /// Weights, counts and minutes on both sides of every limit.
    fn edges() -> impl Strategy<Value = EdgePair> {
        let weight = || prop_oneof![1..4_u32, 28..33_u32, 60..66_u32, Just(u32::MAX)];
        let minute = prop_oneof![0..3_u32, (3_u32 << 24) - 3..(3 << 24) + 3, 0..=u32::MAX / 60];
        let count = prop_oneof![10 => Just(0), 10 => 0..10_u32, 1 => weight()];
        let made = prop_oneof![
            Just(Made::default()),
            (weight(), minute).prop_map(|(weight, minute)| Made::Total { weight, minute }),
            prop::array::uniform(count).prop_map(Made::by_turn),
        ];
        (made, prop_oneof![Just(0), weight()]).prop_map(|(made, received)| EdgePair { made, received })
    }

    #[test]
    fn calls_on_every_day_and_one_busy_day_still_fit() {
        for ring in [[3; 8], [7, 0, 7, 0, 7, 0, 7, 2], [1, 1, 1, 23, 1, 1, 1, 1], [0, 0, 0, 0, 0, 0, 0, 30]] {
            let tie = Packed::new(Neighbour { other: 1, edges: EdgePair { made: Made::by_turn(ring), received: 62 } });
            assert!(!tie.has_clipped_calls() && !tie.has_clipped_times());
        }
    }

    fn check(ties: &Adjacency, model: &BTreeMap<(Slot, Slot), EdgePair>) {
        let all = (0..SLOTS).flat_map(|slot| ties.iter(slot).map(move |tie| ((slot, tie.other), tie.edges)));
        assert_eq!(&all.collect::<BTreeMap<_, _>>(), model);
        for slot in 0..SLOTS {
            assert!(ties.slice(slot).iter().eq(ties.iter(slot).map(|tie| (tie.other, tie.edges.weights()))));
            assert!(ties.slice(slot).iter().eq(ties.calls(slot)));
        }
        let packed = || model.iter().map(|(&(_, other), &edges)| Packed::new(Neighbour { other, edges }));
        assert_eq!(
            ties.heavy.count(SLOTS),
            packed().filter(|tie| tie.has_clipped_calls()).count(),
            "one is left behind"
        );
        assert_eq!(
            ties.busy.count(SLOTS),
            packed().filter(|tie| tie.has_clipped_times()).count(),
            "one is left behind"
        );
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]
        #[test]
        fn every_weight_and_time_is_kept_exactly(
            steps in prop::collection::vec(
                (prop_oneof![Just(33), 0..SLOTS], prop_oneof![0..300_u32, Just((1 << 27) - 2)], edges()),
                0..2000,
            ),
        ) {
            let (mut ties, mut model) = (Adjacency::default(), BTreeMap::new());
            ties.grow(SLOTS);
            for (slot, other, edges) in steps {
                prop_assert_eq!(ties.get(slot, other).map(|tie| tie.edges), model.remove(&(slot, other)));
                ties.set(slot, Neighbour { other, edges });
                model.extend((!edges.is_empty()).then_some(((slot, other), edges)));
            }
            check(&ties, &model);
            check(&Adjacency::build(SLOTS, |slot, list| list.extend(ties.iter(slot))), &model);

            let moved = Vec::from_iter(ties.iter(33));
            ties.replace(33, &[]);
            ties.replace(1, &moved);
            model.retain(|&(slot, _), _| slot != 1 && slot != 33);
            model.extend(moved.iter().map(|tie| ((1, tie.other), tie.edges)));
            check(&ties, &model);
        }
    }
}
