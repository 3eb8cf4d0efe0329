//! Every owned vertex's ties: the largest thing that a worker holds, and what its rounds spend their time reading.
//!
//! All of them are kept packed. The few that do not fit are kept a second time, whole, so any weight and time is exact.

mod packed;

use std::borrow::Cow;

use tidewater_model::{Calls, Time};

use self::packed::Packed;
use crate::lists::{Item, Lists};
use crate::{Slot, Tie};

#[derive(Clone, Debug, Default)]
pub(crate) struct Ties {
    packed: Lists<Packed>,
    /// The ties that packing clips. It reaches only as far as the last slot that has had one.
    whole: Lists<Tie>,
}

/// One vertex's ties, side by side in memory. The default has none.
#[derive(Debug, Default)]
pub struct TieSlice<'a> {
    packed: Cow<'a, [Packed]>,
    source: Option<(&'a Ties, Slot)>,
}

impl TieSlice<'_> {
    /// Each neighbour, and the calls with it.
    #[inline]
    pub fn calls(&self) -> impl ExactSizeIterator<Item = (Slot, Calls)> {
        self.packed.iter().map(|tie| (tie.key(), tie.calls().unwrap_or_else(|| self.look_up(tie.key()))))
    }

    #[cold]
    fn look_up(&self, other: Slot) -> Calls {
        let (ties, slot) = self.source.expect("ties come from somewhere");
        look_up(slot, other, &ties.whole).link.calls
    }
}

impl Ties {
    /// Makes room for `slot_count` vertices.
    pub(crate) fn grow(&mut self, slot_count: Slot) {
        self.packed.grow(slot_count);
    }

    /// Builds all lists at once. `fill` appends a slot's ties.
    pub(crate) fn build(slot_count: Slot, mut fill: impl FnMut(Slot, &mut Vec<Tie>)) -> Self {
        let (mut whole, mut ties) = (Lists::default(), Vec::new());
        let packed = Lists::build(slot_count, |slot, packed| {
            fill(slot, &mut ties);
            pack(slot, &ties, packed, &mut whole);
            ties.clear();
        });
        Self { packed, whole }
    }

    /// The lists as they are stored, for what needs no weights: lengths, counts, neighbours and prefetching.
    #[inline]
    pub(crate) fn lists(&self) -> &Lists<impl Item> {
        &self.packed
    }

    #[inline]
    pub(crate) fn iter(&self, slot: Slot) -> impl Iterator<Item = Tie> {
        self.packed.iter(slot).map(move |&tie| unpack(slot, tie, &self.whole))
    }

    #[inline]
    pub(crate) fn slice(&self, slot: Slot) -> TieSlice<'_> {
        TieSlice { packed: self.packed.slice(slot), source: Some((self, slot)) }
    }

    pub(crate) fn get(&self, slot: Slot, other: Slot) -> Option<Tie> {
        self.packed.get(slot, other).map(|tie| unpack(slot, tie, &self.whole))
    }

    /// Adds or replaces a tie, or removes it if its link is empty.
    pub(crate) fn set(&mut self, slot: Slot, tie: Tie) {
        let new = (!tie.link.is_empty()).then(|| Packed::new(tie));
        let old = self.packed.set(slot, tie.other, new);
        let is_clipped = new.is_some_and(Packed::is_clipped);
        if is_clipped || old.is_some_and(Packed::is_clipped) {
            self.whole.grow(slot + 1);
            self.whole.set(slot, tie.other, is_clipped.then_some(tie));
        }
    }

    /// Replaces all of a slot's ties.
    pub(crate) fn replace(&mut self, slot: Slot, ties: &[Tie]) {
        if self.packed.iter(slot).any(|tie| tie.is_clipped()) {
            self.whole.replace(slot, &[]);
        }
        let mut packed = Vec::new();
        pack(slot, ties, &mut packed, &mut self.whole);
        self.packed.replace(slot, &packed);
    }

    /// The two ends of each tie with an edge whose time is at most `horizon`. The caller must then set each of them.
    pub(crate) fn take_due(&mut self, horizon: Time) -> impl Iterator<Item = (Slot, Slot)> + use<> {
        self.packed.take_due(horizon).into_iter().map(|(slot, tie)| (slot, tie.key()))
    }

    /// Lets go of a slot's ties, once all before it have gone.
    pub(crate) fn release(&mut self, slot: Slot) {
        self.packed.release(slot);
    }
}

