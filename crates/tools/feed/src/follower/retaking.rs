//! A follower's part in [taking what an earlier condition left out](crate::retake).

use tidewater_model::SourceChange;

use super::{Follower, Partitions, progress_of};
use crate::Error;
use crate::dead_letters::DeadLetters;
use crate::inserts::Outcome;
use crate::progress::Progress;
use crate::retake::{Retaken, Retaker, condition_of, other_rows};
use crate::stretches::{Register, Segment, Stretches};

/// The partition and the offsets that are to be read again next.
pub(super) fn next_segment(partitions: &Partitions) -> Option<(i32, Segment)> {
    partitions.iter().find_map(|(&partition, it)| Some((partition, it.stretches.as_ref()?.next_segment()?)))
}

impl<'a> Follower<'a> {
    /// Tells the cluster under which condition these partitions are read from here on.
    pub(super) async fn enter_stretches(&self, partitions: &mut Partitions) -> Result<(), Error> {
        if partitions.is_empty() {
            return Ok(());
        }
        let register = Register::read(&self.ledger).await?;
        let Some(condition) = condition_of(self.feed) else {
            // The option may only have been forgotten, and all other halves of the topic's calls would count.
            let has_just_ended = |(&partition, progress): (&i32, &Progress)| {
                register.stretches(partition).last().is_some_and(|last| last.offsets.end >= progress.read_below())
            };
            if partitions.iter().any(has_just_ended) {
                tracing::warn!(
                    "the last feed of {} had --where. What that left out stays out, until a condition selects it",
                    self.feed.topic
                );
            }
            return Ok(());
        };
        let key = register.keep(&condition).await?;
        for (&partition, progress) in partitions {
            progress.stretches = Some(register.enter(partition, key, progress.read_below()).await?);
        }
        Ok(())
    }

    /// Takes a batch from the start of a segment. Returns false if that cannot be read yet.
    pub(super) async fn retake(
        &self,
        retaker: &mut Option<Retaker<'a>>,
        (partition, segment): (i32, Segment),
        dead_letters: &mut DeadLetters<'_>,
        partitions: &mut Partitions,
    ) -> Result<bool, Error> {
        let retaker = match retaker {
            Some(retaker) => retaker,
            None => {
                tracing::info!("--where has changed, so what the earlier conditions left out is read again");
                retaker.insert(Retaker::new(self.feed, self.topic_id)?)
            }
        };
        let mut batch = retaker.read(&self.ledger, &self.topic, partition, &segment).await?;
        let is_this_topics = batch.entries.is_empty() || self.is_of_this_topic(&retaker.probe.servers())?;
        if batch.offsets.is_empty() || !is_this_topics {
            return Ok(false);
        }
        let stretches = progress_of(partitions, partition).stretches.as_mut().expect("it has a segment");
        self.write_retaken(&mut batch, stretches, dead_letters).await?;
        stretches.note_retaken(batch.offsets.end);
        if next_segment(partitions).is_none() {
            tracing::info!("--where has been tried on all that was left out before, and that Kafka still has");
        }
        Ok(true)
    }

    /// The mark is logged in one record with the calls, so Kafka must have the letters first.
    async fn write_retaken(
        &self,
        batch: &mut Retaken,
        stretches: &Stretches,
        dead_letters: &mut DeadLetters<'_>,
    ) -> Result<(), Error> {
        if !batch.entries.is_empty() {
            self.scrutiny.admit(&mut batch.entries, &[].into()).await?;
        }
        let old = self.dates.lock().await.leave_out_old(&mut batch.entries).await?;
        let mut have_letters = vec![false; batch.entries.len()];
        loop {
            let (mut flawed, mut taken) = (Vec::new(), Vec::new());
            for (((record, open), entry), has_letter) in batch.records.iter().zip(&batch.entries).zip(&mut have_letters)
            {
                if let Some(flaw) = entry.contents.flaw.as_ref().filter(|_| !std::mem::replace(has_letter, true)) {
                    taken.extend(other_rows(entry.offset, open));
                    flawed.push((record, &entry.source, flaw));
                    self.figures.dead_letters.inc();
                }
            }
            self.ledger.close_runs(&batch.source, &taken).await?;
            dead_letters.send(&flawed).await?;
            let finished = SourceChange::CloseRuns { source: batch.source.clone(), runs: batch.finished() };
            let marks = [finished, stretches.retaken_to(batch.offsets.end)];
            if let Outcome::Written { imported } = self.writer.try_write(&mut batch.entries, &marks).await? {
                self.figures.old_calls.inc_by(old);
                self.figures.imported_calls.inc_by(imported);
                return Ok(());
            }
        }
    }
}
