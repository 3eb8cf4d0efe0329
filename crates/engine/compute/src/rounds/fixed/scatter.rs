//! Passing a round's changed values on to those who need them: neighbours here, mirrors, hubs' tallies and the totals.
//!
//! Nobody keeps a list of who mirrors a vertex: that follows from its neighbours' places, and so cannot go stale when
//! they change. Only dense rounds, which would work it out again and again, write it down for the superstep.

use std::ops::Range;

use bytemuck::Zeroable;
use tidewater_exchange::sorting::staged;
use tidewater_host::Mail;
use tidewater_lanes::{Lane, Slot, Store};
use tidewater_model::hash::Map;
use tidewater_model::{Rank, Weights};
use tidewater_programs::{Program, Totals, Vote, is_same};

use super::changes::Notice;
use super::messages::{NewValue, NewVotes, Sent};
use super::start::report_uses;
use super::values::{Values, is_zero};
use super::{Part, Rules, included};
use crate::rounds::Step;
use crate::rounds::phases::CheckedHeads;
use crate::rounds::routing::Lists;

/// Once one slot in this many has changed, nearly every vertex is due anyway.
const DENSE_SLOTS_PER_CHANGE: usize = 6;
/// The heads of so many of a vertex's neighbours are asked for ahead of their turn.
const HEADS_AHEAD: usize = 32;
const ASSUMED_ROUNDS_MAX: usize = 8;

pub(super) fn is_dense(changes: usize, slots: usize) -> bool {
    changes * DENSE_SLOTS_PER_CHANGE > slots
}

/// In a full run every value is new, yet most are what they were a round before. So a mirror takes each value that it is
/// sent for these rounds, and only those that differ are sent. There are few, or many rounds would cost their square.
pub(super) fn assumed_rounds(round: usize) -> Range<usize> {
    round..(round + 1).next_multiple_of(ASSUMED_ROUNDS_MAX)
}

/// What a vertex's mirrors have for a round of a full run, unless they are told otherwise.
#[inline(always)]
fn assumed_value<P: Program>(values: &Values<P>, slot: Slot, round: usize) -> P::Value {
    if round.is_multiple_of(ASSUMED_ROUNDS_MAX) { Zeroable::zeroed() } else { values.get(slot, round - 1) }
}

/// A vertex's new value, and its old one unless it has just been created.
#[derive(Clone, Copy)]
pub(super) struct Changed<Value> {
    pub slot: Slot,
    pub old: Option<Value>,
    pub new: Value,
}

/// What one lane has yet to send.
pub(super) struct Scatter {
    /// By round.
    totals: Vec<Totals>,
    /// By hub, round and key, however many vertices had a say.
    votes: Map<(Slot, u8, u64), i64>,
    routes: Option<Routes>,
}

/// Someone who needs a vertex's values.
#[derive(Clone, Copy)]
enum Recipient {
    /// A neighbour here that reads them, with its weights to and from the vertex.
    Neighbour(Slot, Weights),
    /// Another worker, once, however many neighbours it has.
    Worker(Rank),
    /// A tallied hub anywhere, with its weights.
    Hub(Slot, Weights),
}

/// The recipients of a lane's vertices, by their numbers in it, but for the neighbours here.
#[derive(Default)]
struct Routes {
    workers: Lists<u16>,
    hubs: Lists<(Slot, Weights)>,
}

impl Scatter {
    pub(super) fn new(rounds: usize) -> Self {
        Self { totals: vec![[0; 2]; rounds + 1], votes: Map::default(), routes: None }
    }

    #[inline(always)]
    pub(super) fn replace_totals(&mut self, round: usize, old: Totals, new: Totals) {
        if old != new {
            let totals = &mut self.totals[round];
            *totals = std::array::from_fn(|index| totals[index].wrapping_sub(old[index]).wrapping_add(new[index]));
        }
    }

    pub(super) fn take_totals(&mut self, round: usize) -> Totals {
        std::mem::take(&mut self.totals[round])
    }

