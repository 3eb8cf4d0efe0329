//! Disks that are damaged, emptied, full, slow or failing.

use tidewater_host::{Log, LogError};

use super::cluster::{Cluster, LOG, MARGIN_BYTES, ms};
use super::disk::Contents;
use crate::{Room, Standing};

fn stop_all(cluster: &mut Cluster) {
    // Each saves its summary once a second.
    cluster.run(ms(1100));
    (0..cluster.seats).for_each(|machine| cluster.cut_power(machine));
}

fn start_all(cluster: &mut Cluster) {
    (0..cluster.seats).for_each(|machine| cluster.start(machine));
}

#[test]
fn after_a_full_stop_no_harm_to_any_one_file_loses_or_trims_anything() {
    for seats in [3, 5] {
        let mut cluster = Cluster::new(seats);
        cluster.fill(24);
        for place in 0..6 {
            for harm in [None, Some(0), Some(30), Some(200)] {
                stop_all(&mut cluster);
                let mut names = cluster.disk(0).names("");
                names.drain(3..names.len() - 3);
                match harm {
                    Some(offset) => cluster.disk(0).flip(&names[place], offset),
                    None => cluster.disk(0).lose(&names[place]),
                }
                start_all(&mut cluster);
                cluster.assert_nothing_lost(1);
            }
        }
    }
}

#[test]
fn after_a_full_stop_an_old_or_empty_disk_erases_no_other() {
    for seats in [3, 5] {
        let mut cluster = Cluster::new(seats);
        for disk in [cluster.copy_disk(0), Contents::default()] {
            cluster.fill(12);
            stop_all(&mut cluster);
            cluster.disk(0).contents = disk;
            start_all(&mut cluster);
            cluster.assert_nothing_lost(1);
        }
    }
}

#[test]
fn a_seat_that_has_lost_its_summary_keeps_its_segments_until_a_leader_sends_better() {
    let mut cluster = Cluster::new(3);
    cluster.fill(12);
    stop_all(&mut cluster);
    let summaries = cluster.disk(0).names(".summary");
    summaries.iter().for_each(|name| cluster.disk(0).lose(name));
    let segments = cluster.disk(0).names(".segment");
    cluster.start(0);
    cluster.run(ms(3000));
    assert!(cluster.voter(0).vouch_for(LOG).is_err());
    assert_eq!(cluster.disk(0).names(".segment"), segments);
    start_all(&mut cluster);
    cluster.assert_nothing_lost(1);
}

