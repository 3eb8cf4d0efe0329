//! The store, the logs and the workers' disks fill for over a minute, and are then given room. Small objects and records
//! go on fitting after large ones have been refused, so checkpoints and decisions are left half made.

use fastrand::Rng;

use super::{A_WHILE, stays_in_epoch, warm_up};
use crate::checks::{Verdict, Violation, progress, recoverable, recovery, require};
use crate::cluster::GATEWAYS;
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::setup::{Setup, pick};
use crate::stream::Shape;
use crate::world::{NO_SPACE, REFUSED_APPENDS, REFUSED_PUTS};

pub(crate) fn setup(rng: &mut Rng) -> Setup {
    let (replicas, coordinators, workers) = (pick(rng, [1, 1, 2]), pick(rng, [2, 3]), rng.usize(2..=4));
    Setup { replicas, coordinators, ..Setup::draw(rng, workers, Shape::Circles(24)) }
}

/// Results go on in the same epoch, and the log keeps all that no checkpoint has.
pub(crate) async fn full_store(load: &Load) -> Verdict {
    let world = &load.cluster.world;
    let epoch = begin(load).await?;
    *world.store.size.lock() = Some(world.store.bytes() + room(load));
    load.during(world.sleep(A_WHILE * 8)).await;
    stays_in_epoch(load, epoch).await?;
    world.observer.count("stores that filled", world.observer.times(REFUSED_PUTS) > 0);
    restart_some(load).await?;
    *world.store.size.lock() = None;
    end(load).await
}

/// Whatever is acknowledged or shown meanwhile is in the logs, which the promises' checks see to.
pub(crate) async fn full_logs(load: &Load) -> Verdict {
    let world = &load.cluster.world;
    begin(load).await?;
    let both = [&world.updates, &world.control];
    let logs = pick(&mut world.rng(), [&both[..], &both[..1], &both[1..]]);
    logs.iter().for_each(|log| *log.size.lock() = Some(log.bytes() + room(load)));
    load.during(world.sleep(A_WHILE * 8)).await;
    world.observer.count("logs that filled", world.observer.times(REFUSED_APPENDS) > 0);
    restart_some(load).await?;
    logs.iter().for_each(|log| *log.size.lock() = None);
    end(load).await
}

/// Their disks are only caches, so checkpoints and recoveries go on while they are full.
pub(crate) async fn full_workers(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let epoch = begin(load).await?;
    let one = any(&cluster.workers(), &mut world.rng());
    for node in cluster.workers().into_iter().filter(|&node| node == one || world.rng().bool()) {
        let disk = cluster.node(node).disk;
        *disk.size.lock() = Some(disk.bytes() + room(load));
    }
    load.during(world.sleep(A_WHILE * 8)).await;
    let cutoff = progress(load, GATEWAYS[0]).await?.stamp.cutoff;
    stays_in_epoch(load, epoch).await?;
    let saved = cluster.control().replicas().iter().map(|replica| replica.saved_cutoff()).min().flatten();
    require!("checkpointed", saved >= Some(cutoff), "{saved:?} is the newest checkpoint, and not {cutoff}");
    world.observer.count("workers' disks that filled", world.observer.times(REFUSED_PUTS) > 0);
    restart_some(load).await?;
    end(load).await
}

/// Returns the number of the newest epoch.
async fn begin(load: &Load) -> Result<u64, Violation> {
    warm_up(load).await?;
    recovery(load).await?;
    // An import waits for the store.
    load.stream.lock().has_imports = false;
    Ok(load.cluster.control().epoch_number())
}

fn room(load: &Load) -> u64 {
    pick(&mut load.cluster.world.rng(), [0, 60, 400, 3000])
}

/// Restarts nobody, one node or all of them.
async fn restart_some(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    let mut nodes = cluster.nodes_where(|_| true);
    rng.shuffle(&mut nodes);
    nodes.truncate(pick(&mut rng, [0, 1, 1, usize::MAX]));
    Fault::Crash(nodes, Disk::Intact).during(cluster, async {}).await;
    load.during(cluster.world.sleep(A_WHILE * 3)).await;
    recoverable(cluster)
}

async fn end(load: &Load) -> Verdict {
    let outcome = recovery(load).await;
    load.cluster.world.observer.take_warnings(NO_SPACE);
    outcome
}
