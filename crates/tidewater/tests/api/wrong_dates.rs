//! Wrong dates by every way in, and what writers are told of them.

use std::time::{SystemTime, UNIX_EPOCH};

use fastrand::Rng;
use tidewater_client::{Error, Importer, Status};
use tidewater_model::{BATCH_UPDATES_MAX, BulkChunk, Import, Time};
use tidewater_testkit::dates::{WEEK, with_wrong_dates};

use super::*;

const DAY: Time = 86_400;
const START: Time = 1_600_000_000;
const CALLS: u64 = 5_040;
const OPTIONS: [&str; 2] = ["--workers=1", "--window=7d"];

#[derive(Clone, Copy, Debug)]
enum Way {
    Batches,
    DeclaredBatches,
    Chunk,
}

const WAYS: [Way; 3] = [Way::Batches, Way::DeclaredBatches, Way::Chunk];

fn week() -> Vec<Time> {
    (START..START + WEEK).step_by(WEEK as usize / CALLS as usize).collect()
}

/// Sends a call at each time, each an edge of its own to `callee`. The error is what a refusal said.
async fn send(cluster: &Cluster, way: Way, callee: u64, times: &[Time]) -> Result<(), String> {
    let (client, name) = (cluster.client(), format!("calls-{callee}"));
    let source = Source::new(&*name).unwrap();
    let calls = Vec::from_iter(times.iter().zip(100..).map(|(&time, src)| Edge { src, dst: callee, weight: 1, time }));
    let batches = calls.chunks(BATCH_UPDATES_MAX).zip((0..).step_by(BATCH_UPDATES_MAX));
    let batches =
        batches.map(|(calls, seq)| Batch::numbered(source.clone(), seq, calls.iter().copied().map(Change::Insert)));
    let sending = async {
        match way {
            Way::Batches => {
                for batch in batches {
                    client.write(&batch).await?;
                }
            }
            Way::DeclaredBatches => {
                let import = Import { sources: vec![source.clone()], rows: calls.len() as u64, latest: None };
                let importer = Importer::new(&client, import);
                for batch in batches {
                    importer.write(&batch).await?;
                }
                importer.end().await?;
            }
            Way::Chunk => {
                let (chunk, object) = BulkChunk::pack(source.clone(), 0, &calls);
                client.log_chunk(&client.store_chunk(&chunk, object).await?).await?;
            }
        }
        Ok::<_, Error>(Ok(()))
    };
    sending.await.map_err(|error| error.to_string())?
}

/// As of all that has been written.
async fn status(cluster: &Cluster) -> Status {
    await_position(cluster, cluster.client().log_end().await.unwrap().position).await;
    cluster.client().status(Wanted::LATEST).await.unwrap().value
}

#[tokio::test]
async fn random_patterns_of_wrong_dates_leave_most_of_the_graph_by_every_way_in_however_often_they_are_sent() {
    for (way, seed) in WAYS.into_iter().cycle().zip(0..15) {
        let (cluster, times) = (start(&OPTIONS).await, with_wrong_dates(&week(), &mut Rng::with_seed(seed)));
        let (first, rest) = times.split_at(if seed % 2 == 0 { times.len() / 2 } else { times.len() - 100 });
        let mut refused = 0;
        for (callee, times) in [(1, first), (2, rest), (1, first), (2, rest)] {
            match (send(&cluster, way, callee, times).await, way) {
                (Ok(()), _) => {}
                (Err(said), Way::Chunk) if said.contains("far ahead") => refused += times.len() as u64,
                (Err(said), _) => panic!("seed {seed}: {said}"),
            }
        }
        let Status { edges, stream_time, .. } = status(&cluster).await;
        assert!(
            stream_time < START + WEEK * 136 / 100 && edges + refused > CALLS * 2 / 3,
            "seed {seed}: {edges} edges"
        );
    }
}

