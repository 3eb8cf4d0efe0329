//! Runs the [partitioner](tidewater_placement::partitioner) over the workers' exchanges.
//!
//! It plans for a first import before that is loaded, and for a graph that is far from placed while supersteps go on.
//! A plan is only a hint. No answer depends on it, and none of it is stored.

use std::ops::ControlFlow;
use std::pin::pin;

use bytemuck::{Pod, Zeroable};
use futures::future::{maybe_done, poll_immediate};
use tidewater_exchange::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_host::Lanes;
use tidewater_model::format::take;
use tidewater_model::{Change, Inserts, VertexId};
use tidewater_placement::partitioner::{
    Batching, Board, Hints, Mail, Malformed, Messages, Partitioner, Stop, Task, share_of,
};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::ARC_BYTES;

use crate::directory::RoutedUpdate;
use crate::limits::planning::PARTITIONERS_MAX;

const MISFIT: EpochError = EpochError::Inconsistent("a peer's part of a plan does not fit");

/// One worker's share of the edges that a plan is to be made for.
///
/// ```
/// use tidewater_shard::planning::Edges;
/// use tidewater_exchange as peers;
/// use tidewater_protocol::settings::Settings;
///
/// // Each of two workers brings 40 triangles.
/// let hints = peers::in_memory(2, Settings::default(), async |mut peers| {
///     let (mut edges, first) = (Edges::new(&peers), 120 * peers.rank() as u64);
///     edges.add(&mut peers, (first..first + 120).map(|id| (id, id / 3 * 3 + (id + 1) % 3))).await?;
///     edges.plan().finish(&mut peers).await
/// })?;
/// // Only a vertex's home has a hint for it.
/// let owner = |id| hints.iter().find_map(|hints| hints.owner(id)).unwrap();
/// assert!((0..240).filter(|&id| owner(id) == owner(id / 3 * 3)).count() > 220);
/// # Ok::<(), tidewater_protocol::error::EpochError>(())
/// ```
pub struct Edges {
    /// One for each lane of the worker that has the fewest. Until that is known, there is one that has seen nothing.
    shares: Vec<Partitioner>,
    are_shares_agreed: bool,
    size_max: u64,
    batching: Batching,
}

impl Edges {
    /// For a plan that is made between supersteps. It ignores the edges for which the worker has no memory.
    pub fn new(peers: &Peers) -> Self {
        Self::with_batching(peers, Batching::Small)
    }

    /// The same for one that everything else waits for.
    pub fn for_import(peers: &Peers) -> Self {
        Self::with_batching(peers, Batching::Large)
    }

    fn with_batching(peers: &Peers, batching: Batching) -> Self {
        let size_max = peers.memory().room_bytes().map_or(u64::MAX, |bytes| bytes / ARC_BYTES);
        let shares = vec![Partitioner::new(peers.position(), peers.worker_count(), size_max, batching)];
        Self { shares, are_shares_agreed: false, size_max, batching }
    }

    /// Takes in every worker's edges, as pairs of caller and callee.
    pub async fn add(
        &mut self,
        peers: &mut Peers,
        edges: impl IntoIterator<Item = (VertexId, VertexId)>,
    ) -> Result<(), EpochError> {
        let edges = Vec::from_iter(edges);
        self.add_shares(peers, |share, count| part_of(&edges, share, count).iter().copied()).await
    }

    /// `edges_of` gives one of so many shares of this worker's edges.
    async fn add_shares<Share: Iterator<Item = (VertexId, VertexId)>>(
        &mut self,
        peers: &mut Peers,
        edges_of: impl Fn(usize, usize) -> Share + Sync,
    ) -> Result<(), EpochError> {
        if !std::mem::replace(&mut self.are_shares_agreed, true) {
            self.agree_on_shares(peers).await?;
        }
        let (count, workers) = (self.shares.len(), peers.worker_count());
        let tasks = each_share(peers.lanes(), &mut self.shares, |share, partitioner| {
            let (homes, epoch) = (peers.homes(), peers.epoch().clone());
            let home = move |id| share_of(id, count) * workers + epoch.position(homes.of(id));
            partitioner.add_edges(edges_of(share, count), home)
        });
        Work::new(tasks, |(), ()| ()).finish(peers).await
    }