#[inline]
fn unpack(slot: Slot, tie: Packed, whole: &Lists<Tie>) -> Tie {
    tie.unpack().unwrap_or_else(|| look_up(slot, tie.key(), whole))
}

#[cold]
fn look_up(slot: Slot, other: Slot, whole: &Lists<Tie>) -> Tie {
    whole.get(slot, other).expect("a clipped tie is kept whole too")
}

/// Appends a slot's ties to `packed`, and makes those that are clipped its list in `whole`.
fn pack(slot: Slot, ties: &[Tie], packed: &mut Vec<Packed>, whole: &mut Lists<Tie>) {
    let start = packed.len();
    packed.extend(ties.iter().copied().map(Packed::new));
    let clipped = ties.iter().zip(&packed[start..]).filter(|(_, packed)| packed.is_clipped());
    let clipped: Vec<Tie> = clipped.map(|(tie, _)| *tie).collect();
    if !clipped.is_empty() {
        whole.grow(slot + 1);
        whole.replace(slot, &clipped);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::Link;

    const SLOTS: Slot = 40;

    /// Weights, times and gaps on both sides of every limit.
    fn link() -> impl Strategy<Value = Link> {
        let edge = || {
            let weight = prop_oneof![Just(0), 1..4_u32, 253..258_u32, Just(u32::MAX)];
            let time = prop_oneof![0..3_u32, (1_u32 << 20) - 3..(1 << 20) + 3, u32::MAX - 2.., any::<u32>()];
            (weight, time).prop_map(|(weight, time)| (weight, if weight > 0 { time } else { 0 }))
        };
        (edge(), edge()).prop_map(|((made, made_at), (received, received_at))| Link {
            calls: Calls { made, received },
            made_at,
            received_at,
        })
    }

    fn check(ties: &Ties, model: &BTreeMap<(Slot, Slot), Link>) {
        let all = (0..SLOTS).flat_map(|slot| ties.iter(slot).map(move |tie| ((slot, tie.other), tie.link)));
        assert_eq!(&all.collect::<BTreeMap<_, _>>(), model);
        for slot in 0..SLOTS {
            assert!(ties.slice(slot).calls().eq(ties.iter(slot).map(|tie| (tie.other, tie.link.calls))));
        }
        let mut whole = ties.whole.clone();
        whole.grow(SLOTS);
        let clipped = model.iter().filter(|&(&(_, other), &link)| Packed::new(Tie { other, link }).is_clipped());
        assert_eq!((0..SLOTS).map(|slot| whole.length(slot)).sum::<usize>(), clipped.count(), "none is left behind");
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]
        #[test]
        fn every_weight_and_time_is_kept_exactly(
            steps in prop::collection::vec(
                (prop_oneof![Just(33), 0..SLOTS], prop_oneof![0..300_u32, Just((1 << 27) - 2)], link()),
                0..2000,
            ),
        ) {
            let (mut ties, mut model) = (Ties::default(), BTreeMap::new());
            ties.grow(SLOTS);
            for (slot, other, link) in steps {
                prop_assert_eq!(ties.get(slot, other).map(|tie| tie.link), model.remove(&(slot, other)));
                ties.set(slot, Tie { other, link });
                model.extend((!link.is_empty()).then_some(((slot, other), link)));
            }
            check(&ties, &model);
            check(&Ties::build(SLOTS, |slot, list| list.extend(ties.iter(slot))), &model);

            let moved = Vec::from_iter(ties.iter(33));
            ties.replace(33, &[]);
            ties.replace(1, &moved);
            model.retain(|&(slot, _), _| slot != 1 && slot != 33);
            model.extend(moved.iter().map(|tie| ((1, tie.other), tie.link)));
            check(&ties, &model);

            let mut due = Vec::from_iter(ties.take_due(1 << 20));
            due.sort_unstable();
            model.retain(|_, link| link.after(1 << 20) != *link);
            prop_assert_eq!(due, Vec::from_iter(model.into_keys()));
        }
    }
}
