//! Making a superstep's results readable: an owner sends them to their homes, and a home makes a table of them.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::slices::slice_vertices;
use tidewater_exchange::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_host::Runtime;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::Schema;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{Digests, Layout, Summary};

use super::digest::share_of_digests;
use super::table::Table;
use super::versions::{Published, ResultVersions};
use crate::Publication;

/// Fewer results are not worth waiting for a background thread, which has a low priority.
const ASIDE_INSTALMENTS_MIN: u64 = 2;

/// One worker's side of publishing. Results are sent, then staged at their homes, then completed everywhere.
///
/// ```
/// use std::sync::Arc;
///
/// use tidewater_publish::{Publisher, ResultVersions};
/// use tidewater_shard::Shard;
/// use tidewater_exchange as peers;
/// use tidewater_protocol::results::{Stamp, Summary};
/// use tidewater_protocol::settings::Settings;
/// use tidewater_model::Change;
///
/// // With no programs, a vertex's only result is its owner.
/// let is_held = peers::in_memory(3, Settings::default(), async |mut peers| {
///     let mut shard = Shard::empty(&peers);
///     shard.apply_changes(&mut peers, [Change::Flag(7)]).await?;
///
///     let versions = Arc::new(ResultVersions::default());
///     let mut publisher = Publisher::new(&peers, Vec::new(), &versions);
///     let inbox = peers.exchange(publisher.address(shard.ownership_changes(&[]), Vec::new())).await?;
///     let stamp = Stamp { superstep: 1, cutoff: 1, vertices: 1, ..Stamp::default() };
///     let summary = Summary { stamp, ..Summary::default() };
///     let staged = publisher.stage(&Arc::new(summary), &inbox)?;
///     publisher.report_staged(&mut peers, &staged).await?;
///     publisher.complete(&mut peers, staged).await?;
///     Ok(versions.after(0).await.get(7).is_some())
/// })?;
/// assert_eq!(is_held.iter().filter(|&&is_held| is_held).count(), 2, "at its home, and at that home's backup");
/// # Ok::<(), tidewater_protocol::error::EpochError>(())
/// ```
pub struct Publisher {
    rank: Rank,
    /// By home, where the second copy of its results goes.
    backups: Vec<Vec<Rank>>,
    /// The results whose home or backup this worker is. Readers get copies.
    table: Table,
    versions: Arc<ResultVersions>,
    completed: Option<Arc<Published>>,
    /// The results before those. Once readers have finished with them, their table is brought up to date and used again,
    /// since a new copy would take time in proportion to the table.
    superseded: Option<Arc<Published>>,
}

/// How many results the homes and their backups hold.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Rows(u64);

impl Aggregate for Rows {
    const TAG: [u8; 4] = *b"rows";
}

/// The digest of all results.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct ResultsDigest(u64);

impl Aggregate for ResultsDigest {
    const TAG: [u8; 4] = *b"dgst";
}

impl Publisher {
    /// Publishes the results of programs with these schemas into `versions`, where readers find them.
    pub fn new(peers: &Peers, schemas: Vec<Schema>, versions: &Arc<ResultVersions>) -> Self {
        let layout = Arc::new(Layout { epoch: Arc::clone(peers.epoch()), schemas });
        Self {
            rank: peers.rank(),
            backups: peers.epoch().backups(),
            table: Table::new(&layout, peers.rank()),
            versions: Arc::clone(versions),
            completed: None,
            superseded: None,
        }
    }

    /// Starts a whole new table, for a full run. Readers keep the old one until that is complete.
    pub fn clear(&mut self) {
        self.table = Table::new(&Arc::clone(self.table.layout()), self.rank);
    }

    /// Goes on from results that this worker has staged, as if none had come after them.
    pub fn go_back_to(&mut self, staged: &Published) {
        self.table = staged.table.clone();
    }

    /// Goes by the term that `peers` have just begun, and sends the results of buckets that change hands. Readers keep
    /// the old term's table until a superstep of the new one is complete.
    ///
    /// The workers of the `emptied` ranks are replacements, which have nothing. Each gets its buckets from their other holders.
    pub fn send_buckets(&mut self, peers: &Peers, emptied: &[Rank], outbox: &mut Outbox) {
        if emptied.contains(&self.rank) {
            self.clear();
        }
        self.backups = peers.epoch().backups();
        self.table.send_buckets(peers.epoch(), self.rank, emptied, outbox);
    }

