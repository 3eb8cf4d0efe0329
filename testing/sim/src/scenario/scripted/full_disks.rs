//! Witnesses' disks that have a size, and what they and the store must keep so that the logs can always be rebuilt.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use futures::FutureExt;
use tidewater_host::{LogName, Room, WitnessDisk, race};
use tidewater_model::{Batch, Change, Record, Source};
use tidewater_protocol::control::{ControlRecord, ReplicaState};
use tidewater_protocol::settings::Limits;

use super::witnesses::all_workers;
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, recovery, require};
use crate::client;
use crate::cluster::{Cluster, GATEWAYS};
use crate::faults::{DAMAGED_CHECKPOINTS, Disk, Fault, damage_witness};
use crate::load::Load;
use crate::setup::{Setup, pick};
use crate::stream::{Shape, Write};
use crate::world::{CHECKPOINTS, Effect, Parties};

const DISK_BYTES: u64 = 500_000;
const SAVED: &str = "records in whole checkpoints";
const WRITE_PAUSE: Duration = Duration::from_millis(300);

pub(crate) fn setup(rng: &mut Rng) -> Setup {
    let (replicas, coordinators) = (pick(rng, [1, 2, 2]), pick(rng, [2, 3]));
    let mut setup = Setup { replicas, coordinators, spares: 0, ..Setup::draw(rng, 2, Shape::Circles(100)) };
    (setup.is_shuffled, setup.settings.window) = (false, None);
    setup.settings.checkpoint_interval = Duration::from_secs(1);
    setup.settings.limits = Limits { snapshot_records: 100, base_part_bytes: 100, ..Limits::default() };
    setup
}

/// Writes stop short of a full disk, and stay so for longer than the margin could take the control log's records.
pub(crate) async fn full_witnesses(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    begin(load).await?;
    let filling = async {
        require!("refuses", !write_bytes(cluster, DISK_BYTES).await?, "more was acknowledged than a disk holds");
        let end = world.control.end();
        while control_bytes_after(cluster, end) < DISK_BYTES / 4 {
            for _ in 0..50 {
                world.control.push(world, &ControlRecord::Marker.encode());
            }
            world.sleep(Duration::from_secs(1)).await;
        }
        rebuildable(cluster)
    };
    match world.rng().u8(..3) {
        0 => Fault::DeadStore.during(cluster, filling).await?,
        1 => {
            world.observer.count("full stores", 1_u64);
            *world.read_only.lock() = Some(Parties::nodes(all_workers(cluster)));
            filling.await?;
            *world.read_only.lock() = None;
        }
        _ => {
            world.observer.count(DAMAGED_CHECKPOINTS, 1_u64);
            race(filling, keep_losing_new_sequencers(cluster)).await?;
        }
    }
    takes_writes(cluster).await?;
    if world.observer.times(DAMAGED_CHECKPOINTS) > 0 {
        world.observer.take_warnings("not trimmed until the store has a whole checkpoint");
    }
    recovery(load).await
}

/// One ordinary fault lasts while several disks' worth is written.
pub(crate) async fn spared_witnesses(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    begin(load).await?;
    let active = cluster.active_coordinator();
    let collecting = async {
        let epoch = cluster.control().replica(0).checkpoints[0].epoch.clone();
        let garbage = tidewater_protocol::store::checkpoint_keys::probe_key(&epoch);
        world.sleep(A_WHILE).await;
        world.store.objects.lock().insert(garbage.clone(), "".into());
        takes_writes(cluster).await?;
        require!("collected", !stored_keys(cluster).contains(&garbage), "{garbage} is left");
        Ok(())
    };
    match world.rng().usize(..2 * cluster.control().replicas().len()) {
        0 => {
            world.observer.count("coordinators without the store", 1_u64);
            Fault::between(Parties::node(active), Parties::STORE, Effect::Lose(100))
                .during(cluster, collecting)
                .await?;
            // It could not see that any checkpoint is whole, and so has kept everything.
            cluster.node(active).witness_disk.size.lock().take();
            world.sleep(A_WHILE).await;
            world.observer.take_warnings("no space is left");
        }
        1 => {
            let disk = cluster.node(active).witness_disk;
            *disk.size.lock() = Some(5);
            collecting.await?;
            require!("takes over", cluster.active_coordinator() != active, "a full coordinator stays active");
            // Its backlog goes into one sync, which may have 64 MiB, and so is larger than these disks.
            *disk.size.lock() = Some(4 * DISK_BYTES);
            takes_writes(cluster).await?;
            let room = Room::of_disk(4 * DISK_BYTES, 4 * DISK_BYTES - disk.contents.bytes());
            let end = disk.contents.summary().await.unwrap_or_default().anchors.updates.position;
            let has_caught_up = room < Room::Margin && end + 10 > world.updates.end();
            require!("progress", has_caught_up, "a disk that has room again is at {end}, with {room:?}");
            world.observer.count("full coordinators", world.observer.take_warnings("no space is left") as u64);
        }
        _ => {
            world.observer.count("replicas that stayed down", 1_u64);
            Fault::Crash(cluster.workers_of(1), Disk::Lost).during(cluster, collecting).await?;
        }
    }
    recovery(load).await
}

