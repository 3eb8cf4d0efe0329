//! The HTTP API: validates writes into the log, and answers reads from completed supersteps.
//!
//! A gateway keeps nothing that matters. A write is acknowledged when the log has it, and a read is answered by
//! workers or from a copy of their scores, so any number of gateways can serve one cluster and any of them can die.
//!
//! Each module imports only from the rows below its own:
//!
//! | Modules | Job |
//! |---|---|
//! | `routes` | One handler for each route, and the role that it needs |
//! | `server` | Accepting connections, the middleware that every request passes, and the fast path of screenings |
//! | `state` | The owners of all state, from which a handler extracts those that it needs |
//! | `reads`, `writes` | Floors, pins and the forms of results; whether a write may be logged, and logging it |
//! | `status` | Metrics and the timeline |
//! | `cluster` | The connection to the cluster |
//!
//! Below them all is [`tidewater_intake`], which has the tokens, the budgets, the parsers and the refusals.

mod cluster;
mod programs;
mod reads;
mod routes;
mod server;
mod state;
mod status;
mod writes;

use std::sync::Arc;

use futures::future::BoxFuture;
use tidewater_frontend::ReadSources;
use tidewater_host::{Host, Store};
use tidewater_intake::{budget, http, limits, parse, refusal, security, stamps, wall_clock};
use tidewater_protocol::error::ControlError;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

pub use crate::cluster::exported_log::ExportedLog;
pub use crate::programs::{KnownPrograms, ResolvePrograms};
use crate::security::Security;
use crate::security::browsers::Hosts;
pub use crate::security::config::GatewayConfig;
pub use crate::security::file_error::FileError;
pub use crate::security::tls::TlsFiles;
pub use crate::security::tokens::{Role, UnknownRole, issue_token};
use crate::state::GatewayState;

/// One way into a cluster.
///
/// ```no_run
/// use tidewater_gateway::{Gateway, GatewayConfig, KnownPrograms};
///
/// # async fn example(host: tidewater_host::Host) -> Result<(), Box<dyn std::error::Error>> {
/// let config = GatewayConfig {
///     tls: None,
///     tokens_file: Some("tokens".into()),
///     token_request_rate: None,
///     screening_bytes: None,
///     audit_file: "audit.log".into(),
///     insecure: false,
///     numbering: "GB".parse()?,
///     imports_in_store_only: None,
///     imports_have_communities: false,
///     undo_for: None,
///     undo_bytes: None,
/// };
/// # let read_sources: tidewater_frontend::ReadSources = |_, _| unimplemented!();
/// let gateway = Gateway::new(host, None, &config, KnownPrograms::default(), read_sources)?;
/// let listener = tokio::net::TcpListener::bind("127.0.0.1:7400").await?;
/// Err(gateway.serve(listener, Box::pin(async {})).await.into())
/// # }
/// ```
pub struct Gateway {
    state: GatewayState,
    tls: Option<TlsAcceptor>,
    insecure: bool,
}

impl Gateway {
    /// Reads the files that `config` names. It does not yet touch the cluster. `past` has the snapshots and cases.
    pub fn new(
        host: Host,
        past: Option<Arc<dyn Store>>,
        config: &GatewayConfig,
        programs: KnownPrograms,
        read_sources: ReadSources,
    ) -> Result<Self, FileError> {
        let tls = config.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
        Ok(Self {
            state: GatewayState::new(host, past, Security::open(config)?, programs, read_sources, config),
            tls,
            insecure: config.insecure,
        })
    }

    /// Serves on the multi-threaded tokio runtime that polls it. Requests get 503 until the cluster is up, and
    /// `admission` has ended, which is how the caller says that the logs are this gateway's to use.
    ///
    /// It returns only if the control log can no longer be followed, and the process should then be restarted.
    pub fn serve(self, listener: TcpListener, admission: BoxFuture<'_, ()>) -> BoxFuture<'_, ControlError> {
        Box::pin(self.serve_once_admitted(listener, admission))
    }

    async fn serve_once_admitted(self, listener: TcpListener, admission: BoxFuture<'_, ()>) -> ControlError {
        let is_local = listener.local_addr().is_ok_and(|address| address.ip().to_canonical().is_loopback());
        let hosts = if self.insecure { Hosts::Any } else { Hosts::Loopback };
        let router = Arc::new(routes::Dispatcher::new(&self.state, hosts, is_local || self.insecure));
        tokio::select! {
            failure = self.state.follow_cluster(admission) => failure,
            never = cluster::arrivals::keep_ticking(self.state.cluster()) => match never {},
            never = self.state.security().run() => match never {},
            never = server::serve(listener, self.tls.clone(), &self.state, router) => match never {},
        }
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.state.security().audit().write_last_counts();
    }
}
