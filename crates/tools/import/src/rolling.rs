//! Telling a correction in a rolling export, whose name has changed, from another export that overlaps.
//!
//! Such a file lacks rows of the one before in any case. But those that have rolled off are together at one end, while a
//! corrected one is missing from among rows that both have.

use std::ops::RangeInclusive;

use tidewater_model::{IndexEntry, Time};

use super::sorter::Occurrence;

const PARTS: usize = 256;

/// What has become of a known file's rows at the times that a new one has too.
pub struct Overlap {
    times: RangeInclusive<Time>,
    /// For each part of those times, how many of the rows the new file has, and how many it lacks.
    parts: Vec<[u64; 2]>,
    /// The least and the most places by which a row has moved.
    moves: Option<[i64; 2]>,
}

impl Overlap {
    pub fn new(times: RangeInclusive<Time>) -> Self {
        Self { times, parts: vec![[0; 2]; PARTS], moves: None }
    }

    /// Takes the rows of one key in the known file, and in the new one.
    pub fn add(&mut self, known: &[Occurrence], new: &[Occurrence]) {
        let Some(time) = known.first().map(|it| IndexEntry::time_of(it.key)).filter(|it| self.times.contains(it))
        else {
            return;
        };
        let (start, end) = (*self.times.start(), *self.times.end());
        let part = u64::from(time - start) * PARTS as u64 / (u64::from(end - start) + 1);
        let [kept, lacking] = &mut self.parts[part as usize];
        *kept += known.len().min(new.len()) as u64;
        *lacking += known.len().saturating_sub(new.len()) as u64;
        if let ([known], [new]) = (known, new) {
            let moved = new.row.cast_signed() - known.row.cast_signed();
            self.moves = Some(self.moves.map_or([moved; 2], |[least, most]| [least.min(moved), most.max(moved)]));
        }
    }

    /// Whether it lacks some, and has most of them, all moved by as many places. So others stand in the places of the rest.
    pub fn has_replaced_rows(&self) -> bool {
        let [kept, lacking] = [0, 1].map(|index| self.parts.iter().map(|part| part[index]).sum::<u64>());
        (1..kept).contains(&lacking) && self.moves.is_some_and(|[least, most]| least == most)
    }

    /// Whether it lacks some, and has nine tenths of those up to there. An export that goes by the ends of calls lacks many
    /// of the first, and keeps only the long ones.
    pub fn has_hole(&self) -> bool {
        let (mut kept, mut lacking) = (0, 0);
        self.parts.iter().any(|part| {
            (kept, lacking) = (kept + part[0], lacking + part[1]);
            part[1] > 0 && kept >= 9 * lacking
        })
    }
}
