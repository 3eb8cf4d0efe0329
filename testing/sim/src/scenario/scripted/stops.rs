//! Nodes that are alive and heard, and would stop the cluster for good if nothing made way. Each fault stays in force
//! until the cluster has come back.

use tidewater_frontend::{Dependency, Health, Monitor};
use tidewater_model::Record;
use tidewater_protocol::control::WorkerStatus;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::sickness::Sickness;

use super::health::{NOTICE, monitor};
use super::{A_WHILE, holds_still, undisturbed, warm_up};
use crate::checks::{Verdict, progress, recovery, require};
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS, Role, name};
use crate::faults::{DAMAGED_CHECKPOINTS, Disk, Fault, any};
use crate::load::Load;
use crate::world::{CHECKPOINTS, Effect, Parties};

/// The control log refuses everyone's appends, which costs no epoch, and then only the leader's, which is left out.
pub(crate) async fn mute_leader(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let epoch = warm_up(load).await?.layout.epoch.clone();
    let everyone = Parties::nodes(cluster.nodes_where(|_| true));
    Fault::Mute(everyone, Parties::CONTROL).during(cluster, load.during(world.sleep(A_WHILE * 4))).await;
    undisturbed(load, epoch.number).await?;

    let leader = node_of(cluster, &epoch, Epoch::LEADER);
    let going_on = async {
        let epoch = progress(load, GATEWAYS[0]).await?.layout.epoch.clone();
        load.during(world.sleep(A_WHILE * 4)).await;
        let status = cluster.control().worker_statuses().get(&name(leader)).copied();
        require!("status", status == Some(WorkerStatus::Sick(Sickness::NoLogs)), "it says {status:?}");
        super::keeps_workers_since(load, epoch.number, epoch.term.members_since).await
    };
    Fault::Mute(Parties::node(leader), Parties::CONTROL).during(cluster, going_on).await?;
    progress(load, GATEWAYS[0]).await.map(drop)
}

/// The active coordinator cannot append to one log, and a worker restarts. With two replicas it needs both logs.
pub(crate) async fn mute_coordinator(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    let log = if cluster.setup.lock().replicas > 1 && rng.bool() { Parties::UPDATES } else { Parties::CONTROL };
    let restarting = async {
        Fault::Crash(vec![any(&cluster.workers(), &mut rng)], Disk::Intact).during(cluster, async {}).await;
        load.during(cluster.world.sleep(A_WHILE * 2)).await;
        recovery(load).await
    };
    Fault::Mute(Parties::node(cluster.active_coordinator()), log).during(cluster, restarting).await?;
    recovery(load).await
}

/// The update log can be read, but refuses the appends of one gateway or of everyone. Gateways say so for as long as
/// that lasts and no longer, though no client writes again.
pub(crate) async fn mute_gateway(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    world.sleep(A_WHILE).await;
    let monitors = [monitor(cluster, GATEWAYS[0]).await, monitor(cluster, GATEWAYS[1]).await];
    let expect = async |due: [Health; 2]| {
        world.sleep(NOTICE).await;
        for _ in 0..40 {
            let healths = monitors.each_ref().map(Monitor::health);
            require!("honest", healths == due, "they say {healths:?}, and not {due:?}");
            world.sleep(A_WHILE / 20).await;
        }
        Ok(())
    };
    let (mute, due) = match world.rng().bool() {
        true => (vec![GATEWAYS[0]], [Health::CutOff(Dependency::UpdateLog), Health::Running]),
        false => (cluster.nodes_where(|_| true), [(); 2].map(|()| Health::LogDown(Dependency::UpdateLog))),
    };
    let refusing = async {
        for gateway in GATEWAYS {
            let log = cluster.reader(gateway).await.control().host().updates.clone();
            drop(log.append(Record::Advance(0).encode()).await);
        }
        expect(due).await
    };
    Fault::Mute(Parties::nodes(mute), Parties::UPDATES).during(cluster, refusing).await?;
    expect([Health::Running, Health::Running]).await
}

/// A worker that is not the leader reaches no log, and must fall back from checkpoints that are gone.
pub(crate) async fn stranded_follower(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let epoch = warm_up(load).await?.layout.epoch.clone();
    world.sleep(A_WHILE).await;
    world.observer.count(DAMAGED_CHECKPOINTS, 1_u64);
    world.observer.count("checkpoints lost", cluster.control().checkpoints().count() as u64);
    let follower = Parties::node(node_of(cluster, &epoch, epoch.members.len() - 1));
    let recovering = async {
        for bucket in cluster.workers().into_iter().map(|node| cluster.node(node).disk).chain([world.store.clone()]) {
            bucket.objects.lock().retain(|key, _| !key.starts_with(CHECKPOINTS));
        }
        Fault::Crash(vec![node_of(cluster, &epoch, Epoch::LEADER)], Disk::Lost).during(cluster, async {}).await;
        progress(load, GATEWAYS[0]).await
    };
    Fault::between(follower, Parties::UPDATES | Parties::CONTROL, Effect::Lose(100))
        .during(cluster, recovering)
        .await?;
    recovery(load).await
}

/// The standby sleeps until the control log has been trimmed past it, and is then the only coordinator.
pub(crate) async fn sleeping_coordinator(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let active = cluster.active_coordinator();
    let standby = COORDINATORS.into_iter().filter(|&node| node != active).collect();
    Fault::Freeze(standby).during(cluster, load.during(world.sleep(A_WHILE * 4))).await;
    let restarting = async {
        Fault::Crash(vec![any(&cluster.workers(), &mut world.rng())], Disk::Intact).during(cluster, async {}).await;
        recovery(load).await
    };
    Fault::Crash(vec![active], Disk::Lost).during(cluster, restarting).await
}

/// The coordinators cannot reach each other, and all workers but one are lost.
pub(crate) async fn coordinators_apart(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let [one, other] = COORDINATORS.map(Parties::node);
    let losing = async {
        world.sleep(A_WHILE * world.rng().u32(..4)).await;
        Fault::Crash(cluster.workers().split_off(1), Disk::Intact).during(cluster, progress(load, GATEWAYS[0])).await
    };
    Fault::between(one, other, Effect::Lose(100)).during(cluster, losing).await?;
    recovery(load).await
}

/// Further workers start under one worker's name. One of them is kept, and the status names the others.
pub(crate) async fn namesakes(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    warm_up(load).await?;
    let (original, count) = (any(&cluster.workers(), &mut rng), rng.usize(1..=3));
    let copies = Vec::from_iter((0..count).map(|_| cluster.add(Role::Worker)));
    for &copy in &copies {
        cluster.set_namesake(copy, original);
        cluster.boot(copy);
    }
    load.during(world.sleep(A_WHILE * 8)).await;
    holds_still(load).await?;
    let statuses = cluster.control().worker_statuses().clone();
    let told = statuses.values().filter(|status| status.name() == "duplicate_name").count();
    require!("status", told == count, "{count} workers have another's name, and it says {statuses:?}");
    for copy in copies {
        cluster.crash(copy);
        cluster.remove(copy);
    }
    recovery(load).await
}

fn node_of(cluster: &Cluster, epoch: &Epoch, rank: usize) -> usize {
    let mut nodes = cluster.nodes_where(|_| true).into_iter();
    nodes.find(|&node| name(node) == epoch.members[rank].name).expect("every member is a node")
}
