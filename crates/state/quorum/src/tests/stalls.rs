//! Ways in which a log that has lost nothing could stop, or change its leader for no reason.

use std::sync::Arc;

use tidewater_host::{Log, Runtime};

use super::cluster::{Cluster, LOG, ms};

#[test]
fn a_list_of_seats_in_another_order_stops_the_log_only_until_it_is_put_right() {
    for seats in [3, 5] {
        let mut cluster = Cluster::new(seats);
        cluster.append("before");
        for turn in [1, seats - 1] {
            (0..seats).for_each(|machine| cluster.kill(machine));
            for machine in 0..seats {
                let config = &mut cluster.machines[machine].config;
                config.seats.rotate_right(turn);
                config.seat = (config.seat + turn) % seats;
                cluster.start(machine);
            }
            cluster.run(ms(3000));
            let problem = cluster.status(1).problem.unwrap_or_default();
            assert_eq!(problem.contains("folder is that of voter 1"), turn == 1, "{problem}");
        }
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn a_copy_of_another_seats_folder_is_no_longer_blank_once_it_has_caught_up() {
    let mut cluster = Cluster::new(3);
    cluster.append("before");
    cluster.reboot_with(2, cluster.copy_disk(1));
    cluster.assert_nothing_lost(1);
    cluster.run(ms(100));
    cluster.split(&[2]);
    cluster.reboot(2);
    cluster.run(ms(500));
    assert!(!cluster.status(2).standing.is_blank());
}

#[test]
fn after_a_power_cut_a_longer_log_on_a_disk_without_a_free_byte_stops_nobody() {
    let mut cluster = Cluster::new(5);
    cluster.append("before");
    cluster.run(ms(1100));
    cluster.split(&[0]);
    let client = cluster.client.clone();
    drop(cluster.spawn(async move { client.append("on one disk".into()).await }));
    cluster.run(ms(20));
    (0..5).for_each(|machine| cluster.cut_power(machine));
    cluster.heal();
    cluster.disk(0).leave_free(0);
    (0..5).for_each(|machine| cluster.start(machine));
    cluster.until(|cluster| cluster.leader().is_some());
    cluster.append("by the others");
    cluster.disk(0).leave_free(1 << 30);
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_leader_that_reaches_no_quorum_gives_way_to_a_follower_that_does() {
    let mut cluster = Cluster::new(5);
    // The link between two zones is cut, and the third reaches both.
    let links = [(0, 2), (0, 3), (1, 2), (1, 3)];
    cluster.world.links.lock().cuts = links.into_iter().flat_map(|(one, other)| [(one, other), (other, one)]).collect();
    cluster.append("in two zones");
    cluster.reboot(1);
    cluster.until(|cluster| cluster.leader().is_some_and(|leader| leader != 0));
    cluster.append("in the other two");
    cluster.assert_nothing_lost(1);
}

#[test]
fn an_operator_can_vouch_for_a_voter_whose_replacement_was_given_up() {
    let mut cluster = Cluster::new(5);
    cluster.append("before");
    (3..5).for_each(|machine| cluster.cut_power(machine));
    let mistake = cluster.add_machine(2);
    cluster.start(mistake);
    cluster.run(ms(1000));
    cluster.kill(mistake);
    assert!(cluster.try_append("without a quorum").is_err());
    cluster.start(2);
    cluster.run(ms(100));
    cluster.voter(2).vouch_for(LOG).unwrap();
    cluster.assert_nothing_lost(1);
}

#[test]
fn an_idle_leader_that_loses_time_again_and_again_but_never_for_long_keeps_the_lead() {
    let mut cluster = Cluster::new(5);
    let term = cluster.status(0).term;
    for _ in 0..100 {
        cluster.pause(0, ms(90));
        cluster.run(ms(95));
    }
    assert_eq!((cluster.leader(), cluster.status(0).term), (Some(0), term));
}

#[test]
fn a_reader_that_is_left_lying_keeps_no_writer_from_finding_the_leader() {
    let mut cluster = Cluster::new(3);
    (0..3).for_each(|machine| cluster.kill(machine));
    let (mut reader, clients) = (cluster.client.read_after(0), cluster.clients.clone() as Arc<dyn Runtime>);
    let _reader = cluster.finish(cluster.spawn(async move {
        assert!(clients.within(ms(30), reader.next()).await.is_none());
        reader
    }));
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.append("meanwhile");
}
