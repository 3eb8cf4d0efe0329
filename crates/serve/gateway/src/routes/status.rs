//! The state of the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use axum::{Extension, Json};
use serde::Deserialize;
use tidewater_api as api;
use tidewater_api::{ProgramInfo, RosterEntry, Stamped, Status, Wanted, WorkerStatus, WrongClock};
use tidewater_frontend::{Answer, Dates, Health};
use tidewater_inquiry::Scorers;
use tidewater_model::{Bounds, Rank};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::results::{Layout, Summary, Traffic, WorkerReport};
use tidewater_records::Numbering;
use utoipa::IntoParams;

use crate::budget::Account;
use crate::cluster::{Cluster, health, replicas};
use crate::http::Query;
use crate::limits::FEED_COST;
use crate::reads::floors::Floored;
use crate::refusal::Refusal;
use crate::stamps::stamped;
use crate::status::arrivals::has_updates_after;
use crate::status::timeline::Timeline;

/// How much to say.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Detail {
    /// Add each worker's figures.
    #[serde(default)]
    workers: bool,
    /// Add how many alerts each threshold would have raised.
    #[serde(default)]
    rises: bool,
}

/// The state of the cluster
#[utoipa::path(get, path = "/v1/status", tag = "Reads", params(Detail, Wanted),
    responses((status = OK, description = "The figures", body = Stamped<Status>)),
)]
pub async fn status(
    State(cluster): State<Arc<Cluster>>,
    State(numbering): State<Arc<Numbering>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    Query(detail): Query<Detail>,
    Floored(wanted): Floored,
) -> Result<Response, Refusal> {
    let Answer { stamp, layout, value: summary } =
        cluster.read(wanted, |reader, wanted| reader.summary(wanted)).await?;
    let (reader, health) = (cluster.reader(wanted.wait()).await?, (cluster.health(), cluster.behind()));
    let mut status = reader.control().read(|state| describe(&summary, &layout, state, health));
    status.replicas = cluster.replicas();
    status.replicas_warning = replicas::warning(&status.replicas);
    status.zones = cluster.zone_losses().into_iter().map(describe_zone).collect();
    status.log = cluster.log_status();
    status.loading = status.vertices == 0 && has_updates_after(cluster.update_log().await?, stamp.cutoff).await;
    status.memory_full = cluster.is_memory_full();
    status.checkpoints_failing |= cluster.are_checkpoints_failing();
    status.region = numbering.name();
    status.present = reader.agreed_time();
    // By a window that is said to end in 1970, an importer would find no call old, and have all of them taken.
    let is_blank = |bounds: Bounds| bounds.until == 0 && status.present.is_none() && !bounds.take_old_calls;
    let is_known =
        |&Dates { bounds, .. }: &Dates| !(bounds.is_now && (reader.is_present_awaited() || is_blank(bounds)));
    status.window_end = reader.dates().filter(is_known).map(|dates| dates.widest().into());
    status.wrong_clocks = reader.wrong_clocks().into_iter().map(describe_clock).collect();
    if detail.workers {
        status.workers = describe_workers(&layout, &summary);
        status.roster = reader.control().read(roster);
    }
    if detail.workers && status.replicas.len() > 1 {
        for replica in &mut status.replicas {
            let latest = reader.latest_of(replica.replica);
            replica.workers = latest.map(|it| describe_workers(&it.layout, &it.value)).unwrap_or_default();
        }
    }
    let scoring = layout.schemas.iter().filter(|schema| schema.column("score").is_some());
    status.score_program = scoring.min_by_key(|it| scorers.schema(&it.name).is_none()).map(|it| it.name.clone());
    if let Some(program) = status.score_program.as_ref().filter(|_| detail.rises) {
        account.scans.admit(FEED_COST).await;
        status.rises = reader
            .rises(program)
            .await
            .into_iter()
            .map(|(series, counts)| (format!("{series:016x}"), counts))
            .collect();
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
    /// Measure the whole cluster's rate of arrivals for the next minute, for which this gateway reads the update log.
    #[serde(default)]
    arrivals: bool,
}

/// What this gateway has seen lately
///
/// Freshness, cut, moves and recoveries over the last ten minutes. It answers during a recovery too.
#[utoipa::path(get, path = "/v1/timeline", tag = "Reads", params(Since),
    responses((status = OK, description = "The timeline", body = api::Timeline)),
)]
pub async fn timeline(
    State(cluster): State<Arc<Cluster>>,
    State(timeline): State<Arc<Timeline>>,
    Query(since): Query<Since>,
) -> Json<api::Timeline> {
    if since.arrivals {
        timeline.measure_arrivals();
    }
    let history = |state: &ControlState| (state.history().to_vec(), state.past_amendments().to_vec());
    let (epochs, amendments) = cluster.connected().map(|reader| reader.control().read(history)).unwrap_or_default();
    Json(timeline.since(since.after_ms, epochs, amendments))
}

/// The file of a model that a replica runs
#[utoipa::path(get, path = "/v1/models/{digest}", tag = "Reads",
    params(("digest" = String, Path, description = "As the status gives it")),
    responses((status = OK, description = "The file, whose SHA-256 is the digest", content_type = "text/plain")),
)]
pub async fn model(State(cluster): State<Arc<Cluster>>, Path(digest): Path<String>) -> Result<String, Refusal> {
    let found = cluster.reader(Wanted::LATEST.wait()).await?.control().read(|state| {
        let models = state.epochs().flat_map(|epoch| &epoch.settings.programs).flat_map(|spec| &spec.model);
        let past = state.past_programs();
        models.chain(past.models()).find(|model| model.digest().to_string() == digest).cloned()
    });
    let text = found.and_then(|model| model.text().ok());
    text.ok_or_else(|| {
        Refusal::new(
            StatusCode::NOT_FOUND,
            "no replica runs this model, and it is not kept from before; /v1/status names those that run",
        )
    })
}

