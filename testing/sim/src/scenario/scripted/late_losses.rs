//! Scenarios in which a lost write's only witness speaks late. The cluster must halt, and go on when the loss is accepted.

use std::time::Duration;

use tidewater_engine::{Control, SkipError};
use tidewater_model::{Position, Record};

use super::logs::{restart_all, roll_back};
use super::witnesses::{all_workers, crash_all};
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require};
use crate::client;
use crate::cluster::{Cluster, GATEWAYS, Role};
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::stream::Write;
use crate::world::{Effect, Parties};

/// More than a leader remembers.
const MANY_RECORDS: usize = 1100;

/// Has a write acknowledged that the judges know nothing of, since it is the cluster that has to miss it.
async fn write_to_lose(cluster: &Cluster) -> Position {
    let position = client::write(cluster, &GATEWAYS[..1], &Write::flag("lost", 1)).await;
    cluster.history.acknowledgements.lock().retain(|it| it.position != position);
    position
}

/// The same while every worker is away, so that no superstep takes it.
async fn unread_write(load: &Load) -> Result<Position, Violation> {
    let cluster = &load.cluster;
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    all_workers(cluster).into_iter().for_each(|node| cluster.crash(node));
    cluster.world.sleep(A_WHILE).await;
    Ok(write_to_lose(cluster).await)
}

fn boot_all(load: &Load) {
    load.cluster.nodes_where(|_| true).into_iter().for_each(|node| load.cluster.boot(node));
}

async fn halts_with_advice(cluster: &Cluster, position: Position) -> Verdict {
    let advice = format!("tidewater skip {position} --accept-loss");
    let halting = async {
        while !cluster.control().halt_in_force().is_some_and(|halt| halt.reason.contains(&advice)) {
            cluster.world.sleep(Duration::from_secs(1)).await;
        }
    };
    let has_halted = cluster.world.within(PATIENCE, halting).await.is_some();
    require!("halts", has_halted, "the control log says {:?}", cluster.control().halt_in_force());
    Ok(())
}

/// The halt outlasts the workers, and ends when its advice is followed. The loss is not brought up again.
async fn goes_on_only_when_accepted(load: &Load, position: Position) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let declared = cluster.control().declared;
    Fault::Crash(all_workers(cluster), Disk::Lost).during(cluster, async {}).await;
    load.during(world.sleep(A_WHILE * 4)).await;
    require!("halts", cluster.control().declared == declared, "it went on when the workers were restarted");

    let control = Control::connect(&client::operator_host(cluster)).await.expect("the control log is sound");
    let outcomes = [control.skip(position, false).await, control.skip(position, true).await];
    require!("skips", matches!(outcomes, [Ok(Err(SkipError::WouldLose(..))), Ok(Ok(()))]), "it says {outcomes:?}");
    progress(load, GATEWAYS[1]).await?;
    require!("halts", world.observer.take_warnings("the update log is not what it was") > 0, "nobody said why");
    restart_all(cluster, Disk::Intact, || ()).await;
    recovery(load).await
}

/// A write's gateway stops at once, and the update log loses it under running coordinators. The other gateway fills its
/// place. Nothing is served from there on.
pub(crate) async fn stopped_gateway(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let position = unread_write(load).await?;
    cluster.crash(GATEWAYS[0]);
    world.updates.tamper(|log| log.truncate(position as usize - 1));
    world.within(A_WHILE, client::write(cluster, &GATEWAYS[1..], &Write::flag("later", 2))).await;
    boot_all(load);
    halts_with_advice(cluster, position).await?;
    require!("refuses", cluster.control().declared.cutoff < position, "another record was served at {position}");
    goes_on_only_when_accepted(load, position).await
}

