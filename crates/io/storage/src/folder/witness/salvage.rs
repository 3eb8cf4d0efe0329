//! Reading a witness's segments around their damage, which then costs only the batches that it has struck.

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use tidewater_host::{Entry, LogError, LogName};
use tidewater_model::Position;

use super::batch::{Batches, Heading, VERSION, decode, decode_whole};
use crate::folder::frame::{FRAME_BYTES, take_record, unchecked_payload};
use crate::folder::segment::{HEADER_BYTES, Place, unavailable, warn_of_damage};
use crate::folder::segments::Segments;

/// A disk that cannot read a sector fails for this much around it.
const PAGE_BYTES: usize = 4096;

/// The batches of a segment that can be read.
pub(super) fn sound_batches(segments: &Segments, number: u64) -> impl Iterator<Item = Result<Entry, LogError>> {
    let mut batches = segments.segment(number).and_then(Batches::of).ok();
    let mut salvaged: Option<std::vec::IntoIter<_>> = None;
    std::iter::from_fn(move || {
        if salvaged.is_none()
            && let Some(next @ (None | Some(Ok(_)))) = batches.as_mut().map(Batches::next)
        {
            return next;
        }
        let rest = || match salvage(segments, number, batches.as_ref().map(Batches::unread)) {
            Ok(found) => Vec::from_iter(found.into_iter().map(Ok)).into_iter(),
            Err(error) => vec![Err(error)].into_iter(),
        };
        salvaged.get_or_insert_with(rest).next()
    })
}

/// The position and the heading of the last batch that can be read. Without one, they are an empty disk's.
pub(super) fn last_sound_heading(segments: &Segments) -> Result<(Position, Heading), LogError> {
    for number in segments.numbers()?.into_iter().rev() {
        if let Some(Entry { position, payload }) = sound_batches(segments, number).last().transpose()? {
            return Ok((position, decode(&payload)?.0));
        }
    }
    Ok(Default::default())
}

/// The sound batches in the `unread` part of a segment, or in all of one that has lost its header.
///
/// A batch's checksum holds its position, and nobody knows how many the damage has taken. So every position is tried
/// for which the bytes that were passed over had room.
fn salvage(segments: &Segments, number: u64, unread: Option<(Place, Place)>) -> Result<Vec<Entry>, LogError> {
    let path = segments.path(number);
    let mut bytes = match read_around_bad_sectors(&path) {
        // A trim has just taken it.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        outcome => outcome.map_err(|error| unavailable(&path, &error))?,
    };
    warn_of_damage(&path, "some of this witness's records are damaged, and are passed over");
    let (mut sound_until, mut before) = match unread {
        Some((from, end)) => {
            bytes.truncate(end.offset as usize);
            (from.offset as usize, from.position..=from.position)
        }
        None => (HEADER_BYTES, position_before(segments, number, bytes.len())),
    };
    let (mut found, mut offset) = (Vec::new(), sound_until);
    while let Some(start) = (offset..bytes.len()).find(|&start| may_begin_batch(&bytes[start..])) {
        let next = before.end() + 1;
        // Large batches are few, so the nearest positions are tried first, in both directions.
        let (ahead, behind) = (((start - sound_until) / FRAME_BYTES) as u64, before.end() - before.start());
        let at_distance = |far| [(far <= ahead).then(|| next + far), (1..=behind).contains(&far).then(|| next - far)];
        let mut positions = (0..=ahead.max(behind)).flat_map(at_distance).flatten();
        let take = |position| Some(Entry { position, payload: take_record(&mut bytes.slice(start..), position)? });
        offset = start + 1;
        if let Some(batch) = positions.find_map(take) {
            offset = start + FRAME_BYTES + batch.payload.len();
            (sound_until, before) = (offset, batch.position..=batch.position);
            found.push(batch);
        }
    }
    Ok(found)
}

/// Whether checksums are worth computing. A batch's heading has the anchors of its last records.
fn may_begin_batch(bytes: &[u8]) -> bool {
    let batch = unchecked_payload(bytes).filter(|payload| payload.first() == Some(&VERSION));
    batch.and_then(|batch| decode_whole(batch).ok()).is_some_and(|(heading, records)| {
        let is_anchored = |log| records[log].last().is_some_and(|last| last.anchor == heading.summary.anchors[log]);
        LogName::BOTH.into_iter().any(is_anchored)
    })
}

/// The positions that a segment of so many bytes may follow, by its neighbours' headers.
fn position_before(segments: &Segments, number: u64, bytes: usize) -> RangeInclusive<Position> {
    if let Ok(header) = segments.segment(number.saturating_sub(1)).and_then(|earlier| earlier.header())
        && segments.segment(number + 1).is_err()
    {
        return header.mark.position..=header.mark.position;
    }
    let next = segments.segment(number + 1).map_or(0, |later| later.start().position);
    next.saturating_sub((bytes / FRAME_BYTES) as u64)..=next
}

/// What the disk fails to read is given as zeros.
fn read_around_bad_sectors(path: &Path) -> io::Result<Bytes> {
    let file = File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (page, offset) in bytes.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
        match file.read_exact_at(page, offset) {
            Err(error) if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => page.fill(0),
            outcome => outcome?,
        }
    }
    Ok(bytes.into())
}
