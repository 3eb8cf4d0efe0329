//! Emptying the workers that are draining, whatever the placement policy is.
//!
//! A draining worker gives up one community after another, and each worker that stays gets one run of them. The policy
//! mends the rest afterwards.

mod order;

use std::collections::VecDeque;

use tidewater_lanes::{Slot, Store};
use tidewater_model::Rank;
use tidewater_placement::{LoadReport, MigrationStep, STEP_LOAD};
use tidewater_protocol::epoch::Epoch;

pub use self::order::LeavingOrder;

/// One draining worker's progress.
#[derive(Default)]
pub(super) struct Evacuation {
    /// Who gets the next vertices, and how much load. The last gets whatever is left.
    quotas: VecDeque<(Rank, u64)>,
    /// The ranks that were staying when those were set.
    staying: Vec<Rank>,
    order: LeavingOrder,
}

impl Evacuation {
    /// Keeps the quotas, unless other workers are staying in this term.
    pub(super) fn in_term(self, epoch: &Epoch) -> Self {
        let staying = Vec::from_iter(epoch.staying_ranks());
        if staying == self.staying { self } else { Self { quotas: VecDeque::new(), staying, ..self } }
    }

    /// Forgets its progress, since moves have been undone.
    pub(super) fn restart(&mut self) {
        self.quotas.clear();
        self.forget_slots();
    }

    pub(super) fn forget_slots(&mut self) {
        self.order = LeavingOrder::default();
    }

    /// One step's moves, in the order of their slots. There are none only if the worker is empty.
    pub(super) fn step(&mut self, partition: &Store, epoch: &Epoch, step: MigrationStep<'_>) -> Vec<(Slot, Rank)> {
        if self.quotas.is_empty() {
            self.quotas = quotas(epoch, step.rank, step.loads);
        }
        // A worker that stays takes in no more than one step's load either.
        let senders_each = epoch.term.draining.len().div_ceil(epoch.staying_ranks().count());
        let mut allowance = step.load_allowance.min((STEP_LOAD as f32 * step.effort) as u64 / senders_each as u64);
        let mut moves = Vec::new();
        for slot in self.order.step(partition) {
            let load = partition.load(slot);
            moves.push((slot, take_quota(&mut self.quotas, load)));
            allowance = allowance.saturating_sub(load);
            if allowance == 0 {
                break;
            }
        }
        self.order.forget(moves.iter().map(|&(slot, _)| slot));
        moves.sort_unstable();
        moves
    }
}

fn take_quota(quotas: &mut VecDeque<(Rank, u64)>, load: u64) -> Rank {
    if quotas.len() > 1 {
        quotas.pop_front_if(|(_, left)| *left == 0);
    }
    let (rank, left) = &mut quotas[0];
    *left = left.saturating_sub(load);
    *rank
}

/// The draining workers' loads are laid end to end, and so is what each staying worker lacks of an even share. A worker's
/// quotas are the stretch of the second line that lies beside its own stretch of the first.
fn quotas(epoch: &Epoch, rank: Rank, loads: &[LoadReport]) -> VecDeque<(Rank, u64)> {
    let total: u64 = epoch.ranks().map(|rank| loads[rank].load).sum();
    let share = total.div_ceil(epoch.staying_ranks().count() as u64);
    let earlier = epoch.term.draining.iter().take_while(|&&other| other < rank);
    let start: u64 = earlier.map(|&other| loads[other].load).sum();
    let end = start + loads[rank].load;

    let mut quotas = VecDeque::new();
    let mut reached = 0;
    for receiver in epoch.staying_ranks() {
        let from = reached;
        reached += share.saturating_sub(loads[receiver].load);
        let overlap = reached.min(end).saturating_sub(from.max(start));
        quotas.extend((overlap > 0).then_some((receiver, overlap)));
    }
    // A worker with no load may still own numbers that are only marked as cleared.
    quotas.extend(quotas.is_empty().then_some((epoch.leader(), 0)));
    quotas
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draining_workers_fill_the_others_evenly_and_share_few_of_them() {
        let mut epoch = Epoch::on_machines(0..5);
        epoch.term.draining = vec![1, 3];
        let loads = [100, 90, 60, 110, 120].map(|load| LoadReport { load, ..LoadReport::default() });
        assert_eq!(quotas(&epoch, 1, &loads), [(0, 60), (2, 30)]);
        assert_eq!(quotas(&epoch, 3, &loads), [(2, 70), (4, 40)]);
    }
}
