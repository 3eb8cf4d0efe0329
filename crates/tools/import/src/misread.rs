//! Finding the rows that another file has too, though that was read with other options.
//!
//! A line that is read in another zone or region, or by other columns, is another call, which no index shows to be a
//! repeat. But the cluster keeps each file's options. So a new file is read again by those, and each row that then comes out
//! differently is looked for in the indexes of the files that were read that way.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Result, bail};
use indicatif::HumanCount;
use tidewater_client::Client;
use tidewater_command::fields::Fields;
use tidewater_model::{IndexEntry, Source, Time};
use tokio::task::block_in_place;

use super::compare::{Comparison, Holder, SharedRows, Times, of_call};
use super::index::for_each_call;
use super::known::{Entry, KnownFiles, Target};
use super::reading::Reading;
use super::sorter::Sorter;

/// Options that can read none of so many rows are not those of such a file.
const TRIAL_ROWS: u64 = 10_000;
/// The number of the new file among those that are sorted together. The known ones come first.
const OWN: u32 = u32::MAX;

/// Known files that were all read in one way.
type Group<'a> = Vec<(&'a Source, &'a Entry)>;

/// Refuses a target that has rows of a file which was read otherwise. It also refuses the first file of a locale among the
/// files of its times, unless equal rows or ids show that the two fit.
pub async fn ensure_none(
    client: &Client,
    known: &KnownFiles,
    targets: &[Target],
    comparison: &Comparison,
    expired: Option<Time>,
) -> Result<()> {
    let mut groups = BTreeMap::<Reading, Group<'_>>::new();
    for (source, entry) in known.holders(expired) {
        if let Some(reading) = Reading::of(&entry.file) {
            groups.entry(reading.of_calls()).or_default().push((source, entry));
        }
    }
    let mut doubt = None;
    for (number, target) in targets.iter().enumerate() {
        let own = target.file.reading();
        for (theirs, group) in groups.iter().filter(|(theirs, _)| !own.agrees_with(theirs)) {
            let group = Vec::from_iter(group.iter().copied().filter(|(source, _)| **source != target.source));
            if group.is_empty() {
                continue;
            }
            let read = |fields| OtherCalls::read(target, &comparison.shared[number], &fields, expired).transpose();
            let calls = block_in_place(|| own.as_if(theirs).find_map(read).transpose())?;
            let is_same_in_effect = own.is_comparable_with(theirs) && calls.as_ref().is_some_and(|it| it.rows == 0);
            if let Some(calls) = calls.filter(|calls| calls.rows > 0) {
                calls.ensure_unknown(client, target, &group, expired).await?;
            }
            // A file that has grown is read as it was before, or its first rows would not be known.
            if own.locale() == theirs.locale() || is_same_in_effect || target.entry.claimed() > 0 {
                continue;
            }
            for (_, other) in group {
                if target.is_near(other) && !(target.entry.has_ids() && other.has_ids()) {
                    doubt.get_or_insert((target, other, theirs.locale()));
                }
            }
        }
    }
    // The other file may be an earlier release's, whose options are not known. --anyway would then count its rows twice.
    let is_confirmed = comparison.same_calls.keys().any(|(_, holder)| matches!(holder, Holder::Known(_)));
    let Some((target, other, theirs)) = doubt.filter(|_| !is_confirmed) else { return Ok(()) };
    let own = target.file.reading().locale();
    if groups.keys().any(|reading| reading.locale() == own) {
        return Ok(());
    }
    bail!(
        "{}: it is read in another zone or region ({own}) than {} ({theirs}) and has calls of about its times. If either \
         is wrong, a call that both have would count twice. If both are right, give --anyway this once, for this file \
         alone",
        target.file.path().display(),
        other.describe(),
    )
}

/// The calls that a file's new rows are by other options, where that makes them other records.
#[derive(Default)]
struct OtherCalls {
    rows: u64,
    sorter: Sorter,
    times: Times,
}

impl OtherCalls {
    /// `None` if the file cannot be read in that way.
    fn read(target: &Target, shared: &SharedRows, fields: &Fields, expired: Option<Time>) -> Result<Option<Self>> {
        let Ok(mut other) = fields.open(target.file.path()) else { return Ok(None) };
        other.trust_numbers();
        let mut other_rows = std::iter::from_fn(|| other.next_row().ok()?).fuse().peekable();
        let mut calls = Self::default();
        let mut is_readable = false;
        target.file.read_batches(|batch| {
            for row in batch {
                if !is_readable && row.number > TRIAL_ROWS {
                    break;
                }
                while other_rows.next_if(|other| other.place < row.place).is_some() {}
                let Some(other) = other_rows.next_if(|other| other.place == row.place) else { continue };
                let Ok(call) = other.call else { continue };
                is_readable = true;
                let key = IndexEntry::key_of(call);
                let differs = key != row.key() || other.id.zip(row.id).is_some_and(|(other, own)| other != own);
                if differs && target.brings(row, shared) && Some(call.time) > expired {
                    calls.rows += 1;
                    calls.times.insert(call.time);
                    calls.sorter.add(of_call(key, OWN, row.number))?;
                }
            }
            Ok(())
        })?;
        Ok(is_readable.then_some(calls))
    }

    async fn ensure_unknown(
        mut self,
        client: &Client,
        target: &Target,
        group: &Group<'_>,
        expired: Option<Time>,
    ) -> Result<()> {
        for (&(source, entry), number) in group.iter().zip(0..) {
            let has_keys = |keys: RangeInclusive<u128>| self.times.has_keys(keys);
            let add = |key, row| self.sorter.add(of_call(key, number, row));
            for_each_call(client, source, entry, expired, has_keys, add).await?;
        }
        let (mut rows, mut first) = (0, None::<(u64, u32)>);
        block_in_place(|| {
            self.sorter.for_each_group(|equal| {
                let (known, own) = equal.split_at(equal.partition_point(|it| it.file != OWN));
                if let ([known, ..], [row, ..]) = (known, own) {
                    rows += own.len() as u64;
                    first = first.into_iter().chain([(row.row, known.file)]).min();
                }
            })
        })?;
        let Some((row, holder)) = first else { return Ok(()) };
        let other = group[holder as usize].1;
        bail!(
            "{}: {}: this row is also in {}. It was read with other options then ({}), by which {} of these rows are \
             calls that the cluster has. They would count twice. Use those options, or give --anyway if all of these are \
             different calls",
            target.file.path().display(),
            block_in_place(|| target.file.place_of(row))?,
            other.describe(),
            Reading::of(&other.file).unwrap_or_default().of_calls(),
            HumanCount(rows)
        )
    }
}
