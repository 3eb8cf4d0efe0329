//! A store against a plain model, and against changed bits.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytemuck::cast_slice_mut;
use proptest::prelude::*;
use tidewater_model::{Mark, VertexId, Window};

use crate::{Degrees, EdgePair, Edit, Lane, Place, Slot, Store, Tie, TimedWeight};

/// The neighbours are mirrors that are never freed. Their ids come after those of the vertices that change.
const VERTICES: u64 = 12;
const NEIGHBOURS: u64 = 700;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Vertex {
    pub(crate) place: Place,
    pub(crate) is_owned: bool,
    pub(crate) mark: Option<Mark>,
    /// With their counts and bits.
    pub(crate) ties: BTreeMap<VertexId, (EdgePair, u8, u16)>,
    pub(crate) stored: Vec<u8>,
    pub(crate) tied: BTreeSet<VertexId>,
}

pub(crate) type Model = BTreeMap<VertexId, Vertex>;

#[derive(Clone, Debug)]
pub(crate) enum Step {
    /// Of a run of neighbours. A mirror has them added to its list instead.
    Edit(std::ops::Range<u64>, Edit),
    Remove(std::ops::Range<u64>),
    Label(u64, u8, u16),
    Rewrite,
    Store(usize, u8),
    Mark(Option<Mark>),
    Place(usize),
    Own(bool),
    Free,
    Tidy,
}

pub(crate) fn step() -> impl Strategy<Value = (VertexId, Step)> {
    let calls = || prop_oneof![8 => 1..4_u32, 2 => 1..70_u32, 1 => Just(u32::MAX - 1)];
    let minute = prop_oneof![8 => 0..1_u32 << 26, 1 => Just((1 << 26) - 1), 1 => 0..u32::MAX / 60];
    let edit = prop_oneof![
        4 => (0..16_u32, calls()).prop_map(|(tick, calls)| Edit::Made { tick, calls }),
        4 => (minute, calls()).prop_map(|(minute, calls)| Edit::MadeAt { minute, calls }),
        4 => calls().prop_map(Edit::Received),
        2 => (0..70_u32).prop_map(Edit::LimitReceived),
        3 => any::<u8>().prop_map(Edit::EndTicks),
        1 => Just(Edit::RemoveMade),
        1 => Just(Edit::Set(EdgePair { made: TimedWeight::ByTick([15; 8]), received: 0 })),
        1 => Just(Edit::Set(EdgePair { made: TimedWeight::Total { weight: 63, minute: (1 << 26) - 1 }, received: 0 })),
    ];
    let run = || {
        (prop_oneof![0..6_u64, 0..NEIGHBOURS], prop_oneof![12 => 1..4_u64, 3 => 1..40_u64, 1 => 100..600_u64])
            .prop_map(|(first, count)| VERTICES + first..VERTICES + NEIGHBOURS.min(first + count))
    };
    let step = prop_oneof![
        20 => (run(), edit).prop_map(|(run, edit)| Step::Edit(run, edit)),
        8 => run().prop_map(Step::Remove),
        4 => (0..6_u64, any::<u8>(), 0..4_u16).prop_map(|(other, count, bits)| Step::Label(VERTICES + other, count, bits << 14)),
        1 => Just(Step::Rewrite),
        6 => (prop_oneof![Just(0), 0..200_usize, 0..30_000_usize], any::<u8>()).prop_map(|(bytes, fill)| Step::Store(bytes, fill)),
        2 => prop_oneof![Just(None), Just(Some(Mark::Flagged)), Just(Some(Mark::Cleared))].prop_map(Step::Mark),
        1 => (0..5_usize).prop_map(Step::Place),
        3 => prop::bool::weighted(0.8).prop_map(Step::Own),
        1 => Just(Step::Free),
        2 => Just(Step::Tidy),
    ];
    (prop_oneof![0..2_u64, 0..VERTICES], step)
}

