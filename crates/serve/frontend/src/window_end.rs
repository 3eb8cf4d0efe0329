//! The dates that a gateway takes, from the control log's [`WindowEnd`] and the clocks.

use std::time::Duration;

use tidewater_cluster::control::Control;
use tidewater_host::RETRY_PAUSE;
use tidewater_model::{Bounds, Time, Until, Window};
use tidewater_protocol::control::{AdvanceError, ControlState, WindowEnd};
use tidewater_protocol::error::ControlError;

use crate::read::{Reader, Wanted};

/// What the calls of one write are judged by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dates {
    /// While the present is in doubt, their `until` is a time that has surely come, and their lead what is safe beyond it.
    pub bounds: Bounds,
    /// A time after the bounds and up to this one is refused only for now, since a clock that may be right allows it.
    pub disputed_max: Time,
    /// The setting that they follow from.
    pub until: Until,
}

impl Dates {
    /// For a client, which must give up no call that may yet be taken.
    pub fn widest(self) -> Bounds {
        Bounds { lead: self.disputed_max - self.bounds.until, ..self.bounds }
    }

    /// Whether a call that counts at the present would end a replay, if it came long after that replay's calls.
    pub fn may_be_replaying(self) -> bool {
        let is_first = self.until == Until::Now && !self.bounds.has_calls;
        self.bounds.take_old_calls && (is_first || self.until == Until::NowOnceReplayed)
    }
}

impl Reader {
    /// As far as this gateway has read the control log. `None` without a window, and while its end is not known.
    pub fn dates(&self) -> Option<Dates> {
        let logged = |state: &ControlState| {
            Some((state.cluster_settings()?.window?, state.window_end()?, state.takes_old_calls()))
        };
        let (window, WindowEnd { until, has_calls }, take_old_calls) = self.control().read(logged)?;
        let stream_time = self.stream_time();
        let (reached, time_max, disputed_max) = match until {
            Until::Date(date) => (date, date, date),
            Until::Now | Until::NowOnceReplayed => self.0.clock.limits(stream_time)?,
        };
        let (window, is_now, lead) = (Window::new(window), !matches!(until, Until::Date(_)), time_max - reached);
        let bounds = Bounds { window, until: reached, is_now, lead, stream_time, has_calls, take_old_calls };
        Some(Dates { bounds, disputed_max, until })
    }

    /// To be called before logging calls that these dates allow. Returns false if the window's end has moved meanwhile, so
    /// that they must be judged again. Otherwise it can no longer go back, however late they reach the log.
    ///
    /// A replay begins with first calls that `are_history`, and ends with any that are not.
    pub async fn commit_to(&self, dates: Dates, are_history: bool) -> Result<bool, ControlError> {
        let until = match dates.until {
            _ if dates.may_be_replaying() && are_history => Until::NowOnceReplayed,
            Until::NowOnceReplayed => Until::Now,
            until => until,
        };
        if dates.bounds.has_calls && until == dates.until {
            return Ok(true);
        }
        let (judged, committed) =
            (WindowEnd { until: dates.until, has_calls: dates.bounds.has_calls }, WindowEnd { until, has_calls: true });
        let control = self.control();
        loop {
            let due = control.read(|state| match state.window_end() {
                Some(end) if end == judged => Ok(state.moving_window_end(committed)),
                end => Err(end.is_some_and(|end| end.has_calls && [dates.until, until].contains(&end.until))),
            });
            match due {
                Ok(record) => control.propose(&record).await?,
                Err(is_unmoved) => return Ok(is_unmoved),
            }
        }
    }

    /// Moves the window's end, by an order through `control`. The cluster must have a window.
    pub async fn advance(&self, control: &Control, to: Until) -> Result<Result<(), AdvanceError>, ControlError> {
        let present = self.0.clock.await_likely_time().await;
        control.until(ControlState::window_end).await?;
        control.change_window_end(|end| end.advanced(to, present)).await
    }

    /// Logs where the window ends, if nothing has. Only a superstep with all of the log tells where that is safe.
    pub(crate) async fn infer_window_end(&self) -> Result<(), ControlError> {
        let (control, host) = (self.control(), &self.0.host);
        let Some(window) = control.until(ControlState::cluster_settings).await?.window else { return Ok(()) };
        let noted = control.read(|state| state.time_note().map(|note| note.time));
        while control.read(ControlState::window_end).is_none() {
            let wanted = |min_cutoff| Wanted { min_superstep: 0, min_cutoff, wait: Duration::from_secs(10) };
            if let Ok(log_end) = host.updates.end_hint().await
                && let Ok(summary) = self.summary(wanted(log_end)).await
            {
                let present = self.0.clock.await_likely_time().await;
                let last_ran = noted.unwrap_or(present).min(present);
                let end = WindowEnd::inferred(summary.value.stream_time, summary.value.edges(), window, last_ran);
                control.begin_window_at(end).await?;
            } else {
                host.runtime.sleep(RETRY_PAUSE).await;
            }
        }
        Ok(())
    }

    /// Where to move stream time while inserts are refused, if a move is due.
    pub(crate) fn next_stream_time(&self) -> Option<Time> {
        let Dates { bounds, .. } = self.dates()?;
        let next = self.0.clock.next_stream_time(self.latest()?.value.stream_time.time, bounds.window.length())?;
        Some(if bounds.is_now { next } else { next.min(bounds.until) }).filter(|&next| next > bounds.stream_time)
    }

    /// That of the newest superstep that this gateway has heard of, or 0.
    pub fn stream_time(&self) -> Time {
        self.latest().map_or(0, |latest| latest.value.stream_time.time)
    }
}
