//! Which of a rule's alerts are open. One stays so until its number is marked, the rule's `until` holds, or it no longer
//! matches and has made no call for a day. So it does not flap, and calling more never withdraws it. It is also withdrawn
//! if it opened while a file was in the graph, and the undo of that file ends its match.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_client::{ClusterId, Standing};
use tidewater_model::{Position, Superstep, Time};

use super::Alert;

const QUIET: Time = 86_400;

/// The superstep that a record is of.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Moment {
    pub cluster: Option<ClusterId>,
    pub superstep: Superstep,
    pub cutoff: Position,
    pub time: Time,
}

/// What a feed keeps of a number's alert.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub stage: Stage,
    pub opened: Moment,
    /// As it was first sent.
    pub alert: Alert,
    /// The number's, at that time.
    marks: Marks,
    /// It has made no call after this time, and the alert is no younger.
    active_until: Time,
    /// The checksum of its calls when that was last raised.
    calls: Option<u32>,
    /// The time of its last review.
    #[serde(default)]
    reviewed: Time,
    /// The cutoff of its last review, unless it had ceased to match by then.
    #[serde(default)]
    matched_at: Option<Position>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Stage {
    /// It is kept before it is sent, so that a feed which is killed meanwhile sends it again under the same id.
    Unsent,
    Open,
    /// Its closing is kept before it is sent too. Once a reader may have that, the number's next rise needs a new alert.
    Closing {
        moment: Moment,
        alert: Alert,
        settles: bool,
    },
    /// A mark has closed it, but the number still matches. It gets no other alert until it has ceased to.
    Settled,
}

/// Why an alert closes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Closing {
    Mark,
    Until,
    Quiet,
    Undo,
}

/// What analysts have said of a number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Marks {
    flagged: bool,
    cleared: bool,
}

impl Marks {
    fn of(standing: &Standing<Alert>) -> Self {
        Self { flagged: standing.flagged, cleared: standing.cleared }
    }

    /// The learned score's alerts have them, as of their own superstep.
    pub fn in_alert(alert: &Alert) -> Option<Self> {
        Some(Self { flagged: noted(alert, "flagged")?, cleared: noted(alert, "cleared")? })
    }

    /// What an alert does not show is taken from a later superstep. If its number no longer matches by then, a mark is
    /// taken to be the reason, and so to be new.
    pub fn as_of(alert: &Alert, later: &Standing<Alert>) -> Self {
        let flagged = noted(alert, "flagged").unwrap_or(later.flagged && later.matches);
        Self { flagged, cleared: !flagged && later.cleared && later.matches }
    }
}

fn noted(alert: &Alert, column: &str) -> Option<bool> {
    alert.get(column).and_then(Value::as_bool)
}

impl Entry {
    /// `occasion` tells it from the number's other alerts.
    pub fn open(rule: &str, occasion: u64, opened: Moment, mut alert: Alert, marks: Marks) -> Self {
        let id = format!("{rule}:{}:{occasion:016x}", super::number_of(&alert));
        alert.insert("alert_id".into(), id.into());
        alert.insert("alert_state".into(), "open".into());
        alert.insert("alert_time".into(), opened.time.into());
        Self {
            stage: Stage::Unsent,
            opened,
            alert,
            marks,
            active_until: opened.time,
            calls: None,
            reviewed: opened.time,
            matched_at: Some(opened.cutoff),
        }
    }

    /// Takes in its number's calls at some stream time, and says if that must be kept for after a restart.
    pub fn note_calls(&mut self, standing: &Standing<Alert>, time: Time, window: Option<Time>) -> bool {
        let new_calls = standing.calls.filter(|calls| self.calls != Some(calls.checksum));
        if let Some(calls) = new_calls {
            (self.calls, self.active_until) = (Some(calls.checksum), self.active_until.max(calls.latest_max));
        }
        let previous = std::mem::replace(&mut self.reviewed, time);
        let window = window.unwrap_or(Time::MAX);
        if time.saturating_sub(previous) > window {
            // A call may have come and gone in between.
            self.active_until = self.active_until.max(time - window);
        }
        // While it matches, its calls decide nothing, so they need only be kept before they leave the window.
        let period = window.div_ceil(2).max(1);
        (new_calls.is_some() && !standing.matches) || previous / period != time / period
    }

    /// Whether it matched until one of these [undos](tidewater_client::Standings::undone), which may have ended its cause.
    pub fn is_in_doubt(&self, undone: &[[Position; 2]]) -> bool {
        let is_cause =
            |&[began, end]: &[Position; 2]| began <= self.opened.cutoff && self.matched_at.is_some_and(|it| it < end);
        undone.iter().any(is_cause)
    }

    /// Takes in whether it matches at a cutoff, and says if it has just ceased to.
    pub fn note_match(&mut self, standing: &Standing<Alert>, cutoff: Position) -> bool {
        std::mem::replace(&mut self.matched_at, standing.matches.then_some(cutoff)).is_some() && !standing.matches
    }

    /// Whether it closes, now that its calls have been noted.
    pub fn closing(&self, standing: &Standing<Alert>, time: Time) -> Option<Closing> {
        if Marks::of(standing) != self.marks {
            Some(Closing::Mark)
        } else if standing.until {
            Some(Closing::Until)
        } else {
            (!standing.matches && time.saturating_sub(self.active_until) >= QUIET).then_some(Closing::Quiet)
        }
    }

