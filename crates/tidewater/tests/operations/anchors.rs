//! Logs that go back, or are left behind, under real processes: nothing acknowledged or shown is lost unnoticed.

mod accepted_losses;
mod stale_logs;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use reqwest::StatusCode;
use tidewater_client::Wanted;
use tidewater_harness::{PATIENCE, Process};
use tidewater_model::Record;
use tidewater_protocol::anchor::Anchors;
use tidewater_storage::{StoreSpec, open_store};
use tokio::runtime::Handle;

use crate::roles::{Site, await_output};
use crate::{extend_and_check, write};

const ROLLED_BACK: &str = "it was wiped or rolled back";

/// A cluster whose nodes are started one by one. Its settings list coordinators 0 and 1.
struct ByHand {
    site: Site,
    listed: [u16; 2],
    /// The folder with the logs, the store and the nodes' disks.
    home: PathBuf,
    /// Whether coordinators are started with `--accept-loss`.
    accepts_loss: bool,
}

impl ByHand {
    fn new() -> Self {
        let site = Site::new("");
        Self { home: site.folder.path().join("home"), listed: [0, 1], accepts_loss: false, site }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.join(name)
    }

    fn coordinator_address(&self, number: u16) -> String {
        format!("127.0.0.1:{}", self.site.ports.at(2 + number))
    }

    fn start(&self, arguments: &[&str]) -> Process {
        let mut command = self.site.command(arguments);
        command.arg("--coordinators").arg(self.listed.map(|number| self.coordinator_address(number)).join(","));
        Process::spawn(command.arg("--log").arg(self.path("log")).arg("--store").arg(self.path("store")))
    }

    fn coordinator(&self, number: u16) -> Process {
        let (address, dir) = (self.coordinator_address(number), self.path(&format!("disks/coordinator-{number}")));
        let arguments =
            ["coordinator", "--listen", &address, "--dir", dir.to_str().unwrap(), "--failure-timeout", "3m"];
        self.start(&Vec::from_iter(arguments.into_iter().chain(self.accepts_loss.then_some("--accept-loss"))))
    }

    fn gateway(&self, number: u16) -> Process {
        let (address, audit) = (format!("127.0.0.1:{}", self.site.ports.at(number)), format!("audit-{number}"));
        self.start(&["gateway", "--listen", &address, "--audit", &audit])
    }

    fn worker(&self) -> Process {
        self.start(&["worker", "--name", "worker", "--dir", self.path("disks/worker").to_str().unwrap()])
    }

    fn start_all(&self) -> [Process; 4] {
        [self.coordinator(0), self.coordinator(1), self.gateway(0), self.worker()]
    }

    /// Copies these folders aside, and returns what puts the copies in their places. The name of a log stands for every
    /// seat's files of it.
    fn save<'a>(&'a self, names: &'a [&str]) -> impl Fn() + 'a {
        let is_log = |name: &str| ["updates", "control"].contains(&name);
        let saved = |name: &str| self.path(&format!("saved-{}", name.replace('/', "-")));
        names.iter().for_each(|name| copy(&self.path(if is_log(name) { "log" } else { name }), &saved(name)));
        move || {
            for name in names {
                if is_log(name) {
                    files_of(&self.path("log"), name).iter().for_each(|file| fs::remove_file(file).unwrap());
                    for file in files_of(&saved(name), name) {
                        copy(&file, &self.path("log").join(file.strip_prefix(saved(name)).unwrap()));
                    }
                } else {
                    fs::remove_dir_all(self.path(name)).unwrap();
                    copy(&saved(name), &self.path(name));
                }
            }
        }
    }

    /// Has a write acknowledged that the store knows of too, and returns its position.
    async fn anchor_flag(&self, number: u64) -> u64 {
        let position = self.must_flag(0, number).await;
        await_anchor(&self.path("store"), position).await;
        position
    }

    async fn request(&self, gateway: u16, path: &str, body: Option<String>) -> (StatusCode, String) {
        let url = format!("http://127.0.0.1:{}{path}", self.site.ports.at(gateway));
        let (http, began) = (reqwest::Client::builder().no_proxy().build().unwrap(), Instant::now());
        loop {
            let post = |body| http.post(&url).header("content-type", "text/csv").body(body);
            match body.clone().map_or_else(|| http.get(&url), post).send().await {
                Ok(response) => return (response.status(), response.text().await.unwrap()),
                Err(error) => assert!(began.elapsed() < PATIENCE, "{error}"),
            }
            tokio::time::sleep(PATIENCE / 1000).await;
        }
    }

