//! Keeps all five replicas eligible through a full stop.
//!
//! Controllers that start again miss the brokers one at a time, and only the last three stay eligible, though nothing
//! was written meanwhile. If two of those are in a zone that stays away, the third cannot show that its disk is not old.
//! So keepers say which processes have ended. Once too few are left to take a write, all followers leave the in-sync set
//! in one step, and Kafka keeps them all eligible. That is safe at any time, and a follower that runs comes back.

use crate::admin::Quorum;
use crate::metadata::{Image, PartitionState};
use crate::{Error, handover};

/// A note with the epoch of a broker's process that has ended.
const ENDED_KEY: &str = "ended";

/// Takes the next step for a `broker` whose process has ended, while the controllers still count that as alive.
pub(super) fn keep_all_eligible(quorum: &Quorum, image: &Image, broker: i32) -> Result<(), Error> {
    if !has_ended(image, broker) && image.held_by(broker).any(|it| is_at_risk(image, it)) {
        return quorum.post(broker, ENDED_KEY, &image.broker_epoch(broker).to_string());
    }
    let mut stopped = image.held_by(broker).filter(|it| has_stopped(image, it));
    stopped.try_for_each(|it| handover::declare_in_sync(quorum, image, &[it], it.leader, None).map(drop))
}

/// Whether a partition is meant to do without two replicas, and the next that is missed would not stay eligible.
fn is_at_risk(image: &Image, partition: &PartitionState) -> bool {
    let copies = image.copies(partition);
    partition.replicas.len() > copies + 1 && partition.in_sync.len() > copies
}

fn has_stopped(image: &Image, partition: &PartitionState) -> bool {
    let running = partition.in_sync.iter().filter(|&&id| !has_ended(image, id)).count();
    is_at_risk(image, partition) && running < image.copies(partition)
}

fn has_ended(image: &Image, broker: i32) -> bool {
    image.note(broker, ENDED_KEY).and_then(|epoch| epoch.parse().ok()) == Some(image.broker_epoch(broker))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_replicas_have_stopped_once_the_present_processes_of_three_have_ended() {
        let all = vec![1, 2, 3, 4, 5];
        let partition = PartitionState { replicas: all.clone(), in_sync: all, ..PartitionState::default() };
        let mut image = Image::of(partition.clone());
        (1..=5).for_each(|id| image.enter(id, 10, true));
        for (id, epoch) in [(1, "10"), (2, "10"), (3, "9")] {
            image.set_note(id, ENDED_KEY, epoch);
            assert!(!has_stopped(&image, &partition));
        }
        image.set_note(3, ENDED_KEY, "10");
        assert!(has_stopped(&image, &partition));
    }
}
