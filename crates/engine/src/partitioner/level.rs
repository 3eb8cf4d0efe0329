//! One level of the multilevel graph, spread over the workers.
//!
//! Nodes are spread by hash, so nearly every neighbour is remote, and mirrors would take more memory than the edges.
//! There are none. A worker tells each peer once which nodes it will want to hear of, arc by arc. From then on the peer
//! sends bare values in that order, and an arc need only say whose message to read next.

use tidewater_graph::Slot;

use super::messages::{MALFORMED, Node, Numbering, Replies, ask, received, send};
use crate::EpochError;
use crate::peers::{Peers, SendBuffers};

/// Nodes take their turns in this many batches. That keeps messages small, and neighbours seldom choose at once.
pub(super) const BATCHES: usize = 8;
/// So few arcs are not worth merging.
const UNMERGED_ARCS: usize = 64;

/// One end of an edge, kept by the home of that end.
#[derive(Clone, Copy)]
struct Arc {
    slot: Slot,
    other: Node,
    weight: u32,
}

/// The arcs of a level that is being collected. Parallel ones are merged whenever their number has doubled.
pub(super) struct Arcs {
    /// Each batch's arcs, and how many it had when they were last merged.
    batches: [(Vec<Arc>, usize); BATCHES],
    merge_weights: fn(u32, u32) -> u32,
}

impl Arcs {
    pub(super) fn new(merge_weights: fn(u32, u32) -> u32) -> Self {
        Self { batches: Default::default(), merge_weights }
    }

    pub(super) fn len(&self) -> u64 {
        self.batches.iter().map(|(arcs, _)| arcs.len() as u64).sum()
    }

    #[inline]
    pub(super) fn add(&mut self, slot: Slot, other: Node, weight: u32) {
        let batch = slot as usize % BATCHES;
        let (arcs, merged) = &mut self.batches[batch];
        arcs.push(Arc { slot, other, weight });
        if arcs.len() > 2 * *merged + UNMERGED_ARCS {
            self.merge(batch);
        }
    }

    fn merge(&mut self, batch: usize) {
        let (arcs, merged) = &mut self.batches[batch];
        let ends = |arc: &Arc| u64::from(arc.slot) << 32 | u64::from(arc.other);
        arcs.sort_by_key(ends);
        arcs.dedup_by(|arc, kept| {
            let is_parallel = ends(arc) == ends(kept);
            if is_parallel {
                kept.weight = (self.merge_weights)(kept.weight, arc.weight);
            }
            is_parallel
        });
        *merged = arcs.len();
    }

    /// One batch's arcs, merged and in the order of their slots.
    fn take(&mut self, batch: usize) -> Vec<Arc> {
        self.merge(batch);
        std::mem::take(&mut self.batches[batch]).0
    }
}

/// A label, and the load of all the nodes that have it.
pub(super) type Labelled = [u32; 2];

/// The edges from one node to those that have one label.
#[derive(Clone, Copy)]
pub(super) struct Rating {
    pub label: Node,
    /// The load of the nodes with that label.
    pub load: u32,
    pub weight: u32,
}

/// The nodes of one level whose home is this worker.
pub(super) struct Level {
    loads: Vec<u32>,
    batches: Vec<Batch>,
}

/// The arcs of every [`BATCHES`]th node.
struct Batch {
    /// The slot of each node that has arcs, and how many.
    degrees: Vec<(Slot, u32)>,
    /// For each arc, the home of its other end, and its weight.
    homes: Vec<u16>,
    weights: Vec<u32>,
    /// For each worker, the nodes here to which the arcs of its own batch lead.
    wanted: Vec<Vec<Slot>>,
}

impl Level {
    /// The finest level, whose arcs have a bit for each direction. Loads are as a partition counts them.
    pub(super) async fn of_vertices(peers: &mut Peers, count: Slot, arcs: Arcs) -> Result<Self, EpochError> {
        let mut level = Self::new(peers, vec![1; count as usize], arcs).await?;
        for Batch { degrees, weights, .. } in &mut level.batches {
            weights.iter_mut().for_each(|weight| *weight = weight.count_ones());
            let mut weights = weights.iter();
            for &(slot, degree) in &*degrees {
                level.loads[slot as usize] += weights.by_ref().take(degree as usize).sum::<u32>();
            }
        }
        Ok(level)
    }