    async fn agree_on_shares(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        let (workers, mut outbox) = (peers.worker_count(), Outbox::default());
        let own = peers.lanes().count().min(PARTITIONERS_MAX.div_ceil(workers));
        outbox.propose_least(0, own as u32);
        let count = (peers.exchange_by_leader(outbox).await?.least(0).unwrap_or(1) as usize).clamp(1, own);
        let (size_max, board) = (self.size_max / count as u64, Board::new(count * workers));
        let share = |share| {
            Partitioner::for_share((peers.position(), workers), (share, count), size_max, self.batching, board.clone())
        };
        self.shares = (0..count).map(share).collect();
        Ok(())
    }

    /// The same, for the inserts among the updates in `inbox`, and for imported `chunks`.
    pub async fn add_inserts(
        &mut self,
        peers: &mut Peers,
        inbox: Inbox,
        mut chunks: Vec<Inserts>,
    ) -> Result<(), EpochError> {
        let mut edges = Vec::new();
        for update in inbox.plain_batches::<RoutedUpdate>(Channel::Updates)?.flatten() {
            if let Change::Insert(call) = update.change()? {
                edges.push(call);
            }
        }
        drop(inbox);
        chunks.push(edges.into());
        let share_of = |share: usize, count: usize| {
            let rows = chunks.iter().flat_map(move |it| part_of(&it.edges, share, count));
            rows.map(|row| (row.src, row.dst))
        };
        self.add_shares(peers, share_of).await
    }

    /// What its memory will come to while the plan is made.
    pub fn peak_bytes(&self) -> u64 {
        self.shares.iter().map(Partitioner::size).sum::<u64>() * ARC_BYTES
    }

    /// The most that it may come to.
    pub fn peak_bytes_max(&self) -> u64 {
        self.size_max.saturating_mul(ARC_BYTES)
    }

    /// The work of dividing the vertices into one part for each worker.
    pub fn plan(self) -> Work<'static, Hints> {
        Work::new(self.shares.into_iter().map(Partitioner::finish).collect(), Hints::join)
    }
}

fn part_of<T>(items: &[T], share: usize, count: usize) -> &[T] {
    &items[items.len() * share / count..items.len() * (share + 1) / count]
}

/// Runs a job for each share, on a lane of its own.
fn each_share<I: Send, O: Send>(
    lanes: &Lanes,
    shares: impl IntoIterator<Item = I>,
    job: impl Fn(usize, I) -> O + Sync,
) -> Vec<O> {
    let items = shares.into_iter().map(Some).chain(std::iter::repeat_with(|| None)).take(lanes.count());
    lanes.map(items, |lane, item| Some(job(lane, item?))).into_iter().flatten().collect()
}

/// One of the partitioner's tasks, which all workers are carrying out together.
pub struct Work<'a, T> {
    /// One for each share.
    tasks: Vec<Task<'a, T>>,
    join: fn(T, T) -> T,
    /// What the last exchange brought.
    received: Option<Inbox>,
}

/// How many workers want to break off after an exchange.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Breaks(u64);

impl Aggregate for Breaks {
    const TAG: [u8; 4] = *b"brks";
}

impl<'a, T: Send> Work<'a, T> {
    fn new(tasks: Vec<Task<'a, T>>, join: fn(T, T) -> T) -> Self {
        Self { tasks, join, received: None }
    }

    /// Does all of it.
    pub async fn finish(mut self, peers: &mut Peers) -> Result<T, EpochError> {
        self.resume(peers, || false).await?.ok_or(EpochError::Inconsistent("a peer broke off a plan"))
    }

