//! Most disks go back together. The log then keeps the anchored record or halts, and its two histories never mix.
//!
//! `HISTORIES=100000 cargo test -p tidewater-quorum --lib many_histories_that_go_back -- --ignored --nocapture` runs more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_host::Log;
use tidewater_model::hash::mix;

use super::cluster::{Cluster, LOG, ms};
use super::disk::Contents;
use super::histories::{Tally, campaign, long_campaign};
use crate::frame::Frame;
use crate::rules::{Point, elections, majority};
use crate::{Anchoring, Standing};

impl Cluster {
    fn anchored(seats: usize, seed: u64) -> Self {
        let mut cluster = Self::stopped(seats, seed);
        cluster.machines.iter_mut().for_each(|machine| machine.config.is_anchored = true);
        cluster.started()
    }

    fn copy_disks(&self) -> Vec<Contents> {
        (0..self.seats).map(|machine| self.copy_disk(machine)).collect()
    }

    fn has(&self, machine: usize, at: Point) -> bool {
        let has = |node: &mut crate::node::Node| node.store().holds(at) || at.index < node.store().summary().base.index;
        self.machines[machine].running.is_some() && self.voter(machine).groups[LOG].with(has) == Some(true)
    }

    /// Tells the store of the last committed entry, if most voters are sure to have it.
    fn store_anchor(&self) {
        let Some(leader) = self.leader() else { return };
        let at = self.voter(leader).groups[LOG].with(|node| node.store().point_at(node.committed())).flatten().unwrap();
        let is_holder = |machine: &usize| {
            let status = self.has(*machine, at).then(|| self.status(*machine));
            status.is_some_and(|it| matches!(it.standing, Standing::Sure { .. }) && it.committed >= at.index)
        };
        let mut anchor = self.anchor.lock();
        if (0..self.seats).filter(is_holder).count() >= majority(self.seats) && at.index > anchor.at.index {
            anchor.at = at;
            anchor.terms = self.voter(leader).groups[LOG].with(|node| node.store().summary().terms.clone()).unwrap();
        }
    }

    fn append_and_anchor(&mut self) {
        self.fill(3);
        self.settle();
        self.store_anchor();
    }

    fn cut_all_power(&mut self) {
        (0..self.seats).for_each(|machine| self.cut_power(machine));
    }

    /// From here on there may be two histories.
    fn allow_two_histories(&mut self) {
        self.forget_history();
        self.machines.iter_mut().for_each(|machine| machine.is_checked = false);
    }

    fn await_problem(&mut self, machine: usize, words: &str) {
        self.until(|cluster| cluster.status(machine).problem.is_some_and(|problem| problem.contains(words)));
    }
}

/// Has the voters that run elect another leader.
fn restart_leader(cluster: &mut Cluster) {
    cluster.start(cluster.leader().unwrap());
    cluster.until(|cluster| cluster.leader().is_some());
}

#[test]
fn a_late_voter_never_splices_its_records_onto_those_of_old_disks() {
    (0..8).for_each(late_voter);
}

fn late_voter(seed: u64) {
    let mut cluster = Cluster::stopped(5, seed).started();
    cluster.cut_all_power();
    let old = cluster.copy_disks();
    cluster = cluster.started();
    cluster.append("lost");
    cluster.run(ms(1500));
    cluster.cut_all_power();

    // With some seeds they hold just as many elections as the lost history has had.
    cluster.allow_two_histories();
    (0..4).for_each(|machine| cluster.reboot_with(machine, old[machine].clone()));
    cluster.settle();
    cluster.fill(10);
    cluster.start(4);
    cluster.run(ms(3000));
    assert!(!cluster.status(4).standing.is_sure());
    let records = cluster.read_disk(4).unwrap().into_values().filter(|payload| !payload.is_empty());
    assert_eq!(Vec::from_iter(records), ["lost"]);
}

