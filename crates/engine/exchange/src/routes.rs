//! One worker's legs in one term, and the choice of the relays that they pass.

use std::sync::Arc;

use itertools::Itertools;
use tidewater_model::Rank;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::route::{HostGroups, Leg, Route};

use crate::limits::exchange_routes::{LATE_MILLISECONDS_MIN, RECENT_SUPERSTEPS};

#[allow(missing_docs)]
pub(super) struct Routes {
    pub ordinary: Arc<[Leg]>,
    pub shortcut: Option<Arc<[Leg]>>,
    pub by_leader: Arc<[Leg]>,
    pub to_leader: Arc<[Leg]>,
    pub from_leader: Arc<[Leg]>,
    pub bulk: Arc<[Leg]>,
}

impl Routes {
    pub(super) fn new(epoch: &Epoch, rank: Rank, groups: &HostGroups) -> Self {
        let (route, members, position) = (epoch.settings.route, &epoch.members, epoch.position(rank));
        let in_ranks = |legs: Vec<Leg>| legs.into_iter().map(|leg| leg.in_ranks(epoch)).collect();
        let mut to_leader = route.legs_to_leader_and_back(groups, position);
        let from_leader = to_leader.split_off(to_leader.len() / 2);
        Self {
            ordinary: in_ranks(route.legs(members, groups, position)),
            shortcut: route.shortcut(members, position).map(in_ranks),
            by_leader: in_ranks(route.legs_by_leader(members, groups, position)),
            to_leader: in_ranks(to_leader),
            from_leader: in_ranks(from_leader),
            bulk: in_ranks(route.for_bulk(members.len()).legs(members, &HostGroups::for_bulk(members), position)),
        }
    }
}

/// Takes relays from among the workers that are seldom late. A relay has many times the others' frames, and is waited for
/// in every leg. All workers are given the same figures, and so choose alike. See `journal/relays.md`.
pub(super) struct RelayChoice {
    groups: HostGroups,
    /// A relay on its workers' own machine is no better than they are.
    may_change: bool,
    /// By position, how late each worker has been in all, and in about the last [`RECENT_SUPERSTEPS`].
    total: Vec<u64>,
    recent: Vec<u64>,
}

impl RelayChoice {
    pub(super) fn new(epoch: &Epoch) -> Self {
        let (groups, zeros) = (HostGroups::new(&epoch.members), vec![0; epoch.members.len()]);
        let has_relays = epoch.settings.route.resolve(&epoch.members, &groups) == Route::Relays;
        Self { may_change: has_relays && !groups.are_machines(), groups, total: zeros.clone(), recent: zeros }
    }

    pub(super) fn groups(&self) -> &HostGroups {
        &self.groups
    }

    /// Takes in every worker's milliseconds of lateness so far. Returns whether any relay has changed.
    ///
    /// A relay is later than it would otherwise be, so it is held against the other relays. Its substitute must open
    /// connections, so a small gain is not worth a change.
    pub(super) fn note(&mut self, totals: impl Iterator<Item = u64>) -> bool {
        if !self.may_change {
            return false;
        }
        for ((total, recent), now) in self.total.iter_mut().zip(&mut self.recent).zip(totals) {
            *recent = *recent - recent.div_ceil(RECENT_SUPERSTEPS) + now.saturating_sub(*total);
            *total = now;
        }
        let relays = Vec::from_iter(self.groups.all_relays());
        let usual = relays.iter().map(|&relay| self.recent[relay]).sorted().nth((relays.len() - 1) / 2).unwrap_or(0);
        let mut has_changed = false;
        for relay in relays.into_iter().filter(|&relay| self.recent[relay] > LATE_MILLISECONDS_MIN.max(2 * usual)) {
            let best = self.groups.substitutes(relay).min_by_key(|&worker| self.total[worker]);
            if let Some(best) = best.filter(|&best| 2 * self.total[best] < self.total[relay]) {
                self.groups.replace(relay, best);
                has_changed = true;
            }
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The relays of 49 workers after 100 supersteps, in each of which a worker is so late, and how often they changed.
    fn relays(machines: usize, lateness: impl Fn(usize, bool) -> u64) -> (Vec<Rank>, usize) {
        let mut epoch = Epoch::on_machines((0..49).map(|rank| rank * machines / 49));
        epoch.settings.route = Route::Relays;
        let (mut choice, mut totals, mut changes) = (RelayChoice::new(&epoch), [0; 49], 0);
        for _ in 0..100 {
            let is_relay = |worker| choice.groups().all_relays().contains(&worker);
            totals.iter_mut().enumerate().for_each(|(worker, total)| *total += lateness(worker, is_relay(worker)));
            changes += usize::from(choice.note(totals.into_iter()));
        }
        (choice.groups().all_relays().collect(), changes)
    }

    #[test]
    fn a_late_relay_gives_way_to_the_most_punctual_worker_of_its_group_but_the_leader() {
        let lateness = |worker, is_relay| match worker {
            0 | 4 => 0,
            6 => 40,
            _ => 2 + 5 * u64::from(is_relay),
        };
        assert_eq!(relays(49, lateness), (vec![4, 13, 20, 27, 34, 41, 48], 1));
    }

    #[test]
    fn relays_stay_if_all_are_late_alike_or_they_share_their_workers_machine() {
        assert_eq!(relays(49, |_, is_relay| 50 * u64::from(is_relay)).1, 0);
        assert_eq!(relays(7, |worker, _| 50 * u64::from(worker == 6)).1, 0);
    }
}
