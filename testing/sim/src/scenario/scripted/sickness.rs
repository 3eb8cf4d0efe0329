//! Scenarios in which workers are alive, but slow or partly cut off.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join;
use tidewater_model::{Batch, Change, Edge, Import, Record, Source, SourceChange};
use tidewater_protocol::control::WorkerStatus;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::sickness::Sickness;

use super::{A_WHILE, holds_still, undisturbed, warm_up};
use crate::checks::{Verdict, progress, recovery, require};
use crate::client;
use crate::cluster::{Cluster, GATEWAYS, Role, name};
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;
use crate::world::{Condition, Effect, Parties};

/// A worker, or all of a machine's, falls sick. One epoch leaves out those and no others, and their status says why.
pub(crate) async fn sick_worker(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let before = warm_up(load).await?.layout.epoch.clone();
    let (workers, worker) = (cluster.workers(), any(&cluster.workers(), &mut rng));
    let machine = Some(cluster.node(worker).machine).filter(|_| rng.bool());
    let sick: Vec<usize> =
        workers.iter().copied().filter(|&node| node == worker || Some(cluster.node(node).machine) == machine).collect();
    let (side, cut) = (Parties::nodes(sick.clone()), pick(&mut rng, [Effect::Hold, Effect::Lose(100)]));
    let (fault, sickness) = match rng.u8(..4) {
        0 => (Fault::Stutter(sick.clone(), pick(&mut rng, [200, 500, 1000])), Sickness::SlowProcessor),
        1 => (Fault::Starve(sick.clone()), Sickness::SlowProcessor),
        // It averages 100 ms on what they send.
        2 => (
            Fault::Network(vec![Condition { from: side, to: !side, effect: Effect::Delay(200) }]),
            Sickness::SlowNetwork,
        ),
        _ => {
            Fault::between(side, Parties::STORE, cut).during(cluster, without_own_store(load, &sick)).await?;
            return recovery(load).await;
        }
    };
    let spares = cluster.setup.lock().spares;
    let replacing = async {
        let epoch = before.number + 1;
        load.during(world.sleep(A_WHILE * 8)).await;
        let after = progress(load, GATEWAYS[0]).await?.layout.epoch.clone();
        let (members, statuses) = (names(&after), cluster.control().worker_statuses().clone());
        let is_fair = workers.iter().all(|node| members.contains(&name(*node)) != sick.contains(node));
        require!("replaced", is_fair, "{sick:?} were sick ({sickness:?}), and {members:?} went on");
        let due = workers.len() - sick.len().saturating_sub(spares);
        require!("spares", members.len() == due, "{} workers went on, not {due}", members.len());
        let is_told = sick.iter().all(|&node| statuses.get(&name(node)) == Some(&WorkerStatus::Sick(sickness)));
        require!("status", is_told, "{sick:?} were sick ({sickness:?}), and it says {statuses:?}");
        require!("one epoch", after.number <= epoch, "epoch {} was followed by {}", before.number, after.number);
        holds_still(load).await
    };
    fault.during(cluster, replacing).await?;
    world.observer.count("sick leaders", sick.iter().any(|&node| name(node) == before.members[Epoch::LEADER].name));
    world.observer.count("sick machines", sick.len() > 1);
    world.observer.count("sick workers replaced by spares", spares > 0);
    recovery(load).await
}

/// Workers that have lost only their own way to the store save through their peers, and cost no epoch. If they restart,
/// a recovery does not wait for the store.
async fn without_own_store(load: &Load, workers: &[usize]) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let (epoch, do_they_restart) = (cluster.control().epoch_number(), world.rng().bool());
    if do_they_restart {
        Fault::Crash(workers.into(), Disk::Lost).during(cluster, async {}).await;
    }
    load.during(world.sleep(A_WHILE * 8)).await;
    saves_checkpoints(load).await?;
    world.observer.count("workers that saved through a peer", !do_they_restart);
    if !do_they_restart {
        return undisturbed(load, epoch).await;
    }
    let newest = cluster.control().epoch_number();
    require!("one epoch", newest <= epoch + 2, "epoch {epoch} was followed by epoch {newest}");
    holds_still(load).await
}

async fn saves_checkpoints(load: &Load) -> Verdict {
    let cutoff = progress(load, GATEWAYS[0]).await?.stamp.cutoff;
    load.during(load.cluster.world.sleep(A_WHILE * 4)).await;
    let saved = load.cluster.control().replica(0).saved_cutoff();
    require!("checkpointed", saved >= Some(cutoff), "{saved:?} is the newest checkpoint, and not {cutoff}");
    Ok(())
}

