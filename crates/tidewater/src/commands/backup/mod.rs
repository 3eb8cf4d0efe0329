//! `tidewater backup`. Everything follows from the update log, so a backup is a copy of that.

pub mod file;

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;
use tidewater_client::LogEnd;
use tidewater_model::export::LogEntry;
use tidewater_model::{Omission, Position, Record};

use self::file::{Backup, Heading, framed};
use crate::connection::Connection;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The file to write. It appears only once it is whole, and holds every call, so guard it well
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Wait for the log to reach this position
    #[arg(long, default_value_t = 0, value_name = "POSITION")]
    min_cutoff: Position,
    /// Stop at this position, for a log that cannot be read beyond it
    #[arg(long, value_name = "POSITION", conflicts_with = "min_cutoff")]
    up_to: Option<Position>,
    /// Leave out damaged records and lost imports, though they may hold acknowledged updates
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { out, min_cutoff, up_to, accept_loss, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let LogEnd { position: end, window_s } = client.log_end().await?;
    let cutoff = up_to.unwrap_or(end.max(min_cutoff));
    let mut log = client.log(cutoff).await.context("cannot read the log")?;

    let out = std::path::absolute(out)?;
    let (folder, cannot) = (out.parent().unwrap_or(&out), || format!("cannot write {}", out.display()));
    let mut draft = NamedTempFile::new_in(folder).with_context(cannot)?;
    let heading = Heading { window: window_s, cutoff };
    draft.write_all(&heading.frame()).with_context(cannot)?;
    for position in 1..=cutoff {
        let broken = "cannot read the log; if `tidewater status` names a damaged record, --up-to saves those before it";
        let LogEntry { record, mut bytes, object } = log.next_entry().await.context(broken)?.context(broken)?;
        if let Record::Omitted(omission) = record {
            let Omission { reason, may_lose_updates, is_accepted } = &omission;
            ensure!(
                *is_accepted || !may_lose_updates || accept_loss,
                "position {position} cannot be read: {reason}. With --accept-loss, all the rest is backed up"
            );
            println!("Position {position} is left out: {reason}.");
            bytes = Record::Omitted(Omission { is_accepted: true, ..omission }).encode();
        }
        [bytes].iter().chain(&object).try_for_each(|bytes| draft.write_all(&framed(bytes))).with_context(cannot)?;
    }
    draft.as_file().sync_all().with_context(cannot)?;
    Backup::check(draft.path()).context("what was written does not read back")?;
    draft.persist(&out).with_context(cannot)?;
    File::open(folder).and_then(|folder| folder.sync_all()).with_context(cannot)?;
    println!("Backed up the log to position {cutoff} in {}.", out.display());
    Ok(())
}
