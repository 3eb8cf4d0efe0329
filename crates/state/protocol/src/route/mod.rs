//! Who sends frames to whom.
//!
//! An exchange costs its frames far more than its bytes, and sent directly it is a frame for every pair of workers. So
//! a large cluster passes messages on, in two or three *legs*. On every route there is exactly one path from each
//! worker to each other, which is what lets sums be added up on the way, and makes the exchange a barrier.

pub(crate) mod host_groups;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_model::Rank;

pub use self::host_groups::HostGroups;
use crate::epoch::{Epoch, Member};
use crate::limits::route::{BULK_DIRECT_WORKERS_MAX, DIRECT_WORKERS_MAX, GRID_WORKERS_MAX, SHARED_DIRECT_WORKERS_MAX};

/// With so many workers, an exchange in which only the leader has much to say goes through the leader. With fewer that
/// would save hardly a frame, and with more the leader would take too long over its frames.
const STAR_WORKERS: RangeInclusive<usize> = 8..=64;

/// How workers reach each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Route {
    /// Whichever suits the number of workers, and how they share machines.
    #[default]
    Auto,
    /// One leg.
    Direct,
    /// Two legs: along a row of workers, which is a machine if they share machines, and then along a column.
    Grid,
    /// Three legs: to a relay on the same machine, to one on the addressee's, and from there to the addressee. Only
    /// the second crosses the network, with one frame for each pair of machines.
    Relays,
}

/// One worker's part in one leg. It is among both its own receivers and its own senders, or neither.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct Leg {
    /// In order of rank, as the senders are.
    pub receivers: Vec<Rank>,
    pub senders: Vec<Rank>,
    /// By addressee, which of the receivers gets the message. `None` if no such message comes this way.
    choices: Vec<Option<u16>>,
}

impl Route {
    /// The most legs that any exchange has.
    pub const LEGS_MAX: u64 = 4;

    /// The route for large messages among so many workers.
    pub fn for_bulk(self, workers: usize) -> Self {
        if self == Self::Auto && workers <= BULK_DIRECT_WORKERS_MAX { Self::Direct } else { self }
    }

    /// What `Auto` comes to for these workers.
    pub fn resolve(self, members: &[Member], groups: &HostGroups) -> Self {
        match self {
            Self::Auto if members.len() <= DIRECT_WORKERS_MAX || are_frames_cheap(members) => Self::Direct,
            Self::Auto if members.len() <= GRID_WORKERS_MAX && !groups.are_machines() => Self::Grid,
            Self::Auto => Self::Relays,
            chosen => chosen,
        }
    }

    /// The legs of one exchange, for the worker of this rank.
    pub fn legs(self, members: &[Member], groups: &HostGroups, rank: Rank) -> Vec<Leg> {
        match self.resolve(members, groups) {
            Self::Direct => vec![Leg::new(members.len(), Some, 0..members.len())],
            Self::Grid => grid(groups, rank),
            Self::Auto | Self::Relays => relays(groups, rank),
        }
    }

    /// The legs that small outboxes take instead. Where the leader would send a frame to everyone anyway, it may as well
    /// pass on the others' messages too, and then they send and receive only one frame each.
    pub fn shortcut(self, members: &[Member], rank: Rank) -> Option<Vec<Leg>> {
        let count = members.len();
        let saves_frames = self == Self::Auto && count <= DIRECT_WORKERS_MAX && STAR_WORKERS.contains(&count);
        (saves_frames && !are_frames_cheap(members)).then(|| star(count, rank))
    }

    /// The legs for an exchange in which workers other than the leader have only sums to give.
    pub fn legs_by_leader(self, members: &[Member], groups: &HostGroups, rank: Rank) -> Vec<Leg> {
        match self == Self::Direct || (self == Self::Auto && members.len() < *STAR_WORKERS.start()) {
            true => Self::Direct.legs(members, groups, rank),
            false => self.legs_to_leader_and_back(groups, rank),
        }
    }

    /// The first half of these legs bring everything to the leader, and the second half bring it from there.
    pub fn legs_to_leader_and_back(self, groups: &HostGroups, rank: Rank) -> Vec<Leg> {
        let count = groups.worker_count();
        match self == Self::Relays || (self != Self::Direct && count > *STAR_WORKERS.end()) {
            true => tree(groups, rank),
            false => star(count, rank),
        }
    }
}

