//! One file of calls, whatever its format: the rules for its rows, and their fingerprint.

use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use flate2::bufread::MultiGzDecoder;
use indicatif::ProgressBar;
use tidewater_client::CHUNK_ROWS_MAX;
use tidewater_model::{BATCH_UPDATES_MAX, Edge, Source, Time};
use xxhash_rust::xxh3::Xxh3Default;

/// A row's `src`, `dst`, `weight` and `time`, wide enough for whatever a file may say.
pub type Values = [i128; 4];

/// How to read a file.
#[derive(Clone, Copy)]
pub struct Rules {
    pub ignore_weights: bool,
    /// The latest time that a windowed cluster takes.
    pub time_max: Option<u64>,
    pub bulk: bool,
}

impl Rules {
    /// Where each of the [`Values`] is among a file's columns. One that is not read counts as 1.
    pub fn locate(&self, columns: &[String]) -> Result<[Option<(&'static str, usize)>; 4]> {
        let find = |name| match columns.iter().position(|column| column == name) {
            Some(index) => Ok(Some((name, index))),
            None if name == "weight" => bail!("there is no column `weight`; use --ignore-weights to count rows"),
            None => bail!("there is no column `{name}`; the header should be src,dst,weight,time"),
        };
        Ok([find("src")?, find("dst")?, if self.ignore_weights { None } else { find("weight")? }, find("time")?])
    }

    pub fn edge(&self, [src, dst, weight, time]: Values) -> Result<Edge> {
        let id = |name, id: i128| {
            u64::try_from(id).ok().with_context(|| format!("`{name}` is {id}, but must be from 0 to {}", u64::MAX))
        };
        let (src, dst) = (id("src", src)?, id("dst", dst)?);
        let Ok(weight @ 1..) = u32::try_from(weight) else {
            bail!(
                "`weight` is {weight}, but must be a number of calls from 1 to {}; \
                 if it means something else, use --ignore-weights to count each row as one call",
                u32::MAX
            );
        };
        let Ok(time) = Time::try_from(time) else {
            bail!("`time` is {time}, but must be Unix seconds from 0 to {}, not milliseconds", Time::MAX);
        };
        let too_late = self.time_max.is_some_and(|latest| u64::from(time) > latest);
        ensure!(!too_late, "`time` is {time}, too far in the future for this cluster's window");
        Ok(Edge { src, dst, weight, time })
    }
}

/// Some consecutive rows of a file.
pub struct Block {
    pub source: Source,
    pub first_row: u64,
    pub edges: Vec<Edge>,
}

/// A file whose every row has been found good.
pub struct CheckedFile {
    path: PathBuf,
    rules: Rules,
    source: Source,
    pub rows: u64,
    /// The fingerprint after each block, to notice a file that changes between the passes before any change is sent.
    fingerprints: Vec<u128>,
}

impl CheckedFile {
    pub fn check(path: PathBuf, rules: Rules, progress: &ProgressBar) -> Result<Self> {
        let (mut rows, mut fingerprints) = (0, Vec::new());
        read_blocks(&path, rules, progress, |edges, fingerprint| {
            rows += edges.len() as u64;
            fingerprints.push(fingerprint);
            Ok(())
        })?;
        let source = Source::new(format!("import:{:032x}", fingerprints.last().unwrap_or(&0)))?;
        Ok(Self { path, rules, source, rows, fingerprints })
    }

    pub fn read_again(&self, mut deliver: impl FnMut(Block) -> Result<()>) -> Result<()> {
        let (mut first_row, mut expected) = (0, self.fingerprints.iter());
        read_blocks(&self.path, self.rules, &ProgressBar::hidden(), |edges, fingerprint| {
            ensure!(expected.next() == Some(&fingerprint), "it changed while it was being imported");
            let block = Block { source: self.source.clone(), first_row, edges };
            first_row += block.edges.len() as u64;
            deliver(block)
        })?;
        ensure!(first_row == self.rows, "{} shrank while it was being imported", self.path.display());
        Ok(())
    }
}

/// Delivers each block with the fingerprint of all rows up to its end.
fn read_blocks(
    path: &Path,
    rules: Rules,
    progress: &ProgressBar,
    mut deliver: impl FnMut(Vec<Edge>, u128) -> Result<()>,
) -> Result<()> {
    let block_rows = if rules.bulk { CHUNK_ROWS_MAX } else { BATCH_UPDATES_MAX };
    let (mut block, mut hasher) = (Vec::new(), Xxh3Default::new());
    let mut finish = |block: Vec<Edge>| {
        for Edge { src, dst, weight, time } in &block {
            hasher
                .update([*src, *dst, u64::from(*weight) << 32 | u64::from(*time)].map(u64::to_le_bytes).as_flattened());
        }
        if block.is_empty() { Ok(()) } else { deliver(block, hasher.digest128()) }
    };
    let read = read_edges(path, rules, progress, &mut |edge| {
        block.push(edge);
        if block.len() == block_rows { finish(std::mem::take(&mut block)) } else { Ok(()) }
    });
    read.and_then(|()| finish(block)).with_context(|| path.display().to_string())
}

/// The format is told by the first bytes, not by the name.
fn read_edges(
    path: &Path,
    rules: Rules,
    progress: &ProgressBar,
    visit: &mut dyn FnMut(Edge) -> Result<()>,
) -> Result<()> {
    ensure!(path.metadata()?.is_file(), "this is not an ordinary file, and an import reads its input twice");
    let (mut file, mut start) = (File::open(path)?, Vec::new());
    file.by_ref().take(4).read_to_end(&mut start)?;
    file.rewind()?;
    let buffered = |file| BufReader::with_capacity(1 << 20, progress.wrap_read(file));
    match start.as_slice() {
        b"PAR1" => super::parquet::read(file, rules, progress, visit),
        [0x1f, 0x8b, ..] => super::csv::read(MultiGzDecoder::new(buffered(file)), rules, visit),
        _ => super::csv::read(buffered(file), rules, visit),
    }
}
