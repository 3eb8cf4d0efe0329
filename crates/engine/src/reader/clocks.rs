//! The present, as the median of several nodes' clocks, so that no one of them decides it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_model::Time;

/// Two readings that are closer than this agree.
const TOLERANCE_MS: u64 = 1000;
/// A clock is reported from this far off. It is more than the tolerance, since a reading may be that late.
const WRONG_MS: u64 = 3000;
/// With this many clocks, the median lies between two right ones whatever the other says.
const QUORUM: usize = 3;

/// Whose clock was read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Node {
    Own,
    Coordinator(String),
    Worker { machine: String, name: String },
}

/// A node whose clock differs from the present.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrongClock {
    /// A worker's name, `coordinator` and an address, or `this gateway`.
    pub node: String,
    /// Negative if it is behind.
    pub ahead_seconds: i64,
}

/// A clock's Unix time less this node's monotonic time, in milliseconds. It stays the same as time passes, so a reading
/// is still of use while its node cannot be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reading(i64);

impl Reading {
    pub(super) fn new(unix_time: Duration, now: Duration) -> Self {
        Self(milliseconds(unix_time) - milliseconds(now))
    }

    fn agrees_with(self, other: Self) -> bool {
        self.0.abs_diff(other.0) < TOLERANCE_MS
    }
}

fn milliseconds(time: Duration) -> i64 {
    time.min(Duration::from_secs(1 << 40)).as_millis() as i64
}

/// The latest reading of each node's clock.
#[derive(Debug, Default)]
pub(super) struct Clocks {
    readings: BTreeMap<Node, Reading>,
    median: Option<Reading>,
}

impl Clocks {
    /// Takes in the readings of one poll, and forgets the nodes that have left.
    pub(super) fn note(
        &mut self,
        own: Reading,
        others: impl IntoIterator<Item = (Node, Reading)>,
        is_member: impl Fn(&Node) -> bool,
    ) {
        let has_jumped = self.has_jumped(own);
        self.readings.retain(|node, _| !has_jumped && is_member(node));
        self.readings.extend(others.into_iter().chain([(Node::Own, own)]));
        self.median = self.find_median();
    }

    /// `None` unless at least two clocks agree on it.
    pub(super) fn present(&self, own: Reading, now: Duration) -> Option<Time> {
        let median = self.median.filter(|_| !self.has_jumped(own))?;
        Some(((median.0 + milliseconds(now)) / 1000).clamp(0, Time::MAX.into()) as Time)
    }

    pub(super) fn wrong(&self) -> Vec<WrongClock> {
        let Some(median) = self.median else { return Vec::new() };
        let wrong = self.readings.iter().filter(|(_, reading)| reading.0.abs_diff(median.0) >= WRONG_MS);
        let describe = |(node, reading): (&Node, &Reading)| WrongClock {
            node: match node {
                Node::Own => "this gateway".into(),
                Node::Coordinator(address) => format!("coordinator {address}"),
                Node::Worker { name, .. } => name.clone(),
            },
            ahead_seconds: (reading.0 - median.0) / 1000,
        };
        wrong.map(describe).collect()
    }

    /// A clock that was set looks just like a machine that was suspended, during which monotonic time stands still.
    /// In that case every reading is behind, so none is trusted.
    fn has_jumped(&self, own: Reading) -> bool {
        self.readings.get(&Node::Own).is_some_and(|before| !before.agrees_with(own))
    }

    /// Workers on one machine share a clock, so they have one vote. Gateways and coordinators may be on those machines
    /// too, so they vote only where there are too few.
    fn find_median(&self) -> Option<Reading> {
        let (mut machines, mut others) = (BTreeMap::new(), Vec::new());
        for (node, &reading) in &self.readings {
            match node {
                Node::Worker { machine, .. } => _ = machines.insert(machine, reading),
                Node::Own | Node::Coordinator(_) => others.push(reading),
            }
        }
        let mut votes: Vec<Reading> = machines.into_values().collect();
        if votes.len() < QUORUM {
            votes.extend(others);
        }
        votes.sort_unstable();
        match votes[..] {
            [] | [_] => None,
            [earlier, later] => earlier.agrees_with(later).then_some(earlier),
            _ => Some(votes[(votes.len() - 1) / 2]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUTH: Time = 1_700_000_000;
    const YEAR: i64 = 365 * 86_400;

    fn off_by(seconds: i64) -> Reading {
        Reading((i64::from(TRUTH) + seconds) * 1000)
    }

    fn worker(machine: &str, name: &str) -> Node {
        Node::Worker { machine: machine.into(), name: name.into() }
    }

    fn coordinator() -> Node {
        Node::Coordinator("c".into())
    }

    fn clocks(own: i64, others: impl IntoIterator<Item = (Node, i64)>) -> Clocks {
        let mut clocks = Clocks::default();
        clocks.note(off_by(own), others.into_iter().map(|(node, error)| (node, off_by(error))), |_| true);
        clocks
    }

    #[test]
    fn in_the_smallest_cluster_any_one_clock_is_outvoted_and_named() {
        for error in [-YEAR, -5, 5, YEAR] {
            for (liar, name) in ["this gateway", "coordinator c", "w"].into_iter().enumerate() {
                let [own, second, third] = std::array::from_fn(|node| if node == liar { error } else { 0 });
                let clocks = clocks(own, [(coordinator(), second), (worker("m", "w"), third)]);
                assert_eq!(clocks.present(off_by(own), Duration::from_secs(7)), Some(TRUTH + 7));
                assert_eq!(clocks.wrong(), [WrongClock { node: name.into(), ahead_seconds: error }]);
            }
        }
    }

    #[test]
    fn one_clock_or_two_that_differ_tell_nothing() {
        let present = |others: &[(Node, i64)]| clocks(0, others.to_vec()).present(off_by(0), Duration::ZERO);
        assert_eq!(present(&[]), None);
        assert_eq!(present(&[(coordinator(), -YEAR)]), None);
        assert_eq!(present(&[(coordinator(), 0)]), Some(TRUTH));
    }

    #[test]
    fn a_machine_has_one_vote_however_many_nodes_it_runs() {
        let crowd = ["1", "2", "3"].map(|name| (worker("wrong", name), YEAR));
        let rest = [(coordinator(), YEAR), (worker("a", "4"), 0), (worker("b", "5"), 0)];
        assert_eq!(clocks(YEAR, crowd.into_iter().chain(rest)).present(off_by(YEAR), Duration::ZERO), Some(TRUTH));
    }

    #[test]
    fn after_a_suspension_only_new_readings_count() {
        let mut clocks = clocks(0, [(coordinator(), 0), (worker("m", "w"), 0)]);
        assert_eq!(clocks.present(off_by(600), Duration::ZERO), None);
        clocks.note(off_by(600), [], |_| true);
        assert_eq!(clocks.present(off_by(600), Duration::ZERO), None);
        clocks.note(off_by(600), [(coordinator(), off_by(600))], |_| true);
        assert_eq!(clocks.present(off_by(600), Duration::ZERO), Some(TRUTH + 600));
    }
}
