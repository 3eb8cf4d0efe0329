//! The processes of a cluster on this machine, found through its `cluster.json`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::Deserialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, Signal, System};

use crate::Usage;

/// The role under which the load generator's own use is reported.
const OWN_ROLE: &str = "bench";

#[derive(Default, Deserialize)]
struct Listing {
    nodes: Vec<Node>,
}

#[derive(Clone, Deserialize)]
pub(crate) struct Node {
    pub name: String,
    role: String,
    pub pid: u32,
    pub dir: PathBuf,
}

pub(crate) struct Processes {
    listing: Option<PathBuf>,
    system: System,
    /// The role and CPU milliseconds of every process ever seen, so that the dead still count.
    cpu_ms: BTreeMap<u32, (String, u64)>,
}

impl Processes {
    pub fn new(listing: Option<PathBuf>) -> Self {
        Self { listing, system: System::new(), cpu_ms: BTreeMap::new() }
    }

    /// By role: all the CPU time so far, and the memory now.
    pub fn usage(&mut self) -> BTreeMap<String, Usage> {
        let mut nodes = self.nodes();
        nodes.push(Node { name: OWN_ROLE.into(), role: OWN_ROLE.into(), pid: std::process::id(), dir: PathBuf::new() });
        self.refresh(&nodes.iter().map(|node| Pid::from_u32(node.pid)).collect::<Vec<_>>());
        let mut usage = BTreeMap::<String, Usage>::new();
        for Node { role, pid, .. } in nodes {
            if let Some(process) = self.system.process(Pid::from_u32(pid)) {
                usage.entry(role.clone()).or_default().memory_bytes += process.memory();
                self.cpu_ms.insert(pid, (role, process.accumulated_cpu_time()));
            }
        }
        for (role, cpu_ms) in self.cpu_ms.values() {
            usage.entry(role.clone()).or_default().cpu_s += *cpu_ms as f64 / 1e3;
        }
        usage
    }

    /// The node with this name, or the last of those named after it: `gateway` finds `gateway-1`.
    pub fn find(&self, target: &str) -> Option<Node> {
        self.nodes().into_iter().rfind(|node| {
            node.name == target || node.name.strip_prefix(target).is_some_and(|rest| rest.starts_with('-'))
        })
    }

    /// Whether the process was there to get the signal.
    pub fn signal(&mut self, node: &Node, signal: Signal) -> bool {
        let pid = Pid::from_u32(node.pid);
        self.refresh(&[pid]);
        self.system.process(pid).and_then(|process| process.kill_with(signal)) == Some(true)
    }

    fn refresh(&mut self, pids: &[Pid]) {
        let wanted = ProcessRefreshKind::nothing().with_cpu().with_memory().without_tasks();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(pids), true, wanted);
    }

    pub fn nodes(&self) -> Vec<Node> {
        let text = self.listing.as_ref().and_then(|path| std::fs::read(path).ok());
        text.and_then(|text| serde_json::from_slice::<Listing>(&text).ok()).unwrap_or_default().nodes
    }
}
