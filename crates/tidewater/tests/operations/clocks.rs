//! One machine whose clock is wrong, with a node of every kind on it.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidewater_client::Wanted;
use tidewater_harness::{PATIENCE, Process};
use tidewater_model::{Batch, Change, Edge, Source, Time, Until};
use tidewater_protocol::control::ControlRecord;

use crate::roles::Site;
use crate::tidewater;

const SHIM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/blackbox/blackbox/wrong_clock.c");
const YEAR: i64 = 365 * 86_400;

/// Starts a node whose clock is so many seconds ahead.
fn start(site: &Site, arguments: &[&str], ahead: i64) -> Process {
    Process::spawn(&mut with_clock(site, arguments, ahead))
}

/// The same, but its clock is right except while the site has a file called `set`.
fn start_settable(site: &Site, arguments: &[&str], ahead: i64) -> Process {
    Process::spawn(with_clock(site, arguments, ahead).env("CLOCK_SWITCH", "set"))
}

fn with_clock(site: &Site, arguments: &[&str], ahead: i64) -> Command {
    let mut command = site.command_with_library(arguments, SHIM);
    command.env("CLOCK_OFFSET", ahead.to_string());
    command
}

fn worker(site: &Site, machine: &str, ahead: i64) -> Process {
    start(site, &["worker", "--machine", machine, "--dir", machine], ahead)
}

/// It leaves out no worker for being slow, which would make the cluster one of a single machine.
fn coordinator(site: &Site, ahead: i64) -> Process {
    start(site, &["coordinator", "--workers=2", "--window=7d", "--failure-timeout=3m"], ahead)
}

fn coordinator_and_gateway(site: &Site, ahead: i64) -> [Process; 2] {
    [coordinator(site, ahead), start(site, &["gateway"], ahead)]
}

fn now() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64
}

/// Sends a call until it is taken, or refused for want of a time that can be trusted. Returns whether it was taken.
async fn is_taken(site: &Site, seq: u64, ahead: Option<i64>) -> bool {
    let time = ahead.map(|ahead| (now() + ahead).to_string()).unwrap_or_default();
    let body = format!("source,seq,op,src,dst,weight,time\na,{seq},insert,{seq},0,1,{time}");
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = format!("http://127.0.0.1:{}/v1/updates", site.ports.at(0));
    let mut is_taken = false;
    until(async || {
        let request = http.post(&url).header("content-type", "text/csv").body(body.clone());
        let Ok(response) = request.send().await else { return false };
        is_taken = response.status() == 200;
        is_taken || response.status() == 503 && response.text().await.unwrap().contains("clocks do not agree")
    })
    .await;
    is_taken
}

async fn until(mut is_so: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !is_so().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, polling).await.unwrap();
}

async fn await_both_workers(site: &Site) {
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.worker_count == 2).await;
}

/// A gateway that has had the time from both machines, and never from one alone.
async fn gateway_with_a_present(site: &Site, start: impl Fn() -> Process) -> Process {
    let onlooker = start();
    await_both_workers(site).await;
    drop(onlooker);
    let gateway = start();
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.present.is_some()).await;
    gateway
}

#[tokio::test]
async fn one_of_two_machines_does_not_outvote_the_other_and_punctual_calls_go_on() {
    let site = Site::new("");
    let _birch = worker(&site, "birch", 0);
    let (ash, onlooker) = ([worker(&site, "ash", YEAR), coordinator(&site, YEAR)], start(&site, &["gateway"], 0));
    await_both_workers(&site).await;
    drop(onlooker);
    let ash = (ash, start(&site, &["gateway"], YEAR));
    assert!(!is_taken(&site, 1, None).await && !is_taken(&site, 2, Some(YEAR)).await);
    until(async || is_taken(&site, 3, Some(0)).await).await;

    drop(ash);
    let _mended = (worker(&site, "ash", 0), coordinator_and_gateway(&site, 0));
    until(async || is_taken(&site, 4, None).await).await;
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.edges == 2).await;
}

