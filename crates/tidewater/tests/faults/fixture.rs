//! A cluster under the checker's load, and the conditions that tests wait for between harms.

use std::ops::Deref;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::NamedTempFile;
use tidewater_checker::{Check, Plan, Progress, Recorder, Verdict};
use tidewater_harness::{Cluster, Node, wait_for};

use crate::BINARY;
use crate::site::CoreShare;

/// Checkpoints follow each other without a pause, so that every harm falls during one.
pub const ALWAYS_CHECKPOINTING: &str = "--checkpoint-interval=100ms";
/// Every lost worker takes a new epoch, which loads a checkpoint.
pub const WHOLE_RECOVERIES: &str = "--repairs=false";
/// Short enough that edges are leaving all through a test.
pub const WINDOW: &str = "--window=12s";

pub const FRAUD: &str = "--programs=fraud";
/// What users have by default. The harness asks for `fraud` unless it is told otherwise.
pub const SUSPICION: &str = "--programs=suspicion";

/// The load on a cluster, however that was started.
pub struct Clients {
    recorder: Recorder,
    // Dropped after the recorder has finished writing it.
    history: HistoryFile,
    gateways: Vec<String>,
    started: Instant,
}

impl Clients {
    pub fn start(mut plan: Plan) -> Self {
        let history = HistoryFile(NamedTempFile::with_suffix(".history.gz").unwrap());
        plan.history.get_or_insert_with(|| history.0.path().into());
        let gateways = plan.gateways.clone();
        Self { recorder: Recorder::start(plan).unwrap(), history, gateways, started: Instant::now() }
    }

    pub fn progress(&self) -> Progress {
        let progress = self.recorder.progress();
        assert!(progress.violations.is_empty(), "{:#?}", progress.violations);
        progress
    }

    /// Waits until every writer has written again, and all of that has been exported and seen on every gateway.
    #[track_caller]
    pub fn carry_on(&self, after: &str) {
        self.carry_on_at(after, Progress::has_shown);
    }

    /// The same, when some gateway is out of action.
    #[track_caller]
    pub fn carry_on_somewhere(&self, after: &str) {
        self.carry_on_at(after, |progress, position| progress.cutoffs.iter().any(|&cutoff| cutoff >= position));
    }

    #[track_caller]
    fn carry_on_at(&self, after: &str, has_shown: impl Fn(&Progress, u64) -> bool) {
        // Twice, because a batch that was under way may have slipped through before the harm.
        for _ in 0..2 {
            let before = self.progress().acknowledged;
            let position = wait_for(&format!("writes after {after}"), || {
                let progress = self.progress();
                progress.written.iter().all(|&position| position > before).then_some(progress.acknowledged)
            });
            wait_for(&format!("supersteps after {after}"), || has_shown(&self.progress(), position).then_some(()));
        }
        eprintln!("{:>7} ms: carried on after {after}", self.started.elapsed().as_millis());
    }

    /// Lets a harm last for this many batches, or until writes are throttled. Supersteps need not go on.
    #[track_caller]
    pub fn endure(&self, batches: u64) {
        let before = self.progress();
        wait_for("more writes", || {
            let now = self.progress();
            (now.acknowledged >= before.acknowledged + batches || now.throttled > before.throttled).then_some(())
        });
    }

    /// The names of the workers that share the graph, the leader first.
    pub fn workers(&self) -> Vec<String> {
        let status = wait_for("a status", || {
            let cutoff = self.progress().acknowledged;
            self.gateways.iter().find_map(|url| get(&format!("{url}/v1/status?workers=true&min_cutoff={cutoff}")).ok())
        });
        status["workers"].as_array().unwrap().iter().map(|worker| worker["name"].as_str().unwrap().into()).collect()
    }

    /// Waits until exactly this many workers share the graph.
    #[track_caller]
    pub fn await_workers(&self, count: usize) -> Vec<String> {
        wait_for(&format!("{count} workers"), || Some(self.workers()).filter(|workers| workers.len() == count))
    }

