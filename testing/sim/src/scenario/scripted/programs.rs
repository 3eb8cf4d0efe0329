//! Scenarios in which a program is at fault.

use std::sync::atomic::Ordering;

use futures::FutureExt;
use tidewater_frontend::{ReadError, Wanted};
use tidewater_model::{Batch, Change, Edge, Record, Source};
use tidewater_protocol::control::{Cause, ControlState, SwitchOff};

use super::repairs::{aim, node_of, protected};
use super::turns::until;
use super::{A_WHILE, holds_still, undisturbed, warm_up};
use crate::brittle::Brittle;
use crate::checks::{Verdict, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS, Role};
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::operator;
use crate::setup::{other_programs, pick};
use crate::stream::Write;

/// From this seed on, each sure crack has one seed to itself, so that meeting all of them is not left to chance.
const FIRST_SEED_WITH_ONE_CRACK: u64 = 40;

/// A program fails, in any of its methods and on some workers or all. It is switched off for every replica while the
/// others go on, stays off through restarts, goes off again if it is switched on too soon, and is exact once mended.
pub(crate) async fn failing_program(load: &Load) -> Verdict {
    let outcome = fail_and_mend(load).await;
    load.cluster.world.observer.take_warnings("the program \"brittle\"");
    outcome
}

/// A program fails on a shadow alone. The shadow halts, and the served program stays on.
pub(crate) async fn failing_shadow(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    prepare(load).await?;
    let served = cluster.control().served().programs.clone();
    let shadow = operator::start_shadow(cluster, served.clone()).await.expect("there are several replicas");
    load.during(until(cluster, "progress", "the shadow caught up", |it| it.shadow_in_step().is_ok())).await?;

    crack(cluster, &cluster.workers_of(shadow), Some(pick(&mut rng, Brittle::SURE_CRACKS)));
    Fault::Crash(cluster.workers_of(shadow), Disk::Intact).during(cluster, async {}).await;
    let has_halted = |it: &ControlState| it.halt_of(shadow).is_some_and(|halt| halt.reason.contains("\"brittle\""));
    load.during(until(cluster, "halts", "the shadow halted", has_halted)).await?;
    undisturbed(load, cluster.control().epoch_number()).await?;
    require!("stays on", cluster.control().served().programs == served, "{:?}", cluster.control().served());

    crack(cluster, &cluster.workers_of(shadow), None);
    Fault::Crash(cluster.workers_of(shadow), Disk::Intact).during(cluster, async {}).await;
    load.during(until(cluster, "progress", "the shadow started again", |it| it.halt_of(shadow).is_none())).await?;
    operator::stop_shadow(cluster).await;
    cluster.world.observer.take_warnings("the program \"brittle\"");
    recovery(load).await
}

/// The programs change in each way that a lone replica's can, at times after a repair has given the workers other ranks.
pub(crate) async fn kept_graph(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let mut rng = cluster.world.rng();
    let all = cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare));
    load.asks_for_full_runs.store(false, Ordering::Relaxed);
    prepare(load).await?;
    if rng.bool() {
        let epoch = protected(cluster).await?;
        let leader = node_of(cluster, epoch.member(epoch.leader()));
        load.during(Fault::Crash(vec![leader], Disk::Lost).during(cluster, progress(load, GATEWAYS[0]))).await?;
    }

    let switch = async |is_on| operator::switch(cluster, Brittle::NAME, is_on).await;
    keeps_graph(load, switch(false).map(Ok)).await?;
    keeps_graph(load, switch(true).map(Ok)).await?;
    keeps_graph(load, async {
        crack(cluster, &all, Some(pick(&mut rng, ["start", "finish"])));
        let batch =
            Batch::numbered(Source::new("tester").expect("it is a valid name"), 0, [Change::Flag(u64::MAX - 9)]);
        client::write(cluster, &GATEWAYS, &Write { record: Record::Batch(batch), object: None }).await;
        until(cluster, "switched off", "it failed", |it| why_off(it).is_some()).await
    })
    .await?;
    cluster.world.observer.take_warnings("the program \"brittle\"");

    let others = other_programs(&mut rng, &cluster.control().served().programs);
    cluster.setup.lock().settings.programs = others;
    let coordinators = cluster.nodes_where(|node| node.role == Role::Coordinator);
    Fault::Crash(coordinators, Disk::Intact).during(cluster, async {}).await;
    load.during(until(cluster, "progress", "the settings were logged", |it| it.served().trial.is_some())).await?;
    keeps_graph(load, async {
        let promotion = operator::promote(cluster).await;
        require!("promoted", promotion.is_ok(), "{promotion:?}");
        Ok(())
    })
    .await?;

    load.asks_for_full_runs.store(true, Ordering::Relaxed);
    recovery(load).await?;
    Fault::Crash(cluster.workers(), Disk::Lost).during(cluster, async {}).await;
    recovery(load).await
}

/// Makes a change of programs under load. It must take one epoch, for which every worker keeps its graph.
async fn keeps_graph(load: &Load, change: impl Future<Output = Verdict>) -> Verdict {
    let cluster = &load.cluster;
    let before = protected(cluster).await?;
    let kept_before = cluster.world.observer.times("graphs kept");
    load.during(Box::pin(async {
        aim(cluster, &mut cluster.world.rng()).await;
        change.await?;
        let has_recovered = |it: &ControlState| it.epoch_number() > before.number && it.replica(0).has_recovered();
        until(cluster, "progress", "the next epoch recovered", has_recovered).await
    }))
    .await?;
    progress(load, GATEWAYS[0]).await?;
    let kept = cluster.world.observer.times("graphs kept") - kept_before;
    let epochs = cluster.control().epoch_number() - before.number;
    require!(
        "no reload",
        (kept, epochs) == (before.members.len() as u64, 1),
        "{kept} graphs were kept in {epochs} epochs"
    );
    Ok(())
}

