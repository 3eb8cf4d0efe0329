//! A backup's file is a row of frames, each a length (four bytes, the lowest first) and that many bytes: a heading, and
//! then the log as the gateway exports it. Every frame carries its own checksum.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_model::format::Format;
use tidewater_model::{Position, Record, Time};

const HEADING: Format = Format { name: "backup", tag: *b"TWbk", version: 1 };

#[derive(Serialize, Deserialize)]
pub struct Heading {
    /// It is part of what the log means.
    pub window: Option<Time>,
    pub cutoff: Position,
}

impl Heading {
    /// The file's first frame.
    pub fn frame(&self) -> Vec<u8> {
        framed(&HEADING.encode(self))
    }
}

pub fn framed(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

/// A backup that is being read.
pub struct Backup(BufReader<File>);

/// A record as it was logged, and the key and contents of any object that it names.
pub struct Item {
    pub record: Bytes,
    pub import: Option<(String, Bytes)>,
}

impl Backup {
    pub fn open(path: &Path) -> Result<(Heading, Self)> {
        let mut backup = Self(BufReader::new(File::open(path)?));
        Ok((HEADING.decode(&backup.frame()?)?, backup))
    }

    /// Reads all of it.
    pub fn check(path: &Path) -> Result<Heading> {
        let (heading, mut backup) = Self::open(path)?;
        for position in 1..=heading.cutoff {
            backup.next().with_context(|| format!("at position {position}"))?;
        }
        Ok(heading)
    }

    pub fn next(&mut self) -> Result<Item> {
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
