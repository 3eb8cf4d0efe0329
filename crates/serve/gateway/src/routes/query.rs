//! SQL on one superstep.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode, Version};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt};
use tidewater_api::{
    COMPLETE_COLUMN, ExportFormat, QueryFormat, QueryOptions, Rows, STREAM_TIME_HEADER, Stamped, Statement,
    TIME_RESOLUTION_HEADER, Wanted,
};
use tidewater_frontend::Pin;
use tidewater_protocol::results::Stamp;
use tidewater_query::{Answer, Memory, Naming, Plan, Type, Value};

use crate::budget::Account;
use crate::http::streaming::ensure_framed;
use crate::http::{Query, Upload};
use crate::limits::{QUERY_BODY, Resource};
use crate::reads::download::{Download, Table, completeness};
use crate::reads::pins::{Moment, Pins, SharedPin};
use crate::reads::table::{Column, Encoder, Form, JsonRows, media_type, text_bytes};
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};
use crate::stamps::stamp_headers;

/// So many rows are encoded at a time, so that the encoder holds no copy of the whole answer.
const ENCODED_ROWS: usize = 1024;

/// Ask in SQL
///
/// One `SELECT`, answered from one superstep. SQL that is malformed or unsupported gets 400, and a query that is over a
/// budget, or depends on times or calls that are not kept, 422. An answer that may depend on what a cap has left out has
/// `"complete": false`, or as a table a last column `complete` of 0. A stream that cannot be finished breaks the
/// connection. The audit log keeps the SQL.
#[utoipa::path(post, path = "/v1/query", tag = "Reads", params(QueryOptions, Wanted), request_body = Statement,
    responses((status = OK, description = "The answer",
        content((Stamped<Rows> = "application/json"), (String = "text/csv"), ("application/vnd.apache.parquet")))),
)]
pub async fn query(
    State(pins): State<Arc<Pins>>,
    State(security): State<Arc<Security>>,
    State(naming): State<Arc<Naming>>,
    Extension(caller): Extension<Caller>,
    Query(options): Query<QueryOptions>,
    moment: Moment,
    version: Version,
    headers: HeaderMap,
    body: Upload,
) -> Result<Response, Refusal> {
    let received = body.receive(QUERY_BODY).await.map_err(|refusal| match refusal.status {
        StatusCode::PAYLOAD_TOO_LARGE => Refusal::malformed("the query is too long: the limit is 16 KiB"),
        _ => refusal,
    })?;
    let Statement { sql, stream } = received.json(&headers)?;
    tidewater_query::check_length(&sql)?;
    let format = match options.format {
        Some(QueryFormat::Json) if stream => return Err(Refusal::malformed("a stream's format is csv or parquet")),
        Some(QueryFormat::Parquet) => Some(ExportFormat::Parquet),
        format => (stream || format == Some(QueryFormat::Csv)).then_some(ExportFormat::Csv),
    };
    let audit = |superstep| security.audit().record(&caller, vec![Action::Query { sql: &sql, superstep }]);
    if !stream {
        let work = async |shared: Arc<SharedPin>| {
            // The line is synced while the workers scan, and no answer or refusal leaves without it.
            let (audited, answer) = futures::join!(
                audit(shared.pin().stamp().superstep),
                answer(shared.pin(), &sql, &naming, format, memory(&caller.account))
            );
            audited.and(answer)
        };
        return pins.inquire(&caller.account, moment, work).await;
    }
    ensure_framed(version)?;
    let download = Download::admit(pins, Arc::clone(&caller.account), moment).await?;
    let pin = download.pin().clone();
    audit(pin.stamp().superstep).await?;
    let mut rounding = None;
    let table = async {
        let memory = memory(&caller.account);
        let plan = Plan::of(&sql, &pin, &naming, &memory).await?;
        rounding = resolution(&plan);
        let Answer { cells, is_complete } = tidewater_query::stream(&plan, &pin, memory).await?;
        let width = plan.columns().len();
        let pages = cells.map_ok(move |page| if is_complete { page } else { marked(&page, width) });
        Ok(Table { columns: columns(&plan, is_complete), pages: pages.err_into().boxed(), is_complete })
    };
    let response = download.begin(format.unwrap_or_default(), table).await?;
    Ok(([(STREAM_TIME_HEADER, pin.summary().stream_time.time)], rounding, response).into_response())
}

