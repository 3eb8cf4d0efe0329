//! Every way of saying no, as `application/problem+json`.

use axum::Json;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use parquet::errors::ParquetError;
use tidewater_api::{Conflict, Problem};
use tidewater_frontend::{OutcomeUnknown, ReadError};
use tidewater_host::{LogError, StoreError};
use tidewater_inquiry::InquiryError;
use tidewater_model::{Position, Superstep, date};
use tidewater_protocol::control::TrialError;
use tidewater_protocol::sources::Void;
use tidewater_query::QueryError;

use crate::stamps::stamp_headers;

/// A request that was not carried out. The detail goes to the client alone, so it may quote what the client sent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Refusal {
    pub status: StatusCode,
    pub detail: String,
    pub row: Option<usize>,
    pub stamp: Option<(Superstep, Position)>,
    pub is_cleared: bool,
    pub conflict: Option<Conflict>,
    /// The seconds after which a 429 may be worth trying again.
    pub retry_after: u16,
}

impl Refusal {
    /// One with this status, and nothing but a detail.
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        Self {
            status,
            detail: detail.to_string(),
            row: None,
            stamp: None,
            is_cleared: false,
            conflict: None,
            retry_after: 1,
        }
    }

    /// The request cannot be understood.
    pub fn malformed(detail: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, detail)
    }

    /// One update breaks the rules.
    pub fn bad_row(row: usize, why: impl std::fmt::Display) -> Self {
        let detail = format!("row {row}: {why}. Nothing of this batch was applied");
        Self { row: Some(row), ..Self::new(StatusCode::UNPROCESSABLE_ENTITY, detail) }
    }

    /// There is too much to do at the moment.
    pub fn busy(why: impl std::fmt::Display) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, format!("{why}; try again shortly"))
    }

    /// Something that the request needs is down.
    pub fn unavailable(why: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, why)
    }

    /// The same failure, of a request that may already have changed something. Any 4xx would deny that.
    pub fn in_doubt(self) -> Self {
        Self::unavailable(format!("{}. Whether this request has taken effect is unknown", self.detail))
    }
}

impl From<LogError> for Refusal {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Trimmed(_) => Self::new(StatusCode::GONE, error),
            LogError::Unavailable(_) | LogError::Untrustworthy(_) => Self::unavailable(error),
        }
    }
}

impl From<OutcomeUnknown> for Refusal {
    fn from(error: OutcomeUnknown) -> Self {
        Self::unavailable(error)
    }
}

impl From<Void> for Refusal {
    fn from(void: Void) -> Self {
        let conflict = |with, detail| Self { conflict: Some(with), ..Self::new(StatusCode::CONFLICT, detail) };
        match void {
            // The next attempt is judged by the new owners, and told why.
            Void::ShutOut | Void::Outdated => Self::unavailable(
                "a source has gone to another writer, or the files have changed, while this write was on its way; try again",
            ),
            Void::MeetsFile { index, name, span } => {
                let (row, [first, last]) = (index.map(|index| index + 1), span.map(date));
                let (calls, remedy) = match row {
                    Some(row) => (format!("row {row}: this call is"), "with imported=skip to leave such calls out"),
                    None => ("this chunk's calls may be".into(), "without such calls"),
                };
                let detail = format!(
                    "{calls} dated within the span of the imported file {name:?}, from {first} to {last}, and would count \
                     twice if the file had it too. Send it again {remedy}, or with imported=count if they are other \
                     calls than the file's. Nothing of it was applied"
                );
                Self { row, ..conflict(Conflict::Imported, detail) }
            }
            Void::MeetsStreams { name, streamed } => {
                let [first, last] = streamed.map(date);
                let detail = format!(
                    "a feed or another writer may have sent calls dated from {first} to {last}, within the span of {name:?}. A \
                     call that both have would count twice. Import only the earlier rows, with --before {first}, or give \
                     --not-streamed if no stream has any of the file's calls"
                );
                conflict(Conflict::Streamed, detail)
            }
        }
    }
}

