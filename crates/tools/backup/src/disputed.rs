//! Where a backup or a rebuild gets its graph from while every replica is disputed.

use anyhow::{Result, ensure};
use tidewater_protocol::control::{DisputedCheckpoints, Held};

/// Gives `held` the disputed replicas' checkpoints, if it has no other and the log `lacks_beginning`.
pub async fn fall_back_on_disputed(
    held: &mut Held,
    DisputedCheckpoints { agreed, doubtful }: DisputedCheckpoints,
    accepts_loss: bool,
    lacks_beginning: impl AsyncFnOnce() -> bool,
) -> Result<()> {
    if !held.checkpoints.is_empty() || (agreed.is_empty() && doubtful.is_empty()) || !lacks_beginning().await {
        return Ok(());
    }
    if !agreed.is_empty() {
        held.checkpoints = agreed;
        return Ok(());
    }
    ensure!(
        accepts_loss,
        "the replicas differ, and every checkpoint is from after they last agreed, so its graph may be wrong. Settle that \
         with `tidewater trust`, or give --accept-loss to take the newest as it is"
    );
    eprintln!("This is the graph of a replica whose results are disputed, so it may be wrong.");
    held.checkpoints = doubtful;
    Ok(())
}
