//! Earlier releases' rule, through the sequencer, for a window of a week.

use std::ops::Range;

use tidewater_model::format::append;
use tidewater_model::{Batch, BulkChunk, Record, Source};
use tidewater_protocol::settings::Settings;

use super::*;
use crate::leader::sequencer::Sequencer;

pub(super) const DAY: Time = 86_400;
const WEEK: Time = 7 * DAY;
pub(super) const PRESENT: Time = 1_800_000_000;
const LAST_MONTH: Time = PRESENT - 30 * DAY;
pub(super) const WRITER: Dating =
    Dating { time_max: PRESENT + 3600, basis: TimeBasis::Present, sender: Sender::Writer };
const OPERATOR: Dating = Dating { sender: Sender::Operator, ..WRITER };

#[derive(Default)]
pub(super) struct Log {
    pub sequencer: Sequencer,
    next_seq: u64,
    applied: u64,
}

impl Log {
    /// With a thousand calls of last month.
    fn replaying() -> Self {
        let mut log = Self::default();
        log.send(Some(WRITER), calls(0..1000, LAST_MONTH));
        log
    }

    pub(super) fn send(&mut self, dating: Option<Dating>, changes: impl IntoIterator<Item = Change>) {
        let batch = Batch::numbered(Source::new("switch").unwrap(), self.next_seq, changes);
        self.next_seq += batch.updates.len() as u64;
        self.log(dating, Record::Batch(batch));
    }

    /// Every record is followed by a checkpoint and a recovery.
    fn log(&mut self, dating: Option<Dating>, record: Record) {
        let settings = Settings { window: Some(WEEK), ..Settings::default() };
        self.sequencer.reach(self.sequencer.position() + 1, 0);
        self.sequencer.admit(record, dating, &settings, |change, _| {
            self.applied += u64::from(matches!(change, Change::Insert(_)));
        });
        let mut saved = Vec::new();
        append(&mut saved, &self.sequencer);
        self.sequencer = Sequencer::decode(saved).unwrap();
    }

    /// Stream time, and how many calls have been applied and are waiting.
    pub(super) fn state(&self) -> (Time, u64, u64) {
        let time = self.sequencer.describe_time();
        (time.time, self.applied, time.waiting.map_or(0, |waiting| waiting.calls))
    }
}

pub(super) fn calls(callers: Range<u64>, time: Time) -> impl Iterator<Item = Change> {
    callers.map(move |src| Change::Insert(Edge { src, dst: u64::MAX, weight: 1, time }))
}

#[test]
fn early_calls_wait_until_there_is_one_for_every_ten_that_would_end() {
    let mut log = Log::replaying();
    log.send(Some(WRITER), calls(0..99, PRESENT - 8 * DAY));
    assert_eq!(log.state(), (LAST_MONTH, 1000, 99));
    log.send(Some(WRITER), calls(0..1, PRESENT - 8 * DAY));
    assert_eq!(log.state(), (PRESENT - 8 * DAY, 1100, 0));
}

#[test]
fn a_wrong_date_waits_even_as_the_first_row_of_the_first_batch() {
    let mut log = Log::default();
    log.send(Some(WRITER), calls(0..1, PRESENT).chain(calls(0..1000, LAST_MONTH)));
    assert_eq!(log.state(), (LAST_MONTH, 1000, 1));
}

#[test]
fn a_call_counts_once_stream_time_nears_it_unless_its_edge_was_expired_meanwhile() {
    let mut log = Log::replaying();
    log.send(Some(WRITER), calls(0..2, LAST_MONTH + 9 * DAY).chain(calls(0..2, LAST_MONTH + 9 * DAY)));
    log.send(Some(WRITER), [Change::Expire { src: 1, dst: u64::MAX }]);
    for half_days in 1..=17 {
        assert_eq!(log.state().2, 2);
        log.send(Some(WRITER), calls(0..100, LAST_MONTH + half_days * DAY / 2));
    }
    assert_eq!(log.state(), (LAST_MONTH + 9 * DAY, 2702, 0));
}

#[test]
fn a_time_jump_that_ends_few_calls_needs_no_evidence() {
    let mut log = Log::replaying();
    log.send(Some(WRITER), calls(0..1, LAST_MONTH + 6 * DAY));
    assert_eq!(log.state(), (LAST_MONTH + 6 * DAY, 1001, 0));
}

