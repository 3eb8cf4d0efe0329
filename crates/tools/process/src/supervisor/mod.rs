//! Keeps a set of processes running: restarts those that die, and takes them all along when it goes itself.

mod monitor;
mod process;
mod rotation;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Error, Result};
pub use process::{OwnBinary, spawn, start_again, stdin_closed, stop, stop_requested};
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::JoinSet;

use monitor::Monitor;

/// A process to keep running.
#[allow(missing_docs)]
pub struct Node {
    pub name: String,
    pub role: &'static str,
    /// The replica that it works for, if it is a worker and no spare.
    pub replica: Option<u8>,
    /// The zone that it poses as being in.
    pub zone: Option<String>,
    /// Its own disk, made anew before each start if it has gone.
    pub dir: PathBuf,
    /// The file that its output is appended to, which is rotated. With none it shares the supervisor's.
    pub output: Option<PathBuf>,
    /// What to run.
    pub launch: Box<dyn Fn() -> Command + Send>,
}

/// The latest process of a [`Node`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs)]
pub struct Running {
    pub name: String,
    pub role: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replica: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    pub pid: u32,
    pub dir: PathBuf,
}

/// By the order in which nodes were given to the supervisor. A node appears once it has started.
pub type RunningNodes = BTreeMap<usize, Running>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Any node that reports an error ends the attempt.
    Starting,
    /// Only a fatal error does.
    Running,
    Stopping,
}

/// Use it on the main thread: on Linux a child dies with the *thread* that started it.
pub struct Supervisor {
    monitors: JoinSet<Result<()>>,
    started: usize,
    running_nodes: watch::Sender<RunningNodes>,
    phase: watch::Sender<Phase>,
    lock: Option<Arc<File>>,
}

impl Supervisor {
    /// Every child inherits `lock`, so that it is held until the last of them has gone.
    pub fn new(lock: Option<File>) -> Self {
        Self {
            monitors: JoinSet::new(),
            started: 0,
            running_nodes: watch::Sender::default(),
            phase: watch::Sender::new(Phase::Starting),
            lock: lock.map(Into::into),
        }
    }

    /// Starts a node in the background.
    pub fn keep(&mut self, node: Node) {
        let (running_nodes, phase) = (self.running_nodes.clone(), self.phase.subscribe());
        self.monitors.spawn(Monitor::new(node, self.started, running_nodes, phase, self.lock.clone()).run());
        self.started += 1;
    }

    /// Waits until every node given so far has a process and `ready` has come to pass, unless a node fails first.
    pub async fn await_start(&mut self, ready: impl Future<Output = Result<()>>) -> Result<()> {
        let (mut running_nodes, started) = (self.running_nodes(), self.started);
        let all_started =
            async { Ok(running_nodes.wait_for(|running_nodes| running_nodes.len() == started).await.map(drop)?) };
        tokio::select! {
            error = self.failure() => Err(error),
            outcome = async { tokio::try_join!(all_started, ready) } => outcome.map(drop),
        }
    }

    /// Who is running, now and later.
    pub fn running_nodes(&self) -> watch::Receiver<RunningNodes> {
        self.running_nodes.subscribe()
    }

    /// From now on restarts nodes whatever they die of, until one fails in a way that no restart will mend.
    pub async fn run(&mut self) -> Error {
        self.phase.send_replace(Phase::Running);
        self.failure().await
    }

    /// Returns once every process has gone.
    pub async fn stop(mut self) {
        self.phase.send_replace(Phase::Stopping);
        while self.monitors.join_next().await.is_some() {}
    }

    async fn failure(&mut self) -> Error {
        match self.monitors.join_next().await {
            Some(Ok(Err(error))) => error,
            Some(Err(panic)) => panic.into(),
            Some(Ok(Ok(()))) | None => std::future::pending().await,
        }
    }
}
