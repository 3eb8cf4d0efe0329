//! A store is loaded from what a plain model of a graph has written, and saved again.

use std::collections::BTreeMap;

use futures::FutureExt;
use proptest::prelude::*;
use tidewater_graph::base::{BaseWriter, append_activity, take_activity};
use tidewater_host::Lanes;
use tidewater_model::format::{FormatError, append};
use tidewater_model::{Edge, Mark, VertexId, Window};

use super::*;
use crate::{
    ActivityPatch, Clock, Counts, EdgePair, Entry, Journal, Lane, Place, Sign, Slot, Store, StoredActivity, VertexRef,
};

/// An owned vertex's mark, what is stored of its calls, and its ties.
type Own = (Option<Mark>, Vec<u8>, BTreeMap<VertexId, (Place, EdgePair)>);
type Contents = BTreeMap<VertexId, Own>;
/// Two ends, a weight and a time.
type Update = (u16, u16, u32, u32);

const RANK: usize = 1;

/// Two vertices in three are owned, and ids use all of their bytes.
fn vertex(number: u16) -> VertexRef {
    VertexRef {
        id: tidewater_model::hash::mix(number.into()),
        place: Place::new(usize::from(number % 3).min(1), false),
    }
}

/// They make free slots, marks, long lists, activities, and weights and times of every width.
fn updates() -> impl Strategy<Value = Vec<Update>> {
    let weight = prop_oneof![2 => Just(0), 6 => 1..4_u32, 2 => 1..300_u32, 1 => any::<u32>()];
    let update = (prop_oneof![Just(1), 0..600_u16], prop_oneof![0..5_u16, 0..600_u16], weight, any::<u32>());
    prop::collection::vec(update, 0..1_500)
}

/// One worker's share, with the entries that have led to it since its last base.
struct Model {
    contents: Contents,
    clock: Clock,
    entries: Vec<u8>,
}

impl Model {
    fn after(updates: &[Update], window: Option<Window>) -> Self {
        let mut model = Self { contents: Contents::new(), clock: Clock { window, now: u32::MAX }, entries: Vec::new() };
        model.apply(updates);
        model
    }

    fn apply(&mut self, updates: &[Update]) {
        for &(src, dst, weight, time) in updates {
            let (src, dst, clock) = (vertex(src), vertex(dst), self.clock);
            let call = Edge { src: src.id, dst: dst.id, weight, time };
            if src == dst {
                let mark = [None, Some(Mark::Flagged), Some(Mark::Cleared)][time as usize % 3];
                self.edit(src, |own| {
                    own.0 = mark;
                    Entry::Mark(src, mark)
                });
            } else if weight == 0 {
                self.edit_pair(src, dst, |edges| edges.made = Default::default());
                self.edit_pair(dst, src, |edges| edges.received = 0);
            } else if clock.counts(call) {
                self.edit_pair(src, dst, |edges| edges.made = clock.add(edges.made, call));
                self.edit_pair(dst, src, |edges| edges.received = edges.received.saturating_add(weight));
            }
            if weight == 1 && clock.window.is_some() {
                self.edit(src, |own| {
                    own.1 = vec![time as u8 | 1; time as usize % 300];
                    Entry::Activity(src, ActivityPatch::whole(&own.1))
                });
            }
        }
    }

    fn edit(&mut self, vertex: VertexRef, edit: impl FnOnce(&mut Own) -> Entry) {
        if vertex.place.owner() == RANK {
            append(&mut self.entries, &edit(self.contents.entry(vertex.id).or_default()));
            if self.contents[&vertex.id] == Own::default() {
                self.contents.remove(&vertex.id);
            }
        }
    }

    fn edit_pair(&mut self, vertex: VertexRef, other: VertexRef, edit: impl FnOnce(&mut EdgePair)) {
        self.edit(vertex, |(_, _, ties)| {
            let mut edges = ties.remove(&other.id).unwrap_or_default().1;
            edit(&mut edges);
            ties.extend((!edges.is_empty()).then_some((other.id, (other.place, edges))));
            Entry::EdgePair(vertex, other, edges)
        });
    }

    fn depart(&mut self, id: VertexId) {
        let place = Place::new(2, false);
        append(&mut self.entries, &Entry::Place(VertexRef { id, place }));
        self.contents.remove(&id);
        self.contents.values_mut().filter_map(|own| own.2.get_mut(&id)).for_each(|tie| tie.0 = place);
    }

