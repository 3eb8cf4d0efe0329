//! Reading the update log ahead of the supersteps, so that none of them waits for a fetch.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::TryFutureExt;
use tidewater_cluster::log::BeforeTimeJumps;
use tidewater_host::{Entry, Host, Log, LogError, LogReader, Task, Watched};
use tidewater_model::hash::checksum;
use tidewater_model::{Attributed, Dating, Omission, Position, Record, Update};
use tidewater_protocol::control::{ControlState, Skips};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::log_mismatch::{LogMismatch, Stretch};
use tidewater_protocol::record_id::RecordId;

use super::sequencer::Sequencer;
use crate::limits::leader_read_ahead::RECORD_ID_LIMIT;

pub(super) const UPDATE_BYTES: u64 = size_of::<Update>() as u64;

pub(super) struct Logged {
    pub position: Position,
    pub checksum: u64,
    pub record: Record,
    /// The name of its writer's token.
    pub token: Option<String>,
    pub yields_to_feeds: bool,
    pub dating: Option<Dating>,
    /// What it takes of the memory.
    pub bytes: u64,
}

/// A queue of records that is bounded in bytes, and the task that fills it.
pub(super) struct ReadAhead {
    queue: Arc<Watched<Queue>>,
    _reader: Task,
}

#[derive(Default)]
struct Queue {
    records: VecDeque<Logged>,
    bytes: u64,
    /// The last record that was found to be in order.
    reached: Option<Position>,
    failure: Option<EpochError>,
}

