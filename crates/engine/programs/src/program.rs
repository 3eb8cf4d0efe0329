//! The vertex-program trait.

use std::hash::Hasher;

use bytemuck::Pod;
use tidewater_model::{Activity, VertexId, Weights};

use crate::{Margin, NeighbourChange, Row, Schema, TriangleLimit, UserCounts, Vote, Winner};

/// Only a vertex with more neighbours than this is ever treated as a hub. It tunes the engine, and no program's
/// results depend on it.
pub const HUB_DEGREE: usize = 1024;

/// Plain data that can be compared, stored and sent as it is.
pub trait Word: Pod + PartialEq + Send + Sync {}

impl<T: Pod + PartialEq + Send + Sync> Word for T {}

/// Whether a value has stayed as it was. Its own `PartialEq` may panic, and for floats is wrong both ways: 0.0 equals
/// -0.0, which a program can tell apart, and NaN would never settle.
#[inline(always)]
pub fn is_same<T: Pod>(one: T, other: T) -> bool {
    bytemuck::bytes_of(&one) == bytemuck::bytes_of(&other)
}

/// Two wrapping sums over all vertices.
pub type Totals = [u64; 2];

/// What a program needs from the neighbours of a hub, which may have millions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hubs {
    /// Their values, like any other vertex. Always right, but the hub is scanned whenever one of them changes.
    Scanned,
    /// Only [`VertexContext::votes`], their [winner](VertexContext::winner) and their [total](VertexContext::vote_total),
    /// which the engine keeps up to date for a hub from changes that each worker has combined.
    Tallied,
    /// Nothing: a vertex with more neighbours than this never looks at them.
    IgnoredAbove(usize),
}

impl Hubs {
    /// Whether the engine must show a hub its neighbours. It must, too, if the program only ignores those of larger
    /// vertices than the engine's smallest hubs.
    ///
    /// ```
    /// use tidewater_programs::{HUB_DEGREE, Hubs};
    ///
    /// assert!(!Hubs::IgnoredAbove(HUB_DEGREE).are_scanned());
    /// assert!(Hubs::IgnoredAbove(HUB_DEGREE + 1).are_scanned());
    /// ```
    #[inline]
    pub const fn are_scanned(self) -> bool {
        match self {
            Self::Scanned => true,
            Self::Tallied => false,
            Self::IgnoredAbove(degree) => degree > HUB_DEGREE,
        }
    }
}

/// The parts of an activity that a program reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ActivityParts {
    Nothing,
    BucketsAndLinks,
    Everything,
}

/// What a vertex knows about itself.
pub trait Vertex {
    /// Its number.
    fn id(&self) -> VertexId;
    /// Whether it is known fraud.
    fn is_flagged(&self) -> bool;
    /// Whether it is known to be honest. No vertex is both.
    fn is_cleared(&self) -> bool;
    /// How many neighbours it has, in either direction.
    fn degree(&self) -> usize;
    /// How many edges start at it.
    fn out_degree(&self) -> u32;
    /// How many edges end at it.
    fn in_degree(&self) -> u32;
    /// What is kept of the fields of the calls that it has made. Only a [`Program`] that declares
    /// [`READS_ACTIVITY`](Program::READS_ACTIVITY) may ask.
    fn activity(&self) -> Activity<'_>;
    /// What [`Program::digest_activity`] made of its activity, if the engine has kept that. If not, the program must
    /// come to the same result from [`Vertex::activity`].
    fn activity_digest(&self) -> Option<&ActivityDigest> {
        None
    }
}

/// Up to eight neighbours whose values are all zeros, laid out for vector instructions. Every number is below 256, and a
/// place that is not in use has zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QuietNeighbours {
    /// The weight of the vertex's edge to each.
    pub made: [i16; 8],
    /// The weight of each one's edge to the vertex.
    pub received: [i16; 8],
    /// How many neighbours each has in common with the vertex, if the program reads those.
    pub common: [i16; 8],
}

/// All that a program needs of an activity. See [`Program::digest_activity`].
pub type ActivityDigest = [u8; 48];

