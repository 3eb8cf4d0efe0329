//! The calls of an import that may pass a rule on `recent` unseen.
//!
//! An acknowledgement counts those that are already too late for their own batch. But one superstep can apply any number
//! of batches, and a rule sees only the last hour of it.

use anyhow::Result;
use indicatif::HumanCount;
use tidewater_client::{Client, Status};
use tidewater_model::{RecentCall, Time};
use tokio::task::block_in_place;

use super::file::CheckedFile;
use super::row::GoodRow;

const PROGRAM: &str = "recent";

/// The warning of such calls, if there are any. It takes another pass, so a cluster without rules gets none.
pub async fn warning(client: &Client, status: &Status, files: &[CheckedFile]) -> Result<Option<String>> {
    let latest = files.iter().filter_map(|file| file.summary().times).map(|(_, latest)| latest).max().unwrap_or(0);
    let has_passed = |end: Time| end.saturating_add(RecentCall::SECONDS) <= latest;
    let long = Vec::from_iter(files.iter().filter(|file| {
        file.summary().rows_with_fields > 0 && file.summary().times.is_some_and(|(earliest, _)| has_passed(earliest))
    }));
    let runs_recent = status.programs.iter().any(|program| program.name == PROGRAM);
    if long.is_empty() || !runs_recent || client.rules().await.is_ok_and(|rules| rules.is_empty()) {
        return Ok(None);
    }
    let may_pass = |row: &&GoodRow| {
        let end = row.fields.map(|fields| row.call.time.saturating_add(fields.duration.into()));
        !row.is_old && row.call.src != row.call.dst && end.is_some_and(has_passed)
    };
    let mut calls = 0;
    for file in long {
        block_in_place(|| {
            file.read_batches(|batch| {
                calls += batch.iter().filter(may_pass).count() as u64;
                Ok(())
            })
        })?;
    }
    Ok((calls > 0).then(|| {
        format!(
            "Warning: {} calls ended over an hour before the last one. A superstep can apply many hours at once, so a \
             rule on {PROGRAM} may not see them. Import less than an hour at a time with --wait, or write the rule on activity.",
            HumanCount(calls)
        )
    }))
}
