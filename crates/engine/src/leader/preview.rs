//! Reading a first import twice, so that the workers can decide where its vertices go before they load any.
//!
//! The first reading changes nothing: it has a reader of its own, and passes the sequencer by.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_host::Host;
use tidewater_model::{Position, Record};

use super::full_run::FIRST_HOLD_MAX;
use super::plan::Purpose;
use super::read_ahead::{Logged, ReadAhead};
use super::{AdmittedChunk, Wave, address};
use crate::Epoch;
use crate::peers::SendBuffers;

/// An import is taken to be over once it has paused for this long, and some more for each row so far.
const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_PER_ROW: Duration = Duration::from_micros(2);
const PAUSE_MAX: Duration = Duration::from_secs(5);

/// The first reading of an import.
pub(super) struct Preview {
    host: Host,
    epoch: Arc<Epoch>,
    read_ahead: ReadAhead,
    backlog: VecDeque<Logged>,
    began: Duration,
    /// When more of the import was last found.
    last_import_time: Duration,
    /// The last record of the import so far.
    position: Position,
    rows: u64,
    /// The updates since it began that belong to no import.
    others: u64,
}

impl Preview {
    /// `read_ahead` starts before a record of the import.
    pub(super) fn new(host: &Host, epoch: &Arc<Epoch>, read_ahead: ReadAhead) -> Self {
        let (host, epoch, now) = (host.clone(), Arc::clone(epoch), host.runtime.now());
        let backlog = VecDeque::new();
        Self { host, epoch, read_ahead, backlog, began: now, last_import_time: now, position: 0, rows: 0, others: 0 }
    }

    pub(super) fn position(&self) -> Position {
        self.position
    }

    /// The next wave of the import, with up to one bulk chunk for each worker, or else the wave that ends the preview.
    pub(super) async fn wave(&mut self, updates: &mut SendBuffers) -> Wave {
        let (homes, limits, mut chunks) = (self.epoch.homes(), self.epoch.settings.limits, Vec::new());
        let wave = |purpose, chunks| Wave { purpose, is_full_run: true, chunks, times: 0..0, plan: None };
        if self.backlog.is_empty() && !self.read_more().await {
            return wave(Purpose::EndPreview { is_worth_placing: self.rows >= limits.placed_rows_min }, chunks);
        }
        let rows_before = self.rows;
        while let Some(Logged { position, record, .. }) = self.backlog.pop_front_if(|_| chunks.len() < homes.count()) {
            if !record.is_import() {
                self.others += if self.rows > 0 { record.updates() } else { 0 };
                continue;
            }
            (self.position, self.rows) = (position, self.rows + record.updates());
            match record {
                Record::Bulk(chunk) => chunks.push(AdmittedChunk::whole(chunk, position)),
                Record::Batch(batch) => batch.updates.iter().for_each(|update| address(update.change, updates, homes)),
                Record::Advance(_) | Record::Source(_) | Record::Omitted(_) => {}
            }
        }
        if self.rows > rows_before {
            self.last_import_time = self.host.runtime.now();
        }
        wave(Purpose::Preview, chunks)
    }

    /// Waits for more records, unless the import seems to be over. A failure of the log is left for the second reading.
    async fn read_more(&mut self) -> bool {
        let runtime = &self.host.runtime;
        // A replay goes on from the import into the stream that followed it.
        if self.others > self.rows || runtime.now() > self.began + FIRST_HOLD_MAX {
            return false;
        }
        let pause = match self.rows {
            // The first rows are known to be in the log, however long a new reader takes to get them.
            0 => FIRST_HOLD_MAX,
            rows => PAUSE_MAX.min(PAUSE_MIN + PAUSE_PER_ROW.mul_f64(rows as f64)),
        };
        let left = (self.last_import_time + pause).saturating_sub(runtime.now());
        runtime.within(left, self.read_ahead.wait(Position::MAX)).await;
        self.read_ahead.take(&mut self.backlog);
        // The pause may have passed while the workers were busy with the last wave.
        self.backlog.iter().any(|logged| !left.is_zero() || logged.record.is_import())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;
    use tidewater_model::{Batch, BulkChunk, Change, Source};

    use super::*;
    use crate::ControlState;
    use crate::leader::Sequencer;

    /// How far a preview reads a log that gets each record after so many milliseconds, and whether it asks for a plan.
    fn preview(records: &[(u64, Record)]) -> (Position, bool) {
        let cluster = MemoryCluster::default();
        let (host, epoch) = (cluster.host(), Arc::new(Epoch::on_machines(["a", "b"])));
        let write = async {
            for (delay, record) in records {
                host.runtime.sleep(Duration::from_millis(*delay)).await;
                host.updates.append(record.encode()).await.unwrap();
            }
        };
        let read = async {
            let read_ahead = ReadAhead::start(&host, &Sequencer::default(), &ControlState::default(), 1_000);
            let mut preview = Preview::new(&host, &epoch, read_ahead);
            loop {
                let wave = preview.wave(&mut SendBuffers::default()).await;
                assert!(wave.chunks.len() <= 2);
                if let Purpose::EndPreview { is_worth_placing } = wave.purpose {
                    return (preview.position(), is_worth_placing);
                }
            }
        };
        cluster.block_on(futures::future::join(write, read)).1
    }

    fn chunk(rows: u64) -> Record {
        Record::Bulk(BulkChunk { rows, ..BulkChunk::pack(Source::new("any").unwrap(), 0, &[]).0 })
    }

    fn batch(source: &str) -> Record {
        Record::Batch(Batch::numbered(Source::new(source).unwrap(), 0, [Change::Flag(1)]))
    }

    #[test]
    fn an_import_is_read_until_it_pauses_and_only_a_large_one_is_placed() {
        assert_eq!(preview(&[0, 0, 0, 3_000, 6_000].map(|delay| (delay, chunk(1_000_000)))), (4, true));
        assert_eq!(preview(&[2_000, 400, 600].map(|delay| (delay, batch("import:1")))), (2, false));
    }

    #[test]
    fn a_stream_does_not_keep_it_going() {
        let mut records = vec![(100, batch("switch")); 50];
        (records[0], records[49]) = ((0, chunk(1_000)), (0, batch("import:1")));
        assert_eq!(preview(&records), (1, false));
    }
}
