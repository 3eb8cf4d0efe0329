//! What a program sees of one vertex. Each fact is looked up only if the program asks for it.

use std::cell::Cell;

use itertools::Either;
use tidewater_lanes::{Head, Lane, Slot, Store, Tie, Ties};
use tidewater_model::{Activity, VertexId, Weights};
use tidewater_programs::{
    ActivityDigest, Hubs, Margin, Program, QuietNeighbours, Totals, UserCounts, Vertex, VertexContext, Vote, Winner,
    plurality,
};
use tidewater_protocol::containment::broken_rule;

use super::Rules;
use super::records::Digests;
use super::values::AllValues;
use crate::rounds::handsets::Handsets;
use crate::rounds::phases::CheckedHeads;
use crate::rounds::tally::{Tallies, Tally};

/// What an owned vertex knows about itself.
#[derive(Clone, Copy)]
pub(super) struct Own<'a> {
    pub lane: &'a Lane,
    pub slot: Slot,
    pub head: &'a Head,
    /// The digests, and the number of its own. `None` if the program may not read activities.
    pub digest: Option<(&'a Digests, u32)>,
}

impl<'a> Own<'a> {
    #[inline(always)]
    pub(super) fn new<P: Program>(lane: &'a Lane, slot: Slot, digests: &'a Digests, digest: u32) -> Self {
        Self { lane, slot, head: lane.head(slot), digest: P::READS_ACTIVITY.then_some((digests, digest)) }
    }
}

impl Vertex for Own<'_> {
    #[inline]
    fn id(&self) -> VertexId {
        self.head.id()
    }

    #[inline]
    fn is_flagged(&self) -> bool {
        self.head.is_flagged()
    }

    #[inline]
    fn is_cleared(&self) -> bool {
        self.head.is_cleared()
    }

    #[inline]
    fn degree(&self) -> usize {
        self.lane.degrees(self.slot).all as usize
    }

    #[inline]
    fn out_degree(&self) -> u32 {
        self.lane.degrees(self.slot).outgoing
    }

    #[inline]
    fn in_degree(&self) -> u32 {
        self.lane.degrees(self.slot).incoming
    }

    #[inline]
    fn activity(&self) -> Activity<'_> {
        if self.digest.is_none() {
            broken_rule("a program that reads activities must declare that it does");
        }
        self.lane.activity(self.slot)
    }

    #[inline]
    fn activity_digest(&self) -> Option<&ActivityDigest> {
        self.digest.and_then(|(digests, number)| digests.get(self.slot, number))
    }
}

/// Everything that the vertices of one lane can read in a round.
pub(super) struct Inputs<'a, P: Program> {
    pub rules: &'a Rules<P>,
    pub store: &'a Store,
    pub values: AllValues<'a, P>,
    /// The round before, whose values they read.
    pub previous: usize,
    pub totals: Totals,
    pub tallies: &'a Tallies,
    pub handsets: Option<&'a Handsets>,
}

pub(super) struct Context<'a, P: Program> {
    pub inputs: &'a Inputs<'a, P>,
    pub own: Own<'a>,
    pub value: P::Value,
    /// `None` for a hub that is not scanned, whose neighbours' mirrors are not kept up to date.
    pub ties: Option<Ties<'a>>,
    /// If the program keeps the loud bits, the neighbours that are not quiet.
    pub loud: &'a [(Weights, P::Value, u8)],
    pub shares_handsets: bool,
    pub margin: Cell<Margin>,
}

impl<'a, P: Program> Context<'a, P> {
    #[inline(always)]
    fn scanned(&self) -> Ties<'a> {
        match self.ties {
            Some(ties) => ties,
            None => broken_rule("a program that looks at a hub's neighbours must declare `Hubs::Scanned`"),
        }
    }

    #[inline(always)]
    fn contacts(&self) -> impl Iterator<Item = (Weights, P::Value, Tie)> {
        let (&Inputs { values, previous, .. }, Own { lane, slot, .. }) = (self.inputs, self.own);
        let has_loud_bits = self.inputs.rules.has_loud_bits();
        self.scanned().iter().map(
            #[inline(always)]
            move |tie| {
                let is_quiet = has_loud_bits && !tie.has(Tie::LOUD);
                let value = if is_quiet { bytemuck::Zeroable::zeroed() } else { values.get(tie.other, previous) };
                (lane.weights(slot, tie), value, tie)
            },
        )
    }

    #[inline(always)]
    fn ensure_common(&self) {
        if !P::READS_COMMON_NEIGHBOURS {
            broken_rule("a program that reads common neighbours must declare that it does");
        }
    }

    #[inline]
    fn is_tallied(&self) -> bool {
        P::HUBS == Hubs::Tallied && self.ties.is_none()
    }

    fn tally(&self) -> Option<&Tally> {
        if !self.inputs.rules.program.reads_votes() {
            broken_rule("a program that reads a hub's votes must say so in `reads_votes`");
        }
        self.inputs.tallies.get(self.own.slot, self.inputs.previous)
    }

    #[inline]
    fn scanned_votes(&self) -> impl Iterator<Item = Vote> {
        self.neighbours().map(|(weights, value)| self.inputs.rules.program.vote(weights, value))
    }
}

