//! What monitors scrape. None of it names a subscriber.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tidewater_api::{LogStatus, ReplicaStatus, VoterState, VoterStatus};
use tidewater_frontend::{Answer, Reader};
use tidewater_protocol::control::{Cause, ControlState, WorkerStatus};
use tidewater_protocol::results::{Summary, Traffic};

use crate::cluster::Cluster;
use crate::cluster::health;
use crate::refusal::Refusal;
use crate::security::Security;
use crate::status::metrics::Metrics;
use crate::writes::Writes;

/// Metrics for Prometheus
///
/// A gateway that listens beyond loopback wants a token, for which the role `monitor` is enough.
#[utoipa::path(get, path = "/metrics", tag = "Operations", security((), ("token" = [])),
    responses((status = OK, description = "OpenMetrics text", body = String)),
)]
pub async fn metrics(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    State(security): State<Arc<Security>>,
    State(metrics): State<Arc<Metrics>>,
) -> Result<impl IntoResponse, Refusal> {
    let text = render(&cluster, &writes, &security, &metrics).map_err(Refusal::unavailable)?;
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

fn render(cluster: &Cluster, writes: &Writes, security: &Security, metrics: &Metrics) -> Result<String, fmt::Error> {
    let mut registry = Registry::with_prefix("tidewater");
    let (age, updates) = writes.lag();
    let behind = cluster.behind().as_secs_f64();
    let mut gauge = |name, help, value: f64| registry.register(name, help, ConstGauge::new(value));
    gauge("gateway_lag_seconds", "The age of the oldest acknowledged update that no superstep has", age.as_secs_f64());
    gauge("gateway_lag_updates", "Acknowledged updates that no superstep has", updates as f64);
    let last_backup = cluster.connected().and_then(|reader| reader.control().read(|state| state.last_backup()));
    let backup_time = last_backup.map_or(0, |backup| backup.time);
    gauge("last_backup_timestamp_seconds", "When the last backup was finished, or 0 if none was", backup_time.into());
    let (checkpoint_cutoff, checkpoint_age) = metrics.checkpoint();
    gauge("checkpoint_cutoff", "The last position of the log that a checkpoint holds", checkpoint_cutoff as f64);
    gauge("checkpoint_age_seconds", "How long updates have waited for a checkpoint", checkpoint_age.as_secs_f64());
    gauge(
        "gateway_tokens_faulty",
        "1 while the file of tokens has a bad line or cannot be read",
        security.token_fault().is_some().into(),
    );
    gauge("gateway_audit_failing", "1 while the audit log cannot be written", security.audit().is_failing().into());
    let screening = cluster.screening_figures();
    gauge("gateway_screening_bytes", "The memory that its copy of the scores takes", screening.bytes as f64);
    gauge(
        "gateway_screening_ratio",
        "The share of numbers that it screens without asking a worker",
        screening.coverage,
    );
    gauge("behind_seconds", "How long the oldest update that no superstep has is known to have waited", behind);
    gauge("memory_full", "1 while inserts are refused for lack of memory", cluster.is_memory_full().into());
    let exposed = cluster.zone_losses().iter().filter(|loss| !loss.harms.is_empty()).count();
    gauge("critical_zones", "Zones whose loss would stop writes or results", exposed as f64);
    gauge("epoch", "Counts recoveries, as they begin", cluster.claimed_epoch() as f64);
    if let Some(reader) = cluster.connected() {
        gauge("clocks_agree", "1 while enough nodes' clocks agree on the time", reader.agreed_time().is_some().into());
        let is_held = reader.control().read(|state| state.ways_back().next().is_some());
        gauge(
            "stream_time_leapt",
            "1 while the graph from before an earlier release's time jump is kept",
            is_held.into(),
        );
        let differences = reader.control().read(|state| state.refused_epochs().len());
        gauge("result_differences", "Epochs whose results have differed from another replica's", differences as f64);
        gauge("wrong_clocks", "Nodes whose clocks differ from the agreed time", reader.wrong_clocks().len() as f64);
    }
    let (present, states) = (health::state(&cluster.health()), Family::<[(&str, &str); 1], Gauge>::default());
    for state in tidewater_api::State::ALL {
        states.get_or_create(&[("state", state.name())]).set((state == present).into());
    }
    registry.register("state", "1 for the state that this gateway sees, and 0 for the others", states);
    describe_replicas(&mut registry, &cluster.replicas());
    describe_log(&mut registry, cluster.log_status());
    if let Some(latest) = cluster.connected().and_then(Reader::steady) {
        describe_cluster(&mut registry, &latest);
        let failing = f64::from(latest.value.are_checkpoints_failing || cluster.are_checkpoints_failing());
        registry.register("checkpoints_failing", "1 while the store refuses checkpoints", ConstGauge::new(failing));
    }
    if let Some(reader) = cluster.connected() {
        reader.control().read(|state| describe_workers(&mut registry, state));
        reader.control().read(|state| describe_programs(&mut registry, state));
    }
    metrics.census.describe(&mut registry);
    let mut text = String::new();
    encode_registry(&mut text, &registry)?;
    metrics.conclude(text)
}

fn describe_cluster(registry: &mut Registry, Answer { stamp, layout, value: summary }: &Answer<Arc<Summary>>) {
    let mebibytes = || summary.workers.iter().map(|worker| worker.resident_mebibytes);
    let largest = mebibytes().max().unwrap_or(0);
    for (name, help, value) in [
        ("superstep", "The newest completed superstep", stamp.superstep as f64),
        ("cutoff", "The cutoff of the newest completed superstep", stamp.cutoff as f64),
        ("superstep_seconds", "How long the newest completed superstep took", summary.duration.as_secs_f64()),
        ("workers", "Workers that share the graph", summary.workers.len() as f64),
        ("draining_workers", "Workers that are giving up their shares", layout.epoch.term.draining.len() as f64),
        ("vertices", "Vertices in the graph", stamp.vertices as f64),
        ("edges", "Directed edges in the graph", summary.edges() as f64),
        ("sources", "The sources that there have been", summary.sources.count as f64),
        ("source_gaps", "The gaps in all sources' ids", summary.sources.gaps as f64),
        ("sources_over_budget", "Sources that may open no more gaps", summary.sources.over_budget.len() as f64),
        ("cut_ratio", "The share of edges whose ends are on different workers", summary.cut()),
        ("imbalance_ratio", "The heaviest worker's load over the mean", summary.imbalance()),
        ("resident_bytes", "The memory of all workers", (mebibytes().sum::<u64>() << 20) as f64),
        ("worker_resident_bytes_max", "The memory of the largest worker", (largest << 20) as f64),
        ("stream_time_seconds", "The time from which the window is counted", summary.stream_time.time.into()),
        ("stream_time_advanced", "1 if full memory has moved stream time on", summary.stream_time.is_advanced.into()),
        (
            "waiting_calls",
            "Calls that an earlier release left too far ahead of stream time to count",
            summary.stream_time.waiting.map_or(0, |it| it.calls) as f64,
        ),
        (
            "protected_workers",
            "Workers whose loss could be repaired without a recovery",
            summary.protected_workers as f64,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register("moves", "Vertices moved in this epoch", ConstCounter::new(summary.moves));
    registry.register("repeats", "Updates skipped as seen", ConstCounter::new(summary.sources.repeats));
    let sent = Family::<[(&str, &str); 1], Counter>::default();
    for (kind, bytes) in Traffic::ALL.iter().zip(summary.bytes_sent) {
        sent.get_or_create(&[("kind", kind.name())]).inc_by(bytes);
    }
    registry.register("sent_bytes", "What workers have sent to workers in this epoch", sent);
}

fn describe_replicas(registry: &mut Registry, replicas: &[ReplicaStatus]) {
    let mut gauge = |name, help, figure: fn(&ReplicaStatus) -> f64| {
        let family = Family::<[(&str, usize); 1], Gauge<f64, AtomicU64>>::default();
        replicas.iter().for_each(|status| _ = family.get_or_create(&[("replica", status.replica)]).set(figure(status)));
        registry.register(name, help, family);
    };
    gauge("replica_in_step", "1 for each replica that keeps up with the log", |it| it.in_step.into());
    gauge("replica_shadow", "1 for a replica on trial, which nobody is answered from", |it| it.shadow.into());
    gauge("replica_disputed", "1 for each replica whose results have differed from another's", |it| it.disputed.into());
    gauge("replica_cutoff", "The cutoff of each replica's newest completed superstep", |it| it.cutoff as f64);
    gauge("replica_epoch", "Each replica's newest epoch", |it| it.epoch as f64);
    gauge("replica_workers", "How many workers each replica has", |it| it.worker_count as f64);
    gauge("replica_resident_bytes", "The memory of each replica's workers", |it| it.resident_bytes as f64);
    gauge("replica_cut_ratio", "The share of edges whose ends are on different workers", |it| it.cut);
    let supersteps = Family::<[(&str, usize); 1], Counter>::default();
    replicas.iter().for_each(|it| _ = supersteps.get_or_create(&[("replica", it.replica)]).inc_by(it.supersteps));
    registry.register("replica_supersteps", "The supersteps that each replica has begun", supersteps);
}

fn describe_log(registry: &mut Registry, log: Option<LogStatus>) {
    let mut count = |name, help, count: usize| registry.register(name, help, ConstGauge::new(count as f64));
    let (voters, at_work) = log.as_ref().map_or((0, 0), |log| (log.voters.len(), log.voters_at_work));
    count("log_voters", "The coordinators that keep a copy of a replicated log", voters);
    count("log_voters_at_work", "Coordinators whose copy of the log takes new records", at_work);
    let Some(log) = log else { return };
    count("log_copies", "On how many disks a write is before it is acknowledged", log.copies);
    let mut gauge = |name, help, figure: fn(&VoterStatus) -> i64| {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        log.voters.iter().for_each(|it| _ = family.get_or_create(&[("voter", label(&it.address))]).set(figure(it)));
        registry.register(name, help, family);
    };
    gauge("log_voter_at_work", "1 for each voter that takes new records", |it| (it.state == VoterState::AtWork).into());
    gauge("log_voter_leads", "How many of the two logs each voter leads", |it| it.leads.len() as i64);
    gauge("log_voter_behind", "The records that each voter lacks", |it| it.behind as i64);
}

/// A panic's message may name a subscriber, so only the status has that.
fn describe_programs(registry: &mut Registry, state: &ControlState) {
    let family = Family::<[(&str, String); 2], Gauge>::default();
    for program in &state.served().programs {
        let present = state.why_off(program).map(|off| off.cause);
        for cause in Cause::ALL {
            let labels = [("program", label(&program.name)), ("cause", cause.name().into())];
            family.get_or_create(&labels).set((present == Some(cause)).into());
        }
    }
    registry.register("program_off", "1 for each program that is switched off, under its cause", family);
}

/// The encoder escapes nothing, and a worker or a program may have any name.
fn label(name: &str) -> String {
    name.replace(['"', '\\', '\n'], "_")
}

fn describe_workers(registry: &mut Registry, state: &ControlState) {
    let repairs = state.repairs();
    registry.register("repairs", "Losses of workers that were repaired in place", ConstCounter::new(repairs.completed));
    registry.register(
        "repair_fallbacks",
        "Losses of workers that took a recovery instead",
        ConstCounter::new(repairs.fallbacks),
    );
    let sick = state.worker_statuses().values().filter(|worker| matches!(worker, WorkerStatus::Sick(_))).count();
    registry.register("workers_sick", "Workers that are sick, left out or not", ConstGauge::new(sick as f64));
    for (name, help, workers) in [
        ("worker_left_out", "1 for each worker that is not at work", Vec::from_iter(state.left_out())),
        ("worker_sick_at_work", "1 for each sick worker that is needed", Vec::from_iter(state.sick_at_work())),
    ] {
        let family = Family::<[(&str, String); 2], Gauge>::default();
        for (worker, why) in workers {
            family.get_or_create(&[("worker", label(worker)), ("reason", why.name().into())]).set(1);
        }
        registry.register(name, help, family);
    }
}
