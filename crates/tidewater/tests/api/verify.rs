//! `tidewater verify` finds a wrong result wherever reads could be answered from it.
//!
//! A few bytes of one worker's memory are changed, as a bug or a bad machine would change them.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_harness::wait_for;
use tidewater_model::hash::{checksum, mix_all};

use super::*;

pub const FLAGGED: u64 = 447_700_900_123;
const OPTIONS: [&str; 2] = ["--programs", "fraud"];

/// Replaces some bytes wherever they are in a node's memory.
pub fn spoil(cluster: &Cluster, name: &str, old: &[u8], new: &[u8]) {
    // Frozen, so that it makes no copy of a page behind the search. That must be brief, or it is taken for dead.
    let node = cluster.node(name);
    node.freeze();
    let pid = node.pid;
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let pagemap = File::open(format!("/proc/{pid}/pagemap")).unwrap();
    let key = (0..old.len()).max_by_key(|&index| old[index]).unwrap();
    let mut bytes = vec![0; 4096 + old.len() - 1];
    for line in maps.lines().filter(|line| line.contains(" rw-p ")) {
        let mut bounds = line.split([' ', '-']).map(|digits| u64::from_str_radix(digits, 16).unwrap());
        let (low, high) = (bounds.next().unwrap(), bounds.next().unwrap());
        let mut entries = vec![0; ((high - low) / 4096 * 8) as usize];
        pagemap.read_exact_at(&mut entries, low / 4096 * 8).unwrap();
        // The two highest bits of each entry say whether its page has ever been used.
        for (page, _) in (low..high).step_by(4096).zip(entries.chunks(8)).filter(|(_, entry)| entry[7] >> 6 != 0) {
            let length = memory.read_at(&mut bytes, page).unwrap_or(0);
            if bytes[..length].contains(&old[key]) {
                let windows = bytes[..length].windows(old.len()).zip(page..);
                for (_, at) in windows.filter(|(window, _)| window[key] == old[key] && *window == old) {
                    memory.write_all_at(new, at).unwrap();
                }
            }
        }
    }
    node.thaw();
}

fn row(score: u16) -> Vec<u8> {
    [&FLAGGED.to_le_bytes()[..], &1000_u16.to_le_bytes(), &score.to_le_bytes(), &[1]].concat()
}

/// A record of the table of results: the owner, the row, and the seal of the score that was written there.
pub fn sealed_row(owner: u16, score: u16, written: u16) -> Vec<u8> {
    let contents = |score| [&owner.to_le_bytes()[..], &row(score)].concat();
    [&contents(score)[..], &checksum(FLAGGED, &contents(written)).to_le_bytes()[..4]].concat()
}

/// With a seal to match, as if a bug had written it. Nothing but `verify` can then find it.
fn spoil_score(cluster: &Cluster, name: &str) {
    (0..2).for_each(|owner| spoil(cluster, name, &sealed_row(owner, 1000, 1000), &sealed_row(owner, 7, 7)));
}

/// Every replica has had the flag.
pub async fn start_with_a_flag(options: &[&str]) -> Cluster {
    let cluster = start(&[&OPTIONS, options].concat()).await;
    let position = apply(&cluster, "a", &[Change::Flag(FLAGGED)]).await;
    eventually("all replicas", async || {
        let replicas = cluster.client().status(Wanted::LATEST).await.unwrap().value.replicas;
        replicas.iter().all(|replica| replica.in_step && replica.cutoff >= position)
    })
    .await;
    cluster
}

/// The outcome of a scene. A slow machine may cause a recovery, which mends every result, and then it is set again.
async fn without_a_recovery<T>(cluster: &Cluster, scene: impl Fn() -> T) -> T {
    let epochs = async || {
        let status =
            cluster.client().status(Wanted::including(cluster.client().write(&Batch::default()).await.unwrap())).await;
        let status = status.unwrap().value;
        (Vec::from_iter(status.replicas.iter().map(|it| it.epoch)), status.replicas.iter().all(|it| it.in_step))
    };
    loop {
        eventually("all replicas to be in step", async || epochs().await.1).await;
        let (before, outcome) = (epochs().await.0, scene());
        if epochs().await.0 == before {
            return outcome;
        }
    }
}

/// After the harm, each way of verifying fails with its words. The full run mends what it finds.
async fn assert_both_fail(cluster: &Cluster, harm: impl Fn(), words: [&str; 2]) {
    let scene = || {
        harm();
        [&["verify"][..], &["verify", "--full-run"], &["verify"]].map(|arguments| run(cluster, arguments))
    };
    let [plain, full_run, afterwards] = without_a_recovery(cluster, scene).await;
    for (output, words) in [plain, full_run].into_iter().zip(words) {
        assert!(output.as_ref().is_err_and(|output| output.contains(words)), "{output:?}");
    }
    assert!(afterwards.as_ref().is_ok_and(|output| output.contains("is exact")), "{afterwards:?}");
}

