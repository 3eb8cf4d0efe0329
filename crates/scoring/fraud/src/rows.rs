//! The rows that the program publishes. Only this module knows the order of their columns.

use tidewater_api::{Profile, RingParts};
use tidewater_model::VertexId;
use tidewater_programs::{Column, Meaning, Row, row};

use crate::scoring::{cohesion, evidence};

/// What is published for a subscriber.
#[derive(Clone, Copy)]
pub struct SubscriberRow {
    pub community: VertexId,
    pub risk: u64,
    pub score: u64,
    pub flagged: bool,
}

impl SubscriberRow {
    pub fn columns() -> Vec<Column> {
        vec![
            Column::new("community", Meaning::Id, 8),
            Column::new("risk", Meaning::Number, 2),
            Column::new("score", Meaning::Number, 2),
            Column::new("flagged", Meaning::Boolean, 1),
        ]
    }

    #[inline]
    pub fn to_row(self) -> Row {
        row([self.community, self.risk, self.score, self.flagged.into()])
    }

    pub fn from_row([community, risk, score, flagged, ..]: Row) -> Self {
        Self { community, risk, score, flagged: flagged == 1 }
    }

    pub fn profile(self, id: VertexId) -> Profile {
        let Self { community, risk, score, flagged } = self;
        Profile { id, community, risk, score, flagged, cleared: false, scored: true }
    }
}

/// What is published for a community.
#[derive(Clone, Copy)]
pub struct RingRow {
    pub label: VertexId,
    pub score: u64,
    pub size: u64,
    pub flagged: u64,
    pub inside: u64,
    pub total: u64,
}

impl RingRow {
    pub fn columns() -> Vec<Column> {
        let counts = ["score", "size", "flagged", "inside", "total"].map(|name| Column::new(name, Meaning::Number, 8));
        [Column::new("label", Meaning::Id, 8)].into_iter().chain(counts).collect()
    }

    #[inline]
    pub fn to_row(self) -> Row {
        row([self.label, self.score, self.size, self.flagged, self.inside, self.total])
    }

    #[inline]
    pub fn from_row([label, score, size, flagged, inside, total, ..]: Row) -> Self {
        Self { label, score, size, flagged, inside, total }
    }

    pub fn parts(self) -> RingParts {
        let Self { score, size, flagged, inside, total, .. } = self;
        let (evidence, cohesion) = (evidence(flagged, size), cohesion(inside, total));
        RingParts { score, evidence, cohesion, size, flagged, inside, total }
    }
}
