//! A plan for the whole graph: a multilevel partitioner that all workers run together.
//!
//! It sees only the ends of edges, which it keeps at their homes, so it needs far less memory than the graph does. Label
//! propagation clusters the vertices, the clusters are contracted to the nodes of a smaller level, and so on until
//! they stop merging. One worker packs those into parts. Each level then inherits the parts of the one above, and
//! refines them.
//!
//! The result is only a hint. No answer depends on it, and none of it is stored.

mod arcs;
mod board;
mod hints;
mod labels;
mod level;
mod link;
mod packing;

use tidewater_graph::{IdIndex, PREFETCH_BATCH};
use tidewater_model::{Rank, VertexId};

pub use self::arcs::Batching;
use self::arcs::{Arcs, Weights};
pub use self::board::Board;
pub use self::hints::{Hints, share_of};
use self::hints::{Share, Turn};
use self::labels::Labels;
use self::level::Level;
use self::link::{Link, Node, Numbering, items, write};
pub use self::link::{Mail, Malformed, Messages, Stop, Task};

/// The clusters of the first level stay this small, since a single edge says little about where a vertex belongs.
const FIRST_CLUSTER_LOAD_MAX: u64 = 400;
const FIRST_ROUNDS_MAX: u64 = 4;
/// The second must be left to converge: clusters that are contracted half grown straddle communities for good.
const SECOND_ROUNDS_MAX: u64 = 32;
/// On the levels above, a tenth of the nodes never come to rest.
const TOP_ROUNDS_MAX: u64 = 10;
const REFINING_ROUNDS_MAX: u64 = 5;
const COARSE_REFINING_ROUNDS_MAX: u64 = 3;
const LEVELS_MAX: usize = 12;
/// Coarsening ends at so few nodes, since fewer and larger ones cannot be packed evenly.
const PACKED_NODES_PER_PART: u64 = 20;
/// Among fewer than this, too many choose at once for clusters to settle, and packing does better without them.
const PACKED_NODES_MIN: u64 = 256;
/// No part is to be fuller than this many percent of the mean, which is less than what migration would tolerate.
const PART_LOAD_PERCENT_MAX: u64 = 103;
/// Packing stays below that, or refinement would have no room to move anything.
const PACKED_LOAD_PERCENT_MAX: u64 = 102;
/// The bits of an arc's weight on the finest level.
const OUTGOING: u8 = 1;
const INCOMING: u8 = 2;

/// One worker's share of the edges of a graph.
pub struct Partitioner {
    numbering: Numbering,
    /// The vertices whose home is this worker.
    index: IdIndex,
    arcs: Arcs,
    board: Board,
    size_max: u64,
    has_ignored_edges: bool,
}

impl Partitioner {
    /// That of one of so many workers. It ignores the edges that come once its [`Partitioner::size`] is `size_max`.
    pub fn new(rank: Rank, workers: usize, size_max: u64, batching: Batching) -> Self {
        Self::for_share((rank, workers), (0, 1), size_max, batching, Board::new(workers))
    }

    /// The same where each worker runs so many `shares` side by side. This one has the vertices for which [`share_of`] is
    /// `share`. In messages, and as a home, its rank is `share * workers + rank`. They all have one `board`.
    pub fn for_share(
        (rank, workers): (Rank, usize),
        (share, shares): (usize, usize),
        size_max: u64,
        batching: Batching,
        board: Board,
    ) -> Self {
        let arcs = Arcs::new(Weights::Directions, batching);
        Self {
            numbering: Numbering { rank: share * workers + rank, workers: shares * workers, parts: workers },
            index: IdIndex::default(),
            arcs,
            board,
            size_max,
            has_ignored_edges: false,
        }
    }

    /// The arcs that it holds, which are the ends of edges, and three for each vertex. Its memory is in proportion.
    pub fn size(&self) -> u64 {
        (self.arcs.len() + 3 * self.index.used_count()) as u64
    }

