//! What only the leader does: it takes records, gives out markers, and knows when to step aside.
//!
//! It takes records in rounds. Those that come while one round is on its way to the disks wait for its commit, and then go
//! together. So a leader's packets and syncs depend on the round trip, and not on how many writers it has. Where that is
//! very short, a round of several updates is followed by a rest, or the rounds would take all the voters' processors.

use futures::channel::oneshot;
use tidewater_host::{LogName, RECORD_BYTES_MAX};
use tidewater_model::Position;

use super::{HEARTBEAT_TICKS, MESSAGE_BYTES, Node, UNSETTLED_BYTES_MAX};
use crate::config::{NO_ROOM, Proposal};
use crate::frame::Frame;
use crate::rules::{PATIENCE_TICKS, Point, Standing, Weight, majority};
use crate::status::Room;
use crate::store::log_name;
use crate::wire::{Answer, Append, raft_id};

/// What a record that waits costs beyond its bytes.
const RECORD_OVERHEAD_BYTES: u64 = 128;

/// The records that wait for the next round.
#[derive(Default)]
pub(super) struct Gathered {
    records: Vec<(Append, oneshot::Sender<Answer>)>,
    bytes: u64,
    is_resting: bool,
}

impl Node {
    /// Whether it leads, and has committed all that earlier leaders did.
    pub(super) fn is_in_office(&self) -> bool {
        self.leads() && self.committed() >= self.tally.opening && self.origin() != 0
    }

    #[cfg(test)]
    pub fn term_led(&self) -> Option<u64> {
        self.leads().then_some(self.raft.term)
    }

    /// The answer comes once the record is committed. It is cancelled if this voter stops leading first.
    pub fn append(&mut self, append: Append) -> oneshot::Receiver<Answer> {
        let (writer, answer) = oneshot::channel();
        self.gathered.bytes += append.payload.len() as u64 + RECORD_OVERHEAD_BYTES;
        self.gathered.records.push((append, writer));
        self.begin_round_if_due();
        answer
    }

    /// Records join a round until it has been sent. A full message has nothing to gain by waiting.
    pub(super) fn begin_round_if_due(&mut self) {
        let is_idle = self.committed() == self.store().last() && !self.gathered.is_resting;
        let is_open = is_idle || self.has_news_for_followers;
        if is_open || !self.is_in_office() || self.gathered.bytes >= MESSAGE_BYTES {
            self.begin_round();
        }
    }

    pub fn is_resting(&self) -> bool {
        self.gathered.is_resting
    }

    pub fn end_rest(&mut self) {
        self.gathered.is_resting = false;
        self.begin_round_if_due();
    }

    fn begin_round(&mut self) {
        self.gathered.bytes = 0;
        self.gathered.is_resting |= self.log == LogName::Updates && self.gathered.records.len() > 1;
        for (append, writer) in std::mem::take(&mut self.gathered.records) {
            match self.place(append) {
                Ok(position) => self.writers.entry(position).or_default().push(writer),
                Err(refusal) => drop(writer.send(refusal)),
            }
        }
        self.answer_writers();
    }

    fn place(&mut self, Append { id, after, quota, payload }: Append) -> Result<Position, Answer> {
        if !self.is_in_office() || quota.is_some_and(|(term, _)| term != self.raft.term) {
            return Err(Answer::Elsewhere);
        }
        if let Some(position) = self.repeats.position_of(id) {
            return Ok(position);
        }
        if !self.repeats.remembers_all_after(after) {
            return Err(Answer::Forgotten);
        }
        if payload.len() > RECORD_BYTES_MAX {
            return Err(Answer::Refused(format!("a record may have {RECORD_BYTES_MAX} bytes at most")));
        }
        if self.room() == Room::Full {
            return Err(Answer::Refused(NO_ROOM.into()));
        }
        if self.store().unsettled_bytes() > UNSETTLED_BYTES_MAX {
            return Err(Answer::Busy);
        }
        let (at, is_short_of_room) = (self.next_point(), self.is_short_of_room());
        let proposal = Proposal { log: self.log, position: at.index, payload: &payload, is_short_of_room };
        (self.config.admit)(&proposal).map_err(Answer::Refused)?;
        if quota.is_some_and(|(_, quota)| !self.spending.take(quota, at.index)) {
            return Err(Answer::OverQuota);
        }
        self.propose(&Frame::record(at, id, &payload));
        Ok(at.index)
    }

