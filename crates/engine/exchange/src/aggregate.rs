//! Counters that are added up over all workers on their way through an exchange, like Pregel's aggregators.
//!
//! A broadcast from every worker makes each receive a message per worker. An aggregate takes the same few bytes in
//! each frame, however many workers there are.

use std::collections::BTreeMap;

use bytemuck::Pod;
use serde::Serialize;
use tidewater_model::format::{FormatError, take};

/// A struct of `u64` fields, each of which is summed over all workers, modulo 2^64.
///
/// Each part of the engine declares its own, so that no other part can add to it. See [`Peers`](crate::Peers) for an
/// example.
pub trait Aggregate: Pod {
    /// Tells it from the other aggregates in the same exchange.
    const TAG: [u8; 4];
}

/// The one aggregate that is not summed: it keeps the least number that anyone has proposed. That is stored with its bits
/// inverted, so that zero stands for no proposal, as it does for nothing to add.
const LEAST_TAG: [u8; 4] = *b"less";

/// The sums so far, by tag and instance. An aggregate that is all zeros is left out.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Aggregates(BTreeMap<([u8; 4], u8), Vec<u64>>);

impl Aggregates {
    pub(super) fn add<A: Aggregate>(&mut self, instance: u8, amounts: A) {
        const { assert!(size_of::<A>().is_multiple_of(size_of::<u64>()), "an aggregate is made of u64 fields") };
        const { assert!(u32::from_ne_bytes(A::TAG) != u32::from_ne_bytes(LEAST_TAG), "that tag is taken") };
        let fields = bytemuck::bytes_of(&amounts).as_chunks().0.iter().map(|&field| u64::from_ne_bytes(field));
        if fields.clone().any(|amount| amount != 0) {
            self.add_fields((A::TAG, instance), fields.collect());
        }
    }

    pub(super) fn propose_least(&mut self, instance: u8, number: u32) {
        self.add_fields((LEAST_TAG, instance), vec![!u64::from(number)]);
    }

    pub(super) fn least(&self, instance: u8) -> Option<u32> {
        Some(!self.0.get(&(LEAST_TAG, instance))?.first()? as u32)
    }

    pub(super) fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, amounts)| self.add_fields(key, amounts));
    }

    /// Merges sums that have been serialised, and takes them off `bytes`. A worker gets a set from every peer in every
    /// exchange, so none is given memory of its own.
    pub(super) fn merge_encoded(&mut self, bytes: &mut &[u8]) -> Result<(), FormatError> {
        for _ in 0..take::<usize>(bytes)? {
            let (key, fields): (_, usize) = take(bytes)?;
            let totals = self.0.entry(key).or_default();
            for field in 0..fields {
                let amount = take(bytes)?;
                match totals.get_mut(field) {
                    Some(total) => *total = combine(key.0, *total, amount),
                    None => totals.push(amount),
                }
            }
        }
        Ok(())
    }

    pub(super) fn sum<A: Aggregate>(&self, instance: u8) -> A {
        let mut sum = A::zeroed();
        let totals = self.0.get(&(A::TAG, instance)).into_iter().flatten();
        for (field, total) in bytemuck::bytes_of_mut(&mut sum).as_chunks_mut().0.iter_mut().zip(totals) {
            *field = total.to_ne_bytes();
        }
        sum
    }

    /// About how many bytes they take in a frame, and seldom fewer.
    pub(super) fn size_hint(&self) -> usize {
        self.0.values().map(|totals| 6 + 10 * totals.len()).sum()
    }

    fn add_fields(&mut self, key: ([u8; 4], u8), amounts: Vec<u64>) {
        let add = |(total, amount): (&mut u64, &u64)| *total = combine(key.0, *total, *amount);
        match self.0.get_mut(&key) {
            Some(totals) => totals.iter_mut().zip(&amounts).for_each(add),
            None => drop(self.0.insert(key, amounts)),
        }
    }
}

fn combine(tag: [u8; 4], total: u64, amount: u64) -> u64 {
    if tag == LEAST_TAG { amount.max(total) } else { total.wrapping_add(amount) }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Aggregate for [u64; 3] {
        const TAG: [u8; 4] = *b"test";
    }

    #[test]
    fn the_least_proposal_wins_even_if_it_is_zero_or_the_highest() {
        let [mut here, mut there] = [(); 2].map(|()| Aggregates::default());
        [(0, 7), (0, 3), (1, 0)].into_iter().for_each(|(instance, number)| here.propose_least(instance, number));
        [(0, 5), (1, 1), (2, u32::MAX)]
            .into_iter()
            .for_each(|(instance, number)| there.propose_least(instance, number));
        here.merge(there);
        assert_eq!([0, 1, 2, 3].map(|instance| here.least(instance)), [Some(3), Some(0), Some(u32::MAX), None]);
    }

    #[test]
    fn serialised_sums_merge_like_any_others_unless_they_are_cut_short() {
        let [mut here, mut there] = [(); 2].map(|()| Aggregates::default());
        here.add(0, [1, u64::MAX, 0]);
        here.propose_least(0, 7);
        there.add(0, [2, 5, 0]);
        there.add(1, [7, 7, 7]);
        there.propose_least(0, 3);
        let mut bytes = Vec::new();
        tidewater_model::format::append(&mut bytes, &there);
        assert!((0..bytes.len()).all(|length| here.clone().merge_encoded(&mut &bytes[..length]).is_err()));
        here.merge_encoded(&mut &bytes[..]).unwrap();
        assert_eq!([0, 1].map(|instance| here.sum::<[u64; 3]>(instance)), [[3, 4, 0], [7; 3]]);
        assert_eq!(here.least(0), Some(3));
    }

    #[test]
    fn fields_and_instances_are_summed_apart_and_wrap() {
        let [mut here, mut there] = [(); 2].map(|()| Aggregates::default());
        here.add(0, [1, u64::MAX, 0]);
        there.add(0, [2, 5, 0]);
        there.add(1, [7, 7, 7]);
        here.merge(there);
        assert_eq!([0, 1, 2].map(|instance| here.sum::<[u64; 3]>(instance)), [[3, 4, 0], [7; 3], [0; 3]]);
    }
}
