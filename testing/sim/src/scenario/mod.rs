//! What can happen to a cluster, from nothing to everything at once.

pub(crate) mod ageing;
mod calm;
pub(crate) mod fuzz;
mod scripted;
mod storm;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tidewater_model::hash::mix_all;

use self::scripted::{health, nodes, programs, readers, replicas, sickness, storage, time};
use crate::checks::{Verdict, consistent, judge};
use crate::cluster::Cluster;
use crate::history::Seen;
use crate::load::Load;
use crate::poll::Poll;
use crate::setup::{Setup, pick};
use crate::stream::{Shape, Stream};
use crate::world::World;
use crate::{Campaign, Report};

/// What happens to the cluster. The five promises are checked in all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// No faults; every superstep is compared with the reference
    Calm,
    /// The same, with hubs that come and go under a program that shows any wrong margin around them
    Hubs,
    /// Overlapping faults of every kind, and then recovery
    Storm,
    /// Reads go on through the loss of one machine, and supersteps resume without it
    LostMachine,
    /// A worker that its peers cannot reach is left out, and nobody else is
    UnreachableWorker,
    /// A leader that cannot reach the logs is left out, unless nobody can
    StrandedLeader,
    /// A worker or a machine that is slow, or cut off from the store, is replaced once, and is back when it is well
    SickWorker,
    /// A new worker that cannot be reached, or cannot reach the store, is never let in
    SickNewcomer,
    /// Nobody is left out for being busy, for what everyone shares, or for one bad link
    NobodySick,
    /// Two sides that cannot reach each other do not take turns
    SplitCluster,
    /// Workers that were given up for dead carry on, and show nothing
    ZombieEpoch,
    /// A worker that sleeps through a recovery raises no false alarm
    Sleeper,
    /// Frames of an earlier epoch do no harm to the next
    LateFrames,
    /// A worker that keeps crashing is left out
    CrashLoop,
    /// Losing the active coordinator costs no epoch
    LostCoordinator,
    /// Gateways say what is wrong, with the cluster or with their way to it
    HonestGateways,
    /// A dead store does not stop supersteps
    DeadStore,
    /// A node with a store of its own says so, and checkpoints go on without it
    PrivateStore,
    /// A recovery replays a long log only if the store does not come back
    StoreOutage,
    /// Full memory is reported, migration pauses, and a worker retires
    Operations,
    /// What a reader abandons is dropped, and its pins give way when memory is short
    GreedyReader,
    /// A changed or truncated update log halts the cluster
    ChangedLog,
    /// A missing import halts the cluster
    LostImport,
    /// A record that cannot be read halts the cluster until it is skipped
    SkippedRecord,
    /// A value that does not fit its column halts the cluster, with no loop of crashes
    Misfit,
    /// With the log trimmed, a dead store and a damaged checkpoint lose nothing
    OnlyCopy,
    /// A wiped control log is refused
    WipedControlLog,
    /// It is refused even if the store is slow to list
    SlowListing,
    /// A long recovery does not give up its checkpoint for a brief outage
    LongRecovery,
    /// No one wrong clock costs a punctual call, and a node with one is named
    WrongClock,
    /// While memory is full the window moves with real time, up to the present
    FullWindow,
    /// The log is trimmed on time, however often coordinators restart
    TrimClock,
    /// A storm on two or three replicas, whose number changes with each restart
    ReplicatedStorm,
    /// Faults in one replica delay no read, pin or update
    LostReplica,
    /// Like `calm`, with the learned score
    CalmSuspicion,
    /// Like `storm`, with the learned score
    StormSuspicion,
    /// No change of workers ends the epoch of the last replica in step
    LastReplica,
    /// A worker whose writes the store refuses is replaced, unless it refuses everyone's
    ReadOnlyStore,
    /// A storm in which even the smallest import is read twice, and placed before it is loaded
    ImportStorm,
}

impl Scenario {
    /// Runs one seed. If `is_traced`, it prints every fault and every line that a node logs.
    pub fn run(self, seed: u64, is_traced: bool) -> Report {
        let world = World::new(mix_all([seed, self as u64]), is_traced);
        Report::of(&world, self.play(&world))
    }

    /// Runs many seeds, on so many threads.
    pub fn campaign(self, seeds: Range<u64>, threads: usize) -> Campaign {
        Campaign::run(self, seeds, threads)
    }

