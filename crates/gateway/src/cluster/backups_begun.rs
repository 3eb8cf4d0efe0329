//! The store's memory of which backups were begun in this history, by which `backup --overwrite` knows its own.
//!
//! A cold copy keeps the cluster's identity, but its store lacks the notes of later backups. An accepted loss of writes
//! begins another history too, so each such count has a folder of its own.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_model::ClusterId;
use tokio::time::timeout;

use super::START_WAIT;

/// Notes that a backup begins under the hold with this id, and returns the ids of the earlier ones.
///
/// A backup must not need the store. One that has no note is compared with the log instead.
pub async fn note(control: &Control, cluster: ClusterId, id: u64) -> BTreeSet<u64> {
    let store = &control.host().store;
    let folder = format!("backups-begun/{cluster}/{}", control.read(|state| state.lost_writes().accepted_count()));
    let key = format!("{folder}/{id}");
    let (_, listing) =
        tokio::join!(timeout(START_WAIT, store.put(&key, Bytes::new())), timeout(START_WAIT, store.list(&folder)));
    let keys = listing.ok().and_then(Result::ok).unwrap_or_default();
    keys.iter().filter_map(|key| key.rsplit('/').next()?.parse().ok()).collect()
}
