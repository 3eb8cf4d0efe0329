use std::sync::Arc;

use futures::FutureExt;
use proptest::prelude::*;

use super::*;
use crate::lane::tests::{Model, Step, Vertex, start, step, take};
use crate::{Edit, Place};

const EVERYTHING: Wanted = Wanted { stored: true, ..Wanted::CONTACTS };

/// What a snapshot keeps of a model.
fn kept(model: &Model) -> Model {
    let keep = |vertex: &Vertex| Vertex {
        ties: vertex.ties.iter().map(|(&id, &(edges, common, _))| (id, (edges, common, 0))).collect(),
        tied: Default::default(),
        ..vertex.clone()
    };
    model.iter().map(|(&id, vertex)| (id, keep(vertex))).collect()
}

/// `meanwhile` is called until each excerpt has come.
fn read(snapshot: &Snapshot, vertices: Vertices, mut meanwhile: impl FnMut()) -> Model {
    let (mut model, mut next) = (Model::new(), Some(0));
    while let Some(first) = next {
        let mut asked =
            snapshot.ask(Request { vertices: vertices.clone(), first, wanted: EVERYTHING, items_max: 400 }).boxed();
        let excerpt = loop {
            match (&mut asked).now_or_never() {
                Some(answer) => break answer.finish(),
                None => meanwhile(),
            }
        };
        for found @ ExcerptVertex { head, degrees, .. } in excerpt.vertices() {
            let frozen = excerpt.ties(found);
            let ties = excerpt.neighbour_ids(found).iter().enumerate();
            let vertex = Vertex {
                place: head.place(),
                is_owned: head.is_owned(),
                mark: head.mark(),
                ties: ties.map(|(at, &id)| (id, (frozen.edge_pair(at), frozen.ties.get(at).common(), 0))).collect(),
                stored: excerpt.stored(found).to_vec(),
                tied: Default::default(),
            };
            assert_eq!(degrees.all as usize, vertex.ties.values().filter(|it| !it.0.is_empty()).count());
            assert!(model.insert(head.id(), vertex).is_none());
        }
        next = excerpt.next();
    }
    model
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]
    #[test]
    fn snapshots_stay_as_they_were_in_whatever_order_they_are_taken_read_and_dropped(
        lane_count in 1..6_usize,
        is_windowed: bool,
        steps in prop::collection::vec((step(), 0..40_u8, any::<prop::sample::Index>()), 0..300),
    ) {
        let (mut store, mut model) = start(lane_count, is_windowed);
        let (mut open, mut steps) = (Vec::<(Snapshot, Model)>::new(), steps.into_iter());
        let listed = Vertices::Listed((0..800).rev().collect::<Arc<[_]>>());
        while let Some((step, event, which)) = steps.next() {
            take(&mut store, &mut model, step);
            match event {
                0..3 => open.push((store.snapshot(Needs::ALL), kept(&model))),
                3..5 if !open.is_empty() => {
                    let (snapshot, expected) = open.remove(which.index(open.len()));
                    let vertices = if event == 3 { Vertices::Used } else { listed.clone() };
                    let meanwhile = || {
                        steps.next().into_iter().for_each(|(step, ..)| take(&mut store, &mut model, step));
                        store.serve(500);
                    };
                    prop_assert_eq!(read(&snapshot, vertices, meanwhile), expected);
                }
                5..15 => store.release_copies(),
                _ => {}
            }
        }
        drop(store);
        for (snapshot, expected) in open {
            prop_assert_eq!(&read(&snapshot, listed.clone(), || panic!("nobody serves")), &expected);
        }
    }
}

#[test]
fn copies_are_made_only_of_what_is_needed_and_go_with_their_snapshot() {
    let (mut store, mut model) = start(1, false);
    take(&mut store, &mut model, (0, Step::Own(true)));
    let snapshot = store.snapshot(Needs::ALL);
    snapshot.need_only(Needs { stored_from: 0, ..Needs::default() });
    store.release_copies();
    take(&mut store, &mut model, (0, Step::Edit(20..30, Edit::Received(1))));
    assert_eq!(store.bytes().copies, 0);
    take(&mut store, &mut model, (0, Step::Store(100, 1)));
    assert!(store.bytes().copies > 0 && store.wait_for_readers().now_or_never().is_none());
    drop(snapshot);
    assert!(store.wait_for_readers().now_or_never().is_some());
    store.release_copies();
    assert_eq!(store.bytes().copies, 0);
}

#[test]
fn a_large_request_takes_only_the_work_that_it_is_given_and_holds_up_no_small_one() {
    let mut store = Store::new(0, 1, None);
    (0..10_000).for_each(|id| _ = store.lane_of_id_mut(id).find_or_insert(id, Place::default()));
    let snapshot = store.snapshot(Needs::ALL);
    let ask = |items_max| snapshot.ask(Request { vertices: Vertices::Used, first: 0, wanted: EVERYTHING, items_max });
    let (mut large, small) = (ask(usize::MAX).boxed(), ask(10));
    assert!(store.serve(1_000) && store.serve(1_000));
    assert!((&mut large).now_or_never().is_none() && small.now_or_never().is_some());
    drop(store);
    assert_eq!(large.now_or_never().unwrap().finish().vertices().len(), 10_000);
}