#[tokio::test]
async fn a_leap_keeps_the_graph_before_it_by_every_way_in_though_its_dates_span_a_window() {
    for way in WAYS {
        let cluster = start(&OPTIONS).await;
        send(&cluster, way, 1, &week()).await.unwrap();
        assert_eq!(status(&cluster).await.position_before_leap, None, "{way:?}");
        send(&cluster, way, 2, &Vec::from_iter((0..800).map(|step| START + 300 * DAY + step * 900))).await.unwrap();
        apply(&cluster, "later", &[Change::Unflag(1)]).await;
        eventually("the graph to be kept", async || status(&cluster).await.position_before_leap.is_some()).await;
    }
}

#[tokio::test]
async fn a_replay_that_a_trial_call_would_void_is_refused_until_the_time_is_confirmed() {
    let cluster = start(&OPTIONS).await;
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as Time;
    apply(&cluster, "trial", &[insert(1, 2, 1, now)]).await;
    assert_eq!(status(&cluster).await.edges, 1);
    for (way, callee) in WAYS.into_iter().zip(1..) {
        let said = send(&cluster, way, callee, &week()).await.unwrap_err();
        assert!(said.contains("have already left the window"), "{way:?}: {said}");
    }
    eventually("the clocks to be read", async || run(&cluster, &["confirm-time"]).is_ok()).await;
    status(&cluster).await;
    send(&cluster, Way::Batches, 1, &week()).await.unwrap();
}

#[tokio::test]
async fn a_first_batch_is_told_that_a_call_waits() {
    let cluster = start(&OPTIONS).await;
    let times = (START..START + 1000).chain([START + 30 * DAY]);
    let rows = Vec::from_iter(times.map(|time| format!("replay,{time},insert,{},1,1,{time}", time - START + 2)));
    assert_eq!(post_rows(&cluster, &rows.join("\n")).await.json()["early"], 1);
}

#[tokio::test]
async fn a_gateway_that_cannot_ask_the_leader_calls_only_the_calls_beyond_a_gap_early() {
    let cluster = start(&OPTIONS).await;
    apply(&cluster, "first", &[insert(1, 2, 1, START)]).await;
    get(&cluster, "/v1/status?min_cutoff=1&wait_ms=60000").await;
    cluster.node("worker-0").freeze();
    let times = week().into_iter().chain([START + 30 * DAY]);
    let rows = Vec::from_iter(times.map(|time| format!("replay,{time},insert,3,4,1,{time}")));
    assert_eq!(post_rows(&cluster, &rows.join("\n")).await.json()["early"], 1);
}

#[tokio::test]
async fn stray_dates_are_refused_before_so_many_wait_that_they_would_count() {
    let cluster = start(&OPTIONS).await;
    let times = Vec::from_iter((0..180_000).map(|second| START + if second % 12 == 0 { 30 * DAY } else { second }));
    send(&cluster, Way::Batches, 1, &week()).await.unwrap();
    send(&cluster, Way::Batches, 2, &times).await.unwrap();
    assert_eq!(status(&cluster).await.waiting_calls.map(|calls| calls.count), Some(15_000));
    let said = send(&cluster, Way::Batches, 3, &[week(), vec![START + 30 * DAY]].concat()).await.unwrap_err();
    assert!(said.contains("such calls wait already"), "{said}");
    send(&cluster, Way::Batches, 2, &times[..10_000]).await.expect("a retry is taken");
    // A stream that has truly moved on is taken.
    send(&cluster, Way::Batches, 4, &[START + 30 * DAY; 15_000]).await.unwrap();
    assert_eq!(status(&cluster).await.waiting_calls, None);
}

/// The first call after a weekend gives the same file.
#[tokio::test]
#[should_panic(expected = "one wrong date left")]
async fn open_bug_one_wrong_date_can_end_a_part_of_the_window() {
    let cluster = start(&OPTIONS).await;
    send(&cluster, Way::Chunk, 1, &week()).await.unwrap();
    drop(send(&cluster, Way::Chunk, 2, &[START + WEEK + 2 * DAY]).await);
    let edges = status(&cluster).await.edges;
    assert!(edges >= CALLS, "one wrong date left {edges} edges");
}
