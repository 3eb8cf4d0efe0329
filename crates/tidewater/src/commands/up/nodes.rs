//! Which nodes a local cluster has, and how each is started.

use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::CommandFactory;
use futures::future::try_join_all;
use tidewater_cluster::store::EVERY_MACHINE;
use tidewater_settings::{Endpoint, Settings, Written};
use tokio::time::{Instant, sleep};

use super::folder::Folder;
use super::{POLL_INTERVAL, SETTINGS_FILE};
use crate::CommandLine;
use tidewater_process::supervisor::{Node, OwnBinary};

/// Unless more are asked for.
pub const COORDINATORS: usize = 3;
/// How many the nodes pose as being in, if they have any.
const ZONES: usize = 3;
/// A dying node of the last run may let go of the folder's lock a moment before its port.
const PORT_PATIENCE: Duration = Duration::from_secs(3);

/// The addresses that must be known in advance. Workers listen wherever the system lets them.
pub struct Addresses {
    pub gateways: [SocketAddr; 2],
    pub coordinators: Vec<SocketAddr>,
}

impl Addresses {
    /// The ports from `port` up, with so many coordinators, if all are free.
    pub async fn from_port(port: u16, coordinators: usize) -> Result<Self> {
        let gateways = [free_address(port).await?, free_address(port + 1).await?];
        Ok(Self { gateways, coordinators: try_join_all((port + 2..).take(coordinators).map(free_address)).await? })
    }

    /// The coordinators, as the settings list them.
    pub fn listed(&self) -> Result<Vec<Written<Endpoint>>> {
        self.coordinators.iter().map(Written::of).collect()
    }
}

/// Makes a local cluster's nodes.
pub struct Planner<'a> {
    folder: &'a Folder,
    binary: OwnBinary,
    /// Environment variables that would override the settings file if a node inherited them.
    shadowing: Arc<[OsString]>,
    /// Whether the settings name an audit log, which the gateways then share.
    has_audit_log: bool,
    /// Whether they name a place for snapshots and cases.
    has_past: bool,
    has_zones: bool,
    accepts_loss: bool,
}

impl<'a> Planner<'a> {
    pub fn new(folder: &'a Folder, settings: &Settings, has_zones: bool, accepts_loss: bool) -> Result<Self> {
        let has_audit_log = settings.gateway.audit.is_some();
        let has_past = settings.gateway.past.is_some();
        Ok(Self {
            folder,
            binary: OwnBinary::find()?,
            shadowing: variables_of_roles(),
            has_audit_log,
            has_past,
            has_zones,
            accepts_loss,
        })
    }

    /// All but the spares. Coordinators come first, so that they are there for the workers' first heartbeats.
    pub fn initial_nodes(&self, addresses: &Addresses, replicas: u8, workers: u32) -> impl Iterator<Item = Node> {
        let coordinators =
            (0..).zip(&addresses.coordinators).map(|(number, &address)| self.coordinator(number, address));
        let workers = (0..replicas).flat_map(move |replica| {
            // With the replicas in turn, a worker keeps its name and its cache when one is added or dropped.
            let first = u32::from(replica) * workers;
            (first..first + workers)
                .map(move |number| self.worker(format!("worker-{number}"), Some(replica), replica.into()))
        });
        let gateways = (0..).zip(addresses.gateways).map(|(number, address)| self.gateway(number, address));
        coordinators.chain(workers).chain(gateways)
    }

    /// The spares take turns among the zones of the replicas.
    pub fn spares(&self, count: u32, replicas: u8) -> impl Iterator<Item = Node> {
        (0..count)
            .map(move |number| self.worker(format!("spare-{number}"), None, number as usize % usize::from(replicas)))
    }

    fn coordinator(&self, number: usize, address: SocketAddr) -> Node {
        let name = format!("coordinator-{number}");
        let dir = coordinator_dir(self.folder, number);
        // Workers only pose as machines here. They have this one's folders, and the same settings.
        let flags = [format!("--listen={address}"), format!("--machine={EVERY_MACHINE}"), "--end-on-failure".into()];
        let node = self.node("coordinator", name, number, flags.into_iter().chain([dir_flag(&dir)]).collect());
        // The operator's word is for the disks that are lost now, and not for any that are lost later.
        let (accepts_loss, launch) = (AtomicBool::new(self.accepts_loss), node.launch);
        let launch = Box::new(move || {
            let mut command = launch();
            command.args(accepts_loss.swap(false, Ordering::Relaxed).then_some("--accept-loss"));
            command
        });
        Node { dir, launch, ..node }
    }

    fn gateway(&self, number: usize, address: SocketAddr) -> Node {
        let name = format!("gateway-{number}");
        let audit = self.folder.join(format!("data/{name}.audit"));
        let audit = (!self.has_audit_log).then(|| format!("--audit={}", audit.display()));
        let past = (!self.has_past).then(|| format!("--past={}", self.folder.past().display()));
        self.node(
            "gateway",
            name,
            number,
            [format!("--listen={address}")].into_iter().chain(audit).chain(past).collect(),
        )
    }

    /// One without a replica is a spare.
    fn worker(&self, name: String, replica: Option<u8>, zone: usize) -> Node {
        // Each process stands for a machine of its own: it is what can fail alone here.
        let flags = [dir_flag(&self.dir(&name)), format!("--name={name}"), format!("--machine={name}")];
        let part = replica.map_or("--spare".into(), |replica| format!("--replica={replica}"));
        Node { replica, ..self.node("worker", name, zone, flags.into_iter().chain([part]).collect()) }
    }

    fn dir(&self, name: &str) -> PathBuf {
        self.folder.join("nodes").join(name)
    }

    fn node(&self, role: &'static str, name: String, zone: usize, mut flags: Vec<String>) -> Node {
        let zone = self.has_zones.then(|| format!("zone-{}", zone % ZONES));
        flags.extend(zone.iter().map(|zone| format!("--zone={zone}")));
        let (binary, shadowing) = (self.binary.clone(), self.shadowing.clone());
        let settings = self.folder.join(SETTINGS_FILE);
        let launch = move || {
            let mut command = binary.command();
            command.arg(role).arg("--config").arg(&settings).args(&flags);
            for variable in shadowing.iter() {
                command.env_remove(variable);
            }
            command
        };
        let (dir, output) = (self.dir(&name), self.folder.join(format!("logs/{name}.log")));
        Node { name, role, replica: None, zone, dir, output: Some(output), launch: Box::new(launch) }
    }
}

/// They have the log, so a cold copy of `data` takes them along.
pub fn coordinator_dir(folder: &Folder, number: usize) -> PathBuf {
    folder.join(format!("data/coordinator-{number}"))
}

fn dir_flag(dir: &Path) -> String {
    format!("--dir={}", dir.display())
}

fn variables_of_roles() -> Arc<[OsString]> {
    let commands = CommandLine::command();
    let roles = ["worker", "coordinator", "gateway"].into_iter().filter_map(|role| commands.find_subcommand(role));
    roles.flat_map(clap::Command::get_arguments).filter_map(clap::Arg::get_env).map(Into::into).collect()
}

async fn free_address(port: u16) -> Result<SocketAddr> {
    let (address, deadline) = (SocketAddr::from((Ipv4Addr::LOCALHOST, port)), Instant::now() + PORT_PATIENCE);
    while let Err(error) = TcpListener::bind(address) {
        ensure!(Instant::now() < deadline, "cannot listen on port {port}: {error}; choose another --port");
        sleep(POLL_INTERVAL).await;
    }
    Ok(address)
}