    /// The record that closes it, with the number's present results. A threshold's also has what it opened with.
    pub fn closing_alert(&self, standing: &Standing<Alert>, why: Closing, threshold_column: Option<&str>) -> Alert {
        let mut alert = standing.subscriber.clone();
        if let Some((column, value)) = threshold_column.and_then(|column| self.alert.get_key_value(column)) {
            alert.insert(format!("previous_{column}"), value.clone());
        }
        alert.insert("matches".into(), standing.matches.into());
        alert.extend(["alert_id", "alert_time"].map(|field| (field.into(), self.alert[field].clone())));
        alert.insert("alert_state".into(), "closed".into());
        alert.insert("closed_by".into(), serde_json::json!(why));
        alert
    }
}

#[cfg(test)]
mod tests {
    use tidewater_client::CallsMade;

    use super::*;

    fn standing(matches: bool, latest_max: Time, checksum: u32) -> Standing<Alert> {
        let (subscriber, calls) = (Alert::from([("id".into(), 7.into())]), Some(CallsMade { latest_max, checksum }));
        Standing { subscriber, matches, until: false, flagged: false, cleared: false, calls }
    }

    fn opened(standing: &Standing<Alert>) -> Entry {
        let moment = Moment { cluster: None, superstep: 1, cutoff: 3, time: 100 };
        Entry::open("high", 0, moment, standing.subscriber.clone(), Marks::of(standing))
    }

    impl Entry {
        fn review(&mut self, standing: &Standing<Alert>, time: Time) -> Option<Closing> {
            self.note_calls(standing, time, None);
            self.closing(standing, time)
        }
    }

    #[test]
    fn an_alert_that_no_longer_matches_closes_a_day_after_its_last_call_though_that_is_kept_only_to_the_day() {
        let mut entry = opened(&standing(true, 100, 1));
        assert_eq!(entry.review(&standing(true, 100, 1), 9 * QUIET), None, "it still matches");
        assert_eq!(entry.review(&standing(false, 500, 2), 500), None);
        assert_eq!(entry.review(&standing(false, QUIET, 2), QUIET + 499), None);
        assert_eq!(entry.review(&standing(false, QUIET, 2), QUIET + 500), Some(Closing::Quiet));
        assert_eq!(entry.review(&standing(false, QUIET + 500, 3), QUIET + 500), None, "it has called again");
    }

    #[test]
    fn a_window_that_is_shorter_than_a_day_closes_no_alert_sooner() {
        let (mut entry, gone) = (opened(&standing(true, 100, 1)), Standing { calls: None, ..standing(false, 0, 0) });
        assert_eq!([99, 100].map(|time| entry.review(&gone, QUIET + time)), [None, Some(Closing::Quiet)]);
    }

    #[test]
    fn under_a_short_window_a_restart_delays_a_closing_only_by_the_calls_that_it_could_have_hidden() {
        const HOUR: Time = 3_600;
        let gone = Standing { calls: None, ..standing(false, 0, 0) };
        for (outage, closes_at) in [(0, 100 + QUIET), (5 * HOUR, 100 + 14 * HOUR + QUIET)] {
            let mut entry = opened(&standing(true, 100, 1));
            let mut kept = entry.clone();
            let mut times = (100..10 * HOUR).chain(100 + 10 * HOUR + outage..3 * QUIET).filter(|time| time % 100 == 0);
            let closed = times.find(|&time| {
                entry = if time == 100 + 10 * HOUR + outage { kept.clone() } else { entry.clone() };
                if entry.note_calls(&gone, time, Some(HOUR)) {
                    kept = entry.clone();
                }
                entry.closing(&gone, time).is_some()
            });
            assert_eq!(closed, Some(closes_at));
        }
    }

    #[test]
    fn an_undo_puts_only_those_alerts_in_doubt_that_opened_under_its_file_and_matched_until_it_came() {
        let mut entry = opened(&standing(true, 100, 1));
        assert_eq!([[2, 9], [4, 9], [1, 3]].map(|undo| entry.is_in_doubt(&[undo])), [true, false, false]);
        for (matches, cutoff, is_in_doubt) in [(false, 5, false), (true, 8, true), (true, 9, false)] {
            entry.note_match(&standing(matches, 100, 1), cutoff);
            assert_eq!(entry.is_in_doubt(&[[2, 9]]), is_in_doubt, "at {cutoff}");
        }
    }

    #[test]
    fn only_a_change_of_mark_closes_it_so_that_a_rule_may_be_about_flagged_numbers() {
        let (plain, flagged) = (standing(true, 100, 1), Standing { flagged: true, ..standing(true, 100, 1) });
        assert_eq!(opened(&plain).review(&flagged, 100), Some(Closing::Mark));
        assert_eq!(opened(&flagged).review(&flagged, 100), None);
        assert_eq!(opened(&flagged).review(&plain, 100), Some(Closing::Mark));
        assert_eq!(opened(&plain).review(&Standing { until: true, ..plain }, 100), Some(Closing::Until));
    }
}