/// What a vertex knows about the previous round.
pub trait VertexContext<Value>: Vertex {
    /// Its own value.
    fn value(&self) -> Value;
    /// Its neighbours' values, with the weights of its edges to and from each. Their order must not matter.
    fn neighbours(&self) -> impl Iterator<Item = (Weights, Value)>;
    /// The same, each with its id, which a value therefore need not hold.
    fn neighbours_with_ids(&self) -> impl Iterator<Item = (Weights, Value, VertexId)>;
    /// The same, each with the number of neighbours that it has in common with this vertex, in either direction, or 255
    /// if there are more. See [`TriangleLimit`]. The program must declare [`Program::READS_COMMON_NEIGHBOURS`].
    fn neighbours_with_common(&self) -> impl Iterator<Item = (Weights, Value, u8)>;
    /// Gives `visit` some or all of the *quiet* neighbours, whose values are all zeros, eight at a time.
    fn visit_quiet_neighbours(&self, _visit: impl FnMut(QuietNeighbours)) {}
    /// Those of [`VertexContext::neighbours_with_common`] that [`VertexContext::visit_quiet_neighbours`] leaves out.
    fn other_neighbours(&self) -> impl Iterator<Item = (Weights, Value, u8)> {
        self.neighbours_with_common()
    }
    /// For each of its handsets that other vertices have in their activities too, [what it sees](UserCounts::seen_by) of
    /// those. Suspects are counted only in the last round. The program must say that it
    /// [reads them](Program::reads_shared_handsets).
    fn shared_handsets(&self) -> impl Iterator<Item = UserCounts>;
    /// The neighbours' [votes](Program::vote). Those for one key may come one by one or added up, in any order, and
    /// neither must matter.
    fn votes(&self) -> impl Iterator<Item = Vote>;
    /// The key for which the neighbours cast most votes, the smallest on a draw.
    fn winner(&self) -> Option<Winner>;
    /// The sum of all their votes.
    fn vote_total(&self) -> u64;
    /// The sum of [`Program::totals`] over all vertices.
    fn totals(&self) -> Totals;
    /// Says how safe the result that is being computed is, for [`Program::update_margin`]. It is 0 unless set.
    fn set_margin(&self, margin: Margin);
}

