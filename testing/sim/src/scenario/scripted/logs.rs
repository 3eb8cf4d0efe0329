//! Scenarios in which the logs go back, or a node has others than the cluster's.

use std::sync::Arc;

use futures::future::join;
use tidewater_frontend::Wanted;
use tidewater_model::{BulkChunk, ChunkPiece, Edge, Record, Source};
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::epoch::Epoch;

use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS, Role, name};
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;
use crate::world::{Effect, Logged, Parties, SimLog};

/// Restarts every node, and makes a change while all are down and nothing is left on the wire.
pub(super) async fn restart_all<T>(cluster: &Arc<Cluster>, disks: Disk, change: impl FnOnce() -> T) -> T {
    let changing = async {
        cluster.world.sleep(A_WHILE * 2).await;
        change()
    };
    Fault::Crash(cluster.nodes_where(|_| true), disks).during(cluster, changing).await
}

/// The same for the coordinators alone, whose disks the logs are on.
pub(super) async fn go_back<T>(cluster: &Arc<Cluster>, change: impl FnOnce() -> T) -> T {
    let changing = async {
        cluster.world.sleep(A_WHILE * 2).await;
        change()
    };
    Fault::Crash(cluster.coordinators(), Disk::Intact).during(cluster, changing).await
}

/// Returns what the logs held.
pub(super) fn roll_back(logs: [&Arc<SimLog>; 2], ends: [u64; 2]) -> [Vec<Logged>; 2] {
    let originals = logs.map(|log| log.records());
    logs.iter().zip(ends).for_each(|(log, end)| log.tamper(|records| records.truncate(end as usize)));
    originals
}

pub(super) fn put_back(logs: [&Arc<SimLog>; 2], originals: [Vec<Logged>; 2]) {
    logs.iter().zip(originals).for_each(|(log, original)| log.tamper(|records| *records = original));
}

/// Forgets what nodes have said of logs that went back. Returns how often they said so.
pub(super) fn take_complaints(cluster: &Cluster) -> usize {
    let observer = &cluster.world.observer;
    observer.take_warnings("logs are not the cluster's");
    observer.take_warnings("it was wiped or rolled back") + observer.take_warnings("the update log is not what it was")
}

/// Restarts every node on the logs as they were. A control log that lost nothing has gone on, and may stay as it is.
pub(super) async fn restart_on_originals(cluster: &Arc<Cluster>, mut originals: [Vec<Logged>; 2], control_end: u64) {
    let world = &cluster.world;
    let putting_back = || {
        if control_end >= originals[1].len() as u64 && world.rng().bool() {
            originals[1] = world.control.records();
        }
        put_back([&world.updates, &world.control], originals)
    };
    restart_all(cluster, Disk::Intact, putting_back).await;
    take_complaints(cluster);
}

pub(super) async fn refuses_writes(load: &Load, gateways: &[usize]) -> Verdict {
    let write = load.stream.lock().next();
    let position = load.cluster.world.within(A_WHILE * 3, client::write(&load.cluster, gateways, &write)).await;
    require!("refuses", position.is_none(), "a write was acknowledged at {position:?}");
    Ok(())
}

pub(super) async fn refuses_everything(load: &Load) -> Verdict {
    let wanted = Wanted { wait: A_WHILE * 3, ..Wanted::default() };
    let reading = client::read(&load.cluster, GATEWAYS[0], Question::Summary, wanted);
    // A gateway does not start while the control log has no leader.
    let (verdict, answer) =
        join(refuses_writes(load, &GATEWAYS), load.cluster.world.within(A_WHILE * 4, reading)).await;
    let shown = answer.and_then(Result::ok).map(|answer| answer.stamp);
    require!("refuses", shown.is_none(), "it answered from {shown:?}");
    verdict
}

/// The control log goes back while all is down, with the update log or alone, by one superstep or by an epoch. The store
/// can tell, and one that comes late is waited for. Nothing is served, taken or deleted.
pub(crate) async fn rolled_back_logs(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    let logs = [&world.updates, &world.control];
    let mut ends = logs.map(|log| log.end());
    if rng.bool() {
        Fault::Crash(cluster.workers(), Disk::Intact).during(cluster, async {}).await;
    }
    progress(load, GATEWAYS[0]).await?;
    let (disks, is_store_out) = pick(&mut rng, [(Disk::Intact, true), (Disk::Lost, false), (Disk::Lost, true)]);
    // The store is a second behind.
    world.sleep(A_WHILE).await;
    if rng.bool() {
        ends[0] = u64::MAX;
    }
    let starting = async {
        let before = restart_all(cluster, disks, || (roll_back(logs, ends), world.store.copy())).await;
        refuses_everything(load).await.map(|()| before)
    };
    let (originals, stored) =
        if is_store_out { Fault::DeadStore.during(cluster, starting).await } else { starting.await }?;
    refuses_everything(load).await?;
    let deleted = stored.objects.lock().keys().find(|key| !world.store.objects.lock().contains_key(*key)).cloned();
    require!("kept", deleted.is_none(), "{deleted:?} was deleted");
    require!("refuses", world.observer.take_warnings("it was wiped or rolled back") > 0, "nobody said why");

    restart_all(cluster, Disk::Intact, || put_back(logs, originals)).await;
    take_complaints(cluster);
    recovery(load).await
}