pub(crate) fn start(lane_count: usize, is_windowed: bool) -> (Store, Model) {
    let mut store = Store::new(0, lane_count, is_windowed.then(|| Window::new(700)));
    let neighbours = VERTICES..VERTICES + NEIGHBOURS;
    neighbours.clone().for_each(|id| _ = store.lane_of_id_mut(id).find_or_insert(id, Place::default()));
    (store, neighbours.map(|id| (id, Vertex::default())).collect())
}

pub(crate) fn take(store: &mut Store, model: &mut Model, (id, step): (VertexId, Step)) {
    let (slot, is_new) = store.lane_of_id_mut(id).find_or_insert(id, Place::default());
    assert_eq!(is_new, !model.contains_key(&id));
    let vertex = model.entry(id).or_default();
    let slot_of = |store: &Store, id| store.find(id).unwrap();
    match step {
        Step::Edit(run, edit) => {
            for id in run {
                let other = slot_of(store, id);
                let lane = store.lane_mut(slot);
                if vertex.is_owned {
                    let at = lane.find_tie(slot, other).unwrap_or_else(|| lane.push_tie(slot, other, Tie::NEW));
                    let (edges, ..) = vertex.ties.entry(id).or_insert((EdgePair::default(), 0, Tie::NEW));
                    let edited = lane.edit_calls(slot, at, edit);
                    assert_eq!(edited.before, edges.weights());
                    *edges = edit.apply(*edges);
                    assert_eq!((edited.after, edited.tie), (edges.weights(), lane.ties(slot).get(at)));
                } else if vertex.tied.insert(id) {
                    lane.add_tied(slot, other);
                }
            }
        }
        Step::Remove(run) => {
            for id in run {
                let other = slot_of(store, id);
                let lane = store.lane_mut(slot);
                assert_eq!(lane.remove_tied(slot, other), vertex.tied.remove(&id));
                let found = lane.find_tie(slot, other).map(|at| lane.remove_tie(slot, at));
                assert_eq!(found, vertex.ties.remove(&id).map(drop));
            }
        }
        Step::Label(id, count, bits) => {
            if let Some(tie) = vertex.ties.get_mut(&id) {
                let at = store.lane(slot).find_tie(slot, slot_of(store, id)).unwrap();
                store.lane_mut(slot).set_common(slot, at, count);
                store.lane_mut(slot).set_tie_bits(slot, at, Tie::BITS, bits);
                (tie.1, tie.2) = (count, bits);
            }
        }
        Step::Rewrite if vertex.is_owned => {
            let ties = vertex.ties.iter().map(|(&id, &(edges, _, bits))| (slot_of(store, id), edges, 7, bits));
            let ties = Vec::from_iter(ties);
            store.lane_mut(slot).set_ties(slot, &ties);
            store.lane_mut(slot).set_all_common_and_bits(slot, |_, tie| (tie.common() + 1, Tie::LOUD));
            vertex.ties.values_mut().for_each(|tie| (tie.1, tie.2) = (8, Tie::LOUD));
        }
        Step::Store(bytes, fill) if vertex.is_owned => {
            vertex.stored = (0..bytes).map(|at| fill.wrapping_add(at as u8)).collect();
            store.lane_mut(slot).set_stored(slot, &vertex.stored);
        }
        Step::Mark(mark) if vertex.is_owned => {
            vertex.mark = mark;
            store.lane_mut(slot).set_mark(slot, mark);
        }
        Step::Place(owner) => {
            vertex.place = Place::new(owner, owner == 3);
            store.lane_mut(slot).set_place(slot, vertex.place);
        }
        Step::Own(is_owned) if is_owned != vertex.is_owned => {
            *vertex = Vertex { is_owned, place: vertex.place, ..Vertex::default() };
            (if is_owned { Lane::make_owned } else { Lane::make_mirror })(store.lane_mut(slot), slot);
        }
        Step::Free => {
            model.remove(&id);
            store.lane_mut(slot).free(slot);
        }
        Step::Tidy => store.lanes_mut().iter_mut().for_each(Lane::tidy),
        _ => {}
    }
}

