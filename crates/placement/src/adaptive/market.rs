//! What a move is worth: the edges that it uncuts,
//! less a *fare* for its bytes and the *price* of room at the other end.
//!
//! Prices do the balancing that quotas cannot. A worker that many want to join becomes dear, so whatever is only
//! loosely attached to it leaves, and makes way for those who have more to gain there.

use tidewater_model::Rank;
use tidewater_model::hash::{below, mix_all};

use super::burden;
use crate::LoadReport;
use crate::tally::Tally;

/// The price of room on a full worker, in edges for each unit of load. It is zero at the mean, and negative below.
const FULL_PRICE: f32 = 0.015;
/// Below this share of the mean load a worker's price falls steeply, so that none is left empty.
const DISCOUNT_SHARE: f32 = 0.8;
/// By this much for each whole share.
const VACANCY_DISCOUNT: f32 = 0.5;
/// Below this share a worker is *vacant*: the others give it vertices even if that gains nothing.
pub(super) const VACANT_SHARE: f32 = 0.75;
/// A worker that has used this much of its slack starts to make way.
const NEARLY_FULL: f32 = 0.7;
/// It gives up what it has above the mean over this many rounds, since all would overshoot if they did so at once.
const SPARE_ROUNDS: u64 = 4;

/// What a move that relieves an overfull worker adds to its merit. No gain comes to this much for each unit of load.
pub(super) const RELIEF_BONUS: f32 = 1.0;

/// The rules of a round, which are the same on every worker.
#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    /// How far above the mean a worker may be filled.
    pub(super) slack: f32,
    /// The edges that a move must uncut for each unit of its load.
    pub(super) fare: f32,
    /// The edges that it must uncut besides.
    pub(super) margin: f32,
    /// The number of this round.
    pub(super) round: u64,
    /// The number of this pass.
    pub(super) pass: u64,
}

/// The best that some vertices can do by moving together.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bid {
    pub(super) to: Rank,
    pub(super) load: u64,
    /// The edges that would no longer be cut, less those that would be.
    pub(super) gain: f32,
    /// The gain, less the fare and the difference in price.
    pub(super) profit: f32,
}

/// One round's prices and room, as one worker sees them. It keeps count of what that worker offers.
#[derive(Clone, Debug)]
pub(super) struct Market {
    pub(super) rank: Rank,
    pub(super) mean_load: f32,
    terms: Terms,
    rooms: Vec<u64>,
    prices: Vec<f32>,
    /// The workers that may be offered vertices which have no ties to them.
    takers: Vec<Rank>,
    /// The load that this worker must lose, whatever that does to the cut.
    excess: u64,
    /// The load that it may give up for a better price alone.
    spare: u64,
    /// The largest group that it gives up so. A larger one would only turn the imbalance around.
    spare_group_max: u64,
}

impl Market {
    pub(super) fn new(rank: Rank, loads: &[LoadReport], terms: Terms) -> Self {
        let (mean_load, shares) = burden::shares(loads, 0.0);
        let share = |rank: Rank| shares[rank];
        let as_load = |share: f32| (share.max(0.0) * mean_load) as u64;
        let (own, full) = (share(rank), 1.0 + terms.slack);
        let price = |rank| {
            FULL_PRICE * ((share(rank) - 1.0) / terms.slack).clamp(-1.0, 1.0)
                - VACANCY_DISCOUNT * (DISCOUNT_SHARE - share(rank)).max(0.0)
        };
        let others_below = |limit: f32| -> Vec<Rank> {
            (0..loads.len()).filter(|&other| other != rank && share(other) < limit).collect()
        };
        let vacant = others_below(VACANT_SHARE);
        // Moves that gain nothing themselves are worth their bytes only if they make way for others, or fill a vacancy.
        let makes_way = own > 1.0 + NEARLY_FULL * terms.slack || !vacant.is_empty();
        let kept = if vacant.is_empty() { 1.0 } else { VACANT_SHARE };
        Self {
            rank,
            mean_load,
            terms,
            rooms: shares.iter().map(|share| as_load(full - share)).collect(),
            prices: (0..loads.len()).map(price).collect(),
            takers: if vacant.is_empty() { others_below(1.0) } else { vacant },
            excess: as_load(own - full),
            spare: if makes_way { as_load(own - 1.0) / SPARE_ROUNDS } else { 0 },
            spare_group_max: as_load(own - kept),
        }
    }

