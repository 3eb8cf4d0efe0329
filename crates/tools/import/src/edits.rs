//! Telling an edited file from another export that shares rows with it.
//!
//! Whatever is done about the rows that are equal, a corrected row would count beside the one that it corrects. So an edit
//! is refused unless it replaces the other file.

use std::cmp::Ordering;

use anyhow::{Result, bail, ensure};
use indicatif::HumanCount;
use tidewater_client::Client;
use tidewater_model::{Edge, IndexEntry, RowClaim, Source, Time};
use tokio::task::block_in_place;

use super::compare::{Comparison, Holder, SharedRows, of_call};
use super::index::{Unusable, for_each_call};
use super::known::{Entry, KnownFiles, Target};
use super::rolling::Overlap;
use super::session::EqualRows;
use super::shifted::{ZONE_GRAIN, ZONE_OFFSET_MAX};
use super::sorter::{Occurrence, Sorter};
use super::{earlier, released};

/// Files of different names that share fewer rows may be alike by chance.
const TELLING_ROWS_MIN: u64 = 4;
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
        for (source, other) in
            known.holders(expired).filter(|(source, it)| **source != target.source && !inherits(target, it))
        {
            let pair = Pair { target, shared: &comparison.shared[number], other, equal_rows, expired };
            if let Some(change) = pair.possible_change() {
                pair.ensure_not_changed(client, source, change).await?;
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
        for (earlier, other) in targets[..number].iter().enumerate().filter(|(_, it)| !inherits(target, &it.entry)) {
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
    targets.iter().enumerate().filter(|(_, target)| target.logged_rows() == 0)
}

fn inherits(target: &Target, other: &Entry) -> bool {
    target.inherited.is_some() && target.begins_with(other)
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
    /// For a file whose new rows come at its end, and for one whose new rows come first.
    rolls: [Roll; 2],
}

/// Whether the target begins with the rest of the other file, which has lost only its first rows.
#[derive(Clone, Copy, Default)]
struct Roll {
    last_lost: Option<u64>,
    /// This and the next are a row's place and its key.
    first_kept: Option<(u64, u128)>,
    first_own: Option<(u64, u128)>,
}

impl Roll {
    /// Takes the places of the rows with this key in the two files, in order.
    fn add<Places: ExactSizeIterator<Item = u64>>(&mut self, key: u128, [mut other, mut own]: [Places; 2]) {
        let lost = other.len().saturating_sub(own.len());
        self.last_lost = self.last_lost.max(other.by_ref().take(lost).last());
        for (first, place) in [(&mut self.first_kept, other.next()), (&mut self.first_own, own.next())] {
            *first = first.iter().copied().chain(place.map(|place| (place, key))).min();
        }
    }

    fn holds(self) -> bool {
        let firsts = self.first_kept.zip(self.first_own);
        firsts.is_some_and(|((place, kept), (_, own))| kept == own && self.last_lost < Some(place))
    }
}

/// What a copy may have done to every row.
#[derive(Clone, Copy)]
enum Change {
    /// It is dated so many seconds later.
    Zone(i64),
    /// It has other numbers.
    Numbers,
}

impl Likeness {
    fn new() -> Self {
        Self { rows: 0, is_in_place: true, contents: Some(0), rolls: Default::default() }
    }

    fn add(&mut self, equal: &[Occurrence]) {
        let (other, own) = equal.split_at(equal.partition_point(|it| it.file == OTHER));
        let rows = other.len().min(own.len());
        self.rows += rows as u64;
        let in_place = other.iter().filter(|other| own.binary_search_by_key(&other.row, |own| own.row).is_ok());
        self.is_in_place &= in_place.count() == rows;
        let is_plain = rows == 0 || own.len() == rows || own.iter().all(|it| it.detail == own[0].detail);
        let add = |sum: u32| own[..rows].iter().fold(sum, |sum, row| sum.wrapping_add(row.detail));
        self.contents = self.contents.filter(|_| is_plain).map(add);
        let [forwards, backwards] = &mut self.rolls;
        forwards.add(equal[0].key, [other, own].map(|rows| rows.iter().map(|it| it.row)));
        backwards.add(equal[0].key, [other, own].map(|rows| rows.iter().rev().map(|it| !it.row)));
    }
}

impl Pair<'_> {
    fn has_same_name(&self) -> bool {
        self.target.entry.file.name == self.other.file.name
    }

    fn has_same_path(&self) -> bool {
        self.target.entry.file.has_path_of(&self.other.file)
    }

    /// For each of the other file's sampled lines, whether the target has it.
    fn samples_found(&self) -> impl Iterator<Item = bool> {
        let lines = self.other.file.claim.iter().flat_map(|claim| &claim.lines).map(|line| line.text);
        let found = &self.target.file.findings().rows;
        lines.chain(released::sampled_hashes(&self.other.file)).map(|text| found.contains_key(&text))
    }

    fn has_many_samples(&self) -> bool {
        self.samples_found().take(RowClaim::LINES_KEPT).filter(|&it| it).count() >= 3
    }

    /// Whether the two are worth sorting together, if the target is known to have so many `rows` of the other's.
    fn is_suspect(&self, rows: u64) -> bool {
        let has_many_rows = 2 * rows > self.other.file.rows();
        self.target.entry.file.index.zip(self.other.file.index).is_some_and(|(own, other)| own.meets(other))
            && (self.has_same_path() || has_many_rows || self.has_many_samples() || self.may_have_rolled_on(rows))
    }

    /// Whether the target begins and ends later than the other file, and has enough of its `rows` to be its successor.
    fn may_have_rolled_on(&self, rows: u64) -> bool {
        let times = self.target.entry.file.index.zip(self.other.file.index);
        rows >= TELLING_ROWS_MIN
            && !(self.target.entry.has_ids() && self.other.has_ids())
            && times.is_some_and(|(own, other)| own.earliest > other.earliest && own.latest > other.latest)
    }

    fn judge(&self, mut other: OtherRows, name: &str) -> Result<()> {
        let Self { target, other: entry, .. } = *self;
        let (own, theirs) = target.entry.file.index.zip(entry.file.index).expect("their times meet");
        let (mut own_rows, mut brought, mut first_brought, mut brings_among_theirs) = (0, 0, None, false);
        target.file.read_batches(|batch| {
            batch.iter().filter(|row| Some(row.call.time) > self.expired).try_for_each(|row| {
                own_rows += 1;
                if row.number >= target.entry.claimed() && self.shared.omission(row.number).is_none() {
                    brought += 1;
                    first_brought.get_or_insert(row.number);
                    brings_among_theirs |= (theirs.earliest..=theirs.latest).contains(&row.call.time);
                }
                other.sorter.add(Occurrence { detail: row.contents(), ..of_call(row.key(), OWN, row.number) })
            })
        })?;
        let mut likeness = Likeness::new();
        let mut overlap = Overlap::new(own.earliest..=theirs.latest);
        other.sorter.try_for_each_key(|equal| {
            likeness.add(equal);
            let (known, new) = equal.split_at(equal.partition_point(|it| it.file == OTHER));
            overlap.add(known, new);
            Ok(())
        })?;
        let Likeness { rows: 1.., is_in_place, contents, rolls } = likeness else { return Ok(()) };
        let (shared, path) = (likeness.rows, target.file.path().display());
        let counts_again = self.equal_rows == EqualRows::CountAgain;
        let have_ids = target.entry.has_ids() && entry.has_ids();
        // A record that was corrected under its id has been set aside, and the user is told of it.
        let set_aside = if have_ids { target.file.reused_ids() } else { 0 };

        let is_edit = if shared + set_aside >= other.count {
            // An index has no entry for a row that was left out, so only the count and the place show that one is gone.
            let lacks_a_row = target.rows() + set_aside - brought < entry.applied;
            let replaces_a_row = lacks_a_row && is_in_place && first_brought.is_some_and(|row| row < entry.applied);
            self.has_same_path() && replaces_a_row && !counts_again && target.entry.has_ids() == entry.has_ids()
        } else if self.has_same_path() {
            // Records are written as their calls end, so the first rows need not be the earliest.
            let lacks_only_oldest =
                shared + set_aside >= other.count - other.earlier || rolls.into_iter().any(Roll::holds);
            let has_rolled_on = lacks_only_oldest && own.latest > theirs.latest && !is_in_place;
            // A job that reuses one name may meet a few equal calls by chance.
            let is_chance = !is_in_place && 10 * shared < own_rows.min(other.count);
            !has_rolled_on && !is_chance
        } else {
            let covers = own.earliest <= theirs.earliest && theirs.latest <= own.latest;
            // Another switch that saw nearly the same calls has lines of its own, and ids would show a correction.
            let is_same_export = (self.has_many_samples() || target.file.summary().is_parquet) && !have_ids;
            let is_near_copy = is_same_export && 10 * shared >= 9 * other.count && brings_among_theirs;
            let is_alike = is_in_place || (covers && (own_rows == other.count || self.has_same_name() || is_near_copy));
            let has_same_lines = self.samples_found().any(|it| it) || target.file.summary().is_parquet;
            let has_rolled_on_with_changes = self.may_have_rolled_on(shared)
                && !rolls.into_iter().any(Roll::holds)
                && (overlap.has_replaced_rows() || (has_same_lines && brings_among_theirs && overlap.has_hole()));
            has_rolled_on_with_changes
                || (is_alike && shared >= TELLING_ROWS_MIN && 2 * shared > other.count && own_rows > shared)
        };
        if is_edit && !earlier::only_rejects_more(&target.file, entry)? {
            let otherwise =
                if self.has_same_path() { ". If this is another export, give it a name of its own" } else { "" };
            bail!(
                "{path}: it is an edit of {name}: {} rows are the same, and others were changed or deleted. A corrected \
                 row would count beside the one that it corrects. Give --replaces and that file's name, or import calls \
                 that were missing as a file of their own{otherwise}",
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

    /// What the target has done to every row of the other file, as far as the ends of their times can show.
    fn possible_change(&self) -> Option<Change> {
        let (own, other) = self.target.entry.file.index.zip(self.other.file.index)?;
        let shift = i64::from(own.earliest) - i64::from(other.earliest);
        let growth = (self.target.rows().cmp(&self.other.file.rows()), i64::from(own.latest) - i64::from(other.latest));
        let has_same_outline = growth == (Ordering::Equal, shift);
        // Such a copy has equal rows only by chance.
        if self.equal_rows == EqualRows::CountAgain || 10 * self.shared.count() > self.target.rows() {
            None
        } else if shift == 0 {
            (has_same_outline && self.has_same_path() && own.earliest < own.latest).then_some(Change::Numbers)
        } else {
            let is_zone = shift % ZONE_GRAIN == 0 && shift.abs() <= ZONE_OFFSET_MAX;
            let is_copy = has_same_outline && (self.has_same_path() || own.meets(other));
            let has_grown = growth.0.is_gt() && growth.1 >= shift && self.has_same_path() && own.meets(other);
            (is_zone && (is_copy || has_grown)).then_some(Change::Zone(shift))
        }
    }

    /// No row of such a copy is equal to the one that it corrects. Only machines repeat their calls or their times so
    /// exactly, so the user may overrule this.
    async fn ensure_not_changed(&self, client: &Client, source: &Source, change: Change) -> Result<()> {
        let of_time = |time| IndexEntry::key_of(Edge { src: 0, dst: 0, weight: 1, time });
        let their_key = |key| if matches!(change, Change::Numbers) { of_time(IndexEntry::time_of(key)) } else { key };
        let own_key = |call: Edge| match change {
            Change::Zone(shift) => IndexEntry::key_of(Edge { time: (i64::from(call.time) - shift) as Time, ..call }),
            Change::Numbers => of_time(call.time),
        };
        let mut other = OtherRows::default();
        let add = |key, row| other.add(self, their_key(key), row);
        for_each_call(client, source, self.other, self.expired, |_| true, add).await?;
        let mut likeness = Likeness::new();
        block_in_place(|| {
            self.target.file.read_batches(|batch| {
                batch.iter().try_for_each(|row| other.sorter.add(of_call(own_key(row.call), OWN, row.number)))
            })?;
            other.sorter.for_each_group(|equal| likeness.add(equal))
        })?;
        let what = match change {
            Change::Zone(shift) => format!("calls of {}, each moved by {} minutes", self.other.describe(), shift / 60),
            Change::Numbers => format!("very times of {}, each with other numbers", self.other.describe()),
        };
        ensure!(
            likeness.rows < other.count.max(TELLING_ROWS_MIN),
            "{}: it has the {what}. Corrected rows would count beside the old ones. Give --replaces and that file's \
             name, or --anyway if all of these are different calls",
            self.target.file.path().display(),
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
