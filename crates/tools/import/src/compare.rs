//! Finding exactly which new rows of an import another file has too.
//!
//! The new rows, and the entries of other files' indexes that could equal them, are [sorted](super::sorter) by key. In
//! each group of equal keys the known files come first, and then this import's in their order.

mod judge;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Mutex;

use anyhow::Result;
use fixedbitset::FixedBitSet;
use futures::TryStreamExt;
use itertools::Itertools;
use rayon::prelude::*;
use tidewater_client::Client;
use tidewater_model::{Contents, FileIndex, IndexEntry, IndexRun, IndexSegment, NodeRef, Source, Time};
use tokio::task::block_in_place;

use super::index::{Omission, for_each_entry, leaves};
use super::known::{Entry, KnownFiles, Target};
use super::released;
use super::row::{GoodRow, Sketch};
use super::sorter::{Occurrence, Sorter};

/// The times of new rows are noted to within so many seconds, which takes 13 MiB.
const TIME_GRAIN: Time = 16;

/// The rows of one file that the cluster has had.
#[derive(Clone, Default, PartialEq)]
pub struct SharedRows {
    by_id: FixedBitSet,
    by_call: FixedBitSet,
    /// Those among `by_id` whose id belongs to another call.
    pub reused_ids: FixedBitSet,
    /// Those whose id a known file has left out as another file's call, before indexes marked that.
    unmarked_matches: FixedBitSet,
}

impl SharedRows {
    pub fn count(&self) -> u64 {
        self.by_id.union_count(&self.by_call) as u64
    }

    #[inline]
    pub fn omission(&self, row: u64) -> Option<Omission> {
        let by_id = self.by_id.contains(row as usize).then_some(Omission::SameId);
        by_id.or(self.by_call.contains(row as usize).then_some(Omission::SameCall))
    }
}

/// A file that has rows of a target.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holder {
    Known(Source),
    /// An earlier target, by its number.
    Target(usize),
}

/// How many rows, and the number of the first.
#[derive(Clone, Copy)]
pub struct Tally {
    pub rows: u64,
    pub first: u64,
}

/// By the number of the target, and the file that has those rows too.
pub type Tallies = BTreeMap<(usize, Holder), Tally>;

#[derive(Default)]
pub struct Comparison {
    /// For each target.
    pub shared: Vec<SharedRows>,
    /// The rows whose calls another file has.
    pub same_calls: Tallies,
    /// Those whose id an earlier record has.
    pub same_ids: Tallies,
    /// Those among them whose id belongs to another call.
    pub reused_ids: Tallies,
    /// The rows that are left out for a call of another weight.
    pub other_weights: Tallies,
    /// Those that have fields, and are left out for a call with other fields or none.
    pub other_fields: Tallies,
    /// Those that a file of release 0.1.0 may have.
    pub maybe_released: Tallies,
    /// A file that has claimed some of the new rows, and has not sent them yet.
    pub rival: Option<Source>,
    /// A file whose index may have a call more often than it was applied, where that makes a difference.
    pub uncertain: Option<Source>,
}

/// Compares the unclaimed rows of `targets` with the applied rows of the known files, and with each other. Ids are always
/// compared, and calls unless `only_ids`. Calls that have `expired` cannot count twice.
pub async fn compare(
    client: &Client,
    known: &KnownFiles,
    targets: &[Target],
    only_ids: bool,
    expired: Option<Time>,
) -> Result<Comparison> {
    let holders = Vec::from_iter(known.holders(expired));
    let has_surplus = holders.iter().any(|(_, entry)| entry.has_surplus());
    let released = known.files().filter(|file| file.claim.is_none()).filter_map(|file| file.index);
    let lone_times = released.filter(|index| !index.has_rows()).map(|index| index.latest).collect();
    let files = Files { holders, has_surplus, lone_times, targets, only_ids, expired };
    let mut rows = block_in_place(|| files.read_targets())?;
    for number in 0..files.holders.len() {
        files.read_index(client, number, &mut rows).await?;
    }
    let (mut comparison, mut repeats) = (Comparison::of(targets), Repeats::default());
    block_in_place(|| {
        rows.sorters.ids.try_for_each_group(|group| files.judge_ids(group, &mut repeats, &mut comparison))
    })?;
    files.read_repeated(client, &mut repeats).await?;
    block_in_place(|| {
        repeats.sorter.for_each_group(|group| files.judge_repeats(group, &mut comparison))?;
        rows.sorters.calls.for_each_group(|group| files.judge_calls(group, &mut comparison))?;
        rows.sorters.released.for_each_group(|group| files.judge_released(group, &mut comparison))?;
        Ok(comparison)
    })
}

