//! Placing an import before it is loaded: a multilevel graph partitioner that all workers run together.
//!
//! It sees only the ends of edges, which it keeps at their homes, so it needs less memory than the graph will. Label
//! propagation clusters the vertices, the clusters are contracted to the nodes of a smaller level, and so on until
//! they stop merging. The leader packs those into parts. Each level then inherits the parts of the one above, and
//! refines them.
//!
//! The result is only a hint for vertices that do not exist yet. No answer depends on it, and none of it is stored.

mod labels;
mod level;
mod messages;
mod packing;

use tidewater_graph::IdIndex;
use tidewater_model::{Change, Rank, VertexId};

use self::labels::{Goal, Labels};
use self::level::{Arcs, Level};
use self::messages::{Node, Numbering, received, send, sum};
use crate::EpochError;
use crate::peers::{Channel, Inbox, Peers, SendBuffers};

/// The clusters of the first level stay this small, since a single edge says little about where a vertex belongs.
const FIRST_CLUSTER_LOAD_MAX: u64 = 400;
const FIRST_ROUNDS_MAX: u64 = 4;
/// The coarser levels must be left to converge: clusters that are contracted half grown straddle communities for good.
const COARSE_ROUNDS_MAX: u64 = 32;
const REFINING_ROUNDS_MAX: u64 = 5;
const LEVELS_MAX: usize = 12;
/// No part is to be fuller than this many percent of the mean, which is less than what migration would tolerate.
const PART_LOAD_PERCENT_MAX: u64 = 103;
/// The most memory that an arc takes, with its share of the vertices, the coarser levels and the messages.
const ARC_BYTES: u64 = 48;
/// An arc's weight is at first a set of these, so that repeated calls count once.
const OUTGOING: u32 = 1;
const INCOMING: u32 = 2;

/// One worker's share of the edges of an import.
///
/// ```
/// use tidewater_engine::partitioner::Partitioner;
/// use tidewater_engine::{Settings, peers};
///
/// // Each of two workers brings 40 triangles.
/// let hints = peers::in_memory(2, Settings::default(), async |mut peers| {
///     let (mut partitioner, first) = (Partitioner::new(None), 120 * peers.rank() as u64);
///     let edges = (first..first + 120).map(|id| (id, id / 3 * 3 + (id + 1) % 3));
///     partitioner.add_edges(&mut peers, edges).await?;
///     partitioner.finish(&mut peers).await
/// })?;
/// // Only a vertex's home has a hint for it.
/// let owner = |id| hints.iter().find_map(|hints| hints.owner(id)).unwrap();
/// assert!((0..240).filter(|&id| owner(id) == owner(id / 3 * 3)).count() > 220);
/// # Ok::<(), tidewater_engine::EpochError>(())
/// ```
pub struct Partitioner {
    /// The vertices whose home is this worker.
    index: IdIndex,
    arcs: Arcs,
    arcs_max: u64,
}

/// Where the vertices whose home is this worker should go.
pub struct Hints {
    index: IdIndex,
    owners: Vec<u16>,
}

impl Hints {
    /// The worker that should own a vertex, if the partitioner saw it.
    pub fn owner(&self, id: VertexId) -> Option<Rank> {
        self.index.slot(id).map(|slot| self.owners[slot as usize].into())
    }
}

impl Partitioner {
    /// It ignores the edges that would take it beyond `memory_limit` bytes.
    pub fn new(memory_limit: Option<u64>) -> Self {
        let arcs_max = memory_limit.map_or(u64::MAX, |bytes| bytes / ARC_BYTES);
        Self { index: IdIndex::default(), arcs: Arcs::new(|one, other| one | other), arcs_max }
    }

    /// Takes in every worker's edges, as pairs of caller and callee.
    pub async fn add_edges(
        &mut self,
        peers: &mut Peers,
        edges: impl IntoIterator<Item = (VertexId, VertexId)>,
    ) -> Result<(), EpochError> {
        let (homes, numbering, rank) = (peers.homes(), Numbering::of(peers), peers.rank());
        let mut buffers = SendBuffers::default();
        for (src, dst) in edges.into_iter().filter(|(src, dst)| src != dst) {
            buffers.write_plain(homes.of(dst), &[src, dst]);
        }

        // The callee's home numbers it, the caller's home does the same, and each keeps an arc to the other.
        let (inbox, mut buffers) = (send(peers, buffers).await?, SendBuffers::default());
        for (_, [src, dst]) in received::<[VertexId; 2]>(&inbox) {
            if let Some(callee) = self.number(dst, numbering, rank) {
                buffers.write_plain(homes.of(src), &[src, callee.into()]);
            }
        }
        drop(inbox);
        let (inbox, mut buffers) = (send(peers, buffers).await?, SendBuffers::default());
        for (_, [src, callee]) in received::<[u64; 2]>(&inbox) {
            if let (Some(caller), Ok(callee)) = (self.number(src, numbering, rank), Node::try_from(callee)) {
                self.arcs.add(numbering.slot(caller), callee, OUTGOING);
                buffers.write_plain(numbering.home(callee), &[numbering.slot(callee), caller]);
            }
        }
        drop(inbox);
        for (_, [slot, caller]) in received::<[u32; 2]>(&send(peers, buffers).await?) {
            self.arcs.add(slot, caller, INCOMING);
        }
        Ok(())
    }

