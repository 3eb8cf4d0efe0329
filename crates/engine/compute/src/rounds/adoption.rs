//! What the programs need to know of a [repair](crate::repair), and their steps in it.

use tidewater_graph::{CannotUndo, Partition, Slot, SlotSet, UndoStep};
use tidewater_model::Rank;
use tidewater_protocol::epoch::{Epoch, Homes};
use tidewater_protocol::error::EpochError;

use crate::exchange::{Inbox, Outbox};
use crate::repair::Adoption;

/// The vertices that this worker has adopted, and its edges to those that others have.
pub(super) struct Adopted {
    /// Those that exist, in the order of their slots.
    pub vertices: Vec<Slot>,
    slots: SlotSet,
    /// Each vertex that was here before, with each of its neighbours that another worker has adopted.
    pub border: Vec<(Slot, Slot)>,
    /// The same vertices, each once with each of those workers.
    pub backfills: Vec<(Slot, Rank)>,
    /// Each vertex that was adopted here, once with each other worker that has adopted a neighbour of it.
    pub readers: Vec<(Slot, Rank)>,
    old_homes: Homes,
    /// By rank.
    is_lost: Vec<bool>,
}

impl Adopted {
    pub(super) fn new(adoption: &Adoption, partition: &Partition, before: &Epoch, after: &Epoch) -> Self {
        let mut slots = SlotSet::default();
        slots.extend(adoption.adopted.iter().copied());
        let mut vertices = Vec::from_iter(adoption.adopted.iter().copied().filter(|&slot| partition.exists(slot)));
        vertices.sort_unstable();

        let mirrors = &adoption.moved_mirrors;
        let mut pairs = Vec::new();
        partition.for_each_mirror_neighbour(mirrors, |position, owned| pairs.push((owned, mirrors[position])));
        let (among_adopted, border): (Vec<_>, Vec<_>) = pairs.into_iter().partition(|&(slot, _)| slots.contains(slot));
        let by_worker = |pairs: &[(Slot, Slot)]| {
            let mut ranks = Vec::from_iter(pairs.iter().map(|&(slot, mirror)| (slot, partition.place(mirror).owner())));
            ranks.sort_unstable();
            ranks.dedup();
            ranks
        };
        Self {
            vertices,
            slots,
            backfills: by_worker(&border),
            readers: by_worker(&among_adopted),
            border,
            old_homes: before.homes(),
            is_lost: (0..before.rank_count()).map(|rank| !after.has_rank(rank)).collect(),
        }
    }

    #[inline]
    pub(super) fn contains(&self, slot: Slot) -> bool {
        self.slots.contains(slot)
    }

    /// Whether a handset's users were listed at a lost home.
    #[inline]
    pub(super) fn is_handset_lost(&self, handset: u64) -> bool {
        self.is_lost[self.old_homes.of(handset)]
    }

    /// Whether the group with this key was at a lost home.
    #[inline]
    pub(super) fn is_group_lost(&self, key: u64) -> bool {
        self.is_lost[self.old_homes.of_group(key)]
    }
}

/// Hashes of the programs' state on one worker, for tests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StateDigest {
    /// Of values, outcomes, tallies, groups and counts of common neighbours. Its wrapping sum over all workers depends
    /// only on the graph, and on which vertices are hubs.
    pub results: u64,
    /// Of what depends on placement or history too: mirrors, margins, and each worker's copy of the totals.
    pub local: u64,
}

impl std::iter::Sum for StateDigest {
    fn sum<Digests: Iterator<Item = Self>>(digests: Digests) -> Self {
        digests.fold(Self::default(), |sum, digest| Self {
            results: sum.results.wrapping_add(digest.results),
            local: sum.local.wrapping_add(digest.local),
        })
    }
}

/// A program's state that can be undone, and computed for adopted vertices alone.
pub(super) trait Repairable {
    fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo>;

    /// Sends the values that vertices which others have adopted read of those that were here before.
    fn backfill_adopted(&mut self, adopted: &Adopted, partition: &Partition, outbox: &mut Outbox);

    /// Computes a round of the adopted vertices. The last one refills the lost groups, and later ones do nothing.
    fn compute_adopted(&mut self, round: usize, adopted: &Adopted, partition: &Partition, outbox: &mut Outbox);

    /// Takes in what the others computed in that round.
    fn absorb_adopted(
        &mut self,
        round: usize,
        adopted: &Adopted,
        partition: &Partition,
        inbox: &Inbox,
    ) -> Result<(), EpochError>;

    /// Takes in the counts of handsets' other users. They end as they were, so no vertex becomes active.
    fn refill_other_users(&mut self, inbox: &Inbox) -> Result<(), EpochError>;

    fn digest(&self, partition: &Partition) -> StateDigest;
}
