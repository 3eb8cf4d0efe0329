//! The graph that a run should leave, without holding it:
//! the base's fingerprint, corrected for what the stream touched.

use std::fmt;

use rayon::prelude::*;
use tidewater_client::{Client, Status, Wanted};
use tidewater_model::hash::Map;
use tidewater_model::{Change, Edge, Position, VertexId, Window};
use tidewater_workload::World;

use crate::fingerprint::slices;
use crate::plan::History;
use crate::sampled::Sampler;
use crate::windowed::{Remains, flag_changes};
use crate::{Checked, Error, Fingerprint, Plan};

/// What a cluster should hold once it has the base graph and every update of a plan.
///
/// ```
/// use std::num::NonZero;
/// use std::time::Duration;
///
/// use tidewater_bench::{Expected, Plan};
/// use tidewater_workload::{Model, Share, Traffic, World};
///
/// let world = World::new(Model::new(1_000, 42))?;
/// let edges = world.base(Share::WHOLE).count();
/// let plan = Plan {
///     world,
///     traffic: Traffic::new(2_000.0),
///     duration: Duration::ZERO,
///     earlier: Vec::new(),
///     writers: 2,
///     in_flight: NonZero::<usize>::MIN,
///     reads: 0.0,
///     read_mix: Default::default(),
///     export_at: None,
///     faults: Vec::new(),
///     sender: Default::default(),
/// };
/// // A run of no length leaves the base graph.
/// assert_eq!(Expected::after(&plan, None)?.to_string(), format!("{edges} edges"));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Expected {
    world: World,
    graph: Fingerprint,
    /// With a window, how many of the edges have calls that end at different turns.
    repeated_edges: Option<u64>,
    /// Whether each subscriber who has ever been flagged still is.
    flags: Map<VertexId, bool>,
}

/// What one substream does. No other touches the same edges or flags.
struct Effect {
    graph: Fingerprint,
    flags: Map<VertexId, bool>,
}

#[derive(Clone, Copy, Default)]
struct Touched {
    /// Whether the calls in the base graph, if any, are gone.
    has_expired: bool,
    weight: u32,
}

impl Touched {
    fn add(&mut self, edge: Edge) {
        self.weight = self.weight.saturating_add(edge.weight);
    }
}

impl Expected {
    /// Replays the plan's stream, a substream to a core. Memory grows with the updates, not with the edges. So does
    /// time, if a fingerprint is `known`: the base graph's, or with a window that of the graph after this very plan.
    pub fn after(plan: &Plan, known: Option<Fingerprint>) -> Result<Self, Error> {
        let (world, substreams) = (plan.world.clone(), plan.substreams()?.into_par_iter());
        let flagged: Vec<_> = slices().flat_map_iter(|slice| world.flags(slice)).collect();
        let mut flags = Map::from_iter(flagged.into_iter().map(|id| (id, true)));
        if let Some(window) = world.model().window {
            flags.extend(substreams.flat_map_iter(flag_changes).collect::<Vec<_>>());
            if let Some(graph) = known {
                return Ok(Self { world, graph, repeated_edges: None, flags });
            }
            let Remains { graph, repeated_edges } = Remains::after(plan, Window::new(window))?;
            return Ok(Self { world, graph, repeated_edges: Some(repeated_edges), flags });
        }
        let mut graph = known.unwrap_or_else(|| Fingerprint::of_base(&world));
        for effect in substreams.map(replay).collect::<Vec<_>>() {
            graph = graph + effect.graph;
            flags.extend(effect.flags);
        }
        Ok(Self { world, graph, repeated_edges: None, flags })
    }

    /// The graph's fingerprint.
    pub fn fingerprint(&self) -> Fingerprint {
        self.graph
    }

    /// Compares the graph's fingerprint with the cluster's.
    pub fn check_graph(&self, status: &Status) -> Result<(), Error> {
        let found = Fingerprint { edges: status.edges, checksum: status.checksum };
        if found == self.graph {
            return Ok(());
        }
        Err(Error::Wrong(format!("its edges and their checksum are {found}, and it was sent {}", self.graph)))
    }

    /// Checks up to `count` subscribers and those near them, in a cluster whose graph was right at `cutoff`.
    ///
    /// Replicas log records of their own, so the cutoff may move on meanwhile. It is the graph that must stay the same.
    pub async fn check_sample(self, client: &Client, cutoff: Position, count: u32) -> Result<Checked, Error> {
        let graph = self.graph;
        let programs = client.status(Wanted::including(cutoff)).await?.value.programs;
        let checked = self.into_sampler().check(client, &programs, Wanted::including(cutoff), count).await;
        let Status { edges, checksum, .. } = client.status(Wanted::LATEST).await?.value;
        if graph == (Fingerprint { edges, checksum }) { checked } else { Err(Error::Disturbed) }
    }

    pub(crate) fn into_sampler(self) -> Sampler {
        Sampler::new(self.world, self.flags)
    }
}

impl fmt::Display for Expected {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} edges", self.graph.edges)?;
        self.repeated_edges.into_iter().try_for_each(|repeated| {
            let percent = 100.0 * repeated as f64 / self.graph.edges.max(1) as f64;
            write!(formatter, ", of which {percent:.0}% have calls in several steps of the window")
        })
    }
}

