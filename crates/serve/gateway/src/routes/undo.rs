//! Listing imported files, and undoing them.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use tidewater_api::{ImportList, ListedImport, UndoOptions, Undone};
use tidewater_frontend::{ImportedFiles, UndoError};
use tidewater_model::KnownFile;
use tidewater_protocol::sources::FileStanding;
use tokio::time::timeout;

use crate::cluster::{Cluster, START_WAIT};
use crate::http::{Segment, Upload};
use crate::limits::{Allowance, BATCH_BODY, ORDER_BYTES, SOURCE_PAGE_COST, UNDO_STEP_LIMIT};
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};
use crate::wall_clock::unix_time;
use crate::writes::indexes::FILES_PER_PAGE;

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
    let known = read(&cluster, &caller).await?;
    Ok(Json(ImportList { position: known.position, files: describe(&cluster, &known, &known.files) }))
}

/// Undo an import
///
/// From the answer's position on, results are those of a cluster that never had the file, and it can be imported again.
/// All other writes are kept. Every replica replays the log since before the file, so results stand still for that long.
/// `file` is a name or a source. One that cannot be undone gets 409, and to undo one again changes nothing.
#[utoipa::path(post, path = "/v1/imports/{file}/undo", tag = "Administration", params(("file" = String, Path)),
    request_body = Option<UndoOptions>,
    responses((status = OK, description = "Durable", body = Undone)),
)]
pub async fn undo(
    State(cluster): State<Arc<Cluster>>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    Segment(name): Segment,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Undone>, Refusal> {
    let body = body.receive(BATCH_BODY).await?;
    let UndoOptions { with: mut names, as_of, accept_loss, dry_run } =
        if body.bytes.is_empty() { UndoOptions::default() } else { body.json(&headers)? };
    names.push(name);
    if names.len() > KnownFile::PER_RECORD_MAX {
        let detail = format!("undo at most {} files at a time", KnownFile::PER_RECORD_MAX);
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    cluster.ensure_running()?;
    let (writer, known) = (cluster.writer(START_WAIT).await?, read(&cluster, &caller).await?);
    let planned = in_time(known.plan(writer.control(), &names, as_of, accept_loss)).await?;
    let files = describe(&cluster, &known, &planned.files);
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
    let position = in_time(planned.carry_out(writer, cluster.outcomes().await?)).await.map_err(Refusal::in_doubt)?;
    Ok(Json(Undone { position, files }))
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
            UndoError::Unknown(_) => StatusCode::NOT_FOUND,
            UndoError::Ambiguous(..) | UndoError::Overtaken(_) | UndoError::Refused(..) => StatusCode::CONFLICT,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Refusal::new(status, error)
    })
}
