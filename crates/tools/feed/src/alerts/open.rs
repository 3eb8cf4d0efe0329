//! Which of a rule's alerts are open. One stays so until its number is marked, the rule's `until` holds, or it no longer
//! matches and has made no call for a day. So it does not flap, and calling more never withdraws it. It is also withdrawn
//! if it opened while a file was in the graph, and the undo of that file ends its match.
//!
//! Each of those needs proof, and doubt leaves an alert open.

use serde::{Deserialize, Serialize};
use tidewater_client::{ClusterId, Standing, Standings};
use tidewater_model::{Position, Superstep, Time};

use super::marks::{MarkLog, Marks};
use super::{Alert, number_of};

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
    pub marks: Marks,
    /// It has made no call after this time, and the alert is no younger.
    active_until: Time,
    /// The checksum of its calls when that was last raised.
    calls: Option<u32>,
    /// The time of its last review.
    #[serde(default)]
    reviewed: Time,
    /// The cutoff of its last review or crossing, unless it had ceased to match by then.
    #[serde(default)]
    matched_at: Option<Position>,
    /// How many calls it had made at some review, and a time that none of them was before.
    #[serde(default)]
    counted: Option<(u64, Time)>,
    /// The last review at which its marks had not changed.
    #[serde(skip)]
    unchanged_at: Option<Moment>,
    /// If the feed has been away since its last review, the stream time at which that left.
    #[serde(skip)]
    unwatched_since: Option<Time>,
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

/// How an alert closes.
pub(super) struct Verdict {
    pub why: Closing,
    pub moment: Moment,
    /// Whether the rule's `when` holds.
    pub matches: bool,
    /// Whether it is to be [settled](Stage::Settled).
    pub settles: bool,
}

