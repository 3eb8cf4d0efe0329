//! Every owned vertex's neighbours: the largest thing that a worker holds, and what its rounds spend their time
//! reading.
//!
//! All of them are kept packed. What does not fit is kept apart, so all are exact.

mod common;
mod overflow;
mod packed;

use std::borrow::Cow;

use tidewater_model::Weights;

use self::common::CommonCounts;
pub use self::common::clip as clip_common;
use self::overflow::Overflow;
use self::packed::Packed;
use crate::clock::TimedWeight;
use crate::lists::{Item, Lists};
use crate::{EdgePair, Neighbour, Slot};

#[derive(Clone, Debug, Default)]
pub(crate) struct Adjacency {
    packed: Lists<Packed>,
    /// Apart from each other, since heavy edges are far commoner than calls too many to pack by tick, and need less.
    large_weights: Overflow<Weights>,
    large_times: Overflow<TimedWeight>,
    common: CommonCounts,
}

/// One vertex's neighbours, side by side in memory. The default has none.
#[derive(Debug, Default)]
pub struct NeighbourSlice<'a> {
    packed: Cow<'a, [Packed]>,
    source: Option<(&'a Adjacency, Slot)>,
}

impl NeighbourSlice<'_> {
    /// Each neighbour, and the weights of the edges with it.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Slot, Weights)> {
        self.packed
            .iter()
            .map(|neighbour| (neighbour.key(), neighbour.weights().unwrap_or_else(|| self.look_up(neighbour.key()))))
    }

    #[cold]
    fn look_up(&self, other: Slot) -> Weights {
        let (adjacency, slot) = self.source.expect("only an empty slice has no source");
        adjacency.large_weights.get(slot, other)
    }
}

impl Adjacency {
    /// Makes room for `slot_count` vertices.
    pub(crate) fn grow(&mut self, slot_count: Slot) {
        self.packed.grow(slot_count);
    }

    /// Builds all lists at once. `fill` appends a slot's neighbours.
    pub(crate) fn build(slot_count: Slot, mut fill: impl FnMut(Slot, &mut Vec<Neighbour>)) -> Self {
        let (mut built, mut neighbours) = (Self::default(), Vec::new());
        let packed = Lists::build(slot_count, |slot, packed| {
            fill(slot, &mut neighbours);
            let start = packed.len();
            packed.extend(neighbours.iter().copied().map(Packed::new));
            built.replace_overflow(slot, &[], &neighbours, &packed[start..]);
            neighbours.clear();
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
        self.packed.iter(slot).map(move |&neighbour| self.unpack(slot, neighbour))
    }

    /// Each neighbour and the weights alone, which is less work than whole edge pairs.
    #[inline]
    pub(crate) fn weights(&self, slot: Slot) -> impl Iterator<Item = (Slot, Weights)> {
        self.packed.iter(slot).map(move |&neighbour| (neighbour.key(), self.unpack_weights(slot, neighbour)))
    }

    #[inline]
    pub(crate) fn weights_with(&self, slot: Slot, other: Slot) -> Option<Weights> {
        self.packed.get(slot, other).map(|neighbour| self.unpack_weights(slot, neighbour))
    }

    #[inline]
    pub(crate) fn slice(&self, slot: Slot) -> NeighbourSlice<'_> {
        NeighbourSlice { packed: self.packed.slice(slot), source: Some((self, slot)) }
    }

    pub(crate) fn get(&self, slot: Slot, other: Slot) -> Option<Neighbour> {
        self.packed.get(slot, other).map(|neighbour| self.unpack(slot, neighbour))
    }

    /// Adds or replaces a neighbour, or removes it if its edge pair is empty.
    pub(crate) fn set(&mut self, slot: Slot, neighbour: Neighbour) {
        let new = (!neighbour.edges.is_empty()).then(|| Packed::new(neighbour));
        let old = self.set_packed(slot, neighbour.other, new);
        let [had_large_weights, has_large_weights] =
            [old, new].map(|neighbour| neighbour.is_some_and(Packed::has_clipped_weights));
        self.large_weights.set(
            slot,
            neighbour.other,
            had_large_weights,
            has_large_weights.then(|| neighbour.edges.weights()),
        );
        let [had_large_times, has_large_times] =
            [old, new].map(|neighbour| neighbour.is_some_and(Packed::has_clipped_times));
        self.large_times.set(slot, neighbour.other, had_large_times, has_large_times.then_some(neighbour.edges.made));
    }

    /// Replaces all of a slot's neighbours, and forgets their counts of common neighbours.
    pub(crate) fn replace(&mut self, slot: Slot, neighbours: &[Neighbour]) {
        let (old, new) =
            (self.packed.slice(slot).into_owned(), Vec::from_iter(neighbours.iter().copied().map(Packed::new)));
        self.replace_overflow(slot, &old, neighbours, &new);
        self.packed.replace(slot, &new);
        self.common.clear(slot);
    }

    #[inline]
    pub(crate) fn common(&self, slot: Slot, other: Slot) -> u16 {
        self.common.get(&self.packed, slot, other)
    }

    #[inline]
    pub(crate) fn common_bytes(&self, slot: Slot) -> Cow<'_, [u8]> {
        self.common.bytes(&self.packed, slot)
    }

