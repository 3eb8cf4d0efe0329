//! Each of five coordinators returns from a power cut of them all with a bad disk.
//!
//! Each scene is the worst for it. It is one of only three that have the last writes, it shares a majority with the two
//! that were down, and those that have everything are the last to return.

mod machines;
mod slow;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use machines::{ALL, Machines};

use crate::site::copy_folder;

/// Makes the scene, in which `harm` is given the victim's disk and an older copy of it. The last writes stay unconfirmed
/// until that majority has said so many `times`, every ten seconds, that it lacks a leader.
fn return_with_a_bad_disk(machines: &mut Machines, victim: usize, harm: impl Fn(&Path, &Path), times: usize) {
    let [_, laggard, other_laggard, sound, other_sound] = ALL.map(|step| (victim + step) % ALL.len());
    machines.await_whole();
    machines.kill(&[laggard, other_laggard]);
    let copy = machines.snapshot(victim);
    machines.carry_on("the copy");

    machines.cut_the_power();
    harm(&machines.disk(victim), copy.path());
    machines.start(&[victim, laggard, other_laggard]);
    machines.await_words(laggard, "listening on", 1);
    machines.await_words(laggard, "the log has no leader", times);
    machines.start(&[sound, other_sound]);
    machines.carry_on(&format!("harming the disk of {victim}"));
    machines.await_whole();
    machines.assert_log_is_whole();
}

fn each_in_turn(harm: impl Fn(&Path, &Path)) -> Machines {
    let mut machines = Machines::found(|_| {});
    ALL.into_iter().for_each(|victim| return_with_a_bad_disk(&mut machines, victim, &harm, 1));
    machines
}

/// A seat's files of this kind, for one log, the oldest first.
fn files(disk: &Path, log: &str, extension: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(disk.join("log")).unwrap().map(|entry| entry.unwrap().path());
    let is_of_log = |file: &PathBuf| file.file_name().unwrap().to_string_lossy().starts_with(log);
    let mut files =
        Vec::from_iter(all.filter(is_of_log).filter(|file| file.extension().is_some_and(|it| it == extension)));
    files.sort();
    files
}

/// Flips a bit in the middle of the records of a log's oldest file.
fn flip_bit(disk: &Path, log: &str) {
    let segment = files(disk, log, "segment").remove(0);
    let bytes = fs::read(&segment).unwrap();
    let middle = bytes.iter().rposition(|&byte| byte != 0).unwrap() / 2;
    fs::File::options().write(true).open(segment).unwrap().write_all_at(&[bytes[middle] ^ 1], middle as u64).unwrap();
}

#[test]
fn an_old_disk_erases_nothing() {
    let put_back = |disk: &Path, copy: &Path| copy_folder(copy, disk);
    let mut machines = each_in_turn(put_back);
    // However long the sound ones take, the three that agree on an old story must not make a majority.
    return_with_a_bad_disk(&mut machines, 0, put_back, 4);
    machines.assert_promises_held();
}

#[test]
fn an_empty_disk_erases_nothing() {
    let mut machines = each_in_turn(|disk, _| fs::remove_dir_all(disk).unwrap());

    // With three disks lost, nothing can vouch for the other two, until an operator does.
    let (lost, left) = ALL.split_at(3);
    machines.kill(&lost[..2]);
    machines.carry_on("losing two");
    machines.cut_the_power();
    lost.iter().for_each(|&machine| fs::remove_dir_all(machines.disk(machine)).unwrap());
    machines.start(&ALL);
    machines.await_words(left[0], "too few of the coordinators' disks", 1);
    machines.kill(&ALL);
    machines.start_with(&ALL, &["--accept-loss"]);
    machines.carry_on("an operator's word");
    machines.await_whole();
    machines.assert_promises_held();
}

#[test]
fn a_damaged_disk_erases_nothing() {
    let mut machines = each_in_turn(|disk, _| ["updates", "control"].into_iter().for_each(|log| flip_bit(disk, log)));

    // No reader may be given a bad record, though it is the leader's.
    flip_bit(&machines.disk(machines.await_whole()), "updates");
    machines.assert_log_is_whole();

    let garble = |file: PathBuf| fs::write(file, "garbled").unwrap();
    return_with_a_bad_disk(
        &mut machines,
        0,
        |disk, _| files(disk, "updates", "summary").into_iter().for_each(garble),
        1,
    );
    // Nor may a log start later because it has lost its oldest file.
    return_with_a_bad_disk(
        &mut machines,
        1,
        |disk, _| fs::remove_file(&files(disk, "updates", "segment")[0]).unwrap(),
        1,
    );
    machines.assert_promises_held();
}

#[test]
fn coordinators_that_were_stopped_one_at_a_time_start_without_the_zone_of_the_last_two() {
    let mut machines = Machines::found(|_| {});
    for machine in ALL {
        // This is the harm's shape: each goes long after the last was missed.
        std::thread::sleep(Duration::from_secs(5));
        machines.kill(&[machine]);
    }
    machines.start(&ALL[..3]);
    machines.carry_on("a start without that zone");
    machines.assert_promises_held();
}

#[test]
fn the_others_go_on_without_the_last_leader_and_its_first_replacement_is_lost_too() {
    let mut machines = Machines::found(|_| {});
    let leader = machines.await_whole();
    let others = Vec::from_iter(ALL.into_iter().filter(|&machine| machine != leader));
    machines.kill(&others);
    machines.cut_the_power();
    machines.start(&others);
    machines.carry_on("a power cut that took the last leader");
    machines.assert_log_is_whole();

    for _ in 0..2 {
        machines.kill(&[leader]);
        fs::remove_dir_all(machines.disk(leader)).unwrap();
        machines.start(&[leader]);
        machines.await_words(leader, "listening on", 1);
    }
    machines.await_whole();
    machines.kill(&others[..2]);
    machines.carry_on("depending on the second replacement");
    machines.assert_promises_held();
}
