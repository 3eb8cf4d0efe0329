//! Recognising exports whose times overlap, however each is sorted, by a file's earliest and latest calls.
//!
//! If one export begins or ends within the times of another of the same calls, the other has every one of those. Files of
//! different calls have only a share of them, even with coarse times.

use std::collections::BTreeMap;

use tidewater_model::hash::Map;
use tidewater_model::{Edge, Time};

use super::stretches::{Tag, row_of};

const CALLS: usize = 16;

/// A file's earliest few different calls, and its latest. Hashes decide among those of one time.
#[derive(Clone, Default)]
pub struct Extremes([Extreme; 2]);

#[derive(Clone, Default)]
struct Extreme {
    /// The last row with each call, by its distance from that end of time and its hash.
    rows: BTreeMap<(Time, u32), u64>,
    /// The furthest, once it is full.
    bound: Option<(Time, u32)>,
}

impl Extremes {
    /// Looks at the row of this number, whose call has this hash.
    #[inline]
    pub fn add(&mut self, row: u64, call: Edge, hash: u64) {
        for (Extreme { rows, bound }, distance) in self.0.iter_mut().zip([call.time, !call.time]) {
            let key = (distance, row_of((hash as u32).to_le_bytes()));
            if bound.is_none_or(|bound| key <= bound) && rows.insert(key, row).is_none() && rows.len() > CALLS {
                rows.pop_last();
                *bound = rows.keys().last().copied();
            }
        }
    }
}

/// The earliest or the latest calls of one file, all of which another has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contained {
    pub file: usize,
    pub is_latest: bool,
    /// The first row with one of them.
    pub row: u64,
}

/// Looks for the extremes of some files among the rows of others, one at a time.
#[derive(Default)]
pub struct ExtremeSearch {
    /// Each, with a bit for each of its calls that the present file has.
    wanted: Vec<(Contained, u16)>,
    /// The places in that list, and the bits, that each row stands for.
    by_row: Map<u64, Vec<(usize, u16)>>,
}

const _: () = assert!(CALLS == u16::BITS as usize);

impl ExtremeSearch {
    /// Adds those of a file's that lie wholly after its first `known_rows`.
    pub fn want(&mut self, file: usize, extremes: &Extremes, known_rows: u64) {
        for (Extreme { rows, .. }, is_latest) in extremes.0.iter().zip([false, true]) {
            if let Some(&row) = rows.values().min().filter(|&&row| row >= known_rows && rows.len() == CALLS) {
                for (bit, &(_, hash)) in rows.keys().enumerate() {
                    self.by_row.entry(hash.into()).or_default().push((self.wanted.len(), 1 << bit));
                }
                self.wanted.push((Contained { file, is_latest, row }, 0));
            }
        }
    }

    #[inline]
    pub fn look(&mut self, tag: Tag) {
        for &(place, bit) in self.by_row.get(&u64::from(row_of(tag))).into_iter().flatten() {
            self.wanted[place].1 |= bit;
        }
    }

    /// Ends the file that has been looked at, and says whose extreme it has, other than its own.
    pub fn end_file(&mut self, file: usize) -> Option<Contained> {
        let found = self.wanted.iter().rfind(|(it, bits)| *bits == u16::MAX && it.file != file).map(|&(it, _)| it);
        self.wanted.iter_mut().for_each(|(_, bits)| *bits = 0);
        found
    }
}

#[cfg(test)]
mod tests {
    use super::super::sample::hash_of_call;
    use super::super::stretches::Tagger;
    use super::*;

    /// Whether it is the latest calls of the new file that the old one has, if it has either.
    fn found(old: impl Iterator<Item = u64>, new: impl Iterator<Item = u64>, known_rows: u64) -> Option<bool> {
        let call = |number: u64| Edge { src: number, dst: 1, weight: 1, time: number as Time / 4 };
        let (mut extremes, mut search, mut tagger) = (Extremes::default(), ExtremeSearch::default(), Tagger::default());
        (0..).zip(new.map(call)).for_each(|(row, call)| extremes.add(row, call, hash_of_call(call)));
        search.want(1, &extremes, known_rows);
        old.for_each(|number| search.look(tagger.tag(call(number))));
        let found = search.end_file(0);
        assert_eq!(search.end_file(2), None);
        found.map(|it| it.is_latest)
    }

    #[test]
    fn it_takes_all_sixteen_of_a_files_earliest_or_latest_calls_and_they_must_be_new() {
        assert_eq!(found(0..116, (100..200).rev(), 0), Some(false));
        assert_eq!(found(184..300, 100..200, 0), Some(true));
        assert_eq!(found(184..300, 100..200, 84), Some(true));
        assert_eq!(found(184..300, 100..200, 85), None);
        assert_eq!(found((0..115).chain(185..300), 100..200, 0), None);
        assert_eq!(found((0..300).filter(|number| number % 10 > 0), 100..200, 0), None);
        assert_eq!(found(0..300, (100..115).chain(100..115), 0), None);
    }
}
