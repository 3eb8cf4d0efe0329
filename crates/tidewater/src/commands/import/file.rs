//! One file of calls, whatever its format: the rules for its rows, and their fingerprint.

use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use flate2::bufread::MultiGzDecoder;
use indicatif::ProgressBar;
use itertools::Itertools;
use tidewater_client::CHUNK_ROWS_MAX;
use tidewater_model::{BATCH_UPDATES_MAX, Edge, Source, Time};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::versions::{Family, Version, lineage};

/// A row's `src`, `dst`, `weight` and `time`, wide enough for whatever a file may say.
pub type Values = [i128; 4];

/// How to read a file.
#[derive(Clone, Copy)]
pub struct Rules {
    pub ignore_weights: bool,
    /// The latest time that a windowed cluster takes.
    pub time_max: Option<u64>,
    pub bulk: bool,
    /// Whether to take a file that begins like an earlier one and then differs.
    pub may_differ: bool,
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
    family: Family,
    pub rows: u64,
    /// The versions whose sources take its rows.
    lineage: Vec<Version>,
    /// The rows up to the end of each block, to notice a file that changes between the passes before any change is
    /// sent.
    blocks: Vec<Version>,
}

/// The family of a file, unless it has no rows. This reads only the first.
pub fn family_of(path: &Path, rules: Rules) -> Result<Option<Family>> {
    let mut family = None;
    let read = read_edges(path, rules, &ProgressBar::hidden(), &mut |edge| {
        family = Some(Family(xxh3_64(bytes_of(edge).as_flattened())));
        bail!("one row is enough")
    });
    if family.is_some() { Ok(family) } else { read.map(|()| None).with_context(|| path.display().to_string()) }
}

/// All the rows of a file, for the commands that need no cluster.
pub fn read_calls(path: &Path, ignore_weights: bool) -> Result<Vec<Edge>> {
    let (rules, mut edges) = (Rules { ignore_weights, time_max: None, bulk: false, may_differ: false }, Vec::new());
    let read = read_edges(path, rules, &ProgressBar::hidden(), &mut |edge| {
        edges.push(edge);
        Ok(())
    });
    read.map(|()| edges).with_context(|| path.display().to_string())
}

fn bytes_of(Edge { src, dst, weight, time }: Edge) -> [[u8; 8]; 3] {
    [src, dst, u64::from(weight) << 32 | u64::from(time)].map(u64::to_le_bytes)
}

impl CheckedFile {
    /// `imported` are the versions of its family that the cluster has had. This one joins them.
    pub fn check(
        path: PathBuf,
        rules: Rules,
        family: Family,
        imported: &mut Vec<Version>,
        progress: &ProgressBar,
    ) -> Result<Self> {
        let mut blocks = Vec::new();
        read_blocks(&path, rules, imported, progress, |_, version| {
            blocks.push(version);
            Ok(())
        })?;
        let lineage = lineage(&blocks, imported, rules.may_differ).with_context(|| path.display().to_string())?;
        imported.extend(lineage.last());
        Ok(Self { path, rules, family, rows: blocks.last().map_or(0, |whole| whole.rows), lineage, blocks })
    }

    pub fn read_again(&self, mut deliver: impl FnMut(Block) -> Result<()>) -> Result<()> {
        let (mut first_row, mut expected) = (0, self.blocks.iter());
        read_blocks(&self.path, self.rules, &self.blocks, &ProgressBar::hidden(), |edges, version| {
            ensure!(expected.next() == Some(&version), "it changed while it was being imported");
            let source = self
                .family
                .source(self.lineage[self.lineage.partition_point(|earlier| earlier.rows < version.rows)])?;
            deliver(Block { source, first_row: std::mem::replace(&mut first_row, version.rows), edges })
        })?;
        ensure!(first_row == self.rows, "{} shrank while it was being imported", self.path.display());
        Ok(())
    }
}

/// Delivers each block with the version of the file that ends with it. Blocks end where `ends` do, too.
fn read_blocks(
    path: &Path,
    rules: Rules,
    ends: &[Version],
    progress: &ProgressBar,
    mut deliver: impl FnMut(Vec<Edge>, Version) -> Result<()>,
) -> Result<()> {
    let block_rows = if rules.bulk { CHUNK_ROWS_MAX } else { BATCH_UPDATES_MAX };
    let mut ends = ends.iter().map(|version| version.rows).sorted().dedup().filter(|&rows| rows > 0).peekable();
    let (mut block, mut rows, mut hasher) = (Vec::new(), 0, Xxh3Default::new());
    let mut finish = |block: Vec<Edge>, rows| {
        block.iter().for_each(|&edge| hasher.update(bytes_of(edge).as_flattened()));
        if block.is_empty() { Ok(()) } else { deliver(block, Version::new(rows, hasher.digest128())) }
    };
    let read = read_edges(path, rules, progress, &mut |edge| {
        block.push(edge);
        rows += 1;
        let is_last = ends.next_if_eq(&rows).is_some() || block.len() == block_rows;
        if is_last { finish(std::mem::take(&mut block), rows) } else { Ok(()) }
    });
    read.and_then(|()| finish(block, rows)).with_context(|| path.display().to_string())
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