impl ReadAhead {
    pub(super) fn start(host: &Host, sequencer: &Sequencer, control: &ControlState, bytes_max: u64) -> Self {
        let decoder = Decoder { skips: Skips::of(control), declared: control.declared().cutoff };
        let queue = Arc::<Watched<Queue>>::default();
        let shared = Arc::clone(&queue);
        // A record from before a restore was never in this cluster's own log, and so says nothing about it.
        let last_checksum = (sequencer.position() > control.restored_cutoff()).then(|| sequencer.last_checksum());
        let resume = (sequencer.position(), last_checksum);
        let after = sequencer.position() - u64::from(last_checksum.is_some());
        let reader = match control.cluster().filter(|_| !sequencer.undos_ahead().is_empty()) {
            Some(cluster) => BeforeTimeJumps(cluster).replay_after(host, after),
            None => host.updates.read_after(after),
        };
        let is_earlier = |it: &RecordId| it.position > control.restored_cutoff() && it.position < sequencer.position();
        let checking = check_record_id(host.clone(), control.declared().record_id.filter(is_earlier));
        let log = Arc::clone(&host.updates);
        let reader = Task::spawn(&*host.runtime, async move {
            let Err(failure) = checking.and_then(|()| fill(&shared, &*log, reader, &decoder, resume, bytes_max)).await;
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

    /// Waits until the records that can be taken have so many bytes.
    pub(super) async fn wait_for_bytes(&self, bytes: u64) {
        self.queue.until(|queue| (queue.bytes >= bytes).then_some(())).await;
    }

    /// How many they have now.
    pub(super) fn bytes(&self) -> u64 {
        self.queue.with(|queue| queue.bytes)
    }

    /// Fails if no record can follow those that have been taken.
    pub(super) fn check(&self) -> Result<(), EpochError> {
        self.queue.with(|queue| queue.failure.clone().filter(|_| queue.records.is_empty())).map_or(Ok(()), Err)
    }

    /// Moves everything that has been read to the end of `backlog`.
    pub(super) fn take(&self, backlog: &mut VecDeque<Logged>) {
        self.queue.update(|queue| {
            backlog.append(&mut queue.records);
            queue.bytes = 0;
        });
    }

    /// Returns the last records that were taken, for the next superstep.
    pub(super) fn put_back(&self, mut records: VecDeque<Logged>) {
        self.queue.update(|queue| {
            queue.bytes += records.iter().map(|logged| logged.bytes).sum::<u64>();
            records.append(&mut queue.records);
            queue.records = records;
        });
    }
}

/// About what a decoded record takes. Names and runs of ids take a few times what they do in the log.
fn decoded_bytes(record: &Record, logged_bytes: usize) -> u64 {
    let contents = match record {
        Record::Batch(batch) => {
            let names = batch.sources.iter().map(|source| size_of_val(source) + source.as_str().len());
            let note = batch.note.as_deref().map_or(0, |note| size_of_val(note) + note.heap_bytes());
            size_of_val(&*batch.updates) + batch.fields.heap_bytes() + names.sum::<usize>() + note
        }
        // Either may have been logged with a piece of a chunk, which is not kept.
        Record::Bulk(chunk) => 8 * chunk.source.as_str().len() + 32 * chunk.slices.len(),
        Record::Advance(_) => 0,
        _ => 8 * logged_bytes,
    };
    (size_of::<Logged>() + contents) as u64
}

/// What the control log said of the update log when this epoch began.
struct Decoder {
    skips: Skips,
    declared: Position,
}

impl Decoder {
    fn decode(&self, entry: &Entry) -> Result<Attributed, EpochError> {
        let position = entry.position;
        self.skips.decode(entry).map_err(|error| match position <= self.declared {
            // An earlier epoch could read it.
            true => EpochError::LogChanged(format!("at position {position}, {error}"), unwanted(position - 1, entry)),
            false => EpochError::Unreadable(position, Omission::of_record(&error)),
        })
    }
}

/// The last applied record may be one that any log could have there, such as a consistency check. Nothing needs a record id
/// from before it, so one that is trimmed or cannot be read stops nothing.
async fn check_record_id(host: Host, record_id: Option<RecordId>) -> Result<(), EpochError> {
    let Some(record_id) = record_id else { return Ok(()) };
    match host.runtime.within(RECORD_ID_LIMIT, record_id.is_in(&*host.updates)).await {
        Some(Ok(false)) => Err(not_checkpointed(record_id)),
        _ => Ok(()),
    }
}

fn not_checkpointed(record: RecordId) -> EpochError {
    let how = format!("position {} is not the record that was checkpointed", record.position);
    EpochError::LogChanged(how, LogMismatch::Lacks(Stretch::of(record)))
}

fn unwanted(after: Position, entry: &Entry) -> LogMismatch {
    LogMismatch::Has { after, record: RecordId::new(entry.position, &entry.payload) }
}

/// A log that refuses to go on has not been put back until it has the records that were `seen` just before.
async fn next(reader: &mut dyn LogReader, seen: Stretch) -> Result<Entry, EpochError> {
    reader.next().await.map_err(|error| match error {
        LogError::Untrustworthy(how) => EpochError::LogChanged(how, LogMismatch::Lacks(seen)),
        error => error.into(),
    })
}

/// Starts by reading the last applied record again: if the log has been replaced, that is where it shows.
async fn fill(
    queue: &Watched<Queue>,
    log: &dyn Log,
    mut reader: Box<dyn LogReader>,
    decoder: &Decoder,
    (mut position, last_checksum): (Position, Option<u64>),
    bytes_max: u64,
) -> Result<std::convert::Infallible, EpochError> {
    let last = last_checksum.map(|checksum| RecordId { position, checksum });
    // From the last record with updates, since any log could have the others.
    let mut seen = last.map_or(Stretch::empty(position, 0), Stretch::of);
    if let Some(last) = last {
        match next(&mut *reader, seen).await {
            Ok(entry) if checksum(0, &entry.payload) != last.checksum => return Err(not_checkpointed(last)),
            Ok(_) => {}
            // The checkpoint holds this record, so damage to it loses nothing. The anchors tell whether the log is another.
            Err(EpochError::LogChanged(..)) if log.end_hint().await.is_ok_and(|end| end >= position) => {
                reader = log.read_after(position);
            }
            Err(error) => return Err(error),
        }
    }
    queue.update(|queue| queue.reached = Some(position));
    loop {
        queue.until(|queue| (queue.bytes < bytes_max).then_some(())).await;
        let entry = next(&mut *reader, seen).await?;
        position += 1;
        if entry.position != position {
            return Err(EpochError::LogChanged(
                format!("position {position} is missing"),
                unwanted(position - 1, &entry),
            ));
        }
        let Attributed { mut record, token, yields_to_feeds, dating } = decoder.decode(&entry)?;
        if let Record::Bulk(chunk) = &mut record {
            // Only gateways read this. Without it, a whole import's records fit in one wave.
            chunk.sketch = Vec::new();
        }
        let bytes = decoded_bytes(&record, entry.payload.len()) + token.as_ref().map_or(0, String::len) as u64;
        let record_id = RecordId::new(position, &entry.payload);
        seen = if record.updates() > 0 { Stretch::of(record_id) } else { seen.and(record_id) };
        let logged = Logged { position, checksum: record_id.checksum, record, token, yields_to_feeds, dating, bytes };
        queue.update(|queue| {
            queue.records.push_back(logged);
            queue.bytes += bytes;
            queue.reached = Some(position);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_host::MemoryCluster;
    use tidewater_model::{Batch, Change, Source};
    use tidewater_protocol::control::Declaration;

    use super::*;

    #[test]
    fn another_log_is_noticed_though_it_has_a_consistency_check_where_the_checkpoint_ends() {
        let flag = |id| Record::Batch(Batch::numbered(Source::new("analyst").unwrap(), 0, [Change::Flag(id)]));
        let mut sequencer = Sequencer::default();
        for (record, position) in [flag(1), Record::ConsistencyCheck].into_iter().zip(1..) {
            sequencer.reach(position, checksum(0, &record.encode()));
            sequencer.admit(record, None, &tidewater_protocol::settings::Settings::default(), |_, _| ());
        }
        let declared = Declaration { record_id: sequencer.record_id(), ..Declaration::default() };
        let control = ControlState::default().assuming_declared(declared);
        for (first, is_same) in [(flag(1), true), (flag(2), false)] {
            let cluster = MemoryCluster::default();
            let outcome = cluster.block_on(async {
                for record in [first, Record::ConsistencyCheck, flag(3)] {
                    cluster.host().updates.append(record.encode()).await.unwrap();
                }
                ReadAhead::start(&cluster.host(), &sequencer, &control, u64::MAX).wait(3).await
            });
            assert_eq!(outcome.is_ok(), is_same, "{outcome:?}");
        }
    }

    #[test]
    fn records_without_updates_fill_the_queue_by_their_bytes() {
        let cluster = MemoryCluster::default();
        let host = cluster.host();
        let sources = (0..1_000).map(|number| Source::new(format!("{number:064}")).unwrap()).collect();
        let record = Record::Batch(Batch { sources, ..Batch::default() }).encode();
        cluster.block_on(async {
            for _ in 0..20 {
                host.updates.append(record.clone()).await.unwrap();
            }
            let read_ahead = ReadAhead::start(&host, &Sequencer::default(), &ControlState::default(), 128_000);
            let mut backlog = VecDeque::new();
            for expected in [2, 4] {
                host.runtime.sleep(Duration::from_secs(1)).await;
                read_ahead.take(&mut backlog);
                assert_eq!(backlog.len(), expected);
            }
        });
    }
}
