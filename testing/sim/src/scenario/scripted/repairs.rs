//! Losses that are repaired in place. A new epoch would hide a wrong repair, so these scenes fail on any.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fastrand::Rng;
use futures::FutureExt;
use futures::future::select;
use tidewater_frontend::Wanted;
use tidewater_model::{Batch, Change, Edge, Record, Source};
use tidewater_placement::Strategy;
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::error::CANNOT_REPAIR;
use tidewater_protocol::settings::Limits;
use tidewater_protocol::term::Amendment;

use super::terms::{await_amendment, while_answered};
use super::turns::until;
use super::{A_WHILE, stays_in_epoch, warm_up};
use crate::amender::{keep_amending, needless_repair};
use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require};
use crate::client::{self, Question, operator_host};
use crate::cluster::{Cluster, FAILURE_TIMEOUT, GATEWAYS, name};
use crate::faults::{Disk, Fault};
use crate::fields;
use crate::load::Load;
use crate::setup::{Setup, add_suspicion, pick};
use crate::stream::{Shape, Write};
use crate::world::{Condition, Effect, Parties};

const POLL_PAUSE: Duration = Duration::from_millis(100);

/// A lone replica that is large enough to repair, often with `suspicion` and with fields.
pub(crate) fn setup(mut setup: Setup, rng: &mut Rng) -> Setup {
    setup = match rng.u8(..4) {
        0 => fields::setup(setup, rng),
        1 => fields::scored_setup(setup, rng),
        _ => setup,
    };
    if rng.bool() && setup.settings.programs.iter().all(|program| program.name != "suspicion") {
        add_suspicion(&mut setup.settings.programs);
    }
    Setup { repairs: true, replicas: 1, is_replicated: false, workers: rng.usize(3..=7), ..setup }
}

/// The same on three machines, with limits at which no superstep is a full run or too large for a tail.
pub(crate) fn setup_without_fallbacks(rng: &mut Rng) -> Setup {
    let shape = match rng.u8(..20) {
        0 => Shape::Hubs,
        1 => Shape::Busy,
        _ => Shape::Circles(pick(rng, [4, 24, 24, 100])),
    };
    let mut setup = setup(Setup::draw(rng, 3, shape), rng);
    let Limits { full_run_updates_min, journal_bytes_min, .. } = Limits::default();
    setup.settings.limits = Limits { full_run_updates_min, journal_bytes_min, ..setup.settings.limits };
    if setup.settings.placement == Strategy::Hash {
        setup.settings.placement = Strategy::Adaptive;
    }
    Setup { workers: rng.usize(4..=7), machines: 3, spares: pick(rng, [0, 0, 1]), ..setup }
}

/// A worker or a machine dies or freezes at any moment, three times. The last checkpoints are then recovered from.
pub(crate) async fn repaired_losses(load: &Load) -> Verdict {
    in_one_epoch(load, three_losses(load, load.cluster.world.rng())).await?;
    Fault::Crash(load.cluster.workers(), Disk::Lost).during(&load.cluster, async {}).await;
    recovery(load).await
}

/// Each loss must be noticed at once, and repaired.
pub(super) async fn three_losses(load: &Load, mut rng: Rng) -> Verdict {
    let cluster = &load.cluster;
    let world = &cluster.world;
    for round in 0..3 {
        let epoch = protected(cluster).await?;
        if rng.u8(..4) == 0 {
            let next_term = ControlRecord::Amend(Box::new(Amendment::after(&epoch)));
            drop(operator_host(cluster).control.append(next_term.encode()).await);
        }
        aim(cluster, &mut rng).await;
        let any = rng.choice(Vec::from_iter(epoch.ranks())).expect("an epoch has members");
        let victim = epoch.member(pick(&mut rng, [epoch.leader(), epoch.ranking_home(), any, any]));
        let mut lost = nodes_beside(cluster, &epoch, victim);
        if rng.u8(..3) > 0 || lost.len() * 2 > epoch.members.len() {
            lost = vec![node_of(cluster, victim)];
        }
        let control = cluster.control();
        world.observer.count("machines lost", lost.len() > 1);
        world.observer.count("leaders lost", lost.contains(&node_of(cluster, &epoch.members[Epoch::LEADER])));
        world.observer.count("losses between two terms", control.replica(0).transition.is_some());
        let fault = if rng.bool() { Fault::Crash(lost, Disk::Lost) } else { Fault::Freeze(lost) };
        let repairing = async {
            let noticed = world.within(FAILURE_TIMEOUT / 2, await_repair(cluster)).await;
            // After a freeze, the next is waited for longer.
            require!("noticed", noticed.is_some() || round > 0, "no repair began within half of the failure timeout");
            progress(load, GATEWAYS[0]).await?;
            world.sleep_between(POLL_PAUSE, A_WHILE).await;
            let repairs = cluster.control().repairs().clone();
            require!("repaired", repairs.completed > control.repairs().completed, "{repairs:?}");
            Ok(())
        };
        fault.during(cluster, repairing).await?;
    }
    Ok(())
}

