//! Seeded patterns of wrong dates and of honest streams, as earlier releases logged them.

use fastrand::Rng;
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

#[test]
fn a_few_wrong_dates_leave_most_of_the_window_however_they_are_spread() {
    for seed in 0..100 {
        let mut rng = Rng::with_seed(seed);
        let right = Vec::from_iter(evenly(0..rng.choice([7, 7, 21, 70]).unwrap(), WEEKLY_CALLS / 7));
        let (times, limit) = (with_wrong_dates(&right, &mut rng), right.last().unwrap() + WEEK * 36 / 100);
        let log = replay(&times, &mut rng);
        let (time, applied, _) = log.state();
        assert!(time <= limit && applied >= right.len() as u64, "seed {seed}: {:?} against {limit}", log.state());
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
fn no_call_of_an_honest_stream_is_left_waiting() {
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
        }
    }
}

#[test]
fn short_runs_of_wrong_dates_do_not_add_up_over_a_long_history() {
    let times = evenly(0..200, 150).zip(0..).map(|(time, row)| if row % 500 < 495 { time } else { START + 400 * DAY });
    let times = Vec::from_iter(times);
    assert!(replay(&times, &mut Rng::with_seed(0)).state().0 < START + 200 * DAY);
}
