//! Keeping each edge pair's count of common neighbours, for the programs' rounds.
//!
//! Only *eligible* vertices, which are within the [`TriangleLimit`], are in triangles. So for counting, an edge
//! pair comes or goes when it is made or removed, and also when one of its ends crosses that limit. For each such pair,
//! one end sends its neighbours, old and new, to the other end's owner: the end that crossed, or else the one that
//! [precedes]. That worker intersects the two lists, and sends the differences to the owners of the triangles' sides.
//!
//! That takes two exchanges, of which the first is shared with the programs' starting values, since those see no counts.
//! A large superstep or a full run takes more, since each carries a bounded part of the lists,
//! with the differences from the part before. The counts are kept in the graph, and follow its vertices through
//! migration and compaction, but are in no checkpoint: a full run starts from none, with every edge pair new.
//! It uses lists only for the triangles whose corners are on three workers, and `local.rs` counts the rest.

mod adoption;
mod eligibility;
mod intersect;
mod local;
mod presence;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use itertools::Itertools;
use tidewater_graph::{PREFETCH_BATCH, Partition, Renumbering, Slot};
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{TRIANGLE_DEGREE_MAX, TriangleLimit};
use tidewater_protocol::error::EpochError;

use self::eligibility::Eligibility;
use self::intersect::{Difference, Intersector, is_counted_locally, precedes};
use self::local::LocalTriangles;
pub(crate) use self::presence::Presence;
use self::presence::{ChangedPairs, ChangedVertex};
use super::wire::known_slot;
use crate::exchange::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};
use crate::shard::Shard;

/// About what one neighbour takes in a list that is sent.
const NEIGHBOUR_BYTES: usize = 8;
/// A difference takes as much as so many of those.
const DIFFERENCE_WORK: usize = 2;

/// The ids of so many lists are looked up together, whoever sent them.
const LISTS_IN_BATCH: usize = 8;

/// One worker's side of counting.
pub(super) struct CommonNeighbours {
    eligibility: Eligibility,
}

/// A superstep's counting, between two of its exchanges.
pub(super) struct Counting {
    pairs: ChangedPairs,
    /// The vertices whose lists have yet to be sent.
    waiting: std::vec::IntoIter<Slot>,
    /// Those whose turn has come and whose lists are needed here, and for each, one vertex that needs it.
    local: (Vec<Slot>, Vec<Slot>),
    /// How many neighbours are looked at for one exchange.
    work_max: usize,
}

/// How many vertices had their turn to send lists in one exchange, and how many workers have other counts left to send.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Senders(u64);

impl Aggregate for Senders {
    const TAG: [u8; 4] = *b"comn";
}

impl CommonNeighbours {
    pub(super) fn new(limit: TriangleLimit) -> Self {
        Self { eligibility: Eligibility::new(limit) }
    }

    /// Brings the counts up to date with the shard's changes, in exchanges of its own.
    pub(super) async fn update(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        let mut outbox = Outbox::default();
        let counting = self.begin(peers, shard, &mut outbox)?;
        let inbox = peers.exchange(outbox).await?;
        self.finish(counting, inbox, peers, shard).await
    }

    /// Adds to an exchange that others have a use for too. Its inbox must go to [`CommonNeighbours::finish`].
    pub(super) fn begin(
        &mut self,
        peers: &Peers,
        shard: &mut Shard,
        outbox: &mut Outbox,
    ) -> Result<Counting, EpochError> {
        shard.check_owners()?;
        shard.restore_common();
        let (partition, mut notices, mut senders) = (shard.partition(), SendBuffers::default(), Vec::new());
        let pairs = ChangedPairs::of(partition, self.eligibility.limit());
        pairs.for_each_vertex(partition, |vertex, ahead| {
            for &(slot, other, _) in ahead {
                partition.prefetch_degree(slot);
                self.eligibility.prefetch(slot);
                self.eligibility.prefetch(other);
            }
            self.eligibility.announce(&vertex, partition, &mut notices);
        });
        outbox.post(Channel::Crossings, notices);
        pairs.for_each_vertex(partition, |vertex, ahead| {
            for &(slot, other, _) in ahead {
                partition.prefetch_place(other);
                if !partition.owns(other) {
                    [slot, other].into_iter().for_each(|end| partition.index().prefetch_id(end));
                }
            }
            if self.may_send(&vertex, partition) {
                senders.push(vertex.slot);
            }
        });

        let work_max = (peers.epoch().settings.limits.instalment_bytes_max / NEIGHBOUR_BYTES).max(TRIANGLE_DEGREE_MAX);
        let mut counting = Counting { pairs, waiting: senders.into_iter(), local: Default::default(), work_max };
        self.send_lists(&mut counting, partition, outbox);
        Ok(counting)
    }

