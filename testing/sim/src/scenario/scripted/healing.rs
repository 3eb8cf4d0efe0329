//! What a harm to whole machines may cost a replica: how many recoveries, and how long.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::select;
use tidewater_protocol::control::REPLICAS_MAX;
use tidewater_protocol::epoch::Member;

use super::turns::until;
use super::{A_WHILE, stays_in_epoch, undisturbed, warm_up};
use crate::checks::{Verdict, Violation, progress, recovery, require};
use crate::cluster::{Cluster, FAILURE_TIMEOUT, GATEWAYS, MEMORY_LIMIT, Role, name};
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::setup::pick;
use crate::world::{Condition, Effect, Parties};

const RECOVERY: Duration = Duration::from_secs(12);
/// Longer than any wait for stragglers, and a recovery after it.
const AFTERMATH: Duration = Duration::from_secs(50);
const SPARE_MACHINE: usize = 100;

/// One machine after another dies, freezes, is cut off or is delayed, and its workers return one by one. Each harm
/// costs one recovery. Its end costs none if a spare has taken the machine's place, and otherwise one resize.
pub(crate) async fn returning_machine(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    let spare_machines = rng.usize(..=2);
    for machine in SPARE_MACHINE..SPARE_MACHINE + spare_machines {
        for _ in machine_of(cluster, cluster.workers()[0]) {
            cluster.boot(cluster.add_on(Role::Spare, machine));
        }
    }
    recovery(load).await?;
    let harms = async {
        for _ in 0..3 {
            harm_a_machine(load, spare_machines > 0).await?;
        }
        Ok(())
    };
    let slow_recoveries = draw_out_recoveries(load).map_ok(|never| match never {});
    select(pin!(harms), pin!(slow_recoveries)).await.factor_first().0?;
    recovery(load).await
}

async fn harm_a_machine(load: &Load, has_spares: bool) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let before = cluster.control();
    let replica = rng.usize(before.replica_numbers());
    let members = before.replica(replica).members();
    let nodes = machine_of(cluster, node_of(cluster, &members[rng.usize(..members.len())]));
    let others = !Parties::nodes(nodes.clone());
    let kind = rng.u8(..4);
    let harm = |node| match kind {
        0 => Fault::Crash(vec![node], Disk::Lost),
        1 => Fault::Freeze(vec![node]),
        2 => Fault::between(Parties::node(node), others, Effect::Hold),
        // It averages 100 ms on what they send.
        _ => Fault::Network(vec![Condition { from: Parties::node(node), to: others, effect: Effect::Delay(200) }]),
    };
    let noticing_max = if kind == 3 { Duration::from_secs(25) } else { 2 * FAILURE_TIMEOUT };

    // The first worker may be back at any stage of the recovery.
    let respite = RECOVERY.mul_f64(1.5 * rng.f64());
    let harmed = async {
        let epoch = world.within(noticing_max, cluster.next_epoch()).await;
        world.sleep(respite).await;
        epoch
    };
    let epoch = load.during(Fault::OneByOne(nodes.iter().copied().map(harm).collect()).during(cluster, harmed)).await;
    require!("noticed", epoch.is_some(), "harm {kind} to {nodes:?} was not noticed within {noticing_max:?}");
    let successors = epoch.map(|epoch| epoch.members.clone()).unwrap_or_default();
    let due = members.len() - if has_spares { 0 } else { nodes.len() };
    require!("spares", successors.len() == due, "{} workers went on, not {due}", successors.len());

    world.sleep(AFTERMATH).await;
    progress(load, GATEWAYS[0]).await?;
    let is_borrowed = |member| {
        let node = cluster.node(node_of(cluster, member));
        node.role == Role::Worker && node.replica != replica
    };
    let has_borrowed = successors.iter().any(is_borrowed);
    world.observer.count("machines borrowed from another replica", has_borrowed);
    world.observer.count("harms whose end cost nothing", has_spares && !has_borrowed);
    let after = cluster.control();
    let changes = after.epoch_number() - before.epoch_number() + cluster.admissions_after(before.position());
    let due = if has_spares && !has_borrowed { 1 } else { 2 };
    require!("recoveries", changes == due, "harm {kind} to {nodes:?} cost {changes} epochs and resizes, not {due}");
    let healed = after.replica(replica).members();
    let is_whole = healed.len() == members.len() && !healed.iter().any(is_borrowed) && after.is_in_step(replica);
    require!("healed", is_whole, "replica {replica} has {healed:?}");
    Ok(())
}

