//! Knowing a file again that was imported under the [earlier rules](tidewater_records::Edition) for reading rows.
//!
//! Today's rules may find other good rows in it, so that it would pass for a new file.

use anyhow::{Result, ensure};
use tidewater_client::Client;
use tokio::runtime::Handle;

use super::compare::compare;
use super::file::CheckedFile;
use super::known::KnownFiles;
use super::search::Probes;
use super::session::EqualRows;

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
        let known_rows = found.versions.last().filter(|_| !counts_again).map_or(0, |version| version.rows);
        if found.bad_rows.is_empty() && found.rows.values().all(|row| row.number < known_rows) {
            continue;
        }
        let earlier = file.by_earlier_rules(&probes)?;
        let beginnings = &earlier.findings().versions;
        // The cluster may have today's reading too. A file of only the mended first rows is a beginning of it as well.
        let has_present_reading = found.versions.last().filter(|it| !beginnings.contains(it)).is_some_and(|version| {
            found.rows.iter().any(|(text, row)| row.number < version.rows && earlier.findings().rows.contains_key(text))
        });
        let has_only_grown = *beginnings == found.versions && known.has_applied(&earlier);
        if has_present_reading || (has_only_grown && has_only_unknown_calls(client, known, file)?) {
            continue;
        }
        let path = file.path().display();
        if known.has_applied(&earlier) {
            println!(
                "{path}: the cluster has this file as an earlier release read it. To add rows that only this one can \
                 read, give --same-calls."
            );
            *file = earlier;
        } else {
            ensure!(
                !counts_again || file.has_ids() || beginnings.is_subset(&found.versions),
                "{path}: the cluster has a part of this file as an earlier release read it, which --anyway would count \
                 twice. Import it once with --same-calls in place of that"
            );
        }
    }
    Ok(())
}

/// Whether no other file has any of this one's new rows, as one would if they had been set aside, mended and imported.
fn has_only_unknown_calls(client: &Client, known: &KnownFiles, file: &CheckedFile) -> Result<bool> {
    let targets = known.assign(std::slice::from_ref(file))?;
    let comparison = Handle::current().block_on(compare(client, known, &targets, false, None));
    Ok(comparison.is_ok_and(|found| found.same_calls.is_empty() && found.maybe_released.is_empty()))
}
