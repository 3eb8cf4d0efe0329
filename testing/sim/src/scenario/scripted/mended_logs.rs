//! Scenarios in which the cluster halts on its update log, and must go on by itself once that has been put back.

use std::time::Duration;

use tidewater_model::Record;

use super::logs::{go_back, take_complaints};
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require};
use crate::client;
use crate::cluster::{Cluster, GATEWAYS, Role};
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::stream::Write;
use crate::world::{Effect, Logged, Parties};

const COMPLAINT: &str = "giving up the epoch: the update log is not what it was";

fn workers(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes_where(|it| matches!(it.role, Role::Worker | Role::Spare))
}

fn out_of_reach(cluster: &Cluster) -> Fault {
    Fault::between(Parties::nodes(workers(cluster)), Parties::UPDATES, Effect::Lose(100))
}

/// It looks so often that whatever follows comes before the cluster's next step.
async fn await_that(cluster: &Cluster, what: &str, is_so: impl Fn() -> bool) -> Verdict {
    let world = &cluster.world;
    let waiting = async {
        while !is_so() {
            world.sleep(Duration::from_millis(1)).await;
        }
    };
    require!("halts", world.within(PATIENCE * 2, waiting).await.is_some(), "it never came about that {what}");
    Ok(())
}

/// While the log is still wrong, no epoch is tried.
async fn stays_halted(cluster: &Cluster) -> Verdict {
    cluster.world.sleep(A_WHILE).await;
    let epoch = cluster.control().epoch_number();
    cluster.world.sleep(A_WHILE * 12).await;
    let control = cluster.control();
    require!("halts", control.halt_in_force().is_some(), "the control log does not say so");
    require!("halts", control.epoch_number() == epoch, "it tried again with no reason to");
    Ok(())
}

async fn goes_on(load: &Load) -> Verdict {
    progress(load, GATEWAYS[0]).await?;
    take_complaints(&load.cluster);
    recovery(load).await
}

/// The last record that was served is lost or changed. The log goes out of reach as the leader finds that, and is whole
/// when it comes back, or else is put back only later.
pub(crate) async fn unseen(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    progress(load, GATEWAYS[0]).await?;
    let (is_truncated, is_late) = (rng.bool(), rng.u8(..4) == 0);
    let changing = async {
        world.sleep(A_WHILE).await;
        let (original, last) = (world.updates.records(), cluster.control().declared().cutoff as usize - 1);
        world.updates.tamper(|records| match is_truncated {
            true => records.truncate(last),
            false => records[last].payload = Record::Advance(1).encode(),
        });
        original
    };
    let original = Fault::Crash(workers(cluster), Disk::Intact).during(cluster, changing).await;
    let put_back = || world.updates.tamper(|records| records.clone_from(&original));
    await_that(cluster, "the leader gave up", || world.observer.has_warned(COMPLAINT)).await?;
    let mending = async {
        world.sleep(A_WHILE).await;
        if !is_late {
            put_back();
        }
    };
    out_of_reach(cluster).during(cluster, mending).await;
    if is_late {
        stays_halted(cluster).await?;
        put_back();
    }
    goes_on(load).await
}

/// Another record takes the place of a write that a running leader has yet to read.
pub(crate) async fn beyond_cutoff(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let changing = async {
        // The leader's reader may already be fetching the next record.
        world.updates.push(world, &Record::Advance(0).encode());
        let position = client::write(cluster, &GATEWAYS[..1], &Write::flag("lost", 1)).await;
        // The store is a second behind.
        world.sleep(A_WHILE / 2).await;
        let original = world.updates.records();
        let replace = |records: &mut Vec<Logged>| records[position as usize - 1].payload = Record::Advance(0).encode();
        go_back(cluster, || world.updates.tamper(replace)).await;
        Ok::<_, Violation>(original)
    };
    let original = out_of_reach(cluster).during(cluster, changing).await?;
    await_that(cluster, "the cluster halted", || cluster.control().halt_in_force().is_some()).await?;
    stays_halted(cluster).await?;
    world.updates.tamper(|records| *records = original);
    goes_on(load).await
}
