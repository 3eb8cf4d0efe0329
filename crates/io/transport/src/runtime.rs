//! Time and tasks, from tokio.

use std::io;
use std::time::{Duration, Instant, SystemTime};

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use tidewater_host::{Lanes, Runtime};
use tokio::runtime::{Builder, Handle};

/// More than one, so that a long piece of work does not hold up a short one.
const BACKGROUND_THREADS: usize = 4;

/// [`Runtime`] over tokio.
pub struct TokioRuntime {
    started: Instant,
    io: Handle,
    /// Only its pool of threads is used. The I/O runtime's own pool syncs the log, and must keep its priority.
    background: Option<tokio::runtime::Runtime>,
    lanes: Lanes,
    expect_reuse: fn(bool),
}

impl TokioRuntime {
    /// Time and tasks driven by the current tokio runtime.
    pub fn new() -> io::Result<Self> {
        Self::with_thread_start(|| {})
    }

    /// The same, where each thread for background work first calls `start`.
    pub fn with_thread_start(start: fn()) -> io::Result<Self> {
        let background = Builder::new_current_thread()
            .thread_name("background")
            .max_blocking_threads(BACKGROUND_THREADS)
            .on_thread_start(move || {
                lower_priority();
                start();
            })
            .build()?;
        Ok(Self {
            started: Instant::now(),
            io: Handle::current(),
            background: Some(background),
            lanes: Lanes::in_turn(1),
            expect_reuse: |_| {},
        })
    }

    /// The same with these lanes, in place of a single one.
    pub fn with_lanes(mut self, lanes: Lanes) -> Self {
        self.lanes = lanes;
        self
    }

    /// The same with what [`Runtime::expect_reuse`] is to do.
    pub fn with_reuse(mut self, expect_reuse: fn(bool)) -> Self {
        self.expect_reuse = expect_reuse;
        self
    }
}

impl Runtime for TokioRuntime {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn uptime(&self) -> Duration {
        #[cfg(target_os = "linux")]
        let time = clock_gettime(ClockId::Boottime);
        // On macOS this one counts sleep, and is not the one behind `Instant`.
        #[cfg(not(target_os = "linux"))]
        let time = clock_gettime(ClockId::Monotonic);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn unix_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// This wakes the I/O thread only if no earlier timer is set.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _entered = self.io.enter();
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.io.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        if let Some(background) = &self.background {
            background.spawn_blocking(work);
        }
    }

    fn wait_while_computing(&self, work: Duration) -> BoxFuture<'static, Duration> {
        let began = Instant::now();
        let computing = self.io.spawn_blocking(move || {
            let computed = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
            let until = computed() + work;
            while computed() < until {}
            began.elapsed().saturating_sub(work)
        });
        // It fails only when the node is shutting down.
        Box::pin(async { computing.await.unwrap_or_default() })
    }

    fn resident_bytes(&self) -> u64 {
        memory_stats::memory_stats().map_or(0, |usage| usage.physical_mem as u64)
    }

    fn expect_reuse(&self, is_expected: bool) {
        (self.expect_reuse)(is_expected);
    }

    fn lanes(&self) -> Lanes {
        self.lanes.clone()
    }
}

impl Drop for TokioRuntime {
    fn drop(&mut self) {
        // A plain drop would wait for the work, which asynchronous code may not do.
        if let Some(background) = self.background.take() {
            background.shutdown_background();
        }
    }
}

/// Leaves this thread about a tenth of a core that a superstep also wants: enough for a checkpoint to finish.
fn lower_priority() {
    // Elsewhere a priority belongs to the whole process.
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(10)
    {
        tracing::warn!("background work keeps its priority: {error}");
    }
}
