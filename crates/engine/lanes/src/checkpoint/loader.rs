//! Making a store of a base and its deltas. The lanes read a base, a batch at a time. One thread reads a delta, and they
//! do the rest.
//!
//! Damaged bytes may give an error or a wrong graph, but never a panic.

use tidewater_graph::base::{BaseReader, Lists, MALFORMED, next_group, take_activity};
use tidewater_host::{Lanes, Post};
use tidewater_model::format::{FormatError, take};
use tidewater_model::{Mark, Rank, VertexId, Window};

use crate::{Counts, EdgePair, Edit, Entry, Lane, Place, Sign, Slot, Store, VertexRef, fetch};

/// So many of a lane's slots are checked at a time.
const BATCH_SLOTS: usize = 1 << 13;
const AHEAD: usize = 8;

/// A store that is being read from a checkpoint. Its mirrors have no lists yet.
pub struct Loading {
    store: Store,
    lanes: Lanes,
    /// What the last delta says that the [seal](Counts::seal) is.
    expected_seal: Option<u64>,
}

impl Loading {
    /// Reads a base. It holds only a few parts at a time.
    pub fn of_base(
        parts: impl IntoIterator<Item = impl AsRef<[u8]>>,
        lanes: &Lanes,
        window: Option<Window>,
    ) -> Result<Self, FormatError> {
        let (mut reader, vertices, marks) = BaseReader::open(parts.into_iter(), lanes)?;
        let store = Store::new(reader.rank(), lanes.count(), window);
        let mut loading = Self { store, lanes: lanes.clone(), expected_seal: None };
        let slots = loading.add_vertices(&vertices, &marks)?;
        drop(vertices);
        while let Some(batch) = reader.next_lists()? {
            loading.add_lists(batch, &slots)?;
        }
        let (mut rest, slot_count) = (reader.finish()?, slots.len() as Slot);
        drop(slots);
        while let group @ [_, ..] = &next_group(&mut rest, lanes, slot_count)[..] {
            loading.add_activities(&Vec::from_iter(group.iter().map(AsRef::as_ref)))?;
        }
        Ok(loading)
    }

    /// How many vertices and mirrors it has so far.
    pub fn used_count(&self) -> usize {
        self.store.used_count()
    }

    /// Does again what a [`Journal`](crate::Journal) recorded, up to the first entry that cannot be read. Returns how
    /// many bytes that took.
    pub fn replay_start_of(&mut self, journal: &[u8]) -> usize {
        let mut rest = journal;
        let entries = Vec::from_iter(std::iter::from_fn(|| take::<Entry>(&mut rest).ok()));
        let layout = self.store.layout();
        // Each vertex that an entry names, in order, and for each entry where its two are among those of their lanes.
        let (mut named, mut work) = (vec![Vec::new(); layout.count()], vec![Vec::new(); layout.count()]);
        let mut name = |vertex: VertexRef| {
            let lane = layout.lane_of_id(vertex.id);
            named[lane].push(vertex);
            (lane, named[lane].len() - 1)
        };
        for entry in &entries {
            let (vertex, other) = match *entry {
                Entry::EdgePair(vertex, other, _) => (name(vertex), Some(name(other))),
                Entry::Mark(vertex, _) | Entry::Activity(vertex, _) | Entry::Place(vertex) => (name(vertex), None),
                Entry::Seal(seal) => {
                    self.expected_seal = Some(seal);
                    continue;
                }
            };
            work[vertex.0].push((entry, vertex.1, other));
        }
        let slots = self.lanes.map(self.store.lanes_mut(), |number, lane| admit(lane, &named[number]));
        let rank = self.store.rank();
        self.lanes.each(self.store.lanes_mut(), |number, lane| {
            let (work, own) = (&work[number], &slots[number]);
            for (index, &(entry, at, other)) in work.iter().enumerate() {
                work.get(index + 2 * AHEAD).inspect(|ahead| lane.fetch_head(own[ahead.1]));
                work.get(index + AHEAD).inspect(|ahead| match ahead.0 {
                    Entry::Activity(..) => lane.fetch_stored(own[ahead.1]),
                    _ => lane.fetch_ties(own[ahead.1]),
                });
                redo(lane, rank, entry, own[at], other.map_or(0, |(lane, at)| slots[lane][at]));
            }
            lane.tidy();
        });
        journal.len() - rest.len()
    }

