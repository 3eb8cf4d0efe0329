//! One worker's share of the graph, and everything that changes it: updates, migrations and compaction.

mod adoption;
mod call_records;
mod compaction;
mod expiry;
pub mod fixtures;
mod staging;
mod terms;
mod undo;
mod updates;

use std::ops::Range;

use tidewater_graph::pieces::{Chunk, PieceWriter};
use tidewater_graph::{Graph, Journal, MigratedVertex, PREFETCH_BATCH, Partition, Renumbering, Slot, VertexRef};
use tidewater_host::Lanes;
use tidewater_model::{Change, Inserts, Rank, Time, VertexId, Window};
use tidewater_placement::partitioner::Hints;
use tidewater_placement::{LoadReport, Signal};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;
use tidewater_protocol::results::WorkerReport;

pub use self::compaction::CompactionVotes;
use self::compaction::Compactor;
use self::expiry::Expiry;
use self::staging::Staging;
pub use crate::directory::{Checksums, MarkNotes, address, send_call_record};
use crate::directory::{Directory, load_report, post_conditions};
use crate::exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use crate::limits::shard::STEPS_BETWEEN_CHECKS;

/// So many vertices have about a batch of neighbours.
const PREFETCH_VERTICES: usize = PREFETCH_BATCH / 8;

/// The vertices that a worker owns, and the directory of those whose home it is.
///
/// ```
/// use tidewater_compute::exchange::Outbox;
/// use tidewater_compute::exchange as peers;
/// use tidewater_compute::shard::{Checksums, Shard};
/// use tidewater_protocol::settings::Settings;
/// use tidewater_model::{Change, Edge};
///
/// // Each of three workers submits one edge of a triangle.
/// let owned = peers::in_memory(3, Settings::default(), async |mut peers| {
///     let (mut shard, src) = (Shard::empty(&peers), peers.rank() as u64);
///     let edge = Edge { src, dst: (src + 1) % 3, weight: 1, time: 0 };
///     shard.apply_changes(&mut peers, [Change::Insert(edge)]).await?;
///     shard.commit();
///
///     let mut outbox = Outbox::default();
///     shard.report(false, &mut outbox);
///     peers.exchange(outbox).await?.sum::<Checksums>().verify()?;
///     Ok(shard.partition().counts().vertices)
/// })?;
/// assert_eq!(owned.iter().sum::<u64>(), 3);
/// # Ok::<(), tidewater_protocol::error::EpochError>(())
/// ```
pub struct Shard {
    partition: Partition,
    directory: Directory,
    compactor: Compactor,
    /// Set while an import that has been placed is being applied.
    staging: Option<Staging>,
    memory: MemoryGuard,
    /// The numbers of this superstep's conditional marks that have taken effect here.
    met_conditions: Vec<u32>,
}

impl Shard {
    /// A share of the empty graph.
    pub fn empty(peers: &Peers) -> Self {
        Self::new(peers, Graph::new(peers.rank()))
    }

    /// Indexes a graph that has been loaded. No home knows of its vertices until [`Shard::build_directory`].
    pub fn new(peers: &Peers, graph: Graph) -> Self {
        Self {
            partition: Partition::new(graph, peers.epoch().settings.window.map(Window::new)),
            directory: Directory::new(peers.epoch(), peers.rank(), &Lanes::in_turn(1)),
            compactor: Compactor::new(peers),
            staging: None,
            met_conditions: Vec::new(),
            memory: peers.memory().clone(),
        }
    }

    /// The same for the graph of a committed shard of the last epoch, given each old rank's new one. `None` if that has
    /// changed in memory.
    pub fn into_epoch(self, peers: &Peers, new_ranks: &[Rank]) -> Option<Self> {
        let seal = self.partition.counts().seal();
        let mut graph = Graph::clone(&self.partition);
        drop(self);
        // A free slot may name a rank that is long gone.
        graph.reassign(peers.rank(), |mirror| new_ranks.get(mirror.place.owner()).copied().unwrap_or(0));
        Some(Self::new(peers, graph)).filter(|shard| shard.partition.counts().seal() == seal)
    }

