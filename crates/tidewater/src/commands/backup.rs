//! `tidewater backup` and `tidewater restore`. Everything follows from the update log, so a backup is a copy of that.
//!
//! The file is a row of frames, each a length (four bytes, the lowest first) and that many bytes: a heading, and then
//! the log as the gateway exports it. Every frame carries its own checksum.

use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::HumanCount;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tidewater_client::Wanted;
use tidewater_engine::Control;
use tidewater_host::Host;
use tidewater_model::format::Format;
use tidewater_model::{Position, Record, Time};

use crate::connection::Connection;
use crate::node;
use crate::settings::{self, Settings};

const HEADING: Format = Format { name: "backup", tag: *b"TWbk", version: 1 };
const START_LIMIT: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub struct BackupArguments {
    /// The file to write. It appears only once it is whole, and holds every call, so guard it well
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Wait for a superstep that includes this position of the log
    #[arg(long, default_value_t = 0, value_name = "POSITION")]
    min_cutoff: Position,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    /// What `tidewater backup` wrote
    file: PathBuf,
    #[command(flatten)]
    shared: settings::Shared,
}

#[derive(Serialize, Deserialize)]
struct Heading {
    /// It is part of what the log means.
    window: Option<Time>,
    cutoff: Position,
}

pub async fn back_up(BackupArguments { out, min_cutoff, connection }: BackupArguments) -> Result<()> {
    let client = connection.client()?;
    let status = client.status(Wanted::including(min_cutoff)).await?;
    let mut log = client.log(status.cutoff).await.context("cannot read the log")?;

    let out = std::path::absolute(out)?;
    let (folder, cannot) = (out.parent().unwrap_or(&out), || format!("cannot write {}", out.display()));
    let mut draft = NamedTempFile::new_in(folder).with_context(cannot)?;
    let heading = HEADING.encode(&Heading { window: status.value.window_s, cutoff: status.cutoff });
    draft.write_all(&[&(heading.len() as u32).to_le_bytes(), &*heading].concat()).with_context(cannot)?;
    while let Some(bytes) = log.next_bytes().await.context("cannot read the log")? {
        draft.write_all(&bytes).with_context(cannot)?;
    }
    draft.as_file().sync_all().with_context(cannot)?;
    Backup::check(draft.path()).context("what was written does not read back")?;
    draft.persist(&out).with_context(cannot)?;
    File::open(folder).and_then(|folder| folder.sync_all()).with_context(cannot)?;
    println!("Backed up the log to position {} in {}.", status.cutoff, out.display());
    Ok(())
}

pub async fn restore(RestoreArguments { file, shared }: RestoreArguments) -> Result<()> {
    let Heading { window, cutoff } = Backup::check(&file).with_context(|| format!("cannot use {}", file.display()))?;
    let host = node::host(&shared.resolve(Settings::default())?, None)?;
    let wanted = window.map_or("no --window".into(), |seconds| format!("--window {seconds}s"));
    let found = tokio::time::timeout(START_LIMIT, window_of(&host)).await.context("start the new cluster first")??;
    ensure!(found == window, "this backup needs a new cluster with {wanted}");

    // A restore that was interrupted has left the start of the backup, and any other cluster something else.
    let (present, mut reader) = (host.updates.end().await?, host.updates.read_after(0));
    let mut backup = Backup::open(&file)?.1;
    for position in 1..=cutoff {
        let Item { record, import } = backup.next()?;
        if position <= present {
            ensure!(reader.next().await?.payload == record, "this cluster holds other updates; restore to a new one");
            continue;
        }
        let interrupted = "the restore stopped part way; run it again";
        if let Some((key, object)) = import {
            host.store.put(&key, object).await.context(interrupted)?;
        }
        let appended = host.updates.append(record).await.context(interrupted)?;
        ensure!(appended == position, "something else is writing to this cluster; stop it, and restore to a new one");
    }
    println!("Restored {} records. Reads with min_cutoff={cutoff} show them.", HumanCount(cutoff));
    Ok(())
}

async fn window_of(host: &Host) -> Result<Option<Time>> {
    let control = Control::connect(host).await?;
    Ok(control.until(|state| state.epoch.as_ref().map(|epoch| epoch.settings.window)).await?)
}

/// A backup that is being read.
struct Backup(BufReader<File>);

/// A record as it was logged, and the key and contents of any object that it names.
struct Item {
    record: Bytes,
    import: Option<(String, Bytes)>,
}

impl Backup {
    fn open(path: &Path) -> Result<(Heading, Self)> {
        let mut backup = Self(BufReader::new(File::open(path)?));
        Ok((HEADING.decode(&backup.frame()?)?, backup))
    }

    /// Reads all of it.
    fn check(path: &Path) -> Result<Heading> {
        let (heading, mut backup) = Self::open(path)?;
        for position in 1..=heading.cutoff {
            backup.next().with_context(|| format!("at position {position}"))?;
        }
        Ok(heading)
    }

    fn next(&mut self) -> Result<Item> {
        let record = self.frame()?;
        let Record::Bulk(chunk) = Record::decode(&record)? else { return Ok(Item { record, import: None }) };
        let object = self.frame()?;
        chunk.unpack(&object)?;
        Ok(Item { record, import: Some((chunk.key(), object)) })
    }

    fn frame(&mut self) -> Result<Bytes> {
        let cut_short = "it is cut short, or is no backup";
        let (mut length, mut frame) = ([0; 4], Vec::new());
        self.0.read_exact(&mut length).context(cut_short)?;
        let length = u32::from_le_bytes(length);
        ensure!(self.0.by_ref().take(length.into()).read_to_end(&mut frame)? == length as usize, cut_short);
        Ok(frame.into())
    }
}