#[tokio::test]
async fn a_gateway_and_a_coordinator_that_are_up_before_the_workers_do_not_decide_the_time() {
    let site = Site::new("");
    let first_run = (coordinator_and_gateway(&site, 0), ["ash", "birch"].map(|machine| worker(&site, machine, 0)));
    await_both_workers(&site).await;
    drop(first_run);

    let _cedar = coordinator_and_gateway(&site, YEAR);
    assert!(!is_taken(&site, 1, None).await && !is_taken(&site, 2, Some(YEAR)).await);
    let _workers = ["ash", "birch"].map(|machine| worker(&site, machine, 0));
    until(async || is_taken(&site, 3, None).await).await;
}

#[tokio::test]
async fn a_machine_that_is_up_first_does_not_decide_the_time_unless_it_is_meant_to_be_the_only_one() {
    let site = Site::new("");
    let first_run = (coordinator_and_gateway(&site, 0), ["ash", "birch"].map(|machine| worker(&site, machine, 0)));
    await_both_workers(&site).await;
    drop(first_run);

    let (log, _gateway) = (start(&site, &["coordinator", "--log-only"], YEAR), start(&site, &["gateway"], YEAR));
    assert!(!is_taken(&site, 1, None).await);
    drop(log);
    let coordinator = |workers| start(&site, &["coordinator", workers, "--window=7d"], YEAR);
    let (short_of_one, _ash) = (coordinator("--workers=2"), worker(&site, "ash", YEAR));
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.worker_count == 1).await;
    // For long enough to span a few readings of the clocks.
    for seq in 2..40 {
        assert!(!is_taken(&site, seq, None).await);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(site.client().advance(Until::Now).await.unwrap_err().to_string().contains("no one time to confirm"));

    drop(short_of_one);
    let _content = coordinator("--workers=1");
    until(async || site.client().advance(Until::Now).await.is_ok()).await;
    until(async || is_taken(&site, 40, None).await).await;
}

#[tokio::test]
async fn a_clock_that_every_node_shares_is_not_followed_when_it_is_set_far_ahead() {
    let site = Site::new("");
    let switch = site.folder.path().join("set");
    let node = |arguments: &[&str]| start_settable(&site, arguments, YEAR);
    let _workers = ["ash", "birch"].map(|machine| node(&["worker", "--machine", machine, "--dir", machine]));
    let _coordinator = node(&["coordinator", "--workers=2", "--window=7d", "--failure-timeout=3m"]);
    let gateway = gateway_with_a_present(&site, || node(&["gateway"])).await;
    until(async || is_taken(&site, 1, None).await).await;

    fs::write(&switch, "").unwrap();
    assert!(!is_taken(&site, 2, None).await && !is_taken(&site, 3, Some(YEAR)).await);
    until(async || is_taken(&site, 4, Some(0)).await).await;
    fs::remove_file(&switch).unwrap();
    until(async || is_taken(&site, 5, None).await).await;
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.edges == 3).await;

    // These machines have one boot, so not even a new gateway believes them, until an operator says that they are right.
    await_note(&site).await;
    fs::write(&switch, "").unwrap();
    drop(gateway);
    let _gateway = node(&["gateway"]);
    assert!(!is_taken(&site, 6, Some(YEAR)).await);
    until(async || site.client().advance(Until::Now).await.is_ok()).await;
    until(async || is_taken(&site, 6, Some(YEAR)).await).await;
}

/// To a gateway whose machine was paused, the other machine's clock seems to have been set.
#[tokio::test]
async fn a_call_that_is_punctual_by_the_other_of_two_machines_is_not_refused_for_good() {
    const PAUSE: i64 = 2 * 3600;
    let site = Site::new("");
    let _ash = (worker(&site, "ash", 0), coordinator(&site, 0));
    let _birch = start_settable(&site, &["worker", "--machine", "birch", "--dir", "birch"], PAUSE);
    let _gateway = gateway_with_a_present(&site, || start(&site, &["gateway"], 0)).await;

    fs::write(site.folder.path().join("set"), "").unwrap();
    until(async || !site.client().status(Wanted::LATEST).await.unwrap().value.wrong_clocks.is_empty()).await;
    assert!(!is_taken(&site, 1, Some(PAUSE)).await);
}

/// Waits until a gateway has left a note of the time in the control log.
async fn await_note(site: &Site) {
    let mut reader = site.control_log().read_after(0);
    let noted = async {
        while !matches!(ControlRecord::decode(&reader.next().await.unwrap().payload), Ok(ControlRecord::Time(_))) {}
    };
    tokio::time::timeout(PATIENCE, noted).await.unwrap();
}

