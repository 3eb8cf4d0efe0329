//! The graph that a run should leave, without holding it: the generator's base, and the edges that the stream touched.

use std::collections::BTreeSet;

use rayon::prelude::*;
use tidewater_client::Status;
use tidewater_graph::edge_checksum;
use tidewater_model::hash::Map;
use tidewater_model::{Change, Edge, Time, VertexId};
use tidewater_workload::{Share, World};

use crate::{Error, Plan};

const SLICES: u32 = 256;

/// What a cluster without a window should hold once it has the base graph and every update of a plan.
/// Its memory grows with the updates sent, and each question about it takes a pass over the generator.
pub struct Expected {
    pub(crate) world: World,
    touched: Map<(VertexId, VertexId), Touched>,
    pub(crate) flags: BTreeSet<VertexId>,
}

#[derive(Clone, Copy, Default)]
struct Touched {
    /// Whether the calls in the base graph, if any, are gone.
    has_expired: bool,
    weight: u32,
    time: Time,
}

impl Touched {
    fn add(&mut self, edge: Edge) {
        (self.weight, self.time) = (self.weight.saturating_add(edge.weight), self.time.max(edge.time));
    }
}

impl Expected {
    /// Replays the plan's stream, on all cores.
    pub fn after(plan: &Plan) -> Result<Self, Error> {
        let lanes: Vec<_> =
            Share::WHOLE.split(plan.writers).map(|lane| plan.history(lane)).collect::<Result<_, _>>()?;
        let lanes: Vec<_> = lanes
            .into_par_iter()
            .map(|lane| replay(lane.filter(|sent| !sent.is_retry).map(|sent| sent.change)))
            .collect();
        let mut flags: BTreeSet<_> = slices().flat_map_iter(|slice| plan.world.flags(slice)).collect();
        let mut touched = Map::default();
        for (edges, marks) in lanes {
            touched.extend(edges);
            for (id, is_flagged) in marks {
                if is_flagged {
                    flags.insert(id)
                } else {
                    flags.remove(&id)
                };
            }
        }
        let is_added_to = |edge: &Edge| touched.get(&(edge.src, edge.dst)).is_some_and(|it| !it.has_expired);
        for edge in slices().flat_map_iter(|slice| plan.world.base(slice).filter(is_added_to)).collect::<Vec<_>>() {
            touched.entry((edge.src, edge.dst)).or_default().add(edge);
        }
        Ok(Self { world: plan.world.clone(), touched, flags })
    }

    /// Compares the number of edges, and a checksum of their ends, weights and times.
    pub fn check_graph(&self, status: &Status) -> Result<(), Error> {
        let add = |a: (u64, u64), b: (u64, u64)| (a.0 + b.0, a.1.wrapping_add(b.1));
        let (edges, checksum) = self.edges().map(|edge| (1, edge_checksum(edge))).reduce(|| (0, 0), add);
        if (status.edges, status.checksum) == (edges, checksum) {
            return Ok(());
        }
        Err(Error::Wrong(format!(
            "it has {} edges with checksum {:016x}, and was sent {edges} with checksum {checksum:016x}",
            status.edges, status.checksum
        )))
    }

    pub(crate) fn edges(&self) -> impl ParallelIterator<Item = Edge> {
        let untouched = |slice| self.world.base(slice).filter(|edge| !self.touched.contains_key(&(edge.src, edge.dst)));
        let touched = self.touched.iter().map(|(&(src, dst), it)| Edge { src, dst, weight: it.weight, time: it.time });
        slices().flat_map_iter(untouched).chain(touched.filter(|edge| edge.weight > 0).collect::<Vec<_>>())
    }
}

fn slices() -> impl ParallelIterator<Item = Share> {
    Share::WHOLE.split(SLICES).collect::<Vec<_>>().into_par_iter()
}

fn replay(changes: impl Iterator<Item = Change>) -> (Map<(VertexId, VertexId), Touched>, Map<VertexId, bool>) {
    let (mut edges, mut marks) = (Map::<_, Touched>::default(), Map::default());
    for change in changes {
        match change {
            Change::Insert(edge) => edges.entry((edge.src, edge.dst)).or_default().add(edge),
            Change::Expire { src, dst } => {
                _ = edges.insert((src, dst), Touched { has_expired: true, ..Touched::default() })
            }
            Change::Flag(id) => _ = marks.insert(id, true),
            Change::Unflag(id) => _ = marks.insert(id, false),
        }
    }
    (edges, marks)
}

#[cfg(test)]
pub(crate) mod tests {
    use tidewater_reference::{Graph, Snapshot};
    use tidewater_workload::Model;

    use super::*;
    use crate::plan::tests::plan;

    /// The same graph, the slow way.
    pub fn held_in_full(plan: &Plan) -> Snapshot {
        let mut graph = Graph::new(None);
        plan.world.base(Share::WHOLE).for_each(|edge| graph.change(Change::Insert(edge)));
        plan.world.flags(Share::WHOLE).into_iter().for_each(|id| graph.change(Change::Flag(id)));
        let history = Share::WHOLE.split(plan.writers).flat_map(|lane| plan.history(lane).unwrap());
        history.filter(|sent| !sent.is_retry).for_each(|sent| graph.change(sent.change));
        graph.snapshot()
    }

    #[test]
    fn it_is_the_graph_that_the_updates_make() {
        let plan = plan(Model { repeats: 0.5, ..Model::new(10_000, 2) }, 20_000.0, 10);
        let (expected, full) = (Expected::after(&plan).unwrap(), held_in_full(&plan));
        let mut edges: Vec<_> = expected.edges().collect();
        edges.sort_unstable();
        assert!(edges == full.edges());
        let flagged = full.vertices().iter().zip(full.flagged()).filter(|(_, flagged)| **flagged).map(|(id, _)| id);
        assert!(flagged.eq(&expected.flags));
    }
}