    async fn play(self, world: &Arc<World>) -> Verdict {
        let cluster = Cluster::start(world, self.setup(&mut world.rng()));
        let load = &Load::new(&cluster);
        let outcome = match self {
            Self::Calm | Self::CalmSuspicion => calm::run(load, Vec::new()).await,
            Self::Hubs => calm::run(load, Stream::life_of_a_hub()).await,
            Self::Storm | Self::ReplicatedStorm | Self::StormSuspicion => storm::run(load).await,
            Self::LostReplica => replicas::lost_replica(load).await,
            Self::LastReplica => replicas::last_replica(load).await,
            Self::ImportStorm => storm::with_imports(load).await,
            Self::LostMachine => nodes::lost_machine(load).await,
            Self::UnreachableWorker => nodes::unreachable_worker(load).await,
            Self::StrandedLeader => nodes::stranded_leader(load).await,
            Self::SickWorker => sickness::sick_worker(load).await,
            Self::SickNewcomer => sickness::sick_newcomer(load).await,
            Self::NobodySick => sickness::nobody_sick(load).await,
            Self::SplitCluster => nodes::split_cluster(load).await,
            Self::ZombieEpoch => nodes::zombie_epoch(load).await,
            Self::Sleeper => nodes::sleeper(load).await,
            Self::LateFrames => nodes::late_frames(load).await,
            Self::CrashLoop => nodes::crash_loop(load).await,
            Self::LostCoordinator => nodes::lost_coordinator(load).await,
            Self::HonestGateways => health::honest_gateways(load).await,
            Self::DeadStore => storage::dead_store(load).await,
            Self::PrivateStore => storage::private_store(load).await,
            Self::StoreOutage => storage::store_outage(load).await,
            Self::Operations => nodes::operations(load).await,
            Self::GreedyReader => readers::greedy_reader(load).await,
            Self::ChangedLog => storage::changed_log(load).await,
            Self::LostImport => storage::lost_import(load).await,
            Self::SkippedRecord => storage::skipped_record(load).await,
            Self::Misfit => programs::misfit(load).await,
            Self::OnlyCopy => storage::only_copy(load).await,
            Self::WipedControlLog => storage::wiped_control_log(load).await,
            Self::SlowListing => storage::slow_listing(load).await,
            Self::LongRecovery => storage::long_recovery(load).await,
            Self::WrongClock => time::wrong_clock(load).await,
            Self::FullWindow => time::full_window(load).await,
            Self::TrimClock => time::trim_clock(load).await,
            Self::ReadOnlyStore => sickness::read_only_store(load).await,
        };
        count_work(&cluster);
        // A broken promise says more than the complaint or the stall that came with it.
        judge(&cluster).and(consistent(&cluster)).and(outcome)
    }

    /// Runs with faults last a minute or more, so they keep to smaller clusters and graphs.
    fn setup(self, rng: &mut Rng) -> Setup {
        let workers = match self {
            Self::Calm if rng.u8(..8) == 0 => rng.usize(9..=30),
            Self::Calm => rng.usize(1..=8),
            Self::Storm => pick(rng, [1, 2, 2, 3, 3, 3, 4, 4, 5, 7]),
            Self::ReplicatedStorm | Self::LostReplica | Self::LastReplica => rng.usize(1..=3),
            Self::WrongClock | Self::FullWindow => pick(rng, [1, 1, 2, 3, 12]),
            Self::SickWorker | Self::NobodySick => rng.usize(4..=7),
            _ => rng.usize(2..=6),
        };
        if self == Self::Hubs {
            let mut setup = Setup::draw(rng, workers, Shape::Hubs);
            (setup.settings.programs, setup.settings.window) = (vec![Poll::NAME.into()], None);
            return setup;
        }
        let shape = match rng.u8(..if matches!(self, Self::Calm | Self::CalmSuspicion) { 6 } else { 60 }) {
            0 => Shape::Hubs,
            1 | 2 => Shape::Busy,
            _ => Shape::Circles(pick(rng, [4, 24, 24, 100])),
        };
        let mut setup = Setup::draw(rng, workers, shape);
        let settings = &mut setup.settings;
        match self {
            Self::WrongClock | Self::FullWindow => settings.window = Some(pick(rng, [5, 30, 200])),
            Self::TrimClock => (settings.trim_after, settings.limits.deltas_max) = (Some(Duration::from_secs(60)), 1),
            Self::ReplicatedStorm | Self::LostReplica | Self::LastReplica => {
                (setup.replicas, setup.is_replicated) = (pick(rng, [2, 2, 3]), true)
            }
            Self::CalmSuspicion | Self::StormSuspicion => settings.programs[0] = "suspicion".into(),
            Self::ImportStorm => {
                settings.limits.previewed_rows_min = pick(rng, [1, 30, 50]);
                settings.limits.placed_rows_min = pick(rng, [0, 1, 50]);
                if rng.u8(..4) == 0 {
                    (setup.replicas, setup.is_replicated) = (2, true);
                }
            }
            // Of two machines, nothing could tell which is the slow one.
            Self::SickWorker => setup.machines = setup.machines.max(4),
            _ => {}
        }
        setup
    }
}

fn count_work(cluster: &Cluster) {
    let (observer, control, mut moves) = (&cluster.world.observer, cluster.control(), BTreeMap::new());
    observer.count("epochs", control.epoch_number());
    observer.count("supersteps", control.replicas.iter().map(|replica| replica.declarations).sum::<u64>());
    observer.count("records acknowledged", cluster.history.acknowledgements.lock().len() as u64);
    for read in cluster.history.reads.lock().iter() {
        observer.count("reads checked", 1_u64);
        if read.answer.layout.epoch.replica > 0 {
            observer.count("reads from a further replica", 1_u64);
        }
        if let Seen::Export(export) = &read.answer.value {
            observer.count("exports checked", 1_u64);
            let most = moves.entry(read.answer.layout.epoch.number).or_default();
            *most = export.summary.moves.max(*most);
        }
    }
    observer.count("moves", moves.values().sum::<u64>());
}