impl<P: Program> Vertex for Context<'_, P> {
    #[inline]
    fn id(&self) -> VertexId {
        self.own.id()
    }

    #[inline]
    fn is_flagged(&self) -> bool {
        self.own.is_flagged()
    }

    #[inline]
    fn is_cleared(&self) -> bool {
        self.own.is_cleared()
    }

    #[inline]
    fn degree(&self) -> usize {
        self.own.degree()
    }

    #[inline]
    fn out_degree(&self) -> u32 {
        self.own.out_degree()
    }

    #[inline]
    fn in_degree(&self) -> u32 {
        self.own.in_degree()
    }

    #[inline]
    fn activity(&self) -> Activity<'_> {
        self.own.activity()
    }

    #[inline]
    fn activity_digest(&self) -> Option<&ActivityDigest> {
        self.own.activity_digest()
    }
}

impl<P: Program> VertexContext<P::Value> for Context<'_, P> {
    #[inline(always)]
    fn value(&self) -> P::Value {
        self.value
    }

    #[inline(always)]
    fn neighbours(&self) -> impl Iterator<Item = (Weights, P::Value)> {
        self.contacts().map(
            #[inline(always)]
            |(weights, value, _)| (weights, value),
        )
    }

    #[inline(always)]
    fn neighbours_with_ids(&self) -> impl Iterator<Item = (Weights, P::Value, VertexId)> {
        let store = self.inputs.store;
        self.contacts().map(
            #[inline(always)]
            |(weights, value, tie)| (weights, value, store.lane(tie.other).id(tie.other)),
        )
    }

    #[inline(always)]
    fn neighbours_with_common(&self) -> impl Iterator<Item = (Weights, P::Value, u8)> {
        self.ensure_common();
        self.contacts().map(
            #[inline(always)]
            |(weights, value, tie)| (weights, value, tie.common()),
        )
    }

    #[inline(always)]
    fn visit_quiet_neighbours(&self, mut visit: impl FnMut(QuietNeighbours)) {
        self.ensure_common();
        if self.inputs.rules.has_loud_bits() && !self.scanned().is_empty() {
            self.own.lane.visit_eights(
                self.own.slot,
                #[inline(always)]
                |_, eight| visit(QuietNeighbours { made: eight.made, received: eight.received, common: eight.common }),
            );
        }
    }

    #[inline(always)]
    fn other_neighbours(&self) -> impl Iterator<Item = (Weights, P::Value, u8)> {
        self.ensure_common();
        self.scanned();
        if P::HAS_FEW_VALUES {
            Either::Left(self.loud.iter().copied())
        } else {
            Either::Right(self.neighbours_with_common())
        }
    }

    #[inline]
    fn shared_handsets(&self) -> impl Iterator<Item = UserCounts> {
        let Some(handsets) = self.inputs.handsets else {
            broken_rule("a program that reads shared handsets must say so in `reads_shared_handsets`");
        };
        let is_last_round = self.inputs.previous + 1 == self.inputs.rules.rounds;
        handsets
            .others_if(self.shares_handsets, self.id())
            .map(move |others| if is_last_round { others } else { UserCounts { suspects: 0, ..others } })
    }

    fn votes(&self) -> impl Iterator<Item = Vote> {
        if self.is_tallied() {
            Either::Left(self.tally().into_iter().flat_map(Tally::amounts).map(|(key, amount)| Vote { key, amount }))
        } else {
            Either::Right(self.scanned_votes())
        }
    }

    #[inline]
    fn winner(&self) -> Option<Winner> {
        if self.is_tallied() {
            self.tally().and_then(Tally::winner).map(|key| Winner { key, margin: 0 })
        } else {
            plurality(self.scanned_votes())
        }
    }

    #[inline]
    fn vote_total(&self) -> u64 {
        if self.is_tallied() {
            self.tally().map_or(0, Tally::total)
        } else {
            self.scanned_votes().map(|vote| vote.amount).sum()
        }
    }

    #[inline]
    fn totals(&self) -> Totals {
        self.inputs.totals
    }

    #[inline]
    fn set_margin(&self, margin: Margin) {
        // A hub that is not sent its neighbours' values sees no changes that could use up a margin.
        self.margin.set(if self.ties.is_none() { 0 } else { margin });
    }
}
