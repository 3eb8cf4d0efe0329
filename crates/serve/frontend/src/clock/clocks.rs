//! The present, as several machines' clocks tell it, so that no one machine decides it.
//!
//! Only workers are known to be on different machines. A gateway and a coordinator may share one with each other or
//! with a worker, so their clocks can confirm a time, or put it in doubt, but never outvote a worker's. A coordinator
//! gets a vote only if its machine is shown to be another, and only where the workers' machines reach no verdict.
//!
//! All the machines may have one time server, too. A new gateway has nothing of its own to hold their clocks against, so
//! it goes by the [`TimeNote`] that the gateways before it have left in the control log.

use crate::limits::clock_clocks::{NOTED_BOOTS_MAX, UNDISTURBED_MIN};
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_model::Time;
use tidewater_model::time_jump::released_lead_max;
use tidewater_protocol::control::TimeNote;

use super::runs::Run;

/// Two readings that are closer than this agree.
const TOLERANCE_MS: u64 = 1000;
/// A clock is reported from this far off. It is more than the tolerance, since a reading may be that late.
const WRONG_MS: u64 = 3000;
/// With this many clocks, the median lies between two right ones whatever the other says.
const QUORUM: usize = 3;
/// However short the window, an idle cluster renews its note no more often than this.
const NOTE_LIFE_MIN_MS: i64 = 600_000;

/// The start of 2020. A clock that says less has been reset, as by a flat battery.
const EARLIEST: Reading = Reading(1_577_836_800_000);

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

    fn of_time(time: Time, now: Duration) -> Self {
        Self::new(Duration::from_secs(time.into()), now)
    }

    fn time(self, now: Duration) -> Time {
        ((self.0 + milliseconds(now)) / 1000).clamp(0, Time::MAX.into()) as Time
    }

    pub(super) fn distance_to(self, other: Self) -> Duration {
        Duration::from_millis(self.0.abs_diff(other.0))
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
    /// How many workers there should be.
    workers_wanted: usize,
    /// For each other node that has been read, its machine's name and run.
    runs: BTreeMap<Node, (String, Run)>,
    agreed: Option<Reading>,
    /// What was agreed on last. Uptime carries it on, so it shows which clocks have been set since.
    precedent: Option<Precedent>,
    /// Without a window there is none, and a wrong time harms nothing else.
    stream: Option<Stream>,
    /// For each worker that has been read, its clock's time less its own machine's uptime.
    boots: BTreeMap<Node, Reading>,
    /// The control log's note, and what a clock would read that had stopped when that was made.
    note: Option<(TimeNote, Reading)>,
}

/// What the graph says of the time.
#[derive(Clone, Copy, Debug)]
struct Stream {
    window: Time,
    /// Stream time, if a superstep has been heard of.
    reached: Option<Reading>,
    /// Whether that superstep had yet to see a call.
    is_unused: bool,
}

impl Stream {
    /// How far clocks may jump and still be followed.
    fn step_ms(self) -> i64 {
        (100 * i64::from(self.window)).max(WRONG_MS as i64)
    }

    /// Whether clocks have gone too far from an `old` time to be followed. All of them may be one machine's, and a
    /// clock that was set looks just like the pause of a virtual machine. Only the stream can bear such a jump out.
    fn forbids_jump(self, old: Reading, new: Reading) -> bool {
        let step_ms = self.step_ms();
        let is_borne_out = |stream: Reading| if new > old { new.0 - stream.0 } else { stream.0 - new.0 } <= step_ms;
        (new.0 - old.0).abs() > step_ms && !self.reached.is_some_and(is_borne_out)
    }

    /// Whether some gateway has taken an insert that this time would not have allowed.
    fn refutes(self, reading: Reading) -> bool {
        self.reached.is_some_and(|stream| self.is_far_behind(reading, stream))
    }