/// The same, but the gateway runs on. It writes just before and just after, so that it never notes the lost write.
pub(crate) async fn later_write(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let earlier = unread_write(load).await?;
    let position = write_to_lose(cluster).await;
    world.updates.tamper(|log| log.truncate(earlier as usize));
    (earlier..position).for_each(|_| _ = world.updates.push(world, &Record::Advance(0).encode()));
    world.within(A_WHILE, client::write(cluster, &GATEWAYS[..1], &Write::flag("later", 2))).await;
    world.sleep(A_WHILE).await;
    boot_all(load);
    halts_with_advice(cluster, position).await?;
    require!("refuses", cluster.control().declared.cutoff < position, "another record was served at {position}");
    goes_on_only_when_accepted(load, position).await
}

/// The cluster starts without the store, on a log that has lost a write. Before the coordinators see its receipt, many
/// records are served, or the workers recover from a later checkpoint.
pub(crate) async fn old_receipt(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let (position, is_checkpointed) = (unread_write(load).await?, world.rng().bool());
    crash_all(cluster);
    let starting = async {
        restart_all(cluster, Disk::Intact, || world.updates.tamper(|log| log.truncate(position as usize - 1))).await;
        progress(load, GATEWAYS[0]).await
    };
    let going_on = async {
        Fault::DeadStore.during(cluster, starting).await?;
        if is_checkpointed {
            load.during(world.sleep(A_WHILE * 4)).await;
            let is_saved = cluster.control().checkpoints().any(|checkpoint| checkpoint.cutoff > position);
            world.observer.count("losses behind a checkpoint", is_saved);
            Fault::Crash(all_workers(cluster), Disk::Intact).during(cluster, world.sleep(A_WHILE)).await;
            load.during(world.sleep(A_WHILE * 4)).await;
            return Ok(());
        }
        (0..MANY_RECORDS).for_each(|_| _ = world.updates.push(world, &Record::Advance(0).encode()));
        progress(load, GATEWAYS[0]).await.map(drop)
    };
    let coordinators = Parties::nodes(cluster.nodes_where(|it| it.role == Role::Coordinator));
    Fault::between(coordinators, Parties::STORE, Effect::Lose(100)).during(cluster, going_on).await?;
    halts_with_advice(cluster, position).await?;
    goes_on_only_when_accepted(load, position).await
}

/// Both logs lose a write that was taken while the store was out. The cluster goes on with other disks, and then a worker
/// returns with one that has noted it.
pub(crate) async fn late_worker(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let writing = async {
        let (control_end, position) = (world.control.end(), write_to_lose(cluster).await);
        crash_all(cluster);
        world.sleep(A_WHILE).await;
        (control_end, position)
    };
    let writing = Fault::DeadStore.during(cluster, writing);
    let (control_end, position) = Fault::Stall(all_workers(cluster)).during(cluster, writing).await;
    crash_all(cluster);
    let has_note = |&node: &usize| cluster.node(node).disk.objects.lock().keys().any(|key| key.contains("entrusted"));
    let witness = all_workers(cluster).into_iter().find(has_note).expect("the write had a witness");
    let disk = cluster.node(witness).disk.objects.lock().clone();
    let logs = [&world.updates, &world.control];
    restart_all(cluster, Disk::Lost, || roll_back(logs, [position - 1, control_end])).await;

    // The log then stays short of the write, or passes it, or does so with later writes noted in the control log.
    match world.rng().u8(..3) {
        0 => world.sleep(A_WHILE * 4).await,
        1 => drop(progress(load, GATEWAYS[0]).await?),
        _ => {
            progress(load, GATEWAYS[0]).await?;
            Fault::DeadStore.during(cluster, progress(load, GATEWAYS[0])).await?;
        }
    }
    let returning = async { *cluster.node(witness).disk.objects.lock() = disk };
    Fault::Crash(vec![witness], Disk::Intact).during(cluster, returning).await;
    halts_with_advice(cluster, position).await?;
    world.observer.take_warnings("until its `dir` is emptied");
    goes_on_only_when_accepted(load, position).await
}