/// A new worker that could do no work costs no epoch, and is taken in once that is mended.
pub(crate) async fn sick_newcomer(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    let (epoch, peers) = (warm_up(load).await?.layout.epoch.number, Parties::nodes(all_workers(cluster)));
    let (newcomer, effect) = (cluster.add(Role::Worker), pick(&mut rng, [Effect::Hold, Effect::Lose(100)]));
    let (condition, sickness) = match rng.u8(..3) {
        0 => (Condition { from: Parties::node(newcomer), to: Parties::STORE, effect }, Sickness::NoStore),
        1 => (Condition { from: peers, to: Parties::node(newcomer), effect }, Sickness::Unreachable),
        _ => (Condition { from: Parties::NONE, to: Parties::NONE, effect }, Sickness::Unreachable),
    };
    let knocking = async {
        cluster.set_misaddressed(newcomer, condition.to == Parties::NONE);
        cluster.boot(newcomer);
        load.during(cluster.world.sleep(A_WHILE * 4)).await;
        let state = cluster.control().worker_statuses().get(&name(newcomer)).copied();
        require!("status", state == Some(WorkerStatus::Sick(sickness)), "it says {state:?}, not {sickness:?}");
        undisturbed(load, epoch).await
    };
    Fault::Network(vec![condition]).during(cluster, knocking).await?;
    if cluster.node(newcomer).is_misaddressed {
        Fault::Crash(vec![newcomer], Disk::Intact)
            .during(cluster, async { cluster.set_misaddressed(newcomer, false) })
            .await;
    }
    recovery(load).await
}

/// Supersteps are slow, or a link is a little, but no worker is sicker than the rest. That costs no epoch.
pub(crate) async fn nobody_sick(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let (epoch, mut workers) = (warm_up(load).await?.layout.epoch.number, cluster.workers());
    rng.shuffle(&mut workers);
    // The spares stay well, so there is somebody better to be had.
    let (everyone, one, other) =
        (Parties::nodes(workers.clone()), Parties::node(workers[0]), Parties::node(workers[1]));
    let fault = match rng.u8(..6) {
        0 => Fault::Starve(workers.clone()),
        1 => Fault::Stutter(workers.clone(), 200),
        2 => Fault::between(everyone, everyone, Effect::Delay(200)),
        3 => Fault::between(everyone, Parties::STORE, Effect::Lose(100)),
        // There and back, it stays just short of a slow link.
        4 => Fault::between(one, other, Effect::Delay(75)),
        _ => Fault::between(one, Parties::nodes(GATEWAYS), Effect::Lose(100)),
    };
    // Whatever else happens, one worker holds everyone up for seconds at a time, as one with a hub would.
    let busy = async {
        for _ in 0..20 {
            Fault::Stall(vec![workers[2]]).during(cluster, world.sleep(A_WHILE / 4)).await;
            world.sleep(A_WHILE / 1000).await;
        }
    };
    fault.during(cluster, load.during(join(busy, world.sleep(A_WHILE * 6)))).await;
    undisturbed(load, epoch).await
}

/// The link between two workers, or between two machines, is slow in one direction or both. One end is left out, which is
/// not the leader, and stays out until the link is quick again.
pub(crate) async fn slow_link(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let mut rng = cluster.world.rng();
    let before = warm_up(load).await?.layout.epoch.clone();
    let workers = cluster.workers();
    // A route uses only some of the links.
    let sender = rng.usize(..before.members.len());
    let groups = tidewater_protocol::route::HostGroups::new(&before.members);
    let receivers =
        before.settings.route.legs(&before.members, &groups, sender).into_iter().flat_map(|leg| leg.receivers);
    let receiver = any(&Vec::from_iter(receivers.filter(|&rank| rank != sender)), &mut rng);
    let node_of = |rank| workers.iter().copied().find(|&node| name(node) == before.member(rank).name);
    let ends = [sender, receiver].map(|rank| node_of(rank).expect("every member is a worker"));
    let machine = |node: usize| cluster.node(node).machine;
    let is_between_machines = machine(ends[0]) != machine(ends[1]) && rng.bool();
    let [one, other] = ends.map(|end| {
        let is_at_end = |&node: &usize| node == end || (is_between_machines && machine(node) == machine(end));
        Vec::from_iter(workers.iter().copied().filter(is_at_end))
    });
    let [from, to] = [&one, &other].map(|end| Parties::nodes(end.clone()));
    let fault = match rng.bool() {
        true => Fault::between(from, to, Effect::Delay(200)),
        false => Fault::Network(vec![Condition { from, to, effect: Effect::Delay(400) }]),
    };
    let leaving_out = async {
        load.during(cluster.world.sleep(A_WHILE * 12)).await;
        let after = progress(load, GATEWAYS[0]).await?.layout.epoch.clone();
        let left_out = &names(&before) - &names(&after);
        let is_one_end = [&one, &other].iter().any(|end| left_out == end.iter().map(|&node| name(node)).collect());
        require!("replaced", is_one_end, "the link from {one:?} to {other:?} is slow, and {left_out:?} were left out");
        require!("replaced", !left_out.contains(&before.member(Epoch::LEADER).name), "the leader was left out");
        load.during(cluster.world.sleep(A_WHILE * 12)).await;
        let last = progress(load, GATEWAYS[0]).await?.layout.epoch.clone();
        let is_steady = (last.number, last.term.members_since) == (after.number, after.term.members_since);
        require!("steady", is_steady, "the workers changed again, to {:?}", names(&last));
        Ok(())
    };
    fault.during(cluster, leaving_out).await?;
    cluster.world.observer.count("slow links between machines", one.len() + other.len() > 2);
    recovery(load).await
}

