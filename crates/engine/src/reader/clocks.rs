//! The present, as several machines' clocks tell it, so that no one machine decides it.
//!
//! Only workers are known to be on different machines. A gateway and a coordinator may share one with each other or
//! with a worker, so their clocks can confirm a time, or put it in doubt, but never outvote a worker's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_model::{Time, clock_lead_max};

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

impl Node {
    fn machine(&self) -> Option<&str> {
        match self {
            Self::Worker { machine, .. } => Some(machine),
            Self::Own | Self::Coordinator(_) => None,
        }
    }
}

/// A node whose clock differs from the present.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrongClock {
    /// A worker's name, `coordinator` and an address, or `this gateway`.
    pub node: String,
    /// Negative if it is behind.
    pub ahead_seconds: i64,
}

/// A clock's Unix time less this node's uptime, in milliseconds. It stays the same as time passes, so a reading
/// is still of use while its node cannot be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reading(i64);

impl Reading {
    pub(super) fn new(unix_time: Duration, now: Duration) -> Self {
        Self(milliseconds(unix_time) - milliseconds(now))
    }

    fn time(self, now: Duration) -> Time {
        ((self.0 + milliseconds(now)) / 1000).clamp(0, Time::MAX.into()) as Time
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
    /// Whose clocks there are to read, apart from this node's.
    members: BTreeSet<Node>,
    /// Whether they have ever been on more than one machine.
    has_had_machines: bool,
    /// How many workers there should be, if a coordinator has said since they last were.
    workers_wanted: Option<usize>,
    agreed: Option<Reading>,
    /// What was agreed on last. Uptime carries it on, so it shows which clocks have been set since.
    precedent: Option<Precedent>,
    /// Without a window there is none, and a wrong time harms nothing else.
    stream: Option<Stream>,
}

/// What the graph says of the time.
#[derive(Clone, Copy, Debug)]
struct Stream {
    window: Time,
    /// Stream time, if a superstep has been heard of.
    reached: Option<Reading>,
}

impl Stream {
    /// Whether clocks have gone too far from an `old` time to be followed. All of them may be one machine's, and a
    /// clock that was set looks just like the pause of a virtual machine. Only the stream can bear such a leap out.
    fn forbids_leap(self, old: Reading, new: Reading) -> bool {
        let step_ms = (100 * i64::from(self.window)).max(WRONG_MS as i64);
        let is_borne_out = |stream: Reading| if new > old { new.0 - stream.0 } else { stream.0 - new.0 } <= step_ms;
        (new.0 - old.0).abs() > step_ms && !self.reached.is_some_and(is_borne_out)
    }

    /// Whether some gateway has taken an insert that this time would not have allowed.
    fn refutes(self, reading: Reading) -> bool {
        let lead_ms = 1000 * i64::from(clock_lead_max(self.window)) + WRONG_MS as i64;
        self.reached.is_some_and(|stream| stream.0 - reading.0 > lead_ms)
    }
}

#[derive(Clone, Copy, Debug)]
struct Precedent {
    reading: Reading,
    is_of_one_machine: bool,
}

impl Clocks {
    /// Takes in the readings of one poll, and forgets the nodes that have left.
    pub(super) fn note(
        &mut self,
        own: Reading,
        others: impl IntoIterator<Item = (Node, Reading)>,
        members: BTreeSet<Node>,
    ) {
        let has_jumped = self.has_jumped(own);
        self.readings.retain(|node, _| !has_jumped && members.contains(node));
        self.readings.extend(others.into_iter().chain([(Node::Own, own)]));
        self.members = members;
        if self.machine_count() > 1 {
            (self.has_had_machines, self.workers_wanted) = (true, None);
        }
        self.agreed = self.agree();
    }

    /// Whether only the coordinator can say if the cluster is meant to be on the one machine that is left.
    pub(super) fn has_shrunk(&self) -> bool {
        self.has_had_machines && self.machine_count() == 1
    }

