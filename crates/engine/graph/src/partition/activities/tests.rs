use proptest::prelude::*;
use tidewater_model::{Edge, GivenFields, VertexId, Window};

use super::*;
use crate::{Counts, Place, VertexRef};

const WINDOW: Time = 9_000;
const JOURNAL_BYTES_MAX: usize = 1 << 30;

/// What to do, a caller, the distance to its callee, and a number of seconds.
type Step = (u8, VertexId, VertexId, Time);

fn here(id: VertexId) -> VertexRef {
    VertexRef { id, place: Place::new(0, false) }
}

fn new_partition(rank: usize) -> Partition {
    let mut partition = Partition::new(Graph::new(rank), Some(Window::new(WINDOW)));
    partition.journal().restart(JOURNAL_BYTES_MAX);
    partition
}

fn call(partition: &mut Partition, src: VertexId, dst: VertexId, seconds: Time) -> CallRecord {
    let edge = Edge { src, dst, weight: 1, time: partition.clock().now.saturating_sub(seconds) };
    let given = GivenFields { duration: Some(seconds.into()), cell: Some(dst), ..GivenFields::default() };
    let call = CallRecord::new(edge, given.resolve().unwrap());
    partition.add_calls(edge, here(src).place, here(dst).place);
    assert!(partition.add_call_records(&[call]));
    call
}

fn wait(partition: &mut Partition, seconds: Time) {
    let now = partition.clock().now;
    partition.advance(now..now + seconds, |_, _| {});
}

fn take_steps(partition: &mut Partition, steps: &[Step], calls: &mut Vec<CallRecord>) {
    for &(kind, src, distance, seconds) in steps {
        match kind {
            0..3 => calls.push(call(partition, src, src + distance, seconds)),
            3..7 => partition.remove_edge(here(src), here(src + distance)),
            7 => wait(partition, seconds),
            _ => drop(partition.commit()),
        }
    }
    partition.commit();
}

fn activities(graph: &Graph) -> BTreeMap<VertexId, Vec<u8>> {
    let all = graph.owned().map(|slot| (graph.id(slot), graph.activity_bytes(slot).to_vec()));
    all.filter(|(_, bytes)| !bytes.is_empty()).collect()
}

/// Each caller's activity, made at once from all of its calls.
fn expected(calls: &[CallRecord], now: Time) -> BTreeMap<VertexId, Vec<u8>> {
    let activity = |src| {
        let own = Vec::from_iter(calls.iter().copied().filter(|call| call.src == src));
        ActivityEditor::default().edit(Activity::new(src, Window::new(WINDOW), &[]), now, &own).bytes.to_vec()
    };
    calls.iter().map(|call| (call.src, activity(call.src))).filter(|(_, bytes)| !bytes.is_empty()).collect()
}

/// The graph that a recovery would load from this base and the partition's journal.
fn recover(base: &[Vec<u8>], partition: &mut Partition) -> Graph {
    let mut graph = Graph::from_parts(base.iter()).unwrap();
    let journal = partition.journal().restart(JOURNAL_BYTES_MAX).unwrap();
    for part in journal.into_iter().chain([crate::Journal::closing_part(&partition.counts())]) {
        graph.replay(&part).unwrap();
    }
    graph.checked(partition.rank()).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]
    #[test]
    fn activities_are_exact_through_removed_edges_a_compaction_and_a_recovery(
        steps in prop::collection::vec((0..9_u8, 0..12_u64, 1..3_u64, 0..3_000_u32), 500),
        part_bytes in 0..2_000_usize,
    ) {
        let mut partition = new_partition(0);
        let mut calls = Vec::new();
        take_steps(&mut partition, &steps[..100], &mut calls);
        partition.journal().restart(JOURNAL_BYTES_MAX);
        let mut encoder = Graph::clone(&partition).into_parts(part_bytes);
        let base = Vec::from_iter(encoder.by_ref());
        prop_assert_eq!(encoder.seal(), partition.counts().seal());

        let work = partition.begin_compaction();
        take_steps(&mut partition, &steps[100..300], &mut calls);
        prop_assert!(partition.adopt(work()).is_some());
        take_steps(&mut partition, &steps[300..320], &mut calls);
        let now = partition.clock().now;
        prop_assert_eq!(activities(&partition), expected(&calls, now));

        let mut partition = Partition::new(recover(&base, &mut partition), Some(Window::new(WINDOW)));
        partition.advance(now..now, |_, _| {});
        for steps in steps[320..].chunks(10) {
            take_steps(&mut partition, steps, &mut calls);
            prop_assert_eq!(activities(&partition), expected(&calls, partition.clock().now));
            prop_assert_eq!(partition.counts(), Counts::of(&partition));
            prop_assert_eq!(partition.scrub(0, u64::MAX), Some(0));
        }
        wait(&mut partition, 2 * WINDOW);
        partition.commit();
        prop_assert_eq!((partition.counts(), partition.index().used_count()), (Counts::default(), 0));
    }
}

