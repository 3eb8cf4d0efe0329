//! What a voter does with another's message.

use raft::ProgressState;

use super::gate::Said;
use super::peers::Peer;
use super::repeats::Repeats;
use super::{GREETING_TICKS, Node, UNSETTLED_BYTES_MAX};
use crate::frame::Frame;
use crate::rules::{self, Point};
use crate::store::log_name;
use crate::wire::{Body, Envelope, Kind, Profile, raft_id};

impl Node {
    pub fn receive(&mut self, envelope: Envelope) {
        if !self.is_meant(&envelope) || !self.identify(&envelope) {
            return;
        }
        self.learn(&envelope.from);
        if let Some(body) = envelope.body.filter(|body| body.is_well_formed(self.peers.len())) {
            self.receive_body(&envelope.from, body);
        }
        self.open_gate();
    }

    fn is_meant(&mut self, envelope: &Envelope) -> bool {
        let (seats, own, from) = (self.peers.len(), self.config.seat, &envelope.from);
        if envelope.cluster != self.cluster || envelope.to_seat != own || from.seat == own || self.is_silenced() {
            return false;
        }
        let is_foreign = from.origin != 0 && self.origin() != 0 && from.origin != self.origin();
        if is_foreign || envelope.seats != seats || from.seat >= seats {
            self.stranger = Some((from.seat, self.now));
            return false;
        }
        self.has_gone_back = envelope.to_start == self.start && envelope.echo > self.now;
        !self.has_gone_back
    }

    /// Whether it is from the start that this voter talks to in that seat, and for this start.
    fn identify(&mut self, envelope: &Envelope) -> bool {
        let seat = envelope.from.seat;
        let last_marker = self.store().last_marker(seat).at;
        if envelope.to_start == self.start {
            match &mut self.peers[seat] {
                Some(peer) if peer.profile.start == envelope.from.start => {
                    peer.hear(envelope);
                    return true;
                }
                Some(peer) if !peer.yields_to(envelope, last_marker) => {}
                _ => {
                    self.turn_to(envelope);
                    return true;
                }
            }
        }
        if !envelope.is_reply {
            let reply = Envelope { is_reply: true, ..self.envelope(seat, Some(&envelope.from)) };
            self.post(envelope.from.address.clone(), reply);
        }
        false
    }

    /// Whatever that seat has acknowledged, its new start may not have.
    fn turn_to(&mut self, envelope: &Envelope) {
        let (seat, last) = (envelope.from.seat, self.store().last());
        self.peers[seat] = Some(Peer::new(envelope, self.now));
        self.tally.seats[seat] = Said::new(last);
        self.held.retain(|(_, to, _)| *to != seat);
        let progress = self.progress_of(seat);
        progress.matched = 0;
        progress.become_probe();
        progress.next_idx = last + 1;
        self.send(seat, None);
    }

    fn learn(&mut self, from: &Profile) {
        if from.end > self.store().end() && from.anchoring.may_outdo() {
            self.outdone_at = self.now;
        }
        if from.origin != 0 && from.origin == self.origin() {
            self.store_mut().share_trim(from.trim);
            self.hear_anchoring(from.anchoring);
        }
        if from.term > self.raft.term {
            self.raft.become_follower(from.term, 0);
        } else if self.raft.leader_id == raft_id(from.seat) && !from.leads {
            self.raft.leader_id = 0;
            self.timer.leader_left();
        }
        self.absorb();
    }

    fn receive_body(&mut self, from: &Profile, body: Body) {
        let last = self.store().last();
        if self.tally.take(from.seat, &body, last) || !self.passes(from, &body) {
            return;
        }
        let committed = self.committed();
        // It fails only for kinds of message that are never given to it.
        _ = self.raft.step(body.to_message(from.seat, self.config.seat, self.peers.len()));
        // The notice of a commit needs no answer. If it was a probe too, the next one gets that.
        if body.kind == Kind::Append && body.frames.is_empty() && self.committed() > committed {
            self.raft.msgs.clear();
        }
        if self.raft.raft_log.unstable_snapshot().is_some() {
            self.store_mut().skip_to(body.at, body.markers);
            self.raft.raft_log.stable_snap(body.at.index);
            self.repeats = Repeats::after(body.at.index);
        }
        if body.kind == Kind::Vote && self.raft.vote == raft_id(from.seat) {
            self.restart_timer();
        }
        // Release 0.7.0 can probe below what a follower has, for ever, after a late refusal.
        let progress = self.progress_of(from.seat);
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        self.absorb();
    }

