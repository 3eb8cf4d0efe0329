//! What gateways say of the cluster while something is wrong with it, or with their own way to it.

use std::time::Duration;

use tidewater_frontend::{Dependency, Health, Monitor};

use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, recovery, require};
use crate::client;
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS};
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::world::{Effect, Parties};

/// Three probes in a row may have to go unanswered.
pub(super) const NOTICE: Duration = Duration::from_secs(15);

/// One fault on an idle cluster, where silence proves nothing. Each gateway must name it for as long as it lasts.
pub(crate) async fn honest_gateways(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    warm_up(load).await?;
    world.sleep(A_WHILE).await;
    let monitors = [monitor(cluster, GATEWAYS[0]).await, monitor(cluster, GATEWAYS[1]).await];
    let expect = async |tests: [&dyn Fn(&Health) -> bool; 2]| {
        world.sleep(NOTICE).await;
        for _ in 0..40 {
            let healths = monitors.each_ref().map(Monitor::health);
            require!("honest", tests.iter().zip(&healths).all(|(test, health)| test(health)), "they say {healths:?}");
            world.sleep(A_WHILE / 20).await;
        }
        Ok(())
    };
    let runs = |health: &Health| *health == Health::Running;
    expect([&runs, &runs]).await?;

    let (workers, first) = (cluster.workers(), Parties::nodes([GATEWAYS[0]]));
    let everyone = cluster.nodes_where(|_| true).into_iter();
    let all_workers = Parties::nodes(everyone.filter(|node| !GATEWAYS.contains(node) && !COORDINATORS.contains(node)));
    let (log, name) = match rng.bool() {
        true => (Parties::UPDATES, Dependency::UpdateLog),
        false => (Parties::CONTROL, Dependency::ControlLog),
    };
    let (victim, cut) = (vec![workers[rng.usize(..workers.len())]], Effect::Lose(100));
    let is = |due: Health| move |health: &Health| *health == due;
    let lacks_worker = |health: &Health| matches!(health, Health::WorkerDown { .. }) && health.is_ready();
    match rng.u8(..7) {
        0 => {
            let says_so = is(Health::CutOff(Dependency::Workers));
            Fault::between(first, all_workers, cut).during(cluster, expect([&says_so, &runs])).await?;
        }
        1 => Fault::between(first, log, cut).during(cluster, expect([&is(Health::CutOff(name)), &runs])).await?,
        2 => {
            let says_so = is(Health::LogDown(name));
            Fault::between(!log, log, cut).during(cluster, expect([&says_so, &says_so])).await?;
        }
        3 => Fault::between(first, Parties::nodes(victim), cut).during(cluster, expect([&lacks_worker, &runs])).await?,
        4 => {
            let unattended = async {
                let (frozen, restarted) = (Fault::Freeze(victim.clone()), Fault::Crash(victim, Disk::Intact));
                if rng.bool() {
                    return frozen.during(cluster, expect([&lacks_worker, &lacks_worker])).await;
                }
                restarted.during(cluster, async {}).await;
                expect([&lacks_worker, &lacks_worker]).await
            };
            Fault::Freeze(COORDINATORS.into()).during(cluster, unattended).await?;
        }
        5 => {
            // The first gateway acknowledges nothing, and every worker answers it.
            let is_stale = |health: &Health| matches!(health, Health::Stale(_));
            let writing = async {
                let write = load.stream.lock().next();
                client::write(cluster, &[GATEWAYS[1]], &write).await;
                expect([&is_stale, &is_stale]).await
            };
            // The coordinators still confirm the logs, but can replace nobody.
            let powerless = Fault::Mute(Parties::nodes(COORDINATORS), Parties::CONTROL);
            powerless.during(cluster, Fault::Stall(victim).during(cluster, writing)).await?;
        }
        _ => {
            // The new epoch cannot end its recovery while one of its workers does not compute.
            let is_recovering = |health: &Health| matches!(health, Health::Recovering { .. }) && health.is_ready();
            // Only the loss of every worker is sure to be beyond repair.
            let repairs = cluster.setup.lock().repairs;
            if repairs {
                Fault::Crash(workers.clone(), Disk::Intact).during(cluster, async {}).await;
            }
            let recovering = async {
                if !repairs {
                    let other = workers.iter().copied().filter(|node| !victim.contains(node)).take(1).collect();
                    Fault::Crash(other, Disk::Intact).during(cluster, async {}).await;
                }
                cluster.next_epoch().await;
                Fault::Freeze(COORDINATORS.into()).during(cluster, expect([&is_recovering, &is_recovering])).await
            };
            Fault::Stall(victim.clone()).during(cluster, recovering).await?;
        }
    }
    recovery(load).await?;
    let is_well = |health: &Health| matches!(health, Health::Running | Health::Unstable { .. });
    expect([&is_well, &is_well]).await
}

pub(super) async fn monitor(cluster: &Cluster, gateway: usize) -> Monitor {
    let (reader, node) = (cluster.reader(gateway).await, cluster.node(gateway));
    Monitor::start(&node.process.expect("it has connected").host(&node.disk), &reader)
}
