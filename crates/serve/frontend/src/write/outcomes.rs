//! What has become of each record that a gateway has logged: which of its ids were repeats, and whether a span voided it.
//!
//! That depends on every record before it, through whichever gateway. The leader knows, but only at its next superstep,
//! and writes must go on while it is down. So a gateway takes a copy of the [`Sources`] once, from the leader or else from
//! a checkpoint, and from then on follows the log with it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use tidewater_host::{RETRY_PAUSE, Task, Watched, race};
use tidewater_model::format::FormatError;
use tidewater_model::{Attributed, Change, Omission, Position, Record, Time, VertexId, Window};
use tidewater_protocol::control::{Checkpoint, ControlState, Skips};
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::sources::{Outcome, Sources, Tally};

use super::backlog::{Backlog, Drain};
use super::recent_marks::RecentMarks;
use crate::Reader;
use crate::limits::write_outcomes::{KEPT_MAX, LAG_MAX, STORE_LIMIT, WAIT};

/// A gateway cannot say what becomes of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this gateway cannot yet tell which ids are used, since neither the update log, the workers nor the store say; try again"
)]
pub struct OutcomeUnknown;

/// Reads the sources from a checkpoint's [object](Checkpoint::sequencer_name), whose layout only workers know.
pub type ReadSources = fn(&Checkpoint, &[u8]) -> Result<Sources, FormatError>;

/// Follows the update log for as long as it is held.
pub struct Outcomes {
    reader: Reader,
    known: Arc<Watched<Known>>,
    _task: Task,
}

#[derive(Default)]
struct Known {
    position: Position,
    sources: Sources,
    /// The last records up to `position`, each with its checksum, the stream time after it, and its outcome unless all of
    /// it simply applied.
    recent: VecDeque<(u64, Time, Option<Box<Outcome>>)>,
    /// Whether the log has been found to have other records than were read.
    is_refuted: bool,
    backlog: Backlog,
    marks: RecentMarks,
}

/// All that the control log says which changes the meaning of the update log's positions.
#[derive(PartialEq, Eq)]
struct History {
    restored_cutoff: Position,
    skips: usize,
    losses_accepted: usize,
    has_lost_writes: bool,
}

impl History {
    fn of(state: &ControlState) -> Self {
        Self {
            restored_cutoff: state.restored_cutoff(),
            skips: state.skipped().len(),
            losses_accepted: state.lost_writes().accepted_count(),
            has_lost_writes: state.lost_writes().halt().is_some(),
        }
    }
}

impl Outcomes {
    /// Starts to follow the log of this reader's cluster.
    pub fn follow(reader: &Reader, read_sources: ReadSources) -> Self {
        let known = Arc::<Watched<Known>>::default();
        let follower = Follower { reader: reader.clone(), known: Arc::clone(&known), read_sources };
        let _task = Task::spawn(&*reader.control().host().runtime, async move { match follower.run().await {} });
        Self { reader: reader.clone(), known, _task }
    }

    /// Waits until the log has been followed as far as any superstep has. A record that is logged before that might be
    /// passed over for the leader's copy, and would have no outcome.
    pub async fn await_current(&self) -> Result<(), OutcomeUnknown> {
        self.look(self.reader.control().read(|state| state.declared().cutoff), |_| ()).await.map(drop)
    }

    /// How far the log has been followed.
    pub fn position(&self) -> Position {
        self.known.with(|known| known.position)
    }

    /// The stream time there.
    pub fn stream_time(&self) -> Time {
        self.known.with(|known| known.sources.timeline().stream_time())
    }

    /// Looks at the sources as of this position or a later one, which is returned too.
    pub async fn look<T>(
        &self,
        position: Position,
        look: impl Fn(&Sources) -> T,
    ) -> Result<(Position, T), OutcomeUnknown> {
        self.once_at(position, |known| (known.position, look(&known.sources))).await
    }

