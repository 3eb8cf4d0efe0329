//! The edge pairs of owned vertices as the sides of triangles, before a superstep's updates and after them.

use serde::{Deserialize, Serialize};
use tidewater_graph::Slot;
use tidewater_model::Weights;

use crate::rounds::view::SlotView;
use crate::rounds::visible::net_changes;

/// How many directed edges joined two vertices before this superstep, and how many do now: 0, 1 or 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Side {
    pub before: u8,
    pub after: u8,
}

impl Side {
    #[inline]
    pub(super) fn has_changed(self) -> bool {
        self.before != self.after
    }
}

/// The sides that a superstep has changed. The others are read from the partition.
#[derive(Default)]
pub(super) struct Sides {
    /// In order. Empty in a full run, where every side is new.
    changed: Vec<(Slot, Slot, Side)>,
    is_full_run: bool,
}

impl Sides {
    pub(super) fn of(partition: &impl SlotView) -> Self {
        let pairs = net_changes(partition, |before, after| before.edges() != after.edges()).into_iter();
        let side = |before: Weights, after: Weights| Side { before: before.edges() as u8, after: after.edges() as u8 };
        let changed = pairs.map(|pair| (pair.slot, pair.other, side(pair.before, pair.after))).collect();
        Self { changed, is_full_run: partition.is_everything() }
    }

    /// How many ends of changed sides are owned here, unless this is a full run.
    pub(super) fn changed_ends(&self) -> usize {
        self.changed.len()
    }

    /// The vertices that have a changed side, in order.
    pub(super) fn vertices(&self, partition: &impl SlotView) -> Vec<Slot> {
        if self.is_full_run {
            return partition.owned().collect();
        }
        self.changed.chunk_by(|a, b| a.0 == b.0).map(|sides| sides[0].0).collect()
    }

    /// The sides of one owned vertex.
    pub(super) fn at<'a, G>(&'a self, slot: Slot, partition: &'a G) -> VertexSides<'a, G> {
        let rest = &self.changed[self.changed.partition_point(|side| side.0 < slot)..];
        let changed = &rest[..rest.partition_point(|side| side.0 == slot)];
        VertexSides { slot, changed, is_full_run: self.is_full_run, partition }
    }
}

/// One owned vertex's sides.
pub(super) struct VertexSides<'a, G> {
    slot: Slot,
    changed: &'a [(Slot, Slot, Side)],
    is_full_run: bool,
    partition: &'a G,
}

impl<G> Clone for VertexSides<'_, G> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<G> Copy for VertexSides<'_, G> {}

impl<G: SlotView> VertexSides<'_, G> {
    /// About how many there are. It costs nothing to find, even at a hub.
    pub(super) fn size(self) -> u64 {
        (self.partition.degree(self.slot) + self.changed.len()) as u64
    }

    /// The side that leads to any vertex.
    #[inline]
    pub(super) fn to(self, other: Slot) -> Side {
        self.listed(other).unwrap_or_else(|| self.unlisted(self.partition.weights(self.slot, other)))
    }

    /// Every vertex that was or is a neighbour.
    pub(super) fn all(self) -> impl Iterator<Item = (Slot, Side)> {
        let unlisted = self.partition.neighbours(self.slot).filter(move |&(other, _)| self.listed(other).is_none());
        let listed = self.changed.iter().map(|&(_, other, side)| (other, side));
        unlisted.map(move |(other, weights)| (other, self.unlisted(weights))).chain(listed)
    }

    /// The far ends of those that have changed.
    pub(super) fn changed(self) -> impl Iterator<Item = Slot> {
        let all = self.is_full_run.then(|| self.partition.neighbours(self.slot)).into_iter().flatten();
        all.map(|(other, _)| other).chain(self.changed.iter().map(|side| side.1))
    }

    #[inline]
    fn listed(self, other: Slot) -> Option<Side> {
        self.changed.binary_search_by_key(&other, |side| side.1).ok().map(|position| self.changed[position].2)
    }

    #[inline]
    fn unlisted(self, weights: Weights) -> Side {
        let after = weights.edges() as u8;
        Side { before: if self.is_full_run { 0 } else { after }, after }
    }
}
