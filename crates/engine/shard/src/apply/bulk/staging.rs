//! The ends of imported edges, set aside until each vertex's list can be written once and in the order of the slots.
//!
//! Adding them as they come would wait for memory twice for each, and move every list several times as it grew.

use tidewater_exchange::sorting::staged;
use tidewater_lanes::{EdgePair, Edit, Lane, Sign, Slot, Store, TimedWeight, VertexRef};
use tidewater_model::Window;

use crate::apply::editor::OtherEnd;
use crate::apply::{Editor, Link};
use crate::limits::bulk::{BLOCK_ENDS, PIECE_ENDS};

/// A bucket has the ends of two to this power of a lane's slots, so that sorting it stays within the cache.
const BUCKET_BITS: u32 = 14;
const NIBBLE_MAX: u32 = 15;

/// As [`Lane::set_ties`] takes it.
type NewTie = (Slot, EdgePair, u8, u16);

/// What some rows add to one end of a tie.
#[derive(Clone, Copy)]
pub(super) struct Calls {
    kind: Kind,
    /// The weight of [`Kind::Made`] and [`Kind::ManyMade`].
    weight: u16,
    word: u32,
}

#[derive(Clone, Copy)]
enum Kind {
    /// The word is their weight.
    Received,
    /// It has four bits of weight for each tick.
    MadeByTick,
    /// It is their tick, or without a window their minute.
    Made,
    /// The same, where the weight counts in units of 2^16.
    ManyMade,
}

impl Calls {
    pub(super) fn received(weight: u32) -> Self {
        Self { kind: Kind::Received, weight: 0, word: weight }
    }

    /// `when` is a tick modulo [`Window::TICKS`], or a minute. Only an enormous weight takes two.
    pub(super) fn made(when: u32, weight: u32) -> impl Iterator<Item = Self> {
        let parts = [(Kind::Made, weight as u16), (Kind::ManyMade, (weight >> u16::BITS) as u16)];
        parts.into_iter().filter(|part| part.1 > 0).map(move |(kind, weight)| Self { kind, weight, word: when })
    }
}

/// The few calls that most edges have at each tick.
#[derive(Default)]
pub(super) struct ByTick(u32);

impl ByTick {
    /// Returns whether they fit.
    #[inline]
    pub(super) fn add(&mut self, tick: u32, weight: u32) -> bool {
        let fits = weight <= NIBBLE_MAX - (self.0 >> (4 * tick) & NIBBLE_MAX);
        self.0 += if fits { weight << (4 * tick) } else { 0 };
        fits
    }

    pub(super) fn calls(self) -> Option<Calls> {
        (self.0 != 0).then_some(Calls { kind: Kind::MadeByTick, weight: 0, word: self.0 })
    }
}

/// [`Calls`] with their tie, in twelve bytes.
#[derive(Clone, Copy, Default)]
struct End {
    other: Slot,
    word: u32,
    weight: u16,
    /// The slot's place in its bucket, above two bits of [`Kind`].
    offset_and_kind: u16,
}

impl End {
    #[inline]
    fn offset(self) -> usize {
        usize::from(self.offset_and_kind >> 2)
    }
}

/// One lane's ends.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Staging {
    /// Each is in blocks, so that it grows without being copied.
    buckets: Vec<Vec<Vec<End>>>,
    count: usize,
    /// The ends of the bucket that was taken last, in order, and how many of them have been merged.
    sorted: Vec<End>,
    merged: usize,
    /// What [`Staging::merge_piece`] leaves for [`Staging::write_piece`]: each slot with its number of ties, those, and
    /// their other ends.
    slots: Vec<(Slot, usize)>,
    ties: Vec<NewTie>,
    others: Vec<VertexRef>,
}

impl Staging {
    pub(super) const END_BYTES: u64 = size_of::<End>() as u64;

    /// How many ends have yet to be written.
    pub(super) fn len(&self) -> usize {
        self.count
    }

    /// `local` is the number of an owned slot in its lane.
    #[inline]
    pub(super) fn add(&mut self, local: usize, other: Slot, Calls { kind, weight, word }: Calls) {
        if self.buckets.len() <= local >> BUCKET_BITS {
            self.buckets.resize_with((local >> BUCKET_BITS) + 1, Vec::new);
        }
        let end = End { other, word, weight, offset_and_kind: (local << 2) as u16 | kind as u16 };
        match &mut self.buckets[local >> BUCKET_BITS] {
            blocks if blocks.last().is_none_or(|block| block.len() == BLOCK_ENDS) => {
                blocks.push(Vec::with_capacity(BLOCK_ENDS));
                blocks.last_mut()
            }
            blocks => blocks.last_mut(),
        }
        .expect("it has a block")
        .push(end);
        self.count += 1;
    }

