//! One fault each, with what the cluster must do while it is still in force.

pub(super) mod anchors;
pub(super) mod authority;
pub(super) mod deposed_leader;
pub(super) mod feeds;
pub(super) mod floors;
pub(super) mod full_disks;
pub(super) mod healing;
pub(super) mod health;
pub(super) mod hidden_floors;
pub(super) mod late_losses;
pub(super) mod logs;
pub(super) mod lost_replicas;
pub(super) mod mended_logs;
pub(super) mod misleading_stores;
pub(super) mod nodes;
pub(super) mod programs;
pub(super) mod readers;
pub(super) mod refills;
pub(super) mod reloads;
pub(super) mod repairs;
pub(super) mod replicas;
pub(super) mod seats;
pub(super) mod sickness;
pub(super) mod small_disks;
pub(super) mod starvation;
pub(super) mod stops;
pub(super) mod storage;
pub(super) mod terms;
pub(super) mod time;
pub(super) mod time_jumps;
pub(super) mod turns;
pub(super) mod undos;
pub(super) mod window_end;

use std::time::Duration;

use tidewater_frontend::Answer;

use crate::checks::{Verdict, Violation, progress, require};
use crate::cluster::GATEWAYS;
use crate::load::Load;

const A_WHILE: Duration = Duration::from_secs(8);

/// Runs under load until a moment that is likely to be within a superstep.
async fn warm_up(load: &Load) -> Result<Answer<()>, Violation> {
    let world = &load.cluster.world;
    progress(load, GATEWAYS[0]).await?;
    let answer = progress(load, GATEWAYS[1]).await?;
    load.during(async {
        world.sleep(A_WHILE / 2).await;
        world.activity(world.rng().usize(..200)).await;
    })
    .await;
    Ok(answer)
}

/// Some seconds under load must bring fresh results, from the workers that this epoch began with.
async fn undisturbed(load: &Load, epoch: u64) -> Verdict {
    keeps_workers_since(load, epoch, 0).await
}

/// The same for those that it had in this term.
async fn keeps_workers_since(load: &Load, epoch: u64, term: u64) -> Verdict {
    stays_in_epoch(load, epoch).await?;
    let resized =
        load.cluster.control().epochs().find(|epoch| epoch.term.members_since > term).map(|epoch| epoch.number);
    require!("one epoch", resized.is_none(), "epoch {resized:?} has changed its workers");
    Ok(())
}

/// The same from now on. With repairs, an earlier loss may have changed the workers of the present epoch.
async fn holds_still(load: &Load) -> Verdict {
    let members = || Vec::from_iter(load.cluster.control().epochs().map(|it| (it.number, it.term.members_since)));
    let (before, epoch) = (members(), load.cluster.control().epoch_number());
    if !load.cluster.setup.lock().repairs {
        return undisturbed(load, epoch).await;
    }
    stays_in_epoch(load, epoch).await?;
    require!("one epoch", members() == before, "the workers changed, from terms {before:?} to {:?}", members());
    Ok(())
}

/// Some seconds under load must bring fresh results and no new epoch.
async fn stays_in_epoch(load: &Load, epoch: u64) -> Verdict {
    load.during(load.cluster.world.sleep(A_WHILE)).await;
    progress(load, GATEWAYS[0]).await?;
    let newest = load.cluster.control().epoch_number();
    require!("one epoch", newest == epoch, "epoch {epoch} was followed by epoch {newest}");
    Ok(())
}
