//! The replicas as a gateway sees them: which are in step, whose memory decides, and what operators are told of each.

use std::sync::Arc;

use itertools::Itertools;
use tidewater_api::ReplicaStatus;
use tidewater_frontend::{Health, Reader};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::results::{Summary, Traffic};

/// It takes a living coordinator to log that a replica has stopped, so the gateway must see it keep up too.
pub fn is_in_step(reader: &Reader, replica: usize, health: &Health) -> bool {
    health.is_up_to_date() && reader.control().read(|state| state.is_in_step(replica))
}

/// The replica whose memory decides what is taken, given each one's last superstep and whether it is in step.
///
/// One with room is enough, and a fuller one is left to fall out of step. If none is in step, nobody knows which will
/// be the one to go on, so the fullest decides.
pub fn deciding(replicas: impl IntoIterator<Item = (Arc<Summary>, bool)>) -> Option<Arc<Summary>> {
    let (in_step, others): (Vec<_>, Vec<_>) = replicas.into_iter().partition(|(_, is_in_step)| *is_in_step);
    let room = |(summary, _): &(Arc<Summary>, bool)| {
        let bytes = summary.room_bytes(100).map_or(u64::MAX, |each| each.saturating_mul(summary.workers.len() as u64));
        (!summary.is_memory_full, bytes)
    };
    let chosen = in_step.into_iter().max_by_key(room).or_else(|| others.into_iter().min_by_key(room));
    chosen.map(|(summary, _)| summary)
}

pub fn describe(reader: &Reader, replica: usize, health: &Health) -> ReplicaStatus {
    let summary = reader.latest_of(replica).map(|latest| latest.value).unwrap_or_default();
    let in_step = is_in_step(reader, replica, health);
    reader.control().read(|state| ReplicaStatus {
        replica,
        in_step,
        out_of_step: (!in_step).then(|| why_out_of_step(health)),
        shadow: state.replica(replica).is_shadow(),
        disputed: state.replica(replica).dispute.is_some(),
        agreed_cutoff: agreed_cutoff(state, replica),
        health: super::health::describe(health),
        epoch: state.replica(replica).epoch_number(),
        worker_count: state.replica(replica).members().len(),
        protected_workers: summary.protected_workers,
        supersteps: state.replica(replica).declarations,
        superstep: summary.stamp.superstep,
        cutoff: summary.stamp.cutoff,
        vertices: summary.stamp.vertices,
        edges: summary.edges(),
        imbalance: summary.imbalance(),
        cut: summary.cut(),
        moves: summary.moves,
        placing: summary.is_placing && state.orders().migration_bytes_per_s != Some(0),
        bytes_by_kind: Traffic::ALL.iter().map(|kind| kind.name().into()).zip(summary.bytes_sent).collect(),
        resident_bytes: summary.workers.iter().map(|worker| worker.resident_mebibytes << 20).sum(),
        busy_ms: summary.workers.iter().map(|worker| worker.busy_milliseconds).sum(),
        workers: Vec::new(),
    })
}

/// The control log may know that a replica is late before this gateway's probes do, or still think so after them.
fn why_out_of_step(health: &Health) -> String {
    if health.is_up_to_date() { "it has yet to catch up with the log".into() } else { health.to_string() }
}

/// The last consistency check at which this replica's present epoch had the same digest as another replica.
fn agreed_cutoff(state: &ControlState, replica: usize) -> Option<u64> {
    let epoch = state.replica(replica).epoch_number();
    let agreed = state.consistency_checks().iter().rfind(|consistency_check| {
        let own =
            consistency_check.arrivals.iter().chain(&consistency_check.shadow).find(|arrival| arrival.epoch == epoch);
        own.is_some_and(|own| {
            consistency_check.arrivals.iter().any(|it| it.replica != replica && it.digest == own.digest)
        })
    });
    agreed.map(|consistency_check| consistency_check.cutoff)
}