    /// Each neighbour with its count, in their order, or none if the vertex has no counts.
    pub(crate) fn all_common(&self, slot: Slot) -> impl Iterator<Item = (Slot, u16)> {
        let neighbours = self.common.has_any(slot).then(|| self.packed.iter(slot)).into_iter().flatten();
        neighbours.map(move |neighbour| (neighbour.key(), self.common(slot, neighbour.key())))
    }

    pub(crate) fn set_common(&mut self, slot: Slot, other: Slot, count: u16) {
        self.common.set(&self.packed, slot, other, count);
    }

    /// Adds to some of a vertex's counts, and appends each neighbour whose count has changed, with the old and the new.
    /// Returns whether they are neighbours, and the sums are counts.
    pub(crate) fn add_common(
        &mut self,
        slot: Slot,
        differences: impl Iterator<Item = (Slot, i32)>,
        changed: &mut Vec<(Slot, u16, u16)>,
    ) -> bool {
        self.common.add(&self.packed, slot, differences, changed).is_some()
    }

    #[inline]
    pub(crate) fn prefetch_common(&self, slots: &[Slot]) {
        self.common.prefetch(slots);
    }

    pub(crate) fn forget_common(&mut self) {
        self.common = CommonCounts::default();
    }

    pub(crate) fn defragment(&mut self) {
        self.packed.defragment();
    }

    /// Lets go of a slot's neighbours, once all before it have gone.
    pub(crate) fn release(&mut self, slot: Slot) {
        self.packed.release(slot);
    }

    /// Changes one item, and keeps the counts of common neighbours in step with the list.
    #[inline]
    fn set_packed(&mut self, slot: Slot, other: Slot, new: Option<Packed>) -> Option<Packed> {
        if !self.common.has_any(slot) {
            return self.packed.set(slot, other, new);
        }
        if self.packed.may_change_form(slot) {
            let counts = Vec::from_iter(self.all_common(slot).filter(|&(key, _)| key != other || new.is_some()));
            let old = self.packed.set(slot, other, new);
            self.common.clear(slot);
            counts.into_iter().for_each(|(key, count)| self.set_common(slot, key, count));
            return old;
        }
        if new.is_none() {
            self.common.remove(&self.packed, slot, other);
        }
        self.packed.set(slot, other, new)
    }

    #[inline]
    fn unpack_weights(&self, slot: Slot, neighbour: Packed) -> Weights {
        neighbour.weights().unwrap_or_else(|| self.large_weights.get(slot, neighbour.key()))
    }

    #[inline]
    fn unpack(&self, slot: Slot, neighbour: Packed) -> Neighbour {
        let Weights { made, received } = self.unpack_weights(slot, neighbour);
        let made = neighbour.made(made).unwrap_or_else(|| self.large_times.get(slot, neighbour.key()));
        Neighbour { other: neighbour.key(), edges: EdgePair { made, received } }
    }