    /// The marks of some numbers after one position and up to another, in order, and any earlier ones of those that
    /// have some. `None` if they are no longer known, or not soon.
    pub async fn marks(&self, stretch: [Position; 2], ids: &BTreeSet<VertexId>) -> Option<Vec<(Position, Change)>> {
        let looking = self.once_at(stretch[1], |known| known.marks.between(stretch, ids));
        self.reader.control().host().runtime.within(LAG_MAX, looking).await?.ok()?
    }

    /// What has become of a record that has just been acknowledged.
    pub async fn of(&self, record: RecordId) -> Result<Outcome, OutcomeUnknown> {
        Ok(self.with_time_of(record).await?.0)
    }

    /// The same, with the stream time just after it.
    pub async fn with_time_of(&self, record: RecordId) -> Result<(Outcome, Time), OutcomeUnknown> {
        let recall = |known: &mut Known| {
            let index = known.recent.len().checked_sub(1 + usize::try_from(known.position - record.position).ok()?)?;
            Some(known.recent[index].clone())
        };
        let (checksum, time, outcome) = self.once_at(record.position, recall).await?.ok_or(OutcomeUnknown)?;
        if checksum != record.checksum {
            self.known.update(|known| known.is_refuted = true);
            return Err(OutcomeUnknown);
        }
        Ok((outcome.map_or(Ok(Tally::default()), |outcome| *outcome), time))
    }

    /// When the supersteps will have applied all the batches that are logged. A first import's do not count.
    pub fn drain(&self) -> Drain {
        let (latest, now) = (self.reader.latest(), self.reader.control().host().runtime.now());
        self.known.with(|known| {
            known.backlog.note_cutoff(latest.map_or(0, |latest| latest.stamp.cutoff), now);
            known.backlog.drain(now)
        })
    }

    async fn once_at<T>(&self, position: Position, look: impl Fn(&mut Known) -> T) -> Result<T, OutcomeUnknown> {
        let look = |known: &mut Known| (known.position >= position && !known.is_refuted).then(|| look(known));
        if let Some(seen) = self.known.with(look) {
            return Ok(seen);
        }
        self.reader.control().host().runtime.within(WAIT, self.known.until(look)).await.ok_or(OutcomeUnknown)
    }
}

struct Follower {
    reader: Reader,
    known: Arc<Watched<Known>>,
    read_sources: ReadSources,
}

impl Follower {
    async fn run(&self) -> Infallible {
        let control = self.reader.control();
        loop {
            let (history, skips) = control.read(|state| (History::of(state), Skips::of(state)));
            self.known.update(|known| *known = Known::default());
            let rewriting = control.until(|state| (History::of(state) != history).then_some(()));
            let refuting = self.known.until(|known| known.is_refuted.then_some(Ok(())));
            if race(race(rewriting, refuting), self.keep_up(&skips).map(|never| match never {})).await.is_err() {
                // The control log remembers its failure, and the gateway ends on it.
                return std::future::pending().await;
            }
        }
    }

    /// It begins at the log's start, so that a young cluster needs no leader.
    async fn keep_up(&self, skips: &Skips) -> Infallible {
        let mut overdue = self.declared();
        loop {
            let reading = self.read_on(skips).map(|never| match never {});
            let (position, sources) = race(reading, self.await_later_copy(overdue)).await;
            let marks = RecentMarks::after(position);
            self.known.update(|known| *known = Known { position, sources, marks, ..Known::default() });
            overdue = 0;
        }
    }

    async fn read_on(&self, skips: &Skips) -> Infallible {
        loop {
            self.read_while_sound(skips).await;
            self.reader.control().host().runtime.sleep(LAG_MAX).await;
        }
    }

    /// It reads the last record again first, as the leader does: if the log has changed meanwhile, that is where it shows.
    async fn read_while_sound(&self, skips: &Skips) -> Option<Infallible> {
        let (position, last) = self.known.with(|known| (known.position, known.recent.back().map(|last| last.0)));
        let mut log = self.reader.control().host().updates.read_after(position - u64::from(last.is_some()));
        if let Some(checksum) = last {
            let entry = log.next().await.ok()?;
            if RecordId::new(entry.position, &entry.payload) != (RecordId { position, checksum }) {
                self.known.update(|known| known.is_refuted = true);
                return None;
            }
        }
        loop {
            let entry = log.next().await.ok().filter(|entry| entry.position == self.position() + 1)?;
            let logged = match skips.decode(&entry) {
                Ok(logged) => Some(logged),
                // The leader may be able to read it, or have it in a checkpoint. If not, the cluster halts.
                Err(error) if Omission::of_record(&error).may_lose_updates => return None,
                Err(_) => None,
            };
            self.take_in(RecordId::new(entry.position, &entry.payload), logged);
        }
    }

