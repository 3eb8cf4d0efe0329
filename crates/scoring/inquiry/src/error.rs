//! Why an inquiry has no answer.

use tidewater_frontend::ReadError;
use tidewater_protocol::control::SwitchOff;
use tidewater_protocol::results::Stamp;

/// Why an inquiry has no answer.
#[derive(Debug, thiserror::Error)]
pub enum InquiryError {
    /// The workers did not answer.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The program has no [`Scorer`](crate::Scorer).
    #[error("the program {0} gives no scores to inquire into")]
    NoScorer(String),
    /// The program lacks a column that was asked for, or that its scorer names.
    #[error("the program {program} has no column \"{column}\"")]
    #[allow(missing_docs)]
    NoColumn { program: String, column: String },
    /// This superstep does not have the subscriber.
    #[error("this subscriber has no calls in the graph, and no flag")]
    UnknownSubscriber(Stamp),
    /// The same, but the number is remembered as cleared.
    #[error("this number has no calls in the graph, and an analyst has cleared it")]
    ClearedWithoutCalls(Stamp),
    /// This superstep does not have the community.
    #[error("no community has this label now. Labels change, so ask for a member's: /v1/subscribers/{{id}}/ring")]
    UnknownCommunity(Stamp),
    /// The answer would take too much of the graph. It says what to ask instead.
    #[error("{0}")]
    TooLarge(String),
    /// The scorer panicked. It keeps nothing, so only this inquiry fails, and the program stays on.
    #[error("the scorer of {0}")]
    Scorer(#[from] SwitchOff),
    /// A superstep's results do not follow from its graph. That is a bug, and no answer is better than a wrong one.
    #[error("{0}")]
    Inconsistent(&'static str),
}
