//! A hub is scored as a *stand-in*: a busy subscriber with about 1,024 contacts, which are the hub's own in miniature.
//!
//! A large subscriber has no contacts in common with anyone, so its features depend only on how many of its contacts
//! are in each *class*: alike in the direction and number of calls, and in standing. Each contact votes for its class,
//! so the engine can keep a hub's counts without reading its contacts. At 1,025 contacts the stand-in has all of them
//! but one, so a score does not jump there.

use tidewater_model::Weights;
use tidewater_model::hash::Map;
use tidewater_programs::Vote;

use crate::features::{CALLS_MAX, Contact, is_warm};
use crate::standing::{HUB_DEGREE, Standing};

/// A contact with so many calls is *close*.
pub(crate) const CLOSE_CALLS: u64 = 4;
/// So many close contacts stay however many others there are, so that victims cannot crowd out accomplices.
const CLOSE_KEPT: u64 = 64;
/// Few hubs have contacts of more classes than this.
const USUAL_CLASSES: usize = 100;

/// A contact's vote for its class. The key holds the least weights that the score cannot tell from these.
#[inline]
pub(crate) fn vote(weights: Weights, standing: Standing) -> Vote {
    let is_mutual = weights.made > 0 && weights.received > 0;
    let least = 1 << weights.total().clamp(1, CALLS_MAX).ilog2();
    let calls = if least == 2 && !is_mutual && is_warm(weights) { 3 } else { least };
    let received = if weights.made == 0 { calls } else { u8::from(is_mutual) };
    let key = [calls - received, received, bytemuck::cast(standing.uncleared().shown()), 0];
    Vote { key: u32::from_le_bytes(key).into(), amount: 1 }
}

pub(crate) fn is_close_hub(contact: &Contact) -> bool {
    contact.standing.is_hub() && contact.weights.total() >= CLOSE_CALLS
}

fn contact_of_class(key: u64) -> Contact {
    let [made, received, standing, ..] = key.to_le_bytes();
    Contact {
        weights: Weights { made: made.into(), received: received.into() },
        common: 0,
        standing: bytemuck::cast(standing),
    }
}

/// The contacts of the stand-in of a hub with these votes, each with how many are like it, in no particular order.
pub(crate) fn classes(votes: impl Iterator<Item = Vote>) -> Vec<(Contact, u16)> {
    let mut classes = Map::<u64, u64>::with_capacity_and_hasher(USUAL_CLASSES, Default::default());
    let mut add = |vote: Vote| {
        if vote.amount > 0 {
            *classes.entry(vote.key).or_default() += vote.amount
        }
    };
    // A hub that is not tallied yet has a vote from each contact, and most are for a few classes.
    let mut recent = [Vote::default(); 64];
    votes.for_each(|vote| {
        let sum = &mut recent[(vote.key.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 58) as usize];
        if sum.key == vote.key { sum.amount += vote.amount } else { add(std::mem::replace(sum, vote)) }
    });
    recent.into_iter().for_each(add);
    let is_close = |key| contact_of_class(key).weights.total() >= CLOSE_CALLS;
    let all: u64 = classes.values().sum();
    let close: u64 = classes.iter().filter(|(key, _)| is_close(**key)).map(|(_, count)| count).sum();

    let mut contacts = Vec::with_capacity(classes.len());
    for (&key, &count) in &classes {
        let share = |part: u64, whole: u64| (2 * count * part + whole) / (2 * whole);
        let least = if is_close(key) { share(close.min(CLOSE_KEPT), close) } else { 0 };
        let kept = share(HUB_DEGREE as u64, all).max(least);
        contacts.extend((kept > 0).then(|| (contact_of_class(key), kept as u16)));
    }
    contacts
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::features::{self, distinguishes};
    use crate::standing::SCORE_MAX;

    fn contacts(votes: impl Iterator<Item = Vote>) -> Vec<Contact> {
        classes(votes).into_iter().flat_map(|(contact, count)| std::iter::repeat_n(contact, count.into())).collect()
    }

    #[test]
    fn contacts_share_a_class_exactly_if_the_score_cannot_tell_them_apart() {
        let standing = Standing::new(100, true, false).after(700);
        let calls = [0, 1, 2, 3, 4, 7, 8, 127, 128, 300, u32::MAX];
        let all: Vec<_> = calls.iter().flat_map(|&made| calls.map(|received| Weights { made, received })).collect();
        for &one in &all[1..] {
            let class = contact_of_class(vote(one, standing).key);
            assert!(!distinguishes(one, class.weights) && class.standing == standing, "{one:?}");
            for &other in &all[1..] {
                assert_eq!(
                    vote(one, standing) != vote(other, standing),
                    distinguishes(one, other),
                    "{one:?}, {other:?}"
                );
            }
        }
    }

    #[test]
    fn a_stand_in_keeps_shares_and_accomplices() {
        let of = |made, received, amount| Vote {
            amount,
            ..vote(Weights { made, received }, Standing::new(9, false, false))
        };
        let kept = contacts([of(1, 0, 3_000_000), of(0, 1, 1_000_000), of(9, 9, 11), of(1, 1, 11)].into_iter());
        let count =
            |calls, made| kept.iter().filter(|it| (it.weights.total(), it.weights.made > 0) == (calls, made)).count();
        assert_eq!([count(1, true), count(1, false), count(16, true), count(2, true)], [768, 256, 11, 0]);
    }

    #[test]
    fn the_largest_stand_in_overflows_nothing() {
        // Rounding at most doubles a class.
        let standing = Standing::new(9, true, false).after(SCORE_MAX);
        let contact = Contact { weights: Weights { made: 200, received: 200 }, common: 0, standing };
        let features = features::count(standing, std::iter::repeat_n(contact, 2 * (HUB_DEGREE + CLOSE_KEPT as usize)));
        let feature = |name| features[features::names().iter().position(|it| it == name).unwrap()];
        assert_eq!(["all.mean_level", "mean_digits", "level_by_calls"].map(feature), [120, 80, 120]);
    }
}
