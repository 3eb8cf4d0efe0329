//! One fault each, with what the cluster must do while it is still in force.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use tidewater_engine::{Answer, ControlRecord, Epoch, Wanted};
use tidewater_model::{BulkChunk, Edge, Record, Source};

use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require};
use crate::client::Question;
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS, Role, address, name};
use crate::faults::{Disk, Fault, any};
use crate::history::Seen;
use crate::load::Load;
use crate::plan::pick;
use crate::stream::{Stream, Write};
use crate::world::{Condition, Effect, Ledger, Logged, Parties};

const A_WHILE: Duration = Duration::from_secs(8);

/// Runs under load until a moment that is likely to be within a superstep.
async fn warm_up(load: &Load) -> Result<Answer<()>, Violation> {
    let world = &load.cluster.world;
    progress(load, GATEWAYS[0]).await?;
    let answer = progress(load, GATEWAYS[1]).await?;
    load.during(async {
        world.sleep(A_WHILE / 2).await;
        world.activity(world.dice().usize(..200)).await;
    })
    .await;
    Ok(answer)
}

/// A machine dies, freezes or is cut off. No point read or ranking fails, and supersteps resume without it.
pub(super) async fn lost_machine(load: &Load) -> Verdict {
    let (cluster, mut dice) = (&load.cluster, load.cluster.world.dice());
    warm_up(load).await?;
    let machine = cluster.node(any(&cluster.workers(), &mut dice)).machine;
    let nodes = cluster.nodes_where(|node| node.machine == machine);
    let (side, gateway) = (Parties::nodes(nodes.clone()), GATEWAYS[usize::from(nodes.contains(&GATEWAYS[0]))]);
    let fault = match dice.u8(..3) {
        0 => Fault::Crash(nodes, Disk::Lost),
        1 => Fault::Freeze(nodes),
        _ => Fault::between(side, !side, Effect::Hold),
    };
    let resuming = Box::pin(load.during(async {
        let members = progress(load, gateway).await?.layout.epoch.members.len();
        let survivors =
            cluster.nodes_where(|node| node.machine != machine && matches!(node.role, Role::Worker | Role::Spare));
        let due = survivors.len().min(cluster.workers().len());
        require!("spares", members == due, "{members} workers went on, not {due}");
        Ok(())
    }));
    match fault.during(cluster, select(resuming, Box::pin(answered(cluster, gateway)))).await {
        Either::Left((verdict, _)) => verdict?,
        Either::Right((Err(violation), _)) => return Err(violation),
    }
    recovery(load).await
}

/// Reads for ever, allowing no wait beyond the reader's own retries.
async fn answered(cluster: &Cluster, gateway: usize) -> Result<Infallible, Violation> {
    let (mut dice, plan) = (cluster.world.dice(), cluster.plan.lock().clone());
    loop {
        let is_ranking = dice.u8(..4) == 0 && plan.settings.programs.iter().any(|program| program == "fraud");
        let question =
            if is_ranking { Question::Ranking(5) } else { Question::Vertex(Stream::subscriber(plan.shape, &mut dice)) };
        let outcome = cluster.read(gateway, question, Wanted::default()).await;
        require!("answered", outcome.is_ok(), "{question:?} at {:?}: {outcome:?}", cluster.world.now());
        cluster.world.sleep(Duration::from_millis(dice.u64(..40))).await;
    }
}

/// A worker can reach the coordinators but not its peers, or not in one direction. The others go on without it.
pub(super) async fn estranged_worker(load: &Load) -> Verdict {
    let (cluster, mut dice) = (&load.cluster, load.cluster.world.dice());
    cluster.boot(cluster.add(Role::Worker));
    warm_up(load).await?;
    let (workers, worker) = (cluster.workers(), any(&cluster.workers(), &mut dice));
    let peers = cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare));
    let (one, others, effect) =
        (Parties::node(worker), Parties::nodes(peers), pick(&mut dice, [Effect::Hold, Effect::Lose(100)]));
    let mut conditions = vec![Condition { from: one, to: others, effect }, Condition { from: others, to: one, effect }];
    dice.shuffle(&mut conditions);
    conditions.truncate(dice.usize(1..=2));
    let answer = Fault::Network(conditions).during(cluster, load.during(progress(load, GATEWAYS[0]))).await?;
    let members: Vec<&String> = answer.layout.epoch.members.iter().map(|member| &member.name).collect();
    let is_fair = workers.iter().all(|&node| members.contains(&&name(node)) != (node == worker));
    require!("blame", is_fair, "node {worker} was cut off, and {members:?} went on");
    recovery(load).await
}

