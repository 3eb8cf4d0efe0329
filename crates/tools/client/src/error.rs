//! Why a request failed.

use tidewater_api::{Conflict, Problem};
use tidewater_model::ClusterId;

/// Why a request failed. For one that was retried, this is why the last attempt did.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The URLs or the credentials cannot be used.
    #[error("{0}")]
    Setup(String),
    /// No complete answer came. A write may have been carried out all the same, and is safe to send again.
    #[error("no answer from {url}: {reason}")]
    #[allow(missing_docs)]
    Unreachable { url: String, reason: String },
    /// The gateway said no.
    #[error("{} ({} {})", .0.detail, .0.status, .0.title)]
    Refused(Box<Problem>),
    /// The gateway is of another cluster than this client has met before, so nothing was done. To go on with the one
    /// that was found, take [`Client::anew`](crate::Client::anew).
    #[error(
        "this is cluster {found}, and not {expected}: either the URL is another cluster's, or the cluster has been \
         restored from a backup and may lack later updates"
    )]
    #[allow(missing_docs)]
    OtherCluster { expected: ClusterId, found: ClusterId },
    /// The cluster's window ends at the present, and it cannot tell when that is.
    #[error(
        "the machines' clocks do not agree, with each other or with the last time that the cluster knew, so it cannot \
         tell where its window ends. If they are right, as after a long stop, run `tidewater advance now`"
    )]
    ClocksInDoubt,
    /// The answer is not one that a gateway would give.
    #[error("unexpected answer: {0}")]
    Unexpected(String),
}

impl Error {
    /// Whether the same request might succeed later.
    pub fn is_temporary(&self) -> bool {
        match self {
            Self::Unreachable { .. } | Self::ClocksInDoubt => true,
            // 502 and 504 come from a proxy in front of a gateway.
            Self::Refused(problem) => matches!(problem.status, 408 | 429 | 502..=504),
            Self::Setup(_) | Self::OtherCluster { .. } | Self::Unexpected(_) => false,
        }
    }

    /// Whether a write has had no effect, because a new call is dated within the span of an imported file.
    pub fn meets_a_file(&self) -> bool {
        matches!(self, Self::Refused(problem) if problem.conflict == Some(Conflict::Imported))
    }

    /// Whether a file was refused, because streams have sent calls within its span.
    pub fn meets_streams(&self) -> bool {
        matches!(self, Self::Refused(problem) if problem.conflict == Some(Conflict::Streamed))
    }

    /// Names only the gateway and the root cause: a path may hold a subscriber's number.
    pub(crate) fn unreachable(gateway: &str, error: &reqwest::Error) -> Self {
        let causes = std::iter::successors(std::error::Error::source(error), |cause| cause.source());
        let reason = causes.last().map_or_else(|| "the connection failed".into(), ToString::to_string);
        Self::Unreachable { url: gateway.into(), reason }
    }
}
