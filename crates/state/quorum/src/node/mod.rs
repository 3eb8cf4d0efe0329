//! One voter of one log. Messages, ticks and finished writes go in, and messages and batches to write come out.
//!
//! Raft replicates, and compares logs. It hears of votes and acknowledgements only through the gate (`gate.rs`), as far
//! as the [rules](crate::rules) allow. Its own clock is not used, since it draws from the system's randomness.

mod anchoring;
mod gate;
mod leading;
mod peers;
mod receiving;
mod repeats;
mod report;
mod timer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use futures::channel::oneshot;
use raft::prelude::{Message, MessageType};
use raft::{CAMPAIGN_ELECTION, Raft, StateRole};
use tidewater_host::{Address, LogName, Spending};
use tidewater_model::Position;

use self::gate::Tally;
use self::leading::Gathered;
use self::peers::Peer;
use self::repeats::Repeats;
use self::timer::ElectionTimer;
use crate::config::Config;
use crate::frame::Frame;
use crate::rules::{self, Anchoring, Standing};
use crate::status::Room;
use crate::store::{Batch, Store, log_name};
use crate::wire::{Answer, Body, Envelope, Kind, Profile, cluster_tag, raft_id};

const HEARTBEAT_TICKS: u64 = 3;
/// Every voter tells every other of itself this often.
const GREETING_TICKS: u64 = 10;
const SAVE_TICKS: u64 = 100;
/// A voter whose disk has not finished a write for this long falls silent, so that nobody waits for it.
const STUCK_TICKS: u64 = 500;
/// With this much that is not both committed and synced, a voter takes no more.
const UNSETTLED_BYTES_MAX: u64 = 64 << 20;
const MESSAGE_BYTES: u64 = 256 << 10;
/// To one follower, that it has not acknowledged. Heartbeats wait behind them.
const MESSAGES_IN_FLIGHT: usize = 32;

pub struct Node {
    config: Arc<Config>,
    cluster: u64,
    log: LogName,
    start: u64,
    /// Ticks since the start.
    now: u64,
    raft: Raft<Store>,
    peers: Vec<Option<Peer>>,
    /// When each seat was last greeted.
    greeted_at: Vec<u64>,
    tally: Tally,
    timer: ElectionTimer,
    repeats: Repeats,
    /// In its present term, if it leads.
    spending: Spending,
    /// The last term that is known to have had a leader since the start.
    led_term: Option<u64>,
    first_term: u64,
    /// When a peer last showed a log that is longer than this one.
    outdone_at: u64,
    /// What was committed at the last two whole seconds, the earlier first.
    committed_before: [Position; 2],
    anchoring: Anchoring,
    is_vouched_for: bool,
    may_found: bool,
    free_bytes: u64,
    batch_begun_at: Option<u64>,
    /// The last seat that spoke of another log, and when.
    stranger: Option<(usize, u64)>,
    /// Where a leader's log contradicts what is committed here. The voter then keeps its copy, and takes no more part.
    contradicted_at: Option<Position>,
    /// Whether a peer has heard this start at a later tick, as after a virtual machine is put back with its memory.
    has_gone_back: bool,
    /// Messages that promise something, with their seats and the batches that they wait for.
    held: VecDeque<(u64, usize, Body)>,
    outbox: Vec<(Address, Envelope)>,
    has_news_for_followers: bool,
    /// What it has last told them is committed.
    announced: Position,
    gathered: Gathered,
    /// The writers who wait for each position.
    writers: BTreeMap<Position, Vec<oneshot::Sender<Answer>>>,
}

impl Node {
    /// `start` is a random number that no other start has.
    pub fn new(config: Arc<Config>, log: LogName, store: Store, start: u64) -> Self {
        let (seats, settled, first_term) = (store.seats(), store.summary().settled, store.summary().term);
        let mut repeats = Repeats::after(settled);
        store.frames(settled + 1, store.last(), u64::MAX).iter().for_each(|frame| repeats.note(frame));
        let settings = raft::Config {
            id: raft_id(config.seat),
            applied: settled,
            max_size_per_msg: MESSAGE_BYTES,
            max_inflight_msgs: MESSAGES_IN_FLIGHT,
            pre_vote: true,
            // A commit is announced with the next records, if any have gathered.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut node = Self {
            cluster: cluster_tag(&config.cluster),
            log,
            start,
            now: 0,
            raft: Raft::new(&settings, store, &logger).expect("the settings are valid"),
            peers: (0..seats).map(|_| None).collect(),
            greeted_at: vec![0; seats],
            tally: Tally::new(first_term, StateRole::Follower, seats, 0),
            timer: ElectionTimer::new(start, config.seat),
            repeats,
            spending: Spending::default(),
            led_term: None,
            first_term,
            outdone_at: 0,
            committed_before: [settled; 2],
            anchoring: if config.is_anchored { Anchoring::Unknown } else { Anchoring::Unbound },
            is_vouched_for: false,
            may_found: false,
            free_bytes: u64::MAX,
            batch_begun_at: None,
            stranger: None,
            contradicted_at: None,
            has_gone_back: false,
            held: VecDeque::new(),
            outbox: Vec::new(),
            has_news_for_followers: false,
            announced: 0,
            gathered: Gathered::default(),
            writers: BTreeMap::new(),
            config,
        };
        node.others().for_each(|seat| node.greet(seat));
        node
    }

