//! Who sends frames to whom.
//!
//! An exchange costs its frames far more than its bytes, and sent directly it is a frame for every pair of workers. So
//! a large cluster passes messages on, in two or three *legs*. On every route there is exactly one path from each
//! worker to each other, which is what lets sums be added up on the way, and makes the exchange a barrier.

use serde::{Deserialize, Serialize};
use tidewater_model::Rank;

use super::host_groups::HostGroups;
use crate::Member;

/// Up to this many workers, passing messages on costs more than the frames that it saves. See `journal/routes.md`.
const DIRECT_WORKERS_MAX: usize = 16;
/// Up to this many, a third leg costs more than the frames that it saves, unless it keeps them off the network.
const GRID_WORKERS_MAX: usize = 32;

/// How workers reach each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Route {
    /// Whichever suits the number of workers, and how they share machines.
    #[default]
    Auto,
    /// One leg.
    Direct,
    /// Two legs: along a row of workers, and then along a column.
    Grid,
    /// Three legs: to a relay on the same machine, to one on the addressee's, and from there to the addressee. Only
    /// the second crosses the network, with one frame for each pair of machines.
    Relays,
}

/// One worker's part in one leg. It is among both its own receivers and its own senders, or neither.
#[derive(Debug)]
pub(super) struct Leg {
    /// In order of rank, as the senders are.
    pub receivers: Vec<Rank>,
    pub senders: Vec<Rank>,
    /// By addressee, which of the receivers gets the message. `None` if no such message comes this way.
    choices: Vec<Option<u16>>,
}

impl Route {
    pub(super) const LEGS_MAX: u64 = 3;

    pub(super) fn legs(self, members: &[Member], rank: Rank) -> Vec<Leg> {
        let count = members.len();
        match self {
            Self::Auto if count <= DIRECT_WORKERS_MAX => Self::Direct.legs(members, rank),
            Self::Auto if count <= GRID_WORKERS_MAX && !HostGroups::are_machines(members) => grid(count, rank),
            Self::Direct => vec![Leg::new(count, Some, 0..count)],
            Self::Grid => grid(count, rank),
            Self::Auto | Self::Relays => relays(&HostGroups::new(members), rank),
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

    /// Which of the receivers takes a message on towards `addressee`.
    pub(super) fn choose(&self, addressee: Rank) -> Option<usize> {
        self.choices.get(addressee).copied().flatten().map(usize::from)
    }
}

/// Where the last row is short, the row above stands in.
fn grid(count: usize, rank: Rank) -> Vec<Leg> {
    let width = (count - 1).isqrt() + 1;
    let corner = |from: Rank, to: Rank| match from / width * width + to % width {
        corner if corner < count => corner,
        beyond => beyond - width,
    };
    vec![
        Leg::new(count, |to| Some(corner(rank, to)), (0..count).filter(|&from| corner(from, rank) == rank)),
        Leg::new(count, |to| (to % width == rank % width).then_some(to), (rank % width..count).step_by(width)),
    ]
}

fn relays(groups: &HostGroups, rank: Rank) -> Vec<Leg> {
    let (count, own) = (groups.worker_count(), groups.of(rank));
    let (is_relay, group_members) = (groups.relays(own).any(|relay| relay == rank), groups.workers(own));
    let counterpart = |other| (groups.relay(own, other) == rank).then(|| groups.relay(other, own));
    vec![
        Leg::new(count, |to| Some(groups.relay(own, groups.of(to))), group_members.clone().filter(|_| is_relay)),
        Leg::new(count, |to| counterpart(groups.of(to)), (0..groups.count()).filter_map(counterpart)),
        Leg::new(count, |to| (is_relay && group_members.contains(&to)).then_some(to), groups.relays(own)),
    ]
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::host_groups::tests::members;
    use super::*;

    proptest! {
        #[test]
        fn every_worker_reaches_every_other_by_exactly_one_path(
            machines in prop_oneof![vec(1..3_usize, 1..40), vec(1..12_usize, 1..12), vec(1..70_usize, 1..3)],
            route in prop::sample::select(&[Route::Direct, Route::Grid, Route::Relays]),
        ) {
            let members = members(&machines);
            let everyone: Vec<Rank> = (0..members.len()).collect();
            let legs: Vec<Vec<Leg>> = everyone.iter().map(|&rank| route.legs(&members, rank)).collect();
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
    fn relays_send_one_frame_for_each_pair_of_machines() {
        let members = members(&[14; 42]);
        let crossing = |rank: Rank| {
            let receivers = Route::Relays.legs(&members, rank).into_iter().flat_map(|leg| leg.receivers);
            receivers.filter(|&receiver| members[receiver].machine != members[rank].machine).count()
        };
        assert_eq!((0..members.len()).map(crossing).sum::<usize>(), 42 * 41);
    }
}
