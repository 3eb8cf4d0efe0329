//! Wrong dates among a replay's right ones, for a window of a week.

use fastrand::Rng;
use tidewater_model::Time;

const DAY: Time = 86_400;
/// The window.
pub const WEEK: Time = 7 * DAY;

/// These times, which are in order and evenly spread, with a few that are up to 400 days too late.
///
/// Wrong dates that come together are like a stream that has gone quiet, so there is one of those for 300 calls of the
/// window. Those that come among right ones are up to one in 25.
pub fn with_wrong_dates(right: &[Time], rng: &mut Rng) -> Vec<Time> {
    let end = *right.last().expect("there are right dates");
    let nearest = rng.choice([0, 0, DAY, 3 * DAY, 6 * DAY, 30 * DAY]).expect("there is a choice");
    let spread = rng.choice([1, DAY, WEEK, 9 * DAY, 30 * DAY, 370 * DAY]).expect("there is a choice");
    let follows_the_stream = rng.bool();
    let wrong = |time, rng: &mut Rng| if follows_the_stream { time } else { end } + nearest + rng.u32(..spread);
    if rng.bool() {
        let rarity = rng.choice([25, 100, 250, 2_000]).expect("there is a choice");
        let pairs = right.iter().flat_map(|&time| [Some(time), (rng.u32(..rarity) == 0).then(|| wrong(time, rng))]);
        return pairs.flatten().collect();
    }
    let weekly_calls = right.partition_point(|&time| time < right[0] + WEEK);
    let place = rng.usize(weekly_calls..=right.len());
    let mut burst = Vec::from_iter((0..rng.usize(1..=weekly_calls / 300)).map(|_| wrong(right[place - 1], rng)));
    if rng.bool() {
        burst.sort_unstable();
    }
    [&right[..place], &burst, &right[place..]].concat()
}
