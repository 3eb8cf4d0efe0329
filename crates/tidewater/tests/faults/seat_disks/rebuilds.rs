//! Whatever happens to the seats' small disks, writes go on by themselves and the logs can be rebuilt.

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
    nodes.await_summaries();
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
        for (name, (segment, offset)) in COORDINATORS.into_iter().zip([(1, 0), (1, 400_000), (2, 100)]) {
            zero_sector(&nodes.segments(name)[segment], offset);
        }
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn each_seat_mends_its_own_damage_so_that_all_can_lose_the_same_records_in_turn() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        for name in COORDINATORS {
            let segment = nodes.segments(name).remove(1);
            let sound = fs::read(&segment).unwrap();
            zero_sector(&segment, 1000);
            wait_for("the segment to be mended", || (fs::read(&segment).ok()? == sound).then_some(()));
        }
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn seats_that_have_made_room_can_do_without_the_newest_checkpoint() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        nodes.stream(DISK_BYTES / 6);
        nodes.start_node("worker");
        nodes.await_checkpoint();
        for name in COORDINATORS {
            nodes.disk(name).leave(DISK_BYTES / 10);
        }
        let has_trimmed = |name: &&str| {
            nodes.segments(name).iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>() < DISK_BYTES / 8
        };
        wait_for("the voters to make room", || COORDINATORS.iter().all(has_trimmed).then_some(()));
        nodes.kill_all();
        fs::write(newest_base(&nodes), "rot").unwrap();
        COORDINATORS.into_iter().for_each(|name| nodes.disk(name).free());
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn a_seat_that_was_away_for_more_than_its_disk_holds_takes_the_place_of_one_that_is_lost() {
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

/// Nobody makes room. Only the trim that a default `trim_after` would not have made for an hour does.
#[test]
fn writes_that_have_filled_the_disks_while_no_checkpoint_could_be_saved_resume_by_themselves_even_after_a_restart() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        nodes.stream_until_refused();
        for name in COORDINATORS {
            nodes.kill(name);
        }
        COORDINATORS.into_iter().chain(["worker"]).for_each(|name| nodes.start_node(name));
        nodes.stream(DISK_BYTES / 2);
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn disks_that_other_files_have_left_no_byte_lose_nothing_and_go_on_once_they_have_room() {
    in_namespaces(|| {
        let mut nodes = with_unsaved_records();
        COORDINATORS.into_iter().for_each(|name| nodes.kill(name));
        for name in COORDINATORS {
            nodes.disk(name).fill();
            nodes.start_node(name);
        }
        nodes.start_node("worker");
        COORDINATORS.into_iter().for_each(|name| nodes.await_words(name, "full"));
        COORDINATORS.into_iter().for_each(|name| nodes.disk(name).free());
        nodes.stream(DISK_BYTES / 20);
        nodes.assert_rebuilt_whole();
    });
}

#[test]
fn running_seats_whose_records_are_removed_in_turn_copy_them_again() {
    in_namespaces(|| {
        let mut nodes = Nodes::start();
        nodes.stream(DISK_BYTES / 10);
        for name in COORDINATORS {
            fs::rename(nodes.path(name).join("log"), nodes.path(name).join("removed")).unwrap();
            nodes.call();
            nodes.await_copy(name);
        }
        nodes.kill(COORDINATORS[0]);
        nodes.call();
        nodes.assert_rebuilt_whole();
    });
}
