//! Telling an edited file from another export that shares rows with it.
//!
//! Calls cannot be taken back. So whatever is done about the rows that are equal, a corrected row would count beside the one
//! that it corrects, and an edit is refused under every option.

use anyhow::{Result, bail, ensure};
use indicatif::HumanCount;
use tidewater_client::Client;
use tidewater_model::{Edge, IndexEntry, RowClaim, Source, Time};
use tokio::task::block_in_place;

use super::compare::{Comparison, Holder, SharedRows, of_call};
use super::index::{Unusable, for_each_call};
use super::known::{Entry, KnownFiles, Target};
use super::session::EqualRows;
use super::sorter::{Occurrence, Sorter};
use super::{earlier, released};

/// Files of different names that share fewer rows may be alike by chance.
const TELLING_ROWS_MIN: u64 = 4;
/// Zones are whole quarters of an hour from UTC, and no more than 14 hours.
const ZONE_GRAIN: i64 = 900;
const ZONE_OFFSET_MAX: i64 = 14 * 3600;
/// The numbers of the two files that are sorted together.
const OTHER: u32 = 0;
const OWN: u32 = 1;

/// Refuses a new file that is an edit of a known one, or of an earlier one among the targets.
pub async fn ensure_none(
    client: &Client,
    known: &KnownFiles,
    targets: &[Target],
    comparison: &Comparison,
    equal_rows: EqualRows,
    expired: Option<Time>,
) -> Result<()> {
    for (number, target) in new_files(targets) {
        for (source, other) in known.holders(expired).filter(|(source, _)| **source != target.source) {
            let pair = Pair { target, shared: &comparison.shared[number], other, equal_rows, expired };
            if let Some(shift) = pair.possible_shift() {
                pair.ensure_not_shifted(client, source, shift).await?;
            }
            if !pair.is_suspect(comparison.rows_shared(number, Holder::Known(source.clone()))) {
                continue;
            }
            let mut rows = OtherRows::default();
            let add = |key, row| if row < other.applied { rows.add(&pair, key, row) } else { Ok(()) };
            match for_each_call(client, source, other, expired, |_| true, add).await {
                Ok(()) if other.file.claim.is_some() => block_in_place(|| pair.judge(rows, &other.describe()))?,
                Err(error) if equal_rows != EqualRows::CountAgain || !error.is::<Unusable>() => return Err(error),
                _ => pair.judge_without_index()?,
            }
        }
    }
    block_in_place(|| ensure_none_among(targets, comparison, equal_rows, expired))
}

/// The same where there are no known files.
pub fn ensure_none_among(
    targets: &[Target],
    comparison: &Comparison,
    equal_rows: EqualRows,
    expired: Option<Time>,
) -> Result<()> {
    for (number, target) in new_files(targets) {
        for (earlier, other) in targets[..number].iter().enumerate() {
            let pair = Pair { target, shared: &comparison.shared[number], other: &other.entry, equal_rows, expired };
            if pair.is_suspect(comparison.rows_shared(number, Holder::Target(earlier))) {
                let mut rows = OtherRows::default();
                other
                    .file
                    .read_batches(|batch| batch.iter().try_for_each(|it| rows.add(&pair, it.key(), it.number)))?;
                pair.judge(rows, &format!("{}, which comes earlier in this import", other.file.path().display()))?;
            }
        }
    }
    Ok(())
}

/// A file that continues a known one has all of its rows.
fn new_files(targets: &[Target]) -> impl Iterator<Item = (usize, &Target)> {
    targets.iter().enumerate().filter(|(_, target)| target.entry.claimed() == 0)
}

/// A new file, and one that it may be an edit of.
struct Pair<'a> {
    target: &'a Target,
    /// The target's rows that any file has.
    shared: &'a SharedRows,
    other: &'a Entry,
    equal_rows: EqualRows,
    expired: Option<Time>,
}

/// The other file's rows that are in the window.
#[derive(Default)]
struct OtherRows {
    sorter: Sorter,
    count: u64,
    /// How many of them are dated before all of the target's.
    earlier: u64,
}

