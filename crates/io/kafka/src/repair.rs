//! Putting new members in the place of lost ones.
//!
//! Each function looks at the cluster as it is and takes the next step. None remembers anything, so a repair that is
//! cut short at any point is finished by calling it again. None of these steps can lose a record.

use crate::admin::{Partition, Quorum, Reassignment, Seat, Topology};
use crate::metadata::{Image, PartitionState};
use crate::{Error, Node, REPLICAS, REPLICAS_SYNCED_MIN, zones};

pub(crate) const LOST_KEY: &str = "lost";

/// Tells the brokers not to wait for this one's word. It stays registered until its replicas have moved, since Kafka
/// refuses a list that names any other.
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

/// Moves replicas from the broker `lost`, and from any other that has been declared so, since this one may have been
/// lost while it took over from that. Says whether Kafka has forgotten them all.
pub(crate) fn take_over(quorum: &Quorum, image: &Image, lost: i32) -> Result<bool, Error> {
    let is_lost = |id| id == lost || image.note(id, LOST_KEY).is_some();
    if !move_replicas(quorum, &image.topology(), is_lost)? {
        return Ok(false);
    }
    // A late order can name a broker again until it is unregistered, so only a look after that is final.
    let registered = Vec::from_iter(image.registered().filter(|&id| is_lost(id)));
    registered.iter().try_for_each(|&id| quorum.unregister(id))?;
    Ok(registered.is_empty())
}

/// Moves replicas from lost brokers to live ones. Says whether none is left to move.
pub(crate) fn move_replicas(
    quorum: &Quorum,
    topology: &Topology,
    is_lost: impl Fn(i32) -> bool,
) -> Result<bool, Error> {
    let harmed = || topology.partitions.iter().filter(|it| it.replicas.iter().any(|&id| is_lost(id)));
    for partition in harmed().filter(|partition| partition.has_leader) {
        match next_step(partition, &quorum.reassignment(partition)?, topology, &is_lost) {
            Step::Move(replicas) => quorum.reassign(partition, &replicas)?,
            Step::Cancel => quorum.cancel_reassignment(partition)?,
            Step::Wait => {}
        }
    }
    Ok(harmed().next().is_none())
}

#[derive(Debug, PartialEq, Eq)]
enum Step {
    Move(Vec<i32>),
    Cancel,
    Wait,
}

/// Kafka waits for ever for a lost broker that is `joining`, even once it is told to drop it. It forgets who is joining
/// when a move adds another broker, and when the move is cancelled, but that drops all who were.
fn next_step(
    partition: &Partition,
    under_way: &Reassignment,
    topology: &Topology,
    is_lost: impl Fn(i32) -> bool,
) -> Step {
    let joining = &under_way.joining;
    let copies = REPLICAS.max(partition.replicas.len().saturating_sub(under_way.leaving));
    let (lost, mut kept): (Vec<i32>, Vec<i32>) = partition.replicas.iter().partition(|&&id| is_lost(id));
    let is_stuck = joining.iter().any(|&id| is_lost(id));
    let in_sync = || partition.in_sync.iter().filter(|&&id| !is_lost(id));
    let may_cancel = in_sync().filter(|id| !joining.contains(id)).count() >= in_sync().count().min(REPLICAS_SYNCED_MIN);

    let sound = kept.len();
    for _ in 0..copies.saturating_sub(sound).max(usize::from(is_stuck && !may_cancel)) {
        kept.extend(best_spare(&kept, copies, topology, &is_lost));
    }
    if kept.len() > sound {
        // A lost broker keeps its place until there is a spare for it too.
        kept.extend(lost.iter().take(copies.saturating_sub(kept.len())));
        Step::Move(kept)
    } else if is_stuck {
        if may_cancel { Step::Cancel } else { Step::Wait }
    } else if sound >= copies {
        Step::Move(kept)
    } else {
        Step::Wait
    }
}

