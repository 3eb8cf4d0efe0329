//! What several replicas must hide.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{select, try_join3};
use tidewater_engine::{Layout, REPLICAS_MAX, Threshold, Wanted};
use tidewater_programs::Meaning;

use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, Violation, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{GATEWAYS, Role};
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::stream::Stream;
use crate::world::{Effect, Parties};

/// Half of the failure timeout, so no recovery can meet it.
const LATENESS_MAX: Duration = Duration::from_secs(1);
/// A feed gives its replica a second, and may have asked it just before.
const FEED_LATENESS_MAX: Duration = Duration::from_secs(4);

/// One worker of a replica, or all of them, die, freeze, slow down or are cut off. No client notices.
pub(crate) async fn lost_replica(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    recovery(load).await?;
    let workers = cluster.workers_of(cluster.node(any(&cluster.workers(), &mut rng)).replica);
    let nodes = if rng.bool() { vec![any(&workers, &mut rng)] } else { workers };
    let side = Parties::nodes(nodes.clone());
    let fault = match rng.u8(..5) {
        0 => Fault::Crash(nodes, Disk::Lost),
        1 => Fault::Freeze(nodes),
        2 => Fault::Stall(nodes),
        3 => Fault::between(side, !side, Effect::Delay(500)),
        _ => Fault::between(side, !side, Effect::Hold),
    };
    let there_and_back = async {
        cluster.world.activity(rng.usize(..200)).await;
        fault.during(cluster, cluster.world.sleep(A_WHILE)).await;
        cluster.world.sleep(A_WHILE).await;
        Ok(())
    };
    let clients = try_join3(unaware(load, GATEWAYS[0]), unaware(load, GATEWAYS[1]), feed(load))
        .map_ok(|(never, ..)| match never {});
    select(pin!(there_and_back), pin!(clients)).await.factor_first().0?;
    recovery(load).await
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
        cluster.control().replica(0).epoch_number()
    };
    let after = Fault::Crash(others, Disk::Lost).during(cluster, changing).await;
    require!("gated", after == epoch, "the last replica in step gave up epoch {epoch} for epoch {after}");
    recovery(load).await
}

/// Reads, pins and now and then writes, for ever. It wants its own writes, and what the other gateway has shown. The
/// lulls matter, since no update then takes the sound replica past the other's numbers.
async fn unaware(load: &Load, gateway: usize) -> Result<Infallible, Violation> {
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

/// Follows the crossings of a threshold for ever. They keep up with writes, and never change replica without a gap.
async fn feed(load: &Load) -> Result<Infallible, Violation> {
    let (world, reader) = (&load.cluster.world, load.cluster.reader(GATEWAYS[0]).await);
    let (wanted, mut told) = (Wanted { wait: LATENESS_MAX * 2, ..Wanted::default() }, 0);
    let threshold = |layout: &Layout| {
        let column = layout.schemas[0].columns.iter().position(|column| column.meaning != Meaning::Id);
        Ok(Threshold { program: 0, column: column.unwrap_or(0), value: 1 })
    };
    let has_levels = |layout: &Layout| layout.schemas[0].columns.iter().any(|column| column.meaning != Meaning::Id);
    if !reader.latest().is_some_and(|latest| has_levels(&latest.layout)) {
        return std::future::pending().await;
    }
    loop {
        world.sleep(Duration::from_millis(200)).await;
        let (due, deadline) =
            (reader.latest().map_or(0, |latest| latest.stamp.cutoff), world.now() + FEED_LATENESS_MAX);
        // In a cluster that began with several replicas, a superstep's thousands are its cutoff.
        while told / 1000 < due {
            require!("masked", world.now() < deadline, "a feed is at {told}, short of cutoff {due}");
            let Ok(run) = reader.crossings(told, wanted, threshold).await else { continue };
            let is_same_replica = run.through % REPLICAS_MAX as u64 == told % REPLICAS_MAX as u64;
            require!(
                "told",
                is_same_replica || run.after > told,
                "a feed went from {told} to {} with no gap",
                run.through
            );
            world.observer.count("feeds that changed replica", !is_same_replica);
            told = run.through;
        }
    }
}
