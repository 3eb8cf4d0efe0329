//! A few of a snapshot's vertices, copied out for a reader.

use std::ops::Range;
use std::sync::Arc;

use tidewater_model::VertexId;

use super::{FrozenTies, Snapshot};
use crate::lane::PastLane;
use crate::{Clock, Degrees, Head, Lane, Layout, Slot};

/// So many vertices or neighbours ahead are being fetched.
const AHEAD: usize = 16;
/// So many bytes of an activity are as much work as one tie.
const BYTES_PER_ITEM: usize = 16;

/// Which vertices a reader asks for. Each has a *position*, which is its slot unless they are listed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Vertices {
    /// All, mirrors included.
    Used,
    /// The owned ones.
    Owned,
    /// Those that are flagged or cleared.
    Marked,
    /// Those of these that are there, mirrors included.
    Listed(Arc<[VertexId]>),
}

/// What it wants of each, besides the head and the degrees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    /// Its ties.
    pub ties: bool,
    /// With those, the neighbours' ids.
    pub neighbour_ids: bool,
    /// Its note and activity.
    pub stored: bool,
}

impl Wanted {
    /// Nothing.
    pub const HEADS: Self = Self { ties: false, neighbour_ids: false, stored: false };
    /// The ties with the neighbours' ids.
    pub const CONTACTS: Self = Self { ties: true, neighbour_ids: true, stored: false };
    /// The note and activity.
    pub const STORED: Self = Self { stored: true, ..Self::HEADS };
}

/// What a reader asks of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Request {
    pub vertices: Vertices,
    /// The position at which to start.
    pub first: u32,
    pub wanted: Wanted,
    /// The excerpt ends with the vertex that brings it to so many vertices and ties. An activity counts as several.
    pub items_max: usize,
}

/// The answer to a [`Request`]. It does not keep its snapshot open.
#[derive(Debug)]
pub struct Excerpt {
    request: Request,
    clock: Clock,
    /// The positions that it covers end here, and all positions there.
    end: u32,
    position_count: u32,
    vertices: Vec<ExcerptVertex>,
    words: Vec<u32>,
    neighbour_ids: Vec<VertexId>,
    bytes: Vec<u8>,
}

/// One of its vertices.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct ExcerptVertex {
    /// Only its id, place, mark and ownership are as they were.
    pub head: Head,
    pub position: u32,
    pub degrees: Degrees,
    /// Where its record and its neighbours' ids start, and where its bytes are.
    words: u32,
    neighbours: u32,
    bytes: Range<u32>,
}

impl Excerpt {
    /// What was asked for.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// The window, and stream time as it was.
    pub fn clock(&self) -> Clock {
        self.clock
    }

    /// In the order of their positions.
    #[inline]
    pub fn vertices(&self) -> &[ExcerptVertex] {
        &self.vertices
    }

    /// The positions that it covers.
    pub fn positions(&self) -> Range<u32> {
        self.request.first..self.end
    }

    /// The position from which to ask next, unless it reaches the last.
    pub fn next(&self) -> Option<u32> {
        (self.end < self.position_count).then_some(self.end)
    }

    /// A vertex's ties, which must have been wanted.
    #[inline]
    pub fn ties(&self, vertex: &ExcerptVertex) -> FrozenTies<'_> {
        assert!(self.request.wanted.ties, "the ties were asked for");
        let mut ties = FrozenTies::read(&self.words[vertex.words as usize..]);
        ties.is_windowed = self.clock.window.is_some();
        ties
    }

    /// The ids of its neighbours in the same order, which must have been wanted.
    #[inline]
    pub fn neighbour_ids(&self, vertex: &ExcerptVertex) -> &[VertexId] {
        &self.neighbour_ids[vertex.neighbours as usize..][..self.words[vertex.words as usize] as usize]
    }

    /// Its packed note and its activity, which must have been wanted.
    #[inline]
    pub fn stored(&self, vertex: &ExcerptVertex) -> &[u8] {
        assert!(self.request.wanted.stored, "the activities were asked for");
        &self.bytes[vertex.bytes.start as usize..vertex.bytes.end as usize]
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        let lists = size_of_val(&self.words[..]) + size_of_val(&self.neighbour_ids[..]);
        size_of_val(&self.vertices[..]) + lists + self.bytes.len()
    }
}

/// An excerpt that is being made. The snapshot stays the same, so it can be put off at any point.
pub(super) struct Job {
    snapshot: Snapshot,
    excerpt: Excerpt,
    items: usize,
    /// The neighbours whose ids are wanted. As many have been looked up as the excerpt has ids.
    neighbours: Vec<Slot>,
}

struct Past<'a> {
    layout: Layout,
    lanes: Vec<PastLane<'a>>,
}

impl Job {
    pub(super) fn new(snapshot: Snapshot, request: Request) -> Self {
        let position_count = match &request.vertices {
            Vertices::Listed(ids) => ids.len().try_into().expect("a request is bounded"),
            _ => snapshot.slot_count(),
        };
        let (end, clock) = (request.first, snapshot.clock());
        let (vertices, words, neighbour_ids, bytes) = Default::default();
        let excerpt = Excerpt { request, clock, end, position_count, vertices, words, neighbour_ids, bytes };
        Self { snapshot, excerpt, items: 0, neighbours: Vec::new() }
    }

