//! Sharing out the lost shares that no replacement takes. It is a migration whose sender is a copy.
//!
//! A share is cut into runs of an order in which neighbours lie close together, so its communities stay together.

use std::sync::Arc;

use itertools::Itertools;
use tidewater_exchange::slices::Waiting;
use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_lanes::{MigratedVertex, Place, Slot, Store, Tie, VertexRef};
use tidewater_model::Rank;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;

use crate::apply::Shard;
use crate::migrate::LeavingOrder;

/// About what a vertex takes while it is packed, for each unit of its load.
const PACKED_BYTES_PER_LOAD: u64 = 16;
/// In each turn, a share gives up this many runs, far apart, so that all of its heirs have work.
const RUNS_PER_TURN: usize = 64;

/// What has been lost. Every worker must have the same.
#[derive(Clone, Debug)]
pub struct Loss {
    /// The term of the stable superstep.
    pub before: Arc<Epoch>,
    /// The workers that still have that superstep, in ascending order.
    pub survivors: Vec<Rank>,
    /// Each rank whose share no replacement takes, with the worker that has loaded that.
    pub orphans: Vec<(Rank, Rank)>,
}

impl Loss {
    /// Whether the worker of this rank has gone, or has begun again with nothing.
    #[inline]
    pub fn has_lost(&self, rank: Rank) -> bool {
        self.survivors.binary_search(&rank).is_err()
    }
}

/// Some shares are laid end to end, and that line is cut into one piece for each worker.
#[derive(Clone, Copy)]
pub struct Line {
    /// Which of them this one is.
    pub position: usize,
    /// How many there are.
    pub partitions: usize,
    /// How many pieces they make.
    pub workers: usize,
}

impl Line {
    /// Which piece has the vertex that comes after `before` of this share's `total` load.
    pub fn owner(self, before: u64, total: u64) -> usize {
        ((self.position as u64 * total + before) * self.workers as u64 / (self.partitions as u64 * total)) as usize
    }
}

/// The shares that one worker has loaded for others. Their vertices' places are where those are to go.
pub struct Orphans(Vec<Orphan>);

struct Orphan {
    store: Store,
    order: Vec<Slot>,
    load: u64,
}

impl Orphans {
    /// Decides where their vertices go, and tells the workers that mirror those.
    pub fn place(stores: Vec<Store>, peers: &Peers, loss: &Loss, outbox: &mut Outbox) -> Self {
        let (lanes, heirs) = (peers.lanes(), Vec::from_iter(peers.epoch().staying_ranks()));
        let reader_of = |rank: Rank| loss.orphans.iter().find(|it| it.0 == rank).map_or(rank, |it| it.1);
        let place = |mut store: Store| {
            let position = loss.orphans.iter().position(|it| it.0 == store.rank()).expect("it is an orphan");
            let line = Line { position, partitions: loss.orphans.len(), workers: heirs.len() };
            let order = Vec::from_iter(LeavingOrder::default().step(&store));
            let (load, mut before) = (order.iter().map(|&slot| store.load(slot)).sum(), 0);
            for &slot in &order {
                let place = Place::new(heirs[line.owner(before, load)], store.head(slot).place().is_hub());
                before += store.load(slot);
                store.lane_mut(slot).set_place(slot, place);
            }
            let announcements = lanes.map(store.lanes(), |_, lane| {
                let (mut buffers, mut audience) = (SendBuffers::default(), Vec::new());
                for slot in store.prefetching(&Vec::from_iter(lane.owned()), |slot| store.fetch_head(slot)) {
                    let mirrors = lane.ties(slot).others().iter().map(|&it| store.head(it)).filter(|it| !it.is_owned());
                    audience.extend(mirrors.map(|mirror| reader_of(mirror.place().owner())));
                    audience.sort_unstable();
                    audience.drain(..).dedup().for_each(|rank| buffers.write(rank, &lane.head(slot).vertex_ref()));
                }
                buffers
            });
            outbox.post_all(Channel::Moves, announcements);
            Orphan { store, order, load }
        };
        Self(stores.into_iter().map(place).collect())
    }

    /// Takes in where the vertices of other orphans go.
    pub fn absorb_places(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        for Orphan { store, .. } in &mut self.0 {
            for item in inbox.items(Channel::Moves) {
                let (_, VertexRef { id, place }) = item?;
                store.find(id).into_iter().for_each(|slot| store.lane_mut(slot).set_place(slot, place));
            }
        }
        Ok(())
    }

    /// Sends the vertices in turns, since they are larger packed. Returns the slots of those that have come here.
    pub async fn share_out(self, peers: &mut Peers, shard: &mut Shard) -> Result<Vec<Slot>, EpochError> {
        let bytes = self.0.iter().map(|it| it.load * PACKED_BYTES_PER_LOAD + it.store.bytes().activities as u64);
        let turn_bytes = peers.epoch().settings.limits.instalment_bytes_max as u64 * peers.lanes().count() as u64;
        let turns = bytes.sum::<u64>().div_ceil(turn_bytes.min(peers.memory().buffer_bytes_max())) as usize;
        let mut adopted = Vec::new();
        for turn in 0.. {
            let mut outbox = Outbox::default();
            for Orphan { store, order, .. } in self.0.iter().filter(|_| turn < turns) {
                let runs = order.chunks(order.len() / (turns * RUNS_PER_TURN) + 1).skip(turn).step_by(turns);
                let (slots, lanes) = (Vec::from_iter(runs.flatten().copied()), peers.lanes());
                let packed = lanes.map(0..lanes.count(), |lane, _| pack(store, &slots[lanes.share(lane, slots.len())]));
                outbox.post_all(Channel::MigratedEdges, packed);
            }
            outbox.add(Waiting((turn + 1 < turns).into()));
            let inbox = shard.store().serving(peers.exchange_in_bulk(outbox)).await?;
            adopted.extend(shard.receive_vertices(&inbox)?);
            if inbox.sum::<Waiting>().0 == 0 {
                break;
            }
        }
        Ok(adopted)
    }
}

/// Addresses some vertices of a share that has been loaded for others to the workers that their places name.
pub fn pack(store: &Store, slots: &[Slot]) -> SendBuffers {
    let mut buffers = SendBuffers::default();
    for slot in store.prefetching(slots, |slot| store.fetch_head(slot)) {
        let (lane, head) = (store.lane(slot), store.head(slot));
        lane.check(slot);
        let neighbour = |tie: Tie| (store.head(tie.other).check().vertex_ref(), lane.edge_pair(slot, tie));
        let (neighbours, activity) = (lane.ties(slot).iter().map(neighbour).collect(), lane.stored(slot).to_vec());
        let vertex =
            MigratedVertex { vertex: head.vertex_ref(), mark: head.mark(), neighbours, common: Vec::new(), activity };
        buffers.write(head.place().owner(), &vertex);
    }
    buffers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_gives_every_worker_one_piece_of_equal_load() {
        let owners = |position| (0..3).map(move |before| Line { position, partitions: 2, workers: 3 }.owner(before, 3));
        assert!(owners(0).chain(owners(1)).eq([0, 0, 1, 1, 2, 2]));
    }
}
