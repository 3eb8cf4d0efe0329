//! A subscriber's mark, with who set it, when and why.

use serde::{Deserialize, Serialize};
use tidewater_model::{Mark, MarkNote};
use utoipa::ToSchema;

/// The mark of any number, with or without calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Marked {
    /// Whose.
    pub id: u64,
    /// Null if it is neither flagged nor cleared.
    pub mark: Option<MarkDetails>,
}

/// A flag or a clearance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MarkDetails {
    /// `flagged` or `cleared`.
    pub state: String,
    /// The name of the token that set it, if the gateway used tokens.
    pub set_by: Option<String>,
    /// When, in Unix seconds by that gateway's clock. Release 0.1.0 noted none of these three.
    pub set_at: Option<u32>,
    /// The reason that was given, if any.
    pub reason: Option<String>,
}

impl MarkDetails {
    /// A mark as its vertex keeps it.
    pub fn new(mark: Mark, note: Option<MarkNote>) -> Self {
        let state = Mark::state_name(Some(mark)).into();
        match note {
            Some(MarkNote { token, time, reason }) => Self { state, set_by: token, set_at: Some(time), reason },
            None => Self { state, set_by: None, set_at: None, reason: None },
        }
    }
}