    #[inline]
    pub(super) fn replace_vote(&mut self, (hub, round): (Slot, usize), old: Option<Vote>, new: Option<Vote>) {
        for (vote, sign) in [(old, -1), (new, 1)] {
            if let Some(Vote { key, amount }) = vote.filter(|vote| vote.amount > 0 && old != new) {
                let change = self.votes.entry((hub, round as u8, key)).or_default();
                *change = change.wrapping_add((amount as i64).wrapping_mul(sign));
            }
        }
    }

    /// They go stale when the superstep ends, or a vertex becomes or ceases to be a hub.
    pub(super) fn forget_routes(&mut self) {
        self.routes = None;
    }
}

impl<P: Program> Part<P> {
    /// Passes on the values that this round has changed, before they are stored. Returns whether they are so many that
    /// the next round is dense, and the neighbours here have not been told.
    pub(super) fn pass_on(
        &mut self,
        rules: &Rules<P>,
        step: &Step,
        (store, number): (&Store, usize),
        values: &Values<P>,
        mail: &mut Mail<Notice<P::Value>>,
        sent: &mut Sent,
    ) -> bool {
        let (Self { changed, scatter, handsets, .. }, program) = (self, &rules.program);
        let (lane, round, is_full_run) = (&store.lanes()[number], step.round, step.slice.is_some());
        let is_dense = is_full_run || is_dense(changed.len(), lane.heads().len());
        let mut router = Router::new(rules, store, lane);
        let routes = is_dense.then(|| scatter.routes.take().unwrap_or_else(|| router.routes(step)));
        let flip = |change: &Changed<P::Value>| {
            let row = rules.has_loud_bits().then(|| values.row(change.slot))?;
            Some(row.is_loud_with(round, change.new)).filter(|&is_loud| is_loud != row.is_loud())
        };
        let is_walked = |change: &&Changed<P::Value>| !is_dense || flip(change).is_some();

        for [first, second, third, now] in staged(changed, 3) {
            first.into_iter().for_each(|change| lane.fetch_head(change.slot));
            second.filter(is_walked).into_iter().for_each(|change| lane.fetch_ties(change.slot));
            third.filter(is_walked).into_iter().for_each(|change| router.fetch(change.slot));
            let Some(change @ &Changed { slot, old, new }) = now else { continue };
            scatter.replace_totals(round, old.map_or([0; 2], |old| program.totals(old)), program.totals(new));
            if let Some(handsets) = handsets.as_ref().filter(|_| round + 1 == rules.rounds) {
                let is_suspect = program.is_suspect(new);
                if is_suspect != old.is_some_and(|old| program.is_suspect(old)) {
                    let use_count = sent.use_count;
                    report_uses(rules, slot, lane, is_suspect, sent);
                    // The homes must know, but have nobody to tell. That usually spares the superstep an exchange.
                    if !is_full_run && handsets.others(lane.id(slot)).next().is_none() {
                        sent.use_count = use_count;
                    }
                }
            }
            // A mirror must be loud when its original is, so no other value passes for zero.
            let may_be_hidden = |old| !rules.has_loud_bits() || !is_zero(old) && !is_zero(new);
            if old.is_some_and(|old| may_be_hidden(old) && program.looks_alike(old, new)) {
                continue;
            }
            let is_loud = flip(change);
            let is_assumed = is_full_run && is_same(new, assumed_value(values, slot, round));
            let send = |recipient| match recipient {
                Recipient::Neighbour(neighbour, weights) => {
                    let notice = Notice { slot: neighbour, other: slot, weights: Some(weights), old, new, is_loud };
                    mail.send(rules.layout.lane_of(neighbour), notice);
                }
                Recipient::Worker(_) if is_assumed => {}
                Recipient::Worker(rank) => {
                    let is_first = u8::from(old.is_none() && !is_full_run);
                    sent.values.write_plain(rank, &NewValue { id: lane.id(slot), value: new, is_first });
                }
                Recipient::Hub(hub, _) if !step.includes(store.lane(hub), hub) => {}
                Recipient::Hub(hub, weights) => {
                    let vote = |value| program.vote(weights, value);
                    scatter.replace_vote((hub, round), old.map(vote), Some(vote(new)));
                }
            };
            match routes.as_ref().filter(|_| is_loud.is_none()) {
                Some(routes) => routes.of(rules.layout.local(slot)).for_each(send),
                None => router.route(slot, send),
            }
        }

        scatter.routes = routes.or(scatter.routes.take());
        sent.totals = scatter.take_totals(round);
        for ((hub, round, key), change) in std::mem::take(&mut scatter.votes).into_iter().filter(|it| it.1 != 0) {
            let lane = store.lane(hub);
            sent.votes.write_plain(lane.head(hub).place().owner(), &NewVotes { hub: lane.id(hub), key, change, round });
        }
        is_dense
    }

