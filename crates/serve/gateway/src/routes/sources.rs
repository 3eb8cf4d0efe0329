//! Sources: listing them, closing their gaps, reserving ids, and handing them over.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use itertools::Itertools;
use tidewater_api::{
    Acknowledgement, Closing, HandOver, IdsWanted, ReservedIds, SourceList, SourceQuery, SourceStatus,
};
use tidewater_model::{BATCH_UPDATES_MAX, Position, RESERVED_IDS_MAX, Record, Source, SourceChange, reserved_ids};
use tidewater_protocol::sources::{Intent, SourcePage, SourceReport};

use crate::cluster::Cluster;
use crate::cluster::arrivals::{Arrival, outlast_pause};
use crate::http::{Query, Upload};
use crate::limits::{LOOKUP_BODY, SOURCE_PAGE_COST};
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};
use crate::writes::{Kind, LEADER_LIMIT, Write, Writes, reserved_source};

const PAGE_SOURCES: usize = 1_000;

/// The sources, with their owners, gaps and repeats
///
/// The role `analyst` sees only its own.
#[utoipa::path(get, path = "/v1/sources", tag = "Writes", params(SourceQuery),
    responses((status = OK, description = "A page of the list", body = SourceList)),
)]
pub async fn list(
    State(cluster): State<Arc<Cluster>>,
    Extension(caller): Extension<Caller>,
    Query(SourceQuery { prefix, after, min_cutoff }): Query<SourceQuery>,
) -> Result<Json<SourceList>, Refusal> {
    caller.account.scans.admit(SOURCE_PAGE_COST).await;
    let owner = if caller.is_analyst() { caller.name } else { None };
    let (page, end) = (SourcePage { prefix, after, owner, limit: PAGE_SOURCES }, cluster.confirmed_end().await?);
    let (position, reports) =
        cluster.reader(LEADER_LIMIT).await?.sources(page, min_cutoff.max(end), LEADER_LIMIT).await?;
    let next = reports.get(PAGE_SOURCES - 1).map(|last| last.source.clone());
    let describe =
        |SourceReport { source, owner, lowest_open, highest, gaps, repeats, file, lost_rows, read_again, .. }| {
            SourceStatus {
                source,
                owner: owner.as_deref().map(Into::into),
                lowest_open,
                highest,
                gaps,
                repeats,
                file: file.map(Arc::unwrap_or_clone),
                lost_rows,
                read_again,
            }
        };
    Ok(Json(SourceList { position, sources: reports.into_iter().map(describe).collect(), next }))
}

