//! A log whose failed appends may land late or twice, and whose end may seem to go back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use event_listener::Event;
use parking_lot::Mutex;
use tidewater_host::{Entry, Log, LogError, LogReader, Watched};
use tidewater_model::Position;

use super::observer::copy_for_record;
use super::{NO_SPACE, Parties, World};

pub(crate) const RECORDS_READ: &str = "records read from the update log";
pub(crate) const REFUSED_APPENDS: &str = "records that found no room";
/// How long a record takes to reach a reader, besides the network. It leaves time to react to what was appended.
const FETCH_TIME: Duration = Duration::from_millis(2);
const LATE_RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(1), Duration::from_secs(8));

/// A record, and when it became durable.
#[derive(Clone, Debug)]
pub(crate) struct Logged {
    pub at: Duration,
    pub payload: Bytes,
}

/// The log itself. Trimming only hides records, so that the checks can still read them.
pub(crate) struct SimLog {
    pub(super) party: Parties,
    /// Whether it is only a record of what real voters have committed. Falsifying it ends that.
    is_record: Arc<Watched<bool>>,
    records: Mutex<Vec<Logged>>,
    trimmed_before: Mutex<Position>,
    trimmed_at: Mutex<Duration>,
    grown: Event,
    /// How many bytes of untrimmed records it has room for. `None` is without end.
    pub size: Mutex<Option<u64>>,
    /// Whether it is what a deposed leader has, which answers questions and can commit nothing.
    pub is_deposed: AtomicBool,
}

impl SimLog {
    pub(super) fn new(party: Parties, is_record: &Arc<Watched<bool>>) -> Self {
        let (records, trimmed_before, trimmed_at, grown, size, is_deposed) = Default::default();
        Self { party, is_record: Arc::clone(is_record), records, trimmed_before, trimmed_at, grown, size, is_deposed }
    }

    /// The first so many records, kept apart from now on.
    pub(crate) fn copy(&self, end: Position) -> Arc<Self> {
        self.falsify();
        let records = Mutex::new(self.records.lock()[..end as usize].to_vec());
        Arc::new(Self { records, ..Self::new(self.party, &self.is_record) })
    }

    fn falsify(&self) {
        self.is_record.update_if(std::mem::take);
    }

    pub(super) fn get(&self, position: Position) -> Option<Bytes> {
        self.records.lock().get(position as usize - 1).map(|record| record.payload.clone())
    }

    pub(crate) fn end(&self) -> Position {
        self.records.lock().len() as Position
    }

    pub(crate) fn records(&self) -> Vec<Logged> {
        self.records.lock().clone()
    }

    /// The position before which records have been trimmed, and when that last rose.
    pub(crate) fn last_trim(&self) -> (Position, Duration) {
        (*self.trimmed_before.lock(), *self.trimmed_at.lock())
    }

    /// How many records a real log would still hold.
    pub(crate) fn untrimmed(&self) -> u64 {
        self.end() - self.trimmed_before.lock().saturating_sub(1)
    }

    /// How many it held just after its last trim, unless that was before `since`.
    pub(crate) fn left_by_trim(&self, since: Duration) -> Option<u64> {
        let (position, at) = self.last_trim();
        let end = self.records.lock().partition_point(|record| record.at <= at) as Position;
        (at >= since).then(|| end - position.saturating_sub(1))
    }

    /// Their size.
    pub(crate) fn bytes(&self) -> u64 {
        let untrimmed = self.untrimmed() as usize;
        self.records.lock().iter().rev().take(untrimmed).map(|record| record.payload.len() as u64).sum()
    }

    fn append(&self, world: &World, payload: &[u8]) -> Result<Position, LogError> {
        self.ensure_room(world, payload).map(|()| self.add(world, payload))
    }

    fn ensure_room(&self, world: &World, payload: &[u8]) -> Result<(), LogError> {
        if self.size.lock().is_some_and(|size| self.bytes() + payload.len() as u64 > size) {
            world.observer.count(REFUSED_APPENDS, 1_u64);
            return Err(LogError::Unavailable(NO_SPACE.into()));
        }
        Ok(())
    }

    pub(super) fn trim(&self, world: &World, position: Position) {
        let mut trimmed_before = self.trimmed_before.lock();
        world.observer.count("records trimmed", position.saturating_sub(1.max(*trimmed_before)));
        if position > *trimmed_before {
            (*trimmed_before, *self.trimmed_at.lock()) = (position, world.now());
        }
    }

