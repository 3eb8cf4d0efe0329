//! What an importer says besides its rows: which files it has, when it begins, and when it ends.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use tidewater_api::{Acknowledgement, ImportBeginning, ImportEnd, ImportedFiles};
use tidewater_engine::Intent;
use tidewater_model::{Import, KnownFile, SourceChange};

use super::sources::change_source;
use crate::http::Upload;
use crate::limits::BATCH_BODY;
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::writes::Writes;

/// Begin an import
///
/// This claims its sources. Pass the answer's position as `import` with each of its writes. A cluster that is nearly
/// empty then places the rows as a whole, and shows no new result until the import ends or sends nothing new for 20 s.
#[utoipa::path(post, path = "/v1/imports/begin", tag = "Writes", request_body = ImportBeginning,
    responses((status = OK, description = "Durable", body = Acknowledgement)),
)]
pub async fn begin(
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Acknowledgement>, Refusal> {
    let ImportBeginning { sources, rows, latest } = body.receive(BATCH_BODY).await?.json(&headers)?;
    if !(1..=Import::SOURCES_MAX).contains(&sources.len()) {
        let detail = format!("an import has from 1 to {} `sources`", Import::SOURCES_MAX);
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    let intent = Intent::without_ids(caller.name.as_deref(), sources.iter().cloned());
    change_source(&writes, &caller, intent, SourceChange::BeginImport(Import { sources, rows, latest })).await
}

/// End an import
///
/// The cluster stops waiting for its rows. An importer that is held back with 429 should end, and begin again later.
/// Only the token that owns its sources may end it.
#[utoipa::path(post, path = "/v1/imports/end", tag = "Writes", request_body = ImportEnd,
    responses((status = OK, description = "Durable", body = Acknowledgement)),
)]
pub async fn end(
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Acknowledgement>, Refusal> {
    let ImportEnd { import } = body.json(&headers).await?;
    Ok(Json(Acknowledgement { position: writes.end_import(&caller, import).await? }))
}

/// Say which files some sources stand for
///
/// For `tidewater import`, which compares its files with those in `/v1/sources`. The record has no effect if any file
/// there has changed since `based_on`, so read the list again to find out.
#[utoipa::path(post, path = "/v1/imports/files", tag = "Writes", request_body = ImportedFiles,
    responses((status = OK, description = "Durable", body = Acknowledgement)),
)]
pub async fn files(
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Acknowledgement>, Refusal> {
    let ImportedFiles { based_on, files } = body.receive(BATCH_BODY).await?.json(&headers)?;
    if !(1..=KnownFile::PER_RECORD_MAX).contains(&files.len())
        || !files.values().all(KnownFile::is_well_formed)
        || files.values().filter(|file| !file.runs().is_empty()).count() > KnownFile::WITH_RUNS_MAX
    {
        let detail = format!("give from 1 to {} `files`, as `tidewater import` does", KnownFile::PER_RECORD_MAX);
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    let intent = Intent::without_ids(caller.name.as_deref(), files.keys().cloned());
    change_source(&writes, &caller, intent, SourceChange::Files { based_on, files: files.into_iter().collect() }).await
}
