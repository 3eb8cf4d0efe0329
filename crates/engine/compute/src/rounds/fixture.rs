//! Small partitions and a small program, for this module's tests.

use std::ops::{Deref, DerefMut};

use tidewater_graph::{Graph, Partition, Place, Slot, VertexRef};
use tidewater_model::{Edge, VertexId};
use tidewater_programs::{Column, Meaning, Program, Row, Schema, Vertex, VertexContext, row};

use super::values::RoundValues;

/// Worker 0's partition. Worker 0 owns the ids below 100, worker 1 the next hundred, and so on.
pub(super) struct Fixture(Partition);

fn vertex(id: VertexId) -> VertexRef {
    VertexRef { id, place: Place::new(id as usize / 100, false) }
}

impl Fixture {
    /// Earlier supersteps have added these calls, and this one has changed nothing yet.
    pub(super) fn settled(calls: impl IntoIterator<Item = (VertexId, VertexId)>) -> Self {
        let mut fixture = Self(Partition::new(Graph::new(0), None));
        calls.into_iter().for_each(|(src, dst)| fixture.add(src, dst));
        fixture.commit();
        fixture
    }

    pub(super) fn add(&mut self, src: VertexId, dst: VertexId) {
        self.add_calls(Edge { src, dst, weight: 1, time: 0 }, vertex(src).place, vertex(dst).place);
    }

    pub(super) fn remove(&mut self, src: VertexId, dst: VertexId) {
        self.remove_edge(vertex(src), vertex(dst));
    }

    pub(super) fn make_hub(&mut self, id: VertexId) {
        self.0.set_place(self.slot(id), Place::new(vertex(id).place.owner(), true));
    }

    pub(super) fn slot(&self, id: VertexId) -> Slot {
        self.index().slot(id).unwrap()
    }

    pub(super) fn ids(&self, slots: impl IntoIterator<Item = Slot>) -> Vec<VertexId> {
        slots.into_iter().map(|slot| self.id(slot)).collect()
    }

    /// Values in which every vertex has its own id, in each of some rounds.
    pub(super) fn ids_as_values(&self, rounds: usize) -> RoundValues<u64> {
        let mut values = RoundValues::new(rounds, false);
        for round in 0..rounds {
            self.index().slots_from(0).for_each(|slot| _ = values.set(round, slot, self.id(slot)));
        }
        values
    }
}

impl Deref for Fixture {
    type Target = Partition;

    fn deref(&self) -> &Partition {
        &self.0
    }
}

impl DerefMut for Fixture {
    fn deref_mut(&mut self) -> &mut Partition {
        &mut self.0
    }
}

/// Groups the vertices with more than one neighbour by their degree. Rows and ranks are the sizes of the groups.
pub(super) struct ByDegree;

impl Program for ByDegree {
    type Value = u64;
    type Outcome = u64;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("score", Meaning::Number, 8)];
        Schema { name: "by-degree".into(), rounds: 1, columns: columns.clone(), group_columns: columns }
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        vertex.degree() as u64
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<u64>) -> u64 {
        vertex.value()
    }

    fn finish(&self, vertex: &impl VertexContext<u64>) -> u64 {
        vertex.value()
    }

    fn group(&self, degree: u64) -> Option<u64> {
        (degree > 1).then_some(degree)
    }

    fn summarise(&self, _key: u64, members: impl Iterator<Item = u64>) -> Row {
        row([members.count() as u64])
    }

    fn rank(&self, summary: &Row) -> u64 {
        summary[0]
    }

    fn row(&self, _degree: u64, summary: &Row) -> Row {
        *summary
    }
}

/// Reads ids that are each followed by one number of eight bytes.
pub(super) fn rows(bytes: &[u8]) -> Vec<(VertexId, u64)> {
    bytes.chunks(16).map(|row| bytemuck::pod_read_unaligned::<[u64; 2]>(row).into()).collect()
}

/// Changes one bit, as faulty memory would.
pub(crate) fn flip<T: bytemuck::Pod>(items: &mut [T], bit: usize) {
    bytemuck::cast_slice_mut::<T, u8>(items)[bit / 8] ^= 1 << (bit % 8);
}

/// Every way of changing one or two of these bits.
pub(crate) fn one_or_two(bits: std::ops::Range<usize>) -> impl Iterator<Item = Vec<usize>> {
    (1..=2).flat_map(move |count| itertools::Itertools::combinations(bits.clone(), count))
}

/// Whether a reading ends with the panic for wrong parity.
pub(crate) fn is_noticed<T>(read: impl FnOnce() -> T) -> bool {
    let panic = std::panic::catch_unwind(std::panic::AssertUnwindSafe(read)).err();
    panic.is_some_and(|panic| panic.downcast_ref::<&str>().is_some_and(|it| it.contains("has changed in memory")))
}
