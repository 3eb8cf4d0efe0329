//! The real workers, coordinators and readers, each in a simulated process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_coordinator::{Coordinator, CoordinatorConfig};
use tidewater_frontend::{DefaultProgram, Frontend, Outcomes, Reader, Screener};
use tidewater_host::{Address, Host};
use tidewater_model::BulkChunk;
use tidewater_programs::{Parameters, TriangleLimit};
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::site::Site;
use tidewater_worker::{Worker, WorkerConfig};

use crate::brittle::{Brittle, Crack};
use crate::checks::HINDERED_COORDINATORS;
use crate::echo::{Echo, Flaw};
use crate::history::History;
use crate::poll::Poll;
use crate::setup::Setup;
use crate::shuffler::Shuffler;
use crate::world::{Bucket, Process, World};

pub(crate) const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const MEMORY_LIMIT: u64 = 1 << 30;
/// Every cluster starts with these. Some have more.
pub(crate) const COORDINATORS: [usize; 2] = [0, 1];
pub(crate) const GATEWAYS: [usize; 2] = [2, 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Coordinator,
    Gateway,
    Worker,
    Spare,
    /// It has left the cluster for good.
    Removed,
}

/// What stays of a node when its process dies.
#[derive(Clone)]
pub(crate) struct Node {
    pub role: Role,
    pub machine: usize,
    /// The replica that a worker is started for.
    pub replica: usize,
    pub disk: Arc<Bucket>,
    /// Whether a worker advertises an address other than the one at which it listens.
    pub is_misaddressed: bool,
    /// The node whose name a worker has instead of its own.
    pub namesake: Option<usize>,
    /// Whether a worker gets the results of `echo` wrong.
    pub flaw: Arc<Mutex<Option<Flaw>>>,
    /// Where `brittle` fails on a worker.
    pub crack: Crack,
    pub process: Option<Arc<Process>>,
    /// A gateway's, once it has connected.
    pub frontend: Option<Frontend>,
    /// Likewise, in a cluster that has spans.
    pub outcomes: Option<Arc<Outcomes>>,
    /// Likewise, in one whose calls are screened.
    pub screener: Option<Screener>,
}

pub(crate) struct Cluster {
    pub world: Arc<World>,
    /// Nodes take it as it is when they start.
    pub setup: Mutex<Setup>,
    pub history: History,
    nodes: Mutex<Vec<Node>>,
}

impl Cluster {
    pub(crate) fn start(world: &Arc<World>, setup: Setup) -> Arc<Self> {
        tracing::info!("{setup:?}");
        let roles = [
            (Role::Coordinator, 2),
            (Role::Gateway, 2),
            (Role::Worker, setup.workers * setup.replicas),
            (Role::Spare, setup.spares),
            (Role::Coordinator, setup.coordinators - COORDINATORS.len()),
        ];
        let (world, history) = (Arc::clone(world), History::default());
        let cluster = Arc::new(Self { world, setup: Mutex::new(setup), history, nodes: Mutex::default() });
        let roles = roles.into_iter().flat_map(|(role, count)| vec![role; count]);
        Vec::from_iter(roles.map(|role| cluster.add(role))).into_iter().for_each(|node| cluster.boot(node));
        cluster
    }

    /// Returns the number of a new node, which is not running yet.
    pub(crate) fn add(&self, role: Role) -> usize {
        let mut nodes = self.nodes.lock();
        let Setup { machines, replicas, .. } = *self.setup.lock();
        let size =
            |replica: &usize| nodes.iter().filter(|it| it.role == Role::Worker && it.replica == *replica).count();
        let replica = (0..replicas).min_by_key(size).filter(|_| role == Role::Worker).unwrap_or(0);
        let machine = nodes.len() % machines + replica * machines;
        nodes.push(Node {
            role,
            machine,
            replica,
            disk: Arc::default(),
            is_misaddressed: false,
            namesake: None,
            flaw: Arc::default(),
            crack: Arc::default(),
            process: None,
            frontend: None,
            outcomes: None,
            screener: None,
        });
        nodes.len() - 1
    }

    /// The same, on a machine of the caller's choice.
    pub(crate) fn add_on(&self, role: Role, machine: usize) -> usize {
        let number = self.add(role);
        self.nodes.lock()[number].machine = machine;
        number
    }

    pub(crate) fn node(&self, number: usize) -> Node {
        self.nodes.lock()[number].clone()
    }

