//! What must still work, or be said, while whole replicas are out of reach.

use tidewater_frontend::{Health, Monitor};
use tidewater_protocol::control::ControlState;

use super::health::{NOTICE, monitor};
use super::turns::until;
use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, progress, recovery, require};
use crate::cluster::GATEWAYS;
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::operator;
use crate::world::{Effect, Parties};

/// A program is switched on just before or after the loss of any replicas but one.
pub(crate) async fn switch_without_a_replica(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    operator::switch(cluster, "fraud", false).await;
    recovery(load).await?;
    let replicas = cluster.control().replica_numbers();
    let count = rng.usize(1..replicas.len());
    let lost = rng.choose_multiple(replicas, count).into_iter().flat_map(|replica| cluster.workers_of(replica));
    let loss = Fault::Crash(lost.collect(), Disk::Lost);
    let switching = async {
        cluster.world.sleep(A_WHILE * rng.u32(..2)).await;
        operator::switch(cluster, "fraud", true).await;
        let is_on = |it: &ControlState| it.switched_off().next().is_none();
        load.during(until(cluster, "progress", "the program was on", is_on)).await?;
        let shown = progress(load, GATEWAYS[0]).await?.layout.epoch.settings.programs.clone();
        require!("progress", shown.iter().all(|program| !program.is_off), "{shown:?} are shown");
        Ok(())
    };
    loss.during(cluster, switching).await?;
    recovery(load).await
}

/// A gateway that is cut off together with a replica is not ready. Outages that all gateways share leave them ready.
pub(crate) async fn cut_off_zone(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let monitors = [monitor(cluster, GATEWAYS[0]).await, monitor(cluster, GATEWAYS[1]).await];
    let expect_ready = async |due: [bool; 2]| {
        world.sleep(NOTICE).await;
        for _ in 0..40 {
            let healths = monitors.each_ref().map(Monitor::health);
            require!("honest", healths.each_ref().map(Health::is_ready) == due, "they say {healths:?}");
            world.sleep(A_WHILE / 20).await;
        }
        Ok(())
    };
    let mut zone = cluster.workers_of(rng.usize(cluster.control().replica_numbers()));
    zone.extend(cluster.coordinators().first().filter(|_| rng.bool()));
    let (side, logs) = (Parties::nodes(zone.clone()) | Parties::node(GATEWAYS[1]), Parties::UPDATES | Parties::CONTROL);
    let cut = |side: Parties| Fault::between(side, !side, Effect::Lose(100));
    cut(side).during(cluster, expect_ready([true, false])).await?;
    recovery(load).await?;
    cut(logs | Parties::nodes(cluster.coordinators())).during(cluster, expect_ready([true; 2])).await?;
    recovery(load).await?;
    Fault::Freeze(zone).during(cluster, cut(logs).during(cluster, expect_ready([true; 2]))).await?;
    recovery(load).await
}