    /// The same, for the inserts among the updates in `inbox` and `more`.
    pub(crate) async fn add_inserts(
        &mut self,
        peers: &mut Peers,
        inbox: Inbox,
        mut more: Vec<Change>,
    ) -> Result<(), EpochError> {
        for item in inbox.items(Channel::Updates) {
            more.push(item?.1);
        }
        drop(inbox);
        more.retain(|change| matches!(change, Change::Insert(_)));
        self.add_edges(peers, more.into_iter().map(Change::ends)).await
    }

    /// Divides the vertices into one part for each worker, of about equal loads and with few edges between them.
    pub async fn finish(self, peers: &mut Peers) -> Result<Hints, EpochError> {
        let Self { index, arcs, .. } = self;
        let mut level = Level::of_vertices(peers, index.slot_count(), arcs).await?;
        let total = sum(peers, level.loads().iter().map(|&load| u64::from(load)).sum()).await?;
        let mean = total.div_ceil(peers.size() as u64);

        // Each finer level, with the node of the next that each of its nodes is part of.
        let mut finer: Vec<(Level, Vec<Node>)> = Vec::new();
        let mut nodes = sum(peers, level.loads().len() as u64).await?;
        while finer.len() < LEVELS_MAX {
            let (load_max, rounds) = if finer.is_empty() {
                (mean.min(FIRST_CLUSTER_LOAD_MAX), FIRST_ROUNDS_MAX)
            } else {
                (mean, COARSE_ROUNDS_MAX)
            };
            let mut clusters = Labels::singletons(peers, &level);
            clusters.propagate(peers, &level, Goal::Clusters { total }, load_max, rounds).await?;
            let (coarse, parents) = level.contract(peers, clusters.as_slice()).await?;
            finer.push((std::mem::replace(&mut level, coarse), parents));
            let before = std::mem::replace(&mut nodes, sum(peers, level.loads().len() as u64).await?);
            if load_max == mean && 2 * nodes >= before {
                break;
            }
        }

        let mut parts = Labels::parts(packing::pack(peers, &level, mean).await?);
        let load_max = mean * PART_LOAD_PERCENT_MAX / 100;
        loop {
            parts.propagate(peers, &level, Goal::Parts, load_max, REFINING_ROUNDS_MAX).await?;
            let Some((next, parents)) = finer.pop() else { break };
            (parts, level) = (parts.project(peers, &parents).await?, next);
        }
        let owner = |&[part, _]: &[Node; 2]| u16::try_from(part).ok().filter(|&part| Rank::from(part) < peers.size());
        let owners = parts.as_slice().iter().map(owner).collect::<Option<_>>();
        Ok(Hints { index, owners: owners.ok_or(EpochError::Inconsistent("a vertex is planned for no worker"))? })
    }

