//! A cluster in trouble may be silent, or say 503, or say 429 and when to come back. It may say nothing else.

use crate::history::{Attempt, Failure};

pub fn check_write(attempt: &Attempt) -> Result<(), String> {
    match (&attempt.position, attempt.spoiled) {
        (Ok(position), true) => Err(format!("a batch with a bad row got position {position}")),
        (Ok(_), false) | (Err(Failure::Refused { status: 400 | 422, .. }), true) => Ok(()),
        (Err(failure), _) => check(failure).map_err(|what| format!("a write to gateway {} {what}", attempt.gateway)),
    }
}

pub fn check(failure: &Failure) -> Result<(), String> {
    match failure {
        Failure::Unreachable
        | Failure::Silence(_)
        | Failure::Refused { status: 503, .. }
        | Failure::Refused { status: 429, retry_after: true, .. } => Ok(()),
        Failure::Refused { .. } | Failure::Garbled(_) => Err(format!("got {failure:?}")),
    }
}
