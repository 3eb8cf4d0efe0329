//! Scenarios in which the store or a log fails.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tidewater_frontend::Wanted;
use tidewater_host::Store;
use tidewater_model::{BulkChunk, Edge, Record, Source};
use tidewater_protocol::control::{ControlRecord, SkipError, WorkerStatus};
use tidewater_protocol::epoch::Epoch;

use super::{A_WHILE, undisturbed, warm_up};
use crate::checks::{FOREIGN_STORE, PATIENCE, Verdict, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS, Node, Role, address, name};
use crate::faults::{Disk, Fault, PRIVATE_STORE, any};
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;
use crate::world::{ANCHORS, Condition, Effect, Logged, Parties, RECORDS_READ, SimLog};

/// Supersteps go on while the store is dead, and checkpoints catch up afterwards. A worker that comes back meanwhile
/// does not interrupt them for a recovery that would lack its checkpoint, and is taken in once the store is back.
pub(crate) async fn dead_store(load: &Load) -> Verdict {
    let epoch = warm_up(load).await?.layout.epoch.number;
    load.stream.lock().has_imports = false;
    // An import that was on its way has to be read from the store.
    load.cluster.world.sleep(Duration::from_secs(1)).await;
    Fault::DeadStore.during(&load.cluster, undisturbed(load, epoch)).await?;
    recovery(load).await?;

    let cluster = &load.cluster;
    let worker = any(&cluster.workers(), &mut cluster.world.rng());
    cluster.crash(worker);
    let epoch = progress(load, GATEWAYS[0]).await?.layout.epoch.number;
    let returning = async {
        cluster.node(worker).disk.objects.lock().clear();
        cluster.boot(worker);
        super::stays_in_epoch(load, epoch).await
    };
    Fault::DeadStore.during(cluster, returning).await?;
    recovery(load).await
}

/// One node's store is not the cluster's, from its start or from the middle of its run. It says so, and is left out.
pub(crate) async fn private_store(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    warm_up(load).await?;
    let (worker, newcomer) = (any(&cluster.workers(), &mut rng), cluster.add(Role::Worker));
    let node = pick(&mut rng, [worker, worker, newcomer, COORDINATORS[0], COORDINATORS[1], GATEWAYS[1]]);
    let is_copy = rng.bool();
    let going_on = async {
        cluster.boot(newcomer);
        if node == GATEWAYS[1] {
            let key = "log/unseen";
            let outcome = cluster.frontend(node).await.writer.store().put(key, Bytes::new()).await;
            require!("left out", outcome.is_err(), "{key} was taken to be stored");
        }
        load.during(world.sleep(A_WHILE * 3)).await;
        let cutoff = progress(load, GATEWAYS[0]).await?.stamp.cutoff;
        world.sleep(A_WHILE * 2).await;
        let control = cluster.control();
        if is_copy && is_one_of_two_machines(cluster, node) {
            return tied(load, node).await;
        }
        let saved = control.replica(0).checkpoints.first().map(|newest| newest.cutoff);
        require!("checkpointed", saved >= Some(cutoff), "{saved:?} is the newest checkpoint, and not {cutoff}");
        let members = &control.replica(0).epoch.as_ref().expect("it has a checkpoint").members;
        let is_in =
            members.iter().any(|member| member.name == name(node)) || control.coordinator() == Some(&address(node, 0));
        require!("left out", !is_in, "node {node} still takes part");
        let says_so = world.observer.has_warned(FOREIGN_STORE);
        require!("left out", says_so, "nobody said that a {FOREIGN_STORE}");
        let status = control.worker_statuses().get(&name(node)).copied();
        let is_told = ![worker, newcomer].contains(&node) || status == Some(WorkerStatus::ForeignStore);
        require!("status", is_told, "of node {node} it says {status:?}");
        Ok(())
    };
    Fault::PrivateStore { nodes: vec![node], is_copy }.during(cluster, going_on).await?;
    recovery(load).await
}

