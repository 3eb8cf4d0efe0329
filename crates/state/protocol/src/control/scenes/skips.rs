//! Skipping a position while a replica is down.

use super::*;

const POSITION: Position = 2;

/// Replica 0 has halted on the position after the last consistency check. Replica 1's one worker has this status.
fn halted_beside(status: Option<WorkerStatus>) -> Scene {
    let mut scene = Scene::new(2);
    halt(&mut scene, 0);
    let name = scene.state.replica(1).members()[0].name.clone();
    scene.log(ControlRecord::WorkerStatuses {
        term: 0,
        worker_statuses: status.map(|it| (name, it)).into_iter().collect(),
    });
    scene
}

fn halt(scene: &mut Scene, replica: usize) {
    let omission = Omission { reason: String::new(), may_lose_updates: true, is_accepted: false };
    let halt = Halt { reason: String::new(), unreadable: Some((POSITION, omission)), is_shared: false };
    scene.log(ControlRecord::Halt { epoch: scene.epoch(replica), halt });
}

fn silence(scene: &mut Scene, replica: usize) {
    let name = scene.state.replica(replica).members()[0].name.clone();
    scene.log(ControlRecord::WorkerStatuses { term: 0, worker_statuses: [(name, WorkerStatus::Silent)].into() });
}

fn skip(scene: &mut Scene) -> Result<(), SkipError> {
    let outcome = scene.state.may_skip(POSITION, true).map(drop);
    scene.log(ControlRecord::Skip { position: POSITION, accepts_loss: true, log_end: POSITION });
    assert_eq!(scene.state.skipped.contains_key(&POSITION), outcome.is_ok());
    outcome
}

#[test]
fn a_replica_that_only_seemed_to_be_down_can_neither_show_nor_save_what_was_skipped() {
    let mut scene = halted_beside(Some(WorkerStatus::Silent));
    assert!(matches!(scene.state.may_skip(POSITION, false), Err(SkipError::WouldLose(..))));
    assert_eq!((skip(&mut scene), &*scene.summary()), (Ok(()), "he"));
    scene.meet("?a");
    scene.save(1, 2);
    assert!(scene.state.declared.cutoff < POSITION && scene.state.checkpoints().all(|kept| kept.cutoff < POSITION));
    assert!(scene.state.required_change(1).is_some() && scene.claim(0, false) && scene.claim(1, false));
}

#[test]
fn a_replica_that_may_yet_come_to_the_position_is_waited_for() {
    for status in [None, Some(WorkerStatus::Sick(Sickness::NoStore))] {
        let mut scene = halted_beside(status);
        assert_eq!((skip(&mut scene), &*scene.summary()), (Err(SkipError::NotHaltedOn(POSITION)), "hi"));
    }
    let mut scene = halted_beside(Some(WorkerStatus::Silent));
    assert!(scene.claim(1, false));
    assert_eq!(skip(&mut scene), Err(SkipError::NotHaltedOn(POSITION)));
}

#[test]
fn what_a_replica_has_declared_is_not_skipped_until_it_has_failed_to_read_it_too() {
    let mut scene = halted_beside(Some(WorkerStatus::Silent));
    scene.meet("?a");
    assert_eq!(skip(&mut scene), Err(SkipError::MayHaveBeenRead(POSITION, 1)));
    assert!(scene.claim(1, false));
    halt(&mut scene, 1);
    assert_eq!(skip(&mut scene), Ok(()));
}

#[test]
fn a_shadow_does_not_overrule_a_serving_replica_that_is_down() {
    let mut scene = Scene::new(2);
    scene.start_shadow("new");
    halt(&mut scene, 1);
    let name = scene.state.replica(0).members()[0].name.clone();
    scene.log(ControlRecord::WorkerStatuses { term: 0, worker_statuses: [(name, WorkerStatus::Silent)].into() });
    assert_eq!(skip(&mut scene), Err(SkipError::NotHaltedOn(POSITION)));
}

/// Once the log is put back, the position may hold an acknowledged update.
#[test]
fn nothing_is_skipped_in_a_log_that_a_dead_replica_found_changed_until_another_has_looked() {
    let mut scene = halted_beside(Some(WorkerStatus::Silent));
    let changed = Halt { reason: String::new(), unreadable: None, is_shared: true };
    scene.log(ControlRecord::Halt { epoch: scene.epoch(1), halt: changed });
    assert_eq!(skip(&mut scene), Err(SkipError::LogChanged(1)));
    assert!(scene.claim(0, false));
    halt(&mut scene, 0);
    silence(&mut scene, 1);
    assert_eq!(skip(&mut scene), Ok(()));
}

#[test]
fn a_shadows_word_that_updates_may_be_lost_counts_while_a_third_replica_is_down() {
    let mut scene = Scene::new(3);
    scene.start_shadow("new");
    halt(&mut scene, 1);
    let stray = Omission { reason: String::new(), may_lose_updates: false, is_accepted: false };
    let halt = Halt { reason: String::new(), unreadable: Some((POSITION, stray)), is_shared: false };
    scene.log(ControlRecord::Halt { epoch: scene.epoch(0), halt });
    silence(&mut scene, 2);
    assert!(matches!(scene.state.may_skip(POSITION, false), Err(SkipError::WouldLose(..))));
    assert_eq!(skip(&mut scene), Ok(()));
}

#[test]
fn each_refusal_over_a_dead_replicas_unreadable_checkpoint_names_a_step_that_leads_on() {
    let mut scene = halted_beside(Some(WorkerStatus::Silent));
    scene.meet("?a");
    scene.save(1, 2);
    assert_eq!(scene.state.may_skip(POSITION, false), Err(SkipError::Checkpointed(POSITION)));
    assert!(scene.claim(0, false) && scene.writer(0) == 1);
    halt(&mut scene, 0);
    silence(&mut scene, 1);
    assert_eq!(skip(&mut scene), Err(SkipError::MayHaveBeenRead(POSITION, 1)));
    assert!(scene.claim(1, false));
    halt(&mut scene, 1);
    assert_eq!(skip(&mut scene), Ok(()));
}
