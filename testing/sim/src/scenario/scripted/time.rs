//! Wrong clocks, a full window, and the time that the log waits to be trimmed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_frontend::Wanted;
use tidewater_model::{Batch, Change, Edge, Position, Record, Source, Time};

use super::warm_up;
use crate::checks::{PATIENCE, Verdict, progress, require};
use crate::client::{self, Question};
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS, Role, name};
use crate::faults::{Disk, Fault, any};
use crate::history::Seen;
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;

const SECOND: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(300);

/// One node's clock, or one sender's, is wrong and jumps. Every call that was sent on time stays for its window.
pub(crate) async fn wrong_clock(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let (liar, window) = (rng.bool().then(|| any(&cluster.nodes_where(|_| true), &mut rng)), window(cluster));
    let mut sent = Vec::new();
    if let Some(node) = liar.filter(|&node| could_be_the_right_one(cluster, node)) {
        wrong_from_the_start(cluster, node).await?;
    }
    for _ in 0..4 {
        let error = pick(&mut rng, [5, i64::from(window), 3500, 1 << 25]) * pick(&mut rng, [1, 1, -1]);
        let calling = async {
            for _ in 0..12 {
                let (gateway, now) = (any(&GATEWAYS, &mut rng), world.unix_time().as_secs() as Time);
                // A sender may as well go by the clock of the machine that it shares with the node.
                call(cluster, gateway, 0, Some(now.saturating_add_signed(error as i32))).await;
                let (id, time) = (sent.len() as u64 + 1, rng.bool().then_some(now));
                let position = call(cluster, gateway, id, time).await;
                require!("clocks", position.is_some(), "a punctual call was refused");
                sent.push((id, now));
                let edges = export(cluster, position.unwrap_or(0)).await;
                let now = world.unix_time().as_secs() as Time;
                let recent = sent.iter().filter(|&&(_, time)| time + window > now + lead_max(window) + 1);
                for (id, _) in recent {
                    require!("clocks", edges.iter().any(|edge| edge.dst == *id), "call {id} has gone early");
                }
                world.sleep(SECOND / 2).await;
            }
            let members =
                cluster.control().replica(0).epoch.as_ref().map(|epoch| epoch.members.clone()).unwrap_or_default();
            let is_named = |node: &str| members.iter().any(|member| member.name == node);
            let due = Vec::from_iter(liar.map(name).filter(|node| is_named(node)));
            let wrong = cluster.reader(GATEWAYS[0]).await.wrong_clocks();
            let named = Vec::from_iter(wrong.into_iter().map(|clock| clock.node).filter(|node| is_named(node)));
            require!("clocks", named == due, "the clocks of {named:?} are said to be wrong, not of {due:?}");
            Ok(())
        };
        match liar {
            Some(node) => Fault::WrongClock(node, error).during(cluster, calling).await?,
            None => calling.await?,
        }
    }
    Ok(())
}

/// Whether this node's wrong clock gives a new gateway the same readings as a right one would, if all the other nodes
/// that it hears shared one wrong machine.
fn could_be_the_right_one(cluster: &Cluster, node: usize) -> bool {
    let machines = BTreeSet::from_iter(cluster.workers().into_iter().map(|worker| cluster.node(worker).machine));
    machines.len() == 1 || machines.len() == 2 && cluster.node(node).role == Role::Worker
}

/// A gateway that cannot tell which clock is right allows no early call, and turns no punctual one away for good. It
/// takes those if the wrong clock is ahead, and knows the present once that has been mended.
async fn wrong_from_the_start(cluster: &Arc<Cluster>, liar: usize) -> Verdict {
    let (world, window) = (&cluster.world, window(cluster));
    let error = pick(&mut world.rng(), [5, i64::from(window), 3500, 1 << 25]) * pick(&mut world.rng(), [1, -1]);
    let watching = async {
        for gateway in GATEWAYS {
            let (reader, deadline) = (cluster.reader(gateway).await, world.now() + PATIENCE);
            let mut looks = 0;
            while looks < 12 {
                let present = reader.present(Duration::ZERO).await;
                let time_max = present.map(|present| present.time_max).or_else(|| reader.safe_time_max()).unwrap_or(0);
                let now = world.unix_time().as_secs() as Time;
                require!("clocks", time_max <= now + lead_max(window), "it is {now}, and {time_max} is allowed");
                require!("clocks", present.is_none() || now <= time_max, "a punctual call would be refused for good");
                require!("clocks", world.now() < deadline, "punctual calls are not taken");
                looks += usize::from(now <= time_max || error < 0);
                world.sleep(SECOND / 4).await;
            }
        }
        Ok(())
    };
    Fault::WrongClock(liar, error).during(cluster, watching).await?;
    world.observer.count("clocks that were wrong from the start", 1_u64);
    for gateway in GATEWAYS {
        let (reader, deadline) = (cluster.reader(gateway).await, world.now() + PATIENCE);
        while reader.agreed_time().is_none() {
            require!("clocks", world.now() < deadline, "clocks that are all right do not agree");
            world.sleep(RETRY_PAUSE).await;
        }
    }
    Ok(())
}