    /// Whether Raft is to see it.
    fn passes(&mut self, from: &Profile, body: &Body) -> bool {
        match body.kind {
            Kind::PreVote | Kind::Vote if rules::sits_out(self.standing(), body.at) => false,
            Kind::PreVote | Kind::Vote | Kind::Append | Kind::Heartbeat | Kind::Snapshot
                if !self.may_back(from.anchoring) =>
            {
                false
            }
            Kind::PreVote => {
                let is_loyal = self.leads() || (self.raft.leader_id != 0 && self.timer.is_loyal());
                if !is_loyal && body.at >= self.store().end() {
                    self.timer.defer();
                }
                !is_loyal
            }
            Kind::Vote => !rules::is_repeated_vote(self.raft.term, self.raft.vote != 0, body.term),
            Kind::Append | Kind::Heartbeat | Kind::Snapshot => body.term < self.raft.term || self.follow(from, body),
            Kind::HeartbeatAnswer => self.heeds_heartbeat_answer(from),
            Kind::PreVoteAnswer | Kind::VoteAnswer | Kind::AppendAnswer => true,
        }
    }

    /// Notes a message of the leader's, and returns whether this voter can take it.
    fn follow(&mut self, from: &Profile, body: &Body) -> bool {
        let seats = self.peers.len();
        let mut points = [body.at].into_iter().chain(body.frames.iter().map(Frame::at));
        let differs = |at: &Point| self.store().term_of(at.index).is_some_and(|term| term != at.term);
        // A leader's log goes beyond all that was committed in earlier terms.
        let last_committed = self.store().point_at(self.committed()).expect("it is in the log");
        let beyond = Some(last_committed).filter(|it| it.term < from.end.term && it.index >= from.end.index);
        if let Some(at) = points.find(|at| at.index <= self.committed() && differs(at)).or(beyond) {
            tracing::error!("the leader's {} log contradicts this one at position {}", log_name(self.log), at.index);
            self.contradicted_at = Some(at.index);
            return false;
        }
        self.store_mut().adopt_origin(from.origin);
        self.led_term = Some(self.raft.term);
        self.timer.heard_leader((self.config.seat + seats - from.seat - 1) % seats);
        let has_room = body.frames.iter().all(|frame| self.room().takes(self.log, frame.record_bytes()));
        // Only the disk's backlog may hold entries up. If uncommitted ones did, nothing could ever commit them.
        let is_swamped = self.store().unsettled_bytes() > UNSETTLED_BYTES_MAX && self.store().awaited_batch().is_some();
        match body.kind {
            Kind::Heartbeat => body.commit.index <= self.store().last(),
            _ => has_room && (body.frames.is_empty() || !is_swamped),
        }
    }

    /// Raft sends a follower that is behind a full message for each answer. A thawed one gives a hundred answers at once,
    /// and a slow link would never drain. So one answer is heeded for each round trip, and fewer if the disk is full.
    fn heeds_heartbeat_answer(&mut self, from: &Profile) -> bool {
        let is_full = !from.room.takes(self.log, usize::MAX);
        let echo = self.peers[from.seat].as_ref().map_or(0, |peer| peer.echo);
        let said = &mut self.tally.seats[from.seat];
        if echo < said.heeded_from {
            return false;
        }
        said.heeded_from = self.now + if is_full { GREETING_TICKS } else { 1 };
        let progress = self.progress_of(from.seat);
        if is_full && progress.state == ProgressState::Replicate {
            progress.become_probe();
        }
        true
    }

    pub(super) fn progress_of(&mut self, seat: usize) -> &mut raft::Progress {
        self.raft.mut_prs().get_mut(raft_id(seat)).expect("the voters are fixed")
    }
}