    /// Takes in the first exchange, and makes the rest.
    pub(super) async fn finish(
        &mut self,
        mut counting: Counting,
        mut inbox: Inbox,
        peers: &mut Peers,
        shard: &mut Shard,
    ) -> Result<(), EpochError> {
        self.eligibility.absorb(shard.partition(), &inbox)?;
        let is_full_run = shard.partition().changes().is_everything();
        let mut local = if is_full_run { self.count_locally(peers, shard)? } else { LocalTriangles::default() };
        let mut is_unfinished = is_full_run || inbox.sum::<Senders>().0 > 0;
        while is_unfinished {
            let mut differences = self.intersect(&counting, shard.partition(), &inbox)?;
            let has_more = local.take_cut(counting.work_max / DIFFERENCE_WORK, &mut differences);
            let mut outbox = send_remote(&mut differences, shard.partition());
            outbox.add(Senders(has_more.into()));
            self.send_lists(&mut counting, shard.partition(), &mut outbox);
            inbox = peers.exchange(outbox).await?;
            receive_differences(&mut differences, shard.partition(), &inbox)?;
            // A stable sort leaves each vertex's differences in the order of its neighbours, if they were.
            differences.sort_by_key(|&(slot, ..)| slot);
            shard.add_common(&differences)?;
            is_unfinished = inbox.sum::<Senders>().0 > 0;
        }
        self.eligibility.settle();
        Ok(())
    }

    /// Sends what departing vertices will need at their new places.
    pub(super) fn pack(&self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        self.eligibility.pack(departing, partition, outbox);
    }

