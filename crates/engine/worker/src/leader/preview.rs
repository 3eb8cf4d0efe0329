//! Reading a first import twice, so that the workers can decide where its vertices go before they load any.
//!
//! The first reading changes nothing. It has a reader and a copy of the sequencer of its own, by which it leaves out
//! the rows that the second reading will skip.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidewater_exchange::SendBuffers;
use tidewater_host::Host;
use tidewater_model::{Change, Position, Record, SourceChange, Time};
use tidewater_protocol::epoch::Epoch;
use tidewater_shard::directory::address;

use super::import_wait::ImportWait;
use super::plan::{Purpose, Wave};
use super::read_ahead::{Logged, ReadAhead};
use super::sequencer::{Horizon, Sequencer};

/// The first reading of an import.
pub(super) struct Preview {
    host: Host,
    epoch: Arc<Epoch>,
    read_ahead: ReadAhead,
    sequencer: Sequencer,
    backlog: VecDeque<Logged>,
    /// A record of the import that is known to be in the log, however long a new reader takes to get to it.
    known: Position,
    /// The last record of the import so far.
    position: Position,
    /// The latest time that an import has declared.
    latest: Time,
    wait: ImportWait,
}

/// The first record in `backlog` with new rows of an import that declares at least `rows_min`.
pub(super) fn first_imported(
    backlog: &VecDeque<Logged>,
    sequencer: &Sequencer,
    window: Option<Time>,
    rows_min: u64,
) -> Option<Position> {
    let mut declared = BTreeSet::new();
    for Logged { position, record, .. } in backlog {
        if let Record::Source(SourceChange::BeginImport(import)) = record
            && import.rows >= rows_min
        {
            declared.extend(&import.sources);
        }
        let is_imported = record.first_source().is_some_and(|source| declared.contains(source))
            || sequencer.import_of(record).is_some_and(|import| import.rows >= rows_min);
        if is_imported && sequencer.count_effective(record, window) > 0 {
            return Some(*position);
        }
    }
    None
}

impl Preview {
    /// `read_ahead` starts where `sequencer` is, which is before the import's record at `known`. The graph has `edges`.
    pub(super) fn new(
        host: &Host,
        epoch: &Arc<Epoch>,
        read_ahead: ReadAhead,
        sequencer: Sequencer,
        known: Position,
        edges: u64,
    ) -> Self {
        Self {
            host: host.clone(),
            epoch: Arc::clone(epoch),
            read_ahead,
            sequencer,
            backlog: VecDeque::new(),
            known,
            position: 0,
            latest: 0,
            wait: ImportWait::new(edges, host.runtime.now()),
        }
    }

    pub(super) fn position(&self) -> Position {
        self.position
    }

    /// Its state as of the last record that has been previewed.
    pub(super) fn sequencer(&self) -> &Sequencer {
        &self.sequencer
    }

    /// Waits for more records, unless the import is over. A failure of the log is left for the second reading.
    pub(super) async fn gather(&mut self) {
        let runtime = &self.host.runtime;
        let has_begun = self.sequencer.position() >= self.known;
        let deadline = if has_begun { self.wait.deadline() } else { self.wait.first_deadline() };
        if !self.backlog.is_empty() || runtime.now() >= deadline {
            return;
        }
        let until = if has_begun { self.wait.until(self.sequencer.sources().imports()) } else { Some(deadline) };
        let Some(left) = until.map(|until| until.saturating_sub(runtime.now())) else { return };
        runtime.within(left, self.read_ahead.wait(Position::MAX)).await;
        self.read_ahead.take(&mut self.backlog);
        // The timeout may have passed while the workers were busy. Then only more of an import keeps the preview going.
        if left.is_zero() && first_imported(&self.backlog, &self.sequencer, self.epoch.settings.window, 0).is_none() {
            self.backlog.clear();
        }
    }

