//! Scenarios about the witnesses of the logs: which of them a write needs, and what any majority of them knows.

use bytes::Bytes;
use futures::TryFutureExt;
use tidewater_frontend::Wanted;
use tidewater_model::{Position, Record};
use tidewater_protocol::anchor::replacement_key;
use tidewater_protocol::epoch::Epoch;

use super::late_losses::{halts_with_advice, unread_write, write_to_lose};
use super::logs::{
    put_back, refuses_everything, refuses_writes, restart_all, restart_on_originals, roll_back, take_complaints,
};
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require, surplus_anchors};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS, Role, name};
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;
use crate::world::ANCHORS;

pub(super) fn all_workers(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes_where(|it| matches!(it.role, Role::Worker | Role::Spare))
}

pub(super) fn crash_all(cluster: &Cluster) {
    cluster.nodes_where(|_| true).into_iter().for_each(|node| cluster.crash(node));
}

/// A write is acknowledged in an outage of the store, and is lost while all is down, from the update log or from both. So
/// are the disks of the workers, and of one coordinator.
pub(crate) async fn lost_write_without_store(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let writing = async {
        let control_end = world.control.end();
        let position = client::write(cluster, &GATEWAYS[..1], &Write::flag("lost", 2)).await;
        crash_all(cluster);
        world.sleep(A_WHILE).await;
        [position - 1, pick(&mut rng, [control_end, u64::MAX])]
    };
    let ends = Fault::Stall(all_workers(cluster)).during(cluster, Fault::DeadStore.during(cluster, writing)).await;
    all_workers(cluster).into_iter().for_each(|node| cluster.node(node).disk.objects.lock().clear());
    let forgetful = cluster.node(any(&cluster.coordinators(), &mut rng)).witness_disk;
    let (is_old, is_empty) = pick(&mut rng, [(true, false), (false, true), (false, false)]);
    if is_old {
        forgetful.contents.replace_with(forgetful.at_last_start.clone());
    } else if is_empty {
        forgetful.empty();
    }
    world.observer.count("losses with a forgetful witness", is_old || is_empty);
    let originals = restart_all(cluster, Disk::Intact, || roll_back([&world.updates, &world.control], ends)).await;
    refuses_writes(load, &GATEWAYS).await?;
    require!("refuses", take_complaints(cluster) > 0, "nobody said why");
    restart_on_originals(cluster, originals, ends[1]).await;
    recovery(load).await
}

