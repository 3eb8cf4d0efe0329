//! Why a connection ended, and who is told.

use std::fmt::Display;
use std::io;
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_model::format::FormatError;

use crate::limits::WARNING_INTERVAL;

/// Why a connection ended, or never began.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the connection was closed")]
    Closed,
    #[error("{0} took too long")]
    Slow(&'static str),
    #[error("a frame of {length} bytes is over the limit of {limit}")]
    Oversized { length: usize, limit: usize },
    #[error("the peer is too far behind in reading")]
    Backlog,
    #[error("a newer connection has taken this one's place")]
    Superseded,
    #[cfg(target_os = "linux")]
    #[error("the memory that it shares with its peer is damaged")]
    DamagedRing,
    #[error("TLS failed: {0}; every node needs a certificate from the same authority")]
    Tls(io::Error),
    #[error("the other end is not a Tidewater node, or only one end uses TLS")]
    Foreign,
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("a node of cluster `{dialler}` dialled a node of cluster `{listener}`")]
    WrongCluster { dialler: String, listener: String },
    #[error("refused: {0}")]
    Refused(String),
}

impl Failure {
    /// Peers come and go all the time. Only what a person has to mend is worth a warning.
    fn needs_an_operator(&self) -> bool {
        !matches!(self, Self::Io(_) | Self::Closed | Self::Slow(_) | Self::Superseded)
    }
}

/// Logs failures. A misconfigured peer dials many times a second, so warnings are spaced out.
#[derive(Default)]
pub struct Reporter {
    last_warning: Mutex<Option<Instant>>,
}

impl Reporter {
    pub fn report(&self, peer: impl Display, failure: &Failure) {
        let mut last_warning = self.last_warning.lock();
        if failure.needs_an_operator() && last_warning.is_none_or(|last| last.elapsed() >= WARNING_INTERVAL) {
            *last_warning = Some(Instant::now());
            tracing::warn!(%peer, "dropped a connection: {failure}");
        } else {
            tracing::debug!(%peer, "lost a connection: {failure}");
        }
    }
}
