//! Reads the files in which Kafka keeps a log, trusting nothing in them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Buf;

/// A batch starts with its first offset (8) and the length of the rest (4).
pub(crate) const BATCH_PREFIX_BYTES: usize = 12;
/// Then come the leader's epoch (4), the format (1) and a checksum (4) of all that follows.
const UNCHECKED_BYTES: usize = 9;
const BATCH_HEAD_BYTES: usize = 49;
const FORMAT: u8 = 2;

/// Records that were written together.
#[derive(Clone, Copy)]
pub(crate) struct Batch {
    pub epoch: i32,
    /// The offset after its last record.
    pub end: i64,
    pub bytes: u64,
}

/// One file of a log.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub path: PathBuf,
    pub start: i64,
    next_start: Option<i64>,
}

/// The segments in a folder, oldest first. A folder that is not there has none.
pub(crate) fn list(folder: &Path) -> io::Result<Vec<Segment>> {
    let mut found = Vec::new();
    for entry in if folder.try_exists()? { Some(fs::read_dir(folder)?) } else { None }.into_iter().flatten() {
        let path = entry?.path();
        let start = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".log")?.parse::<i64>().ok());
        found.extend(start.map(|start| (start, path)));
    }
    found.sort();
    let next_starts = found.iter().skip(1).map(|(start, _)| Some(*start)).chain([None]);
    let segment =
        |((start, path), next_start): (&(i64, PathBuf), _)| Segment { path: path.clone(), start: *start, next_start };
    Ok(found.iter().zip(next_starts).map(segment).collect())
}

impl Segment {
    /// Shows `visit` each sound batch, until it returns false. Gives the byte at which the file stops making sense or
    /// cannot be read, if there is one. In a log that `is_dense`, which is one that is never compacted, so does a gap.
    pub fn scan(&self, is_dense: bool, mut visit: impl FnMut(Batch) -> bool) -> Option<u64> {
        let Ok((length, file)) = File::open(&self.path).and_then(|file| Ok((file.metadata()?.len(), file))) else {
            return Some(0);
        };
        let (mut file, mut buffer) = (BufReader::with_capacity(1 << 18, file), Vec::new());
        let (mut place, mut last) = (0, Batch { epoch: i32::MIN, end: self.start, bytes: 0 });
        let follows = |first: i64, end: i64| first == end || (first > end && !is_dense);
        while place < length {
            // The checksum covers neither the offset nor the epoch.
            match read_batch(&mut file, length - place, &mut buffer) {
                Some((first, batch)) if follows(first, last.end) && batch.epoch >= last.epoch => last = batch,
                _ => return Some(place),
            }
            if !visit(last) {
                return None;
            }
            place += last.bytes;
        }
        self.next_start.filter(|&next| !follows(next, last.end)).map(|_| place)
    }

    /// Like [`Self::scan`], but an entry of Kafka's index that would mislead a reader is a flaw too. Kafka looks for a
    /// record from the place of the last entry that is not past it, so each must lead to a batch that begins no later.
    pub fn scan_with_index(&self, is_dense: bool, mut visit: impl FnMut(Batch) -> bool) -> Option<u64> {
        // An entry is made after its batch, so the index is read first.
        let entries = self.index();
        let mut unmatched = BTreeSet::from_iter(entries.iter().copied());
        let (mut place, mut first, mut is_stopped) = (0, self.start, false);
        // Kafka leaves the entries of records that it cuts off in the last segment's index, until it overwrites them.
        let mut may_be_stale = self.next_start.is_none();
        let flaw = self.scan(is_dense, |batch| {
            while let Some(&entry) = unmatched.range((place, first)..=(place, i64::MAX)).next() {
                unmatched.remove(&entry);
            }
            may_be_stale &= entries.last() != Some(&(place, batch.end - 1));
            (place, first, is_stopped) = (place + batch.bytes, batch.end, !visit(batch));
            !is_stopped
        });
        flaw.or_else(|| unmatched.first().filter(|_| !is_stopped && !may_be_stale).map(|&(at, _)| at))
    }

    /// Each entry's place and offset. The last segment's index ends in zeros, and Kafka rebuilds one that is missing.
    fn index(&self) -> Vec<(u64, i64)> {
        let Ok(mut file) = File::open(self.path.with_extension("index")).map(BufReader::new) else {
            return Vec::new();
        };
        let mut bytes = [0; 8];
        let words = std::iter::from_fn(|| file.read_exact(&mut bytes).ok().map(|()| i64::from_be_bytes(bytes)));
        let entries = words.take_while(|&word| word != 0 || self.next_start.is_some()).filter(|&word| word != 0);
        entries.map(|word| (u64::from(word as u32), self.start + (word >> 32))).collect()
    }

    /// Whether it ends where the next begins, if there is one. It is read whole only if its index does not show that.
    pub fn meets_the_next(&self) -> bool {
        self.next_start.is_none_or(|next| self.indexed_end() == Some(next) || self.scan(true, |_| true).is_none())
    }

