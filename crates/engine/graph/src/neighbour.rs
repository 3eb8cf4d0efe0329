//! What a partition stores about a vertex and each of its neighbours.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use tidewater_model::{Mark, Rank, VertexId, Weights};

use crate::Slot;
use crate::clock::TimedWeight;

/// Who owns a vertex, and whether it is treated as a hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, Serialize, Deserialize)]
#[repr(transparent)]
pub struct Place(u16);

impl Place {
    /// The most workers that a cluster can have.
    pub const WORKERS_MAX: usize = 1 << 15;

    /// A place.
    #[inline]
    pub fn new(owner: Rank, is_hub: bool) -> Self {
        assert!(owner < Self::WORKERS_MAX);
        Self((owner as u16) << 1 | u16::from(is_hub))
    }

    /// The worker that holds the vertex and its edges.
    #[inline]
    pub fn owner(self) -> Rank {
        usize::from(self.0 >> 1)
    }

    /// Whether the vertex has so many neighbours that it is spared their values.
    #[inline]
    pub fn is_hub(self) -> bool {
        self.0 & 1 == 1
    }

    /// As it is stored.
    #[inline]
    pub fn to_bits(self) -> u16 {
        self.0
    }

    /// The inverse of [`Place::to_bits`].
    #[inline]
    pub fn from_bits(bits: u16) -> Self {
        Self(bits)
    }
}

/// A vertex as workers name it to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct VertexRef {
    pub id: VertexId,
    pub place: Place,
}

/// The two directed edges between a vertex and a neighbour. Both ends keep their weights, but only an edge's caller
/// knows when its calls were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgePair {
    /// The calls that the vertex has made.
    pub made: TimedWeight,
    /// The weight of those that it has received.
    pub received: u32,
}

impl EdgePair {
    /// Their weights.
    #[inline]
    pub fn weights(self) -> Weights {
        Weights { made: self.made.weight(), received: self.received }
    }

    /// Whether both edges are gone.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.weights() == Weights::default()
    }
}

/// One neighbour of an owned vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbour {
    /// The neighbour, owned or mirrored.
    pub other: Slot,
    /// The edges between the two.
    pub edges: EdgePair,
}

/// A vertex on its way to another worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigratedVertex {
    /// The vertex, and its new place.
    pub vertex: VertexRef,
    /// Whether it is flagged or cleared.
    pub mark: Option<Mark>,
    /// Its neighbours, where they will be once everything has moved.
    pub neighbours: Vec<(VertexRef, EdgePair)>,
    /// Its counts of common neighbours, in the same order. Zeros at the end are left out.
    pub common: Vec<u8>,
    /// The bytes of its [`Activity`](tidewater_model::Activity).
    pub activity: Vec<u8>,
}