    /// Takes in every worker's edges, as pairs of caller and callee.
    pub fn add_edges<'a>(
        &'a mut self,
        edges: impl IntoIterator<Item = (VertexId, VertexId)>,
        home: impl Fn(VertexId) -> Rank + Send + 'a,
    ) -> Task<'a, ()> {
        let numbering = self.numbering;
        let mut messages = vec![Vec::new(); numbering.workers];
        for (src, dst, is_returned) in pairs_of(edges) {
            let message = &mut messages[home(dst)];
            write(message, dst);
            write(message, Other { end: src, is_returned: is_returned.into() });
        }
        // The callee's home numbers it, the caller's home does the same, and each keeps an arc to the other.
        Task::new(numbering, async move |link| {
            let mut forwarded = link.blank();
            let received = link.exchange_items(messages, size_of::<VertexId>() + size_of::<Other<VertexId>>()).await;
            self.number_each(received, |_, callee, Other { end: src, is_returned }: Other<VertexId>| {
                let message = &mut forwarded[home(src)];
                write(message, src);
                write(message, Other { end: callee, is_returned });
            });
            let mut returned = link.blank();
            let received = link.exchange_items(forwarded, size_of::<VertexId>() + size_of::<Other<Node>>()).await;
            self.number_each(received, |arcs, caller, Other { end: callee, is_returned }: Other<Node>| {
                let ((home, slot), is_returned) = (numbering.locate(callee), is_returned != 0);
                arcs.add(numbering.locate(caller).1, callee, OUTGOING | (INCOMING * u8::from(is_returned)));
                write(&mut returned[home], [slot << 1 | u32::from(is_returned), caller]);
            });
            for [word, caller] in link.exchange(returned).await.iter().flat_map(|message| items::<[u32; 2]>(message)) {
                if word >> 1 >= self.index.slot_count() {
                    return Err(Malformed);
                }
                self.arcs.add(word >> 1, caller, INCOMING | (OUTGOING * (word & 1) as u8));
            }
            Ok(())
        })
    }

    /// Goes through items that are a vertex and something more, and shows `visit` the vertex's node and the rest. It
    /// leaves them out once there is no more room, in memory or among the numbers.
    fn number_each<Rest: bytemuck::Pod>(&mut self, messages: Messages, mut visit: impl FnMut(&mut Arcs, Node, Rest)) {
        let item_bytes = size_of::<VertexId>() + size_of::<Rest>();
        let id_of = |item: &[u8]| bytemuck::pod_read_unaligned(&item[..size_of::<VertexId>()]);
        for message in messages {
            for batch in message.chunks(item_bytes * PREFETCH_BATCH).map(|batch| batch.chunks_exact(item_bytes)) {
                self.index.prefetch(batch.clone().map(id_of), |_| {});
                for item in batch {
                    if self.size() >= self.size_max || self.numbering.node(self.index.slot_count()).is_none() {
                        self.has_ignored_edges = true;
                        return;
                    }
                    let node =
                        self.numbering.node(self.index.insert(id_of(item)).0).expect("a later slot has a number");
                    visit(&mut self.arcs, node, bytemuck::pod_read_unaligned(&item[size_of::<VertexId>()..]));
                }
            }
        }
    }

    /// Divides the vertices into one part for each worker, of about equal loads and with few edges between them.
    pub fn finish(self) -> Task<'static, Hints> {
        let Self { numbering, index, arcs, board, has_ignored_edges, .. } = self;
        Task::new(numbering, async move |link| {
            let level = Level::of_vertices(&link, index.slot_count() as usize, arcs, board).await?;
            let owner = |part: Node| if (part as usize) < numbering.parts { Ok(part as u16) } else { Err(Malformed) };
            let (Labels { labels, cut_weight }, turns) = partition(&link, level).await?;
            let owners = labels.into_iter().map(owner).collect::<Result<_, _>>()?;
            let is_whole = link.sum(has_ignored_edges.into()).await == 0;
            Ok(Hints::new(Share { index, owners, turns }, link.sum(cut_weight).await / 2, is_whole))
        })
    }
}

/// The far end of an edge, and whether there is an edge back too.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
struct Other<End> {
    end: End,
    is_returned: u8,
}