/// A machine is cut off from the others, but everyone reaches the logs. The two sides do not take turns for ever.
pub(super) async fn split_cluster(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let before = warm_up(load).await?.layout.epoch.number;
    let [side, rest] = [true, false].map(|is_cut_off| {
        Parties::nodes(cluster.nodes_where(|node| node.role != Role::Spare && (node.machine == 0) == is_cut_off))
    });
    cluster.nodes_where(|node| node.role == Role::Spare).into_iter().for_each(|spare| cluster.crash(spare));
    Fault::between(side, rest, Effect::Hold).during(cluster, load.during(world.sleep(A_WHILE * 6))).await;
    let after = cluster.control().epoch_number();
    require!("steady", after <= before + 1, "one partition led from epoch {before} to epoch {after}");
    recovery(load).await
}

/// A worker dies whenever it is given work, and restarts at once. The others go on without it.
pub(super) async fn crash_loop(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let worker = any(&cluster.workers(), &mut world.dice());
    let crashing = async {
        loop {
            Fault::Crash(vec![worker], Disk::Intact).during(cluster, world.sleep(A_WHILE / 100)).await;
            let mut position = world.control.end();
            let names_it = |epoch: &Epoch| epoch.members.iter().any(|member| member.name == name(worker));
            while !matches!(ControlRecord::decode(&world.control.record(position + 1).await), Ok(ControlRecord::Claim(epoch)) if names_it(&epoch))
            {
                position += 1;
            }
        }
    };
    let (Either::Left((outcome, _)) | Either::Right((outcome, _))) =
        select(Box::pin(crashing), Box::pin(load.during(progress(load, GATEWAYS[0])))).await;
    outcome?;
    cluster.boot(worker);
    recovery(load).await
}

/// The active coordinator dies or freezes. That costs no epoch, and the standby handles the next failure.
pub(super) async fn lost_coordinator(load: &Load) -> Verdict {
    let (cluster, mut dice) = (&load.cluster, load.cluster.world.dice());
    let epoch = warm_up(load).await?.layout.epoch.number;
    let active = vec![COORDINATORS[usize::from(cluster.control().coordinator != Some(address(COORDINATORS[0], 0)))]];
    let fault = if dice.bool() { Fault::Crash(active, Disk::Lost) } else { Fault::Freeze(active) };
    let worker = any(&cluster.workers(), &mut dice);
    let epoch = fault.during(cluster, async {
        undisturbed(load, epoch).await?;
        Fault::Crash(vec![worker], Disk::Intact).during(cluster, async {}).await;
        Ok(progress(load, GATEWAYS[0]).await?.layout.epoch.number)
    });
    let epoch = epoch.await?;
    undisturbed(load, epoch).await
}

/// Supersteps go on while the store is dead, and checkpoints catch up afterwards.
pub(super) async fn dead_store(load: &Load) -> Verdict {
    let epoch = warm_up(load).await?.layout.epoch.number;
    load.stream.lock().has_imports = false;
    // An import that was on its way has to be read from the store.
    load.cluster.world.sleep(Duration::from_secs(1)).await;
    Fault::DeadStore.during(&load.cluster, undisturbed(load, epoch)).await?;
    recovery(load).await
}

async fn undisturbed(load: &Load, epoch: u64) -> Verdict {
    load.during(load.cluster.world.sleep(A_WHILE)).await;
    progress(load, GATEWAYS[0]).await?;
    let newest = load.cluster.control().epoch_number();
    require!("one epoch", newest == epoch, "epoch {epoch} was followed by epoch {newest}");
    Ok(())
}

/// Full memory is reported while it lasts, a pause stops all moves, and a retired worker is left out.
pub(super) async fn operations(load: &Load) -> Verdict {
    let (cluster, worker) = (&load.cluster, any(&load.cluster.workers(), &mut load.cluster.world.dice()));
    let summary = async || {
        progress(load, GATEWAYS[0]).await?;
        progress(load, GATEWAYS[0]).await?;
        match &cluster.history.reads.lock().last().expect("one was just made").answer.value {
            Seen::Export(export) => Ok(export.summary.clone()),
            _ => unreachable!("nobody else is reading"),
        }
    };
    warm_up(load).await?;
    let full = Fault::FullMemory(worker).during(cluster, summary()).await?;
    require!("memory", full.is_memory_full && !summary().await?.is_memory_full, "the summary does not follow it");
    let (before, after) = Fault::MigrationCap(0).during(cluster, async { (summary().await, summary().await) }).await;
    require!("pause", before?.moves == after?.moves, "vertices moved during a pause");
    let retiring = async {
        cluster.world.sleep(A_WHILE).await;
        progress(load, GATEWAYS[0]).await
    };
    let members = Fault::Retirement(worker).during(cluster, load.during(retiring)).await?.layout.epoch.members.clone();
    require!("retired", members.iter().all(|member| member.name != name(worker)), "node {worker} is still at work");
    recovery(load).await
}

