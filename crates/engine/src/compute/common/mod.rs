//! Keeping each edge pair's count of common neighbours, before the programs' rounds.
//!
//! Only *eligible* vertices, with at most [`TRIANGLE_DEGREE_MAX`] neighbours, are in triangles. So for counting, an edge
//! pair comes or goes when it is made or removed, and also when one of its ends crosses that limit. For each such pair,
//! one end sends its neighbours, old and new, to the other end's owner: the end that crossed, or else the one with the
//! smaller id. That worker intersects the two lists, and sends the differences to the owners of the triangles' sides.
//!
//! That takes two exchanges. A large superstep or a full run takes more, since each carries a bounded part of the lists,
//! with the differences from the part before. The counts are kept in the graph, and follow its vertices through
//! migration and compaction, but are in no checkpoint: a full run starts from none, with every edge pair new.

mod eligibility;
mod intersect;
mod presence;
#[cfg(test)]
mod tests;

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{Partition, Slot};
use tidewater_model::{Rank, VertexId};
use tidewater_programs::TRIANGLE_DEGREE_MAX;

use self::eligibility::Eligibility;
use self::intersect::Intersector;
use self::presence::{ChangedPairs, Presence};
use super::wire::known_slot;
use crate::error::EpochError;
use crate::peers::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};
use crate::shard::Shard;

/// About what one neighbour takes in a list that is sent.
const NEIGHBOUR_BYTES: usize = 8;

/// One worker's side of counting.
#[derive(Default)]
pub(super) struct CommonNeighbours {
    eligibility: Eligibility,
}

/// How many vertices had their turn to send lists in one exchange.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Senders(u64);

impl Aggregate for Senders {
    const TAG: [u8; 4] = *b"comn";
}

impl CommonNeighbours {
    /// Brings the counts up to date with the shard's changes.
    pub(super) async fn update(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        shard.check_owners()?;
        shard.restore_common();
        let pairs = ChangedPairs::of(shard.partition());
        let senders = pairs.vertices(shard.partition());
        let neighbours_max =
            (peers.epoch().settings.limits.instalment_bytes_max / NEIGHBOUR_BYTES).max(TRIANGLE_DEGREE_MAX);

        let (mut waiting, mut crossed) = (&senders[..], Vec::new());
        let mut outbox = announce_crossings(&senders, &pairs, shard.partition(), peers.size());
        loop {
            let (count, local) = self.send_lists(waiting, neighbours_max, &pairs, shard.partition(), &mut outbox);
            waiting = &waiting[count..];
            outbox.add(Senders(count as u64));
            let inbox = peers.exchange(outbox).await?;

            for item in inbox.items(Channel::Crossings) {
                let (_, (id, change)) = item?;
                self.eligibility.note(id, change);
                crossed.push(id);
            }
            absorb_differences(shard, &inbox)?;
            if inbox.sum::<Senders>().0 == 0 {
                break;
            }
            let differences = self.intersect(&local, &pairs, shard.partition(), &inbox)?;
            outbox = distribute(differences, shard)?;
        }
        self.eligibility.settle(crossed.into_iter());
        Ok(())
    }

    /// Sends the lists of the first few `waiting` vertices, once to each worker that needs them. Returns how many had
    /// their turn, and those whose lists are needed here.
    fn send_lists(
        &self,
        waiting: &[Slot],
        neighbours_max: usize,
        pairs: &ChangedPairs,
        partition: &Partition,
        outbox: &mut Outbox,
    ) -> (usize, Vec<Slot>) {
        let (mut buffers, mut local, mut count, mut listed) = (SendBuffers::default(), Vec::new(), 0, 0);
        let (mut neighbours, mut ids) = (Vec::new(), Vec::new());
        for slot in partition.prefetching(waiting, |slot| partition.index().prefetch_id(slot)) {
            if listed >= neighbours_max {
                break;
            }
            count += 1;
            let has_crossed = list_neighbours(slot, pairs, partition, &mut neighbours).has_changed();
            for rank in self.recipients(slot, has_crossed, &neighbours, partition) {
                listed += neighbours.len();
                if rank == partition.rank() {
                    local.push(slot);
                } else {
                    ids.clear();
                    ids.extend(neighbours.iter().map(|&(other, pair)| (partition.id(other), pair)));
                    buffers.write(rank, &(partition.id(slot), &ids));
                }
            }
        }
        outbox.post(Channel::Neighbours, buffers);
        (count, local)
    }