    /// `None` once there is no more room, in memory or among the numbers.
    fn number(&mut self, id: VertexId, numbering: Numbering, rank: Rank) -> Option<Node> {
        numbering.node(rank, self.index.slot_count()).filter(|_| self.arcs.len() < self.arcs_max)?;
        numbering.node(rank, self.index.insert(id).0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use tidewater_model::hash::{below, mix};
    use tidewater_model::{BATCH_UPDATES_MAX, Batch, BulkChunk, Edge, Record, Source};

    use super::*;
    use crate::peers::in_memory;
    use crate::{Limits, Reader, Settings, Summary, Wanted, example_cluster};

    const WORKERS: usize = 4;

    /// The share of the edges that are cut, and the fullest part's load over the mean.
    fn quality(edges: &[(VertexId, VertexId)]) -> (f64, f64) {
        let hints = in_memory(WORKERS, Settings::default(), async |mut peers| {
            let mut partitioner = Partitioner::new(None);
            for wave in edges.chunks(10_000) {
                let share = wave.iter().copied().skip(peers.rank()).step_by(WORKERS);
                partitioner.add_edges(&mut peers, share).await?;
            }
            partitioner.finish(&mut peers).await
        });
        let hints = hints.unwrap();
        let owner = |id| hints.iter().find_map(|hints| hints.owner(id)).unwrap();
        let (mut vertices, mut loads) = (BTreeMap::new(), [0; WORKERS]);
        edges.iter().flat_map(|&(src, dst)| [src, dst]).for_each(|id| *vertices.entry(id).or_insert(1) += 1);
        vertices.into_iter().for_each(|(id, load)| loads[owner(id)] += load);
        let cut = edges.iter().filter(|&&(src, dst)| owner(src) != owner(dst)).count();
        let fullest = *loads.iter().max().unwrap() * WORKERS;
        (cut as f64 / edges.len() as f64, fullest as f64 / loads.iter().sum::<usize>() as f64)
    }

    /// Everyone calls four of their circle of 20, and one of their town. One in four also calls anyone at all.
    fn towns(sizes: &[u64]) -> Vec<(VertexId, VertexId)> {
        let (mut edges, mut first, people) = (Vec::new(), 0, sizes.iter().sum());
        for &size in sizes {
            for id in first..first + size {
                let any = |salt, count: u64| below(mix(8 * id + salt), count as usize) as u64;
                edges.extend((0..4).map(|salt| (id, id / 20 * 20 + any(salt, 20))));
                edges.push((id, first + any(4, size)));
                edges.extend((id % 4 == 0).then(|| (id, any(5, people))));
            }
            first += size;
        }
        edges.retain(|(src, dst)| src != dst);
        edges.sort_unstable();
        edges.dedup();
        edges
    }

    #[test]
    fn towns_are_kept_whole() {
        // The calls to anyone at all are a cut of 4%.
        let (cut, imbalance) = quality(&towns(&[1_000; 16]));
        assert!(cut < 0.06 && imbalance < 1.04, "{cut} {imbalance}");
    }

    #[test]
    fn a_town_that_is_larger_than_a_worker_is_divided_between_its_circles() {
        let (cut, imbalance) = quality(&towns(&[10_000, 3_000, 3_000]));
        assert!(cut < 0.18 && imbalance < 1.04, "{cut} {imbalance}");
    }

    #[test]
    fn graphs_without_communities_are_still_balanced() {
        let pairs = Vec::from_iter((0..10_000).map(|pair| (2 * pair, 2 * pair + 1)));
        let chain = Vec::from_iter((0..10_000).map(|id| (id, id + 1)));
        let stars = Vec::from_iter((10..10_000).map(|id| (id, id % 10)));
        let block = Vec::from_iter((0..10_000).map(|edge| (edge / 100, 100 + edge % 100)));
        for edges in [pairs, chain, stars, block] {
            let (_, imbalance) = quality(&edges);
            assert!(imbalance < 1.06, "{imbalance} with {:?}", &edges[..3]);
        }
    }

    /// The first superstep that shows an import into an empty cluster. Calls are repeated until it is large enough.
    fn first_result(is_bulk: bool) -> Summary {
        let (cluster, source) = (example_cluster(WORKERS), Source::new("import:towns").unwrap());
        let calls = towns(&[1_000; 16]).into_iter().map(|(src, dst)| Edge { src, dst, weight: 1, time: 0 });
        let calls = Vec::from_iter(calls.cycle().take(Limits::default().placed_rows_min as usize));
        let (host, rows) = (cluster.host(), if is_bulk { 250_000 } else { BATCH_UPDATES_MAX });
        cluster.block_on(async {
            let (reader, wait) = (Reader::connect(host.clone()).await.unwrap(), Duration::from_secs(600));
            reader.summary(Wanted { min_superstep: 1, min_cutoff: 0, wait }).await.unwrap();
            for (calls, seq) in calls.chunks(rows).zip((0..).step_by(rows)) {
                let record = if is_bulk {
                    let (chunk, object) = BulkChunk::pack(source.clone(), seq, calls);
                    host.store.put(&chunk.key(), object).await.unwrap();
                    Record::Bulk(chunk)
                } else {
                    Record::Batch(Batch::numbered(source.clone(), seq, calls.iter().copied().map(Change::Insert)))
                };
                host.updates.append(record.encode()).await.unwrap();
                host.runtime.sleep(Duration::from_millis(100)).await;
            }
            let first = reader.summary(Wanted { min_superstep: 0, min_cutoff: 1, wait }).await.unwrap();
            Summary::clone(&first.value)
        })
    }

    #[test]
    fn an_import_is_placed_in_its_first_result_whether_it_comes_in_chunks_or_in_batches() {
        for first in [true, false].map(first_result) {
            assert_eq!((first.moves, first.edges()), (0, towns(&[1_000; 16]).len() as u64));
            assert!(first.cut() < 0.06 && first.imbalance() < 1.04, "{} {}", first.cut(), first.imbalance());
        }
    }

    #[test]
    fn repeated_calls_take_no_more_memory_and_nor_do_edges_beyond_the_limit() {
        let arcs = in_memory(1, Settings::default(), async |mut peers| {
            let mut arcs = Vec::new();
            for (limit, people) in [(None, 100), (Some(1_000 * ARC_BYTES), u64::MAX)] {
                let mut partitioner = Partitioner::new(limit);
                for wave in 0..1_000 {
                    let edges = (100 * wave..100 * wave + 100).map(|id| (id % people, id % people + 1));
                    partitioner.add_edges(&mut peers, edges).await?;
                }
                arcs.push(partitioner.arcs.len());
                partitioner.finish(&mut peers).await?;
            }
            Ok(arcs)
        });
        assert!(arcs.as_ref().unwrap()[0].iter().all(|&arcs| arcs < 2_000), "{arcs:?}");
    }
}