impl OtherRows {
    fn add(&mut self, pair: &Pair<'_>, key: u128, row: u64) -> Result<()> {
        let time = IndexEntry::time_of(key);
        if Some(time) <= pair.expired {
            return Ok(());
        }
        self.count += 1;
        self.earlier += u64::from(pair.target.file.index().is_some_and(|own| time < own.earliest));
        self.sorter.add(of_call(key, OTHER, row))
    }
}

/// What the rows that both files have come to.
struct Likeness {
    rows: u64,
    /// Whether each has the same number in both.
    is_in_place: bool,
    /// The target's hash of them with their weights and fields, unless it has several rows that could be one of them.
    contents: Option<u32>,
}

impl Likeness {
    fn add(&mut self, equal: &[Occurrence]) {
        let (other, own) = equal.split_at(equal.partition_point(|it| it.file == OTHER));
        let rows = other.len().min(own.len());
        self.rows += rows as u64;
        let in_place = other.iter().filter(|other| own.binary_search_by_key(&other.row, |own| own.row).is_ok());
        self.is_in_place &= in_place.count() == rows;
        let is_plain = rows == 0 || own.len() == rows || own.iter().all(|it| it.detail == own[0].detail);
        let add = |sum: u32| own[..rows].iter().fold(sum, |sum, row| sum.wrapping_add(row.detail));
        self.contents = self.contents.filter(|_| is_plain).map(add);
    }
}