/// Starts one machine, and its gateway only once the epoch has no other.
async fn boot_alone(site: &Site, ahead: i64) -> [Process; 3] {
    let coordinator = start(site, &["coordinator", "--workers=1", "--window=7d"], ahead);
    let (ash, onlooker) = (worker(site, "ash", ahead), start(site, &["gateway"], ahead));
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.worker_count == 1).await;
    drop(onlooker);
    [coordinator, ash, start(site, &["gateway"], ahead)]
}

#[tokio::test]
async fn a_machine_that_starts_alone_far_from_the_last_known_time_is_believed_only_on_an_operators_word() {
    let site = Site::new("");
    let first_run = boot_alone(&site, 0).await;
    until(async || is_taken(&site, 1, None).await).await;
    await_note(&site).await;
    drop(first_run);

    let wrong = boot_alone(&site, YEAR).await;
    assert!(!is_taken(&site, 2, None).await && !is_taken(&site, 3, Some(YEAR)).await);
    drop(wrong);
    let mended = boot_alone(&site, 0).await;
    until(async || is_taken(&site, 4, None).await).await;
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.edges == 2).await;
    drop(mended);

    let _a_year_later = boot_alone(&site, YEAR).await;
    let url = format!("http://127.0.0.1:{}", site.ports.at(0));
    until(async || tidewater(&["advance", "now", "--url", &url]).output().unwrap().status.success()).await;
    until(async || is_taken(&site, 5, None).await).await;
}

#[tokio::test]
async fn a_new_gateway_does_not_believe_the_last_of_two_machines_against_what_both_had_said() {
    let site = Site::new("");
    let nodes = (coordinator(&site, 0), ["ash", "birch"].map(|machine| worker(&site, machine, 0)));
    let gateway = gateway_with_a_present(&site, || start(&site, &["gateway"], 0)).await;
    await_note(&site).await;
    drop((nodes, gateway));

    let _ash = boot_alone(&site, YEAR).await;
    assert!(!is_taken(&site, 1, None).await && !is_taken(&site, 2, Some(YEAR)).await);
    until(async || is_taken(&site, 3, Some(0)).await).await;
}

/// Clocks that are set apart by some seconds make the machines seem to have booted apart.
async fn boot_three(site: &Site, ahead: i64) -> Vec<Process> {
    let coordinator = start(site, &["coordinator", "--workers=3", "--window=7d", "--failure-timeout=3m"], ahead + 5);
    let workers = [("ash", 0), ("birch", 5), ("cedar", 10)].map(|(machine, off)| worker(site, machine, ahead + off));
    let nodes = Vec::from_iter([coordinator, start(site, &["gateway"], ahead + 5)].into_iter().chain(workers));
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.worker_count == 3).await;
    nodes
}

