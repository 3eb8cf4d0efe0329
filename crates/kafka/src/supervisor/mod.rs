//! The loop behind a local cluster: look at the disks, the processes and Kafka's own view, and mend what is wrong.

mod nodes;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::admin::{Partition, Quorum, Topology};
use crate::history::{History, safe_leader};
use crate::status::{Health, Status};
use crate::{Error, Jars, Node, REPLICAS, REPLICAS_SYNCED_MIN, Role, at, repair};
use nodes::{NodeSet, Wanted};

const TICK: Duration = Duration::from_millis(250);
/// How long Kafka gets to find a leader by itself once every surviving replica is up.
const ELECTION_PATIENCE: Duration = Duration::from_secs(2);
/// How long a forced election waits for its one broker before everything starts again.
const RESCUE_LIMIT: Duration = Duration::from_secs(120);

pub(crate) struct Supervisor {
    nodes: NodeSet,
    status: Arc<Mutex<Status>>,
    /// The lost brokers that Kafka has been told of.
    unregistered: Vec<i32>,
    stranded_since: Option<Instant>,
}

impl Supervisor {
    pub fn new(folder: &Path, first_port: u16, jars: Jars, status: Arc<Mutex<Status>>) -> Result<Self, Error> {
        Ok(Self {
            nodes: NodeSet::open(folder, first_port, jars)?,
            status,
            unregistered: Vec::new(),
            stranded_since: None,
        })
    }

    pub fn brokers(&self) -> Vec<String> {
        self.nodes.with_role(Role::Broker).iter().map(Node::address).collect()
    }

    pub fn run(mut self) {
        let mut has_worked = false;
        while !self.status.lock().stopping {
            let outcome = self.start_missing().and_then(|()| self.mend());
            let mut status = self.status.lock();
            status.health = outcome.as_ref().copied().unwrap_or_default();
            has_worked |= status.health.is_writable;
            match outcome {
                Ok(_) => {}
                Err(error @ Error::NotReady(_)) => tracing::debug!("{error}"),
                // A disk can vanish under any step. Before Kafka has ever worked, the set-up is the likelier cause.
                Err(error @ (Error::Io { .. } | Error::Tool { .. })) if has_worked => {
                    tracing::warn!("keeping Kafka: {error}")
                }
                Err(error) => {
                    status.failure = Some(error);
                    return;
                }
            }
            drop(status);
            std::thread::sleep(TICK);
        }
    }

    fn start_missing(&mut self) -> Result<(), Error> {
        let outcome = self.nodes.start_missing();
        let (members, mut status) = (self.nodes.members(), self.status.lock());
        status.health.is_whole &= status.members == members;
        status.members = members;
        outcome
    }

    /// Takes the next step of every repair.
    fn mend(&mut self) -> Result<Health, Error> {
        let quorum = Quorum::find(&self.nodes.voters())?;
        // Brokers that start before the controllers have a leader can fail to register.
        self.nodes.assign(Wanted::Everyone);
        let mut are_all_voting = true;
        for controller in self.nodes.with_role(Role::Controller) {
            let outcome = repair::promote_controller(&quorum, &controller, controller.id);
            are_all_voting &= outcome.inspect_err(|error| tracing::debug!("{error}")).unwrap_or(false);
        }

        let lost = self.nodes.lost_brokers();
        if lost != self.unregistered {
            lost.iter().try_for_each(|&id| quorum.unregister(id))?;
            self.unregistered.clone_from(&lost);
        }
        let brokers = self.brokers();
        let mut views = brokers.iter().filter_map(|broker| Topology::ask(broker).ok());
        let topology = views.next().ok_or_else(|| Error::NotReady("no broker answers".into()))?;
        let is_lost = |id| lost.contains(&id);
        let moved = repair::move_replicas(&quorum, &topology, is_lost)?;

        let is_stranded = |partition: &&Partition| {
            let replicas = || partition.replicas.iter().copied();
            let are_survivors_up = replicas().all(|id| is_lost(id) || topology.alive.contains(&id));
            !partition.has_leader && replicas().any(is_lost) && are_survivors_up
        };
        let stranded: Vec<&Partition> = topology.partitions.iter().filter(is_stranded).collect();
        let alive = topology.alive.iter().filter(|&&id| !is_lost(id)).count();
        let all_in_sync = |wanted: usize| {
            let in_sync = |partition: &Partition| partition.in_sync.iter().filter(|&&id| !is_lost(id)).count();
            topology.partitions.iter().all(|partition| in_sync(partition) >= wanted.min(partition.replicas.len()))
        };

        if stranded.is_empty() {
            self.stranded_since = None;
        } else if self.stranded_since.get_or_insert_with(Instant::now).elapsed() > ELECTION_PATIENCE {
            self.stranded_since = None;
            let outcome = stranded.into_iter().try_for_each(|partition| self.rescue(partition));
            // A forced election that went unanswered could still be held later, among the wrong brokers. Restarting
            // the controllers cancels it.
            self.nodes.assign(if outcome.is_ok() { Wanted::Everyone } else { Wanted::Nobody });
            outcome?;
        }
        let is_whole = are_all_voting && moved && alive == brokers.len() && all_in_sync(REPLICAS);
        if is_whole {
            self.nodes.delete_replaced()?;
        }
        Ok(Health { is_writable: alive >= REPLICAS && all_in_sync(REPLICAS_SYNCED_MIN), is_whole })
    }

    /// Finds a leader for a partition whose last one is lost.
    ///
    /// Kafka will not choose, since it does not know that every append was synced. Forced to, it takes any live
    /// replica. So all brokers stop, their disks are compared,
    /// and the election is held with only the right one running.
    fn rescue(&mut self, partition: &Partition) -> Result<(), Error> {
        self.nodes.assign(Wanted::Controllers);
        self.nodes.inspect_disks()?;
        let mut survivors = self.nodes.with_role(Role::Broker);
        let lost = partition.replicas.iter().filter(|&&id| survivors.iter().all(|broker| broker.id != id)).count();
        let replica = |broker: &Node| broker.data().join(partition.name());
        survivors.retain(|broker| partition.replicas.contains(&broker.id) || replica(broker).exists());
        let read = |broker: &Node| History::read(&replica(broker)).map_err(at(&broker.folder));
        let histories = survivors.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        let unprovable = || Error::Unsafe(format!("no broker is sure to have all of {}", partition.name()));

        let leader = &survivors[safe_leader(&histories, lost).ok_or_else(unprovable)?];
        tracing::warn!("{} lost its last leader; broker {} has all of it and will lead", partition.name(), leader.id);

        self.nodes.assign(Wanted::ControllersAnd(leader.id));
        let started = Instant::now();
        while !Topology::ask(&leader.address()).is_ok_and(|topology| topology.alive == [leader.id]) {
            let replaced = self.nodes.lost_brokers().contains(&leader.id);
            if self.status.lock().stopping || replaced || started.elapsed() > RESCUE_LIMIT {
                return Err(Error::NotReady(format!("broker {} did not come back", leader.id)));
            }
            std::thread::sleep(TICK);
            self.start_missing()?;
        }
        Quorum::find(&self.nodes.voters())?.force_election(partition)
    }
}
