//! What an importer says besides its rows: which files it has, when it begins, and when it ends.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tidewater_api::{Acknowledgement, FileSpan, ImportBeginning, ImportEnd, ImportSpans, ImportedFiles, ImportsSaved};
use tidewater_model::{Import, KnownFile, Source, SourceChange, Time};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::sources::{Intent, Sources};
use utoipa::IntoParams;

use super::sources::change_source;
use crate::cluster::{Cluster, START_WAIT};
use crate::http::{Query, Upload};
use crate::limits::{BATCH_BODY, SOURCE_PAGE_COST};
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::writes::indexes::{FILES_PER_PAGE, Indexes, ensure_within_budget, expired_for_good, known_files};
use crate::writes::{UnsentNodes, Writes};

const CHECKS_AT_ONCE: usize = 8;
/// No time stands for more seconds.
const LONGEST_DAY: Time = 25 * 3600;

/// Begin an import
///
/// This claims its sources. Pass the answer's position as `import` with each of its writes. A cluster that is nearly
/// empty then places the rows as a whole, and shows no new result until the import ends or sends nothing new for 20 s.
/// One that would fill the disks of the log, or of a store in a folder, gets 413.
#[utoipa::path(post, path = "/v1/imports/begin", tag = "Writes", request_body = ImportBeginning,
    responses((status = OK, description = "Durable", body = Acknowledgement)),
)]
pub async fn begin(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Acknowledgement>, Refusal> {
    let ImportBeginning { sources, rows, latest, in_batches } = body.receive(BATCH_BODY).await?.json(&headers)?;
    if !(1..=Import::SOURCES_MAX).contains(&sources.len()) {
        let detail = format!("an import has from 1 to {} `sources`", Import::SOURCES_MAX);
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    writes.chunks.ensure_room(cluster.writer(START_WAIT).await?, rows, in_batches, &cluster.update_voters()).await?;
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

/// Which import is asked about.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ImportSize {
    /// The most rows that it has declared. Without this it is taken to be large.
    rows: Option<u64>,
}

/// See how far imports are saved
///
/// Where the log is trimmed, a chunk of an import that declares a million rows or more has one copy, which no worker may have
/// read yet. The gateway's `imports_in_store_only` makes that so for all chunks, or for none. An import is then durable
/// only once `saved` has reached the `logged` that it was told after its end. `tidewater import` waits for that.
#[utoipa::path(get, path = "/v1/imports/saved", tag = "Writes", params(ImportSize),
    responses((status = OK, description = "As this gateway knows it", body = ImportsSaved)),
)]
pub async fn saved(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    Query(ImportSize { rows }): Query<ImportSize>,
) -> Result<Json<ImportsSaved>, Refusal> {
    let writer = cluster.writer(START_WAIT).await?;
    if !writes.chunks.are_in_store_only(writer, rows.unwrap_or(u64::MAX)) {
        return Ok(Json(ImportsSaved::default()));
    }
    cluster.ensure_running()?;
    let logged = writer.confirmed_end().await?;
    Ok(Json(ImportsSaved { logged, saved: writer.control().read(ControlState::carried_cutoff) }))
}

/// How much of the log an answer must reflect.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AsOf {
    /// The answer reflects the log at least up to this position.
    #[serde(default)]
    min_cutoff: u64,
}

/// See which seconds files and streams have supplied
///
/// A stream's call within a file's span gets 409, and so does a file whose span meets the streamed times.
#[utoipa::path(get, path = "/v1/imports/spans", tag = "Writes", params(AsOf),
    responses((status = OK, description = "As of all that was acknowledged", body = ImportSpans)),
)]
pub async fn spans(
    State(cluster): State<Arc<Cluster>>,
    Extension(caller): Extension<Caller>,
    Query(AsOf { min_cutoff }): Query<AsOf>,
) -> Result<Json<ImportSpans>, Refusal> {
    caller.account.scans.admit(SOURCE_PAGE_COST).await;
    let describe = |sources: &Sources| {
        let files = sources.supply().files().map(|(source, [first, last])| FileSpan {
            source: source.clone(),
            name: sources.imports().name_of(source),
            first,
            last,
            unfinished_below: sources.unfinished_below(source),
        });
        (files.collect(), sources.streamed(), sources.contested())
    };
    let end = cluster.confirmed_end().await?.max(min_cutoff);
    let (position, (files, streamed, contested)) = cluster.outcomes().await?.look(end, describe).await?;
    Ok(Json(ImportSpans { position, files, streamed, contested }))
}

