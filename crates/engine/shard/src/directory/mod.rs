//! Who owns each of the vertices whose home is this worker, and the way of updates through the homes to those owners.
//!
//! No node has a map of all vertices. A home's own map is split among its lanes, by a hash of the id.

mod call_records;
mod checksums;
mod imports;
mod mark_notes;
mod part;
mod reports;
mod routed;
mod table;
mod updates;

use std::sync::Arc;

use tidewater_exchange::sorting::{Sorter, ahead};
use tidewater_exchange::{Channel, Inbox, Outbox, SendBuffers};
use tidewater_graph::{CannotUndo, Place, UndoStep, VertexRef};
use tidewater_host::{Lanes, Post};
use tidewater_model::{Rank, VertexId};
use tidewater_placement::Strategy;
use tidewater_placement::partitioner::{Hints, share_of};
use tidewater_protocol::epoch::{Epoch, Homes};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::WorkerReport;

pub use self::call_records::send_call_record;
pub(crate) use self::call_records::{RoutedCall, without_insert};
pub use self::checksums::Checksums;
pub(crate) use self::imports::answers_by_lane;
pub use self::mark_notes::MarkNotes;
use self::part::{Part, Plan};
pub use self::reports::Now;
pub(crate) use self::reports::{Unfinished, expiry_part_edges_max, load_report, post_conditions};
pub use self::routed::PackedPlace;
pub use self::routed::address;
pub(crate) use self::routed::{RoutedExpiry, RoutedUpdate};
pub(crate) use self::updates::Addressed;
use crate::limits::directory::JOIN_LOAD_PERCENT_MAX;

/// What a new vertex is expected to weigh by the end of its first superstep.
const NEWCOMER_LOAD: u64 = 8;

pub(crate) struct Directory {
    rank: Rank,
    members: Members,
    lanes: Lanes,
    parts: Vec<Part>,
    updates: Sorter<RoutedUpdate>,
    calls: Sorter<RoutedCall>,
}

/// The workers of a term.
struct Members {
    homes: Homes,
    /// The rank of each. Hints and reports name workers by their positions here.
    ranks: Vec<Rank>,
    /// Those that are not draining.
    staying_ranks: Vec<Rank>,
    /// Whether a new vertex may go to another worker than its home.
    may_be_joined: bool,
}

impl Members {
    fn of(epoch: &Epoch) -> Self {
        Self {
            homes: epoch.homes(),
            ranks: epoch.ranks().collect(),
            staying_ranks: epoch.staying_ranks().collect(),
            may_be_joined: epoch.settings.placement != Strategy::Hash,
        }
    }
}

impl Directory {
    pub(crate) fn new(epoch: &Epoch, rank: Rank, lanes: &Lanes) -> Self {
        Self {
            rank,
            members: Members::of(epoch),
            lanes: lanes.clone(),
            parts: (0..lanes.count()).map(|_| Part::new(rank)).collect(),
            updates: Sorter::new(lanes),
            calls: Sorter::new(lanes),
        }
    }

    #[inline]
    pub(crate) fn homes(&self) -> &Homes {
        &self.members.homes
    }

    /// Goes by a new term from now on, and sends the entries that have another home in it, for [`Directory::absorb`].
    pub(crate) fn send_buckets(&mut self, epoch: &Epoch, outbox: &mut Outbox) {
        self.members = Members::of(epoch);
        let (rank, homes) = (self.rank, &self.members.homes);
        let leaving = self.lanes.map(&mut self.parts, |_, part| {
            part.set_vacancies(std::iter::empty());
            let mut buffers = SendBuffers::default();
            for entry in Vec::from_iter(part.entries().filter(|entry| homes.of(entry.id) != rank)) {
                buffers.write(homes.of(entry.id), &entry);
                part.set(entry.id, None);
            }
            buffers
        });
        outbox.post_all(Channel::Places, leaving);
    }

    /// The wrapping sum of [`owner_checksum`](tidewater_graph::owner_checksum) over the entries.
    fn checksum(&self) -> u64 {
        self.parts.iter().map(Part::checksum).fold(0, u64::wrapping_add)
    }

    pub(crate) fn find(&self, id: VertexId) -> Option<Place> {
        self.parts[share_of(id, self.parts.len())].find(id)
    }

