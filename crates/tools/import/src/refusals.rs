//! The reasons not to import a file without the user's word, each with its line, the other file and the remedy.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use indicatif::HumanCount;
use itertools::Itertools;
use tidewater_model::{SampledLine, Time, date};

use super::compare::{Holder, Tallies};
use super::edits::would_count_again;
use super::known::{Entry, KnownFiles, Target};
use super::reading::Reading;
use super::released;
use super::row::GoodRow;
use super::search::Findings;

/// How many other files a message names.
const HOLDERS_NAMED: usize = 5;

const SAME_CALLS_REMEDY: &str = "Give --same-calls to leave those rows out and import the rest, or --anyway if they are \
    different calls that happen to be equal. Neither is right for a corrected copy, whose old rows would stay";

/// Refuses a new row that is one of another file's sampled lines, unless the indexes will show that it is.
pub fn ensure_read_alike(known: &KnownFiles, targets: &[Target]) -> Result<()> {
    let mut samples = BTreeMap::<u64, Vec<(_, &Entry, Option<SampledLine>)>>::new();
    for (source, entry) in known.entries.iter().filter(|(_, entry)| entry.claimed() > 0) {
        let lines = entry.file.claim.iter().flat_map(|claim| &claim.lines).map(|&line| (line.text, Some(line)));
        for (hash, line) in lines.chain(released::sampled_hashes(&entry.file).map(|hash| (hash, None))) {
            samples.entry(hash).or_default().push((source, entry, line));
        }
    }
    for target in targets {
        let rows = target.file.findings().rows.iter().filter(|(_, row)| row.number >= target.entry.claimed());
        for (hash, row) in rows.sorted_by_key(|(_, row)| row.number) {
            for (_, other, line) in samples.get(hash).into_iter().flatten().filter(|it| *it.0 != target.source) {
                let why = match line {
                    None => released::REMEDY,
                    Some(_) if other.file.index.is_none() => {
                        "That file has no index. Import it again as it was, which makes one and counts no row twice. Or \
                         give --anyway if all of these are different calls"
                    }
                    Some(line) if row.is_read_like(*line) => continue,
                    Some(_) => {
                        "It was read with other options then, so no one can tell which calls are the same. Use those \
                         options, or give --anyway if all of these are different calls"
                    }
                };
                bail!(
                    "{}: {}: this row is also in {}. {why}",
                    target.file.path().display(),
                    row.place,
                    other.describe()
                );
            }
        }
    }
    Ok(())
}

/// For `--anyway`: refuses a file that begins as a known one does and has all of its sampled lines, but is no version of it.
/// That is the same file with other good rows, as when a bad one was corrected, or with other times, as in another zone.
pub fn ensure_no_copy(known: &KnownFiles, targets: &[Target]) -> Result<()> {
    for (target, (source, other)) in targets.iter().cartesian_product(&known.entries) {
        let Findings { rows, bad_rows, .. } = target.file.findings();
        let is_first = |text| {
            rows.get(&text).map_or(bad_rows.contains(&text), |row| row.number == 0)
                || target.file.index().is_some_and(|own| own.line == text)
        };
        // Release 0.1.0 refused many rows that are read now, so any of its lines may no longer be the first.
        let begins_alike = match &other.file.claim {
            Some(claim) => claim.lines.first().is_some_and(|line| is_first(line.text)),
            None => released::sampled_hashes(&other.file).next().is_some(),
        };
        if !begins_alike || *source == target.source || target.entry.claimed() > 0 || other.claimed() == 0 {
            continue;
        }
        // One line may record two calls, such as the legs of a forwarded one, but not between the same two columns.
        let has_same_ends = Reading::of(&other.file).is_some_and(|then| then.has_same_ends(&target.file.reading()));
        let is_same_record = |row: &GoodRow, line| has_same_ends || row.is_read_like(line);
        let has = |text, line: Option<&SampledLine>| {
            rows.get(&text).map_or(bad_rows.contains(&text), |row| line.is_none_or(|&line| is_same_record(row, line)))
        };
        let has_all = other.file.claim.iter().flat_map(|claim| &claim.lines).all(|line| has(line.text, Some(line)))
            && released::sampled_hashes(&other.file).all(|text| has(text, None));
        ensure!(
            !has_all || (target.entry.has_ids() && other.has_ids()),
            "{}",
            would_count_again(target, &other.describe())
        );
    }
    Ok(())
}

pub fn ensure_no_same_calls(known: &KnownFiles, targets: &[Target], tallies: &Tallies) -> Result<()> {
    let Some((place, shares)) = describe(known, targets, tallies, ["is also", "are also"])? else { return Ok(()) };
    bail!("{place}: {shares}, and would count twice. {SAME_CALLS_REMEDY}")
}

