//! Finding exactly which new rows of an import another file has too.
//!
//! The new rows, and the entries of other files' indexes that could equal them, are [sorted](super::sorter) by key. In
//! each group of equal keys the known files come first, and then this import's in their order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Mutex;

use anyhow::Result;
use fixedbitset::FixedBitSet;
use futures::TryStreamExt;
use rayon::prelude::*;
use tidewater_client::Client;
use tidewater_model::{FileIndex, IndexRun, IndexSegment, NodeRef, Source, Time};
use tokio::task::block_in_place;

use super::index::{Omission, leaves};
use super::known::{Entry, KnownFiles, Target};
use super::released;
use super::row::{GoodRow, time_of};
use super::sorter::{Occurrence, Sorter};

/// The times of new rows are noted to within so many seconds, which takes 13 MiB.
const TIME_GRAIN: Time = 16;

/// The rows of one file that the cluster has had.
#[derive(Clone, Default)]
pub struct SharedRows {
    by_id: FixedBitSet,
    by_call: FixedBitSet,
}

impl SharedRows {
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
    let is_in_window = |entry: &Entry| entry.file.index.is_some_and(|index| Some(index.latest) > expired);
    let holders = known.entries.iter().filter(|(_, entry)| is_in_window(entry) && entry.claimed() > 0).collect();
    let released = known.files().filter(|file| file.claim.is_none()).filter_map(|file| file.index);
    let lone_times = released.filter(|index| !index.has_rows()).map(|index| index.latest).collect();
    let files = Files { holders, lone_times, targets, only_ids, expired };
    let mut rows = block_in_place(|| files.read_targets())?;
    for number in 0..files.holders.len() {
        files.read_index(client, number, &mut rows).await?;
    }
    block_in_place(|| {
        let mut comparison = Comparison { shared: vec![SharedRows::default(); targets.len()], ..Comparison::default() };
        rows.sorters.ids.for_each_group(|group| files.judge_ids(group, &mut comparison))?;
        rows.sorters.calls.for_each_group(|group| files.judge_calls(group, &mut comparison))?;
        rows.sorters.released.for_each_group(|group| files.judge_released(group, &mut comparison))?;
        Ok(comparison)
    })
}

/// The files that are compared. An [`Occurrence`] numbers the holders first, and then the targets.
struct Files<'a> {
    holders: Vec<(&'a Source, &'a Entry)>,
    /// The times of those files of release 0.1.0 that have only one.
    lone_times: BTreeSet<Time>,
    targets: &'a [Target],
    only_ids: bool,
    expired: Option<Time>,
}