fn replay(mut substream: History) -> Effect {
    let (mut touched, mut flags) = (Map::<_, Touched>::default(), Map::default());
    for sent in substream.by_ref().filter(|sent| !sent.is_retry) {
        match sent.change {
            Change::Insert(edge) => touched.entry((edge.src, edge.dst)).or_default().add(edge),
            Change::Expire { src, dst } => {
                _ = touched.insert((src, dst), Touched { has_expired: true, ..Touched::default() })
            }
            Change::Flag(id) => _ = flags.insert(id, true),
            Change::Unflag(id) | Change::Clear(id) => _ = flags.insert(id, false),
            Change::MarkIf { .. } | Change::Forget(_) => unreachable!("no stream has conditional marks or forgets"),
        }
    }
    let before = Fingerprint::of(substream.stream.base_visited().filter_map(|edge| {
        let it = touched.get_mut(&(edge.src, edge.dst))?;
        if !it.has_expired {
            it.add(edge);
        }
        Some(edge)
    }));
    let after = touched.into_iter().map(|((src, dst), it)| Edge { src, dst, weight: it.weight, time: 0 });
    Effect { graph: Fingerprint::of(after.filter(|edge| edge.weight > 0)) - before, flags }
}

#[cfg(test)]
pub(crate) mod tests {
    use tidewater_reference::{Graph, Snapshot};
    use tidewater_workload::{CallFields, Model, Share, Traffic};

    use super::*;
    use crate::plan::tests::plan;

    /// The same graph, the slow way.
    pub fn held_in_full(plan: &Plan) -> Snapshot {
        let mut graph = Graph::new(plan.world.model().window);
        plan.world.base(Share::WHOLE).for_each(|edge| graph.change(Change::Insert(edge)));
        plan.world.flags(Share::WHOLE).into_iter().for_each(|id| graph.change(Change::Flag(id)));
        let history = Share::WHOLE.split(plan.writers).flat_map(|substream| plan.history(substream).unwrap());
        history.filter(|sent| !sent.is_retry).for_each(|sent| graph.change(sent.change));
        graph.snapshot()
    }

    #[test]
    fn it_is_the_graph_that_the_updates_make() {
        let short = || plan(Model { repeats: 0.3, ..Model::new(100_000, 2) }, 10_000.0, 2);
        let (flash_crowd, relocation) = ("0.1@0+1".parse().ok(), "0.1@1+4".parse().ok());
        let eventful = Plan { traffic: Traffic { flash_crowd, relocation, ..short().traffic }, ..short() };
        let windowed = |window, seconds| Plan {
            traffic: Traffic { rate: 20_000.0, ..eventful.traffic },
            ..plan(Model { window: Some(window), ..Model::new(10_000, 2) }, 20_000.0, seconds)
        };
        let windowed = [windowed(7 * 86_400, 0), windowed(7 * 86_400, 2), windowed(10, 20)];
        let long = plan(Model { repeats: 0.5, ..Model::new(10_000, 2) }, 20_000.0, 10);
        for plan in [short(), eventful, long].into_iter().chain(windowed) {
            let (expected, full) = (Expected::after(&plan, None).unwrap(), held_in_full(&plan));
            assert_eq!(expected.graph, Fingerprint::of(full.edges().iter().copied()));
            if plan.world.model().window.is_some() {
                assert_eq!(Expected::after(&plan, Some(expected.graph)).unwrap().flags, expected.flags);
            }
            let mut flags = full.vertices().iter().zip(full.flagged());
            assert!(flags.all(|(id, is_flagged)| expected.flags.get(id).unwrap_or(&false) == is_flagged));
        }
    }

    #[test]
    fn it_is_the_graph_that_calls_with_fields_make() {
        let fields = Some(CallFields { camouflage: None, time_zones: 24 });
        for (window, rate, seconds) in [(7 * 86_400, 2.0, 1), (7 * 86_400, 20_000.0, 10), (10, 20_000.0, 2)] {
            let mut plan = plan(Model { window: Some(window), fields, ..Model::new(10_000, 2) }, rate, seconds);
            plan.traffic.flash_crowd = "0.1@1+1".parse().ok();
            plan.traffic.relocation = "0.1@1+4".parse().ok();
            let expected = Expected::after(&plan, None).unwrap();
            let full = held_in_full(&plan);
            assert_eq!(expected.graph, Fingerprint::of(full.edges().iter().copied()));
            let mut flags = full.vertices().iter().zip(full.flagged());
            assert!(flags.all(|(id, is_flagged)| expected.flags.get(id).unwrap_or(&false) == is_flagged));
        }
    }

    #[test]
    fn under_a_window_the_graph_stays_level_with_no_expiries() {
        let model = Model { window: Some(7 * 86_400), ..Model::new(20_000, 6) };
        // A week is about 16 calls a subscriber.
        for seconds in [0, 1, 4, 15] {
            let plan = plan(model, 50_000.0, seconds);
            assert!(
                plan.substreams()
                    .unwrap()
                    .into_iter()
                    .flatten()
                    .all(|sent| !matches!(sent.change, Change::Expire { .. }))
            );
            let expected = Expected::after(&plan, None).unwrap();
            let (edges, repeated) = (expected.graph.edges as f64, expected.repeated_edges.unwrap() as f64);
            assert!((7.4..8.0).contains(&(edges / 20_000.0)) && (0.4..0.6).contains(&(repeated / edges)), "{expected}");
        }
    }
}
