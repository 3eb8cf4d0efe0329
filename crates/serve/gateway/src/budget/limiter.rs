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
    /// `None` if there is no limit.
    debt: Option<Mutex<Debt>>,
    /// A request is charged only on leaving this, so one that is given up while it waits costs nothing.
    queue: tokio::sync::Mutex<()>,
}

struct Debt {
    /// When nothing was last owed,
    began_at: Instant,
    /// and when all costs so far will have been made up for.
    settled_at: Instant,
}

impl Debt {
    fn add(&mut self, cost: Duration, now: Instant) {
        if self.settled_at < now {
            *self = Self { began_at: now, settled_at: now };
        }
        self.settled_at += cost;
    }
}

/// Charges the time for which it lives, however that ends.
pub struct Timer<'a> {
    limiter: &'a RateLimiter,
    began: Instant,
}

impl RateLimiter {
    pub(super) fn new(is_limited: bool) -> Self {
        let debt = Debt { began_at: Instant::now(), settled_at: Instant::now() };
        Self { debt: is_limited.then(|| Mutex::new(debt)), queue: tokio::sync::Mutex::default() }
    }

    /// Waits until earlier costs have been nearly made up for, and adds this one.
    pub async fn admit(&self, cost: Duration) {
        let Some(debt) = &self.debt else { return };
        let _first = self.queue.lock().await;
        let settled_at = debt.lock().settled_at;
        if settled_at > Instant::now() + RATE_BURST {
            sleep_until(settled_at - RATE_BURST).await;
        }
        self.charge(cost);
    }

    /// Adds a cost that was not known beforehand.
    pub fn charge(&self, cost: Duration) {
        if let Some(debt) = &self.debt {
            debt.lock().add(cost, Instant::now());
        }
    }

    /// Adds a cost unless that would take the client further ahead than `burst`. Returns whether it did.
    pub fn try_charge(&self, cost: Duration, burst: Duration) -> bool {
        let Some(debt) = &self.debt else { return true };
        let (mut debt, now) = (debt.lock(), Instant::now());
        let fits = now.max(debt.settled_at) + cost <= now + burst;
        if fits {
            debt.add(cost, now);
        }
        fits
    }

    /// Takes back a cost that was not incurred after all.
    pub fn refund(&self, cost: Duration) {
        if let Some(debt) = &self.debt {
            debt.lock().settled_at -= cost;
        }
    }

    pub fn timer(&self) -> Timer<'_> {
        Timer { limiter: self, began: Instant::now() }
    }

    pub(super) fn is_settled(&self) -> bool {
        self.debt.as_ref().is_none_or(|debt| debt.lock().settled_at <= Instant::now())
    }

    /// For how long its client has used all of its rate, as of its last cost.
    pub(super) fn spent_for(&self) -> Duration {
        self.debt.as_ref().map_or(Duration::ZERO, |debt| debt.lock().began_at.elapsed())
    }

    #[cfg(test)]
    pub(super) fn pretend_spent_for(&self, time: Duration) {
        let now = Instant::now();
        *self.debt.as_ref().unwrap().lock() =
            Debt { began_at: now - time, settled_at: now + 10 * RATE_BURST * u32::from(!time.is_zero()) };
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
        assert!(limiter.debt.as_ref().unwrap().lock().settled_at < began + 2 * hour);
        let unlimited = RateLimiter::new(false);
        assert!((0..100).all(|_| unlimited.admit(hour).now_or_never().is_some()));
    }
}
