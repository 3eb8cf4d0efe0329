//! One entry, as the leader seals it. The same bytes are sent, stored and read, so one checksum covers its whole life,
//! and any voter's copy can be written over a damaged one.
//!
//! The layout, in little-endian: a checksum of the rest (8 bytes), the payload's length (4), the kind (1), the term, the
//! index, the writer and the writer's number (8 each), and the payload.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use tidewater_host::Entry;
use tidewater_model::hash::checksum;

use crate::rules::Point;

const HEADER_BYTES: usize = 45;

const RECORD: u8 = 1;
/// A leader's first entry.
const OPENING: u8 = 2;
/// Its writer is the voter's start, its number is the seat, and its payload is the voter's address.
const MARKER: u8 = 3;

/// A client's name for one append, by which a leader knows it when it comes again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId {
    pub writer: u64,
    pub number: u64,
}

/// The entry that gives a seat to one start of a voter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub at: Point,
    pub start: u64,
    pub address: String,
}

/// Its checksum has been verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Frame(Bytes);

impl Frame {
    pub fn record(at: Point, id: RecordId, payload: &[u8]) -> Self {
        Self::seal(RECORD, at, id, payload)
    }

    pub fn marker(at: Point, seat: usize, start: u64, address: &str) -> Self {
        Self::seal(MARKER, at, RecordId { writer: start, number: seat as u64 }, address.as_bytes())
    }

    fn seal(kind: u8, at: Point, id: RecordId, payload: &[u8]) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + payload.len());
        bytes.put_u64_le(0);
        bytes.put_u32_le(u32::try_from(payload.len()).expect("records are far shorter"));
        bytes.put_u8(kind);
        [at.term, at.index, id.writer, id.number].into_iter().for_each(|word| bytes.put_u64_le(word));
        bytes.put_slice(payload);
        let sum = checksum(0, &bytes[8..]);
        bytes[..8].copy_from_slice(&sum.to_le_bytes());
        Self(bytes.into())
    }

    /// Takes a frame from the front of `bytes`, if a sound one is there.
    pub fn take(bytes: &mut Bytes) -> Option<Self> {
        let payload_bytes = u32::from_le_bytes(*bytes.get(8..)?.first_chunk()?) as usize;
        let (sum, covered) = bytes.get(..HEADER_BYTES + payload_bytes)?.split_first_chunk()?;
        let is_sound = u64::from_le_bytes(*sum) == checksum(0, covered);
        is_sound.then(|| Self(bytes.split_to(HEADER_BYTES + payload_bytes)))
    }

    /// The sound frames in `bytes`. One that is damaged is passed over, which works if its length is intact.
    pub fn salvage(mut bytes: Bytes) -> Vec<Self> {
        let mut frames = Vec::new();
        while let Some(length) = bytes.get(8..).and_then(<[u8]>::first_chunk).map(|it| u32::from_le_bytes(*it)) {
            match Self::take(&mut bytes) {
                Some(frame) => frames.push(frame),
                None => bytes.advance(bytes.len().min(HEADER_BYTES + length as usize)),
            }
        }
        frames
    }

    /// Raft's entries hold frames, but for the opening that it makes itself.
    pub fn of_entry(entry: &raft::prelude::Entry) -> Self {
        if entry.data.is_empty() {
            return Self::seal(OPENING, Point { term: entry.term, index: entry.index }, RecordId::default(), &[]);
        }
        Self(entry.data.clone())
    }

    pub fn to_entry(&self) -> raft::prelude::Entry {
        let Point { term, index } = self.at();
        raft::prelude::Entry { term, index, data: self.0.clone(), ..Default::default() }
    }

    /// What a reader sees of it.
    pub fn to_record(&self) -> Entry {
        let payload = if self.0[12] == RECORD { self.0.slice(HEADER_BYTES..) } else { Bytes::new() };
        Entry { position: self.at().index, payload }
    }

    pub fn at(&self) -> Point {
        Point { term: self.word(0), index: self.word(1) }
    }

    pub fn record_id(&self) -> Option<RecordId> {
        (self.0[12] == RECORD).then(|| RecordId { writer: self.word(2), number: self.word(3) })
    }

    /// The seat and its marker.
    pub fn as_marker(&self) -> Option<(usize, Marker)> {
        (self.0[12] == MARKER).then(|| {
            let address = String::from_utf8_lossy(&self.0[HEADER_BYTES..]).into_owned();
            (self.word(3) as usize, Marker { at: self.at(), start: self.word(2), address })
        })
    }

    /// The size of the client's record in it.
    pub fn record_bytes(&self) -> usize {
        if self.0[12] == RECORD { self.0.len() - HEADER_BYTES } else { 0 }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn size(&self) -> u64 {
        self.0.len() as u64
    }

    fn word(&self, place: usize) -> u64 {
        u64::from_le_bytes(*self.0[13 + 8 * place..].first_chunk().expect("a frame has a header"))
    }
}

impl TryFrom<Bytes> for Frame {
    type Error = &'static str;

    fn try_from(mut bytes: Bytes) -> Result<Self, Self::Error> {
        Self::take(&mut bytes).filter(|_| bytes.is_empty()).ok_or("a damaged frame")
    }
}

/// The frames, one after another, as a file holds them.
pub fn concatenate<'a>(frames: impl IntoIterator<Item = &'a Frame>) -> Bytes {
    Vec::from_iter(frames.into_iter().map(Frame::bytes)).concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_changed_bit_and_no_lost_end_goes_unseen() {
        let frame = Frame::record(Point { term: 3, index: 7 }, RecordId { writer: 1, number: 2 }, b"a call");
        assert_eq!(Frame::try_from(frame.0.clone()).unwrap().to_record().payload, "a call");
        for bit in 0..frame.0.len() * 8 {
            let mut bytes = frame.0.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Frame::take(&mut bytes.into()), None);
            assert_eq!(Frame::take(&mut frame.0.slice(..bit / 8)), None);
        }
        assert_eq!(Frame::take(&mut vec![0; 100].into()), None);
    }
}