    /// Stores what was [passed on](Part::pass_on).
    pub(super) fn store_changed(&mut self, round: usize, values: &mut Values<P>) {
        for [far, now] in staged(&self.changed, 8) {
            far.into_iter().for_each(|change| values.fetch_value(change.slot, round));
            now.into_iter().for_each(|change| _ = values.set(change.slot, round, change.new));
        }
        self.changed.clear();
    }
}

impl Routes {
    #[inline]
    fn of(&self, local: usize) -> impl Iterator<Item = Recipient> {
        let workers = self.workers.of(local as Slot).iter().map(|&rank| Recipient::Worker(rank.into()));
        workers.chain(self.hubs.of(local as Slot).iter().map(|&(hub, weights)| Recipient::Hub(hub, weights)))
    }
}

/// Finds the recipients of one lane's vertices by looking at their neighbours.
struct Router<'a, P> {
    rules: &'a Rules<P>,
    store: &'a Store,
    lane: &'a Lane,
    /// For each worker, the last turn in which it was a recipient.
    last_turns: Vec<usize>,
    turn: usize,
}

impl<'a, P: Program> Router<'a, P> {
    fn new(rules: &'a Rules<P>, store: &'a Store, lane: &'a Lane) -> Self {
        Self { rules, store, lane, last_turns: Vec::new(), turn: 0 }
    }

    #[inline(always)]
    fn fetch(&self, slot: Slot) {
        let others = self.lane.ties(slot).others().iter().take(HEADS_AHEAD);
        others.for_each(|&other| self.store.lane(other).fetch_head(other));
    }

    #[inline(always)]
    fn route(&mut self, slot: Slot, mut send: impl FnMut(Recipient)) {
        let Self { rules, store, lane, .. } = *self;
        let ties = lane.ties(slot);
        lane.check(slot);
        self.turn += 1;
        for (at, tie) in ties.iter().enumerate().filter(|(_, tie)| !tie.is_gone()) {
            ties.others().get(at + HEADS_AHEAD).into_iter().for_each(|&ahead| store.lane(ahead).fetch_head(ahead));
            let (place, weights) = (store.lane(tie.other).place(tie.other), || lane.weights(slot, tie).reversed());
            if !rules.reads_neighbours(place) {
                if rules.is_tallied() {
                    send(Recipient::Hub(tie.other, weights()));
                }
            } else if place.owner() == store.rank() {
                send(Recipient::Neighbour(tie.other, weights()));
            } else {
                if place.owner() >= self.last_turns.len() {
                    self.last_turns.resize(place.owner() + 1, 0);
                }
                if std::mem::replace(&mut self.last_turns[place.owner()], self.turn) != self.turn {
                    send(Recipient::Worker(place.owner()));
                }
            }
        }
    }

    fn routes(&mut self, step: &Step) -> Routes {
        let (mut routes, layout) = (Routes::default(), self.rules.layout);
        if self.rules.homes.count() == 1 && !self.rules.is_tallied() {
            return routes;
        }
        for [far, near, now] in staged(&included(step, self.lane, 0..self.lane.heads().len()), 3) {
            far.into_iter().for_each(|&slot| self.lane.fetch_ties(slot));
            near.into_iter().for_each(|&slot| self.fetch(slot));
            let Some(&slot) = now else { continue };
            let local = layout.local(slot) as Slot;
            self.route(slot, |recipient| match recipient {
                Recipient::Neighbour(..) => {}
                Recipient::Worker(rank) => routes.workers.push(local, rank as u16),
                Recipient::Hub(hub, weights) => routes.hubs.push(local, (hub, weights)),
            });
        }
        routes
    }
}
