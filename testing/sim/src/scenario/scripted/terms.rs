//! Workers that join and leave an epoch while it runs.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::select;
use futures::{FutureExt, TryFutureExt};
use tidewater_placement::Strategy;
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::homes::BUCKETS;
use tidewater_protocol::settings::Limits;

use super::nodes::answered;
use super::{A_WHILE, stays_in_epoch, warm_up};
use crate::amender::keep_moving_buckets;
use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require};
use crate::cluster::{Cluster, GATEWAYS, Role, name};
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::setup::{Setup, add_converging, add_suspicion, pick};
use crate::{client, follower, operator};

const POLL_PAUSE: Duration = Duration::from_millis(500);

/// Any programs, on one replica or two, with a placement that migrates vertices.
pub(crate) fn set_up(setup: &mut Setup, rng: &mut Rng) {
    setup.replicas = pick(rng, [1, 1, 2]);
    setup.is_replicated = true;
    setup.spares = 0;
    let settings = &mut setup.settings;
    match rng.u8(..3) {
        0 => add_suspicion(&mut settings.programs),
        1 => add_converging(rng, &mut settings.programs),
        _ => {}
    }
    if settings.placement == Strategy::Hash {
        settings.placement = Strategy::Adaptive;
    }
    // So the partitioner runs too, for imports and for rebuilding.
    settings.limits.previewed_rows_min = 1;
    settings.limits.placed_rows_min = pick(rng, [1, settings.limits.placed_rows_min]);
}

/// Workers join, are retired and switched off, and return, under load and while buckets move at random. Every read is
/// answered, and no epoch ends. Then the cluster recovers from the checkpoints of the last term.
pub(crate) async fn live_resize(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let mut rng = cluster.world.rng();
    load.stream.lock().declares_imports = rng.bool();
    let epoch = settle(load).await?;
    let resizing = async {
        for _ in 0..3 {
            let mut leavers = followers(cluster);
            rng.shuffle(&mut leavers);
            leavers.truncate(rng.usize(..leavers.len().min(3)));
            if leavers.is_empty() {
                (0..rng.usize(1..=2)).for_each(|_| cluster.boot(cluster.add(Role::Worker)));
            }
            let names = Vec::from_iter(leavers.iter().map(|&node| name(node)));
            client::change_orders(cluster, |orders| names.iter().for_each(|name| orders.retire(name, true))).await;
            resized(cluster, &leavers).await?;
            if rng.u8(..3) == 0 {
                client::change_orders(cluster, |orders| names.iter().for_each(|name| orders.reinstate(name))).await;
                cluster.world.observer.count("workers that joined an epoch again", names.len() as u64);
            } else {
                leavers.into_iter().for_each(|node| switch_off(cluster, node));
            }
            resized(cluster, &[]).await?;
        }
        Ok(())
    };
    let amending = keep_moving_buckets(cluster).map(|never| match never {});
    let changing = async { select(pin!(resizing), pin!(amending)).await.factor_first().0 };
    while_answered(cluster, load.during(changing)).await?;
    stays_in_epoch(load, epoch).await?;
    let last = resized(cluster, &[]).await?;
    cluster.world.observer.count("recoveries from checkpoints with vacant ranks", !last.term.vacant.is_empty());
    Fault::Crash(vec![any(&cluster.workers_of(0), &mut rng)], Disk::Lost)
        .during(cluster, progress(load, GATEWAYS[0]))
        .await?;
    recovery(load).await
}

/// A worker or the active coordinator dies or freezes just as a term begins. No read fails.
pub(crate) async fn broken_handover(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let mut rng = cluster.world.rng();
    cluster.boot(cluster.add(Role::Worker));
    let epoch = settle(load).await?;
    let change = if rng.bool() { Fault::NewWorker } else { Fault::Retirement(any(&followers(cluster), &mut rng)) };
    let breaking = async {
        let aiming = async {
            for _ in 0..rng.usize(1..=9) {
                if !await_amendment(cluster).await {
                    break;
                }
            }
        };
        require!("live", cluster.world.within(PATIENCE, aiming).await.is_some(), "no term was begun");
        cluster.world.within(A_WHILE, cluster.world.activity(rng.usize(..300))).await;
        let is_between_terms = cluster.control().replicas().iter().any(|replica| replica.transition.is_some());
        cluster.world.observer.count("faults between two terms", is_between_terms);
        let is_worker = rng.u8(..5) > 0;
        let nodes = vec![if is_worker { any(&cluster.workers(), &mut rng) } else { cluster.active_coordinator() }];
        let fault = if rng.bool() { Fault::Crash(nodes, Disk::Lost) } else { Fault::Freeze(nodes) };
        fault.during(cluster, cluster.world.sleep(A_WHILE)).await;
        let newest = cluster.control().epoch_number();
        require!("one epoch", is_worker || newest == epoch, "another coordinator did not carry the resize on");
        Ok(())
    };
    while_answered(cluster, load.during(change.during(cluster, breaking))).await?;
    recovery(load).await
}