    /// Makes ties of the next ends. It reads other lanes, for the ids that checksums and the journal need.
    pub(super) fn merge_piece(&mut self, store: &Store, lane: &Lane) {
        while self.merged == self.sorted.len() && self.count > 0 {
            self.sort_last_bucket();
        }
        let piece = &self.sorted[self.merged..self.sorted.len().min(self.merged + PIECE_ENDS)];
        (self.merged, self.count) = (self.merged + piece.len(), self.count - piece.len());
        for ends in piece.chunk_by(|end, next| end.offset() == next.offset()) {
            let before = self.ties.len();
            let ties = ends.chunk_by(|end, next| end.other == next.other);
            self.ties.extend(ties.map(|ends| (ends[0].other, sum(ends, lane.window().is_some()), 0, 0)));
            self.slots
                .push((lane.slot(self.buckets.len() << BUCKET_BITS | ends[0].offset()), self.ties.len() - before));
        }
        for [far, now] in staged(&self.ties, 16) {
            far.inspect(|tie| store.lane(tie.0).fetch_head(tie.0));
            self.others.extend(now.map(|tie| store.head(tie.0).check().vertex_ref()));
        }
    }

    fn sort_last_bucket(&mut self) {
        let blocks = self.buckets.pop().expect("an end is in a bucket");
        let mut starts = vec![0; (1 << BUCKET_BITS) + 1];
        blocks.iter().flatten().for_each(|end| starts[end.offset() + 1] += 1);
        (1..starts.len()).for_each(|offset| starts[offset] += starts[offset - 1]);
        self.sorted.clear();
        self.sorted.resize(starts[1 << BUCKET_BITS], End::default());
        for end in blocks.into_iter().flatten() {
            self.sorted[starts[end.offset()]] = end;
            starts[end.offset()] += 1;
        }
        let lists = self.sorted.chunk_by_mut(|end, next| end.offset() == next.offset());
        lists.for_each(|ends| ends.sort_unstable_by_key(|end| end.other));
        self.merged = 0;
    }

    /// Gives those ties to their vertices.
    pub(super) fn write_piece(&mut self, editor: &mut Editor<'_>) {
        let (mut ties, mut others) = (&self.ties[..], &self.others[..]);
        for [far, near, now] in staged(&self.slots, 4) {
            far.inspect(|it| editor.lane.fetch_head(it.0));
            near.inspect(|it| editor.lane.fetch_ties(it.0));
            let Some(&(slot, count)) = now else { continue };
            let own = ties.split_off(..count).zip(others.split_off(..count)).expect("each slot has its ties");
            if editor.lane.ties(slot).is_empty() {
                editor.set_first_ties(slot, own);
            } else {
                for (&(other, edges, ..), &vertex) in own.0.iter().zip(own.1) {
                    editor.add_to_tie(slot, OtherEnd { slot: other, vertex }, edges);
                }
            }
        }
        self.slots.clear();
        self.ties.clear();
        self.others.clear();
    }
}

/// The calls of some ends of one tie.
#[inline]
fn sum(ends: &[End], is_windowed: bool) -> EdgePair {
    const RECEIVED: u16 = Kind::Received as u16;
    const MADE_BY_TICK: u16 = Kind::MadeByTick as u16;
    let (mut ring, mut minute, mut received) = ([0_u32; Window::TICKS], 0, 0_u32);
    for &End { word, weight, offset_and_kind, .. } in ends {
        match offset_and_kind & 3 {
            RECEIVED => received = received.saturating_add(word),
            MADE_BY_TICK => {
                ring = std::array::from_fn(|tick| ring[tick].saturating_add(word >> (4 * tick) & NIBBLE_MAX));
            }
            kind => {
                let total = &mut ring[if is_windowed { word as usize } else { 0 }];
                *total = total.saturating_add(u32::from(weight) << (u16::BITS * u32::from(kind != Kind::Made as u16)));
                minute = word.max(minute);
            }
        }
    }
    let made = if is_windowed { TimedWeight::by_tick(ring) } else { TimedWeight::Total { weight: ring[0], minute } };
    EdgePair { made, received }
}

impl Editor<'_> {
    /// For a vertex that has none, in a full run.
    fn set_first_ties(&mut self, slot: Slot, (ties, others): (&[NewTie], &[VertexRef])) {
        self.lane.set_ties(slot, ties);
        let vertex = self.lane.head(slot).vertex_ref();
        for (&(mirror, edges, ..), &other) in ties.iter().zip(others) {
            let is_cut = other.place.owner() != self.ledger.rank;
            self.ledger.counts.count_edges(Sign::ADD, vertex.id, other.id, edges, is_cut);
            self.ledger.record(|entries| entries.push_edge_pair(vertex, other, edges));
            if is_cut {
                self.links.send(self.lane.layout().lane_of(mirror), Link { mirror, owned: slot, is_tied: true });
            }
        }
    }

    fn add_to_tie(&mut self, slot: Slot, other: OtherEnd, EdgePair { made, received }: EdgePair) {
        match made {
            TimedWeight::ByTick(ring) => {
                for (tick, calls) in (0..).zip(ring).filter(|&(_, calls)| calls > 0) {
                    self.edit_tie(slot, other, Edit::Made { tick, calls });
                }
            }
            TimedWeight::Total { weight: 0, .. } => {}
            TimedWeight::Total { weight, minute } => {
                _ = self.edit_tie(slot, other, Edit::MadeAt { minute, calls: weight })
            }
        }
        if received > 0 {
            self.edit_tie(slot, other, Edit::Received(received));
        }
    }
}
