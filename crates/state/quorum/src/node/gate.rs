//! Where the rules meet Raft. Votes and acknowledgements are counted here, and Raft is told of them only as far as a
//! quorum by the rules has agreed. Whatever majority it then finds is such a quorum.

use raft::StateRole;
use tidewater_model::Position;

use super::Node;
use crate::config::SEATS_MAX;
use crate::rules::{self, Point, Weight, Word};
use crate::wire::{Body, Kind};

/// What the other seats have said to this voter in its present term and role.
pub struct Tally {
    pub term: u64,
    pub role: StateRole,
    /// A leader's first entry.
    pub opening: Position,
    pub seats: Vec<Said>,
}

#[derive(Clone, Copy, Default)]
pub struct Said {
    /// How far the seat has agreed, and how much of that Raft has been told.
    pub index: u64,
    told: u64,
    /// The end of the leader's log when it began to send to this start. A follower has caught up once it is there.
    pub goal: Position,
    /// Its answers to heartbeats from before this tick are not passed on.
    pub heeded_from: u64,
}

impl Said {
    pub fn new(goal: Position) -> Self {
        Self { goal, ..Self::default() }
    }
}

impl Tally {
    pub fn new(term: u64, role: StateRole, seats: usize, last: Position) -> Self {
        Self { term, role, opening: last, seats: vec![Said::new(last); seats] }
    }

    /// The kind and the term of the answers that count.
    fn awaited(&self) -> Option<(Kind, u64)> {
        match self.role {
            StateRole::Follower => None,
            StateRole::PreCandidate => Some((Kind::PreVoteAnswer, self.term + 1)),
            StateRole::Candidate => Some((Kind::VoteAnswer, self.term)),
            StateRole::Leader => Some((Kind::AppendAnswer, self.term)),
        }
    }

    /// Takes every vote and acknowledgement, and returns whether this is one. None may reach Raft in any other way.
    pub fn take(&mut self, seat: usize, body: &Body, last: Position) -> bool {
        if body.refusal.is_some() || !matches!(body.kind, Kind::PreVoteAnswer | Kind::VoteAnswer | Kind::AppendAnswer) {
            return false;
        }
        if self.awaited() == Some((body.kind, body.term)) && body.at.index <= last {
            let index = if self.role == StateRole::Leader { body.at.index } else { 1 };
            self.seats[seat].index = self.seats[seat].index.max(index);
        }
        true
    }
}

impl Node {
    pub(super) fn open_gate(&mut self) {
        let Some((kind, term)) = self.tally.awaited() else { return };
        let own = if self.leads() { self.store().synced() } else { 1 };
        let index_of = |seat: usize| if seat == self.config.seat { own } else { self.tally.seats[seat].index };
        if self.others().all(|seat| self.tally.seats[seat].told == index_of(seat)) {
            return;
        }
        let agreed = self.agreed(|seat| Word { index: index_of(seat), weight: self.weight_of(seat) });
        if kind == Kind::PreVoteAnswer && agreed == 1 {
            return self.stand();
        }
        // Raft never commits an earlier term's entry by counting, so a follower's progress through those is harmless.
        let harmless = if self.leads() { self.committed().max(self.tally.opening - 1) } else { 0 };
        let limit = agreed.max(harmless);
        for seat in self.others() {
            let said = &mut self.tally.seats[seat];
            let index = said.index.min(limit);
            if index > said.told {
                said.told = index;
                let body = Body::new(kind, term, Point { term: 0, index });
                self.step(body.to_message(seat, self.config.seat, self.peers.len()));
                if self.tally.awaited() != Some((kind, term)) {
                    return;
                }
            }
        }
    }

    pub(super) fn weight_of(&self, seat: usize) -> Weight {
        self.known(seat).map_or(Weight::Blank, |(standing, _, has_waited)| {
            rules::weigh(standing, self.store().last_marker(seat).at, has_waited)
        })
    }

    pub(super) fn reaches_quorum(&self) -> bool {
        let is_live = |seat: &usize| *seat == self.config.seat || self.live_peer(*seat).is_some();
        rules::is_quorum(self.peers.len(), (0..self.peers.len()).filter(is_live).map(|seat| self.weight_of(seat)))
    }

    /// Whether some voter in doubt gives way to this one's log.
    pub fn is_waited_for(&self) -> bool {
        let mut peers = self.others().filter_map(|seat| self.live_peer(seat));
        peers.any(|peer| !peer.standing.is_sure() && peer.end < self.store().end())
    }

    pub(super) fn is_cluster_new(&self) -> bool {
        let unheard = Word { index: 0, weight: Weight::Blank };
        let word = |(standing, end, has_waited)| rules::weigh_for_founding(standing, end, has_waited);
        self.agreed(|seat| self.known(seat).map_or(unheard, word)) == 1
    }

    /// A seat's standing, the end of its log, and whether it has waited for objections.
    fn known(&self, seat: usize) -> Option<(rules::Standing, Point, bool)> {
        let (standing, end, known_at) = match &self.peers[seat] {
            Some(peer) => (peer.profile.standing, peer.profile.end, peer.known_at),
            None if seat == self.config.seat => (self.standing(), self.store().end(), 0),
            None => return None,
        };
        Some((standing, end, rules::has_waited(self.now, known_at, self.outdone_at)))
    }

    fn agreed(&self, mut word_of: impl FnMut(usize) -> Word) -> u64 {
        let mut words = [Word { index: 0, weight: Weight::Blank }; SEATS_MAX];
        let words = &mut words[..self.peers.len()];
        words.iter_mut().enumerate().for_each(|(seat, word)| *word = word_of(seat));
        rules::agreed(words)
    }
}
