//! What all requests share.

use std::convert::Infallible;
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tidewater_api::Wanted;
use tidewater_engine::{
    self as engine, Answer, ControlError, Epoch, Health, Intent, Monitor, Present, ReadError, Reader, SharedStore,
    Summary,
};
use tidewater_host::Host;
use tidewater_inquiry::Scorers;
use tokio::sync::{Semaphore, SetOnce};
use tokio::time::{sleep, timeout};

use crate::admission::Admission;
use crate::budget::Budgets;
use crate::imports::Unapplied;
use crate::limits::{CHUNK_CHECKS_MAX, WAIT_MAX};
use crate::metrics::Metrics;
use crate::parse::Clock;
use crate::permits::Permits;
use crate::pins::Pins;
use crate::refusal::Refusal;
use crate::security::audit::Audit;
use crate::security::tokens::{TokenFault, TokenFile};
use crate::shared_pins::SharedPins;
use crate::timeline::Timeline;

/// How long a write waits for a cluster that is just starting.
const START_WAIT: Duration = Duration::from_secs(5);
const SWEEP_EVERY: Duration = Duration::from_secs(1);

pub struct Shared {
    pub host: Host,
    pub scorers: Scorers,
    pub tokens: Option<TokenFile>,
    pub audit: Audit,
    pub metrics: Metrics,
    pub budgets: Budgets,
    /// Half the cores, so that parsing leaves room for reads.
    pub parsers: Semaphore,
    pub chunk_checks: Semaphore,
    /// Held until a chunk is in the log, where the next will find it.
    pub unapplied: tokio::sync::Mutex<Unapplied>,
    pub timeline: Timeline,
    pub pins: Pins,
    pub shared_pins: SharedPins,
    permits: Permits,
    admission: Mutex<Admission>,
    reader: SetOnce<Reader>,
    monitor: SetOnce<Monitor>,
}

impl Shared {
    pub fn new(host: Host, tokens: Option<TokenFile>, audit: Audit, budgets: Budgets, scorers: Scorers) -> Self {
        let metrics = Metrics::new();
        Self {
            host,
            scorers,
            tokens,
            audit,
            budgets,
            parsers: Semaphore::new(std::thread::available_parallelism().map_or(1, NonZero::get).div_ceil(2)),
            chunk_checks: Semaphore::new(CHUNK_CHECKS_MAX),
            unapplied: tokio::sync::Mutex::default(),
            timeline: Timeline::new(metrics.freshness.clone()),
            metrics,
            pins: Pins::default(),
            shared_pins: SharedPins::default(),
            permits: Permits::default(),
            admission: Mutex::default(),
            reader: SetOnce::new(),
            monitor: SetOnce::new(),
        }
    }

    /// Joins the cluster, and stays with it for as long as the control log can be followed.
    pub async fn follow_cluster(&self) -> ControlError {
        let reader = match Reader::connect(self.host.clone()).await {
            Ok(reader) => reader,
            Err(error) => return error,
        };
        let is_first = self.monitor.set(Monitor::start(&self.host, &reader)).is_ok();
        assert!(is_first && self.reader.set(reader.clone()).is_ok(), "a gateway joins its cluster once");
        tokio::select! {
            failure = self.timeline.follow(&reader) => failure,
            never = self.sweep(&reader) => match never {},
        }
    }

    pub async fn follow_tokens(&self) -> Infallible {
        let Some(tokens) = &self.tokens else { return std::future::pending().await };
        tokens.follow().await
    }

    pub fn token_fault(&self) -> Option<TokenFault> {
        self.tokens.as_ref()?.fault()
    }

    async fn sweep(&self, reader: &Reader) -> Infallible {
        loop {
            sleep(SWEEP_EVERY).await;
            self.pins.release_idle(Instant::now());
            self.budgets.forget_idle();
            if let (Ok(mut unapplied), Some(latest)) = (self.unapplied.try_lock(), reader.latest()) {
                unapplied.forget_until(latest.stamp.cutoff);
            }
            reader.control().read(|state| self.metrics.note_checkpoints(state));
        }
    }

    pub async fn reader(&self, wait: Duration) -> Result<&Reader, Refusal> {
        let reader = timeout(wait, self.reader.wait()).await;
        reader.map_err(|_| Refusal::unavailable("this gateway has not yet been able to read the cluster's control log"))
    }

