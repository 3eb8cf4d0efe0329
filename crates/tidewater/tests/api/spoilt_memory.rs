//! A lone replica notices bytes that change in its memory, and heals by itself.

use super::verify::{FLAGGED, sealed_row, spoil, start_with_a_flag};
use super::*;

fn has_noticed(cluster: &Cluster) -> bool {
    cluster.log("worker-0").contains("has changed in memory")
}

/// A slow machine may cause a recovery first, and then the harm is done again.
async fn assert_always_answered_rightly(cluster: &Cluster, mut harm: impl FnMut()) {
    eventually("the worker to notice", async || {
        harm();
        let subscriber = cluster.client().subscriber(FLAGGED, Wanted::LATEST).await.unwrap().value;
        assert_eq!(subscriber.map(|it| it.score), Some(1000));
        has_noticed(cluster)
    })
    .await;
}

#[tokio::test]
async fn a_spoilt_score_is_never_served() {
    let cluster = start_with_a_flag(&["--workers", "1"]).await;
    let harm = || spoil(&cluster, "worker-0", &sealed_row(0, 1000, 1000), &sealed_row(0, 1000 ^ 512, 1000));
    assert_always_answered_rightly(&cluster, harm).await;
}

#[tokio::test]
async fn a_subscriber_whose_id_is_spoilt_is_never_denied() {
    const OTHER: u64 = FLAGGED + 333;
    let cluster = start_with_a_flag(&["--workers", "1"]).await;
    apply(&cluster, "b", &[Change::Flag(OTHER)]).await;
    // An index keeps these side by side in five bytes each, in either order.
    let packed = |ids: [u64; 2]| Vec::from_iter(ids.iter().flat_map(|id| id.to_le_bytes().into_iter().take(5)));
    let (mut sound, mut spoilt) = ([OTHER, FLAGGED], [OTHER, FLAGGED ^ 1]);
    let harm = || {
        sound.reverse();
        spoilt.reverse();
        spoil(&cluster, "worker-0", &packed(sound), &packed(spoilt));
    };
    assert_always_answered_rightly(&cluster, harm).await;
}

#[tokio::test]
async fn a_spoilt_edge_is_not_saved_and_comes_back_as_it_was() {
    const MINUTE: u64 = 23_456_789;
    let cluster = start(&["--workers", "1", "--checkpoint-interval", "100ms"]).await;
    apply(&cluster, "a", &[insert(1, 2, 29, MINUTE as u32 * 60)]).await;
    // The caller's end, whose neighbour has slot 1.
    let packed = |weight: u64| (MINUTE << 38 | 1 << 11 | weight << 6).to_le_bytes();
    let (mut seqs, mut harmed_epoch) = (0.., 0);
    // Bases are saved only while something changes.
    let mut write = async || {
        let batch = Batch::numbered(Source::new("b").unwrap(), seqs.next().unwrap(), [insert(3, 4, 1, 0)]);
        cluster.client().write(&batch).await.unwrap();
    };
    eventually("the worker to notice", async || {
        // A slow machine may cause a recovery, which mends it.
        let epoch = cluster.client().status(Wanted::LATEST).await.unwrap().value.epoch;
        if std::mem::replace(&mut harmed_epoch, epoch) != epoch {
            spoil(&cluster, "worker-0", &packed(29), &packed(28));
        }
        write().await;
        has_noticed(&cluster)
    })
    .await;
    eventually("the edge to heal", async || {
        write().await;
        edges(&cluster).await[0][..3] == [1, 2, 29]
    })
    .await;
}
