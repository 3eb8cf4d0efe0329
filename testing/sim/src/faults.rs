//! Everything that can be done to a cluster. Each fault lasts for as long as it is told to, and then heals itself.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, LocalBoxFuture, join, join_all, select};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::route::Route;

use crate::checks::HINDERED_COORDINATORS;
use crate::client;
use crate::cluster::{Cluster, MEMORY_LIMIT, Role, name};
use crate::setup::{Setup, pick};
use crate::world::{Bucket, CHECKPOINTS, Condition, Effect, Parties, Process};

pub(crate) const DAMAGED_CHECKPOINTS: &str = "fault: damaged checkpoints";
pub(crate) const PRIVATE_STORE: &str = "fault: private store";
/// How long a process that is being hampered runs at a time.
const MOMENT_MS: u64 = 2;
const RETURN_GAP_MAX: Duration = Duration::from_secs(8);
const RIVALS: u32 = 300;

#[derive(Clone, Debug)]
pub(crate) enum Fault {
    Crash(Vec<usize>, Disk),
    Freeze(Vec<usize>),
    /// Only the computing threads stop, as they seem to in a long superstep.
    Stall(Vec<usize>),
    /// They run for a moment after each stop of so many milliseconds, and so are never silent for long.
    Stutter(Vec<usize>, u64),
    /// Their computing threads get a small share of a crowded processor. Threads that mostly sleep do not notice.
    Starve(Vec<usize>),
    Network(Vec<Condition>),
    /// These nodes can read these logs, but not append to them.
    Mute(Parties, Parties),
    /// Faults that begin together, and heal some seconds apart.
    OneByOne(Vec<Fault>),
    DeadStore,
    /// The store comes and goes, for anything from a moment to longer than a recovery waits for it.
    BlinkingStore,
    /// These nodes use another store, and are not told. It is empty, or else a copy of the real one as it is now.
    PrivateStore {
        nodes: Vec<usize>,
        is_copy: bool,
    },
    FullDisk(usize),
    DamagedCheckpoints,
    FullMemory(usize),
    /// A node's clock is so many seconds ahead, even if it restarts.
    WrongClock(usize, i64),
    Retirement(usize),
    MigrationCap(u64),
    /// It never heals: the worker stays.
    NewWorker,
    /// A restart on so many workers. It never heals either.
    Resize(usize),
}

/// What a crashed node finds when it comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disk {
    Intact,
    Lost,
    Stale,
    Corrupt,
}

impl Fault {
    pub(crate) fn draw(cluster: &Cluster, rng: &mut Rng) -> Self {
        let (victims, worker) = (victims(cluster, rng), any(&cluster.workers(), rng));
        let (side, cut) = (Parties::nodes(victims.iter().copied()), pick(rng, [Effect::Hold, Effect::Lose(100)]));
        let service =
            pick(rng, [Parties::UPDATES, Parties::CONTROL, Parties::UPDATES | Parties::CONTROL, Parties::STORE]);
        let others = pick(
            rng,
            [!side, !side, service, Parties::nodes(cluster.workers()), Parties::nodes(cluster.coordinators())],
        );
        let (slow, lossy) = (Effect::Delay(1 << rng.u32(2..12)), Effect::Lose(pick(rng, [2, 20, 60])));
        match rng.u8(..34) {
            0..7 => Self::Crash(victims, pick(rng, [Disk::Intact, Disk::Lost, Disk::Stale, Disk::Corrupt])),
            7..10 => Self::Freeze(victims),
            10 => Self::Stall(victims),
            11..13 => Self::between(side, others, cut),
            13 => Self::Network(vec![Condition { from: side, to: others, effect: cut }]),
            14 => Self::Network(vec![Condition { from: others, to: side, effect: cut }]),
            15 | 16 => Self::between(side, others, pick(rng, [slow, lossy])),
            17 | 18 => Self::between(!service, service, pick(rng, [slow, lossy, cut])),
            19 => pick(rng, [|_| Self::DeadStore, |_| Self::BlinkingStore, Self::FullDisk])(worker),
            20 | 21 => Self::DamagedCheckpoints,
            22 => Self::Retirement(worker),
            23 if rng.bool() => Self::FullMemory(worker),
            23 => Self::MigrationCap(pick(rng, [0, 1000])),
            24 => Self::NewWorker,
            25 | 26 => Self::PrivateStore { nodes: victims.into_iter().take(1).collect(), is_copy: rng.bool() },
            27 => Self::Stutter(victims, pick(rng, [200, 1500])),
            28 => Self::Starve(victims),
            29 => Self::between(side, !side, Effect::Delay(200)),
            30 => Self::between(Parties::node(worker), Parties::STORE, cut),
            31 => {
                let machine = cluster.node(worker).machine;
                let crash = |node| Self::Crash(vec![node], Disk::Intact);
                let harm = pick(rng, [crash, |node| Self::Freeze(vec![node])]);
                Self::OneByOne(cluster.nodes_where(|node| node.machine == machine).into_iter().map(harm).collect())
            }
            32 => {
                let readers = cluster.workers().into_iter().filter(|&node| node == worker || rng.u8(..3) == 0);
                Self::between(Parties::nodes(readers), Parties::STORE, pick(rng, [cut, lossy]))
            }
            _ => Self::Resize(rng.usize(1..=6)),
        }
    }

