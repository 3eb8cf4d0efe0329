//! Each role on its own, from one settings file.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use tidewater_client::{Client, Wanted};
use tidewater_harness::{Folder, Node, PATIENCE, Ports, Process, await_page, wait_for};
use tidewater_host::{Host, Log};
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_settings::Settings;

use crate::{assert_refused, extend_and_check, tidewater};

/// A settings file, and the folder and ports that it names.
pub struct Site {
    pub folder: Folder,
    pub ports: Ports,
}

impl Site {
    /// `more` is appended to the file, inside its `[gateway]` section.
    pub fn new(more: &str) -> Self {
        let site = Self { folder: Folder::default(), ports: Ports::reserve() };
        let (folder, gateway, coordinator) = (site.folder.path().display(), site.ports.at(0), site.ports.at(1));
        let settings = format!(
            "[cluster]
            name = 'kestrel'
            coordinators = ['localhost:{coordinator}']
            log = '{folder}/log'
            store = '{folder}/store'
            [worker]
            dir = '{folder}/worker'
            [coordinator]
            listen = '127.0.0.1:{coordinator}'
            [gateway]
            listen = '127.0.0.1:{gateway}'
            audit = '{folder}/audit'
            {more}"
        );
        std::fs::write(site.file(), settings).unwrap();
        site
    }

    pub fn file(&self) -> PathBuf {
        self.folder.path().join("tidewater.toml")
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = tidewater(arguments);
        command.arg("--config").arg(self.file()).current_dir(&self.folder);
        command
    }

    /// A command whose process first loads the library that is compiled from the C file `source`.
    #[cfg(target_os = "linux")]
    pub fn command_with_library(&self, arguments: &[&str], source: &str) -> Command {
        let library = self.folder.path().join(PathBuf::from(source).with_extension("so").file_name().unwrap());
        if !library.exists() {
            let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
            assert!(compiled.unwrap().success());
        }
        let mut command = self.command(arguments);
        command.env("LD_PRELOAD", library);
        command
    }

    pub fn start(&self, arguments: &[&str]) -> Process {
        Process::spawn(&mut self.command(arguments))
    }

    /// Its logs answer while a coordinator runs.
    pub fn host(&self) -> Host {
        tidewater_node::host(&Settings::default().over_file(Some(&self.file())).unwrap(), None).unwrap()
    }

    pub fn control_log(&self) -> Arc<dyn Log> {
        self.host().control
    }

    /// Waits until something is so at the end of the control log.
    pub async fn await_control(&self, is_so: impl Fn(&ControlState) -> bool) {
        let log = self.control_log();
        let (mut reader, mut state) = (log.read_after(0), ControlState::default());
        let reading = async {
            let end = loop {
                match log.proven_end(ControlRecord::Marker.encode()).await {
                    Ok(end) => break end,
                    Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
                }
            };
            while state.position() < end || !is_so(&state) {
                let entry = reader.next().await.unwrap();
                state.apply(entry.position, ControlRecord::of_entry(&entry).unwrap());
            }
        };
        tokio::time::timeout(PATIENCE, reading).await.unwrap();
    }

    pub fn client(&self) -> Client {
        Client::new([format!("http://127.0.0.1:{}", self.ports.at(0))]).unwrap().with_patience(PATIENCE)
    }
}

#[track_caller]
pub fn await_output(process: &Process, expected: &str) {
    wait_for(expected, || process.output().contains(expected).then_some(()));
}

#[tokio::test]
async fn roles_started_in_any_order_make_a_cluster_that_survives_losing_a_worker() {
    let site = Site::new("");
    let _gateway = site.start(&["gateway"]);
    let mut first = site.start(&["worker"]);
    let _coordinator = site.start(&["coordinator"]);
    extend_and_check(&site.client(), 0).await;

    let elsewhere = site.folder.path().join("elsewhere");
    let _second = site.start(&["worker", "--advertise", "localhost", "--dir", elsewhere.to_str().unwrap()]);
    assert!(first.stop().success());
    extend_and_check(&site.client(), 1).await;
}

#[tokio::test]
async fn a_namesake_with_other_coordinators_and_another_store_is_refused_the_logs() {
    let (site, staging) = (Site::new(""), Site::new(""));
    let _cluster = [site.start(&["gateway"]), site.start(&["coordinator"]), site.start(&["worker"])];
    extend_and_check(&site.client(), 0).await;

    let [log, store] = ["log", "store"].map(|name| site.folder.path().join(name).to_str().unwrap().to_owned());
    for role in ["gateway", "coordinator"] {
        let mut node = staging.start(&[role, "--log", &log]);
        assert!(!node.wait().success() && node.output().contains("Give it logs of its own"), "{}", node.output());
    }
    let _corrected = staging.start(&["gateway", "--log", &log, "--store", &store]);
    extend_and_check(&staging.client(), 1).await;
}