/// One more harm to a cluster that has come through a storm, with whatever replacements and settings that has left. A
/// machine's workers die or freeze, and return one by one. It costs each replica two epochs at most.
pub(crate) async fn aftershock(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    world.sleep(AFTERMATH).await;
    let harm = pick(&mut rng, [|node| Fault::Crash(vec![node], Disk::Lost), |node| Fault::Freeze(vec![node])]);
    let faults = machine_of(cluster, any(&cluster.workers(), &mut rng)).into_iter().map(harm).collect();
    let harming = async {
        load.during(Fault::OneByOne(faults).during(cluster, world.sleep(A_WHILE))).await;
        world.sleep(AFTERMATH).await;
    };
    let mut epochs = [0; REPLICAS_MAX];
    let counting = async {
        loop {
            let claim = cluster.next_epoch().await;
            // A claim that lost its number to another is no epoch.
            epochs[claim.replica] +=
                usize::from(cluster.control().replica(claim.replica).epoch.as_ref() == Some(&claim));
        }
    };
    select(pin!(harming), pin!(counting)).await;
    world.observer.count("harms whose epochs were counted", 1_u64);
    require!("recoveries", epochs.iter().all(|&count| count <= 2), "one harm cost the replicas {epochs:?} epochs");
    recovery(load).await
}

/// Makes every recovery take as long as a large graph's would. None may be cut short once it is well under way, and
/// no machine may work for two replicas.
async fn draw_out_recoveries(load: &Load) -> Result<Infallible, Violation> {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let mut epoch = cluster.next_epoch().await;
    loop {
        let control = cluster.control();
        let machines = BTreeSet::from_iter(epoch.members.iter().map(|member| &member.machine));
        let mut elsewhere = control.epochs().filter(|other| other.replica != epoch.replica).flat_map(|it| &it.members);
        let shared = elsewhere.find(|member| machines.contains(&member.machine));
        require!("one replica", shared.is_none(), "the machine of {shared:?} works for two replicas");

        let began = world.now();
        let stall = Fault::Stall(vec![node_of(cluster, &epoch.members[0])]);
        let next = stall.during(cluster, world.within(RECOVERY, cluster.next_epoch())).await;
        let age = world.now() - began;
        require!("recoveries", next.is_none() || age < RECOVERY / 2, "a recovery was given up after {age:?}");
        epoch = match next {
            Some(next) => next,
            None => cluster.next_epoch().await,
        };
    }
}

/// For a minute the store fails some readers only: those of two machines, or those of one while another machine is
/// frozen, as if that had served a part of it. No worker is left out for that.
pub(crate) async fn patchy_store(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let epoch = warm_up(load).await?.layout.epoch.number;
    load.stream.lock().has_imports = false;
    progress(load, GATEWAYS[0]).await?;
    let mut workers = cluster.workers();
    rng.shuffle(&mut workers);
    let readers = machine_of(cluster, workers[0]);
    workers.retain(|node| !readers.contains(node));
    let others = machine_of(cluster, workers[0]);
    let cut = pick(&mut rng, [Effect::Hold, Effect::Lose(100)]);
    let outage = |nodes: Vec<usize>| {
        Fault::between(Parties::nodes(nodes), Parties::STORE, cut)
            .during(cluster, load.during(world.sleep(A_WHILE * 8)))
    };
    if rng.bool() {
        outage([readers, others].concat()).await;
        return undisturbed(load, epoch).await;
    }
    let survivors = cluster.workers().len() - others.len();
    let freezing = async {
        until(cluster, "noticed", "the machine was left out", |it| it.members().count() == survivors).await?;
        let before = progress(load, GATEWAYS[0]).await?.layout.epoch.clone();
        outage(readers).await;
        stays_in_epoch(load, before.number.min(epoch + 1)).await?;
        let is_steady = cluster.control().epochs().all(|it| it.term.members_since == before.term.members_since);
        require!("one epoch", is_steady, "epoch {} has changed its workers", before.number);
        Ok(())
    };
    Fault::Freeze(others).during(cluster, freezing).await?;
    recovery(load).await
}