/// Close a source's gaps
///
/// This cannot be undone. Close only ids that have been acknowledged, or that will never be sent.
#[utoipa::path(post, path = "/v1/sources/close", tag = "Writes", request_body = Closing,
    responses((status = OK, description = "Durable", body = Acknowledgement)),
)]
pub async fn close(
    State(writes): State<Arc<Writes>>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Acknowledgement>, Refusal> {
    let Closing { source, below, runs } = body.receive(LOOKUP_BODY).await?.json(&headers)?;
    // A feed closes runs of its own ids as it reads, and its calls must flow whatever becomes of the audit file.
    let is_routine = caller.is_feed && below.is_none() && source.as_str().starts_with("kafka:");
    let span = runs.iter().flatten().copied().minmax().into_option();
    let line = Action::CloseIds { source: &source.clone(), below, runs: runs.len(), span };
    let (token, runs) = (caller.name.as_deref(), Vec::from_iter(runs.into_iter().map(|[first, last]| first..=last)));
    let (intent, change) = match below {
        Some(below) if runs.is_empty() => {
            (Intent::to_close_below(token, &source, below), SourceChange::Close { source, below })
        }
        None if (1..=BATCH_UPDATES_MAX).contains(&runs.len()) && !runs.iter().any(|run| run.is_empty()) => {
            (Intent::to_close_runs(token, &source, &runs), SourceChange::CloseRuns { source, runs })
        }
        _ => {
            let detail = format!("give either `below`, or up to {BATCH_UPDATES_MAX} `runs` that are not empty");
            return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
        }
    };
    let admitted = writes.admit(&caller, Kind::Batch, Write::new(&Record::Source(change), intent)).await?;
    if !is_routine {
        security.audit().record(&caller, vec![line]).await?;
    }
    Ok(Json(Acknowledgement { position: admitted.append().await? }))
}

/// Get ids that nothing else has had
///
/// For a writer that keeps no count of its own. However often it asks, it takes one source and no gaps, as long as it uses the ids.
#[utoipa::path(post, path = "/v1/sources/reserve", tag = "Writes", request_body = IdsWanted,
    responses((status = OK, description = "The ids", body = ReservedIds)),
)]
pub async fn reserve(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<ReservedIds>, Refusal> {
    let IdsWanted { count } = body.json(&headers).await?;
    if !(1..=RESERVED_IDS_MAX).contains(&count) {
        let detail = format!("`count` must be from 1 to {RESERVED_IDS_MAX}");
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    let losses = cluster.losses_accepted();
    let source = reserved_source(caller.name.as_deref(), &cluster).await?;
    // A reservation opens one gap, as an id above all others does.
    let intent = Intent::new(caller.name.as_deref(), [(&source, u64::MAX..=u64::MAX)]);
    let logged =
        change_source(&writes, &caller, intent, SourceChange::Reserve { source: source.clone(), count }).await?;
    // A loss may have been accepted that this gateway has yet to read of.
    if cluster.current_control().await?.read(|state| state.lost_writes().accepted_count()) != losses {
        return Err(Refusal::unavailable("the update log has lost writes meanwhile"));
    }
    Ok(Json(ReservedIds { source, first_seq: reserved_ids(logged.position, count).start }))
}

/// Logs a change that a writer makes to a source of its own.
pub(super) async fn change_source(
    writes: &Writes,
    caller: &Caller,
    intent: Intent,
    change: SourceChange,
) -> Result<Json<Acknowledgement>, Refusal> {
    let admitted = writes.admit(caller, Kind::Batch, Write::new(&Record::Source(change), intent)).await?;
    Ok(Json(Acknowledgement { position: admitted.append().await? }))
}

/// Give a source to a token
///
/// Once this has answered, nothing more of the old owner's is applied, not even a write that is on its way. So the new
/// owner may then go on above the source's highest id.
#[utoipa::path(post, path = "/v1/admin/hand-over", tag = "Administration", request_body = HandOver,
    responses((status = OK, description = "Durable", body = Acknowledgement)),
)]
pub async fn hand_over(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    Extension(arrival): Extension<Arrival>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Acknowledgement>, Refusal> {
    let HandOver { source, token, as_of: given } = body.json(&headers).await?;
    // A token would end up in the log, and in every list of sources.
    if token.trim().is_empty() || token.starts_with("tw_") {
        return Err(Refusal::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            "`token` must be the name that a token was made with",
        ));
    }
    cluster.ensure_running()?;
    ensure_forges_no_mark(&cluster, &source).await?;
    let as_of = match given {
        Some(as_of) => as_of,
        None => {
            let end = cluster.confirmed_end().await?;
            if arrival.is_held_up(&cluster) { arrival.position } else { end }
        }
    };
    let record = Record::Source(SourceChange::HandOverAsOf { source: source.clone(), token: token.clone(), as_of });
    let admitted = writes.admit_order(&caller, &record).await?;
    security.audit().record(&caller, vec![Action::HandOver { source: &source, token: &token }]).await?;
    let handed_over = admitted.append().await?;
    // Only now, since any time may pass between a check and the append.
    match ensure_not_overtaken(&cluster, &source, &token, as_of, handed_over).await {
        Err(refusal) if refusal.status == StatusCode::CONFLICT && given.is_none() => return Err(Arrival::overtaken()),
        // The leader gives an overtaken handover no effect.
        Err(refusal) if refusal.status == StatusCode::CONFLICT => return Err(refusal),
        outcome => outcome.map_err(Refusal::in_doubt)?,
    }
    let position = writes.complete_order(&Record::Source(SourceChange::ShutOut { source, handed_over })).await?;
    outlast_pause(&cluster).await;
    Ok(Json(Acknowledgement { position }))
}

/// Refuses the handover at this position if the source has gone to another token since `as_of`.
async fn ensure_not_overtaken(
    cluster: &Cluster,
    source: &Source,
    token: &str,
    as_of: Position,
    position: Position,
) -> Result<(), Refusal> {
    if let Some(report) = report_of(cluster, source, position).await?
        && report.handed_over > Some(as_of)
        && report.owner.as_deref() != Some(token)
    {
        return Err(Refusal::new(StatusCode::CONFLICT, format!("{source} has been handed to another token since")));
    }
    Ok(())
}

/// A handover makes its source if need be. But a feed that finds these marks takes a partition's used ids for its own,
/// and passes over the records at those offsets. No source is ever forgotten, so one that exists may be handed over.
async fn ensure_forges_no_mark(cluster: &Cluster, source: &Source) -> Result<(), Refusal> {
    let parts = Vec::from_iter(source.as_str().split(':'));
    if !matches!(parts[..], ["kafka", _, .., partition, "read" | "void"] if partition.parse::<u32>().is_ok()) {
        return Ok(());
    }
    if report_of(cluster, source, cluster.confirmed_end().await?).await?.is_some() {
        return Ok(());
    }
    let detail = format!(
        "no feed has made {source} yet, and one does so only when it has checked the partition's ids. Leave this mark \
         to the feed, and hand over the topic's other sources"
    );
    Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
}

/// As of this position or a later one. Handovers must work while no worker does, so the leader is not asked.
async fn report_of(cluster: &Cluster, source: &Source, position: Position) -> Result<Option<SourceReport>, Refusal> {
    let page = SourcePage { prefix: Some(source.clone()), after: None, owner: None, limit: 1 };
    let (_, listed) = cluster.outcomes().await?.look(position, |sources| sources.list(&page)).await?;
    Ok(listed.into_iter().find(|report| report.source == *source))
}