    /// The next wave of what was gathered, or else the wave that ends the preview.
    pub(super) fn wave(&mut self, updates: &mut SendBuffers) -> Wave {
        let (homes, settings) = (self.epoch.homes(), &self.epoch.settings);
        let wave = |purpose, chunks| Wave {
            purpose,
            is_full_run: true,
            chunks,
            forgotten: None,
            forgets: Vec::new(),
            keeps_callers: false,
            times: 0..0,
            plan: None,
        };
        let mut chunks = Vec::new();
        if self.backlog.is_empty() {
            let is_worth_placing = self.wait.rows() >= settings.limits.placed_rows_min;
            return wave(Purpose::EndPreview { is_worth_placing }, chunks);
        }
        while let Some(mut logged) = self.backlog.pop_front() {
            self.sequencer.enter(&mut logged, settings);
            if let Some(import) = self.sequencer.import_of(&logged.record) {
                let rows = self.sequencer.count_effective(&logged.record, settings.window);
                self.wait.note(Some(import.began), rows, self.host.runtime.now());
                self.position = logged.position;
                self.latest = self.latest.max(import.latest.unwrap_or(0));
            }
            let horizon = Horizon { window: settings.window, time: self.sequencer.stream_time().max(self.latest) };
            let chunk = self.sequencer.admit(logged.record, logged.dating, settings, |update, _| {
                if matches!(update, Change::Insert(call) if horizon.counts(call)) {
                    address(update, updates, &homes);
                }
            });
            chunks.extend(chunk.map(|chunk| chunk.within(horizon)));
        }
        wave(Purpose::Preview, chunks)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_host::MemoryCluster;
    use tidewater_model::{Batch, BulkChunk, Edge, Import, Source};
    use tidewater_protocol::control::ControlState;

    use super::*;
    use crate::leader::import_wait::IMPORT_TIMEOUT;

    const ROWS: u64 = 1_000_000;
    const WINDOW: Time = 700;

    struct Outcome {
        position: Position,
        is_worth_placing: bool,
        seconds: u64,
        waves: Vec<(Wave, SendBuffers)>,
    }

    /// Previews a log that gets each record after so many seconds. The import's first rows are at position 2.
    fn preview(records: &[(u64, Record)]) -> Outcome {
        preview_into_graph(0, records)
    }

    fn preview_into_graph(edges: u64, records: &[(u64, Record)]) -> Outcome {
        let (cluster, mut epoch) = (MemoryCluster::default(), Epoch::on_machines(["a", "b"]));
        epoch.settings.window = Some(WINDOW);
        let (host, epoch) = (cluster.host(), Arc::new(epoch));
        let write = async {
            for (delay, record) in records {
                host.runtime.sleep(Duration::from_secs(*delay)).await;
                host.updates.append(record.encode()).await.unwrap();
            }
        };
        let read = async {
            let read_ahead = ReadAhead::start(&host, &Sequencer::default(), &ControlState::default(), 50_000);
            let mut preview = Preview::new(&host, &epoch, read_ahead, Sequencer::default(), 2, edges);
            let (began, mut waves) = (host.runtime.now(), Vec::new());
            loop {
                let mut updates = SendBuffers::default();
                preview.gather().await;
                let wave = preview.wave(&mut updates);
                if let Purpose::EndPreview { is_worth_placing } = wave.purpose {
                    let seconds = (host.runtime.now() - began).as_secs();
                    return Outcome { position: preview.position(), is_worth_placing, seconds, waves };
                }
                waves.push((wave, updates));
            }
        };
        cluster.block_on(futures::future::join(write, read)).1
    }

    fn source() -> Source {
        Source::new("file").unwrap()
    }

    fn begin(latest: Option<Time>) -> (u64, Record) {
        (0, Record::Source(SourceChange::BeginImport(Import { sources: vec![source()], rows: ROWS, latest })))
    }

    fn end() -> (u64, Record) {
        (0, Record::Source(SourceChange::EndImport { began: 1 }))
    }

    fn chunk(number: u64) -> Record {
        Record::Bulk(BulkChunk { rows: ROWS, latest: Some(0), ..BulkChunk::pack(source(), number * ROWS, &[]).0 })
    }

    #[test]
    fn an_import_is_read_through_its_pauses_until_it_ends_and_only_a_large_one_is_placed() {
        let large = preview(&[begin(None), (0, chunk(0)), (15, chunk(1)), (15, chunk(2)), end(), (1, chunk(3))]);
        assert_eq!((large.position, large.is_worth_placing, large.seconds), (4, true, 30));
        let small = preview(&[begin(None), (25, chunk(0)), end()]);
        assert_eq!((small.position, small.is_worth_placing), (2, false));
    }

    #[test]
    fn neither_a_stream_nor_repeats_keep_a_dead_import_going() {
        let flag = |seq| Record::Batch(Batch::numbered(Source::new("switch").unwrap(), seq, [Change::Flag(1)]));
        for more in [Vec::from_iter((0..50).map(|seq| (1, flag(seq)))), vec![(1, chunk(0)); 50]] {
            let outcome = preview(&[vec![begin(None), (0, chunk(0))], more].concat());
            assert_eq!((outcome.is_worth_placing, outcome.seconds), (false, IMPORT_TIMEOUT.as_secs()));
        }
    }

    #[test]
    fn a_trickling_import_holds_results_back_for_minutes_only_if_it_outweighs_the_graph() {
        let call = |src| Change::Insert(Edge { src, dst: 1_000, weight: 1, time: 0 });
        let rows = (0..400).map(|seq| (1, Record::Batch(Batch::numbered(source(), seq, [call(seq)]))));
        let records = Vec::from_iter([begin(None)].into_iter().chain(rows));
        assert_eq!([1_000, 5, 0].map(|edges| preview_into_graph(edges, &records).seconds), [15, 300, 300]);
    }

    #[test]
    fn rows_that_will_not_be_in_the_graph_steer_nothing() {
        let call = |src, time| Edge { src, dst: 100, weight: 1, time };
        let calls = [call(1, 0), call(2, 10 * WINDOW), call(3, 10 * WINDOW)];
        let batch = |seq, calls: &[Edge]| {
            (0, Record::Batch(Batch::numbered(source(), seq, calls.iter().copied().map(Change::Insert))))
        };
        let opening = [begin(Some(10 * WINDOW)), batch(0, &calls[..1]), batch(0, &calls[1..2])];
        let outcome = preview(&[&opening[..], &[end()]].concat());
        assert!(outcome.waves.into_iter().all(|(_, mut updates)| (0..2).all(|rank| updates.to(rank).is_empty())));

        let rows = [calls[1], calls[0], calls[2]];
        let chunk = (0, Record::Bulk(BulkChunk::pack(source(), 0, &rows).0));
        let outcome = preview(&[&opening[..], &[chunk, end()]].concat());
        let chunks = outcome.waves.iter().flat_map(|(wave, _)| &wave.chunks);
        let previewed = Vec::from_iter(chunks.flat_map(|chunk| chunk.sequence(rows.to_vec().into()).edges));
        assert_eq!(previewed, [calls[2]]);
    }
}
