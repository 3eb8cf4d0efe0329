//! What `tidewater backup` and `tidewater verify` need besides the log: a checkpoint that stays, and its objects.
//!
//! None of it needs a worker, so it works on a cluster that has halted.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all};
use serde::Deserialize;
use tidewater_api::{BINARY, Hold, HoldEnd};
use tidewater_host::{Store, StoreError};
use tidewater_model::Record;
use tidewater_past::{case, snapshot};
use tidewater_protocol::control::{BackupsBegun, FinishedBackup, HoldAnswer, PAST_MARKS, PAST_PREFIX};
use tidewater_protocol::store::checkpoint_keys;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::log::caught_up;
use crate::cluster::orders::in_time;
use crate::cluster::{Cluster, START_WAIT, backups_begun};
use crate::http::{Query, Upload};
use crate::limits::ORDER_LIMIT;
use crate::reads::past::Past;
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::writes::{Admitted, Writes};

const PAST_FOLDERS: [&str; 3] = [case::FOLDER, snapshot::FOLDER, PAST_MARKS];

/// Hold the newest checkpoints
///
/// They and the log after them are kept until the hold is ended, or has not been renewed for five minutes.
#[utoipa::path(post, path = "/v1/admin/holds", tag = "Administration", request_body = Hold,
    responses((status = OK, description = "What is held", content_type = "application/vnd.tidewater")),
)]
pub async fn hold(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    State(past): State<Arc<Past>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Response, Refusal> {
    let Hold { id, mark_end } = body.json(&headers).await?;
    let mut confirmed = 0;
    if mark_end {
        cluster.current_control().await?;
        confirmed = cluster.confirmed_end().await?;
    }
    let control = caught_up(&cluster).await?;
    let not_started = || Refusal::unavailable("the cluster has not started");
    control.read(|state| state.cluster_settings()).ok_or_else(not_started)?;
    let marker = if mark_end { Some(writes.admit_order(&caller, &Record::Advance(0)).await?) } else { None };
    // A full disk calls for a backup, so neither append is insisted on. The voters have said how far the backup must go,
    // and an object that is collected for want of the hold fails it.
    if in_time(control.hold(id)).await == Ok(false) {
        return Err(Refusal::busy("too many backups and verifications are under way"));
    }
    let marked = OptionFuture::from(marker.map(Admitted::append)).await;
    let readable = match marked {
        Some(Ok(position)) => position,
        _ => cluster.update_log().await?.end_hint().await?,
    };
    let (held, declared, choices) =
        control.read(|state| (state.held(id, readable.max(confirmed)), state.declared(), state.choices()));
    let mut held = held.ok_or_else(not_started)?;
    let mut backups_begun = BackupsBegun::default();
    if mark_end {
        backups_begun = backups_begun::note(control, held.cluster, id).await;
    } else {
        // The log may have lost what was declared, and the rest is all that can be saved.
        held.log_end = readable.max(held.checkpoints.first().map_or(0, |newest| newest.cutoff));
    }
    let past = OptionFuture::from(past.store().ok().map(|store| list_past(store, id))).await;
    let lost_writes = control.read(|state| state.lost_writes().missing_from_copy(0));
    let disputed = control.read(|state| state.disputed_checkpoints());
    let answer = HoldAnswer {
        held,
        disputed,
        declared,
        backups_begun,
        choices,
        rules: control.read(|state| state.rules().clone()),
        lost_writes,
        past,
    };
    Ok(([(CONTENT_TYPE, BINARY)], answer.encode()).into_response())
}

/// The first hold that finds files in the place marks it with its own id.
async fn list_past(store: &dyn Store, hold: u64) -> Result<Vec<String>, String> {
    let listing = async {
        let mut keys = try_join_all(PAST_FOLDERS.map(|folder| store.list(folder))).await?.concat();
        if !keys.is_empty() && !keys.iter().any(|key| key.starts_with(PAST_MARKS)) {
            // A place that this gateway may only read stays unmarked.
            let mark = format!("{PAST_MARKS}/{hold:016x}");
            keys.extend(store.put(&mark, Bytes::new()).await.ok().map(|()| mark));
        }
        Ok::<_, StoreError>(keys)
    };
    timeout(ORDER_LIMIT, listing).await.map_err(|_| "their place does not answer")?.map_err(|error| error.to_string())
}

/// End a hold
#[utoipa::path(post, path = "/v1/admin/holds/end", tag = "Administration", request_body = HoldEnd,
    responses((status = OK, description = "It has ended")),
)]
pub async fn end_hold(
    State(cluster): State<Arc<Cluster>>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<()>, Refusal> {
    let HoldEnd { id, backed_up } = body.json(&headers).await?;
    let reader = cluster.reader(START_WAIT).await?;
    let control = reader.control();
    let backup = backed_up.map(|cutoff| cluster.likely_time().map(|time| FinishedBackup { cutoff, time }));
    in_time(control.end_hold(id, backup.transpose()?)).await.map(Json)
}

/// Which object.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ObjectKey {
    /// Its key in the store, or `past/` and its key among the cases and snapshots.
    key: String,
}

/// Download an object of a checkpoint, a case or a snapshot
#[utoipa::path(get, path = "/v1/admin/objects", tag = "Administration", params(ObjectKey),
    responses((status = OK, description = "The object", content_type = "application/vnd.tidewater")),
)]
pub async fn object(
    State(cluster): State<Arc<Cluster>>,
    State(past): State<Arc<Past>>,
    Query(ObjectKey { key }): Query<ObjectKey>,
) -> Result<Response, Refusal> {
    let is_in_past = |key: &&str| key.split_once('/').is_some_and(|(folder, _)| PAST_FOLDERS.contains(&folder));
    let (store, key) = match key.strip_prefix(PAST_PREFIX).filter(is_in_past) {
        Some(key) => (past.store()?, key),
        None => {
            let store: &dyn Store = cluster.store().await?;
            if !checkpoint_keys::is_key_of(cluster.known_id()?, &key) {
                return Err(Refusal::malformed("that is not the key of an object of this cluster's checkpoints"));
            }
            (store, &*key)
        }
    };
    match store.get(key).await {
        Err(missing @ StoreError::Missing(_)) => Err(Refusal::new(StatusCode::NOT_FOUND, missing)),
        object => Ok(([(CONTENT_TYPE, BINARY)], object?).into_response()),
    }
}