/// Two switches that count alike can give one id to two equal calls, so an id is no more proof than an equal row is.
pub fn ensure_no_same_ids(known: &KnownFiles, targets: &[Target], tallies: &Tallies) -> Result<()> {
    let verbs = ["is also, with the same id,", "are also, with the same ids,"];
    let Some((place, shares)) = describe(known, targets, tallies, verbs)? else { return Ok(()) };
    bail!(
        "{place}: {shares}. Give --same-calls to leave those rows out and import the rest. If they are different calls, \
         the field is no id: import with --anyway and without --id"
    )
}

/// A record that was corrected looks just like another call whose id was counted anew.
pub fn ensure_no_reused_ids(known: &KnownFiles, targets: &[Target], tallies: &Tallies) -> Result<()> {
    let verbs = ["has the id of another call", "have the ids of other calls"];
    let Some((place, shares)) = describe(known, targets, tallies, verbs)? else { return Ok(()) };
    bail!(
        "{place}: {shares}, and would be lost. The ids may have been rounded, or be counted anew by each switch or each \
         day. Give --id a field that no two calls share, or import without it. If those records correct earlier ones, \
         import the whole corrected file with --replaces, or set them aside with --rejects FILE"
    )
}

/// Each claim takes its file's span, or is refused. This looks at all spans first, so that a refusal does not come after
/// the rows of other files.
pub fn ensure_unstreamed(
    known: &KnownFiles,
    targets: &[Target],
    streamed: &[[Time; 2]],
    expired: Option<Time>,
) -> Result<()> {
    let first_kept = expired.map_or(0, |expired| expired.saturating_add(1));
    // A version that is known has had its span since its first claim.
    let is_new = |target: &&Target| known.entries.get(&target.source).is_none_or(|it| it.file.rows() != target.rows());
    let met = targets.iter().filter(is_new).filter_map(|target| {
        let [first, last] = target.file.summary().span.filter(|span| span[1] >= first_kept)?;
        let span = streamed.get(streamed.partition_point(|span| span[1] < first.max(first_kept)))?;
        (span[0] <= last).then_some((*span, target))
    });
    let Some((span, target)) = met.min_by_key(|(span, _)| *span) else { return Ok(()) };
    let [first, last] = span.map(date);
    let has_earlier_rows =
        targets.iter().filter_map(|it| it.file.summary().span).any(|it| it[0].max(first_kept) < span[0]);
    let rows = match has_earlier_rows {
        true => format!("the earlier rows, with --before {first}"),
        false => "rows of other times, as a file of their own".into(),
    };
    bail!(
        "{}: a feed or another writer may have sent calls dated from {first} to {last}, among this file's times. A call that \
         both have would count twice. Import only {rows}, or give --not-streamed if no \
         stream has any of the file's calls",
        target.file.path().display()
    )
}

pub fn ensure_none_released(known: &KnownFiles, targets: &[Target], tallies: &Tallies) -> Result<()> {
    let Some((place, shares)) = describe(known, targets, tallies, ["may also be"; 2])? else { return Ok(()) };
    bail!("{place}: {shares}, and would count twice. {}", released::REMEDY)
}

/// The first shared row of the first target that has any, and how many of its rows each other file has.
fn describe(
    known: &KnownFiles,
    targets: &[Target],
    tallies: &Tallies,
    verbs: [&str; 2],
) -> Result<Option<(String, String)>> {
    let Some(&(number, _)) = tallies.keys().next() else { return Ok(None) };
    let own = tallies.iter().filter(|((target, _), _)| *target == number).sorted_by_key(|(_, tally)| tally.first);
    let own = Vec::from_iter(own);
    let mut shares = Vec::from_iter(own.iter().take(HOLDERS_NAMED).map(|((_, holder), tally)| {
        let other = match holder {
            Holder::Known(source) => known.entries[source].describe(),
            Holder::Target(other) if *other == number => "this file".into(),
            Holder::Target(other) => {
                format!("{}, which comes earlier in this import", targets[*other].file.path().display())
            }
        };
        match tally.rows {
            1 => format!("1 row {} in {other}", verbs[0]),
            rows => format!("{} rows {} in {other}", HumanCount(rows), verbs[1]),
        }
    }));
    let more: u64 = own.iter().skip(HOLDERS_NAMED).map(|(_, tally)| tally.rows).sum();
    shares.extend((more > 0).then(|| format!("{} more {} in other files", HumanCount(more), verbs[1])));
    let file = &targets[number].file;
    Ok(Some((format!("{}: from {} on", file.path().display(), file.place_of(own[0].1.first)?), shares.join("; "))))
}
