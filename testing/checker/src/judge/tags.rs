//! A superstep always means the same cutoff, and a later one never has a lower cutoff.

use std::collections::BTreeMap;

use crate::history::Tag;

#[derive(Default)]
pub struct Tags {
    cutoffs: BTreeMap<u64, u64>,
}

impl Tags {
    pub fn check(&mut self, tag: Tag) -> Result<(), String> {
        let before = self.cutoffs.range(..=tag.superstep).next_back().filter(|&(_, &cutoff)| cutoff > tag.cutoff);
        let after = self.cutoffs.range(tag.superstep..).next().filter(|&(_, &cutoff)| cutoff < tag.cutoff);
        if let Some((superstep, cutoff)) = before.or(after) {
            return Err(format!("{tag:?} contradicts superstep {superstep}, with cutoff {cutoff}"));
        }
        self.cutoffs.insert(tag.superstep, tag.cutoff);
        Ok(())
    }
}