    pub async fn store(&self) -> Result<&SharedStore, Refusal> {
        Ok(self.reader(START_WAIT).await?.store())
    }

    /// Puts a question to the cluster, and explains any failure.
    pub async fn read<'a, T, Reading: Future<Output = Result<T, ReadError>>>(
        &'a self,
        wanted: Wanted,
        question: impl FnOnce(&'a Reader, engine::Wanted) -> Reading,
    ) -> Result<T, Refusal> {
        let (began, wait) = (Instant::now(), wanted.wait().min(WAIT_MAX));
        let reader = self.reader(wait).await?;
        let Wanted { min_superstep, min_cutoff, .. } = wanted;
        let wanted = engine::Wanted { min_superstep, min_cutoff, wait: wait.saturating_sub(began.elapsed()) };
        question(reader, wanted).await.map_err(|error| match (&error, self.health()) {
            (ReadError::UnknownProgram(_), _) | (_, Health::Running) => error.into(),
            (_, health) => Refusal::unavailable(format!("{error}; {health}")),
        })
    }

    /// The newest figures at hand. They are for gauges and back-pressure, never for an answer.
    pub fn latest(&self) -> Option<Answer<Arc<Summary>>> {
        self.reader.get()?.latest()
    }

    /// The same, waiting for a cluster that is just starting.
    pub async fn figures(&self) -> Result<Arc<Summary>, Refusal> {
        let wanted = engine::Wanted { min_superstep: 0, min_cutoff: 0, wait: START_WAIT };
        Ok(self.reader(START_WAIT).await?.summary(wanted).await?.value)
    }

    pub fn health(&self) -> Health {
        self.monitor.get().map_or(Health::Starting, Monitor::health)
    }

    /// How long the oldest update that no superstep has is known to have waited.
    pub fn behind(&self) -> Duration {
        self.monitor.get().map_or(Duration::ZERO, Monitor::behind)
    }

    /// The newest epoch, whether or not it has completed a superstep.
    pub fn claimed_epoch(&self) -> u64 {
        self.reader.get().map_or(0, |reader| reader.control().read(|state| state.epoch_number()))
    }

    /// The newest epoch, once this gateway has seen a superstep. Until then it could be one that came with a cold copy.
    pub async fn started_epoch(&self) -> Result<Arc<Epoch>, Refusal> {
        if self.latest().is_none() {
            self.figures().await?;
        }
        let epoch = self.reader(START_WAIT).await?.control().read(|state| state.replica.epoch.clone());
        epoch.ok_or_else(|| Refusal::unavailable("the cluster has not started"))
    }

    /// The reader, if it has connected yet.
    pub fn connected(&self) -> Option<&Reader> {
        self.reader.get()
    }

    pub fn ensure_running(&self) -> Result<(), Refusal> {
        match self.health() {
            halted @ Health::Halted(_) => Err(Refusal::unavailable(halted)),
            _ => Ok(()),
        }
    }

    /// No write is taken until it is known which times are allowed.
    pub async fn clock(&self) -> Result<Clock, Refusal> {
        let why = "the cluster has not started, or this gateway cannot reach two clocks that agree on the time";
        let present = self.reader(START_WAIT).await?.present(START_WAIT).await;
        present.map(|Present { now, time_max }| Clock { now, time_max }).ok_or_else(|| Refusal::unavailable(why))
    }

    /// The reader, if it has connected.
    pub fn connected_reader(&self) -> Option<&Reader> {
        self.reader.get()
    }

    /// Refuses a write whose ids are not its sender's to use.
    pub async fn permit(&self, intent: Intent) -> Result<(), Refusal> {
        self.permits.ensure(intent, self.reader(START_WAIT).await?, &*self.host.updates).await
    }

    /// The admission of writes, brought up to date.
    pub fn admission(&self) -> MutexGuard<'_, Admission> {
        let latest = self.latest();
        let mut admission = self.admission.lock();
        if let Some(latest) = latest {
            admission.completed(latest.stamp.cutoff, latest.value.workers.len(), latest.value.is_memory_full);
        }
        admission
    }
}
