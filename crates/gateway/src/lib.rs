//! The HTTP API: validates writes into the log, and answers reads from completed supersteps.
//!
//! A gateway keeps nothing that matters. A write is acknowledged when the log has it, and a read is answered by
//! workers, so any number of gateways can serve one cluster and any of them can die.

mod anchored;
mod arrivals;
mod background;
mod budget;
mod cluster;
mod comparison;
mod connections;
mod entries;
mod exported_log;
mod floors;
mod front;
mod greeting;
mod health;
mod http;
mod identity;
mod indexes;
mod limits;
mod metrics;
mod numbers;
mod parameters;
mod parse;
mod pins;
mod refusal;
mod replicas;
mod routes;
mod security;
mod server;
mod stamps;
mod state;
mod streaming;
mod table;
mod timeline;
mod view;
mod watch;
mod writes;

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tidewater_compute::Catalog;
use tidewater_host::Host;
use tidewater_inquiry::Scorers;
use tidewater_model::Time;
use tidewater_protocol::error::ControlError;
use tidewater_records::Numbering;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

pub use crate::exported_log::ExportedLog;
use crate::security::Security;
use crate::security::browsers::Hosts;
pub use crate::security::tls::TlsFiles;
pub use crate::security::tokens::{Role, UnknownRole, issue_token};
use crate::state::GatewayState;

/// How a gateway protects the data behind it.
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// Serve HTTPS with this certificate.
    pub tls: Option<TlsFiles>,
    /// Require the tokens that [`issue_token`] put in this file. Without it, anyone who can connect may do anything.
    pub tokens_file: Option<PathBuf>,
    /// The requests that one token may make in a second, if not the default.
    pub token_request_rate: Option<NonZero<u32>>,
    /// Where reads, flags and acts of administration are recorded.
    pub audit_file: PathBuf,
    /// Answer to any host name without tokens, and serve metrics to anyone beyond loopback.
    pub insecure: bool,
    /// How the numbers that people search for are read.
    pub numbering: Numbering,
}

/// A file that the configuration names, and that cannot be used.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot use {}: {why}", path.display())]
pub struct FileError {
    path: PathBuf,
    why: String,
}

impl FileError {
    fn new(path: &Path, why: impl ToString) -> Self {
        Self { path: path.into(), why: why.to_string() }
    }
}

/// One way into a cluster.
///
/// ```no_run
/// use tidewater_gateway::{Gateway, GatewayConfig};
/// use tidewater_inquiry::Scorers;
///
/// # async fn example(host: tidewater_host::Host) -> Result<(), Box<dyn std::error::Error>> {
/// let config = GatewayConfig {
///     tls: None,
///     tokens_file: Some("tokens".into()),
///     token_request_rate: None,
///     audit_file: "audit.log".into(),
///     insecure: false,
///     numbering: "GB".parse()?,
/// };
/// let gateway = Gateway::new(host, &config, Default::default(), Scorers::default())?;
/// let listener = tokio::net::TcpListener::bind("127.0.0.1:7400").await?;
/// Err(gateway.serve(listener, async {}).await.into())
/// # }
/// ```
pub struct Gateway {
    state: GatewayState,
    tls: Option<TlsAcceptor>,
    insecure: bool,
}

impl Gateway {
    /// Reads the files that `config` names. It does not yet touch the cluster.
    pub fn new(host: Host, config: &GatewayConfig, catalog: Catalog, scorers: Scorers) -> Result<Self, FileError> {
        let tls = config.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
        Ok(Self {
            state: GatewayState::new(host, Security::open(config)?, catalog, scorers, config.numbering),
            tls,
            insecure: config.insecure,
        })
    }

    /// Serves on the multi-threaded tokio runtime that polls it. Requests get 503 until the cluster is up, and
    /// `admission` has ended, which is how the caller says that the logs are this gateway's to use.
    ///
    /// It returns only if the control log can no longer be followed, and the process should then be restarted.
    pub async fn serve(self, listener: TcpListener, admission: impl Future<Output = ()>) -> ControlError {
        let is_local = listener.local_addr().is_ok_and(|address| address.ip().to_canonical().is_loopback());
        let hosts = if self.insecure { Hosts::Any } else { Hosts::Loopback };
        let router = routes::router(&self.state, hosts, is_local || self.insecure);
        tokio::select! {
            failure = self.state.follow_cluster(admission) => failure,
            never = self.state.security().run() => match never {},
            never = server::serve(listener, self.tls.clone(), self.state.security(), router) => match never {},
        }
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.state.security().audit().write_last_counts();
    }
}

fn unix_time() -> Time {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    since_1970.as_secs().try_into().unwrap_or(Time::MAX)
}
