//! Sharing out the partitions of a checkpoint that no worker takes over whole.
//!
//! Such a partition is cut into runs of an order in which neighbours lie close together, so its
//! communities stay together. Scattered by a hash, each vertex would bring a mirror for every one of its neighbours.

use bytemuck::{Pod, Zeroable};
use itertools::Itertools;
use tidewater_exchange::{Aggregate, Channel, Outbox, Peers, SendBuffers};
use tidewater_lanes::{Lane, Place, Store, VertexRef};
use tidewater_model::Rank;
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::PACKED_VERTEX_BYTES;
use tidewater_shard::Shard;
use tidewater_shard::migrate::LeavingOrder;
use tidewater_shard::orphans::{Line, pack};

/// Packed vertices are larger than the graph that they come from, so they are sent in up to this many turns.
const TURNS: usize = 16;
/// In each turn, a partition gives up this many runs of slots, far apart, so that all of its heirs have work.
const RUNS_PER_TURN: usize = 64;

/// The partitions that one worker has read on behalf of others. Their vertices' places are where those are to go.
#[derive(Default)]
pub(crate) struct Redistribution {
    graphs: Vec<Store>,
    /// Those places, for the workers that hold mirrors of the vertices.
    announcements: SendBuffers,
}

/// How many workers have vertices for later turns.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Unfinished(u64);

impl Aggregate for Unfinished {
    const TAG: [u8; 4] = *b"hand";
}

impl Redistribution {
    /// Adds a partition whose vertices all go to their homes, as every other's do.
    pub(super) fn add_by_homes(&mut self, mut graph: Store, homes: &Homes) {
        for lane in graph.lanes_mut() {
            for slot in Vec::from_iter(lane.slots()) {
                lane.set_place(slot, Place::new(homes.of(lane.head(slot).id()), false));
            }
        }
        self.graphs.push(graph);
    }

    /// Adds a partition that is left over. `reader_of` says who has read each old partition, and `new_owner` what
    /// becomes of a mirror, unless another redistribution announces otherwise.
    pub(super) fn add_in_runs(
        &mut self,
        mut graph: Store,
        line: Line,
        reader_of: impl Fn(Rank) -> Option<Rank>,
        new_owner: impl Fn(VertexRef) -> Rank,
    ) {
        let total = graph.owned().map(|slot| graph.load(slot)).sum();
        let mut before = 0;
        let mut places = Vec::new();
        let mut audience = Vec::new();
        for slot in LeavingOrder::default().step(&graph) {
            let place = Place::new(line.owner(before, total), false);
            before += graph.load(slot);
            places.push((slot, place));

            let mirrors = graph.neighbours(slot).map(|(other, _)| graph.head(other)).filter(|it| !it.is_owned());
            audience.extend(mirrors.filter_map(|mirror| reader_of(mirror.place().owner())));
            audience.sort_unstable();
            audience.dedup();
            let vertex = VertexRef { id: graph.head(slot).id(), place };
            audience.drain(..).for_each(|rank| self.announcements.write(rank, &vertex));
        }
        graph.reassign(graph.rank(), new_owner);
        places.into_iter().for_each(|(slot, place)| graph.lane_mut(slot).set_place(slot, place));
        self.graphs.push(graph);
    }

