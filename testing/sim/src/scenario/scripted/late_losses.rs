//! Scenarios in which another record has taken a lost write's place. The cluster must halt, and go on when the loss is accepted.

use std::sync::Arc;
use std::time::Duration;

use tidewater_cluster::control::Control;
use tidewater_model::{Position, Record};
use tidewater_protocol::control::SkipError;

use super::anchors::{all_workers, boot_all, crash_all};
use super::logs::{go_back, restart_all, take_complaints};
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require};
use crate::client;
use crate::cluster::{Cluster, GATEWAYS};
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::stream::Write;
use crate::world::{Effect, Parties};

/// Far more than an anchor must cover.
const MANY_RECORDS: usize = 1100;

/// Has a write acknowledged that the judges know nothing of, since it is the cluster that has to miss it.
pub(super) async fn write_to_lose(cluster: &Cluster) -> Position {
    let position = client::write(cluster, &GATEWAYS[..1], &Write::flag("lost", 1)).await;
    cluster.history.acknowledgements.lock().retain(|it| it.position != position);
    position
}

/// The same while every worker is away, so that no superstep takes it.
pub(super) async fn unread_write(load: &Load) -> Result<Position, Violation> {
    let cluster = &load.cluster;
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    all_workers(cluster).into_iter().for_each(|node| cluster.crash(node));
    cluster.world.sleep(A_WHILE).await;
    Ok(write_to_lose(cluster).await)
}

pub(super) async fn halts_with_advice(cluster: &Cluster, position: Position) -> Verdict {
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
    let declared = cluster.control().declared();
    Fault::Crash(all_workers(cluster), Disk::Lost).during(cluster, async {}).await;
    load.during(world.sleep(A_WHILE * 4)).await;
    require!("halts", cluster.control().declared() == declared, "it went on when the workers were restarted");

    let control = Control::connect(&client::operator_host(cluster)).await.expect("the control log is sound");
    let outcomes = [control.skip(position, false).await, control.skip(position, true).await];
    require!("skips", matches!(outcomes, [Ok(Err(SkipError::WouldLose(..))), Ok(Ok(()))]), "it says {outcomes:?}");
    progress(load, GATEWAYS[1]).await?;
    require!("halts", world.observer.has_warned("the update log is not what it was"), "nobody said why");
    take_complaints(cluster);
    restart_all(cluster, Disk::Intact, || ()).await;
    recovery(load).await
}

/// A write's gateway stops at once, and the update log loses it once the store has heard of it. The other gateway fills its
/// place. Nothing is served from there on.
pub(crate) async fn stopped_gateway(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let position = unread_write(load).await?;
    cluster.crash(GATEWAYS[0]);
    world.sleep(A_WHILE).await;
    go_back(cluster, || world.updates.tamper(|log| log.truncate(position as usize - 1))).await;
    world.within(A_WHILE, client::write(cluster, &GATEWAYS[1..], &Write::flag("later", 2))).await;
    boot_all(load);
    halts_with_advice(cluster, position).await?;
    require!("refuses", cluster.control().declared().cutoff < position, "another record was served at {position}");
    goes_on_only_when_accepted(load, position).await
}

/// The same, but the gateway runs on. It writes just before and just after.
pub(crate) async fn later_write(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let earlier = unread_write(load).await?;
    let position = write_to_lose(cluster).await;
    let losing = || {
        world.updates.tamper(|log| log.truncate(earlier as usize));
        (earlier..position).for_each(|_| _ = world.updates.push(world, &Record::Advance(0).encode()));
    };
    go_back(cluster, losing).await;
    world.within(A_WHILE, client::write(cluster, &GATEWAYS[..1], &Write::flag("later", 2))).await;
    world.sleep(A_WHILE).await;
    boot_all(load);
    halts_with_advice(cluster, position).await?;
    require!("refuses", cluster.control().declared().cutoff < position, "another record was served at {position}");
    goes_on_only_when_accepted(load, position).await
}

