//! The loop of rounds, whose exchanges all programs share.

mod repair;

use std::hash::Hash;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use itertools::Itertools;
use tidewater_graph::check::CrcHasher;
use tidewater_graph::{Partition, Renumbering, Slot, ensure_parity};
use tidewater_programs::{ProgramSpec, Schema};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::{CatalogError, EpochError};
use tidewater_protocol::results::ProgramSet;
use tidewater_protocol::settings::Limits;

use super::catalog::Catalog;
use super::common::CommonNeighbours;
use super::handsets::{HandsetUsers, ReportedUses};
use super::hubs::Demotions;
use super::open_ended::{Allowance, Effort};
use super::publication::Publication;
use super::watch::Computations;
use super::{Computation, Slice};
use crate::exchange::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};
use crate::limits::rounds_programs::{ROOM_PER_SLICE_BYTE, SLICE_INSTALMENTS_MAX, SLICES_MAX};
use crate::rounds::hubs;
use crate::shard::Shard;

/// and fewer if their lists and messages, at this size for a vertex, would fit an instalment of an exchange.
const SLICE_VERTEX_BYTES: usize = 1024;

/// How many vertices have yet to be computed in this round of a full run.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Waiting(pub u64);

impl Aggregate for Waiting {
    const TAG: [u8; 4] = *b"slic";
}

/// Every program's state on one worker. The default has no programs.
///
/// ```
/// use tidewater_compute::rounds::Programs;
/// use tidewater_compute::shard::Shard;
/// use tidewater_compute::{Catalog, exchange as peers};
/// use tidewater_protocol::settings::Settings;
/// use tidewater_model::{Change, Edge};
/// use tidewater_programs::Cdlp;
///
/// let catalog = Catalog::default().with("cdlp", |_| Ok(Cdlp { rounds: 3 }));
/// let row_bytes = 8 + catalog.schemas(&["cdlp".into()])?[0].row_bytes();
///
/// // A triangle, then one of its edges again, and then a fourth vertex.
/// let supersteps = [&[(1, 2), (2, 3), (3, 1)][..], &[(1, 2)], &[(4, 3)]];
/// let rows = peers::in_memory(2, Settings::default(), async |mut peers| {
///     let mut programs = Programs::new(&catalog, &["cdlp".into()], peers.homes())?;
///     let (mut shard, mut rows) = (Shard::empty(&peers), Vec::new());
///     for edges in supersteps {
///         let edges = if peers.is_leader() { edges } else { &[] };
///         let inserts = edges.iter().map(|&(src, dst)| Change::Insert(Edge { src, dst, weight: 1, time: 0 }));
///         shard.apply_changes(&mut peers, inserts).await?;
///         let mut changed = programs.run(&mut peers, &mut shard).await?.remove(0).rows;
///         shard.commit();
///         rows.push((0..peers.size()).map(|home| changed.to(home).len() / row_bytes).sum::<usize>());
///     }
///     Ok(rows)
/// })?;
///
/// // Only the results that have changed come out.
/// assert_eq!([0, 1, 2].map(|superstep| rows[0][superstep] + rows[1][superstep]), [3, 0, 1]);
/// # Ok::<(), tidewater_protocol::error::EpochError>(())
/// ```
#[derive(Default)]
pub struct Programs {
    computations: Computations<dyn Computation>,
    /// The numbers of the programs that are switched off, and so have no computation.
    switched_off: Vec<usize>,
    /// Only if some program reads them.
    common: Option<CommonNeighbours>,
    /// Of the programs' settings and models, as they were made.
    settings_crc: CrcHasher,
    allowance: Allowance,
}

impl Programs {
    /// The named programs with no values yet, so in their first superstep every vertex must count as created.
    pub fn new(catalog: &Catalog, specs: &[ProgramSpec], homes: Homes) -> Result<Self, CatalogError> {
        let computations = Computations::new(catalog.instantiate(specs, homes)?);
        let limit = computations.iter().find_map(|computation| computation.triangle_limit());
        let switched_off: Vec<usize> = specs.iter().positions(|spec| spec.is_off).collect();
        let settings_crc = settings_crc(&computations, &switched_off);
        Ok(Self {
            computations,
            switched_off,
            common: limit.map(CommonNeighbours::new),
            settings_crc,
            allowance: Allowance::default(),
        })
    }

