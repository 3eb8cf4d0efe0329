//! Where the time of a superstep or a recovery went, for whoever asks why one was slow.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tidewater_exchange::Peers;
use tidewater_host::Runtime;
use tidewater_model::{Rank, Superstep};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::results::Traffic;

use crate::leader::SuperstepPlan;
use crate::limits::timing::SLOW;

pub(crate) struct PhaseTimer {
    runtime: Arc<dyn Runtime>,
    began: Duration,
    phase_began: Duration,
    phases: Vec<(&'static str, Duration)>,
    /// What it times, if that may take so long that each slow phase is logged as it ends.
    subject: Option<&'static str>,
}

impl PhaseTimer {
    pub(crate) fn start(runtime: &Arc<dyn Runtime>) -> Self {
        Self {
            runtime: Arc::clone(runtime),
            began: runtime.now(),
            phase_began: runtime.now(),
            phases: Vec::new(),
            subject: None,
        }
    }

    pub(crate) fn start_aloud(runtime: &Arc<dyn Runtime>, subject: &'static str) -> Self {
        Self { subject: Some(subject), ..Self::start(runtime) }
    }

    pub(crate) fn end(&mut self, phase: &'static str) {
        let now = self.runtime.now();
        let took = now - std::mem::replace(&mut self.phase_began, now);
        self.subject.filter(|_| took > SLOW).inspect(|subject| tracing::info!(phase, ?took, "{subject} is under way"));
        self.phases.push((phase, took));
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
}

/// A [`PhaseTimer`] that also tells how much of each phase went to its exchanges.
pub(crate) struct SuperstepTimer {
    timer: PhaseTimer,
    /// How long this worker had been waiting and sending, at the start and after each phase.
    exchanging: Vec<[Duration; 2]>,
}

impl SuperstepTimer {
    pub(crate) fn start(peers: &Peers) -> Self {
        Self { timer: PhaseTimer::start(&peers.host().runtime), exchanging: vec![[peers.waited(), peers.sending()]] }
    }

    pub(crate) fn end(&mut self, phase: &'static str, peers: &Peers) {
        self.timer.end(phase);
        self.exchanging.push([peers.waited(), peers.sending()]);
    }

    pub(crate) fn elapsed(&self) -> Duration {
        self.timer.elapsed()
    }

    /// At the debug level each phase is `NAME=WALL/WAITING/SENDING`, in microseconds, for `benchmarks/machine/timeline.py`.
    pub(crate) fn log(&self, plan: &SuperstepPlan, rank: Rank) {
        let SuperstepPlan { superstep, cutoff, updates, barrier, .. } = *plan;
        let phases = &self.timer.phases;
        if self.elapsed() > SLOW {
            tracing::info!(superstep, ?barrier, "a slow superstep: {phases:.1?}");
        }
        let figures = phases.iter().zip(self.exchanging.array_windows()).map(|((name, wall), [before, after])| {
            let [waiting, sending] = [0, 1].map(|kind| (after[kind] - before[kind]).as_micros());
            format!("{}={}/{waiting}/{sending}", name.replace(' ', "_"), wall.as_micros())
        });
        let has_barrier = barrier.is_some();
        tracing::debug!(superstep, rank, updates, cutoff, has_barrier, "phases: {}", figures.format(" "));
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