    fn next_point(&self) -> Point {
        Point { term: self.raft.term, index: self.store().last() + 1 }
    }

    fn propose(&mut self, frame: &Frame) {
        assert!(self.raft.append_entry(&mut [frame.to_entry()]), "Raft has been given no limit");
        self.has_news_for_followers = true;
        self.absorb();
    }

    pub(super) fn answer_writers(&mut self) {
        while let Some(waiting) = self.writers.first_entry().filter(|it| *it.key() <= self.raft.raft_log.committed) {
            let (position, writers) = waiting.remove_entry();
            writers.into_iter().for_each(|writer| drop(writer.send(Answer::Appended(position))));
        }
    }

    /// A record that no quorum has room for would block the small ones behind it, which are needed to make room.
    pub(super) fn is_short_of_room(&self) -> bool {
        let is_any_short = self.others().filter_map(|seat| self.live_peer(seat)).any(|it| it.room != Room::Ample);
        self.room() != Room::Ample || (is_any_short && 1 + self.roomy_followers() < majority(self.peers.len()))
    }

    fn roomy_followers(&self) -> usize {
        let has_room = |seat: &usize| self.live_peer(*seat).is_some_and(|peer| peer.room == Room::Ample);
        self.others().filter(has_room).filter(|seat| self.weight_of(*seat) == Weight::Sure).count()
    }

    /// Whether a follower reaches a seat that has long been silent here.
    fn is_outreached(&self) -> bool {
        let is_lost = |seat: &usize| self.peers[*seat].as_ref().is_none_or(|it| !it.is_live(self.now, PATIENCE_TICKS));
        let followers = self.others().filter(|seat| self.live_peer(*seat).is_some());
        followers.filter_map(|seat| self.peers[seat].as_ref()).any(|follower| {
            self.others().filter(is_lost).any(|seat| follower.reached.get(seat).is_some_and(Option::is_some))
        })
    }

    pub(super) fn tick_as_leader(&mut self, is_late: bool) {
        let majority = majority(self.peers.len());
        // Without a quorum it stays, to bring voters up to date, unless its followers' loyalty keeps them from a better one.
        let live = 1 + self.others().filter_map(|seat| self.live_peer(seat)).count();
        if live < majority || (!self.reaches_quorum() && self.is_outreached()) {
            tracing::warn!("giving up the lead of the {} log: too few voters answer", log_name(self.log));
            return self.step_down();
        }
        if self.room() != Room::Ample && self.is_in_office() && self.roomy_followers() >= majority {
            tracing::warn!("giving up the lead of the {} log: others have more room", log_name(self.log));
            return self.step_down();
        }
        // Over a long way, or with a slow disk, several rounds are under way at once.
        self.begin_round();
        (0..self.peers.len()).for_each(|seat| self.give_marker(seat));
        // The followers' clocks have run on while this one stood still.
        if is_late || self.now.is_multiple_of(HEARTBEAT_TICKS) {
            self.raft.ping();
            self.absorb();
        }
    }

    /// A marker unseats whoever held the seat before, so it waits until the newcomer has caught up.
    fn give_marker(&mut self, seat: usize) {
        let said = self.tally.seats[seat];
        let (start, standing, address) = match self.live_peer(seat) {
            Some(peer) if said.index >= said.goal => (peer.start, peer.standing, &peer.address),
            None if seat == self.config.seat => (self.start, self.standing(), &self.config.seats[seat]),
            _ => return,
        };
        let last = self.store().last_marker(seat);
        if last.start != start && standing != (Standing::Sure { marker: last.at }) {
            self.propose(&Frame::marker(self.next_point(), seat, start, address));
        }
    }

    /// A snapshot is a few bytes, so there is no transfer to wait for. If it is lost, the next probe finds that out.
    pub(super) fn note_snapshot_sent(&mut self, seat: usize) {
        let progress = self.progress_of(seat);
        progress.become_probe();
        progress.pause();
    }

    /// Old frames that a follower needs have been read back.
    pub fn resume_sending(&mut self) {
        if self.leads() {
            self.others().for_each(|seat| self.raft.send_append(raft_id(seat)));
            self.absorb();
        }
    }
}