#[test]
fn an_activity_moves_with_its_caller_and_goes_on_ending_there() {
    let [mut sender, mut receiver] = [0, 1].map(new_partition);
    let base = Vec::from_iter(Graph::clone(&receiver).into_parts(1 << 20));
    let calls = [call(&mut sender, 7, 8, 0)];
    sender.remove_edge(here(7), here(8));
    sender.commit();
    assert_eq!((sender.counts().vertices, sender.counts().owned_slots), (0, 1));

    let slot = sender.index().slot(7).unwrap();
    sender.set_place(slot, Place::new(1, false));
    let arrived = receiver.arrive(&sender.pack_vertex(slot)).unwrap();
    sender.depart(slot);
    assert_eq!((sender.counts(), sender.scrub(0, u64::MAX)), (Counts::default(), Some(0)));
    assert_eq!(receiver.activity(arrived).recent().len(), 1);
    wait(&mut receiver, 3_600);
    assert_eq!(receiver.activity(arrived).recent().len(), 0);
    assert_eq!(activities(&recover(&base, &mut receiver)), expected(&calls, 3_600));
}

#[test]
fn a_busy_callers_call_takes_few_bytes_of_the_journal() {
    let mut partition = new_partition(0);
    for _ in 0..2_000 {
        wait(&mut partition, 1);
        call(&mut partition, 7, 8, 0);
    }
    assert!(partition.counts().activity_bytes > 15_000);
    assert!(partition.journal().length().unwrap() < 2_000 * 80);
}

#[test]
fn a_note_outlasts_its_activity_a_compaction_a_recovery_and_a_move_and_goes_with_its_mark() {
    let note = MarkNote { token: Some("ann".into()), time: 5, reason: Some("why".repeat(100)) };
    let note_of = |graph: &Graph| (graph.mark_note(graph.index().slot(7).unwrap()), graph.long_notes());
    let [mut sender, mut receiver] = [0, 1].map(new_partition);
    let base = Vec::from_iter(Graph::clone(&sender).into_parts(1 << 20));
    let mut calls = vec![call(&mut sender, 7, 8, 0)];
    sender.commit();
    let work = sender.begin_compaction();
    sender.set_noted_mark(here(7), |_| true, Some(tidewater_model::Mark::Cleared), Some(&note));
    wait(&mut sender, 10);
    calls.push(call(&mut sender, 7, 8, 0));
    sender.remove_edge(here(7), here(8));
    sender.commit();
    assert!(sender.adopt(work()).is_some());
    let recovered = recover(&base, &mut sender);
    assert_eq!((note_of(&recovered), activities(&recovered)), ((Some(note.clone()), 1), expected(&calls, 10)));

    let slot = sender.index().slot(7).unwrap();
    let moved = VertexRef { id: 7, place: Place::new(1, false) };
    sender.set_place(slot, moved.place);
    receiver.arrive(&sender.pack_vertex(slot)).unwrap();
    wait(&mut receiver, 2 * WINDOW);
    assert_eq!((note_of(&receiver), activities(&receiver)), ((Some(note), 1), BTreeMap::new()));
    receiver.set_noted_mark(moved, |_| true, None, None);
    receiver.commit();
    assert_eq!((receiver.counts(), receiver.long_notes()), (Counts::default(), 0));
}