/// What an operator must know about the replicas, if anything, though results may well be up to date.
pub fn warning(replicas: &[ReplicaStatus]) -> Option<String> {
    let disputed = replicas.iter().filter(|it| it.disputed).map(|it| it.replica).join(" and ");
    if !disputed.is_empty() {
        return Some(format!("RESULTS DIFFER between replicas, and nobody is answered from replica {disputed}"));
    }
    let (sound, others): (Vec<_>, Vec<_>) = replicas.iter().partition(|it| it.in_step && !it.shadow);
    if replicas.len() < 2 || (sound.len() > 1 && others.iter().all(|it| it.shadow)) {
        return None;
    }
    let reasons = others.iter().map(|it| match it.health.state {
        _ if it.shadow => format!("; replica {} is a shadow", it.replica),
        state if state.is_up_to_date() => format!("; replica {} has yet to catch up with the log", it.replica),
        _ => format!("; in replica {}, {}", it.replica, it.health.detail),
    });
    Some(format!("ONLY {} OF {} REPLICAS IN STEP{}", sound.len(), replicas.len(), reasons.format("")))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::results::WorkerReport;

    use super::*;

    fn replica(replica: usize, health: Health) -> ReplicaStatus {
        ReplicaStatus {
            replica,
            in_step: health.is_up_to_date(),
            out_of_step: None,
            shadow: false,
            disputed: health == Health::Disputed,
            agreed_cutoff: None,
            health: crate::cluster::health::describe(&health),
            epoch: 1,
            worker_count: 1,
            protected_workers: 0,
            supersteps: 0,
            superstep: 0,
            cutoff: 0,
            vertices: 0,
            edges: 0,
            imbalance: 1.0,
            cut: 0.0,
            moves: 0,
            placing: false,
            bytes_by_kind: [].into(),
            resident_bytes: 0,
            busy_ms: 0,
            workers: Vec::new(),
        }
    }

    #[test]
    fn a_shadow_does_not_count_as_in_step_and_a_difference_comes_before_all_else() {
        let sound = |number| replica(number, Health::Running);
        let shadow = ReplicaStatus { shadow: true, ..sound(2) };
        assert_eq!(warning(&[replica(0, Health::Starting)]), None);
        assert_eq!(warning(&[sound(0), sound(1), shadow.clone()]), None);
        assert_eq!(warning(&[sound(0), shadow]).unwrap(), "ONLY 1 OF 2 REPLICAS IN STEP; replica 2 is a shadow");
        let one_lost = warning(&[sound(0), sound(1), replica(2, Health::Starting)]).unwrap();
        assert!(one_lost.starts_with("ONLY 2 OF 3 REPLICAS IN STEP; in replica 2, "), "{one_lost}");
        let differing = warning(&[sound(0), replica(1, Health::Disputed), sound(2)]).unwrap();
        assert!(differing.starts_with("RESULTS DIFFER") && differing.ends_with("replica 1"), "{differing}");
    }

    #[test]
    fn the_roomiest_replica_in_step_decides_or_else_the_fullest() {
        let summary = |resident_mebibytes| {
            let worker = WorkerReport { resident_mebibytes, limit_mebibytes: Some(1000), ..WorkerReport::default() };
            Summary { is_memory_full: resident_mebibytes >= 800, workers: vec![worker; 2], ..Summary::default() }
        };
        let decide = |replicas: [(u64, bool); 2]| {
            let replicas = replicas.map(|(resident, is_in_step)| (Arc::new(summary(resident)), is_in_step));
            deciding(replicas).unwrap().workers[0].resident_mebibytes
        };
        assert_eq!(decide([(300, true), (900, true)]), 300);
        assert_eq!(decide([(300, true), (900, false)]), 300);
        assert_eq!(decide([(300, false), (900, true)]), 900);
        assert_eq!(decide([(300, false), (900, false)]), 900);
    }
}