#[test]
fn only_so_many_calls_wait_however_large_the_graph() {
    let mut log = Log::replaying();
    let empty = BulkChunk::pack(Source::new("import").unwrap(), 0, &[]).0;
    log.log(Some(WRITER), Record::Bulk(BulkChunk { rows: 1 << 40, latest: Some(LAST_MONTH), ..empty }));
    log.send(Some(WRITER), calls(1..WAITING_CALLS_MAX, PRESENT));
    assert_eq!(log.state().0, LAST_MONTH);
    log.send(Some(WRITER), calls(0..1, PRESENT));
    assert_eq!(log.state(), (PRESENT, 1000 + WAITING_CALLS_MAX, 0));
}

#[test]
fn imports_and_undated_records_move_stream_time_at_once() {
    for dating in [None, Some(Dating { sender: Sender::Importer, ..WRITER })] {
        let mut log = Log::replaying();
        log.send(Some(WRITER), calls(0..1, PRESENT - DAY));
        log.send(dating, calls(0..1, PRESENT));
        assert_eq!(log.state(), (PRESENT, 1002, 0));
    }
}

#[test]
fn a_stream_that_has_been_at_the_present_follows_it_unless_that_is_unproven() {
    let then = |basis| Some(Dating { time_max: LAST_MONTH + 3600, basis, ..WRITER });
    for (before, after, time) in [
        (TimeBasis::Present, TimeBasis::Present, PRESENT),
        (TimeBasis::Present, TimeBasis::SurelyReached, PRESENT),
        (TimeBasis::Present, TimeBasis::Unproven, LAST_MONTH),
        (TimeBasis::SurelyReached, TimeBasis::Present, LAST_MONTH),
    ] {
        let mut log = Log::default();
        log.send(then(before), calls(0..1000, LAST_MONTH));
        log.send(Some(Dating { basis: after, ..WRITER }), calls(0..1, PRESENT));
        assert_eq!(log.state().0, time, "{before:?} {after:?}");
    }
}

#[test]
fn nothing_releases_a_call_that_was_dated_by_clocks_which_have_been_set_back_since() {
    let next_year = PRESENT + 365 * DAY;
    let mut log = Log::replaying();
    log.send(Some(Dating { time_max: next_year, ..WRITER }), calls(0..99, next_year));
    log.send(Some(WRITER), calls(0..1, PRESENT));
    assert_eq!(log.state(), (LAST_MONTH, 1000, 100));
    log.log(Some(OPERATOR), Record::Advance(0));
    log.send(Some(WRITER), calls(0..1, PRESENT));
    assert_eq!(log.state(), (PRESENT, 1002, 99));
}

#[test]
fn a_call_that_was_left_waiting_stays_through_todays_writes_until_they_or_the_windows_end_reach_it() {
    let mut log = Log::replaying();
    log.send(Some(WRITER), [20, 21, 22].into_iter().flat_map(|days| calls(0..1, LAST_MONTH + days * DAY)));
    log.send(None, calls(0..500, LAST_MONTH + 19 * DAY));
    assert_eq!(log.state(), (LAST_MONTH + 19 * DAY, 1500, 3));
    log.send(None, calls(0..1, LAST_MONTH + 20 * DAY));
    assert_eq!(log.state(), (LAST_MONTH + 20 * DAY, 1502, 2));
    log.log(Some(Dating { time_max: LAST_MONTH + 21 * DAY, ..OPERATOR }), Record::Advance(0));
    assert_eq!(log.state(), (LAST_MONTH + 21 * DAY, 1503, 1));
}

/// A sequencer as builds stored it before its sources had an appendix and a supply.
fn without_appendix(sequencer: &Sequencer) -> Vec<u8> {
    let [mut bytes, mut appendix] = [Vec::new(), Vec::new()];
    append(&mut bytes, sequencer);
    let sources = sequencer.sources();
    append(&mut appendix, &(Some(sources.appendix()), Some(sequencer.supply()), Some(sources.file_history())));
    append(&mut appendix, &(sequencer.forgotten(), Some(sources.timeline())));
    assert_eq!(bytes.split_off(bytes.len() - appendix.len()), appendix);
    assert!(Sequencer::decode(bytes.clone()).unwrap().seen().eq(sequencer.seen()));
    bytes
}

#[test]
fn a_graph_from_before_records_were_dated_is_guarded_too() {
    let mut log = Log::default();
    log.send(None, calls(0..1000, LAST_MONTH));
    let mut released_layout = without_appendix(&log.sequencer);
    assert_eq!(released_layout.split_off(released_layout.len() - 4), [0, 1, 0, 0]);
    log.sequencer = Sequencer::decode(released_layout).unwrap();
    log.send(Some(WRITER), calls(0..1, PRESENT).chain(calls(0..1, LAST_MONTH + 6 * DAY)));
    assert_eq!(log.state(), (LAST_MONTH, 1000, 2));
}

