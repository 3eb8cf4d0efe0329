//! Reads never go back: not below what the client asked for, nor below what the gateway had told anyone before. A read
//! that brings no floor is not below what any gateway had told.

use std::collections::BTreeMap;

use crate::history::{Micros, Read, Tag};

#[derive(Default)]
pub struct Monotonic {
    /// For each gateway, the rising supersteps that it has answered from, and by when.
    highs: BTreeMap<usize, Vec<(Micros, u64)>>,
}

impl Monotonic {
    pub fn check(&mut self, read: &Read, tag: Tag) -> Result<(), String> {
        let binding = self.highs.iter().filter(|&(&gateway, _)| gateway == read.gateway || !read.has_floor);
        let known = binding.filter_map(|(&gateway, highs)| {
            let &(at, high) = highs[..highs.partition_point(|&(at, _)| at < read.asked)].last()?;
            Some((high, gateway, at))
        });
        let known = known.max();
        let highs = self.highs.entry(read.gateway).or_default();
        let (latest, highest) = highs.last().copied().unwrap_or_default();
        if tag.superstep > highest {
            highs.push((read.answered.max(latest), tag.superstep));
        }
        let Read { gateway, question, asked, at_least, .. } = read;
        let what = || format!("gateway {gateway} answered {question:?}, asked at {} ms, from {tag:?}", asked / 1000);
        match known {
            Some((high, teller, at)) if tag.superstep < high => {
                Err(format!("{}, after gateway {teller} had given {high} at {} ms", what(), at / 1000))
            }
            _ if tag.superstep < at_least.superstep || tag.cutoff < at_least.cutoff => {
                Err(format!("{}, though at least {at_least:?} was wanted", what()))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Failure, Question};

    #[test]
    fn only_a_read_with_no_floor_is_held_to_another_gateways_earlier_answer() {
        let goes_back = |asked, has_floor| {
            let (question, answer, at_least) = (Question::Status, Err(Failure::Unreachable), Tag::default());
            let first = Read { gateway: 0, asked: 0, answered: 10, at_least, has_floor, question, answer };
            let mut monotonic = Monotonic::default();
            monotonic.check(&first, Tag { superstep: 2, cutoff: 0 }).unwrap();
            monotonic
                .check(&Read { gateway: 1, asked, answered: 20, ..first }, Tag { superstep: 1, cutoff: 0 })
                .is_err()
        };
        assert_eq!([goes_back(11, false), goes_back(9, false), goes_back(11, true)], [true, false, false]);
    }
}
