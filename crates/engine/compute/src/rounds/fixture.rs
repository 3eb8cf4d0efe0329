//! A small store and a small program, for this module's tests.

use tidewater_lanes::{Place, Store};
use tidewater_model::VertexId;
use tidewater_programs::{Column, Meaning, Program, Row, Schema, Vertex, VertexContext, row};

/// One that knows these ids, in the slots from 0 on.
pub(crate) fn store_of(ids: &[VertexId]) -> Store {
    let mut store = Store::new(0, 1, None);
    ids.iter().for_each(|&id| _ = store.lane_of_id_mut(id).find_or_insert(id, Place::default()));
    store
}

/// Groups the vertices with more than one neighbour by their degree. Rows and ranks are the sizes of the groups.
pub(crate) struct ByDegree;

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
pub(crate) fn rows(bytes: &[u8]) -> Vec<(VertexId, u64)> {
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
