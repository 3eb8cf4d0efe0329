//! What several replicas must hide.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fastrand::Rng;
use futures::future::{select, try_join, try_join3};
use futures::{FutureExt, TryFutureExt};
use tidewater_frontend::Wanted;
use tidewater_protocol::settings::Limits;

use super::nodes::answered;
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS, Role};
use crate::faults::{Disk, Fault, any};
use crate::follower::{GAPS, keep_following};
use crate::history::Followed;
use crate::load::Load;
use crate::stream::Stream;
use crate::world::{Effect, Parties};

/// Half of the failure timeout, so no recovery can meet it.
const LATENESS_MAX: Duration = Duration::from_secs(1);
/// A feed gives its replica a second, and may have asked it just before.
pub(super) const FEED_LATENESS_MAX: Duration = Duration::from_secs(4);

/// One worker of a replica, or all of them, die, freeze, slow down or are cut off. No client notices.
pub(crate) async fn lost_replica(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let fault = harm(cluster, cluster.node(any(&cluster.workers(), &mut rng)).replica, &mut rng);
    let there_and_back = async {
        cluster.world.activity(rng.usize(..200)).await;
        fault.during(cluster, cluster.world.sleep(A_WHILE)).await;
        cluster.world.sleep(A_WHILE).await;
        Ok(())
    };
    let clients = try_join3(unaware(load, GATEWAYS[0]), unaware(load, GATEWAYS[1]), feed(load, || false))
        .map_ok(|(never, ..)| match never {});
    select(pin!(there_and_back), pin!(clients)).await.factor_first().0?;
    recovery(load).await
}

/// One worker's links get slow. The other replica stops moving vertices long before a coordinator could notice, and
/// goes on when they are quick again.
pub(crate) async fn exposed_placement(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    client::change_orders(cluster, |orders| orders.migration_bytes_per_s = None).await;
    let victim = any(&cluster.workers(), &mut rng);
    let sound = 1 - cluster.node(victim).replica;
    let reader = cluster.reader(GATEWAYS[0]).await;
    let moves = || reader.latest_of(sound).map_or(0, |latest| latest.value.moves);
    let next_move = async || {
        let (before, deadline) = (moves(), world.now() + A_WHILE);
        while moves() == before {
            require!("progress", world.now() < deadline, "replica {sound} moves nothing, though the other is well");
            world.sleep(LATENESS_MAX / 10).await;
        }
        Ok(())
    };
    let exposed = async {
        world.sleep(LATENESS_MAX).await;
        let before = moves();
        world.sleep(LATENESS_MAX * 3).await;
        require!("masked", moves() == before, "replica {sound} went on moving vertices while the other was slow");
        Ok(())
    };
    let scene = async {
        next_move().await?;
        let side = Parties::node(victim);
        Fault::between(side, !side, Effect::Delay(200)).during(cluster, exposed).await?;
        next_move().await
    };
    let writes = keep_writing(load, Duration::from_millis(100)).map(|never| match never {});
    select(pin!(scene), pin!(writes)).await.factor_first().0?;
    recovery(load).await
}

/// Every replica loses a worker at once, so none can stand in for another. Reads go on, as those of a lone replica do.
pub(crate) async fn fault_in_each(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let replicas = cluster.setup.lock().replicas;
    let nodes = Vec::from_iter((0..replicas).map(|replica| any(&cluster.workers_of(replica), &mut rng)));
    let fault = if rng.bool() { Fault::Crash(nodes, Disk::Lost) } else { Fault::Freeze(nodes) };
    let harm = load.during(async {
        cluster.world.activity(rng.usize(..200)).await;
        fault.during(cluster, cluster.world.sleep(A_WHILE)).await;
        Ok(())
    });
    let reading = answered(cluster, GATEWAYS[0]).map_ok(|never| match never {});
    select(pin!(harm), pin!(reading)).await.factor_first().0?;
    recovery(load).await
}

