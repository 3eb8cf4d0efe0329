//! Every owned vertex's neighbours: the largest thing that a worker holds, and what its rounds spend their time
//! reading.
//!
//! All of them are kept packed. What does not fit is kept apart, so all are exact.

mod overflow;
mod packed;

use std::borrow::Cow;

use tidewater_model::Weights;

use self::overflow::Overflow;
use self::packed::{Packed, TickMask};
use crate::clock::TimedWeight;
use crate::lists::{Item, Lists};
use crate::{EdgePair, Neighbour, Slot};

/// What is fetched for more neighbours than this would leave the cache before its turn.
const PREFETCHED_NEIGHBOURS_MAX: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(crate) struct Adjacency {
    packed: Lists<Packed>,
    /// Apart from each other, since heavy edges are far commoner than calls too many to pack by tick, and need less.
    large_weights: Overflow<Weights>,
    large_times: Overflow<TimedWeight>,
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
        self.with_common().map(|(other, weights, _)| (other, weights))
    }

    /// The same, each with its count of common neighbours.
    #[inline]
    pub fn with_common(&self) -> impl ExactSizeIterator<Item = (Slot, Weights, u8)> {
        self.packed.iter().map(
            #[inline(always)]
            |it| (it.key(), it.weights().unwrap_or_else(|| self.look_up(it.key())), it.common),
        )
    }

    /// Calls `prefetch` with each neighbour, if they are too many for [`Graph::prefetching`](crate::Graph::prefetching) to have done so.
    #[inline]
    pub fn prefetch_if_long(&self, prefetch: impl FnMut(Slot)) {
        if matches!(self.packed, Cow::Owned(_)) {
            self.slots().take(PREFETCHED_NEIGHBOURS_MAX).for_each(prefetch);
        }
    }

    /// The neighbours alone.
    #[inline]
    pub fn slots(&self) -> impl ExactSizeIterator<Item = Slot> {
        self.packed.iter().map(Item::key)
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

    /// Calls `visit` with at least the neighbours to which calls end at these ticks.
    #[inline]
    pub(crate) fn for_each_ending(&self, slot: Slot, ticks: std::ops::Range<u64>, visit: impl FnMut(Neighbour)) {
        // A hub that only receives calls is not scanned.
        if !self.packed.is_long(slot) || self.packed.counts(slot)[0] > 0 {
            let ticks = TickMask::new(ticks);
            self.packed.iter(slot).filter(|it| it.may_end_at(ticks)).map(|&it| self.unpack(slot, it)).for_each(visit);
        }
    }

    /// Every change to one edge pair comes through here. An empty pair stands for no neighbour. Returns the pair as it
    /// was and as it is, and the count of common neighbours that it had.
    #[inline]
    pub(crate) fn update(
        &mut self,
        slot: Slot,
        other: Slot,
        edit: impl FnOnce(EdgePair) -> EdgePair,
    ) -> ([EdgePair; 2], u8) {
        let Self { packed, large_weights, large_times } = self;
        let mut pairs = [EdgePair::default(); 2];
        let items = packed.update(slot, other, |old| {
            let before = old.map(|old| unpack(slot, old, large_weights, large_times)).unwrap_or_default();
            let edges = edit(before);
            pairs = [before, edges];
            (!edges.is_empty())
                .then(|| Packed::new(Neighbour { other, edges }).with_common(old.map_or(0, |old| old.common)))
        });
        let [had, has] = items.map(|item| item.is_some_and(Packed::has_clipped_weights));
        large_weights.set(slot, other, had, has.then(|| pairs[1].weights()));
        let [had, has] = items.map(|item| item.is_some_and(Packed::has_clipped_times));
        large_times.set(slot, other, had, has.then_some(pairs[1].made));
        (pairs, items[0].map_or(0, |old| old.common))
    }

    /// Adds or replaces a neighbour, or removes it if its edge pair is empty.
    pub(crate) fn set(&mut self, slot: Slot, neighbour: Neighbour) {
        self.update(slot, neighbour.other, |_| neighbour.edges);
    }

    /// Replaces all of a slot's neighbours, and forgets their counts of common neighbours.
    pub(crate) fn replace(&mut self, slot: Slot, neighbours: &[Neighbour]) {
        let (old, new) =
            (self.packed.slice(slot).into_owned(), Vec::from_iter(neighbours.iter().copied().map(Packed::new)));
        self.replace_overflow(slot, &old, neighbours, &new);
        self.packed.replace(slot, &new);
    }

    #[inline]
    pub(crate) fn common(&self, slot: Slot, other: Slot) -> u8 {
        self.packed.get(slot, other).map_or(0, |neighbour| neighbour.common)
    }

    /// Does nothing unless they are neighbours.
    pub(crate) fn set_common(&mut self, slot: Slot, other: Slot, count: u8) {
        self.packed.update(slot, other, |neighbour| Some(neighbour?.with_common(count)));
    }

    /// Adds to some of a vertex's counts, and tells `changed` each neighbour with its old count and its new. `None` if
    /// one is no neighbour, or a sum is no count. It is quickest if they come in the order of the neighbours.
    #[inline]
    pub(crate) fn add_common(
        &mut self,
        slot: Slot,
        mut differences: impl Iterator<Item = (Slot, i32)>,
        mut changed: impl FnMut(Slot, u8, u8),
    ) -> Option<()> {
        let mut add = |neighbour: Packed, difference: i32| {
            let sum = u8::try_from(difference.checked_add(neighbour.common.into())?).ok()?;
            changed(neighbour.key(), neighbour.common, sum);
            Some(sum)
        };
        if self.packed.is_long(slot) {
            return differences.try_for_each(|(other, difference)| {
                add(self.packed.get(slot, other)?, difference).map(|sum| self.set_common(slot, other, sum))
            });
        }
        self.packed.edit_short(slot, |neighbours| {
            let mut position = 0;
            for (other, difference) in differences {
                let find = |items: &[Packed]| items.iter().position(|item| item.key() == other);
                position = find(&neighbours[position..]).map(|ahead| position + ahead).or_else(|| find(neighbours))?;
                neighbours[position].common = add(neighbours[position], difference)?;
            }
            Some(())
        })
    }

    /// Sets all of a vertex's counts, given in the order of its neighbours.
    #[inline]
    pub(crate) fn set_all_common(&mut self, slot: Slot, counts: impl Iterator<Item = u8>) {
        if !self.packed.is_long(slot) {
            return self.packed.edit_short(slot, |neighbours| {
                neighbours.iter_mut().zip(counts).for_each(|(it, count)| it.common = count)
            });
        }
        let stale = self.packed.iter(slot).zip(counts).filter(|(it, count)| it.common != *count);
        for (other, count) in Vec::from_iter(stale.map(|(it, count)| (it.key(), count))) {
            self.set_common(slot, other, count);
        }
    }

    pub(crate) fn forget_common(&mut self, slot: Slot) {
        if self.packed.iter(slot).fold(0, |all, neighbour| all | neighbour.common) > 0 {
            self.set_all_common(slot, std::iter::repeat(0));
        }
    }

    /// The lists of `sources`, in slots from 0 on, with each neighbour's slot as `renumber` gives it.
    pub(crate) fn renumbered(
        &self,
        slot_count: Slot,
        mut sources: impl Iterator<Item = Slot>,
        mut renumber: impl FnMut(Slot) -> Slot,
    ) -> Self {
        let mut built = Self::default();
        let packed = Lists::build(slot_count, |slot, packed| {
            let Some(source) = sources.next() else { return };
            self.packed.iter(source).for_each(|&old| {
                let other = renumber(old.key());
                packed.push(old.with_other(other));
                let weights = old.has_clipped_weights().then(|| self.large_weights.get(source, old.key()));
                built.large_weights.set(slot, other, false, weights);
                let times = old.has_clipped_times().then(|| self.large_times.get(source, old.key()));
                built.large_times.set(slot, other, false, times);
            });
        });
        Self { packed, ..built }
    }

    pub(crate) fn defragment(&mut self) {
        self.packed.defragment();
    }

    /// Lets go of a slot's neighbours, once all before it have gone.
    pub(crate) fn release(&mut self, slot: Slot) {
        self.packed.release(slot);
    }

    #[inline]
    fn unpack_weights(&self, slot: Slot, neighbour: Packed) -> Weights {
        neighbour.weights().unwrap_or_else(|| self.large_weights.get(slot, neighbour.key()))
    }

    #[inline]
    fn unpack(&self, slot: Slot, neighbour: Packed) -> Neighbour {
        Neighbour { other: neighbour.key(), edges: unpack(slot, neighbour, &self.large_weights, &self.large_times) }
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

#[inline(always)]
fn unpack(slot: Slot, neighbour: Packed, weights: &Overflow<Weights>, times: &Overflow<TimedWeight>) -> EdgePair {
    let Weights { made, received } = neighbour.weights().unwrap_or_else(|| weights.get(slot, neighbour.key()));
    EdgePair { made: neighbour.made(made).unwrap_or_else(|| times.get(slot, neighbour.key())), received }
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
            let (other, count) = (random as Slot % 200, [0, 1, 63, 254, 255][(random >> 32) as usize % 5]);
            let is_added = (random >> 48) % 10 < if step / 1000 % 2 == 0 { 9 } else { 1 };
            adjacency
                .set(33, Neighbour { other, edges: EdgePair { received: is_added.into(), ..EdgePair::default() } });
            if is_added {
                assert_eq!(adjacency.common(33, other), model.insert(other, count).unwrap_or(0));
                adjacency.set_common(33, other, count);
            } else {
                model.remove(&other);
            }
            for (other, _, count) in adjacency.slice(33).with_common() {
                assert_eq!(count, model[&other]);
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
