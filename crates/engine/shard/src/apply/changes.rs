//! What a superstep's updates did to one lane, which is all that programs need to look at.

use tidewater_lanes::{Head, Place, Slot};
use tidewater_model::{Activity, Edited, Weights};

use super::EXISTED;

/// An emptied list keeps room for so many, so that an ordinary superstep does not grow it step by step.
const KEPT_ITEMS: usize = 1 << 14;

/// One change to the calls between an owned vertex and a neighbour.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct TieEdit {
    pub slot: Slot,
    pub other: Slot,
    pub before: Weights,
    pub after: Weights,
    /// As it was at the time.
    pub other_place: Place,
}

/// What has happened to one lane since the last commit. All but `ties`, `handsets` and the last two are sorted, and
/// name a slot once.
///
/// A tie that did not exist at that commit has [`Tie::NEW`](tidewater_lanes::Tie::NEW), and one that has gone keeps its
/// place, until the [sweep](super::Shard::sweep).
#[derive(Debug, Default)]
pub struct Changes {
    /// The owned slots that are new, that gained or lost an edge, or whose mark changed. A change of weight alone does
    /// not count. Some may not exist.
    pub touched: Vec<Slot>,
    /// Those of them that exist, and did not.
    pub created: Vec<Slot>,
    /// Those that did, and do not.
    pub vanished: Vec<Slot>,
    /// Those whose mark changed, even if it changed back.
    pub remarked: Vec<Slot>,
    /// Every change of weights, in order.
    pub ties: Vec<TieEdit>,
    /// The owned slots whose activity changed.
    pub activities: Vec<Slot>,
    /// Those of them whose buckets or links did.
    pub lasting: Vec<Slot>,
    /// The handsets that entered or left those activities, each after its slot.
    pub handsets: Vec<(Slot, u64)>,
    /// The slots that have come into use as mirrors. Moves make them too.
    pub new_mirrors: Vec<Slot>,
    /// Those that have come into use as owned ones, whether or not they exist.
    pub new_owned: Vec<Slot>,
    /// Whether every vertex counts as created. Then `touched` has all owned slots and `created` all that exist, the other
    /// lists are empty, and no tie is new or gone.
    pub is_everything: bool,
}

impl Changes {
    /// Whether a head's slot was an owned vertex that existed at the last commit, or has arrived as one.
    #[inline(always)]
    pub fn existed(head: &Head) -> bool {
        head.has(EXISTED)
    }

    #[inline]
    pub(super) fn note_activity(&mut self, slot: Slot, [old, new]: [Activity<'_>; 2], edited: &Edited<'_>) {
        self.activities.push(slot);
        self.lasting.extend(edited.has_lasting_changed.then_some(slot));
        if edited.may_have_other_handsets {
            let [old, new] = &[old, new].map(|activity| Vec::from_iter(activity.lasting().handsets()));
            for (one, other) in [(old, new), (new, old)] {
                self.handsets.extend(one.iter().filter(|handset| !other.contains(handset)).map(|&it| (slot, it)));
            }
        }
    }

    /// Sorts the lists that name a slot once.
    pub(super) fn put_in_order(&mut self) {
        [&mut self.touched, &mut self.remarked, &mut self.activities, &mut self.lasting].into_iter().for_each(make_set);
    }

    pub(super) fn clear(&mut self) {
        let Self { touched, created, vanished, remarked, activities, lasting, new_mirrors, new_owned, .. } = self;
        let lists = [touched, created, vanished, remarked, activities, lasting, new_mirrors, new_owned];
        lists.into_iter().for_each(empty);
        empty(&mut self.ties);
        empty(&mut self.handsets);
        self.is_everything = false;
    }
}

/// Empties a list, and frees it if a burst has made it large.
pub(super) fn empty<T>(items: &mut Vec<T>) {
    items.clear();
    items.shrink_to(KEPT_ITEMS);
}

pub(super) fn make_set(slots: &mut Vec<Slot>) {
    slots.sort_unstable();
    slots.dedup();
}
