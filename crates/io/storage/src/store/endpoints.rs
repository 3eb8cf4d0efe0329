//! Chooses among a store's equivalent servers, so that no call waits for one while another answers.
//!
//! A frozen S3 server accepts connections and never answers. So a read that is slow to begin is put to the next endpoint
//! too, and the first to find its object wins. A write is not raced, since its object may be large. It goes to an endpoint
//! that has just answered a read, and is repeated after a failure, by `object_store` and then at the next endpoint. So
//! any write may be carried out once more, later, and no key is ever given two different contents.
//! Nor is a listing raced: what it leaves out counts as absent, so it comes from the endpoint that takes the writes.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::path::Path as Key;
use parking_lot::Mutex;
use tidewater_host::StoreError;
use tokio::time::{Instant, timeout};

use super::server::Server;
use super::transfer::{SILENCE_LIMIT, in_time, unavailable};

/// A read is hedged once it has taken this many times as long to begin as the last one did, so that a store which is
/// merely busy is not given more to do.
const HEDGE_LATENCIES: u32 = 3;
const HEDGE_PAUSE_MIN: Duration = Duration::from_millis(100);
/// No endpoint that answers within this time lags, and none is waited for longer while another has not been asked.
const PROMPT: Duration = Duration::from_secs(1);

pub(super) type Endpoint = Arc<dyn Server>;

/// What a read is for, which decides whose word that there is no such object will do. Some stores tell each other of
/// new objects late, so one endpoint's is not enough as a rule.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Read {
    /// Callers take a missing object for lost, so every endpoint must say so. The request is also repeated where it is
    /// overdue: behind a sound endpoint there may be a dead server, which only some requests are sent to.
    Object,
    /// Those that fail or lag need not say so.
    Presence,
    /// Any answer will do. The winner takes the writes from then on, so the first is not left for a mere hiccup.
    Choice,
}

pub(super) struct Endpoints {
    all: Vec<Endpoint>,
    record: Arc<Mutex<Record>>,
}

/// How the endpoints have done lately.
struct Record {
    /// It is asked first, unless it lags. It gives way only when it fails or another takes a write, since the first
    /// listed may be the nearest, and the others may hear of its objects late.
    favourite: usize,
    /// How long the first answer to the last read took.
    latency: Duration,
    /// For each endpoint, when its last read began and how long that took. A failure counts as a silence.
    delays: Vec<Option<(Instant, Duration)>>,
}

impl Record {
    fn hedge_pause(&self) -> Duration {
        HEDGE_PAUSE_MIN.max(self.latency * HEDGE_LATENCIES)
    }

    fn lags(&self, index: usize) -> bool {
        self.delays[index].is_some_and(|(_, delay)| delay >= self.hedge_pause().clamp(PROMPT, SILENCE_LIMIT))
    }

    fn is_silent(&self, index: usize) -> bool {
        self.delays[index].is_some_and(|(_, delay)| delay >= SILENCE_LIMIT)
    }

    fn has_just_answered(&self, index: usize) -> bool {
        self.delays[index].is_some_and(|(at, delay)| at.elapsed().max(delay) < PROMPT)
    }
}

/// One call's way through the endpoints.
struct Round {
    /// Those that have neither failed nor missed the object, best first.
    open: Vec<usize>,
    has_missed: bool,
    failures: Vec<String>,
}

impl Round {
    fn close(&mut self, index: usize, error: StoreError) {
        self.open.retain(|&open| open != index);
        match error {
            StoreError::Missing(_) => self.has_missed = true,
            StoreError::Unavailable(reason) => self.failures.push(reason),
        }
    }

    fn error(self, key: &Key, needs_all: bool) -> StoreError {
        let is_missing = self.has_missed && (self.failures.is_empty() || !needs_all);
        if is_missing {
            StoreError::Missing(key.to_string())
        } else {
            StoreError::Unavailable(self.failures.join("; "))
        }
    }
}

impl Endpoints {
    pub fn new(all: Vec<Endpoint>) -> Self {
        let record = Record { favourite: 0, latency: Duration::ZERO, delays: vec![None; all.len()] };
        Self { all, record: Arc::new(Mutex::new(record)) }
    }

    /// The [name](Server::name) that they all have.
    pub fn name(&self) -> &str {
        self.all[0].name()
    }

    /// Has the endpoints race to `begin` a read, and the winner `finish` it. If that fails, the others race again.
    pub async fn read<B, T, F, G>(
        &self,
        (kind, key): (Read, &Key),
        first: Option<usize>,
        begin: impl Fn(Endpoint, Key) -> F,
        finish: impl Fn(Endpoint, B) -> G,
    ) -> Result<T, StoreError>
    where
        B: Send + 'static,
        F: Future<Output = Result<B, StoreError>> + Send + 'static,
        G: Future<Output = Result<T, StoreError>>,
    {
        let mut round = self.round(first);
        while let Some((index, begun)) = self.race(kind, &mut round, |store| begin(store, key.clone())).await {
            if let Some(answer) = self.settle(&mut round, index, finish(self.all[index].clone(), begun).await) {
                return Ok(answer);
            }
        }
        Err(round.error(key, kind == Read::Object))
    }

    pub async fn write<F>(&self, key: &Key, call: impl Fn(Endpoint) -> F) -> Result<(), StoreError>
    where
        F: Future<Output = Result<(), StoreError>>,
    {
        self.one_at_a_time(None, key, call).await
    }