/// Everything restarts while the store is dead. Writes wait for it, since it may tell of a rebuild, and need no operator.
pub(crate) async fn remembering_start(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    let starting = async {
        restart_all(cluster, Disk::Intact, || ()).await;
        refuses_writes(load, &GATEWAYS).await
    };
    Fault::DeadStore.during(cluster, starting).await?;
    recovery(load).await
}

/// The update log loses records while all is down, and may have grown again with others. It takes no write.
pub(crate) async fn short_update_log(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    progress(load, GATEWAYS[0]).await?;
    let shorten = || {
        let original = world.updates.records();
        let served = &original[..cluster.control().declared().cutoff as usize];
        let has_updates = |logged: &Logged| Record::decode(&logged.payload).is_ok_and(|record| record.updates() > 0);
        let last = served.iter().rposition(has_updates).expect("the load has written");
        world.updates.tamper(|records| records.truncate(pick(&mut rng, [0, last / 2, last])));
        while rng.u8(..200) > 0 && world.updates.end() <= original.len() as u64 {
            world.updates.push(world, &Record::ConsistencyCheck.encode());
        }
        original
    };
    let original = restart_all(cluster, Disk::Intact, shorten).await;
    let end = world.updates.end();
    refuses_writes(load, &GATEWAYS).await?;
    require!("refuses", world.updates.end() == end, "the log has grown from {end} to {}", world.updates.end());
    restart_all(cluster, Disk::Intact, || world.updates.tamper(|records| *records = original)).await;
    world.observer.take_warnings("the update log is not what it was");
    recovery(load).await
}

/// A write is taken while the workers are away, and is lost while all is down, from the update log or from both.
pub(crate) async fn lost_waiting_write(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    cluster
        .workers()
        .into_iter()
        .chain(cluster.nodes_where(|it| it.role == Role::Spare))
        .for_each(|it| cluster.crash(it));
    world.sleep(A_WHILE).await;
    let (control_end, write) = (world.control.end(), load.stream.lock().next());
    let position = client::write(cluster, &GATEWAYS, &write).await;
    world.sleep(A_WHILE / 2).await;
    let (logs, ends) = ([&world.updates, &world.control], [position - 1, pick(&mut rng, [control_end, u64::MAX])]);
    let originals = restart_all(cluster, Disk::Intact, || roll_back(logs, ends)).await;
    refuses_writes(load, &GATEWAYS).await?;
    restart_on_originals(cluster, originals, ends[1]).await;
    recovery(load).await
}

/// A write is taken while the workers are away, and the update log loses it while the gateways run. Its place is filled by
/// the next write, or by a record that no gateway wrote. Nothing is served from there on, until the log is put back.
pub(crate) async fn filled_place(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    let losing = async {
        world.sleep(A_WHILE).await;
        // Two of the stream's writes may be alike, and then the second would rightly take the place of the first.
        let position = client::write(cluster, &GATEWAYS[..1], &Write::flag("lost", 1)).await;
        world.sleep(A_WHILE / 2).await;
        let (original, is_filled) = (world.updates.records(), rng.bool());
        let losing = || {
            world.updates.tamper(|records| records.truncate(position as usize - 1));
            is_filled.then(|| world.updates.push(world, &Record::ConsistencyCheck.encode()))
        };
        if go_back(cluster, losing).await.is_some() {
            world.sleep(A_WHILE / 2).await;
            Fault::Crash(GATEWAYS.into(), Disk::Intact).during(cluster, async {}).await;
        }
        refuses_writes(load, &GATEWAYS[..1]).await.map(|()| (position, original))
    };
    let workers = cluster.nodes_where(|it| matches!(it.role, Role::Worker | Role::Spare));
    let (position, original) = Fault::Crash(workers, Disk::Intact).during(cluster, losing).await?;
    world.sleep(A_WHILE * 4).await;
    let control = cluster.control();
    require!("refuses", control.declared().cutoff < position, "another record was served at position {position}");
    require!("halts", control.halt_in_force().is_some(), "the control log does not say so");
    world.updates.tamper(|records| *records = original);
    progress(load, GATEWAYS[0]).await?;
    take_complaints(cluster);
    recovery(load).await
}

/// Restarts a node on a copy of so many records of each log, or on the cluster's own.
async fn move_to(cluster: &Arc<Cluster>, node: usize, ends: Option<[u64; 2]>) {
    let world = &cluster.world;
    match ends {
        Some([updates, control]) => {
            world.private_logs.lock().insert(node, [world.updates.copy(updates), world.control.copy(control)])
        }
        None => world.private_logs.lock().remove(&node),
    };
    Fault::Crash(vec![node], Disk::Intact).during(cluster, async {}).await;
}

