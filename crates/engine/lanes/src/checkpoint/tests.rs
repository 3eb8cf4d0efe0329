//! Each kind of graph reads what the other has saved.

use std::collections::BTreeMap;

use futures::FutureExt;
use proptest::prelude::*;
use tidewater_graph::{Graph, Partition};
use tidewater_host::Lanes;
use tidewater_model::format::FormatError;
use tidewater_model::{CallRecord, Edge, GivenFields, Mark, VertexId, Window};

use super::*;
use crate::{EdgePair, Journal, Lane, Place, Slot, Store, VertexRef};

type Contents = BTreeMap<VertexId, (Option<Mark>, Vec<u8>, BTreeMap<VertexId, (Place, EdgePair)>)>;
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

fn apply(partition: &mut Partition, updates: &[Update], window: Option<Window>) {
    for &(src, dst, weight, time) in updates {
        let (src, dst) = (vertex(src), vertex(dst));
        let call = Edge { src: src.id, dst: dst.id, weight, time };
        match weight {
            _ if src == dst => {
                partition.set_mark(src, [None, Some(Mark::Flagged), Some(Mark::Cleared)][time as usize % 3])
            }
            0 => partition.remove_edge(src, dst),
            _ => partition.add_calls(call, src.place, dst.place),
        }
        if weight == 1 && src != dst && src.place.owner() == RANK && window.is_some() {
            let fields = GivenFields { duration: Some(95), ..GivenFields::default() }.resolve().unwrap();
            assert!(partition.add_call_records(&[CallRecord::new(call, fields)]));
        }
    }
    partition.commit();
}

fn partition(updates: &[Update], window: Option<Window>) -> Partition {
    let mut partition = Partition::new(Graph::new(RANK), window);
    let mut pending = partition.begin_advance(0..u32::MAX);
    partition.continue_advance(&mut pending, usize::MAX, |_, _| {});
    apply(&mut partition, updates, window);
    partition
}

fn of_graph(graph: &Graph) -> Contents {
    let vertices = graph.owned().map(|slot| graph.pack_vertex(slot));
    let ties =
        |ties: Vec<(VertexRef, EdgePair)>| ties.into_iter().map(|(it, edges)| (it.id, (it.place, edges))).collect();
    vertices.map(|it| (it.vertex.id, (it.mark, it.activity, ties(it.neighbours)))).collect()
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
        let mut partition = partition(&early, window);
        let base = Vec::from_iter(Graph::clone(&partition).into_parts(part_bytes));
        partition.journal().restart(usize::MAX);
        apply(&mut partition, &late, window);
        for slot in Vec::from_iter(partition.owned().step_by(7)) {
            partition.set_place(slot, Place::new(2, false));
            partition.depart(slot);
        }
        partition.commit();
        let entries = partition.journal().restart(0).unwrap().concat();
        let delta = [&entries[..], &Journal::closing_part(&partition.counts())].concat();
        let mut store = load(&base, &delta, lanes, window).unwrap();
        prop_assert_eq!(of_store(&store), of_graph(&partition));
        let unsealed = [&entries[..], &Journal::closing_part(&Default::default())].concat();
        prop_assert!(partition.owned().count() == 0 || load(&base, &unsealed, lanes, window).is_err());

        let (mut encoder, mut parts) = (BaseEncoder::new(&mut store, part_bytes), Vec::new());
        let mut slots = Vec::from_iter(store.lanes().iter().flat_map(Lane::slots));
        while let Some(request) = encoder.request() {
            let asked = encoder.snapshot().ask(request);
            slots.split_off(slots.len() * 2 / 3).into_iter().for_each(|slot| store.lane_mut(slot).free(slot));
            store.serve(usize::MAX);
            parts.extend(encoder.add(&asked.now_or_never().unwrap().finish()));
            store.release_copies();
        }
        prop_assert_eq!(encoder.seal(), Some(partition.counts().seal()));
        prop_assert_eq!(of_graph(&Graph::from_parts(&parts).unwrap().checked(RANK).unwrap()), of_graph(&partition));
        prop_assert_eq!(of_store(&load(&parts, &[], other_lanes, window).unwrap()), of_graph(&partition));
    }

    #[test]
    fn a_changed_byte_causes_no_panic(
        [early, late] in [updates(), updates()],
        changes: [(bool, prop::sample::Index, u8); 16],
    ) {
        let mut partition = partition(&early, None);
        let base = Vec::from_iter(Graph::clone(&partition).into_parts(1 << 20));
        partition.journal().restart(usize::MAX);
        apply(&mut partition, &late, None);
        let delta = [partition.journal().restart(0).unwrap().concat(), Journal::closing_part(&partition.counts())].concat();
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