    /// A stray record is `None`. The cluster goes on only without it.
    fn take_in(&self, record: RecordId, logged: Option<Attributed>) {
        let (latest, now) = (self.reader.latest(), self.reader.control().host().runtime.now());
        let edges = || latest.as_ref().map_or(0, |latest| latest.value.edges());
        let window = self.reader.control().read(|state| state.cluster_settings()?.window).map(Window::new);
        self.known.update(|known| {
            let time_before = known.sources.timeline().lasting_time();
            let is_of_first_import = |source| known.sources.imports().of(source).is_some_and(|it| it.rows > edges());
            if let Some(Attributed { record: Record::Batch(batch), .. }) = &logged
                && !batch.sources.iter().all(is_of_first_import)
            {
                known.backlog.note_logged(record.position, batch.updates.len() as u64, now);
            }
            known.backlog.note_cutoff(latest.as_ref().map_or(0, |latest| latest.stamp.cutoff), now);
            let note_mark = |mark| known.marks.note(record.position, mark);
            let outcome = logged.map(|logged| known.sources.take_in_noting(record.position, logged, note_mark));
            if known.recent.len() == KEPT_MAX {
                known.recent.pop_front();
            }
            let (timeline, outcome) = (known.sources.timeline_mut(), outcome.filter(|it| *it != Ok(Tally::default())));
            known.recent.push_back((record.checksum, timeline.stream_time(), outcome.map(Box::new)));
            // What a file's dates have ended counts again once that is undone, and only the leader can read it back.
            let time = timeline.lasting_time();
            let stepped = window.filter(|window| time / window.step() > time_before / window.step());
            if let Some(expired) = stepped.and_then(|window| window.latest_expired(time)) {
                timeline.expire(expired);
            }
            known.position = record.position;
        });
    }

    /// Returns a copy, if the log is not read up to `overdue`, or later falls behind the supersteps. It may be
    /// long, trimmed or damaged.
    async fn await_later_copy(&self, mut overdue: Position) -> (Position, Sources) {
        let runtime = &self.reader.control().host().runtime;
        loop {
            while self.position() < overdue {
                let copy = match self.reader.copy_sources(LAG_MAX).await {
                    Ok(copy) => Some(copy),
                    Err(_) => self.copy_from_checkpoint().await,
                };
                match copy {
                    Some((position, sources)) if self.position() < overdue.min(position) => return (position, sources),
                    _ => runtime.sleep(RETRY_PAUSE).await,
                }
            }
            overdue = self.declared();
            runtime.sleep(LAG_MAX).await;
        }
    }

    /// From the newest that can be read, unless the log has been read as far.
    async fn copy_from_checkpoint(&self) -> Option<(Position, Sources)> {
        let control = self.reader.control();
        let mut kept = control.read(|state| Vec::from_iter(state.checkpoints().cloned()));
        kept.sort_by_key(|checkpoint| Reverse(checkpoint.cutoff));
        for checkpoint in kept.iter().take_while(|checkpoint| checkpoint.cutoff > self.position()) {
            let (host, key) = (control.host(), checkpoint.key_of(&checkpoint.sequencer_name()));
            if let Some(Ok(object)) = host.runtime.within(STORE_LIMIT, host.store.get(&key)).await
                && let Ok(sources) = (self.read_sources)(checkpoint, &object)
            {
                return Some((checkpoint.cutoff, sources));
            }
        }
        None
    }

    fn position(&self) -> Position {
        self.known.with(|known| known.position)
    }