    /// Whether a reading is further behind a time than any release has let an insert be ahead of the present.
    fn is_far_behind(self, reading: Reading, time: Reading) -> bool {
        time.0 - reading.0 > 1000 * i64::from(released_lead_max(self.window)) + WRONG_MS as i64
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
        self.boots.retain(|node, _| self.readings.contains_key(node));
        self.members = members;
        self.runs.retain(|node, _| self.readings.contains_key(node));
        self.has_had_machines |= self.machine_count() > 1;
        self.agreed = self.agree();
    }

    pub(super) fn has_read(&self, node: &Node) -> bool {
        self.readings.contains_key(node)
    }

    /// It counts from the next poll.
    pub(super) fn note_workers_wanted(&mut self, count: usize) {
        self.workers_wanted = count;
    }

    /// It counts from the next poll, too.
    pub(super) fn note_stream(&mut self, window: Time, stream_time: Option<Time>, now: Duration) {
        let reached = stream_time.map(|time| Reading::of_time(time, now));
        self.stream = Some(Stream { window, reached, is_unused: stream_time == Some(0) });
    }

    /// To be called just before the poll that they belong to is taken in.
    pub(super) fn note_boots(&mut self, boots: impl IntoIterator<Item = (Node, Reading)>) {
        self.boots.extend(boots);
    }

    /// Likewise.
    pub(super) fn note_runs(&mut self, runs: impl IntoIterator<Item = (Node, (String, Run))>) {
        self.runs.extend(runs);
    }

    /// Takes in the control log's note. It counts from the next poll.
    pub(super) fn recall(&mut self, note: Option<TimeNote>, now: Duration) {
        self.note = note.map(|note| {
            let stopped = Reading::of_time(note.time, now);
            (note, stopped)
        });
    }

    /// A note of what the clocks agree on, whether or not they are believed.
    pub(super) fn draft_note(&self, now: Duration) -> Option<TimeNote> {
        let verdict = self.verdict()?;
        let boots = self.boots_by_machine(verdict).into_values().take(NOTED_BOOTS_MAX);
        Some(TimeNote {
            revision: TimeNote::revision_after(self.note.as_ref().map(|(note, _)| note)),
            time: verdict.time(now),
            boots: boots.map(|boots| boots[0].0).collect(),
            is_of_one_machine: self.has_one_machine(),
        })
    }

    /// The same if they are believed, and a new gateway that lacked one of the machines might not believe that.
    pub(super) fn due_note(&self, now: Duration) -> Option<TimeNote> {
        let (stream, agreed) = (self.stream?, self.agreed.filter(|&agreed| Some(agreed) == self.verdict())?);
        // What is left of several machines must not come to pass for a cluster of one.
        let is_remnant =
            self.may_lack_machines() && self.note.as_ref().is_some_and(|(note, _)| !note.is_of_one_machine);
        if self.is_unproven() || is_remnant {
            return None;
        }
        let is_current = |(note, last_known): (&TimeNote, Reading)| {
            let undisturbed = BTreeSet::from_iter(self.undisturbed_since(note).filter_map(|(node, _)| node.machine()));
            agreed.0 - last_known.0 <= (stream.step_ms() / 4).max(NOTE_LIFE_MIN_MS)
                && (!note.is_of_one_machine || self.has_one_machine())
                && undisturbed.len() >= self.boots_by_machine(agreed).len().min(UNDISTURBED_MIN)
        };
        if self.memory().is_some_and(is_current) { None } else { self.draft_note(now) }
    }

    /// Whether the present is far from the last known time, and is believed only because most machines outvote the one
    /// that told that. No note is left of it, so later gateways find the same, until the stream or an operator bears it out.
    pub(super) fn is_unproven(&self) -> bool {
        let is_far = |new| self.last_known().is_some_and(|known| !self.is_borne_out(new, known));
        self.verdict().is_some_and(|new| self.has_lone_note() && !self.replaces_lone_note(new) && is_far(new))
    }

    /// `None` while there is no telling which clocks are right.
    pub(super) fn present(&self, own: Reading, now: Duration) -> Option<Time> {
        Some(self.agreed.filter(|_| !self.has_jumped(own))?.time(now))
    }