async fn fail_and_mend(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let all = cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare));
    let replicas = cluster.setup.lock().replicas as u64;
    prepare(load).await?;

    // A crack on one worker, or in a method that is seldom called, may never be met. A sure one follows it.
    let some = [all.clone(), cluster.workers_of(0), vec![all[rng.usize(..all.len())]]][rng.usize(..3)].clone();
    let first = if rng.bool() { pick(&mut rng, Brittle::SURE_CRACKS) } else { pick(&mut rng, Brittle::OTHER_CRACKS) };
    let turn = world.run_number.load(Ordering::Relaxed).checked_sub(FIRST_SEED_WITH_ONE_CRACK);
    let only = turn.and_then(|turn| Brittle::SURE_CRACKS.get(turn as usize).copied());
    let first = only.unwrap_or(first);
    crack(cluster, &some, Some(first));
    if rng.bool() {
        let victim = rng.usize(..cluster.nodes_where(|_| true).len());
        load.during(Fault::Crash(vec![victim], Disk::Intact).during(cluster, world.sleep(A_WHILE / 8))).await;
    }
    load.during(world.sleep(A_WHILE * 2)).await;
    let sure = only.unwrap_or(pick(&mut rng, Brittle::SURE_CRACKS));
    crack(cluster, &all, Some(sure));
    let wanted = Wanted { wait: A_WHILE, ..Wanted::default() };
    while why_off(&cluster.control()).is_none() {
        require!("switched off", world.now() < A_WHILE * 100, "a crack in {sure} is not met");
        world.within(A_WHILE, client::read(cluster, GATEWAYS[0], Question::ExportFullRun, wanted)).await;
        world.sleep(A_WHILE / 8).await;
    }
    let why = why_off(&cluster.control()).expect("it is off");
    let met = [first, sure].into_iter().find(|&place| is_explained(&why, place));
    require!("switched off", met.is_some(), "cracks in {first} and {sure} came to: {why}");
    met.inspect(|place| world.observer.count(place, 1_u64));
    is_refused_while_others_go_on(load, &why).await?;

    Fault::Crash(cluster.nodes_where(|_| true), pick(&mut rng, [Disk::Intact, Disk::Lost]))
        .during(cluster, async {})
        .await;
    is_refused_while_others_go_on(load, &why).await?;

    let (before, again) = (cluster.control().epoch_number(), pick(&mut rng, Brittle::SURE_CRACKS));
    crack(cluster, &all, Some(again));
    operator::switch(cluster, Brittle::NAME, true).await;
    let is_off_again = |it: &ControlState| it.served().trial.is_none() && why_off(it).is_some();
    load.during(until(cluster, "switched off", "it failed again", is_off_again)).await?;
    let why = why_off(&cluster.control()).expect("it is off");
    require!("switched off", is_explained(&why, again), "a crack in {again} came to: {why}");
    is_refused_while_others_go_on(load, &why).await?;
    let after = cluster.control().epoch_number();
    require!("one epoch", after == before + 2, "with {replicas} replicas, the attempt took epochs {before} to {after}");

    crack(cluster, &all, None);
    operator::switch(cluster, Brittle::NAME, true).await;
    load.during(until(cluster, "progress", "it was on", |it| why_off(it).is_none())).await?;
    recovery(load).await?;
    let shown = progress(load, GATEWAYS[0]).await?.layout.epoch.settings.programs.clone();
    require!("progress", shown.iter().all(|program| !program.is_off), "{shown:?} are shown");
    Ok(())
}

/// Leaves a steady cluster whose graph has a vertex, whatever the stream and the window do.
async fn prepare(load: &Load) -> Verdict {
    let flag = Change::Flag(u64::MAX - 7);
    let call = Change::Insert(Edge { src: u64::MAX - 7, dst: u64::MAX - 8, weight: 1, time: 0 });
    let batch = Batch::numbered(Source::new("analyst").expect("it is a valid name"), 0, [flag, call]);
    warm_up(load).await?;
    client::write(&load.cluster, &GATEWAYS, &Write { record: Record::Batch(batch), object: None }).await;
    recovery(load).await
}

async fn is_refused_while_others_go_on(load: &Load, why: &SwitchOff) -> Verdict {
    recovery(load).await?;
    holds_still(load).await?;
    for gateway in GATEWAYS {
        let wanted = Wanted { wait: A_WHILE, ..Wanted::default() };
        let answer = load.cluster.reader(gateway).await.ranking(Brittle::NAME, 1, wanted).await.map(|it| it.value);
        require!("switched off", answer == Err(ReadError::SwitchedOff(why.clone())), "it was read as {answer:?}");
    }
    Ok(())
}

fn crack(cluster: &Cluster, workers: &[usize], place: Option<&'static str>) {
    tracing::info!("CRACK  in {place:?} on {workers:?}");
    workers.iter().for_each(|&worker| *cluster.node(worker).crack.lock() = place);
}

fn why_off(state: &ControlState) -> Option<SwitchOff> {
    state.switched_off().find(|off| off.program == Brittle::NAME)
}

fn is_explained(why: &SwitchOff, crack: &str) -> bool {
    match crack {
        "misfit" => why.cause == Cause::Misfit && why.detail.contains("does not fit its"),
        _ => why.cause == Cause::Panic && why.detail == crack,
    }
}