/// A gateway starts on a copy of the logs, which may be of this very moment. The other goes on taking writes.
pub(crate) async fn gateway_on_a_copy(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    let ends = [world.updates.end(), world.control.end()];
    if world.rng().bool() {
        Fault::Crash(cluster.nodes_where(|_| true), Disk::Intact).during(cluster, async {}).await;
    }
    move_to(cluster, GATEWAYS[1], Some(ends)).await;
    let going_on = async {
        for _ in 0..10 {
            progress(load, GATEWAYS[0]).await?;
        }
        Ok(())
    };
    let (refused, went_on) = join(refuses_writes(load, &GATEWAYS[1..]), going_on).await;
    refused.and(went_on)?;
    move_to(cluster, GATEWAYS[1], None).await;
    world.observer.count(
        "gateways that found their logs foreign",
        world.observer.take_warnings("logs are not the cluster's") as u64,
    );
    recovery(load).await
}

/// A gateway starts on a copy of the logs, and then hears no more of the workers while the other shows later supersteps.
/// A read that brings no floor must not go back there, as `forwards` checks.
pub(crate) async fn read_on_a_copy(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    move_to(cluster, GATEWAYS[1], Some([world.updates.end(), world.control.end()])).await;
    let outcome =
        client::read(cluster, GATEWAYS[1], Question::Summary, Wanted { wait: A_WHILE, ..Wanted::default() }).await;
    require!("answered", outcome.is_ok(), "a read with a floor of 0 got {outcome:?}");
    let overtaking = async {
        progress(load, GATEWAYS[0]).await?;
        drop(client::read_without_floor(cluster, GATEWAYS[1], Question::Summary, A_WHILE).await);
        Ok(())
    };
    let cut = Fault::between(Parties::node(GATEWAYS[1]), Parties::nodes(cluster.workers()), Effect::Hold);
    cut.during(cluster, overtaking).await?;
    move_to(cluster, GATEWAYS[1], None).await;
    let outcome = client::read_without_floor(cluster, GATEWAYS[1], Question::Summary, A_WHILE).await;
    require!("answered", outcome.is_ok(), "on the cluster's logs it gave {outcome:?}");
    world.observer.take_warnings("logs are not the cluster's");
    recovery(load).await
}

/// The leader restarts on empty logs, or on a copy. The cluster goes on without it, and has it back once that is mended.
pub(crate) async fn leader_on_other_logs(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    recovery(load).await?;
    let leader = cluster.control().replica(0).members()[Epoch::LEADER].name.clone();
    let node = cluster.nodes_where(|_| true).into_iter().find(|&node| name(node) == leader).expect("it is a node");
    move_to(cluster, node, Some(pick(&mut world.rng(), [[0, 0], [world.updates.end(), world.control.end()]]))).await;
    load.during(world.sleep(A_WHILE * 8)).await;
    let is_halt = |logged: &Logged| matches!(ControlRecord::decode(&logged.payload), Ok(ControlRecord::Halt { .. }));
    require!("left out", !world.control.records().iter().any(is_halt), "one worker's word halted a replica");
    progress(load, GATEWAYS[0]).await?;
    require!("left out", cluster.control().is_in_step(0), "its replica is not in step");
    move_to(cluster, node, None).await;
    world.observer.count(
        "leaders that found their logs foreign",
        world.observer.take_warnings("logs are not the cluster's") as u64,
    );
    recovery(load).await
}

/// The store lacks some chunks, and one of the workers that are to read their copies has empty logs. The others go on.
pub(crate) async fn copy_out_of_reach(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    recovery(load).await?;
    let members = cluster.control().replica(0).members().to_vec();
    let node = cluster.workers().into_iter().find(|&node| name(node) == members[1].name).expect("it is a node");
    let logging = async {
        world.private_logs.lock().insert(node, [world.updates.copy(0), world.control.copy(0)]);
        for seq in 0..4 * members.len() as u64 {
            let edge = Edge { src: 1, dst: 2, weight: 1, time: 0 };
            let (chunk, bytes) = BulkChunk::pack(Source::new("lost").expect("it is a valid name"), seq, &[edge]);
            cluster.history.objects.lock().insert(chunk.digest.to_string(), bytes.clone());
            world.updates.push(world, &ChunkPiece { earlier: Vec::new(), bytes }.encode_after(Record::Bulk(chunk)));
        }
    };
    Fault::Crash(cluster.workers(), Disk::Intact).during(cluster, logging).await;
    load.during(world.sleep(A_WHILE * 8)).await;
    progress(load, GATEWAYS[0]).await?;
    world.observer.count("copies out of reach", world.observer.take_warnings("cannot read its copy") as u64);
    move_to(cluster, node, None).await;
    let verdict = recovery(load).await;
    world.observer.take_warnings("the log's copy stands in");
    world.observer.take_warnings("logs are not the cluster's");
    verdict
}
