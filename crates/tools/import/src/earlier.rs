//! Knowing a file again that was imported under the [earlier rules](tidewater_records::Edition) for reading rows.
//!
//! Today's rules may find other good rows in it, so that it would pass for a new file.

use anyhow::{Result, ensure};
use tidewater_client::Client;
use tidewater_model::{FileIndex, Time};
use tidewater_records::Edition;
use tokio::runtime::Handle;

use super::compare::compare;
use super::file::CheckedFile;
use super::known::{Entry, KnownFiles, Versions};
use super::search::Probes;
use super::session::EqualRows;

/// No zone is more seconds from UTC.
const OFFSET_MAX: Time = 14 * 3600;

/// Replaces each file that the cluster has had whole by its earlier reading, of which nothing is left to send.
/// `--same-calls` compares today's reading instead, which adds just the rows that the cluster lacks.
pub fn recognise(
    client: &Client,
    files: &mut [CheckedFile],
    known: &KnownFiles,
    equal_rows: EqualRows,
    reindex: bool,
) -> Result<()> {
    let probes = Probes::of(known.files());
    let counts_again = equal_rows == EqualRows::CountAgain;
    for file in files.iter_mut().filter(|file| known.lacks(file) && (equal_rows != EqualRows::LeaveOut || reindex)) {
        let found = file.findings();
        // What a file has gained at its end is compared with other files, unless every row is to count.
        let known_rows = found.versions.keys().next_back().filter(|_| !counts_again).map_or(0, |version| version.rows);
        if found.bad_rows.is_empty() && found.rows.values().all(|row| row.number < known_rows) {
            continue;
        }
        for edition in Edition::FORMER {
            let earlier = file.by_rules_of(edition, &probes)?;
            if is_known_as(client, known, file, &earlier, counts_again)? {
                println!(
                    "{}: the cluster has this file as an earlier release read it, and those calls stay as they are. To \
                     add rows that only this one can read, give --same-calls.",
                    file.path().display()
                );
                *file = earlier;
                break;
            }
        }
    }
    files.iter().filter(|file| known.lacks(file)).try_for_each(|file| ensure_same_zone(file, known, &probes))
}

/// Whether the cluster has all of a file by this `earlier` reading, and not by today's.
fn is_known_as(
    client: &Client,
    known: &KnownFiles,
    file: &CheckedFile,
    earlier: &CheckedFile,
    counts_again: bool,
) -> Result<bool> {
    let (found, beginnings) = (file.findings(), &earlier.findings().versions);
    // The cluster may have today's reading too. A file of only the mended first rows is a beginning of it as well.
    let has_present_reading =
        found.versions.keys().next_back().filter(|it| !beginnings.contains_key(it)).is_some_and(|version| {
            found.rows.iter().any(|(text, row)| row.number < version.rows && earlier.findings().rows.contains_key(text))
        });
    let has_only_grown = beginnings.keys().eq(found.versions.keys()) && known.has_applied(earlier);
    if has_present_reading || (has_only_grown && has_only_unknown_calls(client, known, file)?) {
        return Ok(false);
    }
    let is_known = known.has_applied_earlier(earlier);
    ensure!(
        is_known || !counts_again || file.has_ids() || beginnings.keys().all(|it| found.versions.contains_key(it)),
        "{}: the cluster has a part of this file as an earlier release read it, which --anyway would count twice. \
         Import it once with --same-calls in place of that",
        file.path().display()
    );
    Ok(is_known)
}

/// Earlier releases read Parquet's local times as UTC. A file that has grown shares no sampled line with what it was, so
/// only that reading shows that the cluster has its first rows, at other times.
fn ensure_same_zone(file: &CheckedFile, known: &KnownFiles, probes: &Probes) -> Result<()> {
    let Some(own) = file.index().filter(|_| file.summary().is_parquet && !file.has_ids()) else { return Ok(()) };
    let may_be_part = |other: FileIndex| {
        own.earliest <= other.earliest.saturating_add(OFFSET_MAX)
            && other.latest <= own.latest.saturating_add(OFFSET_MAX)
    };
    let beginnings = &file.findings().versions;
    if beginnings.is_empty()
        && known.files().filter_map(|other| other.index).any(may_be_part)
        && let Some(in_utc) = file.in_utc(probes)?.filter(|it| it.version() != file.version())
    {
        ensure!(
            in_utc.findings().versions.is_empty()
                && in_utc.by_rules_of(Edition::Earlier, probes)?.findings().versions.is_empty(),
            "{}: the cluster has its first rows with their times read as UTC, so in this zone they would count twice. Give \
             --utc-offset +00:00 for this file, or make the new rows a file of their own",
            file.path().display()
        );
    }
    Ok(())
}

/// Whether no other file has any of this one's new rows, as one would if they had been set aside, mended and imported.
fn has_only_unknown_calls(client: &Client, known: &KnownFiles, file: &CheckedFile) -> Result<bool> {
    let targets = known.assign(std::slice::from_ref(file), Versions::OfOnePath)?;
    let comparison = Handle::current().block_on(compare(client, known, &targets, false, None));
    Ok(comparison.is_ok_and(|found| found.same_calls.is_empty() && found.maybe_released.is_empty()))
}

/// Whether a file lacks rows of `other` only because they are bad rows now, and were good when that was imported.
pub fn only_rejects_more(file: &CheckedFile, other: &Entry) -> Result<bool> {
    let Some(version) = other.file.versions.last().filter(|it| other.file.contents(it.rows).is_none()) else {
        return Ok(false);
    };
    let probes = Probes::of([&other.file]);
    for edition in Edition::FORMER.into_iter().filter(|_| file.rejects().describe(file.path(), None).is_some()) {
        if file.by_rules_of(edition, &probes)?.findings().versions.contains_key(version) {
            return Ok(true);
        }
    }
    Ok(false)
}
