//! Histories that random faults seldom make. Each goes wrong without one of the [rules](crate::rules).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_host::Log;

use super::cluster::{CLIENTS, Cluster, LOG, ms};
use super::disk::Contents;
use crate::Standing;
use crate::rules::Point;
use crate::wire::{Body, Envelope, Kind};

/// Machines 0, 1 and 2 have a record that 3 and 4 lack. Returns each machine's disk from before that.
fn with_a_record_on_three(cluster: &mut Cluster) -> Vec<Contents> {
    cluster.run(ms(1500));
    let old = (0..5).map(|machine| cluster.copy_disk(machine)).collect();
    assert_eq!(cluster.leader(), Some(0));
    cluster.split(&[3, 4]);
    cluster.append("acknowledged");
    old
}

#[track_caller]
fn assert_none_leads(cluster: &mut Cluster, machines: &[usize]) {
    for _ in 0..1000 {
        cluster.run(ms(5));
        let leads =
            |machine: &usize| cluster.voter(*machine).groups[LOG].with(|node| node.term_led()).flatten().is_some();
        assert!(!machines.iter().any(leads), "one of {machines:?} has been elected");
    }
}

fn is_kind(envelope: &Envelope, kind: Kind) -> bool {
    envelope.body.as_ref().is_some_and(|body| body.kind == kind)
}

#[test]
fn an_old_disk_elects_no_laggard() {
    let mut cluster = Cluster::new(5);
    let old = with_a_record_on_three(&mut cluster);
    cluster.split(&[2, 3, 4]);
    cluster.reboot_with(2, old[2].clone());
    assert_none_leads(&mut cluster, &[2, 3, 4]);
    cluster.assert_nothing_lost(1);
}

#[test]
fn an_old_disk_does_not_help_a_deposed_leader() {
    let mut cluster = Cluster::new(5);
    let old = cluster.copy_disk(2);
    // Frozen, it cannot notice that it has been replaced.
    cluster.split(&[0, 1]);
    [0, 1].into_iter().for_each(|machine| cluster.pause(machine, ms(1000)));
    cluster.append("by the new leader");
    cluster.split(&[0, 1, 2, CLIENTS]);
    cluster.reboot_with(2, old);
    cluster.run(ms(1000));
    let client = cluster.new_client(LOG);
    let appended = cluster.spawn(async move { client.append("by the deposed leader".into()).await });
    cluster.run(ms(100));
    assert!(cluster.status(0).is_in_office);
    assert!(cluster.finish(appended).is_err());
    assert!(cluster.ask(|client| async move { client.proven_end("filler".into()).await }).is_err());
    cluster.assert_nothing_lost(1);
}

#[test]
fn nobody_votes_twice_in_a_term_even_for_one_seat() {
    let mut cluster = Cluster::new(5);
    let mut request = cluster.overhear(3, 4);
    request.from.term += 1;
    request.body = Some(Body::new(Kind::Vote, request.from.term, Point { term: request.from.term - 1, index: 1000 }));
    cluster.split(&[4]);
    let mut is_granted = |start: u64| {
        let granted = Arc::new(AtomicBool::new(false));
        let seen = granted.clone();
        cluster.filter(move |it| {
            let grants = is_kind(it, Kind::VoteAnswer) && it.body.as_ref().unwrap().refusal.is_none();
            seen.fetch_or(grants && it.to_start == start, Ordering::Relaxed);
            true
        });
        request.from.start = start;
        cluster.voter(4).groups[LOG].with(|node| node.receive(request.clone()));
        cluster.run(ms(20));
        granted.load(Ordering::Relaxed)
    };
    assert_eq!([is_granted(71), is_granted(72)], [true, false]);
}