/// A replica loses a machine without which it cannot hold the graph. It waits for that machine, while the other serves.
pub(crate) async fn short_replica(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let processes = cluster.workers().into_iter().filter_map(|node| cluster.node(node).process);
    processes.for_each(|process| process.set_resident_bytes(MEMORY_LIMIT / 100 * 60));
    warm_up(load).await?;
    recovery(load).await?;
    let epoch = cluster.control().epoch_number();
    let nodes = machine_of(cluster, any(&cluster.workers(), &mut rng));
    let waiting = async {
        load.during(world.sleep(A_WHILE)).await;
        // A coordinator that has never heard the lost workers must know as much.
        Fault::Crash(vec![cluster.active_coordinator()], Disk::Lost).during(cluster, async {}).await;
        load.during(world.sleep(A_WHILE * 4)).await;
        undisturbed(load, epoch).await
    };
    let crashes = nodes.into_iter().map(|node| Fault::Crash(vec![node], Disk::Lost));
    Fault::OneByOne(crashes.collect()).during(cluster, waiting).await?;
    recovery(load).await?;
    // The machine's return costs one refill, or else one epoch. A replica for which the log is no longer kept needs that.
    let is_released = cluster.setup.lock().settings.trim_after.is_some() && cluster.control().epoch_number() > epoch;
    let refills = cluster.setup.lock().repairs;
    match refills && !is_released {
        true => super::keeps_workers_since(load, epoch, 1).await,
        false => undisturbed(load, epoch + 1).await,
    }
}

/// All workers but one freeze. Both coordinators see that, so the last one goes on without the long wait.
pub(crate) async fn lost_majority(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let mut workers = cluster.workers();
    workers.swap_remove(world.rng().usize(..workers.len()));
    let frozen = Vec::from_iter(workers.iter().map(|&node| name(node)));
    let noticing = async {
        // By a new epoch, or by a refill if one of two is lost and there is a spare.
        let leaving_out = async {
            while cluster.control().members().any(|member| frozen.contains(&member.name)) {
                world.sleep(Duration::from_millis(1)).await;
            }
        };
        let noticed = world.within(2 * FAILURE_TIMEOUT, leaving_out).await;
        require!("noticed", noticed.is_some(), "they were not left out within two failure timeouts");
        progress(load, GATEWAYS[0]).await.map(drop)
    };
    load.during(Fault::Freeze(workers).during(cluster, noticing)).await?;
    recovery(load).await
}

/// The workers and spares on the same machine as this one.
fn machine_of(cluster: &Cluster, worker: usize) -> Vec<usize> {
    let machine = cluster.node(worker).machine;
    cluster.nodes_where(|node| node.machine == machine && matches!(node.role, Role::Worker | Role::Spare))
}

fn node_of(cluster: &Cluster, member: &Member) -> usize {
    cluster.nodes_where(|_| true).into_iter().find(|&node| name(node) == member.name).expect("every member is a node")
}

/// One worker restarts when another has only just fallen silent, and so still looks well.
pub(crate) async fn unheard_worker(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    recovery(load).await?;
    let mut workers = cluster.workers();
    world.rng().shuffle(&mut workers);
    let (silent, restarted) = (workers[0], workers[1]);
    let claiming = async {
        world.sleep(FAILURE_TIMEOUT / 10).await;
        Fault::Crash(vec![restarted], Disk::Intact).during(cluster, async {}).await;
        let epoch = cluster.next_epoch().await;
        let counts_on_it = epoch.members.iter().any(|member| member.name == name(silent));
        require!("recoveries", !counts_on_it, "epoch {} has a worker that was not heard since the fault", epoch.number);
        Ok(())
    };
    Fault::Freeze(vec![silent]).during(cluster, claiming).await?;
    recovery(load).await
}
