//! Scenarios about the witnesses of the logs' last moment: the store, and those that stand in for it while it is out.

use futures::TryFutureExt;
use tidewater_engine::Epoch;

use super::logs::{put_back, refuses_everything, refuses_writes, restart_all, roll_back};
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, progress, recovery, require, surplus_receipts};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS, Role, name};
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;

/// Who is left to know of a write. The workers answer when it is taken, but compute nothing.
#[derive(Clone, Copy, PartialEq)]
enum Witness {
    /// The workers lose their disks, and the update log goes back alone.
    ControlLog,
    /// Both logs go back.
    Workers,
    /// The workers lose their disks and both logs go back, but the store has returned meanwhile.
    Store,
}

pub(super) fn all_workers(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes_where(|it| matches!(it.role, Role::Worker | Role::Spare))
}

pub(super) fn crash_all(cluster: &Cluster) {
    cluster.nodes_where(|_| true).into_iter().for_each(|node| cluster.crash(node));
}

/// A write is acknowledged in an outage of the store, or as the first after one, and is lost while all is down.
pub(crate) async fn lost_write_without_store(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let witness = pick(&mut rng, [Witness::ControlLog, Witness::Workers, Witness::Store]);
    let writing = async {
        let mut outage = Some(world.store.begin_outage());
        if rng.bool() {
            client::write(cluster, &GATEWAYS[..1], &Write::flag("earlier", 1)).await;
            outage.take_if(|_| witness != Witness::Store && rng.bool());
        }
        let control_end = world.control.end();
        let position = client::write(cluster, &GATEWAYS[..1], &Write::flag("lost", 2)).await;
        if witness != Witness::Workers {
            for node in all_workers(cluster) {
                cluster.crash(node);
                cluster.node(node).disk.objects.lock().clear();
            }
        }
        if witness == Witness::Store {
            // By now the gateway has given up whatever it tries only once.
            world.sleep(A_WHILE).await;
            outage = None;
            world.sleep(A_WHILE).await;
        }
        crash_all(cluster);
        world.sleep(A_WHILE).await;
        drop(outage);
        [position - 1, if witness == Witness::ControlLog { u64::MAX } else { control_end }]
    };
    let ends = Fault::Stall(all_workers(cluster)).during(cluster, writing).await;
    let (logs, epoch) = ([&world.updates, &world.control], cluster.control().epoch_number());
    let mut originals = restart_all(cluster, Disk::Intact, || roll_back(logs, ends)).await;
    refuses_writes(load, &GATEWAYS).await?;
    // A coordinator that learns of the write from the store notes it again, and the control log goes on from there.
    let has_gone_on = witness != Witness::Workers || cluster.control().epoch_number() > epoch;
    let reached = match witness {
        Witness::ControlLog => "writes known to the control log",
        Witness::Workers if !has_gone_on => "writes known to workers",
        Witness::Workers | Witness::Store => "receipts stored late",
    };
    world.observer.count(reached, true);
    let put_back = || {
        if has_gone_on {
            originals[1] = world.control.records();
        }
        put_back(logs, originals)
    };
    restart_all(cluster, Disk::Intact, put_back).await;
    world.observer.take_warnings("it was wiped or rolled back");
    recovery(load).await
}

/// While the store and every worker are away, no write is taken, and retries do not fill the log. Either one's return is enough.
pub(crate) async fn no_witness(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let refusing = async {
        refuses_writes(load, &GATEWAYS[..1]).await?;
        let end = world.updates.end();
        refuses_writes(load, &GATEWAYS[..1]).await?;
        require!("refuses", world.updates.end() == end, "a refused write was logged");
        Ok(())
    };
    let takes_a_write = async {
        let position = world.within(PATIENCE, client::write(cluster, &GATEWAYS[..1], &Write::flag("next", 1))).await;
        require!("progress", position.is_some(), "writes are still refused");
        Ok(())
    };
    let (away, dead) = (Fault::Crash(all_workers(cluster), Disk::Intact), Fault::DeadStore);
    let (longer, shorter) = if world.rng().bool() { (away, dead) } else { (dead, away) };
    longer.during(cluster, shorter.during(cluster, refusing).and_then(|()| takes_a_write)).await?;
    recovery(load).await
}

/// Every node stops as soon as a superstep has been shown in an outage of the store. The control log loses it, and the
/// leader its disk.
pub(crate) async fn short_rollback_without_store(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let leader = cluster.control().replica(0).members()[Epoch::LEADER].name.clone();
    let leader = all_workers(cluster).into_iter().find(|&node| name(node) == leader).expect("it is a node");
    let showing = async {
        progress(load, GATEWAYS[0]).await?;
        let control_end = world.control.end();
        progress(load, GATEWAYS[0]).await?;
        crash_all(cluster);
        world.sleep(A_WHILE).await;
        Ok([u64::MAX, control_end])
    };
    let (logs, ends) = ([&world.updates, &world.control], Fault::DeadStore.during(cluster, showing).await?);
    cluster.node(leader).disk.objects.lock().clear();
    let originals = restart_all(cluster, Disk::Intact, || roll_back(logs, ends)).await;
    refuses_everything(load).await?;
    require!("refuses", world.observer.take_warnings("it was wiped or rolled back") > 0, "nobody said why");
    restart_all(cluster, Disk::Intact, || put_back(logs, originals)).await;
    recovery(load).await
}