/// Say which files some sources stand for
///
/// For `tidewater import`, which compares its files with those in `/v1/sources`. The record has no effect if any file
/// there has changed since `based_on`, so read the list again to find out. A file whose index is not in the store gets 409.
/// So does a new or grown one whose span meets the times of streamed calls, unless `not_streamed` is given.
#[utoipa::path(post, path = "/v1/imports/files", tag = "Writes", request_body = ImportedFiles,
    responses((status = OK, description = "Durable", body = Acknowledgement)),
)]
pub async fn files(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Acknowledgement>, Refusal> {
    let imported: ImportedFiles = body.receive(BATCH_BODY).await?.json(&headers)?;
    let (based_on, intent) =
        (imported.based_on, Intent::without_ids(caller.name.as_deref(), imported.files.keys().cloned()));
    let CheckedFiles { files, spans, has_new_file } = check_files(&cluster, &caller, imported).await?;
    let change = SourceChange::FilesWithSpans { based_on, files, spans };
    ensure_unstreamed(&cluster, &change).await?;
    if has_new_file {
        writes.keep_undo_point().await?;
    }
    change_source(&writes, &caller, intent, change).await
}

/// What an importer has said of some files, as it is to be logged.
pub(super) struct CheckedFiles {
    pub files: Vec<(Source, KnownFile)>,
    pub spans: Vec<(Source, [Time; 2])>,
    has_new_file: bool,
}

/// Refuses files that are malformed, over their token's budget, or without their index.
pub(super) async fn check_files(
    cluster: &Cluster,
    caller: &Caller,
    ImportedFiles { mut files, not_streamed, span_starts, span_ends, .. }: ImportedFiles,
) -> Result<CheckedFiles, Refusal> {
    files.values_mut().filter(|file| file.index.is_none()).for_each(KnownFile::forget_index);
    if !(1..=KnownFile::PER_RECORD_MAX).contains(&files.len()) || !files.values().all(KnownFile::is_well_formed) {
        let detail = format!("give from 1 to {} `files`, as `tidewater import` does", KnownFile::PER_RECORD_MAX);
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    caller.account.scans.admit(SOURCE_PAGE_COST).await;
    let known = known_files(cluster).await?;
    caller.account.scans.admit(SOURCE_PAGE_COST * (known.len() / FILES_PER_PAGE) as u32).await;
    ensure_within_budget(&known, caller.name.as_deref(), &files)?;
    let indexes = Indexes::of(cluster).await?;
    let checks =
        files.iter().map(|(source, file)| indexes.ensure_stored(source, file, known.get(source).map(|old| &*old.file)));
    stream::iter(Vec::from_iter(checks)).buffer_unordered(CHECKS_AT_ONCE).try_collect::<()>().await?;
    // This record may replace runs whose rows have come, and nothing would show that afterwards.
    UnsentNodes::of(caller, cluster).await?.settle(&indexes, &known).await?;
    // If the record has an effect, the files are still as they were listed here.
    let has_new_rows = |source, file: &KnownFile| known.get(source).is_none_or(|old| old.file.rows() != file.rows());
    let supplying = files.iter().filter(|(source, file)| !not_streamed && has_new_rows(*source, file));
    // No call before this counts any more, whoever brings it, so no file need hold those seconds.
    let mut first_kept = 0;
    if supplying.clone().any(|(_, file)| file.index.is_some_and(|index| indexes.has_left(index.earliest))) {
        first_kept = expired_for_good(cluster).await?.map_or(0, |expired| expired.saturating_add(1));
    }
    let spans = Vec::from_iter(supplying.filter_map(|(source, file)| {
        let index = file.index?;
        let last = span_ends.get(source).map_or(index.latest, |&end| end.min(index.latest.saturating_add(LONGEST_DAY)));
        let first = index.earliest.max(first_kept).max(span_starts.get(source).copied().unwrap_or(0));
        (first <= last).then(|| (source.clone(), [first, last]))
    }));
    let has_new_file = files.keys().any(|source| known.get(source).is_none_or(|old| old.file.is_undone()));
    Ok(CheckedFiles { files: files.into_iter().collect(), spans, has_new_file })
}

pub(super) async fn ensure_unstreamed(cluster: &Cluster, change: &SourceChange) -> Result<(), Refusal> {
    let (end, outcomes) = (cluster.confirmed_end().await?, cluster.outcomes().await?);
    Ok(outcomes.look(end, |sources| sources.ensure_unstreamed(change)).await?.1?)
}
