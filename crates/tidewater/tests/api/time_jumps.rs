//! A cluster of an earlier release, with calls that wait and graphs from before two time jumps, loses none of them.
//!
//! `samples/leaps/make.sh` made the archive. Never make it again.

use std::fs;
use std::path::PathBuf;

use tempfile::TempDir;
use tidewater_client::Status;
use tidewater_model::date;

use super::*;

const DAY: u32 = 86_400;
const STREAM_TIME: u32 = 1_606_091_200;
/// The last positions before the two time jumps.
const BEFORE_TIME_JUMPS: [u64; 2] = [5, 443];
const OPTIONS: [&str; 4] =
    ["--workers=1", "--trim-after=10ms", "--checkpoint-interval=100ms", "--take-old-calls=false"];

/// The release's cluster, resumed, and the folder with the edges that the release exported.
async fn upgraded() -> (Cluster, TempDir) {
    upgraded_with(&[]).await
}

async fn upgraded_with(more: &[&str]) -> (Cluster, TempDir) {
    let (sample, folder) = (TempDir::new().unwrap(), TempDir::with_prefix("tidewater-test-").unwrap());
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/leaps/stored.tar.xz");
    assert!(Command::new("tar").args(["-xJf", archive]).current_dir(&sample).status().unwrap().success());
    fs::rename(sample.path().join("folder"), &folder).unwrap();
    let cluster = Cluster::start_in(folder, BINARY, &[&OPTIONS, more].concat());
    await_position(&cluster, 0).await;
    (cluster, sample)
}

fn exported(sample: &TempDir, name: &str) -> Vec<Vec<u64>> {
    let text = fs::read_to_string(sample.path().join(format!("{name}.csv"))).unwrap();
    let row = |line: &str| Vec::from_iter(line.split(',').map(|cell| cell.parse().unwrap()));
    let mut rows = Vec::from_iter(text.lines().skip(1).map(row));
    rows.sort();
    rows
}

async fn status(cluster: &Cluster) -> Status {
    cluster.client().status(Wanted::LATEST).await.unwrap().value
}

/// Makes a new base, and leaves the graph as it was.
async fn outgrow_base(cluster: &Cluster, source: &str) {
    let marks = (100_000..104_000).flat_map(|id| [Change::Flag(id), Change::Unflag(id)]);
    restore::await_checkpoint(cluster, apply(cluster, source, &Vec::from_iter(marks)).await).await;
}

#[tokio::test]
async fn its_calls_wait_in_plain_sight_and_through_a_crash_until_the_window_is_advanced_past_them() {
    let (mut cluster, sample) = upgraded().await;
    assert_eq!(edges(&cluster).await, exported(&sample, "killed"));
    // It was never live, so no date is taken that could end its graph. The retry of a call that waits still is.
    let end = cluster.client().bounds().await.unwrap().unwrap();
    assert_eq!((end.until, end.is_now, end.has_calls), (STREAM_TIME, false, true));
    let [first, second] = [30, 40].map(|days| STREAM_TIME + days * DAY);
    post_rows(&cluster, &format!("new,0,insert,3,4,1,{first}")).await.assert_refused(422, "tidewater advance");
    assert_eq!(post_rows(&cluster, &format!("saved,1,insert,1,2,1,{first}")).await.status, 200);
    assert!(get(&cluster, "/metrics").await.text().contains("tidewater_waiting_calls 2.0\n"));
    assert!(run(&cluster, &["status"]).unwrap().contains("WAITING: 2 calls"));

    outgrow_base(&cluster, "marks").await;
    cluster.crash();
    cluster.resume(&OPTIONS);
    for (time, caller, waiting) in [(first, 1, Some(1)), (second, 2, None)] {
        run(&cluster, &["advance", &date(time).to_string()]).unwrap();
        assert_eq!(Vec::from_iter(edges(&cluster).await.iter().map(|edge| edge[0])), [caller]);
        assert_eq!(status(&cluster).await.waiting_calls.map(|calls| calls.count), waiting);
    }
    assert!(run(&cluster, &["verify"]).unwrap().contains("is exact"));
}

#[tokio::test]
async fn the_command_that_its_status_names_releases_the_calls_wherever_the_window_ends() {
    // A date in the future is passed over, since the window could never come back from there.
    for (until, is_now) in [("--until=now", true), ("--until=2099-01-01", false)] {
        let (cluster, _sample) = upgraded_with(&[until]).await;
        let end = cluster.client().bounds().await.unwrap().unwrap();
        assert!(end.is_now == is_now && (is_now || end.until == STREAM_TIME), "{end:?}");
        wrong_dates::follow_advice(&cluster, &run(&cluster, &["status"]).unwrap());
        assert_eq!(edges(&cluster).await.len(), 1);
    }
}

#[tokio::test]
async fn both_graphs_from_before_its_time_jumps_can_be_restored_until_an_operator_forgets_them() {
    let (cluster, sample) = upgraded().await;
    let until = date(STREAM_TIME).to_string();
    run(&cluster, &["advance", &until]).unwrap();
    // These make more bases than a replica keeps.
    for round in 0..6 {
        outgrow_base(&cluster, &format!("marks-{round}")).await;
    }
    assert_eq!(status(&cluster).await.position_before_leap, Some(BEFORE_TIME_JUMPS[1]));
    for last in BEFORE_TIME_JUMPS {
        let name = format!("before-{last}");
        run(&cluster, &["backup", "--out", &name, "--up-to", &last.to_string()]).unwrap();
        assert_eq!(edges(&start_restored(&cluster, &name, &["--workers=1"]).await).await, exported(&sample, &name));
    }

    run(&cluster, &["advance", &until, "--forget-leaps"]).unwrap();
    let is_copy = |file: &PathBuf| file.to_str().unwrap().contains("/before-leaps/");
    let store = cluster.dir().join("data/store");
    eventually("the copies to be collected", async || !restore::files(&store).iter().any(is_copy)).await;
    assert_eq!(status(&cluster).await.position_before_leap, None);
}

#[tokio::test]
async fn a_rebuild_keeps_its_waiting_calls_and_both_graphs_and_says_where() {
    let (mut cluster, sample) = upgraded().await;
    edges(&cluster).await;
    cluster.crash();
    let said = run(&cluster, &["rebuild", "--dir", "."]).unwrap();
    let places = Vec::from_iter(said.lines().filter_map(|line| Some(line.split_once("backed up in ")?.1)));
    assert_eq!(places.len(), 2, "{said}");
    for (place, last) in places.into_iter().rev().zip(BEFORE_TIME_JUMPS) {
        let restored = start_restored(&cluster, place, &["--workers=1"]).await;
        assert_eq!(edges(&restored).await, exported(&sample, &format!("before-{last}")), "{said}");
    }
    cluster.resume(&OPTIONS);
    assert_eq!(edges(&cluster).await, exported(&sample, "killed"));
    assert_eq!(status(&cluster).await.waiting_calls.map(|calls| calls.count), Some(2));
}
