//! The state of the cluster.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use tidewater_api::{self as api, ProgramInfo, Stamped, Status, Wanted, WorkerStatus, WrongClock};
use tidewater_engine::{Answer, ControlState, Health, Layout, Member, Summary, Traffic, WorkerReport};
use utoipa::IntoParams;

use crate::cluster::Cluster;
use crate::http::Query;
use crate::refusal::Refusal;
use crate::stamps::stamped;
use crate::timeline::Timeline;

/// How much to say.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Detail {
    /// Add each worker's figures.
    #[serde(default)]
    workers: bool,
}

/// The state of the cluster
#[utoipa::path(get, path = "/v1/status", tag = "Reads", params(Detail, Wanted),
    responses((status = OK, description = "The figures", body = Stamped<Status>)),
)]
pub async fn status(
    State(cluster): State<Arc<Cluster>>,
    Query(detail): Query<Detail>,
    Query(wanted): Query<Wanted>,
) -> Result<Response, Refusal> {
    let Answer { stamp, layout, value: summary } =
        cluster.read(wanted, |reader, wanted| reader.summary(wanted)).await?;
    let (reader, health) = (cluster.reader(wanted.wait()).await?, (cluster.health(), cluster.behind()));
    let mut status = reader.control().read(|state| describe(&summary, &layout, state, health));
    status.replicas = cluster.replicas();
    status.present = reader.agreed_time();
    status.wrong_clocks = reader.wrong_clocks().into_iter().map(describe_clock).collect();
    if detail.workers {
        status.workers = layout.epoch.members.iter().zip(&summary.workers).map(describe_worker).collect();
    }
    Ok(stamped(stamp, status))
}

/// How much of the timeline.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// Only the samples after this time.
    #[serde(default)]
    after_ms: u64,
}

/// What this gateway has seen lately
///
/// Freshness, cut, moves and recoveries over the last ten minutes. It answers during a recovery too.
#[utoipa::path(get, path = "/v1/timeline", tag = "Reads", params(Since),
    responses((status = OK, description = "The timeline", body = api::Timeline)),
)]
pub async fn timeline(State(timeline): State<Arc<Timeline>>, Query(since): Query<Since>) -> Json<api::Timeline> {
    Json(timeline.since(since.after_ms))
}

fn describe(
    summary: &Summary,
    layout: &Layout,
    control: &ControlState,
    (health, behind): (Health, Duration),
) -> Status {
    let programs = layout.schemas.iter().map(|schema| ProgramInfo {
        name: schema.name.clone(),
        rounds: schema.rounds,
        columns: schema.columns.iter().map(|column| column.name.clone()).collect(),
    });
    Status {
        health: crate::health::describe(&health),
        behind_ms: behind.as_millis() as u64,
        vertices: summary.stamp.vertices,
        edges: summary.edges(),
        cut: summary.cut(),
        imbalance: summary.imbalance(),
        moves: summary.moves,
        bytes_sent: summary.bytes_sent.iter().sum(),
        bytes_by_kind: Traffic::ALL.iter().map(|kind| kind.name().into()).zip(summary.bytes_sent).collect(),
        checksum: summary.edge_checksum,
        repeats: summary.sources.repeats,
        sources: summary.sources.count,
        gaps: summary.sources.gaps,
        sources_over_budget: summary.sources.over_budget.len(),
        replica: layout.epoch.replica,
        replicas: Vec::new(),
        epoch: layout.epoch.number,
        worker_count: summary.workers.len(),
        resident_bytes: summary.workers.iter().map(|worker| worker.resident_mebibytes << 20).sum(),
        busy_ms: summary.workers.iter().map(|worker| worker.busy_milliseconds).sum(),
        superstep_ms: summary.duration.as_micros() as f64 / 1000.0,
        placing: summary.is_placing && control.orders.migration_bytes_per_s != Some(0),
        placement_passes: summary.workers.iter().map(|worker| worker.share.signal.passes).min().unwrap_or(0),
        memory_full: summary.is_memory_full,
        checkpoints_failing: summary.are_checkpoints_failing,
        halted: control.halt_in_force().map(|halt| halt.reason.clone()),
        skipped: super::admin::skipped(control),
        left_out: control.left_out().map(|(name, state)| (name.clone(), state.name().into())).collect(),
        sick_at_work: control.sick_at_work().map(|(name, state)| (name.clone(), state.name().into())).collect(),
        orders: super::admin::describe(&control.orders),
        window_s: layout.epoch.settings.window,
        stream_time: summary.stream_time.time,
        stream_time_advanced: summary.stream_time.is_advanced,
        present: None,
        wrong_clocks: Vec::new(),
        programs: programs.collect(),
        workers: Vec::new(),
    }
}

fn describe_clock(clock: tidewater_engine::WrongClock) -> WrongClock {
    WrongClock { node: clock.node, ahead_s: clock.ahead_seconds }
}

fn describe_worker((member, report): (&Member, &WorkerReport)) -> WorkerStatus {
    WorkerStatus {
        name: member.name.clone(),
        machine: member.machine.clone(),
        vertices: report.share.vertices,
        edges: report.share.edges,
        cut_edges: report.share.cut_edges,
        load: report.share.load,
        mirrors: report.share.mirrors,
        resident_bytes: report.resident_mebibytes << 20,
        busy_ms: report.busy_milliseconds,
    }
}
