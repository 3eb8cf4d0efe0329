//! Coordinators whose settings differ. Only an operator changes the cluster's.

use std::sync::Arc;

use tidewater_protocol::control::ControlState;

use super::turns::{are_all_in_step, until};
use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, progress, recovery, require};
use crate::cluster::{Cluster, GATEWAYS, Role, address};
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::setup::{Setup, other_programs};

fn restart_with(cluster: &Arc<Cluster>, coordinator: usize, setup: &Setup) {
    let present = std::mem::replace(&mut *cluster.setup.lock(), setup.clone());
    cluster.crash(coordinator);
    cluster.boot(coordinator);
    *cluster.setup.lock() = present;
}

/// One coordinator is restarted with new settings. The others keep the old ones through restarts and takeovers.
pub(crate) async fn stale_settings(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    let old = cluster.setup.lock().clone();
    let mut new = Setup { repairs: !old.repairs, replicas: old.replicas + rng.usize(..2), ..old.clone() };
    new.settings.programs = other_programs(&mut rng, &old.settings.programs);
    *cluster.setup.lock() = new.clone();
    (old.replicas * old.workers..new.replicas * new.workers).for_each(|_| cluster.boot(cluster.add(Role::Worker)));
    let updated = any(&cluster.coordinators(), &mut rng);
    restart_with(cluster, updated, &new);
    let is_new = |state: &ControlState| {
        state.served().programs == new.settings.programs
            && state.configured().is_some_and(|it| it.settings == new.settings)
            && state.supervision().is_some_and(|it| it.repairs == new.repairs)
            && state.replicas().len() == new.replicas
    };
    load.during(until(cluster, "progress", "the settings were taken up", |it| is_new(it) && are_all_in_step(it)))
        .await?;

    for _ in 0..3 {
        let restarted = any(&cluster.coordinators(), &mut rng);
        restart_with(cluster, restarted, if restarted == updated { &new } else { &old });
        load.during(cluster.world.sleep(A_WHILE / 2)).await;
        let pause = Fault::Freeze(vec![cluster.active_coordinator()]);
        load.during(pause.during(cluster, cluster.world.sleep(A_WHILE))).await;
        require!("settings", is_new(&cluster.control()), "they changed though nobody asked");
    }
    // Whichever is active must work by the logged settings.
    cluster.crash(updated);
    let worker = any(&cluster.workers_of(new.replicas - 1), &mut rng);
    cluster.crash(worker);
    cluster.boot(worker);
    let epoch = cluster.control().epoch_number();
    until(cluster, "progress", "a coordinator with the old settings claimed", |it| it.epoch_number() > epoch).await?;
    cluster.boot(updated);
    require!("settings", is_new(&cluster.control()), "a recovery has changed them");
    recovery(load).await
}

/// A coordinator is replaced, and later runs once more with the list that it always had.
pub(crate) async fn returning_coordinator(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    let lost = cluster.coordinators()[2];
    cluster.crash(lost);
    cluster.remove(lost);
    let successor = cluster.add(Role::Coordinator);
    for node in cluster.nodes_where(|node| matches!(node.role, Role::Coordinator | Role::Worker | Role::Spare)) {
        cluster.crash(node);
        cluster.boot(node);
    }
    recovery(load).await?;

    cluster.swap_roles(lost, successor);
    cluster.boot(lost);
    cluster.swap_roles(lost, successor);
    load.during(cluster.world.sleep(A_WHILE * rng.u32(1..4))).await;
    cluster.crash(lost);
    let listed = Vec::from_iter(cluster.coordinators().into_iter().map(|node| address(node, 0)));
    let logged = cluster.control().coordinators();
    require!("settings", logged == listed, "the coordinators are {logged:?}");
    require!("settings", cluster.world.observer.take_warnings("has been replaced") > 0, "nobody was told");
    recovery(load).await
}

/// A new coordinator starts with a list that has it beside the others, or in the place of one, and is switched off
/// again. With a restart of the others or without, their list comes back, and the cluster outlives the loss of one.
pub(crate) async fn abandoned_coordinator(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    let (before, third) = (cluster.control(), cluster.coordinators()[2]);
    let (is_replacement, newcomer) = (rng.u8(..4) > 0, cluster.add(Role::Coordinator));
    if is_replacement {
        cluster.remove(third);
    }
    cluster.boot(newcomer);
    if is_replacement {
        cluster.swap_roles(third, newcomer);
    }
    cluster.remove(newcomer);
    let is_changed = |it: &ControlState| it.coordinators() != before.coordinators();
    load.during(until(cluster, "progress", "the list changed", is_changed)).await?;
    load.during(cluster.world.sleep(A_WHILE * 3)).await;
    require!("settings", is_changed(&cluster.control()), "the list went back while the new coordinator ran");

    cluster.crash(newcomer);
    let restarted = [vec![], vec![third], cluster.nodes_where(|_| true)][rng.usize(..3)].clone();
    Fault::Crash(restarted, Disk::Intact).during(cluster, async {}).await;
    let is_back = |it: &ControlState| it.coordinators() == before.coordinators();
    load.during(until(cluster, "settings", "the former list came back", is_back)).await?;
    cluster.world.observer.take_warnings("has been replaced");
    Fault::Crash(vec![cluster.coordinators()[0]], Disk::Intact).during(cluster, progress(load, GATEWAYS[0])).await?;
    recovery(load).await
}
