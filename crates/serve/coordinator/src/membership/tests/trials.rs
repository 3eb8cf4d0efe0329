//! A release is tried on a replica's own workers, which are the ones that operators upgrade.

use tidewater_protocol::control::Trial;

use super::*;

fn try_release(scene: &mut Scene) {
    let replicas = vec![scene.state.replica(0).clone(), Default::default()];
    scene.state = std::mem::take(&mut scene.state).assuming_replicas(replicas);
    let trial = Trial { replica: 0, programs: scene.state.served().programs.clone(), is_automatic: false };
    scene.state.apply(0, ControlRecord::Try { revision: scene.state.served().revision + 1, trial: Some(trial) });
    assert!(scene.state.served().trial.is_some());
}

/// Hears these workers for some seconds. Returns whom the roster then chooses, and whether they are worth a new epoch.
fn choice(scene: &mut Scene, names: &str) -> (String, bool) {
    for _ in 0..100 {
        scene.now += TICK;
        for name in names.chars() {
            let heartbeat = scene.worker(name).clone();
            scene.pool.hear(heartbeat, scene.now);
        }
    }
    let roster = Roster::new(&scene.pool, &scene.state, Target { replicas: 2, workers: 1 }, scene.now);
    let chosen = roster.choose(true, &[]);
    (chosen.iter().map(|member| &*member.name).collect(), roster.merit(&chosen) > roster.merit(roster.members()))
}

#[test]
fn no_spare_takes_the_place_of_a_worker_that_is_being_upgraded() {
    let mut scene = Scene::running(1, "aS");
    assert_eq!(choice(&mut scene, "S").0, "S");
    try_release(&mut scene);
    assert_eq!(choice(&mut scene, "S").0, "");
}

#[test]
fn a_spare_that_is_at_work_gives_way_to_the_upgraded_worker() {
    let mut scene = Scene::running(1, "aS");
    assert_eq!(scene.run("S", 10), ["S"]);
    let worker = scene.worker('a');
    (worker.build, worker.member.incarnation) = (1, 1);
    assert_eq!(choice(&mut scene, "aS"), ("a".into(), false));
    try_release(&mut scene);
    assert_eq!(choice(&mut scene, "aS"), ("a".into(), true));
}