impl Entry {
    /// `occasion` tells it from the number's other alerts.
    pub fn open(rule: &str, occasion: u64, opened: Moment, mut alert: Alert, marks: Marks) -> Self {
        let id = format!("{rule}:{}:{occasion:016x}", number_of(&alert));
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
            counted: None,
            unchanged_at: None,
            unwatched_since: None,
        }
    }

    /// Takes in its number's calls at some stream time, and says if that must be kept for after a restart.
    fn note_calls(&mut self, standing: &Standing<Alert>, time: Time, window: Option<Time>) -> bool {
        let new_calls = standing.calls.filter(|calls| self.calls != Some(calls.checksum));
        if let Some(calls) = new_calls {
            (self.calls, self.active_until) = (Some(calls.checksum), self.active_until.max(calls.latest_max));
        }
        let counted = standing.calls.map_or((0, time), |calls| (calls.count, calls.earliest_min));
        let is_first = self.counted.replace(counted).is_none();
        let previous = std::mem::replace(&mut self.reviewed, time);
        let window = window.unwrap_or(Time::MAX);
        if time.saturating_sub(previous) > window {
            // A call may have come and gone in between.
            self.active_until = self.active_until.max(time - window);
        }
        // While it matches, its calls decide nothing, so they need only be kept before they leave the window.
        let period = window.div_ceil(2).max(1);
        is_first || (new_calls.is_some() && !standing.matches) || previous / period != time / period
    }

    /// Whether it matched until one of these [undos](tidewater_client::Standings::undone), which may have ended its cause.
    fn is_in_doubt(&self, undone: &[[Position; 2]]) -> bool {
        let is_cause =
            |&[began, end]: &[Position; 2]| began <= self.opened.cutoff && self.matched_at.is_some_and(|it| it < end);
        undone.iter().any(is_cause)
    }

    /// Takes in whether it matches at a cutoff, and says if that is new.
    pub fn note_match(&mut self, matches: bool, cutoff: Position) -> bool {
        std::mem::replace(&mut self.matched_at, matches.then_some(cutoff)).is_some() != matches
    }

    /// Takes in that the feed may have missed what came after some stream time.
    pub fn note_absence(&mut self, since: Time) {
        self.unwatched_since.get_or_insert(since.max(self.reviewed));
    }

    /// Whether it is open, and this came after its opening. After a restart, earlier crossings may be told again.
    pub fn is_open_before(&self, moment: Moment) -> bool {
        let order = |it: Moment| (it.cutoff, it.superstep);
        self.stage == Stage::Open && (self.opened.cluster != moment.cluster || order(self.opened) < order(moment))
    }

    /// The last cutoff of this cluster at which its marks are known to have been those that it has.
    pub fn marks_known_at(&self, cluster: Option<ClusterId>) -> Option<Position> {
        Some(self.unchanged_at.unwrap_or(self.opened)).filter(|it| it.cluster == cluster).map(|it| it.cutoff)
    }

    /// Whether its marks have been others at any time up to a moment.
    pub fn was_marked(&self, log: &MarkLog, moment: Moment) -> bool {
        let has_changed = |known| log.has_changed(number_of(&self.alert), self.marks, [known, moment.cutoff]);
        self.marks_known_at(moment.cluster).is_some_and(has_changed)
    }

    /// Takes in its marks in a restored cluster, in which it matches. False if the mark that settled it is gone.
    pub fn outlasts_restore(&mut self, marks: Marks, moment: Moment) -> bool {
        let is_unmarked = marks == Marks::default();
        if self.stage == Stage::Settled {
            self.opened = moment;
            return !is_unmarked && marks != self.marks;
        }
        // Nobody has taken away a mark that was lost.
        if is_unmarked {
            self.marks = marks;
        }
        true
    }

    /// Takes in a review. Says why it closes, if it does, and whether it must be kept for after a restart if not.
    pub fn review(
        &mut self,
        standing: &Standing<Alert>,
        (all, log): (&Standings<Alert>, &MarkLog),
        moment: Moment,
    ) -> (Option<Closing>, bool) {
        let is_in_doubt = self.opened.cluster == moment.cluster && self.is_in_doubt(&all.undone);
        let has_ceased = !standing.matches && !standing.may_match;
        let is_undone = is_in_doubt && has_ceased && self.has_matched_until_undo(standing, all);
        let must_be_kept = self.note_calls(standing, all.time, all.window_s)
            | self.note_match(standing.matches, moment.cutoff)
            | is_in_doubt;
        // A closing whose record shows the marks shows other ones than its opening.
        let was_marked = Marks::in_alert(&self.alert).is_none() && self.was_marked(log, moment);
        (self.unchanged_at, self.unwatched_since) = (Some(moment), None);
        let closing = was_marked.then_some(Closing::Mark).or(self.closing(standing, all.time));
        (closing.or(is_undone.then_some(Closing::Undo)), must_be_kept)
    }

    /// The crossings before an undo end with it. So a feed that was away needs other proof that the match had not lapsed
    /// by itself: no stream time has passed, or the number lacks calls that the window would still have.
    fn has_matched_until_undo(&self, standing: &Standing<Alert>, all: &Standings<Alert>) -> bool {
        let has_lost_calls = self.counted.is_some_and(|(count, earliest)| {
            let is_within_window = all.window_s.is_none_or(|window| all.time.saturating_sub(earliest) < window);
            is_within_window && standing.calls.map_or(0, |calls| calls.count) < count
        });
        self.unwatched_since.is_none_or(|since| all.time <= since || has_lost_calls)
    }

    /// Whether it closes, now that its calls have been noted.
    fn closing(&self, standing: &Standing<Alert>, time: Time) -> Option<Closing> {
        if Marks::of(standing) != self.marks {
            Some(Closing::Mark)
        } else if standing.until {
            Some(Closing::Until)
        } else {
            let has_ceased = !standing.matches && !standing.may_match;
            (has_ceased && time.saturating_sub(self.active_until) >= QUIET).then_some(Closing::Quiet)
        }
    }

    /// Closes it with the number's results at that moment. A threshold's record also has what it opened with.
    pub fn close(&mut self, Verdict { why, moment, matches, settles }: Verdict, row: &Alert, column: Option<&str>) {
        let mut alert = row.clone();
        if let Some((column, value)) = column.and_then(|column| self.alert.get_key_value(column)) {
            alert.insert(format!("previous_{column}"), value.clone());
        }
        alert.insert("matches".into(), matches.into());
        alert.extend(["alert_id", "alert_time"].map(|field| (field.into(), self.alert[field].clone())));
        alert.insert("alert_state".into(), "closed".into());
        alert.insert("closed_by".into(), serde_json::json!(why));
        self.stage = Stage::Closing { moment, alert, settles };
    }
}

