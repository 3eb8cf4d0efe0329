//! The interface between the engine and a placement policy.

use serde::{Deserialize, Serialize};
pub use tidewater_graph::Slot;
use tidewater_host::Lanes;
use tidewater_model::{Rank, VertexId};

/// One worker's partition, as a policy sees it.
pub trait LocalGraph: Sync {
    /// Every slot is below this.
    fn slot_count(&self) -> Slot;
    /// Who owns the vertex in a slot; `None` if the slot is empty.
    fn owner(&self, slot: Slot) -> Option<Rank>;
    /// The vertex in a slot that is not empty.
    fn id(&self, slot: Slot) -> VertexId;
    /// Whether that vertex, owned or mirrored, has over a thousand or so neighbours.
    fn is_hub(&self, slot: Slot) -> bool;
    /// An owned vertex's load: 1 plus the edges at it, in and out.
    fn load(&self, slot: Slot) -> u64;
    /// Calls `visit` with each neighbour of an owned vertex, and the number of directed edges between them: 1 or 2.
    fn for_each_neighbour(&self, slot: Slot, visit: impl FnMut(Slot, u32));

    /// The same as [`LocalGraph::owner`] for a vertex's neighbour, whose slot cannot be empty.
    #[inline]
    fn owner_of_neighbour(&self, slot: Slot) -> Option<Rank> {
        self.owner(slot)
    }

    /// Whether worker `rank` may offer the vertex in a slot in the ordinary way: it owns it, and it is no hub.
    #[inline]
    fn is_movable(&self, slot: Slot, rank: Rank) -> bool {
        self.owner(slot) == Some(rank) && !self.is_hub(slot)
    }

    /// Goes through some slots whose edges, and whose neighbours' owners, are about to be looked at.
    fn prefetching(&self, slots: &[Slot]) -> impl Iterator<Item = Slot> {
        slots.iter().copied()
    }
}

/// What every worker knows about one worker, as of the last superstep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The vertices that it owns.
    pub vertices: u64,
    /// The sum of their loads.
    pub load: u64,
    /// The directed edges that start at them.
    pub edges: u64,
    /// Those of them that end on another worker.
    pub cut_edges: u64,
    /// The other workers' vertices that it mirrors.
    pub mirrors: u64,
    /// Whatever its policy returned from [`Policy::signal`].
    pub signal: Signal,
    /// Whether no worker has this rank, so that nothing may be offered to it.
    #[serde(skip)]
    pub is_vacant: bool,
}

/// What one worker's policy tells the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signal {
    /// Only the policy knows what these mean.
    pub figures: [u64; 3],
    /// How many chances to move it has given every vertex since the workers last changed. Operators see this.
    pub passes: u64,
}

impl LoadReport {
    /// What stands for a vacant rank beside these workers. It has their mean load and mirrors, so that it neither
    /// changes a mean nor looks out of balance.
    pub fn vacant(loads: &[Self]) -> Self {
        let mean = |figure| Self::total(loads, figure) / loads.len().max(1) as u64;
        Self { load: mean(|it| it.load), mirrors: mean(|it| it.mirrors), is_vacant: true, ..Self::default() }
    }

    /// One figure, added up over all workers.
    pub(crate) fn total(loads: &[Self], figure: fn(&Self) -> u64) -> u64 {
        loads.iter().map(figure).sum()
    }
}

/// The circumstances of one migration step. All but `rank` are the same on every worker.
#[derive(Clone, Copy, Debug)]
pub struct MigrationStep<'a> {
    /// This worker.
    pub rank: Rank,
    /// Every worker, by rank.
    pub loads: &'a [LoadReport],
    /// The most load that one worker may offer in this step, if an operator has capped migration.
    pub load_allowance: u64,
    /// How much work to do, where 1 is about a tenth of a second's. Updates wait while a step runs.
    pub effort: f32,
}

/// Vertices that would like to move together.
#[derive(Clone, Debug, PartialEq)]
pub struct Offer {
    /// Where to.
    pub to: Rank,
    /// Owned vertices. None of them is in another offer of the same step.
    pub vertices: Vec<Slot>,
    /// What the destination is told.
    pub request: Request,
}