    /// Goes on until the result is there, or until some worker `is_late`. All workers stop at the same exchange.
    pub(crate) async fn resume(
        &mut self,
        peers: &mut Peers,
        is_late: impl Fn() -> bool,
    ) -> Result<Option<T>, EpochError> {
        let (lanes, epoch, received) = (&peers.lanes().clone(), &peers.epoch().clone(), self.received.take());
        let (mut stop, mut ahead) = (self.run_tasks(lanes, epoch, received)?, None);
        loop {
            stop = match stop {
                ControlFlow::Break(result) => return Ok(Some(result)),
                ControlFlow::Continue((outbox, true)) => {
                    let mut exchange = pin!(maybe_done(peers.exchange_in_bulk(outbox)));
                    poll_immediate(&mut exchange).await;
                    let next = self.run_tasks(lanes, epoch, ahead.take())?;
                    (&mut exchange).await;
                    ahead = exchange.take_output().transpose()?;
                    next
                }
                ControlFlow::Continue((mut outbox, false)) => {
                    ahead = None;
                    outbox.add(Breaks(is_late().into()));
                    let inbox = peers.exchange_in_bulk(outbox).await?;
                    if inbox.sum::<Breaks>().0 > 0 {
                        self.received = Some(inbox);
                        return Ok(None);
                    }
                    self.run_tasks(lanes, epoch, Some(inbox))?
                }
            };
        }
    }

    /// Runs every share to its result, or to its next exchange, of which it also tells whether it [is ahead](Mail::is_ahead).
    fn run_tasks(
        &mut self,
        lanes: &Lanes,
        epoch: &Epoch,
        mut inbox: Option<Inbox>,
    ) -> Result<ControlFlow<T, (Outbox, bool)>, EpochError> {
        let (count, mut outbox, mut results, mut is_any_ahead) =
            (self.tasks.len(), Outbox::default(), Vec::new(), false);
        let mut are_checking = true;
        while are_checking {
            let stops = each_share(lanes, &mut self.tasks, |share, task| {
                let received = inbox.as_ref().map_or(Ok(Messages::new()), |it| receive(it, epoch, (share, count)));
                Ok(match task.resume(received?)? {
                    Stop::Meet => None,
                    Stop::Done(result) => Some(ControlFlow::Break(result)),
                    Stop::Exchange(mail) => Some(ControlFlow::Continue((mail.is_ahead, address(mail, epoch)))),
                })
            });
            inbox = None;
            let stops = stops.into_iter().collect::<Result<Vec<_>, _>>().map_err(|Malformed| MISFIT)?;
            are_checking = stops.iter().all(Option::is_none);
            for stop in stops.into_iter().filter(|_| !are_checking) {
                match stop.ok_or(MISFIT)? {
                    ControlFlow::Break(result) => results.push(result),
                    ControlFlow::Continue((is_ahead, [bodies, lengths])) => {
                        outbox.post(Channel::Partitioning, bodies);
                        outbox.post(Channel::PartitioningLengths, lengths);
                        is_any_ahead |= is_ahead;
                    }
                }
            }
        }
        match results.len() {
            0 => Ok(ControlFlow::Continue((outbox, is_any_ahead))),
            done if done == count => results.into_iter().reduce(self.join).map(ControlFlow::Break).ok_or(MISFIT),
            _ => Err(MISFIT),
        }
    }
}

/// One share's messages for each worker, end to end, and their lengths unless there is one share.
fn address(Mail { messages, item_bytes, .. }: Mail, epoch: &Epoch) -> [SendBuffers; 2] {
    let (mut bodies, mut lengths) = (SendBuffers::default().with_item_bytes(item_bytes), SendBuffers::default());
    // The partitioner numbers the workers by their positions.
    let (ranks, has_shares) = (Vec::from_iter(epoch.ranks()), messages.len() > epoch.members.len());
    for (first, &rank) in ranks.iter().enumerate().filter(|_| has_shares) {
        bodies.to(rank).reserve_exact(messages[first..].iter().step_by(ranks.len()).map(Vec::len).sum());
    }
    for (&rank, message) in ranks.iter().cycle().zip(messages) {
        if has_shares {
            lengths.write(rank, &message.len());
            bodies.to(rank).extend_from_slice(&message);
        } else {
            *bodies.to(rank) = message;
        }
    }
    [bodies, lengths]
}