    /// Takes in what [`Publisher::send_buckets`] sent.
    pub fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.table.take_over(inbox)
    }

    /// The same on another thread, if it is a lot. If this is dropped, the publisher has lost its table.
    pub async fn take_over_aside(&mut self, inbox: Inbox, runtime: &(dyn Runtime + 'static)) -> Result<(), EpochError> {
        let layout = Arc::clone(self.table.layout());
        if inbox.bytes(Channel::BucketRows)
            <= ASIDE_INSTALMENTS_MIN * layout.epoch.settings.limits.instalment_bytes_max as u64
        {
            return self.take_over(&inbox);
        }
        let mut table = std::mem::replace(&mut self.table, Table::new(&layout, self.rank));
        self.table = runtime.offload(move || table.take_over(&inbox).map(|()| table)).await?;
        Ok(())
    }

    /// Sends the recent changes and the share of the digest of a worker that is about to leave its epoch.
    pub fn pass_on_rest(&self, outbox: &mut Outbox) {
        self.table.pass_on_rest(outbox);
    }

    /// Takes in what [`Publisher::pass_on_rest`] sent.
    pub fn adopt_rest(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.table.adopt_rest(inbox, self.rank)
    }

    /// Addresses each program's changed results to their homes and those homes' backups.
    ///
    /// `owners` have, for each home, an id and whether it exists, for the vertices that this worker
    /// has gained or that have vanished here.
    pub fn address(&self, owners: Vec<SendBuffers>, results: Vec<Publication>) -> Outbox {
        let mut outbox = Outbox::default();
        outbox.post_all(Channel::Owners, owners);
        let ranking_home = self.table.layout().epoch.ranking_home();
        for (Publication { rows, ranks }, number) in results.into_iter().zip(0..) {
            let mut ranking = SendBuffers::default();
            ranks.iter().for_each(|change| ranking.write(ranking_home, change));
            let row_bytes = self.table.layout().schemas[usize::from(number)].row_bytes();
            outbox.post(Channel::Rows(number), rows.with_item_bytes(size_of::<VertexId>() + row_bytes));
            outbox.post(Channel::Ranks(number), ranking);
        }
        outbox.copy_to(&self.backups);
        outbox
    }

    /// Takes the place of [`Publisher::address`] in a full run. It has exchanges of its own, which take the rows to their
    /// homes a slice at a time, so that they are never all in memory both as messages and in the table.
    pub async fn deliver(
        &mut self,
        peers: &mut Peers,
        owners: Vec<SendBuffers>,
        own_vertices: u64,
        mut results: Vec<Publication>,
    ) -> Result<(), EpochError> {
        let mut rows = Vec::from_iter(results.iter_mut().map(|publication| std::mem::take(&mut publication.rows)));
        let mut outbox = self.address(owners, results);
        outbox.add(Rows(own_vertices));
        let inbox = peers.exchange_in_bulk(outbox).await?;
        let Rows(vertices) = inbox.sum();
        // The sum comes from peers, so this worker's own share bounds what it allocates for it.
        self.table.reserve(vertices.min(2 * own_vertices * peers.worker_count() as u64));
        self.table.absorb_some(&inbox)?;
        drop(inbox);

        let vertices_each = (vertices as usize).div_ceil(peers.worker_count()).max(1);
        // A row and its copy are far smaller than what computing a vertex takes.
        let copies_bytes =
            2 * self.table.layout().schemas.iter().map(|it| size_of::<VertexId>() + it.row_bytes()).sum::<usize>();
        let fitting = peers.epoch().settings.limits.instalment_bytes_max / 4 / copies_bytes.max(1);
        for slices_left in (1..=vertices_each.div_ceil(slice_vertices(vertices_each, peers).max(fitting))).rev() {
            let mut outbox = Outbox::default();
            for ((rows, schema), number) in rows.iter_mut().zip(&self.table.layout().schemas).zip(0..) {
                let row_bytes = size_of::<VertexId>() + schema.row_bytes();
                let mut slice = SendBuffers::default();
                for home in 0..peers.size() {
                    let rows = rows.to(home);
                    let count = rows.len() / row_bytes;
                    *slice.to(home) = rows.split_off((count - count / slices_left) * row_bytes);
                    rows.shrink_to_fit();
                }
                outbox.post(Channel::Rows(number), slice.with_item_bytes(row_bytes));
            }
            outbox.copy_to(&self.backups);
            self.table.absorb_some(&peers.exchange_in_bulk(outbox).await?)?;
        }
        Ok(())
    }

    /// Takes in what every worker sent, and sets a copy of the table aside. No reader sees it yet.
    pub fn stage(&mut self, summary: &Arc<Summary>, inbox: &Inbox) -> Result<Arc<Published>, EpochError> {
        self.table.absorb(inbox, summary)?;
        let recycled = self.superseded.take().and_then(Arc::into_inner);
        let mut table = recycled.map_or_else(|| self.table.clone(), |published| published.table);
        table.catch_up(&self.table);
        let staged = Arc::new(Published { summary: Arc::clone(summary), table });
        self.versions.stage(Arc::clone(&staged));
        Ok(staged)
    }

    /// The digests of the results that a full run is about to replace, if they have its cutoff. Within a term, a
    /// home's share must then be the same before and after. If it is not, that is also logged, since whoever asked may
    /// never hear.
    pub fn check_replaced(&self, staged: &Published) -> Option<Digests> {
        let cutoff = staged.summary.stamp.cutoff;
        let replaced = self.completed.as_ref().filter(|completed| completed.summary.stamp.cutoff == cutoff)?;
        // The share of a worker that has been lost since would be missing from the sum.
        let [before, now] = [&replaced.table, &staged.table].map(|table| &table.layout().epoch);
        if now.term.last_repair > before.term.number || before.ranks().any(|rank| !now.has_rank(rank)) {
            return None;
        }
        let digests = share_of_digests(&replaced.table, self.rank);
        if replaced.proof().has_layout_of(staged.proof()) && digests != share_of_digests(&staged.table, self.rank) {
            tracing::error!(cutoff, "the results that this worker served differ from those computed from scratch");
        }
        Some(digests)
    }

    /// Tells the leader that this worker has staged its results. The leader waits until all have, and checks that they cover
    /// the vertices and nothing else. The others know of that only after the next exchange.
    ///
    /// At a consistency check it gives the leader the digest of all workers' results. Otherwise it returns 0.
    pub async fn report_staged(&self, peers: &mut Peers, staged: &Published) -> Result<u64, EpochError> {
        let mut barrier = Outbox::default();
        barrier.add(Rows(self.table.index().used_count() as u64));
        if staged.summary.is_consistency_check {
            barrier.add(ResultsDigest(self.table.digest()));
        }
        let Some(sums) = peers.tell_leader(barrier).await? else { return Ok(0) };
        let Rows(rows) = sums.sum();
        if rows != staged.summary.stamp.vertices * peers.epoch().result_copies() as u64 {
            return Err(EpochError::Inconsistent("the results do not cover the vertices"));
        }
        Ok(sums.sum::<ResultsDigest>().0)
    }

    /// Shows the results to readers, as soon as the leader does. It calls this only once the control log has the
    /// superstep as complete.
    pub async fn complete(&mut self, peers: &mut Peers, staged: Arc<Published>) -> Result<(), EpochError> {
        if peers.is_leader() {
            self.announce(&staged);
        }
        peers.exchange_by_leader(Outbox::default()).await?;
        self.show(staged);
        Ok(())
    }

    /// Shows the leader's results, before any exchange tells the others that they may. A gateway that polls for the
    /// common floor relies on that order.
    pub fn announce(&self, staged: &Published) {
        self.versions.complete(staged.proof());
    }

    /// Shows the results to readers. Some exchange must have told this worker that their superstep is complete.
    pub fn show(&mut self, staged: Arc<Published>) {
        self.versions.complete(staged.proof());
        self.superseded = self.completed.replace(staged);
        // At once unless a read is under way, so that an idle worker does not hold on to the superseded pages.
        if let Some(superseded) = self.superseded.as_mut().and_then(Arc::get_mut) {
            superseded.table.catch_up(&self.table);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_exchange::in_memory;
    use tidewater_model::Change;
    use tidewater_programs::{Column, Meaning, row};
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::results::Stamp;
    use tidewater_protocol::settings::Settings;
    use tidewater_protocol::term::Amendment;
    use tidewater_shard::Shard;

    use super::*;
    use crate::RankChange;

    /// Applies a change, and stages a superstep that claims to have so many vertices.
    async fn stage(
        (peers, shard, publisher): (&mut Peers, &mut Shard, &mut Publisher),
        change: Change,
        stamp: Stamp,
    ) -> Result<Arc<Published>, EpochError> {
        shard.apply_changes(peers, [change]).await?;
        let inbox = peers.exchange(publisher.address(shard.ownership_changes(&[]), Vec::new())).await?;
        shard.commit();
        publisher.stage(&Arc::new(Summary { stamp, ..Summary::default() }), &inbox)
    }

    #[test]
    fn readers_see_a_superstep_only_once_it_is_complete_and_their_copy_never_changes() {
        let outcome = in_memory(2, Settings::default(), async |mut peers| {
            let versions = Arc::default();
            let (mut shard, mut publisher) = (Shard::empty(&peers), Publisher::new(&peers, Vec::new(), &versions));
            let mut seen = Vec::new();
            for (superstep, change, vertices) in [(1, Change::Flag(7), 1), (2, Change::Unflag(7), 0)] {
                let stamp = Stamp { superstep, cutoff: superstep, vertices, ..Stamp::default() };
                let staged = stage((&mut peers, &mut shard, &mut publisher), change, stamp).await?;
                assert_eq!(versions.cutoff().unwrap_or(0), superstep - 1);
                publisher.report_staged(&mut peers, &staged).await?;
                assert_eq!(versions.cutoff().unwrap_or(0), superstep - 1);
                publisher.complete(&mut peers, staged).await?;
                seen.push(versions.after(superstep - 1).await);
            }
            Ok(seen.iter().map(|published| published.get(7).is_some()).collect::<Vec<_>>())
        });
        assert_eq!(outcome.unwrap(), [[true, false]; 2]);
    }

    /// Four workers of one of two replicas stage some rows and a ranking. Returns each one's digests of its table and its share of
    /// the running digest, before a repair of these ranks and after it.
    fn around_a_repair(emptied: &'static [Rank]) -> Vec<[(Digests, u64); 2]> {
        let outcome = in_memory(4, Settings::default(), async move |mut peers| {
            let epoch = Arc::new(Epoch { replicas: 2, ..Epoch::clone(peers.epoch()) });
            peers.begin_term(&Arc::new(Amendment::after(&epoch).apply_to(&epoch).unwrap()));
            let columns = vec![Column::new("level", Meaning::Number, 1)];
            let schemas = vec![Schema { name: "levels".into(), rounds: 1, columns, group_columns: Vec::new() }];
            let mut publisher = Publisher::new(&peers, schemas.clone(), &Arc::default());
            let (mut owners, mut rows, key) = (SendBuffers::default(), SendBuffers::default(), peers.rank() as u64);
            for id in key * 100..key * 100 + 100 {
                let home = peers.epoch().homes().of(id);
                owners.write(home, &(id, true));
                rows.to(home).extend(id.to_le_bytes().into_iter().chain([id as u8 % 7]));
            }
            let ranks = vec![RankChange { key, old_rank: 0, new_rank: 5 + key, summary: row([key]) }];
            let inbox = peers.exchange(publisher.address(vec![owners], vec![Publication { rows, ranks }])).await?;
            let staged = publisher.stage(&Arc::default(), &inbox)?;
            let digests = |it: &Publisher| (share_of_digests(&it.table, it.rank), it.table.digest());
            let before = digests(&publisher);

            // The second repair overtakes the first.
            for _ in 0..2 {
                let epoch = Arc::clone(peers.epoch());
                let replacements = emptied.iter().map(|&rank| epoch.member(rank).clone()).collect();
                let repair = Amendment::repair(&epoch, emptied.to_vec(), replacements, "").unwrap();
                peers.begin_term(&Arc::new(repair.apply_to(&epoch).unwrap()));
                match emptied.contains(&peers.rank()) {
                    true if epoch.term.is_repair() => {}
                    true => publisher = Publisher::new(&peers, schemas.clone(), &Arc::default()),
                    false => publisher.go_back_to(&staged),
                }
                let mut outbox = Outbox::default();
                publisher.send_buckets(&peers, emptied, &mut outbox);
                publisher.take_over(&peers.exchange(outbox).await?)?;
            }
            Ok([before, digests(&publisher)])
        });
        outcome.unwrap()
    }

    #[test]
    fn a_replacement_gets_the_results_and_the_share_of_the_digest_that_were_lost() {
        for emptied in [&[0][..], &[1], &[2], &[3], &[1, 3]] {
            for [before, after] in around_a_repair(emptied) {
                assert!(before == after && before.1 != 0, "{emptied:?}: {before:?} became {after:?}");
            }
        }
    }

    #[test]
    fn results_that_miss_a_vertex_are_never_shown() {
        let cutoffs = in_memory(2, Settings::default(), async |mut peers| {
            let versions = Arc::default();
            let (mut shard, mut publisher) = (Shard::empty(&peers), Publisher::new(&peers, Vec::new(), &versions));
            let stamp = Stamp { superstep: 1, cutoff: 1, vertices: 2, ..Stamp::default() };
            let staged = stage((&mut peers, &mut shard, &mut publisher), Change::Flag(7), stamp).await?;
            match publisher.report_staged(&mut peers, &staged).await {
                Ok(_) => assert!(!peers.is_leader() && publisher.complete(&mut peers, staged).await.is_err()),
                Err(_) => assert!(peers.is_leader()),
            }
            Ok(versions.cutoff())
        });
        assert_eq!(cutoffs.unwrap(), [None; 2]);
    }
}
