//! What must happen in the end: fresh answers, a membership that holds still, and a store with nothing needless in it.

use std::time::Duration;

use tidewater_frontend::{Answer, Wanted};
use tidewater_protocol::control::{Checkpoint, ReplicaState};

use super::{Verdict, Violation, folder, require};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS};
use crate::load::Load;
use crate::world::ANCHORS;

/// In virtual time, so it bounds the engine's own timeouts and nothing else.
pub(crate) const PATIENCE: Duration = Duration::from_secs(90);
/// Longer than two garbage collections.
const QUIET: Duration = Duration::from_secs(11);
/// Workers come back one by one, and late reports of old trouble may still end an epoch or two.
const EPOCHS_AFTER_HEALING_MAX: u64 = 6;

/// A new record is acknowledged, and then exported through this gateway.
pub(crate) async fn progress(load: &Load, gateway: usize) -> Result<Answer<()>, Violation> {
    let (cluster, write) = (&load.cluster, load.stream.lock().next());
    let exporting = async {
        let min_cutoff = client::write(cluster, &[gateway], &write).await;
        let wanted = Wanted { min_superstep: 0, min_cutoff, wait: Duration::from_secs(1) };
        loop {
            if let Ok(answer) = client::read(cluster, gateway, Question::Export, wanted).await {
                return answer;
            }
        }
    };
    let detail =
        || format!("no fresh export by {:?}, in epoch {}", cluster.world.now(), cluster.control().epoch_number());
    cluster.world.within(PATIENCE, exporting).await.ok_or_else(|| Violation { check: "progress", detail: detail() })
}

/// A cluster with no fault in force gets back all its workers, stops changing epochs, and clears up.
pub(crate) async fn recovery(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let (deadline, healed_in) = (world.now() + PATIENCE, cluster.control().epoch_number());
    let healed_at = world.control.end();
    loop {
        progress(load, GATEWAYS[1]).await?;
        let answered_in = progress(load, GATEWAYS[0]).await?.layout.epoch.clone();
        let before = cluster.control().epoch_number();
        world.sleep(QUIET).await;
        let (control, replicas) = (cluster.control(), cluster.setup.lock().replicas);
        let number = control.epoch_number();
        let admissions = cluster.admissions_after(healed_at);
        require!(
            "steady",
            number + admissions <= healed_in + EPOCHS_AFTER_HEALING_MAX * replicas as u64,
            "epochs {healed_in} to {number}, and {admissions} admissions, since healing"
        );
        // A spare keeps the place that it took, since giving it back would cost an epoch.
        let members = Vec::from_iter(control.replicas().iter().map(|replica| replica.members().len()));
        let due = Vec::from_iter((0..replicas).map(|replica| cluster.workers_of(replica).len()));
        let is_steady = number == before && control.replica(answered_in.replica).epoch_number() == answered_in.number;
        let is_steady = is_steady && (replicas == 1 || (0..replicas).all(|replica| control.is_in_step(replica)));
        let litter = litter(cluster);
        if is_steady && members == due && litter.is_none() {
            return Ok(());
        }
        require!("collected", world.now() < deadline || litter.is_none(), "{litter:?}");
        require!(
            "steady",
            world.now() < deadline,
            "epoch {number} has {members:?} workers of {due:?}, or is out of step"
        );
        // A cut takes a superstep, after which random moves call for another cut. A real policy must rest by itself.
        if cluster.setup.lock().is_shuffled {
            client::change_orders(cluster, |orders| orders.migration_bytes_per_s = Some(0)).await;
        }
    }
}

/// Why the store is not as it should be once the cluster is idle: with a checkpoint of each newest epoch, and no
/// object that is outside the kept ones.
pub(crate) fn litter(cluster: &Cluster) -> Option<String> {
    let control = cluster.control();
    let is_unsaved =
        |it: &&ReplicaState| it.checkpoints.first().is_none_or(|newest| newest.epoch.number != it.epoch_number());
    if let Some(replica) = control.replicas().iter().find(is_unsaved) {
        return Some(format!("epoch {} has no checkpoint", replica.epoch_number()));
    }
    let prefixes = |Checkpoint { epoch, base, head, .. }: Checkpoint| {
        (base..=head).map(move |cut| format!("{}{cut}.", folder(&epoch)))
    };
    let kept: Vec<String> = control
        .checkpoints()
        .chain(control.undo_points().iter().filter_map(|point| point.checkpoint.as_ref()))
        .cloned()
        .flat_map(prefixes)
        .chain(["log/".into(), "clusters/".into(), ANCHORS.into()])
        .collect();
    if let Some(anchors) = surplus_anchors(cluster) {
        return Some(format!("{anchors:?} are left"));
    }
    let objects = cluster.world.store.objects.lock();
    objects.keys().find(|key| !kept.iter().any(|prefix| key.starts_with(prefix))).map(|key| format!("{key} is left"))
}

/// The anchors in the store, if there are more than the last and the one that is being put.
pub(crate) fn surplus_anchors(cluster: &Cluster) -> Option<Vec<String>> {
    let objects = cluster.world.store.objects.lock();
    Some(Vec::from_iter(objects.keys().filter(|key| key.starts_with(ANCHORS)).cloned())).filter(|keys| keys.len() > 2)
}
