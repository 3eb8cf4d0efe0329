//! Listing imported files, and undoing them.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use tidewater_api::{ImportList, ListedImport, UndoOptions, Undone};
use tidewater_frontend::{ImportedFiles, PlannedUndo, UndoError};
use tidewater_model::KnownFile;
use tidewater_protocol::memory::Demand;
use tidewater_protocol::sources::{FileStanding, Sources};
use tokio::time::timeout;

use super::imports::{CheckedFiles, check_files, ensure_unstreamed};
use crate::cluster::arrivals::Arrival;
use crate::cluster::{Cluster, START_WAIT};
use crate::http::{Segment, Upload};
use crate::limits::{Allowance, BATCH_BODY, ORDER_BYTES, SOURCE_PAGE_COST, UNDO_STEP_LIMIT};
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};
use crate::wall_clock::unix_time;
use crate::writes::Writes;
use crate::writes::indexes::{FILES_PER_PAGE, read_settled};

/// List the imported files
///
/// Each says until when it can be undone, or why it cannot.
#[utoipa::path(get, path = "/v1/imports", tag = "Writes",
    responses((status = OK, description = "As of all that was acknowledged", body = ImportList)),
)]
pub async fn list(
    State(cluster): State<Arc<Cluster>>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<ImportList>, Refusal> {
    let (known, settled_time) = read_settled(&cluster, read(&cluster, &caller)).await?;
    Ok(Json(ImportList { position: known.position, files: describe(&cluster, &known, &known.files), settled_time }))
}

/// Undo an import
///
/// From the answer's position on, results are those of a cluster that never had the file, and it can be imported again.
/// All other writes are kept. Every replica replays the log since before the file, so results stand still for that long.
/// `file` is a name, a source, or the canonical path from which the file was imported. One that cannot be undone gets 409, as
/// does a name that several have. To undo one again changes nothing.
#[utoipa::path(post, path = "/v1/imports/{file}/undo", tag = "Administration", params(("file" = String, Path)),
    request_body = Option<UndoOptions>,
    responses((status = OK, description = "Durable", body = Undone)),
)]
pub async fn undo(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    Extension(arrival): Extension<Arrival>,
    Segment(name): Segment,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Undone>, Refusal> {
    let body = body.receive(BATCH_BODY).await?;
    let UndoOptions { with: mut names, as_of, accept_loss, dry_run, replaced_by } =
        if body.bytes.is_empty() { UndoOptions::default() } else { body.json(&headers)? };
    names.push(name);
    if names.len() > KnownFile::PER_RECORD_MAX {
        let detail = format!("undo at most {} files at a time", KnownFile::PER_RECORD_MAX);
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    cluster.ensure_running()?;
    let (writer, known) = (cluster.writer(START_WAIT).await?, read(&cluster, &caller).await?);
    let mut planned = in_time(known.plan(writer.control(), &names, as_of, accept_loss)).await?;
    let files = describe(&cluster, &known, &planned.files);
    let is_later = |file: &ListedImport| file.undone_at.is_none() && file.imported_at > Some(arrival.position);
    // Its client may have given it up, had the undo done elsewhere, and imported another file of the name.
    if as_of.is_none() && !dry_run && arrival.is_held_up(&cluster) && files.iter().any(is_later) {
        return Err(Arrival::overtaken());
    }
    let is_replacement = replaced_by.is_some();
    if let Some(new) = replaced_by {
        planned = plan_replacement(&cluster, &caller, planned, new).await?;
    }
    if dry_run {
        return Ok(Json(Undone { position: planned.position, files }));
    }
    caller.account.spend(Allowance::UpdateLog, ORDER_BYTES)?;
    let lines = files.iter().filter(|file| file.undone_at.is_none()).map(|file| Action::UndoImport {
        file: &file.name,
        source: &file.source,
        rows: file.rows,
        accept_loss,
    });
    security.audit().record(&caller, lines.collect()).await?;
    if is_replacement {
        writes.keep_undo_point().await?;
    }
    let outcomes = cluster.outcomes().await?;
    let logging = async {
        match planned.carry_out(writer, outcomes).await {
            Err(UndoError::Contested) if is_replacement => Ok(None),
            outcome => outcome.map(Some),
        }
    };
    let position = in_time(logging).await.map_err(Refusal::in_doubt)?.ok_or_else(outdated)?;
    super::advance::follow_undo(&cluster, writer.control()).await.map_err(Refusal::in_doubt)?;
    Ok(Json(Undone { position, files }))
}

/// Makes every check of the files that are to take the place of those in `planned`.
async fn plan_replacement(
    cluster: &Cluster,
    caller: &Caller,
    planned: PlannedUndo,
    new: tidewater_api::ImportedFiles,
) -> Result<PlannedUndo, Refusal> {
    let based_on = new.based_on;
    let judge = |sources: &Sources| {
        let is_staged = |(source, file): (_, &KnownFile)| {
            file.claim.as_ref().is_some_and(|claim| (claim.rows, claim.seq_offset) == (file.rows(), 0))
                && KnownFile::stage_of(source).is_some_and(|stage| sources.has_seen(&stage, 0, file.rows()))
                && !sources.has_seen(source, 0, 1)
                && !sources.imports().brings_a_file(source)
        };
        (sources.imports().files_changed_at() > based_on, new.files.iter().all(is_staged))
    };
    let (_, (is_outdated, are_staged)) = cluster.outcomes().await?.look(planned.position, judge).await?;
    let conflict = |detail| Err(Refusal::new(StatusCode::CONFLICT, detail));
    if is_outdated {
        return Err(outdated());
    } else if planned.change().undone_sources().is_empty() {
        return conflict("what was to be replaced has been undone meanwhile; run the command again");
    } else if !are_staged {
        return conflict("not all rows of the new files have been staged under new sources; run the command again");
    }
    ensure_memory_for(cluster, new.files.values().map(KnownFile::rows).sum())?;
    let CheckedFiles { files, spans, .. } = check_files(cluster, caller, new).await?;
    let planned = planned.replaced_by(based_on, files, spans);
    ensure_unstreamed(cluster, planned.change()).await?;
    Ok(planned)
}

/// A replay takes in all staged rows, and nothing can hold it back as a writer would be.
/// The old rows earn no credit, since any number of them may have shared a few edges.
fn ensure_memory_for(cluster: &Cluster, rows: u64) -> Result<(), Refusal> {
    let Some((summary, _)) = cluster.memory().filter(|_| rows > 0) else { return Ok(()) };
    let demand = Demand::of_inserts(rows).with_programs_of(&summary);
    let bytes = demand.bytes_each(summary.workers.len() as u64);
    if summary.is_memory_full || demand.room_in(&summary).is_some_and(|room| bytes > room) {
        let detail = format!(
            "the new files have {rows} rows, and the workers' memory may have no room for those \
             (memory_limit). Add workers, or undo the old files first and then import the new ones"
        );
        return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
    }
    Ok(())
}

fn outdated() -> Refusal {
    Refusal::new(StatusCode::PRECONDITION_FAILED, "the files have changed since `based_on`; compare with them again")
}

async fn read(cluster: &Cluster, caller: &Caller) -> Result<ImportedFiles, Refusal> {
    caller.account.scans.admit(SOURCE_PAGE_COST).await;
    let known = in_time(ImportedFiles::read(cluster.writer(START_WAIT).await?, cluster.outcomes().await?)).await?;
    caller.account.scans.admit(SOURCE_PAGE_COST * (known.files.len() / FILES_PER_PAGE) as u32).await;
    Ok(known)
}

fn describe(cluster: &Cluster, known: &ImportedFiles, files: &[FileStanding]) -> Vec<ListedImport> {
    let now = cluster.likely_time().unwrap_or_else(|_| unix_time());
    let mut listed = Vec::from_iter(files.iter().map(|standing @ FileStanding { source, file, life, .. }| {
        let undone_at = life.and_then(|life| life.undone);
        let prospect = undone_at.is_none().then(|| known.undoable_for(standing));
        ListedImport {
            name: file.name.clone(),
            source: source.clone(),
            rows: file.rows(),
            times: file.index.map(|index| [index.earliest, index.latest]),
            imported_at: life.map(|life| life.began),
            undoable_until: prospect.clone().and_then(Result::ok).map(|seconds| now.saturating_add(seconds)),
            obstacle: prospect.and_then(Result::err).map(|obstacle| format!("it {obstacle}")),
            undone_at,
        }
    }));
    listed.sort_by_key(|file| file.imported_at);
    listed
}

async fn in_time<T>(step: impl Future<Output = Result<T, UndoError>>) -> Result<T, Refusal> {
    let outcome = timeout(UNDO_STEP_LIMIT, step).await;
    outcome.map_err(|_| Refusal::unavailable("the logs or the store do not answer; try again"))?.map_err(|error| {
        let status = match error {
            UndoError::Unknown(_) | UndoError::Elsewhere(..) => StatusCode::NOT_FOUND,
            UndoError::Ambiguous(..) | UndoError::Overtaken(_) | UndoError::Refused(..) => StatusCode::CONFLICT,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Refusal::new(status, error)
    })
}
