//! Choosing whom analysts should review.
//!
//! The highest scores alone would show a model only where it is surest. Draws go by a hash of the number, so the queue
//! stays the same from one reading to the next, and whoever is marked makes room for another.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tidewater_api::ReviewPart;
use tidewater_model::VertexId;
use tidewater_model::hash::mix;

/// The draws are from so many of the highest scores.
pub(crate) const POOL_SIZE: usize = 16_384;
/// Where those do not reach the doubtful, the draws are also from so many lower scores, each a scan of all results.
const PROBES: u64 = 8;
const STRANGERS_MIN: u64 = 16;

/// The scores from 30% to 60% of the highest.
fn doubtful(score_max: u64) -> RangeInclusive<u64> {
    let tenths = |count: u128| (u128::from(score_max) * count / 10) as u64;
    tenths(3)..=tenths(6)
}

/// The further scores to draw from, if a full pool ends at `lowest`.
pub(crate) fn probes(lowest: u64, score_max: u64) -> BTreeSet<u64> {
    let first = *doubtful(score_max).start();
    (0..PROBES).map(|nth| first + lowest.saturating_sub(first) / PROBES * nth).filter(|&it| it < lowest).collect()
}

pub(crate) fn is_mass_caller(contacts: u64, callers: u64) -> bool {
    contacts.saturating_sub(callers) >= STRANGERS_MIN.max(callers)
}

/// Places in a pool of numbers with their scores, which has the highest first. The parts take turns, and one that runs
/// out leaves its turns to the others.
pub(crate) fn choose(pool: &[(VertexId, u64)], score_max: u64, limit: usize) -> Vec<(usize, ReviewPart)> {
    let drawn = |scores: RangeInclusive<u64>, first: usize| {
        let mut places = Vec::from_iter((first..pool.len()).filter(|&it| scores.contains(&pool[it].1)));
        places.sort_by_key(|&it| mix(pool[it].0));
        places
    };
    let (third, doubtful) = (limit.div_ceil(3), doubtful(score_max));
    let below = (third..pool.len()).filter(|&it| pool[it].1 < *doubtful.start());
    let mut parts = [
        (ReviewPart::Top, Vec::from_iter(0..third.min(pool.len())).into_iter()),
        (ReviewPart::Doubtful, Vec::from_iter(drawn(doubtful.clone(), third).into_iter().chain(below)).into_iter()),
        (ReviewPart::Alert, drawn(score_max / 2..=u64::MAX, third).into_iter()),
    ];
    let (mut queue, mut taken) = (Vec::new(), BTreeSet::new());
    while queue.len() < limit.min(pool.len()) {
        for (part, places) in &mut parts {
            queue.extend(places.find(|&it| taken.insert(it)).map(|it| (it, *part)));
        }
    }
    queue.truncate(limit);
    queue
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pool(scores: impl DoubleEndedIterator<Item = u64>) -> Vec<(VertexId, u64)> {
        scores.rev().map(|score| (score + 7_000, score)).collect()
    }

    #[test]
    fn a_third_is_from_the_top_a_third_is_doubtful_and_a_third_is_spread_over_the_other_alerts() {
        let pool = pool(1..=1_000);
        let queue = choose(&pool, 1_000, 90);
        let scores = |part| Vec::from_iter(queue.iter().filter(|it| it.1 == part).map(|it| pool[it.0].1));
        assert_eq!(scores(ReviewPart::Top), Vec::from_iter((971..=1_000).rev()));
        let [doubtful, alerts] = [ReviewPart::Doubtful, ReviewPart::Alert].map(scores);
        assert!(doubtful.len() == 30 && doubtful.iter().all(|it| (300..=600).contains(it)), "{doubtful:?}");
        assert!(alerts.len() == 30 && alerts.iter().all(|it| (500..=970).contains(it)), "{alerts:?}");
        assert!(alerts.iter().any(|&it| it < 650) && alerts.iter().any(|&it| it > 850), "{alerts:?}");
    }

    #[test]
    fn the_queue_is_full_and_names_nobody_twice_whatever_the_scores() {
        for scores in [1..1, 1..3, 1..200, 480..520, 900..1_000] {
            for limit in [1, 2, 40, 1_024] {
                let pool = pool(scores.clone());
                let queue = choose(&pool, 1_000, limit);
                let places = BTreeSet::from_iter(queue.iter().map(|it| it.0));
                assert_eq!([queue.len(), places.len()], [limit.min(pool.len()); 2], "{scores:?}");
            }
        }
    }

    #[test]
    fn no_score_of_a_short_scale_lies_between_the_parts() {
        for score_max in (1..=100).chain([u64::MAX]) {
            assert!(*doubtful(score_max).end() + 1 >= score_max / 2, "the queue would never fill at {score_max}");
        }
    }

    #[test]
    fn a_pool_that_ends_too_high_is_extended_down_to_the_doubtful() {
        assert_eq!(Vec::from_iter(probes(860, 1_000)), [300, 370, 440, 510, 580, 650, 720, 790]);
        assert!(probes(250, 1_000).is_empty());
    }
}