#[derive(Default)]
struct Sorters {
    ids: Sorter,
    calls: Sorter,
    released: Sorter,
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
struct Times(FixedBitSet);

impl Times {
    #[inline]
    fn insert(&mut self, time: Time) {
        self.0.grow_and_insert((time / TIME_GRAIN) as usize);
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
            let counts_old_rows = counts_old_rows(target);
            target.file.read_batches(|batch| {
                let mut gathered = gathered.lock().expect("a panic aborts");
                batch.iter().try_for_each(|row| match row.number >= target.entry.claimed() {
                    true => self.add_new_row(file, row, &overlap, &mut gathered),
                    false if counts_old_rows && is_in(&overlap.exact, row.call.time) => {
                        gathered.sorters.calls.add(Occurrence { key: row.key(), file, row: row.number, time: 0 })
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
        let occurrence = |key| Occurrence { key, file, row: row.number, time };
        if let Some(id) = row.id {
            widen(&mut gathered.ids, id, id);
            gathered.sorters.ids.add(occurrence(id))?;
        }
        if Some(time) <= self.expired {
            return Ok(());
        }
        if is_in(&overlap.exact, time) {
            gathered.times.insert(time);
            gathered.sorters.calls.add(occurrence(row.key()))?;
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
                self.compares_calls(target, holder)
                    && (target.source != *source || counts_old_rows(target))
                    && target.entry.file.index.is_some_and(|own| own.meets(index))
            });
        if holder.file.claim.is_none() {
            return if needs_calls { self.read_released(client, number, index, gathered).await } else { Ok(()) };
        }
        let Gathered { sorters, times, ids } = gathered;
        let has_times = |keys: RangeInclusive<u128>| times.has_any(time_of(*keys.start()), time_of(*keys.end()));
        let has_ids = |keys: RangeInclusive<u128>| {
            ids.as_ref().is_some_and(|ids| ids.start() <= keys.end() && keys.start() <= ids.end())
        };
        for (run, first_row) in holder.file.runs().iter().zip((0..).step_by(IndexRun::ROWS as usize)) {
            let calls = run.calls.filter(|_| needs_calls);
            self.read_tree(client, number, calls, first_row, has_times, &mut sorters.calls).await?;
            self.read_tree(client, number, run.ids, first_row, has_ids, &mut sorters.ids).await?;
        }
        Ok(())
    }

    async fn read_tree(
        &self,
        client: &Client,
        number: usize,
        root: Option<NodeRef>,
        first_row: u64,
        has_keys: impl Fn(RangeInclusive<u128>) -> bool + Sync,
        sorter: &mut Sorter,
    ) -> Result<()> {
        let (source, holder) = self.holders[number];
        let is_wanted = |node: &NodeRef| !node.has_expired(self.expired) && has_keys(node.keys());
        let mut leaves = pin!(leaves(client, source, root, &is_wanted));
        while let Some(entries) = leaves.try_next().await? {
            for entry in entries {
                let row = first_row + u64::from(entry.row);
                if row < holder.claimed() && has_keys(entry.key..=entry.key) {
                    sorter.add(Occurrence { key: entry.key, file: number as u32, row, time: 0 })?;
                }
            }
        }
        Ok(())
    }

    async fn read_released(
        &self,
        client: &Client,
        number: usize,
        index: FileIndex,
        gathered: &mut Gathered,
    ) -> Result<()> {
        let (source, holder) = self.holders[number];
        let mut add = |key| gathered.sorters.released.add(Occurrence { key, file: number as u32, row: 0, time: 0 });
        if !index.has_rows() {
            return add(released::key_of_time(index.latest));
        }
        let mut segments = pin!(released::segments(client, source, &holder.file, IndexSegment::count(&holder.file)));
        while let Some(segment) = segments.try_next().await? {
            segment.rows.into_iter().try_for_each(|tag| add(released::key_of_tag(u32::from_le_bytes(tag))))?;
        }
        Ok(())
    }

    /// The occurrences in known files, and those in targets.
    fn split<'a>(&self, group: &'a [Occurrence]) -> (&'a [Occurrence], &'a [Occurrence]) {
        group.split_at(group.partition_point(|occurrence| (occurrence.file as usize) < self.holders.len()))
    }

    fn holder(&self, occurrence: &Occurrence) -> (&Source, &Entry) {
        self.holders[occurrence.file as usize]
    }

    fn target_number(&self, occurrence: &Occurrence) -> usize {
        occurrence.file as usize - self.holders.len()
    }

    fn is_applied(&self, occurrence: &Occurrence) -> bool {
        occurrence.row < self.holder(occurrence).1.applied
    }

    /// Of the records with one id, only the first is ever sent.
    fn judge_ids(&self, group: &[Occurrence], comparison: &mut Comparison) {
        let (old, new) = self.split(group);
        let is_applied = old.iter().any(|occurrence| self.is_applied(occurrence));
        if let Some(claimed) = old.first().filter(|_| !is_applied && !new.is_empty()) {
            comparison.rival = Some(self.holder(claimed).0.clone());
        }
        for repeat in new.iter().skip(usize::from(!is_applied)) {
            comparison.shared[self.target_number(repeat)].by_id.grow_and_insert(repeat.row as usize);
        }
    }

    /// A file's first occurrence of a call is the first that was applied, its second the second, and so on. So a file
    /// that has a call three times, of which the cluster has two, brings one more.
    fn judge_calls(&self, group: &[Occurrence], comparison: &mut Comparison) {
        let (old, new) = self.split(group);
        // The targets that bring the call, once for each time that they do.
        let mut brought = Vec::new();
        for own in new.chunk_by(|one, next| one.file == next.file) {
            let number = self.target_number(&own[0]);
            let target = &self.targets[number];
            let old = old.iter().filter(|occurrence| {
                let (source, holder) = self.holder(occurrence);
                self.compares_calls(target, holder) && (*source != target.source || counts_old_rows(target))
            });
            let (mut applied, claimed): (Vec<_>, Vec<_>) = old.partition(|occurrence| self.is_applied(occurrence));
            // Its own applied rows answer to its old ones, which come first.
            applied.sort_by_key(|occurrence| *self.holder(occurrence).0 != target.source);
            let earlier = if target.entry.has_ids() { 0 } else { brought.len() };
            let own =
                Vec::from_iter(own.iter().filter(|it| !comparison.shared[number].by_id.contains(it.row as usize)));
            for (copy, occurrence) in own.iter().enumerate().filter(|(_, it)| it.row >= target.entry.claimed()) {
                let holder = if let Some(twin) = applied.get(copy) {
                    Holder::Known(self.holder(twin).0.clone())
                } else if let Some(&earlier) = brought[..earlier].get(copy - applied.len()) {
                    Holder::Target(earlier)
                } else {
                    comparison.rival = claimed.first().map(|it| self.holder(it).0.clone()).or(comparison.rival.take());
                    brought.push(number);
                    continue;
                };
                comparison.shared[number].by_call.grow_and_insert(occurrence.row as usize);
                tally(&mut comparison.same_calls, number, holder, occurrence.row);
                // A call that was left out had been applied once, but a second copy may be that same one.
                if let Some((source, _)) = applied.get(copy).filter(|_| copy > 0).and_then(|_| {
                    let mut holders = applied.iter().map(|twin| self.holder(twin));
                    holders.find(|(_, holder)| holder.file.claim.as_ref().is_some_and(|claim| claim.has_surplus))
                }) {
                    comparison.uncertain = Some(source.clone());
                }
            }
        }
    }

    fn judge_released(&self, group: &[Occurrence], comparison: &mut Comparison) {
        let (old, new) = self.split(group);
        let holders = Vec::from_iter(old.chunk_by(|one, next| one.file == next.file).map(|run| self.holder(&run[0])));
        for occurrence in new {
            let number = self.target_number(occurrence);
            let has_time = |index: FileIndex| (index.earliest..=index.latest).contains(&occurrence.time);
            if let Some((source, _)) = holders.iter().find(|(_, holder)| holder.file.index.is_some_and(has_time))
                && !comparison.shared[number].by_id.contains(occurrence.row as usize)
            {
                tally(&mut comparison.maybe_released, number, Holder::Known((*source).clone()), occurrence.row);
            }
        }
    }
}

/// Whether a target's old rows, and its own index, must take part. They cancel out unless some rows were left out.
fn counts_old_rows(target: &Target) -> bool {
    target.entry.file.runs().iter().any(|run| run.has_left_out)
}

#[inline]
fn is_in(times: &Option<RangeInclusive<Time>>, time: Time) -> bool {
    times.as_ref().is_some_and(|times| times.contains(&time))
}

fn tally(tallies: &mut Tallies, target: usize, holder: Holder, row: u64) {
    let tally = tallies.entry((target, holder)).or_insert(Tally { rows: 0, first: row });
    *tally = Tally { rows: tally.rows + 1, first: tally.first.min(row) };
}
