//! Long computations in short slices, measured in work and not in time, so that a seed replays them.
//!
//! The computation is an ordinary `async` function that charges its work to a [`Budget`]. The compiler turns it into
//! the state machine that we would otherwise write by hand; no runtime is involved.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

/// The work that is left in this slice, in edges looked at.
#[derive(Clone, Debug, Default)]
pub(super) struct Budget(Arc<AtomicI64>);

impl Budget {
    pub(super) fn refill(&self, work: u64) {
        self.0.store(work as i64, Relaxed);
    }

    #[inline]
    pub(super) fn charge(&self, work: usize) {
        // Only one thread at a time holds a policy, so this need not be one atomic step.
        self.0.store(self.0.load(Relaxed) - work as i64, Relaxed);
    }

    #[inline]
    pub(super) fn is_spent(&self) -> bool {
        self.0.load(Relaxed) <= 0
    }

    /// Charges for some work, and waits for the next slice if this one is spent.
    #[inline]
    pub(super) fn spend(&self, work: usize) -> impl Future<Output = ()> {
        self.charge(work);
        poll_fn(|_| if self.is_spent() { Poll::Pending } else { Poll::Ready(()) })
    }
}

/// A computation that waits for nothing but its budget.
pub(super) struct Resumable<T>(Pin<Box<dyn Future<Output = T> + Send>>);

impl<T> Resumable<T> {
    pub(super) fn new(computation: impl Future<Output = T> + Send + 'static) -> Self {
        Self(Box::pin(computation))
    }

    /// Runs until the result is there, or the budget is spent.
    pub(super) fn resume(&mut self) -> Option<T> {
        match self.0.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => Some(result),
            Poll::Pending => None,
        }
    }
}