    /// An effect on the traffic both ways.
    pub(crate) fn between(one: Parties, other: Parties, effect: Effect) -> Self {
        Self::Network([(one, other), (other, one)].map(|(from, to)| Condition { from, to, effect }).into())
    }

    /// Holds the fault in force while `meanwhile` runs.
    pub(crate) fn during<T>(
        self,
        cluster: &Arc<Cluster>,
        meanwhile: impl Future<Output = T>,
    ) -> impl Future<Output = T> {
        // Unboxed, it would be held several times over, and a few nested faults would overflow the stack.
        self.last_through(cluster, Box::pin(meanwhile))
    }

    async fn last_through<T>(self, cluster: &Arc<Cluster>, meanwhile: impl Future<Output = T>) -> T {
        tracing::info!("FAULT  {self:?}");
        cluster.world.observer.count(self.kind(), 1_u64);
        cluster
            .world
            .observer
            .count(HINDERED_COORDINATORS, self.hindered().meets(Parties::nodes(cluster.coordinators())));
        let processes =
            |nodes: &[usize]| nodes.iter().filter_map(|&node| cluster.node(node).process).collect::<Vec<_>>();
        let output = match self.clone() {
            Self::Crash(nodes, disk) => {
                nodes.iter().for_each(|&node| crash(cluster, node, disk));
                let output = meanwhile.await;
                nodes.iter().for_each(|&node| cluster.boot(node));
                output
            }
            Self::Freeze(nodes) | Self::Stall(nodes) => {
                let is_total = matches!(self, Self::Freeze(_));
                let _frozen: Vec<_> = processes(&nodes).iter().map(|process| process.freeze(is_total)).collect();
                meanwhile.await
            }
            Self::Stutter(nodes, stop) => hamper(cluster, &processes(&nodes), true, stop, meanwhile).await,
            Self::Starve(nodes) => {
                let processes = processes(&nodes);
                processes.iter().for_each(|process| process.add_rivals(RIVALS));
                let output = hamper(cluster, &processes, false, MOMENT_MS * u64::from(RIVALS), meanwhile).await;
                processes.iter().for_each(|process| process.remove_rivals(RIVALS));
                output
            }
            Self::Network(conditions) => {
                let link_faults = &cluster.world.link_faults;
                let numbers: Vec<usize> =
                    conditions.into_iter().map(|condition| link_faults.impose(condition)).collect();
                let output = meanwhile.await;
                numbers.into_iter().for_each(|number| link_faults.lift(number));
                output
            }
            Self::Mute(nodes, logs) => {
                *cluster.world.mute.lock() = Some((nodes, logs));
                let output = meanwhile.await;
                *cluster.world.mute.lock() = None;
                output
            }
            Self::OneByOne(faults) => {
                let (end, ended) = oneshot::channel::<()>();
                let (ended, mut delay) = (ended.shared(), Duration::ZERO);
                let lingering = faults.into_iter().map(|fault| {
                    let ended = ended.clone().then(move |_| cluster.world.sleep(delay));
                    delay += RETURN_GAP_MAX.mul_f64(cluster.world.rng().f64());
                    fault.until(cluster, ended.boxed())
                });
                let ending = meanwhile.inspect(|_| drop(end));
                join(join_all(lingering), ending).await.1
            }
            Self::DeadStore => outage(&cluster.world.store, meanwhile).await,
            Self::BlinkingStore => match select(pin!(meanwhile), pin!(blink(cluster))).await {
                Either::Left((output, _)) => output,
                Either::Right((never, _)) => match never {},
            },
            // With several at once, most of the nodes that are asked could be wrong.
            Self::PrivateStore { .. } if cluster.world.has_private_store() => meanwhile.await,
            Self::PrivateStore { nodes, is_copy } => {
                let bucket = if is_copy { cluster.world.store.copy() } else { Bucket::default() };
                cluster.world.set_private_store(Some((Parties::nodes(nodes), Arc::new(bucket))));
                let output = meanwhile.await;
                cluster.world.set_private_store(None);
                output
            }
            Self::FullDisk(node) => outage(&cluster.node(node).disk, meanwhile).await,
            Self::DamagedCheckpoints => {
                damage_checkpoints(cluster);
                meanwhile.await
            }
            Self::FullMemory(node) => {
                let process = cluster.node(node).process;
                process.iter().for_each(|process| process.set_resident_bytes(MEMORY_LIMIT));
                let output = meanwhile.await;
                process.iter().for_each(|process| process.set_resident_bytes(0));
                output
            }
            Self::WrongClock(node, seconds) => {
                cluster.world.set_clock_error(node, seconds);
                let output = meanwhile.await;
                cluster.world.set_clock_error(node, 0);
                output
            }
            Self::Retirement(node) => {
                client::change_orders(cluster, |orders| _ = orders.retired.insert(name(node))).await;
                let output = meanwhile.await;
                client::change_orders(cluster, |orders| _ = orders.retired.remove(&name(node))).await;
                output
            }
            Self::MigrationCap(rate) => {
                client::change_orders(cluster, |orders| orders.migration_bytes_per_s = Some(rate)).await;
                let output = meanwhile.await;
                client::change_orders(cluster, |orders| orders.migration_bytes_per_s = None).await;
                output
            }
            Self::NewWorker => {
                cluster.boot(cluster.add(Role::Worker));
                meanwhile.await
            }
            Self::Resize(workers) => {
                resize(cluster, workers);
                meanwhile.await
            }
        };
        tracing::info!("HEALED {self:?}");
        output
    }

