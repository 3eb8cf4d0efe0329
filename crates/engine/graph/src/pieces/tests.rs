use std::sync::Arc;

use proptest::prelude::*;
use tidewater_model::format::FormatError;
use tidewater_model::{CallRecord, Edge, GivenFields, Time, Window};

use super::*;
use crate::parity::tests::flip;
use crate::{Partition, Place, VertexRef};

/// Odd numbers from 21 up are another worker's.
fn vertex(partition: &Partition, id: VertexId) -> VertexRef {
    let known = partition.index().slot(id).map(|slot| partition.vertex_ref(slot));
    known.unwrap_or(VertexRef { id, place: Place::new(usize::from(id > 20 && id % 2 == 1), false) })
}

fn call(partition: &mut Partition, src: VertexId, dst: VertexId, weight: u32) -> Edge {
    let edge = Edge { src, dst, weight, time: partition.stream_time() };
    partition.add_calls(edge, vertex(partition, src).place, vertex(partition, dst).place);
    edge
}

/// Commits, and appends the chunks. Returns whether every vertex has been copied.
fn ship(partition: &mut Partition, pieces: &mut [Piece], budget: u64) -> bool {
    partition.commit();
    for Chunk { header, records } in partition.take_chunks(budget).unwrap() {
        let piece = &mut pieces[usize::from(header.number)];
        if header.is_first {
            *piece = Piece::default();
        }
        piece.tail.push(records.into());
        piece.seal = header.seal;
    }
    partition.pieces().copied_vertices() == partition.counts().owned_slots
}

fn vertices(piece: &Piece) -> Vec<PieceVertex> {
    piece.fold().unwrap().vertices().unwrap()
}

fn assert_equal(partition: &Partition, pieces: &[Piece]) {
    let mut found = Vec::from_iter(pieces.iter().flat_map(vertices));
    let mut expected = Vec::from_iter(partition.owned().map(|slot| PieceVertex::of(partition, slot)));
    found.sort_by_key(|vertex| vertex.id);
    expected.sort_by_key(|vertex| vertex.id);
    assert_eq!(found, expected);
}

/// Cliques of ten, with even numbers from 1,000 up.
fn add_cliques(partition: &mut Partition, cliques: std::ops::Range<u64>) {
    for first in cliques.map(|clique| 1_000 + 20 * clique) {
        for (src, dst) in (0..10).flat_map(|src| (0..src).map(move |dst| (src, dst))) {
            call(partition, first + 2 * src, first + 2 * dst, 1);
        }
    }
}

#[test]
fn pieces_are_even_and_keep_neighbours_together_as_a_graph_grows() {
    let mut partition = Partition::new(Graph::new(0), None);
    let mut pieces = vec![Piece::default(); 8];
    partition.pieces().restart(pieces.len(), usize::MAX);
    add_cliques(&mut partition, 0..100);
    let supersteps =
        std::iter::repeat_with(|| ship(&mut partition, &mut pieces, 1_000)).take_while(|done| !done).count();
    assert_eq!(supersteps, 9, "a tenth is copied at a time");
    for clique in 100..300 {
        add_cliques(&mut partition, clique..clique + 1);
        assert!(ship(&mut partition, &mut pieces, 1_000));
    }
    assert_equal(&partition, &pieces);

    // A holder is lost, and later another comes. Only the loss makes the copy incomplete.
    partition.pieces().remove(2);
    pieces.swap_remove(2);
    while !ship(&mut partition, &mut pieces, 1_000) {}
    partition.pieces().add();
    pieces.push(Piece::default());
    assert!((0..10).all(|_| ship(&mut partition, &mut pieces, 1_000)));
    assert_equal(&partition, &pieces);
    for vertices in pieces.iter().map(vertices) {
        let is_inside = |id: VertexId| vertices.binary_search_by_key(&id, |vertex| vertex.id).is_ok();
        let inside = vertices.iter().flat_map(|vertex| &vertex.neighbours).filter(|(id, _)| is_inside(*id)).count();
        assert!((300..450).contains(&vertices.len()), "{} vertices", vertices.len());
        assert!(inside > 8 * vertices.len(), "{inside} of {} edge pairs", 9 * vertices.len());
    }
}