fn read(store: &Store, slot: Slot) -> Vertex {
    let (lane, head) = (store.lane(slot), store.head(slot));
    let (ties, mut degrees, mut visited) = (lane.ties(slot), Degrees::default(), 0);
    lane.check(slot);
    lane.visit_eights(slot, |first, eight| {
        for place in 0..8 {
            let tie = (first + place < ties.len()).then(|| ties.get(first + place));
            let is_loud = tie.is_some_and(|tie| tie.has(Tie::LOUD) || tie.is_heavy());
            let quiet = tie.filter(|_| !is_loud).map(|tie| (lane.weights(slot, tie), tie.common()));
            let (weights, common) = quiet.unwrap_or_default();
            let found = [eight.made[place], eight.received[place], eight.common[place]].map(|it| it as u32);
            assert_eq!(
                (found, eight.loud >> place & 1 == 1),
                ([weights.made, weights.received, common.into()], is_loud)
            );
            visited += usize::from(tie.is_some());
        }
    });
    assert_eq!(visited, ties.len());
    let tie = |tie: Tie| {
        let edges = lane.edge_pair(slot, tie);
        assert_eq!((edges.weights(), edges.is_empty()), (lane.weights(slot, tie), tie.is_gone()));
        degrees = degrees.replacing(Degrees::default(), Degrees::of(edges.weights()));
        (store.head(tie.other).id(), (edges, tie.common(), tie.meta & Tie::BITS))
    };
    let vertex = Vertex {
        place: head.place(),
        is_owned: head.is_owned(),
        mark: head.mark(),
        ties: ties.iter().map(tie).collect(),
        stored: lane.stored(slot).to_vec(),
        tied: lane.tied(slot).iter().map(|&other| store.head(other).id()).collect(),
    };
    assert_eq!(
        (lane.degrees(slot), ties.len(), lane.tied(slot).len()),
        (degrees, vertex.ties.len(), vertex.tied.len())
    );
    for ticks in [1, 0b1001_0110].into_iter().filter(|_| store.window().is_some()) {
        let ends = |&at: &usize| {
            let edges = lane.edge_pair(slot, ties.get(at));
            Edit::EndTicks(ticks).apply(edges) != edges
        };
        let found = std::iter::successors(lane.next_ending(slot, 0, ticks), |at| lane.next_ending(slot, at + 1, ticks));
        assert!(found.eq((0..ties.len()).filter(ends)));
    }
    vertex
}

fn is_noticed(look: impl FnOnce()) -> bool {
    catch_unwind(AssertUnwindSafe(look)).is_err()
}