    /// Waits for a record, as only the simulator can: with no delay and through any partition.
    pub(crate) async fn record(&self, position: Position) -> Bytes {
        loop {
            if let Some(payload) = self.get(position) {
                return payload;
            }
            self.grown.listen().await;
        }
    }

    /// Changes or removes records that were acknowledged, as no sound log does.
    pub(crate) fn tamper(&self, change: impl FnOnce(&mut Vec<Logged>)) {
        self.falsify();
        change(&mut self.records.lock());
    }

    /// Appends at once, whatever it is.
    pub(crate) fn push(&self, world: &World, payload: &[u8]) -> Position {
        self.falsify();
        self.add(world, payload)
    }

    pub(super) fn add(&self, world: &World, payload: &[u8]) -> Position {
        self.records.lock().push(Logged { at: world.now(), payload: copy_for_record(payload) });
        self.grown.notify(usize::MAX);
        world.activity.notify(usize::MAX);
        self.end()
    }
}

/// One node's way to a log.
#[derive(Clone)]
pub(super) struct LogClient {
    pub world: Arc<World>,
    pub party: Parties,
    pub log: Arc<SimLog>,
}

impl LogClient {
    async fn request<T: Send + 'static>(
        &self,
        act: impl FnOnce(&SimLog, &World) -> T + Send + 'static,
    ) -> Result<T, LogError> {
        let log = Arc::clone(&self.log);
        let outcome = self.world.request((self.party, log.party), move |world| act(&log, world)).await;
        outcome.ok_or_else(|| LogError::Unavailable("no answer".into()))
    }

    pub(super) fn is_muted(&self) -> bool {
        self.log.is_deposed.load(Ordering::Relaxed)
            || self.world.mute.lock().is_some_and(|(nodes, logs)| nodes.meets(self.party) && logs.meets(self.log.party))
    }

    /// Why a script would have this append refused.
    pub(super) fn refusal(&self, payload: &[u8]) -> Option<LogError> {
        self.is_muted().then(muted).or_else(|| self.log.ensure_room(&self.world, payload).err())
    }

    /// A real client's own retry, which outlives the failure that it reported.
    fn retry_late(&self, payload: Bytes) {
        let Self { world, party, log } = self.clone();
        self.world.spawn(async move {
            world.sleep_between(LATE_RETRY_DELAYS.0, LATE_RETRY_DELAYS.1).await;
            if world.travel(party, log.party).await {
                world.observer.count("failed appends that landed later", 1_u64);
                drop(log.append(&world, &payload));
            }
        });
    }
}

#[async_trait]
impl Log for LogClient {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        if self.is_muted() {
            return self.request(|_, _| Err(muted())).await?;
        }
        let copy = payload.clone();
        let outcome = self.request(move |log, world| log.append(world, &copy)).await.and_then(|outcome| outcome);
        if outcome.is_err() && self.world.rng().u8(..3) == 0 {
            self.retry_late(payload);
        }
        outcome
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        let mut rng = self.world.rng();
        self.request(move |log, _| if rng.u8(..3) == 0 { rng.u64(..=log.end()) } else { log.end() }).await
    }

    async fn proven_end(&self, filler: Bytes) -> Result<Position, LogError> {
        // A script mutes a node to keep it from any proof of the end.
        if self.is_muted() { self.append(filler).await } else { self.request(|log, _| log.end()).await }
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        Ok(())
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        Box::new(Cursor { client: self.clone(), position, fetched: position })
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        self.request(move |log, world| log.trim(world, position)).await
    }
}

fn muted() -> LogError {
    LogError::Unavailable("it refuses appends".into())
}

struct Cursor {
    client: LogClient,
    position: Position,
    /// The records up to here have crossed the network.
    fetched: Position,
}

#[async_trait]
impl LogReader for Cursor {
    async fn next(&mut self) -> Result<Entry, LogError> {
        let (LogClient { world, party, log }, position) = (&self.client, self.position + 1);
        let payload = log.record(position).await;
        while self.fetched < position {
            let end = log.end();
            world.sleep(FETCH_TIME).await;
            if world.travel(*party, log.party).await && world.travel(log.party, *party).await {
                if position < *log.trimmed_before.lock() {
                    return Err(LogError::Trimmed(position));
                }
                self.fetched = world.rng().u64(position..=end);
            } else {
                world.sleep(FETCH_TIME * 50).await;
            }
        }
        world.observer.count(RECORDS_READ, log.party == Parties::UPDATES);
        self.position = position;
        Ok(Entry { position, payload })
    }
}
