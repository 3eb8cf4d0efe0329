//! Gives a partition that has no leader to a chosen broker, by orders that are harmless however late they arrive.
//!
//! Kafka's forced election names neither a broker nor an epoch. One that was held up, by a pause or by the network,
//! would give a later vacancy to whichever replica was alive, so it is never used. But there is always an absent broker
//! that Kafka would elect by itself, here called the *usher*. Heartbeats in its name make it the leader for a moment.
//! Nobody can fetch from it, so no log changes. In its name the chosen broker is then declared to be in sync, and
//! Kafka refuses that unless the partition and the broker are still exactly as they were seen. When the usher is fenced
//! again, the chosen one is all that is left.

use std::time::{Duration, Instant};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    AlterPartitionRequest, BrokerRegistrationRequest, alter_partition_request as alter,
    broker_registration_request::Feature,
};
use uuid::Uuid;

use crate::Error;
use crate::admin::{Quorum, accepted};
use crate::metadata::{Follower, Image, PartitionState};
use crate::repair::LOST_KEY;

/// A [`Standoff`] ends after this many attempts, if they have also taken this long.
const STANDOFF_ATTEMPTS: u32 = 10;
const STANDOFF_LIMIT: Duration = Duration::from_secs(30);

/// The attempts to hand one partition over in the name of one process.
///
/// A process that is loading its logs keeps asking to stay fenced, which undoes any attempt that is slower. If it hangs
/// there, so may its keeper, and Kafka lets no placeholder displace it. It can only be unregistered.
#[derive(Default)]
pub(crate) struct Standoff {
    /// The process's epoch, and the time of the first attempt.
    began: Option<(i64, Instant)>,
    attempts: u32,
}

impl Standoff {
    /// Counts the attempt that is about to be made, and names the usher if that must be unregistered first.
    pub fn attempt(&mut self, image: &Image, vacant: &PartitionState, now: Instant) -> Option<i32> {
        let usher = usher(vacant).filter(|&id| image.is_registered(id) && !image.is_placeholder(id))?;
        let epoch = image.broker_epoch(usher);
        let Some((_, began)) = self.began.filter(|&(earlier, _)| earlier == epoch) else {
            *self = Self { began: Some((epoch, now)), attempts: 1 };
            return None;
        };
        self.attempts += 1;
        (self.attempts > STANDOFF_ATTEMPTS && now - began > STANDOFF_LIMIT).then_some(usher)
    }
}

/// Whether a placeholder keeps its broker among the eligible. Each is also half of the placeholder's identity.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Eligibility {
    Kept = 1,
    Forfeited = 2,
}

/// Has `heir` elected in the `vacant` partition, and in any other that the usher gets too, if it `is_fit` for each as
/// that then stands. Names those that it has been given. One that is cut short is finished by calling it again.
pub(crate) fn hand_over(
    quorum: &Quorum,
    metadata: &mut Follower,
    vacant: &PartitionState,
    heir: i32,
    is_fit: impl Fn(&Image, &PartitionState) -> bool,
) -> Result<Vec<String>, Error> {
    let Some(usher) = usher(vacant) else {
        // Kafka waits for an eligible broker even if the partition has been moved away from it.
        return vacant.eligible.iter().try_for_each(|&id| forfeit(quorum, metadata, id)).map(|()| Vec::new());
    };
    let was_forgotten = is_forgotten(&metadata.image, usher);
    // Where one copy is enough, an usher that woke just then could have records acknowledged.
    let may_act_alone = metadata.image.copies(vacant) == 1 && !metadata.image.is_placeholder(usher);
    if may_act_alone || !metadata.image.could_lead(usher, vacant) {
        register_placeholder(quorum, metadata, usher, Eligibility::Kept)?;
    }
    let epoch = metadata.image.broker_epoch(usher);
    let heartbeat =
        |metadata: &Follower, wants_fence| accepted([quorum.heartbeat(usher, epoch, metadata.reach.1, wants_fence)?]);

    let outcome = heartbeat(metadata, false).and_then(|()| metadata.catch_up(quorum)).and_then(|()| {
        let image = &metadata.image;
        let led = image.held_by(heir).filter(|it| it.leader == usher && it.in_sync == [usher] && is_fit(image, it));
        declare_in_sync(quorum, image, &Vec::from_iter(led), usher, Some(heir))
    });
    heartbeat(metadata, true)?;
    if was_forgotten {
        quorum.unregister(usher)?;
    }
    outcome
}

/// Has Kafka forget that a broker which is not running was eligible, as it would when that returned from a crash.
/// From then on it can be nobody's usher unless it was the last leader, and so cannot become the last leader.
pub(crate) fn forfeit(quorum: &Quorum, metadata: &mut Follower, broker: i32) -> Result<(), Error> {
    let was_forgotten = is_forgotten(&metadata.image, broker);
    register_placeholder(quorum, metadata, broker, Eligibility::Forfeited)?;
    if was_forgotten { quorum.unregister(broker) } else { Ok(()) }
}

/// Whether a broker has been replaced and unregistered, so that no placeholder may be left for it.
fn is_forgotten(image: &Image, broker: i32) -> bool {
    !image.is_registered(broker) && image.note(broker, LOST_KEY).is_some()
}