/// Supersteps are shown in an outage of the store. The control log loses them, and every worker its disk, so nothing can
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
    all_workers(cluster).into_iter().for_each(|node| cluster.node(node).disk.objects.lock().clear());
    // The judges would look for these answers' supersteps in the control log.
    cluster.history.reads.lock().clear();
    restart_all(cluster, Disk::Intact, || world.control.tamper(|log| log.truncate(control_end as usize))).await;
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

/// Only the store knows of a write that the update log has lost, and the cluster starts again without the store. It goes
/// on, as it must, but halts once the store is back.
pub(crate) async fn late_receipt(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    all_workers(cluster).into_iter().for_each(|node| cluster.crash(node));
    world.sleep(A_WHILE).await;
    let position = client::write(cluster, &GATEWAYS, &Write::flag("lost", 1)).await;
    crash_all(cluster);
    // The judges would find the loss too, and it is the cluster that has to.
    cluster.history.acknowledgements.lock().retain(|it| it.position != position);
    let starting = async {
        restart_all(cluster, Disk::Intact, || world.updates.tamper(|log| log.truncate(position as usize - 1))).await;
        progress(load, GATEWAYS[0]).await
    };
    Fault::DeadStore.during(cluster, starting).await?;
    load.during(world.sleep(A_WHILE * 2)).await;
    require!("halts", cluster.control().halt_in_force().is_some(), "the control log does not say so");
    require!("halts", world.observer.take_warnings("the update log is not what it was") > 0, "nobody said why");
    Ok(())
}

/// What comes between the loss of a write and the coordinators' finding its receipt.
#[derive(Clone, Copy)]
pub(crate) enum Distraction {
    /// The cluster starts without the store, and so has many later writes noted.
    Notes,
    /// The cluster starts without the store, and once more when that is back.
    Restart,
    /// The coordinators never stopped, and so have no start at which to look.
    NoStart,
}

/// As [`late_receipt`], with more in the way.
pub(crate) async fn overlooked_receipt(load: &Load, distraction: Distraction) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    all_workers(cluster).into_iter().for_each(|node| cluster.crash(node));
    world.sleep(A_WHILE).await;
    let position = client::write(cluster, &GATEWAYS, &Write::flag("lost", 1)).await;
    GATEWAYS.into_iter().for_each(|node| cluster.crash(node));
    cluster.history.acknowledgements.lock().retain(|it| it.position != position);
    let lose = || world.updates.tamper(|log| log.truncate(position as usize - 1));
    let starting = async {
        restart_all(cluster, Disk::Intact, lose).await;
        progress(load, GATEWAYS[0]).await?;
        match distraction {
            Distraction::Notes => {
                for _ in 0..40 {
                    client::write(cluster, &GATEWAYS, &Write::flag("later", 2)).await;
                }
            }
            _ => cluster.nodes_where(|it| it.role == Role::Coordinator).into_iter().for_each(|it| cluster.crash(it)),
        }
        Ok(())
    };
    match distraction {
        Distraction::NoStart => lose(),
        _ => Fault::DeadStore.during(cluster, starting).await?,
    }
    cluster.nodes_where(|_| true).into_iter().for_each(|node| cluster.boot(node));
    let halting = async {
        while cluster.control().halt_in_force().is_none() {
            world.within(A_WHILE, client::write(cluster, &GATEWAYS, &Write::flag("later", 2))).await;
            world.sleep(A_WHILE).await;
        }
    };
    require!("halts", world.within(PATIENCE, halting).await.is_some(), "the control log does not say so");
    require!("halts", world.observer.take_warnings("the update log is not what it was") > 0, "nobody said why");
    Ok(())
}

/// Writes go on while the workers are away. No coordinator can collect their receipts, so the gateways must.
pub(crate) async fn waiting_receipts(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    warm_up(load).await?;
    let writing = async {
        for _ in 0..20 {
            client::write(cluster, &GATEWAYS, &Write::flag("waiting", 1)).await;
        }
        cluster.world.sleep(A_WHILE).await;
        surplus_receipts(cluster)
    };
    let surplus = Fault::Crash(all_workers(cluster), Disk::Intact).during(cluster, writing).await;
    require!("collected", surplus.is_none(), "{surplus:?} are left");
    recovery(load).await
}
