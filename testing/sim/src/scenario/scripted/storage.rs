//! Scenarios in which the store or a log fails.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tidewater_engine::{ControlRecord, SkipError, Wanted, WorkerStatus};
use tidewater_host::Store;
use tidewater_model::{BulkChunk, Edge, Record, Source};

use crate::checks::{FOREIGN_STORE, PATIENCE, Verdict, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS, Role, address, name};
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;
use crate::world::{Condition, Effect, Logged, Parties, RECORDS_READ, SimLog};

use super::{A_WHILE, undisturbed, warm_up};

/// Supersteps go on while the store is dead, and checkpoints catch up afterwards.
pub(crate) async fn dead_store(load: &Load) -> Verdict {
    let epoch = warm_up(load).await?.layout.epoch.number;
    load.stream.lock().has_imports = false;
    // An import that was on its way has to be read from the store.
    load.cluster.world.sleep(Duration::from_secs(1)).await;
    Fault::DeadStore.during(&load.cluster, undisturbed(load, epoch)).await?;
    recovery(load).await
}

/// One node's store is not the cluster's, from its start or from the middle of its run. It says so, and is left out.
pub(crate) async fn private_store(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    warm_up(load).await?;
    let (worker, newcomer) = (any(&cluster.workers(), &mut rng), cluster.add(Role::Worker));
    let node = pick(&mut rng, [worker, worker, newcomer, COORDINATORS[0], COORDINATORS[1], GATEWAYS[1]]);
    let going_on = async {
        cluster.boot(newcomer);
        if node == GATEWAYS[1] {
            let key = "imports/unseen";
            let outcome = cluster.reader(node).await.store().put(key, Bytes::new()).await;
            require!("left out", outcome.is_err(), "{key} was taken to be stored");
        }
        load.during(world.sleep(A_WHILE * 3)).await;
        let cutoff = progress(load, GATEWAYS[0]).await?.stamp.cutoff;
        world.sleep(A_WHILE * 2).await;
        let control = cluster.control();
        let saved = control.replica(0).checkpoints.first().map(|newest| newest.cutoff);
        require!("checkpointed", saved >= Some(cutoff), "{saved:?} is the newest checkpoint, and not {cutoff}");
        let members = &control.replica(0).epoch.as_ref().expect("it has a checkpoint").members;
        let is_in =
            members.iter().any(|member| member.name == name(node)) || control.coordinator == Some(address(node, 0));
        require!("left out", !is_in, "node {node} still takes part");
        let says_so = world.observer.has_warned(FOREIGN_STORE);
        require!("left out", says_so, "nobody said that a {FOREIGN_STORE}");
        let status = control.worker_statuses.get(&name(node)).copied();
        let is_told = ![worker, newcomer].contains(&node) || status == Some(WorkerStatus::ForeignStore);
        require!("status", is_told, "of node {node} it says {status:?}");
        Ok(())
    };
    Fault::PrivateStore { nodes: vec![node], is_copy: rng.bool() }.during(cluster, going_on).await?;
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
    let says_so = |logged: &Logged| matches!(ControlRecord::decode(&logged.payload), Ok(ControlRecord::Halt { .. }));
    require!("halts", cluster.world.control.records().iter().any(says_so), "the control log does not say so");
    recovery(load).await
}

/// An import's object goes missing before it is read. The cluster halts and says so, until the object is put back.
pub(crate) async fn lost_import(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let edge = Edge { src: 1, dst: 2, weight: 1, time: 0 };
    let (chunk, object) = BulkChunk::pack(Source::new("import").expect("it is a valid name"), 0, &[edge]);
    cluster.history.objects.lock().insert(chunk.key(), object.clone());
    client::write(cluster, &GATEWAYS, &Write { record: Record::Bulk(chunk.clone()), object: None }).await;
    world.sleep(A_WHILE).await;
    let (halted, words) = (cluster.control().replica(0).halted.clone(), chunk.key());
    require!("halts", halted.as_ref().is_some_and(|halt| halt.reason.contains(&words)), "it says {halted:?}");
    world.observer.take_warnings(&words);
    world.store.objects.lock().insert(chunk.key(), object);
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
        world.store.objects.lock().insert(chunk.key(), object.slice(1..));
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
    world.store.objects.lock().insert(chunk.key(), object);
    progress(load, GATEWAYS[0]).await?;
    world.observer.take_warnings(&format!("position {position} of the update log"));
    restart().await;
    recovery(load).await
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
