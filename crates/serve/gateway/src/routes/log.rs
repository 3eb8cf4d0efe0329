//! The log itself, so that anyone may recompute what the cluster should have said.

use std::sync::Arc;

use axum::extract::State;
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::BytesMut;
use futures::FutureExt;
use serde::Deserialize;
use tidewater_api::{BINARY, LogEnd, Wanted};
use tidewater_cluster::control::Control;
use tidewater_cluster::log::BeforeTimeJumps;
use tidewater_host::{Entry, LogReader};
use tidewater_model::Position;
use tidewater_model::export::frame_length;
use tidewater_protocol::control::ControlState;
use utoipa::IntoParams;

use crate::budget::Account;
use crate::cluster::Cluster;
use crate::cluster::entries::next_entry;
use crate::cluster::exported_log::ExportedLog;
use crate::cluster::orders::in_time;
use crate::http::Query;
use crate::http::streaming::{BodySender, ensure_framed, stream};
use crate::limits::{LOG_BUFFER_BYTES, Resource};
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};

/// How much of the log.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Extent {
    /// Leave out the records up to this position, to carry on with a download that broke.
    #[serde(default)]
    after: u64,
    /// The last position to include. The log must have reached it.
    cutoff: u64,
}

/// Export the log
///
/// For `tidewater verify` and `backup`. The records in order, each as its length (four bytes, the lowest first) and its
/// bytes. A bulk record is followed by its chunk, framed the same way. A position that was skipped, or cannot be
/// read, has a record that says so instead. It needs no worker, so it works on a cluster that has halted.
#[utoipa::path(get, path = "/v1/log", tag = "Administration", params(Extent),
    responses((status = OK, description = "The records", content_type = "application/vnd.tidewater")),
)]
pub async fn log(
    State(cluster): State<Arc<Cluster>>,
    State(security): State<Arc<Security>>,
    Extension(account): Extension<Arc<Account>>,
    Extension(caller): Extension<Caller>,
    Query(Extent { after, cutoff }): Query<Extent>,
    version: Version,
) -> Result<Response, Refusal> {
    ensure_framed(version)?;
    let control = caught_up(&cluster).await?;
    if cutoff > control.read(|state| state.declared().cutoff) && cutoff > cluster.update_log().await?.end_hint().await?
    {
        cluster.read(Wanted::including(cutoff), |reader, wanted| reader.summary(wanted)).await?;
    }
    let id = cluster.known_id()?;
    let exported = control.read(|state| ExportedLog::new(control.host(), id, state));
    let lease = account.take(Resource::Exports, 1)?;
    let mut reader = cluster.update_log().await?.read_after(after);
    // Any other request must be refused at once if it begins in the trimmed part, and not where the copy ends.
    let leads_to_time_jump =
        |state: &ControlState| state.ways_back().any(|way| way.starts[0] <= after && cutoff <= way.last);
    if control.read(|state| leads_to_time_jump(state) || state.holds_undo_point_at(after)) {
        reader = BeforeTimeJumps(id).read_after(control.host(), after);
    }
    // The first record is read while a trimmed log can still be refused in words.
    let first = if cutoff > after { Some(next_entry(&mut *reader).await?) } else { None };
    security.audit().record(&caller, vec![Action::ExportLog { cutoff }]).await?;
    let body = stream(lease, async move |sender| match first {
        Some(first) => send_records(&cluster, &exported, first, reader, cutoff, &sender).await,
        None => Ok(()),
    });
    Ok(([(CONTENT_TYPE, BINARY)], body).into_response())
}

/// Where the log ends
///
/// No acknowledged write comes after it. It needs most coordinators, but no worker.
#[utoipa::path(get, path = "/v1/log/end", tag = "Administration",
    responses((status = OK, description = "Its last position", body = LogEnd)),
)]
pub async fn end(State(cluster): State<Arc<Cluster>>) -> Result<Json<LogEnd>, Refusal> {
    let end = cluster.confirmed_end().await?;
    let known = caught_up(&cluster).await?.read(|state| Some((state.cluster_settings()?, state.declared().cutoff)));
    let (settings, declared) = known.ok_or_else(|| Refusal::unavailable("the cluster has not started"))?;
    Ok(Json(LogEnd { position: end.max(declared), window_s: settings.window }))
}

/// The control log as far as this gateway can read it. It waits for no quorum, so that what is left of a log can be saved.
pub(super) async fn caught_up(cluster: &Cluster) -> Result<&Control, Refusal> {
    if cluster.writer(Wanted::LATEST.wait()).await?.has_foreign_logs() {
        return Err(Refusal::unavailable(
            "this gateway's logs are not the cluster's: they are an old copy, or have gone back",
        ));
    }
    let (control, end) =
        (cluster.reader(Wanted::LATEST.wait()).await?.control(), cluster.control_log().end_hint().await?);
    in_time(control.until(|state| (state.position() >= end).then_some(()))).await?;
    Ok(control)
}

/// Records that are at hand leave together. A record may be a few hundred bytes, and to send each alone wakes several
/// threads, on cores that supersteps need.
async fn send_records(
    cluster: &Cluster,
    exported: &ExportedLog,
    mut entry: Entry,
    mut reader: Box<dyn LogReader>,
    cutoff: Position,
    sender: &BodySender,
) -> Result<(), Refusal> {
    let mut buffer = BytesMut::new();
    loop {
        let position = entry.position;
        let (record, object) = exported.frames(entry, cluster.store().await?).await?;
        buffer.extend(length_of(&record)?);
        buffer.extend_from_slice(&record);
        if let Some(object) = object {
            buffer.extend(length_of(&object)?);
            sender.send(buffer.split().freeze()).await?;
            sender.send(object).await?;
        }
        if position == cutoff {
            return sender.send(buffer.freeze()).await;
        }
        let at_hand = if buffer.len() < LOG_BUFFER_BYTES { reader.next().now_or_never() } else { None };
        entry = match at_hand {
            Some(entry) => entry?,
            None => {
                sender.send(buffer.split().freeze()).await?;
                next_entry(&mut *reader).await?
            }
        };
    }
}

fn length_of(frame: &[u8]) -> Result<[u8; 4], Refusal> {
    frame_length(frame).ok_or_else(|| Refusal::unavailable("a chunk is too large to send"))
}