pub(super) fn memory(account: &Arc<Account>) -> Memory {
    let account = Arc::clone(account);
    Memory::new(async move { account.queue_for(Resource::LargeQueries).await })
}

/// The whole answer, as a table or else as JSON.
async fn answer(
    pin: &Pin,
    sql: &str,
    naming: &Naming,
    format: Option<ExportFormat>,
    memory: Memory,
) -> Result<Response, Refusal> {
    let plan = Plan::of(sql, pin, naming, &memory).await?;
    let Answer { cells, is_complete } = tidewater_query::answer(&plan, pin, &memory).await?;
    let (width, columns) = (plan.columns().len(), columns(&plan, is_complete || format.is_none()));
    let (body_bytes, mut charge) = (text_bytes(&columns[..width], &cells), memory.charge());
    charge.set(size_of_val(&cells[..]) + body_bytes).await?;
    let mut body = Vec::with_capacity(body_bytes);
    let (Stamp { superstep, cutoff, .. }, stream_time) = (pin.stamp(), pin.summary().stream_time.time);
    let (stamp, notes) = (stamp_headers(superstep, cutoff), (completeness(is_complete), resolution(&plan)));
    let Some(format) = format else {
        let names = columns.iter().map(|column| column.name.clone()).collect();
        let (rows, time_resolution_s) = (JsonRows { columns: &columns, cells: &cells }, plan.time_resolution());
        let value = Rows { stream_time, columns: names, rows, complete: is_complete, time_resolution_s };
        serde_json::to_writer(&mut body, &Stamped { superstep, cutoff, value }).map_err(Refusal::unavailable)?;
        return Ok((stamp, notes, [(CONTENT_TYPE, "application/json")], body).into_response());
    };
    let (pages, mut encoder) = (cells.chunks(ENCODED_ROWS * width), Encoder::new(format, columns)?);
    for page in pages {
        body.extend_from_slice(&if is_complete { encoder.push(page) } else { encoder.push(&marked(page, width)) }?);
    }
    body.extend_from_slice(&encoder.finish()?);
    Ok((stamp, notes, [(STREAM_TIME_HEADER, stream_time)], [(CONTENT_TYPE, media_type(format))], body).into_response())
}

/// A table that is not complete says so in a column, which unlike a header stays with the rows wherever they are saved.
fn columns(plan: &Plan, is_complete: bool) -> Vec<Column> {
    let form = |shown_as| match shown_as {
        Type::Boolean => Form::Boolean,
        Type::Count => Form::Count,
        Type::Unsigned | Type::Id => Form::Unsigned,
        Type::Integer => Form::Wide,
        Type::Fraction => Form::Fraction,
        Type::Kind(names) => Form::Name(names),
        Type::Text => Form::Text(Arc::clone(plan.texts())),
    };
    let columns = plan.columns().iter().map(|column| Column { name: column.name.clone(), form: form(column.shown_as) });
    columns.chain((!is_complete).then(|| Column::count(COMPLETE_COLUMN))).collect()
}

/// Some rows, each with a 0 for that column.
fn marked(cells: &[Value], width: usize) -> Vec<Value> {
    cells.chunks(width).flat_map(|row| row.iter().copied().chain([0])).collect()
}

fn resolution(plan: &Plan) -> Option<[(&'static str, u32); 1]> {
    plan.time_resolution().map(|seconds| [(TIME_RESOLUTION_HEADER, seconds)])
}