    async fn flag(&self, gateway: u16, number: u64) -> (StatusCode, String) {
        let rows = format!("source,seq,op,src,dst,weight,time\nanalyst,{number},flag,{number},,,\n");
        self.request(gateway, "/v1/updates", Some(rows)).await
    }

    /// Sends a write until it is acknowledged, and returns its position.
    async fn must_flag(&self, gateway: u16, number: u64) -> u64 {
        let began = Instant::now();
        loop {
            let (status, body) = self.flag(gateway, number).await;
            if status == StatusCode::OK {
                return serde_json::from_str::<serde_json::Value>(&body).unwrap()["position"].as_u64().unwrap();
            }
            assert!(began.elapsed() < PATIENCE, "{body}");
            tokio::time::sleep(PATIENCE / 1000).await;
        }
    }

    async fn assert_refuses_writes(&self, gateway: u16) {
        let (status, body) = self.flag(gateway, 999).await;
        assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE, "{body}");
    }

    async fn await_health(&self, words: &str) {
        let began = Instant::now();
        while let (_, body) = self.request(0, "/readyz", None).await
            && !body.contains(words)
        {
            assert!(began.elapsed() < PATIENCE, "{body}");
            tokio::time::sleep(PATIENCE / 1000).await;
        }
    }

    /// Has so many supersteps run with no write, and returns the number of the last.
    async fn superstep_after_pins(&self, count: usize) -> u64 {
        self.site.client().status(Wanted::LATEST).await.unwrap();
        for _ in 0..count {
            assert_eq!(self.request(0, "/v1/export/edges", None).await.0, StatusCode::OK);
        }
        self.site.client().status(Wanted::LATEST).await.unwrap().superstep
    }
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// The seats' files of one log.
fn files_of(folder: &Path, log: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.flat_map(|path| if path.is_dir() { files_of(&path, log) } else { vec![path] });
    files.filter(|file| file.file_name().unwrap().to_string_lossy().starts_with(log)).collect()
}

/// Waits until the store knows that the update log has reached this position.
pub async fn await_anchor(store: &Path, position: u64) {
    let (store, began) = (open_store(&StoreSpec::Folder(store.into()), &Handle::current()).unwrap(), Instant::now());
    while !Anchors::list(&*store).await.unwrap().iter().any(|it| it.ranges.updates.until >= position) {
        assert!(began.elapsed() < PATIENCE, "position {position} is never anchored");
        tokio::time::sleep(PATIENCE / 1000).await;
    }
}

#[tokio::test]
async fn logs_that_went_back_on_every_seat_take_no_write_without_the_store_and_are_refused_with_it_until_they_are_put_back()
 {
    let cluster = ByHand::new();
    let nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    drop(nodes);
    let go_back = cluster.save(&["log"]);
    let nodes = [cluster.coordinator(0), cluster.coordinator(1), cluster.gateway(0)];
    let position = cluster.anchor_flag(100).await;
    drop(nodes);

    copy(&cluster.path("log"), &cluster.path("newer-log"));
    go_back();
    // A link to itself gives errors.
    let (anchors, aside) = (cluster.path("store/anchors"), cluster.path("anchors"));
    fs::rename(&anchors, &aside).and_then(|()| symlink(&anchors, &anchors)).unwrap();
    let nodes = cluster.start_all();
    await_output(&nodes[0], "only once it has seen the cluster's store");
    cluster.assert_refuses_writes(0).await;
    // In one step, since a store with no anchors at all would be believed.
    symlink(&aside, cluster.path("link")).and_then(|()| fs::rename(cluster.path("link"), &anchors)).unwrap();
    await_output(&nodes[0], ROLLED_BACK);
    cluster.await_health(ROLLED_BACK).await;
    cluster.assert_refuses_writes(0).await;
    drop(nodes);

    fs::remove_dir_all(cluster.path("log")).unwrap();
    fs::rename(cluster.path("newer-log"), cluster.path("log")).unwrap();
    let _nodes = cluster.start_all();
    cluster.site.client().status(Wanted::including(position)).await.unwrap();
    assert_eq!(cluster.request(0, "/v1/subscribers/100", None).await.0, StatusCode::OK);
}

