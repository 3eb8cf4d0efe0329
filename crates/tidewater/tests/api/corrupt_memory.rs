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
async fn a_corrupt_score_is_never_served() {
    let cluster = start_with_a_flag(&["--workers", "1"]).await;
    let harm = || spoil(&cluster, "worker-0", &sealed_row(0, 1000, 1000), &sealed_row(0, 1000 ^ 512, 1000));
    assert_always_answered_rightly(&cluster, harm).await;
}

#[tokio::test]
async fn a_subscriber_whose_id_is_corrupt_is_never_denied() {
    const OTHER: u64 = FLAGGED + 333;
    let cluster = start_with_a_flag(&["--workers", "1"]).await;
    apply(&cluster, "b", &[Change::Flag(OTHER)]).await;
    // An index keeps these side by side, in either order, each in five bytes after its parity.
    let stored = |id: u64| [tidewater_graph::check::of_word(id)].into_iter().chain(id.to_le_bytes()).take(6);
    let packed = |ids: [u64; 2]| Vec::from_iter(ids.into_iter().flat_map(stored));
    // By four bits that cancel in its parity, which leaves it to the index's sums. Wrong parity in the graph's own index
    // could also end the worker between these two, when the second would find no process.
    assert_eq!(tidewater_graph::check::of_word(0b11_0110), 0);
    let harm = || {
        spoil(&cluster, "worker-0", &packed([OTHER, FLAGGED]), &packed([OTHER, FLAGGED ^ 0b11_0110]));
        spoil(&cluster, "worker-0", &packed([FLAGGED, OTHER]), &packed([FLAGGED ^ 0b11_0110, OTHER]));
    };
    assert_always_answered_rightly(&cluster, harm).await;
}

/// No scrub reads a source's name, and these two bits would cancel in a parity.
#[tokio::test]
async fn an_update_does_not_count_again_when_two_bits_of_its_sources_name_have_changed() {
    let cluster = start(&["--workers", "1"]).await;
    let call = [insert(1, 2, 1, 1)];
    apply(&cluster, "noticed-aa", &call).await;
    apply(&cluster, "other", &[Change::Expire { src: 1, dst: 2 }]).await;
    // A slow machine may cause a recovery first, and then the harm is done again.
    eventually("the worker to notice", async || {
        spoil(&cluster, "worker-0", b"noticed-aa", b"noticed-cc");
        apply(&cluster, "noticed-aa", &call).await;
        assert_eq!(edges(&cluster).await.len(), 0, "the update counted again");
        has_noticed(&cluster)
    })
    .await;
}

/// The change is made again in each turn, since a slow machine may cause a recovery first.
async fn assert_next_superstep_notices(options: &[&str], sound: &[u8], changed: &[u8]) {
    let cluster = start(&[&["--workers", "1"], options].concat()).await;
    let mut turns = 0..;
    eventually("the worker to notice", async || {
        let turn = turns.next().unwrap();
        apply(&cluster, &format!("before-{turn}"), &[Change::Flag(1)]).await;
        spoil(&cluster, "worker-0", sound, changed);
        apply(&cluster, &format!("after-{turn}"), &[Change::Unflag(1)]).await;
        has_noticed(&cluster)
    })
    .await;
}

#[tokio::test]
async fn a_model_or_a_window_that_has_changed_gives_no_result() {
    let model: serde_json::Value =
        serde_json::from_str(include_str!("../../../scoring/suspicion/default-model.json")).unwrap();
    let leaves = model["rounds"][0][1]["leaves"].as_array().unwrap().iter();
    let sound = Vec::from_iter(leaves.flat_map(|leaf| (leaf.as_i64().unwrap() as i16).to_le_bytes()));
    let changed = [&[sound[0] ^ 64], &sound[1..]].concat();
    assert_next_superstep_notices(&["--programs", "suspicion"], &sound, &changed).await;

    let some = |seconds: u32| [1_u32.to_le_bytes(), seconds.to_le_bytes()].concat();
    assert_next_superstep_notices(&["--window", "1234567s"], &some(1_234_567), &some(1_234_567 ^ 1 << 20)).await;
}

const MINUTE: u32 = 23_456_789;

async fn start_with_an_edge(checkpoint_interval: &str) -> Cluster {
    let cluster = start(&["--workers", "1", "--checkpoint-interval", checkpoint_interval]).await;
    apply(&cluster, "a", &[insert(1, 2, 29, MINUTE * 60)]).await;
    cluster
}

/// An edge at the caller's end.
fn packed_edge(weight: u32, minute: u32) -> Vec<u8> {
    (weight << 26 | minute).to_le_bytes().into()
}

/// Changes the weight and the minute of a caller's only edge, of weight 29, by a bit each.
fn spoil_edge(cluster: &Cluster) {
    spoil(cluster, "worker-0", &packed_edge(29, MINUTE), &packed_edge(28, MINUTE ^ 2));
}

/// The same by bits that cancel in the list's CRC, so that it is left to the seals. Half of them fall in the
/// room for a second edge.
fn spoil_edge_beneath_its_crc(cluster: &Cluster) {
    const CANCELLING: u64 = 0x4886_78C0_0000_0182;
    assert_eq!(tidewater_graph::check::crc(0, &CANCELLING.to_le_bytes()), 0);
    let mut sound = packed_edge(29, MINUTE);
    sound.resize(8, 0);
    let changed = Vec::from_iter(sound.iter().zip(CANCELLING.to_le_bytes()).map(|(byte, change)| byte ^ change));
    spoil(cluster, "worker-0", &sound, &changed);
}

