//! Random histories: writers and readers at work, under partitions, pauses, kills and power cuts, with disks that are
//! slow, failing and full, and one at a time that is old, empty or damaged.
//!
//! `HISTORIES=100000 FIRST_SEED=0 cargo test -p tidewater-quorum --lib many_histories -- --ignored --nocapture` runs more.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_host::{Log, LogError};
use tidewater_model::Position;
use tidewater_model::hash::{mix, mix_all};

use super::cluster::{CLIENTS, Cluster, LOG, MARGIN_BYTES, ms};
use super::disk::Contents;
use crate::Standing;
use crate::rules::elections;

const FAULTY_TIME: Duration = Duration::from_secs(8);
const STEP: Duration = Duration::from_millis(5);

/// What the clients have been told.
#[derive(Default)]
struct Ledger {
    is_over: bool,
    acknowledged: BTreeMap<Position, Bytes>,
    read: BTreeMap<Position, Bytes>,
    trimmed_before: Position,
}

impl Ledger {
    fn allow_trim(&mut self, before: Position) {
        self.trimmed_before = self.trimmed_before.max(before);
    }

    /// No later answer may lie before this.
    fn floor(&self) -> Position {
        *self.acknowledged.keys().last().max(self.read.keys().last()).unwrap_or(&0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub acknowledged: u64,
    pub terms: u64,
    pub bad_disks: u64,
    /// The histories in which no disk had the anchor for a while.
    pub halts: u64,
    pub longest_recovery: Duration,
    pub digest: u64,
}

struct History {
    cluster: Cluster,
    ledger: Arc<Mutex<Ledger>>,
    /// When each machine that is down starts again.
    starts_at: BTreeMap<usize, Duration>,
    /// Earlier states of each seat's disk.
    backups: Vec<Vec<Contents>>,
    /// The seat whose disk has been harmed, and has not recovered.
    bad_seat: Option<usize>,
    /// The machine that has each seat, and a second one that claims the bad seat.
    holders: Vec<usize>,
    rival: Option<usize>,
    tally: Tally,
}

impl History {
    fn run(seats: usize, seed: u64) -> Tally {
        let mut history = Self {
            cluster: Cluster::stopped(seats, mix(seed)),
            ledger: Arc::default(),
            starts_at: (0..seats).map(|machine| (machine, Duration::ZERO)).collect(),
            backups: vec![Vec::new(); seats],
            bad_seat: None,
            holders: (0..seats).collect(),
            rival: None,
            tally: Tally::default(),
        };
        (0..2).for_each(|writer| history.start_writer(writer));
        history.start_reader();
        history.suffer();
        history.recover();
        history.judge()
    }

    fn below(&self, limit: usize) -> usize {
        self.cluster.world.below(limit as u64) as usize
    }

    fn start_writer(&self, writer: u64) {
        let (client, world, ledger) = (self.cluster.new_client(LOG), self.cluster.world.clone(), self.ledger.clone());
        let pause_ms = 10 + world.below(200);
        drop(self.cluster.spawn(async move {
            for number in 0.. {
                world.sleep(ms(world.below(pause_ms))).await;
                let floor = ledger.lock().floor();
                let is_over = ledger.lock().is_over;
                match world.below(20) {
                    _ if is_over => return,
                    0 => {
                        let before = floor.saturating_sub(world.below(40));
                        ledger.lock().allow_trim(before);
                        _ = client.trim_before(before).await;
                    }
                    1..4 => {
                        assert!(client.proven_end(Bytes::new()).await.unwrap_or(floor) >= floor, "the end went back")
                    }
                    kind => {
                        let payload = Bytes::from(format!("{writer}:{number:0width$}", width = 8 * kind as usize));
                        match client.append(payload.clone()).await {
                            Ok(position) => {
                                let is_new = ledger.lock().acknowledged.insert(position, payload).is_none();
                                assert!(is_new && position > floor, "position {position} was given out again");
                            }
                            Err(error) => assert!(matches!(error, LogError::Unavailable(_)), "{error}"),
                        }
                    }
                }
            }
        }));
    }

    fn start_reader(&self) {
        let (client, ledger) = (self.cluster.new_client(LOG), self.ledger.clone());
        drop(self.cluster.spawn(async move {
            let mut reader = client.read_after(0);
            loop {
                match reader.next().await {
                    Ok(entry) => drop(ledger.lock().read.insert(entry.position, entry.payload)),
                    Err(LogError::Trimmed(position)) => {
                        let before = ledger.lock().trimmed_before;
                        assert!(position < before, "position {position} was trimmed unasked");
                        reader = client.read_after(before - 1);
                    }
                    Err(error) => panic!("{error}"),
                }
            }
        }));
    }

    fn suffer(&mut self) {
        let steps_per_fault = 10 + self.below(100);
        self.cluster.world.links.lock().loss_percent = 3 * self.below(3) as u64;
        self.cluster.world.links.lock().straggle_percent = 3 * self.below(3) as u64;
        let mut last_term = 0;
        while self.cluster.world.now() < FAULTY_TIME {
            self.start_due(self.cluster.world.now());
            self.cluster.run(STEP);
            // The moments after an election are the most delicate.
            let leading =
                |machine: &usize| self.cluster.voter(*machine).groups[LOG].with(|node| node.term_led()).flatten();
            let leader = self
                .holders
                .iter()
                .filter(|it| self.cluster.machines[**it].running.is_some())
                .filter_map(|it| Some((leading(it)?, *it)))
                .max();
            let is_fresh = leader.is_some_and(|(term, _)| std::mem::replace(&mut last_term, term) < term);
            if self.below(if is_fresh { 3 } else { steps_per_fault }) == 0 {
                let leader = leader
                    .filter(|_| is_fresh || self.below(3) == 0)
                    .map(|(_, it)| self.cluster.machines[it].config.seat);
                self.strike(leader.unwrap_or(self.below(self.cluster.seats)));
            }
        }
        self.tally.terms = elections(last_term);
    }

    fn start_due(&mut self, now: Duration) {
        let due = Vec::from_iter(self.starts_at.extract_if(.., |_, at| *at <= now));
        due.into_iter().for_each(|(machine, _)| self.cluster.start(machine));
    }

    fn stop(&mut self, machine: usize, cuts_power: bool) {
        if cuts_power {
            self.cluster.cut_power(machine)
        } else {
            self.cluster.kill(machine)
        }
        let pause = if self.below(2) == 0 { 0 } else { self.below(800) };
        self.starts_at.insert(machine, self.cluster.world.now() + ms(pause as u64));
    }

    fn strike(&mut self, seat: usize) {
        let (machine, count) = (self.holders[seat], self.cluster.machines.len());
        let backup = self.cluster.copy_disk(machine);
        self.backups[seat].push(backup);
        match self.below(32) {
            0..4 => self.cluster.split(&Vec::from_iter((0..count).chain([CLIENTS]).filter(|_| self.below(2) == 0))),
            4 => {
                let cuts = (0..count).map(|_| (self.below(count), self.below(count))).collect();
                self.cluster.world.links.lock().cuts = cuts;
            }
            5..12 => self.cluster.split(&[]),
            12..14 => self.cluster.pause(machine, ms(self.below(800) as u64)),
            14 => self.cluster.disk(machine).sync_time = ms(if self.below(2) == 0 { 150 } else { 2 }),
            15 => self.cluster.disk(machine).failing_syncs = 1,
            16 => {
                let free = if self.below(2) == 0 { 1 << 40 } else { (MARGIN_BYTES - 1) >> self.below(18) };
                self.cluster.disk(machine).leave_free(free);
            }
            17 => self.holders.clone().into_iter().for_each(|machine| self.stop(machine, true)),
            18..20 => self.stop(machine, false),
            20..22 => self.stop(machine, true),
            _ if self.rival.is_some() => {
                if self.below(4) == 0 {
                    self.end_rivalry();
                }
            }
            _ => {
                self.bad_seat = self.bad_seat.filter(|seat| !self.has_recovered(*seat));
                self.harm_disk(self.bad_seat.unwrap_or(seat));
            }
        }
    }

    fn has_recovered(&self, seat: usize) -> bool {
        let machine = self.holders[seat];
        let Some(status) = self.cluster.machines[machine].running.as_ref().map(|(_, voter)| voter.status(LOG)) else {
            return false;
        };
        let mut markers = self.cluster.committed.values().rev().filter_map(|frame| frame.as_marker());
        let last_marker = markers.find(|(of, _)| *of == seat).map(|(_, marker)| Standing::Sure { marker: marker.at });
        Some(status.standing) == last_marker && !self.cluster.is_harmed(machine)
    }

    fn harm_disk(&mut self, seat: usize) {
        (self.bad_seat, self.tally.bad_disks) = (Some(seat), self.tally.bad_disks + 1);
        let (machine, backups) = (self.holders[seat], &self.backups[seat]);
        let old = backups.iter().rev().nth(self.below(4)).cloned().unwrap_or_default();
        let names = self.cluster.disk(machine).names("");
        let name = names.iter().rev().nth(self.below(2) * self.below(names.len().max(1))).cloned();
        let kind = self.below(8);
        if kind == 0 {
            let rival = self.cluster.add_machine(seat);
            // A client knows where the first holders are, and cannot follow if all have moved while it was cut off.
            if self.below(2) == 0 || seat < 2 {
                self.cluster.machines[rival].config.seats = self.cluster.machines[machine].config.seats.clone();
            }
            self.cluster.disk(rival).contents = if self.below(2) == 0 { old } else { Contents::default() };
            self.stop(rival, true);
            self.rival = Some(rival);
            return;
        }
        self.stop(machine, self.below(2) == 0);
        let name = name.filter(|name| self.cluster.disk(machine).bytes_of(name).is_some());
        let (offset, mut disk) = (self.below(2000), self.cluster.disk(machine));
        match (kind, name) {
            (1, _) => disk.contents = Contents::default(),
            (2, Some(name)) => disk.lose(&name),
            (3, Some(name)) => disk.flip(&name, offset),
            _ => disk.contents = old,
        }
    }

    /// Switches off one of the two machines that claim a seat.
    fn end_rivalry(&mut self) {
        let (Some(mut loser), Some(seat)) = (self.rival.take(), self.bad_seat) else { return };
        if self.below(2) == 0 {
            std::mem::swap(&mut loser, &mut self.holders[seat]);
        }
        self.cluster.kill(loser);
        self.starts_at.remove(&loser);
        let Some((process, _)) = &self.cluster.machines[self.holders[seat]].running else { return };
        let address = self.cluster.machines[self.holders[seat]].config.seats[seat].clone();
        self.cluster.world.links.lock().routes.insert(address, process.clone());
    }

    fn recover(&mut self) {
        self.end_rivalry();
        self.start_due(Duration::MAX);
        self.cluster.heal();
        for machine in &self.holders {
            let mut disk = self.cluster.disk(*machine);
            (disk.capacity, disk.sync_time, disk.failing_syncs) = (1 << 40, ms(2), 0);
        }
        let (ledger, floor) = (self.ledger.clone(), self.ledger.lock().floor());
        self.tally.longest_recovery = self.cluster.until(|_| ledger.lock().floor() > floor + 1);
        ledger.lock().is_over = true;
    }

    fn judge(mut self) -> Tally {
        self.cluster.settle();
        let mut problems = self.holders.clone();
        self.cluster.until(|cluster| {
            problems.retain(|machine| cluster.status(*machine).problem.is_some());
            problems.is_empty()
        });
        let (ledger, last) = (self.ledger.clone(), self.cluster.append("after the faults"));
        self.cluster.until(|_| ledger.lock().read.contains_key(&last));
        let first = ledger.lock().trimmed_before.max(1);
        let kept = self.cluster.read(&self.cluster.new_client(LOG), first - 1, last).unwrap();
        self.cluster.assert_nothing_lost(first);

        let ledger = ledger.lock();
        let committed = self.cluster.committed.values().map(|frame| frame.to_record());
        let mut all = BTreeMap::new();
        let told = [&ledger.acknowledged, &ledger.read, &kept].into_iter().flatten().map(|(at, it)| (*at, it.clone()));
        for (position, payload) in committed.map(|it| (it.position, it.payload)).chain(told) {
            assert_eq!(*all.entry(position).or_insert(payload.clone()), payload, "position {position} has changed");
        }
        let records = Vec::from_iter(all.values().filter(|payload| !payload.is_empty()));
        assert_eq!(BTreeSet::from_iter(&records).len(), records.len(), "a record is in the log twice");
        let digest = mix_all(all.keys().copied().chain([self.cluster.world.now().as_micros() as u64]));
        Tally { acknowledged: ledger.acknowledged.len() as u64, digest, ..self.tally }
    }
}

/// Three of four histories have five seats.
fn seats_for(seed: u64) -> usize {
    if seed % 4 == 3 { 3 } else { 5 }
}

pub fn campaign(run: fn(usize, u64) -> Tally, seeds: Range<u64>, threads: usize) {
    let (next, total, failed) = (AtomicU64::new(seeds.start), Mutex::new(Tally::default()), Mutex::new(Vec::new()));
    let work = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|it| seeds.contains(it))
        {
            let Ok(tally) = catch_unwind(|| run(seats_for(seed), seed)) else {
                println!("seed {seed} failed");
                failed.lock().push(seed);
                continue;
            };
            let mut total = total.lock();
            total.acknowledged += tally.acknowledged;
            total.terms += tally.terms;
            total.bad_disks += tally.bad_disks;
            total.halts += tally.halts;
            total.longest_recovery = total.longest_recovery.max(tally.longest_recovery);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let (total, failed) = (total.into_inner(), failed.into_inner());
    println!("seeds {seeds:?}: {total:?}");
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
    assert!(total.acknowledged > 0 && total.bad_disks > 0);
}

#[test]
fn histories_with_one_bad_disk_lose_nothing_and_make_progress() {
    campaign(History::run, 0..200, 1);
}

#[test]
fn a_seed_replays_exactly() {
    (0..4).for_each(|seed| assert_eq!(History::run(seats_for(seed), seed), History::run(seats_for(seed), seed)));
}

#[test]
#[ignore = "takes as long as it is told to"]
fn many_histories() {
    long_campaign(History::run);
}

pub fn long_campaign(run: fn(usize, u64) -> Tally) {
    let number = |name: &str, default: u64| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("FIRST_SEED", 0);
    campaign(run, first..first + number("HISTORIES", 10_000), std::thread::available_parallelism().unwrap().get());
}