    /// Tells everyone where the vertices go, and sends them there. Every worker calls this, and `shard` gets its share.
    pub(crate) async fn carry_out(self, peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        let Self { mut graphs, announcements } = self;
        let inbox = peers.exchange(Outbox::of(Channel::Moves, announcements)).await?;
        shard.absorb_places(Channel::Moves, &inbox)?;
        for graph in &mut graphs {
            for item in inbox.items(Channel::Moves) {
                let (_, VertexRef { id, place }) = item?;
                graph.find(id).into_iter().for_each(|slot| graph.lane_mut(slot).set_place(slot, place));
            }
        }
        drop(inbox);

        // In the order of their slots, which goes across the lanes as the base did.
        let owned = Vec::from_iter(graphs.iter().map(|graph| Vec::from_iter(graph.owned().sorted_unstable())));
        let packed = |graph: &Store| {
            graph.owned().map(|slot| PACKED_VERTEX_BYTES + graph.lane(slot).stored(slot).len()).sum::<usize>()
        };
        let bytes: usize = graphs.iter().map(packed).sum();
        let turns = bytes.div_ceil(peers.epoch().settings.limits.instalment_bytes_max).min(TURNS);
        for turn in 0.. {
            let mut outbox = Outbox::default();
            for (graph, owned) in graphs.iter_mut().zip(&owned).take_while(|_| turn < turns) {
                let runs = owned.chunks(owned.len() / (turns * RUNS_PER_TURN) + 1).skip(turn).step_by(turns);
                let slots = Vec::from_iter(runs.flatten().copied());
                outbox.post(Channel::MigratedEdges, pack(graph, &slots));
                // Activities can be most of a partition, and must not be in memory twice over.
                slots.into_iter().for_each(|slot| _ = graph.lane_mut(slot).set_stored(slot, &[]));
                graph.lanes_mut().iter_mut().for_each(Lane::tidy);
            }
            outbox.add(Unfinished((turn + 1 < turns).into()));
            let inbox = peers.exchange(outbox).await?;
            shard.receive_vertices(&inbox)?;
            if inbox.sum::<Unfinished>().0 == 0 {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use tidewater_compute::Shape;
    use tidewater_exchange::in_memory;
    use tidewater_lanes::Edit;
    use tidewater_model::VertexId;
    use tidewater_protocol::control::Checkpoint;
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::settings::{Limits, Settings};
    use tidewater_shard::apply::fixtures::reports;
    use tidewater_shard::directory::Checksums;

    use super::*;
    use crate::checkpoint::checkpointer::Checkpointer;
    use crate::checkpoint::load::Loader;
    use crate::checkpoint::plan::{Barrier, Urgency};
    use crate::checkpoint::restore::Restored;
    use crate::leader::Sequencer;

    /// Five workers held a cycle of 500 vertices, a hundred in a row each, and two are left.
    #[test]
    fn neighbours_stay_together_and_every_mirror_knows_its_new_owner() {
        let limits = Limits { instalment_bytes_max: 4_000, ..Limits::default() };
        let held = in_memory(2, Settings { limits, ..Settings::default() }, async |mut peers| {
            let mut members = peers.epoch().members.clone();
            members.extend(Epoch::on_machines(0..3).members);
            let epoch = Arc::new(Epoch { members, ..Epoch::clone(peers.epoch()) });
            let checkpoint = Checkpoint { epoch, base: 1, head: 1, cutoff: 0 };
            let place = |id: VertexId| Place::new(id as usize / 100, false);
            for rank in 0..5 {
                let mut store = Store::new(rank, 1, None);
                let lane = &mut store.lanes_mut()[0];
                for (src, dst) in (0..500).map(|src| (src, (src + 1) % 500)) {
                    let ends = [(src, dst, Edit::MadeAt { minute: 0, calls: 1 }), (dst, src, Edit::Received(1))];
                    for (id, other, edit) in ends.into_iter().filter(|end| place(end.0).owner() == rank) {
                        let [slot, other] = [id, other].map(|id| lane.find_or_insert(id, place(id)).0);
                        lane.make_owned(slot);
                        let at = lane.push_tie(slot, other, 0);
                        lane.edit_calls(slot, at, edit);
                    }
                }
                store.pace_readers(&peers.host().runtime);
                let mut shard = Shard::new(&Peers::new(peers.host(), &checkpoint.epoch, rank, &Arc::default()), store);
                let writer = Peers::new(peers.host(), &checkpoint.epoch, 0, &Arc::default());
                let mut checkpointer = Checkpointer::new(&writer);
                let barrier = Barrier { number: 1, base: Some(Urgency::Urgent) };
                checkpointer.save(barrier, &mut shard, Some(Sequencer::default()));
                shard.store().serving(peers.host().runtime.sleep(Duration::from_secs(1))).await;
            }

            let loader = Loader::new(peers.host(), peers.memory());
            let Restored { graph, redistribution, .. } =
                Restored::read(&loader, &checkpoint, &peers, &Shape::of(&peers), drop).await?;
            drop(loader);
            let mut shard = Shard::new(&peers, graph);
            redistribution.unwrap().carry_out(&mut peers, &mut shard).await?;
            shard.build_directory(&mut peers).await?;
            reports(&mut peers, &mut shard).await?.sum::<Checksums>().verify()?;
            for head in shard.store().lanes().iter().flat_map(Lane::heads).filter(|head| head.is_used()) {
                assert_eq!(head.place().owner() == peers.rank(), head.is_owned());
            }
            Ok((shard.counts().vertices, shard.counts().edges_cut))
        });
        assert_eq!(held.unwrap(), [(250, 2); 2]);
    }
}
