//! Reading the update log ahead of the supersteps, so that none of them waits for a fetch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_host::{Entry, Host, LogReader};
use tidewater_model::hash::checksum;
use tidewater_model::{Omission, Position, Record};

use super::Sequencer;
use crate::ControlState;
use crate::error::EpochError;
use crate::tasks::Task;
use crate::watched::Watched;

/// What a record counts for against the limit, besides its updates.
const RECORD_WEIGHT: u64 = 8;

pub(super) struct Logged {
    pub position: Position,
    pub checksum: u64,
    pub record: Record,
}

/// A bounded queue of records, and the task that fills it.
pub(super) struct ReadAhead {
    queue: Arc<Watched<Queue>>,
    _reader: Task,
}

#[derive(Default)]
struct Queue {
    records: VecDeque<Logged>,
    weight: u64,
    /// The last record that was found to be in order.
    reached: Option<Position>,
    failure: Option<EpochError>,
}

impl ReadAhead {
    pub(super) fn start(host: &Host, sequencer: &Sequencer, control: &ControlState, weight_max: u64) -> Self {
        let decoder = Decoder { skipped: control.skipped.clone(), declared: control.declared.cutoff };
        let queue = Arc::<Watched<Queue>>::default();
        let (shared, resume) = (Arc::clone(&queue), (sequencer.position(), sequencer.last_checksum()));
        let reader = host.updates.read_after(sequencer.position().saturating_sub(1));
        let reader = Task::spawn(&*host.runtime, async move {
            let Err(failure) = fill(&shared, reader, &decoder, resume, weight_max).await;
            shared.update(|queue| queue.failure = Some(failure));
        });
        Self { queue, _reader: reader }
    }

    /// Waits until there is a record to take, or the log has been read up to `position`.
    /// A failure shows only once all that came before it has been taken, so that results go as far as the log is sound.
    pub(super) async fn wait(&self, position: Position) -> Result<(), EpochError> {
        let ready = |queue: &Queue| !queue.records.is_empty() || queue.reached >= Some(position);
        self.queue.until(|queue| ready(queue).then_some(Ok(())).or_else(|| queue.failure.clone().map(Err))).await
    }

    /// Fails if no record can follow those that have been taken.
    pub(super) fn check(&self) -> Result<(), EpochError> {
        self.queue.with(|queue| queue.failure.clone().filter(|_| queue.records.is_empty())).map_or(Ok(()), Err)
    }

    /// Moves everything that has been read to the end of `backlog`.
    pub(super) fn take(&self, backlog: &mut VecDeque<Logged>) {
        self.queue.update(|queue| {
            backlog.append(&mut queue.records);
            queue.weight = 0;
        });
    }
}

/// What the control log said of the update log when this epoch began.
struct Decoder {
    skipped: BTreeMap<Position, Omission>,
    declared: Position,
}

impl Decoder {
    fn decode(&self, Entry { position, payload }: &Entry) -> Result<Record, EpochError> {
        if let Some(omission) = self.skipped.get(position) {
            return Ok(Record::Omitted(omission.clone()));
        }
        Record::decode(payload).map_err(|error| match *position <= self.declared {
            // An earlier epoch could read it.
            true => EpochError::LogChanged(format!("at position {position}, {error}")),
            false => EpochError::Unreadable(*position, Omission::of_record(&error)),
        })
    }
}

/// Starts by reading the last applied record again: if the log has been replaced, that is where it shows.
async fn fill(
    queue: &Watched<Queue>,
    mut reader: Box<dyn LogReader>,
    decoder: &Decoder,
    (mut position, last_checksum): (Position, u64),
    weight_max: u64,
) -> Result<std::convert::Infallible, EpochError> {
    if position > 0 && checksum(0, &reader.next().await?.payload) != last_checksum {
        return Err(EpochError::LogChanged(format!("position {position} is not the record that was checkpointed")));
    }
    queue.update(|queue| queue.reached = Some(position));
    loop {
        queue.until(|queue| (queue.weight < weight_max).then_some(())).await;
        let entry = reader.next().await?;
        position += 1;
        if entry.position != position {
            return Err(EpochError::LogChanged(format!("position {position} is missing")));
        }
        let record = decoder.decode(&entry)?;
        let weight = RECORD_WEIGHT + if let Record::Batch(batch) = &record { batch.updates.len() as u64 } else { 0 };
        let logged = Logged { position, checksum: checksum(0, &entry.payload), record };
        queue.update(|queue| {
            queue.records.push_back(logged);
            queue.weight += weight;
            queue.reached = Some(position);
        });
    }
}