#[tokio::test]
async fn a_gateway_that_was_started_on_logs_that_went_back_takes_writes_once_the_newer_ones_are_back() {
    let cluster = ByHand::new();
    let nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    drop(nodes);
    let go_back = cluster.save(&["log"]);
    let nodes = cluster.start_all();
    let position = cluster.anchor_flag(100).await;
    drop(nodes);

    copy(&cluster.path("log"), &cluster.path("newer-log"));
    go_back();
    let [first, second, _gateway, _worker] = cluster.start_all();
    cluster.await_health(ROLLED_BACK).await;
    drop([first, second]);

    fs::remove_dir_all(cluster.path("log")).unwrap();
    fs::rename(cluster.path("newer-log"), cluster.path("log")).unwrap();
    let _coordinators = [cluster.coordinator(0), cluster.coordinator(1)];
    assert!(cluster.must_flag(0, 101).await > position);
    cluster.site.client().status(Wanted::including(position + 1)).await.unwrap();
    assert_eq!(cluster.request(0, "/v1/subscribers/100", None).await.0, StatusCode::OK);
}

#[tokio::test]
async fn the_last_write_outlives_a_seat_and_the_store_going_back_and_the_loss_of_the_workers_disk() {
    let cluster = ByHand::new();
    let nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    drop(nodes);
    let go_back = cluster.save(&["log/seat-0", "store"]);
    let nodes = cluster.start_all();
    let position = cluster.must_flag(0, 100).await;
    drop(nodes);

    go_back();
    fs::remove_dir_all(cluster.path("disks/worker")).unwrap();
    let _nodes = cluster.start_all();
    cluster.site.client().status(Wanted::including(position)).await.unwrap();
    assert_eq!(cluster.request(0, "/v1/subscribers/100", None).await.0, StatusCode::OK);
}

#[tokio::test]
async fn later_records_do_not_hide_a_lost_write_that_only_its_gateway_remembers() {
    let cluster = ByHand::new();
    symlink(cluster.path("log"), cluster.site.folder.path().join("log")).unwrap();
    let [first, second, gateway, worker] = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    let signal = |name: &str, node: &Process| {
        assert!(Command::new("kill").args([name, &node.pid().to_string()]).status().unwrap().success());
    };
    signal("-STOP", &worker);
    drop([first, second]);
    let go_back = cluster.save(&["log", "store"]);
    let coordinators = [0, 1].map(|number| cluster.coordinator(number));
    let lost = cluster.must_flag(0, 100).await;
    signal("-STOP", &gateway);
    drop(coordinators);

    go_back();
    let _coordinators = [0, 1].map(|number| cluster.coordinator(number));
    let (log, began) = (cluster.site.host().updates, Instant::now());
    while !log.append(Record::Advance(0).encode()).await.is_ok_and(|position| position > lost) {
        assert!(began.elapsed() < PATIENCE, "the lost write's place is never filled");
    }
    [&gateway, &worker].into_iter().for_each(|node| signal("-CONT", node));
    cluster.await_health("the cluster has halted").await;
    cluster.assert_refuses_writes(0).await;
    let (status, body) = cluster.request(0, &format!("/v1/subscribers/100?min_cutoff={lost}&wait_ms=500"), None).await;
    assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE, "{body}");
}

#[tokio::test]
async fn a_gateway_that_is_left_with_the_old_logs_and_store_takes_no_write_after_a_move() {
    let mut cluster = ByHand::new();
    let [coordinator, _left_behind, worker] = [cluster.coordinator(0), cluster.gateway(0), cluster.worker()];
    extend_and_check(&cluster.site.client(), 0).await;
    drop([coordinator, worker]);

    let new_home = cluster.site.folder.path().join("new-home");
    copy(&cluster.home, &new_home);
    (cluster.home, cluster.listed) = (new_home, [0, 2]);
    let _moved = [cluster.coordinator(2), cluster.gateway(1), cluster.worker()];
    cluster.must_flag(1, 1).await;
    cluster.assert_refuses_writes(0).await;
}