impl From<ReadError> for Refusal {
    fn from(error: ReadError) -> Self {
        match &error {
            ReadError::UnknownProgram(_) => Self::malformed(format!("{error}; /v1/status lists those that it does")),
            ReadError::NoScore => Self::malformed(format!("{error}; /v1/status lists the programs and their columns")),
            // Not 503, since trying again does not help.
            ReadError::SwitchedOff(off) => {
                let advice = format!("`tidewater program on {}` has it tried again", off.program);
                Self::new(StatusCode::CONFLICT, format!("{error}; {advice}"))
            }
            _ => Self::unavailable(format!("{error}; try again")),
        }
    }
}

impl From<InquiryError> for Refusal {
    fn from(error: InquiryError) -> Self {
        match error {
            InquiryError::Read(error) => error.into(),
            InquiryError::NoScorer(_) | InquiryError::NoColumn { .. } => {
                Self::malformed(format!("{error}; /v1/status lists the programs and their columns"))
            }
            InquiryError::UnknownSubscriber(stamp) | InquiryError::UnknownCommunity(stamp) => {
                Self { stamp: Some((stamp.superstep, stamp.cutoff)), ..Self::new(StatusCode::NOT_FOUND, error) }
            }
            InquiryError::ClearedWithoutCalls(stamp) => {
                let stamp = Some((stamp.superstep, stamp.cutoff));
                Self { stamp, is_cleared: true, ..Self::new(StatusCode::NOT_FOUND, error) }
            }
            InquiryError::TooLarge(_) => Self::new(StatusCode::UNPROCESSABLE_ENTITY, error),
            InquiryError::Scorer(_) => Self::new(StatusCode::INTERNAL_SERVER_ERROR, error),
            InquiryError::Inconsistent(_) => {
                tracing::error!("a pinned superstep contradicts itself: {error}");
                let detail = format!("{error}; please report this, and run `tidewater verify`");
                Self::new(StatusCode::INTERNAL_SERVER_ERROR, detail)
            }
        }
    }
}

impl From<QueryError> for Refusal {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::Invalid(_) => Self::malformed(error),
            QueryError::OverBudget(_)
            | QueryError::TooLarge(_)
            | QueryError::Memory { .. }
            | QueryError::NotKept(_)
            | QueryError::Unwatchable(_) => Self::new(StatusCode::UNPROCESSABLE_ENTITY, error),
            QueryError::Read(error) => error.into(),
        }
    }
}

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Self {
        Self::unavailable(error)
    }
}

impl From<TrialError> for Refusal {
    fn from(error: TrialError) -> Self {
        match error {
            TrialError::NotInStep(_) | TrialError::NotCompared => Self::unavailable(error),
            _ => Self::new(StatusCode::UNPROCESSABLE_ENTITY, error),
        }
    }
}

impl From<ParquetError> for Refusal {
    fn from(error: ParquetError) -> Self {
        Self::unavailable(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let problem = Problem {
            status: self.status.as_u16(),
            title: self.status.canonical_reason().unwrap_or_default().into(),
            detail: self.detail,
            row: self.row,
            superstep: self.stamp.map(|(superstep, _)| superstep),
            cutoff: self.stamp.map(|(_, cutoff)| cutoff),
            cleared: self.is_cleared,
            conflict: self.conflict,
        };
        let stamp = self.stamp.map(|(superstep, cutoff)| stamp_headers(superstep, cutoff));
        let mut response = (self.status, stamp, Json(problem)).into_response();
        let headers = response.headers_mut();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
        match self.status {
            StatusCode::TOO_MANY_REQUESTS => headers.insert(RETRY_AFTER, self.retry_after.into()),
            StatusCode::UNAUTHORIZED => headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")),
            _ => None,
        };
        response
    }
}
