//! Scenarios about the store's anchors: what they cost, what they find, and what holds where they know nothing.

use bytes::Bytes;
use tidewater_protocol::anchor::replacement_key;

use super::late_losses::{halts_with_advice, unread_write};
use super::logs::{refuses_everything, refuses_writes, restart_all, take_complaints};
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, progress, recovery, require, surplus_anchors};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS, Role};
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::stream::Write;
use crate::world::ANCHORS;

pub(super) fn all_workers(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes_where(|it| matches!(it.role, Role::Worker | Role::Spare))
}

pub(super) fn crash_all(cluster: &Cluster) {
    cluster.nodes_where(|_| true).into_iter().for_each(|node| cluster.crash(node));
}

/// Supersteps are shown in an outage of the store. The control log loses them, and every node its disk, so nothing can
/// refuse that log. The cluster must go on above them all the same.
pub(crate) async fn forgotten_supersteps(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let showing = async {
        progress(load, GATEWAYS[0]).await?;
        let control_end = world.control.end();
        for _ in 0..20 {
            progress(load, GATEWAYS[0]).await?;
        }
        let last = progress(load, GATEWAYS[0]).await?.stamp;
        crash_all(cluster);
        world.sleep(A_WHILE).await;
        Ok((control_end, last))
    };
    let (control_end, last) = Fault::DeadStore.during(cluster, showing).await?;
    // The judges would look for these answers' supersteps in the control log.
    cluster.history.reads.lock().clear();
    restart_all(cluster, Disk::Lost, || world.control.tamper(|log| log.truncate(control_end as usize))).await;
    let reading = async {
        loop {
            if let Ok(answer) = client::read_without_floor(cluster, GATEWAYS[0], Question::Summary, A_WHILE).await {
                return answer.stamp;
            }
        }
    };
    let first = world.within(PATIENCE, reading).await;
    let is_later = first.is_some_and(|first| first.superstep > last.superstep && first.cutoff >= last.cutoff);
    require!("forwards", is_later, "{last:?} was followed by {first:?}");
    recovery(load).await
}

pub(super) fn boot_all(load: &Load) {
    load.cluster.nodes_where(|_| true).into_iter().for_each(|node| load.cluster.boot(node));
}

/// A rebuild leaves its word only in the store, and the old cluster starts while that is out or not mounted.
pub(crate) async fn unseen_rebuild(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let id = cluster.control().cluster().expect("it has started");
    let unmounted = Fault::PrivateStore { nodes: cluster.nodes_where(|_| true), is_copy: false };
    let sealing = || world.store.objects.lock().insert(replacement_key(id), Bytes::new());
    let starting = async {
        restart_all(cluster, Disk::Intact, sealing).await;
        refuses_writes(load, &GATEWAYS).await
    };
    let fault = if world.rng().bool() { Fault::DeadStore } else { unmounted };
    fault.during(cluster, starting).await?;
    refuses_writes(load, &GATEWAYS).await?;
    require!("refuses", world.observer.take_warnings("has replaced these logs") > 0, "nobody said why");
    Ok(())
}

/// A cluster goes from two coordinators to three, or moves to others altogether, and goes on. A write that it loses at
/// the next such change is missed all the same, even by coordinators that never saw it.
pub(crate) async fn changed_coordinators(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    let replace_all = || {
        let old = cluster.coordinators();
        old.iter().for_each(|&node| cluster.remove(node));
        old.iter().for_each(|_| _ = cluster.add(Role::Coordinator));
    };
    crash_all(cluster);
    if world.rng().bool() {
        replace_all();
    } else {
        cluster.add(Role::Coordinator);
    }
    boot_all(load);
    recovery(load).await?;

    let position = unread_write(load).await?;
    // The store is a second behind.
    world.sleep(A_WHILE).await;
    crash_all(cluster);
    replace_all();
    let starting = async {
        restart_all(cluster, Disk::Intact, || world.updates.tamper(|log| log.truncate(position as usize - 1))).await;
        refuses_everything(load).await
    };
    Fault::DeadStore.during(cluster, starting).await?;
    refuses_writes(load, &GATEWAYS).await?;
    halts_with_advice(cluster, position).await?;
    require!("halts", take_complaints(cluster) > 0, "nobody said why");
    Ok(())
}

/// The update log loses a write under coordinators that never stop, and nothing is written afterwards.
pub(crate) async fn loss_without_start(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let position = unread_write(load).await?;
    GATEWAYS.into_iter().for_each(|node| cluster.crash(node));
    // The store is a second behind.
    world.sleep(A_WHILE).await;
    world.updates.tamper(|log| log.truncate(position as usize - 1));
    boot_all(load);
    halts_with_advice(cluster, position).await?;
    require!("halts", take_complaints(cluster) > 0, "nobody said why");
    Ok(())
}

/// However many writes come, the store gets about one anchor a second, and keeps only the last.
pub(crate) async fn few_anchors(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let began = world.now();
    let writing = async {
        while world.now() < began + A_WHILE {
            client::write(cluster, &GATEWAYS, &Write::flag("waiting", 1)).await;
        }
        let is_anchor = |(at, key, _): &&(_, String, _)| *at >= began && key.starts_with(ANCHORS);
        let puts = world.store.past().iter().filter(is_anchor).count() as u64;
        require!("few puts", (1..=A_WHILE.as_secs() + 1).contains(&puts), "{puts} anchors were put");
        world.sleep(A_WHILE).await;
        let surplus = surplus_anchors(cluster);
        require!("collected", surplus.is_none(), "{surplus:?} are left");
        Ok(())
    };
    Fault::Crash(all_workers(cluster), Disk::Intact).during(cluster, writing).await?;
    recovery(load).await
}