    /// The store, if the worker `rank` could have held it. Each mirror has its list, and none is needless.
    pub fn finish(self, rank: Rank) -> Result<Store, FormatError> {
        let Self { mut store, lanes, expected_seal } = self;
        let (mut counts, mut tied) = (Counts::default(), Post::new(&lanes));
        let local_count = store.layout().local(store.slot_count());
        for first in (0..local_count).step_by(BATCH_SLOTS) {
            let found = lanes.map(tied.senders(), |number, mail| {
                inspect(&store, number, first..first + BATCH_SLOTS, |mirror, owned| {
                    mail.send(store.layout().lane_of(mirror), (mirror, owned));
                })
            });
            counts = found.into_iter().try_fold(counts, |sum, found| found.map(|found| sum + found))?;
            lanes.each(store.lanes_mut(), |number, lane| {
                for batch in tied.batches(number) {
                    for (index, &(mirror, owned)) in batch.iter().enumerate() {
                        batch.get(index + 2 * AHEAD).inspect(|ahead| lane.fetch_head(ahead.0));
                        batch.get(index + AHEAD).inspect(|ahead| lane.fetch_ties(ahead.0));
                        lane.add_tied(mirror, owned);
                    }
                }
            });
        }
        if store.rank() != rank {
            return Err(MALFORMED);
        } else if expected_seal.is_some_and(|seal| seal != counts.seal()) {
            return Err(FormatError::Checksum("graph"));
        }
        lanes.each(store.lanes_mut(), |_, lane| {
            let needless = lane.slots().filter(|&slot| !lane.head(slot).is_owned() && lane.tied(slot).is_empty());
            // The lowest are to be used again first.
            Vec::from_iter(needless).into_iter().rev().for_each(|slot| lane.free(slot));
            lane.tidy_all();
        });
        Ok(store)
    }

    /// Returns the slot for each of the base's numbers.
    fn add_vertices(&mut self, vertices: &[VertexRef], marks: &[(Slot, Mark)]) -> Result<Vec<Slot>, FormatError> {
        let (layout, rank) = (self.store.layout(), self.store.rank());
        // An empty lane numbers its slots in the order in which they come.
        let mut counts = vec![0; layout.count()];
        let slots = Vec::from_iter(vertices.iter().map(|vertex| {
            let lane = layout.lane_of_id(vertex.id);
            counts[lane] += 1;
            layout.slot(lane, counts[lane] - 1)
        }));
        self.lanes.try_each(self.store.lanes_mut(), |number, lane| {
            lane.reserve(counts[number]);
            let mine = || slots.iter().zip(vertices).filter(|&(&slot, _)| layout.lane_of(slot) == number);
            let mut ahead = mine().skip(2 * AHEAD);
            for (&slot, vertex) in mine() {
                ahead.next().inspect(|(_, vertex)| lane.fetch_bucket(vertex.id));
                if lane.find_or_insert(vertex.id, vertex.place) != (slot, true) {
                    return Err(MALFORMED);
                }
                (vertex.place.owner() == rank).then(|| lane.make_owned(slot));
            }
            Ok(())
        })?;
        for &(number, mark) in marks {
            let slot =
                Some(slots[number as usize]).filter(|&slot| self.store.head(slot).is_owned()).ok_or(MALFORMED)?;
            self.store.lane_mut(slot).set_mark(slot, Some(mark));
        }
        Ok(slots)
    }

    fn add_lists(&mut self, batch: &[Lists], slots: &[Slot]) -> Result<(), FormatError> {
        let layout = self.store.layout();
        self.lanes.try_each(self.store.lanes_mut(), |own, lane| {
            let (mut lists, mut ties, mut seen) = (Vec::new(), Vec::new(), Seen::default());
            for piece in batch {
                let numbers = piece.numbers().filter(|&number| layout.lane_of(slots[number]) == own);
                lists.extend(numbers.map(|number| (slots[number], piece.of(number))).filter(|it| !it.1.is_empty()));
            }
            for (index, &(slot, list)) in lists.iter().enumerate() {
                let ahead = lists.get(index + 2).map_or(&[][..], |ahead| ahead.1);
                ahead.iter().take(64).for_each(|it| fetch(slots.as_ptr().wrapping_add(it.other as usize)));
                ties.clear();
                ties.extend(list.iter().map(|it| (slots[it.other as usize], it.edges, 0, 0)));
                if !lane.head(slot).is_owned() || !seen.are_distinct(ties.iter().map(|tie| tie.0)) {
                    return Err(MALFORMED);
                }
                lane.set_ties(slot, &ties);
            }
            Ok(())
        })
    }

    /// There is at most one part for each lane.
    fn add_activities(&mut self, parts: &[&[u8]]) -> Result<(), FormatError> {
        let (layout, mut post) = (self.store.layout(), Post::<(VertexId, &[u8])>::new(&self.lanes));
        self.lanes.try_each(post.senders(), |number, mail| {
            let mut part = parts.get(number).copied().unwrap_or_default();
            while !part.is_empty() {
                let activity = take_activity(&mut part)?;
                mail.send(layout.lane_of_id(activity.0), activity);
            }
            Ok(())
        })?;
        self.lanes.try_each(self.store.lanes_mut(), |number, lane| {
            for activities in post.batches(number) {
                for (index, &(id, bytes)) in activities.iter().enumerate() {
                    activities.get(index + 2 * AHEAD).inspect(|ahead| lane.fetch_bucket(ahead.0));
                    activities.get(index + AHEAD).and_then(|ahead| lane.fetch_guess(ahead.0));
                    lane.set_stored(lane.find(id).filter(|&slot| lane.head(slot).is_owned()).ok_or(MALFORMED)?, bytes);
                }
            }
            Ok(())
        })
    }
}