    /// The same, or else a time that is near enough whichever clock is right, since they are all within `leeway`.
    pub(super) fn rough_present(&self, own: Reading, now: Duration, leeway: Time) -> Option<Time> {
        let leeway_ms = WRONG_MS.max(1000 * u64::from(leeway));
        let is_usable = |&reading: &Reading| !self.has_jumped(own) && !self.is_jump(reading);
        let rough = || median_within(&self.witnesses(), leeway_ms).filter(is_usable);
        self.present(own, now).or_else(|| Some(rough()?.time(now)))
    }

    /// The present, or else the time of another node that most clocks share. It is never this node's own word.
    pub(super) fn likely(&self, own: Reading, now: Duration) -> Option<Time> {
        let guess = || {
            let mut candidates = self.machine_readings();
            if candidates.is_empty() {
                candidates.extend(self.readings.iter().filter(|(node, _)| **node != Node::Own).map(|(_, &it)| it));
            }
            let support = |it: Reading| self.readings.values().filter(|other| other.agrees_with(it)).count();
            candidates.into_iter().max_by_key(|&it| (support(it), Reverse(it))).filter(|_| !self.has_jumped(own))
        };
        self.present(own, now).or_else(|| Some(guess()?.time(now)))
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
        // After a jump, either the old time or the new one is right.
        let is_after_jump = self.verdict().is_some_and(|reading| self.is_jump(reading));
        let old = self.precedent().filter(|_| is_after_jump).map(|old| old.reading);
        let readings = self.readings.values().copied().chain(old);
        let Some((earliest, latest)) = readings.clone().min().zip(readings.max()) else { return 0 };
        // Clocks that differ are not one clock, so one of them is right, and the earliest is no later than that. Unless
        // that has jumped too: clocks that have one bad time server may still be some seconds apart.
        let is_credible = earliest.0.abs_diff(latest.0) >= WRONG_MS && !self.is_jump(earliest);
        let by_clocks = if is_credible { earliest.time(now) } else { 0 };
        let known = self.memory().map_or(0, |(note, _)| note.time).max(stream_time);
        // Stream time may be a little ahead, and senders must not be able to walk it on without end.
        by_clocks.max(known.min(latest.time(now)))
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

    /// The note, and the latest time that it or the stream has shown.
    fn last_known(&self) -> Option<(&TimeNote, Reading)> {
        let (note, stopped) = self.note.as_ref()?;
        Some((note, self.stream?.reached.unwrap_or(*stopped).max(*stopped)))
    }

    /// The same, unless the note is one clock's and there are now more. It may then put them in doubt, but settles nothing.
    fn memory(&self) -> Option<(&TimeNote, Reading)> {
        let poses_as_several =
            || self.share_a_boot() && BTreeSet::from_iter(self.boots.keys().filter_map(Node::machine)).len() > 1;
        let counts = |note: &TimeNote| !note.is_of_one_machine || self.has_one_machine() || poses_as_several();
        self.last_known().filter(|(note, _)| counts(note))
    }

    /// The workers whose clocks have run on undisturbed since a note, and their readings.
    fn undisturbed_since(&self, note: &TimeNote) -> impl Iterator<Item = (&Node, Reading)> {
        let nodes = self.boots.iter().filter(|(_, boot)| is_noted(note, **boot));
        nodes.filter_map(|(node, _)| Some((node, *self.readings.get(node)?)))
    }

    /// Workers that only pose as several machines, as those of `up` do, still have one clock.
    fn share_a_boot(&self) -> bool {
        self.boots.values().min().zip(self.boots.values().max()).is_some_and(|(first, last)| first.agrees_with(*last))
    }

    /// The boots of the workers whose clocks agree with a time.
    fn boots_by_machine(&self, time: Reading) -> BTreeMap<&str, Vec<Reading>> {
        let mut machines: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (node, &boot) in &self.boots {
            if let Some(machine) = node.machine()
                && self.readings.get(node).is_some_and(|reading| reading.agrees_with(time))
            {
                machines.entry(machine).or_default().push(boot);
            }
        }
        machines
    }

    fn is_jump(&self, new: Reading) -> bool {
        let Some(stream) = self.stream else { return false };
        if self.precedent().is_none() && self.may_lack_machines() && !self.is_vouched_for(new, stream) {
            return true;
        }
        let is_doubtful = match self.precedent() {
            Some(old) => stream.forbids_jump(old.reading, new),
            // Across a boot, wrong clocks that agree look just like a long outage. A new cluster has to believe them.
            None => self.last_known().is_some() && !self.replaces_lone_note(new) && !self.outvotes_lone_machine(new),
        };
        // What this node has had from several machines outweighs what one machine has left.
        let known = if self.precedent().is_some() { self.memory() } else { self.last_known() };
        is_doubtful && !known.is_some_and(|known| self.is_borne_out(new, known))
    }

    /// Whether anything but its own word speaks for the time of a machine that may be only one of several.
    fn is_vouched_for(&self, new: Reading, stream: Stream) -> bool {
        let knows_machine = |note: &TimeNote| note.is_of_one_machine || self.undisturbed_since(note).next().is_some();
        let is_at_stream = |reached| !stream.is_far_behind(reached, new) && !stream.is_far_behind(new, reached);
        self.note.as_ref().is_some_and(|(note, _)| knows_machine(note)) || stream.reached.is_some_and(is_at_stream)
    }

    /// Whether the last known time, or a clock that has run on undisturbed since its note, is near a new time.
    fn is_borne_out(&self, new: Reading, (note, known): (&TimeNote, Reading)) -> bool {
        self.are_near(new, known) || self.undisturbed_since(note).any(|(_, reading)| self.are_near(new, reading))
    }

    fn are_near(&self, first: Reading, second: Reading) -> bool {
        self.stream.is_some_and(|stream| (first.0 - second.0).abs() <= stream.step_ms())
    }

    /// Whether the note is one machine's, and there are now several.
    fn has_lone_note(&self) -> bool {
        self.last_known().is_some() && self.memory().is_none()
    }

    /// Whether most of three machines or more tell a new time, against one that still goes by a lone machine's note.
    /// Unless calls have been taken beyond that time: a call that it dated would then be dropped as late.
    fn outvotes_lone_machine(&self, new: Reading) -> bool {
        let Some((stream, known)) = self.stream.zip(self.last_known()) else { return false };
        let votes = self.witnesses();
        let is_outvoted = votes.len() >= QUORUM && votes.iter().any(|&vote| self.is_borne_out(vote, known));
        let is_majority = 2 * votes.iter().filter(|&&vote| self.are_near(new, vote)).count() > votes.len();
        self.has_lone_note() && is_outvoted && is_majority && stream.reached.is_some() && !stream.refutes(new)
    }

    /// Whether a time may replace what a lone machine has noted, now that there are several. That machine's may have been
    /// the one wrong clock. A time between stream time and the note empties no graph that the note would not have.
    fn replaces_lone_note(&self, new: Reading) -> bool {
        let Some((stream, (_, known))) = self.stream.zip(self.last_known()) else { return false };
        let is_between = stream.reached.is_some() && !stream.refutes(new) && new <= known;
        self.memory().is_none() && (stream.is_unused || is_between)
    }

    /// What the latest readings agree on.
    fn verdict(&self) -> Option<Reading> {
        self.verdict_of_workers().or_else(|| self.verdict_with_outsiders())
    }

    /// What most machines say, counting those that have only a coordinator.
    fn verdict_with_outsiders(&self) -> Option<Reading> {
        let mut votes = Some(self.machine_readings()).filter(|votes| !votes.is_empty())?;
        let (workers, coordinators): (Vec<_>, Vec<_>) =
            self.runs.iter().partition(|(node, _)| node.machine().is_some());
        let mut counted = Vec::from_iter(workers.into_iter().map(|(_, machine)| machine));
        for (node, machine @ (name, run)) in coordinators {
            if counted.iter().all(|(other_name, other)| name != other_name && run.is_apart_from(*other)) {
                counted.push(machine);
                votes.extend(self.readings.get(node));
            }
        }
        let support = |vote: Reading| votes.iter().filter(|other| other.agrees_with(vote)).count();
        votes.iter().copied().filter(|&vote| 2 * support(vote) > votes.len().max(QUORUM)).min()
    }

    fn verdict_of_workers(&self) -> Option<Reading> {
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

    /// Of two machines that differ, the later, if the earlier gives a time that is known to have passed. It is then held
    /// against the last known time as a lone machine would be.
    fn last_credible(&self) -> Option<Reading> {
        let [earlier, later] = self.witnesses()[..] else { return None };
        let (stream, known) = (self.stream?, self.memory().map_or(EARLIEST, |(_, known)| known.max(EARLIEST)));
        let has_passed = |reading| stream.is_far_behind(reading, known);
        (!self.has_one_machine() && has_passed(earlier) && !has_passed(later) && !self.is_jump(later)).then_some(later)
    }

    fn agree(&mut self) -> Option<Reading> {
        let (precedent, is_of_one_machine) = (self.precedent(), self.has_one_machine());
        let Some(reading) = self.verdict().or_else(|| self.last_credible().filter(|_| precedent.is_none())) else {
            // After a pause no clock bears it out, unless that was paused too.
            let is_borne_out = |old: &Reading| self.readings.values().any(|reading| reading.agrees_with(*old));
            let is_refuted = |old: &Reading| self.stream.is_some_and(|stream| stream.refutes(*old));
            let recalled = || {
                let undisturbed = BTreeSet::from_iter(self.undisturbed_since(self.memory()?.0).map(|(_, it)| it));
                let (earliest, latest) = (*undisturbed.first()?, *undisturbed.last()?);
                earliest.agrees_with(latest).then_some(earliest)
            };
            let old = precedent.map(|old| old.reading).or_else(recalled);
            return old.filter(|old| is_borne_out(old) && !is_refuted(old));
        };
        if self.is_jump(reading) {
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

    fn lacks_workers(&self) -> bool {
        self.members.iter().filter_map(Node::machine).count() < self.workers_wanted
    }

    /// A machine that is merely the first to be up, or the last, is still one of several.
    fn has_one_machine(&self) -> bool {
        self.machine_count() == 1 && !(self.lacks_workers() && self.has_had_machines)
    }

    /// Whether one machine tells the time alone, though the missing workers may be on others.
    fn may_lack_machines(&self) -> bool {
        self.machine_count() == 1 && self.lacks_workers() && self.verdict_with_outsiders().is_none()
    }

    fn machine_readings(&self) -> Vec<Reading> {
        let machines = self.readings.iter().filter_map(|(node, &reading)| Some((node.machine()?, reading)));
        BTreeMap::from_iter(machines).into_values().collect()
    }

    /// One reading for each machine of workers, earliest first. A lone machine is held against the other nodes.
    fn witnesses(&self) -> Vec<Reading> {
        let mut votes = self.machine_readings();
        if self.has_one_machine() && !votes.is_empty() {
            votes
                .extend(self.readings.iter().filter(|(node, _)| node.machine().is_none()).map(|(_, &reading)| reading));
        }
        votes.sort_unstable();
        votes
    }
}

fn is_noted(note: &TimeNote, boot: Reading) -> bool {
    note.boots.iter().any(|&noted| boot.agrees_with(Reading(noted)))
}

/// The middle of two or more readings, which are in order, if they are all this close.
fn median_within(readings: &[Reading], spread_ms: u64) -> Option<Reading> {
    let [earliest, .., latest] = readings else { return None };
    (earliest.0.abs_diff(latest.0) < spread_ms).then(|| readings[(readings.len() - 1) / 2])
}
