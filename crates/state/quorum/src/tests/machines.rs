//! Machines that are killed, frozen, starved, cut off and replaced.

use std::sync::Arc;
use std::time::Duration;

use tidewater_host::{Log, LogError, Runtime, Service};

use super::cluster::{CLIENTS, Cluster, LOG, ms};
use super::disk::Contents;
use crate::rules::Point;
use crate::wire::{Body, Kind};

/// The longest that an append takes in the next two seconds.
fn longest_append(cluster: &mut Cluster) -> Duration {
    let (end, mut longest) = (cluster.world.now() + ms(2000), Duration::ZERO);
    while cluster.world.now() < end {
        let began = cluster.world.now();
        cluster.append("on time");
        longest = longest.max(cluster.world.now() - began);
    }
    longest
}

#[test]
fn a_lost_leader_delays_writes_by_under_400_ms_and_a_lost_follower_not_at_all() {
    for seed in 0..12 {
        let mut cluster = Cluster::stopped(if seed % 3 == 0 { 3 } else { 5 }, seed).started();
        let leader = cluster.leader().unwrap();
        let (victim, limit) = if seed < 8 { (leader, ms(400)) } else { ((leader + 1) % cluster.seats, ms(15)) };
        cluster.fill(1 + seed as usize);
        if seed % 2 == 0 {
            cluster.kill(victim)
        } else {
            cluster.pause(victim, ms(1000))
        }
        let longest = longest_append(&mut cluster);
        assert!(longest <= limit, "{longest:?} with seed {seed}");
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn writes_go_on_without_a_zone() {
    let mut cluster = Cluster::new(5);
    (0..2).for_each(|machine| cluster.cut_power(machine));
    assert!(longest_append(&mut cluster) <= ms(400));
    let copies = cluster.ask(|client| async move { client.copies().await }).unwrap();
    assert_eq!((copies.required, copies.zones), (3, ["zone-1", "zone-1", "zone-2"].map(|it| Some(it.into())).into()));
}

#[test]
fn a_cluster_starts_by_itself_after_a_power_cut_with_one_machine_lost() {
    let mut cluster = Cluster::new(5);
    cluster.fill(10);
    (0..5).for_each(|machine| cluster.cut_power(machine));
    (1..5).for_each(|machine| cluster.start(machine));
    assert!(cluster.until(|cluster| cluster.leader().is_some()) < ms(2500));
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_thawed_leader_is_not_sent_its_backlog_once_for_each_heartbeat_that_it_missed() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.machines.iter_mut().for_each(|machine| machine.config.cache_bytes = 1 << 20);
    let mut cluster = cluster.started();
    cluster.pause(0, ms(4000));
    (0..30).for_each(|_| _ = cluster.append(vec![7; 10_000]));
    cluster.settle();
    let sent = cluster.world.links.lock().bytes_to[&0];
    assert!(sent < 4 * 30 * 10_000, "{sent}");
}

#[test]
fn a_late_refusal_does_not_leave_a_follower_stuck() {
    let mut cluster = Cluster::new(3);
    let last = cluster.fill(3);
    let mut late = cluster.overhear(1, 0);
    for refused in [last + 1, last] {
        let refusal = Body::new(Kind::AppendAnswer, late.from.term, Point { term: 0, index: refused });
        late.body = Some(Body { refusal: Some(last - 2), ..refusal });
        cluster.voter(0).receive(late.encode());
    }
    cluster.kill(2);
    cluster.append("with that follower's copy");
}

#[test]
fn voters_on_one_starved_machine_hold_no_elections() {
    for seed in 0..5 {
        let mut cluster = Cluster::stopped(5, seed).started();
        let term = cluster.status(0).term;
        // Each waits for a processor for longer and longer, and in the end for twice the time of an election.
        for turn in 0..200 {
            (0..5).for_each(|machine| cluster.pause(machine, ms(cluster.world.below(300.min(20 + 10 * turn)))));
            cluster.run(ms(305.min(25 + 10 * turn)));
        }
        assert_eq!(cluster.status(0).term, term, "seed {seed}");
    }
}

#[test]
fn a_voter_that_was_cut_off_does_not_depose_the_leader_when_it_returns() {
    let mut cluster = Cluster::new(5);
    let term = cluster.status(0).term;
    cluster.split(&[3, 4]);
    cluster.run(ms(3000));
    // It reaches all but the leader.
    cluster.world.links.lock().cuts = [(0, 4), (4, 0)].into();
    cluster.run(ms(3000));
    cluster.assert_nothing_lost(1);
    assert_eq!(cluster.status(4).term, term);
}

#[test]
fn a_client_that_is_cut_off_from_the_leader_alone_goes_through_any_follower() {
    for cuts in [&[(0, CLIENTS), (CLIENTS, 0)][..], &[(0, CLIENTS)], &[(CLIENTS, 0)]] {
        let mut cluster = Cluster::new(5);
        let term = cluster.status(0).term;
        cluster.append("before");
        cluster.world.links.lock().cuts = cuts.iter().copied().collect();
        cluster.try_append("during the cut").unwrap();
        // Each follower in turn is the only one that the client reaches, and so the way that was used is lost.
        for reached in 1..5 {
            let others = (1..5).filter(|&seat| seat != reached).map(|seat| (CLIENTS, seat));
            cluster.world.links.lock().cuts = cuts.iter().copied().chain(others).collect();
            let position = cluster.try_append("through another").unwrap();
            let end = cluster.ask(|client| async move { client.proven_end("filler".into()).await });
            assert!(end.unwrap() >= position);
        }
        cluster.heal();
        cluster.assert_nothing_lost(1);
        assert_eq!((cluster.leader(), cluster.status(0).term), (Some(0), term));
    }
}

#[test]
fn a_client_that_is_cut_off_with_a_deposed_leader_is_told_no_end() {
    let mut cluster = Cluster::new(5);
    cluster.split(&[0, 1]);
    (0..2).for_each(|machine| cluster.pause(machine, ms(1000)));
    let acknowledged = cluster.append("by the new leader");
    cluster.split(&[0, 1, CLIENTS]);
    cluster.until(|cluster| cluster.world.now() > ms(900));
    let client = cluster.new_client(LOG);
    let end = cluster.spawn(async move { client.proven_end("filler".into()).await });
    assert!(matches!(cluster.finish(end), Err(LogError::Unavailable(_))));
    assert!(cluster.ask(|client| async move { client.check_appends().await }).is_err());
    cluster.heal();
    assert!(cluster.ask(|client| async move { client.proven_end("filler".into()).await }).unwrap() >= acknowledged);
}

#[test]
fn a_deposed_leaders_tail_never_returns_after_a_trim_and_a_restart() {
    let mut cluster = Cluster::new(3);
    cluster.append("first");
    let runtime: Arc<dyn Runtime> = cluster.clients.clone();
    let client = cluster.client.clone();
    cluster.world.links.lock().cuts = [(0, 1), (0, 2)].into();
    let appends = (0..30).map(move |_| {
        let (client, runtime) = (client.clone(), runtime.clone());
        async move { runtime.within(ms(20), client.append(vec![9; 200].into())).await }
    });
    cluster.finish(cluster.spawn(futures::future::join_all(appends)));
    let stale_end = cluster.status(0).last;
    cluster.cut_power(0);
    cluster.heal();
    let last = cluster.fill(20);
    assert!(stale_end > last);
    cluster.trim(last);
    (0..3).for_each(|machine| cluster.reboot(machine));
    cluster.assert_nothing_lost(last);
    cluster.reboot(0);
    assert!(cluster.read_disk(0).unwrap().values().all(|payload| !payload.starts_with(&[9])));
}

#[test]
fn an_empty_replacement_takes_a_seat_while_the_old_machine_runs() {
    for (seats, seat) in [(5, 0), (5, 3), (3, 0), (3, 2)] {
        let mut cluster = Cluster::new(seats);
        cluster.fill(30);
        let successor = cluster.add_machine(seat);
        cluster.start(successor);
        assert!(longest_append(&mut cluster) <= ms(400));
        let standing = cluster.status(successor).standing;
        assert!(standing.is_sure());
        // The old one does not win it back, even if its process restarts.
        cluster.start(seat);
        cluster.run(ms(2000));
        (0..seats).filter(|other| *other != seat).take(seats / 2).for_each(|other| cluster.kill(other));
        cluster.fill(10);
        assert_eq!(cluster.status(successor).standing, standing);
        cluster.kill(seat);
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn a_replacement_at_the_same_address_is_not_disturbed_by_the_old_machines_messages() {
    let mut cluster = Cluster::new(3);
    cluster.fill(30);
    let successor = cluster.add_machine(0);
    cluster.machines[successor].config = cluster.machines[0].config.clone();
    cluster.start(successor);
    cluster.until(|cluster| cluster.status(successor).standing.is_sure());
    cluster.kill(2);
    cluster.append("with the replacement's copy");
    assert!(longest_append(&mut cluster) <= ms(15));
}

#[test]
fn a_live_machine_gets_its_seat_back_from_a_replacement_that_is_given_up() {
    for running_ms in [5, 30, 1000] {
        let mut cluster = Cluster::new(3);
        cluster.fill(30);
        let mistake = cluster.add_machine(2);
        cluster.start(mistake);
        cluster.run(ms(running_ms));
        cluster.cut_power(mistake);
        cluster.run(ms(2000));
        cluster.cut_power(0);
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn every_machine_can_be_replaced_in_turn_though_replacements_are_lost_too() {
    let mut cluster = Cluster::new(3);
    for seat in 0..3 {
        cluster.fill(30);
        cluster.cut_power(seat);
        let (lost, successor) = (cluster.add_machine(seat), cluster.add_machine(seat));
        cluster.start(lost);
        cluster.run(ms(25));
        cluster.cut_power(lost);
        // It knows the new address of the seat before its own, and of no other.
        if let Some(before) = seat.checked_sub(1) {
            cluster.machines[successor].config.seats[before] = format!("machine-{}", successor - 2).into();
        }
        cluster.start(successor);
        cluster.settle();
        cluster.run(ms(2500));
    }
    cluster.append("by the first client, which has followed");
    cluster.kill(6);
    cluster.append("by two replacements that were not told of each other");
}

#[test]
fn a_wiped_voter_waits_for_the_third() {
    let mut cluster = Cluster::new(3);
    cluster.cut_power(2);
    cluster.append("on two");
    cluster.cut_power(0);
    cluster.reboot_with(1, Contents::default());
    cluster.start(2);
    assert!(cluster.try_append("too soon").is_err());
    cluster.start(0);
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_voter_with_another_clusters_log_neither_joins_nor_answers() {
    let mut other = Cluster::stopped(5, 2).started();
    (0..3).for_each(|_| {
        other.start(other.leader().unwrap());
        other.fill(20);
    });
    let mut cluster = Cluster::new(5);
    let (last, term) = (cluster.fill(10), cluster.status(0).term);
    cluster.machines[4].is_checked = false;
    cluster.reboot_with(4, other.copy_disk(4));
    cluster.run(ms(3000));
    assert!(cluster.status(4).problem.unwrap().contains("another cluster's log"));
    assert_eq!(cluster.status(0).term, term);
    let read = cluster.read(&cluster.new_client(LOG).preferring(4), 0, last).unwrap();
    assert!(read.iter().all(|(position, payload)| cluster.committed[position].to_record().payload == payload));
    assert_eq!(cluster.read_disk(4), other.read_disk(4));
}

#[test]
fn a_client_of_a_log_that_has_been_replaced_is_refused() {
    let mut cluster = Cluster::new(3);
    cluster.fill(3);
    (0..3).for_each(|machine| cluster.cut_power(machine));
    cluster.forget_history();
    (0..3).for_each(|machine| cluster.reboot_with(machine, Contents::default()));
    cluster.settle();
    assert!(matches!(cluster.try_append("to the old log"), Err(LogError::Untrustworthy(_))));
    assert!(matches!(cluster.read(&cluster.client.clone(), 0, 1), Err(LogError::Untrustworthy(_))));
    assert!(matches!(
        cluster.ask(|client| async move { client.trim_before(3).await }),
        Err(LogError::Untrustworthy(_))
    ));
}

#[test]
fn a_copy_of_another_seats_folder_counts_only_once_it_has_caught_up() {
    let mut cluster = Cluster::new(3);
    cluster.fill(10);
    cluster.split(&[2]);
    cluster.reboot_with(2, cluster.copy_disk(1));
    cluster.run(ms(100));
    assert!(cluster.status(2).standing.is_blank());
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_voter_with_a_wrong_list_of_seats_stops_nobody() {
    let mut cluster = Cluster::new(3);
    let term = cluster.status(0).term;
    let (apart, wider) = (cluster.add_machine(0), cluster.add_machine(1));
    cluster.machines[apart].config.seats[1..].fill("nowhere".into());
    cluster.machines[wider].config.seats.extend(["fourth".into(), "fifth".into()]);
    [apart, wider].into_iter().for_each(|machine| cluster.start(machine));
    assert!(longest_append(&mut cluster) <= ms(15));
    assert_eq!((cluster.status(0).term, cluster.status(wider).last), (term, 0));
}

#[test]
fn a_leader_that_cannot_commit_says_so_without_being_sent_a_record() {
    let mut cluster = Cluster::new(3);
    cluster.cut_power(2);
    cluster.reboot(1);
    cluster.run(ms(1000));
    assert!(cluster.ask(|client| async move { client.end_hint().await }).is_ok());
    assert!(cluster.ask(|client| async move { client.check_appends().await }).is_err());
}