/// Two machines vote, and one of them has a copy of the store.
pub(crate) async fn two_machines(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    // No chunk counts as stored during a tie.
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let node = cluster.workers().into_iter().find(|&node| is_one_of_two_machines(cluster, node));
    let node = node.expect("one worker is not beside the coordinator");
    let going_on = async {
        load.during(cluster.world.sleep(A_WHILE * 4)).await;
        tied(load, node).await
    };
    Fault::PrivateStore { nodes: vec![node], is_copy: true }.during(cluster, going_on).await?;
    recovery(load).await
}

/// Nothing can tell which of two machines has the copy, so supersteps go on and the sound one is not put out.
/// That nothing counts as saved meanwhile is judged at the end.
async fn tied(load: &Load, on_copy: usize) -> Verdict {
    let (cluster, control) = (&load.cluster, load.cluster.control());
    cluster.world.observer.count("ties between two machines", 1_u64);
    let is_put_out = |node: usize| control.worker_statuses().get(&name(node)) == Some(&WorkerStatus::ForeignStore);
    let put_out = cluster.workers().into_iter().find(|&node| node != on_copy && is_put_out(node));
    require!("left out", put_out.is_none(), "node {put_out:?} lost a tie to a copy");
    load.stream.lock().has_imports = false;
    progress(load, GATEWAYS[0]).await.map(drop)
}

/// Whether this node votes on the store, alone on its machine, and all the others that do are on one other machine.
fn is_one_of_two_machines(cluster: &Cluster, node: usize) -> bool {
    let control = cluster.control();
    let votes = |other: &usize| {
        *other == cluster.active_coordinator() || control.members().any(|member| member.name == name(*other))
    };
    let others = cluster.nodes_where(|_| true).into_iter().filter(|other| *other != node && votes(other));
    let machines = BTreeSet::from_iter(others.map(|other| cluster.node(other).machine));
    votes(&node) && machines.len() == 1 && !machines.contains(&cluster.node(node).machine)
}

/// Every node of the machine with the most workers has a copy of the store. Nothing counts as saved that only it holds.
pub(crate) async fn private_machine(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let machine = cluster.node(any(&cluster.workers(), &mut world.rng())).machine;
    for _ in 0..4 {
        cluster.boot(cluster.add_on(Role::Worker, machine));
    }
    warm_up(load).await?;
    recovery(load).await?;
    let nodes = cluster.nodes_where(|node| node.machine == machine);
    let going_on = async {
        load.stream.lock().has_imports = false;
        load.during(world.sleep(A_WHILE * 4)).await;
        let control = cluster.control();
        let is_elsewhere = |node: &Node| node.machine != machine && node.role == Role::Worker;
        let mut sound = cluster.nodes_where(is_elsewhere).into_iter().map(name);
        let put_out = sound.find(|name| control.worker_statuses().get(name) == Some(&WorkerStatus::ForeignStore));
        require!("left out", put_out.is_none(), "{put_out:?} was outvoted by one machine");
        Ok(())
    };
    Fault::PrivateStore { nodes, is_copy: true }.during(cluster, going_on).await?;
    recovery(load).await
}

/// Every node gets the same empty store. The log has been trimmed, so nothing counts as saved until the old one is back.
pub(crate) async fn replaced_store(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    while world.updates.last_trim().0 == 0 {
        load.during(world.sleep(A_WHILE)).await;
    }
    let everyone = Fault::PrivateStore { nodes: cluster.nodes_where(|_| true), is_copy: false };
    everyone.during(cluster, load.during(world.sleep(A_WHILE * 3))).await;
    recovery(load).await
}

/// A leader with an empty store asks for a chunk until the others, who have gone on without it, have collected that.
pub(crate) async fn collected_import(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let epoch = progress(load, GATEWAYS[0]).await?.layout.epoch.clone();
    let mut nodes = cluster.workers();
    nodes.retain(|&node| name(node) == epoch.members[Epoch::LEADER].name);
    let edge = Edge { src: 1, dst: 2, weight: 1, time: 0 };
    let (chunk, object) = BulkChunk::pack(Source::new("collected").expect("it is a valid name"), 0, &[edge]);
    let write = Write { record: Record::Bulk(chunk.clone()), object: Some((chunk, object)) };
    let going_on = async {
        world.within(PATIENCE, client::write(cluster, &GATEWAYS, &write)).await;
        load.during(world.sleep(A_WHILE * 12)).await;
    };
    Fault::PrivateStore { nodes, is_copy: false }.during(cluster, going_on).await;
    recovery(load).await
}