pub(crate) async fn damaged_witnesses(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    begin(load).await?;
    *world.read_only.lock() = Some(Parties::nodes(all_workers(cluster)));
    write_bytes(cluster, DISK_BYTES / 20).await?;
    for node in cluster.coordinators() {
        damage_witness(cluster, node);
        client::write(cluster, &GATEWAYS, &large_write()).await;
        world.sleep(A_WHILE).await;
        rebuildable(cluster)?;
    }
    *world.read_only.lock() = None;
    world.observer.take_warnings("a bad sector");
    recovery(load).await
}

pub(crate) async fn lost_bases(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    begin(load).await?;
    world.observer.count(DAMAGED_CHECKPOINTS, 1_u64);
    world.store.objects.lock().retain(|key, _| !key.contains(".base-"));
    client::write(cluster, &GATEWAYS, &Write::flag("analyst", 1)).await;
    world.sleep(A_WHILE).await;
    let (control, listed) = (cluster.control(), stored_keys(cluster));
    let is_saved = |replica: &ReplicaState| control.is_whole_in(&replica.checkpoints[0], &listed);
    require!("saved", control.replicas().iter().all(is_saved), "deltas are added to a base that is lost");
    recovery(load).await
}

async fn begin(load: &Load) -> Verdict {
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    for node in load.cluster.coordinators() {
        *load.cluster.node(node).witness_disk.size.lock() = Some(DISK_BYTES);
    }
    recovery(load).await?;
    rebuildable(&load.cluster)
}

/// It has the same ids each time, so the log grows and the graph's deltas do not.
fn large_write() -> Write {
    let expiries = (0..250).map(|number| Change::Expire { src: u64::MAX - number, dst: u64::MAX / (number + 2) });
    let source = Source::new("large").expect("it is a valid name");
    Write { record: Record::Batch(Batch::numbered(source, 0, expiries)), object: None }
}

/// Returns whether so much was acknowledged before a refusal that lasted.
async fn write_bytes(cluster: &Cluster, bytes: u64) -> Result<bool, crate::Violation> {
    let write = large_write();
    for _ in 0..=bytes / write.record.encode().len() as u64 {
        if cluster.world.within(PATIENCE, client::write(cluster, &GATEWAYS, &write)).await.is_none() {
            return Ok(false);
        }
        rebuildable(cluster)?;
        cluster.world.sleep(WRITE_PAUSE).await;
    }
    Ok(true)
}

async fn takes_writes(cluster: &Cluster) -> Verdict {
    require!("progress", write_bytes(cluster, 3 * DISK_BYTES).await?, "writes are refused for good");
    Ok(())
}

/// Checkpoints are logged, and the store then loses one object of each.
async fn keep_losing_new_sequencers(cluster: &Cluster) -> Verdict {
    let (world, mut position) = (&cluster.world, cluster.world.control.end());
    loop {
        position += 1;
        let record = ControlRecord::decode(&world.control.record(position).await);
        if let Ok(ControlRecord::Checkpoint { epoch, .. }) = record {
            let control = cluster.control();
            let newest = control.checkpoints().find(|kept| kept.epoch.number == epoch);
            newest.and_then(|it| world.store.objects.lock().remove(&it.key_of(&it.sequencer_name())));
        }
    }
}

fn control_bytes_after(cluster: &Cluster, position: u64) -> u64 {
    cluster.world.control.records().iter().skip(position as usize).map(|logged| logged.payload.len() as u64).sum()
}

fn stored_keys(cluster: &Cluster) -> BTreeSet<String> {
    cluster.world.store.objects.lock().keys().filter(|key| key.starts_with(CHECKPOINTS)).cloned().collect()
}

/// Each acknowledged write is in a checkpoint of which the store has had every object, or on half of the disks at least.
fn rebuildable(cluster: &Cluster) -> Verdict {
    let (control, listed) = (cluster.control(), stored_keys(cluster));
    let whole = control.checkpoints().filter(|kept| control.may_be_whole_in(kept, &listed));
    let (observer, saved) = (&cluster.world.observer, whole.map(|kept| kept.cutoff).max().unwrap_or(0));
    observer.count(SAVED, saved.saturating_sub(observer.times(SAVED)));
    let disks = Vec::from_iter(cluster.coordinators().into_iter().map(|node| cluster.node(node).witness_disk));
    let acknowledged = Vec::from_iter(cluster.history.acknowledgements.lock().iter().map(|it| it.position));
    for position in acknowledged.into_iter().filter(|&position| position > observer.times(SAVED)) {
        let next =
            disks.iter().filter_map(|it| it.contents.read_after(LogName::Updates, position - 1).now_or_never()?.ok());
        let copies = next.filter(|records| records.first().is_some_and(|it| it.anchor.position == position)).count();
        require!(
            "kept",
            2 * copies >= disks.len(),
            "position {position} is in no whole checkpoint, and on {copies} disks"
        );
    }
    Ok(())
}