#[test]
fn old_disks_elect_nobody_and_one_newer_disk_mends_them_all() {
    for seats in [3, 5] {
        let mut cluster = Cluster::anchored(seats, 1);
        let old = cluster.copy_disks();
        cluster.append_and_anchor();
        cluster.cut_all_power();
        let newer = cluster.copy_disk(1);
        (0..seats).for_each(|machine| cluster.reboot_with(machine, old[machine].clone()));
        assert!(cluster.try_append("over the lost ones").is_err());
        (0..seats).for_each(|machine| cluster.await_problem(machine, "rolled back"));
        cluster.reboot_with(1, newer);
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn a_voter_that_was_left_behind_does_not_speak_for_the_anchor_that_it_saw_long_ago() {
    let mut cluster = Cluster::anchored(5, 1);
    let old = cluster.copy_disks();
    cluster.split(&[0]);
    cluster.pause(0, ms(3000));
    cluster.fill(3);
    cluster.run(ms(100));
    cluster.store_anchor();
    let newer = cluster.copy_disk(1);
    (1..5).for_each(|machine| cluster.reboot_with(machine, old[machine].clone()));
    cluster.heal();
    cluster.run(ms(3000));
    assert!(cluster.try_append("over the lost ones").is_err());
    cluster.reboot_with(1, newer);
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_voter_whose_log_has_outrun_its_hosts_look_goes_by_its_peers() {
    let mut cluster = Cluster::anchored(3, 1);
    cluster.append_and_anchor();
    cluster.start(1);
    cluster.until(|cluster| !cluster.status(1).peers.is_empty());
    assert_eq!(cluster.status(1).anchoring, crate::Anchoring::Unknown);
    cluster.voter(1).note_anchoring(LOG, Point::default(), crate::Anchoring::Lacks { position: 1_000 });
    assert_eq!(cluster.status(1).anchoring, crate::Anchoring::Unanswered);
}

#[test]
fn newer_disks_are_put_back_one_at_a_time_beside_old_ones_that_an_operator_has_started() {
    let mut cluster = Cluster::anchored(5, 1);
    let old = cluster.copy_disks();
    // No disk knows yet that the anchored record is committed, so Raft would overwrite it.
    cluster.append_and_anchor();
    cluster.cut_all_power();
    let (newer, anchor) = (cluster.copy_disks(), cluster.anchor.lock().at);
    cluster.allow_two_histories();
    (0..5).for_each(|machine| cluster.reboot_with(machine, old[machine].clone()));
    cluster.run(ms(100));
    (0..5).for_each(|machine| cluster.voter(machine).vouch_for(LOG).unwrap());
    cluster.settle();
    restart_leader(&mut cluster);

    for (machine, contents) in newer.into_iter().enumerate().skip(1) {
        cluster.reboot_with(machine, contents);
        cluster.run(ms(3000));
        assert!((1..=machine).all(|newer| cluster.has(newer, anchor)));
    }
    cluster.until(|cluster| cluster.leader().is_some_and(|leader| leader != 0));
    cluster.append("after the anchor");
}

#[test]
fn blank_disks_that_are_vouched_for_wait_for_every_seat() {
    let mut cluster = Cluster::new(5);
    cluster.cut_power(3);
    cluster.append("which the store has not heard of");
    cluster.settle();
    cluster.cut_all_power();
    (0..3).for_each(|machine| cluster.disk(machine).contents = Contents::default());
    cluster.may_found = false;
    for machine in 0..5 {
        cluster.start(machine);
        cluster.run(ms(100));
        cluster.voter(machine).vouch_for(LOG).unwrap();
        cluster.run(ms(5000));
    }
    cluster.assert_nothing_lost(1);
}

#[test]
fn machines_restart_in_turn_while_the_store_is_out() {
    let mut cluster = Cluster::anchored(5, 1);
    cluster.append_and_anchor();
    cluster.anchor.lock().is_store_out = true;
    cluster.cut_power(4);
    for machine in (0..4).chain(0..4) {
        cluster.reboot(machine);
        cluster.settle();
        cluster.until(|cluster| matches!(cluster.status(machine).anchoring, Anchoring::Holds(_)));
        cluster.append("between two restarts");
    }
    cluster.assert_nothing_lost(1);
}

#[test]
fn a_newer_disk_trims_nothing_of_a_cold_copy_and_is_told_apart_though_it_has_trimmed_the_fork() {
    let mut cluster = Cluster::new(5);
    cluster.fill(10);
    cluster.cut_all_power();
    let cold = cluster.copy_disks();
    cluster = cluster.started();
    let last = cluster.fill(60);
    cluster.trim(last);
    cluster.run(ms(1500));
    cluster.cut_all_power();

    cluster.allow_two_histories();
    (0..4).for_each(|machine| cluster.reboot_with(machine, cold[machine].clone()));
    cluster.settle();
    (0..2).for_each(|_| restart_leader(&mut cluster));
    cluster.start(4);
    cluster.run(ms(1000));
    cluster.fill(10);
    assert!((0..4).all(|machine| cluster.status(machine).first == 1));
    cluster.await_problem(4, "contradicts");
}

/// Some disks go back amid other faults, while the other machines run on, pause, restart or come late.
struct History {
    cluster: Cluster,
    /// Earlier states of each disk.
    backups: Vec<Vec<Contents>>,
    starts_at: BTreeMap<usize, Duration>,
    /// Every entry that any voter has had.
    entries: BTreeMap<Point, Frame>,
    checked: Vec<Point>,
    /// Where leaders have been seen to commit.
    commits: BTreeSet<Point>,
    tally: Tally,
}

impl History {
    fn run(seats: usize, seed: u64) -> Tally {
        let cluster = Cluster::anchored(seats, mix(seed));
        let backups = cluster.copy_disks().into_iter().map(|contents| vec![contents]).collect();
        let (starts_at, entries, commits, tally) = Default::default();
        let mut history =
            Self { cluster, backups, starts_at, entries, commits, checked: vec![Point::default(); seats], tally };
        history.start_writer();
        history.suffer(1000 + history.below(3000));
        let newer = history.go_back();
        history.suffer(history.below(6000));
        history.recover(newer);
        history.tally
    }

    fn below(&self, limit: usize) -> usize {
        self.cluster.world.below(limit as u64) as usize
    }

    fn start_writer(&self) {
        let (client, world) = (self.cluster.new_client(LOG), self.cluster.world.clone());
        drop(self.cluster.spawn(async move {
            for number in 0.. {
                world.sleep(ms(world.below(150))).await;
                _ = client.append(format!("{number:060}").into()).await;
            }
        }));
    }

    fn suffer(&mut self, for_ms: usize) {
        let steps_per_fault = 20 + self.below(100);
        for _ in 0..for_ms / 5 {
            self.step();
            if self.below(100) == 0 {
                self.cluster.store_anchor();
            }
            if self.below(steps_per_fault) == 0 {
                self.strike(
                    self.cluster.leader().filter(|_| self.below(2) == 0).unwrap_or(self.below(self.cluster.seats)),
                );
            }
        }
    }

    fn step(&mut self) {
        let now = self.cluster.world.now();
        let due = Vec::from_iter(self.starts_at.extract_if(.., |_, at| *at <= now));
        due.into_iter().for_each(|(machine, _)| self.cluster.start(machine));
        self.cluster.run(ms(5));
        self.check();
    }

    fn strike(&mut self, machine: usize) {
        for (machine, contents) in self.cluster.copy_disks().into_iter().enumerate() {
            self.backups[machine].push(contents);
        }
        match self.below(8) {
            0 => self.cluster.split(&Vec::from_iter((0..self.cluster.seats).filter(|_| self.below(2) == 0))),
            1..4 => self.cluster.heal(),
            4 => self.cluster.pause(machine, ms(self.below(2000) as u64)),
            5..7 => self.stop(machine, false, 500),
            _ => self.stop(machine, true, 500),
        }
    }

    fn stop(&mut self, machine: usize, cuts_power: bool, pause_ms_max: usize) {
        if cuts_power {
            self.cluster.cut_power(machine);
        } else {
            self.cluster.kill(machine);
        }
        self.starts_at.insert(machine, self.cluster.world.now() + ms(self.below(pause_ms_max) as u64));
    }

    /// Returns the disks that have been taken out.
    fn go_back(&mut self) -> Vec<(usize, Contents)> {
        let (seats, moment, mut newer) = (self.cluster.seats, self.below(self.backups[0].len()), Vec::new());
        let (count, first, is_one_moment) = (1 + self.below(seats + 1), self.below(seats), self.below(2) == 0);
        for (turn, machine) in (0..seats).map(|turn| (turn, (first + turn) % seats)) {
            if turn < count {
                self.stop(machine, true, 1000);
                let old = self.backups[machine][if is_one_moment { moment } else { self.below(moment + 1) }].clone();
                newer.push((machine, std::mem::replace(&mut self.cluster.disk(machine).contents, old)));
                self.cluster.cut_power(machine);
            } else if self.below(3) > 0 {
                self.stop(machine, self.below(2) == 0, 6000);
            }
        }
        self.tally.bad_disks = newer.len() as u64;
        self.cluster.allow_two_histories();
        newer
    }

    /// No voter commits without the anchor, and no two entries have the same term and position.
    fn check(&mut self) {
        let anchor = self.cluster.anchor.lock().clone();
        for machine in self.cluster.running() {
            self.cluster.voter(machine).groups[LOG].with(|node| {
                let (store, checked) = (node.store(), &mut self.checked[machine]);
                let after = if store.holds(*checked) { checked.index } else { store.summary().settled };
                for frame in store.frames(after + 1, store.last(), u64::MAX) {
                    assert_eq!(*self.entries.entry(frame.at()).or_insert(frame.clone()), frame, "a term is used twice");
                }
                *checked = store.end();
                // A deposed leader may yet count late answers, and so commit what its successor has taken over.
                let committed = store.point_at(node.committed()).unwrap();
                if node.term_led() == Some(committed.term) && self.commits.insert(committed) {
                    let is_sound = store.holds(anchor.at) || anchor.follows(committed);
                    assert!(is_sound, "{committed:?} is committed without {:?}", anchor.at);
                }
            });
        }
    }

    /// The log must go on, as soon as any one disk has the anchor. Only a voter that has kept later records stays out.
    fn recover(&mut self, mut newer: Vec<(usize, Contents)>) {
        self.cluster.heal();
        self.starts_at.values_mut().for_each(|at| *at = Duration::ZERO);
        (0..500).for_each(|_| self.step());
        let anchor = self.cluster.anchor.lock().at;
        while !(0..self.cluster.seats).any(|machine| self.cluster.has(machine, anchor)) {
            self.tally.halts = 1;
            (0..self.cluster.seats).for_each(|machine| assert!(self.cluster.status(machine).committed < anchor.index));
            let (machine, contents) = newer.swap_remove(self.below(newer.len()));
            self.cluster.reboot_with(machine, contents);
            (0..100 + self.below(500)).for_each(|_| self.step());
        }
        let is_apart =
            |cluster: &Cluster, machine| cluster.status(machine).problem.is_some_and(|it| it.contains("contradicts"));
        let end = (0..self.cluster.seats).map(|machine| self.cluster.status(machine).committed).max().unwrap();
        self.tally.longest_recovery = self.cluster.until(|cluster| {
            let has_gone_on = cluster.leader().is_some_and(|leader| cluster.status(leader).committed > end);
            has_gone_on || (0..cluster.seats).filter(|machine| is_apart(cluster, *machine)).count() > 1
        });
        self.check();
        let holders = (0..self.cluster.seats).filter(|machine| self.cluster.has(*machine, anchor));
        assert!(holders.count() >= majority(self.cluster.seats), "the anchored record is lost");
        self.tally.acknowledged = anchor.index;
        self.tally.terms = self.entries.keys().last().map_or(0, |at| elections(at.term));
    }
}

#[test]
fn histories_in_which_any_disks_go_back_keep_the_anchor_or_halt() {
    campaign(History::run, 0..200, 1);
}

#[test]
#[ignore = "takes as long as it is told to"]
fn many_histories_that_go_back() {
    long_campaign(History::run);
}