/// For five minutes the store fails the workers of two machines. They stay at work, and checkpoints are saved.
pub(crate) async fn long_patchy_store(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let mut rng = cluster.world.rng();
    let epoch = warm_up(load).await?.layout.epoch.number;
    let machines = BTreeSet::from_iter(cluster.workers().into_iter().map(|node| cluster.node(node).machine));
    let failed = rng.choose_multiple(machines, 2);
    let readers = cluster.nodes_where(|node| node.role == Role::Worker && failed.contains(&node.machine));
    let saving = async {
        cluster.world.sleep(Duration::from_secs(300)).await;
        load.during(cluster.world.sleep(A_WHILE)).await;
        saves_checkpoints(load).await?;
        undisturbed(load, epoch).await
    };
    let cut = pick(&mut rng, [Effect::Hold, Effect::Lose(100)]);
    Fault::between(Parties::nodes(readers), Parties::STORE, cut).during(cluster, saving).await?;
    recovery(load).await
}

/// One worker is starved of its processor for most of a first import, and well again by the end. That costs no epoch.
pub(crate) async fn slow_importer(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    world.sleep(A_WHILE * 2).await;
    let (epoch, source) = (cluster.control().epoch_number(), Source::new("import").expect("it is a valid name"));
    let log = async |record| client::write(cluster, &GATEWAYS, &Write { record, object: None }).await;
    let send = async |rows: std::ops::Range<u64>| {
        for row in rows {
            let call = Change::Insert(Edge { src: row, dst: row + 1, weight: 1, time: 0 });
            log(Record::Batch(Batch::numbered(source.clone(), row, [call]))).await;
            world.sleep(A_WHILE / 2).await;
        }
    };
    let import = Import { sources: vec![source.clone()], rows: 1_000_000, latest: None };
    let began = log(Record::Source(SourceChange::BeginImport(import))).await;
    send(0..1).await;
    Fault::Starve(vec![any(&cluster.workers(), &mut world.rng())]).during(cluster, send(1..13)).await;
    send(13..15).await;
    log(Record::Source(SourceChange::EndImport { began })).await;
    undisturbed(load, epoch).await
}

/// The store refuses every worker's writes, which costs no epoch, and then only one's, which is left out for it.
pub(crate) async fn read_only_store(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let (epoch, worker) = (warm_up(load).await?.layout.epoch.number, any(&cluster.workers(), &mut world.rng()));
    *world.read_only.lock() = Some(Parties::nodes(all_workers(cluster)));
    load.during(world.sleep(A_WHILE * 4)).await;
    undisturbed(load, epoch).await?;

    *world.read_only.lock() = Some(Parties::node(worker));
    let cutoff = progress(load, GATEWAYS[0]).await?.stamp.cutoff;
    load.during(world.sleep(A_WHILE * 6)).await;
    let control = cluster.control();
    let saved = control.replica(0).checkpoints.first().map(|newest| newest.cutoff);
    require!("checkpointed", saved >= Some(cutoff), "{saved:?} is the newest checkpoint, and not {cutoff}");
    let status = control.worker_statuses().get(&name(worker)).copied();
    require!("status", status == Some(WorkerStatus::Sick(Sickness::NoStore)), "it says {status:?}");
    require!("left out", control.members().all(|member| member.name != name(worker)), "it still takes part");
    // One change of workers leaves it out: a repair, or else a new epoch.
    match control.repairs().completed {
        0 => undisturbed(load, epoch + 1).await?,
        _ => super::keeps_workers_since(load, epoch, 1).await?,
    }
    *world.read_only.lock() = None;
    recovery(load).await
}

fn all_workers(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare))
}

fn names(epoch: &Epoch) -> BTreeSet<String> {
    epoch.ranks().map(|rank| epoch.member(rank).name.clone()).collect()
}
