//! Kafka's record batches, as they lie in a broker's segment files.

use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm, checksum};

/// A batch begins with its first offset and the length of the rest.
pub(super) const PREFIX_BYTES: usize = 12;
const HEADER_BYTES: usize = 61;
/// The checksum covers what follows it.
const CHECKED_FROM: usize = 21;
const VERSION: u8 = 2;
const COMPRESSION: u16 = 0b111;
/// The batch is a transaction's marker.
const CONTROL: u16 = 1 << 5;

/// What tells one batch from another. Every replica that has a batch has the same header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub first: u64,
    pub count: u64,
    /// That of the leader which wrote it.
    pub epoch: i32,
    checksum: u32,
    attributes: u16,
}

/// The whole length of the batch that has this prefix.
pub(super) fn length(prefix: &[u8]) -> Option<usize> {
    Some(PREFIX_BYTES + prefix.get(8..PREFIX_BYTES)?.get_u32() as usize)
}

impl Header {
    /// `None` if the batch is damaged.
    pub fn of(batch: &[u8]) -> Option<Self> {
        let mut fields = batch.get(..HEADER_BYTES)?;
        let (first, _length, epoch, version) = (fields.get_u64(), fields.get_u32(), fields.get_i32(), fields.get_u8());
        let (stored, attributes, last_delta) = (fields.get_u32(), fields.get_u16(), fields.get_u32());
        let is_sound =
            version == VERSION && checksum(CrcAlgorithm::Crc32Iscsi, &batch[CHECKED_FROM..]) == u64::from(stored);
        is_sound.then_some(Self { first, count: u64::from(last_delta) + 1, epoch, checksum: stored, attributes })
    }

    /// The payload at each of its offsets. A marker's is empty.
    pub fn payloads(self, batch: &Bytes) -> Result<Vec<Bytes>, &'static str> {
        if self.attributes & CONTROL != 0 {
            return Ok(vec![Bytes::new(); self.count as usize]);
        }
        if self.attributes & COMPRESSION != 0 {
            return Err("is compressed, so Tidewater did not write it");
        }
        let mut records = batch.slice(HEADER_BYTES..);
        let payloads = (0..self.count).map(|delta| payload(&mut records, delta));
        payloads.collect::<Option<_>>().ok_or("lacks some of its records")
    }
}

fn payload(records: &mut Bytes, delta: u64) -> Option<Bytes> {
    let mut record = field(records)?;
    let (_attributes, _time, offset_delta) = (record.try_get_u8().ok()?, varint(&mut record)?, varint(&mut record)?);
    let (_key, value) = (field(&mut record)?, field(&mut record)?);
    (offset_delta == delta as i64).then_some(value)
}

/// A length, and so many bytes. A negative length stands for none.
fn field(bytes: &mut Bytes) -> Option<Bytes> {
    let length = usize::try_from(varint(bytes)?).unwrap_or(0);
    (length <= bytes.len()).then(|| bytes.split_to(length))
}

fn varint(bytes: &mut Bytes) -> Option<i64> {
    let mut zigzag = 0_u64;
    for shift in (0..64).step_by(7) {
        let byte = bytes.try_get_u8().ok()?;
        zigzag |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
        }
    }
    None
}

/// A batch of short records, as a broker would store it.
#[cfg(test)]
pub(super) fn encode(first: u64, epoch: i32, payloads: &[&str]) -> Vec<u8> {
    let count = payloads.len() as u32;
    let mut checked = [&[0; 2][..], &(count - 1).to_be_bytes(), &[0; 30], &count.to_be_bytes()].concat();
    for (delta, payload) in (0..).zip(payloads) {
        let length = payload.len() as u8;
        checked.extend([&[2 * (length + 6), 0, 0, 2 * delta, 1, 2 * length], payload.as_bytes(), &[0]].concat());
    }
    let (length, sum) = (checked.len() as u32 + 9, checksum(CrcAlgorithm::Crc32Iscsi, &checked) as u32);
    [&first.to_be_bytes()[..], &length.to_be_bytes(), &epoch.to_be_bytes(), &[VERSION], &sum.to_be_bytes(), &checked]
        .concat()
}