/// Writers retry one batch at every gateway while memory is full. Stream time follows real time, up to the present.
/// They get in only if that empties the graph, which is then not full.
pub(crate) async fn full_window(load: &Load) -> Verdict {
    const FULL_FOR: Time = 40;
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let now = || world.unix_time().as_secs() as Time;
    let first = now() - pick(&mut rng, [0, 86_400]);
    let start = if rng.bool() { first } else { first + lead_max(window(cluster)) };
    export(cluster, call(cluster, GATEWAYS[0], 1, Some(start)).await.unwrap_or(0)).await;

    let (worker, liar) = (any(&cluster.workers(), &mut rng), any(&cluster.nodes_where(|_| true), &mut rng));
    let retrying = async {
        let flag = Record::Batch(Batch::numbered(source(), 1 << 60, [Change::Flag(1)]));
        export(cluster, client::write(cluster, &GATEWAYS, &Write { record: flag, object: None }).await).await;
        let writers = GATEWAYS.map(|gateway| call(cluster, gateway, 2, Some(start)));
        let began = world.now();
        let is_taken = world.within(FULL_FOR * SECOND, join_all(writers)).await.is_some();
        let refused_for = FULL_FOR.min((world.now() - began).as_secs_f64().ceil() as Time);
        let edges = export(cluster, world.updates.end()).await;
        require!("memory", !is_taken || edges.is_empty(), "an insert was taken while memory was full");
        let latest = cluster.reader(GATEWAYS[0]).await.latest().expect("it has just answered").value.stream_time;
        let most = (start + refused_for).min(now());
        let is_right = latest.is_advanced && (most - 5..=most).contains(&latest.time);
        require!("window moves", is_right, "from {start}, stream time should be near {most}, and is {latest:?}");
        Ok(())
    };
    let retrying = Fault::FullMemory(worker).during(cluster, retrying);
    Fault::WrongClock(liar, pick(&mut rng, [-86_400, 86_400])).during(cluster, retrying).await?;
    let is_taken = world.within(PATIENCE, call(cluster, GATEWAYS[1], 2, None)).await.flatten().is_some();
    require!("memory", is_taken, "inserts are still refused");
    Ok(())
}

/// A worker keeps all its memory though the window empties the graph. A writer that goes on retrying gets in.
pub(crate) async fn empty_graph(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let start = world.unix_time().as_secs() as Time;
    export(cluster, call(cluster, GATEWAYS[0], 1, Some(start)).await.unwrap_or(0)).await;
    let retrying = async {
        let flag = Record::Batch(Batch::numbered(source(), 1 << 60, [Change::Flag(1)]));
        export(cluster, client::write(cluster, &GATEWAYS, &Write { record: flag, object: None }).await).await;
        let latest = cluster.reader(GATEWAYS[0]).await.latest().expect("it has just answered");
        require!("memory", latest.value.is_memory_full, "memory is not full, with an edge in the graph");
        let is_taken = world.within(PATIENCE, call(cluster, GATEWAYS[0], 2, None)).await.flatten().is_some();
        require!("memory", is_taken, "inserts are still refused, long after the last edge has expired");
        Ok(())
    };
    Fault::FullMemory(any(&cluster.workers(), &mut world.rng())).during(cluster, retrying).await
}

/// No coordinator lives for as long as the log must wait, and their clocks jump. It is trimmed, and not early.
pub(crate) async fn trim_clock(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let margin = cluster.setup.lock().settings.trim_after.expect("this scenario trims");
    warm_up(load).await?;
    while world.updates.last_trim().0 <= 1 {
        require!("trimmed", world.now() < 6 * margin, "nothing was trimmed by {:?}", world.now());
        let victims = if rng.bool() { COORDINATORS.into() } else { vec![cluster.active_coordinator()] };
        Fault::Crash(victims, Disk::Lost).during(cluster, world.sleep(3 * SECOND)).await;
        let jump = Fault::WrongClock(cluster.active_coordinator(), pick(&mut rng, [-86_400, 86_400]));
        jump.during(cluster, load.during(world.sleep(margin / 3))).await;
    }
    let (trimmed_before, at) = world.updates.last_trim();
    let age = at - world.updates.records()[trimmed_before as usize - 1].at;
    require!("trimmed", age >= margin, "the log was trimmed up to a record that was {age:?} old");
    progress(load, GATEWAYS[0]).await.map(drop)
}

pub(super) fn window(cluster: &Cluster) -> Time {
    cluster.setup.lock().settings.window.expect("this scenario has a window")
}

/// How early a call may be, as the manual says: a hundredth of the window. These windows are far below eight hours.
fn lead_max(window: Time) -> Time {
    window.div_ceil(100)
}

fn source() -> Source {
    Source::new("switch").expect("it is a valid name")
}

/// Sends a call to `callee` as a writer would, and treats it as a gateway does. `None` if its time is refused.
async fn call(cluster: &Cluster, gateway: usize, callee: u64, time: Option<Time>) -> Option<Position> {
    let frontend = cluster.frontend(gateway).await;
    let reader = &frontend.reader;
    loop {
        if let Some(present) = reader.present(SECOND).await {
            let time = Some(time.unwrap_or(present.now)).filter(|&time| time <= present.time_max)?;
            if !reader.latest().is_some_and(|latest| latest.value.is_memory_full) {
                let call = Change::Insert(Edge { src: u64::MAX, dst: callee, weight: 1, time });
                let record = Record::Batch(Batch::numbered(source(), cluster.world.updates.end(), [call]));
                return Some(client::write(cluster, &[gateway], &Write { record, object: None }).await);
            }
            drop(frontend.advance_window().await);
        }
        cluster.world.sleep(RETRY_PAUSE).await;
    }
}

/// The edges as of a cutoff or later, once every gateway has heard of it.
pub(super) async fn export(cluster: &Cluster, min_cutoff: Position) -> Vec<Edge> {
    let wanted = Wanted { min_superstep: 0, min_cutoff, wait: SECOND };
    while client::read(cluster, GATEWAYS[1], Question::Summary, wanted).await.is_err() {}
    while client::read(cluster, GATEWAYS[0], Question::Export, wanted).await.is_err() {}
    match &cluster.history.reads.lock().last().expect("one was just made").answer.value {
        Seen::Export(export) => export.edges.clone(),
        _ => unreachable!("nobody else is reading"),
    }
}