    /// Ends the load. Every promise must have held, and every check must have had something to judge.
    pub fn assert_promises_held(self) -> Verdict {
        let (_history, verdict) = (self.history, self.recorder.finish().unwrap());
        println!("{verdict}");
        assert!(verdict.is_clean(), "a promise was broken");
        assert!(Check::ALL.iter().all(|check| verdict.counts.contains_key(check)), "a check had nothing to judge");
        verdict
    }

    /// Ends the load on a cluster that is beyond repair, and gives the checks that failed.
    pub fn abandon(self) -> Vec<Check> {
        let verdict = self.recorder.abandon().unwrap();
        println!("{verdict}");
        verdict.broken()
    }
}

/// A file of history that outlasts its test if that fails.
struct HistoryFile(NamedTempFile);

impl Drop for HistoryFile {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the history is kept in {}", self.0.path().display());
        }
    }
}

/// `tidewater up --coordinators 5`, and its clients.
pub struct Fixture {
    clients: Clients,
    pub cluster: Cluster,
    _cores: CoreShare,
}

impl Fixture {
    pub fn start(options: &[&str]) -> Self {
        let fixture = Self::start_with(options, |cluster| Plan::new(cluster.gateways()));
        fixture.carry_on("the start");
        fixture
    }

    /// Starts the load that `prepare` gives, and waits for nothing.
    pub fn start_with(options: &[&str], prepare: impl FnOnce(&mut Cluster) -> Plan) -> Self {
        let cores = CoreShare::take();
        let mut cluster = Cluster::start(BINARY, &on_five_seats(options));
        Self { clients: Clients::start(prepare(&mut cluster)), cluster, _cores: cores }
    }

    /// The latest process of a node.
    pub fn node(&self, name: &str) -> Node {
        self.cluster.node(name)
    }

    /// The names of the nodes that have a role.
    pub fn named(&self, role: &str) -> Vec<String> {
        self.cluster.nodes().into_iter().filter(|node| node.role == role).map(|node| node.name).collect()
    }

    /// Ends a node in some way, and waits for its next process.
    pub fn end(&self, name: &str, harm: impl FnOnce(&Node)) {
        let node = self.node(name);
        harm(&node);
        self.cluster.successor(&node);
    }

    /// Kills every process at once, and starts them again.
    pub fn crash(&mut self, options: &[&str]) {
        self.cluster.crash();
        self.cluster.resume(&on_five_seats(options));
    }

    /// Runs one of an operator's commands.
    pub fn order(&self, arguments: &[&str]) {
        let urls = self.cluster.gateways().join(",");
        let output = Command::new(BINARY).args(arguments).args(["--url", &urls]).output().unwrap();
        assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    }

    pub fn assert_promises_held(self) -> Verdict {
        self.clients.assert_promises_held()
    }

    pub fn abandon(self) -> Vec<Check> {
        self.clients.abandon()
    }
}

impl Deref for Fixture {
    type Target = Clients;

    fn deref(&self) -> &Clients {
        &self.clients
    }
}

/// Unless these options choose a number.
pub fn on_five_seats<'a>(options: &[&'a str]) -> Vec<&'a str> {
    let has_chosen = options.iter().any(|option| option.starts_with("--coordinators="));
    [if has_chosen { &[][..] } else { &["--coordinators=5"] }, options].concat()
}

pub fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(Duration::from_secs(30))).build().into()
}

/// The JSON of a 200 or a 404, or else what came instead.
pub fn get(url: &str) -> Result<Value, String> {
    let mut response = agent().get(url).call().map_err(|error| error.to_string())?;
    let body = response.body_mut().read_to_string().map_err(|error| error.to_string())?;
    if matches!(response.status().as_u16(), 200 | 404) { Ok(serde_json::from_str(&body).unwrap()) } else { Err(body) }
}
