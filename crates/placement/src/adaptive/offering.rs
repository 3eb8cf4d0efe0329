//! Carries out a plan, best group first, over as many rounds as that takes.
//!
//! The plan is only advice. The graph has changed since it was sketched, and the other workers have been moving their
//! vertices too, so each group is appraised again, on the real graph, in the round in which it is offered.

use tidewater_model::VertexId;

use super::ROUND_LOAD;
use super::market::{Bid, Market, RELIEF_BONUS};
use super::plan::{Candidate, Plan};
use super::resumable::Meter;
use crate::dice::Dice;
use crate::tally::Tally;
use crate::{LocalGraph, Offer, Request, Slot};

/// The place of a slot that is in no group, or has been offered.
const NOWHERE: u32 = u32::MAX;
/// The merit of a group that has partly moved.
const UNDER_WAY: i32 = i32::MAX;
/// What such a group adds to the merit that its destination is told. It outranks any gain, and relief too.
const UNDER_WAY_BONUS: f32 = 2.0 * RELIEF_BONUS;
/// A group gets one round for each direction of travel. After that it waits for the next pass.
const PATIENCE_ROUNDS: u8 = 2;
/// One that has partly moved waits longer for its destination, which may be busy with another.
const UNDER_WAY_PATIENCE_ROUNDS: u8 = 8;

#[derive(Debug)]
pub(super) struct Offering {
    plan: Plan,
    /// By place.
    slots: Vec<Slot>,
    /// By slot.
    places: Vec<u32>,
    awaited: Vec<Awaited>,
    edges_to: Tally,
}

/// A group, or the first part of one, that was offered in the last round.
#[derive(Debug)]
struct Awaited {
    candidate: Candidate,
    /// The places that were offered.
    places: Vec<u32>,
    /// What did not fit in the round.
    rest: Option<Candidate>,
    /// The first of those vertices. If it is still here, they were refused.
    witness: VertexId,
}

impl Offering {
    /// `vertices` are the slots of the sketch's pieces.
    pub(super) fn new(mut plan: Plan, vertices: &[Slot]) -> Self {
        let mut slots = vec![0; vertices.len()];
        let mut places = vec![NOWHERE; vertices.last().map_or(0, |&last| last as usize + 1)];
        for (&slot, &place) in vertices.iter().zip(&std::mem::take(&mut plan.places)) {
            (slots[place as usize], places[slot as usize]) = (slot, place);
        }
        Self { plan, slots, places, awaited: Vec::new(), edges_to: Tally::default() }
    }

    /// Whether nothing is left to offer, whatever becomes of the last offers.
    pub(super) fn is_finished(&self) -> bool {
        let is_last_try = |awaited: &Awaited| awaited.rest.is_none() && !has_patience(awaited.candidate);
        self.plan.candidates.is_empty() && self.awaited.iter().all(is_last_try)
    }

    /// One round's offers, of at most `allowance` in all.
    pub(super) fn offer(
        &mut self,
        graph: &impl LocalGraph,
        market: &mut Market,
        allowance: u64,
        meter: &Meter,
        dice: &mut Dice,
    ) -> Vec<Offer> {
        self.review(graph, market);
        let (mut offers, mut put_off, mut left) = (Vec::new(), Vec::new(), allowance);
        while !meter.is_spent()
            && left > 0
            && let Some(&candidate) = self.plan.candidates.peek()
        {
            if u64::from(candidate.load) > left && !offers.is_empty() {
                break;
            }
            self.plan.candidates.pop();
            meter.charge(16);
            let is_wanted = candidate.merit > 0 || market.excess() > 0;
            let bid = if is_wanted { self.appraise(graph, candidate, market, meter, dice) } else { None };
            let Some(bid) = bid.filter(|&bid| market.accepts(bid)) else {
                put_off.push(candidate);
                continue;
            };
            let is_open = candidate.merit == UNDER_WAY
                || if bid.load > allowance {
                    market.is_open_this_pass(bid.to)
                } else {
                    market.is_open_this_round(bid.to)
                };
            if is_open && let Some(offer) = self.pack(graph, candidate, market, bid, left) {
                left -= offer.request.load;
                offers.push(offer);
            } else {
                put_off.push(candidate);
            }
            // Even a move that must wait for its turn is booked, lest a worse one be made in its place.
            market.book(bid);
        }
        put_off.into_iter().for_each(|candidate| self.set_back(candidate));
        offers
    }

