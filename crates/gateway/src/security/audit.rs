//! The audit trail: a line of JSON for every flag, export and act of administration.
//!
//! It is the only log that names subscribers, so it has a file of its own. A line is written before its deed, and a
//! deed whose line cannot be written is refused; so a line may stand for a request that then failed or was a retry.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Serialize;
use tidewater_model::{Position, Source, Superstep, VertexId};

use super::Caller;
use crate::FileError;
use crate::http::offload;
use crate::refusal::Refusal;

/// Something that must be accounted for.
#[derive(Serialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum Deed<'a> {
    Flag { subscriber: VertexId, source: &'a Source, seq: u64 },
    Unflag { subscriber: VertexId, source: &'a Source, seq: u64 },
    Export { table: &'a str, superstep: Superstep },
    ExportLog { cutoff: Position },
    Retire { worker: &'a str, retired: bool },
    CapMigration { bytes_per_s: Option<u64> },
}

#[derive(Serialize)]
struct Line<'a> {
    time: u32,
    who: Option<&'a str>,
    from: IpAddr,
    #[serde(flatten)]
    deed: Deed<'a>,
}

pub struct Audit {
    path: Arc<PathBuf>,
}

impl Audit {
    pub fn open(path: &Path) -> Result<Self, FileError> {
        open_private(path).map_err(|why| FileError::new(path, why))?;
        Ok(Self { path: Arc::new(path.into()) })
    }

    pub async fn record(&self, caller: &Caller, deeds: Vec<Deed<'_>>) -> Result<(), Refusal> {
        if deeds.is_empty() {
            return Ok(());
        }
        let mut lines = Vec::new();
        for deed in deeds {
            let line = Line { time: crate::unix_time(), who: caller.name.as_deref(), from: caller.address, deed };
            serde_json::to_writer(&mut lines, &line).expect("plain data always serialises");
            lines.push(b'\n');
        }
        // Opened afresh each time, so that the file can be rotated by renaming it.
        let path = self.path.clone();
        let written = offload(move || append_whole(&path, &lines)).await?;
        written.map_err(|why| Refusal::unavailable(format!("this gateway cannot write its audit trail: {why}")))
    }
}

/// A full disk may take half a line, which would spoil the next one too, so that is taken back.
fn append_whole(path: &Path, lines: &[u8]) -> io::Result<()> {
    let mut file = open_private(path)?;
    file.lock()?;
    let length = file.metadata()?.len();
    file.write_all(lines).inspect_err(|_| drop(file.set_len(length)))
}

/// Opens a file for appending, creating it for its owner's eyes only.
pub(super) fn open_private(path: &Path) -> io::Result<File> {
    if let Some(folder) = path.parent() {
        std::fs::create_dir_all(folder)?;
    }
    OpenOptions::new().append(true).create(true).mode(0o600).open(path)
}
