//! Scenarios in which the store answers, but not with the truth, and in which a recovery must do without some of it.

use std::time::Duration;

use bytes::Bytes;
use tidewater_host::Store;
use tidewater_model::{BulkChunk, Edge, Record, Source};
use tidewater_protocol::control::{Checkpoint, ControlRecord};

use super::logs::refuses_writes;
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, progress, recovery, require};
use crate::client;
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS, Role};
use crate::faults::{DAMAGED_CHECKPOINTS, Disk, Fault, PRIVATE_STORE, any};
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;
use crate::world::{CHECKPOINTS, Logged};

/// Every node finds the same empty store, for long enough to fill it with checkpoints. It makes no difference whether
/// the nodes restart meanwhile, or are told to trim no more.
pub(crate) async fn unmounted_store(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    settle(load).await?;
    let (everyone, write) = (cluster.nodes_where(|_| true), import(cluster, "unmounted"));
    let unmounted = async {
        let restarts_all = world.rng().bool();
        if restarts_all {
            cluster.setup.lock().settings.trim_after = None;
            Fault::Crash(cluster.nodes_where(|_| true), Disk::Intact).during(cluster, async {}).await;
        }
        let writing = world.within(A_WHILE * 5, client::write(cluster, &GATEWAYS, &write));
        require!("saved", load.during(writing).await.is_none(), "a chunk was acknowledged into the empty store");
        // Coordinators that have started on it cannot know whether their logs have been rebuilt.
        if restarts_all { refuses_writes(load, &GATEWAYS).await } else { progress(load, GATEWAYS[0]).await.map(drop) }
    };
    Fault::PrivateStore { nodes: everyone, is_copy: false }.during(cluster, unmounted).await?;
    acknowledged(cluster, &write).await?;
    recovery(load).await
}

/// The store is lost for good, and an operator does what the refusal says.
pub(crate) async fn adopted_store(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    settle(load).await?;
    world.observer.count(DAMAGED_CHECKPOINTS, 1_u64);
    world.store.objects.lock().clear();
    let refusal = cluster.frontend(GATEWAYS[0]).await.writer.store().put("log/unsaved", Bytes::new()).await;
    let said = refusal.err().map(|error| error.to_string()).unwrap_or_default();
    let key = said.split(' ').find(|word| word.starts_with("clusters/"));
    require!("saved", key.is_some(), "the refusal names no way out: {said}");
    world.store.objects.lock().extend(key.map(|key| (key.to_owned(), Bytes::new())));
    Fault::Crash(cluster.workers(), Disk::Intact).during(cluster, async {}).await;
    acknowledged(cluster, &import(cluster, "adopted")).await?;
    recovery(load).await?;
    Fault::Crash(cluster.workers(), Disk::Lost).during(cluster, async {}).await;
    recovery(load).await
}

/// The gateways and coordinators have a fresh copy of the store, and no worker is there to say so.
pub(crate) async fn copy_beside_coordinators(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    settle(load).await?;
    let write = import(cluster, "copied");
    let on_a_copy = Fault::PrivateStore { nodes: [COORDINATORS, GATEWAYS].concat(), is_copy: true };
    let writing = on_a_copy.during(cluster, world.within(A_WHILE * 4, client::write(cluster, &GATEWAYS, &write)));
    let workers = cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare));
    let position = Fault::Crash(workers, Disk::Intact).during(cluster, writing).await;
    require!("saved", position.is_none(), "a chunk was acknowledged into a copy of the store");
    acknowledged(cluster, &write).await?;
    recovery(load).await
}

/// During a recovery the store says of every object, or of some at random, that there is none. Nobody does anything.
pub(crate) async fn denying_store(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    settle(load).await?;
    // It looks to the nodes as if objects were lost, or some of them had another store.
    [DAMAGED_CHECKPOINTS, PRIVATE_STORE].into_iter().for_each(|fault| world.observer.count(fault, 1_u64));
    world.store.flaws.lock().denied_percent = pick(&mut rng, [100, 100, 90, 50]);
    Fault::Crash(vec![any(&cluster.workers(), &mut rng)], Disk::Lost).during(cluster, async {}).await;
    world.sleep_between(Duration::from_secs(1), A_WHILE * 5).await;
    world.store.flaws.lock().denied_percent = 0;
    recovery(load).await?;
    world.observer.count("halts that ended by themselves", has_ever_halted(cluster));
    world.observer.take_warnings("no checkpoint can be read");
    Ok(())
}

/// The first download of a chunk has a wrong byte, and so has that of every object of the checkpoints.
pub(crate) async fn bad_download(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    settle(load).await?;
    let write = import(cluster, "spoiled");
    world.store.flaws.lock().spoiled_once.extend(write.object.iter().map(|(chunk, _)| cluster.key_of(chunk)));
    acknowledged(cluster, &write).await?;
    progress(load, GATEWAYS[0]).await?;
    require!("patient", world.store.flaws.lock().spoiled_once.is_empty(), "nobody has read the chunk");
    let spoil = async {
        let keys = Vec::from_iter(world.store.objects.lock().keys().cloned());
        world.store.flaws.lock().spoiled_once.extend(keys.into_iter().filter(|key| key.starts_with(CHECKPOINTS)));
    };
    Fault::Crash(cluster.workers(), Disk::Lost).during(cluster, spoil).await;
    recovery(load).await?;
    require!("patient", !has_ever_halted(cluster), "it halted");
    Ok(())
}