    /// Forgets what was clipped from `old`, and keeps what was clipped from `neighbours` to make `new`.
    fn replace_overflow(&mut self, slot: Slot, old: &[Packed], neighbours: &[Neighbour], new: &[Packed]) {
        let clipped = |test: fn(Packed) -> bool| neighbours.iter().zip(new).filter(move |(_, packed)| test(**packed));
        let large_weights =
            clipped(Packed::has_clipped_weights).map(|(neighbour, _)| (neighbour.other, neighbour.edges.weights()));
        self.large_weights.replace(slot, old.iter().any(|neighbour| neighbour.has_clipped_weights()), large_weights);
        let large_times =
            clipped(Packed::has_clipped_times).map(|(neighbour, _)| (neighbour.other, neighbour.edges.made));
        self.large_times.replace(slot, old.iter().any(|neighbour| neighbour.has_clipped_times()), large_times);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    const SLOTS: Slot = 40;

    /// Weights, counts and minutes on both sides of every limit.
    fn edge_pair() -> impl Strategy<Value = EdgePair> {
        let weight = || prop_oneof![1..4_u32, 28..33_u32, 60..66_u32, Just(u32::MAX)];
        let minute = prop_oneof![0..3_u32, (3_u32 << 24) - 3..(3 << 24) + 3, 0..=u32::MAX / 60];
        let count = prop_oneof![10 => Just(0), 10 => 0..10_u32, 1 => weight()];
        let made = prop_oneof![
            Just(TimedWeight::default()),
            (weight(), minute).prop_map(|(weight, minute)| TimedWeight::Total { weight, minute }),
            prop::array::uniform(count).prop_map(TimedWeight::by_tick),
        ];
        (made, prop_oneof![Just(0), weight()]).prop_map(|(made, received)| EdgePair { made, received })
    }

    #[test]
    fn calls_on_every_day_and_one_busy_day_still_fit() {
        for ring in [[3; 8], [7, 0, 7, 0, 7, 0, 7, 2], [1, 1, 1, 23, 1, 1, 1, 1], [0, 0, 0, 0, 0, 0, 0, 30]] {
            let neighbour =
                Packed::new(Neighbour { other: 1, edges: EdgePair { made: TimedWeight::by_tick(ring), received: 62 } });
            assert!(!neighbour.has_clipped_weights() && !neighbour.has_clipped_times());
        }
    }

    fn check(adjacency: &Adjacency, model: &BTreeMap<(Slot, Slot), EdgePair>) {
        let all = (0..SLOTS)
            .flat_map(|slot| adjacency.iter(slot).map(move |neighbour| ((slot, neighbour.other), neighbour.edges)));
        assert_eq!(&all.collect::<BTreeMap<_, _>>(), model);
        for slot in 0..SLOTS {
            assert!(
                adjacency
                    .slice(slot)
                    .iter()
                    .eq(adjacency.iter(slot).map(|neighbour| (neighbour.other, neighbour.edges.weights())))
            );
            assert!(adjacency.slice(slot).iter().eq(adjacency.weights(slot)));
        }
        let packed = || model.iter().map(|(&(_, other), &edges)| Packed::new(Neighbour { other, edges }));
        assert_eq!(
            adjacency.large_weights.count(SLOTS),
            packed().filter(|neighbour| neighbour.has_clipped_weights()).count(),
            "one is left behind"
        );
        assert_eq!(
            adjacency.large_times.count(SLOTS),
            packed().filter(|neighbour| neighbour.has_clipped_times()).count(),
            "one is left behind"
        );
    }

    #[test]
    fn counts_of_common_neighbours_follow_a_list_that_grows_long_and_shrinks_back() {
        let (mut adjacency, mut model) = (Adjacency::default(), BTreeMap::new());
        adjacency.grow(SLOTS);
        for step in 0..6000 {
            let random = tidewater_model::hash::mix(step);
            let (other, count) = (random as Slot % 200, [0, 1, 254, 255, 1000][(random >> 32) as usize % 5]);
            let is_added = (random >> 48) % 10 < if step / 1000 % 2 == 0 { 9 } else { 1 };
            adjacency
                .set(33, Neighbour { other, edges: EdgePair { received: is_added.into(), ..EdgePair::default() } });
            if is_added {
                assert_eq!(adjacency.common(33, other), model.insert(other, count).unwrap_or(0));
                adjacency.set_common(33, other, count);
            } else {
                model.remove(&other);
            }
            let bytes = adjacency.common_bytes(33);
            for (position, (other, _)) in adjacency.weights(33).enumerate() {
                assert_eq!(bytes.get(position).copied().unwrap_or(0), clip_common(model[&other]));
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]
        #[test]
        fn every_weight_and_time_is_kept_exactly(
            steps in prop::collection::vec(
                (prop_oneof![Just(33), 0..SLOTS], prop_oneof![0..300_u32, Just((1 << 27) - 2)], edge_pair()),
                0..2000,
            ),
        ) {
            let (mut adjacency, mut model) = (Adjacency::default(), BTreeMap::new());
            adjacency.grow(SLOTS);
            for (slot, other, edges) in steps {
                prop_assert_eq!(adjacency.get(slot, other).map(|neighbour| neighbour.edges), model.remove(&(slot, other)));
                adjacency.set(slot, Neighbour { other, edges });
                model.extend((!edges.is_empty()).then_some(((slot, other), edges)));
            }
            check(&adjacency, &model);
            check(&Adjacency::build(SLOTS, |slot, list| list.extend(adjacency.iter(slot))), &model);

            let moved = Vec::from_iter(adjacency.iter(33));
            adjacency.replace(33, &[]);
            adjacency.replace(1, &moved);
            model.retain(|&(slot, _), _| slot != 1 && slot != 33);
            model.extend(moved.iter().map(|neighbour| ((1, neighbour.other), neighbour.edges)));
            check(&adjacency, &model);
        }
    }
}