/// A write is lost, and every coordinator's disk goes back with it. Only the store has its anchor. The coordinators start
/// beside an old copy of that and then reach none, so the cluster goes on. It halts when the store returns, whatever has come between.
pub(crate) async fn late_store(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let coordinators = cluster.coordinators();
    unread_write(load).await?;
    world.sleep(A_WHILE).await;
    let old_store = Arc::new(world.store.copy());
    let position = write_to_lose(cluster).await;
    // The store is a second behind.
    world.sleep(A_WHILE).await;
    let going_back = || world.updates.tamper(|log| log.truncate(position as usize - 1));
    // They start only beside some store of the cluster's.
    crash_all(cluster);
    world.set_private_store(Some((Parties::nodes(coordinators.clone()), old_store)));
    restart_all(cluster, Disk::Intact, going_back).await;
    progress(load, GATEWAYS[0]).await?;
    let going_on = async {
        world.set_private_store(None);
        match world.rng().u8(..3) {
            0 => {}
            1 => {
                (0..MANY_RECORDS).for_each(|_| _ = world.updates.push(world, &Record::Advance(0).encode()));
                progress(load, GATEWAYS[0]).await?;
            }
            _ => pass_a_checkpoint(load, position).await,
        }
        if world.rng().bool() {
            world.observer.count("losses behind a restart", 1_u64);
            coordinators.iter().for_each(|&node| cluster.crash(node));
        }
        Ok::<_, Violation>(())
    };
    let cut = Fault::between(Parties::nodes(coordinators.clone()), Parties::STORE, Effect::Lose(100));
    cut.during(cluster, going_on).await?;
    boot_all(load);
    halts_with_advice(cluster, position).await?;
    goes_on_only_when_accepted(load, position).await
}

/// A write is lost, before the store has heard of it. Only its gateway, which runs on, knows better. The cluster halts
/// whether nothing follows, that gateway writes again, or it is frozen while the cluster goes far beyond the loss.
pub(crate) async fn remembering_gateway(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let coordinators = cluster.coordinators();
    unread_write(load).await?;
    world.sleep(A_WHILE).await;
    let losing = async {
        let position = write_to_lose(cluster).await;
        coordinators.iter().for_each(|&node| cluster.crash(node));
        world.sleep(A_WHILE * 2).await;
        world.updates.tamper(|log| log.truncate(position as usize - 1));
        position
    };
    let position = Fault::DeadStore.during(cluster, losing).await;
    match world.rng().u8(..3) {
        0 => {
            world.observer.count("losses that an idle gateway found", 1_u64);
            boot_all(load);
        }
        1 => {
            world.observer.count("losses that the next write found", 1_u64);
            boot_all(load);
            let later = world.within(A_WHILE, client::write(cluster, &GATEWAYS[..1], &Write::flag("later", 2))).await;
            require!("refuses", later.is_none(), "a write was acknowledged at {later:?}");
        }
        _ => {
            world.observer.count("losses that a frozen gateway found late", 1_u64);
            let going_on = async {
                boot_all(load);
                (0..MANY_RECORDS).for_each(|_| _ = world.updates.push(world, &Record::Advance(0).encode()));
                client::write(cluster, &GATEWAYS[1..], &Write::flag("later", 2)).await;
                world.sleep(A_WHILE * 2).await;
                Fault::Crash(coordinators.clone(), Disk::Intact).during(cluster, async {}).await;
            };
            Fault::Freeze(vec![GATEWAYS[0]]).during(cluster, going_on).await;
        }
    }
    halts_with_advice(cluster, position).await?;
    goes_on_only_when_accepted(load, position).await
}

/// Goes on under load for long enough to save a checkpoint beyond a position, and has the workers recover.
async fn pass_a_checkpoint(load: &Load, position: Position) {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.during(world.sleep(A_WHILE * 4)).await;
    let is_saved = cluster.control().checkpoints().any(|checkpoint| checkpoint.cutoff > position);
    world.observer.count("losses behind a checkpoint", is_saved);
    Fault::Crash(all_workers(cluster), Disk::Intact).during(cluster, world.sleep(A_WHILE)).await;
    load.during(world.sleep(A_WHILE * 4)).await;
}
