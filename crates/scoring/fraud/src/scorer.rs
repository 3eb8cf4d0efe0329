//! What analysts can ask about the score.

use async_trait::async_trait;
use tidewater_inquiry::{Inquiry, InquiryError, Json, ScoreSchema, Scorer};
use tidewater_model::VertexId;
use tidewater_programs::Row;

use crate::rows::RingRow;
use crate::scoring::{HUB_DEGREE, SCORE_MAX};
use crate::{Fraud, explanation};

#[async_trait]
impl Scorer for Fraud {
    fn schema(&self) -> ScoreSchema {
        ScoreSchema {
            program: Self::NAME,
            community: "community",
            score: "score",
            score_max: SCORE_MAX,
            mark: "flagged",
            plain_columns: 3,
            plain_ring_columns: 4,
            member_degree_max: HUB_DEGREE,
        }
    }

    fn describe_ring(&self, summary: &Row) -> Json {
        Box::new(RingRow::from_row(*summary).parts())
    }

    async fn explain(&self, inquiry: &Inquiry, id: VertexId, limit: usize) -> Result<Json, InquiryError> {
        Ok(Box::new(explanation::explain(inquiry, id, limit).await?))
    }
}