#[test]
fn a_machine_that_has_lost_its_seat_elects_no_laggard() {
    let mut cluster = Cluster::new(5);
    let successor = cluster.add_machine(2);
    cluster.split(&[2]);
    cluster.start(successor);
    cluster.until(|cluster| cluster.status(successor).standing.is_sure());
    cluster.run(ms(100));
    cluster.split(&[2, 3, 4]);
    cluster.append("acknowledged");
    assert!(cluster.status(2).standing.is_sure(), "it has not heard");
    assert_none_leads(&mut cluster, &[2, 3, 4]);
    cluster.kill(2);
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_restart_of_the_process_alone_leaves_a_voter_sure() {
    for (seats, down) in [(5, 3..5), (3, 2..3)] {
        let mut cluster = Cluster::new(seats);
        down.clone().for_each(|machine| cluster.cut_power(machine));
        for machine in 0..down.start {
            cluster.append("before");
            cluster.start(machine);
            cluster.append("after");
        }
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn a_note_does_not_cover_a_disk_that_has_gone_back() {
    let mut cluster = Cluster::new(5);
    let old = with_a_record_on_three(&mut cluster);
    cluster.run(ms(10));
    cluster.split(&[2, 3, 4]);
    cluster.kill(2);
    cluster.disk(2).contents = old[2].clone();
    cluster.start(2);
    assert_none_leads(&mut cluster, &[2, 3, 4]);
    cluster.assert_nothing_lost(1);
}

#[test]
fn an_empty_disk_is_not_the_fourth_beside_an_old_one() {
    let mut cluster = Cluster::new(5);
    let old = with_a_record_on_three(&mut cluster);
    cluster.cut_power(0);
    cluster.reboot_with(1, old[1].clone());
    cluster.reboot_with(2, Contents::default());
    cluster.heal();
    cluster.run(ms(100));
    // It must remember across a restart that it was empty.
    cluster.reboot(2);
    assert_none_leads(&mut cluster, &[1, 2, 3, 4]);
    cluster.start(0);
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_damaged_disk_is_not_the_fourth_beside_an_old_one() {
    let mut cluster = Cluster::new(5);
    let old = with_a_record_on_three(&mut cluster);
    (0..5).for_each(|machine| cluster.cut_power(machine));
    let segment = cluster.disk(2).names(".segment").pop().unwrap();
    cluster.disk(2).lose(&segment);
    cluster.disk(1).contents = old[1].clone();
    cluster.heal();
    (1..5).for_each(|machine| cluster.start(machine));
    assert_none_leads(&mut cluster, &[1, 2, 3, 4]);
    assert_eq!(cluster.status(2).standing, Standing::Damaged);
    cluster.start(0);
    cluster.assert_nothing_lost(1);
}

#[test]
fn two_old_disks_are_survived_if_the_third_holder_is_a_second_late() {
    let mut cluster = Cluster::new(5);
    let old = with_a_record_on_three(&mut cluster);
    cluster.cut_power(0);
    cluster.heal();
    (1..5).for_each(|machine| cluster.reboot_with(machine, old[machine].clone()));
    cluster.run(ms(1500));
    cluster.start(0);
    cluster.assert_nothing_lost(1);
}

#[test]
fn two_old_disks_give_way_for_as_long_as_the_third_holder_is_up() {
    let mut cluster = Cluster::new(5);
    let old = with_a_record_on_three(&mut cluster);
    cluster.heal();
    cluster.filter(|envelope| envelope.from.seat != 0 || envelope.body.is_none());
    (1..5).for_each(|machine| cluster.reboot_with(machine, old[machine].clone()));
    cluster.reboot(0);
    assert_none_leads(&mut cluster, &[1, 2, 3, 4]);
    cluster.assert_nothing_lost(1);
}

#[test]
fn three_old_disks_do_not_erase_the_copies_that_know_better() {
    let mut cluster = Cluster::new(5);
    let old = with_a_record_on_three(&mut cluster);
    cluster.run(ms(2000));
    (0..5).for_each(|machine| cluster.cut_power(machine));
    cluster.forget_history();
    let kept = cluster.read_disk(0).unwrap();
    cluster.heal();
    (1..5).for_each(|machine| cluster.reboot_with(machine, old[machine].clone()));
    cluster.append("over the lost one");
    (1..5).for_each(|machine| cluster.machines[machine].is_checked = false);
    cluster.forget_history();
    cluster.start(0);
    cluster.until(|cluster| cluster.status(0).problem.is_some_and(|problem| problem.contains("contradicts")));
    cluster.run(ms(1000));
    assert_eq!(cluster.read_disk(0).unwrap(), kept);
}

#[test]
fn a_new_cluster_starts_with_one_of_five_missing() {
    let mut cluster = Cluster::stopped(5, 1);
    (0..3).for_each(|machine| cluster.start(machine));
    assert_none_leads(&mut cluster, &[0, 1, 2]);
    cluster.start(3);
    cluster.append("the first");
    cluster.start(4);
    cluster.assert_nothing_lost(1);
}

#[test]
fn wiped_disks_are_not_taken_for_a_new_cluster() {
    // The last machine has never run, so it is empty too.
    let mut cluster = Cluster::stopped(5, 1);
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.append("the first");
    (0..4).for_each(|machine| cluster.cut_power(machine));
    (2..5).for_each(|machine| cluster.reboot_with(machine, Contents::default()));
    assert_none_leads(&mut cluster, &[2, 3, 4]);
    // Four are empty, but the fifth is up.
    cluster.start(0);
    cluster.reboot_with(1, Contents::default());
    assert_none_leads(&mut cluster, &[0, 1, 2, 3, 4]);
    // An operator's word for the empty ones makes none of them the leader.
    (1..5).for_each(|machine| cluster.voter(machine).vouch_for(LOG).unwrap());
    cluster.assert_nothing_lost(1);
}

#[test]
fn empty_disks_found_nothing_unless_their_hosts_allow_it() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.may_found = false;
    (0..3).for_each(|machine| cluster.start(machine));
    assert_none_leads(&mut cluster, &[0, 1, 2]);
    (0..3).for_each(|machine| cluster.voter(machine).allow_founding());
    cluster.assert_nothing_lost(1);
}

#[test]
fn no_update_log_is_founded_beside_a_control_log() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.logs = vec![tidewater_host::LogName::Control];
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.run(ms(2000));
    assert_ne!(cluster.voter(0).status(cluster.logs[0]).origin, 0);
    cluster.logs.push(LOG);
    (0..3).for_each(|machine| cluster.start(machine));
    assert_none_leads(&mut cluster, &[0, 1, 2]);
}

#[test]
fn an_operator_can_vouch_for_the_disk_that_a_quorum_lacks() {
    let mut cluster = Cluster::new(5);
    cluster.append("before");
    (3..5).for_each(|machine| cluster.cut_power(machine));
    cluster.reboot(2);
    assert!(cluster.try_append("in doubt").is_err());
    cluster.ask(|client| async move { client.vouch(2).await }).unwrap();
    cluster.assert_nothing_lost(1);
    assert!(matches!(cluster.status(2).standing, Standing::Sure { .. }));
}

#[test]
fn a_voter_that_has_been_put_back_with_its_memory_starts_again_in_doubt() {
    let mut cluster = Cluster::new(5);
    let mut from_later = cluster.overhear(0, 2);
    from_later.echo += 1000;
    cluster.split(&[2]);
    cluster.voter(2).groups[LOG].with(|node| node.receive(from_later));
    cluster.run(ms(1000));
    assert_eq!((cluster.status(2).standing, cluster.status(2).problem), (Standing::InDoubt, None));
    cluster.assert_nothing_lost(1);
}

#[test]
fn any_two_bad_disks_are_survived_in_a_power_cut_after_which_all_come_up() {
    for seed in 0..60 {
        let mut cluster = Cluster::stopped(5, seed).started();
        let world = cluster.world.clone();
        let mut order = Vec::from_iter(0..5);
        fastrand::Rng::with_seed(seed).shuffle(&mut order);
        let old = Vec::from_iter((0..5).map(|machine| cluster.copy_disk(machine)));
        // The two that are harmed are among the three that have the last records.
        cluster.split(&order[3..]);
        cluster.fill(1 + world.below(10) as usize);
        (0..5).for_each(|machine| cluster.cut_power(machine));
        for machine in order[..2].iter().copied() {
            cluster.disk(machine).contents =
                if world.below(3) == 0 { Contents::default() } else { old[machine].clone() };
        }
        cluster.heal();
        order.rotate_left(world.below(5) as usize);
        for machine in order {
            cluster.start(machine);
            cluster.run(ms(world.below(1500)));
        }
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn voters_whose_folders_are_all_emptied_under_them_found_no_second_log() {
    let mut cluster = Cluster::new(3);
    cluster.append("before");
    cluster.run(ms(100));
    let disks = Vec::from_iter((0..3).map(|machine| cluster.copy_disk(machine)));
    (0..3).for_each(|machine| cluster.disk(machine).contents = Contents::default());
    // Otherwise the last to notice would fill the first again from its memory.
    cluster.filter(|_| false);
    cluster.run(ms(2000));
    cluster.heal();
    assert_none_leads(&mut cluster, &[0, 1, 2]);
    disks.into_iter().enumerate().for_each(|(machine, contents)| cluster.disk(machine).contents = contents);
    cluster.assert_nothing_lost(1);
}