/// Each replica is harmed in turn, once the last has healed, just after so many writes that they seldom share a cutoff. A
/// feed goes on through all of it with no gap, and between the harms it is resumed on either gateway.
pub(crate) async fn switching_feed(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    // A full run, which an import or an operator can cause, starts a replica's history anew.
    load.stream.lock().has_imports = false;
    recovery(load).await?;
    let replicas = cluster.setup.lock().replicas;
    let is_calm = AtomicBool::new(false);
    let harms = async {
        for replica in (0..replicas).cycle().skip(rng.usize(..replicas)).take(2) {
            let deadline = world.now() + PATIENCE;
            let mut calm_until = world.now() + A_WHILE;
            is_calm.store(true, Relaxed);
            while world.now() < calm_until {
                let control = cluster.control();
                if !(0..replicas).all(|replica| control.is_in_step(replica)) {
                    require!("steady", world.now() < deadline, "a replica is still out of step");
                    calm_until = world.now() + A_WHILE;
                }
                world.sleep(A_WHILE / 4).await;
            }
            let rush = async {
                world.sleep(LATENESS_MAX).await;
                is_calm.store(false, Relaxed);
                world.sleep_between(LATENESS_MAX / 2, LATENESS_MAX).await;
            };
            select(pin!(rush), pin!(keep_writing(load, Duration::from_millis(10)))).await;
            harm(cluster, replica, &mut rng).during(cluster, world.sleep(A_WHILE / 2)).await;
        }
        Ok(())
    };
    let writes = keep_writing(load, LATENESS_MAX).map(Ok);
    let clients = try_join(writes, feed(load, || is_calm.load(Relaxed))).map_ok(|(never, _)| match never {});
    let workers = Parties::nodes(cluster.workers());
    let run = async { select(pin!(harms), pin!(clients)).await.factor_first().0 };
    Fault::between(workers, workers, Effect::Delay(2)).during(cluster, run).await
}

pub(super) async fn keep_writing(load: &Load, pause_max: Duration) -> Infallible {
    loop {
        load.cluster.world.sleep_between(pause_max / 10, pause_max).await;
        let write = load.stream.lock().next();
        client::write(&load.cluster, &GATEWAYS, &write).await;
    }
}

/// One worker of this replica, or all of them, die, freeze, slow down or are cut off.
fn harm(cluster: &Cluster, replica: usize, rng: &mut Rng) -> Fault {
    let workers = cluster.workers_of(replica);
    let nodes = if rng.bool() { vec![any(&workers, rng)] } else { workers };
    let side = Parties::nodes(nodes.clone());
    match rng.u8(..5) {
        0 => Fault::Crash(nodes, Disk::Lost),
        1 => Fault::Freeze(nodes),
        2 => Fault::Stall(nodes),
        3 => Fault::between(side, !side, Effect::Delay(500)),
        _ => Fault::between(side, !side, Effect::Hold),
    }
}

/// While every other replica is down, the last one neither takes in a new worker nor lets one retire.
pub(crate) async fn last_replica(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let (epoch, own) = (cluster.control().replica(0).epoch_number(), cluster.workers_of(0));
    let others = cluster.nodes_where(|node| node.role == Role::Spare || node.replica > 0);
    let change = if rng.bool() { Fault::NewWorker } else { Fault::Retirement(any(&own, &mut rng)) };
    let changing = async {
        load.during(cluster.world.sleep(A_WHILE / 2)).await;
        change.during(cluster, load.during(cluster.world.sleep(A_WHILE))).await;
        cluster.control().replica(0).clone()
    };
    let term = cluster.control().replica(0).term_number();
    let replica = Fault::Crash(others, Disk::Lost).during(cluster, changing).await;
    let after = replica.epoch_number();
    require!("gated", after != epoch || replica.term_number() == term, "the last replica in step was resized");
    require!("gated", after == epoch, "the last replica in step gave up epoch {epoch} for epoch {after}");
    recovery(load).await
}