/// A refusal shows nothing until the gateway has read every clock, which it is given many chances to do.
async fn assert_a_year_ahead_is_doubted(site: &Site) {
    for _ in 0..20 {
        assert!(!is_taken(site, 2, None).await && !is_taken(site, 3, Some(YEAR)).await);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn several_machines_far_from_the_last_known_time_wait_for_an_operator_and_so_does_a_restored_cluster() {
    let (site, restored) = (Site::new(""), Site::new(""));
    let first_run = boot_three(&site, 0).await;
    until(async || is_taken(&site, 1, None).await).await;
    await_note(&site).await;
    let (url, backup) = (format!("http://127.0.0.1:{}", site.ports.at(0)), site.folder.path().join("backup"));
    let backup = backup.to_str().unwrap();
    assert!(tidewater(&["backup", "--out", backup, "--url", &url]).output().unwrap().status.success());
    drop(first_run);
    assert!(restored.command(&["restore", backup, "--no-wait"]).output().unwrap().status.success());

    for site in [&site, &restored] {
        let _wrong = boot_three(site, YEAR).await;
        assert_a_year_ahead_is_doubted(site).await;
        until(async || is_taken(site, 4, Some(0)).await).await;
        until(async || site.client().status(Wanted::LATEST).await.unwrap().value.edges == 2).await;
        until(async || site.client().advance(Until::Now).await.is_ok()).await;
        until(async || is_taken(site, 5, None).await).await;
    }
}

/// A hundred calls whose time is so many seconds ahead.
fn hundred_calls(ahead: i64) -> Batch {
    let call = |src| Change::Insert(Edge { src, dst: 0, weight: 1, time: (now() + ahead) as Time });
    Batch::numbered(Source::new("switch").unwrap(), 0, (1000..1100).map(call))
}

/// Sends those, and waits until the graph has them.
async fn fill(site: &Site, ahead: i64) {
    site.client().write(&hundred_calls(ahead)).await.unwrap();
    await_edges(site, 100).await;
}

async fn await_edges(site: &Site, edges: u64) {
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.edges == edges).await;
}

#[tokio::test]
async fn a_new_cluster_whose_clocks_are_all_far_ahead_refuses_punctual_calls_until_they_are_mended() {
    for is_on_one_machine in [true, false] {
        let site = Site::new("");
        let boot = async |ahead| match is_on_one_machine {
            true => Vec::from(boot_alone(&site, ahead).await),
            false => boot_three(&site, ahead).await,
        };
        let wrong = boot(YEAR).await;
        await_note(&site).await;
        let refusal = site.client().write(&hundred_calls(0)).await.unwrap_err().to_string();
        assert!(refusal.contains("before the window"), "{refusal}");
        drop(wrong);

        let _mended = boot(0).await;
        until(async || site.client().advance(Until::Now).await.is_ok()).await;
        fill(&site, 0).await;
    }
}

#[tokio::test]
async fn once_wrong_clocks_have_dated_a_call_no_punctual_one_is_acknowledged_and_counts_for_nothing() {
    let site = Site::new("");
    let wrong = boot_alone(&site, YEAR).await;
    let ahead = Batch::numbered(Source::new("ahead").unwrap(), 0, [hundred_calls(YEAR).updates[0].change]);
    site.client().write(&ahead).await.unwrap();
    until(async || is_taken(&site, 1, None).await).await;
    drop(wrong);

    let _mended = boot_alone(&site, 0).await;
    until(async || site.client().advance(Until::Now).await.is_ok()).await;
    await_edges(&site, 2).await;
    site.client().write(&ahead).await.expect("a retry is never refused");
    let refusal = site.client().write(&hundred_calls(0)).await.unwrap_err().to_string();
    assert!(refusal.contains("while the clocks were wrong"), "{refusal}");
}

#[tokio::test]
async fn two_machines_outvote_the_lone_one_that_they_join_but_date_no_call_until_a_sender_bears_them_out() {
    let site = Site::new("");
    let alone = boot_alone(&site, -YEAR).await;
    fill(&site, -YEAR).await;
    await_note(&site).await;
    drop(alone);

    let _coordinator = start(&site, &["coordinator", "--workers=3", "--window=7d", "--failure-timeout=3m"], 0);
    let _workers = [("ash", -YEAR), ("birch", 0), ("cedar", 0)].map(|(machine, ahead)| worker(&site, machine, ahead));
    let _gateway = start(&site, &["gateway"], 0);
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.worker_count == 3).await;
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.present.is_some()).await;
    assert!(!is_taken(&site, 1, None).await);
    until(async || is_taken(&site, 2, Some(-YEAR)).await).await;
    await_edges(&site, 101).await;
    until(async || is_taken(&site, 3, Some(0)).await).await;
    until(async || is_taken(&site, 4, None).await).await;
    await_edges(&site, 2).await;
}

/// With every clock a year later, these would be the readings of a cluster in which the calls must be refused.
/// Two machines, of which the second has been a year behind from the start. Returns its worker, and the other nodes.
async fn two_that_have_never_agreed(site: &Site) -> (Process, [Process; 3]) {
    let (ash, coordinator) = (worker(site, "ash", 0), coordinator(site, 0));
    let birch = worker(site, "birch", -YEAR);
    let onlooker = start(site, &["gateway"], 0);
    await_both_workers(site).await;
    drop(onlooker);
    let gateway = start(site, &["gateway"], 0);
    // This is safe by either clock, and shows that both have been read.
    fill(site, -YEAR).await;
    (birch, [ash, coordinator, gateway])
}