    pub fn store(&self) -> &Store {
        self.raft.store()
    }

    pub fn store_mut(&mut self) -> &mut Store {
        self.raft.mut_store()
    }

    pub fn committed(&self) -> Position {
        self.raft.raft_log.committed
    }

    pub fn origin(&self) -> u64 {
        self.store().summary().origin
    }

    /// Whether it has caught up with a leader since its start, and so may answer readers.
    pub fn serves_readers(&self) -> bool {
        self.standing().is_sure() && self.led_term.is_some() && self.origin() != 0 && self.contradicted_at.is_none()
    }

    /// If so, it is not sure whatever it believes, and must start again without its note.
    pub fn has_gone_back(&self) -> bool {
        self.has_gone_back
    }

    pub fn set_may_found(&mut self, may_found: bool) {
        self.may_found = may_found;
    }

    pub fn vouch(&mut self) -> Result<(), String> {
        if self.store().has_orphans() {
            return Err("this voter has lost the summary of its log; move its segments away to start it empty".into());
        }
        self.is_vouched_for = true;
        // The others may have a later marker for its seat, of a replacement that was given up, and it cannot know.
        self.store_mut().drop_marker();
        self.consider_vouching();
        Ok(())
    }

    /// Blank disks could elect any log at all, so they wait for every seat to show its own.
    fn consider_vouching(&mut self) {
        if self.is_vouched_for && self.others().all(|seat| self.live_peer(seat).is_some()) {
            self.store_mut().trust_disk();
        }
    }

    pub fn set_free_bytes(&mut self, free_bytes: u64) {
        self.free_bytes = free_bytes;
    }

    /// The others learn of it from this voter, by the committed entry at which it ends. It is no entry itself, so full
    /// disks can always be trimmed. One that goes beyond the log was meant for another.
    pub fn trim(&mut self, before: Position) -> Answer {
        if !self.serves_readers() || before > self.committed() + 1 {
            return Answer::Elsewhere;
        }
        self.store_mut().allow_trim(before);
        self.absorb();
        self.others().for_each(|seat| self.greet(seat));
        Answer::Done
    }

    /// `late_ticks` is by how much this tick is overdue. Missed ticks are not made up for.
    pub fn tick(&mut self, late_ticks: u64) {
        self.now += 1;
        self.timer.note_lateness(late_ticks);
        // Each seat saves at another moment, so that a quorum is never busy with that.
        if self.now % SAVE_TICKS == SAVE_TICKS * self.config.seat as u64 / self.peers.len() as u64 {
            self.committed_before = [self.committed_before[1], self.committed()];
            self.store_mut().save_progress();
            self.store_mut().forget_a_run();
        }
        if self.is_silenced() {
            return self.step_down();
        }
        if self.leads() {
            self.tick_as_leader(late_ticks > 0);
        } else {
            self.consider_vouching();
            self.consider_founding();
            self.consider_standing();
        }
        self.open_gate();
        for seat in self.others() {
            if self.now >= self.greeted_at[seat] + GREETING_TICKS {
                self.greet(seat);
            }
        }
    }

    fn consider_founding(&mut self) {
        if self.may_found && self.standing().is_blank() && self.store().last() == 0 && self.is_cluster_new() {
            tracing::info!("founding a new {} log", log_name(self.log));
            self.store_mut().trust_disk();
            self.others().for_each(|seat| self.greet(seat));
        }
    }

