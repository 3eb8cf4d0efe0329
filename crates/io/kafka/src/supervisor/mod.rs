//! The loop behind a local cluster: look at the disks, the processes and Kafka's own view, and mend what is wrong.

mod nodes;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::admin::{Controllers, Partition, Topology};
use crate::status::{Health, Status};
use crate::wire::Wire;
use crate::{Error, Jars, LocalOptions, Node, REPLICAS, REPLICAS_SYNCED_MIN, Role, repair};
use nodes::NodeSet;

const TICK: Duration = Duration::from_millis(250);
/// How long a cluster that is whole, and whose processes are the same, is left in peace.
const WHOLE_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Supervisor {
    nodes: NodeSet,
    status: Arc<Mutex<Status>>,
    controllers: Controllers,
    /// The lost brokers that the others have been told of.
    declared: Vec<i32>,
    /// Those that Kafka has been told to forget.
    unregistered: Vec<i32>,
}

impl Supervisor {
    pub fn new(
        folder: &Path,
        first_port: u16,
        jars: Jars,
        options: LocalOptions,
        status: Arc<Mutex<Status>>,
    ) -> Result<Self, Error> {
        let wire = Wire::secured(options.keys.as_ref());
        let nodes = NodeSet::open(folder, first_port, jars, options)?;
        let controllers = Controllers::new(wire, nodes.voters());
        Ok(Self { nodes, status, controllers, declared: Vec::new(), unregistered: Vec::new() })
    }

    pub fn brokers(&self) -> Vec<String> {
        self.nodes.with_role(Role::Broker).iter().map(Node::address).collect()
    }

    pub fn run(mut self) {
        let (mut has_worked, mut surveyed) = (false, Instant::now());
        while !self.status.lock().stopping {
            let outcome = self.start_missing().and_then(|()| {
                let health = self.status.lock().health;
                if health.is_whole && surveyed.elapsed() < WHOLE_PAUSE {
                    return Ok(health);
                }
                surveyed = Instant::now();
                self.mend()
            });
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
        self.status.lock().note_running(self.nodes.members());
        outcome
    }

    /// Takes the next step of every repair.
    fn mend(&mut self) -> Result<Health, Error> {
        let quorum = self.controllers.quorum()?;
        let is_voting =
            |node: &Node| quorum.voters.iter().any(|seat| (seat.id, Some(seat.disk)) == (node.id, node.disk_id()));
        let controllers = self.nodes.with_role(Role::Controller);
        let are_all_voting = controllers.iter().all(is_voting) && self.nodes.have_all_started();

        let lost = self.nodes.lost_brokers();
        if lost != self.declared {
            lost.iter().try_for_each(|&id| repair::declare_lost(&quorum, id))?;
            self.declared.clone_from(&lost);
        }
        let brokers = self.brokers();
        let mut views = brokers.iter().filter_map(|broker| Topology::ask(&self.controllers.wire, broker).ok());
        let mut topology = views.next().ok_or_else(|| Error::NotReady("no broker answers".into()))?;
        // A broker names the zones of the live brokers only.
        topology.zones = self.nodes.zones();
        let is_lost = |id| lost.contains(&id);
        let moved = repair::move_replicas(&quorum, &topology, is_lost)?;
        if moved && lost != self.unregistered {
            lost.iter().try_for_each(|&id| quorum.unregister(id))?;
            self.unregistered.clone_from(&lost);
        }

        let alive = topology.alive.iter().filter(|&&id| !is_lost(id)).count();
        let all_in_sync = |wanted: usize| {
            let in_sync = |partition: &Partition| partition.in_sync.iter().filter(|&&id| !is_lost(id)).count();
            topology.partitions.iter().all(|partition| in_sync(partition) >= wanted.min(partition.replicas.len()))
        };

        let is_whole = are_all_voting && moved && alive == brokers.len() && all_in_sync(brokers.len());
        if is_whole {
            self.nodes.delete_replaced();
        }
        Ok(Health { is_writable: alive >= REPLICAS && all_in_sync(REPLICAS_SYNCED_MIN), is_whole })
    }
}
