//! A host that takes the processor from a whole cluster, and gives it back unevenly.

use std::sync::atomic::Ordering;
use std::time::Duration;

use fastrand::Rng;

use super::repairs::{await_repair, protected};
use super::warm_up;
use crate::checks::{Verdict, recovery, require};
use crate::cluster::FAILURE_TIMEOUT;
use crate::faults::{Disk, Fault, any};
use crate::load::Load;

/// How long coordinators take to forget that they were held up.
const CALM: Duration = Duration::from_secs(60);

/// Nobody is given up or deposed for a stall that the coordinators have a share in. A death is still noticed at once,
/// and so is a freeze when the stalls are over.
pub(crate) async fn starved_cluster(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.asks_for_full_runs.store(false, Ordering::Relaxed);
    warm_up(load).await?;
    protected(cluster).await?;
    let order = || {
        let control = cluster.control();
        (control.term(), control.newest_epoch().map(|epoch| (epoch.number, epoch.term.last_repair)))
    };
    let before = order();
    for _ in 0..3 {
        load.during(stall(load, &mut rng)).await;
        let after = order();
        require!("spared", after == before, "the term, epoch and last repair went from {before:?} to {after:?}");
    }

    let victim = vec![any(&cluster.workers(), &mut rng)];
    let is_freeze = rng.bool();
    world.observer.count(if is_freeze { "freezes after starvation" } else { "deaths amid starvation" }, 1_u64);
    if is_freeze {
        world.sleep(CALM).await;
    }
    load.during(protected(cluster)).await?;
    let fault = if is_freeze { Fault::Freeze(victim) } else { Fault::Crash(victim, Disk::Lost) };
    let noticed = fault.during(cluster, world.within(FAILURE_TIMEOUT / 2, await_repair(cluster))).await;
    require!("noticed", noticed.is_some(), "no repair began within half of the failure timeout");
    recovery(load).await
}

/// All stop together. One or two workers then stop for longer, at once or a little later.
async fn stall(load: &Load, rng: &mut Rng) {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let mut unlucky = cluster.workers();
    rng.shuffle(&mut unlucky);
    unlucky.truncate(rng.usize(1..=2));
    let shared = Duration::from_millis(if rng.bool() { rng.u64(200..500) } else { rng.u64(500..4000) });
    let all = [cluster.coordinators(), cluster.workers()].concat();
    Fault::Freeze(all).during(cluster, world.sleep(shared)).await;
    if rng.bool() {
        world.sleep(Duration::from_millis(rng.u64(..2000))).await;
    }
    Fault::Freeze(unlucky).during(cluster, world.sleep((shared * 5 / 2).min(FAILURE_TIMEOUT * 5 / 8))).await;
    world.sleep(FAILURE_TIMEOUT).await;
}
