//! Where a superstep's time went, for whoever asks why one was slow.

use std::sync::Arc;
use std::time::Duration;

use tidewater_host::Runtime;

use crate::lead::Order;

/// Supersteps that take longer than this are logged as information, and the others only for debugging.
const SLOW: Duration = Duration::from_millis(500);

pub(super) struct Laps {
    runtime: Arc<dyn Runtime>,
    began: Duration,
    lap_began: Duration,
    laps: Vec<(&'static str, Duration)>,
}

impl Laps {
    pub(super) fn start(runtime: &Arc<dyn Runtime>) -> Self {
        Self { runtime: Arc::clone(runtime), began: runtime.now(), lap_began: runtime.now(), laps: Vec::new() }
    }

    pub(super) fn end(&mut self, phase: &'static str) {
        let now = self.runtime.now();
        self.laps.push((phase, now - std::mem::replace(&mut self.lap_began, now)));
    }

    pub(super) fn elapsed(&self) -> Duration {
        self.runtime.now() - self.began
    }

    pub(super) fn log(&self, order: &Order) {
        let (superstep, cut, laps) = (order.superstep, order.cut, &self.laps);
        if self.elapsed() > SLOW {
            tracing::info!(superstep, ?cut, "a slow superstep: {laps:.1?}");
        } else {
            tracing::debug!(superstep, ?cut, "{laps:.1?}");
        }
    }
}