/// An offer as its destination sees it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The load of the vertices.
    pub load: u64,
    /// How much the move is worth, in the policy's own unit.
    pub score: f32,
}

/// One worker's part in deciding the placement. It lives for as long as the workers stay the same.
///
/// ```
/// # use tidewater_lanes::{Edit, Place, Store};
/// # use tidewater_placement::{LoadReport, MigrationStep, Strategy};
/// // Worker 0 has one vertex, and its five neighbours are all on worker 1.
/// let mut partition = Store::new(0, 1, None);
/// let lane = &mut partition.lanes_mut()[0];
/// let (own, _) = lane.find_or_insert(0, Place::new(0, false));
/// lane.make_owned(own);
/// for id in 1..=5 {
///     let (mirror, _) = lane.find_or_insert(id, Place::new(1, false));
///     let at = lane.push_tie(own, mirror, 0);
///     lane.edit_calls(own, at, Edit::Received(1));
/// }
/// let [mut sender, mut receiver] = [0, 1].map(|rank| Strategy::Adaptive.policy::<Store>(rank, 42));
///
/// // Every worker sees the same load reports. These are of a larger graph, placed by hash.
/// let report = LoadReport { vertices: 200, load: 1_000, edges: 400, cut_edges: 200, ..LoadReport::default() };
/// let (mut loads, mut offers) = ([report; 2], Vec::new());
/// while offers.is_empty() {
///     loads[0].signal = sender.signal();
///     assert!(sender.wants_step(&loads) && receiver.wants_step(&loads));
///     offers = sender.offer(&partition, MigrationStep { rank: 0, loads: &loads, load_allowance: 100, effort: 1.0 });
/// }
/// assert_eq!((offers[0].to, partition.head(offers[0].vertices[0]).id()), (1, 0));
///
/// let step = MigrationStep { rank: 1, loads: &loads, load_allowance: 100, effort: 1.0 };
/// assert_eq!(receiver.grant(&[offers[0].request], step), [true]);
/// ```
pub trait Policy<Graph: LocalGraph>: Send {
    /// Called once, with the lanes that it may share its work among.
    fn use_lanes(&mut self, _lanes: &Lanes) {}

    /// Called in every superstep, with the owned vertices whose edges changed or whose neighbours moved.
    fn notice(&mut self, _graph: &Graph, _changed: &[Slot]) {}

    /// Whether it has any use for the next [`Policy::notice`]. Finding the neighbours of all that moved is costly.
    fn is_noticing(&self) -> bool {
        true
    }

    /// Called once, on a policy that has been made because workers have joined or left.
    fn follow_resize(&mut self) {}

    /// Called when every slot has been given a new number.
    fn forget_slots(&mut self) {}

    /// A few numbers for the other workers' policies, which find them in [`LoadReport::signal`].
    fn signal(&self) -> Signal {
        Signal::default()
    }

    /// Called after every superstep: whether a migration step follows it. The answer must be the same on every worker,
    /// so it may depend only on the loads, present and past. While it is yes, supersteps go on even with no updates.
    fn wants_step(&mut self, loads: &[LoadReport]) -> bool;

    /// This worker's offers. The next superstep waits for this, so long work is spread over several steps.
    fn offer(&mut self, graph: &Graph, step: MigrationStep<'_>) -> Vec<Offer>;

    /// For each request made to this worker, whether it is granted.
    fn grant(&mut self, requests: &[Request], step: MigrationStep<'_>) -> Vec<bool>;
}

/// Never moves anything.
#[derive(Clone, Copy, Debug)]
pub struct Stationary;

impl<Graph: LocalGraph> Policy<Graph> for Stationary {
    fn wants_step(&mut self, _: &[LoadReport]) -> bool {
        false
    }

    fn offer(&mut self, _: &Graph, _: MigrationStep<'_>) -> Vec<Offer> {
        Vec::new()
    }

    fn grant(&mut self, requests: &[Request], _: MigrationStep<'_>) -> Vec<bool> {
        vec![false; requests.len()]
    }
}