#[test]
fn a_piece_of_which_any_bit_has_changed_or_a_chunk_is_missing_is_refused() {
    let mut partition = Partition::new(Graph::new(0), None);
    let mut pieces = [Piece::default()];
    partition.pieces().restart(1, usize::MAX);
    for dst in [8, 21] {
        call(&mut partition, 7, dst, 3);
        call(&mut partition, dst, 7, 100);
        ship(&mut partition, &mut pieces, u64::MAX);
    }
    for bit in 0..8 * pieces[0].tail[0].len() {
        let mut piece = pieces[0].clone();
        flip(Arc::make_mut(&mut piece.tail[0]), bit);
        assert!(piece.fold().is_err(), "bit {bit}");
    }
    pieces[0].tail.pop();
    assert_eq!(pieces[0].fold().err(), Some(FormatError::Checksum("piece")));
}

fn take_step(partition: &mut Partition, kind: u8, id: VertexId, amount: u32) {
    let other = id + 1 + u64::from(amount % 8);
    let owned = partition.index().slot(id).filter(|&slot| partition.owns(slot));
    match (kind, owned) {
        (0..6, _) => _ = call(partition, id, other, 1 + amount % 3),
        (6, _) => _ = call(partition, other, id, amount + 1),
        (7..10, Some(_)) => {
            let given = GivenFields { duration: Some(amount.into()), cell: Some(other), ..GivenFields::default() };
            let record = CallRecord::new(call(partition, id, other, 1), given.resolve().unwrap());
            assert!(partition.add_call_records(&[record]));
        }
        (10..14, _) => partition.remove_edge(vertex(partition, id), vertex(partition, other)),
        (14..16, _) => {
            let mark = [None, None, Some(Mark::Flagged), Some(Mark::Cleared)][amount as usize % 4];
            partition.set_mark(vertex(partition, id), mark);
        }
        (16, _) => partition.advance(partition.stream_time()..partition.stream_time() + 20 * amount as Time, |_, _| {}),
        (17, Some(slot)) => partition.set_place(slot, Place::new(0, amount % 2 == 1)),
        (18, Some(slot)) if partition.is_remembered(slot) => {
            partition.commit();
            let packed = partition.pack_vertex(slot);
            partition.set_place(slot, Place::new(1, false));
            partition.depart(slot);
            if !amount.is_multiple_of(4) {
                partition.arrive(&packed).unwrap();
            }
        }
        (19, _) => {
            partition.commit();
            partition.compact();
        }
        (20, _) if amount < 30 => {
            partition.pieces().remove(2);
            partition.pieces().add();
        }
        (20, _) if amount < 60 => {
            partition.commit();
            let chunks = partition.take_chunks(amount.into()).unwrap();
            partition.pieces().put_back(chunks);
        }
        _ => {}
    }
}

proptest! {
    #[test]
    fn pieces_equal_their_partition_whatever_is_done_to_it(
        has_window: bool,
        budget in 1..200_u64,
        chunk_bytes_max in prop_oneof![Just(60), Just(usize::MAX)],
        steps in prop::collection::vec((0..26_u8, 0..30_u64, 0..100_u32), 0..400),
    ) {
        let mut partition = Partition::new(Graph::new(0), has_window.then(|| Window::new(9_000)));
        let mut pieces = vec![Piece::default(); 3];
        partition.pieces().restart(pieces.len(), chunk_bytes_max);
        for (kind, id, amount) in steps {
            take_step(&mut partition, kind, id, amount);
            if kind == 21 {
                let piece = &mut pieces[amount as usize % 3];
                *piece = Piece { folded: Arc::new(piece.fold()?), tail: Vec::new(), seal: piece.seal };
            } else if kind > 21 && ship(&mut partition, &mut pieces, budget) {
                assert_equal(&partition, &pieces);
            }
        }
        prop_assert!((0..100).any(|_| ship(&mut partition, &mut pieces, budget)));
        assert_equal(&partition, &pieces);
    }
}