    fn counts(&self) -> Counts {
        let mut counts = Counts::default();
        for (&id, (mark, stored, ties)) in &self.contents {
            counts.count_mark(Sign::ADD, id, *mark);
            counts.count_activity(Sign::ADD, id, StoredActivity::of(stored));
            ties.iter().for_each(|(&other, &(_, edges))| counts.count_edges(Sign::ADD, id, other, edges, false));
        }
        counts
    }

    /// Its vertices are numbered in the order of their ids, which is not that of any lane.
    fn base(&mut self, part_bytes: usize) -> Vec<Vec<u8>> {
        self.entries.clear();
        let mirrors = self.contents.values().flat_map(|own| own.2.iter().map(|(&id, tie)| (id, tie.0)));
        let places = BTreeMap::from_iter(mirrors.chain(self.contents.keys().map(|&id| (id, Place::new(RANK, false)))));
        let numbers: BTreeMap<VertexId, Slot> = places.keys().copied().zip(0..).collect();
        let mut writer = BaseWriter::new(RANK, places.len(), part_bytes);
        places.iter().for_each(|(&id, &place)| writer.write_vertex(VertexRef { id, place }));
        writer.write_marks(&Vec::from_iter(self.contents.iter().filter_map(|(id, own)| Some((numbers[id], own.0?)))));
        let mut activities = Vec::new();
        for (&id, &number) in &numbers {
            let (_, stored, ties) = self.contents.get(&id).cloned().unwrap_or_default();
            let list = ties.iter().map(|(other, &(place, edges))| (numbers[other], place.owner() == RANK, edges));
            writer.write_list(number, &Vec::from_iter(list));
            (!stored.is_empty()).then(|| append_activity(&mut activities, id, &stored));
        }
        std::iter::from_fn(|| writer.take_part(true)).chain(Some(activities).filter(|it| !it.is_empty())).collect()
    }

    fn delta(&self, counts: &Counts) -> Vec<u8> {
        [&self.entries[..], &Journal::closing_part(counts)].concat()
    }
}

fn of_store(store: &Store) -> Contents {
    let mut tied = 0;
    let vertex = |slot| {
        let lane = store.lane(slot);
        let ties = lane.ties(slot).iter().map(|tie| {
            let other = store.head(tie.other);
            tied += usize::from(!other.is_owned());
            assert!(other.is_owned() || store.lane(tie.other).tied(tie.other).contains(&slot));
            (other.id(), (other.place(), lane.edge_pair(slot, tie)))
        });
        (lane.head(slot).id(), (lane.head(slot).mark(), lane.stored(slot).to_vec(), ties.collect()))
    };
    let contents = store.lanes().iter().flat_map(Lane::owned).map(vertex).collect();
    let mirrors = store.lanes().iter().flat_map(Lane::slots).filter(|&slot| !store.head(slot).is_owned());
    let lengths = mirrors.map(|slot| store.lane(slot).tied(slot).len()).inspect(|&length| assert!(length > 0));
    assert_eq!(lengths.sum::<usize>(), tied);
    contents
}

