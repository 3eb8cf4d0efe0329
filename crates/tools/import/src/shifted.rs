//! Finding the rows that an earlier release's file has too, in another zone.
//!
//! That release kept no options, so a new file cannot be [read again](super::misread) by them. Every zone is tried
//! instead. Two people may also talk twice in just an hour, so the matches are held against those of shifts that no
//! zone has.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Result, bail};
use futures::TryStreamExt;
use tidewater_client::Client;
use tidewater_model::{Edge, FileIndex, IndexEntry, IndexSegment, Source, Time};
use tokio::task::block_in_place;

use super::compare::{Comparison, Holder, of_call};
use super::index::for_each_call;
use super::known::{Entry, KnownFiles, Target};
use super::released;
use super::row::GoodRow;
use super::sorter::{Occurrence, Sorter};

/// Zones are whole quarters of an hour from UTC, and no more than 14 hours.
pub const ZONE_GRAIN: i64 = 900;
pub const ZONE_OFFSET_MAX: i64 = 14 * 3600;
/// What is added to a zone's shift to make one of chance. Some files have only whole minutes.
const CHANCE: i64 = 420;
/// The index of release 0.1.0 must be asked for each shift by itself, so about this many rows are tried on it.
const TRIED_ROWS: u64 = 4_096;
const OTHER: u32 = 0;
const OWN: u32 = 1;

/// How many rows match, by the seconds by which they are later than the other file's.
type Matches = BTreeMap<i64, u64>;

/// Refuses a target with a zone that has more rows of such a file, all moved by one zone's offset, than chance explains.
pub async fn ensure_none(
    client: &Client,
    known: &KnownFiles,
    targets: &[Target],
    comparison: &Comparison,
    expired: Option<Time>,
) -> Result<()> {
    for (number, target) in targets.iter().enumerate().filter(|(_, target)| target.file.reading().has_zone()) {
        let is_brought = |row: &GoodRow| target.brings(row, &comparison.shared[number]);
        for (source, other) in known.holders(expired).filter(|(_, other)| other.file.provenance.is_none()) {
            // Equal rows show that the two readings fit, and ids need no times.
            let is_settled = comparison.rows_shared(number, Holder::Known(source.clone())) > 0
                || (target.entry.has_ids() && other.has_ids());
            if *source == target.source || is_settled || !target.is_near(other) {
                continue;
            }
            let matches = match other.file.claim {
                Some(_) => matches_in_index(client, (source, other), target, is_brought, expired).await?,
                None => matches_in_segments(client, (source, other), target, is_brought).await?,
            };
            let most = |rest| matches.iter().filter(|it| it.0.rem_euclid(ZONE_GRAIN) == rest).max_by_key(|it| it.1);
            let by_chance = most(CHANCE).map_or(0, |it| *it.1);
            if let Some((shift, _)) = most(0).filter(|it| *it.1 >= 2 + by_chance + 4 * by_chance.isqrt()) {
                bail!(
                    "{}: it has calls of {}, each moved by {} minutes. That file seems to have been read in another zone, \
                     and these calls would count twice. Use that zone, or give --anyway if all of these are different calls",
                    target.file.path().display(),
                    other.describe(),
                    shift / 60,
                );
            }
        }
    }
    Ok(())
}

/// Those of zones, and as many of chance.
fn is_tried(shift: i64) -> bool {
    shift != 0 && shift.abs() <= ZONE_OFFSET_MAX && [0, CHANCE].contains(&shift.rem_euclid(ZONE_GRAIN))
}

fn is_near(time: Time, other: FileIndex) -> bool {
    i64::from(time.abs_diff(time.clamp(other.earliest, other.latest))) <= ZONE_OFFSET_MAX
}