/// Compares the calls of files that have no ids with each other, where there is no cluster.
pub fn compare_among(targets: &[Target], only_ids: bool) -> Result<Comparison> {
    // Calls without a time have the time 0, and nothing makes two of those the same call.
    let expired = Some(0);
    let files =
        Files { holders: Vec::new(), has_surplus: false, lone_times: BTreeSet::new(), targets, only_ids, expired };
    let mut comparison = Comparison::of(targets);
    files.read_targets()?.sorters.calls.for_each_group(|group| files.judge_calls(group, &mut comparison))?;
    Ok(comparison)
}

impl Comparison {
    fn of(targets: &[Target]) -> Self {
        Self { shared: vec![SharedRows::default(); targets.len()], ..Self::default() }
    }

    /// How many rows of this target were found in that file, by their calls or their ids.
    pub fn rows_shared(&self, target: usize, holder: Holder) -> u64 {
        let key = (target, holder);
        [&self.same_calls, &self.same_ids].iter().filter_map(|tallies| tallies.get(&key)).map(|it| it.rows).sum()
    }

    /// The files for which rows of this target are left out.
    pub fn holders_of(&self, target: usize) -> impl Iterator<Item = &Holder> {
        let keys = self.same_calls.keys().chain(self.same_ids.keys());
        keys.filter(move |(number, _)| *number == target).map(|(_, holder)| holder)
    }
}

/// The files that are compared. An [`Occurrence`] numbers the holders first, and then the targets.
struct Files<'a> {
    holders: Vec<(&'a Source, &'a Entry)>,
    /// Whether any of their indexes has rows that were left out, unmarked.
    has_surplus: bool,
    /// The times of those files of release 0.1.0 that have only one.
    lone_times: BTreeSet<Time>,
    targets: &'a [Target],
    only_ids: bool,
    expired: Option<Time>,
}

#[derive(Default)]
struct Sorters {
    /// The detail of a new row is its call's [`Sketch`].
    ids: Sorter,
    calls: Sorter,
    /// The detail of a new row is its time.
    released: Sorter,
}

/// The new rows that have the id of a known file's record, sorted by that record, each with its call's [`Sketch`].
#[derive(Default)]
struct Repeats {
    /// Those records, by the numbers of their files.
    known_rows: BTreeMap<u32, FixedBitSet>,
    sorter: Sorter,
}

impl Repeats {
    fn key(file: u32, row: u64) -> u128 {
        u128::from(file) << u64::BITS | u128::from(row)
    }

    fn add(&mut self, known: &Occurrence, repeat: &Occurrence) -> Result<()> {
        self.known_rows.entry(known.file).or_default().grow_and_insert(known.row as usize);
        self.sorter.add(Occurrence { key: Self::key(known.file, known.row), ..*repeat })
    }
}

/// The rows that have been gathered, and which keys the new ones have.
#[derive(Default)]
struct Gathered {
    sorters: Sorters,
    times: Times,
    ids: Option<RangeInclusive<u128>>,
}

/// A set of times, to within [`TIME_GRAIN`].
#[derive(Default)]
pub struct Times(FixedBitSet);

impl Times {
    #[inline]
    pub fn insert(&mut self, time: Time) {
        self.0.grow_and_insert((time / TIME_GRAIN) as usize);
    }

    /// Whether a call with one of these keys could have one of the times.
    #[inline]
    pub fn has_keys(&self, keys: RangeInclusive<u128>) -> bool {
        self.has_any(IndexEntry::time_of(*keys.start()), IndexEntry::time_of(*keys.end()))
    }

