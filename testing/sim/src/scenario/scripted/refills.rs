//! Losses that can be repaired because the lost shares are loaded from saved objects, and a full run can be undone.

use std::pin::pin;
use std::sync::atomic::Ordering;

use fastrand::Rng;
use futures::FutureExt;
use futures::future::select;
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::term::Amendment;

use super::repairs::{aim, await_repair, in_one_epoch, node_of, protected, setup_without_fallbacks, three_losses};
use super::turns::until;
use super::{A_WHILE, stays_in_epoch, warm_up};
use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require};
use crate::client::operator_host;
use crate::cluster::GATEWAYS;
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::setup::{Setup, add_converging, pick};
use crate::world::{Condition, Effect, Parties};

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

/// Programs of every kind, and a spare.
pub(crate) fn setup_with_a_spare(rng: &mut Rng) -> Setup {
    Setup { spares: 1, ..setup_for_full_runs(rng) }
}

/// A worker is frozen, and its replacement gets stuck at any point of the refill. The worker wakes, and must go on. Then
/// another is cut off or frozen, and is called back at any moment, whether or not its share is still of use.
pub(crate) async fn return_during_refill(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    in_one_epoch(load, async {
        for is_forced in [false, true] {
            let epoch = protected(cluster).await?;
            let any = rng.choice(Vec::from_iter(epoch.ranks())).expect("an epoch has members");
            let rank = pick(&mut rng, [epoch.leader(), any, any]);
            let victim = node_of(cluster, epoch.member(rank));
            let fault = match is_forced && rng.bool() {
                true => Fault::between(Parties::node(victim), !Parties::node(victim), Effect::Lose(100)),
                false => Fault::Freeze(vec![victim]),
            };
            aim(cluster, &mut rng).await;
            let replacing = async {
                let noticed = world.within(PATIENCE, await_repair(cluster)).await;
                aim(cluster, &mut rng).await;
                noticed
            };
            require!("noticed", fault.during(cluster, replacing).await.is_some(), "no repair began");

            let newest = || cluster.control().newest_epoch().cloned().expect("the cluster has started");
            let replacement = node_of(cluster, newest().member(rank));
            let call_back = async || {
                let back = Amendment::repair(&newest(), vec![rank], vec![epoch.member(rank).clone()], "called back");
                let record = ControlRecord::Amend(Box::new(back.expect("only one worker is lost")));
                drop(operator_host(cluster).control.append(record.encode()).await);
            };
            let stall = Fault::Stall(vec![replacement]);
            if !is_forced {
                let returning = async {
                    world.sleep(A_WHILE / 4).await;
                    if world.observer.times(REFILLED) == 0 || world.observer.times(CAME_BACK) > 0 {
                        progress(load, GATEWAYS[0]).await?;
                        require!("goes on", world.observer.times(CAME_BACK) > 0, "the worker has not kept its share");
                    }
                    Ok(())
                };
                stall.during(cluster, returning).await?;
            } else if rng.bool() {
                stall.during(cluster, world.sleep(A_WHILE / rng.u32(4..40)).then(|()| call_back())).await;
            } else {
                // It stops with its share, and no coordinator hears of that until the others have gone on.
                let coordinators = Parties::nodes(cluster.coordinators());
                let unheard = Condition { from: Parties::node(victim), to: coordinators, effect: Effect::Hold };
                let overtaking = async {
                    stall.during(cluster, world.sleep(A_WHILE / 40)).await;
                    progress(load, GATEWAYS[0]).await?;
                    call_back().await;
                    world.sleep(A_WHILE / 400).await;
                    Ok::<_, Violation>(())
                };
                Fault::Stall(vec![replacement]).during(cluster, world.sleep(A_WHILE / 40)).await;
                Fault::Network(vec![unheard]).during(cluster, overtaking).await?;
            }
            progress(load, GATEWAYS[0]).await?;
        }
        Ok(())
    })
    .await?;
    Fault::Crash(cluster.workers(), Disk::Lost).during(cluster, async {}).await;
    recovery(load).await
}

const CAME_BACK: &str = "workers that came back with their shares";
/// Once any worker has carried out a repair, it is too late to go back.
const REFILLED: &str = "repairs";
