//! Terms that no coordinator would begin: buckets go to any workers at all, at any moment.

use std::convert::Infallible;
use std::time::Duration;

use fastrand::Rng;
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::homes::{BUCKETS, BucketRun, Holders};
use tidewater_protocol::term::Amendment;

use crate::client::operator_host;
use crate::cluster::Cluster;

const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(20));

/// Moves buckets, and orders needless repairs. One of those that meets a full run ends the epoch.
pub(crate) async fn keep_amending(cluster: &Cluster) -> Infallible {
    amend_at_random(cluster, true).await
}

/// The active coordinator evens the buckets out again after each move, in further terms.
pub(crate) async fn keep_moving_buckets(cluster: &Cluster) -> Infallible {
    amend_at_random(cluster, false).await
}

async fn amend_at_random(cluster: &Cluster, orders_repairs: bool) -> Infallible {
    let mut rng = cluster.world.rng();
    let host = operator_host(cluster);
    loop {
        cluster.world.sleep_between(PAUSES.0, PAUSES.1).await;
        let epochs = Vec::from_iter(cluster.control().epochs().cloned());
        if let Some(epoch) = rng.choice(epochs) {
            let is_lone_and_large = epoch.can_refill() && epoch.replicas == 1 && epoch.members.len() > 2;
            let repair = (orders_repairs && is_lone_and_large).then(|| needless_repair(&epoch)).filter(|_| rng.bool());
            let amendment = repair.unwrap_or_else(|| draw(&epoch, &mut rng));
            // The control log refuses it if the epoch has ended, is recovering, or is between two terms.
            drop(host.control.append(ControlRecord::Amend(Box::new(amendment)).encode()).await);
        }
    }
}

/// It leaves nobody out, and has every worker undo.
pub(crate) fn needless_repair(epoch: &Epoch) -> Amendment {
    Amendment { is_repair: true, ..Amendment::after(epoch) }
}

fn draw(epoch: &Epoch, rng: &mut Rng) -> Amendment {
    let mut ranks = Vec::from_iter(epoch.staying_ranks());
    let mut moves = Vec::new();
    for _ in 0..rng.usize(..4) {
        rng.shuffle(&mut ranks);
        let first = rng.usize(..BUCKETS);
        // Many runs reach the last bucket, which has the rankings.
        let buckets = first..BUCKETS.min(first + rng.usize(..BUCKETS));
        moves.push(BucketRun { buckets, holders: Holders { home: ranks[0], backup: ranks.get(1).copied() } });
    }
    Amendment { moves, resizing: Some("the simulator has moved buckets".into()), ..Amendment::after(epoch) }
}