    /// Brings every program up to date with the shard's changes. Returns the results that changed, by program.
    pub async fn run(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<Vec<Publication>, EpochError> {
        let slice_vertices = slice_vertices(shard.partition().counts().vertices as usize, peers);
        let partition = shard.partition();
        self.allowance =
            Allowance::new(self.efforts(), partition.index().used_count(), partition.changes().is_everything());
        self.computations.iter_mut().for_each(|mut computation| computation.begin(slice_vertices, shard.partition()));
        if shard.partition().changes().is_everything() {
            if let Some(common) = &mut self.common {
                common.update(peers, shard).await?;
            }
            self.run_in_full(peers, shard).await?;
        } else {
            self.run_changes(peers, shard).await?;
        }
        // No fixed round is left, so the other programs do nothing in these exchanges.
        let beyond = Slice { round: self.last_round() + 1, is_first: false, slots: &[] };
        for exchanges in 0.. {
            Allowance::ensure_histories_fit(self.efforts(), peers.memory())?;
            self.allowance.ensure_scores_go_on(self.efforts(), exchanges)?;
            if !self.computations.iter().any(|computation| computation.effort().is_unfinished) {
                break;
            }
            peers.memory().ensure_room_for_step(slice_vertices, 0)?;
            self.slice(beyond, 0, peers, shard.partition()).await?;
        }
        ensure_parity(settings_crc(&self.computations, &self.switched_off) == self.settings_crc);
        let mut results: Vec<_> = self.computations.iter_mut().map(|mut it| it.take_publication()).try_collect()?;
        self.switched_off.iter().for_each(|&number| results.insert(number, Publication::default()));
        Ok(results)
    }

    /// About what they keep between them for each slot.
    pub fn slot_bytes(&self) -> u64 {
        self.computations.iter().map(|computation| computation.slot_bytes()).sum()
    }

    /// The programs that reached their limits on rounds in the last run, while values were still changing.
    pub fn unconverged(&self) -> ProgramSet {
        let numbers = (0..).filter(|number| !self.switched_off.contains(number));
        numbers
            .zip(self.computations.iter())
            .filter(|(_, it)| it.effort().is_unconverged)
            .map(|(number, _)| number)
            .collect()
    }

    /// The users of the handsets whose home this worker is. There are none unless some program reads shared handsets.
    pub fn handset_users(&self) -> Option<HandsetUsers> {
        self.computations.iter().find_map(|computation| computation.handset_users())
    }

    /// Sends what departing vertices will need at their new places.
    pub fn pack(&mut self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        self.common.iter().for_each(|common| common.pack(departing, partition, outbox));
        self.computations.iter_mut().for_each(|mut computation| computation.pack(departing, partition, outbox));
    }

    /// Takes in what [`Programs::pack`] sent, once the vertices have arrived.
    pub fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.common.iter_mut().try_for_each(|common| common.unpack(partition, inbox))?;
        self.computations.iter_mut().try_for_each(|mut computation| computation.unpack(partition, inbox))
    }

    /// Goes by a new term's homes from now on, and sends the groups whose home this worker no longer is.
    pub fn hand_over(&mut self, peers: &Peers, outbox: &mut Outbox) {
        self.computations.iter_mut().for_each(|mut computation| computation.hand_over(peers, outbox));
    }