#[tokio::test]
async fn an_order_is_acknowledged_only_once_the_seats_have_it() {
    let cluster = ByHand::new();
    let [first, second, _gateway, _worker] = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    let url = format!("http://127.0.0.1:{}/v1/admin/migration", cluster.site.ports.at(0));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let order = async |rate: u64| {
        let request = http.post(&url).header("content-type", "application/json");
        request.body(format!(r#"{{"bytes_per_s": {rate}}}"#)).send().await.unwrap().status()
    };
    assert_eq!(order(1).await, StatusCode::OK);
    drop([first, second]);
    assert_eq!(order(2).await, StatusCode::SERVICE_UNAVAILABLE);
    cluster.await_health("log does not answer, or takes no writes").await;
}

#[tokio::test]
async fn logs_whose_seats_have_mostly_lost_their_disks_go_on_only_at_an_operators_word() {
    let mut cluster = ByHand::new();
    let nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    // Any seat may have missed the last records, but not all before a later second's.
    cluster.anchor_flag(100).await;
    drop(nodes);
    ["log/seat-0", "log/seat-2"].iter().for_each(|seat| fs::remove_dir_all(cluster.path(seat)).unwrap());
    let nodes = [cluster.coordinator(0), cluster.gateway(0), cluster.worker()];
    await_output(&nodes[0], "with --accept-loss");
    cluster.assert_refuses_writes(0).await;
    drop(nodes);

    cluster.accepts_loss = true;
    let _nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 1).await;
}

#[tokio::test]
async fn a_cluster_whose_store_came_late_outlives_a_crash_before_it_has_saved_anything() {
    let cluster = ByHand::new();
    let unreadable = ["store/anchors", "store/clusters"].map(|name| cluster.path(name));
    fs::create_dir_all(cluster.path("store")).unwrap();
    unreadable.iter().for_each(|folder| symlink(folder, folder).unwrap());
    let nodes = cluster.start_all();
    let are_waiting = || nodes[..2].iter().all(|node| node.output().contains("has seen that its store is empty"));
    tidewater_harness::wait_for("the coordinators to wait for the store", || are_waiting().then_some(()));
    unreadable.iter().for_each(|folder| fs::remove_file(folder).unwrap());
    let first = cluster.must_flag(0, 100).await;
    drop(nodes);

    // The first write need not wait for any of these.
    for name in ["store/anchors", "store/clusters", "store/checkpoints"] {
        drop(fs::remove_dir_all(cluster.path(name)));
    }
    let _nodes = cluster.start_all();
    assert!(cluster.must_flag(0, 101).await > first);
}

#[tokio::test]
async fn numbers_rise_though_the_control_log_and_every_disk_go_back_to_one_moment_twice() {
    let cluster = ByHand { accepts_loss: true, ..ByHand::new() };
    let nodes = cluster.start_all();
    let mut shown = cluster.superstep_after_pins(1).await;
    drop(nodes);
    let go_back = cluster.save(&["control", "store", "disks"]);
    for loses_disks in [false, false, true, true] {
        go_back();
        if loses_disks {
            fs::remove_dir_all(cluster.path("disks")).unwrap();
        }
        let _nodes = cluster.start_all();
        let first = cluster.superstep_after_pins(0).await;
        assert!((shown + 1..1 << 53).contains(&first), "superstep {shown} was followed by {first}");
        shown = cluster.superstep_after_pins(50).await;
        assert!(shown >= first + 50, "the pins took superstep {first} only to {shown}");
    }
}

#[tokio::test]
async fn damage_to_all_copies_but_one_of_the_record_at_a_checkpoints_cutoff_halts_nothing() {
    let cluster = ByHand::new();
    let nodes = cluster.start_all();
    let position = write(&cluster.site.client(), 0).await;
    cluster.site.client().status(Wanted::including(position)).await.unwrap();
    drop(nodes);
    // A new epoch saves a checkpoint at once.
    let nodes = cluster.start_all();
    symlink(cluster.path("log"), cluster.site.folder.path().join("log")).unwrap();
    cluster.site.await_control(|state| state.checkpoints().any(|kept| kept.cutoff >= position)).await;
    drop(nodes);

    let mut damaged = 0;
    for file in ["log/seat-0", "log/seat-2"].iter().flat_map(|seat| files_of(&cluster.path(seat), "updates")) {
        let mut bytes = fs::read(&file).unwrap();
        if let Some(place) = bytes.windows(4).position(|window| window == b"test") {
            bytes[place] ^= 0xff;
            fs::write(file, bytes).unwrap();
            damaged += 1;
        }
    }
    assert!(damaged > 0, "the record was not found");
    let _nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 1).await;
}
