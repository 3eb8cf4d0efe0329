//! Which dates a windowed cluster takes. An operator says where its window ends, so no call's date can end a call that
//! counts there. Gateways, imports and feeds all judge by [`Bounds`]. `journal/until.md` has the reasons.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::{Edge, Time, Window};

/// Where a cluster's window ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    /// At the present, as the cluster's clocks tell it.
    #[default]
    Now,
    /// At this time, until an operator moves it on.
    Date(Time),
    /// At the present too, but the first calls were older than the window. None may skip a whole window to get there.
    NowOnceReplayed,
}

/// As `tidewater advance` takes it.
impl fmt::Display for Until {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Now | Self::NowOnceReplayed => formatter.write_str("now"),
            Self::Date(time) => date(time).fmt(formatter),
        }
    }
}

/// A time as people read it, in UTC: `2026-03-31T23:59:59Z`.
pub fn date(time: Time) -> impl fmt::Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time.into()))
}

/// The dates that a cluster takes at one moment.
///
/// ```
/// use tidewater_model::{Bounds, Edge, OutOfBounds, Window};
///
/// let bounds = Bounds::at(Window::new(600), 10_000);
/// let judge = |time| bounds.judge(Edge { src: 1, dst: 2, weight: 1, time });
/// assert_eq!([9_000, 9_500, 10_001].map(judge), [Err(OutOfBounds::Old), Ok(()), Err(OutOfBounds::After)]);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// The cluster's window.
    pub window: Window,
    /// Where it ends.
    pub until: Time,
    /// Whether that is the present. These bounds then age, so fetch them again before giving up a call as too late a date.
    pub is_now: bool,
    /// How far after the present a call may be dated. It is 0 for a date.
    pub lead: Time,
    /// It is beyond `until` only by the lead, or if wrong clocks have been mended.
    pub stream_time: Time,
    /// Whether the cluster has been sent a call. Until then its window can be moved to any date.
    pub has_calls: bool,
    /// Whether calls are taken that will have ended by `until`, as in a replay.
    pub take_old_calls: bool,
}

/// Why a cluster does not take a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutOfBounds {
    /// It is dated after the window's end, and would end calls that count there.
    After,
    /// It is older than the window, and would count for nothing at its end.
    Old,
}

impl Bounds {
    /// Those of an empty cluster whose window ends at this date.
    pub fn at(window: Window, until: Time) -> Self {
        Self { window, until, is_now: false, lead: 0, stream_time: 0, has_calls: false, take_old_calls: false }
    }

    /// The latest time that a call may have.
    #[inline]
    pub fn time_max(&self) -> Time {
        self.until.saturating_add(self.lead)
    }

    /// Whether the cluster takes a call. A self-call has no effect, so its date does not matter.
    #[inline]
    pub fn judge(&self, call: Edge) -> Result<(), OutOfBounds> {
        if call.src == call.dst {
            Ok(())
        } else if call.time > self.time_max() {
            Err(OutOfBounds::After)
        } else if self.take_old_calls || self.window.counts(call.src, call.time, self.until.max(self.stream_time)) {
            Ok(())
        } else {
            Err(OutOfBounds::Old)
        }
    }

    /// Why a call at `time` is not taken, and what to do if its date is right. The text follows a subject such as
    /// "this call is" or "900 rows are". For several calls give the latest time, since the advice then suits them all.
    pub fn explain(&self, why: OutOfBounds, time: Time) -> String {
        let (dated, until, end, length) = (date(time), date(self.until), self.end(), self.length());
        match why {
            OutOfBounds::After if self.is_now => format!(
                "dated {dated}, over {} s ahead of the cluster's clock ({until}); check the sender's clock and time zone",
                self.lead
            ),
            OutOfBounds::After => format!(
                "dated {dated}, after the window's end {end}. If that is right, run `tidewater advance {dated}`, or \
                 for live calls `tidewater advance now`. The calls that are over {length} older will then end"
            ),
            OutOfBounds::Old if !self.has_calls => format!(
                "dated {dated}, before the window of {length} that ends {end}. To have the window of this empty cluster \
                 end at that date, run `tidewater advance {dated}`"
            ),
            OutOfBounds::Old if self.is_now && self.stream_time > self.time_max() => format!(
                "dated {dated}, before the window of {length}, which a call has moved to {} while the clocks were wrong. \
                 It cannot move back, so start a new cluster, or restore a backup from before then",
                date(self.stream_time)
            ),
            OutOfBounds::Old => format!(
                "dated {dated}, before the window of {length} that ends {end}, and would count for nothing. A window \
                 that has had calls cannot move back, so for history start a new cluster with `tidewater up --until \
                 {dated} --window {length} --dir NEW`"
            ),
        }
    }

    /// The same for old calls that are sent with newer ones. A window that was moved to the former would refuse the latter.
    pub fn explain_old_among_newer(&self, time: Time) -> String {
        format!(
            "dated {}, before the window of {} that ends {}, and would count for nothing. Send the others without such \
             calls. A replay of more than a window needs a cluster with --take-old-calls",
            date(time),
            self.length(),
            self.end()
        )
    }

    fn end(&self) -> String {
        let until = date(self.until);
        if self.is_now { format!("now ({until})") } else { format!("at {until}") }
    }

    /// As `--window` takes it.
    fn length(&self) -> String {
        humantime::format_duration(Duration::from_secs(self.window.length().into())).to_string().replace(' ', "")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn call(src: u64, time: Time) -> Edge {
        Edge { src, dst: u64::MAX, weight: 1, time }
    }

    #[test]
    fn no_call_that_is_taken_ends_another_that_is_taken_and_none_that_would_count_is_refused() {
        for (length, until) in [(1, 50), (7, 50), (30, 100), (100, 40)] {
            let bounds = Bounds::at(Window::new(length), until);
            let calls = Vec::from_iter((0..20).flat_map(|src| (0..120).map(move |time| call(src, time))));
            let latest = calls.iter().filter(|call| bounds.judge(**call).is_ok()).map(|call| call.time).max();
            assert_eq!(latest, Some(until));
            for call in calls {
                let counts = call.time <= until && bounds.window.end(call.src, call.time) > until.into();
                assert_eq!(bounds.judge(call).is_ok(), counts, "{call:?} in {bounds:?}");
            }
        }
    }

    #[test]
    fn old_calls_are_judged_by_stream_time_if_that_is_later_and_a_replay_takes_them() {
        let bounds = Bounds { is_now: true, lead: 6, stream_time: 90_000, ..Bounds::at(Window::new(600), 10_000) };
        let replay = Bounds { take_old_calls: true, ..bounds };
        assert_eq!([bounds, replay].map(|it| it.judge(call(1, 10_006))), [Err(OutOfBounds::Old), Ok(())]);
        assert_eq!([bounds, replay].map(|it| it.judge(call(1, 10_007))), [Err(OutOfBounds::After); 2]);
    }

    #[test]
    fn a_refusal_has_the_command_that_would_let_the_call_in() {
        let bounds = Bounds::at(Window::new(604_800), 1_700_000_000);
        let [after, old] = [(OutOfBounds::After, 1_700_000_001), (OutOfBounds::Old, 86_400)];
        assert!(bounds.explain(after.0, after.1).contains("`tidewater advance 2023-11-14T22:13:21Z`"));
        assert!(bounds.explain(old.0, old.1).contains("`tidewater advance 1970-01-02T00:00:00Z`"));
        assert!(!Bounds { has_calls: true, ..bounds }.explain(old.0, old.1).contains("advance"));
    }
}