/// The edges, of which those that join the same two vertices are one if they lie near each other. Each says whether it is
/// returned.
fn pairs_of(edges: impl IntoIterator<Item = (VertexId, VertexId)>) -> Vec<(VertexId, VertexId, bool)> {
    let (mut pairs, mut recent) = (Vec::<(VertexId, VertexId, bool)>::new(), [usize::MAX; 1 << 10]);
    for (src, dst) in edges.into_iter().filter(|(src, dst)| src != dst) {
        let last = &mut recent[share_of(src.wrapping_add(dst), 1 << 10)];
        match pairs.get_mut(*last) {
            Some(pair) if (pair.0, pair.1) == (src, dst) => {}
            Some(pair) if (pair.0, pair.1) == (dst, src) => pair.2 = true,
            _ => {
                *last = pairs.len();
                pairs.push((src, dst, false));
            }
        }
    }
    pairs
}

/// The part and the turn of each node of the finest level.
async fn partition(link: &Link, mut level: Level) -> Result<(Labels, Vec<Turn>), Malformed> {
    let total = link.sum(level.loads().iter().map(|&load| u64::from(load)).sum()).await;
    let mean = total.div_ceil(link.numbering.parts as u64);

    // Each finer level, with the node of the next that each of its nodes is part of.
    let mut finer: Vec<(Level, Vec<Node>)> = Vec::new();
    let mut nodes = level.nodes();
    while finer.len() < LEVELS_MAX && nodes > PACKED_NODES_MIN.max(PACKED_NODES_PER_PART * link.numbering.parts as u64)
    {
        let (load_max, rounds_max) = if finer.is_empty() {
            (mean.min(FIRST_CLUSTER_LOAD_MAX), FIRST_ROUNDS_MAX)
        } else {
            (mean, if finer.len() == 1 { SECOND_ROUNDS_MAX } else { TOP_ROUNDS_MAX })
        };
        let clusters = labels::cluster(link, &level, total, load_max, rounds_max).await?;
        let (coarse, parents) = level.contract(link, clusters).await?;
        finer.push((std::mem::replace(&mut level, coarse), parents));
        let before = std::mem::replace(&mut nodes, level.nodes());
        if load_max == mean && 2 * nodes >= before {
            break;
        }
    }

    let load_max = mean * PART_LOAD_PERCENT_MAX / 100;
    let parts = packing::pack(link, &level, mean, mean * PACKED_LOAD_PERCENT_MAX / 100).await?;
    let mut refined = labels::refine(link, &level, parts, load_max, REFINING_ROUNDS_MAX).await?;
    let turn_at =
        |start: u32| (u64::from(start) * u64::from(Turn::MAX) / load_max.max(1)).min(Turn::MAX.into()) as Turn;
    let mut starts = line_up(link, &level, &refined.labels, vec![0]).await?;
    let mut turns = Vec::from_iter(starts.iter().copied().map(turn_at));
    while let Some((next, parents)) = finer.pop() {
        level = next;
        let inherit = |slot: usize, ()| Some([*refined.labels.get(slot)? as u16, *turns.get(slot)?]);
        let inherited = link.ask(parents.iter().map(|&parent| (parent, ())), inherit).await?;
        // The first clusters are small enough to move whole, which saves a question for each vertex.
        turns = if finer.is_empty() {
            inherited.iter().map(|&[_, turn]| turn).collect()
        } else {
            starts = line_up(link, &level, &parents, starts).await?;
            starts.iter().copied().map(turn_at).collect()
        };
        drop(parents);
        let rounds_max = if finer.is_empty() { REFINING_ROUNDS_MAX } else { COARSE_REFINING_ROUNDS_MAX };
        let parts = inherited.into_iter().map(|[part, _]| part.into()).collect();
        refined = labels::refine(link, &level, parts, load_max, rounds_max).await?;
    }
    Ok((refined, turns))
}

/// Lays the children of each parent end to end, from the parent's start. Returns the start of each node here, which is
/// the load that comes before it in its part.
async fn line_up(link: &Link, level: &Level, parents: &[Node], mut starts: Vec<u32>) -> Result<Vec<u32>, Malformed> {
    let take_room = |parent: usize, load: u32| {
        let start = starts.get_mut(parent)?;
        Some(std::mem::replace(start, start.saturating_add(load)))
    };
    link.ask(parents.iter().copied().zip(level.loads().iter().copied()), take_room).await
}