    /// Takes in what [`Programs::hand_over`] sent.
    pub fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.computations.iter_mut().try_for_each(|mut computation| computation.take_over(inbox))
    }

    /// Follows a compaction. The values stay where they are until [`Programs::continue_compaction`] has moved them.
    pub fn compact(&mut self, renumbering: Renumbering, partition: &Partition) {
        let renumbering = Arc::new(renumbering);
        self.common.iter_mut().for_each(|common| common.compact(&renumbering));
        self.computations.iter_mut().for_each(|mut computation| computation.compact(&renumbering, partition));
    }

    /// Moves about an instalment's worth of values to their new slots, which takes some milliseconds. The partition
    /// must have been committed. Returns whether none are left.
    ///
    /// It also checks the parity of how values are packed, so every superstep calls it before its results count.
    pub fn continue_compaction(&mut self, partition: &Partition, limits: &Limits) -> bool {
        let mut budget = limits.instalment_bytes_max.div_ceil(size_of::<u64>());
        self.common.iter_mut().for_each(|common| common.continue_compaction(partition, &mut budget));
        self.computations
            .iter_mut()
            .for_each(|mut computation| computation.continue_compaction(partition, &mut budget));
        budget > 0
    }

    fn efforts(&self) -> impl Iterator<Item = (&Schema, Effort)> + Clone {
        self.computations.iter().map(|computation| (computation.schema(), computation.effort()))
    }

    fn last_round(&self) -> usize {
        self.computations.iter().map(|computation| computation.fixed_rounds()).max().unwrap_or(1)
    }

    async fn run_changes(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        let mut outbox = hubs::demotions(shard.partition(), peers.size());
        let counting = self.common.as_mut().map(|common| common.begin(peers, shard, &mut outbox)).transpose()?;
        let (inbox, demoted) = self.round(0, outbox, peers, shard).await?;
        if inbox.sum::<Demotions>().count > 0 {
            self.backfill(&demoted, peers, shard.partition()).await?;
        }
        match self.common.as_mut().zip(counting) {
            Some((common, counting)) => common.finish(counting, inbox, peers, shard).await?,
            None => drop(inbox),
        }

        let last = self.last_round();
        for round in 1..last {
            self.round(round, Outbox::default(), peers, shard).await?;
        }

        let mut outbox = hubs::promotions(shard.partition(), peers.size());
        outbox.post(Channel::Vanished, vanished(shard.partition(), peers.homes()));
        self.round(last, outbox, peers, shard).await.map(drop)
    }

    /// There are no values yet to keep in step, so it is settled first who the hubs are.
    async fn run_in_full(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        shard.check_owners()?;
        let mut outbox = hubs::reclassifications(shard.partition(), peers.size());
        outbox.post(Channel::Vanished, vanished(shard.partition(), peers.homes()));
        shard.absorb_places(Channel::Places, &peers.exchange(outbox).await?)?;

        let partition = shard.partition();
        let existing = Vec::from_iter(partition.owned().filter(|&slot| partition.exists(slot)));
        let length = slice_vertices(existing.len(), peers);
        for round in 0..=self.last_round() {
            let mut waiting = &existing[..];
            for number in 0.. {
                let (slots, rest) = waiting.split_at(length.min(waiting.len()));
                waiting = rest;
                if self.slice(Slice { round, is_first: number == 0, slots }, waiting.len(), peers, partition).await?
                    == 0
                {
                    break;
                }
            }
        }
        for mut computation in self.computations.iter_mut() {
            peers.memory().ensure_room_for_step(existing.len(), 0)?;
            computation.end_full_run();
        }
        Ok(())
    }

    /// Returns how many vertices wait for a later slice, on all workers together.
    async fn slice(
        &mut self,
        slice: Slice<'_>,
        waiting: usize,
        peers: &mut Peers,
        partition: &Partition,
    ) -> Result<u64, EpochError> {
        let mut outbox = Outbox::default();
        outbox.add(Waiting(waiting as u64));
        for mut computation in self.computations.iter_mut() {
            let stored = if slice.is_first { partition.index().used_count() } else { 0 };
            peers.memory().ensure_room_for_step(slice.slots.len(), stored)?;
            computation.compute_slice(slice, partition, &mut outbox);
        }
        let inbox = peers.exchange_in_bulk(outbox).await?;
        for mut computation in self.computations.iter_mut() {
            peers.memory().ensure_room_unless_small(computation.growth_bytes(&inbox))?;
            computation.absorb_slice(slice.round, partition, &inbox)?;
        }
        self.count_other_users(&inbox, peers, partition).await?;
        Ok(inbox.sum::<Waiting>().0)
    }

    /// Returns what came in, and the vertices that became hubs or stopped being hubs.
    async fn round(
        &mut self,
        round: usize,
        mut outbox: Outbox,
        peers: &mut Peers,
        shard: &mut Shard,
    ) -> Result<(Inbox, Vec<Slot>), EpochError> {
        shard.check_owners()?;
        self.allowance.ensure_scores_go_on(self.efforts(), 0)?;
        let created = shard.partition().changes().created.as_slice().len();
        for mut computation in self.computations.iter_mut() {
            peers.memory().ensure_room_for_step(created, 0)?;
            computation.compute(round, shard.partition(), &mut outbox);
        }
        let inbox = peers.exchange(outbox).await?;
        let reclassified = shard.absorb_places(Channel::Places, &inbox)?;
        let partition = shard.partition();
        for mut computation in self.computations.iter_mut() {
            for &slot in reclassified.iter().filter(|&&slot| partition.owns(slot)) {
                computation.reclassify(slot, partition);
            }
            peers.memory().ensure_room_for_step(created, 0)?;
            peers.memory().ensure_room_unless_small(computation.growth_bytes(&inbox))?;
            computation.absorb(round, partition, &inbox)?;
        }
        self.count_other_users(&inbox, peers, partition).await?;
        Ok((inbox, reclassified))
    }

    /// Makes one more exchange if any use of a handset came with a round's values.
    async fn count_other_users(
        &mut self,
        round: &Inbox,
        peers: &mut Peers,
        partition: &Partition,
    ) -> Result<(), EpochError> {
        let Some(inbox) = self.answer_uses(round, peers).await? else { return Ok(()) };
        self.computations.iter_mut().try_for_each(|mut computation| computation.absorb_other_users(partition, &inbox))
    }

    /// That exchange, if it is made. Returns the homes' answers.
    async fn answer_uses(&mut self, round: &Inbox, peers: &mut Peers) -> Result<Option<Inbox>, EpochError> {
        if round.sum::<ReportedUses>().0 == 0 {
            return Ok(None);
        }
        let mut outbox = Outbox::default();
        self.computations.iter_mut().try_for_each(|mut computation| computation.answer_uses(round, &mut outbox))?;
        peers.exchange(outbox).await.map(Some)
    }

    /// Sends former hubs the values of their neighbours, which they have not been getting.
    async fn backfill(
        &mut self,
        former_hubs: &[Slot],
        peers: &mut Peers,
        partition: &Partition,
    ) -> Result<(), EpochError> {
        let mut outbox = Outbox::default();
        for mut computation in self.computations.iter_mut() {
            computation.backfill(former_hubs, partition, &mut outbox);
        }
        let inbox = peers.exchange(outbox).await?;
        self.computations.iter_mut().try_for_each(|mut computation| computation.absorb_backfill(partition, &inbox))
    }
}

