//! Changes of the number of replicas while one is down.

use super::Scene;

#[test]
fn a_new_number_of_replicas_does_not_wait_for_replica_0() {
    for (before, after) in [(2, 3), (3, 2)] {
        let mut scene = Scene::new(before);
        scene.meet(&"-aa"[..before]);
        scene.configure("old", after);
        assert_eq!(scene.state.replicas.len(), after);
        assert!((1..after).all(|replica| scene.claim(replica, false)), "from {before} to {after}");
    }
}
