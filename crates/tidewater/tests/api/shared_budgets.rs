//! Budgets that hold for a token or a cluster, through however many gateways they are used.

use std::fs::File;

use futures::future::join_all;
use tidewater_gateway::Role;
use tidewater_model::{BulkChunk, IndexEntry, IndexNode};

use super::admission::Site;
use super::memory::strangers;
use super::overlaps::{OPTIONS, assert_imported, write_busy};
use super::*;

fn impatient_gateways(client: Client) -> Vec<Client> {
    client.with_patience(Duration::ZERO).for_each_gateway().collect()
}

#[tokio::test]
async fn a_source_has_one_budget_of_gaps_at_all_gateways_while_supersteps_stand_still() {
    let cluster = start(&["--workers=1", "--gaps-per-source=20000"]).await;
    apply(&cluster, "switch", &[insert(1, 2, 1, 0)]).await;
    let sparse = |name: &str, number: u64, parity: u64| {
        let mut batch =
            Batch::numbered(Source::new(name).unwrap(), 1 + number * 2_000, vec![insert(1, 2, 1, 0); 2_000]);
        batch.updates.iter_mut().for_each(|update| update.seq = 2 * update.seq + parity);
        batch
    };
    let (gateways, mut taken) = (impatient_gateways(cluster.client()), 0);
    cluster.node("worker-0").freeze();
    while gateways[usize::from(taken >= 9)].write(&sparse("switch", taken, 0)).await.is_ok() {
        taken += 1;
    }
    assert_eq!(taken, 11);
    // A source that deals its ids out between the gateways has no gaps in the end.
    for number in 0..9 {
        for (gateway, parity) in gateways.iter().zip(0..) {
            gateway.write(&sparse("dealer", number, parity)).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_token_that_flags_all_it_may_leaves_room_for_the_others() {
    for reason in ["short".to_owned(), "long ".repeat(30)] {
        let site = Site::start(&["--workers=2", "--memory-limit=128MiB"]).await;
        let mut counts = Vec::new();
        for (role, first) in [(Role::Analyst, 0), (Role::Writer, 1 << 20), (Role::Admin, 2 << 20)] {
            let (gateways, mut taken) = (impatient_gateways(site.client(role)), 0);
            for (size, gateway) in [10_000, 1_000, 100, 10, 1].into_iter().zip(gateways.iter().cycle()) {
                loop {
                    let flags = (first + taken..).take(size).map(Change::Flag);
                    match gateway
                        .mark(&Batch::numbered(Source::new(role.to_string()).unwrap(), taken, flags), &reason)
                        .await
                    {
                        Ok(position) => {
                            site.await_position(position).await;
                            taken += size as u64;
                        }
                        Err(refusal) if refusal.to_string().contains("marks that memory_limit") => break,
                        Err(refusal) => assert!(refusal.is_temporary(), "{refusal}"),
                    }
                }
            }
            counts.push(taken);
        }
        assert!(counts[0] > 29_000 && counts[1] > 1_800 && counts[2] > 100, "{counts:?}");
    }
}

/// A batch with a flag waits for the audit log between its admission and its append, and that waits for the file's lock.
#[tokio::test]
async fn two_gateways_do_not_give_the_same_room_to_writes_that_are_on_their_way() {
    let cluster = start(&["--workers=1", "--memory-limit=128MiB"]).await;
    apply(&cluster, "first", &[insert(1, 2, 1, 0)]).await;
    let gateways = impatient_gateways(cluster.client());
    let audit = File::open(cluster.dir().join("data/gateway-0.audit")).unwrap();
    cluster.node("worker-0").freeze();
    audit.lock().unwrap();
    let (refused, mut refusals) = tokio::sync::mpsc::unbounded_channel();
    let held = join_all((0..16).map(async |number| {
        let mut batch = strangers(number, 0);
        batch.updates[0].change = Change::Flag(1);
        gateways[0].write(&batch).await.inspect_err(|_| refused.send(()).unwrap()).is_ok()
    }));
    let (held, others) = tokio::join!(held, async {
        // No worker has room for more than ten, so these are sure to be refused, and only once the room is taken.
        for _ in 0..6 {
            refusals.recv().await;
        }
        let mut taken = 0;
        while gateways[1].write(&strangers(16 + taken, 0)).await.is_ok() {
            taken += 1;
        }
        audit.unlock().unwrap();
        taken
    });
    let held = held.into_iter().filter(|&is_taken| is_taken).count() as u64;
    assert!((1..=10).contains(&(held + others)), "{held} and {others} batches were taken");
}

/// Gives the markers that count the nodes other sizes, so that a test need not store gigabytes.
fn inflate_markers(cluster: &Cluster) {
    for path in restore::files(&cluster.dir().join("data/store")) {
        if path.components().any(|part| part.as_os_str() == "unsent") {
            let parts = Vec::from_iter(path.file_name().unwrap().to_str().unwrap().splitn(3, '-'));
            std::fs::rename(&path, path.with_file_name(format!("{}-{}-{}", parts[0], 1 << 30, parts[2]))).unwrap();
        }
    }
}

#[tokio::test]
async fn the_index_of_rows_that_were_never_sent_has_a_budget_and_that_of_other_rows_has_none() {
    let cluster = start(&OPTIONS).await;
    write_busy(&cluster, "honest", 0..100_000);
    assert_imported(&cluster, &["honest"]);
    let (gateways, source, mut outcomes) =
        (impatient_gateways(cluster.client()), Source::new("import:false").unwrap(), Vec::new());
    for key in [0, 1, 2, 1] {
        inflate_markers(&cluster);
        let (_, node) = IndexNode::Leaf {
            latest: u32::MAX,
            entries: vec![IndexEntry { key, row: 0, contents: Default::default() }],
        }
        .encode();
        let outcome = gateways[key as usize % 2].store_index(&source, node).await;
        outcomes.push(outcome.map_err(|refusal| refusal.to_string().contains("rows that it has not sent")));
    }
    assert_eq!(outcomes, [Ok(()), Ok(()), Err(true), Ok(())]);
}

/// Only a listing shows a gateway that the markers have grown.
#[tokio::test]
async fn many_markers_are_not_listed_for_each_node_but_before_an_eighth_as_many_more_have_come() {
    let cluster = start(&OPTIONS).await;
    let (gateways, source) = (impatient_gateways(cluster.client()), Source::new("import:false").unwrap());
    let store = async |gateway: usize, key| {
        let (_, node) = IndexNode::Leaf {
            latest: u32::MAX,
            entries: vec![IndexEntry { key, row: 0, contents: Default::default() }],
        }
        .encode();
        gateways[gateway].store_index(&source, node).await
    };
    for key in 0..80 {
        store(usize::from(key == 79), key).await.unwrap();
    }
    inflate_markers(&cluster);
    for key in 80..90 {
        store(1, key).await.unwrap();
    }
    assert!(store(1, 90).await.unwrap_err().to_string().contains("rows that it has not sent"));
}

#[tokio::test]
async fn chunks_that_are_stored_side_by_side_do_not_pass_their_budget() {
    let cluster = start(&OPTIONS).await;
    let gateways = impatient_gateways(cluster.client());
    let store = async |src: u64| {
        let (chunk, object) =
            BulkChunk::pack(Source::new("bulk").unwrap(), src, &[Edge { src, dst: 0, weight: 1, time: 0 }]);
        gateways[src as usize % 2].store_chunk(&chunk, object).await.is_ok()
    };
    for src in 0..60 {
        assert!(store(src).await);
    }
    let mut taken = join_all((60..160).map(store)).await.into_iter().filter(|&is_taken| is_taken).count();
    for src in 160..170 {
        taken += usize::from(store(src).await);
    }
    assert_eq!(taken, 4);
}
