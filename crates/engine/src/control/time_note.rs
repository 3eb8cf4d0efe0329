//! What the cluster last knew of the time, for a gateway that starts with no memory of its own.

use serde::{Deserialize, Serialize};
use tidewater_model::Time;

/// A time that the clocks agreed on, or that an operator has confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeNote {
    pub(crate) revision: u64,
    pub(crate) time: Time,
    /// When some of the workers' machines had booted, by their own clocks, in milliseconds since 1970. A machine that
    /// still says so has neither booted again nor had its clock set, however long ago this was.
    pub(crate) boots: Vec<i64>,
    pub(crate) is_of_one_machine: bool,
}

impl TimeNote {
    /// The revision of a note that is to replace this one.
    pub(crate) fn revision_after(last: Option<&Self>) -> u64 {
        last.map_or(1, |last| last.revision + 1)
    }
}