    pub(super) fn workers(&self) -> usize {
        self.rooms.len()
    }

    pub(super) fn capacity(&self) -> u64 {
        (self.mean_load * (1.0 + self.terms.slack)) as u64
    }

    pub(super) fn room(&self, rank: Rank) -> u64 {
        self.rooms[rank]
    }

    pub(super) fn excess(&self) -> u64 {
        self.excess
    }

    /// The best worker with room for `load`, among those that `edges_to` names and one taker, chosen by `luck`.
    ///
    /// Vertices with no neighbour here, and some on a worker that is full, wait: they do not move for balance alone
    /// unless this worker is overfull.
    /// Those neighbours may be on their way here, and the vertices would have to come back.
    #[inline]
    pub(super) fn bid(&self, load: u64, edges_to: &Tally, luck: u64) -> Option<Bid> {
        let staying = edges_to.get(self.rank) as f32;
        let taker = self.takers.get(below(luck, self.takers.len())).map(|&taker| (taker, edges_to.get(taker)));
        let (mut best, mut is_waiting) = (None::<Bid>, false);
        for (to, edges) in edges_to.iter().chain(taker) {
            let gain = edges as f32 - staying;
            let profit = gain - self.fare(load) - load as f32 * (self.prices[to] - self.prices[self.rank]);
            let bid = Bid { to, load, gain, profit };
            if load > self.rooms[to] {
                is_waiting |= staying == 0.0 && self.pays(bid);
            } else if best.is_none_or(|best| profit > best.profit) && to != self.rank {
                best = Some(bid);
            }
        }
        best.filter(|&bid| !is_waiting || self.pays(bid) || self.excess > 0)
    }

    fn fare(&self, load: u64) -> f32 {
        self.terms.margin + self.terms.fare * load as f32
    }

    /// Whether the move repays its own bytes.
    pub(super) fn pays(&self, bid: Bid) -> bool {
        bid.profit > 0.0 && bid.gain > self.fare(bid.load)
    }

    /// Whether there is a reason to make the move, for its own sake or for balance.
    pub(super) fn accepts(&self, bid: Bid) -> bool {
        self.pays(bid) || (bid.profit > 0.0 && self.spare > 0 && bid.load <= self.spare_group_max) || self.excess > 0
    }

    /// What the destination is told that each unit of the load is worth.
    pub(super) fn merit(&self, bid: Bid) -> f32 {
        bid.profit / bid.load as f32 + if self.excess > 0 { RELIEF_BONUS } else { 0.0 }
    }

    /// Counts a move as made.
    pub(super) fn book(&mut self, bid: Bid) {
        if !self.pays(bid) {
            self.spare = self.spare.saturating_sub(bid.load);
        }
        self.excess = self.excess.saturating_sub(bid.load);
        self.rooms[bid.to] -= bid.load;
    }

    /// Between two workers, vertices travel one way in a round and the other way in the next. So neighbours that want
    /// to join each other never just change places.
    pub(super) fn is_open_this_round(&self, to: Rank) -> bool {
        self.is_open(to, self.terms.round)
    }

    /// The same, for groups that take several rounds to move.
    pub(super) fn is_open_this_pass(&self, to: Rank) -> bool {
        self.is_open(to, self.terms.pass)
    }

    fn is_open(&self, to: Rank, turn: u64) -> bool {
        let pair = mix_all([self.rank.min(to) as u64, self.rank.max(to) as u64, self.terms.pass / 2]);
        (pair ^ turn ^ u64::from(self.rank < to)) & 1 == 0
    }
}
