//! Whole tables of one superstep, which the workers hold still while later ones go on.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::{StatusCode, Version};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tidewater_api::{
    COMPLETE_COLUMN, Export, ExportFormat, ExportOptions, PACKED_ACTIVITY_COLUMN, Pinned, Stamped,
    TIME_RESOLUTION_HEADER, UNSCORED_HEADER, Wanted,
};
use tidewater_frontend::{Pages, Pin};
use tidewater_inquiry::{Scorers, time_resolution};
use tidewater_model::{Activity, ActivityTotals, Mark, Window};
use tidewater_programs::Meaning;
use tidewater_query::{Naming, Plan};
use utoipa::IntoParams;

use crate::budget::Account;
use crate::cluster::Cluster;
use crate::http::streaming::ensure_framed;
use crate::http::{Query, Segment};
use crate::limits::Resource;
use crate::reads::download::{Download, Table};
use crate::reads::floors::Floored;
use crate::reads::pins::{Moment, Pins};
use crate::reads::table::{Column, Form, push_bytes};
use crate::reads::view::View;
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};
use crate::stamps::stamped;

/// Export a table
///
/// Rows come in any order, except in the ring list. An export that cannot be finished breaks the connection.
/// The results of a program that has reached its limit on rounds have one more column, `converged`, which is 0.
/// If any row's counts have reached a cap, there is a column `complete`, which is 0 in those rows.
#[utoipa::path(get, path = "/v1/export/{table}", tag = "Reads",
    params(("table" = inline(Export), Path), ExportOptions, Wanted),
    responses((status = OK, description = "The table", content((String = "text/csv"), ("application/vnd.apache.parquet")))),
)]
pub async fn export(
    State(cluster): State<Arc<Cluster>>,
    State(pins): State<Arc<Pins>>,
    State(security): State<Arc<Security>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    Extension(caller): Extension<Caller>,
    Segment(table): Segment,
    Query(options): Query<ExportOptions>,
    moment: Moment,
    version: Version,
) -> Result<Response, Refusal> {
    let no_table = || format!("the tables are {}", Export::ALL.map(Export::name).join(", "));
    let table = Export::named(&table).ok_or_else(|| Refusal::new(StatusCode::NOT_FOUND, no_table()))?;
    ensure_framed(version)?;
    let download = Download::admit(pins, Arc::clone(&account), moment).await?;
    let pin = download.pin().clone();
    let contents = async {
        let is_complete = is_complete(&pin, table, options.program.as_deref(), &account).await?;
        let (columns, pages) = cells(&cluster, &pin, &scorers, table, &options, is_complete)?;
        Ok(Table { columns, pages: pages.err_into().boxed(), is_complete })
    };
    let response = download.begin(options.format, contents).await?;
    let action = Action::Export { table: table.name(), superstep: pin.stamp().superstep };
    security.audit().record(&caller, vec![action]).await?;
    let resolution = (table == Export::Edges).then(|| [(TIME_RESOLUTION_HEADER, time_resolution(&pin).to_string())]);
    let has_unscored = table == Export::Subscribers && leaves_hubs_unscored(&pin, options.program.as_deref());
    Ok((resolution, has_unscored.then_some([(UNSCORED_HEADER, "hubs")]), response).into_response())
}

fn leaves_hubs_unscored(pin: &Pin, program: Option<&str>) -> bool {
    let layout = pin.layout();
    let program = program.map_or(Some(0), |name| layout.program(name));
    program.is_some_and(|program| layout.schemas[program].columns.iter().any(|it| it.meaning == Meaning::Unscored))
}

