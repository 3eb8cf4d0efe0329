//! The rows that the program publishes. Only this module knows the order of their columns.

use serde::Serialize;
use tidewater_model::VertexId;
use tidewater_programs::{Column, Meaning, Row, row};

use crate::Model;

/// What is published for a subscriber.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct SubscriberRow {
    pub community: VertexId,
    pub score: u64,
    pub flagged: bool,
    pub cleared: bool,
    /// The level with which it went into the last round. With it, that round can be worked out again, to explain a score.
    pub level: u64,
    /// False for a hub under a model that does not score hubs. Only such a model has the column.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub scored: bool,
}

impl SubscriberRow {
    pub fn columns(model: &Model) -> Vec<Column> {
        let mut columns = vec![
            Column::new("community", Meaning::Id, 8),
            Column::new("score", Meaning::Number, 2),
            Column::new("flagged", Meaning::Boolean, 1),
            Column::new("cleared", Meaning::Boolean, 1),
            Column::new("level", Meaning::Number, 1),
        ];
        columns.extend((!model.scores_hubs()).then(|| Column::new("unscored", Meaning::Unscored, 1)));
        columns
    }

    #[inline]
    pub fn to_row(self) -> Row {
        row([self.community, self.score, self.flagged.into(), self.cleared.into(), self.level, (!self.scored).into()])
    }

    pub fn from_row([community, score, flagged, cleared, level, unscored]: Row) -> Self {
        Self { community, score, flagged: flagged == 1, cleared: cleared == 1, level, scored: unscored == 0 }
    }
}

/// What is published for the suspects that share a label.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct RingRow {
    #[serde(skip)]
    pub label: VertexId,
    pub score: u64,
    pub size: u64,
    pub flagged: u64,
}

impl RingRow {
    pub fn columns() -> Vec<Column> {
        let counts = ["score", "size", "flagged"].map(|name| Column::new(name, Meaning::Number, 8));
        [Column::new("label", Meaning::Id, 8)].into_iter().chain(counts).collect()
    }

    #[inline]
    pub fn to_row(self) -> Row {
        row([self.label, self.score, self.size, self.flagged])
    }

    #[inline]
    pub fn from_row([label, score, size, flagged, ..]: Row) -> Self {
        Self { label, score, size, flagged }
    }
}
