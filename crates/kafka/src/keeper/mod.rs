//! The loop behind a local cluster: look at the disks, the processes and Kafka's own view, and mend what is wrong.

mod staff;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::admin::{Partition, Quorum, Topology};
use crate::board::{Board, Health};
use crate::history::{History, safe_leader};
use crate::{Error, Jars, Node, REPLICAS, REPLICAS_SYNCED_MIN, Role, at, repair};
use staff::{OnDuty, Staff};

const TICK: Duration = Duration::from_millis(250);
/// How long Kafka gets to find a leader by itself once every surviving replica is up.
const ELECTION_PATIENCE: Duration = Duration::from_secs(2);
/// How long a forced election waits for its one broker before everything starts again.
const RESCUE_LIMIT: Duration = Duration::from_secs(120);

pub(crate) struct Keeper {
    staff: Staff,
    board: Arc<Mutex<Board>>,
    /// The lost brokers that Kafka has been told of.
    unregistered: Vec<i32>,
    stranded_since: Option<Instant>,
}

impl Keeper {
    pub fn new(folder: &Path, first_port: u16, jars: Jars, board: Arc<Mutex<Board>>) -> Result<Self, Error> {
        Ok(Self {
            staff: Staff::muster(folder, first_port, jars)?,
            board,
            unregistered: Vec::new(),
            stranded_since: None,
        })
    }

    pub fn brokers(&self) -> Vec<String> {
        self.staff.nodes(Role::Broker).iter().map(Node::address).collect()
    }

    pub fn run(mut self) {
        let mut has_worked = false;
        while !self.board.lock().stopping {
            let outcome = self.tend().and_then(|()| self.mend());
            let mut board = self.board.lock();
            board.health = outcome.as_ref().copied().unwrap_or_default();
            has_worked |= board.health.is_writable;
            match outcome {
                Ok(_) => {}
                Err(error @ Error::NotReady(_)) => tracing::debug!("{error}"),
                // A disk can vanish under any step. Before Kafka has ever worked, the set-up is the likelier cause.
                Err(error @ (Error::Io { .. } | Error::Tool { .. })) if has_worked => {
                    tracing::warn!("keeping Kafka: {error}")
                }
                Err(error) => {
                    board.failure = Some(error);
                    return;
                }
            }
            drop(board);
            std::thread::sleep(TICK);
        }
    }

    fn tend(&mut self) -> Result<(), Error> {
        let outcome = self.staff.tend();
        let (members, mut board) = (self.staff.members(), self.board.lock());
        board.health.is_whole &= board.members == members;
        board.members = members;
        outcome
    }

    /// Takes the next step of every repair.
    fn mend(&mut self) -> Result<Health, Error> {
        let quorum = Quorum::find(&self.staff.voters())?;
        // Brokers that start before the controllers have a leader can fail to register.
        self.staff.assign(OnDuty::Everyone);
        let mut seated = true;
        for controller in self.staff.nodes(Role::Controller) {
            let outcome = repair::seat_controller(&quorum, &controller, controller.id);
            seated &= outcome.inspect_err(|error| tracing::debug!("{error}")).unwrap_or(false);
        }

        let lost = self.staff.lost_brokers();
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
            self.staff.assign(if outcome.is_ok() { OnDuty::Everyone } else { OnDuty::Nobody });
            outcome?;
        }
        let is_whole = seated && moved && alive == brokers.len() && all_in_sync(REPLICAS);
        if is_whole {
            self.staff.sweep()?;
        }
        Ok(Health { is_writable: alive >= REPLICAS && all_in_sync(REPLICAS_SYNCED_MIN), is_whole })
    }

    /// Finds a leader for a partition whose last one is lost.
    ///
    /// Kafka will not choose, since it does not know that every append was synced. Forced to, it takes any live
    /// replica. So all brokers stop, their disks are compared,
    /// and the election is held with only the right one running.
    fn rescue(&mut self, partition: &Partition) -> Result<(), Error> {
        self.staff.assign(OnDuty::Controllers);
        self.staff.inspect_disks()?;
        let mut survivors = self.staff.nodes(Role::Broker);
        let lost = partition.replicas.iter().filter(|&&id| survivors.iter().all(|broker| broker.id != id)).count();
        let replica = |broker: &Node| broker.data().join(partition.name());
        survivors.retain(|broker| partition.replicas.contains(&broker.id) || replica(broker).exists());
        let read = |broker: &Node| History::read(&replica(broker)).map_err(at(&broker.folder));
        let histories = survivors.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        let unprovable = || Error::Unsafe(format!("no broker is sure to have all of {}", partition.name()));

        let leader = &survivors[safe_leader(&histories, lost).ok_or_else(unprovable)?];
        tracing::warn!("{} lost its last leader; broker {} has all of it and will lead", partition.name(), leader.id);

        self.staff.assign(OnDuty::ControllersAnd(leader.id));
        let started = Instant::now();
        while !Topology::ask(&leader.address()).is_ok_and(|topology| topology.alive == [leader.id]) {
            let replaced = self.staff.lost_brokers().contains(&leader.id);
            if self.board.lock().stopping || replaced || started.elapsed() > RESCUE_LIMIT {
                return Err(Error::NotReady(format!("broker {} did not come back", leader.id)));
            }
            std::thread::sleep(TICK);
            self.tend()?;
        }
        Quorum::find(&self.staff.voters())?.force_election(partition)
    }
}