impl Pair<'_> {
    fn has_same_name(&self) -> bool {
        self.target.entry.file.name == self.other.file.name
    }

    /// Earlier releases kept only the name.
    fn has_same_path(&self) -> bool {
        let folders = self.target.entry.file.provenance.as_ref().zip(self.other.file.provenance.as_ref());
        self.has_same_name() && folders.is_none_or(|(own, other)| own.folder == other.folder)
    }

    /// For each of the other file's sampled lines, whether the target has it.
    fn samples_found(&self) -> impl Iterator<Item = bool> {
        let lines = self.other.file.claim.iter().flat_map(|claim| &claim.lines).map(|line| line.text);
        let found = &self.target.file.findings().rows;
        lines.chain(released::sampled_hashes(&self.other.file)).map(|text| found.contains_key(&text))
    }

    /// Whether the two are worth sorting together, if the target is known to have so many `rows` of the other's.
    fn is_suspect(&self, rows: u64) -> bool {
        let has_many_samples = || self.samples_found().take(RowClaim::LINES_KEPT).filter(|&it| it).count() >= 3;
        let has_many_rows = 2 * rows > self.other.file.rows();
        self.target.entry.file.index.zip(self.other.file.index).is_some_and(|(own, other)| own.meets(other))
            && (self.has_same_path() || has_many_rows || has_many_samples())
    }

    fn judge(&self, mut other: OtherRows, name: &str) -> Result<()> {
        let Self { target, other: entry, .. } = *self;
        let (mut own_rows, mut brought, mut first_brought) = (0, 0, None);
        target.file.read_batches(|batch| {
            batch.iter().filter(|row| Some(row.call.time) > self.expired).try_for_each(|row| {
                own_rows += 1;
                if self.shared.omission(row.number).is_none() {
                    brought += 1;
                    first_brought.get_or_insert(row.number);
                }
                other.sorter.add(Occurrence { detail: row.contents(), ..of_call(row.key(), OWN, row.number) })
            })
        })?;
        let mut likeness = Likeness { rows: 0, is_in_place: true, contents: Some(0) };
        other.sorter.for_each_group(|equal| likeness.add(equal))?;
        let Likeness { rows: 1.., is_in_place, contents } = likeness else { return Ok(()) };
        let (shared, path) = (likeness.rows, target.file.path().display());
        let (own, theirs) = target.entry.file.index.zip(entry.file.index).expect("their times meet");
        let counts_again = self.equal_rows == EqualRows::CountAgain;

        let is_edit = if shared == other.count {
            // An index has no entry for a row that was left out, so only the count and the place show that one is gone.
            let lacks_a_row = target.rows() - brought < entry.applied;
            let replaces_a_row = lacks_a_row && is_in_place && first_brought.is_some_and(|row| row < entry.applied);
            self.has_same_path() && replaces_a_row && !counts_again && target.entry.has_ids() == entry.has_ids()
        } else if self.has_same_path() {
            let has_rolled_on = shared == other.count - other.earlier && own.latest > theirs.latest && !is_in_place;
            // A job that reuses one name may meet a few equal calls by chance.
            let is_chance = !is_in_place && 10 * shared < own_rows.min(other.count);
            !has_rolled_on && !is_chance
        } else {
            let covers = own.earliest <= theirs.earliest && theirs.latest <= own.latest;
            let is_alike = is_in_place || (covers && (own_rows == other.count || self.has_same_name()));
            is_alike && shared >= TELLING_ROWS_MIN && 2 * shared > other.count && own_rows > shared
        };
        if is_edit && !earlier::only_rejects_more(&target.file, entry)? {
            let otherwise =
                if self.has_same_path() { ". If this is another export, give it a name of its own" } else { "" };
            bail!(
                "{path}: it is an edit of {name}: {} rows are the same, and others were changed or deleted. Calls cannot \
                 be taken back, so a corrected row would count beside the one that it corrects. Import calls that were \
                 missing as a file of their own{otherwise}",
                HumanCount(shared)
            );
        }
        if counts_again {
            ensure!(!self.has_same_path() || shared < other.count, "{}", would_count_again(target, name));
        } else if shared == entry.file.rows()
            && (self.has_same_path() || own_rows == shared)
            && (target.file.summary().rows_with_fields > 0 || !entry.names_fields())
        {
            let differs = contents.zip(entry.file.contents(shared)).is_some_and(|(own, other)| own != other);
            ensure!(!differs, "{}", entry.other_contents(&target.file));
        }
        Ok(())
    }

    /// By how many seconds the target is later, if it could be the other file exported again in another zone.
    fn possible_shift(&self) -> Option<i64> {
        let (own, other) = self.target.entry.file.index.zip(self.other.file.index)?;
        let shift = i64::from(own.earliest) - i64::from(other.earliest);
        let is_zone = shift != 0 && shift % ZONE_GRAIN == 0 && shift.abs() <= ZONE_OFFSET_MAX;
        let has_same_outline =
            self.target.rows() == self.other.file.rows() && i64::from(own.latest) - i64::from(other.latest) == shift;
        let is_related = self.has_same_path() || own.meets(other);
        (is_zone && has_same_outline && is_related && self.equal_rows != EqualRows::CountAgain).then_some(shift)
    }

    /// No row of such a copy is equal to the one that it corrects. Only machines repeat their calls so exactly, so the user
    /// may overrule this.
    async fn ensure_not_shifted(&self, client: &Client, source: &Source, shift: i64) -> Result<()> {
        let mut other = OtherRows::default();
        for_each_call(client, source, self.other, self.expired, |_| true, |key, row| other.add(self, key, row)).await?;
        let mut likeness = Likeness { rows: 0, is_in_place: true, contents: None };
        block_in_place(|| {
            self.target.file.read_batches(|batch| {
                batch.iter().try_for_each(|row| {
                    let call = Edge { time: (i64::from(row.call.time) - shift) as Time, ..row.call };
                    other.sorter.add(of_call(IndexEntry::key_of(call), OWN, row.number))
                })
            })?;
            other.sorter.for_each_group(|equal| likeness.add(equal))
        })?;
        ensure!(
            likeness.rows < other.count.max(TELLING_ROWS_MIN),
            "{}: it has the calls of {}, each moved by {} minutes. Calls cannot be taken back, so corrected times would \
             count beside the old ones. Give --anyway if all of these are different calls",
            self.target.file.path().display(),
            self.other.describe(),
            shift / 60
        );
        Ok(())
    }

    /// Only `--anyway` gets this far without the other file's index.
    fn judge_without_index(&self) -> Result<()> {
        let is_copy =
            self.equal_rows == EqualRows::CountAgain && self.has_same_path() && self.samples_found().any(|it| it);
        ensure!(!is_copy, "{}", would_count_again(self.target, &self.other.describe()));
        Ok(())
    }
}

/// The refusal of `--anyway` for a file that is plainly another one again.
pub fn would_count_again(target: &Target, other: &str) -> String {
    format!(
        "{}: it has the very lines of {other}, and --anyway would count them twice. Give --same-calls in place of that, or \
         make the new rows a file of their own",
        target.file.path().display(),
    )
}
