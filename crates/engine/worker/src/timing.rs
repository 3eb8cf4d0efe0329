//! Where the time of a superstep or a recovery went, for whoever asks why one was slow.

use std::sync::Arc;
use std::time::Duration;

use tidewater_compute::exchange::Peers;
use tidewater_host::Runtime;
use tidewater_model::Superstep;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::results::Traffic;

use crate::leader::SuperstepPlan;
use crate::limits::timing::SLOW;

pub(crate) struct PhaseTimer {
    runtime: Arc<dyn Runtime>,
    began: Duration,
    phase_began: Duration,
    phases: Vec<(&'static str, Duration)>,
}

impl PhaseTimer {
    pub(crate) fn start(runtime: &Arc<dyn Runtime>) -> Self {
        Self { runtime: Arc::clone(runtime), began: runtime.now(), phase_began: runtime.now(), phases: Vec::new() }
    }

    pub(crate) fn end(&mut self, phase: &'static str) {
        let now = self.runtime.now();
        self.phases.push((phase, now - std::mem::replace(&mut self.phase_began, now)));
    }

    pub(crate) fn elapsed(&self) -> Duration {
        self.runtime.now() - self.began
    }

    pub(crate) fn log_loading(&self, vertices: u64) {
        tracing::info!(vertices, took = ?self.elapsed(), "loaded: {:.1?}", self.phases);
    }

    pub(crate) fn log_placing(&self, peers: &Peers) {
        let (waited, bytes_sent) = (peers.waited(), peers.bytes_sent(Traffic::Migration));
        tracing::info!(name: "imports placed", ?waited, bytes_sent, "placed an import: {:.1?}", self.phases);
    }

    pub(crate) fn log_repair(&self, epoch: &Epoch, stable: Superstep, adopted: usize) {
        let (epoch, term) = epoch.version();
        tracing::info!(name: "repairs", epoch, term, stable, adopted, "repaired the epoch: {:.1?}", self.phases);
    }

    pub(crate) fn log_record(&self) {
        tracing::debug!("logged: {:.1?}", self.phases);
    }

    pub(crate) fn log(&self, plan: &SuperstepPlan) {
        let (superstep, barrier, phases) = (plan.superstep, plan.barrier, &self.phases);
        if self.elapsed() > SLOW {
            tracing::info!(superstep, ?barrier, "a slow superstep: {phases:.1?}");
        } else {
            tracing::debug!(superstep, ?barrier, "{phases:.1?}");
        }
    }
}

/// How long supersteps are taking, which the network's thread tells the coordinators.
#[derive(Debug, Default)]
pub(crate) struct Pace {
    /// When the present superstep, or recovery, began.
    began: Option<Duration>,
    /// When the last one ended, and how long it took.
    last: (Duration, Duration),
}

impl Pace {
    pub(crate) fn begin(&mut self, now: Duration) {
        self.began.get_or_insert(now);
    }

    pub(crate) fn end(&mut self, now: Duration) {
        self.last = (now, now - self.began.take().unwrap_or(now));
    }

    /// A long superstep goes on counting for as long again, since the next is likely to be as long.
    pub(crate) fn at(&self, now: Duration) -> Duration {
        let (ended, took) = self.last;
        let present = now.saturating_sub(self.began.unwrap_or(now));
        if now < ended + took { present.max(took) } else { present }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_superstep_goes_on_counting_for_as_long_again() {
        let mut pace = Pace::default();
        pace.begin(Duration::from_secs(10));
        pace.end(Duration::from_secs(14));
        assert_eq!([17, 18].map(|now| pace.at(Duration::from_secs(now)).as_secs()), [4, 0]);
    }
}
