//! What an operator does to a running cluster with replicas: trials, promotions, and changes of the settings.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tidewater_cluster::control::Control;
use tidewater_programs::ProgramSpec;
use tidewater_protocol::control::{Promotion, Trial, TrialError};
use tidewater_protocol::route::Route;

use crate::client::operator_host;
use crate::cluster::{Cluster, Role};
use crate::setup::{self, pick};

const PROMOTION_PAUSE: Duration = Duration::from_millis(500);

pub(crate) async fn connect(cluster: &Cluster) -> Control {
    Control::connect(&operator_host(cluster)).await.expect("the control log is sound")
}

/// Makes any replica a shadow with these programs, and returns which.
pub(crate) async fn start_shadow(cluster: &Cluster, programs: Vec<ProgramSpec>) -> Result<usize, TrialError> {
    let control = connect(cluster).await;
    let replica = cluster.world.rng().usize(control.read(|state| state.replica_numbers()));
    tracing::info!("TRIAL  of {programs:?} on replica {replica}");
    let order = control.order_trial(Some(Trial { replica, programs, is_automatic: false })).await;
    order.expect("the control log is sound").map(|()| replica)
}

pub(crate) async fn stop_shadow(cluster: &Cluster) {
    let order = connect(cluster).await.order_trial(None).await;
    order.expect("the control log is sound").expect("a trial can always be ended");
}

pub(crate) async fn switch(cluster: &Cluster, program: &str, is_on: bool) {
    let order = connect(cluster).await.switch(program, is_on).await;
    order.expect("the control log is sound").expect("the program is served, and no trial is under way");
}

/// Promotes the shadow as soon as it is ready.
pub(crate) async fn promote(cluster: &Cluster) -> Result<Promotion, TrialError> {
    let control = connect(cluster).await;
    loop {
        match control.promote().await.expect("the control log is sound") {
            Err(TrialError::NotInStep(_) | TrialError::NotCompared) => cluster.world.sleep(PROMOTION_PAUSE).await,
            outcome => {
                cluster.world.observer.count("shadows promoted", outcome.is_ok());
                return outcome;
            }
        }
    }
}

/// Gives the coordinators another route, or other programs, and leaves the workers running.
pub(crate) fn change_settings(cluster: &Arc<Cluster>, rng: &mut Rng) {
    let mut setup = cluster.setup.lock();
    if rng.bool() {
        setup.settings.programs = setup::other_programs(rng, &setup.settings.programs);
    } else {
        setup.settings.route = if setup.settings.route == Route::Direct { Route::Grid } else { Route::Direct };
    }
    tracing::info!("SETTINGS {:?}", setup.settings);
    drop(setup);
    restart_coordinators(cluster);
    cluster.world.observer.count("settings changed while running", 1_u64);
}

/// Starts or switches off the workers of the last replicas, and tells the coordinators.
pub(crate) fn change_replicas(cluster: &Arc<Cluster>, count: usize) {
    tracing::info!("REPLICAS {count}");
    let before = std::mem::replace(&mut cluster.setup.lock().replicas, count);
    for node in (count..before).flat_map(|replica| cluster.workers_of(replica)) {
        cluster.crash(node);
        cluster.remove(node);
    }
    let workers = cluster.setup.lock().workers;
    while (0..count).any(|replica| cluster.workers_of(replica).len() < workers) {
        cluster.boot(cluster.add(Role::Worker));
    }
    restart_coordinators(cluster);
    cluster.world.observer.count("replicas added or dropped while running", before != count);
}

pub(crate) fn restart_coordinators(cluster: &Arc<Cluster>) {
    for node in cluster.coordinators() {
        cluster.crash(node);
        cluster.boot(node);
    }
}

/// Does one of these things, at random, and leaves no trial of its own behind.
pub(crate) async fn meddle(cluster: &Arc<Cluster>, rng: &mut Rng, patience: Duration) {
    match rng.u8(..4) {
        0 => change_settings(cluster, rng),
        1 => change_replicas(cluster, pick(rng, [1, 2, 2, 3, 3])),
        _ => {
            let served = cluster.control().served().programs.clone();
            let programs = if rng.u8(..3) == 0 { served } else { setup::other_programs(rng, &served) };
            if start_shadow(cluster, programs).await.is_ok() {
                if rng.u8(..4) == 0 {
                    cluster.world.sleep(patience).await;
                } else {
                    cluster.world.within(patience, promote(cluster)).await;
                }
                stop_shadow(cluster).await;
            }
        }
    }
}