    /// Sees what became of the last round's offers.
    fn review(&mut self, graph: &impl LocalGraph, market: &Market) {
        for Awaited { candidate, places, rest, witness } in std::mem::take(&mut self.awaited) {
            let first = self.slots[places[0] as usize];
            if graph.owner(first) == Some(market.rank) && graph.id(first) == witness {
                places.iter().for_each(|&place| self.places[self.slots[place as usize] as usize] = place);
                self.set_back(candidate);
            } else {
                self.plan.candidates.extend(rest);
            }
        }
    }

    fn set_back(&mut self, candidate: Candidate) {
        if has_patience(candidate) {
            self.plan.candidates.push(Candidate { setbacks: candidate.setbacks + 1, ..candidate });
        }
    }

    /// The vertex at a place, if it is still here to be offered.
    fn member(&self, graph: &impl LocalGraph, place: u32, market: &Market) -> Option<Slot> {
        let slot = self.slots[place as usize];
        (self.places[slot as usize] == place && graph.is_movable(slot, market.rank)).then_some(slot)
    }

    /// A group too large for one round is judged by a sample of its vertices.
    fn appraise(
        &mut self,
        graph: &impl LocalGraph,
        candidate: Candidate,
        market: &Market,
        meter: &Meter,
        dice: &mut Dice,
    ) -> Option<Bid> {
        let group = candidate.start..candidate.end;
        let stride = u64::from(candidate.load).div_ceil(ROUND_LOAD).max(1) as u32;
        let mut load = 0;
        self.edges_to.reset(market.workers());
        for place in group.clone().step_by(stride as usize) {
            let Some(slot) = self.member(graph, place, market) else { continue };
            load += graph.load(slot);
            graph.for_each_neighbour(slot, |neighbour, edges| {
                let is_inside = self.places.get(neighbour as usize).is_some_and(|place| group.contains(place));
                if !is_inside && let Some(owner) = graph.owner(neighbour) {
                    self.edges_to.add(owner, edges * stride);
                }
            });
        }
        meter.charge(2 * load as usize + group.len() / stride as usize);
        market.bid(load * u64::from(stride), &self.edges_to, dice.roll()).filter(|_| load > 0)
    }

    /// Offers as much of the group as `allowance` lets through.
    fn pack(
        &mut self,
        graph: &impl LocalGraph,
        candidate: Candidate,
        market: &Market,
        bid: Bid,
        allowance: u64,
    ) -> Option<Offer> {
        let (mut vertices, mut places, mut load, mut rest) = (Vec::new(), Vec::new(), 0, None);
        for place in candidate.start..candidate.end {
            let Some(slot) = self.member(graph, place, market) else { continue };
            if load + graph.load(slot) > allowance {
                // A group that has been split is worse off than if it had stayed, so the rest of it goes first.
                let load = candidate.load.saturating_sub(load as u32);
                rest = Some(Candidate { merit: UNDER_WAY, start: place, load, setbacks: 0, ..candidate });
                break;
            }
            load += graph.load(slot);
            vertices.push(slot);
            places.push(place);
            self.places[slot as usize] = NOWHERE;
        }
        let witness = graph.id(*vertices.first()?);
        self.awaited.push(Awaited { candidate, places, rest, witness });
        // Destinations, too, finish what they have begun.
        let merit = market.merit(bid) + if candidate.merit == UNDER_WAY { UNDER_WAY_BONUS } else { 0.0 };
        Some(Offer { to: bid.to, vertices, request: Request { load, score: merit * load as f32 } })
    }
}

fn has_patience(candidate: Candidate) -> bool {
    let patience = if candidate.merit == UNDER_WAY { UNDER_WAY_PATIENCE_ROUNDS } else { PATIENCE_ROUNDS };
    candidate.setbacks + 1 < patience
}