/// One lane, with a vertex for each of some numbers of ties.
fn lane_with(degrees: impl Iterator<Item = u32>, stored_bytes: usize) -> Store {
    let mut store = Store::new(0, 1, Some(Window::new(700)));
    let lane = &mut store.lanes_mut()[0];
    for (id, degree) in (0..).zip(degrees) {
        let slot = lane.find_or_insert(id, Place::default()).0;
        lane.make_owned(slot);
        lane.set_stored(slot, &vec![id as u8; stored_bytes]);
        for other in 0..degree {
            let at = lane.push_tie(slot, other, 0);
            lane.edit_calls(slot, at, Edit::Received(1));
        }
    }
    store
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]
    #[test]
    fn a_store_holds_what_a_plain_model_does(
        lane_count in 1..6_usize,
        is_windowed: bool,
        steps in prop::collection::vec(step(), 0..400),
    ) {
        let (mut store, mut model) = start(lane_count, is_windowed);
        for (id, step) in steps {
            take(&mut store, &mut model, (id, step));
            prop_assert_eq!(store.find(id).map(|slot| read(&store, slot)), model.get(&id).cloned());
        }
        let slots = store.lanes().iter().flat_map(Lane::slots);
        prop_assert_eq!(&slots.map(|slot| (store.head(slot).id(), read(&store, slot))).collect::<Model>(), &model);
        prop_assert!(store.lanes_mut().iter_mut().all(|lane| lane.scrub(u64::MAX)));
        model.keys().for_each(|&id| {
            let slot = store.find(id).unwrap();
            store.lane_mut(slot).free(slot);
        });
        prop_assert_eq!((store.used_count(), store.bytes().activities), (0, 0));
        prop_assert!(store.lanes().iter().all(|lane| lane.lists.live_bytes() == 0));
    }

    #[test]
    fn undoing_brings_back_every_vertex_in_its_old_slot(
        lane_count in 1..4_usize,
        is_windowed: bool,
        supersteps in prop::collection::vec((prop::collection::vec(step(), 0..80), any::<bool>()), 1..6),
    ) {
        let (mut store, mut model) = start(lane_count, is_windowed);
        let held = |store: &Store| {
            let slots = store.lanes().iter().flat_map(Lane::slots);
            Vec::from_iter(slots.map(|slot| (slot, store.head(slot).id(), read(store, slot))))
        };
        store.lanes_mut().iter_mut().for_each(|lane| lane.settle(usize::MAX));
        for (steps, is_undone) in supersteps {
            let (before, settled) = (held(&store), model.clone());
            steps.into_iter().for_each(|step| take(&mut store, &mut model, step));
            if is_undone {
                prop_assert!(store.lanes_mut().iter_mut().all(|lane| lane.undo() == Ok(true)));
                prop_assert_eq!(held(&store), before);
                model = settled;
            } else {
                store.lanes_mut().iter_mut().for_each(|lane| lane.settle(usize::MAX));
            }
        }
        prop_assert!(store.lanes_mut().iter_mut().all(|lane| lane.scrub(u64::MAX)));
    }

    #[test]
    fn the_index_finds_just_the_ids_that_are_there(
        runs in prop::collection::vec((0..3_000_u64, 0..1_500_u64, any::<bool>()), 0..20),
    ) {
        let (mut store, mut model) = (Store::new(0, 1, None), BTreeMap::new());
        let (lane, mut most) = (&mut store.lanes_mut()[0], 0);
        for (first, count, is_added) in runs {
            for id in first..first + count {
                if is_added {
                    let (slot, is_new) = lane.find_or_insert(id, Place::default());
                    prop_assert_eq!(model.insert(id, slot), (!is_new).then_some(slot));
                } else if let Some(slot) = model.remove(&id) {
                    lane.free(slot);
                }
            }
            lane.tidy();
            most = most.max(model.len());
            prop_assert!((0..4_500).all(|id| lane.find(id) == model.get(&id).copied()));
            prop_assert_eq!(lane.heads().len(), most, "freed slots are used again");
        }
    }

    #[test]
    fn one_or_two_changed_bits_are_noticed_whatever_is_written_later(
        part in 0..9_usize,
        degree in prop_oneof![1..40_u32, 1..255_u32],
        bits: [prop::sample::Index; 2],
        is_same_place_in_each_word: bool,
    ) {
        let mut store = lane_with([degree, 300].into_iter(), 50);
        let lane = &mut store.lanes_mut()[0];
        let [short, long] = [lane.heads[0], lane.heads[1]];
        let memory: &mut [u8] = match part {
            0 => cast_slice_mut(lane.lists.block_mut(short.addresses[0], Lane::list_words(&short).unwrap())),
            1 => &mut cast_slice_mut(lane.activities.block_mut(short.addresses[1], 7))[..54],
            2 => cast_slice_mut(&mut lane.heads),
            3 => lane.index.memory(),
            _ => lane.longs.get_mut(long.addresses[0]).memory().into_iter().nth(part - 4).unwrap(),
        };
        let [first, mut second] = bits.map(|bit| bit.index(8 * memory.len()));
        if is_same_place_in_each_word {
            second = (second / 32 * 32 + first % 32).min(8 * memory.len() - 1);
        }
        BTreeSet::from([first, second]).into_iter().for_each(|bit| memory[bit / 8] ^= 1 << (bit % 8));
        let look = || {
            [0, 1].into_iter().for_each(|slot| lane.set_common(slot, 0, 9));
            lane.scrub(u64::MAX);
            // An index is checked by the searches that miss.
            (1_000..2_000).for_each(|absent| _ = (lane.find(absent.into()), lane.find_tie(1, absent)));
        };
        prop_assert!(is_noticed(look));
    }
}