#[tokio::test]
async fn workers_and_coordinators_tell_monitors_how_they_are() {
    let site = Site::new("");
    let [worker, coordinator] = [2, 3].map(|offset| format!("127.0.0.1:{}", site.ports.at(offset)));
    let _worker = site.start(&["worker", "--metrics", &worker]);
    await_page(&worker, "/healthz", "200 OK");
    await_page(&worker, "/readyz", "503 Service Unavailable");
    await_page(&worker, "/metrics", "tidewater_ready 0");

    let _coordinator = site.start(&["coordinator", "--metrics", &coordinator]);
    await_page(&worker, "/metrics", "tidewater_worker_at_work 1");
    await_page(&coordinator, "/metrics", "tidewater_coordinator_workers_heard 1");
    await_page(&coordinator, "/metrics", "tidewater_coordinator_active 1");
    for address in [&worker, &coordinator] {
        await_page(address, "/readyz", "200 OK");
    }
    let rules = include_str!("../../../../deploy/monitoring/rules.yaml");
    for name in regex::Regex::new(r"tidewater_coordinator_\w+").unwrap().find_iter(rules) {
        tidewater_harness::await_metric_named(&coordinator, name.as_str());
    }

    // A link to itself is a folder that cannot be listed.
    let anchors = site.folder.path().join("store/anchors");
    tidewater_harness::wait_for("the anchors to be replaced", || {
        std::fs::remove_dir_all(&anchors).and_then(|()| std::os::unix::fs::symlink(&anchors, &anchors)).ok()
    });
    await_page(&coordinator, "/metrics", "tidewater_coordinator_collection_failing 1");
    std::fs::remove_file(&anchors).unwrap();
    await_page(&coordinator, "/metrics", "tidewater_coordinator_collection_failing 0");
}