    /// Takes in what [`CommonNeighbours::pack`] sent, once the vertices have arrived.
    pub(super) fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.eligibility.unpack(partition, inbox)
    }

    pub(super) fn compact(&mut self, renumbering: &Arc<Renumbering>) {
        self.eligibility.compact(renumbering);
    }

    pub(super) fn continue_compaction(&mut self, partition: &Partition, budget: &mut usize) {
        self.eligibility.continue_compaction(partition, budget);
    }

    fn count_locally(&self, peers: &Peers, shard: &mut Shard) -> Result<LocalTriangles, EpochError> {
        peers.memory().ensure_room_unless_small(LocalTriangles::bytes(shard.partition()))?;
        let local = LocalTriangles::count(shard.partition(), &self.eligibility);
        let mut counts = Vec::new();
        for slot in 0..shard.partition().index().slot_count() {
            local.counts_of(slot, shard.partition(), &mut counts);
            if counts.iter().any(|&count| count > 0) {
                shard.set_all_common(slot, &counts);
            }
        }
        Ok(local)
    }

    /// Whether a vertex has neighbours on two other workers.
    fn spans_three_workers(slot: Slot, partition: &Partition) -> bool {
        let neighbours = partition.neighbour_slice(slot);
        !neighbours
            .slots()
            .filter(|&other| !partition.owns(other))
            .map(|other| partition.place(other).owner())
            .all_equal()
    }

    /// Whether anyone may need a vertex's list.
    fn may_send(&self, vertex: &ChangedVertex, partition: &Partition) -> bool {
        match self.eligibility.of(vertex.slot) {
            Presence::Never => false,
            Presence::Gone | Presence::New => true,
            Presence::Kept if partition.changes().is_everything() => Self::spans_three_workers(vertex.slot, partition),
            Presence::Kept => vertex.changed_neighbours().any(|other| self.is_asked(vertex.slot, other, partition)),
        }
    }

    /// Whether a changed edge pair may be the task of an end that has not crossed the limit. A new mirror passes for
    /// eligible until its owner is heard, so the receiver has the last word. But a hub had too many neighbours when the
    /// superstep began, except in a full run.
    #[inline]
    fn is_asked(&self, slot: Slot, other: Slot, partition: &Partition) -> bool {
        self.eligibility.of(other) == Presence::Kept
            && (!partition.place(other).is_hub() || partition.changes().is_everything())
            && precedes(slot, other, partition)
    }

    /// Sends the lists of the next few waiting vertices, once to each worker that needs them.
    fn send_lists(&self, counting: &mut Counting, partition: &Partition, outbox: &mut Outbox) {
        let (mut buffers, mut remote, mut count, mut work) = (SendBuffers::default(), Vec::new(), 0, 0);
        let (mut asked, is_full_run) = (Vec::<(Rank, Slot)>::new(), partition.changes().is_everything());
        counting.local = Default::default();
        while work < counting.work_max
            && let Some(slot) = counting.waiting.next()
        {
            let (vertex, eligible) = (counting.pairs.at(slot), self.eligibility.of(slot));
            let mut ask = |other| {
                if !is_counted_locally(other, partition)
                    && (eligible.has_changed() || self.is_asked(slot, other, partition))
                {
                    asked.push((partition.place(other).owner(), other));
                }
            };
            match (is_full_run, eligible) {
                (true, Presence::Gone) => {}
                (false, Presence::Kept) => vertex.changed_neighbours().for_each(ask),
                _ => vertex.for_each_neighbour(partition, &mut ask),
            }
            let pairs = asked.len();
            asked.sort_unstable();
            asked.dedup_by_key(|&mut (rank, _)| rank);
            // Each pair can give a difference for each neighbour, except in a full run, where only the lists take room.
            let lists = if is_full_run { asked.len() } else { pairs };
            work += lists * partition.degree(slot).clamp(1, TriangleLimit::DEGREE_MAX);
            count += 1;
            for (rank, other) in asked.drain(..) {
                if rank == partition.rank() {
                    counting.local.0.push(slot);
                    counting.local.1.push(other);
                } else {
                    remote.push((slot, rank));
                }
            }
        }

        let (slots, mut neighbours) = (Vec::from_iter(remote.iter().map(|&(slot, _)| slot)), Vec::new());
        for (slot, (_, rank)) in partition.prefetching(&slots, |slot| partition.index().prefetch_id(slot)).zip(remote) {
            self.list_neighbours(&counting.pairs.at(slot), partition, &mut neighbours, |other| partition.id(other));
            buffers.write(rank, &(partition.id(slot), &neighbours));
        }
        outbox.post(Channel::Neighbours, buffers);
        outbox.add(Senders(count));
    }

    /// Fills `list` with the neighbours that a vertex had or has while it is eligible. So no list is longer than twice
    /// the limit.
    fn list_neighbours<Name>(
        &self,
        vertex: &ChangedVertex,
        partition: &Partition,
        list: &mut Vec<(Name, Presence)>,
        name: impl Fn(Slot) -> Name,
    ) {
        let eligible = self.eligibility.of(vertex.slot);
        list.clear();
        vertex.for_each_neighbour(partition, |other| {
            let pair = vertex.pair_with(other) & eligible;
            if pair != Presence::Never && !is_counted_locally(other, partition) {
                list.push((name(other), pair));
            }
        });
    }

    /// What the lists that are needed here, and those that have come, do to the counts.
    fn intersect(
        &self,
        counting: &Counting,
        partition: &Partition,
        inbox: &Inbox,
    ) -> Result<Vec<Difference>, EpochError> {
        let Counting { pairs, local: (senders, receivers), .. } = counting;
        let (mut intersector, mut neighbours) = (Intersector::new(partition, pairs, &self.eligibility), Vec::new());
        for (slot, _) in partition.prefetching(senders, drop).zip(partition.prefetching(receivers, drop)) {
            self.list_neighbours(&pairs.at(slot), partition, &mut neighbours, |other| other);
            intersector.add_list(slot, &neighbours);
        }
        let index = partition.index();
        let mut ends = Vec::new();
        let mut receivers = Vec::new();
        for lists in &inbox.items::<(VertexId, Vec<(VertexId, Presence)>)>(Channel::Neighbours).chunks(LISTS_IN_BATCH) {
            let lists: Vec<_> = lists.map_ok(|(_, list)| list).try_collect()?;
            index.prefetch(lists.iter().flat_map(|(sender, ids)| ids.iter().map(|&(id, _)| id).chain([*sender])), drop);
            neighbours.clear();
            for (sender, ids) in lists {
                if ids.len() > 2 * TriangleLimit::DEGREE_MAX {
                    return Err(FormatError::Malformed("list of neighbours").into());
                }
                let start = neighbours.len();
                // A vertex that is not known here neither is nor was a neighbour of any vertex here.
                neighbours.extend(ids.iter().filter_map(|&(id, pair)| Some((index.slot(id)?, pair))));
                ends.push((known_slot(index, sender)?, start..neighbours.len()));
            }
            receivers.clear();
            receivers.extend(neighbours.iter().filter(|it| it.1.has_changed() && partition.owns(it.0)).map(|it| it.0));
            partition.prefetch_lists(&receivers);
            ends.drain(..).for_each(|(sender, list)| intersector.add_list(sender, &neighbours[list]));
        }
        Ok(intersector.finish())
    }
}

/// Takes out the differences for vertices that are not here, and addresses them to their owners.
fn send_remote(differences: &mut Vec<Difference>, partition: &Partition) -> Outbox {
    let mut buffers = SendBuffers::default();
    for (slot, other, difference) in differences.extract_if(.., |&mut (slot, ..)| !partition.owns(slot)) {
        buffers.write(partition.place(slot).owner(), &(partition.id(slot), partition.id(other), difference));
    }
    Outbox::of(Channel::Common, buffers)
}

fn receive_differences(
    differences: &mut Vec<Difference>,
    partition: &Partition,
    inbox: &Inbox,
) -> Result<(), EpochError> {
    let index = partition.index();
    let items: Vec<_> =
        inbox.items::<(VertexId, VertexId, i32)>(Channel::Common).map_ok(|(_, item)| item).try_collect()?;
    for batch in items.chunks(PREFETCH_BATCH) {
        index.prefetch(batch.iter().flat_map(|&(id, other, _)| [id, other]), drop);
        for &(id, other, difference) in batch {
            differences.push((known_slot(index, id)?, known_slot(index, other)?, difference));
        }
    }
    Ok(())
}