impl Leg {
    fn new(count: usize, next_stop: impl Fn(Rank) -> Option<Rank>, senders: impl Iterator<Item = Rank>) -> Self {
        let mut receivers: Vec<Rank> = (0..count).filter_map(&next_stop).collect();
        receivers.sort_unstable();
        receivers.dedup();
        let choice = |to| next_stop(to).map(|stop| receivers.partition_point(|&receiver| receiver < stop) as u16);
        Self { choices: (0..count).map(choice).collect(), receivers, senders: senders.collect() }
    }

    /// Routes are laid out over the positions of the members, so that they skip vacant ranks. This is the leg in ranks.
    pub fn in_ranks(self, epoch: &Epoch) -> Self {
        if epoch.term.vacant.is_empty() {
            return self;
        }
        let ranks = Vec::from_iter(epoch.ranks());
        let in_ranks = |positions: &[usize]| positions.iter().map(|&position| ranks[position]).collect();
        let choice = |rank| if epoch.is_vacant(rank) { None } else { self.choices[epoch.position(rank)] };
        let choices = (0..epoch.rank_count()).map(choice).collect();
        Self { receivers: in_ranks(&self.receivers), senders: in_ranks(&self.senders), choices }
    }

    /// Which of the receivers takes a message on towards `addressee`.
    pub fn choose(&self, addressee: Rank) -> Option<usize> {
        self.choices.get(addressee).copied().flatten().map(usize::from)
    }
}

/// Whether the workers are few and can all share memory. Their addresses tell that, since machines' names may be made up.
fn are_frames_cheap(members: &[Member]) -> bool {
    let hosts = Vec::from_iter(members.iter().map(|member| member.address.rsplit_once(':').map(|(host, _)| host)));
    let is_one_host = hosts.iter().all(|host| host.is_some() && *host == hosts[0]);
    cfg!(target_os = "linux") && is_one_host && members.len() <= SHARED_DIRECT_WORKERS_MAX
}

/// A row is a host group, so that only the second leg crosses the network. In a row that is too short to have the
/// addressee's column, the columns wrap around.
fn grid(rows: &HostGroups, rank: Rank) -> Vec<Leg> {
    let (count, own) = (rows.worker_count(), rows.of(rank));
    let corner = |row: usize, to: Rank| {
        let (workers, column) = (rows.workers(row), to - rows.workers(rows.of(to)).start);
        workers.start + column % workers.len()
    };
    vec![
        Leg::new(count, |to| Some(corner(own, to)), rows.workers(own)),
        Leg::new(count, |to| (corner(own, to) == rank).then_some(to), (0..rows.count()).map(|row| corner(row, rank))),
    ]
}

/// To the leader and back. The others' frames arrive while it waits for the logs, so they cost no time.
fn star(count: usize, rank: Rank) -> Vec<Leg> {
    let is_leader = rank == Epoch::LEADER;
    vec![
        Leg::new(count, |_| Some(Epoch::LEADER), 0..if is_leader { count } else { 0 }),
        Leg::new(count, |to| is_leader.then_some(to), std::iter::once(Epoch::LEADER)),
    ]
}

/// The same by way of one relay in each group.
fn tree(groups: &HostGroups, rank: Rank) -> Vec<Leg> {
    let (count, own) = (groups.worker_count(), groups.of(rank));
    let relay = |group| groups.relay(group, 0);
    let (is_leader, is_relay, workers) = (rank == Epoch::LEADER, rank == relay(own), groups.workers(own));
    // What the leader has to send stays with it on the way there.
    let first_stop = |worker| if worker == Epoch::LEADER { worker } else { relay(own) };
    let relays = (0..groups.count()).map(relay).filter(|&relay| relay != Epoch::LEADER);
    let gathered = std::iter::once(Epoch::LEADER).chain(relays).filter(|_| is_leader);
    vec![
        Leg::new(count, |_| Some(first_stop(rank)), workers.clone().filter(|&worker| first_stop(worker) == rank)),
        Leg::new(count, |_| (is_relay || is_leader).then_some(Epoch::LEADER), gathered),
        Leg::new(count, |to| is_leader.then(|| relay(groups.of(to))), is_relay.then_some(Epoch::LEADER).into_iter()),
        Leg::new(count, |to| (is_relay && workers.contains(&to)).then_some(to), std::iter::once(relay(own))),
    ]
}

