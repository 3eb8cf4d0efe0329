//! The owners of a gateway's state. A route extracts those that it needs, and sees no others.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::FromRef;
use tidewater_frontend::{DefaultProgram, ReadSources, Reader};
use tidewater_host::{Host, Store};
use tidewater_inquiry::Scorers;
use tidewater_protocol::error::ControlError;
use tidewater_query::Naming;
use tidewater_records::Numbering;
use tokio::time::sleep;

use crate::GatewayConfig;
use crate::cluster::Cluster;
use crate::limits::SCREENING_BYTES;
use crate::programs::{KnownPrograms, ResolvePrograms};
use crate::reads::past::Past;
use crate::reads::pins::Pins;
use crate::security::Security;
use crate::status::metrics::Metrics;
use crate::status::timeline::Timeline;
use crate::writes::Writes;
use crate::writes::indexes::keep_collecting;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);

/// One pointer, because each layer of a route clones those within it, and their states, for every request.
#[derive(Clone)]
pub struct GatewayState(Arc<Owners>);

struct Owners {
    cluster: Arc<Cluster>,
    writes: Arc<Writes>,
    pins: Arc<Pins>,
    past: Arc<Past>,
    security: Arc<Security>,
    resolve_programs: Arc<ResolvePrograms>,
    scorers: Arc<Scorers>,
    metrics: Arc<Metrics>,
    timeline: Arc<Timeline>,
    numbering: Arc<Numbering>,
    naming: Arc<Naming>,
}

macro_rules! extractable {
    ($($field:ident: $owner:ty),*) => {$(
        impl FromRef<GatewayState> for Arc<$owner> {
            fn from_ref(state: &GatewayState) -> Self {
                Arc::clone(&state.0.$field)
            }
        }
    )*};
}

extractable!(cluster: Cluster, naming: Naming, writes: Writes, pins: Pins, past: Past, security: Security);
extractable!(resolve_programs: ResolvePrograms, scorers: Scorers, metrics: Metrics, timeline: Timeline, numbering: Numbering);

impl GatewayState {
    pub fn new(
        host: Host,
        past: Option<Arc<dyn Store>>,
        security: Security,
        KnownPrograms { resolve: resolve_programs, describe, scorers }: KnownPrograms,
        read_sources: ReadSources,
        config: &GatewayConfig,
    ) -> Self {
        let screening_bytes = config.screening_bytes.unwrap_or(SCREENING_BYTES);
        let cluster = Arc::new(Cluster::new(host, DefaultProgram::new(describe), screening_bytes, read_sources));
        let naming = Arc::new(Naming { numbering: config.numbering, programs: cluster.default_program().clone() });
        let metrics = Arc::new(Metrics::new());
        let timeline = Arc::new(Timeline::new(metrics.freshness()));
        Self(Arc::new(Owners {
            writes: Arc::new(Writes::new(cluster.clone(), timeline.clone(), metrics.clone(), config)),
            pins: Arc::new(Pins::new(cluster.clone())),
            past: Arc::new(Past::new(past)),
            security: Arc::new(security),
            scorers: Arc::new(scorers),
            numbering: Arc::new(config.numbering),
            naming,
            resolve_programs,
            cluster,
            metrics,
            timeline,
        }))
    }

    pub fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    pub fn numbering(&self) -> Numbering {
        *self.0.numbering
    }

    pub fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    pub fn security(&self) -> &Arc<Security> {
        &self.0.security
    }

    /// Joins the cluster, and stays with it for as long as the control log can be followed.
    pub async fn follow_cluster(&self, admission: impl Future<Output = ()>) -> ControlError {
        let frontend = match self.0.cluster.connect(admission).await {
            Ok(frontend) => frontend,
            Err(error) => return error,
        };
        let reader = &frontend.reader;
        tokio::select! {
            failure = reader.control().failure() => frontend.writer.explain(failure),
            never = self.0.timeline.follow(&self.0.cluster, &frontend) => match never {},
            never = self.0.security.audit().keep_writing_outcomes(reader) => match never {},
            never = self.0.security.audit().keep_seeking_marks(frontend.writer.log()) => match never {},
            never = keep_collecting(&self.0.cluster) => match never {},
            Err(failure) = frontend.ensure_window_end() => frontend.writer.explain(failure),
            never = self.0.metrics.census.keep_taking(&self.0.cluster, &self.0.scorers, self.numbering()) => match never {},
            never = self.0.writes.keep_counting() => match never {},
            never = self.clean_up(reader) => match never {},
        }
    }

    async fn clean_up(&self, reader: &Reader) -> Infallible {
        loop {
            sleep(CLEANUP_INTERVAL).await;
            self.0.pins.named().release_idle(Instant::now());
            self.0.security.forget_idle_accounts();
            reader.control().read(|state| self.0.metrics.note_checkpoints(state));
        }
    }
}