    pub(crate) fn nodes_where(&self, test: impl Fn(&Node) -> bool) -> Vec<usize> {
        self.nodes.lock().iter().enumerate().filter(|(_, node)| test(node)).map(|(number, _)| number).collect()
    }

    /// The workers that are not spares, running or not.
    pub(crate) fn workers(&self) -> Vec<usize> {
        self.nodes_where(|node| node.role == Role::Worker)
    }

    /// The coordinators that nodes are told of when they start.
    pub(crate) fn coordinators(&self) -> Vec<usize> {
        self.nodes_where(|node| node.role == Role::Coordinator)
    }

    pub(crate) fn workers_of(&self, replica: usize) -> Vec<usize> {
        self.nodes_where(|node| node.role == Role::Worker && node.replica == replica)
    }

    /// How many terms have admitted workers after this position of the control log.
    pub(crate) fn admissions_after(&self, position: u64) -> u64 {
        let records = self.world.control.records().into_iter().skip(position as usize);
        let terms = records.filter_map(|logged| match ControlRecord::decode(&logged.payload) {
            Ok(ControlRecord::Amend(it)) if !it.joining.is_empty() => Some((it.epoch, it.term)),
            _ => None,
        });
        BTreeSet::from_iter(terms).len() as u64
    }

    /// Makes sure that a node which is down never starts again.
    pub(crate) fn remove(&self, number: usize) {
        self.nodes.lock()[number].role = Role::Removed;
    }

    /// Has nodes that start from now on take each of these for what the other was.
    pub(crate) fn swap_roles(&self, one: usize, other: usize) {
        let mut nodes = self.nodes.lock();
        (nodes[one].role, nodes[other].role) = (nodes[other].role, nodes[one].role);
    }

    /// It takes effect when the node next starts.
    pub(crate) fn set_misaddressed(&self, number: usize, is_misaddressed: bool) {
        self.nodes.lock()[number].is_misaddressed = is_misaddressed;
    }

    /// It takes effect when the node next starts.
    pub(crate) fn set_namesake(&self, number: usize, namesake: usize) {
        self.nodes.lock()[number].namesake = Some(namesake);
    }

    /// Starts a node, unless it is running.
    pub(crate) fn boot(self: &Arc<Self>, number: usize) {
        let Node { role, disk, process: None, .. } = self.node(number) else { return };
        let process = Process::new(&self.world, number);
        let host = process.host(&disk);
        match role {
            Role::Coordinator => self.boot_coordinator(number, &process, host),
            Role::Gateway => self.boot_gateway(number, &process, host),
            Role::Worker | Role::Spare => self.boot_worker(number, &process, host),
            Role::Removed => {}
        }
        self.nodes.lock()[number].process = Some(process);
    }

    pub(crate) fn crash(&self, number: usize) {
        let node = self.node(number);
        self.world.observer.count(HINDERED_COORDINATORS, node.role == Role::Coordinator);
        self.nodes.lock()[number] =
            Node { process: None, frontend: None, outcomes: None, screener: None, ..node.clone() };
        node.process.inspect(|process| process.kill());
    }

    /// Waits until a gateway has connected.
    pub(crate) async fn reader(&self, gateway: usize) -> Reader {
        self.frontend(gateway).await.reader
    }

    /// Waits until a gateway has connected, and returns both its reader and its writer.
    pub(crate) async fn frontend(&self, gateway: usize) -> Frontend {
        loop {
            match self.node(gateway).frontend {
                Some(frontend) => return frontend,
                None => self.world.sleep(Duration::from_millis(100)).await,
            }
        }
    }

    /// The control log's state, as it truly is.
    pub(crate) fn control(&self) -> ControlState {
        let mut state = ControlState::default();
        for (record, position) in self.world.control.records().into_iter().zip(1..) {
            state.apply(position, ControlRecord::decode(&record.payload).expect("only the engine writes there"));
        }
        state
    }

    /// Where the cluster keeps a chunk of an import.
    pub(crate) fn key_of(&self, chunk: &BulkChunk) -> String {
        chunk.key(self.control().cluster().expect("the cluster has started"))
    }

    pub(crate) fn active_coordinator(&self) -> usize {
        let active = self.control().coordinator().cloned();
        self.coordinators().into_iter().find(|&node| active == Some(address(node, 0))).unwrap_or(COORDINATORS[1])
    }

