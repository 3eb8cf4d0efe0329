//! What a reader can ask of a pinned superstep.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_graph::Slot;
use tidewater_model::{ActivityTotals, Edge, Forget, Mark, MarkNote, Rank, Time, VertexId, Weights};
use tidewater_programs::Row;

use super::answer::VertexResult;
use super::digests::Digests;
use crate::rpc::requests;

/// A pin lapses unless its reader renews it within this time.
pub const PIN_LEASE: Duration = Duration::from_secs(30);

/// Names a pin on every worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct PinId {
    pub epoch: u64,
    pub number: u64,
}

/// Where a page starts: at a slot, and so many neighbours into it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cursor(pub Slot, pub usize);

/// Some items, and where the next ones start.
pub type Page<T> = (Vec<T>, Option<Cursor>);

/// A number, its mark, and the note of that if it has one.
pub type NotedMark = (VertexId, Mark, Option<MarkNote>);

requests! {
    /// A question to one worker about a pinned superstep. Each response is `None` if the pin is gone.
    enum PinnedQuery in pinned_query {
        /// The vertices whose home it is.
        Results { cursor: Cursor } -> Option<Page<VertexResult>>;
        /// The edges that start there.
        Edges { cursor: Cursor } -> Option<Page<Edge>>;
        /// The vertices that it holds.
        Owners { cursor: Cursor } -> Option<Page<(VertexId, Rank)>>;
        /// Those of them that are flagged, or those that are cleared.
        Marked { is_cleared: bool, cursor: Cursor } -> Option<Page<VertexId>>;
        Lookup { ids: Vec<VertexId> } -> Option<Vec<Option<VertexResult>>>;
        Select { selection: Selection } -> Option<Vec<VertexResult>>;
        /// A program's whole ranking.
        Ranking { program: usize } -> Option<Vec<Row>>;
        /// One group from that ranking.
        RankedGroup { program: usize, key: u64 } -> Option<Option<Row>>;
        /// Answered for the first of the ids: as many as make about a page of work, and at least one.
        Contacts { ids: Vec<VertexId>, from: VertexId, limit: usize } -> Option<Vec<Option<crate::results::pins::Contacts>>>;
        /// For each caller, the time of its edge to the callee.
        LastCalls { callers: Vec<VertexId>, callee: VertexId } -> Option<Vec<Option<Time>>>;
        Digest -> Option<Digests>;
        /// Those of the results that it replaced, if it was a full run at their cutoff.
        ReplacedDigest -> Option<Option<Digests>>;
        /// Those of the numbers that it holds as cleared, be they vertices or not.
        Cleared { ids: Vec<VertexId> } -> Option<Vec<VertexId>>;
        /// The marks that it holds of some numbers, be they vertices or not, each with its note.
        Marks { ids: Vec<VertexId> } -> Option<Vec<NotedMark>>;
        /// A page of a query's scan.
        Scan { scan: crate::results::Scan, cursor: Cursor } -> Option<crate::results::ScanPage>;
        /// The vertices that it holds and that have an activity.
        Activities { cursor: Cursor } -> Option<Page<(VertexId, ActivityTotals)>>;
        /// The packed activities of the first of the ids, and of at least one.
        WholeActivities { ids: Vec<VertexId> } -> Option<Vec<Option<Vec<u8>>>>;
        /// The vertices that it holds and that have an activity, each with the packed bytes.
        PackedActivities { cursor: Cursor } -> Option<Page<(VertexId, Vec<u8>)>>;
        /// The users of each of some handsets whose home it is.
        HandsetUsers { handsets: Vec<u64> } -> Option<Vec<Vec<VertexId>>>;
        /// All the marks that it holds.
        NotedMarks { cursor: Cursor } -> Option<Page<NotedMark>>;
        /// For the first of the callers, as for `Contacts`: a forget that [cannot place](Forget::cannot_place) some of its
        /// calls. The forgets are in the order of their numbers.
        Unplaced { callers: Vec<VertexId>, forgets: Vec<Forget> } -> Option<Vec<Option<Option<Forget>>>>;
    }
}

/// Some vertices, chosen by one program's results.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The program's number.
    pub program: usize,
    /// Only the vertices with this value in this column.
    pub matching: Option<(usize, u64)>,
    /// The column by which they are ordered: highest first, then by id.
    pub order_by: usize,
    /// How many of the first.
    pub limit: usize,
}

impl Selection {
    /// The key by which the selected results are sorted.
    pub fn order(&self, result: &VertexResult) -> impl Ord + use<> {
        (Reverse(result.rows[self.program][self.order_by]), result.id)
    }
}

/// Some of a vertex's neighbours.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contacts {
    /// How many it has in all.
    pub degree: usize,
    /// How many of all have called it.
    pub in_degree: u32,
    /// Those that were asked for, in the order of their ids.
    pub contacts: Vec<Contact>,
}

/// One neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Who.
    pub id: VertexId,
    /// The weights of the edges to and from them.
    pub calls: Weights,
    /// How many neighbours the two have in common, as programs see it. It is 0 unless some program reads that.
    pub common: u8,
    /// The time of the edge to them, if there is one. That of the edge from them is known only to their owner.
    pub last_called: Option<Time>,
}

/// Which superstep to pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum PinMoment {
    Next,
    /// One that computes everything from scratch. Unless it is its epoch's first, it takes no new records, so that it can
    /// be compared with the results that it replaces.
    FullRun,
    /// The next that ends at a consistency check.
    ConsistencyCheck,
}
