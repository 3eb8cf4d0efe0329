//! Whatever happens to the witnesses' small disks, writes go on by themselves and the logs can be rebuilt.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tidewater_harness::wait_for;

use super::nodes::{COORDINATORS, DISK_BYTES, Nodes};
use crate::site::in_namespaces;

fn zero_sector(path: &Path, offset: u64) {
    File::options().write(true).open(path).unwrap().write_all_at(&[0; 512], offset).unwrap();
}

/// A cluster whose newest records are in no checkpoint, since its worker is gone.
fn with_unsaved_records() -> Nodes {
    let mut nodes = Nodes::start();
    nodes.await_checkpoint();
    nodes.kill("worker");
    nodes.stream(DISK_BYTES / 10);
    nodes
}

fn newest_base(nodes: &Nodes) -> PathBuf {
    let folders = fs::read_dir(nodes.path("store/checkpoints")).unwrap().flatten();
    let files = folders.flat_map(|folder| fs::read_dir(folder.path()).unwrap().flatten());
    let bases = files.filter(|file| file.path().extension().is_some_and(|kind| kind == "base-0"));
    bases.max_by_key(|base| base.metadata().unwrap().modified().unwrap()).unwrap().path()
}

#[test]
fn disks_that_are_all_damaged_in_different_places_rebuild_the_logs_between_them() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        nodes.kill_all();
        for (name, offset) in COORDINATORS.into_iter().zip([0, 400_000, 800_000]) {
            zero_sector(&nodes.files(name, "log")[1], offset);
        }
        zero_sector(nodes.files(COORDINATORS[1], "log").last().unwrap(), 100);
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn each_witness_mends_its_own_damage_so_that_all_can_lose_the_same_records_in_turn() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        for name in COORDINATORS {
            fs::write(&nodes.files(name, "log")[1], "rot").unwrap();
            wait_for("a patch", || nodes.files(name, "patch").pop());
        }
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn witnesses_that_have_made_room_can_do_without_the_newest_checkpoint() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        nodes.stream(DISK_BYTES / 6);
        nodes.start_node("worker");
        nodes.await_checkpoint();
        for name in COORDINATORS {
            nodes.disk(name).leave(DISK_BYTES / 10);
        }
        let has_trimmed = |name: &&str| {
            nodes.files(name, "log").iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>() < DISK_BYTES / 8
        };
        wait_for("the witnesses to make room", || COORDINATORS.iter().all(has_trimmed).then_some(()));
        nodes.kill_all();
        fs::write(newest_base(&nodes), "rot").unwrap();
        COORDINATORS.into_iter().for_each(|name| nodes.disk(name).free());
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn a_witness_that_was_away_for_more_than_its_disk_holds_takes_the_place_of_one_that_is_lost() {
    in_namespaces(|| {
        let mut nodes = Nodes::start();
        nodes.await_checkpoint();
        nodes.kill(COORDINATORS[2]);
        nodes.stream(DISK_BYTES * 3 / 2);
        nodes.await_checkpoint();
        nodes.kill(COORDINATORS[1]);
        nodes.start_node(COORDINATORS[2]);
        nodes.call();
        nodes.assert_rebuilt_whole();
    });
}

/// No checkpoint has any of its backlog, and none can come before it votes.
#[test]
fn a_returning_witness_moves_to_the_store_the_backlog_that_its_disk_cannot_hold() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        nodes.kill(COORDINATORS[2]);
        nodes.stream(DISK_BYTES / 2);
        nodes.kill(COORDINATORS[1]);
        nodes.disk(COORDINATORS[2]).leave(DISK_BYTES * 2 / 5);
        nodes.start_node(COORDINATORS[2]);
        nodes.start_node("worker");
        nodes.call();
        assert!(nodes.path("store/spilled").exists());
        nodes.assert_rebuilt_whole();
    });
}

/// Its anchors reach back to the last superstep, and newer ones need room for the backlog's last records.
#[test]
fn a_witness_that_left_while_the_worker_was_down_frees_what_it_had_then() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        nodes.stream(DISK_BYTES / 2);
        nodes.kill(COORDINATORS[2]);
        nodes.start_node("worker");
        nodes.await_checkpoint();
        nodes.stream(DISK_BYTES / 4);
        nodes.kill(COORDINATORS[1]);
        nodes.disk(COORDINATORS[2]).leave(DISK_BYTES / 40);
        nodes.start_node(COORDINATORS[2]);
        nodes.call();
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn disks_that_are_quite_full_at_a_start_make_room_with_no_sync_and_no_vote() {
    in_namespaces(|| {
        let mut nodes = Nodes::start();
        nodes.await_checkpoint();
        nodes.kill("worker");
        nodes.stream(DISK_BYTES / 2);
        // Each epoch begins with a base. The oldest of the three keeps the records while there is room.
        for _ in 0..2 {
            nodes.kill("worker");
            nodes.start_node("worker");
            nodes.await_checkpoint();
        }
        COORDINATORS.into_iter().for_each(|name| nodes.kill(name));
        for name in COORDINATORS {
            nodes.disk(name).fill();
            nodes.start_node(name);
        }
        nodes.stream(DISK_BYTES / 20);
        nodes.assert_rebuilt_whole();
    });
}

/// No second checkpoint can come, so every record is still needed.
#[test]
fn disks_that_are_quite_full_move_to_the_store_what_a_rebuild_needs() {
    in_namespaces(|| {
        let mut nodes = Nodes::checkpointing("1h");
        nodes.stream(DISK_BYTES / 3);
        nodes.await_status();
        nodes.kill("worker");
        COORDINATORS.into_iter().for_each(|name| nodes.disk(name).fill());
        nodes.stream(DISK_BYTES / 200);
        assert!(nodes.path("store/spilled").exists());
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn the_records_from_before_a_rebuild_give_way_on_disks_that_are_quite_full() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        nodes.stream(DISK_BYTES / 4);
        nodes.kill_all();
        COORDINATORS.into_iter().for_each(|name| nodes.disk(name).fill());
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn running_witnesses_whose_records_are_removed_in_turn_copy_them_again() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        for name in COORDINATORS {
            fs::rename(nodes.path(name).join("records"), nodes.path(name).join("removed")).unwrap();
            nodes.call();
            nodes.await_words(name, "counts as empty");
        }
        nodes.kill(COORDINATORS[0]);
        nodes.call();
        nodes.assert_rebuilt_whole();
    });
}
