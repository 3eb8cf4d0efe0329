//! Leaving a note of each backup in the store, by which `backup --overwrite` knows its own.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_model::ClusterId;
use tidewater_protocol::control::BackupsBegun;
use tokio::time::timeout;

use super::START_WAIT;

/// Notes that a backup begins under the hold with this id, and returns what is known of the earlier ones.
///
/// A backup must not need the store. One that has no note is compared with the log instead.
pub async fn note(control: &Control, cluster: ClusterId, id: u64) -> BackupsBegun {
    let store = &control.host().store;
    let Ok(Ok(keys)) = timeout(START_WAIT, store.list(&BackupsBegun::folder(cluster))).await else {
        return BackupsBegun::default();
    };
    let mut begun = control.read(|state| BackupsBegun::of(&keys, cluster, state));
    begun.ids.insert(id);
    let stored = BTreeSet::from_iter(keys);
    for key in control.read(|state| begun.keys(cluster, state)) {
        if !stored.contains(&key) {
            drop(timeout(START_WAIT, store.put(&key, Bytes::new())).await);
        }
    }
    begun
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
