//! A graph that has changed in memory does not pass for a sound one.

use tidewater_model::format::FormatError;

use super::*;

const HERE: [VertexId; 2] = [7, 8];

fn call(partition: &mut Partition, src: VertexId, dst: VertexId) {
    let place = |id| Place::new(usize::from(!HERE.contains(&id)), false);
    partition.add_calls(Edge { src, dst, weight: 3, time: 600 }, place(src), place(dst));
}

/// The vertices 7, 8 and 9 have the slots 0, 1 and 2. The first is flagged, and the last is a mirror.
fn partition() -> Partition {
    let mut partition = Partition::new(Graph::new(0), None);
    [(7, 8), (7, 9), (9, 7)].into_iter().for_each(|(src, dst)| call(&mut partition, src, dst));
    partition.set_mark(partition.vertex_ref(0), Some(Mark::Flagged));
    partition.commit();
    partition
}

fn spoil_pair(graph: &mut Graph, other: Slot, weight: u32, minute: u32, received: u32) {
    graph.set_edge_pair(0, other, EdgePair { made: TimedWeight::Total { weight, minute }, received });
}

#[test]
fn a_base_has_the_partitions_seal_only_if_no_weight_time_or_mark_has_changed() {
    let is_sealed = |spoil: fn(&mut Graph)| {
        let mut partition = partition();
        spoil(&mut partition.graph);
        let mut encoder = partition.graph.clone().into_parts(1);
        encoder.by_ref().for_each(drop);
        encoder.seal() == partition.counts().seal()
    };
    assert!(is_sealed(|graph| spoil_pair(graph, 1, 3, 10, 0)), "that is what it was");
    assert!(!is_sealed(|graph| spoil_pair(graph, 1, 2, 10, 0)));
    assert!(!is_sealed(|graph| spoil_pair(graph, 1, 3, 11, 0)));
    assert!(!is_sealed(|graph| spoil_pair(graph, 2, 3, 10, 2)));
    assert!(!is_sealed(|graph| graph.set_mark(0, None)));
    assert!(!is_sealed(|graph| graph.set_mark(1, Some(Mark::Cleared))));
}

#[test]
fn a_delta_that_repeats_a_corrupt_edge_is_refused() {
    let replayed = |spoil: fn(&mut Graph)| {
        let mut partition = partition();
        let mut base = partition.graph.clone();
        partition.journal().restart(1 << 20);
        spoil(&mut partition.graph);
        call(&mut partition, 7, 9);
        partition.commit();
        let parts = partition.journal().restart(1 << 20).unwrap();
        base.replay(&[parts.concat(), Journal::closing_part(&partition.counts())].concat())?;
        base.checked(0).map(drop)
    };
    assert_eq!(replayed(|graph| spoil_pair(graph, 1, 2, 10, 0)), Ok(()), "that edge is as the base has it");
    assert_eq!(replayed(|graph| spoil_pair(graph, 2, 3, 10, 2)), Err(FormatError::Checksum("graph")));
    assert_eq!(replayed(|graph| spoil_pair(graph, 2, 3, 11, 3)), Err(FormatError::Checksum("graph")));
}

const HARMS: [fn(&mut Graph); 6] = [
    |graph| spoil_pair(graph, 1, 2, 10, 0),
    |graph| spoil_pair(graph, 1, 3, 11, 0),
    |graph| spoil_pair(graph, 2, 3, 10, 2),
    |graph| spoil_pair(graph, 1, 0, 0, 0),
    |graph| graph.set_mark(0, None),
    |graph| graph.set_mark(0, Some(Mark::Cleared)),
];

#[test]
fn a_scrub_finds_a_corrupt_graph_whatever_has_been_done_to_it_since() {
    let sequels: [fn(&mut Partition); 5] = [
        |_| {},
        |partition| [8, 9].into_iter().for_each(|dst| call(partition, 7, dst)),
        |partition| drop(partition.compact()),
        |partition| {
            let copy = partition.begin_compaction()();
            partition.adopt(copy).unwrap();
        },
        |partition| {
            partition.set_place(0, Place::new(1, false));
            partition.depart(0);
        },
    ];
    for sequel in sequels {
        let outcome = |harm: fn(&mut Graph)| {
            let mut partition = partition();
            harm(&mut partition.graph);
            sequel(&mut partition);
            partition.scrub(0, u64::MAX)
        };
        assert_eq!(outcome(|_| {}), Some(0));
        assert_eq!(HARMS.map(outcome), [None; 6]);
    }
}

#[test]
fn a_view_checks_what_is_read_of_it_and_a_scan_misses_nothing_wherever_its_pages_end() {
    for (number, harm) in HARMS.into_iter().enumerate() {
        let mut partition = partition();
        (100..140).for_each(|dst| call(&mut partition, 8, dst));
        let sound = partition.sealed_view();
        harm(&mut partition.graph);
        let corrupt = partition.sealed_view();
        assert!(sound.are_whole(0..43) && sound.are_marks_whole());
        assert!(!corrupt.are_whole(0..1) && corrupt.are_whole(16..43));
        assert_eq!(corrupt.are_marks_whole(), number < 4);
        for end in 0..43 {
            let scan = |view: &crate::SealedGraph| view.is_stretch_whole(0..end) && view.is_stretch_whole(end..43);
            assert!(scan(&sound) && !scan(&corrupt));
        }
    }
}
