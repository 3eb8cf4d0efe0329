//! Updates and bulk imports. A write is checked whole, becomes one record, and is acknowledged when the log says so.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use bytes::Bytes;
use serde::Deserialize;
use tidewater_api::{
    BatchAcknowledgement, CHUNK_ROWS_MAX, CHUNK_ROWS_WITH_FIELDS_MAX, ImportedRule, MarkReason, PartOfImport,
    StoredChunk,
};
use tidewater_frontend::Writer;
use tidewater_host::{Store, StoreError};
use tidewater_model::hash::Digest;
use tidewater_model::{Batch, BulkChunk, ClusterId, Imported, Inserts, Position, Record, Source};
use tidewater_protocol::graph_sketch::GraphSketch;
use tidewater_protocol::memory::EndCounts;
use tidewater_protocol::sources::{Intent, Tally};
use tidewater_records::Numbering;
use utoipa::IntoParams;

use crate::cluster::anchored;
use crate::cluster::anchored::in_time;
use crate::cluster::{Cluster, START_WAIT};
use crate::http::{Query, Upload, media_type, offload};
use crate::limits::{BATCH_BODY, CHUNK_BODY, INLINE_PARSE_BYTES_MAX};
use crate::parse::{Clock, Subscribers, Updates, parser_for};
use crate::reads::numbers::ensure_in_graph;
use crate::reads::pins::Pins;
use crate::refusal::Refusal;
use crate::security::audit::SentMarks;
use crate::security::tokens::Role;
use crate::security::{Caller, Security};
use crate::writes::{CallDates, Dating, Kind, Logged, RecentEnds, UnloggedChunks, Write, Writes};

/// Earlier releases' loaders send this with history, which a window that ends now must still refuse.
#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "it is named only so that it is not refused")]
struct TrustTimes {
    /// Has no effect. Say where the window ends with `/v1/admin/advance`.
    trust_times: Option<bool>,
}

