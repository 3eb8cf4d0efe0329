//! A backup's file is one frame with a heading, and then the log as a gateway [exports](tidewater_model::export) it.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_model::export::{Decoder, LogEntry, frame_length};
use tidewater_model::format::{Format, FormatError};
use tidewater_model::{Position, Time};

const HEADING: Format = Format { name: "backup", tag: *b"TWbk", version: 1 };

#[derive(Serialize, Deserialize)]
pub struct Heading {
    /// The same log makes another graph under another window, so a restore must have the same one.
    pub window: Option<Time>,
    pub cutoff: Position,
}

impl Heading {
    /// The file's first frame.
    pub fn frame(&self) -> Vec<u8> {
        framed(&HEADING.encode(self))
    }
}

/// Frames a heading, or what came in a frame.
pub fn framed(bytes: &[u8]) -> Vec<u8> {
    [&frame_length(bytes).expect("it fits in a frame"), bytes].concat()
}

/// A backup that is being read.
pub struct Backup {
    file: BufReader<File>,
    decoder: Decoder,
}

impl Backup {
    pub fn open(path: &Path) -> Result<(Heading, Self)> {
        let mut backup = Self { file: BufReader::new(File::open(path)?), decoder: Decoder::default() };
        let heading = backup.read(|decoder| Ok(decoder.frame()))?;
        Ok((HEADING.decode(&heading)?, backup))
    }

    /// Reads all of it.
    pub fn check(path: &Path) -> Result<Heading> {
        let (heading, mut backup) = Self::open(path)?;
        for position in 1..=heading.cutoff {
            backup.next().with_context(|| format!("at position {position}"))?;
        }
        Ok(heading)
    }

    /// The next position, with its checksums found right.
    pub fn next(&mut self) -> Result<LogEntry> {
        let entry = self.read(Decoder::entry)?;
        entry.edges()?;
        Ok(entry)
    }

    /// Reads on until `take` has what it wants.
    fn read<T>(&mut self, take: impl Fn(&mut Decoder) -> Result<Option<T>, FormatError>) -> Result<T> {
        loop {
            if let Some(taken) = take(&mut self.decoder)? {
                return Ok(taken);
            }
            let count = self.file.fill_buf()?.len();
            ensure!(count > 0, "it is cut short, or is no backup");
            self.decoder.feed(self.file.buffer());
            self.file.consume(count);
        }
    }
}