    #[inline]
    fn has_any(&self, earliest: Time, latest: Time) -> bool {
        let [start, end] = [earliest / TIME_GRAIN, latest / TIME_GRAIN + 1].map(|bit| self.0.len().min(bit as usize));
        start < end && self.0.contains_any_in_range(start..end)
    }
}

/// The times at which a target's rows could equal those of other files, as one range for each kind of index.
#[derive(Default)]
struct Overlap {
    exact: Option<RangeInclusive<Time>>,
    released: Option<RangeInclusive<Time>>,
}

fn widen<T: Ord + Copy>(range: &mut Option<RangeInclusive<T>>, first: T, last: T) {
    *range = Some(range.as_ref().map_or(first..=last, |range| first.min(*range.start())..=last.max(*range.end())));
}

impl Files<'_> {
    /// Whether a target's calls are compared with a known file's. If both have ids, those alone decide.
    fn compares_calls(&self, target: &Target, holder: &Entry) -> bool {
        let have_ids = target.entry.has_ids() && holder.has_ids();
        !self.only_ids && !have_ids
    }

    fn overlap(&self, target: &Target) -> Overlap {
        let holders = self.holders.iter().copied();
        let others = holders.chain(self.targets.iter().map(|other| (&other.source, &other.entry)));
        let mut overlap = Overlap::default();
        for (_, other) in
            others.filter(|(source, other)| **source != target.source && self.compares_calls(target, other))
        {
            if let Some((own, index)) = target.entry.file.index.zip(other.file.index)
                && own.meets(index)
            {
                let range = if other.file.claim.is_some() { &mut overlap.exact } else { &mut overlap.released };
                widen(range, index.earliest, index.latest);
            }
        }
        overlap
    }

    fn read_targets(&self) -> Result<Gathered> {
        let gathered = Mutex::new(Gathered::default());
        self.targets.par_iter().enumerate().try_for_each(|(number, target)| {
            let overlap = self.overlap(target);
            if overlap.exact.is_none() && overlap.released.is_none() && !target.entry.has_ids() {
                return Ok(());
            }
            let file = (self.holders.len() + number) as u32;
            let counts_old_rows = self.counts_old_rows(target);
            target.file.read_batches(|batch| {
                let mut gathered = gathered.lock().expect("a panic aborts");
                batch.iter().try_for_each(|row| match row.number >= target.entry.claimed() {
                    true => self.add_new_row(file, row, &overlap, &mut gathered),
                    false if counts_old_rows && is_in(&overlap.exact, row.call.time) => {
                        gathered.sorters.calls.add(of_call(row.key(), file, row.number))
                    }
                    false => Ok(()),
                })
            })
        })?;
        Ok(gathered.into_inner().expect("a panic aborts"))
    }

    #[inline]
    fn add_new_row(&self, file: u32, row: &GoodRow, overlap: &Overlap, gathered: &mut Gathered) -> Result<()> {
        let time = row.call.time;
        let contents = row.indexed_contents();
        let occurrence = |key| Occurrence { key, file, row: row.number, detail: time, contents };
        for id in row.ids() {
            widen(&mut gathered.ids, id, id);
            gathered.sorters.ids.add(Occurrence { detail: Sketch::of(row.key(), self.expired).0, ..occurrence(id) })?;
        }
        if Some(time) <= self.expired {
            return Ok(());
        }
        if is_in(&overlap.exact, time) {
            gathered.times.insert(time);
            gathered.sorters.calls.add(Occurrence { contents, ..of_call(row.key(), file, row.number) })?;
        }
        if is_in(&overlap.released, time) {
            gathered.times.insert(time);
            gathered.sorters.released.add(occurrence(released::key_of_tag(released::hash_of_call(row.call) as u32)))?;
            if self.lone_times.contains(&time) {
                gathered.sorters.released.add(occurrence(released::key_of_time(time)))?;
            }
        }
        Ok(())
    }

    /// Adds those entries of a known file's index that a new row could equal.
    async fn read_index(&self, client: &Client, number: usize, gathered: &mut Gathered) -> Result<()> {
        let (source, holder) = self.holders[number];
        let index = holder.file.index.expect("a holder has an index");
        let needs_calls = gathered.times.has_any(index.earliest, index.latest)
            && self.targets.iter().any(|target| {
                (target.source != *source || self.counts_old_rows(target))
                    && target.entry.file.index.is_some_and(|own| own.meets(index))
            });
        if holder.file.claim.is_none() {
            return if needs_calls { self.read_released(client, number, index, gathered).await } else { Ok(()) };
        }
        let Gathered { sorters, times, ids } = gathered;
        let has_ids = |keys: RangeInclusive<u128>| {
            ids.as_ref().is_some_and(|ids| ids.start() <= keys.end() && keys.start() <= ids.end())
        };
        if needs_calls {
            let add_call =
                |key, row, contents| sorters.calls.add(Occurrence { contents, ..of_call(key, number as u32, row) });
            let has_calls = |keys| times.has_keys(keys);
            for_each_entry(client, source, holder, |run| run.calls, self.expired, has_calls, add_call).await?;
        }
        let add_id =
            |key, row, contents| sorters.ids.add(Occurrence { contents, ..Occurrence::new(key, number as u32, row) });
        for_each_entry(client, source, holder, |run| run.ids, self.expired, has_ids, add_id).await
    }

    async fn read_released(
        &self,
        client: &Client,
        number: usize,
        index: FileIndex,
        gathered: &mut Gathered,
    ) -> Result<()> {
        let (source, holder) = self.holders[number];
        let mut add = |key| gathered.sorters.released.add(Occurrence::new(key, number as u32, 0));
        if !index.has_rows() {
            return add(released::key_of_time(index.latest));
        }
        let mut segments = pin!(released::segments(client, source, &holder.file, IndexSegment::count(&holder.file)));
        while let Some(segment) = segments.try_next().await? {
            segment.rows.into_iter().try_for_each(|tag| add(released::key_of_tag(u32::from_le_bytes(tag))))?;
        }
        Ok(())
    }

    /// Adds the calls of those known records whose ids new rows have.
    async fn read_repeated(&self, client: &Client, repeats: &mut Repeats) -> Result<()> {
        for (&file, rows) in &repeats.known_rows {
            let (source, holder) = self.holders[file as usize];
            let is_wanted = |node: &NodeRef| !node.has_expired(self.expired);
            let mut unfound = rows.clone();
            for run in rows.ones().map(|row| row / IndexRun::ROWS as usize).dedup() {
                let mut leaves = pin!(leaves(client, source, holder.file.runs()[run].calls, &is_wanted));
                while let Some(entries) = leaves.try_next().await? {
                    for entry in entries {
                        let row = run as u64 * IndexRun::ROWS + u64::from(entry.row);
                        if rows.contains(row as usize) {
                            unfound.remove(row as usize);
                            let (key, detail) = (Repeats::key(file, row), Sketch::of(entry.key, None).0);
                            repeats.sorter.add(Occurrence { key, file, row, detail, contents: entry.contents })?;
                        }
                    }
                }
            }
            if holder.file.index.is_some_and(|index| Some(index.earliest) <= self.expired) {
                for row in unfound.ones().map(|row| row as u64) {
                    repeats.sorter.add(Occurrence {
                        detail: Sketch::EXPIRED.0,
                        ..Occurrence::new(Repeats::key(file, row), file, row)
                    })?;
                }
            }
        }
        Ok(())
    }

    /// Whether a target's old rows, and its own index, must take part. They cancel out unless some rows were left out,
    /// or some index does not say which were.
    fn counts_old_rows(&self, target: &Target) -> bool {
        self.has_surplus || target.inherited.is_some() || target.entry.file.runs().iter().any(|run| run.has_left_out)
    }
}

/// Brings a call together with its marked entries, and keeps the bits in which those differ.
#[inline]
pub fn of_call(key: u128, file: u32, row: u64) -> Occurrence {
    Occurrence { detail: (key & Omission::MARK_BITS) as u32, ..Occurrence::new(key | Omission::MARK_BITS, file, row) }
}

#[inline]
fn is_in(times: &Option<RangeInclusive<Time>>, time: Time) -> bool {
    times.as_ref().is_some_and(|times| times.contains(&time))
}
