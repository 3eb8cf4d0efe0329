//! The chunks of a bulk import. Each is stored, and then named by one record of the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use bytes::Bytes;
use serde::Deserialize;
use tidewater_api::{
    BatchAcknowledgement, CHUNK_ROWS_MAX, CHUNK_ROWS_WITH_FIELDS_MAX, ImportedRule, NO_SUCH_CHUNK, PartOfImport,
    StoredChunk,
};
use tidewater_frontend::Writer;
use tidewater_host::{Store, StoreError};
use tidewater_model::hash::Digest;
use tidewater_model::{BulkChunk, ClusterId, Imported, Inserts, Record, Source};
use tidewater_protocol::graph_sketch::GraphSketch;
use tidewater_protocol::memory::EndCounts;
use tidewater_protocol::sources::Intent;
use utoipa::IntoParams;

use super::writes::{TrustTimes, acknowledgement};
use crate::cluster::orders::in_time;
use crate::cluster::{Cluster, START_WAIT};
use crate::http::{Query, Upload, offload};
use crate::limits::CHUNK_BODY;
use crate::parse::Clock;
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::writes::{Dating, Description, Kind, RecentEnds, UnloggedChunks, Write, Writes};

/// The id of a chunk's first row. The other rows count up from it.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ChunkId {
    #[param(value_type = String)]
    source: Source,
    seq: u64,
}

/// Store a chunk of a bulk import
///
/// For `tidewater import --bulk`. The chunk is checked and stored, but has no effect until it is logged.
#[utoipa::path(post, path = "/v1/imports/chunks", tag = "Writes", params(ChunkId),
    request_body(content(("application/vnd.tidewater"))),
    responses((status = OK, description = "Stored", body = StoredChunk)),
)]
pub async fn store_chunk(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    Query(ChunkId { source, seq }): Query<ChunkId>,
    body: Upload,
) -> Result<Json<StoredChunk>, Refusal> {
    let body = body.receive(CHUNK_BODY).await?;
    caller.account.charge_upload(BulkChunk::plain_bytes(&body.bytes).saturating_sub(body.bytes.len()));
    let _permit = writes.chunks.begin_check().await;
    let (clock, object) = (cluster.clock().await?, body.bytes.clone());
    let generation = cluster.writer(START_WAIT).await?.chunk_generation();
    let (now, dating) = (cluster.likely_time()?, Dating::now(&cluster, true).await?);
    let (sketch_key, began) = (writes.sketch_key(), Instant::now());
    let (stored, description) = offload(move || {
        let stored = StoredChunk { source, seq, digest: Digest::of(&object) };
        describe(unexamined(&stored, generation), &object, clock, sketch_key, dating).map(|it| (stored, it))
    })
    .await??;
    let Description { chunk, dates, .. } = &description;
    dates.admit(&cluster, &intent_of_chunk(&caller, chunk)).await?;
    let store = cluster.store().await?;
    UnloggedChunks::of(&caller, &cluster, now).await?.add(chunk.digest, now).await?;
    store.put(&chunk.key(cluster.known_id()?), body.bytes.clone()).await?;
    writes.chunks.remember(description, began);
    Ok(Json(stored))
}

