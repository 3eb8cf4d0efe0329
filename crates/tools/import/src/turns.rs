//! Waiting for another importer, and taking its turn away if it is silent.
//!
//! The time limit only decides whom to wait for. A silent importer's rows are known not to apply because their ids are
//! closed first, and the log's order settles which of them came in time.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tidewater_client::{Client, Error};
use tidewater_model::{Position, RowClaim, Source};

use super::known::{Entry, KnownFiles};

/// An importer that claims and sends nothing for this long has lost its turn.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Waits until `is_done`, or the deadline. Returns the file as it last was if its importer is silent first.
pub async fn wait_for(
    client: &Client,
    source: &Source,
    mut entry: Entry,
    deadline: Instant,
    is_done: impl Fn(&Entry) -> bool,
) -> Result<Option<Entry>> {
    eprintln!("Waiting for another import, of {}, which has not finished.", entry.file.name.escape_debug());
    let mut heard = Instant::now();
    while !is_done(&entry) && Instant::now() < deadline {
        if heard.elapsed() >= SILENCE_LIMIT {
            return Ok(Some(entry));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(now) = KnownFiles::read_under(client, source.clone(), 0).await?.entries.remove(source) else { break };
        if (now.applied, now.claimed()) != (entry.applied, entry.claimed()) {
            heard = Instant::now();
        }
        entry = now;
    }
    Ok(None)
}

/// Returns once the rows that `entry` has claimed are applied, or never will be, with a position that shows which.
pub async fn settle(client: &Client, source: &Source, entry: &Entry, patience: Duration) -> Result<Position> {
    let deadline = Instant::now() + patience;
    let is_settled = |now: &Entry| now.applied >= entry.claimed().min(now.claimed());
    let Some(silent) = wait_for(client, source, entry.clone(), deadline, is_settled).await? else {
        ensure!(Instant::now() < deadline, "some of these rows are also in {}, whose import goes on", entry.describe());
        return Ok(0);
    };
    let stopped = format!("some of these rows are also in {}. Its import has stopped", silent.describe());
    ensure!(
        !silent.has_gaps,
        "{stopped}, and it is not known which of its rows count. Import that file again first. If this is that file, its \
         index no longer says which rows it left out: put the index back, or import a file of just the missing calls with \
         --anyway and no --id"
    );
    match client.close(source.clone(), RowClaim::turn_taken_below(silent.seq_offset())).await {
        Err(Error::Refused(problem)) if problem.status == 403 => bail!(
            "{stopped}, and is another token's. Have that token import it again first, or have an admin hand over {source}"
        ),
        position => Ok(position?),
    }
}