    /// It counts from the next poll.
    pub(super) fn note_workers_wanted(&mut self, count: usize) {
        self.workers_wanted = Some(count);
    }

    /// It counts from the next poll, too.
    pub(super) fn note_stream(&mut self, window: Time, stream_time: Option<Time>, now: Duration) {
        let reached = stream_time.map(|time| Reading::new(Duration::from_secs(time.into()), now));
        self.stream = Some(Stream { window, reached });
    }

    /// `None` while there is no telling which clocks are right.
    pub(super) fn present(&self, own: Reading, now: Duration) -> Option<Time> {
        Some(self.agreed.filter(|_| !self.has_jumped(own))?.time(now))
    }

    /// The same, or else a time that is near enough whichever clock is right, since they are all within `leeway`.
    pub(super) fn rough_present(&self, own: Reading, now: Duration, leeway: Time) -> Option<Time> {
        let leeway_ms = WRONG_MS.max(1000 * u64::from(leeway));
        let is_usable = |&reading: &Reading| !self.has_jumped(own) && !self.is_leap(reading);
        let rough = || median_within(&self.witnesses(), leeway_ms).filter(is_usable);
        self.present(own, now).or_else(|| Some(rough()?.time(now)))
    }

    /// A machine's time that is later than the present, and that only this node's memory speaks against. This node's
    /// own machine may have been paused since.
    pub(super) fn rival_present(&self, now: Duration) -> Option<Time> {
        let machines = self.readings.iter().filter_map(|(node, &reading)| node.machine().map(|_| reading));
        let (agreed, latest) = (self.agreed?, machines.max()?);
        (self.verdict().is_none() && latest.0 - agreed.0 >= WRONG_MS as i64).then(|| latest.time(now))
    }

    /// A time that is not in the future, whichever machine's clock is wrong.
    pub(super) fn surely_reached(&self, stream_time: Time, now: Duration) -> Time {
        // After a leap, either the old time or the new one is right.
        let has_leapt = self.verdict().is_some_and(|reading| self.is_leap(reading));
        let old = self.precedent().filter(|_| has_leapt).map(|old| old.reading);
        let readings = self.readings.values().copied().chain(old);
        let Some((earliest, latest)) = readings.clone().min().zip(readings.max()) else { return 0 };
        // Clocks that differ are not one clock, so one of them is right, and the earliest is no later than that.
        let by_clocks = if earliest.0.abs_diff(latest.0) >= WRONG_MS { earliest.time(now) } else { 0 };
        // Stream time may be a little ahead, and senders must not be able to walk it on without end.
        by_clocks.max(stream_time.min(latest.time(now)))
    }

    pub(super) fn wrong(&self) -> Vec<WrongClock> {
        let Some(agreed) = self.agreed else { return Vec::new() };
        let wrong = self.readings.iter().filter(|(_, reading)| reading.0.abs_diff(agreed.0) >= WRONG_MS);
        let describe = |(node, reading): (&Node, &Reading)| WrongClock {
            node: match node {
                Node::Own => "this gateway".into(),
                Node::Coordinator(address) => format!("coordinator {address}"),
                Node::Worker { name, .. } => name.clone(),
            },
            ahead_seconds: (reading.0 - agreed.0) / 1000,
        };
        wrong.map(describe).collect()
    }

    /// A clock that was set looks just like a virtual machine that was paused, during which uptime stands still.
    /// In that case every reading is behind, so none is trusted.
    fn has_jumped(&self, own: Reading) -> bool {
        self.readings.get(&Node::Own).is_some_and(|before| !before.agrees_with(own))
    }

    /// What a lone machine said settles nothing once there is another.
    fn precedent(&self) -> Option<Precedent> {
        self.precedent.filter(|precedent| !precedent.is_of_one_machine || self.has_one_machine())
    }

    fn is_leap(&self, new: Reading) -> bool {
        self.stream.zip(self.precedent()).is_some_and(|(stream, old)| stream.forbids_leap(old.reading, new))
    }

