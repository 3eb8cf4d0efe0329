//! Workers that recover while they reach only a deposed leader of the update log, whose copy has stopped short.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fastrand::Rng;
use tidewater_protocol::control::ControlRecord;

use super::anchors::all_workers;
use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, progress, recovery, require};
use crate::cluster::GATEWAYS;
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::setup::{Setup, pick};
use crate::stream::Shape;

/// Checkpoints are rare, so that a recovery must read the log.
pub(crate) fn setup(rng: &mut Rng) -> Setup {
    let mut setup = Setup { coordinators: pick(rng, [2, 3]), ..Setup::draw(rng, 2, Shape::Circles(24)) };
    setup.settings.checkpoint_interval = Duration::from_secs(3600);
    setup
}

pub(crate) async fn run(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let stale = [world.updates.copy(world.updates.end()), Arc::clone(&world.control)];
    stale[0].is_deposed.store(true, Ordering::Relaxed);
    progress(load, GATEWAYS[0]).await?;
    let restart = || Fault::Crash(all_workers(cluster), Disk::Intact);
    let cut_off = all_workers(cluster).into_iter().map(|node| (node, stale.clone()));
    restart().during(cluster, async { world.private_logs.lock().extend(cut_off) }).await;
    world.sleep(A_WHILE * 6).await;
    let is_halt = |payload: &[u8]| matches!(ControlRecord::decode(payload), Ok(ControlRecord::Halt { .. }));
    let has_halted = world.control.records().iter().any(|logged| is_halt(&logged.payload));
    require!("left out", !has_halted, "a deposed leader's word halted the cluster");
    restart().during(cluster, async { world.private_logs.lock().clear() }).await;
    recovery(load).await
}
