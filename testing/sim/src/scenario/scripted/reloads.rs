//! Troubles that cost less than a reload, and so must neither end an epoch nor keep the next from beginning.

use std::time::Duration;

use fastrand::Rng;
use tidewater_protocol::control::ControlState;

use super::repairs::{node_of, protected, setup_without_fallbacks};
use super::turns::{are_all_in_step, until};
use super::{A_WHILE, stays_in_epoch, warm_up};
use crate::checks::{Verdict, progress, recovery, require};
use crate::cluster::{Cluster, GATEWAYS, MEMORY_LIMIT, Role};
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::setup::{Setup, pick};

/// Workers that can join and leave by terms, in so many replicas.
pub(crate) fn setup(replicas: usize, rng: &mut Rng) -> Setup {
    Setup { replicas, spares: 0, repairs: false, ..setup_without_fallbacks(rng) }
}

/// A recovery takes up to a quarter of an hour, and meanwhile a lost worker returns, one is added, or one is retired.
/// The recovery is not begun again, and terms then make the change.
pub(crate) async fn change_during_recovery(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    warm_up(load).await?;
    load.during(until(cluster, "progress", "all were in step", are_all_in_step)).await?;
    let (lost, workers) = (last_member(cluster), cluster.workers_of(0));
    workers.iter().for_each(|&node| cluster.crash(node));
    world.sleep(A_WHILE / 8).await;
    workers.into_iter().filter(|&node| node != lost).for_each(|node| cluster.boot(node));
    let loading = async {
        let claim = cluster.next_epoch().await;
        world.sleep(A_WHILE).await;
        let due = match rng.u8(..3) {
            0 => {
                let leaver = &claim.members[claim.members.len() - 1].name;
                crate::client::change_orders(cluster, |orders| orders.retire(leaver, true)).await;
                claim.members.len() - 1
            }
            kind => {
                cluster.boot(if kind == 1 { lost } else { cluster.add(Role::Worker) });
                claim.members.len() + 1
            }
        };
        world.sleep(Duration::from_secs(pick(&mut rng, [20, 330, 900]))).await;
        (claim.number, due)
    };
    // The others wait for the last in their first exchange.
    let stalling = async {
        let claim = cluster.next_epoch().await;
        let last = node_of(cluster, &claim.members[claim.members.len() - 1]);
        cluster.node(last).process.expect("it has just started").freeze(false)
    };
    let ((epoch, due), stall) = futures::future::join(loading, stalling).await;
    drop(stall);
    let is_changed = |it: &ControlState| it.replica(0).members().len() == due && are_all_in_step(it);
    load.during(until(cluster, "live", "the workers changed", is_changed)).await?;
    stays_in_epoch(load, epoch).await
}

/// A worker restarts while the store is down. Its loss is repaired, and it joins again by a term.
pub(crate) async fn return_in_an_outage(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    load.asks_for_full_runs.store(false, std::sync::atomic::Ordering::Relaxed);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let epoch = protected(cluster).await?;
    let restarting = async {
        load.during(cluster.world.sleep(A_WHILE * 2)).await;
        Fault::Crash(vec![last_member(cluster)], Disk::Lost).during(cluster, progress(load, GATEWAYS[0])).await?;
        let is_back = |it: &ControlState| it.members().count() == epoch.members.len();
        load.during(until(cluster, "rejoins", "the worker was taken back", is_back)).await?;
        stays_in_epoch(load, epoch.number).await
    };
    Fault::DeadStore.during(cluster, restarting).await?;
    recovery(load).await
}

/// A worker is retired, and stays since the others lack room. Results come back after a restart of any nodes.
pub(crate) async fn waiting_retirement(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    let fill = || {
        let processes = cluster.workers().into_iter().filter_map(|node| cluster.node(node).process);
        processes.for_each(|process| process.set_resident_bytes(MEMORY_LIMIT / 100 * 70));
    };
    fill();
    warm_up(load).await?;
    recovery(load).await?;
    let (epoch, retired) = (cluster.control().epoch_number(), any(&cluster.workers_of(0), &mut rng));
    let waiting = async {
        super::undisturbed(load, epoch).await?;
        let one = vec![any(&cluster.workers_of(0), &mut rng)];
        let restarted = if rng.u8(..3) == 0 { cluster.nodes_where(|_| true) } else { one };
        let repairs = cluster.control().repairs().completed;
        Fault::Crash(restarted, Disk::Intact).during(cluster, async {}).await;
        fill();
        let has_recovered = |it: &ControlState| {
            (it.replica(0).epoch_number() > epoch || it.repairs().completed > repairs) && are_all_in_step(it)
        };
        load.during(until(cluster, "progress", "the replica recovered", has_recovered)).await?;
        let members = cluster.control().replica(0).members().len();
        require!("room", members == cluster.workers_of(0).len(), "{members} workers were given the graph");
        Ok(())
    };
    Fault::Retirement(retired).during(cluster, waiting).await?;
    recovery(load).await
}

/// A member of replica 0 that is not its leader.
fn last_member(cluster: &Cluster) -> usize {
    node_of(cluster, cluster.control().replica(0).members().last().expect("the cluster has started"))
}