/// One replica misses a write that a gateway then shows from another, and is the quickest to answer afterwards.
/// Neither a pin nor the gateway's restart takes clients back to it.
pub(crate) async fn lagging_replica(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let gateway = GATEWAYS[0];
    let laggard = cluster.node(any(&cluster.workers(), &mut rng)).replica;
    let others = Parties::nodes(cluster.nodes_where(|node| node.role == Role::Worker && node.replica != laggard));
    let asking = async {
        if rng.bool() {
            Fault::Crash(vec![gateway], Disk::Lost).during(cluster, async {}).await;
        }
        let question = if rng.bool() { Question::Export } else { Question::Summary };
        let wanted = Wanted { wait: LATENESS_MAX * 2, ..Wanted::default() };
        let outcome = client::read(cluster, gateway, question, wanted).await;
        cluster.world.observer.count("reads beside a lagging replica", outcome.is_ok());
    };
    let lagging = async {
        progress(load, gateway).await?;
        Fault::between(others, Parties::node(gateway), Effect::Delay(200)).during(cluster, asking).await;
        Ok(())
    };
    Fault::between(Parties::nodes(cluster.workers_of(laggard)), Parties::UPDATES, Effect::Hold)
        .during(cluster, lagging)
        .await?;
    recovery(load).await
}

/// Reads, pins and now and then writes, for ever. It wants its own writes, and what the other gateway has shown. The
/// lulls matter, since no update then takes the sound replica past the other's numbers.
pub(super) async fn unaware(load: &Load, gateway: usize) -> Result<Infallible, Violation> {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let mut min_cutoff = 0;
    loop {
        world.sleep(Duration::from_millis(rng.u64(..200))).await;
        if rng.u8(..30) == 0 {
            let write = load.stream.lock().next();
            // A large import holds up every replica.
            if write.object.is_none() {
                min_cutoff = client::write(cluster, &[gateway], &write).await;
            }
        }
        let min_superstep = cluster.history.reads.lock().last().map_or(0, |read| read.answer.stamp.superstep);
        let wanted = Wanted { min_superstep, min_cutoff, wait: LATENESS_MAX };
        let question = match rng.u8(..20) {
            0 => None,
            1..4 => Some(Question::Summary),
            _ => Some(Question::Vertex(Stream::subscriber(cluster.setup.lock().shape, &mut rng))),
        };
        let asking = async {
            let Some(question) = question else {
                return cluster.reader(gateway).await.pin(wanted).await.map(|it| it.stamp());
            };
            client::read(cluster, gateway, question, wanted).await.map(|answer| answer.stamp)
        };
        let outcome = world.within(LATENESS_MAX, asking).await;
        let is_answered =
            matches!(outcome, Some(Ok(stamp)) if stamp.superstep >= min_superstep && stamp.cutoff >= min_cutoff);
        require!("masked", is_answered, "{question:?} with {wanted:?} at {:?}: {outcome:?}", world.now());
    }
}

/// Follows the feed for ever. It keeps up with writes, and has no gap once it has caught up.
///
/// A feed that is resumed may need its old replica, so this one hangs up only while `is_calm`.
async fn feed(load: &Load, is_calm: impl Fn() -> bool) -> Result<Infallible, Violation> {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let reader = cluster.reader(GATEWAYS[0]).await;
    let has_full_runs =
        cluster.setup.lock().settings.limits.full_run_updates_min < Limits::default().full_run_updates_min;
    let start = reader.latest().map_or(0, |latest| latest.stamp.superstep);
    cluster.history.feed.lock().iter_mut().for_each(|followed| followed.skip_to(start));
    let gaps = world.observer.times(GAPS);
    let watching = async {
        let mut deadlines = VecDeque::new();
        loop {
            world.sleep(Duration::from_millis(200)).await;
            let Some(told) = cluster.history.feed.lock().as_ref().map(Followed::told) else { continue };
            // Among several replicas, a superstep's thousands stand for its cutoff.
            deadlines
                .extend(reader.latest().map(|latest| (latest.stamp.superstep / 1000, world.now() + FEED_LATENESS_MAX)));
            deadlines.retain(|&(due, _)| told / 1000 < due);
            let missed = deadlines.front().filter(|(_, deadline)| *deadline <= world.now());
            require!("masked", missed.is_none(), "a feed is at {told}, short of {missed:?}");
            require!("masked", has_full_runs || world.observer.times(GAPS) == gaps, "a feed had a gap before {told}");
        }
    };
    select(pin!(watching), pin!(keep_following(cluster, is_calm).map(Ok))).await.factor_first().0
}
