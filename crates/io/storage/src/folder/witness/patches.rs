//! Records that a witness has read again, to fill a gap in its copy.
//!
//! Each *patch* is a file of its own beside the segments, so that nothing which can still be read is written over.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tidewater_host::{KeptRecords, LogError, LogName, WitnessedRecord};
use tidewater_model::Position;

use super::batch::{Batches, Heading, Records, decode_whole, encode, write_alone};
use crate::folder::segment::{Segment, unavailable};

/// What a patch's name says.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Patch {
    log: LogName,
    generation: u64,
    first: Position,
    last: Position,
}

impl Patch {
    fn path(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{}-{}-{}-{}.patch", self.log as u8, self.generation, self.first, self.last))
    }

    fn of_name(name: &str) -> Option<Self> {
        let numbers = name.strip_suffix(".patch")?.split('-').map(|number| number.parse().ok());
        let [log, generation, first, last] = numbers.collect::<Option<Vec<u64>>>()?[..] else { return None };
        Some(Self { log: *LogName::BOTH.get(log as usize)?, generation, first, last })
    }

    /// A damaged patch leaves a gap, which is then filled again.
    fn read(&self, folder: &Path) -> Option<Vec<WitnessedRecord>> {
        let batch = Segment::open(self.path(folder), 0).and_then(Batches::of).ok()?.next()?.ok()?;
        Some(std::mem::take(&mut decode_whole(&batch.payload).ok()?.1[self.log]))
    }
}

/// In order.
fn list(folder: &Path) -> Result<Vec<Patch>, LogError> {
    let entries = fs::read_dir(folder).map_err(|error| unavailable(folder, &error))?;
    let mut patches = Vec::from_iter(entries.filter_map(|entry| Patch::of_name(entry.ok()?.file_name().to_str()?)));
    patches.sort();
    Ok(patches)
}

/// Adds a patch to the copy whose last batch has this `heading`.
pub(super) fn write(folder: &Path, log: LogName, heading: &Heading, own: Vec<WitnessedRecord>) -> Result<(), LogError> {
    let [Some(first), Some(last)] = [own.first(), own.last()].map(|it| Some(it?.anchor.position)) else {
        return Ok(());
    };
    let mut records = Records::default();
    records[log] = own;
    let patch = Patch { log, generation: heading.generations[log], first, last };
    write_alone(&patch.path(folder), 0, encode(heading, &records))
}

/// The first records after `position`, given the first that were `found` in the segments.
pub(super) fn merge_into(
    found: Vec<WitnessedRecord>,
    folder: &Path,
    log: LogName,
    generation: u64,
    position: Position,
) -> Result<Vec<WitnessedRecord>, LogError> {
    let reached = found.last().map_or(Position::MAX, |last| last.anchor.position);
    let is_next = |it: &Patch| (it.log, it.generation) == (log, generation) && it.last > position && it.first < reached;
    let next = list(folder)?.into_iter().filter(is_next).find_map(|patch| Some((patch.last, patch.read(folder)?)));
    let Some((last, patched)) = next else { return Ok(found) };
    let mut merged = BTreeMap::from_iter(patched.into_iter().chain(found).map(|it| (it.anchor.position, it)));
    // Beyond the end of either, other segments or patches may have records.
    merged.retain(|own, _| (position + 1..=last.min(reached)).contains(own));
    Ok(merged.into_values().collect())
}

/// Deletes the patches that have nothing which is `kept` of the copy whose last batch has this `heading`.
pub(super) fn trim(folder: &Path, heading: &Heading, kept: &KeptRecords) -> Result<(), LogError> {
    for patch @ Patch { log, generation, first, last } in list(folder)? {
        if generation != heading.generations[log] || kept[log].iter().all(|it| last < *it.start() || first > *it.end())
        {
            fs::remove_file(patch.path(folder)).map_err(|error| unavailable(folder, &error))?;
        }
    }
    Ok(())
}
