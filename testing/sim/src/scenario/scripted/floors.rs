//! Reads that bring no floor, at the moments when it is hardest to know what another gateway has shown.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use tidewater_frontend::{ReadError, Wanted};
use tidewater_host::race;
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::epoch::Epoch;

use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS, name};
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::stream::{Stream, Write};
use crate::world::{Condition, Effect, Parties};

/// Far shorter than the time between two consistency checks, each of which brings a new cutoff.
const A_MOMENT: Duration = Duration::from_secs(1);
const DENSE_WRITERS: u64 = 4;
const DENSE_WRITES: u64 = 20;

pub(crate) async fn common_floor(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let epoch = warm_up(load).await?.layout.epoch.clone();

    // A gateway that hears nothing of what the other shows.
    let behind = Parties::node(GATEWAYS[1]);
    progress(load, GATEWAYS[1]).await?;
    let refusing = async {
        progress(load, GATEWAYS[0]).await?;
        let outcome = client::read_without_floor(cluster, GATEWAYS[1], Question::Summary, Duration::ZERO).await;
        require!("forwards", matches!(outcome, Err(ReadError::Unconfirmed)), "a cut-off gateway gave {outcome:?}");
        let outcome = client::read(cluster, GATEWAYS[1], Question::Summary, Wanted::default()).await;
        require!("answered", outcome.is_ok(), "a read with a floor of 0 got {outcome:?}");
        Ok(())
    };
    Fault::between(behind, !behind, Effect::Hold).during(cluster, refusing).await?;
    recovery(load).await?;

    // With no coordinator there is no recovery, so the answers must come from what the survivors have.
    let leader = (0..).find(|&node| name(node) == epoch.members[Epoch::LEADER].name).expect("the leader is a node");
    let (write, is_complete) = (load.stream.lock().next(), cluster.world.rng().bool());
    let losing = async {
        let least = await_record(cluster, is_complete).await;
        let frozen = [leader].into_iter().chain(COORDINATORS).collect();
        Fault::Freeze(frozen).during(cluster, answered_from(cluster, least, Duration::ZERO)).await
    };
    join(losing, client::write(cluster, &GATEWAYS, &write)).await.0?;
    recovery(load).await?;
    overtaken_search(load).await
}

/// A gateway is slow to hear where the control log ended, and meanwhile the other shows a later superstep. A read that
/// begins then must not make do with that end, as `forwards` checks.
async fn overtaken_search(load: &Load) -> Verdict {
    let (cluster, world, behind) = (&load.cluster, &load.cluster.world, Parties::node(GATEWAYS[1]));
    progress(load, GATEWAYS[1]).await?;
    let read = || client::read_without_floor(cluster, GATEWAYS[1], Question::Summary, Duration::ZERO);
    let delay = world.link_faults.impose(Condition { from: Parties::CONTROL, to: behind, effect: Effect::Hold });
    let overtaking = async {
        progress(load, GATEWAYS[0]).await?;
        let lifting = async {
            world.sleep(A_MOMENT / 100).await;
            world.link_faults.lift(delay);
        };
        drop(join(read(), lifting).await);
        Ok(())
    };
    let workers = Parties::nodes(cluster.workers());
    Fault::between(behind, workers, Effect::Hold).during(cluster, join(read(), overtaking)).await.1?;
    recovery(load).await?;
    super::hidden_floors::beside_coordinators_that_may_have_been_replaced(load).await
}

/// Both replicas have the last cutoff, and the one that has shown it under the higher number is lost.
pub(crate) async fn passed_number(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    warm_up(load).await?;
    recovery(load).await?;
    let (ahead, reader) = (cluster.world.rng().usize(..2), cluster.reader(GATEWAYS[0]).await);
    let pin = reader.pin_of(ahead, Wanted { wait: A_WHILE, ..Wanted::default() }).await;
    require!("answered", pin.is_ok(), "replica {ahead} gave no pin");
    let least = pin.map_or(0, |pin| pin.stamp().superstep);
    Fault::Freeze(cluster.workers_of(ahead)).during(cluster, answered_from(cluster, least, A_MOMENT)).await?;
    recovery(load).await
}

/// Writes come so densely that each superstep begins before the last is complete, and then something fails.
pub(crate) async fn overlapping_supersteps(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let world = &cluster.world;
    let epoch = warm_up(load).await?.layout.epoch.clone();
    let leader = (0..).find(|&node| name(node) == epoch.members[Epoch::LEADER].name).expect("the leader is a node");
    let fault = match world.rng().u8(..5) {
        0 => Fault::Freeze(vec![leader]),
        1 => Fault::Crash(vec![any(&cluster.workers(), &mut world.rng())], Disk::Intact),
        2 => Fault::Freeze(cluster.coordinators()),
        3 => Fault::between(Parties::node(leader), Parties::CONTROL, Effect::Hold),
        _ => Fault::between(Parties::node(GATEWAYS[0]), Parties::CONTROL, Effect::Hold),
    };
    let writing = join_all((0..DENSE_WRITERS).map(async |writer| {
        for number in 0..DENSE_WRITES {
            client::write(cluster, &GATEWAYS, &Write::flag(&format!("dense-{writer}-{number}"), number)).await;
        }
    }));
    let reading = async {
        for gateway in GATEWAYS.into_iter().cycle() {
            drop(client::read_without_floor(cluster, gateway, Question::Vertex(1), Duration::ZERO).await);
            world.sleep(A_MOMENT / 200).await;
        }
    };
    let failing = async {
        world.updates.record(world.updates.end() + world.rng().u64(1..DENSE_WRITERS * DENSE_WRITES)).await;
        fault.during(cluster, world.sleep(A_WHILE / 2)).await;
    };
    load.during(race(join(failing, writing).map(drop), reading)).await;
    recovery(load).await
}

/// Waits for the very moment at which a superstep is declared, or else logged as complete, before its leader knows of
/// that. Returns the superstep that reads must then have.
pub(super) async fn await_record(cluster: &Cluster, is_complete: bool) -> u64 {
    let mut position = cluster.world.control.end();
    loop {
        position += 1;
        match ControlRecord::decode(&cluster.world.control.record(position).await) {
            Ok(ControlRecord::Complete { superstep, .. }) if is_complete => return superstep,
            Ok(ControlRecord::Declare { declaration, .. }) if !is_complete => return declaration.superstep - 1,
            _ => {}
        }
    }
}

async fn answered_from(cluster: &Cluster, least: u64, wait: Duration) -> Verdict {
    let (mut rng, shape) = (cluster.world.rng(), cluster.setup.lock().shape);
    for gateway in GATEWAYS.repeat(10) {
        for question in [Question::Vertex(Stream::subscriber(shape, &mut rng)), Question::Summary] {
            let outcome = client::read_without_floor(cluster, gateway, question, wait).await;
            let is_recent = outcome.as_ref().is_ok_and(|answer| answer.stamp.superstep >= least);
            require!("answered", is_recent, "{question:?} got {outcome:?}, and superstep {least} is complete");
        }
    }
    Ok(())
}