    /// Makes room for about so many vertices.
    pub(crate) fn reserve(&mut self, count: usize) {
        self.lanes.each(&mut self.parts, |_, part| part.reserve(count / self.lanes.count()));
    }

    /// Has new vertices go where these hints say, or stops that.
    pub(crate) fn follow(&mut self, hints: Option<Hints>) {
        let plan = hints.map(|hints| Arc::new(Plan { hints, ranks: self.members.ranks.clone() }));
        self.parts.iter_mut().for_each(|part| part.follow(plan.clone()));
    }

    /// Shares each worker's spare room among the homes and their parts, so that newcomers cannot all pick the same worker.
    pub(crate) fn allot_vacancies(&mut self, workers: &[WorkerReport]) {
        let Members { homes, ranks, staying_ranks, may_be_joined: true } = &self.members else { return };
        let staying = staying_ranks.len() as u64;
        let mean = workers.iter().map(|worker| worker.share.load).sum::<u64>() / staying;
        let mut by_rank = vec![0; homes.count()];
        for (rank, worker) in ranks.iter().zip(workers).filter(|(rank, _)| staying_ranks.binary_search(rank).is_ok()) {
            let room = (mean * JOIN_LOAD_PERCENT_MAX / 100).saturating_sub(worker.share.load);
            by_rank[*rank] = room.div_ceil(staying * NEWCOMER_LOAD) as usize;
        }
        for (lane, part) in self.parts.iter_mut().enumerate() {
            part.set_vacancies(by_rank.iter().map(|&vacancies| self.lanes.share(lane, vacancies).len() as u64));
        }
    }

    /// Takes in the new places on a channel, which may be meant for mirrors too, and forgets the vertices that vanished.
    pub(crate) fn absorb(&mut self, channel: Channel, inbox: &Inbox) -> Result<(), EpochError> {
        let Self { rank, members: Members { homes, .. }, lanes, parts, .. } = self;
        if inbox.bytes(channel) + inbox.bytes(Channel::Vanished) == 0 {
            parts.iter_mut().for_each(Part::shrink);
            return Ok(());
        }
        let (mut placed, mut vanished) = (Post::new(lanes), Post::new(lanes));
        lanes.try_each(placed.senders().zip(vanished.senders()), |lane, (placed, vanished)| {
            for item in inbox.shared_items::<VertexRef>(channel, lanes, lane) {
                let (_, vertex) = item?;
                if homes.of(vertex.id) == *rank {
                    placed.send(share_of(vertex.id, lanes.count()), vertex);
                }
            }
            for item in inbox.shared_items::<VertexId>(Channel::Vanished, lanes, lane) {
                let (_, id) = item?;
                vanished.send(share_of(id, lanes.count()), id);
            }
            Ok::<_, EpochError>(())
        })?;
        lanes.each(parts, |lane, part| {
            let places = placed.to(lane).map(|vertex| (vertex.id, Some(vertex.place)));
            for (step, next) in ahead(places.chain(vanished.to(lane).map(|&id| (id, None)))) {
                next.into_iter().for_each(|(id, _)| part.prefetch(id));
                step.into_iter().for_each(|(id, place)| part.set(id, place));
            }
            part.shrink();
        });
        Ok(())
    }

    pub(crate) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.parts.iter_mut().try_for_each(|part| part.undo_step(step))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_placement::LoadReport;

    use super::*;

    #[test]
    fn a_new_vertex_joins_its_neighbour_only_while_that_worker_has_room() {
        let mut directory = Directory::new(&Epoch::on_machines(0..2), 0, &Lanes::in_turn(1));
        let report =
            |load| WorkerReport { share: LoadReport { load, ..LoadReport::default() }, ..WorkerReport::default() };
        directory.allot_vacancies(&[report(120), report(80)]);
        let directory = &mut directory.parts[0];
        assert_eq!(directory.find_or_place(9, Some(Place::new(1, true))).owner(), 0, "nobody joins a hub");
        let owners = [1, 2, 3, 1].map(|id| directory.find_or_place(id, Some(Place::new(1, false))).owner());
        assert_eq!(owners, [1, 1, 0, 1]);
    }
}