    /// Waits for the next claim to reach the control log.
    pub(crate) async fn next_epoch(&self) -> Arc<Epoch> {
        let mut position = self.world.control.end();
        loop {
            position += 1;
            if let Ok(ControlRecord::Claim(epoch)) = ControlRecord::decode(&self.world.control.record(position).await) {
                return epoch;
            }
        }
    }

    fn boot_coordinator(self: &Arc<Self>, number: usize, process: &Process, host: Host) {
        let Setup { workers: expected_workers, replicas, settings, are_coordinators_told, repairs, .. } =
            self.setup.lock().clone();
        let (address, seed) = (address(number, 0), self.world.rng().u64(..));
        let config = CoordinatorConfig {
            zone: None,
            address,
            machine: self.node(number).machine.to_string(),
            replicas,
            expected_workers,
            repairs,
            is_trim_after_given: false,
            failure_timeout: FAILURE_TIMEOUT,
            programs_as_written: format!("{:?}", settings.programs),
            settings,
            seed,
        };
        let listed = self.coordinators().into_iter().filter(|_| are_coordinators_told);
        let coordinators = listed.map(|node| self::address(node, 0).to_string()).collect();
        let site = Site { coordinators, store: String::new() };
        let coordinator = Coordinator::new(host.clone(), config.clone());
        process.listen(&config.address, coordinator.service());
        process.compute(async move {
            let Err(error) = coordinator.at_site(site).run().await;
            tracing::error!("a coordinator has stopped: {error}");
        });
    }

    fn boot_gateway(self: &Arc<Self>, number: usize, process: &Process, host: Host) {
        let cluster = Arc::clone(self);
        process.compute(async move {
            match Frontend::connect(host).await {
                Ok(frontend) => {
                    let has_spans = cluster.setup.lock().has_spans;
                    let outcomes = has_spans.then(|| {
                        Arc::new(Outcomes::follow(
                            &frontend.reader,
                            tidewater_worker::checkpoint::portable::read_sources,
                        ))
                    });
                    let screening_bytes = cluster.setup.lock().screening_bytes;
                    let screener = screening_bytes
                        .map(|bytes| Screener::start(&frontend.reader, DefaultProgram::new(Arc::new(|_| None)), bytes));
                    let node = &mut cluster.nodes.lock()[number];
                    (node.frontend, node.outcomes, node.screener) = (Some(frontend), outcomes, screener);
                }
                Err(error) => tracing::error!("a gateway has stopped: {error}"),
            }
        });
    }

    fn boot_worker(&self, number: usize, process: &Process, host: Host) {
        let (node, mut rng) = (self.node(number), self.world.rng());
        // With two ports to choose from, a worker sometimes gets the frames that were meant for its former self.
        let address = address(number, rng.u16(..2));
        let name = name(node.namesake.unwrap_or(number));
        let member = Member { name, machine: node.machine.to_string(), address, incarnation: rng.u64(..), zone: None };
        let echo = |limit| {
            let flaw = Arc::clone(&node.flaw);
            move |_: &mut Parameters| Ok(Echo::new(&flaw, limit))
        };
        let crack = Arc::clone(&node.crack);
        let config = WorkerConfig {
            build: 0,
            member: member.clone(),
            coordinators: self.coordinators().into_iter().map(|number| self::address(number, 0)).collect(),
            is_spare: node.role == Role::Spare,
            replica: node.replica,
            memory_limit: Some(MEMORY_LIMIT),
            catalog: tidewater_builtin::catalog()
                .with(Echo::NAME, echo(TriangleLimit::Neighbours))
                .with(Echo::BY_CALLERS, echo(TriangleLimit::Callers))
                .with(Poll::NAME, |_| Ok(Poll))
                .with(Brittle::NAME, move |_| Ok(Brittle::new(&crack))),
            policy: self.setup.lock().is_shuffled.then(|| Shuffler::maker(&self.world.observer)),
        };
        let worker = Worker::new(host, config);
        let address = if node.is_misaddressed { self::address(number, 2) } else { member.address };
        process.listen(&address, worker.service());
        process.compute(async move { match worker.run().await {} });
    }
}

pub(crate) fn name(node: usize) -> String {
    format!("node-{node}")
}

pub(crate) fn address(node: usize, port: u16) -> Address {
    format!("{}:{port}", name(node)).into()
}