/// Write a batch of updates
///
/// 200 means that the whole batch is durable. After 429, 503 or no answer, send it again: each id applies once, and
/// `repeats` counts those that had been used. A new call within the span of an imported file gets 409, unless `imported`
/// says what is to become of it.
/// The role `analyst` may send flags, and only `writer` may insert or expire.
#[utoipa::path(post, path = "/v1/updates", tag = "Writes", params(PartOfImport, MarkReason, ImportedRule, TrustTimes),
    request_body(
        description = "Up to 10,000 updates. CSV has the header `source,seq,op,src,dst,weight,time`, \
            which `,duration,kind,answered,imei,cell` may follow.",
        content((Updates = "application/json"), (String = "text/csv")),
    ),
    responses((status = OK, description = "Durable", body = BatchAcknowledgement)),
)]
pub async fn updates(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    State(security): State<Arc<Security>>,
    (State(pins), State(numbering)): (State<Arc<Pins>>, State<Arc<Numbering>>),
    Extension(caller): Extension<Caller>,
    (Query(PartOfImport { import, take_old_calls }), Query(MarkReason { reason }), Query(ImportedRule { imported })): (
        Query<PartOfImport>,
        Query<MarkReason>,
        Query<ImportedRule>,
    ),
    headers: HeaderMap,
    body: Upload,
) -> Result<impl IntoResponse, Refusal> {
    let body = body.receive(BATCH_BODY).await?;
    let (parse, clock, bytes) = (parser_for(&media_type(&headers))?, cluster.clock().await?, body.bytes.clone());
    let (token, is_feed) = (caller.name.clone(), caller.is_feed);
    let sketch_key = if import.is_some() { writes.sketch_key() } else { None };
    let (now, dating) = (cluster.likely_time(), Dating::now(&cluster, take_old_calls));
    let runs_recent = RecentEnds::are_wanted(&cluster);
    let prepare = move || {
        let mut subscribers = Subscribers::new(*numbering);
        let mut batch = parse(&bytes, clock, &mut subscribers)?;
        if !batch.fields.is_empty() {
            clock.ensure_window()?;
        }
        batch.imported = Some(imported);
        let intent = intent_of(&batch, token.as_deref(), is_feed)?;
        let marks = SentMarks::of(&batch, reason.as_deref())?;
        batch.note =
            marks.as_ref().map(|marks| now.map(|now| Box::new(marks.note(token.as_deref(), now)))).transpose()?;
        let dates = (dating.judge_batch(&batch), RecentEnds::of_batch(runs_recent, &batch));
        let write = Write::of_updates(&Record::Batch(batch), intent, sketch_key);
        Ok::<_, Refusal>((write, marks, dates, subscribers.into_doubts()))
    };
    let (mut write, marks, (dates, recent_ends), doubts) =
        if body.bytes.len() <= INLINE_PARSE_BYTES_MAX { prepare()? } else { writes.parse(prepare).await?? };
    let demand = write.demand();
    caller.ensure_role(if demand.is_only_marks() && import.is_none() { Role::Analyst } else { Role::Writer })?;
    ensure_in_graph(&cluster, &pins, &caller.account, &doubts).await?;
    dates.admit(&cluster, write.intent()).await?;
    // An import's rows come in any order.
    if import.is_none() {
        dates.ensure_no_replay_ends(&cluster).await?;
    }
    let kind = if writes.note_import(import, &mut write).await? { Kind::Import } else { Kind::Batch };
    let mut admitted = writes.admit(&caller, kind, write).await?;
    dates.commit(&cluster).await?;
    let mut awaited = None;
    if let Some(marks) = marks {
        let after = cluster.reader(START_WAIT).await?.control().read(|state| state.declared().cutoff);
        admitted = admitted.of_request(marks.request());
        awaited = Some(security.audit().record_marks(&caller, marks, admitted.record(), after).await?);
    }
    security.audit().count_expiries(&caller, demand.expiries);
    let Logged { record, tally } = admitted.append_and_tally().await?;
    let position = record.position;
    if let Some(marks) = awaited {
        marks.logged_at(position);
    }
    writes.note_late(dates.late);
    let too_late_for_rules = writes.note_too_late(&recent_ends);
    Ok((
        anchored::header_of(record),
        Json(BatchAcknowledgement { late: dates.late, too_late_for_rules, ..acknowledgement(position, tally) }),
    ))
}

fn intent_of(batch: &Batch, token: Option<&str>, is_feed: bool) -> Result<Intent, Refusal> {
    let rule = "only a feed may close ids with a batch, and only those of its marks; use /v1/sources/close";
    let intent = Intent::of_batch(token, batch).filter(|_| is_feed || batch.closings.is_empty());
    intent.ok_or_else(|| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, rule))
}

fn acknowledgement(position: Position, Tally { repeats, has_closed_ids, imported }: Tally) -> BatchAcknowledgement {
    let skipped = if has_closed_ids { repeats } else { 0 };
    BatchAcknowledgement { position, repeats, skipped, imported, ..BatchAcknowledgement::default() }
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
    Extension(caller): Extension<Caller>,
    Query(ChunkId { source, seq }): Query<ChunkId>,
    body: Upload,
) -> Result<Json<StoredChunk>, Refusal> {
    let body = body.receive(CHUNK_BODY).await?;
    caller.account.charge_upload(BulkChunk::plain_bytes(&body.bytes).saturating_sub(body.bytes.len()));
    let _permit = writes.begin_chunk_check().await;
    let (clock, object) = (cluster.clock().await?, body.bytes.clone());
    let generation = cluster.writer(START_WAIT).await?.chunk_generation();
    let (now, dating) = (cluster.likely_time()?, Dating::now(&cluster, true));
    let (stored, chunk, dates) = offload(move || {
        let stored = StoredChunk { source, seq, digest: Digest::of(&object) };
        describe(unexamined(&stored, generation), &object, clock, None, dating)
            .map(|(chunk, .., dates)| (stored, chunk, dates))
    })
    .await??;
    dates.admit(&cluster, &intent_of_chunk(&caller, &chunk)).await?;
    let store = cluster.store().await?;
    UnloggedChunks::of(&caller, &cluster, now).await?.add(chunk.digest, now).await?;
    let key = chunk.key(cluster.known_id()?);
    store.put(&key, body.bytes.clone()).await?;
    if store.get(&key).await? != body.bytes {
        return Err(Refusal::unavailable("the store gave back something other than what was put in"));
    }
    Ok(Json(stored))
}