/// Both coordinators have a copy of the store, which may be somebody's only one. They delete nothing from it.
pub(crate) async fn coordinators_on_a_copy(load: &Load) -> Verdict {
    let world = &load.cluster.world;
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let copy = Arc::new(world.store.copy());
    let keys = Vec::from_iter(copy.objects.lock().keys().cloned());
    world.observer.count(PRIVATE_STORE, 1_u64);
    world.set_private_store(Some((Parties::nodes(COORDINATORS), Arc::clone(&copy))));
    load.during(world.sleep(A_WHILE * 4)).await;
    world.set_private_store(None);
    // Anchors hold no data, and give way to later ones.
    let is_replaced =
        |key: &str| key.starts_with(ANCHORS) && copy.objects.lock().keys().any(|it| it.starts_with(ANCHORS));
    let deleted = keys.iter().find(|key| !is_replaced(key) && !copy.objects.lock().contains_key(*key));
    require!("left out", deleted.is_none(), "{deleted:?} was deleted from a store that is not the cluster's");
    recovery(load).await
}

/// The update log loses or changes what has been served. The cluster halts and says so, until the log is put back.
pub(crate) async fn changed_log(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    progress(load, GATEWAYS[0]).await?;
    let declared = cluster.control().replica(0).declared;
    let (last, is_truncated) = (declared.cutoff as usize - 1, rng.bool());
    let change = |log: &mut Vec<Logged>| match is_truncated {
        true => log.truncate(last),
        false => log[last].payload = Record::Advance(1).encode(),
    };
    tampered(cluster, &cluster.world.updates, change, "the update log is not what it was").await?;
    let says_so = |logged: &Logged| {
        matches!(ControlRecord::decode(&logged.payload), Ok(ControlRecord::Halt { .. } | ControlRecord::Lost(_)))
    };
    require!("halts", cluster.world.control.records().iter().any(says_so), "the control log does not say so");
    recovery(load).await
}

/// An import's object goes missing before it is read. The cluster halts and says so, until the object is put back.
pub(crate) async fn lost_import(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let edge = Edge { src: 1, dst: 2, weight: 1, time: 0 };
    let (chunk, object) = BulkChunk::pack(Source::new("import").expect("it is a valid name"), 0, &[edge]);
    cluster.history.objects.lock().insert(chunk.digest.to_string(), object.clone());
    client::write(cluster, &GATEWAYS, &Write { record: Record::Bulk(chunk.clone()), object: None }).await;
    world.sleep(A_WHILE).await;
    let (halted, words) = (cluster.control().replica(0).halted.clone(), cluster.key_of(&chunk));
    require!("halts", halted.as_ref().is_some_and(|halt| halt.reason.contains(&words)), "it says {halted:?}");
    world.observer.take_warnings(&words);
    world.store.objects.lock().insert(cluster.key_of(&chunk), object);
    Fault::Crash(cluster.workers(), Disk::Intact).during(cluster, async {}).await;
    recovery(load).await
}

