//! How replicas make way for each other, change their programs, and find out that one of them is wrong.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{join_all, select, try_join};
use tidewater_frontend::Wanted;
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::epoch::Epoch;

use super::replicas::unaware;
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, Violation, progress, recoverable, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS, Role};
use crate::echo::Flaw;
use crate::faults::{DAMAGED_CHECKPOINTS, Disk, Fault, any};
use crate::load::Load;
use crate::operator;
use crate::setup::other_programs;
use crate::stream::Write;
use crate::world::{Effect, Parties};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Results that change are to be compared at least this often.
const COMPARISON_INTERVAL_MAX: Duration = Duration::from_secs(10);

/// Waits until the control state is as it should come to be.
pub(super) async fn until(
    cluster: &Cluster,
    check: &'static str,
    what: &str,
    holds: impl Fn(&ControlState) -> bool,
) -> Verdict {
    let deadline = cluster.world.now() + PATIENCE;
    while !holds(&cluster.control()) {
        if cluster.world.now() > deadline {
            return Err(Violation { check, detail: format!("it never happened that {what}") });
        }
        cluster.world.sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub(super) fn are_all_in_step(state: &ControlState) -> bool {
    state.replica_numbers().all(|replica| state.is_in_step(replica))
}

/// Logs a claim as a deposed coordinator might: for the next epoch, and like an earlier one but for `change`.
fn claim_late(cluster: &Cluster, like: &Epoch, change: impl FnOnce(&mut Epoch)) {
    let mut epoch = Epoch { number: cluster.control().epoch_number() + 1, ..like.clone() };
    change(&mut epoch);
    cluster.world.control.push(&cluster.world, &ControlRecord::Claim(Arc::new(epoch)).encode());
}

/// The settings change, replicas come and go, or two coordinators have every replica make way at once. No client notices.
pub(crate) async fn taking_turns(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let before = cluster.control();
    let changing = async {
        match rng.u8(..4) {
            0 => {
                let count = if before.replicas().len() == 2 { 3 } else { 2 };
                operator::change_replicas(cluster, count);
                until(cluster, "gated", "the number changed", |it| it.replicas().len() == count && are_all_in_step(it))
                    .await?;
                let kept = (0..2).all(|it| cluster.control().replica(it).epoch == before.replica(it).epoch);
                require!("gated", kept, "a replica that stayed had to recover");
            }
            1 => {
                before.epochs().for_each(|epoch| claim_late(cluster, epoch, |it| it.is_voluntary = true));
                until(cluster, "gated", "all came back", are_all_in_step).await?;
            }
            _ => {
                operator::change_settings(cluster, &mut rng);
                let wanted = cluster.setup.lock().settings.clone();
                let has_changed = |it: &ControlState| it.epochs().all(|epoch| epoch.settings == wanted);
                until(cluster, "gated", "all had their turn", |it| has_changed(it) && are_all_in_step(it)).await?;
            }
        }
        Ok(())
    };
    let clients = try_join(unaware(load, GATEWAYS[0]), unaware(load, GATEWAYS[1])).map_ok(|(never, _)| match never {});
    select(pin!(changing), pin!(clients)).await.factor_first().0?;
    recovery(load).await
}

/// A shadow is promoted while the serving replicas are slow, and while one gateway does not hear of it.
pub(crate) async fn promotion(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let before = cluster.control();
    let programs = other_programs(&mut rng, &before.served().programs);
    let shadow = operator::start_shadow(cluster, programs.clone()).await.expect("there are several replicas");
    load.during(until(cluster, "progress", "the shadow caught up", |it| it.shadow_in_step().is_ok())).await?;

    let serving = cluster.nodes_where(|node| node.role == Role::Worker && node.replica != shadow);
    if rng.bool() {
        // A serving replica that recovers must keep the served programs.
        Fault::Crash(vec![any(&serving, &mut rng)], Disk::Intact).during(cluster, async {}).await;
        load.during(world.sleep(A_WHILE)).await;
    }
    let (gateway, old) = (Parties::node(GATEWAYS[0]), cluster.control());
    let promoting = async {
        world.sleep(A_WHILE / 4).await;
        let promotion = world.within(PATIENCE, operator::promote(cluster)).await;
        require!("progress", matches!(promotion, Some(Ok(_))), "the promotion came to {promotion:?}");
        if rng.bool() {
            let serving = old.epochs().find(|epoch| epoch.replica != shadow).expect("there are several replicas");
            claim_late(cluster, serving, |epoch| epoch.is_voluntary = false);
        }
        world.sleep(A_WHILE / 2).await;
        Ok(())
    };
    let fault = match world.rng().u8(..3) {
        0 => Fault::between(gateway, Parties::CONTROL, Effect::Hold),
        1 => Fault::between(Parties::nodes(serving), Parties::UPDATES, Effect::Delay(700)),
        _ => Fault::between(Parties::nodes(serving), gateway, Effect::Delay(700)),
    };
    load.during(fault.during(cluster, promoting)).await?;
    recovery(load).await?;
    let answer = progress(load, GATEWAYS[0]).await?;
    require!("one definition", answer.layout.epoch.settings.programs == programs, "the old programs are still served");
    Ok(())
}

/// One replica's results go wrong, for a while or for good. Soon after, no reader is shown them.
pub(crate) async fn differing_replica(load: &Load) -> Verdict {
    warm_up(load).await?;
    recovery(load).await?;
    let outcome = differ_and_mend(load).await;
    let alarms = load.cluster.world.observer.take_warnings("results differ");
    outcome?;
    require!("compared", alarms > 0, "no alarm was raised");
    recovery(load).await
}

async fn differ_and_mend(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let replicas = cluster.setup.lock().replicas;
    let (faulty, is_lasting) = (rng.usize(..replicas), rng.bool());
    let set_flaw = |flaw| cluster.workers_of(faulty).into_iter().for_each(|it| *cluster.node(it).flaw.lock() = flaw);
    let epoch = cluster.control().replica(faulty).epoch_number();
    let own_checkpoints = cluster.control().replica(faulty).checkpoints.clone();

    // Nobody reads until the next consistency check, since nothing is promised of this replica's answers before it.
    set_flaw(Some(if is_lasting { Flaw::Lasting } else { Flaw::UntilFullRun }));
    client::write(cluster, &GATEWAYS, &Write::flag("flaw", u64::MAX - 9)).await;
    let written = world.now();
    until(cluster, "compared", "the difference was found", |it| it.refused_epochs().contains(&epoch)).await?;
    require!("compared", world.now() - written <= COMPARISON_INTERVAL_MAX, "it was found only at {:?}", world.now());
    world.sleep(POLL_INTERVAL).await;

    if is_lasting {
        load.during(until(cluster, "halts", "it halted", |it| it.halt_of(faulty).is_some())).await?;
        let state = cluster.control();
        let is_own = |epoch: &Epoch| epoch.replica == faulty || own_checkpoints.iter().any(|it| *it.epoch == *epoch);
        require!("compared", state.replica(faulty).checkpoints.iter().all(|it| is_own(&it.epoch)), "it has borrowed");
        if replicas == 2 {
            let wanted = Wanted { wait: A_WHILE, ..Wanted::default() };
            let reads =
                join_all(GATEWAYS.map(|gateway| client::read(cluster, gateway, Question::Summary, wanted))).await;
            require!("halts", reads.iter().all(Result::is_err), "two replicas that differ are still served");
            require!("halts", cluster.control().halt_in_force().is_some(), "the sound replica has not halted too");
            let is_trusted = operator::connect(cluster).await.trust(1 - faulty).await;
            require!("halts", matches!(is_trusted, Ok(Ok(()))), "the sound replica was not disputed");
        }
        progress(load, GATEWAYS[0]).await?;
        set_flaw(None);
        Fault::Crash(cluster.workers_of(faulty), Disk::Intact).during(cluster, async {}).await;
        world.observer.count("replicas halted for differing", 1_u64);
    }
    load.during(until(cluster, "compared", "they agreed again", are_all_in_step)).await
}

/// A replica stays down. The log is kept for it for a while and then trimmed, and it comes back from another's checkpoints.
pub(crate) async fn abandoned_replica(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let lost = cluster.node(any(&cluster.workers(), &mut rng)).replica;
    let nodes =
        cluster.nodes_where(|node| node.role == Role::Spare || (node.role == Role::Worker && node.replica == lost));
    let outage = async {
        world.sleep(A_WHILE).await;
        let (saved, deadline) =
            (cluster.control().replica(lost).saved_cutoff().unwrap_or(0), world.now() + PATIENCE * 2);
        while world.updates.last_trim().0 <= saved + 1 {
            recoverable(cluster)?;
            require!("collected", world.now() < deadline, "a replica that is down still holds the log at {saved}");
            world.sleep(A_WHILE / 4).await;
        }
        recoverable(cluster)
    };
    let fault = if rng.bool() { Fault::Crash(nodes, Disk::Intact) } else { Fault::Freeze(nodes) };
    load.during(fault.during(cluster, outage)).await?;
    recovery(load).await?;
    recoverable(cluster)
}

/// A replica comes back so far behind that it borrows the other's checkpoints, of which the store has lost a part.
pub(crate) async fn bad_loan(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    load.during(until(cluster, "collected", "the log was trimmed", |_| world.updates.last_trim().0 > 1)).await?;
    let outage = async {
        load.during(world.sleep(A_WHILE * 6)).await;
        let losing = async {
            world.sleep(A_WHILE / 4).await;
            world.observer.count(DAMAGED_CHECKPOINTS, 1_u64);
            for lent in &cluster.control().replica(0).checkpoints {
                world.store.objects.lock().remove(&lent.key_of(&lent.sequencer_name()));
            }
        };
        Fault::Crash(cluster.workers_of(0), Disk::Lost).during(cluster, losing).await;
    };
    Fault::Crash(cluster.workers_of(1), Disk::Intact).during(cluster, outage).await;
    let lost = cluster.control().replica(0).saved_cutoff();
    let mending = async {
        let saving = until(cluster, "checkpointed", "the borrower saved", |it| it.replica(1).saved_cutoff() > lost);
        load.during(saving).await?;
        // A lender that has halted on its own checkpoints borrows in its turn, once its workers are restarted.
        let has_settled = |it: &ControlState| it.halt_of(0).is_some() || it.is_in_step(0);
        load.during(until(cluster, "progress", "the lender halted or recovered", has_settled)).await?;
        Fault::Crash(cluster.workers_of(0), Disk::Intact).during(cluster, async {}).await;
        recovery(load).await
    };
    let outcome = mending.await;
    for expected in ["no checkpoint can be read", "until the store has a whole checkpoint"] {
        world.observer.take_warnings(expected);
    }
    outcome
}
