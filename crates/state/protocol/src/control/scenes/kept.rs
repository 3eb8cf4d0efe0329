//! What the update log must keep.

use super::{ControlRecord, Scene};

#[test]
fn no_records_are_given_up_for_a_lone_checkpoint_or_for_two_that_share_a_delta() {
    let mut scene = Scene::new(1);
    let epoch = scene.epoch(0);
    for (base, head, point) in [(1, 5, None), (4, 7, None), (7, 8, Some(50)), (9, 9, Some(70))] {
        scene.log(ControlRecord::Checkpoint { epoch, term: 0, base, head, cutoff: 10 * head });
        assert_eq!(scene.state.replica(0).trim_point(), point);
    }
}

#[test]
fn a_lone_epoch_that_reads_no_checkpoint_back_ends_once_the_log_is_to_be_trimmed() {
    let mut scene = Scene::new(1);
    assert_eq!(scene.state.required_change(0), None);
    let mut untrimmed = scene.next_epoch(0, false);
    untrimmed.settings.trim_after = None;
    assert!(scene.propose(untrimmed) && scene.state.required_change(0).is_some());
    assert!(scene.claim(0, false) && scene.state.required_change(0).is_none());
}