    fn consider_standing(&mut self) {
        // A vote that is still on its way to the disk has not had its chance.
        if self.raft.leader_id == 0 && !self.held.is_empty() {
            return;
        }
        let is_due = self.timer.tick(self.room() != Room::Ample || self.standing().is_blank());
        // Raft lets a lone voter lead unasked, and requires of any leader that its log is synced.
        let is_barred = rules::sits_out(self.standing(), self.store().end())
            || (self.store().last() == 0 && self.origin() == 0 && !self.may_found)
            || (self.peers.len() == 1 && self.standing().is_blank())
            || !self.may_back(self.anchoring)
            || self.store().awaited_batch().is_some();
        if is_due && !is_barred {
            self.restart_timer();
            self.tally = Tally::new(self.raft.term, StateRole::Follower, self.peers.len(), 0);
            if self.peers.len() == 1 {
                self.stand();
            } else {
                self.step(Message { msg_type: MessageType::MsgHup, ..Message::default() });
            }
        }
    }

    /// Asks for votes, once a quorum has said that it would give them. Raft itself would stand for the very next term.
    fn stand(&mut self) {
        self.raft.term = rules::next_term(self.raft.term, self.start) - 1;
        self.raft.campaign(CAMPAIGN_ELECTION);
        self.absorb();
    }

    fn restart_timer(&mut self) {
        let led = rules::elections(self.led_term.unwrap_or(self.first_term));
        self.timer.restart(rules::elections(self.raft.term) - led);
    }

    pub fn begin_batch(&mut self) -> Option<Batch> {
        let batch = self.store_mut().begin_batch()?;
        self.batch_begun_at = Some(self.now);
        Some(batch)
    }

    pub fn end_batch(&mut self) {
        self.batch_begun_at = None;
        self.store_mut().end_batch();
        let synced = self.store().synced();
        if let Some(term) = self.store().term_of(synced) {
            self.raft.on_persist_entries(synced, term);
        }
        self.absorb();
        self.open_gate();
    }

    pub fn has_messages(&self) -> bool {
        let is_released = self.held.front().is_some_and(|(batch, ..)| *batch <= self.store().batches_ended());
        is_released || self.has_news_for_followers || self.has_new_commit() || !self.outbox.is_empty()
    }

    /// A leader's entries are sent while it syncs them itself, and all that it has gained since the last call go together.
    pub fn take_messages(&mut self) -> Vec<(Address, Envelope)> {
        if self.has_new_commit() {
            self.begin_round_if_due();
            self.has_news_for_followers = true;
        }
        if std::mem::take(&mut self.has_news_for_followers) && self.leads() {
            self.announced = self.committed();
            self.raft.bcast_append();
            self.absorb();
        }
        let ended = self.store().batches_ended();
        while let Some((_, seat, body)) = self.held.pop_front_if(|(batch, ..)| *batch <= ended) {
            let is_ack = |it: &Body| it.kind == Kind::AppendAnswer && it.refusal.is_none() && it.term == body.term;
            let is_outdated = self.held.front().is_some_and(|(batch, to, next)| {
                *batch <= ended && *to == seat && is_ack(&body) && is_ack(next) && next.at.index >= body.at.index
            });
            if !is_outdated {
                self.send(seat, Some(body));
            }
        }
        std::mem::take(&mut self.outbox)
    }

    fn has_new_commit(&self) -> bool {
        self.leads() && self.committed() > self.announced
    }

    fn step(&mut self, message: Message) {
        // It fails only for kinds of message that are never given to it.
        _ = self.raft.step(message);
        self.absorb();
    }

    /// Takes whatever Raft has decided into the store and the outbox.
    fn absorb(&mut self) {
        let (term, vote, unstable) = (self.raft.term, self.raft.vote, self.raft.raft_log.unstable_entries());
        let frames = Vec::from_iter(unstable.iter().map(Frame::of_entry));
        self.store_mut().set_vote(term, vote);
        if let Some(last) = frames.last().map(Frame::at) {
            for frame in frames {
                self.free_bytes = self.free_bytes.saturating_sub(frame.size());
                self.repeats.note(&frame);
                self.store_mut().append(frame);
            }
            self.raft.raft_log.stable_entries(last.index, last.term);
        }

        let (committed, start) = (self.committed(), self.start);
        self.store_mut().settle(committed, start);
        let applied = committed.min(self.raft.raft_log.persisted);
        if applied > self.raft.raft_log.applied {
            self.raft.commit_apply(applied);
        }
        self.note_role();
        self.answer_writers();

        for message in std::mem::take(&mut self.raft.msgs) {
            let (seat, body) = (message.to as usize - 1, Body::of_message(&message, &self.store().summary().markers));
            if body.kind == Kind::Snapshot {
                self.note_snapshot_sent(seat);
            }
            let promises = matches!(body.kind, Kind::Vote | Kind::VoteAnswer | Kind::AppendAnswer);
            match self.store().awaited_batch().filter(|_| promises) {
                Some(batch) => self.held.push_back((batch, seat, body)),
                None => self.send(seat, Some(body)),
            }
        }
    }

