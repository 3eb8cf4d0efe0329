//! Reads never go back: not below what the client asked for, nor below what the gateway had told anyone before.

use std::collections::BTreeMap;

use crate::history::{Micros, Read, Tag};

#[derive(Default)]
pub struct Monotonic {
    /// For each gateway, the rising supersteps that it has answered from, and by when.
    highs: BTreeMap<usize, Vec<(Micros, u64)>>,
}

impl Monotonic {
    pub fn check(&mut self, read: &Read, tag: Tag) -> Result<(), String> {
        let highs = self.highs.entry(read.gateway).or_default();
        let known = highs[..highs.partition_point(|&(at, _)| at < read.asked)].last().copied();
        let (latest, highest) = highs.last().copied().unwrap_or_default();
        if tag.superstep > highest {
            highs.push((read.answered.max(latest), tag.superstep));
        }
        let Read { gateway, question, asked, at_least, .. } = read;
        let what = || format!("gateway {gateway} answered {question:?}, asked at {} ms, from {tag:?}", asked / 1000);
        match known {
            Some((at, high)) if tag.superstep < high => Err(format!("{}, after {high} at {} ms", what(), at / 1000)),
            _ if tag.superstep < at_least.superstep || tag.cutoff < at_least.cutoff => {
                Err(format!("{}, though at least {at_least:?} was wanted", what()))
            }
            _ => Ok(()),
        }
    }
}