/// While most witnesses are away, no write is taken, nothing new is shown, and retries do not fill the log. The return of
/// either is enough.
pub(crate) async fn no_witness(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let refusing = async {
        let min_cutoff = world.updates.push(world, &Record::Advance(0).encode());
        refuses_writes(load, &GATEWAYS[..1]).await?;
        let end = world.updates.end();
        refuses_writes(load, &GATEWAYS[..1]).await?;
        require!("refuses", world.updates.end() == end, "a refused write was logged");
        let wanted = Wanted { min_cutoff, wait: A_WHILE, ..Wanted::default() };
        let shown = client::read(cluster, GATEWAYS[0], Question::Summary, wanted).await.map(|answer| answer.stamp);
        require!("refuses", shown.is_err(), "{shown:?} was shown");
        Ok(())
    };
    let takes_a_write = async { progress(load, GATEWAYS[0]).await.map(drop) };
    let coordinators = cluster.coordinators();
    let away = |node| pick(&mut world.rng(), [|it| Fault::Crash(it, Disk::Intact), Fault::Freeze])(vec![node]);
    let (one, other) = (away(coordinators[0]), coordinators.get(2).map_or(Fault::DeadStore, |&node| away(node)));
    let (longer, shorter) = match (world.rng().bool(), other) {
        (true, other) => (one, other),
        // One that had crashed would wait for the store too.
        (false, Fault::DeadStore) => (Fault::DeadStore, Fault::Freeze(vec![coordinators[0]])),
        (false, other) => (other, one),
    };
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

/// A write is taken while the workers and one coordinator are away, and is lost while all is down. Returns its position,
/// the coordinator that missed it, and one that anchored it.
async fn lose_behind_a_witness(load: &Load) -> Result<(Position, usize, usize), Violation> {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    unread_write(load).await?;
    let mut coordinators = cluster.coordinators();
    world.rng().shuffle(&mut coordinators);
    cluster.crash(coordinators[0]);
    let position = write_to_lose(cluster).await;
    crash_all(cluster);
    world.sleep(A_WHILE * 2).await;
    world.updates.tamper(|log| log.truncate(position as usize - 1));
    Ok((position, coordinators[0], coordinators[1]))
}

fn boot_all_but(load: &Load, absent: &[usize]) {
    let nodes = load.cluster.nodes_where(|_| true).into_iter();
    nodes.filter(|node| !absent.contains(node)).for_each(|node| load.cluster.boot(node));
}

/// The only witness at a start is the one that missed a lost write. The cluster waits, and halts when any other returns.
pub(crate) async fn absent_witnesses(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let (position, ignorant, knowing) = lose_behind_a_witness(load).await?;
    let outage = world.store.begin_outage();
    boot_all_but(load, &Vec::from_iter(cluster.coordinators().into_iter().filter(|&node| node != ignorant)));
    refuses_everything(load).await?;
    if cluster.coordinators().len() == 2 && world.rng().bool() {
        world.observer.count("losses that only the store knew of", 1_u64);
        drop(outage);
    } else {
        cluster.boot(knowing);
    }
    refuses_writes(load, &GATEWAYS).await?;
    halts_with_advice(cluster, position).await?;
    require!("halts", take_complaints(cluster) > 0, "nobody said why");
    Ok(())
}

/// Of the two witnesses of a lost write, one is away and the other has lost its disk. That must not make a majority with
/// the one that missed the write.
pub(crate) async fn empty_witness(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let outage = || world.store.begin_outage();
    let (position, ignorant, emptied) = lose_behind_a_witness(load).await?;
    cluster.node(emptied).witness_disk.empty();
    let absent = Vec::from_iter(cluster.coordinators().into_iter().filter(|node| ![ignorant, emptied].contains(node)));
    let outage = absent.is_empty().then(outage);
    boot_all_but(load, &absent);
    refuses_everything(load).await?;
    drop(outage);
    boot_all_but(load, &[]);
    halts_with_advice(cluster, position).await?;
    require!("halts", take_complaints(cluster) > 0, "nobody said why");
    Ok(())
}

/// A write is lost with the disks of all its witnesses, before the store has heard of it. Any others missed it.
pub(crate) async fn forgetful_witnesses(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    unread_write(load).await?;
    let mut coordinators = cluster.coordinators();
    world.rng().shuffle(&mut coordinators);
    coordinators.split_off(2).into_iter().for_each(|ignorant| cluster.crash(ignorant));
    let writing = async {
        let position = write_to_lose(cluster).await;
        crash_all(cluster);
        world.sleep(A_WHILE).await;
        position
    };
    let position = Fault::DeadStore.during(cluster, writing).await;
    world.updates.tamper(|log| log.truncate(position as usize - 1));
    coordinators.iter().for_each(|&node| cluster.node(node).witness_disk.empty());

    cluster.setup.lock().accepts_lost_disks = false;
    boot_all_but(load, &[]);
    refuses_everything(load).await?;
    require!("refuses", world.observer.take_warnings("once with --accept-loss") > 0, "nobody said why");
    cluster.setup.lock().accepts_lost_disks = true;
    restart_all(cluster, Disk::Intact, || ()).await;
    recovery(load).await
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
/// the next such change is missed all the same, even by a majority that never saw it.
pub(crate) async fn changed_witnesses(load: &Load) -> Verdict {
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
    boot_all_but(load, &[]);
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

/// Of the two witnesses of a lost write, one is taken off the list and the other is away. The third and the store are a
/// majority of the new list, and must wait all the same.
pub(crate) async fn fewer_witnesses(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let (position, ignorant, knowing) = lose_behind_a_witness(load).await?;
    let others = cluster.coordinators().into_iter().filter(|node| ![ignorant, knowing].contains(node));
    others.for_each(|node| cluster.remove(node));
    boot_all_but(load, &[knowing]);
    refuses_everything(load).await?;
    cluster.boot(knowing);
    halts_with_advice(cluster, position).await?;
    require!("halts", take_complaints(cluster) > 0, "nobody said why");
    Ok(())
}

/// The update log loses a write under coordinators that never stop, and nothing is written afterwards.
pub(crate) async fn loss_without_start(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let position = unread_write(load).await?;
    GATEWAYS.into_iter().for_each(|node| cluster.crash(node));
    world.updates.tamper(|log| log.truncate(position as usize - 1));
    boot_all_but(load, &[]);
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
