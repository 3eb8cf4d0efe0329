//! Seeded patterns of wrong dates and of honest streams, as a writer's batches and as a file's rows.

use fastrand::Rng;
use tidewater_model::leap::{CallTimes, StreamCounts};
use tidewater_model::{Attributed, Batch, Dating, Inserts, Record, Sender, Source, Time};
use tidewater_testkit::dates::{WEEK, with_wrong_dates};

use super::tests::{DAY, Log, PRESENT, WRITER, calls};

const START: Time = PRESENT - 1000 * DAY;
const WEEKLY_CALLS: Time = 10_080;

/// So many calls in each of these days after the start.
fn evenly(days: std::ops::Range<Time>, daily_calls: Time) -> impl Iterator<Item = Time> {
    (START + days.start * DAY..START + days.end * DAY).step_by((DAY / daily_calls) as usize)
}

fn replay(times: &[Time], rng: &mut Rng) -> Log {
    let mut log = Log::default();
    for batch in times.chunks(rng.choice([50, 1_000, 10_000]).unwrap()) {
        log.send(Some(WRITER), batch.iter().flat_map(|&time| calls(0..1, time)));
    }
    log
}

/// The latest time that an import of these rows would take.
fn latest_imported(rows: &[Time], cluster: &StreamCounts) -> Time {
    let mut times = CallTimes::new(WEEK);
    rows.iter().for_each(|&time| times.add(time));
    times.strays(cluster).map_or(*rows.iter().max().unwrap(), |strays| strays.after)
}

#[test]
fn a_few_wrong_dates_leave_most_of_the_window_however_they_are_spread() {
    for seed in 0..100 {
        let mut rng = Rng::with_seed(seed);
        let right = Vec::from_iter(evenly(0..rng.choice([7, 7, 21, 70]).unwrap(), WEEKLY_CALLS / 7));
        let (times, limit) = (with_wrong_dates(&right, &mut rng), right.last().unwrap() + WEEK * 36 / 100);
        let log = replay(&times, &mut rng);
        let (time, applied, _) = log.state();
        assert!(time <= limit && applied >= right.len() as u64, "seed {seed}: {:?} against {limit}", log.state());
        for cluster in [StreamCounts::default(), log.sequencer.stream_counts(Some(WEEK))] {
            assert!(latest_imported(&times, &cluster) <= limit, "seed {seed}");
        }
    }
}

#[test]
fn the_reference_agrees_on_a_log_that_an_earlier_build_began() {
    for seed in 0..40 {
        let mut rng = Rng::with_seed(seed);
        let times = with_wrong_dates(&Vec::from_iter(evenly(0..14, WEEKLY_CALLS / 7)), &mut rng);
        let (mut log, mut reference, upgrade) =
            (Log::default(), tidewater_reference::Graph::new(Some(WEEK)), rng.u64(..25_000));
        for (batch, seq) in times.chunks(1_000).zip((0..).step_by(1_000)) {
            let dating =
                Some(Dating { sender: if seq < upgrade { Sender::ReleasedWriter } else { Sender::Writer }, ..WRITER });
            let changes = || batch.iter().flat_map(|&time| calls(0..1, time));
            log.send(dating, changes());
            let record = Record::Batch(Batch::numbered(Source::new("switch").unwrap(), seq, changes()));
            reference.apply_attributed(&Attributed { dating, ..record.into() }, &Inserts::default());
            let (time, _, waiting) = log.state();
            assert_eq!((time, waiting), (reference.stream_time(), reference.waiting().len() as u64), "seed {seed}");
        }
    }
}

#[test]
fn no_call_of_an_honest_stream_is_left_waiting_or_is_rejected() {
    let dense = |days| evenly(days, WEEKLY_CALLS / 7);
    for seed in 0..10 {
        let mut rng = Rng::with_seed(seed);
        let mut shuffled = Vec::from_iter(dense(0..rng.u32(8..40)));
        rng.shuffle(&mut shuffled);
        let streams: [(_, Vec<_>); _] = [
            ("shuffled", shuffled),
            ("one call a day", evenly(0..100, 1).collect()),
            (
                "by caller, with a pause",
                (0..500).flat_map(|caller| [0, 2, 4, 6, 13, 15].map(|day| START + day * DAY + caller)).collect(),
            ),
            ("latest first", Vec::from_iter(dense(0..30).chain(dense(40..41))).into_iter().rev().collect()),
            ("gone quiet", dense(0..7).chain(evenly(7..30, 20)).collect()),
            ("quiet after a pause", dense(0..7).chain(evenly(8..20, 72)).collect()),
            ("after a month's pause", dense(0..7).chain(dense(37..38)).collect()),
            ("dated by the day", dense(0..30).map(|time| time - time % DAY).collect()),
            ("on weekdays", dense(0..30).filter(|time| time / DAY % 7 < 5).collect()),
            ("two sources apart", dense(0..20).flat_map(|time| [time, time + 2 * DAY]).collect()),
            (
                "with late calls",
                dense(0..30).map(|time| time - rng.u32(..10 * DAY) * u32::from(rng.u8(..10) == 0)).collect(),
            ),
        ];
        for (name, times) in streams {
            let latest = *times.iter().max().unwrap();
            assert_eq!(replay(&times, &mut rng).state(), (latest, times.len() as u64, 0), "{name}, seed {seed}");
            assert_eq!(latest_imported(&times, &StreamCounts::default()), latest, "{name}, seed {seed}");
        }
    }
}

#[test]
fn short_runs_of_wrong_dates_do_not_add_up_over_a_long_history() {
    let times = evenly(0..200, 150).zip(0..).map(|(time, row)| if row % 500 < 495 { time } else { START + 400 * DAY });
    let times = Vec::from_iter(times);
    assert!(replay(&times, &mut Rng::with_seed(0)).state().0 < START + 200 * DAY);
    assert!(latest_imported(&times, &StreamCounts::default()) < START + 201 * DAY);
}

#[test]
fn a_second_leap_is_named_if_the_stream_before_it_outweighs_the_first_graph_which_is_kept_too() {
    for (first_calls, named) in [(50, 3), (5_000, 2)] {
        let mut log = Log::default();
        log.send(Some(WRITER), calls(0..first_calls, START));
        log.send(Some(WRITER), evenly(20..40, 100).flat_map(|time| calls(0..1, time)));
        log.send(Some(WRITER), calls(0..100, START + 100 * DAY));
        assert_eq!((log.kept_leap(), log.sequencer.describe_time(Some(WEEK)).named_leap), (Some(2), Some(named)));
    }
}

#[test]
fn a_thin_stream_that_has_run_ahead_is_believed_against_any_number_of_late_calls() {
    let counted = |days| {
        replay(&Vec::from_iter(evenly(days, 5)), &mut Rng::with_seed(0)).sequencer.stream_counts(Some(WEEK)).counted
    };
    assert_eq!([counted(0..1), counted(0..7)], [5, u64::MAX]);
}

#[test]
fn a_leap_in_small_steps_keeps_the_graph_and_a_steady_replay_keeps_none() {
    let mut rng = Rng::with_seed(0);
    let week = || evenly(0..7, WEEKLY_CALLS / 7);
    assert!(replay(&Vec::from_iter(week().chain(evenly(7..14, 30))), &mut rng).kept_leap().is_some());
    assert_eq!(replay(&Vec::from_iter(week().chain(evenly(7..40, 480))), &mut rng).kept_leap(), None);
}
