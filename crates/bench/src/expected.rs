//! The graph that a run should leave, without holding it:
//! the base's fingerprint, corrected for what the stream touched.

use rayon::prelude::*;
use tidewater_client::Status;
use tidewater_model::hash::Map;
use tidewater_model::{Change, Edge, Time, VertexId};
use tidewater_workload::{Share, World};

use crate::fingerprint::slices;
use crate::plan::History;
use crate::{Error, Fingerprint, Plan};

/// What a cluster without a window should hold once it has the base graph and every update of a plan.
pub struct Expected {
    pub(crate) world: World,
    graph: Fingerprint,
    /// Whether each subscriber who has ever been flagged still is.
    pub(crate) flags: Map<VertexId, bool>,
}

/// What one lane does. No other touches the same edges or flags.
struct Effect {
    graph: Fingerprint,
    flags: Map<VertexId, bool>,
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
    /// Replays the plan's stream, a lane to a core. Time and memory grow with the updates, not with the edges.
    pub fn after(plan: &Plan, base: Fingerprint) -> Result<Self, Error> {
        let lanes: Vec<_> =
            Share::WHOLE.split(plan.writers).map(|lane| plan.history(lane)).collect::<Result<_, _>>()?;
        let flagged: Vec<_> = slices().flat_map_iter(|slice| plan.world.flags(slice)).collect();
        let (mut graph, mut flags) = (base, Map::from_iter(flagged.into_iter().map(|id| (id, true))));
        for effect in lanes.into_par_iter().map(replay).collect::<Vec<_>>() {
            graph = graph + effect.graph;
            flags.extend(effect.flags);
        }
        Ok(Self { world: plan.world.clone(), graph, flags })
    }

    /// Compares the graph's fingerprint with the cluster's.
    pub fn check_graph(&self, status: &Status) -> Result<(), Error> {
        let found = Fingerprint { edges: status.edges, checksum: status.checksum };
        if found == self.graph {
            return Ok(());
        }
        Err(Error::Wrong(format!("its edges and their checksum are {found}, and it was sent {}", self.graph)))
    }
}

fn replay(mut lane: History) -> Effect {
    let (mut touched, mut flags) = (Map::<_, Touched>::default(), Map::default());
    for sent in lane.by_ref().filter(|sent| !sent.is_retry) {
        match sent.change {
            Change::Insert(edge) => touched.entry((edge.src, edge.dst)).or_default().add(edge),
            Change::Expire { src, dst } => {
                _ = touched.insert((src, dst), Touched { has_expired: true, ..Touched::default() })
            }
            Change::Flag(id) => _ = flags.insert(id, true),
            Change::Unflag(id) => _ = flags.insert(id, false),
        }
    }
    let before = Fingerprint::of(lane.stream.base_visited().filter_map(|edge| {
        let it = touched.get_mut(&(edge.src, edge.dst))?;
        if !it.has_expired {
            it.add(edge);
        }
        Some(edge)
    }));
    let after = touched.into_iter().map(|((src, dst), it)| Edge { src, dst, weight: it.weight, time: it.time });
    Effect { graph: Fingerprint::of(after.filter(|edge| edge.weight > 0)) - before, flags }
}

#[cfg(test)]
pub(crate) mod tests {
    use tidewater_reference::{Graph, Snapshot};
    use tidewater_workload::{Model, Traffic};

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
        let short = || plan(Model { repeats: 0.3, ..Model::new(100_000, 2) }, 10_000.0, 2);
        let (flash_crowd, relocation) = ("0.1@0+1".parse().ok(), "0.1@1+4".parse().ok());
        let eventful = Plan { traffic: Traffic { flash_crowd, relocation, ..short().traffic }, ..short() };
        for plan in [short(), eventful, plan(Model { repeats: 0.5, ..Model::new(10_000, 2) }, 20_000.0, 10)] {
            let (expected, full) =
                (Expected::after(&plan, Fingerprint::of_base(&plan.world)).unwrap(), held_in_full(&plan));
            assert_eq!(expected.graph, Fingerprint::of(full.edges().iter().copied()));
            let mut flags = full.vertices().iter().zip(full.flagged());
            assert!(flags.all(|(id, is_flagged)| expected.flags.get(id).unwrap_or(&false) == is_flagged));
        }
    }
}