fn load(base: &[Vec<u8>], delta: &[u8], lanes: usize, window: Option<Window>) -> Result<Store, FormatError> {
    let mut loading = Loading::of_base(base, &Lanes::shuffled(lanes, 7), window)?;
    let first = loading.replay_start_of(&delta[..delta.len() / 2]);
    loading.replay_start_of(&delta[first..]);
    loading.finish(RANK)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(60))]
    #[test]
    fn a_graph_comes_back_from_a_store_that_is_emptied_while_it_is_saved(
        [early, late] in [updates(), updates()],
        window in prop::option::of(Just(Window::new(u32::MAX))),
        [lanes, other_lanes] in [1..6_usize, 1..6_usize],
        part_bytes in prop_oneof![0..500_usize, Just(1 << 20)],
    ) {
        let mut model = Model::after(&early, window);
        let base = model.base(part_bytes);
        model.apply(&late);
        Vec::from_iter(model.contents.keys().copied().step_by(7)).into_iter().for_each(|id| model.depart(id));
        let delta = model.delta(&model.counts());
        let mut store = load(&base, &delta, lanes, window).unwrap();
        prop_assert_eq!(&of_store(&store), &model.contents);
        prop_assert!(model.contents.is_empty() || load(&base, &model.delta(&Counts::default()), lanes, window).is_err());

        let (mut encoder, mut parts) = (BaseEncoder::new(&mut store, part_bytes), Vec::new());
        let mut slots = Vec::from_iter(store.lanes().iter().flat_map(Lane::slots));
        while let Some(request) = encoder.request() {
            let asked = encoder.snapshot().ask(request);
            slots.split_off(slots.len() * 2 / 3).into_iter().for_each(|slot| store.lane_mut(slot).free(slot));
            store.serve(usize::MAX);
            parts.extend(encoder.add(&asked.now_or_never().unwrap().finish()));
            store.release_copies();
        }
        prop_assert_eq!(encoder.seal(), Some(model.counts().seal()));
        prop_assert_eq!(of_store(&load(&parts, &[], other_lanes, window).unwrap()), model.contents.clone());
        parts.pop();
        prop_assert!(load(&parts, &Journal::closing_part(&model.counts()), other_lanes, window).is_err());
    }

    #[test]
    fn a_changed_byte_causes_no_panic(
        [early, late] in [updates(), updates()],
        changes: [(bool, prop::sample::Index, u8); 16],
    ) {
        let mut model = Model::after(&early, None);
        let base = model.base(1 << 20);
        model.apply(&late);
        let delta = model.delta(&model.counts());
        for (is_in_base, at, byte) in changes {
            let (mut base, mut delta) = (base.clone(), delta.clone());
            *at.get_mut(if is_in_base { &mut base[0] } else { &mut delta }) = byte;
            drop(load(&base, &delta, 3, None));
        }
    }
}

#[test]
fn a_base_that_could_not_be_loaded_has_no_seal() {
    let spoilers: [fn(&mut Lane, Slot); 4] = [
        |_, _| {},
        |lane, slot| lane.set_mark(slot, None),
        |lane, slot| _ = lane.push_tie(slot, slot, 0),
        |lane, slot| lane.set_place(slot, Place::new(5, false)),
    ];
    let has_seal = spoilers.map(|spoil| {
        let mut store = Store::new(0, 1, None);
        let lane = &mut store.lanes_mut()[0];
        let (slot, _) = lane.find_or_insert(7, Place::default());
        lane.make_owned(slot);
        lane.set_mark(slot, Some(Mark::Flagged));
        spoil(lane, slot);
        let mut encoder = BaseEncoder::new(&mut store, 1 << 20);
        while let Some(asked) = encoder.request().map(|request| encoder.snapshot().ask(request)) {
            store.serve(usize::MAX);
            encoder.add(&asked.now_or_never().unwrap().finish());
        }
        encoder.seal().is_some()
    });
    assert_eq!(has_seal, [true, false, false, false]);
}

/// It has many batches, and many parts of each kind.
#[test]
fn a_large_base_gives_each_list_in_one_order_however_many_lanes_read_it() {
    let draw = |index: u64, kind: u64| tidewater_model::hash::mix_all([index, kind]);
    let ends = |index| [0, 1].map(|end| (draw(index, end) % 20_000) as u16);
    let update = |index| (ends(index)[0], ends(index / 3)[1], 1 + draw(index, 2) as u32 % 3, draw(index, 3) as u32);
    let window = Some(Window::new(u32::MAX));
    let mut model = Model::after(&Vec::from_iter((0..60_000).map(|index| update(index % 50_000))), window);
    let mut base = model.base(4_000);
    let activities = base.pop().unwrap();
    let mut rest = &activities[..];
    while !rest.is_empty() {
        let before = rest;
        (0..50).for_each(|_| _ = (!rest.is_empty()).then(|| take_activity(&mut rest).unwrap()));
        base.push(before[..before.len() - rest.len()].to_vec());
    }
    for lanes in [1, 2, 7, 32] {
        let store = load(&base, &[], lanes, window).unwrap();
        assert_eq!(of_store(&store), model.contents);
        for (&id, (_, _, ties)) in &model.contents {
            // Those that the base has at this vertex come first, and then the earlier owned ones.
            let mut expected = Vec::from_iter(ties.keys().copied());
            expected.sort_by_key(|other| *other < id && model.contents.contains_key(other));
            let slot = store.find(id).unwrap();
            assert!(store.lane(slot).ties(slot).iter().map(|tie| store.head(tie.other).id()).eq(expected));
        }
    }
}