    /// The workers that may need a vertex's list. Which of its neighbours have crossed the limit may not be known yet,
    /// so the receiver has the last word.
    fn recipients(
        &self,
        slot: Slot,
        has_crossed: bool,
        neighbours: &[(Slot, Presence)],
        graph: &Partition,
    ) -> Vec<Rank> {
        let is_asked = |id: VertexId| graph.id(slot) < id && self.eligibility.of(id) != Presence::Never;
        let asked =
            neighbours.iter().filter(|&&(other, pair)| has_crossed || pair.has_changed() && is_asked(graph.id(other)));
        let mut ranks = Vec::from_iter(asked.map(|&(other, _)| graph.place(other).owner()));
        ranks.sort_unstable();
        ranks.dedup();
        ranks
    }

    /// What the lists of some `local` vertices, and those that have come, do to the counts.
    fn intersect(
        &self,
        local: &[Slot],
        pairs: &ChangedPairs,
        partition: &Partition,
        inbox: &Inbox,
    ) -> Result<Vec<(Slot, Slot, i32)>, EpochError> {
        let (mut intersector, mut neighbours) = (Intersector::new(partition, pairs, &self.eligibility), Vec::new());
        for slot in partition.prefetching(local, |slot| partition.prefetch_vertex(slot)) {
            list_neighbours(slot, pairs, partition, &mut neighbours);
            intersector.add_list(slot, &mut neighbours);
        }
        for item in inbox.items::<(VertexId, Vec<(VertexId, Presence)>)>(Channel::Neighbours) {
            let ((_, (sender, ids)), index) = (item?, partition.index());
            index.prefetch(ids.iter().map(|&(id, _)| id), drop);
            neighbours.clear();
            // A vertex that is not known here neither is nor was a neighbour of any vertex here.
            neighbours.extend(ids.into_iter().filter_map(|(id, pair)| Some((index.slot(id)?, pair))));
            intersector.add_list(known_slot(index, sender)?, &mut neighbours);
        }
        Ok(intersector.finish())
    }
}

/// Tells every worker of the vertices that have crossed the limit.
fn announce_crossings(slots: &[Slot], pairs: &ChangedPairs, partition: &Partition, workers: usize) -> Outbox {
    let mut buffers = SendBuffers::default();
    for &slot in slots {
        let change = pairs.eligibility(slot, partition);
        if change.has_changed() {
            (0..workers).for_each(|rank| buffers.write(rank, &(partition.id(slot), change)));
        }
    }
    Outbox::of(Channel::Crossings, buffers)
}

/// Fills `list` with the neighbours that a vertex had or has while it is eligible, and returns when that is. So no list
/// is longer than twice the limit.
fn list_neighbours(
    slot: Slot,
    pairs: &ChangedPairs,
    partition: &Partition,
    list: &mut Vec<(Slot, Presence)>,
) -> Presence {
    let eligible = pairs.eligibility(slot, partition);
    list.clear();
    if eligible != Presence::Never {
        pairs.for_each_neighbour(slot, partition, |other, pair| {
            list.extend((pair & eligible != Presence::Never).then_some((other, pair & eligible)));
        });
    }
    eligible
}

/// Applies the differences at the ends that are here, and addresses the rest to their owners.
fn distribute(differences: Vec<(Slot, Slot, i32)>, shard: &mut Shard) -> Result<Outbox, EpochError> {
    let mut buffers = SendBuffers::default();
    for (slot, other, difference) in differences {
        let partition = shard.partition();
        if partition.owns(slot) {
            shard.add_common(slot, other, difference)?;
        } else {
            buffers.write(partition.place(slot).owner(), &(partition.id(slot), partition.id(other), difference));
        }
    }
    Ok(Outbox::of(Channel::Common, buffers))
}

fn absorb_differences(shard: &mut Shard, inbox: &Inbox) -> Result<(), EpochError> {
    for batch in inbox.batches::<(VertexId, VertexId, i32)>(Channel::Common) {
        let (_, batch) = batch?;
        shard.partition().prefetch_for_change(batch.iter().flat_map(|&(id, other, _)| [id, other]));
        for (id, other, difference) in batch {
            let index = shard.partition().index();
            shard.add_common(known_slot(index, id)?, known_slot(index, other)?, difference)?;
        }
    }
    Ok(())
}
