//! A writer: sends each batch until it is acknowledged, and misbehaves in every way that the API allows.
//!
//! It retries on another gateway, sends a batch to two at once, numbers its updates out of order and with gaps, repeats
//! other writers' ids from moments or ages ago with the same or another content, and now and then sends a bad row.
//! It closes its gaps before they pass their budget, and then sends an id that it has closed.

use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use tidewater_model::{Batch, Change, Update};

use super::load::BatchScope;
use super::{RecorderState, http};
use crate::history::{Attempt, BatchName, Event};

const BATCH_EVERY: Duration = Duration::from_millis(50);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const BATCH_CHANGES_MAX: usize = 5000;
const REMEMBERED: usize = 4096;
/// Numbers are shuffled within blocks of this many.
const SHUFFLED: u64 = 1024;
const CLOSE_EVERY: u64 = 5000;
/// The writer that counts down from the top. It cannot close its gaps, so it leaves only so many.
const DESCENDING: u16 = 1;
const DESCENDING_GAPS_MAX: u64 = 50_000;

/// Acknowledged updates, for any writer to send again.
#[derive(Default)]
pub struct SentUpdates {
    /// An even sample of the whole run.
    old: Vec<Update>,
    offered: usize,
    latest: Vec<Update>,
}

impl SentUpdates {
    fn remember(&mut self, updates: &[Update], rng: &mut Rng) {
        self.latest = updates.iter().copied().take(100).collect();
        self.offered += 1;
        let sample = updates[rng.usize(..updates.len())];
        match self.old.get_mut(rng.usize(..self.offered)).filter(|_| self.offered > REMEMBERED) {
            Some(place) => *place = sample,
            None if self.offered <= REMEMBERED => self.old.push(sample),
            None => {}
        }
    }

    fn draw(&self, rng: &mut Rng) -> Option<Update> {
        let from = if rng.bool() { &self.old } else { &self.latest };
        rng.choice(from).copied()
    }
}

struct Writer<'a> {
    state: &'a RecorderState,
    rng: Rng,
    gateway: usize,
    numbered: u64,
    numbered_at_close: u64,
}

pub fn write(state: &RecorderState, writer: usize, rng: Rng) {
    let mut this = Writer { state, rng, gateway: writer % state.gateways().len(), numbered: 0, numbered_at_close: 0 };
    let (started, mut made) = (Instant::now(), 0);
    let rate = state.plan().rate as f64 / state.plan().writers as f64;
    for index in (0..).take_while(|_| state.is_writing()) {
        let began = Instant::now();
        let count = ((started.elapsed().as_secs_f64() * rate) as usize - made).min(BATCH_CHANGES_MAX);
        made += count;

        let (name, relay_lock) = (BatchName { writer, index }, state.try_lock_relayed());
        let scope = BatchScope { name, time: state.next_time(writer), has_relay_lock: relay_lock.is_some() };
        let batch = this.compose(scope, count);
        state.record(Event::Sending { name, at: state.now(), batch: batch.clone() });
        let attempts = this.deliver(name, &batch);
        let position = attempts.iter().filter_map(|attempt| attempt.position.as_ref().ok().copied()).min();
        state.record(Event::Sent { name, at: state.now(), attempts });
        drop(relay_lock);

        if let Some(position) = position {
            state.sent_updates().remember(&batch.updates, &mut this.rng);
            state.acknowledged(name, position);
            this.close_gaps(writer as u16);
        }
        thread::sleep(BATCH_EVERY.saturating_sub(began.elapsed()));
    }
}

impl Writer<'_> {
    fn compose(&mut self, scope: BatchScope, count: usize) -> Batch {
        let source = scope.name.writer as u16;
        let mut updates = Vec::new();
        for change in self.state.load().changes(scope, count, &mut self.rng) {
            let gaps = if source == DESCENDING { self.numbered.min(DESCENDING_GAPS_MAX) } else { self.numbered };
            let shuffled = (self.numbered + gaps) ^ 0x2B5;
            self.numbered += 1;
            updates.push(Update {
                source,
                seq: if source == DESCENDING { u64::MAX - shuffled } else { shuffled },
                change,
            });
            if self.rng.u8(..30) == 0 {
                let repeat = if self.rng.u8(..4) == 0 { None } else { self.state.sent_updates().draw(&mut self.rng) };
                let mut repeat = repeat.unwrap_or_else(|| updates[self.rng.usize(..updates.len())]);
                if self.rng.bool() {
                    repeat.change = Change::Flag(self.rng.u64(..));
                }
                updates.push(repeat);
            }
        }
        Batch { sources: self.state.sources().to_vec(), updates, ..Batch::default() }
    }

    /// The history has neither request, so if the closed id were applied, its flag would show as a stray one.
    fn close_gaps(&mut self, source: u16) {
        let (gateway, sources) = (&self.state.gateways()[self.gateway], self.state.sources());
        let below = 2 * self.numbered / SHUFFLED * SHUFFLED;
        let is_due = source != DESCENDING && self.numbered >= self.numbered_at_close + CLOSE_EVERY;
        if is_due && gateway.close(&sources[usize::from(source)], below).is_ok() {
            self.numbered_at_close = self.numbered;
            // The updates have only odd numbers.
            let stray = Update { source, seq: below - 2, change: Change::Flag(u64::MAX - below) };
            gateway
                .write(&http::csv(&Batch { sources: sources.to_vec(), updates: vec![stray], ..Batch::default() }))
                .ok();
        }
    }

    fn deliver(&mut self, name: BatchName, batch: &Batch) -> Vec<Attempt> {
        let state = self.state;
        let (csv, mut attempts) = (http::csv(batch), Vec::new());
        if self.rng.u8(..50) == 0 {
            // If any of this were applied, it would leave a stray flag and use up an id of the real batch.
            let stray = Update { change: Change::Flag(self.rng.u64(..)), ..batch.updates[0] };
            let good = http::csv(&Batch { sources: batch.sources.clone(), updates: vec![stray], ..Batch::default() });
            attempts.push(state.write(self.gateway, &format!("{good}spoiler,0,insert,1,2,0,\n"), true));
        }
        let mut was_full = false;
        loop {
            let (first, second) = (self.gateway, (self.gateway + 1) % state.gateways().len());
            let twice = self.rng.u8(..20) == 0;
            thread::scope(|scope| {
                let twin = twice.then(|| scope.spawn(|| state.write(second, &csv, false)));
                attempts.push(state.write(first, &csv, false));
                attempts.extend(twin.map(|twin| twin.join().expect("sending does not panic")));
            });
            if !was_full && attempts.iter().any(Attempt::found_memory_full) {
                was_full = true;
                state.record(Event::MemoryFull { name });
            }
            let done = attempts.iter().any(|attempt| attempt.position.is_ok());
            if !done || self.rng.u8(..20) == 0 {
                self.gateway = second;
            }
            if done || self.state.is_over() {
                return attempts;
            }
            thread::sleep(RETRY_AFTER);
        }
    }
}
