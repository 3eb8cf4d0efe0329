//! Under which condition each stretch of a partition was read, so that what was left out can be [taken later](crate::retake).
//!
//! A row that is left out uses up its id, since every other record may be one, and each open id would be a gap. So the
//! cluster keeps the conditions themselves, in sources like the rest of the [ledger](crate::ledger). A partition's
//! stretches are numbered from 0, and a feed begins one if its condition is not the last one's.
//!
//! | Source | What its lowest open id says |
//! |---|---|
//! | `kafka:NAME:PARTITION.N:key` | The hash of the stretch's condition |
//! | `kafka:NAME:PARTITION.N:beg` | Its first offset |
//! | `kafka:NAME:PARTITION.N:end` | The offset after its last. A batch moves it |
//! | `kafka:NAME:PARTITION.N:did` | Below here, its condition has been tried on what earlier stretches left out |
//! | `kafka:NAME:HASH:sql` | Seven bytes of a condition |
//!
//! Calls that are taken in the `N`th look at their record have the ids of their rows in `kafka:NAME:PARTITION.N:ids`. A
//! feed that has lost its partition, and does not know it yet, so has the same ids as its successor.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_client::SourceStatus;
use tidewater_model::hash::checksum;
use tidewater_model::{Source, SourceChange};

use crate::Error;
use crate::ledger::Ledger;

/// An id holds so many bytes of a text, and their count.
const PART_BYTES: usize = 7;
const PARTS_AT_ONCE: usize = 1_000;

/// Stands for a condition, with all else that decides what is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u64);

impl Key {
    pub fn of(text: &str) -> Self {
        Self(checksum(0, text.as_bytes()) >> 1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Stretch {
    pub key: Key,
    pub offsets: Range<u64>,
    pub retaken_below: u64,
}

/// Offsets that the same conditions have been tried on, none of which is the present one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub offsets: Range<u64>,
    /// That by which they were first read.
    pub first: Key,
    /// Those that have taken more since.
    pub later: Vec<Key>,
}

/// A partition's stretches, of which the last is the feed's own.
#[derive(Debug)]
pub(crate) struct Stretches {
    earlier: Vec<Stretch>,
    own: Stretch,
    end_mark: Source,
    retaken_mark: Source,
}

impl Stretches {
    /// The closing that says that the records below this offset have been read under the feed's condition.
    pub fn end_at(&self, below: u64) -> SourceChange {
        SourceChange::Close { source: self.end_mark.clone(), below }
    }

    /// The one that says that its condition has been tried on all that was left out below this offset. It is one step, so
    /// the mark stays behind a batch that the cluster has lost.
    pub fn retaken_to(&self, below: u64) -> SourceChange {
        SourceChange::CloseRuns { source: self.retaken_mark.clone(), runs: vec![self.own.retaken_below..=below - 1] }
    }

    pub fn note_retaken(&mut self, below: u64) {
        self.own.retaken_below = below;
    }

    /// The first offsets that may hold rows which the feed's condition selects, and no other has.
    pub fn next_segment(&self) -> Option<Segment> {
        let mut start = self.own.retaken_below;
        while start < self.own.offsets.start {
            let bounds = self.earlier.iter().flat_map(|it| [it.offsets.start, it.offsets.end, it.retaken_below]);
            let end = bounds.filter(|&bound| bound > start).fold(self.own.offsets.start, u64::min);
            // A feed that was killed may have marked offsets without a record, and the next begun before those.
            if let Some(first) = self.earlier.iter().rposition(|it| it.offsets.contains(&start)) {
                let later = self.earlier[first + 1..].iter().filter(|it| it.retaken_below > start);
                let (first, later) = (self.earlier[first].key, Vec::from_iter(later.map(|it| it.key)));
                if first != self.own.key && !later.contains(&self.own.key) {
                    return Some(Segment { offsets: start..end, first, later });
                }
            }
            start = end;
        }
        None
    }
}

/// The stretches of a topic, as the cluster has listed them.
pub(crate) struct Register<'a> {
    ledger: &'a Ledger<'a>,
    listed: BTreeMap<Source, SourceStatus>,
}

impl<'a> Register<'a> {
    pub async fn read(ledger: &'a Ledger<'a>) -> Result<Self, Error> {
        Ok(Self { ledger, listed: ledger.list().await? })
    }

    /// Those of a partition. Offsets that are in none were read with no condition, or skipped.
    pub fn stretches(&self, partition: i32) -> Vec<Stretch> {
        let stretch = |number| {
            let value = |mark| self.value(&mark_of(self.ledger, partition, number, mark).ok()?);
            let offsets = value("beg")?..value("end")?;
            Some(Stretch { key: Key(value("key")?), offsets, retaken_below: value("did").unwrap_or(0) })
        };
        (0..).map_while(stretch).collect()
    }