    /// Tells every vertex's home where it is.
    pub async fn build_directory(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        let (partition, homes, mut buffers) = (&self.partition, peers.homes(), SendBuffers::default());
        self.memory.ensure_room_for_step(partition.counts().owned_slots as usize, 0)?;
        self.directory.reserve(partition.counts().owned_slots as usize);
        partition.owned().for_each(|slot| buffers.write(homes.of(partition.id(slot)), &partition.vertex_ref(slot)));
        self.directory.absorb(Channel::Places, &peers.exchange(Outbox::of(Channel::Places, buffers)).await?)
    }

    /// The vertices, their mirrors, and what has changed since the last [`Shard::commit`].
    #[inline]
    pub fn partition(&self) -> &Partition {
        &self.partition
    }

    /// What has changed since the last checkpoint barrier.
    pub fn journal(&mut self) -> &mut Journal {
        self.partition.journal()
    }

    /// See [`Partition::pieces`].
    pub(crate) fn pieces(&mut self) -> &mut PieceWriter {
        self.partition.pieces()
    }

    /// See [`Partition::take_chunks`].
    pub(crate) fn take_chunks(&mut self, budget: u64) -> Result<Vec<Chunk>, EpochError> {
        self.partition.take_chunks(budget).ok_or(EpochError::CorruptGraph)
    }

    /// Applies every worker's `changes`, without a log or a leader, and at stream time zero.
    pub async fn apply_changes(
        &mut self,
        peers: &mut Peers,
        changes: impl IntoIterator<Item = Change>,
    ) -> Result<(), EpochError> {
        let mut buffers = SendBuffers::default();
        changes.into_iter().for_each(|change| address(change, &mut buffers, &peers.homes()));
        let inbox = peers.exchange(Outbox::of(Channel::Updates, buffers)).await?;
        self.apply(peers, inbox, None, 0..0).await
    }

    /// Applies one wave: the updates in `inbox`, which have reached their callees' homes, and then the imported `rows`
    /// that each worker has read. Either all workers have `None` for those, or none has.
    ///
    /// Whether a call counts after a wave depends only on the stream time that the wave ends with. So the window moves
    /// there first, and the wave's updates are applied afterwards. If that ends very many calls, every vertex is
    /// [regarded as created](Self::regard_all_as_created), and the superstep must go on as a full run.
    pub async fn apply(
        &mut self,
        peers: &mut Peers,
        inbox: Inbox,
        rows: Option<Inserts>,
        times: Range<Time>,
    ) -> Result<(), EpochError> {
        let Self { partition, directory, compactor, staging, memory, met_conditions } = self;
        let mut wave = directory.route(peers, inbox, rows, met_conditions).await?;
        if let Some(staging) = staging {
            staging.vote(wave.has_removals, &mut wave.outbox);
        }
        let expiry = Expiry::begin(peers, partition, times, &mut wave.outbox);
        let inbox = wave.deliver(peers).await?;

        expiry.finish(peers, partition, compactor, &inbox).await?;
        let staged = staging.as_mut().map(|staging| staging.begin_wave(&inbox, partition, memory)).transpose()?;
        updates::apply_changes(partition, &inbox, &wave.notes, met_conditions, staged.flatten(), memory)?;
        call_records::apply(partition, &inbox, memory)
    }

    /// Has new vertices go where these hints say, and their calls be added in bulk. Every worker calls this.
    pub fn begin_placed_import(&mut self, hints: Hints) {
        // A worker comes to own about as many vertices as it is the home of.
        self.directory.reserve(hints.vertices());
        self.partition.reserve(hints.vertices());
        self.staging = Some(Staging::new(hints.vertices()));
        self.directory.follow(Some(hints));
    }

