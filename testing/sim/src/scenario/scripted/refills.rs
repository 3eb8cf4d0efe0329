//! Losses that can be repaired because the lost shares are loaded from saved objects, and a full run can be undone.

use std::pin::pin;
use std::sync::atomic::Ordering;

use fastrand::Rng;
use futures::future::select;

use super::repairs::{aim, in_one_epoch, node_of, protected, setup_without_fallbacks, three_losses};
use super::turns::until;
use super::{A_WHILE, stays_in_epoch, warm_up};
use crate::checks::{Verdict, progress, recovery};
use crate::cluster::GATEWAYS;
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::setup::{Setup, add_converging, pick};

/// Programs of every kind, and imports that may be full runs.
pub(crate) fn setup_for_full_runs(rng: &mut Rng) -> Setup {
    let mut setup = setup_without_fallbacks(rng);
    if rng.u8(..3) == 0 {
        add_converging(rng, &mut setup.settings.programs);
    }
    let least = &mut setup.settings.limits.full_run_updates_min;
    *least = pick(rng, [10, *least]);
    setup
}

/// Workers and machines are lost while one full run follows another.
pub(crate) async fn losses_during_full_runs(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    let recomputing = async {
        loop {
            drop(cluster.reader(GATEWAYS[0]).await.recompute(0).await);
            cluster.world.sleep(A_WHILE / rng.u32(40..400)).await;
        }
    };
    let losing = three_losses(load, cluster.world.rng());
    in_one_epoch(load, async { select(pin!(losing), pin!(recomputing)).await.factor_first().0 }).await?;
    recovery(load).await
}

/// Enough workers to lose three, with a spare for some of them.
pub(crate) fn setup_for_an_outage(rng: &mut Rng) -> Setup {
    Setup { workers: rng.usize(6..=7), spares: rng.usize(..=2), ..setup_without_fallbacks(rng) }
}

/// While the store is down, three workers are lost in turn with their disks. No base can be saved between the losses, so
/// the later ones are refilled from objects that are older than the earlier repairs.
pub(crate) async fn losses_in_an_outage(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    load.asks_for_full_runs.store(false, Ordering::Relaxed);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let (number, mut lost) = (protected(cluster).await?.number, Vec::new());
    let losing = async {
        for completed in 1..=3 {
            cluster.world.sleep(A_WHILE).await;
            aim(cluster, &mut rng).await;
            let epoch = cluster.control().newest_epoch().cloned().expect("the cluster has started");
            // A new leader would need the last one's ids, which only the store has.
            let victim = node_of(cluster, &epoch.members[rng.usize(1..epoch.members.len())]);
            cluster.crash(victim);
            lost.push(victim);
            until(cluster, "repaired", "the loss was repaired", |it| it.repairs().completed >= completed).await?;
            progress(load, GATEWAYS[0]).await?;
        }
        Ok(())
    };
    Fault::DeadStore.during(cluster, load.during(Box::pin(losing))).await?;
    stays_in_epoch(load, number).await?;
    lost.into_iter().for_each(|node| cluster.boot(node));
    recovery(load).await?;
    Fault::Crash(cluster.workers(), Disk::Lost).during(cluster, async {}).await;
    recovery(load).await
}
