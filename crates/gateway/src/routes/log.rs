//! The log itself, so that anyone may recompute what the cluster should have said.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::BytesMut;
use futures::FutureExt;
use serde::Deserialize;
use tidewater_api::{BINARY, Wanted};
use tidewater_host::{Entry, LogReader, Store};
use tidewater_model::export::frame_length;
use tidewater_model::{Position, Record};
use utoipa::IntoParams;

use crate::budget::Account;
use crate::entries::next_entry;
use crate::http::Query;
use crate::limits::{LOG_PIECE_BYTES, Resource};
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::security::audit::Deed;
use crate::state::Shared;
use crate::streaming::{Outlet, ensure_framed, stream};

/// How much of the log.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Extent {
    /// Leave out the records up to this position, to carry on with a download that broke.
    #[serde(default)]
    after: u64,
    /// The last position to include. A superstep must have reached it.
    cutoff: u64,
}

/// Export the log
///
/// For `tidewater verify`. The records in order, each as its length (four bytes, the lowest first) and its
/// bytes. A bulk record is followed by its chunk, framed the same way.
#[utoipa::path(get, path = "/v1/log", tag = "Administration", params(Extent),
    responses((status = OK, description = "The records", content_type = "application/vnd.tidewater")),
)]
pub async fn log(
    State(shared): State<Arc<Shared>>,
    Extension(account): Extension<Arc<Account>>,
    Extension(caller): Extension<Caller>,
    Query(Extent { after, cutoff }): Query<Extent>,
    version: Version,
) -> Result<Response, Refusal> {
    ensure_framed(version)?;
    shared.read(Wanted::including(cutoff), |reader, wanted| reader.summary(wanted)).await?;
    let lease = account.take(Resource::Exports, 1)?;
    let mut reader = shared.host.updates.read_after(after);
    // The first record is read while a trimmed log can still be refused in words.
    let first = if cutoff > after { Some(next_entry(&mut *reader).await?) } else { None };
    shared.audit.record(&caller, vec![Deed::ExportLog { cutoff }]).await?;
    let body = stream(lease, async move |outlet| match first {
        Some(first) => send_records(&shared, first, reader, cutoff, &outlet).await,
        None => Ok(()),
    });
    Ok(([(CONTENT_TYPE, BINARY)], body).into_response())
}

/// Records that are at hand leave together. A record may be a few hundred bytes, and to send each alone wakes several
/// threads, on cores that supersteps need.
async fn send_records(
    shared: &Shared,
    mut entry: Entry,
    mut reader: Box<dyn LogReader>,
    cutoff: Position,
    outlet: &Outlet,
) -> Result<(), Refusal> {
    let mut piece = BytesMut::new();
    loop {
        piece.extend(length_of(&entry.payload)?);
        piece.extend_from_slice(&entry.payload);
        if let Record::Bulk(chunk) = Record::decode(&entry.payload).map_err(Refusal::unavailable)? {
            let object = shared.store().await?.get(&chunk.key()).await?;
            piece.extend(length_of(&object)?);
            outlet.send(piece.split().freeze()).await?;
            outlet.send(object).await?;
        }
        if entry.position == cutoff {
            return outlet.send(piece.freeze()).await;
        }
        let at_hand = if piece.len() < LOG_PIECE_BYTES { reader.next().now_or_never() } else { None };
        entry = match at_hand {
            Some(entry) => entry?,
            None => {
                outlet.send(piece.split().freeze()).await?;
                next_entry(&mut *reader).await?
            }
        };
    }
}

fn length_of(frame: &[u8]) -> Result<[u8; 4], Refusal> {
    frame_length(frame).ok_or_else(|| Refusal::unavailable("a chunk is too large to send"))
}