    /// What the latest readings agree on.
    fn verdict(&self) -> Option<Reading> {
        let votes = self.witnesses();
        if self.has_one_machine() {
            // Those that have been read may all share the machine whose clock was set.
            let is_whole = self.members.iter().all(|node| node.machine().is_some() || self.readings.contains_key(node));
            median_within(&votes, TOLERANCE_MS).filter(|_| is_whole || self.precedent().is_none())
        } else if votes.len() >= QUORUM {
            Some(votes[(votes.len() - 1) / 2])
        } else {
            median_within(&votes, TOLERANCE_MS)
        }
    }

    fn agree(&mut self) -> Option<Reading> {
        let (precedent, is_of_one_machine) = (self.precedent(), self.has_one_machine());
        let Some(reading) = self.verdict() else {
            // After a pause no clock bears it out, unless that was paused too.
            let is_borne_out = |old: &Reading| self.readings.values().any(|reading| reading.agrees_with(*old));
            let is_refuted = |old: &Reading| self.stream.is_some_and(|stream| stream.refutes(*old));
            return precedent.map(|old| old.reading).filter(|old| is_borne_out(old) && !is_refuted(old));
        };
        if self.is_leap(reading) {
            return None;
        }
        // Through the loss of a machine, a time that has not changed is still the one that two agreed on.
        let is_confirmed = precedent.is_some_and(|old| !old.is_of_one_machine && old.reading.agrees_with(reading));
        self.precedent = Some(Precedent { reading, is_of_one_machine: is_of_one_machine && !is_confirmed });
        Some(reading)
    }

    fn machine_count(&self) -> usize {
        BTreeSet::from_iter(self.members.iter().filter_map(Node::machine)).len()
    }

    /// A machine that is merely the first to be up, or the last, is still one of several.
    fn has_one_machine(&self) -> bool {
        let workers = self.members.iter().filter_map(Node::machine).count();
        let is_complete = self.workers_wanted.is_some_and(|wanted| workers >= wanted);
        self.machine_count() == 1 && (is_complete || !self.has_had_machines)
    }

