//! Time and tasks.

use std::pin::pin;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, select};

use crate::Lanes;

/// Time and tasks. Time only paces work and raises suspicion: no promise rests on it.
///
/// ```
/// # use std::time::Duration;
/// # use futures::future::{BoxFuture, FutureExt, pending, ready};
/// # use tidewater_host::Runtime;
/// /// Every wait is over at once, and all work is done on the spot.
/// struct Immediate;
///
/// impl Runtime for Immediate {
///     fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
///         ready(()).boxed()
///     }
///
///     fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
///         work();
///     }
///
///     // And so on.
/// #   fn now(&self) -> Duration { Duration::ZERO }
/// #   fn unix_time(&self) -> Duration { Duration::ZERO }
/// #   fn spawn(&self, task: BoxFuture<'static, ()>) { task.now_or_never(); }
/// #   fn wait_while_computing(&self, _: Duration) -> BoxFuture<'static, Duration> { ready(Duration::ZERO).boxed() }
/// #   fn resident_bytes(&self) -> u64 { 0 }
/// }
///
/// let runtime: &dyn Runtime = &Immediate;
/// assert_eq!(runtime.offload(|| 6 * 7).now_or_never(), Some(42));
/// assert_eq!(runtime.within(Duration::from_secs(1), pending::<()>()).now_or_never(), Some(None));
/// ```
pub trait Runtime: Send + Sync {
    /// The time since some moment before this node started. It never goes back.
    fn now(&self) -> Duration;

    /// The same from another moment, and counting the time for which the machine was asleep, as far as it knows.
    fn uptime(&self) -> Duration {
        self.now()
    }

    /// The time since 1970 by this node's clock, which may be wrong, and may jump either way.
    fn unix_time(&self) -> Duration;

    /// Completes after `duration`. It may be made and awaited on any thread.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Runs a task that never computes for long, beside the network.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs a long computation where it holds up neither supersteps nor reads.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// Keeps a processor busy for `work`, at the priority of supersteps. Returns how much longer than that it took.
    fn wait_while_computing(&self, work: Duration) -> BoxFuture<'static, Duration>;

    /// The memory that this node uses, in bytes.
    fn resident_bytes(&self) -> u64;

    /// Says whether work is under way that takes and frees the same large buffers over and over. Their memory may then be
    /// kept for a moment, and not be asked of the system each time.
    fn expect_reuse(&self, _is_expected: bool) {}

    /// The lanes among which a worker shares its supersteps. Their number never changes.
    fn lanes(&self) -> Lanes {
        Lanes::in_turn(1)
    }
}

impl dyn Runtime {
    /// The future's output, unless `limit` passes first.
    pub async fn within<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        match select(pin!(future), self.sleep(limit)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// [`Runtime::spawn_blocking`], with a result. Work that has not begun when this is dropped is left undone.
    pub async fn offload<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        self.spawn_blocking(Box::new(move || {
            if !sender.is_canceled() {
                drop(sender.send(work()));
            }
        }));
        match receiver.await {
            Ok(output) => output,
            // Work is dropped undone only when the node is shutting down.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }
}