/// What every share of every worker has [addressed](address) to one of the shares here.
fn receive(inbox: &Inbox, epoch: &Epoch, (share, shares): (usize, usize)) -> Result<Messages, Malformed> {
    let workers = epoch.members.len();
    let (mut received, mut bodies) = (vec![Vec::new(); shares * workers], inbox.messages(Channel::Partitioning));
    if shares == 1 {
        bodies.for_each(|(from, body)| received[epoch.position(from)] = body.to_vec());
        return Ok(received);
    }
    for (number, (from, mut rest)) in inbox.messages(Channel::PartitioningLengths).enumerate() {
        let lengths =
            (0..shares).map(|_| take::<usize>(&mut rest).or(Err(Malformed))).collect::<Result<Vec<_>, _>>()?;
        if lengths.iter().any(|&length| length > 0) {
            let (_, body) = bodies.next().filter(|&(sender, _)| sender == from).ok_or(Malformed)?;
            let start = lengths[..share].iter().copied().fold(0, usize::saturating_add);
            let message = body.get(start..).and_then(|rest| rest.get(..lengths[share])).ok_or(Malformed)?;
            received[number % shares * workers + epoch.position(from)] = message.to_vec();
        }
    }
    Ok(received)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use tidewater_exchange::in_memory;
    use tidewater_frontend::{Frontend, Wanted};
    use tidewater_model::hash::{below, mix};
    use tidewater_model::{BATCH_UPDATES_MAX, Batch, BulkChunk, ClusterId, Edge, Import, Record, Source, SourceChange};
    use tidewater_protocol::results::{Summary, Traffic};
    use tidewater_protocol::settings::{Limits, Settings};
    use tidewater_testkit::example_cluster;

    use super::*;

    const WORKERS: usize = 4;

    /// The share of the edges that are cut, and the fullest part's load over the mean.
    fn quality(edges: &[(VertexId, VertexId)]) -> (f64, f64) {
        let ways = [1, 3].into_iter().flat_map(|lanes| [Batching::Small, Batching::Large].map(|it| (lanes, it)));
        let qualities = ways.map(|(lanes, batching)| quality_on(lanes, batching, edges));
        qualities.fold((0.0, 0.0), |worst, (cut, imbalance)| (cut.max(worst.0), imbalance.max(worst.1)))
    }

    /// The same where the first worker has so many lanes, and each other has one more than the last.
    fn quality_on(lanes: usize, batching: Batching, edges: &[(VertexId, VertexId)]) -> (f64, f64) {
        let hints = in_memory(WORKERS, Settings::default(), async |peers| {
            let lanes = Lanes::shuffled(lanes + peers.rank(), 1);
            let mut peers = peers.with_lanes(lanes);
            let mut added = Edges::with_batching(&peers, batching);
            for wave in edges.chunks(10_000) {
                let share = wave.iter().copied().skip(peers.rank()).step_by(WORKERS);
                added.add(&mut peers, share).await?;
            }
            added.plan().finish(&mut peers).await
        });
        let hints = hints.unwrap();
        let owner = |id| hints.iter().find_map(|hints| hints.owner(id)).unwrap();
        let (mut vertices, mut loads) = (BTreeMap::new(), [0; WORKERS]);
        edges.iter().flat_map(|&(src, dst)| [src, dst]).for_each(|id| *vertices.entry(id).or_insert(1) += 1);
        vertices.into_iter().for_each(|(id, load)| loads[owner(id)] += load);
        let cut = edges.iter().filter(|&&(src, dst)| owner(src) != owner(dst)).count();
        let fullest = *loads.iter().max().unwrap() * WORKERS;
        (cut as f64 / edges.len() as f64, fullest as f64 / loads.iter().sum::<usize>() as f64)
    }

    /// Everyone calls four of their circle of 20, and one of their town. One in four also calls anyone at all.
    pub(crate) fn towns(sizes: &[u64]) -> Vec<(VertexId, VertexId)> {
        let (mut edges, mut first, people) = (Vec::new(), 0, sizes.iter().sum());
        for &size in sizes {
            for id in first..first + size {
                let any = |salt, count: u64| below(mix(8 * id + salt), count as usize) as u64;
                edges.extend((0..4).map(|salt| (id, id / 20 * 20 + any(salt, 20))));
                edges.push((id, first + any(4, size)));
                edges.extend((id % 4 == 0).then(|| (id, any(5, people))));
            }
            first += size;
        }
        edges.retain(|(src, dst)| src != dst);
        edges.sort_unstable();
        edges.dedup();
        edges
    }

    #[test]
    fn towns_are_kept_whole() {
        // The calls to anyone at all are a cut of 4%.
        let (cut, imbalance) = quality(&towns(&[1_000; 16]));
        assert!(cut < 0.06 && imbalance < 1.04, "{cut} {imbalance}");
    }

    #[test]
    fn a_town_that_is_larger_than_a_worker_is_divided_between_its_circles() {
        let (cut, imbalance) = quality(&towns(&[10_000, 3_000, 3_000]));
        assert!(cut < 0.18 && imbalance < 1.04, "{cut} {imbalance}");
    }

    #[test]
    fn a_plan_sends_few_bytes_an_edge_although_other_exchanges_go_through_relays() {
        let edges = towns(&[1_000; 48]);
        let sent = in_memory(36, Settings::default(), async |mut peers| {
            let mut added = Edges::new(&peers);
            let share = edges.iter().copied().skip(peers.rank()).step_by(peers.size());
            added.add(&mut peers, share).await?;
            added.plan().finish(&mut peers).await?;
            Ok(peers.bytes_sent(Traffic::Migration))
        });
        let bytes_an_edge = sent.unwrap().iter().sum::<u64>() / edges.len() as u64;
        assert!(bytes_an_edge < 150, "{bytes_an_edge}");
    }

    #[test]
    fn a_level_so_large_that_its_labels_are_sent_ahead_is_divided_as_well_for_few_bytes() {
        let edges = towns(&[10_000; 60]);
        let outcome = in_memory(2, Settings::default(), async |mut peers| {
            let mut added = Edges::for_import(&peers);
            let share = part_of(&edges, peers.rank(), 2).iter().copied();
            added.add(&mut peers, share).await?;
            let before = peers.bytes_sent(Traffic::Migration);
            Ok((added.plan().finish(&mut peers).await?, peers.bytes_sent(Traffic::Migration) - before))
        });
        let (hints, bytes): (Vec<_>, Vec<_>) = outcome.unwrap().into_iter().unzip();
        let owner = |id| hints.iter().find_map(|hints| hints.owner(id)).unwrap();
        let cut = edges.iter().filter(|&&(src, dst)| owner(src) != owner(dst)).count() as f64 / edges.len() as f64;
        let first_share = (0..600_000).filter(|&id| owner(id) == 0).count() as f64 / 600_000.0;
        let bytes_an_edge = bytes.iter().sum::<u64>() / edges.len() as u64;
        // The calls to anyone at all are a cut of 2.8%.
        assert!(cut < 0.04 && (0.48..0.52).contains(&first_share) && bytes_an_edge < 30, "{cut} {bytes_an_edge}");
    }

    #[test]
    fn graphs_without_communities_are_still_balanced() {
        let pairs = Vec::from_iter((0..10_000).map(|pair| (2 * pair, 2 * pair + 1)));
        let chain = Vec::from_iter((0..10_000).map(|id| (id, id + 1)));
        let stars = Vec::from_iter((10..10_000).map(|id| (id, id % 10)));
        let block = Vec::from_iter((0..10_000).map(|edge| (edge / 100, 100 + edge % 100)));
        for edges in [pairs, chain, stars, block] {
            let (_, imbalance) = quality(&edges);
            assert!(imbalance < 1.06, "{imbalance} with {:?}", &edges[..3]);
        }
    }

    /// The first superstep that shows an import into an empty cluster. Calls are repeated until it is large enough.
    /// With `has_repeats`, each record is followed by one that uses its ids again for calls among strangers.
    fn first_result(is_bulk: bool, has_repeats: bool) -> Summary {
        let (cluster, source) = (example_cluster(WORKERS), Source::new("import:towns").unwrap());
        let calls = towns(&[1_000; 16]).into_iter().map(|(src, dst)| Edge { src, dst, weight: 1, time: 0 });
        let calls = Vec::from_iter(calls.cycle().take(Limits::default().placed_rows_min as usize));
        let (host, rows) = (cluster.host(), if is_bulk { 250_000 } else { BATCH_UPDATES_MAX });
        cluster.block_on(async {
            let (reader, wait) = (Frontend::connect(host.clone()).await.unwrap().reader, Duration::from_secs(600));
            reader.summary(Wanted { min_superstep: 1, min_cutoff: 0, wait }).await.unwrap();
            let import = Import { sources: vec![source.clone()], rows: calls.len() as u64, latest: None };
            let began = host.updates.append(Record::Source(SourceChange::BeginImport(import)).encode()).await.unwrap();
            let stranger = |call: &Edge| Edge { src: call.src + 1_000_000, dst: call.dst + 1_000_000, ..*call };
            let blocks = calls.chunks(rows).zip((0..).step_by(rows)).flat_map(|(calls, seq)| {
                let repeats = has_repeats.then(|| (calls.iter().map(stranger).collect(), seq));
                [(calls.to_vec(), seq)].into_iter().chain(repeats)
            });
            for (calls, seq) in blocks {
                let record = if is_bulk {
                    let (chunk, object) = BulkChunk::pack(source.clone(), seq, &calls);
                    host.store.put(&chunk.key(ClusterId::from_seed(0)), object).await.unwrap();
                    Record::Bulk(chunk)
                } else {
                    Record::Batch(Batch::numbered(source.clone(), seq, calls.iter().copied().map(Change::Insert)))
                };
                host.updates.append(record.encode()).await.unwrap();
                host.runtime.sleep(Duration::from_millis(100)).await;
            }
            // The second reading needs no chunk from the store.
            host.runtime.sleep(Duration::from_secs(1)).await;
            for key in host.store.list(&format!("log/{}", ClusterId::from_seed(0))).await.unwrap() {
                host.store.delete(&key).await.unwrap();
            }
            host.updates.append(Record::Source(SourceChange::EndImport { began }).encode()).await.unwrap();
            let first = reader.summary(Wanted { min_superstep: 0, min_cutoff: began + 1, wait }).await.unwrap();
            Summary::clone(&first.value)
        })
    }

    #[test]
    fn an_import_is_placed_in_its_first_result_whether_it_comes_in_chunks_or_in_batches() {
        for (is_bulk, has_repeats) in [(true, false), (false, false), (true, true), (false, true)] {
            let first = first_result(is_bulk, has_repeats);
            assert_eq!((first.moves, first.edges()), (0, towns(&[1_000; 16]).len() as u64));
            assert!(first.cut() < 0.06 && first.imbalance() < 1.04, "{} {}", first.cut(), first.imbalance());
        }
    }

    #[test]
    fn repeated_calls_take_no_more_memory_and_nor_do_edges_beyond_the_limit() {
        let arcs = in_memory(1, Settings::default(), async |mut peers| {
            let mut arcs = Vec::new();
            for (limit, people) in [(u64::MAX, 100), (1_000, u64::MAX)] {
                let mut added = Edges { size_max: limit, ..Edges::new(&peers) };
                for wave in 0..1_000 {
                    let edges = (100 * wave..100 * wave + 100).map(|id| (id % people, id % people + 1));
                    added.add(&mut peers, edges).await?;
                }
                arcs.push(added.shares[0].size());
                added.plan().finish(&mut peers).await?;
            }
            Ok(arcs)
        });
        assert!(arcs.as_ref().unwrap()[0].iter().all(|&arcs| arcs < 2_000), "{arcs:?}");
    }
}