    /// Asks the favourite however slow that is, and another only if it fails or is silent.
    pub async fn list<T, F>(&self, folder: &Key, call: impl Fn(Endpoint) -> F) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        let favourite = self.record.lock().favourite;
        let is_silent = self.record.lock().is_silent(favourite);
        self.one_at_a_time((!is_silent).then_some(favourite), folder, call).await
    }

    async fn one_at_a_time<T, F>(
        &self,
        mut first: Option<usize>,
        key: &Key,
        call: impl Fn(Endpoint) -> F,
    ) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        let mut round = self.round(None);
        loop {
            let next = if first.is_some() { first.take() } else { self.choose(&mut round, key).await };
            let Some(index) = next else { return Err(round.error(key, false)) };
            match call(self.all[index].clone()).await {
                Ok(answer) => {
                    self.record.lock().favourite = index;
                    return Ok(answer);
                }
                Err(error) => round.close(index, error),
            }
        }
    }

    fn round(&self, first: Option<usize>) -> Round {
        let record = self.record.lock();
        let from = first.map_or(record.favourite, |first| first % self.all.len());
        let mut open = Vec::from_iter((from..self.all.len()).chain(0..from));
        open[usize::from(first.is_some())..].sort_by_key(|&index| record.lags(index));
        Round { open, has_missed: false, failures: Vec::new() }
    }

    fn settle<T>(&self, round: &mut Round, index: usize, outcome: Result<T, StoreError>) -> Option<T> {
        let answer = outcome.map_err(|error| round.close(index, error)).ok()?;
        let mut record = self.record.lock();
        if !round.open.contains(&record.favourite) {
            record.favourite = index;
        }
        Some(answer)
    }

    /// Whether some endpoint has missed the object, and the rest are not worth waiting for.
    fn is_as_good_as_missing(&self, round: &Round) -> bool {
        round.has_missed && round.open.iter().all(|&index| self.record.lock().lags(index))
    }

    /// An endpoint that answers just now, whatever it says of the object.
    async fn choose(&self, round: &mut Round, key: &Key) -> Option<usize> {
        let best = *round.open.first().filter(|_| !self.is_as_good_as_missing(round))?;
        if round.open.len() == 1 || self.record.lock().has_just_answered(best) {
            return Some(best);
        }
        let look = |store: Endpoint| {
            let key = key.clone();
            in_time(async move {
                use object_store::Error::{NotFound, PermissionDenied};
                match store.look(&key).await {
                    Ok(_) | Err(NotFound { .. } | PermissionDenied { .. }) => Ok(()),
                    Err(error) => Err(error),
                }
            })
        };
        self.race(Read::Choice, round, look).await.map(|(index, ())| index)
    }

    /// The first success. Another endpoint is asked after each pause or failure, and all of them after a miss.
    async fn race<B, F>(&self, kind: Read, round: &mut Round, begin: impl Fn(Endpoint) -> F) -> Option<(usize, B)>
    where
        B: Send + 'static,
        F: Future<Output = Result<B, StoreError>> + Send + 'static,
    {
        let ask = |index: usize, is_repeat: bool| {
            let (began, request) = (Instant::now(), self.timed(index, begin(self.all[index].clone())));
            async move { (index, is_repeat, request.await, began.elapsed()) }
        };
        let (mut unasked, mut pending) = (round.open.clone().into_iter(), FuturesUnordered::new());
        let (mut repeats, mut repeat_pause) = (0, HEDGE_PAUSE_MIN);
        while !round.open.is_empty() {
            let count = if round.has_missed { usize::MAX } else { 1 };
            pending.extend(unasked.by_ref().take(count).map(|index| ask(index, false)));
            let pause = self.record.lock().hedge_pause();
            let pause = match unasked.len() {
                0 => pause.max(repeat_pause),
                left if kind == Read::Choice && left + 1 == self.all.len() => PROMPT,
                _ => pause.min(PROMPT),
            };
            let Ok(answer) = timeout(pause, pending.next()).await else {
                if kind == Read::Presence && self.is_as_good_as_missing(round) {
                    return None;
                } else if kind == Read::Object && unasked.len() == 0 {
                    pending.push(ask(round.open[repeats % round.open.len()], true));
                    (repeats, repeat_pause) = (repeats + 1, repeat_pause + repeat_pause / 4);
                }
                continue;
            };
            let (index, is_repeat, outcome, took) = answer?;
            if !round.has_missed && !matches!(outcome, Err(StoreError::Unavailable(_))) {
                self.record.lock().latency = took;
            }
            match outcome {
                Ok(begun) => return Some((index, begun)),
                Err(StoreError::Unavailable(_)) if is_repeat || !round.open.contains(&index) => {}
                Err(error) => round.close(index, error),
            }
        }
        None
    }

    /// Runs a request to its end even if it loses its race, since that shows who lags and who has recovered.
    fn timed<B, F>(&self, index: usize, request: F) -> impl Future<Output = F::Output> + use<B, F>
    where
        B: Send + 'static,
        F: Future<Output = Result<B, StoreError>> + Send + 'static,
    {
        let (record, began) = (Arc::clone(&self.record), Instant::now());
        let task = tokio::spawn(async move {
            let outcome = request.await;
            let delay =
                if matches!(outcome, Err(StoreError::Unavailable(_))) { SILENCE_LIMIT } else { began.elapsed() };
            let last = &mut record.lock().delays[index];
            if last.is_none_or(|(at, _)| at <= began) {
                *last = Some((began, delay));
            }
            outcome
        });
        async { task.await.map_err(unavailable)? }
    }
}
