//! Where a log's copies go when brokers have zones, which Kafka calls racks.
//!
//! Five copies with at most two in a zone leave three when any zone is lost. And the three that a write needs are then
//! always in two zones.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::admin::{Partition, Topology};
use crate::{REPLICAS_SYNCED_MIN, Role};

/// How many zones a local cluster poses as, if it has any.
pub const ZONES: usize = 3;
pub(crate) const COPIES: usize = 5;
pub(crate) const COPIES_IN_ZONE_MAX: usize = REPLICAS_SYNCED_MIN - 1;

/// The zone of a local cluster's node, by its number among those of its role.
pub fn local_zone(number: usize) -> String {
    format!("zone-{}", number % ZONES)
}

/// The setting that gives a broker its zone.
pub fn zone_setting(zone: &str) -> String {
    format!("broker.rack={zone}")
}

/// Further settings for a node that has a zone, since the active controller is then often lost together with brokers.
///
/// A broker hears of a fence only once it has given up on the old controller, which can take three requests. Their limit
/// can be short only if a live controller always has news sooner. A split vote must not take long either.
pub(crate) fn further_settings(role: Role) -> &'static str {
    match role {
        Role::Controller => "metadata.max.idle.interval.ms=150\ncontroller.quorum.election.timeout.ms=500",
        Role::Broker => "controller.quorum.request.timeout.ms=330\ncontroller.quorum.retry.backoff.ms=600",
    }
}

/// With slower syncs than this, those frequent records take most of the active controller's time.
pub(crate) const SYNC_TIME_MAX: Duration = Duration::from_millis(30);
/// What a controller with such a disk goes back to.
pub(crate) const SLOW_DISK_SETTINGS: &str =
    "metadata.max.idle.interval.ms=5000\ncontroller.quorum.election.timeout.ms=4000";

/// How many of these replicas are in a broker's zone. One that has no zone shares it with none.
pub(crate) fn copies_beside(broker: i32, replicas: &[i32], zones: &BTreeMap<i32, String>) -> usize {
    zones.get(&broker).map_or(0, |zone| replicas.iter().filter(|id| zones.get(id) == Some(zone)).count())
}

/// Five replicas that survive any zone's loss, if the log's present ones would not. It keeps all that it can.
///
/// A log is moved only while all of its replicas are in sync, so that this never gets in the way of a repair.
pub(crate) fn spread(log: &Partition, Topology { alive, zones, .. }: &Topology) -> Option<Vec<i32>> {
    let most = log.replicas.iter().map(|&id| copies_beside(id, &log.replicas, zones)).max()?;
    let is_spread = most <= COPIES_IN_ZONE_MAX && log.replicas.len() - most >= REPLICAS_SYNCED_MIN;
    if is_spread || log.in_sync.len() < log.replicas.len() {
        return None;
    }
    let mut chosen = Vec::new();
    for &id in [log.leader].iter().chain(&log.replicas).chain(alive).filter(|id| zones.contains_key(id)) {
        if chosen.len() < COPIES && !chosen.contains(&id) && copies_beside(id, &chosen, zones) < COPIES_IN_ZONE_MAX {
            chosen.push(id);
        }
    }
    (chosen.len() == COPIES).then_some(chosen)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Live brokers, each of which is in the zone that its tens name. Those below ten have none.
    pub fn topology(alive: &[i32]) -> Topology {
        let zones = alive.iter().filter(|&&id| id >= 10).map(|&id| (id, (id / 10).to_string())).collect();
        Topology { alive: alive.into(), zones, partitions: Vec::new() }
    }

    /// A log whose replicas are in sync, but for those from 90.
    pub fn log(replicas: &[i32]) -> Partition {
        Partition {
            topic: Default::default(),
            index: 0,
            has_leader: true,
            leader: replicas[0],
            replicas: replicas.into(),
            in_sync: replicas.iter().copied().filter(|&id| id < 90).collect(),
        }
    }

    #[test]
    fn a_log_that_a_zone_would_stop_gets_five_copies_with_at_most_two_in_a_zone() {
        let brokers = topology(&[10, 11, 12, 20, 21, 30]);
        assert_eq!(spread(&log(&[10, 20, 30, 11]), &brokers), Some(vec![10, 20, 30, 11, 21]));
        assert_eq!(spread(&log(&[12, 10, 11, 20, 21]), &brokers), Some(vec![12, 10, 20, 21, 30]));
        assert_eq!(spread(&log(&[10, 20, 30, 11, 21]), &brokers), None);
    }

    #[test]
    fn a_log_stays_where_it_is_if_no_layout_is_better_or_a_copy_is_out() {
        for brokers in [[1, 2, 3, 4, 5], [10, 11, 20, 21, 22], [10, 11, 20, 30, 12], [10, 20, 30, 40, 11]] {
            assert_eq!(spread(&log(&brokers[..4]), &topology(&brokers)), None, "{brokers:?}");
        }
        assert_eq!(spread(&log(&[10, 11, 20, 90]), &topology(&[10, 11, 20, 21, 30])), None);
    }
}