/// Calls between the same two numbers are sorted together if they are whole quarters of an hour apart.
async fn matches_in_index(
    client: &Client,
    (source, other): (&Source, &Entry),
    target: &Target,
    is_brought: impl Fn(&GoodRow) -> bool + Sync,
    expired: Option<Time>,
) -> Result<Matches> {
    let (own, theirs) = target.entry.file.index.zip(other.file.index).expect("they are near");
    let occurrence = |key, file, earlier: i64| {
        let time = IndexEntry::time_of(key);
        let phase = (i64::from(time) - earlier).rem_euclid(ZONE_GRAIN) as Time;
        of_call(IndexEntry::key_at(key, phase), file, time.into())
    };
    let mut sorter = Sorter::default();
    let add =
        |key, _| if is_near(IndexEntry::time_of(key), own) { sorter.add(occurrence(key, OTHER, 0)) } else { Ok(()) };
    for_each_call(client, source, other, expired, |_| true, add).await?;
    let mut matches = Matches::new();
    block_in_place(|| {
        target.file.read_batches(|batch| {
            let mut rows = batch.iter().filter(|row| is_brought(row) && is_near(row.call.time, theirs));
            rows.try_for_each(|row| {
                [0, CHANCE].into_iter().try_for_each(|it| sorter.add(occurrence(row.key(), OWN, it)))
            })
        })?;
        sorter.for_each_group(|group| {
            let (known, new) = group.split_at(group.partition_point(|it| it.file == OTHER));
            let mut known = Vec::from_iter(known.iter().map(|it| it.row.cast_signed()));
            known.dedup();
            for time in new.chunk_by(|one, next| one.row == next.row).map(|same| same[0].row.cast_signed()) {
                let near = &known[known.partition_point(|&it| it < time - ZONE_OFFSET_MAX)..];
                let shifts = near.iter().map(|it| time - it).take_while(|&shift| shift >= -ZONE_OFFSET_MAX);
                shifts.filter(|&shift| is_tried(shift)).for_each(|shift| *matches.entry(shift).or_default() += 1);
            }
        })
    })?;
    Ok(matches)
}

/// The rows at both ends are tried, where exports overlap, and some of the others.
async fn matches_in_segments(
    client: &Client,
    (source, other): (&Source, &Entry),
    target: &Target,
    is_brought: impl Fn(&GoodRow) -> bool + Sync,
) -> Result<Matches> {
    let mut matches = Matches::new();
    let Some(theirs) = other.file.index.filter(|index| index.has_rows()) else { return Ok(matches) };
    let shifts = Vec::from_iter((-ZONE_OFFSET_MAX..=ZONE_OFFSET_MAX).filter(|&shift| is_tried(shift)));
    let is_chosen = |number: u64| {
        number.min(target.rows() - number) < TRIED_ROWS / 8 || number.is_multiple_of(target.rows().div_ceil(TRIED_ROWS))
    };
    let mut sorter = Sorter::default();
    block_in_place(|| {
        target.file.read_batches(|batch| {
            for row in batch.iter().filter(|row| is_chosen(row.number) && is_brought(row)) {
                for (index, shift) in (0..).zip(&shifts) {
                    let time = Time::try_from(i64::from(row.call.time) - shift).ok();
                    if let Some(time) = time.filter(|time| (theirs.earliest..=theirs.latest).contains(time)) {
                        let tag = released::hash_of_call(Edge { time, ..row.call }) as u32;
                        sorter.add(Occurrence::new(released::key_of_tag(tag), OWN, index))?;
                    }
                }
            }
            Ok(())
        })
    })?;
    let mut segments = pin!(released::segments(client, source, &other.file, IndexSegment::count(&other.file)));
    while let Some(segment) = segments.try_next().await? {
        let mut keys = segment.rows.into_iter().map(|tag| released::key_of_tag(u32::from_le_bytes(tag)));
        keys.try_for_each(|key| sorter.add(Occurrence::new(key, OTHER, 0)))?;
    }
    block_in_place(|| {
        sorter.for_each_group(|group| {
            let found = group.chunk_by(|one, next| (one.file, one.row) == (next.file, next.row));
            for same in found.filter(|same| group[0].file == OTHER && same[0].file == OWN) {
                *matches.entry(shifts[same[0].row as usize]).or_default() += 1;
            }
        })
    })?;
    Ok(matches)
}
