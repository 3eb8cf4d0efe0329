//! Entries on their way into a journal.
//!
//! An update makes about five. The two usual kinds are written by hand, in the bytes that serde would write, which takes a
//! fifth of its instructions.

use tidewater_model::Edited;
use tidewater_model::format::append;

use super::Entry;
use crate::{ActivityPatch, EdgePair, TimedWeight, VertexRef};

/// The numbers of the variants of [`Entry`].
const EDGE_PAIR: u64 = 0;
const ACTIVITY: u64 = 4;
/// No entry has more, a patch's own bytes apart, even with the whole word that the last number is written as.
const ROOM_BYTES: usize = 96;
/// An emptied buffer keeps this much of its room.
const KEPT_BYTES: usize = 1 << 20;

/// Some entries, for [`Journal::extend`](super::Journal::extend).
#[derive(Debug, Default)]
pub struct EntryBuffer(Vec<u8>);

impl EntryBuffer {
    /// What has been added.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// Forgets that.
    pub fn clear(&mut self) {
        self.0.clear();
        self.0.shrink_to(KEPT_BYTES);
    }

    /// Adds any entry.
    pub fn push(&mut self, entry: &Entry) {
        append(&mut self.0, entry);
    }

    /// Adds an [`Entry::EdgePair`].
    #[inline]
    pub fn push_edge_pair(&mut self, vertex: VertexRef, other: VertexRef, edges: EdgePair) {
        self.write(|room| {
            room.number(EDGE_PAIR);
            room.vertex(vertex);
            room.vertex(other);
            match edges.made {
                TimedWeight::Total { weight, minute } => room.numbers([0, weight, minute]),
                TimedWeight::ByTick(ring) => {
                    room.number(1);
                    room.numbers(ring);
                }
            }
            room.number(edges.received.into());
        });
    }

    /// Adds the [`Entry::Activity`] for an edit of the `old` bytes.
    #[inline]
    pub fn push_activity(&mut self, vertex: VertexRef, old: &[u8], new: &Edited<'_>) {
        let (kept_head, middle) = ActivityPatch::head_and_middle(old, new);
        self.write(|room| {
            room.number(ACTIVITY);
            room.vertex(vertex);
            room.numbers([kept_head as u32, middle.len() as u32]);
        });
        self.0.extend_from_slice(middle);
        self.write(|room| room.numbers([new.kept_tail.start as u32, new.kept_tail.end as u32]));
    }

    #[inline(always)]
    fn write(&mut self, write: impl FnOnce(&mut Room<'_>)) {
        let start = self.0.len();
        self.0.extend_from_slice(&[0; ROOM_BYTES]);
        let mut room = Room { bytes: self.0.last_chunk_mut().expect("it has just been added"), used: 0 };
        write(&mut room);
        let used = room.used;
        self.0.truncate(start + used);
    }
}

struct Room<'a> {
    bytes: &'a mut [u8; ROOM_BYTES],
    used: usize,
}

impl Room<'_> {
    #[inline(always)]
    fn vertex(&mut self, vertex: VertexRef) {
        self.number(vertex.id);
        self.number(vertex.place.to_bits().into());
    }

    #[inline(always)]
    fn numbers<const N: usize>(&mut self, numbers: [u32; N]) {
        if numbers.iter().fold(0, |bits, number| bits | number) < 0x80 {
            self.put(numbers.map(|number| number as u8), N);
        } else {
            numbers.into_iter().for_each(|number| self.number(number.into()));
        }
    }

    /// Seven bits to a byte, lowest first. Every byte but the last has its top bit set.
    #[inline(always)]
    fn number(&mut self, mut number: u64) {
        const TOP_BITS: u64 = 0x8080_8080_8080_8080;
        if number < 0x80 {
            return self.put([number as u8], 1);
        } else if number >> 56 != 0 {
            self.put((spread(number) | TOP_BITS).to_le_bytes(), 8);
            number >>= 56;
        }
        let more = (number.ilog2() / 7) as usize;
        self.put((spread(number) | TOP_BITS & !(u64::MAX << (8 * more))).to_le_bytes(), more + 1);
    }

    /// Only the first `length` of the bytes count.
    #[inline(always)]
    fn put<const N: usize>(&mut self, bytes: [u8; N], length: usize) {
        self.bytes[self.used..][..N].copy_from_slice(&bytes);
        self.used += length;
    }
}

/// Puts each seven of the lowest 56 bits into a byte.
#[inline(always)]
fn spread(number: u64) -> u64 {
    let halves = number & 0x0FFF_FFFF | (number & 0x00FF_FFFF_F000_0000) << 4;
    let quarters = halves & 0x0000_3FFF_0000_3FFF | (halves & 0x0FFF_C000_0FFF_C000) << 2;
    quarters & 0x007F_007F_007F_007F | (quarters & 0x3F80_3F80_3F80_3F80) << 1
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix_all;

    use super::*;
    use crate::Place;

    #[test]
    fn entries_are_written_as_serde_writes_them() {
        let (mut by_hand, mut by_serde) = (EntryBuffer::default(), EntryBuffer::default());
        for case in 0..2_000 {
            let draw = |what: u64| if case == 0 { u64::MAX } else { mix_all([case, what]) >> ((case + what % 2) % 64) };
            let vertex = |what| VertexRef { id: draw(what), place: Place::from_bits(draw(what + 2) as u16) };
            let ring = TimedWeight::ByTick(std::array::from_fn(|tick| draw(tick as u64) as u32));
            for made in [ring, TimedWeight::Total { weight: draw(5) as u32, minute: draw(6) as u32 }] {
                let edges = EdgePair { made, received: draw(7) as u32 };
                by_hand.push_edge_pair(vertex(0), vertex(1), edges);
                by_serde.push(&Entry::EdgePair(vertex(0), vertex(1), edges));
            }
            let old = Vec::from_iter((0..case % 400).map(|at| at as u8));
            let [head, tail] = [8, 9].map(|what| mix_all([case, what]) as usize % (old.len() + 1));
            let bytes = [&old[..head], &vec![7; case as usize % 200], &old[tail..]].concat();
            let new = Edited { kept_tail: tail..old.len(), ..Edited::whole(&bytes) };
            let patch = ActivityPatch::between(&old, &new);
            assert_eq!(patch.apply(&old).as_ref(), Some(&bytes));
            by_hand.push_activity(vertex(0), &old, &new);
            by_serde.push(&Entry::Activity(vertex(0), patch));
        }
        assert!(by_hand.bytes() == by_serde.bytes());
    }
}
