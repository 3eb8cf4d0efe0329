//! The records of which tails and folded pieces are made. Like a journal's entries, they state outcomes.
//!
//! ```text
//! a byte of widths | the vertex | the neighbour | the edge pair's code, or ESCAPE and a serialised Rare
//! ```
//!
//! Each id is kept as its difference (exclusive or) from the one in the record before, without leading zeros. Every
//! update makes several records, so the usual one is written and read with no branch that depends on its contents.

use serde::{Deserialize, Serialize};
use tidewater_model::format::{FormatError, append, take};
use tidewater_model::{Mark, VertexId, Window};

use crate::EdgePair;
use crate::activities::ActivityPatch;
use crate::clock::TimedWeight;

pub(super) const MALFORMED: FormatError = FormatError::Malformed("piece");

const ID_WIDTHS: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 8];
const CODE_WIDTHS: [usize; 4] = [1, 2, 4, 6];
/// For each number of significant bytes, the first of those widths that holds them.
const ID_CLASSES: [usize; 9] = [0, 1, 2, 3, 4, 5, 6, 7, 7];
const CODE_CLASSES: [usize; 9] = [0, 0, 1, 2, 2, 3, 3, 3, 3];
const MASKS: [u64; 9] = [0, !0 >> 56, !0 >> 48, !0 >> 40, !0 >> 32, !0 >> 24, !0 >> 16, !0 >> 8, !0];
/// Enough that each field can be read or written as a whole word.
const ROOM_BYTES: usize = 32;

/// An edge pair whose weights are small, in at most 48 bits. Zero is an empty pair.
///
/// ```text
/// bits    6          1         6        27
///         received   0         made     minute
///         received   1         first tick (3), and four bits for its count and each later one's
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Code(pub u64);

const WEIGHT_BITS: u32 = 6;
const WEIGHT_MAX: u32 = (1 << WEIGHT_BITS) - 1;
const BY_TICK: u64 = 1 << WEIGHT_BITS;
const MADE_SHIFT: u32 = WEIGHT_BITS + 1;
const TICK_BITS: u32 = Window::TICKS.ilog2();
const COUNT_BITS: u32 = u32::BITS / Window::TICKS as u32;
const COUNT_MAX: u32 = (1 << COUNT_BITS) - 1;
/// No edge has counts by tick that are all zero.
const ESCAPE: Code = Code(BY_TICK);

impl Code {
    #[inline(always)]
    fn of(edges: EdgePair) -> Option<Self> {
        let made = match edges.made {
            TimedWeight::Total { weight, minute } => {
                (weight <= WEIGHT_MAX).then(|| (u64::from(minute) << WEIGHT_BITS | u64::from(weight)) << MADE_SHIFT)
            }
            TimedWeight::ByTick(ring) => {
                (1..=COUNT_MAX).contains(&ring.iter().fold(0, |all, count| all | count)).then(|| {
                    let counts = ring.iter().rev().fold(0, |counts, count| counts << COUNT_BITS | count);
                    let first = counts.trailing_zeros() / COUNT_BITS;
                    (u64::from(counts >> (first * COUNT_BITS)) << TICK_BITS | u64::from(first)) << MADE_SHIFT | BY_TICK
                })
            }
        };
        (edges.received <= WEIGHT_MAX).then_some(Self(made? | u64::from(edges.received)))
    }

    #[inline(always)]
    pub(super) fn edges(self) -> EdgePair {
        let bits = self.0 >> MADE_SHIFT;
        let made = if self.0 & BY_TICK == 0 {
            TimedWeight::Total { weight: bits as u32 & WEIGHT_MAX, minute: (bits >> WEIGHT_BITS) as u32 }
        } else {
            let counts = ((bits >> TICK_BITS) as u32) << (bits as u32 % Window::TICKS as u32 * COUNT_BITS);
            TimedWeight::ByTick(std::array::from_fn(|tick| counts >> (tick as u32 * COUNT_BITS) & COUNT_MAX))
        };
        EdgePair { made, received: self.0 as u32 & WEIGHT_MAX }
    }
}

/// Whatever has no [`Code`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Rare {
    /// The edge pair with the record's neighbour.
    Edges(EdgePair),
    /// The vertex has left the piece, with all that it had.
    Gone,
    Attribute(Attribute),
}

/// Something of a vertex other than its edges.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Attribute {
    Mark(Option<Mark>),
    IsHub(bool),
    Activity(ActivityPatch),
}

/// A record's vertex and neighbour.
pub(super) type Ends = [VertexId; 2];