/// Whether no row has reached a cap, which must be known before the first is sent.
async fn is_complete(pin: &Pin, table: Export, program: Option<&str>, account: &Arc<Account>) -> Result<bool, Refusal> {
    let layout = pin.layout();
    let schema = program.map_or(Some(0), |name| layout.program(name)).map(|program| &layout.schemas[program]);
    let sql = match (table, schema) {
        (Export::Activity, _) if has_cut_seconds(pin).await? => return Ok(false),
        (Export::Activity, _) => "SELECT kind FROM links".into(),
        (Export::Subscribers, Some(schema)) if !schema.caps().is_empty() => {
            let columns = Vec::from_iter(schema.columns.iter().map(|it| format!("{}_{}", schema.name, it.name)));
            format!("SELECT {} FROM subscribers", columns.join(", "))
        }
        _ => return Ok(true),
    };
    let memory = super::query::memory(account);
    let plan = Plan::of(&sql, pin, &Naming::default(), &memory).await?;
    Ok(tidewater_query::is_complete(&plan, pin, &memory).await?)
}

/// No table of SQL has the seconds unless a program counts them.
async fn has_cut_seconds(pin: &Pin) -> Result<bool, Refusal> {
    let is_in = |page: Vec<(u64, ActivityTotals)>| async move { page.iter().any(|(_, totals)| may_be_cut(totals)) };
    Ok(pin.activities().try_any(is_in).await?)
}

fn may_be_cut(totals: &ActivityTotals) -> bool {
    totals.seconds >= u16::MAX.into()
}

/// A table's columns, and pages of its cells, row after row.
fn cells(
    cluster: &Cluster,
    pin: &Pin,
    scorers: &Scorers,
    table: Export,
    options: &ExportOptions,
    is_complete: bool,
) -> Result<(Vec<Column>, Pages<u64>), Refusal> {
    let (program, raw) = (options.program.as_deref(), options.raw);
    let ids = |names: &[&str]| Vec::from_iter(names.iter().copied().map(Column::unsigned));
    let counts = |names: &[&str]| Vec::from_iter(names.iter().copied().map(Column::count));
    Ok(match table {
        Export::Subscribers => {
            let View { program, columns } =
                View::of_vertices(pin.control(), pin.layout(), pin.stamp(), scorers, program, raw)?;
            let width = columns.len();
            // A column, unlike a header, stays with the rows wherever they are saved.
            let has_converged = pin.stamp().has_converged(program);
            let warning = counts(if has_converged { &[] } else { &["converged"] });
            let capped = (!is_complete).then(|| pin.layout().schemas[program].clone());
            let completeness = counts(if is_complete { &[] } else { &[COMPLETE_COLUMN] });
            let pages = flatten(pin.results(), move |cells, result| {
                cells.push(result.id);
                cells.extend(&result.rows[program][..width]);
                cells.extend((!has_converged).then_some(0));
                cells.extend(capped.as_ref().map(|schema| u64::from(schema.is_complete(&result.rows[program]))));
                cells.push(result.owner as u64);
            });
            ([ids(&["id"]), columns, warning, completeness, counts(&["worker"])].concat(), pages)
        }
        Export::Edges => (
            [ids(&["src", "dst"]), counts(&["weight", "time"])].concat(),
            flatten(pin.edges(), |cells, edge| {
                cells.extend([edge.src, edge.dst, edge.weight.into(), edge.time.into()])
            }),
        ),
        Export::Owners => (
            vec![Column::unsigned("id"), Column::count("worker")],
            flatten(pin.owners(), |cells, (id, rank)| cells.extend([id, rank as u64])),
        ),
        Export::Flags | Export::Cleared if options.notes => {
            (ids(&["subscriber", "note"]), marks_with_notes(pin, table == Export::Cleared))
        }
        Export::Flags | Export::Cleared => {
            (ids(&["subscriber"]), flatten(pin.marked(table == Export::Cleared), |cells, id| cells.push(id)))
        }
        Export::Activity => {
            let is_marked = !is_complete && (options.caps || options.format == ExportFormat::Parquet);
            activities(pin, options.format, is_marked)
        }
        Export::Rings => {
            let name = program.map_or_else(|| cluster.ring_program(pin.layout()), str::to_owned);
            let View { program, columns } =
                View::of_groups(pin.control(), pin.layout(), pin.stamp(), scorers, &name, raw)?;
            let (width, pin) = (columns.len(), pin.clone());
            let ranking = stream::once(async move { pin.ranking(program).await }).boxed();
            (columns, flatten(ranking, move |cells, row| cells.extend(&row[..width])))
        }
    })
}