/// A record or a chunk cannot be read. The cluster halts on it, across a restart too, until that position is skipped.
/// The decision then holds through recoveries that replay it, even though the chunk has come back.
pub(crate) async fn skipped_record(load: &Load) -> Verdict {
    let (cluster, world, kind) = (&load.cluster, &load.cluster.world, load.cluster.world.rng().u8(..4));
    warm_up(load).await?;
    let edge = Edge { src: 1, dst: 2, weight: 1, time: 0 };
    let (chunk, object) = BulkChunk::pack(Source::new("lost").expect("it is a valid name"), 0, &[edge]);
    let sound = Record::Bulk(chunk.clone()).encode();
    let payload = match kind {
        0 => "hello".into(),
        1 => sound.slice(..sound.len() - 1),
        _ => sound,
    };
    if kind == 2 {
        world.store.objects.lock().insert(cluster.key_of(&chunk), object.slice(1..));
    }
    let position = world.updates.push(world, &payload);
    let restart = async || Fault::Crash(cluster.nodes_where(|_| true), Disk::Lost).during(cluster, async {}).await;
    for _ in 0..2 {
        load.during(world.sleep(A_WHILE)).await;
        let halt = cluster.control().replica(0).halted.clone();
        require!("halts", halt.clone().and_then(|halt| Some(halt.unreadable?.0)) == Some(position), "it says {halt:?}");
        restart().await;
    }
    world.sleep(A_WHILE).await;
    if kind == 0 {
        let wanted = Wanted { min_superstep: 0, min_cutoff: position - 1, wait: A_WHILE };
        let outcome = client::read(cluster, GATEWAYS[0], Question::Vertex(1), wanted).await;
        require!("halts", outcome.is_ok(), "what came before the record is not served");
    }

    let outcomes = [client::skip(cluster, position + 1, true).await, client::skip(cluster, position, false).await];
    let is_careful = matches!(outcomes, [Err(SkipError::NotHaltedOn(_)), _]) && outcomes[1].is_ok() == (kind == 0);
    require!("skips", is_careful && client::skip(cluster, position, true).await.is_ok(), "it says {outcomes:?}");
    world.store.objects.lock().insert(cluster.key_of(&chunk), object);
    progress(load, GATEWAYS[0]).await?;
    world.observer.take_warnings(&format!("position {position} of the update log"));
    restart().await;
    recovery(load).await
}

/// One replica is dead or frozen, perhaps since before the coordinators began, when the other halts on a stray or a lost
/// import. That is skipped. The import is back by the time that the replica is, and it must leave it out all the same.
pub(crate) async fn skip_without_a_replica(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let edge = Edge { src: 1, dst: 2, weight: 1, time: 0 };
    let (chunk, object) = BulkChunk::pack(Source::new("lost").expect("it is a valid name"), 0, &[edge]);
    let is_import = rng.bool();
    let payload = if is_import { Record::Bulk(chunk.clone()).encode() } else { "hello".into() };
    let workers = cluster.workers_of(rng.usize(..2));
    let fault = if rng.bool() { Fault::Freeze(workers) } else { Fault::Crash(workers, Disk::Intact) };
    let skipping = async {
        if rng.bool() {
            Fault::Crash(COORDINATORS.to_vec(), Disk::Lost).during(cluster, async {}).await;
        }
        let position = world.updates.push(world, &payload);
        load.during(world.sleep(A_WHILE * 2)).await;
        let outcome = client::skip(cluster, position, is_import).await;
        require!("skips", outcome.is_ok(), "it says {outcome:?}");
        world.store.objects.lock().insert(cluster.key_of(&chunk), object);
        if rng.bool() {
            progress(load, GATEWAYS[0]).await?;
        }
        Ok(position)
    };
    let position = fault.during(cluster, skipping).await?;
    // With no coordinator to replace it, only the skip itself keeps a thawed epoch from going on.
    Fault::Freeze(COORDINATORS.to_vec()).during(cluster, load.during(world.sleep(A_WHILE))).await;
    let outcome = recovery(load).await;
    world.observer.take_warnings(&format!("position {position} of the update log"));
    outcome
}

/// With the log trimmed, everything restarts on empty disks while the store is dead. It waits, and loses nothing.
pub(crate) async fn only_copy(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let restart = async || Fault::Crash(cluster.nodes_where(|_| true), Disk::Lost).during(cluster, async {}).await;
    cluster.setup.lock().settings.trim_after = Some(Duration::ZERO);
    restart().await;
    load.during(world.sleep(A_WHILE + A_WHILE.mul_f64(world.rng().f64()))).await;
    Fault::DamagedCheckpoints.during(cluster, restart()).await;
    Fault::DeadStore.during(cluster, world.sleep(A_WHILE * 3)).await;
    recovery(load).await
}