#[test]
fn a_thin_replay_goes_on_from_records_that_were_not_dated() {
    let hourly = |hours: Range<Time>| hours.flat_map(|hour| calls(0..1, LAST_MONTH + hour * 3600));
    let mut log = Log::default();
    log.send(None, hourly(0..100));
    log.send(Some(WRITER), hourly(100..500));
    assert_eq!(log.state(), (LAST_MONTH + 499 * 3600, 500, 0));
}

#[test]
fn undated_calls_hold_back_a_wrong_date_and_no_punctual_call_whichever_builds_have_written_since() {
    let released = Some(Dating { sender: Sender::ReleasedWriter, ..WRITER });
    for (pause, undated, between, is_census_late) in
        itertools::iproduct!([600, 3600, 6 * 3600], [1000, 30_000], [0, 1, 20], [false, true])
    {
        let scene = format!("{undated} and {between} calls, {pause} s apart, late census: {is_census_late}");
        let time = |step: Time| PRESENT / 2 + step * pause;
        let steady = |steps: Range<Time>| steps.flat_map(move |step| calls(0..1, time(step)));
        let census = Some(Dating { sender: Sender::Census { edges: undated.min(WEEK / pause) }, ..WRITER });
        let (mut log, upgrade) = (Log::default(), undated + between);
        (0..undated).step_by(1000).for_each(|first| log.send(None, steady(first..first + 1000)));
        (undated..upgrade).for_each(|step| log.send(released, steady(step..step + 1)));
        if !is_census_late {
            log.log(census, Record::Advance(0));
        }
        log.send(Some(WRITER), calls(0..1, time(upgrade) + 6 * DAY));
        assert_eq!(log.state().2, 1, "the wrong date counts after {scene}");
        log.send(Some(WRITER), steady(upgrade..upgrade + 2000));
        log.log(census, Record::Advance(0));
        assert_eq!(log.state().2, 0, "punctual calls wait after {scene}");
    }
}

#[test]
fn a_census_discounts_no_calls_that_an_earlier_build_may_have_counted() {
    let mut log = Log::default();
    for _ in 0..UNDATED_CALLS_MAX / 1000 {
        log.send(Some(Dating { sender: Sender::ReleasedWriter, ..WRITER }), calls(0..1000, LAST_MONTH));
    }
    log.log(Some(Dating { sender: Sender::Census { edges: 1000 }, ..WRITER }), Record::Advance(0));
    log.send(Some(WRITER), calls(0..1000, PRESENT - DAY));
    assert_eq!(log.state(), (LAST_MONTH, UNDATED_CALLS_MAX, 1000));
}

#[test]
fn an_earlier_builds_log_and_checkpoint_keep_their_rule_until_this_build_writes() {
    let week = |last: Time| (0..7000).rev().flat_map(move |step| calls(0..1, last - step * 86));
    let scattered = |first: Time| (1..=100).rev().flat_map(move |step| calls(0..1, first + DAY + step * DAY / 10));
    let (released, start) = (Some(Dating { sender: Sender::ReleasedWriter, ..WRITER }), LAST_MONTH - 100 * DAY);
    let mut log = Log::default();
    log.send(released, week(start));
    let mut released_layout = without_appendix(&log.sequencer);
    assert_eq!(released_layout.split_off(released_layout.len() - 4), [0, 1, 0, 0]);
    log.sequencer = Sequencer::decode(released_layout).unwrap();
    log.send(released, scattered(start).chain(scattered(start)));
    assert_eq!(log.state(), (start + 11 * DAY, 7200, 0));

    log.send(Some(WRITER), week(start + 11 * DAY));
    log.send(Some(WRITER), scattered(start + 13 * DAY).chain(scattered(start + 13 * DAY)));
    assert_eq!(log.state(), (start + 11 * DAY, 14_200, 200));
}

#[test]
fn wrong_dates_that_each_follow_the_last_by_a_stride_leave_most_of_the_graph() {
    let climbing = || (1..=11).flat_map(|steps| calls(0..1, LAST_MONTH + steps * stride(WEEK)));
    let mut one_burst = Log::replaying();
    one_burst.send(Some(WRITER), climbing());
    assert_eq!(one_burst.state(), (LAST_MONTH + WEEK, 1010, 1));

    let mut whole_week = Log::default();
    for hours in (0..168).rev() {
        whole_week.send(Some(WRITER), calls(0..100, LAST_MONTH - hours * 3600));
    }
    assert_eq!(whole_week.state(), (LAST_MONTH, 16_800, 0));
    for call in climbing() {
        whole_week.send(Some(WRITER), [call]);
    }
    assert_eq!(whole_week.state(), (LAST_MONTH + 2 * stride(WEEK), 16_802, 9));
}