    /// [`Fault::during`], with a type that does not depend on itself.
    fn until<'a>(self, cluster: &'a Arc<Cluster>, end: BoxFuture<'a, ()>) -> LocalBoxFuture<'a, ()> {
        self.during(cluster, end).boxed_local()
    }

    /// Whom it freezes, slows or cuts off.
    fn hindered(&self) -> Parties {
        match self {
            Self::Freeze(nodes) | Self::Stall(nodes) | Self::Stutter(nodes, _) | Self::Starve(nodes) => {
                Parties::nodes(nodes.clone())
            }
            Self::Network(conditions) => conditions.iter().fold(Parties::NONE, |all, it| all | it.from | it.to),
            _ => Parties::NONE,
        }
    }

    fn kind(&self) -> &'static str {
        match self {
            Self::Crash(_, Disk::Intact) => "fault: crash",
            Self::Crash(_, Disk::Lost) => "fault: crash, disk lost",
            Self::Crash(_, Disk::Stale) => "fault: crash, disk stale",
            Self::Crash(_, Disk::Corrupt) => "fault: crash, disk corrupt",
            Self::Freeze(_) => "fault: freeze",
            Self::Stall(_) => "fault: computing stalled",
            Self::Stutter(..) => "fault: stopped most of the time",
            Self::Starve(_) => "fault: starved of processor time",
            Self::Network(conditions) => match conditions[0].effect {
                Effect::Hold | Effect::Lose(100) if conditions.len() == 1 => "fault: partition, one way",
                Effect::Hold | Effect::Lose(100) => "fault: partition",
                Effect::Lose(_) => "fault: broken connections",
                Effect::Delay(_) => "fault: delays",
            },
            Self::Mute(..) => "fault: appends refused",
            Self::OneByOne(_) => "fault: workers that return one by one",
            Self::DeadStore => "fault: dead store",
            Self::BlinkingStore => "fault: blinking store",
            Self::PrivateStore { .. } => PRIVATE_STORE,
            Self::FullDisk(_) => "fault: full disk",
            Self::DamagedCheckpoints => DAMAGED_CHECKPOINTS,
            Self::FullMemory(_) => "fault: full memory",
            Self::WrongClock(..) => "fault: wrong clock",
            Self::Retirement(_) => "fault: worker retired",
            Self::MigrationCap(_) => "fault: migration paused or capped",
            Self::NewWorker => "fault: worker added",
            Self::Resize(_) => "fault: restart on other workers",
        }
    }
}

/// One node, favouring those with a special job; or a machine, or everything.
fn victims(cluster: &Cluster, rng: &mut Rng) -> Vec<usize> {
    let (all, control) = (cluster.nodes_where(|_| true), cluster.control());
    let leader = control.newest_epoch().map(|epoch| &epoch.members[Epoch::LEADER].name);
    let machine = cluster.node(any(&all, rng)).machine;
    match rng.u8(..12) {
        0..3 => vec![any(&cluster.workers(), rng)],
        3..5 => all.into_iter().filter(|&node| leader.is_none_or(|leader| *leader == name(node))).take(1).collect(),
        5 => vec![cluster.active_coordinator()],
        6 | 7 => vec![any(&all, rng)],
        8 | 9 => cluster.nodes_where(|node| node.machine == machine),
        10 => all.into_iter().filter(|_| rng.bool()).collect(),
        _ => all,
    }
}

