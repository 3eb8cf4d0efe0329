//! The store's memory of which backups were begun in this history, by which `backup --overwrite` knows its own.
//!
//! A cold copy keeps the cluster's identity, but its store lacks the notes of later backups. An accepted loss of writes
//! begins another history too, so each such count has a folder of its own.

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_model::ClusterId;
use tidewater_protocol::control::BackupsBegun;
use tokio::time::timeout;

use super::START_WAIT;

/// What the note of how far earlier releases' backups went begins with.
const RELEASED: &str = "released-";

/// Notes that a backup begins under the hold with this id, and returns what is known of the earlier ones.
///
/// A backup must not need the store. One that has no note is compared with the log instead.
pub async fn note(control: &Control, cluster: ClusterId, id: u64) -> BackupsBegun {
    let (store, all) = (&control.host().store, format!("backups-begun/{cluster}"));
    let (losses, last_backup) = control.read(|state| (state.lost_writes().accepted_count(), state.last_backup()));
    let folder = format!("{all}/{losses}/");
    let Ok(Ok(mut keys)) = timeout(START_WAIT, store.list(&all)).await else { return BackupsBegun::default() };
    // Until the first note, only earlier releases have made backups. The control log forgets those at the next.
    let released = last_backup.filter(|_| keys.is_empty()).map(|last| format!("{folder}{RELEASED}{}", last.cutoff));
    for key in released.into_iter().chain([format!("{folder}{id}")]) {
        drop(timeout(START_WAIT, store.put(&key, Bytes::new())).await);
        keys.push(key);
    }
    let names = keys.iter().filter_map(|key| key.strip_prefix(&folder));
    BackupsBegun {
        ids: names.clone().filter_map(|name| name.parse().ok()).collect(),
        released_through: names.filter_map(|name| name.strip_prefix(RELEASED)?.parse().ok()).min(),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::control::FinishedBackup;

    use super::*;

    #[tokio::test]
    async fn a_later_backup_does_not_vouch_for_those_of_earlier_releases() {
        for released in [None, Some(5)] {
            let cluster = tidewater_host::MemoryCluster::default();
            cluster.block_on(async {
                let control = Control::connect(&cluster.host()).await.unwrap();
                for (id, cutoff) in [(1, released), (2, Some(90))] {
                    control.end_hold(0, cutoff.map(|cutoff| FinishedBackup { cutoff, time: 0 })).await.unwrap();
                    assert_eq!(note(&control, ClusterId::default(), id).await.released_through, released);
                }
            });
        }
    }
}
