//! `tidewater backup`. Everything follows from the update log, so a backup is a copy of that.

pub mod file;

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tempfile::NamedTempFile;
use tidewater_client::Wanted;
use tidewater_model::Position;
use tidewater_model::export::LogEntry;

use self::file::{Backup, Heading, framed};
use crate::connection::Connection;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The file to write. It appears only once it is whole, and holds every call, so guard it well
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Wait for a superstep that includes this position of the log
    #[arg(long, default_value_t = 0, value_name = "POSITION")]
    min_cutoff: Position,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { out, min_cutoff, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let status = client.status(Wanted::including(min_cutoff)).await?;
    let mut log = client.log(status.cutoff).await.context("cannot read the log")?;

    let out = std::path::absolute(out)?;
    let (folder, cannot) = (out.parent().unwrap_or(&out), || format!("cannot write {}", out.display()));
    let mut draft = NamedTempFile::new_in(folder).with_context(cannot)?;
    let heading = Heading { window: status.value.window_s, cutoff: status.cutoff };
    draft.write_all(&heading.frame()).with_context(cannot)?;
    while let Some(LogEntry { bytes, object, .. }) = log.next_entry().await.context("cannot read the log")? {
        [bytes].iter().chain(&object).try_for_each(|bytes| draft.write_all(&framed(bytes))).with_context(cannot)?;
    }
    draft.as_file().sync_all().with_context(cannot)?;
    Backup::check(draft.path()).context("what was written does not read back")?;
    draft.persist(&out).with_context(cannot)?;
    File::open(folder).and_then(|folder| folder.sync_all()).with_context(cannot)?;
    println!("Backed up the log to position {} in {}.", status.cutoff, out.display());
    Ok(())
}