    fn note_role(&mut self) {
        let (term, role) = (self.raft.term, self.raft.state);
        if (term, role) == (self.tally.term, self.tally.role) {
            return;
        }
        if term != self.tally.term || self.tally.role == StateRole::Leader {
            self.restart_timer();
        }
        if role == StateRole::Leader {
            tracing::info!("leading the {} log after election {}", log_name(self.log), rules::elections(term));
            self.led_term = Some(term);
        }
        self.tally = Tally::new(term, role, self.peers.len(), self.store().last());
        self.spending = Spending::after(self.tally.opening);
        // Their records may yet be committed. They send them again, and the next leader knows.
        self.writers.clear();
        self.gathered = Gathered::default();
    }

    fn step_down(&mut self) {
        if self.leads() {
            self.raft.become_follower(self.raft.term, 0);
            self.absorb();
            self.others().for_each(|seat| self.greet(seat));
        }
    }

    /// While a seat is silent, it is also sought where it is configured to be, and where other voters reach it.
    fn greet(&mut self, seat: usize) {
        self.send(seat, None);
        if self.live_peer(seat).is_none() {
            let mut places = BTreeSet::from([self.config.seats[seat].clone()]);
            let live = self.others().filter(|other| self.live_peer(*other).is_some());
            places.extend(live.filter_map(|other| self.peers[other].as_ref()?.reached.get(seat)?.clone()));
            self.peers[seat].as_ref().inspect(|peer| _ = places.remove(&peer.profile.address));
            places.into_iter().for_each(|address| self.post(address, self.envelope(seat, None)));
        }
        self.greeted_at[seat] = self.now;
    }

    fn send(&mut self, seat: usize, body: Option<Body>) {
        if let Some(Peer { profile, .. }) = &self.peers[seat] {
            let reach = |seat| Some(self.live_peer(seat)?.address.clone());
            let reached = if body.is_none() { (0..self.peers.len()).map(reach).collect() } else { Vec::new() };
            let envelope = Envelope { body, reached, ..self.envelope(seat, Some(profile)) };
            self.post(profile.address.clone(), envelope);
        }
    }

    fn post(&mut self, address: Address, envelope: Envelope) {
        if !self.is_silenced() {
            self.outbox.push((address, envelope));
        }
    }

    fn envelope(&self, to_seat: usize, to: Option<&Profile>) -> Envelope {
        let from = Profile {
            seat: self.config.seat,
            address: self.config.seats[self.config.seat].clone(),
            zone: self.config.zone.clone(),
            start: self.start,
            clock: self.now,
            origin: self.origin(),
            term: self.raft.term,
            leads: self.leads(),
            standing: self.standing(),
            end: self.store().end(),
            anchoring: self.anchoring_to_show(),
            trim: self.store().trim_point(),
            room: self.room(),
        };
        let (to_start, echo) = to.map_or((0, 0), |to| (to.start, to.clock));
        let (cluster, log, seats) = (self.cluster, self.log, self.peers.len());
        Envelope {
            cluster,
            log,
            seats,
            from,
            to_seat,
            to_start,
            echo,
            is_reply: false,
            reached: Vec::new(),
            body: None,
        }
    }

    fn standing(&self) -> Standing {
        match self.store().standing() {
            Standing::InDoubt if self.is_vouched_for => Standing::Vouched,
            standing => standing,
        }
    }

    fn room(&self) -> Room {
        Room::of(self.free_bytes, self.config.margin_bytes)
    }

    fn leads(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    fn is_stuck(&self) -> bool {
        self.batch_begun_at.is_some_and(|at| self.now > at + STUCK_TICKS)
    }

    fn is_silenced(&self) -> bool {
        self.is_stuck() || self.contradicted_at.is_some() || self.has_gone_back
    }

    fn others(&self) -> impl Iterator<Item = usize> + use<> {
        let own = self.config.seat;
        (0..self.peers.len()).filter(move |seat| *seat != own)
    }

    fn live_peer(&self, seat: usize) -> Option<&Profile> {
        let peer = self.peers[seat].as_ref().filter(|peer| peer.is_live(self.now, self.timer.slack_ticks()))?;
        Some(&peer.profile)
    }
}