/// A missing import is put back. Either nothing else is done, or every worker is replaced by one with a new name.
pub(crate) async fn returning_import(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    settle(load).await?;
    let Write { record, object } = import(cluster, "returning");
    let (chunk, object) = object.expect("an import has one");
    client::write(cluster, &GATEWAYS, &Write { record, object: None }).await;
    world.sleep(A_WHILE).await;
    let epoch = cluster.control().epoch_number();
    world.sleep(A_WHILE * 4).await;
    let control = cluster.control();
    require!("halts", control.halt_in_force().is_some() && control.epoch_number() == epoch, "it has not stayed halted");
    if world.rng().bool() {
        for old in cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare)) {
            let role = cluster.node(old).role;
            cluster.crash(old);
            cluster.remove(old);
            cluster.boot(cluster.add(role));
        }
    }
    world.store.objects.lock().insert(cluster.key_of(&chunk), object);
    recovery(load).await?;
    world.observer.take_warnings(&cluster.key_of(&chunk));
    Ok(())
}

/// The log is trimmed, the workers lose their disks, and one base of the newest checkpoint gives errors for good.
pub(crate) async fn unreadable_object(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    settle(load).await?;
    let key = newest_object(cluster, |checkpoint| format!("{}.base-1", checkpoint.base));
    world.store.flaws.lock().unreadable.insert(key);
    Fault::Crash(cluster.workers(), Disk::Lost).during(cluster, async {}).await;
    recovery(load).await
}

/// The store is down and the log is trimmed, so no epoch can recover without a worker that has been away for a while.
pub(crate) async fn returning_cache(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    settle(load).await?;
    let worker = vec![any(&cluster.workers(), &mut rng)];
    let away = if rng.bool() { Fault::Freeze(worker) } else { Fault::Crash(worker, Disk::Intact) };
    let outage = async {
        away.during(cluster, world.sleep_between(A_WHILE, A_WHILE * 4)).await;
        progress(load, GATEWAYS[0]).await
    };
    Fault::DeadStore.during(cluster, outage).await?;
    recovery(load).await
}

/// The store dies before an epoch that has taken a worker back has saved anything. Then one of its workers falls silent.
pub(crate) async fn silence_in_an_outage(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    settle(load).await?;
    let workers = cluster.workers();
    let all_are_back = async || {
        let waiting = async {
            while cluster.control().members().count() < workers.len() {
                world.sleep(Duration::from_millis(1)).await;
            }
        };
        require!("rejoins", world.within(PATIENCE, waiting).await.is_some(), "a worker is still kept out");
        Ok(())
    };
    let away = load.during(world.sleep(A_WHILE * 4));
    Fault::Crash(vec![any(&workers, &mut rng)], Disk::Lost).during(cluster, away).await;
    all_are_back().await?;
    let outage = async {
        progress(load, GATEWAYS[0]).await?;
        Fault::Freeze(vec![any(&workers, &mut rng)]).during(cluster, progress(load, GATEWAYS[0])).await?;
        all_are_back().await?;
        progress(load, GATEWAYS[0]).await
    };
    Fault::DeadStore.during(cluster, outage).await?;
    recovery(load).await
}

/// One of two replicas is down. The other loses its leader's disk, and the object by which its checkpoint is known.
pub(crate) async fn lone_survivor(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    settle(load).await?;
    let alone = async {
        acknowledged(cluster, &import(cluster, "alone")).await?;
        let cutoff = progress(load, GATEWAYS[0]).await?.stamp.cutoff;
        load.during(world.sleep(A_WHILE * 2)).await;
        world.sleep(A_WHILE).await;
        require!("checkpointed", cluster.control().replica(0).saved_cutoff() >= Some(cutoff), "nothing is saved");
        world.observer.count(DAMAGED_CHECKPOINTS, 1_u64);
        let key = newest_object(cluster, |Checkpoint { base, head, .. }| match head > base {
            true => format!("{head}.delta-0"),
            false => format!("{base}.base-0"),
        });
        world.store.objects.lock().remove(&key);
        Fault::Crash(cluster.workers_of(0), Disk::Lost).during(cluster, async {}).await;
        progress(load, GATEWAYS[0]).await
    };
    Fault::Crash(cluster.workers_of(1), Disk::Intact).during(cluster, alone).await?;
    recovery(load).await
}

/// Runs until the log has been trimmed, if it is to be, and the cluster is idle with everything saved.
async fn settle(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    while cluster.setup.lock().settings.trim_after.is_some() && world.updates.last_trim().0 <= 1 {
        load.during(world.sleep(A_WHILE)).await;
    }
    recovery(load).await
}

/// A bulk import of one call.
fn import(cluster: &Cluster, source: &str) -> Write {
    let edge = Edge { src: 1, dst: 2, weight: 1, time: 0 };
    let (chunk, object) = BulkChunk::pack(Source::new(source).expect("it is a valid name"), 0, &[edge]);
    cluster.history.objects.lock().insert(chunk.digest.to_string(), object.clone());
    Write { record: Record::Bulk(chunk.clone()), object: Some((chunk, object)) }
}

async fn acknowledged(cluster: &Cluster, write: &Write) -> Verdict {
    let position = cluster.world.within(PATIENCE, client::write(cluster, &GATEWAYS, write)).await;
    require!("progress", position.is_some(), "a chunk is still refused");
    Ok(())
}

/// The key of an object of replica 0's newest checkpoint.
fn newest_object(cluster: &Cluster, name: impl Fn(&Checkpoint) -> String) -> String {
    let newest = cluster.control().replica(0).checkpoints[0].clone();
    let ending = format!("-{:016x}/{}", newest.epoch.nonce, name(&newest));
    cluster.world.store.objects.lock().keys().find(|key| key.ends_with(&ending)).expect("it is whole").clone()
}

fn has_ever_halted(cluster: &Cluster) -> bool {
    let is_halt = |logged: &Logged| matches!(ControlRecord::decode(&logged.payload), Ok(ControlRecord::Halt { .. }));
    cluster.world.control.records().iter().any(is_halt)
}