#[tokio::test]
#[should_panic(expected = "one wrong clock has stopped the calls")]
async fn open_bug_one_wrong_clock_of_two_stops_punctual_calls() {
    let site = Site::new("");
    let _nodes = two_that_have_never_agreed(&site).await;
    assert!(is_taken(&site, 1, Some(0)).await, "one wrong clock has stopped the calls");
}

#[tokio::test]
async fn two_clocks_that_have_never_agreed_have_calls_refused_with_the_cause_and_lose_none() {
    let site = Site::new("");
    let (birch, _others) = two_that_have_never_agreed(&site).await;
    assert!(!is_taken(&site, 1, Some(0)).await && !is_taken(&site, 2, None).await);
    let status = site.client().status(Wanted::LATEST).await.unwrap().value;
    assert_eq!((status.present, status.edges), (None, 100));

    drop(birch);
    let _mended = worker(&site, "birch", 0);
    until(async || site.client().advance(Until::Now).await.is_ok()).await;
    for seq in 1..=10 {
        until(async || is_taken(&site, seq, Some(0)).await).await;
    }
    await_edges(&site, 10).await;
}

/// The first machine of a new cluster that is to have two workers, with a node of every kind.
async fn first_of_two(site: &Site, ahead: i64) -> (Process, [Process; 2]) {
    let nodes = (
        worker(site, "ash", ahead),
        [start(site, &["coordinator", "--workers=2", "--window=7d"], ahead), start(site, &["gateway"], ahead)],
    );
    until(async || site.client().status(Wanted::LATEST).await.unwrap().value.worker_count == 1).await;
    nodes
}

#[tokio::test]
async fn the_first_machine_of_a_new_cluster_dates_no_call_while_workers_are_missing() {
    let site = Site::new("");
    let _ash = first_of_two(&site, YEAR).await;
    assert_a_year_ahead_is_doubted(&site).await;
    let _others = ["birch", "cedar"].map(|machine| worker(&site, machine, 0));
    fill(&site, 0).await;
    until(async || is_taken(&site, 4, None).await).await;
    await_edges(&site, 101).await;
}

#[tokio::test]
async fn history_that_is_imported_before_a_new_cluster_knows_the_time_does_not_get_in_once_it_does() {
    let site = Site::new("");
    let _ash = first_of_two(&site, 0).await;
    assert!(!is_taken(&site, 1, None).await);
    // An importer leaves out what these call old, and then has the rest taken whatever its age.
    let early = site.client().bounds().await;
    let _birch = worker(&site, "birch", 0);
    until(async || is_taken(&site, 1, None).await).await;
    let history = Edge { src: 1, dst: 2, weight: 1, time: (now() - YEAR) as Time };
    for bounds in [early, site.client().bounds().await] {
        match bounds {
            Ok(bounds) => assert!(bounds.unwrap().judge(history).is_err(), "{bounds:?}"),
            Err(error) => assert!(error.is_temporary(), "{error}"),
        }
    }
}

#[tokio::test]
async fn an_operator_can_vouch_for_the_first_machine_of_a_new_cluster() {
    let site = Site::new("");
    let _ash = first_of_two(&site, 0).await;
    until(async || site.client().advance(Until::Now).await.is_ok()).await;
    until(async || is_taken(&site, 1, None).await).await;
}

/// A namespace of time gives it another uptime, as a machine of its own would.
#[tokio::test]
async fn a_coordinator_on_a_third_machine_decides_between_two_clocks_that_have_never_agreed() {
    for error in [-YEAR, YEAR] {
        let site = Site::new("");
        let plain =
            site.command(&["coordinator", "--workers=2", "--window=7d", "--failure-timeout=3m", "--machine=cedar"]);
        let mut apart = Command::new("unshare");
        apart.args(["--map-root-user", "--time", "--boottime=1000", "--fork", "--kill-child"]);
        let _cedar = Process::spawn(apart.arg(plain.get_program()).args(plain.get_args()).current_dir(&site.folder));
        let _nodes = (worker(&site, "ash", 0), worker(&site, "birch", error), start(&site, &["gateway"], error));
        await_both_workers(&site).await;
        until(async || is_taken(&site, 1, None).await).await;
        until(async || is_taken(&site, 2, Some(0)).await).await;
        await_edges(&site, 2).await;
    }
}