#[derive(Debug, Default)]
pub(super) struct RecordWriter {
    pub bytes: Vec<u8>,
    last: Ends,
}

impl RecordWriter {
    #[inline(always)]
    pub(super) fn edges(&mut self, ends: Ends, edges: EdgePair) {
        match Code::of(edges) {
            Some(code) => self.code(ends, code),
            None => self.rare(ends, &Rare::Edges(edges)),
        }
    }

    #[inline(always)]
    pub(super) fn code(&mut self, ends: Ends, Code(code): Code) {
        let significant_bytes = |word: u64| (u64::BITS - word.leading_zeros()).div_ceil(8) as usize;
        let [vertex, other] = [ends[0] ^ self.last[0], ends[1] ^ self.last[1]];
        let vertex_class = ID_CLASSES[significant_bytes(vertex)];
        let other_class = ID_CLASSES[significant_bytes(other)];
        let code_class = CODE_CLASSES[significant_bytes(code)];
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; ROOM_BYTES]);
        let room = &mut self.bytes[start..];
        room[0] = (vertex_class | other_class << 3 | code_class << 6) as u8;
        let mut length = 1;
        let mut put = |word: u64, width: usize| {
            room[length..length + size_of::<u64>()].copy_from_slice(&word.to_le_bytes());
            length += width;
        };
        put(vertex, ID_WIDTHS[vertex_class]);
        put(other, ID_WIDTHS[other_class]);
        put(code, CODE_WIDTHS[code_class]);
        self.bytes.truncate(start + length);
        self.last = ends;
    }

    /// A record that concerns no neighbour.
    pub(super) fn vertex(&mut self, id: VertexId, rare: &Rare) {
        self.rare([id, self.last[1]], rare);
    }

    fn rare(&mut self, ends: Ends, rare: &Rare) {
        self.code(ends, ESCAPE);
        append(&mut self.bytes, rare);
    }
}

/// Calls `visit` with each record. `last` has the ends of the record before the first, and is kept up.
#[inline(always)]
pub(super) fn read(
    mut bytes: &[u8],
    last: &mut Ends,
    mut visit: impl FnMut(Ends, Result<Code, Box<Rare>>) -> Result<(), FormatError>,
) -> Result<(), FormatError> {
    let mut padded = [0; ROOM_BYTES];
    while let Some(&classes) = bytes.first() {
        let room = match bytes.first_chunk() {
            Some(room) => room,
            None => {
                padded[..bytes.len()].copy_from_slice(bytes);
                &padded
            }
        };
        let mut length = 1;
        let mut get = |width: usize| {
            let word = u64::from_le_bytes(*room[length..].first_chunk().expect("the room holds three words"));
            length += width;
            word & MASKS[width]
        };
        let classes = usize::from(classes);
        last[0] ^= get(ID_WIDTHS[classes & 7]);
        last[1] ^= get(ID_WIDTHS[classes >> 3 & 7]);
        let code = Code(get(CODE_WIDTHS[classes >> 6]));
        bytes = bytes.get(length..).ok_or(MALFORMED)?;
        visit(*last, if code == ESCAPE { Err(take(&mut bytes)?) } else { Ok(code) })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn edge_pair() -> impl Strategy<Value = EdgePair> {
        let weight = || prop_oneof![20 => Just(0), 10 => 0..17_u32, 2 => 62..66_u32, 1 => any::<u32>()];
        let total = (weight(), any::<u32>()).prop_map(|(weight, minute)| TimedWeight::Total { weight, minute });
        let made = prop_oneof![total, prop::array::uniform8(weight()).prop_map(TimedWeight::ByTick)];
        (made, weight()).prop_map(|(made, received)| EdgePair { made, received })
    }

    proptest! {
        #[test]
        fn ids_and_weights_of_any_size_come_back_exactly(
            records in prop::collection::vec(
                (prop::array::uniform2((any::<u64>(), 0..64).prop_map(|(bits, shift)| bits >> shift)), edge_pair()),
                0..50,
            ),
        ) {
            let mut writer = RecordWriter::default();
            records.iter().for_each(|&(ends, edges)| writer.edges(ends, edges));
            let mut found = Vec::new();
            read(&writer.bytes, &mut [0; 2], |ends, body| {
                match body.map_err(|rare| *rare) {
                    Ok(code) => found.push((ends, code.edges())),
                    Err(Rare::Edges(edges)) => found.push((ends, edges)),
                    Err(_) => return Err(MALFORMED),
                }
                Ok(())
            })?;
            prop_assert_eq!(found, records);
        }
    }
}