#[tokio::test]
async fn an_edge_of_which_a_bit_has_changed_is_never_computed_with() {
    assert_never_computed_with(17 ^ 0b1_0000, MINUTE).await;
}

#[tokio::test]
async fn an_edge_of_which_two_bits_have_changed_is_never_computed_with() {
    assert_never_computed_with(17 ^ 0b1_0000, MINUTE ^ 1 << 4).await;
}

/// Gives an edge of weight 17 this weight and minute.
async fn assert_never_computed_with(weight: u32, minute: u32) {
    let cluster = start(&["--workers", "1", "--programs", "fraud", "--checkpoint-interval", "1h"]).await;
    let call = |src, dst, weight| insert(src, dst, weight, MINUTE * 60);
    let pairs = (1..=6).flat_map(|src| (1..=6).map(move |dst| (src, dst)));
    let others = pairs.filter(|&(src, dst)| src != dst && src + dst != 3).map(|(src, dst)| call(src, dst, 3));
    apply(&cluster, "a", &Vec::from_iter([call(1, 2, 17), Change::Flag(1)].into_iter().chain(others))).await;
    let mut turns = 0..;
    // A slow machine may cause a recovery first, and then the harm is done again.
    eventually("the worker to notice", async || {
        let turn = turns.next().unwrap();
        spoil(&cluster, "worker-0", &packed_edge(17, MINUTE), &packed_edge(weight, minute));
        // The caller's flag goes and comes back, so that it is computed again from all its edges.
        apply(&cluster, &format!("gone-{turn}"), &[Change::Unflag(1)]).await;
        apply(&cluster, &format!("back-{turn}"), &[Change::Flag(1)]).await;
        // Each of 15 pairs counts for two at both its ends. An answer that showed any edge would check it.
        let inside = get(&cluster, "/v1/rings?raw=true").await.json()["rings"][0]["inside"].as_u64();
        assert!(matches!(inside, None | Some(60)), "{inside:?}");
        inside.is_some() && cluster.log("worker-0").contains("something that was stored has changed in memory")
    })
    .await;
}

/// On a slow machine the scrub may find it before the read does.
async fn assert_reading_finds_the_edge_corrupt(mut weight: impl AsyncFnMut(&Cluster) -> Option<u64>) {
    let cluster = start_with_an_edge("1h").await;
    eventually("the worker to notice", async || {
        spoil_edge(&cluster);
        assert!(matches!(weight(&cluster).await, None | Some(29)));
        has_noticed(&cluster)
    })
    .await;
    eventually("the edge to heal", async || weight(&cluster).await.inspect(|&it| assert_eq!(it, 29)).is_some()).await;
}

#[tokio::test]
async fn a_corrupt_edge_is_neither_exported_nor_shown_as_a_contact() {
    assert_reading_finds_the_edge_corrupt(async |cluster| {
        let (options, mut weight) = (ExportOptions::default(), None);
        let download = cluster.client().export(Export::Edges, &options, Wanted::LATEST).await.ok()?;
        download.for_each_row(|row| weight = Some(row[2])).await.ok()?;
        weight
    })
    .await;
    assert_reading_finds_the_edge_corrupt(async |cluster| {
        let contacts = cluster.client().contacts(1, 0, 1, Wanted::LATEST).await.ok()?.value.unwrap();
        Some(contacts.contacts[0].calls_made.into())
    })
    .await;
}

#[tokio::test]
async fn an_idle_worker_finds_a_corrupt_edge_that_nobody_reads() {
    let cluster = start_with_an_edge("1h").await;
    let mut harmed_epoch = 0;
    eventually("the worker to notice", async || {
        // A slow machine may cause a recovery, which mends it.
        let epoch = cluster.client().status(Wanted::LATEST).await.unwrap().value.epoch;
        let is_noticed = has_noticed(&cluster);
        if !is_noticed && std::mem::replace(&mut harmed_epoch, epoch) != epoch {
            spoil_edge(&cluster);
        }
        is_noticed
    })
    .await;
    assert_eq!(edges(&cluster).await[0][..3], [1, 2, 29]);
}

#[tokio::test]
async fn a_corrupt_edge_is_not_saved_and_comes_back_as_it_was() {
    let cluster = start_with_an_edge("100ms").await;
    let (mut seqs, mut harmed_epoch) = (0.., 0);
    // Bases are saved only while something changes.
    let mut write = async || {
        let batch = Batch::numbered(Source::new("b").unwrap(), seqs.next().unwrap(), [insert(3, 4, 1, 0)]);
        cluster.client().write(&batch).await.unwrap();
    };
    eventually("the worker to notice", async || {
        // A slow machine may cause a recovery, which mends it.
        let epoch = cluster.client().status(Wanted::LATEST).await.unwrap().value.epoch;
        let is_noticed = has_noticed(&cluster);
        if !is_noticed && std::mem::replace(&mut harmed_epoch, epoch) != epoch {
            spoil_edge_beneath_its_crc(&cluster);
        }
        write().await;
        is_noticed
    })
    .await;
    eventually("the edge to heal", async || {
        write().await;
        edges(&cluster).await[0][..3] == [1, 2, 29]
    })
    .await;
}