#[test]
fn damage_in_one_segment_of_every_voter_is_found_and_mended() {
    let mut cluster = Cluster::new(3);
    cluster.fill(30);
    cluster.settle();
    let name = cluster.disk(0).names(".segment").remove(1);
    (0..3).for_each(|machine| cluster.disk(machine).flip(&name, 100 + 300 * machine));
    cluster.until(|cluster| (0..3).all(|machine| !cluster.is_harmed(machine)));
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_leader_with_a_damaged_segment_still_fills_an_empty_follower() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.machines.iter_mut().for_each(|machine| machine.config.scrub_pause = ms(3_600_000));
    let mut cluster = cluster.started();
    cluster.fill(30);
    let name = cluster.disk(0).names(".segment").remove(1);
    cluster.disk(0).flip(&name, 500);
    cluster.reboot_with(2, Contents::default());
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_record_that_is_damaged_on_every_seat_that_has_it_is_not_waited_for() {
    let mut cluster = Cluster::new(3);
    let last = cluster.fill(30);
    cluster.settle();
    let name = cluster.disk(0).names(".segment").remove(1);
    (0..3).for_each(|machine| cluster.disk(machine).flip(&name, 0));
    let client = cluster.new_client(LOG);
    cluster.reboot_with(2, Contents::default());
    assert!(matches!(cluster.read(&client, 0, last), Err(LogError::Untrustworthy(_))));
}

#[test]
fn a_record_with_no_sound_copy_stops_only_the_readers_of_its_segment() {
    let mut cluster = Cluster::new(3);
    let last = cluster.fill(30);
    cluster.settle();
    let name = cluster.disk(0).names(".segment").remove(1);
    (0..3).for_each(|machine| cluster.disk(machine).flip(&name, 0));
    let client = cluster.new_client(LOG);
    assert!(matches!(cluster.read(&client, 0, last), Err(LogError::Untrustworthy(_))));
    assert!(cluster.status(1).problem.unwrap().contains("damaged"));
    assert_eq!(cluster.read(&client, last - 15, last).unwrap().len(), 15);
    cluster.trim(last - 10);
    cluster.assert_nothing_lost(last - 10);
}

#[test]
fn a_folder_that_is_emptied_or_put_back_under_a_running_voter_is_filled_again() {
    let mut cluster = Cluster::new(3);
    let old = Vec::from_iter((0..3).map(|machine| cluster.copy_disk(machine)));
    for is_busy in [false, true] {
        for machine in 0..3 {
            cluster.fill(10);
            cluster.run(ms(1100));
            let standing = cluster.status(machine).standing;
            cluster.disk(machine).contents = if machine == 1 { old[1].clone() } else { Contents::default() };
            if is_busy {
                cluster.fill(10);
            }
            cluster.until(|cluster| cluster.status(machine).standing != standing);
            cluster.settle();
            cluster.run(ms(2000));
            cluster.assert_nothing_lost(1);
        }
    }
}

#[test]
fn a_power_cut_that_tears_every_tail_needs_no_operator() {
    for seed in 0..30 {
        let mut cluster = Cluster::stopped(3, seed).started();
        cluster.fill(3);
        (0..3).for_each(|machine| cluster.disk(machine).sync_time = ms(100));
        let client = cluster.client.clone();
        drop(cluster.spawn(async move { client.append(vec![7; 900].into()).await }));
        cluster.run(ms(10));
        (0..3).for_each(|machine| cluster.reboot(machine));
        cluster.run(ms(5));
        assert!((0..3).all(|machine| cluster.status(machine).standing == Standing::InDoubt));
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn a_failed_sync_is_not_trusted_and_stops_nothing() {
    for (seats, keeps_notes) in [(1, true), (1, false), (3, true), (3, false)] {
        let mut cluster = Cluster::new(seats);
        cluster.run(ms(100));
        (0..seats).for_each(|machine| cluster.disk(machine).failing_syncs = 1);
        let client = cluster.client.clone();
        let appended = cluster.spawn(async move { client.append("not synced at first".into()).await });
        cluster.run(ms(100));
        (0..seats).filter(|_| !keeps_notes).for_each(|machine| cluster.disk(machine).notes.clear());
        assert!(cluster.status(0).problem.unwrap().starts_with("its disk fails"));
        cluster.finish(appended).unwrap();
        cluster.append("after it");
        (0..seats).for_each(|machine| cluster.reboot(machine));
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn a_full_follower_stops_nobody_and_keeps_its_log() {
    for free_bytes in [0, MARGIN_BYTES / 4] {
        let mut cluster = Cluster::new(3);
        let before = cluster.fill(10);
        cluster.settle();
        cluster.disk(2).leave_free(free_bytes);
        cluster.run(ms(200));
        let began = cluster.world.now();
        cluster.fill(300);
        assert!(cluster.world.now() - began <= ms(300 * 10));
        cluster.start(2);
        cluster.run(ms(30_000));
        let status = cluster.status(2);
        assert!(
            status.room > Room::Short && status.first == 1 && (before..before + 10).contains(&status.last),
            "{status:?}"
        );
        cluster.disk(2).leave_free(1 << 30);
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn full_disks_refuse_updates_but_take_small_records_until_a_trim_makes_room() {
    let mut cluster = Cluster::new(5);
    (0..5).for_each(|machine| cluster.disk(machine).leave_free(MARGIN_BYTES + 20_000));
    let refusal = (0..1000).find_map(|_| cluster.try_append(vec![7; 200]).err()).unwrap();
    assert!(refusal.to_string().contains("no room"), "{refusal}");
    assert_eq!(cluster.ask(|client| async move { client.check_appends().await }), Err(refusal));
    let last = cluster.append("small");
    cluster.trim(last);
    cluster.run(ms(300));
    assert_eq!(cluster.ask(|client| async move { client.check_appends().await }), Ok(()));
    cluster.fill(10);
    cluster.assert_nothing_lost(last);
}

#[test]
fn disks_without_a_free_byte_still_elect_a_leader_and_trim() {
    let mut cluster = Cluster::new(3);
    let last = cluster.fill(400);
    cluster.run(ms(2100));
    (0..3).for_each(|machine| cluster.disk(machine).leave_free(0));
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.trim(last);
    cluster.run(ms(1000));
    cluster.fill(10);
    cluster.assert_nothing_lost(last);
}

#[test]
fn a_leader_whose_disk_alone_is_full_steps_aside() {
    let mut cluster = Cluster::new(5);
    cluster.disk(0).leave_free(MARGIN_BYTES / 2);
    cluster.run(ms(300));
    assert_ne!(cluster.leader().unwrap(), 0);
    cluster.fill(10);
}

#[test]
fn a_leader_refuses_updates_for_which_no_quorum_has_room() {
    let mut cluster = Cluster::new(3);
    (1..3).for_each(|machine| cluster.disk(machine).leave_free(MARGIN_BYTES / 4));
    cluster.run(ms(300));
    assert!(cluster.try_append(vec![7; 200]).is_err());
    cluster.append("small");
}

#[test]
fn a_voter_that_returns_after_more_than_its_disk_holds_skips_what_was_trimmed() {
    let mut cluster = Cluster::new(3);
    cluster.disk(2).leave_free(MARGIN_BYTES + 20_000);
    cluster.fill(70);
    cluster.cut_power(2);
    let last = cluster.fill(1000);
    cluster.trim(last - 10);
    cluster.start(2);
    cluster.settle();
    cluster.cut_power(0);
    cluster.fill(10);
    cluster.assert_nothing_lost(last - 10);
}

#[test]
fn voters_whose_disks_are_all_slow_elect_a_leader_and_keep_it() {
    for (seed, sync_ms) in [45, 140, 200, 700, 1500].into_iter().enumerate() {
        let mut cluster = Cluster::stopped(5, seed as u64).started();
        (0..5).for_each(|machine| cluster.disk(machine).sync_time = ms(sync_ms));
        let term = cluster.status(0).term;
        cluster.fill(5);
        assert_eq!(cluster.status(0).term, term);
        cluster.kill(cluster.leader().unwrap());
        let time = cluster.until(|cluster| cluster.leader().is_some());
        assert!(time < ms(500 + 10 * sync_ms), "{time:?} with syncs of {sync_ms} ms");
        cluster.append("slowly");
    }
}

#[test]
fn a_leader_whose_disk_hangs_delays_no_write_for_long_and_is_replaced() {
    let mut cluster = Cluster::new(5);
    cluster.disk(0).sync_time = ms(60_000);
    for _ in 0..100 {
        let began = cluster.world.now();
        cluster.append("by the followers");
        assert!(cluster.world.now() - began <= ms(400));
        cluster.run(ms(60));
    }
    assert_ne!(cluster.leader().unwrap(), 0);
    assert!(cluster.status(0).problem.is_some());
}

#[test]
fn a_record_is_acknowledged_only_once_a_majority_has_synced_it() {
    for slow in [[0, 1, 2], [2, 3, 4]] {
        let mut cluster = Cluster::new(5);
        slow.into_iter().for_each(|machine| cluster.disk(machine).sync_time = ms(400));
        let position = cluster.append("durable");
        (0..5).for_each(|machine| cluster.disk(machine).contents.drop_unsynced());
        (0..5).for_each(|machine| cluster.kill(machine));
        let copies = (0..5).filter(|machine| cluster.read_disk(*machine).unwrap().contains_key(&position));
        assert!(copies.count() >= 3);
    }
}

#[test]
fn a_trim_of_many_segments_holds_up_no_append() {
    let mut cluster = Cluster::new(3);
    let last = cluster.fill(1000);
    cluster.trim(last);
    let began = cluster.world.now();
    cluster.fill(3);
    assert!(cluster.world.now() - began <= ms(40));
    cluster.until(|cluster| (0..3).all(|machine| cluster.disk(machine).names(".segment").len() <= 3));
}

#[test]
fn a_mend_whose_sync_failed_is_done_again_by_the_next_process() {
    let mut cluster = Cluster::new(3);
    cluster.fill(30);
    cluster.run(ms(1100));
    cluster.kill(2);
    let name = cluster.disk(2).names(".segment").remove(1);
    cluster.disk(2).lose(&name);
    cluster.start(2);
    cluster.until(|cluster| cluster.status(2).problem.is_some_and(|problem| problem.contains("not yet mended")));
    while cluster.disk(2).bytes_of(&name).is_none() {
        cluster.run(ms(1) / 4);
    }
    cluster.disk(2).failing_syncs = 1;
    cluster.run(ms(5));
    assert!(cluster.is_harmed(2));
    cluster.start(2);
    cluster.assert_nothing_lost(1);
}
