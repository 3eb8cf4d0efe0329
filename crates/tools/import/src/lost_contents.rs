//! Telling the user of weights and fields that are lost because the cluster has their calls already, and of calls that are
//! lost because it had them.

use anyhow::Result;
use indicatif::HumanCount;
use itertools::Itertools;
use tidewater_client::{ACTIVITY_IDS_MAX, Client, ListedImport, Wanted};
use tidewater_model::{Activity, ActivityTotals, CallKind, Fields, Window};

use super::compare::{Comparison, Holder};
use super::file::CheckedFile;
use super::known::{Entry, KnownFiles};
use super::reading::Reading;
use super::row::GoodRow;
use super::search::Findings;

const KEPT: &str = "A call keeps the weight and the fields that it was first imported with";

/// What a target loses with the rows that it leaves out for the `other` file. `pair` has its number, and names that file.
pub fn describe(file: &CheckedFile, other: &Entry, comparison: &Comparison, pair: (usize, Holder)) -> Option<String> {
    let (own, theirs) = (file.reading(), Reading::of(&other.file)?);
    let unread = own.fields_beyond(&theirs);
    let (rows, what) = if let Some(tally) = comparison.other_weights.get(&pair).filter(|_| !own.ignores_weights()) {
        (tally.rows, "with other weights".into())
    } else if !unread.is_empty() && file.summary().rows_with_fields > 0 {
        (comparison.rows_shared(pair.0, pair.1), format!("without {unread}"))
    } else {
        // Other columns are another switch's view of the call, and correct nothing.
        let tally = comparison.other_fields.get(&pair).filter(|_| own.has_same_fields(&theirs))?;
        (tally.rows, "with other fields".into())
    };
    let (path, rows) = (file.path().display(), HumanCount(rows));
    Some(format!("{path}: {rows} of its calls came {what} in {}. {KEPT}", other.describe()))
}

/// The known files among these that left rows out for a file which has since been undone, with nothing in its place.
pub async fn find_undone(client: &Client, known: &KnownFiles, files: &[CheckedFile]) -> Result<Vec<String>> {
    let mut suspects = Vec::new();
    for (file, (source, entry)) in files.iter().cartesian_product(&known.entries) {
        let is_own = |version| Some(version) == file.version() || file.findings().versions.contains_key(&version);
        if entry.file.versions.iter().copied().any(is_own) {
            let others = entry.file.provenance.iter().flat_map(|it| &it.leans_on);
            let undone = others.filter(|other| known.entries.get(*other).is_some_and(|it| it.file.is_undone()));
            suspects.extend(undone.map(|other| (file, source, other)));
        }
    }
    let listed = if suspects.is_empty() { Vec::new() } else { client.imports().await?.files };
    let lost = suspects.into_iter().filter_map(|(file, source, other)| {
        let undone = listed.iter().find(|it| it.source == *other)?;
        let successor = |old: &&ListedImport| old.undone_at.and(listed.iter().find(|it| it.imported_at == old.undone_at));
        let last = std::iter::successors(Some(undone), successor).last()?;
        last.undone_at.map(|_| {
            format!(
                "{}: rows of it were left out for {}, which has been undone since, so those calls are missing. Import it \
                 with --replaces {source}, or import those rows as a file of their own",
                file.path().display(),
                undone.name.escape_debug()
            )
        })
    });
    Ok(lost.collect())
}

/// Earlier releases did not keep which fields they read. But a caller's activity shows if one of its calls came without.
pub async fn find_in_released(client: &Client, known: &KnownFiles, files: &[CheckedFile]) -> Result<Vec<String>> {
    let released = Vec::from_iter(
        known.entries.values().filter(|it| it.file.provenance.is_none() && it.applied == it.file.rows()),
    );
    let mut samples = Vec::new();
    for (file, other) in files.iter().cartesian_product(released) {
        let Findings { rows, last_rows, .. } = file.findings();
        let lines = other.file.claim.iter().flat_map(|claim| &claim.lines);
        let sampled = lines.filter_map(|&line| rows.get(&line.text).filter(|row| row.is_read_like(line)));
        // Parquet that has grown has none of its lines.
        let known_rows = sampled.chain(other.file.versions.iter().filter_map(|version| last_rows.get(version)));
        samples.extend(known_rows.filter(|row| !row.is_old).filter_map(|row| Some((row, row.fields?, file, other))));
    }
    let mut lost = Vec::new();
    for samples in samples.chunks(ACTIVITY_IDS_MAX) {
        let callers = Vec::from_iter(samples.iter().map(|(row, ..)| row.call.src));
        let found = client.activities(&callers, Wanted { min_cutoff: known.position, ..Wanted::default() }).await?;
        // It is read afterwards, so a call that counts by it counted then too.
        let status = client.status(Wanted { min_superstep: found.superstep, ..Wanted::default() }).await?.value;
        let counts = |GoodRow { call, .. }: &GoodRow| {
            let is_in = |length| Window::new(length).counts(call.src, call.time, status.stream_time);
            call.src != call.dst && status.window_s.is_some_and(is_in)
        };
        for (row, fields, file, other) in samples.iter().filter(|(row, ..)| counts(row)) {
            let Some(caller) = found.value.subscribers.iter().find(|it| it.id == row.call.src) else { continue };
            let packed = caller.packed.as_deref().map(hex::decode).transpose()?;
            let activity =
                packed.as_ref().map_or(Some(Activity::default()), |it| Activity::from_exported(caller.id, it));
            if activity.is_some_and(|activity| !may_include(activity.totals(), fields)) {
                let path = file.path().display();
                lost.push(format!("{path}: its calls came without these fields in {}. {KEPT}", other.describe()));
            }
        }
    }
    Ok(lost.into_iter().unique().collect())
}

fn may_include(totals: ActivityTotals, fields: &Fields) -> bool {
    let is_text = fields.kind == CallKind::Sms;
    (if is_text { totals.texts } else { totals.voice_calls }) > 0
        && totals.seconds >= fields.duration.into()
        && totals.unanswered >= u64::from(!fields.is_answered)
        && totals.handsets >= u64::from(fields.imei != 0)
        && totals.cells >= u64::from(fields.cell != 0)
}