    /// Ends that, if it was begun. Every worker calls this after the same wave.
    pub fn end_placed_import(&mut self) -> Result<(), EpochError> {
        self.directory.follow(None);
        self.staging.take().map_or(Ok(()), |mut staging| staging.add_all(&mut self.partition, &self.memory))
    }

    /// The owner of a vertex whose home is this worker, if it exists.
    pub fn owner_of(&self, id: VertexId) -> Option<Rank> {
        self.directory.find(id).map(|place| place.owner())
    }

    /// Has every vertex count as new in this superstep, for a full run.
    pub fn regard_all_as_created(&mut self) {
        self.partition.regard_all_as_created();
    }

    /// See [`Partition::restore_common`].
    pub fn restore_common(&mut self) {
        self.partition.restore_common();
    }

    /// See [`Partition::set_all_common`].
    pub fn set_all_common(&mut self, slot: Slot, counts: &[u8]) {
        self.partition.set_all_common(slot, counts);
    }

    /// See [`Partition::add_common`].
    pub fn add_common(&mut self, differences: &[(Slot, Slot, i32)]) -> Result<(), EpochError> {
        let is_sound = self.partition.add_common(differences);
        is_sound.then_some(()).ok_or(EpochError::Inconsistent("a count of common neighbours cannot be right"))
    }

    /// Forgets the superstep's changes, and frees what they left unused. Returns the owned vertices that changed.
    pub fn commit(&mut self) -> Vec<Slot> {
        self.partition.commit()
    }

    /// Notes vertices' new places, as a home and as a holder of the vertex or its mirror. Returns their slots here.
    pub fn absorb_places(&mut self, channel: Channel, inbox: &Inbox) -> Result<Vec<Slot>, EpochError> {
        self.directory.absorb(channel, inbox)?;
        let (partition, mut slots) = (&mut self.partition, Vec::new());
        for batch in inbox.batches::<VertexRef>(channel) {
            let (from, batch) = batch?;
            partition.index().prefetch(batch.iter().map(|vertex| vertex.id), |slot| partition.prefetch_place(slot));
            for VertexRef { id, place } in batch {
                let Some(slot) = partition.index().slot(id) else { continue };
                if partition.owns(slot) && from != partition.rank() {
                    return Err(EpochError::Inconsistent("a vertex was moved by a worker that does not own it"));
                }
                partition.set_place(slot, place);
                slots.push(slot);
            }
        }
        self.check_owners().map(|()| slots)
    }

    /// Programs and policies keep tables by rank, so a place that a peer made up must not reach them.
    pub fn check_owners(&self) -> Result<(), EpochError> {
        let is_known = self.partition.highest_owner() < self.directory.homes().count();
        is_known.then_some(()).ok_or(EpochError::Inconsistent("a vertex is placed on no worker"))
    }

    /// Removes vertices whose places are now on other workers, and addresses them to those.
    pub fn send_vertices(&mut self, departing: &[Slot], outbox: &mut Outbox) {
        let (partition, mut buffers) = (&mut self.partition, SendBuffers::default());
        for batch in departing.chunks(PREFETCH_VERTICES) {
            partition.prefetch_for_departure(batch);
            for &slot in batch {
                buffers.write(partition.place(slot).owner(), &partition.pack_vertex(slot));
                partition.depart(slot);
            }
        }
        outbox.post(Channel::MigratedEdges, buffers);
    }

    /// Takes in the vertices that have been sent here, and returns their slots.
    pub fn receive_vertices(&mut self, inbox: &Inbox) -> Result<Vec<Slot>, EpochError> {
        let (partition, mut slots) = (&mut self.partition, Vec::new());
        let mut unchecked_from = 0;
        for vertices in inbox.batches::<MigratedVertex>(Channel::MigratedEdges) {
            for batch in vertices?.1.chunks(PREFETCH_VERTICES) {
                if slots.len() >= unchecked_from + STEPS_BETWEEN_CHECKS {
                    self.memory.check()?;
                    unchecked_from = slots.len();
                }
                partition.prefetch_for_arrival(batch);
                for vertex in batch {
                    slots.push(partition.arrive(vertex).ok_or(EpochError::Inconsistent("a vertex was sent twice"))?);
                }
            }
        }
        Ok(slots)
    }

