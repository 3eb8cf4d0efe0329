//! Writing a base from a snapshot, an excerpt at a time.

use std::collections::BTreeSet;

use tidewater_graph::base::{BaseWriter, append_activity};
use tidewater_model::{Mark, VertexId};

use crate::{Counts, EdgePair, Excerpt, Needs, Request, Sign, Slot, Snapshot, Store, StoredActivity, Vertices, Wanted};
use crate::{Table, fetch};

/// Under a backlog only a few excerpts are served in each superstep, so they must be large. This is about 5 MB.
const EXCERPT_ITEMS_MAX: usize = 1 << 19;

/// Makes a base in three passes over the slots: their heads, their ties and their activities.
///
/// The thread that owns the store only copies. All else is for the thread that calls [`BaseEncoder::add`].
pub struct BaseEncoder {
    snapshot: Snapshot,
    /// `None` once all has been read.
    request: Option<Request>,
    writer: BaseWriter,
    /// By slot.
    vertices: Table<Numbered>,
    /// How many vertices have been given numbers, or have had their lists written.
    count: u32,
    marked: Vec<(Slot, Mark)>,
    activities: Vec<u8>,
    part_bytes: usize,
    /// Of all that has been written.
    written: Counts,
    /// The owned vertices that have neither edges nor a mark, and whose activities have not been seen yet.
    bare: BTreeSet<Slot>,
    /// False once it has met what no reader would accept.
    is_sound: bool,
}

/// A vertex, and its number in the base, which has no free slots.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Numbered {
    id: VertexId,
    number: Slot,
    is_owned: u32,
}

impl BaseEncoder {
    /// Begins a base of a committed store as it is now, in parts of about `part_bytes`.
    pub fn new(store: &mut Store, part_bytes: usize) -> Self {
        let snapshot = store.snapshot(Needs { common: false, ..Needs::ALL });
        // A small worker's excerpts are small too, since a machine may have hundreds of those.
        let items_max = snapshot.used_count().clamp(1 << 12, EXCERPT_ITEMS_MAX);
        Self {
            request: Some(Request {
                vertices: Vertices::Used,
                first: 0,
                wanted: Wanted::HEADS,
                items_max: items_max / 4,
            }),
            writer: BaseWriter::new(snapshot.rank(), snapshot.used_count(), part_bytes),
            snapshot,
            vertices: Table::default(),
            count: 0,
            marked: Vec::new(),
            activities: Vec::new(),
            part_bytes,
            written: Counts::default(),
            bare: BTreeSet::new(),
            is_sound: true,
        }
    }

    /// What it reads.
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// What to [ask](Snapshot::ask) for next. `None` once all parts have been given.
    pub fn request(&self) -> Option<Request> {
        self.request.clone()
    }

    /// Then, the [seal](Counts::seal) of what is in them. `None` if they could not be loaded, as when the store was not
    /// committed.
    pub fn seal(&self) -> Option<u64> {
        (self.is_sound && self.bare.is_empty()).then(|| self.written.seal())
    }

    /// Takes the answer to that request. Returns the parts that have become full.
    pub fn add(&mut self, excerpt: &Excerpt) -> Vec<Vec<u8>> {
        let request = self.request.take().filter(|it| it == excerpt.request()).expect("it is what was asked for");
        let (next, mut parts) = (excerpt.next(), Vec::new());
        let from = next.unwrap_or(Slot::MAX);
        let following = if request.wanted.stored {
            self.snapshot.need_only(Needs { stored_from: from, ..Needs::default() });
            self.add_activities(excerpt, &mut parts);
            None
        } else if request.wanted.ties {
            self.snapshot.need_only(Needs { ties_from: from, stored_from: 0, common: false });
            self.add_lists(excerpt);
            Some(Request { vertices: Vertices::Owned, first: 0, wanted: Wanted::STORED, ..request })
        } else {
            self.add_heads(excerpt);
            let wanted = Wanted { ties: true, ..Wanted::HEADS };
            Some(Request { vertices: Vertices::Used, first: 0, wanted, items_max: 4 * request.items_max })
        };
        let is_flushed = request.wanted.ties && next.is_none();
        parts.extend(std::iter::from_fn(|| self.writer.take_part(is_flushed)));
        self.request = next.map(|first| Request { first, ..request }).or(following);
        parts
    }

    fn add_heads(&mut self, excerpt: &Excerpt) {
        self.vertices.grow(excerpt.positions().end as usize);
        for vertex in excerpt.vertices() {
            let (head, number) = (&vertex.head, self.count);
            self.vertices[vertex.position as usize] =
                Numbered { id: head.id(), number, is_owned: head.is_owned().into() };
            self.count += 1;
            self.is_sound &= head.is_owned() == (head.place().owner() == self.snapshot.rank());
            self.writer.write_vertex(head.vertex_ref());
            self.marked.extend(head.mark().map(|mark| (number, mark)));
            self.written.count_mark(Sign::ADD, head.id(), head.mark());
        }
        if excerpt.next().is_none() {
            assert_eq!(std::mem::take(&mut self.count) as usize, self.snapshot.used_count());
            self.writer.write_marks(&std::mem::take(&mut self.marked));
        }
    }

    fn add_lists(&mut self, excerpt: &Excerpt) {
        let (vertices, mut list) = (&self.vertices[..], Vec::<(Slot, bool, EdgePair)>::new());
        for (index, vertex) in excerpt.vertices().iter().enumerate() {
            if let Some(ahead) = excerpt.vertices().get(index + 2) {
                let others = excerpt.ties(ahead).ties.others();
                others.iter().take(64).for_each(|&other| fetch(vertices.as_ptr().wrapping_add(other as usize)));
            }
            let (id, frozen) = (vertex.head.id(), excerpt.ties(vertex));
            if vertex.head.is_owned() && frozen.ties.is_empty() && vertex.head.mark().is_none() {
                self.bare.insert(vertex.position);
            }
            self.is_sound &= frozen.ties.len() == vertex.degrees.all as usize;
            list.clear();
            for (at, &other) in frozen.ties.others().iter().enumerate() {
                let (other, edges) = (vertices[other as usize], frozen.edge_pair(at));
                self.written.count_edges(Sign::ADD, id, other.id, edges, false);
                list.push((other.number, other.is_owned != 0, edges));
            }
            self.writer.write_list(self.count, &list);
            self.count += 1;
        }
        if excerpt.next().is_none() {
            self.vertices = Table::default();
        }
    }

    fn add_activities(&mut self, excerpt: &Excerpt, parts: &mut Vec<Vec<u8>>) {
        for vertex in excerpt.vertices() {
            let stored = StoredActivity::of(excerpt.stored(vertex));
            if !stored.bytes.is_empty() {
                self.written.count_activity(Sign::ADD, vertex.head.id(), stored);
                self.bare.remove(&vertex.position);
                append_activity(&mut self.activities, vertex.head.id(), stored.bytes);
            }
            if self.activities.len() > self.part_bytes {
                self.activities.shrink_to_fit();
                parts.push(std::mem::take(&mut self.activities));
            }
        }
        if excerpt.next().is_none() && !self.activities.is_empty() {
            parts.push(std::mem::take(&mut self.activities));
        }
    }
}