/// The update log loses or changes what has been served. The cluster halts and says so, until the log is put back.
pub(super) async fn changed_log(load: &Load) -> Verdict {
    let (cluster, mut dice) = (&load.cluster, load.cluster.world.dice());
    warm_up(load).await?;
    progress(load, GATEWAYS[0]).await?;
    let declared = cluster.control().declared;
    let (last, is_truncated) = (declared.cutoff as usize - 1, dice.bool());
    let change = |log: &mut Vec<Logged>| match is_truncated {
        true => log.truncate(last),
        false => log[last].payload = Record::Advance(1).encode(),
    };
    tampered(cluster, &cluster.world.updates, change, "the update log is not what it was").await?;
    let says_so = |logged: &Logged| matches!(ControlRecord::decode(&logged.payload), Ok(ControlRecord::Halt { .. }));
    require!("halts", cluster.world.control.records().iter().any(says_so), "the control log does not say so");
    recovery(load).await
}

/// An import's object goes missing before it is read. The cluster halts and says so, until the object is put back.
pub(super) async fn lost_import(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let edge = Edge { src: 1, dst: 2, weight: 1, time: 0 };
    let (chunk, object) = BulkChunk::pack(Source::new("import").expect("it is a valid name"), 0, &[edge]);
    cluster.history.objects.lock().insert(chunk.key(), object.clone());
    cluster.write(&GATEWAYS, &Write { record: Record::Bulk(chunk.clone()), object: None }).await;
    world.sleep(A_WHILE).await;
    let (halted, words) = (cluster.control().halted, chunk.key());
    require!("halts", halted.as_ref().is_some_and(|reason| reason.contains(&words)), "it says {halted:?}");
    world.witness.warnings.lock().retain(|warning| !warning.contains(&words));
    world.store.objects.lock().insert(chunk.key(), object);
    Fault::Crash(cluster.workers(), Disk::Intact).during(cluster, async {}).await;
    recovery(load).await
}

/// With the log trimmed, everything restarts on empty disks while the store is dead. It waits, and loses nothing.
pub(super) async fn only_copy(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let restart = async || Fault::Crash(cluster.nodes_where(|_| true), Disk::Lost).during(cluster, async {}).await;
    cluster.plan.lock().settings.trim_after = Some(Duration::ZERO);
    restart().await;
    load.during(world.sleep(A_WHILE + A_WHILE.mul_f64(world.dice().f64()))).await;
    Fault::DamagedCheckpoints.during(cluster, restart()).await;
    Fault::DeadStore.during(cluster, world.sleep(A_WHILE * 3)).await;
    recovery(load).await
}

/// The control log is wiped. No coordinator starts on it, since superstep numbers would get new meanings.
pub(super) async fn wiped_control_log(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    warm_up(load).await?;
    tampered(cluster, &cluster.world.control, Vec::clear, "it was wiped or rolled back").await?;
    recovery(load).await
}

/// Restarts the cluster on a log that has been changed. It must complain in these words, and show nothing.
async fn tampered(cluster: &Arc<Cluster>, log: &Ledger, change: impl FnOnce(&mut Vec<Logged>), words: &str) -> Verdict {
    let (world, everything) = (&cluster.world, Fault::Crash(cluster.nodes_where(|_| true), Disk::Intact));
    let original = everything.clone().during(cluster, async {
        world.sleep(A_WHILE).await;
        let original = log.records();
        log.tamper(change);
        original
    });
    let original = original.await;
    let wanted = Wanted { wait: PATIENCE, ..Wanted::default() };
    let outcome = cluster.read(GATEWAYS[0], Question::Summary, wanted).await.map(|answer| answer.stamp);
    require!("halts", outcome.is_err(), "it answered {outcome:?}");
    let complaints = world.witness.warnings.lock().extract_if(.., |warning| warning.contains(words)).count();
    require!("halts", complaints > 0, "nobody said that {words}");
    everything.during(cluster, async { log.tamper(|records| *records = original) }).await;
    Ok(())
}
