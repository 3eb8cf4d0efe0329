//! A gateway's configuration.

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use tidewater_records::Numbering;

use super::tls::TlsFiles;

/// How a gateway protects the data behind it.
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// Serve HTTPS with this certificate.
    pub tls: Option<TlsFiles>,
    /// Require the tokens that [`issue_token`](super::tokens::issue_token) put in this file. Without it, anyone who can connect may do anything.
    pub tokens_file: Option<PathBuf>,
    /// The requests that one token may make in a second, if not the default.
    pub token_request_rate: Option<NonZero<u32>>,
    /// The memory in which it keeps scores for screenings, if not the default.
    pub screening_bytes: Option<u64>,
    /// Where reads, flags and acts of administration are recorded.
    pub audit_file: PathBuf,
    /// Answer to any host name without tokens, and serve metrics to anyone beyond loopback.
    pub insecure: bool,
    /// How the numbers that people search for are read.
    pub numbering: Numbering,
    /// Whether bulk imports stay in the store alone, where the log is trimmed. If this is not given, large ones do.
    pub imports_in_store_only: Option<bool>,
    /// Charge a first import as a graph that divides well. Up to three times as much is then placed as a whole, which saves
    /// a very large one hours. It is off because any other graph would be acknowledged and not fit. Turn it on for real
    /// calls that fill over a third of the workers. See `journal/full-size-import.md`.
    pub imports_have_communities: bool,
    /// For how long an imported file can be undone, if not the default.
    pub undo_for: Option<Duration>,
    /// How much of the store that may take, if not the default. With 0 nothing is kept.
    pub undo_bytes: Option<u64>,
}
