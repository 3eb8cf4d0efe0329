//! Which zone a replica's replacements come from.

use super::*;

/// The choice for replica 0 of three workers, from workers that are each followed by their zone. Replica 1, if there is
/// one, works in zone 2.
fn chosen(replicas: usize, workers: &str) -> String {
    let mut scene = Scene::new(3);
    for word in workers.split(' ') {
        let mut heartbeat = scene.worker(word.chars().next().unwrap()).clone();
        (heartbeat.member.machine, heartbeat.member.zone) = (word.into(), Some(word[1..].into()));
        scene.pool.hear(heartbeat, scene.now);
    }
    let mut other = Epoch { replica: 1, ..Epoch::on_machines(["other"]) };
    other.members[0].zone = Some("2".into());
    let mut states = vec![scene.state.replica(0).clone(); 2];
    states[1].epoch = Some(Arc::new(other));
    let state = scene.state.assuming_replicas(states);
    let members = Roster::new(&scene.pool, &state, Target { replicas, workers: 3 }, scene.now).choose(true, &[]);
    members.iter().map(|member| &*member.name).collect()
}

#[test]
fn one_of_several_replicas_takes_replacements_from_its_own_zone_or_else_from_one_that_no_other_uses() {
    assert_eq!(chosen(2, "a1 b1 R2 S3 T1"), "Tab");
    assert_eq!(chosen(2, "a1 b1 R2 S3"), "abS");
    assert_eq!(chosen(2, "a1 b1 R2"), "ab");
    assert_eq!(chosen(2, "a1 b3 R2 S3"), "aSb", "the operator has spread it over two");
}

#[test]
fn a_replica_whose_zone_is_lost_moves_to_one_that_the_other_does_not_use() {
    assert_eq!(chosen(2, "P2 Q2 R2 S3 T3 U3"), "STU");
    assert_eq!(chosen(2, "P1 Q1 R1 S2 T2 U2"), "PQR");
    assert_eq!(chosen(2, "P2 Q2 R2"), "PQR");
}

#[test]
fn a_replica_stays_apart_with_fewer_workers_though_the_others_zone_has_a_whole_set_of_spares() {
    assert_eq!(chosen(2, "a1 b1 P2 Q2 R2"), "ab");
    assert_eq!(chosen(2, "P2 Q2 R2 S3 T3"), "ST");
}

#[test]
fn a_lone_replica_prefers_its_own_zone_but_takes_what_there_is() {
    assert_eq!(chosen(1, "a1 b1 R2 T1"), "Tab");
    assert_eq!(chosen(1, "a1 b1 R2"), "abR");
}