    /// This shard's size and cut, with what the placement policy has to add.
    pub fn load(&self, signal: Signal) -> LoadReport {
        load_report(&self.partition.counts(), self.partition.index().used_count(), signal)
    }

    /// Adds this shard's share of the [`Checksums`] and the [`CompactionVotes`].
    pub fn report(&mut self, is_migrating: bool, outbox: &mut Outbox) {
        outbox.add(Checksums::of(&self.partition.counts(), &self.directory));
        outbox.add(self.compactor.vote(&mut self.partition, is_migrating));
    }

    /// Tells the leader which conditional marks have taken effect since the last call.
    pub fn report_conditions(&mut self, leader: Rank, outbox: &mut Outbox) {
        post_conditions(std::mem::take(&mut self.met_conditions), leader, outbox);
    }

    /// Takes in every worker's load, which decides where the next superstep's new vertices may go.
    pub fn note_loads(&mut self, workers: &[WorkerReport]) {
        self.directory.allot_vacancies(workers);
    }

    /// Whether a compaction is under way on any worker, during which no vertex may migrate.
    pub fn is_compacting(&self) -> bool {
        self.compactor.is_under_way()
    }

    /// Begins a compaction or moves on to its next turn, as the votes say.
    pub async fn compact(&mut self, votes: CompactionVotes) -> Result<Option<Renumbering>, EpochError> {
        self.compactor.step(&mut self.partition, votes).await
    }

    /// Compacts a freshly loaded import between the applying and the computing of its full run, so that the loose graph
    /// and its copy are never in memory beside the programs' values. Every worker calls this.
    pub async fn compact_before_full_run(&mut self, peers: &mut Peers) -> Result<Option<Renumbering>, EpochError> {
        let partition = &mut self.partition;
        let is_compacting = compaction::is_needed(partition, false) && self.memory.can_copy(partition);
        // Compacting takes a commit, which forgets the vertices that have vanished, so their homes are told now. A full
        // run has no values or results of theirs to remove.
        let mut vanished = SendBuffers::default();
        let touched = if is_compacting { partition.changes().touched.as_slice() } else { &[] };
        for id in touched.iter().filter(|&&slot| !partition.is_remembered(slot)).map(|&slot| partition.id(slot)) {
            vanished.write(peers.homes().of(id), &id);
        }
        self.directory.absorb(Channel::Places, &peers.exchange(Outbox::of(Channel::Vanished, vanished)).await?)?;
        if !is_compacting {
            return Ok(None);
        }
        partition.commit();
        let renumbering = partition.compact();
        partition.regard_all_as_created();
        Ok(Some(renumbering))
    }