/// Log a stored chunk
///
/// This applies those of its rows whose ids are new. Workers read them from the store. After 422 the chunk is gone or damaged, and
/// must be stored again. The log keeps a copy, unless `/v1/imports/saved` says otherwise.
#[utoipa::path(post, path = "/v1/imports", tag = "Writes", params(PartOfImport, ImportedRule, TrustTimes), request_body = StoredChunk,
    responses((status = OK, description = "Durable", body = BatchAcknowledgement)),
)]
pub async fn log_chunk(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    Query(PartOfImport { import, take_old_calls }): Query<PartOfImport>,
    Query(ImportedRule { imported }): Query<ImportedRule>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<BatchAcknowledgement>, Refusal> {
    let stored: StoredChunk = body.json(&headers).await?;
    if imported == Imported::Skip {
        return Err(Refusal::malformed(
            "no call of a chunk can be skipped; send its rows to /v1/updates?imported=skip",
        ));
    }
    let _permit = writes.chunks.begin_check().await;
    // A record that named a missing or wrongly described object would stop every superstep after it, for ever.
    let writer = cluster.writer(START_WAIT).await?;
    let (chunk, object) = find_chunk(writer, cluster.known_id()?, &stored).await?;
    caller.account.charge_upload(object.len().max(BulkChunk::plain_bytes(&object)));
    writer.store().confirm(&chunk.key(cluster.known_id()?)).await?;
    let clock = cluster.clock().await?;
    let sketch_key = writes.sketch_key();
    let (copy, now, dating) = (object.clone(), cluster.likely_time()?, Dating::now(&cluster, take_old_calls).await?);
    // It was stored as if old calls were taken, and perhaps before the window's end was set.
    let recalled = writes.chunks.recall(&chunk, sketch_key).filter(|it| take_old_calls && it.dates.has_end_of(dating));
    let Description { mut chunk, ends, call_records, recent_ends, dates, .. } = match recalled {
        Some(description) => description,
        None => offload(move || describe(chunk, &object, clock, sketch_key, dating)).await??,
    };
    chunk.imported = chunk.latest.map(|latest| (imported, [chunk.earliest, latest]));
    let intent = intent_of_chunk(&caller, &chunk);
    dates.admit(&cluster, &intent).await?;
    if import.is_none() {
        dates.ensure_no_replay_ends(&cluster, &intent).await?;
    }
    let write = Write::of_updates(&Record::Bulk(chunk.clone()), intent, sketch_key);
    let mut write = write.with_rows(&ends, call_records);
    writes.note_import(import, &mut write).await?;
    let admitted = writes.admit(&caller, Kind::Import, write).await?;
    let last_piece = writes.chunks.keep(writer, &chunk, &copy, writes.declared_rows(import).await?).await?;
    dates.commit(&cluster).await?;
    let logged = admitted.with_piece(last_piece).append_and_tally().await?;
    let settling = async {
        if !in_time(writer.is_chunk_kept(&chunk)).await? {
            return Err(Refusal::unavailable("the chunk was stored too long ago"));
        }
        UnloggedChunks::of(&caller, &cluster, now).await?.remove(chunk.digest).await
    };
    settling.await.map_err(Refusal::in_doubt)?;
    writes.note_late(dates.late);
    let earliest = chunk.latest.and(Some(chunk.earliest));
    let read_calls = move || chunk.unpack_edges(&copy).expect("it has been read before");
    Ok(Json(BatchAcknowledgement {
        late: dates.late,
        too_late_for_rules: writes.note_too_late(&recent_ends, &logged),
        forgotten: logged.count_forgotten(&cluster, earliest, read_calls).await?,
        ..acknowledgement(logged.record.position, logged.tally)
    }))
}

fn intent_of_chunk(caller: &Caller, chunk: &BulkChunk) -> Intent {
    let seqs = chunk.seqs().and_then(Iterator::max).map(|last| (&chunk.source, chunk.seq..=last));
    Intent::new(caller.name.as_deref(), seqs)
}

/// Looks for a sound copy of a stored chunk in the generations that are open.
async fn find_chunk(writer: &Writer, cluster: ClusterId, stored: &StoredChunk) -> Result<(BulkChunk, Bytes), Refusal> {
    let mut refusal = Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, NO_SUCH_CHUNK);
    for generation in writer.control().read(|state| state.chunks().open()).rev() {
        let chunk = unexamined(stored, generation);
        match writer.store().get(&chunk.key(cluster)).await {
            Ok(object) => {
                if let Ok(found) = offload(move || chunk.check(&object).map(|()| (chunk, object))).await? {
                    return Ok(found);
                }
            }
            Err(StoreError::Missing(_)) => {}
            // While one endpoint is down, nothing is known to be missing. It may yet be found in the other generation.
            Err(error) => refusal = error.into(),
        }
    }
    Err(refusal)
}

/// Enough of a chunk's record to find its object and unpack it.
fn unexamined(StoredChunk { source, seq, digest }: &StoredChunk, generation: u64) -> BulkChunk {
    BulkChunk {
        source: source.clone(),
        seq: *seq,
        digest: *digest,
        generation,
        rows: 0,
        latest: None,
        sketch: Vec::new(),
        slices: BTreeMap::new(),
        earliest: 0,
        imported: None,
    }
}

fn describe(
    chunk: BulkChunk,
    object: &[u8],
    clock: Clock,
    sketch_key: Option<u64>,
    dating: Dating,
) -> Result<Description, Refusal> {
    let rows_max = if BulkChunk::has_fields(object) { CHUNK_ROWS_WITH_FIELDS_MAX } else { CHUNK_ROWS_MAX };
    let Some(Inserts { edges, fields }) = chunk.unpack_up_to(rows_max, object).map_err(Refusal::malformed)? else {
        let detail = format!("a chunk holds at most {rows_max} inserts; split it");
        return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
    };
    if !fields.is_empty() {
        clock.ensure_window()?;
    }
    let mut ends = EndCounts::default();
    edges.iter().for_each(|edge| ends.add(*edge));
    let dates = || edges.iter().filter(|edge| edge.src != edge.dst).map(|edge| edge.time);
    let latest = dates().max();
    let sketch = sketch_key.map(|key| GraphSketch::of_edges(edges.iter().copied(), key).into_bytes());
    let earliest = dates().min().unwrap_or(0);
    let (rows, sketch) = (edges.len() as u64, sketch.unwrap_or_default());
    let chunk = BulkChunk { rows, earliest, latest, sketch, ..chunk };
    chunk.seqs().ok_or_else(|| Refusal::malformed("the numbers of its rows run out of 64 bits; start lower"))?;
    let recent_ends = RecentEnds::of(true, edges.iter().enumerate().map(|(row, &edge)| (edge, fields.get(row))));
    let (call_records, dates) = (fields.iter().count() as u64, dating.judge((1..).zip(edges.iter().copied())));
    Ok(Description { chunk, sketch_key, ends, call_records, recent_ends, dates })
}
