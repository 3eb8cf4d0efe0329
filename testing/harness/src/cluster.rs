//! `tidewater up`, seen from outside.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tidewater_client::Client;

use crate::{Folder, PATIENCE, Ports, Process, S3_CREDENTIALS, post_mortem, wait_for};

/// How much of each node's log a failing test shows.
const TAIL_LINES: usize = 15;

/// A cluster in a folder and on ports of its own.
pub struct Cluster {
    // Dropped in this order: the processes go before their ports and their folder.
    supervisor: Process,
    gateways: Vec<String>,
    binary: PathBuf,
    ports: Ports,
    folder: Folder,
}

/// One process of a cluster, as `cluster.json` lists it.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub zone: Option<String>,
    pub pid: i32,
    pub dir: PathBuf,
}

#[derive(Deserialize)]
struct Report {
    gateways: Vec<String>,
    nodes: Vec<Node>,
}

impl Cluster {
    /// Runs `binary up` with these further options, and returns once the gateways listen.
    pub fn start(binary: impl AsRef<Path>, options: &[&str]) -> Self {
        Self::start_in(Folder::default(), binary, options)
    }

    /// Like [`Cluster::start`], in a folder that may hold an earlier cluster's data.
    pub fn start_in(folder: impl Into<Folder>, binary: impl AsRef<Path>, options: &[&str]) -> Self {
        let (folder, binary, ports) = (folder.into(), binary.as_ref().to_owned(), Ports::reserve());
        let supervisor = up(&binary, folder.path(), &ports, options);
        let mut cluster = Self { supervisor, gateways: Vec::new(), binary, ports, folder };
        cluster.await_report();
        cluster
    }

    /// Starts it again on the same folder and ports, after it has ended.
    pub fn resume(&mut self, options: &[&str]) {
        self.supervisor = self.attempt(options);
        self.await_report();
    }

    /// The same, for a start that is meant to fail.
    pub fn attempt(&mut self, options: &[&str]) -> Process {
        assert!(self.supervisor.ended().is_some(), "the cluster is still running");
        drop(fs::remove_file(self.dir().join("cluster.json")));
        up(&self.binary, self.dir(), &self.ports, options)
    }

    /// Kills the supervisor, and with it every node.
    pub fn crash(&mut self) {
        self.supervisor.crash();
    }

    /// The process of `tidewater up` itself.
    pub fn supervisor(&mut self) -> &mut Process {
        &mut self.supervisor
    }

    /// What was given as `--dir`.
    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    /// The gateways' URLs.
    pub fn gateways(&self) -> &[String] {
        &self.gateways
    }

    /// A client of both gateways, which keeps trying through any recovery.
    pub fn client(&self) -> Client {
        Client::new(&self.gateways).expect("the reported URLs are valid").with_patience(PATIENCE)
    }

    /// Every node's latest process.
    pub fn nodes(&self) -> Vec<Node> {
        self.report().expect("the cluster has a report").nodes
    }

    /// The latest process of the node called `name`, such as `worker-0` or `gateway-1`.
    pub fn node(&self, name: &str) -> Node {
        self.nodes().into_iter().find(|node| node.name == name).unwrap_or_else(|| panic!("there is no {name}"))
    }

    /// The latest process of each coordinator.
    pub fn coordinators(&self) -> Vec<Node> {
        self.nodes().into_iter().filter(|node| node.role == "coordinator").collect()
    }

    /// Waits for the process that takes the place of `dead`.
    pub fn successor(&self, dead: &Node) -> Node {
        wait_for("a restart", || Some(self.node(&dead.name)).filter(|node| node.pid != dead.pid))
    }

    /// All that a node has printed.
    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.dir().join(format!("logs/{name}.log"))).unwrap_or_default()
    }

    fn report(&self) -> Option<Report> {
        let text = fs::read(self.dir().join("cluster.json")).ok()?;
        Some(serde_json::from_slice(&text).expect("the report is always whole"))
    }

    fn await_report(&mut self) {
        let report = wait_for("cluster.json", || {
            assert_eq!(self.supervisor.ended(), None, "the cluster did not start");
            self.report()
        });
        self.gateways = report.gateways;
    }
}

/// Whether these options, or a settings file that they name, say what to compute.
fn choose_programs(options: &[&str]) -> bool {
    let mut files =
        options.windows(2).filter(|pair| pair[0] == "--config").flat_map(|pair| fs::read_to_string(pair[1]));
    options.iter().any(|option| ["--programs", "--model", "--restore"].iter().any(|flag| option.starts_with(flag)))
        || files.any(|text| text.contains("programs =") || text.contains("model ="))
}

fn up(binary: &Path, dir: &Path, ports: &Ports, options: &[&str]) -> Process {
    // Most tests expect `fraud`'s results, which can be worked out by hand and do not change with a model.
    let is_restored = dir.join("data/restored-settings.toml").exists();
    let had_others =
        fs::read_to_string(dir.join("tidewater.toml")).is_ok_and(|text| !text.contains(r#"programs = ["fraud"]"#));
    let programs = if is_restored || had_others || choose_programs(options) { None } else { Some("--programs=fraud") };
    let port = ports.at(0).to_string();
    Process::spawn(
        Command::new(binary)
            .envs(S3_CREDENTIALS)
            // Most tests date their calls in the past. `--take-old-calls=false` gives the default.
            .env("TIDEWATER_TAKE_OLD_CALLS", "true")
            .args(["up", "--port", &port, "--dir"])
            .arg(dir)
            .args(options)
            .args(programs),
    )
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for file in fs::read_dir(self.dir().join("logs")).into_iter().flatten().flatten().map(|entry| entry.path()) {
            let log = fs::read_to_string(&file).unwrap_or_default();
            let tail: Vec<_> = log.lines().skip(log.lines().count().saturating_sub(TAIL_LINES)).collect();
            eprintln!("--- {}\n{}", file.display(), tail.join("\n"));
        }
        let said = self.supervisor.show_output();
        let mut endings: Vec<_> = said.lines().filter(|line| line.contains("starting it")).map(Into::into).collect();
        endings.extend(self.supervisor.last_words().map(|words| format!("tidewater up {words}")));
        post_mortem(&endings);
    }
}

impl Node {
    /// Kills it. The supervisor will start another.
    pub fn kill(&self) {
        self.signal(Signal::KILL);
    }

    /// Stops it in its tracks, with its sockets open, and waits until its disk no longer changes.
    pub fn freeze(&self) {
        self.signal(Signal::STOP);
        wait_for("a node to stop", || self.has_stopped().then_some(()));
    }

    /// Lets a frozen node go on.
    pub fn thaw(&self) {
        self.signal(Signal::CONT);
    }

    /// Kills it and destroys its disk.
    pub fn wipe(&self) {
        self.freeze();
        wait_for("a disk to be wiped", || fs::remove_dir_all(&self.dir).ok());
        self.kill();
    }

    /// Whether every thread has stopped or ended.
    fn has_stopped(&self) -> bool {
        let is_running = |stat: String| !stat.contains(") T ") && !stat.contains(") Z ");
        let mut threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
        !threads.any(|thread| fs::read_to_string(thread.path().join("stat")).is_ok_and(is_running))
    }

    fn signal(&self, signal: Signal) {
        kill_process(self.process_id(), signal).unwrap_or_else(|error| panic!("cannot signal {}: {error}", self.name));
    }

    fn process_id(&self) -> Pid {
        Pid::from_raw(self.pid).expect("a process id is positive")
    }
}