/// The workers of a machine die one by one, each soon after the repair for the one before has been logged.
pub(crate) async fn loss_during_repair(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let mut rng = cluster.world.rng();
    in_one_epoch(load, async {
        let epoch = protected(cluster).await?;
        let machines = epoch.members.iter().map(|member| nodes_beside(cluster, &epoch, member));
        let mut lost =
            rng.choice(Vec::from_iter(machines.filter(|nodes| nodes.len() > 1))).expect("some share a machine");
        rng.shuffle(&mut lost);
        for &node in &lost {
            aim(cluster, &mut rng).await;
            cluster.world.observer.count("losses during a repair", cluster.control().replica(0).is_repairing());
            cluster.crash(node);
            require!(
                "noticed",
                cluster.world.within(A_WHILE, await_repair(cluster)).await.is_some(),
                "no repair began"
            );
        }
        progress(load, GATEWAYS[0]).await?;
        lost.into_iter().for_each(|node| cluster.boot(node));
        Ok(())
    })
    .await?;
    recovery(load).await
}

/// Repairs that leave nobody out interrupt supersteps, migrations, transfers of buckets and each other.
pub(crate) async fn needless_repairs(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let mut rng = cluster.world.rng();
    let host = operator_host(cluster);
    let repairing = async {
        for _ in 0..20 {
            aim(cluster, &mut rng).await;
            let repair = needless_repair(cluster.control().newest_epoch().expect("the cluster has started"));
            drop(host.control.append(ControlRecord::Amend(Box::new(repair)).encode()).await);
        }
        Ok(())
    };
    let amending = keep_amending(cluster).map(|never| match never {});
    in_one_epoch(load, async { select(pin!(repairing), pin!(amending)).await.factor_first().0 }).await
}

/// A number is flagged, and unflagged just as a repair undoes that superstep. The next superstep then changes nothing,
/// so it would not overwrite results that a home had staged before the repair.
pub(crate) async fn undone_results(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let (source, mut ids) = (Source::new("analyst").expect("it is a valid name"), 0..);
    let mut write = async |change| {
        let batch = Batch::numbered(source.clone(), ids.next().expect("the ids never end"), [change]);
        client::write(cluster, &GATEWAYS, &Write { record: Record::Batch(batch), object: None }).await
    };
    let export = async |min_cutoff| {
        let wanted = Wanted { min_superstep: 0, min_cutoff, wait: A_WHILE };
        while client::read(cluster, GATEWAYS[0], Question::Export, wanted).await.is_err() {}
    };
    for (src, dst) in (0..6).flat_map(|src| (0..src).map(move |dst| (src, dst))) {
        export(write(Change::Insert(Edge { src, dst, weight: 1, time: 0 })).await).await;
    }
    let epoch = protected(cluster).await?;
    // One worker ends each exchange later than the others, so at times they have staged what it has not.
    let late = Parties::node(node_of(cluster, &epoch.members[1]));
    let delay = Condition { from: Parties::nodes(cluster.workers()), to: late, effect: Effect::Delay(20) };
    let undoing = async {
        for _ in 0..40 {
            write(Change::Flag(0)).await;
            world.sleep(Duration::from_millis(rng.u64(..300))).await;
            let repair = needless_repair(cluster.control().newest_epoch().expect("the cluster has started"));
            let position = write(Change::Unflag(0)).await;
            world.control.push(world, &ControlRecord::Amend(Box::new(repair)).encode());
            require!("progress", world.within(PATIENCE, export(position)).await.is_some(), "the repair does not end");
        }
        Ok(())
    };
    Fault::Network(vec![delay]).during(cluster, undoing).await?;
    stays_in_epoch(load, epoch.number).await
}