pub(crate) fn any(nodes: &[usize], rng: &mut Rng) -> usize {
    nodes[rng.usize(..nodes.len())]
}

fn crash(cluster: &Cluster, node: usize, fate: Disk) {
    cluster.crash(node);
    let (disk, mut rng) = (cluster.node(node).disk, cluster.world.rng());
    match fate {
        Disk::Intact => {}
        Disk::Lost => disk.objects.lock().clear(),
        Disk::Stale => disk.roll_back(&mut rng),
        Disk::Corrupt => (0..rng.usize(1..10)).for_each(|_| damage_one(&disk, &mut rng)),
    }
}

/// Once the log is trimmed, checkpoints are the only copy. All that is promised then is to outlive one bad object.
fn damage_checkpoints(cluster: &Cluster) {
    let (world, mut rng) = (&cluster.world, cluster.world.rng());
    let is_first = world.observer.times(DAMAGED_CHECKPOINTS) == 1;
    let count = if cluster.setup.lock().settings.trim_after.is_some() { is_first.into() } else { rng.usize(1..20) };
    (0..count).for_each(|_| damage_one(&world.store, &mut rng));
    // Otherwise the workers' own copies would nearly always hide the damage.
    cluster.workers().into_iter().for_each(|node| cluster.node(node).disk.objects.lock().clear());
}

/// Removes a checkpoint object, flips one of its bits, cuts it short, or puts another in its place.
fn damage_one(bucket: &Bucket, rng: &mut Rng) {
    let mut objects = bucket.objects.lock();
    let keys: Vec<String> = objects.keys().filter(|key| key.starts_with(CHECKPOINTS)).cloned().collect();
    let (Some(key), Some(other)) = (rng.choice(&keys), rng.choice(&keys)) else { return };
    let mut bytes = objects[key].to_vec();
    let place = rng.usize(..=bytes.len());
    match rng.u8(..4) {
        0 => return drop(objects.remove(key)),
        1 => bytes.get_mut(place).into_iter().for_each(|byte| *byte ^= 1 << rng.u8(..8)),
        2 => bytes.truncate(place),
        _ => bytes = objects[other].to_vec(),
    }
    objects.insert(key.clone(), Bytes::from(bytes));
}

/// Stops the processes again and again, with only a moment in between.
async fn hamper<T>(
    cluster: &Cluster,
    processes: &[Arc<Process>],
    is_total: bool,
    stop_ms: u64,
    meanwhile: impl Future<Output = T>,
) -> T {
    let hampering = async {
        loop {
            let frozen: Vec<_> = processes.iter().map(|process| process.freeze(is_total)).collect();
            cluster.world.sleep(Duration::from_millis(stop_ms)).await;
            drop(frozen);
            cluster.world.sleep(Duration::from_millis(MOMENT_MS)).await;
        }
    };
    select(pin!(meanwhile), pin!(hampering)).await.factor_first().0
}

async fn outage<T>(bucket: &Bucket, meanwhile: impl Future<Output = T>) -> T {
    let _outage = bucket.begin_outage();
    meanwhile.await
}

async fn blink(cluster: &Cluster) -> Infallible {
    let spell = || cluster.world.sleep_between(Duration::from_millis(50), Duration::from_secs(15));
    loop {
        outage(&cluster.world.store, spell()).await;
        spell().await;
    }
}

/// Stops everything, and starts again with another number of workers and other settings.
fn resize(cluster: &Arc<Cluster>, count: usize) {
    let (mut rng, Setup { replicas: before, is_replicated, .. }) = (cluster.world.rng(), cluster.setup.lock().clone());
    let (replicas, count) = if is_replicated { (rng.usize(1..=3), count.div_ceil(2)) } else { (1, count) };
    cluster.setup.lock().replicas = replicas;
    cluster.nodes_where(|_| true).into_iter().for_each(|node| cluster.crash(node));
    for replica in 0..before {
        let mut workers = cluster.workers_of(replica);
        rng.shuffle(&mut workers);
        workers.iter().skip(if replica < replicas { count } else { 0 }).for_each(|&node| cluster.remove(node));
    }
    (cluster.workers().len()..count * replicas).for_each(|_| _ = cluster.add(Role::Worker));
    let mut setup = cluster.setup.lock();
    (setup.workers, setup.settings.route) = (count, pick(&mut rng, [Route::Direct, Route::Grid, Route::Relays]));
    rng.shuffle(&mut setup.settings.programs);
    drop(setup);
    cluster.nodes_where(|_| true).into_iter().for_each(|node| cluster.boot(node));
}
