//! What changes to handsets cost. The simulator holds the counts against the reference.

use super::*;

/// How many notices each of some reports causes. Each has a range of users of one handset, all alike.
fn notices(reports: &[(std::ops::Range<VertexId>, Option<User>)]) -> Vec<usize> {
    let mut handsets = Handsets::new(0, Homes::SINGLE);
    let count = |(ids, user): &(std::ops::Range<VertexId>, Option<User>)| {
        let uses = ids.clone().map(|id| Use {
            handset: 7,
            id,
            user: user.unwrap_or(User(0)),
            has_ended: user.is_none().into(),
        });
        handsets.answer_all(uses.collect()).to(0).len() / size_of::<Notice>()
    };
    reports.iter().map(count).collect()
}

const PLAIN: Option<User> = Some(User(0));
const FLAGGED: Option<User> = Some(User(User::FLAGGED));

#[test]
fn nobody_hears_of_a_junk_handsets_users_until_it_has_few_enough_again() {
    let reports = [(0..100_000, PLAIN), (5..6, FLAGGED), (1_025..100_000, None), (0..1, None), (0..1, PLAIN)];
    assert_eq!(notices(&reports), [0, 0, 0, 1_024, 1_024]);
}

#[test]
fn only_those_whose_rounded_counts_change_are_told() {
    let reports = [(0..1, PLAIN), (1..3, PLAIN), (0..1, FLAGGED), (0..1, FLAGGED), (3..300, PLAIN), (300..301, PLAIN)];
    assert_eq!(notices(&reports), [0, 3, 2, 0, 300, 1]);
}