    /// One reading for each machine of workers, earliest first. A lone machine is held against the other nodes.
    fn witnesses(&self) -> Vec<Reading> {
        let machines = self.readings.iter().filter_map(|(node, &reading)| Some((node.machine()?, reading)));
        let mut votes = Vec::from_iter(BTreeMap::from_iter(machines).into_values());
        if self.has_one_machine() && !votes.is_empty() {
            votes
                .extend(self.readings.iter().filter(|(node, _)| node.machine().is_none()).map(|(_, &reading)| reading));
        }
        votes.sort_unstable();
        votes
    }
}

/// The middle of two or more readings, which are in order, if they are all this close.
fn median_within(readings: &[Reading], spread_ms: u64) -> Option<Reading> {
    let [earliest, .., latest] = readings else { return None };
    (earliest.0.abs_diff(latest.0) < spread_ms).then(|| readings[(readings.len() - 1) / 2])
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

    /// A poll in which every member answers.
    fn poll(clocks: &mut Clocks, own: i64, others: impl IntoIterator<Item = (Node, i64)>) {
        let readings = BTreeMap::from_iter(others.into_iter().map(|(node, error)| (node, off_by(error))));
        clocks.note(off_by(own), readings.clone(), readings.into_keys().collect());
    }

    fn clocks(own: i64, others: impl IntoIterator<Item = (Node, i64)>) -> Clocks {
        let mut clocks = Clocks::default();
        poll(&mut clocks, own, others);
        clocks
    }

    /// The coordinator is on `ash`.
    fn two_machines(ash: i64, birch: i64) -> [(Node, i64); 3] {
        [(coordinator(), ash), (worker("ash", "1"), ash), (worker("birch", "2"), birch)]
    }

    #[test]
    fn in_the_smallest_cluster_any_one_clock_that_is_set_is_passed_over_and_named() {
        for error in [-YEAR, -5, 5, YEAR] {
            for (liar, name) in ["this gateway", "coordinator c", "w"].into_iter().enumerate() {
                let [own, second, third] = std::array::from_fn(|node| if node == liar { error } else { 0 });
                let others = [(coordinator(), second), (worker("m", "w"), third)];
                // At the start, the two that agree may be one machine.
                assert_eq!(clocks(own, others.clone()).present(off_by(own), Duration::ZERO), None);
                let mut clocks = clocks(0, [(coordinator(), 0), (worker("m", "w"), 0)]);
                poll(&mut clocks, own, others);
                assert_eq!(clocks.present(off_by(own), Duration::from_secs(7)), Some(TRUTH + 7));
                assert_eq!(clocks.wrong(), [WrongClock { node: name.into(), ahead_seconds: error }]);
            }
        }
    }

    #[test]
    fn one_clock_or_two_that_differ_tell_nothing() {
        let present = |others: &[(Node, i64)]| clocks(0, others.to_vec()).present(off_by(0), Duration::ZERO);
        assert_eq!(present(&[]), None);
        assert_eq!(present(&[(coordinator(), 0)]), None);
        assert_eq!(present(&[(worker("m", "w"), -YEAR)]), None);
        assert_eq!(present(&[(worker("m", "w"), 0)]), Some(TRUTH));
    }

    #[test]
    fn a_machine_has_one_vote_however_many_nodes_it_runs() {
        let crowd = ["1", "2", "3"].map(|name| (worker("wrong", name), YEAR));
        let rest = [(coordinator(), YEAR), (worker("a", "4"), 0), (worker("b", "5"), 0)];
        assert_eq!(clocks(YEAR, crowd.into_iter().chain(rest)).present(off_by(YEAR), Duration::ZERO), Some(TRUTH));
    }

    #[test]
    fn of_two_machines_the_one_whose_clock_is_set_is_passed_over() {
        for (ash, birch) in [(YEAR, 0), (-YEAR, 0), (0, YEAR), (0, -YEAR)] {
            let mut clocks = clocks(0, two_machines(0, 0));
            poll(&mut clocks, ash, two_machines(ash, birch));
            assert_eq!(clocks.present(off_by(ash), Duration::ZERO), Some(TRUTH));
        }
    }

    #[test]
    fn the_loss_of_one_of_two_machines_does_not_lose_the_time() {
        let (mut clocks, [coordinator, ash, _]) = (clocks(0, two_machines(0, 0)), two_machines(0, 0));
        poll(&mut clocks, 0, [coordinator, ash]);
        assert_eq!(clocks.present(off_by(0), Duration::ZERO), Some(TRUTH));
    }

    #[test]
    fn two_machines_that_differ_from_the_start_allow_only_what_is_safe_whichever_is_right() {
        let ahead = clocks(YEAR, two_machines(YEAR, 0));
        assert_eq!(ahead.rough_present(off_by(YEAR), Duration::ZERO, 1800), None);
        assert_eq!(ahead.surely_reached(0, Duration::ZERO), TRUTH);
        let behind = clocks(-YEAR, two_machines(-YEAR, 0));
        assert_eq!(behind.surely_reached(TRUTH - 9, Duration::ZERO), TRUTH - 9);
        assert_eq!(behind.surely_reached(TRUTH + 9, Duration::ZERO), TRUTH);
        let adrift = clocks(20, two_machines(20, 0));
        assert_eq!(adrift.rough_present(off_by(20), Duration::ZERO, 1800), Some(TRUTH));
    }

    #[test]
    fn a_machine_that_is_up_first_decides_nothing_for_those_that_follow() {
        let (mut clocks, [coordinator, ash, birch]) = (Clocks::default(), two_machines(YEAR, 0));
        let members = [&coordinator, &ash, &birch].map(|(node, _)| node.clone());
        clocks.note(off_by(YEAR), [&coordinator, &ash].map(|(node, _)| (node.clone(), off_by(YEAR))), members.into());
        assert_eq!(clocks.rough_present(off_by(YEAR), Duration::ZERO, 1800), None);
        assert_eq!(clocks.surely_reached(TRUTH, Duration::ZERO), TRUTH);
        clocks.note_workers_wanted(2);
        poll(&mut clocks, YEAR, [coordinator.clone(), ash.clone()]);
        assert_eq!(clocks.present(off_by(YEAR), Duration::ZERO), None);
        clocks.note_workers_wanted(1);
        poll(&mut clocks, YEAR, [coordinator, ash]);
        assert!(clocks.present(off_by(YEAR), Duration::ZERO).is_some());
        poll(&mut clocks, YEAR, two_machines(YEAR, 0));
        assert_eq!(clocks.present(off_by(YEAR), Duration::ZERO), None);
    }

    const WEEK: Time = 7 * 86_400;

    /// A poll of a cluster with a window of a week, whose stream time is off the truth by so many seconds.
    fn poll_beside_stream(clocks: &mut Clocks, stream: i64, ash: i64, birch: i64) {
        clocks.note_stream(WEEK, Some((i64::from(TRUTH) + stream) as Time), Duration::ZERO);
        poll(clocks, ash, two_machines(ash, birch));
    }

    #[test]
    fn clocks_that_leap_together_are_followed_only_a_little_way_or_where_the_stream_is() {
        for leap in [YEAR, -YEAR] {
            let mut clocks = clocks(0, two_machines(0, 0));
            poll_beside_stream(&mut clocks, -9, leap, leap);
            assert_eq!(clocks.rough_present(off_by(leap), Duration::ZERO, 1800), None);
            assert_eq!(clocks.surely_reached(TRUTH - 9, Duration::ZERO), if leap > 0 { TRUTH } else { TRUTH - 9 });
            poll_beside_stream(&mut clocks, -9, 0, 0);
            assert_eq!(clocks.present(off_by(0), Duration::ZERO), Some(TRUTH));
            poll_beside_stream(&mut clocks, leap, leap, leap);
            assert_eq!(clocks.present(off_by(leap), Duration::ZERO), Some(off_by(leap).time(Duration::ZERO)));
        }
        let (mut clocks, step) = (clocks(0, two_machines(0, 0)), WEEK / 10);
        poll_beside_stream(&mut clocks, -YEAR, step.into(), step.into());
        assert_eq!(clocks.present(off_by(step.into()), Duration::ZERO), Some(TRUTH + step));
    }

    #[test]
    fn a_machine_that_was_paused_doubts_the_other_until_the_stream_shows_that_to_be_right() {
        let mut clocks = clocks(-7200, two_machines(-7200, -7200));
        assert_eq!(clocks.rival_present(Duration::ZERO), None);
        poll_beside_stream(&mut clocks, -7200, -7200, 0);
        assert_eq!(clocks.rival_present(Duration::ZERO), Some(TRUTH));
        poll_beside_stream(&mut clocks, 0, -7200, 0);
        assert_eq!(clocks.rough_present(off_by(-7200), Duration::ZERO, 1800), None);
        assert_eq!(clocks.surely_reached(TRUTH, Duration::ZERO), TRUTH);
    }

    #[test]
    fn after_a_suspension_only_new_readings_count() {
        let members = BTreeSet::from([coordinator(), worker("m", "w")]);
        let mut clocks = clocks(0, members.iter().map(|node| (node.clone(), 0)));
        assert_eq!(clocks.present(off_by(600), Duration::ZERO), None);
        clocks.note(off_by(600), [], members.clone());
        assert_eq!(clocks.present(off_by(600), Duration::ZERO), None);
        poll(&mut clocks, 600, members.into_iter().map(|node| (node, 600)));
        assert_eq!(clocks.present(off_by(600), Duration::ZERO), Some(TRUTH + 600));
    }
}
