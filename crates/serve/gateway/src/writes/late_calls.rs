//! Calls that have left the window before they come.
//!
//! Any stream has a few, which are acknowledged and have no effect. But if they far outnumber the calls on which stream
//! time rests, it is stream time that is wrong. They are then refused, so that their sender still has them.

use axum::http::StatusCode;
use parking_lot::Mutex;
use tidewater_model::leap::{ENDED_CALLS_PER_CALL, late_calls_max};
use tidewater_model::{Batch, Change, Time, Window};
use tidewater_protocol::results::StreamTime;

use crate::cluster::Cluster;
use crate::refusal::Refusal;

/// The run of late calls that this gateway has been sent. Each call that counts shortens it by ten.
#[derive(Default)]
pub struct LateCalls(Mutex<u64>);

impl LateCalls {
    /// How many of a batch's calls are late, by the newest superstep that this gateway has heard of, and the
    /// refusal if they are too many.
    pub fn judge(&self, cluster: &Cluster, batch: &Batch, trust_times: bool) -> (u64, Option<Refusal>) {
        let Some(latest) = cluster.latest() else { return (0, None) };
        let Some(window) = latest.layout.epoch.settings.window.map(Window::new) else { return (0, None) };
        let StreamTime { time, counted, .. } = latest.value.stream_time;
        let (mut late, mut timely) = (0, 0);
        for update in &batch.updates {
            match update.change {
                Change::Insert(call) if window.counts(call.src, call.time, time) => timely += 1,
                Change::Insert(_) => late += 1,
                _ => {}
            }
        }
        let counted = counted.max(latest.value.edges());
        let is_taken = trust_times || self.extend(late, timely, late_calls_max(counted));
        (late, (!is_taken).then(|| refusal(late, time, counted)))
    }

    /// Whether a batch leaves the run within its limit. One that does not fills it, so smaller ones are refused too.
    fn extend(&self, late: u64, timely: u64, run_max: u64) -> bool {
        let mut run = self.0.lock();
        let extended = ((*run).min(run_max) + late).saturating_sub(ENDED_CALLS_PER_CALL * timely);
        *run = extended.min(run_max);
        extended <= run_max
    }
}

/// It names no row, so a feed stops and sets nothing aside.
pub(super) fn refusal(late: u64, stream_time: Time, counted: u64) -> Refusal {
    let detail = format!(
        "{late} of these calls have already left the window, and would count for nothing: stream time is {stream_time}, \
         on the word of only {counted} calls. Nothing of this write was applied. If a trial call or a wrong date took \
         stream time there, start a new cluster, or restore a backup up to the status's position_before_leap. If stream \
         time is right, run `tidewater confirm-time`, and send them again"
    );
    Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_refused_from_its_limit_on_until_calls_count_again() {
        let run = LateCalls::default();
        let batches = [(600, 0), (0, 1), (600, 0), (1, 0), (0, 0), (5, 1), (5_000, 500)];
        let taken = batches.map(|(late, timely)| run.extend(late, timely, 1_000));
        assert_eq!(taken, [true, true, false, false, true, true, true]);
    }
}