    fn declared(&self) -> Position {
        self.reader.control().read(|state| state.declared().cutoff)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use async_trait::async_trait;
    use bytes::Bytes;
    use itertools::Itertools;
    use tidewater_host::{Entry, Host, Log, LogError, LogReader};
    use tidewater_model::{Batch, Change, Source};
    use tidewater_testkit::example_cluster;

    use super::*;
    use crate::Frontend;

    /// One gateway's view of the log, which has other bytes at some positions. Its readers fail once that changes.
    struct Distorted {
        log: Arc<dyn Log>,
        shown: Arc<Watched<BTreeMap<Position, Bytes>>>,
    }

    struct DistortedReader {
        reader: Box<dyn LogReader>,
        shown: Arc<Watched<BTreeMap<Position, Bytes>>>,
        at_start: BTreeMap<Position, Bytes>,
    }

    #[async_trait]
    impl Log for Distorted {
        async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
            self.log.append(payload).await
        }

        async fn end_hint(&self) -> Result<Position, LogError> {
            self.log.end_hint().await
        }

        async fn check_appends(&self) -> Result<(), LogError> {
            self.log.check_appends().await
        }

        fn read_after(&self, position: Position) -> Box<dyn LogReader> {
            let (shown, at_start) = (Arc::clone(&self.shown), self.shown.with(|shown| shown.clone()));
            Box::new(DistortedReader { reader: self.log.read_after(position), shown, at_start })
        }

        async fn trim_before(&self, position: Position) -> Result<(), LogError> {
            self.log.trim_before(position).await
        }
    }

    #[async_trait]
    impl LogReader for DistortedReader {
        async fn next(&mut self) -> Result<Entry, LogError> {
            let Entry { position, payload } = self.reader.next().await?;
            if self.shown.with(|shown| *shown != self.at_start) {
                return Err(LogError::Untrustworthy("it has changed".into()));
            }
            Ok(Entry { position, payload: self.at_start.get(&position).cloned().unwrap_or(payload) })
        }
    }

    fn flag(seq: u64) -> Bytes {
        Record::Batch(Batch::numbered(Source::new("desk").unwrap(), seq, [Change::Flag(1)])).encode()
    }

    /// The ids that a gateway takes for used, once the log has 1 and then 3, if it was shown `instead` for the first.
    fn ids_taken_for_used(instead: Bytes, is_put_back: bool) -> Vec<u64> {
        let cluster = example_cluster(1);
        let host = cluster.host();
        cluster.block_on(async {
            let other = Frontend::connect(host.clone()).await.unwrap();
            let shown = Arc::<Watched<BTreeMap<_, _>>>::default();
            shown.update(|shown| shown.insert(1, instead));
            let updates = Arc::new(Distorted { log: Arc::clone(&host.updates), shown: Arc::clone(&shown) });
            let reader = Frontend::connect(Host { updates, ..host.clone() }).await.unwrap().reader;
            let outcomes = Outcomes::follow(&reader, |_, _| Err(FormatError::Malformed("checkpoint")));
            assert_eq!(other.writer.append(flag(1)).await, Ok(1));
            host.runtime.sleep(10 * LAG_MAX).await;
            if is_put_back {
                shown.update(BTreeMap::clear);
            }
            let end = other.writer.append(flag(3)).await.unwrap();
            let used = |sources: &Sources| sources.seen().flat_map(|(_, run)| run).sorted().collect();
            outcomes.look(end, used).await.unwrap().1
        })
    }

    #[test]
    fn a_record_that_only_the_gateway_cannot_read_still_uses_its_ids() {
        // Its version, as a later release might write it, and its last byte.
        for (index, is_put_back) in itertools::iproduct!([4, flag(1).len() - 1], [false, true]) {
            let mut unreadable = flag(1).to_vec();
            unreadable[index] ^= 0x40;
            assert_eq!(ids_taken_for_used(unreadable.into(), is_put_back), [1, 3], "byte {index}, {is_put_back}");
        }
    }

    #[test]
    fn a_record_that_the_log_no_longer_has_uses_no_id() {
        assert_eq!(ids_taken_for_used(flag(2), true), [1, 3]);
    }
}
