//! Putting new members in the place of lost ones.
//!
//! Each function looks at the cluster as it is and takes the next step. None remembers anything, so a repair that is
//! cut short at any point is finished by calling it again. None of these steps can lose a record.

use crate::admin::{Quorum, Seat, Topology};
use crate::{Error, Node, REPLICAS};

pub(crate) const LOST_KEY: &str = "lost";

/// Tells the brokers not to wait for this one's word. It stays registered until its replicas have moved, since an
/// election may have to reorder a list that names it.
pub(crate) fn declare_lost(quorum: &Quorum, broker: i32) -> Result<(), Error> {
    quorum.post(broker, LOST_KEY, "true")
}

/// Gives `node` the vote that the controller `lost` had, once it has caught up. Says whether it has the vote.
pub(crate) fn promote_controller(quorum: &Quorum, node: &Node, lost: i32) -> Result<bool, Error> {
    let Some(disk) = node.disk_id() else { return Ok(false) };
    let is_own = |seat: &Seat| (seat.id, seat.disk) == (node.id, disk);
    if quorum.voters.iter().any(is_own) {
        return Ok(true);
    }
    if quorum.candidates.iter().any(is_own) {
        match quorum.voters.iter().find(|seat| [lost, node.id].contains(&seat.id)) {
            Some(old) => quorum.remove_voter(old)?,
            None => quorum.add_voter(node, disk)?,
        }
    }
    Ok(false)
}

/// Moves replicas from lost brokers to live ones. Says whether none is left to move.
pub(crate) fn move_replicas(
    quorum: &Quorum,
    topology: &Topology,
    is_lost: impl Fn(i32) -> bool,
) -> Result<bool, Error> {
    let mut done = true;
    for partition in &topology.partitions {
        let mut kept: Vec<i32> = partition.replicas.iter().copied().filter(|&id| !is_lost(id)).collect();
        if kept == partition.replicas {
            continue;
        }
        done = false;

        let spares = topology.alive.iter().filter(|&&id| !is_lost(id) && !partition.replicas.contains(&id));
        kept.extend(spares.take(REPLICAS.saturating_sub(kept.len())));
        // An election that was called from an old list can ask for a lost broker again. Kafka then waits for it for ever,
        // even once it is told to drop it.
        if partition.has_leader && quorum.joining(partition)?.into_iter().any(&is_lost) {
            quorum.cancel_reassignment(partition)?;
        } else if partition.has_leader && kept.len() >= REPLICAS {
            quorum.reassign(partition, &kept)?;
        }
    }
    Ok(done)
}