    pub(super) fn into_excerpt(self) -> Excerpt {
        self.excerpt
    }

    /// Goes on until it is done or `work` is used up. Returns whether it is done.
    pub(super) fn advance(&mut self, lanes: &[Lane], work: &mut usize) -> bool {
        let number = self.snapshot.0.number;
        let past = Past { layout: lanes[0].layout(), lanes: lanes.iter().map(|lane| lane.as_of(number)).collect() };
        while self.excerpt.next().is_some() && self.items < self.excerpt.request.items_max.max(1) {
            if *work == 0 {
                return false;
            }
            let (position, items) = (self.excerpt.end, self.items);
            self.fetch_ahead(&past, position as usize);
            if let Some((lane, slot, head)) = self.vertex_at(&past, position) {
                self.add(lane, slot, head);
            }
            self.excerpt.end += 1;
            *work = work.saturating_sub(2 + self.items - items);
        }
        let (ids, count) = (&mut self.excerpt.neighbour_ids, self.neighbours.len());
        let places = ids.len()..count.min(ids.len().saturating_add(*work));
        ids.reserve_exact(count - ids.len());
        *work -= places.len();
        ids.extend(places.map(|place| {
            let lane_of = |slot| past.lanes[past.layout.lane_of(slot)];
            self.neighbours.get(place + 2 * AHEAD).inspect(|&&ahead| lane_of(ahead).lane.fetch_head(ahead));
            let slot = self.neighbours[place];
            lane_of(slot).head(slot).expect("a neighbour has a slot").id()
        }));
        ids.len() == count
    }

    #[inline]
    fn fetch_ahead(&self, past: &Past<'_>, position: usize) {
        let Request { vertices, wanted, .. } = &self.excerpt.request;
        let slot = if let Vertices::Listed(ids) = vertices {
            let ahead = |steps: usize| {
                ids.get(position + steps * AHEAD / 2).map(|&id| (past.lanes[past.layout.lane_of_id(id)].lane, id))
            };
            ahead(3).inspect(|(lane, id)| lane.fetch_bucket(*id));
            ahead(2).and_then(|(lane, id)| lane.fetch_guess(id));
            ahead(1).and_then(|(lane, id)| lane.fetch_guess(id))
        } else {
            Slot::try_from(position + AHEAD).ok()
        };
        if let Some(slot) = slot
            && let Some(PastLane { lane, .. }) = past.lanes.get(past.layout.lane_of(slot))
            && lane.heads().get(lane.local(slot)).is_some_and(Head::is_owned)
        {
            wanted.ties.then(|| lane.fetch_ties(slot));
            wanted.stored.then(|| lane.fetch_stored(slot));
        }
    }

    #[inline]
    fn vertex_at<'a>(&self, past: &Past<'a>, position: u32) -> Option<(PastLane<'a>, Slot, Head)> {
        let is_wanted: fn(&Head) -> bool = match &self.excerpt.request.vertices {
            Vertices::Listed(ids) => {
                let lane = past.lanes[past.layout.lane_of_id(ids[position as usize])];
                return lane.find(ids[position as usize]).map(|(slot, head)| (lane, slot, head));
            }
            Vertices::Used => Head::is_used,
            Vertices::Owned => Head::is_owned,
            Vertices::Marked => |head| head.mark().is_some(),
        };
        let lane = *past.lanes.get(past.layout.lane_of(position))?;
        lane.head(position).filter(is_wanted).map(|head| (lane, position, head))
    }

    #[inline]
    fn add(&mut self, lane: PastLane<'_>, slot: Slot, head: Head) {
        let Excerpt { request, end: position, vertices, words, bytes, .. } = &mut self.excerpt;
        let offset = |length: usize| u32::try_from(length).expect("an excerpt is bounded");
        let (first_word, first_byte, neighbours) = (words.len(), bytes.len(), offset(self.neighbours.len()));
        let mut degrees = Degrees::default();
        if request.wanted.ties {
            match head.is_owned() {
                true => lane.freeze_ties(slot, words),
                false => FrozenTies::write(Default::default(), degrees, |_| Default::default(), words),
            }
            let frozen = FrozenTies::read(&words[first_word..]);
            degrees = frozen.degrees;
            self.items += frozen.ties.len();
            request.wanted.neighbour_ids.then(|| self.neighbours.extend_from_slice(frozen.ties.others()));
        } else if head.is_owned() {
            degrees = lane.degrees(slot);
        }
        if request.wanted.stored && head.is_owned() {
            bytes.extend_from_slice(lane.stored(slot));
        }
        self.items += 1 + (bytes.len() - first_byte) / BYTES_PER_ITEM;
        let (words, bytes) = (offset(first_word), offset(first_byte)..offset(bytes.len()));
        vertices.push(ExcerptVertex { head, position: *position, degrees, words, neighbours, bytes });
    }
}
