use std::sync::Arc;

use bytes::Bytes;
use tidewater_host::{MemoryCluster, PerLog};
use tidewater_protocol::epoch::Epoch;

use super::*;

/// A cluster that has begun, whose update log has a record for each letter.
async fn begun(cluster: &MemoryCluster, letters: &str) -> (Control, AnchorWatch, Epoch) {
    let (control, epoch) = (Control::connect(&cluster.host()).await.unwrap(), Epoch::on_machines(["m"]));
    control.propose(&ControlRecord::Claim(Arc::new(Epoch { number: 1, ..epoch.clone() }))).await.unwrap();
    for letter in letters.bytes() {
        control.host().updates.append(vec![letter].into()).await.unwrap();
    }
    (control, AnchorWatch::new("coordinator".into()), epoch)
}

fn range(letters: &str) -> LogRange {
    letters.bytes().zip(1..).map(|(letter, at)| RecordId::new(at, &[letter])).fold(LogRange::empty(0), LogRange::and)
}

#[test]
fn an_update_log_that_is_shorter_than_an_anchor_or_differs_anywhere_in_it_halts_the_cluster() {
    for (logged, is_sound) in [("abc", true), ("abcd", true), ("a", false), ("xbc", false), ("abx", false)] {
        let cluster = MemoryCluster::default();
        cluster.block_on(async {
            let (control, watch, epoch) = begun(&cluster, logged).await;
            let ranges = PerLog { updates: range("abc"), ..PerLog::default() };
            let anchors = Anchors { cluster: Some(epoch.cluster), losses_accepted: 0, ranges };
            control.host().store.put(&anchors.key(), Bytes::new()).await.unwrap();
            assert_eq!(watch.answer(&control, None, None).await, Err(Doubt::Unconfirmed), "it has not seen the store");
            assert_eq!(watch.compare_with_store(&control).await, Ok(is_sound), "{logged}");
            assert_eq!(watch.answer(&control, None, None).await.is_ok(), is_sound, "{logged}");
            assert_eq!(control.read(|state| state.halt_in_force().is_none()), is_sound, "{logged}");
        });
    }
}

#[test]
fn a_node_that_has_read_another_control_record_is_foreign_and_halts_nothing() {
    let cluster = MemoryCluster::default();
    cluster.block_on(async {
        let (control, watch, _) = begun(&cluster, "").await;
        watch.compare_with_store(&control).await.unwrap();
        let own = control.greet().await.unwrap();
        for position in [own.position, own.position + 100] {
            let other = RecordId::new(position, b"of a copy");
            assert_eq!(watch.answer(&control, Some(other), None).await, Err(Doubt::Foreign));
        }
        assert_eq!(watch.answer(&control, Some(own), None).await, Ok(()));
    });
}

#[test]
fn anchors_take_the_receipts_place_only_if_the_log_has_their_writes() {
    for (logged, is_sound) in [("w", true), ("r", false)] {
        let cluster = MemoryCluster::default();
        cluster.block_on(async {
            let (control, watch, epoch) = begun(&cluster, logged).await;
            let (host, checksum) = (control.host(), RecordId::new(1, b"w").checksum);
            let receipt = format!("receipts/{}-1-{checksum:016x}", epoch.cluster);
            host.store.put(&receipt, Bytes::new()).await.unwrap();
            host.runtime.within(WARN_EVERY, watch.run(&control, &SharedStore::following(host, &control))).await;
            assert_eq!(control.read(|state| state.halt_in_force().is_none()), is_sound);
            assert_eq!(
                (watch.doubt(&control).is_none(), host.store.contains(&receipt).await),
                (is_sound, Ok(!is_sound))
            );
        });
    }
}
