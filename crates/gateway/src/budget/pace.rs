//! Spreading a client's work over time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::limits::PACE_BURST;

/// Allows a second of cost for each second that passes.
///
/// A client that is ahead waits instead of being refused, since a refusal costs about as much as an answer, and can be
/// asked for again at once.
pub struct Pace {
    /// When all costs so far will have been made up for. `None` if there is no limit.
    settled_at: Option<Mutex<Instant>>,
    /// A request is charged only on leaving this, so one that is given up while it waits costs nothing.
    queue: tokio::sync::Mutex<()>,
}

/// Charges the time for which it lives, however that ends.
pub struct Timer<'a> {
    pace: &'a Pace,
    began: Instant,
}

impl Pace {
    pub(super) fn new(is_limited: bool) -> Self {
        Self { settled_at: is_limited.then(|| Mutex::new(Instant::now())), queue: tokio::sync::Mutex::default() }
    }

    /// Waits until earlier costs have been nearly made up for, and adds this one.
    pub async fn admit(&self, cost: Duration) {
        let Some(settled_at) = &self.settled_at else { return };
        let _first = self.queue.lock().await;
        let settled_at = *settled_at.lock();
        if settled_at > Instant::now() + PACE_BURST {
            sleep_until(settled_at - PACE_BURST).await;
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

    pub fn timer(&self) -> Timer<'_> {
        Timer { pace: self, began: Instant::now() }
    }

    pub(super) fn is_settled(&self) -> bool {
        self.settled_at.as_ref().is_none_or(|settled_at| *settled_at.lock() <= Instant::now())
    }
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        self.pace.charge(self.began.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_client_that_is_ahead_waits_and_giving_up_is_free() {
        let (pace, began, hour) = (Pace::new(true), Instant::now(), Duration::from_secs(3600));
        futures::future::join_all((0..3).map(|_| pace.admit(PACE_BURST))).await;
        assert!(began.elapsed() >= PACE_BURST);
        pace.admit(hour).await;
        assert!((0..100).all(|_| pace.admit(hour).now_or_never().is_none()));
        assert!(*pace.settled_at.as_ref().unwrap().lock() < began + 2 * hour);
        let unlimited = Pace::new(false);
        assert!((0..100).all(|_| unlimited.admit(hour).now_or_never().is_some()));
    }
}