/// A table for one list at a time.
#[derive(Default)]
struct Seen(Vec<Slot>);

impl Seen {
    fn are_distinct(&mut self, mut slots: impl ExactSizeIterator<Item = Slot>) -> bool {
        let size = (2 * slots.len()).next_power_of_two();
        self.0.clear();
        self.0.resize(size, Slot::MAX);
        slots.all(|slot| {
            let mut at = (u64::from(slot).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize & (size - 1);
            while self.0[at] != Slot::MAX && self.0[at] != slot {
                at = (at + 1) & (size - 1);
            }
            std::mem::replace(&mut self.0[at], slot) != slot
        })
    }
}

/// The slots of some vertices, made if need be. Each ends up with the last place that it was given.
fn admit(lane: &mut Lane, vertices: &[VertexRef]) -> Vec<Slot> {
    let admit = |(index, vertex): (usize, &VertexRef)| {
        vertices.get(index + 2 * AHEAD).inspect(|ahead| lane.fetch_bucket(ahead.id));
        vertices.get(index + AHEAD).and_then(|ahead| lane.fetch_guess(ahead.id));
        let (slot, _) = lane.find_or_insert(vertex.id, vertex.place);
        lane.set_place(slot, vertex.place);
        slot
    };
    vertices.iter().enumerate().map(admit).collect()
}

fn redo(lane: &mut Lane, rank: Rank, entry: &Entry, slot: Slot, other: Slot) {
    match *entry {
        Entry::Place(vertex) if vertex.place.owner() != rank => return lane.make_mirror(slot),
        Entry::Place(_) | Entry::Seal(_) => return,
        _ => lane.make_owned(slot),
    }
    match *entry {
        Entry::EdgePair(.., edges) => set_edge_pair(lane, slot, other, edges),
        Entry::Mark(_, mark) => lane.set_mark(slot, mark),
        // A patch that does not fit leaves the graph unlike its seal.
        Entry::Activity(_, ref patch) => _ = lane.set_stored(slot, &patch.apply(lane.stored(slot)).unwrap_or_default()),
        Entry::Place(_) | Entry::Seal(_) => {}
    }
    if !lane.is_remembered(slot) {
        lane.make_mirror(slot);
    }
}

fn set_edge_pair(lane: &mut Lane, slot: Slot, other: Slot, edges: EdgePair) {
    let found = lane.find_tie(slot, other);
    if edges.is_empty() {
        found.into_iter().for_each(|at| lane.remove_tie(slot, at));
    } else {
        let at = found.unwrap_or_else(|| lane.push_tie(slot, other, 0));
        lane.edit_calls(slot, at, Edit::Set(edges));
    }
}

/// Checks and counts some of a lane's owned vertices. `cut` is told of each mirror that one of them is tied to.
fn inspect(
    store: &Store,
    number: usize,
    locals: std::ops::Range<usize>,
    mut cut: impl FnMut(Slot, Slot),
) -> Result<Counts, FormatError> {
    let (lane, mut counts) = (&store.lanes()[number], Counts::default());
    let locals = locals.take_while(|&local| local < lane.heads().len());
    let owned = Vec::from_iter(locals.filter(|&local| lane.heads()[local].is_owned()).map(|local| lane.slot(local)));
    for (index, slot) in store.prefetching(&owned, |slot| store.fetch_head(slot)).enumerate() {
        owned.get(index + AHEAD).inspect(|&&ahead| lane.fetch_stored(ahead));
        let head = lane.head(slot);
        if head.place().owner() != store.rank() || !lane.is_remembered(slot) {
            return Err(MALFORMED);
        }
        counts.count_mark(Sign::ADD, head.id(), head.mark());
        counts.count_activity(Sign::ADD, head.id(), lane.stored_with_checksum(slot));
        for tie in lane.ties(slot).iter() {
            let other = store.head(tie.other);
            if tie.is_gone() || tie.other == slot {
                return Err(MALFORMED);
            }
            counts.count_edges(Sign::ADD, head.id(), other.id(), lane.edge_pair(slot, tie), !other.is_owned());
            if !other.is_owned() {
                cut(tie.other, slot);
            }
        }
    }
    Ok(counts)
}

impl Store {
    /// Fits a store from an earlier epoch to the worker `rank`, given each mirror's new owner. Nothing is a hub afterwards.
    pub fn reassign(&mut self, rank: Rank, new_owner: impl Fn(VertexRef) -> Rank) {
        self.set_rank(rank);
        for lane in self.lanes_mut() {
            for local in 0..lane.heads().len() {
                let head = lane.heads()[local];
                if head.is_used() {
                    let owner = if head.is_owned() { rank } else { new_owner(head.vertex_ref()) };
                    lane.set_place(lane.slot(local), Place::new(owner, false));
                }
            }
        }
    }
}
