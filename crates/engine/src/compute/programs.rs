//! The loop of rounds, whose exchanges all programs share.

use tidewater_graph::{Partition, Slot};

use super::common::CommonNeighbours;
use super::hubs::{self, Demotions};
use super::{Catalog, CatalogError, Computation, Publication};
use crate::epoch::Homes;
use crate::error::EpochError;
use crate::peers::{Channel, Inbox, Outbox, Peers, SendBuffers};
use crate::shard::Shard;

/// Every program's state on one worker. The default has no programs.
///
/// ```
/// use tidewater_engine::compute::Programs;
/// use tidewater_engine::shard::Shard;
/// use tidewater_engine::{Catalog, Settings, peers};
/// use tidewater_model::{Change, Edge};
/// use tidewater_programs::Cdlp;
///
/// let catalog = Catalog::default().with(|_| Cdlp { rounds: 3 });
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
/// # Ok::<(), tidewater_engine::EpochError>(())
/// ```
#[derive(Default)]
pub struct Programs {
    computations: Vec<Box<dyn Computation>>,
    /// Only if some program reads them.
    common: Option<CommonNeighbours>,
}

impl Programs {
    /// The named programs with no values yet, so in their first superstep every vertex must count as created.
    pub fn new(catalog: &Catalog, names: &[String], homes: Homes) -> Result<Self, CatalogError> {
        let computations = catalog.instantiate(names, homes)?;
        let is_counting = computations.iter().any(|computation| computation.reads_common_neighbours());
        Ok(Self { computations, common: is_counting.then(CommonNeighbours::default) })
    }

    /// Brings every program up to date with the shard's changes. Returns the results that changed, by program.
    pub async fn run(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<Vec<Publication>, EpochError> {
        if let Some(common) = &mut self.common {
            common.update(peers, shard).await?;
        }
        let demotions = hubs::demotions(shard.partition(), peers.size());
        let (inbox, demoted) = self.round(0, demotions, peers, shard).await?;
        if inbox.sum::<Demotions>().count > 0 {
            self.backfill(&demoted, peers, shard.partition()).await?;
        }
        drop(inbox);

        let last = self.computations.iter().map(|computation| computation.schema().rounds).max().unwrap_or(1);
        for round in 1..last {
            self.round(round, Outbox::default(), peers, shard).await?;
        }

        let mut outbox = hubs::promotions(shard.partition(), peers.size());
        outbox.post(Channel::Vanished, vanished(shard.partition(), peers.homes()));
        self.round(last, outbox, peers, shard).await?;
        self.computations.iter_mut().map(|computation| computation.take_publication()).collect()
    }

    /// Before a full run there are no values to keep in step, so hubs are promoted first and never get any.
    pub async fn promote_hubs(peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        let inbox = peers.exchange(hubs::promotions(shard.partition(), peers.size())).await?;
        shard.absorb_places(Channel::Places, &inbox).map(drop)
    }

    /// Sends what departing vertices will need at their new places.
    pub fn pack(&mut self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        self.computations.iter_mut().for_each(|computation| computation.pack(departing, partition, outbox));
    }

    /// Takes in what [`Programs::pack`] sent, once the vertices have arrived.
    pub fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.computations.iter_mut().try_for_each(|computation| computation.unpack(partition, inbox))
    }

    /// Follows a compaction, given the old slot for each new one.
    pub fn compact(&mut self, old_slots: &[Slot], partition: &Partition) {
        self.computations.iter_mut().for_each(|computation| computation.compact(old_slots, partition));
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
        for computation in &mut self.computations {
            computation.compute(round, shard.partition(), &mut outbox);
        }
        let inbox = peers.exchange(outbox).await?;
        let reclassified = shard.absorb_places(Channel::Places, &inbox)?;
        let partition = shard.partition();
        for computation in &mut self.computations {
            for &slot in reclassified.iter().filter(|&&slot| partition.owns(slot)) {
                computation.reclassify(slot, partition);
            }
            computation.absorb(round, partition, &inbox)?;
        }
        Ok((inbox, reclassified))
    }

    /// Sends former hubs the values of their neighbours, which they have not been getting.
    async fn backfill(
        &mut self,
        former_hubs: &[Slot],
        peers: &mut Peers,
        partition: &Partition,
    ) -> Result<(), EpochError> {
        let mut outbox = Outbox::default();
        for computation in &mut self.computations {
            computation.backfill(former_hubs, partition, &mut outbox);
        }
        let inbox = peers.exchange(outbox).await?;
        self.computations.iter_mut().try_for_each(|computation| computation.absorb_backfill(partition, &inbox))
    }
}

/// Tells the homes of the vertices of which nothing is left.
fn vanished(partition: &Partition, homes: Homes) -> SendBuffers {
    let mut buffers = SendBuffers::default();
    for &slot in partition.changes().touched.as_slice().iter().filter(|&&slot| !partition.is_remembered(slot)) {
        buffers.write(homes.of(partition.id(slot)), &partition.id(slot));
    }
    buffers
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewater_model::{Change, Edge, VertexId};
    use tidewater_programs::{Cdlp, HUB_DEGREE, PageRank};

    use super::*;
    use crate::Settings;
    use crate::compute::fixture::{ByDegree, rows};
    use crate::peers::in_memory;

    /// Each program's latest result for each vertex, and whether vertex 0 was a hub after each superstep.
    fn run(workers: usize, supersteps: &[Vec<Change>]) -> (BTreeMap<(usize, VertexId), u64>, Vec<bool>) {
        let catalog =
            Catalog::default().with(|_| Cdlp { rounds: 4 }).with(|_| PageRank { rounds: 2 }).with(|_| ByDegree);
        let names = ["cdlp", "pagerank", "by-degree"].map(String::from);
        let by_worker = in_memory(workers, Settings::default(), async |mut peers| {
            let (mut programs, mut shard) = (Programs::new(&catalog, &names, peers.homes())?, Shard::empty(&peers));
            let mut outputs = Vec::new();
            for changes in supersteps {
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
        for end in 1..=supersteps.len() {
            let (results, was_hub) = run(3, &supersteps[..end]);
            assert_eq!(was_hub, [true, true, false, false][..end]);
            assert_eq!(results.len() as u64, 3 * (count + 1));
            assert!(results == run(1, &[supersteps[..end].concat()]).0, "they differ after {end} supersteps");
        }
    }
}
