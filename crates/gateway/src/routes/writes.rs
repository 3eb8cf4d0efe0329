//! Updates and bulk imports. A write is checked whole, becomes one record, and is acknowledged when the log says so.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use serde::Deserialize;
use tidewater_api::{Acknowledgement, CHUNK_ROWS_MAX, StoredChunk};
use tidewater_engine::Intent;
use tidewater_host::{Store, StoreError};
use tidewater_model::hash::Digest;
use tidewater_model::{Batch, BulkChunk, Change, Record, Source};
use utoipa::IntoParams;

use crate::cluster::Cluster;
use crate::http::{Query, Upload, media_type, offload};
use crate::limits::{BATCH_BODY, CHUNK_BODY, INLINE_PARSE_BYTES_MAX};
use crate::parse::{Clock, Updates, parser_for};
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::tokens::Role;
use crate::security::{Caller, Security};
use crate::writes::{Kind, Writes};

/// Write a batch of updates
///
/// 200 means that the whole batch is durable. After 429, 503 or no answer, send it again: each id applies once.
/// The role `analyst` may send flags, and only `writer` may insert or expire.
#[utoipa::path(post, path = "/v1/updates", tag = "Writes",
    request_body(
        description = "Up to 10,000 updates. CSV has the header `source,seq,op,src,dst,weight,time`.",
        content((Updates = "application/json"), (String = "text/csv")),
    ),
    responses((status = OK, description = "Durable", body = Acknowledgement)),
)]
pub async fn updates(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Acknowledgement>, Refusal> {
    let body = body.receive(BATCH_BODY).await?;
    let (parse, clock, bytes) = (parser_for(&media_type(&headers))?, cluster.clock().await?, body.bytes.clone());
    let token = caller.name.clone();
    let prepare = move || {
        let batch = parse(&bytes, clock)?;
        let intent = Intent::new(token.as_deref(), batch.runs().map(|(source, seqs, _)| (source, seqs)));
        Ok::<_, Refusal>((Record::Batch(batch.clone()).encode(), intent, batch))
    };
    let (record, intent, batch) =
        if body.bytes.len() <= INLINE_PARSE_BYTES_MAX { prepare()? } else { writes.parse(prepare).await?? };
    caller.ensure_role(role_for(&batch))?;
    let kind = writes.kind_of(&batch);
    writes.admit(kind, has_inserts(&batch), intent).await?;
    security.audit().record(&caller, flags(&batch)).await?;
    let expiries = batch.updates.iter().filter(|update| matches!(update.change, Change::Expire { .. }));
    security.audit().count_expiries(&caller, expiries.count() as u64);
    Ok(Json(Acknowledgement { position: writes.append(kind, record, batch.updates.len() as u64).await? }))
}

fn role_for(batch: &Batch) -> Role {
    let only_marks = batch.updates.iter().all(|update| update.change.is_mark());
    if only_marks { Role::Analyst } else { Role::Writer }
}

fn has_inserts(batch: &Batch) -> bool {
    batch.updates.iter().any(|update| matches!(update.change, Change::Insert(edge) if edge.src != edge.dst))
}

fn flags(batch: &Batch) -> Vec<Action<'_>> {
    let actions = batch.updates.iter().filter_map(|update| {
        let (source, seq) = (&batch.sources[usize::from(update.source)], update.seq);
        match update.change {
            Change::Flag(subscriber) => Some(Action::Flag { subscriber, source, seq }),
            Change::Clear(subscriber) => Some(Action::Clear { subscriber, source, seq }),
            Change::Unflag(subscriber) => Some(Action::Unflag { subscriber, source, seq }),
            Change::Insert(_) | Change::Expire { .. } => None,
        }
    });
    actions.collect()
}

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
/// For `tidewater import --bulk`. The chunk is checked, stored and read back, but has no effect until it is logged.
#[utoipa::path(post, path = "/v1/imports/chunks", tag = "Writes", params(ChunkId),
    request_body(content(("application/vnd.tidewater"))),
    responses((status = OK, description = "Stored", body = StoredChunk)),
)]
pub async fn store_chunk(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    Query(ChunkId { source, seq }): Query<ChunkId>,
    body: Upload,
) -> Result<Json<StoredChunk>, Refusal> {
    let body = body.receive(CHUNK_BODY).await?;
    let _permit = writes.begin_chunk_check().await;
    let (clock, object) = (cluster.clock().await?, body.bytes.clone());
    let (stored, chunk) = offload(move || {
        let stored = StoredChunk { source, seq, digest: Digest::of(&object) };
        describe(&stored, &object, clock).map(|chunk| (stored, chunk))
    })
    .await??;
    let store = cluster.store().await?;
    store.put(&chunk.key(), body.bytes.clone()).await?;
    if store.get(&chunk.key()).await? != body.bytes {
        return Err(Refusal::unavailable("the store gave back something other than what was put in"));
    }
    Ok(Json(stored))
}

/// Log a stored chunk
///
/// This applies those of its rows whose ids are new. From then on the store holds the only copy of acknowledged data,
/// so it must keep three synced copies of everything.
#[utoipa::path(post, path = "/v1/imports", tag = "Writes", request_body = StoredChunk,
    responses((status = OK, description = "Durable", body = Acknowledgement)),
)]
pub async fn log_chunk(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Acknowledgement>, Refusal> {
    let stored: StoredChunk = body.json(&headers).await?;
    let _permit = writes.begin_chunk_check().await;
    // A record that named a missing or wrongly described object would stop every superstep after it, for ever.
    let (store, key) = (cluster.store().await?, unexamined(&stored).key());
    let object = match store.get(&key).await {
        Err(StoreError::Missing(_)) => {
            return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, "there is no such chunk; store it first"));
        }
        object => object?,
    };
    store.confirm(&key).await?;
    let clock = cluster.clock().await?;
    let chunk = offload(move || describe(&stored, &object, clock)).await??;
    let seqs = chunk.seqs().and_then(Iterator::max).map(|last| (&chunk.source, chunk.seq..=last));
    writes.admit(Kind::Import, chunk.latest.is_some(), Intent::new(caller.name.as_deref(), seqs)).await?;
    let rows = chunk.rows;
    Ok(Json(Acknowledgement { position: writes.append(Kind::Import, Record::Bulk(chunk).encode(), rows).await? }))
}

/// Enough of a chunk's record to find its object and unpack it.
fn unexamined(stored: &StoredChunk) -> BulkChunk {
    BulkChunk { source: stored.source.clone(), seq: stored.seq, digest: stored.digest, rows: 0, latest: None }
}

/// A chunk's record, worked out from its object and not taken from the client.
fn describe(stored: &StoredChunk, object: &[u8], clock: Clock) -> Result<BulkChunk, Refusal> {
    let chunk = unexamined(stored);
    let edges = chunk.unpack(object).map_err(Refusal::malformed)?;
    if edges.len() > CHUNK_ROWS_MAX {
        let detail = format!("a chunk holds at most {CHUNK_ROWS_MAX} inserts; split it");
        return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
    }
    for (row, edge) in (1..).zip(&edges) {
        clock.check(edge.time).map_err(|fault| Refusal::bad_row(row, fault))?;
    }
    let latest = edges.iter().filter(|edge| edge.src != edge.dst).map(|edge| edge.time).max();
    let chunk = BulkChunk { rows: edges.len() as u64, latest, ..chunk };
    chunk.seqs().ok_or_else(|| Refusal::malformed("the numbers of its rows run out of 64 bits; start lower"))?;
    Ok(chunk)
}