/// The control log is wiped. No coordinator starts on it, since superstep numbers would get new meanings.
pub(crate) async fn wiped_control_log(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    warm_up(load).await?;
    tampered(cluster, &cluster.world.control, Vec::clear, "it was wiped or rolled back").await?;
    recovery(load).await
}

/// The same, with a store that often takes longer than the failure timeout to list, as a large cluster's always does.
pub(crate) async fn slow_listing(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    warm_up(load).await?;
    let wiping = tampered(cluster, &cluster.world.control, Vec::clear, "it was wiped or rolled back");
    slow_store().during(cluster, wiping).await?;
    recovery(load).await
}

/// A slow store draws a recovery out, and fails briefly now and then. That is no reason to fall back and replay more.
pub(crate) async fn long_recovery(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let flickering = async {
        // The one worker that is left has to read every partition in turn.
        Fault::Resize(1).during(cluster, async {}).await;
        for _ in 0..5 {
            world.sleep(A_WHILE).await;
            Fault::DeadStore.during(cluster, world.sleep(A_WHILE / 4)).await;
        }
    };
    slow_store().during(cluster, flickering).await;
    let has_fallen_back = world.observer.has_warned("falling back");
    require!("patient", !has_fallen_back, "a sound checkpoint was given up");
    recovery(load).await
}

/// The store is down when a recovery needs it, and the log is whole but slow to apply. If the store stays away, the log
/// is replayed. If it comes back, the replay is given up.
pub(crate) async fn store_outage(load: &Load) -> Verdict {
    const RECORDS: u64 = 200;
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.stream.lock().has_imports = false;
    cluster.setup.lock().settings.trim_after = pick(&mut rng, [None, Some(Duration::from_secs(86_400))]);
    cluster.setup.lock().settings.limits.wave_updates_max = 1;
    Fault::Crash(cluster.nodes_where(|_| true), Disk::Lost).during(cluster, async {}).await;
    for _ in 0..RECORDS {
        let write = load.stream.lock().next();
        client::write(cluster, &GATEWAYS, &write).await;
    }
    recovery(load).await?;

    let wipe = || Fault::Crash(cluster.workers(), Disk::Lost).during(cluster, async {});
    if rng.bool() {
        Fault::DeadStore.during(cluster, wipe().then(|()| progress(load, GATEWAYS[0]))).await?;
        return recovery(load).await;
    }
    let workers = Parties::nodes(cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare)));
    let records_read = || world.observer.coverage()[RECORDS_READ];
    let before = records_read();
    let blinking = async {
        Fault::DeadStore.during(cluster, wipe().then(|()| world.sleep(A_WHILE * 2))).await;
        progress(load, GATEWAYS[0]).await
    };
    Fault::between(workers, workers, Effect::Delay(100)).during(cluster, blinking).await?;
    let read = records_read() - before;
    require!("patient", read < RECORDS / 2, "{read} records were replayed, though the store came back");
    recovery(load).await
}

/// Its answers take up to just short of the time after which a request fails.
fn slow_store() -> Fault {
    Fault::Network(vec![Condition { from: Parties::STORE, to: !Parties::STORE, effect: Effect::Delay(2_900) }])
}

/// Restarts the cluster on a log that has been changed. It must complain in these words, and show nothing.
async fn tampered(cluster: &Arc<Cluster>, log: &SimLog, change: impl FnOnce(&mut Vec<Logged>), words: &str) -> Verdict {
    let (world, everything) = (&cluster.world, Fault::Crash(cluster.nodes_where(|_| true), Disk::Intact));
    let original = everything.clone().during(cluster, async {
        world.sleep(A_WHILE).await;
        let original = log.records();
        log.tamper(change);
        original
    });
    let original = original.await;
    let wanted = Wanted { wait: PATIENCE, ..Wanted::default() };
    let outcome = client::read(cluster, GATEWAYS[0], Question::Summary, wanted).await.map(|answer| answer.stamp);
    require!("halts", outcome.is_err(), "it answered {outcome:?}");
    let complaints = world.observer.take_warnings(words);
    require!("halts", complaints > 0, "nobody said that {words}");
    everything.during(cluster, async { log.tamper(|records| *records = original) }).await;
    Ok(())
}
