//! Updates and expiries as they travel between workers.
//!
//! Each has one size, so that the exchange leaves out whatever a message's items share, such as fields not yet filled.

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::SendBuffers;
use tidewater_graph::Place;
use tidewater_model::format::FormatError;
use tidewater_model::{Change, Edge, Mark, Time, VertexId};
use tidewater_protocol::epoch::Homes;

const INSERT: u8 = 0;
const EXPIRE: u8 = 1;
const FLAG: u8 = 2;
const UNFLAG: u8 = 3;
const CLEAR: u8 = 4;
/// What is left of an edge, some of whose calls have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct EdgeExpiry {
    pub src: VertexId,
    pub dst: VertexId,
    pub weight: u32,
}

/// Its `weight` holds the expected mark, and its `time` the new one.
const MARK_IF: u8 = 5;
/// The bits of a mark's `weight` above these number its note among those of its wave, from 1. Those of its `time`
/// likewise number its condition among those of its superstep.
const MARK_BITS: u32 = 2;

/// An update, with the places of its ends as far as their homes have filled them in.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct RoutedUpdate {
    src: VertexId,
    dst: VertexId,
    // Within a word, what differs most from one update to the next comes first, which is what packs best.
    time: Time,
    weight: u32,
    callee: PackedPlace,
    caller: PackedPlace,
    kind: u8,
}

impl RoutedUpdate {
    #[inline]
    pub(crate) fn new(change: Change) -> Self {
        let (kind, weight, time) = match change {
            Change::Insert(edge) => (INSERT, edge.weight, edge.time),
            Change::Expire { .. } => (EXPIRE, 0, 0),
            Change::Flag(_) => (FLAG, 0, 0),
            // Every worker is told of a forget with its wave, so only the loss of the mark takes this way.
            Change::Unflag(_) | Change::Forget(_) => (UNFLAG, 0, 0),
            Change::Clear(_) => (CLEAR, 0, 0),
            Change::MarkIf { expected, mark, .. } => (MARK_IF, pack_mark(expected), pack_mark(mark)),
        };
        let (src, dst) = change.ends();
        Self { src, dst, weight, time, kind, caller: PackedPlace(0), callee: PackedPlace(0) }
    }

    #[inline]
    pub(crate) fn change(self) -> Result<Change, FormatError> {
        let Self { src, dst, weight, time, .. } = self;
        match self.kind {
            INSERT => Ok(Change::Insert(Edge { src, dst, weight, time })),
            EXPIRE => Ok(Change::Expire { src, dst }),
            FLAG => Ok(Change::Flag(src)),
            UNFLAG => Ok(Change::Unflag(src)),
            CLEAR => Ok(Change::Clear(src)),
            MARK_IF => Ok(Change::MarkIf {
                id: src,
                expected: unpack_mark(weight % (1 << MARK_BITS))?,
                mark: unpack_mark(time % (1 << MARK_BITS))?,
            }),
            _ => Err(FormatError::Malformed("message")),
        }
    }

    /// The same mark, with the note at this index of its wave's.
    pub(super) fn with_note(self, index: usize) -> Self {
        Self { weight: self.weight | (index as u32 + 1) << MARK_BITS, ..self }
    }

    /// The same conditional mark, with the number by which its owner is to report it.
    pub(super) fn with_condition(self, number: u32) -> Self {
        Self { time: self.time | (number + 1) << MARK_BITS, ..self }
    }

    /// That number.
    pub(crate) fn condition(self) -> Option<u32> {
        (self.time >> MARK_BITS).checked_sub(1)
    }

    /// The index of a mark's note.
    pub(crate) fn note(self) -> Option<usize> {
        ((self.weight >> MARK_BITS) as usize).checked_sub(1)
    }

    #[inline]
    pub(crate) fn ends(self) -> [VertexId; 2] {
        [self.src, self.dst]
    }

    #[inline]
    pub(crate) fn caller(self) -> Place {
        self.caller.into()
    }

    #[inline]
    pub(crate) fn callee(self) -> Place {
        self.callee.into()
    }

    #[inline]
    pub(super) fn with_caller(self, place: Place) -> Self {
        Self { caller: place.into(), ..self }
    }

    #[inline]
    pub(super) fn with_callee(self, place: Place) -> Self {
        Self { callee: place.into(), ..self }
    }

    /// Once both ends have their places.
    #[inline]
    pub(super) fn send_to_owners(self, buffers: &mut SendBuffers) {
        buffers.write_plain(self.caller().owner(), &self);
        if self.callee().owner() != self.caller().owner() {
            buffers.write_plain(self.callee().owner(), &self);
        }
    }
}

fn pack_mark(mark: Option<Mark>) -> u32 {
    match mark {
        None => 0,
        Some(Mark::Flagged) => 1,
        Some(Mark::Cleared) => 2,
    }
}

fn unpack_mark(packed: u32) -> Result<Option<Mark>, FormatError> {
    match packed {
        0 => Ok(None),
        1 => Ok(Some(Mark::Flagged)),
        2 => Ok(Some(Mark::Cleared)),
        _ => Err(FormatError::Malformed("message")),
    }
}

/// A [`Place`] whose second byte is zero on up to 128 workers.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct PackedPlace(u16);

impl From<Place> for PackedPlace {
    #[inline]
    fn from(place: Place) -> Self {
        Self((place.owner() as u16) << 1 | u16::from(place.is_hub()))
    }
}

impl From<PackedPlace> for Place {
    #[inline]
    fn from(PackedPlace(bits): PackedPlace) -> Self {
        Self::new(usize::from(bits >> 1), bits & 1 == 1)
    }
}

/// An [`EdgeExpiry`] on its way to the callee's owner.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct RoutedExpiry {
    pub src: VertexId,
    pub dst: VertexId,
    pub weight: u32,
}

impl From<EdgeExpiry> for RoutedExpiry {
    fn from(EdgeExpiry { src, dst, weight }: EdgeExpiry) -> Self {
        Self { src, dst, weight }
    }
}

impl From<RoutedExpiry> for EdgeExpiry {
    fn from(RoutedExpiry { src, dst, weight }: RoutedExpiry) -> Self {
        Self { src, dst, weight }
    }
}

/// Starts an update on its way to its owners, by way of the home of its callee.
pub fn address(update: Change, updates: &mut SendBuffers, homes: &Homes) {
    updates.write_plain(homes.of(update.ends().1), &RoutedUpdate::new(update));
}