fn relays(groups: &HostGroups, rank: Rank) -> Vec<Leg> {
    let (count, own) = (groups.worker_count(), groups.of(rank));
    let (is_relay, group_members) = (groups.relays(own).contains(&rank), groups.workers(own));
    let last_stops = groups.relays(own).iter().copied();
    let counterpart = |other| (groups.relay(own, other) == rank).then(|| groups.relay(other, own));
    vec![
        Leg::new(count, |to| Some(groups.relay(own, groups.of(to))), group_members.clone().filter(|_| is_relay)),
        Leg::new(count, |to| counterpart(groups.of(to)), (0..groups.count()).filter_map(counterpart)),
        Leg::new(count, |to| (is_relay && group_members.contains(&to)).then_some(to), last_stops),
    ]
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::route::host_groups::tests::members;

    proptest! {
        #[test]
        fn every_worker_reaches_every_other_by_exactly_one_path(
            machines in prop_oneof![vec(1..3_usize, 1..40), vec(1..12_usize, 1..12), vec(1..70_usize, 1..3)],
            route in prop::sample::select(&[Route::Direct, Route::Grid, Route::Relays]),
            is_by_leader: bool,
            replaced in vec(any::<[prop::sample::Index; 2]>(), 0..5),
        ) {
            let members = members(&machines);
            let mut groups = HostGroups::new(&members);
            for [relay, substitute] in replaced {
                let relay = *relay.get(&Vec::from_iter(groups.all_relays()));
                let substitutes = Vec::from_iter(groups.substitutes(relay));
                if !substitutes.is_empty() {
                    groups.replace(relay, *substitute.get(&substitutes));
                }
            }
            let everyone: Vec<Rank> = (0..members.len()).collect();
            let legs_of = if is_by_leader { Route::legs_by_leader } else { Route::legs };
            let legs: Vec<Vec<Leg>> = everyone.iter().map(|&rank| legs_of(route, &members, &groups, rank)).collect();
            let numbers = 0..legs[0].len();
            for &from in &everyone {
                let onward = |stops: Vec<Rank>, leg: usize| {
                    stops.into_iter().flat_map(|stop| legs[stop][leg].receivers.clone()).collect()
                };
                let mut reached = numbers.clone().fold(vec![from], onward);
                reached.sort_unstable();
                prop_assert_eq!(&reached, &everyone);

                for &to in &everyone {
                    let next = |stop: Rank, leg: usize| Some(legs[stop][leg].receivers[legs[stop][leg].choose(to)?]);
                    prop_assert_eq!(numbers.clone().try_fold(from, next), Some(to));
                }
                for leg in numbers.clone() {
                    let sending = everyone.iter().copied().filter(|&sender| legs[sender][leg].receivers.contains(&from));
                    prop_assert_eq!(&sending.collect::<Vec<_>>(), &legs[from][leg].senders);
                }
            }
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_few_workers_on_one_host_send_directly() {
        let on_hosts = |count: usize, hosts: usize| {
            let at = |(rank, member)| Member { address: format!("10.0.0.{}:{rank}", rank % hosts).into(), ..member };
            Vec::from_iter(members(&vec![1; count]).into_iter().enumerate().map(at))
        };
        let legs = |(count, hosts)| {
            let members = on_hosts(count, hosts);
            Route::Auto.legs(&members, &HostGroups::new(&members), 0).len()
        };
        assert_eq!([(20, 1), (20, 2), (33, 1)].map(legs), [1, 2, 3]);
        assert_eq!([1, 2].map(|hosts| Route::Auto.shortcut(&on_hosts(12, hosts), 0).is_some()), [false, true]);
    }

    #[test]
    fn relays_send_one_frame_for_each_pair_of_machines() {
        let members = members(&[14; 42]);
        let groups = HostGroups::new(&members);
        let crossing = |rank: Rank| {
            let receivers = Route::Relays.legs(&members, &groups, rank).into_iter().flat_map(|leg| leg.receivers);
            receivers.filter(|&receiver| members[receiver].machine != members[rank].machine).count()
        };
        assert_eq!((0..members.len()).map(crossing).sum::<usize>(), 42 * 41);
    }
}