#[tokio::test]
async fn a_worker_with_a_wrong_address_is_never_let_in_and_can_be_retired() {
    let site = Site::new("");
    let _cluster = [site.start(&["gateway"]), site.start(&["coordinator"]), site.start(&["worker"])];
    let client = site.client();
    extend_and_check(&client, 0).await;
    let status = async || client.status(Wanted::LATEST).await.unwrap().value;
    let epoch = status().await.epoch;

    let dir = site.folder.path().join("walled");
    let _walled =
        site.start(&["worker", "--name", "walled", "--advertise", "127.0.0.1:1", "--dir", dir.to_str().unwrap()]);
    let found_out = async {
        while status().await.left_out.get("walled").is_none_or(|why| why != "unreachable") {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, found_out).await.unwrap();
    assert_eq!(client.retire("walled", true).await.unwrap().retired, ["walled"]);
    extend_and_check(&client, 1).await;
    assert_eq!(status().await.epoch, epoch);
}

#[tokio::test]
async fn one_command_keeps_several_workers_running() {
    let site = Site::new("");
    let _others = [site.start(&["gateway"]), site.start(&["coordinator"])];
    let workers = site.start(&["worker", "--processes", "3"]);
    let children = || {
        let pid = workers.pid().as_raw_nonzero();
        let listed = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
        Some(listed.split_whitespace().map(|pid| pid.parse().unwrap()).collect::<Vec<i32>>())
            .filter(|all| all.len() == 3)
    };
    extend_and_check(&site.client(), 0).await;

    let victims = wait_for("three workers", children);
    for &pid in &victims {
        Node { name: "a worker".into(), role: "worker".into(), zone: None, pid, dir: PathBuf::new() }.kill();
    }
    wait_for("three others", || children().filter(|now| now.iter().all(|pid| !victims.contains(pid))));
    extend_and_check(&site.client(), 1).await;
    assert_eq!(std::fs::read_dir(site.folder.path().join("worker")).unwrap().count(), 3);
}

#[test]
fn a_flag_overrides_the_environment_which_overrides_the_file() {
    let site = Site::new("");
    let [in_file, in_environment, in_flag] = [1, 2, 3].map(|offset| format!("127.0.0.1:{}", site.ports.at(offset)));
    let mut command = site.command(&["coordinator"]);
    await_output(&Process::spawn(&mut command), &in_file);
    await_output(&Process::spawn(command.env("TIDEWATER_LISTEN", &in_environment)), &in_environment);
    await_output(&Process::spawn(command.args(["--listen", &in_flag])), &in_flag);
}

#[test]
fn bad_settings_are_said_in_one_line() {
    assert_refused(&mut Site::new("lisen = 1").command(&["worker"]), "line 13: unknown field `lisen`");
    assert_refused(&mut tidewater(&["gateway"]), "give --coordinators, or `coordinators` under [cluster]");
    assert_refused(&mut tidewater(&["worker", "--config", "/no/such.toml"]), "cannot read /no/such.toml");
}

#[test]
fn a_failure_timeout_with_which_no_worker_would_be_replaced_is_refused() {
    let site = Site::new("");
    let mut coordinator = site.command(&["coordinator", "--failure-timeout", "100ms"]);
    assert_refused(&mut coordinator, "`failure_timeout` must be at least 500ms");
}

#[test]
fn logs_can_be_json() {
    let site = Site::new("");
    let mut coordinator = site.start(&["coordinator", "--json-logs"]);
    await_output(&coordinator, "listening");
    coordinator.stop();
    for line in coordinator.output().lines() {
        assert!(serde_json::from_str::<serde_json::Value>(line).unwrap()["level"].is_string());
    }
}

#[test]
fn completions_know_the_commands() {
    let script = tidewater(&["completions", "bash"]).output().unwrap().stdout;
    assert!(String::from_utf8(script).unwrap().contains("--workers"));
}

#[tokio::test]
async fn a_replica_that_is_to_be_dropped_still_recovers_while_those_that_stay_are_down() {
    for kept in [1, 2] {
        let site = Site::new("");
        let (_gateway, client) = (site.start(&["gateway"]), site.client());
        let coordinator = |replicas: usize| site.start(&["coordinator", &format!("--replicas={replicas}")]);
        let worker = |replica: usize| {
            let (name, dir) = (format!("--name=worker-{replica}"), site.folder.path().join(replica.to_string()));
            site.start(&["worker", &format!("--replica={replica}"), &name, "--dir", dir.to_str().unwrap()])
        };
        let await_replicas = async |count: usize| {
            let in_step = async {
                loop {
                    let replicas = client.status(Wanted::LATEST).await.unwrap().value.replicas;
                    if replicas.len() == count && replicas.iter().all(|replica| replica.in_step) {
                        break;
                    }
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::time::timeout(PATIENCE, in_step).await.unwrap();
        };
        let (first_run, staying) = ((coordinator(kept + 1), worker(kept)), Vec::from_iter((0..kept).map(worker)));
        await_replicas(kept + 1).await;
        drop(staying);
        // Until the log says that they are down, it takes them to be able to carry the cluster.
        site.await_control(|state| !(0..kept).any(|replica| state.is_in_step(replica))).await;
        drop(first_run);

        let _rest = (coordinator(kept), worker(kept));
        extend_and_check(&client, 0).await;
        let _back = Vec::from_iter((0..kept).map(worker));
        extend_and_check(&client, 1).await;
        await_replicas(kept).await;
    }
}

#[tokio::test]
async fn a_folder_mends_a_lost_seat_and_starts_nothing_without_two_until_they_are_put_back() {
    let site = Site::new("");
    let (_gateway, path) = (site.start(&["gateway"]), |name: &str| site.folder.path().join("log").join(name));
    let start = || ["coordinator", "worker"].map(|role| site.start(&[role]));
    for number in 0..3 {
        let nodes = start();
        extend_and_check(&site.client(), number).await;
        await_page(&format!("127.0.0.1:{}", site.ports.at(0)), "/metrics", "tidewater_log_voters_at_work 3");
        drop(nodes);
        std::fs::rename(path(&format!("seat-{number}")), path(&format!("lost-{number}"))).unwrap();
    }
    std::fs::rename(path("seat-0"), path("away")).unwrap();
    let mut refused = site.start(&["coordinator"]);
    assert!(!refused.wait().success() && refused.output().contains("Put them back"), "{}", refused.output());

    std::fs::remove_dir_all(path("seat-0")).unwrap();
    std::fs::rename(path("away"), path("seat-0")).unwrap();
    let _nodes = start();
    extend_and_check(&site.client(), 3).await;
}

#[tokio::test]
async fn a_cluster_of_another_name_is_refused_a_folders_log() {
    let site = Site::new("");
    let coordinator = site.start(&["coordinator"]);
    site.await_control(|state| state.name().is_some()).await;
    let gateway = site.start(&["gateway", "--cluster=staging"]);
    await_output(&gateway, "cluster `staging` dialled a node of cluster `kestrel`");
    drop(coordinator);
    let mut other = site.start(&["coordinator", "--cluster=staging"]);
    assert!(!other.wait().success() && other.output().contains("Give it logs of its own"), "{}", other.output());
}

#[test]
fn coordinators_that_start_in_one_folder_have_a_disk_each_and_never_share_one() {
    let site = Site::new("");
    let listen = |offset| format!("--listen=127.0.0.1:{}", site.ports.at(offset));
    let dir = |offset| format!("tidewater-coordinator-kestrel-127.0.0.1-{}", site.ports.at(offset));
    let _coordinators = [1, 2].map(|offset| {
        let coordinator = site.start(&["coordinator", &listen(offset)]);
        await_output(&coordinator, "listening on");
        assert!(site.folder.path().join(dir(offset)).join("lock").is_file());
        coordinator
    });

    let mut third = site.start(&["coordinator", &listen(3), "--dir", &dir(1)]);
    assert!(!third.wait().success() && third.output().contains("its own --dir"), "{}", third.output());

    let state = tempfile::tempdir().unwrap();
    let under_systemd = Process::spawn(site.command(&["coordinator", &listen(3)]).env("STATE_DIRECTORY", state.path()));
    await_output(&under_systemd, "listening on");
    assert!(state.path().join(dir(3)).is_dir());
}

#[tokio::test]
async fn a_new_list_of_coordinators_takes_effect_only_once_enough_of_it_run() {
    let site = Site::new("");
    let _nodes = ["coordinator", "worker", "gateway"].map(|role| site.start(&[role]));
    extend_and_check(&site.client(), 0).await;
    let list = [2, 3, 4].map(|offset| format!("127.0.0.1:{}", site.ports.at(offset)));
    let newcomer = |number: usize| {
        let dir = format!("--dir=newcomer-{number}");
        site.start(&["coordinator", "--listen", &list[number], "--coordinators", &list.join(","), &dir])
    };
    let first = newcomer(0);
    await_output(&first, "until more of its list run");
    extend_and_check(&site.client(), 1).await;

    let second = newcomer(1);
    await_output(&second, "until more of its list run");
    extend_and_check(&site.client(), 2).await;

    let _third = newcomer(2);
    site.await_control(|state| state.coordinators().len() == 3).await;
    extend_and_check(&site.client(), 3).await;
}

#[tokio::test]
async fn of_two_machines_the_one_with_a_copy_of_the_store_is_left_out() {
    let site = Site::new("[engine]\ncheckpoint_interval = '300ms'");
    let worker =
        |name, store| site.start(&["worker", "--name", name, "--machine", name, "--dir", name, "--store", store]);
    let boot = |store_of_birch| {
        let coordinator = site.start(&["coordinator", "--workers=2", "--machine=ash"]);
        [coordinator, site.start(&["gateway"]), worker("ash", "store"), worker("birch", store_of_birch)]
    };
    let is_saved = |state: &ControlState| state.replica(0).saved_cutoff() >= Some(state.declared().cutoff);
    let first_run = boot("store");
    extend_and_check(&site.client(), 0).await;
    site.await_control(is_saved).await;
    drop(first_run);

    assert!(Command::new("cp").args(["-a", "store", "copy"]).current_dir(&site.folder).status().unwrap().success());
    let _second_run = boot("copy");
    extend_and_check(&site.client(), 1).await;
    site.await_control(|state| is_saved(state) && state.members().all(|member| member.name == "ash")).await;
}

#[tokio::test]
async fn a_coordinator_is_not_ready_while_its_store_fails() {
    let site = Site::new("");
    let (store, metrics) = (site.folder.path().join("store"), format!("127.0.0.1:{}", site.ports.at(2)));
    let _coordinator = site.start(&["coordinator", "--metrics", &metrics]);
    let _others = ["gateway", "worker"].map(|role| site.start(&[role]));
    site.await_control(|state| state.checkpoints().next().is_some()).await;
    await_page(&metrics, "/readyz", "200 OK");
    let (checkpoints, away) = (store.join("checkpoints"), store.join("away"));
    std::fs::rename(&checkpoints, &away).unwrap();
    std::os::unix::fs::symlink(&checkpoints, &checkpoints).unwrap();
    await_page(&metrics, "/readyz", "its store fails");
    std::fs::remove_file(&checkpoints).unwrap();
    std::fs::rename(&away, &checkpoints).unwrap();
    await_page(&metrics, "/readyz", "200 OK");
}

#[tokio::test]
async fn an_idle_leader_that_hears_neither_a_peer_nor_a_coordinator_is_not_ready() {
    let site = Site::new("");
    let metrics = format!("127.0.0.1:{}", site.ports.at(2));
    let (_gateway, mut coordinator) = (site.start(&["gateway"]), site.start(&["coordinator"]));
    let _leader = site.start(&["worker", "--name", "ash", "--metrics", &metrics]);
    site.await_control(|state| state.members().count() == 1).await;
    let start_peer = || site.start(&["worker", "--name", "birch", "--dir", "birch"]);
    let mut peer = start_peer();
    site.await_control(|state| state.checkpoints().any(|saved| saved.epoch.members.len() == 2)).await;
    await_page(&metrics, "/readyz", "200 OK");

    coordinator.crash();
    peer.crash();
    await_page(&metrics, "/readyz", "503 Service Unavailable");
    let _restarted = (site.start(&["coordinator"]), start_peer());
    await_page(&metrics, "/readyz", "200 OK");
}