    async fn new(peers: &mut Peers, loads: Vec<u32>, mut arcs: Arcs) -> Result<Self, EpochError> {
        let (numbering, mut batches) = (Numbering::of(peers), Vec::new());
        for batch in 0..BATCHES {
            let (arcs, mut buffers) = (arcs.take(batch), SendBuffers::default());
            arcs.iter().for_each(|arc| buffers.write_plain(numbering.home(arc.other), &numbering.slot(arc.other)));
            let mut wanted = vec![Vec::new(); peers.size()];
            received(&send(peers, buffers).await?).for_each(|(from, slot)| wanted[from].push(slot));
            wanted.iter_mut().for_each(Vec::shrink_to_fit);
            let mut slots = wanted.iter().flatten().chain(arcs.last().map(|arc| &arc.slot));
            if slots.any(|&slot| slot as usize >= loads.len()) {
                return Err(MALFORMED);
            }
            let runs = arcs.chunk_by(|one, next| one.slot == next.slot);
            batches.push(Batch {
                degrees: runs.map(|run| (run[0].slot, run.len() as u32)).collect(),
                homes: arcs.iter().map(|arc| numbering.home(arc.other) as u16).collect(),
                weights: arcs.iter().map(|arc| arc.weight).collect(),
                wanted,
            });
        }
        Ok(Self { loads, batches })
    }

    /// By slot.
    pub(super) fn loads(&self) -> &[u32] {
        &self.loads
    }

    /// Shows `visit` the slot of each node of a batch that has arcs, and its edges to each of its neighbours' labels.
    pub(super) async fn rate(
        &self,
        peers: &mut Peers,
        batch: usize,
        labels: &[Labelled],
        mut visit: impl FnMut(usize, &mut [Rating]),
    ) -> Result<(), EpochError> {
        let (Batch { degrees, homes, weights, wanted }, mut buffers) = (&self.batches[batch], SendBuffers::default());
        for (rank, slots) in wanted.iter().enumerate() {
            let values = Vec::from_iter(slots.iter().map(|&slot| labels[slot as usize]));
            buffers.to(rank).extend_from_slice(bytemuck::cast_slice(&values));
        }
        let inbox = send(peers, buffers).await?;
        let (mut replies, mut ratings) = (Replies::new(&inbox, peers.size()), Vec::new());
        let mut arcs = homes.iter().zip(weights);
        for &(slot, degree) in degrees {
            ratings.clear();
            for (&home, &weight) in arcs.by_ref().take(degree as usize) {
                let [label, load] = replies.next::<Labelled>(home.into())?;
                ratings.push(Rating { label, load, weight });
            }
            ratings.sort_unstable_by_key(|rating| rating.label);
            ratings.dedup_by(|rating, kept| {
                let is_same = rating.label == kept.label;
                if is_same {
                    (kept.weight, kept.load) = (kept.weight.saturating_add(rating.weight), kept.load.max(rating.load));
                }
                is_same
            });
            visit(slot as usize, &mut ratings);
        }
        Ok(())
    }

    /// The level that has a node for each cluster, and that node for each of the nodes here.
    pub(super) async fn contract(
        &self,
        peers: &mut Peers,
        clusters: &[Labelled],
    ) -> Result<(Self, Vec<Node>), EpochError> {
        let (numbering, rank, mut loads) = (Numbering::of(peers), peers.rank(), Vec::<u32>::new());
        let members = clusters.iter().zip(&self.loads).map(|(&[cluster, _], &load)| (cluster, load)).collect();
        let parents = ask(peers, members, self.loads.len(), |members| {
            let mut coarse_slots = vec![None; self.loads.len()];
            for (cluster, number) in members {
                let slot = *coarse_slots[*cluster].get_or_insert_with(|| {
                    loads.push(0);
                    loads.len() as Slot - 1
                });
                loads[slot as usize] = loads[slot as usize].saturating_add(*number);
                *number = numbering.node(rank, slot).expect("there are no more clusters than nodes");
            }
        });
        let parents = parents.await?;

        let (labels, mut arcs) =
            (Vec::from_iter(parents.iter().map(|&node| [node, 0])), Arcs::new(u32::saturating_add));
        for batch in 0..BATCHES {
            let mut buffers = SendBuffers::default();
            let forward = |slot: usize, ratings: &mut [Rating]| {
                let (home, coarse_slot) = (numbering.home(parents[slot]), numbering.slot(parents[slot]));
                for rating in ratings.iter().filter(|rating| rating.label != parents[slot]) {
                    buffers.write_plain(home, &[coarse_slot, rating.label, rating.weight]);
                }
            };
            self.rate(peers, batch, &labels, forward).await?;
            for (_, [slot, other, weight]) in received::<[u32; 3]>(&send(peers, buffers).await?) {
                arcs.add(slot, other, weight);
            }
        }
        Ok((Self::new(peers, loads, arcs).await?, parents))
    }
}
