//! From the log to the workers: waiting for something to do, and sending it out in waves of bounded size.

use std::time::Duration;

use futures::FutureExt;
use tidewater_model::{Change, Position, Record, Update};

use super::full_run::{FullRun, is_large_backlog};
use super::intake::Logged;
use super::{IDLE_TICK, Leader, Wave};
use crate::epoch::Homes;
use crate::error::EpochError;
use crate::peers::{Channel, Outbox, SendBuffers};
use crate::tasks::race;

/// A log's end may briefly seem to go back.
/// One that stays short for this many checks, a second apart, has lost records.
const SHORT_LOG_CHECKS_MAX: usize = 30;

/// Where a superstep's next wave is to come from.
pub(super) enum NextWave {
    /// It is the first, and waits for something to do.
    Idle,
    /// From the backlog.
    Applying,
    /// From whatever has been logged by this time.
    Gathering(Duration),
}

impl Leader {
    /// The next wave, and its updates addressed to the homes of their callees. A superstep's first wave waits until
    /// there is something to do.
    pub(crate) async fn next_wave(&mut self) -> Result<Outbox, EpochError> {
        let outcome = self.make_wave().await;
        // A leader that was deposed long ago may find the log trimmed past it, which is no cause for alarm.
        if outcome.as_ref().is_err_and(EpochError::is_fatal) && self.control.has_epoch_after(self.epoch.number).await? {
            return Err(EpochError::Superseded);
        }
        outcome
    }

    async fn make_wave(&mut self) -> Result<Outbox, EpochError> {
        let began = self.host.runtime.now();
        match std::mem::replace(&mut self.next_wave, NextWave::Applying) {
            NextWave::Idle => {
                self.await_work().await?;
                self.take_helping();
                self.pin_requests = self.pin_queue.take();
                self.full_run = self.should_run_in_full().then(|| FullRun::new(self.edges, self.host.runtime.now()));
            }
            NextWave::Gathering(until) => {
                let more = self.host.runtime.within(until.saturating_sub(began), self.intake.wait(Position::MAX));
                // A failure is left for the next superstep, so that this one shows what came before it.
                if let Some(Err(_)) = more.await {
                    self.host.runtime.sleep(until.saturating_sub(self.host.runtime.now())).await;
                }
                self.take_helping();
            }
            NextWave::Applying => {}
        }
        self.waited += self.host.runtime.now() - began;

        let mut updates = SendBuffers::default();
        self.pin_queue.withdraw_sources();
        let mut wave = self.sequence(&mut updates)?;
        self.pin_queue.show_sources(self.sequencer.position, &self.sequencer.sources);
        if self.backlog.is_empty() && self.sequencer.position < self.declared.cutoff {
            self.await_declared_records().await?;
        } else if self.backlog.is_empty() {
            let now = self.host.runtime.now();
            match self
                .full_run
                .as_mut()
                .and_then(|full_run| full_run.ask_for_more(self.helping_updates, &self.epoch, now))
            {
                Some(until) => self.next_wave = NextWave::Gathering(until),
                None => wave.plan = Some(self.declare()),
            }
        }
        let mut outbox = Outbox::of(Channel::Updates, updates);
        outbox.broadcast(Channel::Plan, &wave);
        Ok(outbox)
    }

    async fn await_work(&mut self) -> Result<(), EpochError> {
        let Some(is_memory_full) = self.previous.as_ref().map(|summary| summary.is_memory_full) else {
            return self.await_declared_records().await;
        };
        self.intake.check()?;
        while !self.pacing.wants_superstep(self.migration_cap(), self.host.runtime.now()) {
            let news = race(self.intake.wait(Position::MAX), self.pin_queue.wait().map(Ok));
            if let Some(outcome) = self.host.runtime.within(IDLE_TICK, news).await {
                return outcome;
            }
            let is_cut_due = self.planner.is_due(self.sequencer.position, self.host.runtime.now());
            if is_cut_due || self.planner.is_waiting() || self.pacing.is_waiting() || is_memory_full {
                break;
            }
        }
        Ok(())
    }

    /// Waits for more of the records that an earlier epoch declared, and tells a slow log from one that has lost them.
    async fn await_declared_records(&mut self) -> Result<(), EpochError> {
        let (cutoff, mut short_checks) = (self.declared.cutoff, 0);
        loop {
            if let Some(outcome) = self.host.runtime.within(Duration::from_secs(1), self.intake.wait(cutoff)).await {
                self.take_helping();
                return outcome;
            }
            short_checks =
                if self.host.updates.end().await.is_ok_and(|end| end < cutoff) { short_checks + 1 } else { 0 };
            if short_checks > SHORT_LOG_CHECKS_MAX {
                return Err(EpochError::LogChanged(format!("it ends before position {cutoff}, which has been served")));
            }
        }
    }

    /// Adds all that has been read of the log to the backlog.
    fn take_helping(&mut self) {
        self.intake.take(&mut self.backlog);
        self.helping_updates = self.backlog.iter().map(|logged| logged.record.updates()).sum();
    }

    fn should_run_in_full(&self) -> bool {
        let is_asked_for = self.pin_requests.iter().any(|request| request.is_full_run);
        self.previous.is_none() || is_asked_for || is_large_backlog(self.helping_updates, self.edges, &self.epoch)
    }

    /// Takes one wave from the backlog: a run of batches, and then up to one bulk chunk for each worker. Batches are
    /// applied before chunks, so only one that touches no edge may follow a chunk.
    fn sequence(&mut self, updates: &mut SendBuffers) -> Result<Wave, EpochError> {
        let homes = self.epoch.homes();
        let (mut chunks, time_before) = (Vec::new(), self.sequencer.stream_time());
        let is_flag = |update: &Update| matches!(update.change, Change::Flag(_) | Change::Unflag(_));
        let fits = |logged: &Logged, chunks: usize| match &logged.record {
            Record::Bulk(_) => chunks < homes.count(),
            Record::Batch(batch) => chunks == 0 || batch.updates.iter().all(is_flag),
            Record::Advance(_) | Record::Source(_) | Record::Omitted(_) => true,
        };
        while let Some(logged) = self.backlog.pop_front_if(|logged| fits(logged, chunks.len())) {
            self.sequencer.reach(logged.position, logged.checksum);
            if logged.position == self.declared.cutoff && self.sequencer.log_checksum != self.declared.log_checksum {
                return Err(EpochError::LogChanged(format!("the records up to position {} differ", logged.position)));
            }
            self.full_run.iter_mut().for_each(|full_run| full_run.note_updates(logged.record.updates()));
            match logged.record {
                Record::Batch(batch) => {
                    self.sequencer.admit_batch(&batch, |update| address(update, updates, homes));
                }
                Record::Bulk(chunk) => {
                    self.full_run
                        .iter_mut()
                        .for_each(|full_run| full_run.note_import(chunk.rows, self.host.runtime.now()));
                    chunks.extend(self.sequencer.admit_chunk(chunk));
                }
                Record::Source(change) => self.sequencer.change_source(change),
                Record::Advance(time) => self.sequencer.advance(time),
                Record::Omitted(_) => {}
            }
        }
        let times = time_before..self.sequencer.stream_time();
        Ok(Wave { is_full_run: self.full_run.is_some(), chunks, times, plan: None })
    }
}

/// Starts an update on its way to its owners, by way of the home of its callee.
pub(crate) fn address(update: Change, updates: &mut SendBuffers, homes: Homes) {
    updates.write(homes.of(update.ends().1), &update);
}
