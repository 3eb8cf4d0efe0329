//! Spreading a client's work over time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::limits::RATE_BURST;

/// Allows a second of cost for each second that passes.
///
/// A client that is ahead waits instead of being refused, since a refusal costs about as much as an answer, and can be
/// asked for again at once.
pub struct RateLimiter {
    /// When all costs so far will have been made up for. `None` if there is no limit.
    settled_at: Option<Mutex<Instant>>,
    /// A request is charged only on leaving this, so one that is given up while it waits costs nothing.
    queue: tokio::sync::Mutex<()>,
}

/// Charges the time for which it lives, however that ends.
pub struct Timer<'a> {
    limiter: &'a RateLimiter,
    began: Instant,
}

impl RateLimiter {
    pub(super) fn new(is_limited: bool) -> Self {
        Self { settled_at: is_limited.then(|| Mutex::new(Instant::now())), queue: tokio::sync::Mutex::default() }
    }

    /// Waits until earlier costs have been nearly made up for, and adds this one.
    pub async fn admit(&self, cost: Duration) {
        let Some(settled_at) = &self.settled_at else { return };
        let _first = self.queue.lock().await;
        let settled_at = *settled_at.lock();
        if settled_at > Instant::now() + RATE_BURST {
            sleep_until(settled_at - RATE_BURST).await;
        }
        self.charge(cost);
    }

    /// Adds a cost that was not known beforehand.
    pub fn charge(&self, cost: Duration) {
        if let Some(settled_at) = &self.settled_at {
            let mut settled_at = settled_at.lock();
            *settled_at = Instant::now().max(*settled_at) + cost;
        }
    }

    /// Adds a cost unless that would take the client further ahead than `burst`. Returns whether it did.
    pub fn try_charge(&self, cost: Duration, burst: Duration) -> bool {
        let Some(settled_at) = &self.settled_at else { return true };
        let (mut settled_at, now) = (settled_at.lock(), Instant::now());
        let later = now.max(*settled_at) + cost;
        if later <= now + burst {
            *settled_at = later;
        }
        later <= now + burst
    }

    /// Takes back a cost that was not incurred after all.
    pub fn refund(&self, cost: Duration) {
        if let Some(settled_at) = &self.settled_at {
            *settled_at.lock() -= cost;
        }
    }

    /// Begins to measure time that is to be charged.
    pub fn timer(&self) -> Timer<'_> {
        Timer { limiter: self, began: Instant::now() }
    }

    pub(super) fn is_settled(&self) -> bool {
        self.settled_at.as_ref().is_none_or(|settled_at| *settled_at.lock() <= Instant::now())
    }
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        self.limiter.charge(self.began.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_client_that_is_ahead_waits_and_giving_up_is_free() {
        let (limiter, began, hour) = (RateLimiter::new(true), Instant::now(), Duration::from_secs(3600));
        futures::future::join_all((0..3).map(|_| limiter.admit(RATE_BURST))).await;
        assert!(began.elapsed() >= RATE_BURST);
        limiter.admit(hour).await;
        assert!((0..100).all(|_| limiter.admit(hour).now_or_never().is_none()));
        assert!(*limiter.settled_at.as_ref().unwrap().lock() < began + 2 * hour);
        let unlimited = RateLimiter::new(false);
        assert!((0..100).all(|_| unlimited.admit(hour).now_or_never().is_some()));
    }
}