#[cfg(test)]
mod tests {
    use tidewater_client::CallsMade;

    use super::*;

    fn standing(matches: bool, latest_max: Time, checksum: u32) -> Standing<Alert> {
        let calls = Some(CallsMade { latest_max, checksum, count: 1, earliest_min: 0 });
        Standing {
            subscriber: Alert::from([("id".into(), 7.into())]),
            matches,
            may_match: false,
            until: false,
            flagged: false,
            cleared: false,
            calls,
        }
    }

    fn opened(standing: &Standing<Alert>) -> Entry {
        let moment = Moment { cluster: None, superstep: 1, cutoff: 3, time: 100 };
        Entry::open("high", 0, moment, standing.subscriber.clone(), Marks::of(standing))
    }

    impl Entry {
        fn look(&mut self, standing: &Standing<Alert>, time: Time) -> Option<Closing> {
            self.note_calls(standing, time, None);
            self.closing(standing, time)
        }
    }

    #[test]
    fn an_alert_that_no_longer_matches_closes_a_day_after_its_last_call_though_that_is_kept_only_to_the_day() {
        let mut entry = opened(&standing(true, 100, 1));
        assert_eq!(entry.look(&standing(true, 100, 1), 9 * QUIET), None, "it still matches");
        assert_eq!(entry.look(&standing(false, 500, 2), 500), None);
        assert_eq!(entry.look(&standing(false, QUIET, 2), QUIET + 499), None);
        assert_eq!(entry.look(&standing(false, QUIET, 2), QUIET + 500), Some(Closing::Quiet));
        assert_eq!(entry.look(&standing(false, QUIET + 500, 3), QUIET + 500), None, "it has called again");
    }

    #[test]
    fn a_window_that_is_shorter_than_a_day_closes_no_alert_sooner() {
        let (mut entry, gone) = (opened(&standing(true, 100, 1)), Standing { calls: None, ..standing(false, 0, 0) });
        assert_eq!([99, 100].map(|time| entry.look(&gone, QUIET + time)), [None, Some(Closing::Quiet)]);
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
            entry.note_match(matches, cutoff);
            assert_eq!(entry.is_in_doubt(&[[2, 9]]), is_in_doubt, "at {cutoff}");
        }
    }

    #[test]
    fn an_entry_of_an_earlier_release_is_read() {
        let kept = r#"{"stage":"open","opened":{"cluster":null,"superstep":1,"cutoff":3,"time":100},
            "alert":{"id":7,"alert_id":"high:7:0000000000000000","alert_state":"open","alert_time":100},
            "marks":{"flagged":false,"cleared":false},"active_until":100,"calls":null,"reviewed":100,"matched_at":3}"#;
        let expected = Entry { stage: Stage::Open, ..opened(&standing(true, 100, 1)) };
        assert_eq!(serde_json::from_str::<Entry>(kept).unwrap(), expected);
    }

    #[test]
    fn only_a_change_of_mark_closes_it_so_that_a_rule_may_be_about_flagged_numbers() {
        let (plain, flagged) = (standing(true, 100, 1), Standing { flagged: true, ..standing(true, 100, 1) });
        assert_eq!(opened(&plain).look(&flagged, 100), Some(Closing::Mark));
        assert_eq!(opened(&flagged).look(&flagged, 100), None);
        assert_eq!(opened(&flagged).look(&plain, 100), Some(Closing::Mark));
        assert_eq!(opened(&plain).look(&Standing { until: true, ..plain }, 100), Some(Closing::Until));
    }
}
