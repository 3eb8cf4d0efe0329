//! A run's latencies, kept apart by when the updates and reads were due, since each period has its own targets.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Plan;
use crate::latency::Latencies;

/// The latencies of what was due in one period.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Period {
    pub freshness: Latencies,
    pub reads: Latencies,
}

/// Whole histograms, from which the percentiles of several senders together can be worked out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Periods {
    pub(crate) steady: Period,
    pub(crate) surge: Period,
    pub(crate) overtime: Period,
    /// This and the next count from the start of the session.
    #[serde(skip)]
    surge_span: Range<Duration>,
    #[serde(skip)]
    overtime_from: Option<Duration>,
}

impl Periods {
    pub(crate) fn new(plan: &Plan, start: Duration) -> Self {
        let at = |seconds: f64| start + Duration::from_secs_f64(seconds);
        Self {
            surge_span: plan.traffic.surge.map(|it| at(it.start_s)..at(it.start_s + it.length_s)).unwrap_or_default(),
            overtime_from: plan.sender.overtime_from.map(|from| start + from),
            ..Self::default()
        }
    }

    pub(crate) fn at(&mut self, due: Duration) -> &mut Period {
        if self.overtime_from.is_some_and(|from| due >= from) {
            &mut self.overtime
        } else if self.surge_span.contains(&due) {
            &mut self.surge
        } else {
            &mut self.steady
        }
    }

    pub(crate) fn freshness(&self) -> Latencies {
        [&self.steady, &self.surge, &self.overtime].into_iter().map(|period| &period.freshness).sum()
    }

    pub(crate) fn reads(&self) -> Latencies {
        [&self.steady, &self.surge, &self.overtime].into_iter().map(|period| &period.reads).sum()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_workload::Model;

    use super::*;
    use crate::plan::tests::plan;
    use crate::recorder::Recorder;

    #[test]
    fn an_update_or_read_counts_in_the_period_in_which_it_was_due_however_late_it_ends() {
        let mut plan = plan(Model::new(1_000, 1), 10.0, 30);
        plan.traffic.surge = "5@10+5".parse().ok();
        plan.sender.overtime_from = Some(Duration::from_secs(20));
        let mut recorder = Recorder::default();
        recorder.periods = Periods::new(&plan, Duration::from_secs(100));
        let end = Duration::from_secs(130);
        for due in [109_999, 110_000, 114_999, 115_000, 119_999, 120_000].map(Duration::from_millis) {
            recorder.acknowledged(1, vec![(due, 1)], end);
            recorder.read(due, Some(end));
        }
        recorder.sighted(1, end);
        let Periods { steady, surge, overtime, .. } = recorder.periods;
        let counts = [steady, surge, overtime].map(|it| (it.freshness.count(), it.reads.count()));
        assert_eq!(counts, [(3, 3), (2, 2), (1, 1)]);
    }
}