/// A replica that Kafka would elect if it were alive. The last leader is best, since the usher becomes that.
pub(crate) fn usher(partition: &PartitionState) -> Option<i32> {
    let trusted =
        [&partition.in_sync, &partition.eligible, &partition.last_leader].into_iter().find(|it| !it.is_empty())?;
    let replicas = trusted.iter().copied().filter(|id| partition.replicas.contains(id));
    replicas.max_by_key(|id| partition.last_leader.contains(id))
}

/// Declares in a leader's name that only it and any `heir` are in sync. Names the partitions for which Kafka accepts that.
pub(crate) fn declare_in_sync(
    quorum: &Quorum,
    image: &Image,
    led: &[&PartitionState],
    leader: i32,
    heir: Option<i32>,
) -> Result<Vec<String>, Error> {
    let member =
        |id: i32| alter::BrokerState::default().with_broker_id(id.into()).with_broker_epoch(image.broker_epoch(id));
    let topic = |partition: &&PartitionState| {
        let change = alter::PartitionData::default()
            .with_partition_index(partition.index)
            .with_leader_epoch(partition.epoch)
            .with_partition_epoch(partition.version)
            .with_new_isr_with_epochs([leader].into_iter().chain(heir).map(member).collect());
        alter::TopicData::default().with_topic_id(partition.topic_id).with_partitions(vec![change])
    };
    let order =
        AlterPartitionRequest::default().with_broker_id(leader.into()).with_broker_epoch(image.broker_epoch(leader));
    let answer = quorum.order(3, &order.with_topics(led.iter().map(topic).collect()))?;
    accepted([answer.error_code])?;
    let codes = answer.topics.iter().flat_map(|topic| &topic.partitions).map(|partition| partition.error_code);
    let given = led.iter().zip(codes).filter(|(_, code)| [0, ResponseError::NewLeaderElected.code()].contains(code));
    Ok(given.map(|(partition, _)| partition.name()).collect())
}

/// Registers a broker anew, with no address. Kafka refuses while a process with that id sends heartbeats. If the
/// broker has registered since it was seen, it loses its eligibility, and its keeper starts it again.
fn register_placeholder(
    quorum: &Quorum,
    metadata: &mut Follower,
    broker: i32,
    eligibility: Eligibility,
) -> Result<(), Error> {
    let (image, epoch) = (&metadata.image, metadata.image.broker_epoch(broker));
    // Keepers that act at once ask for the same identity, so the second changes nothing.
    let identity = Uuid::from_u64_pair((broker as u64) << 8 | eligibility as u64, epoch as u64);
    let disks = Some(image.disks_in_use(broker)).filter(|disks| !disks.is_empty());
    let feature = |(name, min, max): &(String, i16, i16)| {
        let feature = Feature::default().with_name(name.clone().into());
        feature.with_min_supported_version(*min).with_max_supported_version(*max)
    };
    let order = BrokerRegistrationRequest::default()
        .with_broker_id(broker.into())
        .with_cluster_id(metadata.cluster_id.clone().unwrap_or_default().into())
        .with_incarnation_id(identity)
        .with_rack(image.topology().zones.remove(&broker).map(Into::into))
        .with_features(image.features.iter().map(feature).collect())
        .with_log_dirs(disks.unwrap_or(vec![identity]))
        .with_previous_broker_epoch(if eligibility == Eligibility::Kept { epoch } else { -1 });
    accepted([quorum.order(4, &order)?.error_code])?;
    metadata.catch_up(quorum)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usher_is_a_replica_that_kafka_would_elect() {
        let usher = |eligible: &[i32], last_leader| {
            let (replicas, eligible, last_leader) = (vec![1, 2, 3, 4], eligible.to_vec(), vec![last_leader]);
            usher(&PartitionState { replicas, eligible, last_leader, ..PartitionState::default() })
        };
        assert_eq!(usher(&[1, 2, 3], 2), Some(2));
        assert_eq!(usher(&[3, 9], 2), Some(3));
        assert_eq!(usher(&[], 2), Some(2));
        assert_eq!(usher(&[9], 2), None);
    }

    #[test]
    fn an_usher_is_unregistered_only_after_many_attempts_and_a_long_time_with_one_process() {
        let vacant = PartitionState { replicas: vec![1, 2], last_leader: vec![2], ..PartitionState::default() };
        let (mut image, mut standoff, began) = (Image::default(), Standoff::default(), Instant::now());
        let mut attempt =
            |image: &Image, seconds| standoff.attempt(image, &vacant, began + Duration::from_secs(seconds));
        image.enter(2, 10, true);
        assert!((0..=30).all(|seconds| attempt(&image, seconds).is_none()));
        assert_eq!(attempt(&image, 31), Some(2));
        image.enter(2, 11, true);
        assert!((1..=10).all(|minutes| attempt(&image, minutes * 60).is_none()));
        assert_eq!(attempt(&image, 660), Some(2));
        image.enter(2, 12, false);
        assert!((12..99).all(|minutes| attempt(&image, minutes * 60).is_none()));
    }
}
