//! What the witnesses and the update log must keep.

use std::collections::BTreeSet;

use tidewater_host::Room;

use super::{ControlRecord, Scene};

#[test]
fn a_filling_witness_keeps_what_the_second_whole_checkpoint_of_each_replica_in_step_needs() {
    let mut scene = Scene::new(2);
    for (base, savers) in [(2, 0..2), (3, 0..2), (4, 0..2), (5, 0..1)] {
        for replica in savers {
            scene.save(replica, base);
            scene.log(ControlRecord::BaseParts { epoch: scene.epoch(replica), base, parts: 1 });
        }
        scene.meet("aa");
    }
    let kept_after = |scene: &Scene, lost: &str| {
        let keys = scene.state.checkpoints().flat_map(|it| it.first_names().into_iter().map(|name| it.key_of(&name)));
        let listed = BTreeSet::from_iter(keys.filter(|key| !key.ends_with(lost)));
        [Room::Ample, Room::Low]
            .map(|room| scene.state.witnessed_after(room, |it| scene.state.is_whole_in(it, &listed)))
    };
    assert_eq!(kept_after(&scene, "nothing"), [1, 2]);
    assert_eq!(kept_after(&scene, "4.sequencer"), [1, 1]);
    assert_eq!(kept_after(&scene, ".sequencer"), [0, 0]);
    scene.meet("a-");
    assert_eq!(kept_after(&scene, "nothing"), [1, 3]);
}

#[test]
fn no_witness_gives_up_records_for_a_lone_checkpoint_or_for_two_that_share_a_delta() {
    let mut scene = Scene::new(1);
    let epoch = scene.epoch(0);
    for (base, head, kept_after) in [(1, 5, 0), (4, 7, 0), (7, 8, 50), (9, 9, 80)] {
        scene.log(ControlRecord::Checkpoint { epoch, term: 0, base, head, cutoff: 10 * head });
        assert_eq!(scene.state.witnessed_after(Room::Margin, |_| true), kept_after);
        assert!(scene.state.witnessed_after(Room::Ample, |_| true) <= kept_after);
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