#[test]
fn a_small_store_is_small() {
    assert!(Store::new(0, 1, None).bytes().total() < 1 << 10);
    assert!(lane_with(std::iter::repeat_n(10, 100), 50).bytes().total() < 40 << 10);
}

#[test]
fn memory_goes_back_when_most_vertices_have_gone_and_the_rest_are_unharmed() {
    let mut store = lane_with((0..150_000).map(|id| id % 30), 130);
    let lane = &mut store.lanes_mut()[0];
    let blocks = |lane: &Lane| lane.bytes().total() - lane.bytes().heads;
    let full = blocks(lane);
    (0..150_000).filter(|slot| slot % 11 != 0).for_each(|slot| lane.free(slot));
    lane.tidy();
    assert!(blocks(lane) < full / 6, "{:?} of {full}", lane.bytes());
    assert!(lane.scrub(u64::MAX));
    assert!(lane.slots().all(|slot| lane.ties(slot).others().iter().copied().eq(0..slot % 30)));
    assert!(lane.slots().all(|slot| lane.stored(slot) == [slot as u8; 130]));
}

#[test]
fn lists_that_all_grow_leave_few_of_their_old_blocks_behind() {
    let mut store = lane_with(std::iter::repeat_n(0, 40_000), 0);
    let lane = &mut store.lanes_mut()[0];
    for other in 0..30 {
        for slot in 0..40_000 {
            lane.push_tie(slot, other, 0);
            (slot % 1_000 == 0).then(|| lane.tidy());
        }
    }
    assert!(lane.bytes().spare < lane.bytes().lists / 3, "{:?}", lane.bytes());
    assert!(lane.scrub(u64::MAX));
}

#[test]
fn no_neighbour_in_a_long_list_is_missed_for_a_changed_bit() {
    let mut store = lane_with([300].into_iter(), 0);
    let lane = &mut store.lanes_mut()[0];
    let flip = |lane: &mut Lane, bit: usize| {
        let [.., positions] = lane.longs.get_mut(lane.heads[0].addresses[0]).memory();
        positions[bit / 8] ^= 1 << (bit % 8);
    };
    for bit in 0..512 {
        flip(lane, bit);
        let is_right = || (0..300).all(|other| lane.find_tie(0, other) == Some(other as usize));
        assert!(catch_unwind(AssertUnwindSafe(is_right)).unwrap_or(true), "bit {bit}");
        flip(lane, bit);
    }
}

#[test]
fn a_superstep_that_has_freed_nothing_moves_next_to_nothing() {
    let mut store = lane_with(std::iter::repeat_n(20, 40_000), 0);
    let lane = &mut store.lanes_mut()[0];
    (0..40_000).step_by(5).for_each(|slot| lane.free(slot));
    let (spare, mut moved_most) = (lane.bytes().spare, 0);
    lane.tidy();
    for _ in 0..600 {
        let before = lane.heads().to_vec();
        lane.tidy();
        moved_most = moved_most.max(before.iter().zip(lane.heads()).filter(|(old, new)| old != new).count());
    }
    assert!((1..30).contains(&moved_most) && lane.bytes().spare < spare, "{moved_most}, {:?}", lane.bytes());
}