/// A mark that has no note has the checksum 0.
fn marks_with_notes(pin: &Pin, is_cleared: bool) -> Pages<u64> {
    flatten(pin.noted_marks(), move |cells, (id, mark, note)| {
        if (mark == Mark::Cleared) == is_cleared {
            cells.extend([id, note.map_or(0, |note| note.checksum())]);
        }
    })
}

fn activities(pin: &Pin, format: ExportFormat, is_marked: bool) -> (Vec<Column>, Pages<u64>) {
    let counts = ActivityTotals::NAMES.into_iter().chain(is_marked.then_some(COMPLETE_COLUMN)).map(Column::count);
    let mut columns = Vec::from_iter([Column::unsigned("id")].into_iter().chain(counts));
    let write_totals = move |cells: &mut Vec<u64>, (id, totals): (u64, ActivityTotals)| {
        let has_all_links =
            totals.handsets < Activity::HANDSETS_MAX as u64 && totals.cells < Activity::CELLS_MAX as u64;
        let is_complete = has_all_links && !may_be_cut(&totals);
        cells.extend([id].into_iter().chain(totals.values()).chain(is_marked.then_some(is_complete.into())))
    };
    if format == ExportFormat::Csv {
        return (columns, flatten(pin.activities(), write_totals));
    }
    columns.push(Column { name: PACKED_ACTIVITY_COLUMN.into(), form: Form::Bytes });
    let Some(window) = pin.layout().epoch.settings.window.map(Window::new) else {
        return (columns, stream::empty().boxed());
    };
    let pages = flatten(pin.packed_activities(), move |cells, (id, bytes)| {
        let activity = Activity::new(id, window, &bytes);
        write_totals(cells, (id, activity.totals()));
        push_bytes(cells, &activity.exported());
    });
    (columns, pages)
}

fn flatten<T: 'static>(pages: Pages<T>, write: impl Fn(&mut Vec<u64>, T) + Send + 'static) -> Pages<u64> {
    let flattened = pages.map_ok(move |page| {
        let mut cells = Vec::new();
        page.into_iter().for_each(|item| write(&mut cells, item));
        cells
    });
    flattened.boxed()
}

/// What a check of the results needs of a pin.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Check {
    /// Pin this replica and no other, and compare the two copies of its results.
    check_replica: Option<u8>,
}

/// Pin a superstep
///
/// Exports, queries and inquiries on this gateway that name the pin all come from its superstep.
/// It lapses two minutes after its last use,
/// or six hours after it was made. It does not survive a recovery, and gives way when a worker's memory is short.
#[utoipa::path(post, path = "/v1/pins", tag = "Reads", params(Check, Wanted),
    responses((status = OK, description = "The pin", body = Stamped<Pinned>)),
)]
pub async fn pin(
    State(pins): State<Arc<Pins>>,
    Extension(caller): Extension<Caller>,
    Extension(account): Extension<Arc<Account>>,
    Query(Check { check_replica }): Query<Check>,
    Floored(wanted): Floored,
) -> Result<Response, Refusal> {
    let (lease, _) = pins.admit_scan(&account, Resource::Pins, wanted).await?;
    let (pin, copies_agree) = match check_replica {
        Some(replica) => {
            let pin = pins.new_pin_of(replica.into(), &account, wanted).await?;
            let _timer = account.scans.timer();
            let digests = pin.digest().await?;
            (pin, Some(digests.do_copies_agree()))
        }
        None => (pins.new_pin(&account, wanted).await?, None),
    };
    Ok(stamped(pin.stamp(), Pinned { pin: pins.named().hold(pin, caller, lease)?, copies_agree }))
}

/// Release a pin
#[utoipa::path(delete, path = "/v1/pins/{pin}", tag = "Reads", params(("pin" = String, Path)),
    responses((status = NO_CONTENT, description = "It is gone")),
)]
pub async fn release(State(pins): State<Arc<Pins>>, Segment(name): Segment) -> StatusCode {
    pins.named().release(&name);
    StatusCode::NO_CONTENT
}
