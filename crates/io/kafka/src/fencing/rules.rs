//! Which brokers a watcher votes against, and which one is fenced next, as pure functions of the controllers' metadata.

use std::collections::BTreeSet;

use crate::REPLICAS_SYNCED_MIN;
use crate::metadata::{Image, PartitionState};

/// Whether writes wait for this broker, and could go on without it and the other `suspects`.
pub(super) fn deserves_vote(image: &Image, broker: i32, suspects: &BTreeSet<i32>) -> bool {
    is_waited_for(image, broker) && can_be_spared(image, broker, suspects)
}

/// Whether a watcher's vote against the broker's present process is in the metadata.
pub(super) fn has_voted(image: &Image, watcher: i32, broker: i32) -> bool {
    image.vote(watcher, broker) == Some(image.broker_epoch(broker))
}

/// What the active controller's watcher knows that the metadata does not say.
pub(super) struct Opinion<'a> {
    /// The other watchers.
    pub peers: &'a [i32],
    /// The brokers that it votes against.
    pub accused: &'a BTreeSet<i32>,
    /// The brokers that it would not count on, whether or not it votes against them.
    pub suspects: &'a BTreeSet<i32>,
}

/// A broker that most watchers vote against, and that every partition can do without.
///
/// Followers go first, so that Kafka does not elect a broker that is about to be fenced too.
pub(super) fn next_to_fence(image: &Image, opinion: &Opinion) -> Option<i32> {
    let is_outvoted = |broker: &i32| {
        let votes = opinion.peers.iter().filter(|&&peer| has_voted(image, peer, *broker)).count();
        2 * (votes + usize::from(opinion.accused.contains(broker))) > opinion.peers.len() + 1
    };
    let outvoted = BTreeSet::from_iter(image.registered().filter(is_outvoted));
    let suspects = &outvoted | opinion.suspects;
    // A broker with a hung or slow disk undoes the fence with each heartbeat. It is fenced again, since clients hang up
    // only on a broker that they see fenced. One that is in sync elsewhere may be the usher of a handover.
    let is_due = |&broker: &i32| {
        let is_idle = image.held_by(broker).all(|it| !it.in_sync.contains(&broker));
        image.is_serving(broker) && (is_idle || is_waited_for(image, broker)) && can_be_spared(image, broker, &suspects)
    };
    outvoted.into_iter().filter(is_due).min_by_key(|&id| image.logs(id).filter(|it| it.leader == id).count())
}

pub(super) fn is_waited_for(image: &Image, broker: i32) -> bool {
    image.logs(broker).any(|log| log.in_sync.contains(&broker))
}

/// Every log must keep three sound copies in sync. Any other partition must keep what it needs too, unless the suspects
/// alone stop it whether or not they are fenced, as the loss of a zone stops Kafka's own topics of four replicas.
fn can_be_spared(image: &Image, broker: i32, suspects: &BTreeSet<i32>) -> bool {
    let sound = |ids: &[i32]| ids.iter().filter(|&id| *id != broker && !suspects.contains(id)).count();
    let is_harmed = |it: &PartitionState| (sound(&it.in_sync) + 1..=sound(&it.replicas)).contains(&image.copies(it));
    image.logs(broker).all(|log| sound(&log.in_sync) >= REPLICAS_SYNCED_MIN) && !image.held_by(broker).any(is_harmed)
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: i64 = 7;

    /// A log on the brokers 11 to 15, led by the first in sync. Each vote is a watcher and a broker.
    fn image(in_sync: &[i32], votes: &[(i32, i32)]) -> Image {
        let replicas = Vec::from_iter(11..=15);
        let log = PartitionState { leader: in_sync[0], replicas, in_sync: in_sync.into(), ..PartitionState::default() };
        let mut image = Image::of(log);
        for broker in 11..=15 {
            image.enter(broker, EPOCH, true);
            image.unfence(broker);
        }
        votes.iter().for_each(|&(watcher, broker)| image.set_vote(watcher, broker, EPOCH));
        image
    }

    /// The choice of watcher 1, which accuses these brokers.
    fn choice(image: &Image, accused: &[i32]) -> Option<i32> {
        let accused = BTreeSet::from_iter(accused.iter().copied());
        next_to_fence(image, &Opinion { peers: &[2, 3], accused: &accused, suspects: &accused })
    }

    #[test]
    fn two_of_three_watchers_must_agree_on_the_same_process() {
        let all = [11, 12, 13, 14];
        assert_eq!(choice(&image(&all, &[]), &[12]), None);
        assert_eq!(choice(&image(&all, &[(2, 12)]), &[]), None);
        assert_eq!(choice(&image(&all, &[(1, 12)]), &[12]), None, "its own earlier vote is no second one");
        assert_eq!(choice(&image(&all, &[(2, 13)]), &[12]), None);
        assert_eq!(choice(&image(&all, &[(2, 12)]), &[12]), Some(12));

        let mut outvoted = image(&all, &[(2, 12), (3, 12)]);
        assert_eq!(choice(&outvoted, &[]), Some(12));
        outvoted.enter(12, EPOCH + 1, true);
        outvoted.unfence(12);
        assert_eq!(choice(&outvoted, &[12]), None);
    }

    #[test]
    fn three_unsuspected_copies_stay_in_sync_whatever_the_votes() {
        let subset = |bits: u32| Vec::from_iter((11..=15).filter(|id| bits >> (id - 11) & 1 == 1));
        for (in_sync, accused) in (1..32).flat_map(|left| (1..32).map(move |right| (subset(left), subset(right)))) {
            let image = image(&in_sync, &Vec::from_iter(accused.iter().map(|&broker| (2, broker))));
            let sound = in_sync.iter().filter(|id| !accused.contains(id)).count();
            assert_eq!(choice(&image, &accused).is_some(), sound >= 3, "{in_sync:?} without {accused:?}");
        }
    }

    #[test]
    fn another_topic_forbids_a_fence_only_if_it_could_do_without_the_suspects() {
        let choice_beside = |in_sync: &[i32], accused: &[i32]| {
            let mut image = image(&[11, 12, 13, 14, 15], &[(2, 12)]);
            let replicas = Vec::from_iter(11..=14);
            let topic = "other".into();
            image.add(PartitionState { topic, index: 1, replicas, in_sync: in_sync.into(), ..Default::default() });
            choice(&image, accused)
        };
        assert_eq!(choice_beside(&[11, 12, 13], &[12]), None);
        assert_eq!(choice_beside(&[11, 12, 13, 14], &[12, 14]), Some(12));
    }

    #[test]
    fn a_follower_is_fenced_before_its_leader() {
        assert_eq!(choice(&image(&[11, 12, 13, 14, 15], &[(3, 11), (3, 14)]), &[11, 14]), Some(14));
    }

    #[test]
    fn only_a_broker_that_holds_up_writes_gets_a_vote() {
        let image = image(&[11, 12, 13, 14], &[]);
        assert!(deserves_vote(&image, 12, &[12, 15].into()));
        assert!(!deserves_vote(&image, 15, &[15].into()));
        assert!(!deserves_vote(&image, 12, &[12, 13].into()));
    }
}