    /// Finishes a compaction that is under way, without a vote.
    pub async fn finish_compaction(&mut self) -> Result<Option<Renumbering>, EpochError> {
        self.compactor.finish(&mut self.partition).await
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::settings::Settings;

    use super::*;
    use crate::exchange::in_memory;
    use crate::shard::fixtures::{cycle, insert, reports};

    #[test]
    fn the_changes_to_one_edge_are_applied_in_order() {
        let edges = in_memory(3, Settings::default(), async |mut peers| {
            let (mut shard, id) = (Shard::empty(&peers), 10 * peers.rank() as u64);
            let [kept, removed] = [1, 2].map(|step| Change::Expire { src: id, dst: id + step });
            shard.apply_changes(&mut peers, [kept, insert(id, id + 1), insert(id, id + 2), removed]).await?;
            Ok(shard.partition().counts().edges_out)
        });
        assert_eq!(edges.unwrap().iter().sum::<u64>(), 3);
    }

    #[test]
    fn an_edge_that_is_removed_during_a_placed_import_loses_only_the_calls_before_that() {
        let edges = in_memory(3, Settings::default(), async |mut peers| {
            let mut planned = crate::planning::Edges::new(&peers);
            planned.add(&mut peers, (0..300).map(|id| (id, id + 1))).await?;
            let (mut shard, id) = (Shard::empty(&peers), 10 * peers.rank() as u64);
            shard.begin_placed_import(planned.plan().finish(&mut peers).await?);
            let [earlier, kept] = [1, 2].map(|step| Change::Expire { src: id, dst: id + step });
            let removals = if peers.is_leader() { vec![earlier, kept, insert(id, id + 2)] } else { Vec::new() };
            for wave in [vec![insert(id, id + 1), insert(id, id + 2)], removals, vec![insert(id + 1, id + 3)]] {
                shard.apply_changes(&mut peers, wave).await?;
            }
            shard.end_placed_import()?;
            shard.commit();
            reports(&mut peers, &mut shard).await?.sum::<Checksums>().verify()?;
            Ok(shard.partition().counts().edges_out)
        });
        assert_eq!(edges.unwrap().iter().sum::<u64>(), 8);
    }

    #[test]
    fn a_loaded_graph_fails_its_checksums_until_the_homes_know_of_it() {
        let outcome = in_memory(3, Settings::default(), async |mut peers| {
            let mut saved = cycle(&mut peers, 30).await?;
            saved.commit();
            let mut shard = Shard::new(&peers, Graph::clone(saved.partition()));
            assert!(reports(&mut peers, &mut shard).await?.sum::<Checksums>().verify().is_err());
            shard.build_directory(&mut peers).await?;
            reports(&mut peers, &mut shard).await?.sum::<Checksums>().verify()
        });
        outcome.unwrap();
    }

    #[test]
    fn an_import_is_compacted_before_its_full_run_and_homes_hear_of_the_vertices_that_have_vanished() {
        let outcome = in_memory(1, Settings::default(), async |mut peers| {
            let mut shard = cycle(&mut peers, 100).await?;
            shard.apply_changes(&mut peers, [0, 1].map(|src| Change::Expire { src, dst: src + 1 })).await?;
            assert!(shard.compact_before_full_run(&mut peers).await?.is_some());
            reports(&mut peers, &mut shard).await?.sum::<Checksums>().verify()?;
            Ok((shard.partition().unordered_load(), shard.partition().changes().created.as_slice().len()))
        });
        assert_eq!(outcome.unwrap(), [(0, 99)]);
    }

    #[test]
    fn every_worker_compacts_in_its_turn_when_one_needs_to_and_all_finish_together() {
        let supersteps = in_memory(6, Settings::default(), async |mut peers| {
            let count = if peers.is_leader() { 1_000 } else { 0 };
            let homed = (0..).filter(|&id| peers.homes().of(id) == 0).take(count).collect::<Vec<_>>();
            let mut shard = Shard::empty(&peers);
            shard.apply_changes(&mut peers, homed.array_windows().map(|&[src, dst]| insert(src, dst))).await?;
            shard.commit();
            let mut history = Vec::new();
            for _ in 0..6 {
                let votes = reports(&mut peers, &mut shard).await?.sum();
                history.push((shard.compact(votes).await?.is_some(), shard.is_compacting()));
                peers.host().runtime.sleep(std::time::Duration::from_secs(1)).await;
            }
            Ok(history)
        });
        for (history, adopts_in) in supersteps.unwrap().into_iter().zip([1, 2, 3, 4, 1, 2]) {
            assert_eq!(history, Vec::from_iter((0..6).map(|superstep| (superstep == adopts_in, superstep < 5))));
        }
    }
}
