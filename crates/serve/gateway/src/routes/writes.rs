//! Batches of updates. A write is checked whole, becomes one record, and is acknowledged when the log says so.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use tidewater_api::{BatchAcknowledgement, ImportedRule, MarkReason, PartOfImport};
use tidewater_model::{Batch, Position, Record};
use tidewater_protocol::sources::{Intent, Tally};
use tidewater_records::Numbering;
use utoipa::IntoParams;

use crate::cluster::named_writes;
use crate::cluster::{Cluster, START_WAIT};
use crate::http::{Query, Upload, media_type};
use crate::limits::{BATCH_BODY, INLINE_PARSE_BYTES_MAX};
use crate::parse::{Subscribers, Updates, parser_for};
use crate::reads::numbers::ensure_in_graph;
use crate::reads::pins::Pins;
use crate::refusal::Refusal;
use crate::security::audit::SentMarks;
use crate::security::tokens::Role;
use crate::security::{Caller, Security};
use crate::writes::{Dating, Forgets, Kind, RecentEnds, Write, Writes, forgetting};

/// Earlier releases' loaders send this with history, which a window that ends now must still refuse.
#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "it is named only so that it is not refused")]
pub(super) struct TrustTimes {
    /// Has no effect. Say where the window ends with `/v1/admin/advance`.
    trust_times: Option<bool>,
}

/// Write a batch of updates
///
/// 200 means that the whole batch is durable. After 429, 503 or no answer, send it again: each id applies once, and
/// `repeats` counts those that had been used. A new call within the span of an imported file gets 409, unless `imported`
/// says what is to become of it.
/// The role `analyst` may send flags, and only `writer` may insert, expire or forget.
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
    let (now, dating) = (cluster.likely_time(), Dating::now(&cluster, take_old_calls).await?);
    let runs_recent = RecentEnds::are_wanted(&cluster);
    let forgetting = forgetting(&cluster);
    let prepare = move || {
        let mut subscribers = Subscribers::new(*numbering);
        let mut batch = parse(&bytes, clock, &mut subscribers)?;
        if !batch.fields.is_empty() {
            clock.ensure_window()?;
        }
        let forgets = Forgets::date(&mut batch, clock.now, forgetting)?;
        batch.imported = Some(imported);
        let intent = intent_of(&batch, token.as_deref(), is_feed)?;
        let marks = SentMarks::of(&batch, reason.as_deref())?;
        batch.note =
            marks.as_ref().map(|marks| now.map(|now| Box::new(marks.note(token.as_deref(), now)))).transpose()?;
        let earliest = batch.updates.iter().filter_map(|update| update.change.call_time()).min();
        let dates = (dating.judge_batch(&batch), RecentEnds::of_batch(runs_recent, &batch), earliest);
        let write = Write::of_updates(&Record::Batch(batch), intent, sketch_key);
        Ok::<_, Refusal>((write, (marks, forgets), dates, subscribers.into_doubts()))
    };
    let (mut write, (marks, mut forgets), (dates, recent_ends, earliest), doubts) =
        if body.bytes.len() <= INLINE_PARSE_BYTES_MAX { prepare()? } else { writes.parse(prepare).await?? };
    let demand = write.demand();
    let is_for_analysts = demand.is_only_marks() && forgets.is_empty() && import.is_none();
    caller.ensure_role(if is_for_analysts { Role::Analyst } else { Role::Writer })?;
    ensure_in_graph(&cluster, &pins, &caller.account, &doubts).await?;
    dates.admit(&cluster, write.intent()).await?;
    forgets.admit(&cluster, &pins, &caller.account, write.intent()).await?;
    // An import's rows come in any order.
    if import.is_none() {
        dates.ensure_no_replay_ends(&cluster, write.intent()).await?;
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
    let logged = admitted.append_and_tally().await?;
    let position = logged.record.position;
    if let Some(marks) = awaited {
        marks.logged_at(position);
    }
    forgets.confirm(&cluster, &pins, &caller.account, &logged).await?;
    writes.note_late(dates.late);
    let answer = BatchAcknowledgement {
        late: dates.late,
        too_late_for_rules: writes.note_too_late(&recent_ends, &logged),
        forgotten: logged.count_forgotten(&cluster, earliest, logged.read_calls()).await?,
        imported_repeats: logged.count_imported_repeats(&cluster).await?,
        ..acknowledgement(position, logged.tally)
    };
    Ok((named_writes::header_of(logged.record), Json(answer)))
}

fn intent_of(batch: &Batch, token: Option<&str>, is_feed: bool) -> Result<Intent, Refusal> {
    let rule = "only a feed may close ids with a batch, and only those of its marks; use /v1/sources/close";
    let intent = Intent::of_batch(token, batch).filter(|_| is_feed || batch.closings.is_empty());
    intent.ok_or_else(|| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, rule))
}

pub(super) fn acknowledgement(
    position: Position,
    Tally { repeats, has_closed_ids, imported }: Tally,
) -> BatchAcknowledgement {
    let skipped = if has_closed_ids { repeats } else { 0 };
    BatchAcknowledgement { position, repeats, skipped, imported, ..BatchAcknowledgement::default() }
}