/// A computation in synchronous rounds, whose results are a pure function of the graph.
///
/// Every vertex [starts](Program::start) with a value. In each round but the last it [steps](Program::step) to a new
/// one, and in the last it [finishes](Program::finish) with an outcome, which becomes the vertex's published
/// [row](Program::row). On the way, outcomes can be gathered by a [key](Program::group) and
/// [summarised](Program::summarise).
///
/// This program finds the smallest id within a few hops of each vertex. The engine's `Catalog` makes it available to a
/// cluster, and the example of the engine's `Programs` runs one in memory.
///
/// ```
/// use tidewater_programs::{Column, Meaning, Program, Row, Schema, Vertex, VertexContext, row};
///
/// struct Smallest {
///     hops: usize,
/// }
///
/// impl Program for Smallest {
///     type Value = u64;
///     type Outcome = u64;
///
///     fn schema(&self) -> Schema {
///         let columns = vec![Column::new("smallest", Meaning::Id, 8)];
///         Schema { name: "smallest".into(), rounds: self.hops, columns, group_columns: Vec::new() }
///     }
///
///     fn start(&self, vertex: &impl Vertex) -> u64 {
///         vertex.id()
///     }
///
///     fn step(&self, _round: usize, vertex: &impl VertexContext<u64>) -> u64 {
///         self.finish(vertex)
///     }
///
///     fn finish(&self, vertex: &impl VertexContext<u64>) -> u64 {
///         vertex.neighbours().map(|(_weights, id)| id).fold(vertex.value(), u64::min)
///     }
///
///     fn row(&self, smallest: u64, _summary: &Row) -> Row {
///         row([smallest])
///     }
/// }
///
/// // A row travels and is kept in as few bytes as the schema allows.
/// let (program, mut bytes) = (Smallest { hops: 2 }, Vec::new());
/// program.schema().pack(&program.row(7, &Row::default()), &mut bytes)?;
/// assert_eq!(program.schema().unpack(&bytes), row([7]));
/// # Ok::<(), tidewater_programs::Misfit>(())
/// ```
pub trait Program: Send + Sync + 'static {
    /// What a vertex shows to its neighbours. One is kept for every round, so smaller is better. Of each eight bytes, the
    /// engine keeps only the low bits in which vertices differ in that round, so an id takes less room than its hash.
    type Value: Word;
    /// What a vertex ends with.
    type Outcome: Word;

    /// See [`Hubs`].
    const HUBS: Hubs = Hubs::Scanned;

    /// Whether the program calls [`VertexContext::neighbours_with_common`]. The engine counts common neighbours only
    /// if some program does.
    const READS_COMMON_NEIGHBOURS: bool = false;

    /// Counts of common neighbours from this one up all look the same to the program, which saves work in dense groups.
    const COMMON_MAX: u8 = u8::MAX;

    /// Whether the program calls [`Vertex::activity`]. A change to a vertex's activity then
    /// [uses up its margins](Program::update_margin_for_activity).
    const READS_ACTIVITY: bool = false;

    /// Whether the first round calls [`VertexContext::neighbours_with_ids`]. It only has the ids fetched ahead.
    const READS_IDS_FIRST: bool = false;

    /// Whether nearly all vertices go through the same few values and margins, as in a search for something rare. The
    /// engine then keeps each distinct run of them once, which is smaller and several times quicker to read. If most
    /// vertices differ, it is larger and slower. The commonest value should be all zeros, and the next commonest should
    /// differ from that in their first byte alone. No result depends on it.
    const HAS_FEW_VALUES: bool = false;

    /// The program's name, its number of rounds, and the columns that it publishes.
    fn schema(&self) -> Schema;

    /// Hashes the parameters and the model that the program computes with. The engine asks in each superstep, and ends
    /// the process if the answer changes, which only faulty memory can cause.
    fn hash_settings(&self, _state: &mut impl Hasher) {}

    /// Which vertices have common neighbours, if the program reads those.
    fn triangle_limit(&self) -> TriangleLimit {
        TriangleLimit::Neighbours
    }

    /// The value before the first round.
    fn start(&self, vertex: &impl Vertex) -> Self::Value;

    /// The value after a round.
    fn step(&self, round: usize, vertex: &impl VertexContext<Self::Value>) -> Self::Value;

    /// The outcome of the last round.
    fn finish(&self, vertex: &impl VertexContext<Self::Value>) -> Self::Outcome;

    /// What is published for a vertex, given its group's summary (all zero if it has no group).
    fn row(&self, outcome: Self::Outcome, summary: &Row) -> Row;

    /// The vote that a vertex gets from a neighbour with this value, given its weights to and from that neighbour.
    fn vote(&self, _weights: Weights, _neighbour: Self::Value) -> Vote {
        Vote::default()
    }

    /// Whether a [tallied](Hubs::Tallied) hub reads its votes at all. Saying no saves sending them.
    fn reads_votes(&self) -> bool {
        true
    }

    /// Which parts a program that [reads activities](Program::READS_ACTIVITY) needs. Changes to others cost it nothing.
    fn activity_parts(&self) -> ActivityParts {
        ActivityParts::Everything
    }

    /// All that the program needs of an activity. The engine may keep these bytes for [`Vertex::activity_digest`], and
    /// then lets only a change in them use up margins. A program must answer `Some` for every activity or for none.
    fn digest_activity(&self, _activity: Activity<'_>) -> Option<ActivityDigest> {
        None
    }

    /// Whether the program calls [`VertexContext::shared_handsets`]. Only then does the engine list each handset's users.
    fn reads_shared_handsets(&self) -> bool {
        false
    }

    /// Whether a vertex that goes into the last round with this value is a suspect to the other users of its handsets.
    fn is_suspect(&self, _value: Self::Value) -> bool {
        false
    }

    /// Whether two values of a vertex differ only in what no neighbour reads. Neighbours are not told of such a change,
    /// and may be shown either value. So a hub can keep something from round to round without having them all scanned.
    fn looks_alike(&self, _one: Self::Value, _other: Self::Value) -> bool {
        false
    }

    /// What a vertex with this value adds to the totals that everyone sees in the next round.
    fn totals(&self, _value: Self::Value) -> Totals {
        [0; 2]
    }

    /// The key of the group that a vertex ends in.
    fn group(&self, _outcome: Self::Outcome) -> Option<u64> {
        None
    }

    /// A group's summary, in the columns of [`Schema::group_columns`].
    fn summarise(&self, _key: u64, _members: impl Iterator<Item = Self::Outcome>) -> Row {
        Row::default()
    }

    /// A group's score in the published ranking: highest first, then by key. Groups at 0 are left out.
    fn rank(&self, _summary: &Row) -> u64 {
        0
    }

    /// Whether the program can tell apart two weights of a neighbour that stays. Saying no saves work on repeated
    /// calls.
    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        before != after
    }

    /// What is left of the margin with which a round gave a vertex its `value`, once a neighbour has changed, come or
    /// gone. Anything but 0 promises that the value still stands, even though the vertex's degrees may have changed
    /// too. A change to its own earlier value, its mark or the totals always has it recomputed.
    fn update_margin(
        &self,
        _round: usize,
        _value: Self::Value,
        _margin: Margin,
        _change: NeighbourChange<Self::Value>,
    ) -> Margin {
        0
    }

    /// What is left of any round's margin once some of a vertex's counts of common neighbours have changed. That
    /// includes a neighbour that comes or goes with a count above 0.
    fn update_margin_for_counts(&self, _margin: Margin) -> Margin {
        0
    }

    /// What is left of any round's margin once a vertex's activity has changed.
    fn update_margin_for_activity(&self, _margin: Margin) -> Margin {
        0
    }

    /// [`Program::update_margin`] for the last round, where the program may also keep the promise by bringing the
    /// outcome up to date.
    fn update_outcome(
        &self,
        _outcome: &mut Self::Outcome,
        _margin: Margin,
        _change: NeighbourChange<Self::Value>,
    ) -> Margin {
        0
    }
}