    /// Has the cluster keep a condition. That must come before any stretch with its key.
    pub async fn keep(&self, text: &str) -> Result<Key, Error> {
        let key = Key::of(text);
        if self.text(key).is_none() {
            // The last part is shorter than the others, if need be empty.
            let parts = text.as_bytes().chunks(PART_BYTES).chain([&[][..]]).take(text.len() / PART_BYTES + 1);
            let closings = Vec::from_iter((0..).zip(parts).map(|(number, part)| {
                let mut bytes = [0; 8];
                bytes[..part.len()].copy_from_slice(part);
                bytes[PART_BYTES] = part.len() as u8;
                SourceChange::Close { source: self.part(key, number), below: u64::from_le_bytes(bytes) }
            }));
            for closings in closings.chunks(PARTS_AT_ONCE) {
                self.ledger.note(closings.iter().cloned()).await?;
            }
        }
        Ok(key)
    }

    pub fn text(&self, key: Key) -> Option<String> {
        let mut text = Vec::new();
        for number in 0.. {
            let bytes = self.value(&self.part(key, number))?.to_le_bytes();
            let length = usize::from(bytes[PART_BYTES]);
            text.extend_from_slice(bytes.get(..length)?);
            if length < PART_BYTES {
                break;
            }
        }
        String::from_utf8(text).ok().filter(|text| Key::of(text) == key)
    }

    /// For a feed that resumes at this offset. It goes on with the last stretch if it can, and otherwise begins one.
    pub async fn enter(&self, partition: i32, key: Key, read_below: u64) -> Result<Stretches, Error> {
        let mut earlier = self.stretches(partition);
        let last = earlier.pop_if(|last| last.key == key && last.offsets.end >= read_below);
        let mark = |mark| mark_of(self.ledger, partition, earlier.len(), mark);
        if last.is_none() {
            let values = [(mark("key")?, key.0), (mark("beg")?, read_below), (mark("end")?, read_below)];
            self.ledger.note(values.into_iter().map(|(source, below)| SourceChange::Close { source, below })).await?;
        }
        let own = last.unwrap_or(Stretch { key, offsets: read_below..read_below, retaken_below: 0 });
        Ok(Stretches { end_mark: mark("end")?, retaken_mark: mark("did")?, earlier, own })
    }

    fn part(&self, Key(key): Key, number: u64) -> Source {
        self.ledger
            .named(format_args!("{:07x}:sql", (key + number) % (1 << 28)))
            .expect("it is as long as the longest name")
    }

    fn value(&self, source: &Source) -> Option<u64> {
        self.listed.get(source)?.lowest_open
    }
}

/// The source of the calls that are taken from a segment.
pub(crate) fn ids_of(ledger: &Ledger<'_>, partition: i32, segment: &Segment) -> Result<Source, Error> {
    mark_of(ledger, partition, segment.later.len(), "ids")
}

/// If [`ids_of`] gave this source, how many other conditions had taken more of that segment before.
pub(crate) fn look_of(source: &Source) -> Option<usize> {
    source.as_str().strip_suffix(":ids")?.rsplit_once('.')?.1.parse().ok()
}

fn mark_of(ledger: &Ledger<'_>, partition: i32, number: usize, mark: &str) -> Result<Source, Error> {
    let why = "the source's name leaves no room to note another change of --where. Give the feed a shorter --source";
    ledger.named(format_args!("{partition}.{number}:{mark}")).ok_or_else(|| Error::Stuck(why.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds with random conditions read on, take back a part of what they may, and are killed.
    #[test]
    fn each_condition_is_tried_once_on_each_offset_that_another_has_read() {
        let mark = Source::new("mark").unwrap();
        for seed in 0..500 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut all, mut tried) = (Vec::<Stretch>::new(), Vec::<Vec<Key>>::new());
            for _ in 0..8 {
                let (key, read_below, more) = (Key(random.u64(..4)), tried.len() as u64, random.usize(..4));
                if key == Key(0) {
                    tried.extend(vec![Vec::new(); more]);
                    continue;
                }
                let own = all.pop_if(|last| last.key == key && last.offsets.end >= read_below);
                let own = own.unwrap_or(Stretch { key, offsets: read_below..read_below, retaken_below: 0 });
                let mut stretches = Stretches { earlier: all, own, end_mark: mark.clone(), retaken_mark: mark.clone() };
                for _ in 0..random.u32(..20) {
                    let Some(Segment { offsets, first, later }) = stretches.next_segment() else { break };
                    let below = random.u64(offsets.start + 1..=offsets.end);
                    for keys in &mut tried[offsets.start as usize..below as usize] {
                        let mut named = [&[first][..], &later].concat();
                        let mut seen = std::collections::BTreeSet::new();
                        named.retain(|it| seen.insert(*it));
                        assert!(named == *keys && !keys.contains(&key), "{seed}");
                        keys.push(key);
                    }
                    stretches.note_retaken(below);
                }
                if stretches.next_segment().is_none() {
                    assert!(tried.iter().all(|keys| keys.is_empty() || keys.contains(&key)), "{seed}");
                }
                tried.extend(vec![vec![key]; more]);
                stretches.own.offsets.end = tried.len() as u64;
                all = [stretches.earlier, vec![stretches.own]].concat();
            }
        }
    }
}