/// A client stops reading its feed, a worker is drained and switched off, and the client goes on with no gap.
pub(crate) async fn drained_history(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    cluster.boot(cluster.add(Role::Worker));
    let epoch = settle(load).await?;
    progress(load, GATEWAYS[0]).await?;
    // The feed that the load has followed so far has a gap at each full run that its readers asked for.
    *cluster.history.feed.lock() = None;
    let gaps = cluster.world.observer.times(follower::GAPS);
    let Some(mut feed) = follower::open(cluster, GATEWAYS[0]).await else { unreachable!("pagerank has a level") };
    for _ in 0..12 {
        progress(load, GATEWAYS[0]).await?;
    }
    let leaver = any(&followers(cluster), &mut cluster.world.rng());
    client::change_orders(cluster, |orders| orders.retire(&name(leaver), true)).await;
    resized(cluster, &[leaver]).await?;
    switch_off(cluster, leaver);
    cluster.boot(cluster.add(Role::Worker));
    resized(cluster, &[]).await?;

    let last = progress(load, GATEWAYS[0]).await?;
    while feed.told() < last.stamp.superstep {
        let outcome = follower::advance(cluster, &mut feed).await;
        require!("feed", outcome.is_ok(), "the feed stopped after {}: {outcome:?}", feed.told());
    }
    require!("feed", cluster.world.observer.times(follower::GAPS) == gaps, "the feed has a gap");
    require!("one epoch", last.layout.epoch.number == epoch, "epoch {epoch} has ended");
    Ok(())
}

/// Only a full run would leave a gap in the feed, and with these limits there is none.
pub(crate) fn set_up_for_feed(setup: &mut Setup) {
    setup.spares = 0;
    setup.settings.programs = vec!["pagerank:rounds=2".into()];
    setup.settings.placement = Strategy::Adaptive;
    setup.settings.limits = Limits::default();
}

/// The coordinators are told to want fewer workers, and a spare that had stepped in stands down with no new epoch.
pub(crate) async fn released_spare(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let spare = cluster.add(Role::Spare);
    cluster.boot(spare);
    let epoch = settle(load).await?;
    let workers = cluster.workers().len();
    for wanted in [workers + 1, workers] {
        cluster.setup.lock().workers = wanted;
        operator::restart_coordinators(cluster);
        load.during(cluster.world.sleep(A_WHILE * 3)).await;
        let found = progress(load, GATEWAYS[0]).await?.layout.epoch.members.len();
        require!("spares", found == wanted, "{found} workers are at work, and {wanted} are wanted");
    }
    stays_in_epoch(load, epoch).await
}

/// Warms up, waits until every worker is at work, and returns the number of the newest epoch.
async fn settle(load: &Load) -> Result<u64, Violation> {
    warm_up(load).await?;
    resized(&load.cluster, &[]).await?;
    Ok(load.cluster.control().epoch_number())
}

/// Waits until all workers but the `retired` are at work and no resize is under way. Returns replica 0's epoch.
async fn resized(cluster: &Cluster, retired: &[usize]) -> Result<Arc<Epoch>, Violation> {
    let deadline = cluster.world.now() + PATIENCE;
    loop {
        let control = cluster.control();
        let is_over = control.members().count() + retired.len() == cluster.workers().len()
            && control.replicas().iter().all(|replica| replica.transition.is_none())
            && control.epochs().all(|epoch| epoch.term.resizing.is_none());
        if let Some(epoch) = control.replica(0).epoch.clone().filter(|_| is_over) {
            let homes = epoch.homes();
            let buckets_of = |rank| (0..BUCKETS).filter(|&bucket| homes.of_bucket(bucket) == rank).count();
            let is_even = epoch.ranks().all(|rank| buckets_of(rank) >= BUCKETS / epoch.members.len());
            require!("live", is_even, "a worker lacks its share of the buckets: {:?}", epoch.term);
            return Ok(epoch);
        }
        let terms = Vec::from_iter(control.epochs().map(|epoch| &epoch.term));
        require!("live", cluster.world.now() < deadline, "a resize does not end: {terms:?}");
        cluster.world.sleep(POLL_PAUSE).await;
    }
}

/// The nodes that are at work for replica 0, but for its leader.
fn followers(cluster: &Cluster) -> Vec<usize> {
    let leader = cluster.control().replica(0).members()[Epoch::LEADER].name.clone();
    cluster.workers_of(0).into_iter().filter(|&node| name(node) != leader).collect()
}

fn switch_off(cluster: &Cluster, node: usize) {
    cluster.crash(node);
    cluster.remove(node);
}

/// Waits for the next amendment to reach the control log. Returns whether its resize goes on after it.
pub(super) async fn await_amendment(cluster: &Cluster) -> bool {
    let mut position = cluster.world.control.end();
    loop {
        position += 1;
        if let Ok(ControlRecord::Amend(it)) = ControlRecord::decode(&cluster.world.control.record(position).await) {
            return it.resizing.is_some();
        }
    }
}

pub(super) async fn while_answered(cluster: &Cluster, meanwhile: impl Future<Output = Verdict>) -> Verdict {
    let reading = answered(cluster, GATEWAYS[0]).map_ok(|never| match never {});
    select(pin!(meanwhile), pin!(reading)).await.factor_first().0
}