/// Log a stored chunk
///
/// This applies those of its rows whose ids are new. Workers read them from the store, and the log keeps a copy.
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
    let _permit = writes.begin_chunk_check().await;
    // A record that named a missing or wrongly described object would stop every superstep after it, for ever.
    let writer = cluster.writer(START_WAIT).await?;
    let (chunk, object) = find_chunk(writer, cluster.known_id()?, &stored).await?;
    caller.account.charge_upload(object.len().max(BulkChunk::plain_bytes(&object)));
    writer.store().confirm(&chunk.key(cluster.known_id()?)).await?;
    let clock = cluster.clock().await?;
    let sketch_key = writes.sketch_key();
    let (copy, now, dating) = (object.clone(), cluster.likely_time()?, Dating::now(&cluster, take_old_calls));
    let (mut chunk, ends, call_records, recent_ends, dates) =
        offload(move || describe(chunk, &object, clock, sketch_key, dating)).await??;
    chunk.imported = chunk.latest.map(|latest| (imported, [chunk.earliest, latest]));
    let intent = intent_of_chunk(&caller, &chunk);
    dates.admit(&cluster, &intent).await?;
    if import.is_none() {
        dates.ensure_no_replay_ends(&cluster).await?;
    }
    let write = Write::of_updates(&Record::Bulk(chunk.clone()), intent, sketch_key);
    let mut write = write.with_rows(&ends, call_records);
    writes.note_import(import, &mut write).await?;
    let admitted = writes.admit(&caller, Kind::Import, write).await?;
    let last_piece = writes.keep_chunk(writer, &chunk, &copy).await?;
    dates.commit(&cluster).await?;
    let Logged { record, tally } = admitted.with_piece(last_piece).append_and_tally().await?;
    let settling = async {
        if !in_time(writer.is_chunk_kept(&chunk)).await? {
            return Err(Refusal::unavailable("the chunk was stored too long ago"));
        }
        UnloggedChunks::of(&caller, &cluster, now).await?.remove(chunk.digest).await
    };
    settling.await.map_err(Refusal::in_doubt)?;
    writes.note_late(dates.late);
    let too_late_for_rules = writes.note_too_late(&recent_ends);
    Ok(Json(BatchAcknowledgement { late: dates.late, too_late_for_rules, ..acknowledgement(record.position, tally) }))
}

fn intent_of_chunk(caller: &Caller, chunk: &BulkChunk) -> Intent {
    let seqs = chunk.seqs().and_then(Iterator::max).map(|last| (&chunk.source, chunk.seq..=last));
    Intent::new(caller.name.as_deref(), seqs)
}

/// Looks for a stored chunk in the generations that are open.
async fn find_chunk(writer: &Writer, cluster: ClusterId, stored: &StoredChunk) -> Result<(BulkChunk, Bytes), Refusal> {
    let mut refusal =
        Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, "there is no such chunk, or not any more; store it first");
    for generation in writer.control().read(|state| state.chunks().open()).rev() {
        let chunk = unexamined(stored, generation);
        match writer.store().get(&chunk.key(cluster)).await {
            Ok(object) => return Ok((chunk, object)),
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

/// A chunk's record, worked out from its object and not taken from the client. Also its rows' ends, how many of them
/// have fields, when those stop being recent, and how their dates lie to the window.
fn describe(
    chunk: BulkChunk,
    object: &[u8],
    clock: Clock,
    sketch_key: Option<u64>,
    dating: Dating,
) -> Result<(BulkChunk, EndCounts, u64, RecentEnds, CallDates), Refusal> {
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
    Ok((chunk, ends, fields.iter().count() as u64, recent_ends, dating.judge((1..).zip(edges.iter().copied()))))
}