/// A worker dies together with the one that holds its tail. Either the coordinator sees that, or the survivors do.
pub(crate) async fn failed_repair(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    warm_up(load).await?;
    let epoch = protected(cluster).await?;
    let pairs = epoch.ranks().filter_map(|owner| Some(vec![owner, epoch.tail_holder(owner)?]));
    let lost = cluster.world.rng().choice(Vec::from_iter(pairs)).expect("every worker has holders");
    let nodes = lost.iter().map(|&rank| node_of(cluster, epoch.member(rank))).collect();
    let recovering = async {
        if let Some(repair) = Amendment::repair(&epoch, lost, Vec::new(), "two are lost") {
            drop(operator_host(cluster).control.append(ControlRecord::Amend(Box::new(repair)).encode()).await);
        }
        progress(load, GATEWAYS[0]).await
    };
    load.during(Fault::Crash(nodes, Disk::Lost).during(cluster, recovering)).await?;
    let repairs = cluster.control().repairs().clone();
    let says_why = repairs.last_fallback.as_ref().is_some_and(|reason| reason.contains(CANNOT_REPAIR));
    require!("fell back", (repairs.completed, repairs.fallbacks) == (0, 1) && says_why, "{repairs:?}");
    recovery(load).await
}

/// An operator asks for a full run, to check the results, just as a loss is being repaired.
pub(crate) async fn checked_repair(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.asks_for_full_runs.store(false, Ordering::Relaxed);
    warm_up(load).await?;
    let epoch = protected(cluster).await?;
    world.sleep(A_WHILE).await;
    let victim = node_of(cluster, &epoch.members[rng.usize(1..epoch.members.len())]);
    let reader = cluster.reader(GATEWAYS[0]).await;
    let checking = async {
        await_amendment(cluster).await;
        loop {
            world.activity(rng.usize(..20)).await;
            if let Ok((_, digests)) = reader.recompute(0).await {
                return digests;
            }
        }
    };
    let digests = Fault::Crash(vec![victim], Disk::Intact).during(cluster, world.within(PATIENCE, checking)).await;
    require!("exact", digests.is_some_and(|[served, anew]| served == anew), "the check gave {digests:?}");
    recovery(load).await
}

/// Plays a scene under load, once every worker is protected. Every read must be answered, and the epoch must go on.
pub(super) async fn in_one_epoch(load: &Load, scene: impl Future<Output = Verdict>) -> Verdict {
    load.asks_for_full_runs.store(false, Ordering::Relaxed);
    warm_up(load).await?;
    let epoch = protected(&load.cluster).await?.number;
    while_answered(&load.cluster, load.during(Box::pin(scene))).await?;
    // A scene may end as its last repair is logged, and a full run that overtook that repair would rightly end the epoch.
    if load.cluster.control().replica(0).is_repairing() {
        let ending = until(&load.cluster, "repaired", "the last repair ended", |it| !it.replica(0).is_repairing());
        load.during(ending).await?;
    }
    load.asks_for_full_runs.store(true, Ordering::Relaxed);
    stays_in_epoch(load, epoch).await
}

/// Waits until the epoch has all its workers, and the coordinators have heard that each could be rebuilt.
pub(super) async fn protected(cluster: &Cluster) -> Result<Arc<Epoch>, Violation> {
    let deadline = cluster.world.now() + PATIENCE;
    loop {
        let answer = cluster.reader(GATEWAYS[0]).await.summary(Wanted::default()).await;
        cluster.world.sleep(FAILURE_TIMEOUT / 6).await;
        let newest = cluster.control().newest_epoch().cloned().expect("the cluster has started");
        let members_of = |epoch: &Epoch| (epoch.number, epoch.term.members_since);
        if let Ok(answer) = answer
            && members_of(&answer.layout.epoch) == members_of(&newest)
            && answer.value.protected_workers == cluster.workers().len() as u64
        {
            return Ok(newest);
        }
        require!("protected", cluster.world.now() < deadline, "the workers are not all protected in {:?}", newest.term);
    }
}

/// Waits for a moment that is likely to be within an exchange.
pub(super) async fn aim(cluster: &Cluster, rng: &mut Rng) {
    let most = 1 << rng.u32(2..10);
    cluster.world.within(A_WHILE / 8, cluster.world.activity(rng.usize(..most))).await;
}

pub(super) async fn await_repair(cluster: &Cluster) {
    let last_repair = || cluster.control().newest_epoch().map(|epoch| epoch.term.last_repair);
    let before = last_repair();
    while last_repair() == before {
        await_amendment(cluster).await;
    }
}

pub(super) fn node_of(cluster: &Cluster, member: &Member) -> usize {
    cluster.nodes_where(|_| true).into_iter().find(|&node| name(node) == member.name).expect("a member is a node")
}

/// The members on this one's machine, with itself.
fn nodes_beside(cluster: &Cluster, epoch: &Epoch, member: &Member) -> Vec<usize> {
    epoch.members.iter().filter(|other| other.machine == member.machine).map(|other| node_of(cluster, other)).collect()
}
