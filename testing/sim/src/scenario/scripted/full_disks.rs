//! Seats whose disks have a size, on the real log.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use tidewater_host::{LogName, race};
use tidewater_model::{Batch, Change, Record, Source};
use tidewater_protocol::control::{ControlRecord, ReplicaState};
use tidewater_protocol::settings::Limits;

use super::anchors::all_workers;
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, recoverable, recovery, require};
use crate::client;
use crate::cluster::{Cluster, GATEWAYS};
use crate::faults::{DAMAGED_CHECKPOINTS, Disk, Fault};
use crate::load::Load;
use crate::seat_faults::{FULL_SEATS, HARMED_SEATS};
use crate::setup::{Setup, pick};
use crate::stream::{Shape, Write};
use crate::world::{CHECKPOINTS, Effect, Parties, SEATS};

const DISK_BYTES: u64 = 600_000;
const WRITE_PAUSE: Duration = Duration::from_millis(300);

pub(crate) fn setup(rng: &mut Rng) -> Setup {
    let (replicas, coordinators) = (pick(rng, [1, 2, 2]), pick(rng, [2, 3]));
    let mut setup = Setup { replicas, coordinators, spares: 0, ..Setup::draw(rng, 2, Shape::Circles(100)) };
    (setup.is_shuffled, setup.settings.window) = (false, None);
    setup.settings.checkpoint_interval = Duration::from_secs(1);
    // Only a disk that is filling has anything trimmed.
    setup.settings.trim_after = Some(Duration::from_secs(3600));
    setup.settings.limits =
        Limits { snapshot_records: 100, control_records_kept: 100, base_part_bytes: 100, ..Limits::default() };
    setup
}

/// Writes stop short of a full disk, and stay so for longer than the margin could take the control log's records.
pub(crate) async fn full_seats(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    begin(load).await?;
    let filling = async {
        require!("refuses", !write_bytes(cluster, DISK_BYTES).await?, "more was acknowledged than a disk holds");
        let (end, host) = (world.control.end(), client::operator_host(cluster));
        while control_bytes_after(cluster, end) < DISK_BYTES / 4 {
            let appends = (0..50).map(|_| host.control.append(ControlRecord::Greeting(u64::MAX).encode()));
            let outcomes = futures::future::join_all(appends).await;
            require!("progress", outcomes.iter().any(Result::is_ok), "control records get {:?}", outcomes[0]);
            world.sleep(Duration::from_secs(1)).await;
        }
        recoverable(cluster)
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

/// One ordinary fault lasts while several disks' worth is written. Of two replicas, one is lost in every run.
pub(crate) async fn spared_seats(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    begin(load).await?;
    let active = cluster.active_coordinator();
    let collecting = async || {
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
                .during(cluster, collecting())
                .await?;
        }
        1 => {
            world.observer.count(FULL_SEATS, 1_u64);
            let seat = world.seats.get(world.rng().usize(..SEATS));
            seat.disk.lock().size = Some(5);
            collecting().await?;
            seat.disk.lock().size = Some(DISK_BYTES);
            takes_writes(cluster).await?;
            let status = seat.running.expect("it has not been stopped").1.status(LogName::Updates);
            let has_caught_up = status.problem.is_none() && status.last + 10 > world.updates.end();
            require!("progress", has_caught_up, "a disk that has room again has {status:?}");
        }
        _ => {}
    }
    if cluster.control().replicas().len() > 1 {
        world.observer.count("replicas that stayed down", 1_u64);
        Fault::Crash(cluster.workers_of(1), Disk::Lost).during(cluster, collecting()).await?;
    }
    recovery(load).await
}

pub(crate) async fn lost_bases(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    settle(load).await?;
    world.observer.count(DAMAGED_CHECKPOINTS, 1_u64);
    world.store.objects.lock().retain(|key, _| !key.contains(".base-"));
    client::write(cluster, &GATEWAYS, &Write::flag("analyst", 1)).await;
    world.sleep(A_WHILE).await;
    let (control, listed) = (cluster.control(), stored_keys(cluster));
    let is_saved = |replica: &ReplicaState| control.is_whole_in(&replica.checkpoints[0], &listed);
    require!("saved", control.replicas().iter().all(is_saved), "deltas are added to a base that is lost");
    recovery(load).await
}

async fn settle(load: &Load) -> Verdict {
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await
}

async fn begin(load: &Load) -> Verdict {
    let world = &load.cluster.world;
    (0..SEATS).for_each(|seat| world.seats.get(seat).disk.lock().size = Some(DISK_BYTES));
    world.observer.count(HARMED_SEATS, 1_u64);
    settle(load).await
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
        cluster.world.sleep(WRITE_PAUSE).await;
    }
    Ok(true)
}

async fn takes_writes(cluster: &Cluster) -> Verdict {
    let (is_taken, world, control) = (write_bytes(cluster, 3 * DISK_BYTES).await?, &cluster.world, cluster.control());
    let points = Vec::from_iter(control.replicas().iter().map(ReplicaState::trim_point));
    let used = Vec::from_iter((0..SEATS).map(|seat| world.seats.get(seat).disk.lock().bytes()));
    let (trim, end) = (world.updates.last_trim(), world.updates.end());
    require!("progress", is_taken, "writes are refused for good: {used:?} bytes, {trim:?} of {end}, and {points:?}");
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

/// One replica's workers are heard, and compute nothing, as in a recovery that takes too long. A disk's worth is written.
pub(crate) async fn stuck_replica(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    begin(load).await?;
    let writing = write_bytes(cluster, DISK_BYTES);
    let is_taken = Fault::Stall(cluster.workers_of(1)).during(cluster, writing).await?;
    require!("progress", is_taken, "writes are refused for good, with {:?} trimmed", cluster.world.updates.last_trim());
    recovery(load).await
}