#[tokio::test]
async fn a_wrong_score_is_found_in_either_replica() {
    let cluster = start_with_a_flag(&["--workers", "1", "--replicas", "2"]).await;
    for replica in 0..2 {
        let harm = || spoil_score(&cluster, &format!("worker-{replica}"));
        assert_both_fail(&cluster, harm, ["is WRONG", &format!("wrong in replica {replica}")]).await;
    }
}

#[tokio::test]
async fn among_replicas_a_score_that_is_corrupt_in_memory_is_never_served() {
    let cluster = start_with_a_flag(&["--workers", "1", "--replicas", "2"]).await;
    let workers = ["worker-0", "worker-1"];
    // Both, since a read may go to either. A slow machine may cause a recovery first, and then it is done again.
    eventually("a worker to notice", async || {
        for name in workers {
            spoil(&cluster, name, &sealed_row(0, 1000, 1000), &sealed_row(0, 7, 1000));
        }
        assert_eq!(cluster.client().subscriber(FLAGGED, Wanted::LATEST).await.unwrap().value.unwrap().score, 1000);
        workers.iter().any(|name| cluster.log(name).contains("has changed in memory"))
    })
    .await;
}

#[tokio::test]
async fn a_wrong_score_is_found_in_either_copy() {
    let cluster = start_with_a_flag(&["--workers", "2"]).await;
    for name in ["worker-0", "worker-1"] {
        // A worker that has been left out has no copy.
        let is_at_work = async || cluster.client().status(Wanted::LATEST).await.unwrap().value.worker_count == 2;
        let scene = || {
            spoil_score(&cluster, name);
            [&["verify"][..], &["verify", "--full-run"], &["status", "--json"]]
                .map(|arguments| run(&cluster, arguments))
        };
        let outputs = loop {
            eventually("both workers", is_at_work).await;
            let [plain, full_run, status] = without_a_recovery(&cluster, scene).await;
            if serde_json::from_str::<Value>(&status.unwrap()).unwrap()["worker_count"] == 2 {
                break [plain, full_run];
            }
        };
        assert!(outputs.iter().all(|output| output.as_ref().is_err_and(|it| it.contains("copies"))), "{outputs:?}");
    }
}

#[tokio::test]
async fn a_wrong_ring_list_is_found_by_a_full_run() {
    let cluster = start_with_a_flag(&["--workers", "1"]).await;
    let members = || FLAGGED..FLAGGED + 6;
    let calls = members().flat_map(|src| members().map(move |dst| insert(src, dst, 3, 0)));
    apply(&cluster, "b", &Vec::from_iter(calls)).await;
    let ring = cluster.client().rings(1, Wanted::LATEST).await.unwrap().value[0];
    let parts = cluster.client().ring(ring.label, 1, Wanted::LATEST).await.unwrap().value.unwrap().ring.unwrap();
    // With a seal to match.
    let summary = |score| {
        let row =
            [ring.label, score, ring.size, parts.flagged, parts.inside, parts.total].map(u64::to_le_bytes).concat();
        [&row[..], &checksum(mix_all([ring.score, ring.label]), &row).to_le_bytes()[..4]].concat()
    };
    let harm = || spoil(&cluster, "worker-0", &summary(ring.score), &summary(7));
    assert_both_fail(&cluster, harm, ["ring list", "the incremental results were wrong"]).await;
}

#[tokio::test]
async fn a_full_run_finds_a_wrong_score_while_updates_come() {
    let cluster = start_with_a_flag(&["--workers", "1"]).await;
    let (next_seq, gateways) = (Arc::new(AtomicU64::new(0)), cluster.gateways().to_vec());
    let scene = || {
        spoil_score(&cluster, "worker-0");
        // The writers have threads of their own, and end with it.
        let writers = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        for _ in 0..8 {
            let (next_seq, gateways) = (Arc::clone(&next_seq), gateways.clone());
            writers.spawn(async move {
                let client = Client::new(gateways).unwrap();
                loop {
                    let seq = next_seq.fetch_add(1, Ordering::Relaxed);
                    drop(client.write(&Batch::numbered(Source::new("b").unwrap(), seq, [insert(1, 2, 1, 0)])).await);
                }
            });
        }
        let least = next_seq.load(Ordering::Relaxed) + 50;
        wait_for("the writers", || (next_seq.load(Ordering::Relaxed) > least).then_some(()));
        let output = run(&cluster, &["verify", "--full-run"]);
        writers.shutdown_background();
        output
    };
    let output = without_a_recovery(&cluster, scene).await;
    assert!(output.as_ref().is_err_and(|output| output.contains("the incremental results were wrong")), "{output:?}");
}