/// How many of a worker's vertices make one slice of a full run.
pub(crate) fn slice_vertices(vertices: usize, peers: &Peers) -> usize {
    vertices.div_ceil(SLICES_MAX).max(peers.epoch().settings.limits.instalment_bytes_max.div_ceil(SLICE_VERTEX_BYTES))
}

/// The same where workers need not agree on it. Every slice is a barrier, so one with memory to spare takes more at once.
pub(crate) fn roomy_slice_vertices(vertices: usize, peers: &Peers) -> usize {
    let bytes = peers.epoch().settings.limits.instalment_bytes_max.saturating_mul(SLICE_INSTALMENTS_MAX);
    let room = peers.memory().room_bytes().map_or(usize::MAX, |room| room as usize / ROOM_PER_SLICE_BYTE);
    slice_vertices(vertices, peers).max(bytes.min(room) / SLICE_VERTEX_BYTES)
}

/// Tells the homes of the vertices of which nothing is left.
fn vanished(partition: &Partition, homes: Homes) -> SendBuffers {
    let mut buffers = SendBuffers::default();
    for slot in partition.vanished().filter(|&slot| !partition.is_remembered(slot)) {
        buffers.write(homes.of(partition.id(slot)), &partition.id(slot));
    }
    buffers
}

fn settings_crc(computations: &[Box<dyn Computation>], switched_off: &[usize]) -> CrcHasher {
    let mut state = CrcHasher::default();
    computations.iter().for_each(|computation| computation.hash_settings(&mut state));
    switched_off.hash(&mut state);
    state
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewater_model::{Change, Edge, VertexId};
    use tidewater_programs::{Cdlp, HUB_DEGREE, Lcc, PageRank};
    use tidewater_protocol::settings::Settings;

    use super::*;
    use crate::exchange::in_memory;
    use crate::rounds::fixture::{ByDegree, rows};

    /// Each program's latest result for each vertex, and whether vertex 0 was a hub after each superstep.
    /// The superstep that is a full run has as many slices as there can be.
    fn run(
        workers: usize,
        supersteps: &[Vec<Change>],
        full_run: Option<usize>,
    ) -> (BTreeMap<(usize, VertexId), u64>, Vec<bool>) {
        let catalog = Catalog::default()
            .with("cdlp", |_| Ok(Cdlp { rounds: 4 }))
            .with("pagerank", |_| Ok(PageRank { rounds: 2 }))
            .with("by-degree", |_| Ok(ByDegree));
        let names = ["cdlp", "pagerank", "by-degree"].map(ProgramSpec::from);
        let mut settings = Settings::default();
        settings.limits.instalment_bytes_max = 10 * SLICE_VERTEX_BYTES;
        let by_worker = in_memory(workers, settings, async |mut peers| {
            let (mut programs, mut shard) = (Programs::new(&catalog, &names, peers.homes())?, Shard::empty(&peers));
            let mut outputs = Vec::new();
            for (superstep, changes) in supersteps.iter().enumerate() {
                if full_run == Some(superstep) {
                    programs = Programs::new(&catalog, &names, peers.homes())?;
                    shard.regard_all_as_created();
                }
                let submitted = if peers.is_leader() { changes.clone() } else { Vec::new() };
                shard.apply_changes(&mut peers, submitted).await?;
                let publications = programs.run(&mut peers, &mut shard).await?;
                shard.commit();
                let partition = shard.partition();
                outputs
                    .push((publications, partition.index().slot(0).is_some_and(|slot| partition.place(slot).is_hub())));
            }
            Ok(outputs)
        });
        let (mut by_worker, mut results, mut was_hub) =
            (by_worker.unwrap(), BTreeMap::new(), vec![false; supersteps.len()]);
        for (superstep, was_hub) in was_hub.iter_mut().enumerate() {
            for (publications, is_hub) in by_worker.iter_mut().map(|outputs| &mut outputs[superstep]) {
                *was_hub |= *is_hub;
                for (program, publication) in publications.iter_mut().enumerate() {
                    let changed = (0..workers).flat_map(|home| rows(publication.rows.to(home)));
                    results.extend(changed.map(|(id, result)| ((program, id), result)));
                }
            }
        }
        (results, was_hub)
    }

    #[test]
    fn results_equal_one_run_on_one_worker_while_a_hub_comes_and_goes() {
        let insert = |(src, dst)| Change::Insert(Edge { src, dst, weight: 1, time: 0 });
        let count = 2 * HUB_DEGREE as VertexId;
        let supersteps = [
            (1..count).map(|id| insert((id, id + 1))).chain((1..count).map(|id| insert((id, 0)))).collect(),
            // Changes around the hub, of which its owner hears only as votes.
            (1..count - 5).step_by(97).flat_map(|id| [(id + 5, id), (id, id + 5), (0, id)]).map(insert).collect(),
            (count / 4..count).map(|src| Change::Expire { src, dst: 0 }).collect(),
            vec![insert((7, 9))],
        ];
        for (end, full_run) in (1..=supersteps.len()).flat_map(|end| [None, Some(0), Some(2)].map(|it| (end, it))) {
            let (results, was_hub) = run(3, &supersteps[..end], full_run);
            assert_eq!(was_hub, [true, true, false, false][..end]);
            assert_eq!(results.len() as u64, 3 * (count + 1));
            assert!(results == run(1, &[supersteps[..end].concat()], None).0, "they differ after {end} supersteps");
        }
    }

    #[test]
    fn a_backlog_of_calls_that_are_cheap_on_average_leaves_triangles_on_beside_a_score() {
        const FIRMS: u64 = 200;
        let catalog = Catalog::default().with("by-degree", |_| Ok(ByDegree)).with_triangles("lcc", |_| Ok(Lcc));
        let insert = |(src, dst)| Change::Insert(Edge { src, dst, weight: 1, time: 0 });
        let customers = |ids: std::ops::Range<u64>| ids.map(|id| (id, id % FIRMS));
        let outcome = in_memory(1, Settings::default(), async |mut peers| {
            let mut programs = Programs::new(&catalog, &["by-degree".into(), "lcc".into()], peers.homes())?;
            let mut shard = Shard::empty(&peers);
            // In the backlog, one call in ten is between two firms, each of which has thousands of customers.
            let between_firms = (0..FIRMS).flat_map(|src| (0..src).map(move |dst| (src, dst)));
            let earlier = Vec::from_iter((1..FIRMS).map(|id| (id, 0)).chain(customers(FIRMS..300_000)));
            for calls in [earlier, Vec::from_iter(between_firms.chain(customers(300_000..480_000)))] {
                shard.apply_changes(&mut peers, calls.into_iter().map(insert)).await?;
                programs.run(&mut peers, &mut shard).await?;
                shard.commit();
            }
            Ok(())
        });
        outcome.unwrap();
    }
}
