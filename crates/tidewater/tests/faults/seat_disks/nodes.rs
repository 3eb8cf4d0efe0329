//! Nodes that are started by hand, with a small disk for each of three coordinators.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_harness::{Ports, Process, wait_for};
use tidewater_settings::{Settings, Written};

use crate::BINARY;
use crate::fixture::{agent, get};
use crate::full_disks::SmallDisk;
use crate::site::shell;

pub const COORDINATORS: [&str; 3] = ["coordinator-0", "coordinator-1", "coordinator-2"];
const OTHERS: [&str; 2] = ["worker", "gateway"];
pub const DISK_BYTES: u64 = 40 << 20;

pub struct Nodes {
    running: BTreeMap<String, Process>,
    folder: TempDir,
    ports: Ports,
    /// How many single calls have been acknowledged. Each adds one edge.
    calls: Cell<u64>,
}

impl Nodes {
    pub fn start() -> Self {
        let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve());
        let mut nodes = Self { running: BTreeMap::new(), folder, ports, calls: Cell::new(0) };
        for dir in COORDINATORS.map(|name| nodes.path(name)) {
            shell(&format!("mkdir '{0}' && mount -t tmpfs -o size={DISK_BYTES} tmpfs '{0}'", dir.display()));
        }
        nodes.start_on("replicated");
        nodes.call();
        nodes
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn disk(&self, name: &str) -> SmallDisk {
        SmallDisk(self.path(name))
    }

    /// A coordinator's segments of the update log, oldest first.
    pub fn segments(&self, name: &str) -> Vec<PathBuf> {
        let files = fs::read_dir(self.path(name).join("log")).unwrap().flatten();
        let segments = files.filter(|file| file.file_name().to_string_lossy().starts_with("updates-00"));
        let mut segments = Vec::from_iter(segments.map(|file| file.path()));
        segments.sort();
        segments
    }

    /// Damage to records that no summary has yet would make a seat doubt how far it had come.
    pub fn await_summaries(&self) {
        let modified = |path: PathBuf| path.metadata().unwrap().modified().unwrap();
        for name in COORDINATORS {
            let saved = || [0, 1].map(|it| modified(self.path(name).join(format!("log/updates-{it}.summary"))));
            wait_for("a summary", || {
                (saved().into_iter().max() > self.segments(name).pop().map(modified)).then_some(())
            });
        }
    }

    pub fn start_node(&mut self, name: &str) {
        let role = name.split('-').next().unwrap();
        let mut command = self.command(&[role, "--listen", &self.address(name)]);
        if role != "gateway" {
            command.args(["--dir", name]);
        }
        self.running.insert(name.into(), Process::spawn(&mut command));
    }

    pub fn kill(&mut self, name: &str) {
        self.running.remove(name);
    }

    pub fn kill_all(&mut self) {
        self.running.clear();
    }

    pub fn await_words(&self, name: &str, words: &str) {
        wait_for(words, || self.running[name].output().contains(words).then_some(()));
    }

    /// Waits until a seat has each log's first segment again, and counts. A gateway's status may be from before the loss.
    pub fn await_copy(&self, name: &str) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let mut settings = Settings::default().over_file(Some(&self.path("tidewater.toml"))).unwrap();
        settings.cluster.store = Some(Written::of(self.path("store").display()).unwrap());
        let host = runtime.block_on(async { tidewater_node::host(&settings, None) }).unwrap();
        for (log, word) in [(host.updates, "updates"), (host.control, "control")] {
            let first = self.path(name).join(format!("log/{word}-{:020}.segment", 1));
            wait_for("the voter to copy the log", || {
                let seats = first.exists().then(|| runtime.block_on(log.voters()))??;
                let has_leader = seats.iter().any(|seat| seat.leads);
                (has_leader && seats.iter().all(|seat| seat.is_confirmed && seat.problem.is_none())).then_some(())
            });
        }
    }

    /// Waits until one more call has been acknowledged, and gives its position.
    pub fn call(&self) -> u64 {
        let seq = self.calls.replace(self.calls.get() + 1);
        self.write(&format!("calls,{seq},insert,{},{},1,\n", 2 * seq + 1, 2 * seq + 2))
    }

    /// Adds about so much to the log. Few of the rows are new, so the graph and its checkpoints stay small.
    pub fn stream(&self, bytes: u64) {
        let rows = large_rows();
        for batch in 0..bytes / 38_000 {
            self.write(&rows);
            if batch % 16 == 0 {
                self.call();
            }
        }
    }

    pub fn stream_until_refused(&self) {
        let rows = large_rows();
        let is_refused = |_| self.answer_to(&rows).is_some_and(|text| text.contains("no room for more of the log"));
        assert!((0..2 * DISK_BYTES / 38_000).any(is_refused), "more was acknowledged than a disk holds");
    }

    pub fn await_checkpoint(&self) {
        let position = self.call();
        wait_for("a checkpoint", || {
            let metrics = agent().get(self.url("metrics")).call().ok()?.body_mut().read_to_string().ok()?;
            let cutoff = metrics.lines().find_map(|line| line.strip_prefix("tidewater_checkpoint_cutoff "))?;
            (cutoff.parse::<f64>().ok()? >= position as f64).then_some(())
        });
    }

    /// Stops the nodes, and rebuilds the logs. The new cluster must take a write, and have every call.
    pub fn assert_rebuilt_whole(&mut self) {
        self.kill_all();
        let seats = COORDINATORS.map(|name| format!("--voter={name}"));
        let output = self.command(&["rebuild", "--into=new-log"]).args(seats).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        self.start_on("new-log");
        assert_eq!(self.await_status()["edges"], self.calls.get());
    }

    /// The status after one more call.
    pub fn await_status(&self) -> Value {
        let url = self.url(&format!("v1/status?min_cutoff={}", self.call()));
        wait_for("a status", || get(&url).ok())
    }

    fn start_on(&mut self, log: &str) {
        let coordinators = COORDINATORS.map(|name| self.address(name));
        let settings = format!(
            "[cluster]\nname = 'test'\ncoordinators = {coordinators:?}\nlog = '{log}'\nstore = 'store'\n\
             [engine]\nprograms = ['fraud']\ncheckpoint_interval = '200ms'\n[coordinator]\nworkers = 1"
        );
        fs::write(self.path("tidewater.toml"), settings).unwrap();
        COORDINATORS.into_iter().chain(OTHERS).for_each(|name| self.start_node(name));
    }

    fn write(&self, rows: &str) -> u64 {
        wait_for("a write", || serde_json::from_str::<Value>(&self.answer_to(rows)?).ok()?["position"].as_u64())
    }

    fn answer_to(&self, rows: &str) -> Option<String> {
        let request = agent().post(self.url("v1/updates")).content_type("text/csv");
        request.send(format!("source,seq,op,src,dst,weight,time\n{rows}")).ok()?.body_mut().read_to_string().ok()
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments).arg("--config=tidewater.toml").current_dir(self.folder.path());
        command
    }

    fn address(&self, name: &str) -> String {
        let offset = COORDINATORS.into_iter().chain(OTHERS).position(|other| other == name).unwrap();
        format!("127.0.0.1:{}", self.ports.at(offset as u16))
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}/{path}", self.address("gateway"))
    }
}

fn large_rows() -> String {
    let row = |seq| format!("large,{seq},expire,{},{},,\n", u64::MAX / (seq + 2), u64::MAX / 3 + seq + 1);
    (0..2000_u64).map(row).collect()
}