fn describe(
    summary: &Summary,
    layout: &Layout,
    control: &ControlState,
    (health, behind): (Health, Duration),
) -> Status {
    let programs = layout.schemas.iter().zip(&layout.epoch.settings.programs).enumerate();
    let programs = programs.map(|(number, (schema, spec))| ProgramInfo {
        name: schema.name.clone(),
        parameters: spec.parameters.iter().cloned().collect(),
        model: spec.model.as_ref().map(|model| model.digest().to_string()),
        rounds: schema.rounds,
        converged: summary.stamp.has_converged(number),
        columns: schema.shown_columns().iter().map(|column| column.name.clone()).collect(),
        switched_off: control
            .why_off(spec)
            .map(|off| api::SwitchedOff { cause: off.cause.name().into(), reason: off.reason() }),
    });
    Status {
        cluster: layout.epoch.cluster,
        health: health::describe(&health),
        behind_ms: behind.as_millis() as u64,
        loading: false,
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
        replicas_warning: None,
        zones: Vec::new(),
        log: None,
        differences: control.refused_epochs().len(),
        epoch: layout.epoch.number,
        epoch_reason: layout.epoch.reason.clone(),
        term: layout.epoch.term.number,
        resizing: layout.epoch.term.resizing.clone(),
        worker_count: summary.workers.len(),
        resident_bytes: summary.workers.iter().map(|worker| worker.resident_mebibytes << 20).sum(),
        busy_ms: summary.workers.iter().map(|worker| worker.busy_milliseconds).sum(),
        superstep_ms: summary.duration.as_micros() as f64 / 1000.0,
        placing: summary.is_placing && control.orders().migration_bytes_per_s != Some(0),
        placement_passes: summary.workers.iter().map(|worker| worker.share.signal.passes).min().unwrap_or(0),
        memory_full: false,
        repairs: api::Repairs {
            protected_workers: summary.protected_workers,
            completed: control.repairs().completed,
            fallbacks: control.repairs().fallbacks,
            last_fallback: control.repairs().last_fallback.clone(),
        },
        checkpoints_failing: summary.are_checkpoints_failing,
        last_backup: control.last_backup().map(|it| api::LastBackup { cutoff: it.cutoff, time: it.time }),
        restored_cutoff: control.restoration().map(|restoration| restoration.declared.cutoff),
        halted: control.halt_in_force().map(|halt| halt.reason.clone()),
        skipped: super::admin::skipped(control),
        left_out: control.left_out().map(|(name, state)| (name.clone(), state.name().into())).collect(),
        sick_at_work: control.sick_at_work().map(|(name, state)| (name.clone(), state.name().into())).collect(),
        orders: super::admin::describe(control.orders()),
        window_s: layout.epoch.settings.window,
        window_end: None,
        stream_time: summary.stream_time.time,
        stream_time_advanced: summary.stream_time.is_advanced,
        waiting_calls: summary.stream_time.waiting.map(describe_waiting),
        position_before_leap: control.ways_back().next().map(|way| way.last),
        region: None,
        present: None,
        wrong_clocks: Vec::new(),
        programs: programs.collect(),
        workers: Vec::new(),
        roster: Vec::new(),
        rises: BTreeMap::new(),
        score_program: None,
    }
}

/// The members of each replica's newest epoch, and then the workers that are left out.
fn roster(control: &ControlState) -> Vec<RosterEntry> {
    let entry = |name: &String, replica| {
        let state = control.worker_statuses().get(name).map_or("at_work", |status| status.name());
        RosterEntry { name: name.clone(), replica, state: state.into() }
    };
    let members =
        control.epochs().flat_map(|epoch| epoch.members.iter().map(|it| entry(&it.name, Some(epoch.replica))));
    members.chain(control.left_out().map(|(name, _)| entry(name, None))).collect()
}

fn describe_waiting(waiting: tidewater_protocol::results::Waiting) -> api::WaitingCalls {
    api::WaitingCalls { count: waiting.calls, earliest: waiting.earliest, latest: waiting.latest }
}

fn describe_zone(loss: tidewater_frontend::ZoneLoss) -> api::ZoneStatus {
    api::ZoneStatus {
        zone: loss.zone,
        harms: loss.harms.iter().map(ToString::to_string).collect(),
        unjudged: loss.unjudged.into_iter().map(String::from).collect(),
    }
}

fn describe_clock(clock: tidewater_frontend::WrongClock) -> WrongClock {
    WrongClock { node: clock.node, ahead_s: clock.ahead_seconds }
}

fn describe_workers(layout: &Layout, summary: &Summary) -> Vec<WorkerStatus> {
    let epoch = &layout.epoch;
    epoch.ranks().zip(&summary.workers).map(|(rank, report)| describe_worker(epoch, rank, report)).collect()
}

fn describe_worker(epoch: &Epoch, rank: Rank, report: &WorkerReport) -> WorkerStatus {
    let member = epoch.member(rank);
    WorkerStatus {
        rank,
        draining: epoch.is_draining(rank),
        name: member.name.clone(),
        machine: member.machine.clone(),
        zone: member.zone.clone(),
        vertices: report.share.vertices,
        edges: report.share.edges,
        cut_edges: report.share.cut_edges,
        load: report.share.load,
        mirrors: report.share.mirrors,
        resident_bytes: report.resident_mebibytes << 20,
        busy_ms: report.busy_milliseconds,
        late_ms: report.late_milliseconds,
    }
}