/// The live broker whose zone has the fewest of the `kept` replicas. A log that is spread over zones never gets a third
/// copy in one, since a write could then be acknowledged from that zone alone.
fn best_spare(kept: &[i32], copies: usize, topology: &Topology, is_lost: impl Fn(i32) -> bool) -> Option<i32> {
    let beside = |id: &i32| zones::copies_beside(*id, kept, &topology.zones);
    let is_spread = copies == zones::COPIES && kept.iter().all(|id| beside(id) <= zones::COPIES_IN_ZONE_MAX);
    let spares = topology.alive.iter().copied().filter(|id| !is_lost(*id) && !kept.contains(id));
    spares.min_by_key(beside).filter(|id| !is_spread || beside(id) < zones::COPIES_IN_ZONE_MAX)
}

/// Gives each log that this broker leads five copies in three zones, once there are brokers for that.
pub(crate) fn spread_logs(quorum: &Quorum, image: &Image, leader: i32) -> Result<(), Error> {
    let mut topology = image.topology();
    topology.alive.retain(|&id| image.note(id, LOST_KEY).is_none());
    for log in image.logs(leader).filter(|log| log.leader == leader).map(PartitionState::summary) {
        if let Some(replicas) = zones::spread(&log, &topology) {
            quorum.reassign(&log, &replicas)?;
            tracing::info!("{} is moving to the brokers {replicas:?}, so that it survives any zone's loss", log.name());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::zones::tests::{log, topology};

    /// The ids from 90 are lost. All other replicas are in sync, and any move under way ends with so many `copies`.
    fn step_to(copies: usize, replicas: &[i32], joining: &[i32], spares: &[i32]) -> Step {
        let partition = log(replicas);
        let under_way = Reassignment { joining: joining.into(), leaving: replicas.len() - copies };
        next_step(&partition, &under_way, &topology(&[&partition.in_sync, spares].concat()), |id| id >= 90)
    }

    fn step(replicas: &[i32], joining: &[i32], spares: &[i32]) -> Step {
        step_to(4, replicas, joining, spares)
    }

    #[test]
    fn five_copies_stay_five_with_at_most_two_in_a_zone() {
        assert_eq!(step_to(5, &[1, 2, 3, 4, 90], &[], &[]), Step::Wait);
        assert_eq!(step_to(5, &[1, 2, 3, 4, 90], &[], &[5]), Step::Move(vec![1, 2, 3, 4, 5]));
        assert_eq!(step_to(5, &[10, 11, 20, 30, 90], &[], &[12]), Step::Wait);
        assert_eq!(step_to(5, &[10, 11, 20, 30, 90], &[], &[12, 21]), Step::Move(vec![10, 11, 20, 30, 21]));
        assert_eq!(step_to(5, &[10, 11, 30, 90, 91], &[], &[12, 31, 32]), Step::Move(vec![10, 11, 30, 31, 90]));
    }

    #[test]
    fn a_joiner_on_which_writes_depend_is_never_dropped() {
        assert_eq!(step(&[1, 2, 5, 92, 90, 91], &[5, 92], &[6]), Step::Move(vec![1, 2, 5, 6]));
        assert_eq!(step(&[1, 2, 5, 92, 90, 91], &[5, 92], &[]), Step::Wait);
        assert_eq!(step(&[1, 2, 5, 6, 92, 90, 91], &[5, 6, 92], &[7]), Step::Move(vec![1, 2, 5, 6, 7]));
    }

    #[test]
    fn a_move_that_waits_for_a_lost_broker_is_replaced_or_cancelled() {
        assert_eq!(step(&[1, 2, 3, 91, 90], &[91], &[5]), Step::Move(vec![1, 2, 3, 5]));
        assert_eq!(step(&[1, 2, 3, 4, 90], &[90], &[5]), Step::Cancel);
        assert_eq!(step(&[1, 2, 3, 5, 91, 90], &[5, 91], &[]), Step::Cancel);
    }

    #[test]
    fn each_spare_takes_a_place_as_it_comes() {
        assert_eq!(step(&[1, 2, 90, 91], &[], &[]), Step::Wait);
        assert_eq!(step(&[1, 2, 90, 91], &[], &[5]), Step::Move(vec![1, 2, 5, 90]));
        assert_eq!(step(&[1, 2, 5, 90, 91], &[5], &[]), Step::Wait);
        assert_eq!(step(&[1, 2, 5, 90, 91], &[5], &[6]), Step::Move(vec![1, 2, 5, 6]));
    }
}
