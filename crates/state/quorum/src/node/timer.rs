//! When a follower stands for election.

use fastrand::Rng;

/// The least silence of a leader after which anyone stands.
const ELECTION_TICKS: u64 = 15;
/// A voter that has heard its leader this lately helps nobody to replace it.
const LOYAL_TICKS: u64 = 10;
/// The seats after the leader's stand this far apart, so that they do not split the vote.
const TURN_TICKS: u64 = 2;
/// The most that is added for a machine that is starved.
const SLACK_TICKS_MAX: u64 = 200;
/// The slack shrinks by one tick in this many.
const SLACK_DECAY_TICKS: u64 = 20;

pub struct ElectionTimer {
    random: Rng,
    elapsed: u64,
    limit: u64,
    /// In units of a tick over [`SLACK_DECAY_TICKS`].
    slack: u64,
}

impl ElectionTimer {
    pub fn new(seed: u64, seat: usize) -> Self {
        let limit = ELECTION_TICKS + TURN_TICKS * seat as u64;
        Self { random: Rng::with_seed(seed), elapsed: LOYAL_TICKS, limit, slack: 0 }
    }

    /// A machine on which this voter's ticks come late may be holding up the leader's as well, and by more.
    pub fn note_lateness(&mut self, late_ticks: u64) {
        self.slack = self.slack.saturating_sub(1).max((3 * late_ticks).min(SLACK_TICKS_MAX) * SLACK_DECAY_TICKS);
    }

    /// How much longer than usual any silence may last.
    pub fn slack_ticks(&self) -> u64 {
        self.slack / SLACK_DECAY_TICKS
    }

    /// Whether it is time to stand. One that would make a poor leader lets the others go first.
    pub fn tick(&mut self, is_reluctant: bool) -> bool {
        self.elapsed += 1;
        self.elapsed >= self.limit + self.slack_ticks() + if is_reluctant { 2 * ELECTION_TICKS } else { 0 }
    }

    /// `turn` is the number of seats between the leader's and this one.
    pub fn heard_leader(&mut self, turn: usize) {
        (self.elapsed, self.limit) = (0, ELECTION_TICKS + TURN_TICKS * turn as u64);
    }

    /// The leader is known to be gone, so there is only this seat's turn to wait for.
    pub fn leader_left(&mut self) {
        self.elapsed = self.elapsed.max(ELECTION_TICKS - TURN_TICKS + self.slack_ticks());
    }

    pub fn is_loyal(&self) -> bool {
        self.elapsed < LOYAL_TICKS + self.slack_ticks() / 2
    }

    /// Gives another voter, which is about to stand, a moment to do so.
    pub fn defer(&mut self) {
        self.limit = self.limit.max((self.elapsed + 2 * TURN_TICKS).saturating_sub(self.slack_ticks()));
    }

    /// Each term that has had no leader doubles the wait, until it is longer than the slowest disk takes to vote.
    pub fn restart(&mut self, fruitless_terms: u64) {
        let span = ELECTION_TICKS << fruitless_terms.saturating_sub(1).min(5);
        (self.elapsed, self.limit) = (0, span + self.random.u64(..span));
    }
}