    /// The offset after its last record. Kafka's index ends with the place of a batch that is near that.
    fn indexed_end(&self) -> Option<i64> {
        let (index, mut place) = (File::open(self.path.with_extension("index")).ok()?, [0; 4]);
        index.read_exact_at(&mut place, index.metadata().ok()?.len().checked_sub(4)?).ok()?;
        let (mut file, place) = (File::open(&self.path).ok()?, u32::from_be_bytes(place).into());
        let mut bytes_left = file.metadata().ok()?.len().checked_sub(place)?;
        file.seek(SeekFrom::Start(place)).ok()?;
        let (mut file, mut buffer) = (BufReader::new(file), Vec::new());
        loop {
            let (_, batch) = read_batch(&mut file, bytes_left, &mut buffer)?;
            bytes_left -= batch.bytes;
            if bytes_left == 0 {
                return Some(batch.end);
            }
        }
    }
}

/// A batch's first offset and the rest of what it says of itself, if it is whole and its checksum is right.
fn read_batch(file: &mut impl Read, bytes_left: u64, buffer: &mut Vec<u8>) -> Option<(i64, Batch)> {
    let mut prefix = [0; BATCH_PREFIX_BYTES];
    file.read_exact(&mut prefix).ok()?;
    let mut prefix = &prefix[..];
    let (first, length) = (prefix.get_i64(), prefix.get_u32() as usize);
    let bytes = (BATCH_PREFIX_BYTES + length) as u64;
    if length < BATCH_HEAD_BYTES || bytes > bytes_left {
        return None;
    }
    buffer.resize(length, 0);
    file.read_exact(buffer).ok()?;
    let mut fields = &buffer[..];
    let (epoch, format, checksum) = (fields.get_i32(), fields.get_u8(), fields.get_u32());
    let (_attributes, last_offset_delta) = (fields.get_i16(), fields.get_i32());
    let end = first.checked_add(i64::from(last_offset_delta) + 1)?;
    let is_sound = format == FORMAT && checksum == crc_fast::crc32_iscsi(&buffer[UNCHECKED_BYTES..]);
    is_sound.then_some((first, Batch { epoch, end, bytes }))
}

#[cfg(test)]
pub(crate) mod tests {
    use bytes::BufMut;

    use super::*;

    pub const BATCH_BYTES: usize = BATCH_PREFIX_BYTES + BATCH_HEAD_BYTES;

    /// Writes a segment with one record for each of these epochs.
    pub fn write(folder: &Path, start: i64, epochs: &[i32]) -> PathBuf {
        let (mut bytes, checked) = (Vec::new(), [0; BATCH_HEAD_BYTES - UNCHECKED_BYTES]);
        for (offset, &epoch) in (start..).zip(epochs) {
            bytes.put_i64(offset);
            bytes.put_u32(BATCH_HEAD_BYTES as u32);
            bytes.put_i32(epoch);
            bytes.put_u8(FORMAT);
            bytes.put_u32(crc_fast::crc32_iscsi(&checked));
            bytes.put_slice(&checked);
        }
        let path = folder.join(format!("{start:020}.log"));
        fs::write(&path, bytes).unwrap();
        path
    }

    #[test]
    fn every_flipped_bit_of_a_batch_is_found() {
        let folder = tempfile::tempdir().unwrap();
        let path = write(folder.path(), 0, &[5, 5, 5]);
        let (sound, flaw) = (fs::read(&path).unwrap(), || list(folder.path()).unwrap()[0].scan(true, |_| true));
        assert_eq!(flaw(), None);
        for bit in 8 * BATCH_BYTES..16 * BATCH_BYTES {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, bytes).unwrap();
            assert!(flaw().is_some(), "bit {bit}");
        }
    }

    #[test]
    fn every_flipped_bit_of_an_index_that_would_mislead_a_reader_is_found() {
        let folder = tempfile::tempdir().unwrap();
        let index = write(folder.path(), 100, &[5; 8]).with_extension("index");
        let entry = |offset: u64| (offset << 32) | (offset * BATCH_BYTES as u64);
        let flaw = |middle: u64| {
            fs::write(&index, [entry(1), middle, entry(7), 0, 0].map(u64::to_be_bytes).concat()).unwrap();
            list(folder.path()).unwrap()[0].scan_with_index(true, |_| true)
        };
        assert_eq!(flaw(entry(5)), None);
        for bit in 0..64 {
            let flipped = entry(5) ^ (1 << bit);
            // With a later offset, Kafka only begins to look sooner than it need.
            assert_eq!(flaw(flipped).is_none(), flipped as i64 >> 32 > 5, "bit {bit}");
        }

        write(folder.path(), 100, &[5; 3]);
        assert_eq!(flaw(entry(5)), None, "those records were cut off");
    }

    #[test]
    fn a_missing_segment_is_a_flaw_unless_the_log_is_compacted() {
        let folder = tempfile::tempdir().unwrap();
        write(folder.path(), 0, &[1, 1]);
        write(folder.path(), 4, &[1]);
        let first = list(folder.path()).unwrap().remove(0);
        assert_eq!(first.scan(true, |_| true), Some(2 * BATCH_BYTES as u64));
        assert_eq!(first.scan(false, |_| true), None);
    }
}
