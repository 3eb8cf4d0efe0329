//! Reading many things from one superstep, however long it takes. This needs every worker, so it fails in a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use tidewater_host::Host;
use tidewater_model::{Edge, Rank, Time, VertexId};
use tidewater_programs::Row;

use super::ReadError;
use super::view::View;
use crate::calls::ask;
use crate::protocol::ToWorker;
use crate::publish::{Cursor, PIN_LEASE, Page, PinId, PinnedQuery};
use crate::tasks::{Task, race};
use crate::{Contacts, Control, Epoch, Layout, Selection, Stamp, Summary, VertexResult};

/// The leader answers when the next superstep completes, and that may be a long one.
const PINNING_LIMIT: Duration = Duration::from_secs(120);
/// On billions of edges, a full run takes minutes.
const FULL_RUN_LIMIT: Duration = Duration::from_secs(900);
const QUERY_LIMIT: Duration = Duration::from_secs(10);
/// An export asks at least this many workers at once, so that it does not spend its time on round trips.
const WORKERS_AT_ONCE_MIN: usize = 4;
/// In a large cluster it asks one in this many.
const WORKERS_PER_ASKED: usize = 16;

/// Items in pages, in no particular order. After an error the rest are missing.
pub type Pages<T> = BoxStream<'static, Result<Vec<T>, ReadError>>;

/// One completed superstep, which the workers keep until the last clone of this is dropped.
///
/// ```
/// # use tidewater_engine::{Reader, Wanted, example_cluster};
/// # use tidewater_model::{Batch, Change, Edge, Record, Source};
/// let cluster = example_cluster(2);
/// let host = cluster.host();
/// let reader = cluster.block_on(Reader::connect(host.clone()))?;
/// let wanted = Wanted { wait: std::time::Duration::from_secs(10), ..Wanted::default() };
/// let pin = cluster.block_on(reader.pin(wanted))?;
///
/// // A later superstep has an edge, and the pinned one still has none.
/// let insert = Change::Insert(Edge { src: 1, dst: 2, weight: 1, time: 0 });
/// let record = Record::Batch(Batch::numbered(Source::new("example")?, 0, [insert]));
/// let min_cutoff = cluster.block_on(host.updates.append(record.encode()))?;
/// assert!(cluster.block_on(reader.vertex(1, Wanted { min_cutoff, ..wanted }))?.value.is_some());
/// assert_eq!(cluster.block_on(pin.lookup(&[1]))?, [None]);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Pin {
    handle: Handle,
    summary: Arc<Summary>,
    _lease: Arc<Lease>,
}

#[derive(Clone)]
struct Handle {
    host: Host,
    layout: Arc<Layout>,
    id: PinId,
}

struct Lease {
    handle: Handle,
    _renewal: Task,
}

impl Pin {
    /// Asks an epoch's leader for a pinned superstep. `None` if it refuses, is silent, or is deposed meanwhile.
    pub(super) async fn request(
        host: &Host,
        control: &Control,
        view: &View,
        layout: Arc<Layout>,
        is_full_run: bool,
    ) -> Option<Self> {
        let (epoch, leader) = (layout.epoch.number, &layout.epoch.members[Epoch::LEADER].address);
        let request = ToWorker::Pin { epoch, is_full_run };
        let limit = if is_full_run { FULL_RUN_LIMIT } else { PINNING_LIMIT };
        let superseded = control.until_claimed(|state| state.has_superseded(&layout.epoch).then_some(None));
        let granted: Option<Option<(PinId, Arc<Summary>)>> = race(superseded, ask(host, leader, &request, limit)).await;
        let (id, summary) = granted.flatten()?;
        view.note_answer(epoch, summary.stamp);
        Some(Self::new(Handle { host: host.clone(), layout, id }, summary))
    }

    fn new(handle: Handle, summary: Arc<Summary>) -> Self {
        let renewing = handle.clone();
        let renewal = Task::spawn(&*handle.host.runtime, async move {
            loop {
                renewing.host.runtime.sleep(PIN_LEASE / 4).await;
                renewing.tell_all(PinnedQuery::Renew).await;
            }
        });
        Self { handle: handle.clone(), summary, _lease: Arc::new(Lease { handle, _renewal: renewal }) }
    }

    /// The superstep.
    pub fn stamp(&self) -> Stamp {
        self.summary.stamp
    }

    /// Its figures.
    pub fn summary(&self) -> &Arc<Summary> {
        &self.summary
    }

    /// Its programs and workers.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.handle.layout
    }

    /// Every vertex's results, from its home.
    pub fn results(&self) -> Pages<VertexResult> {
        self.pages(PinnedQuery::Results)
    }

    /// Every edge, from its caller's owner.
    pub fn edges(&self) -> Pages<Edge> {
        self.pages(PinnedQuery::Edges)
    }

    /// Every vertex that each worker holds, straight from its partition. One held twice would be listed twice.
    pub fn owners(&self) -> Pages<(VertexId, Rank)> {
        self.pages(PinnedQuery::Owners)
    }

    /// The summaries of all of a program's ranked groups, highest first.
    pub async fn ranking(&self, program: usize) -> Result<Vec<Row>, ReadError> {
        self.handle.ask(self.layout().epoch.ranking_home(), PinnedQuery::Ranking { program }).await
    }

    /// The summary of the group with this key, if it is ranked.
    pub async fn ranked_group(&self, program: usize, key: u64) -> Result<Option<Row>, ReadError> {
        self.handle.ask(self.layout().epoch.ranking_home(), PinnedQuery::RankedGroup { program, key }).await
    }

    /// The results of these vertices, in the same order.
    pub async fn lookup(&self, ids: &[VertexId]) -> Result<Vec<Option<VertexResult>>, ReadError> {
        let mut by_home = BTreeMap::<Rank, Vec<VertexId>>::new();
        ids.iter().for_each(|&id| by_home.entry(self.layout().epoch.homes().of(id)).or_default().push(id));
        let asking = by_home.into_iter().map(|(home, ids)| self.handle.ask(home, PinnedQuery::Lookup(ids)));
        let answers: Vec<Vec<Option<VertexResult>>> = try_join_all(asking).await?;
        let found: BTreeMap<_, _> = answers.into_iter().flatten().flatten().map(|result| (result.id, result)).collect();
        Ok(ids.iter().map(|id| found.get(id).cloned()).collect())
    }

    /// The vertices that a selection picks, in its order. Every home scans its results for this.
    pub async fn select(&self, selection: Selection) -> Result<Vec<VertexResult>, ReadError> {
        let asking =
            self.handle.ranks().map(|rank| self.handle.ask::<Vec<_>>(rank, PinnedQuery::Select(selection.clone())));
        let mut chosen = try_join_all(asking).await?.concat();
        chosen.sort_unstable_by_key(|result| selection.order(result));
        chosen.truncate(selection.limit);
        Ok(chosen)
    }

    /// For each of these vertices in turn, its degree and its first `limit` neighbours whose ids are at least `from`.
    pub async fn contacts(
        &self,
        vertices: &[&VertexResult],
        from: VertexId,
        limit: usize,
    ) -> Result<Vec<Contacts>, ReadError> {
        self.ask_owners(vertices, |ids| PinnedQuery::Contacts { ids, from, limit }).await
    }

    /// For each of these vertices in turn, the time of its edge to `callee`, which it must have.
    pub async fn last_calls(&self, callers: &[&VertexResult], callee: VertexId) -> Result<Vec<Time>, ReadError> {
        self.ask_owners(callers, |callers| PinnedQuery::LastCalls { callers, callee }).await
    }

    /// Asks each vertex's owner about it, and gives the answers in the order of the vertices.
    async fn ask_owners<T: Clone + DeserializeOwned>(
        &self,
        vertices: &[&VertexResult],
        query: impl Fn(Vec<VertexId>) -> PinnedQuery,
    ) -> Result<Vec<T>, ReadError> {
        let mut by_owner = BTreeMap::<Rank, BTreeSet<VertexId>>::new();
        vertices.iter().for_each(|vertex| _ = by_owner.entry(vertex.owner).or_default().insert(vertex.id));
        // An owner answers a page at a time, so that others' questions are answered in between.
        let asking = by_owner.into_iter().map(async |(owner, ids)| {
            let (mut ids, mut found) = (Vec::from_iter(ids), Vec::new());
            while !ids.is_empty() {
                let page: Vec<Option<T>> = self.handle.ask(owner, query(ids.clone())).await?;
                if !(1..=ids.len()).contains(&page.len()) {
                    return Err(ReadError::Unavailable);
                }
                found.extend(ids.drain(..page.len()).zip(page));
            }
            Ok(found)
        });
        let found = BTreeMap::from_iter(try_join_all(asking).await?.into_iter().flatten());
        vertices.iter().map(|vertex| found[&vertex.id].clone()).collect::<Option<_>>().ok_or(ReadError::Unavailable)
    }

    /// A checksum of all results that does not depend on placement.
    pub async fn digest(&self) -> Result<u64, ReadError> {
        let digests = try_join_all(self.handle.ranks().map(|rank| self.handle.ask(rank, PinnedQuery::Digest))).await?;
        Ok(digests.into_iter().fold(0, u64::wrapping_add))
    }

    fn pages<T: DeserializeOwned + Send + 'static>(&self, query: fn(Cursor) -> PinnedQuery) -> Pages<T> {
        let pin = self.clone();
        let of_worker = move |rank| {
            stream::try_unfold((pin.clone(), Some(Cursor::default())), move |(pin, cursor)| async move {
                let Some(cursor) = cursor else { return Ok(None) };
                let (items, next): Page<T> = pin.handle.ask(rank, query(cursor)).await?;
                Ok(Some((items, (pin, next))))
            })
            .into_stream()
            .boxed()
        };
        let at_once = WORKERS_AT_ONCE_MIN.max(self.handle.ranks().len() / WORKERS_PER_ASKED);
        stream::iter(self.handle.ranks()).flat_map_unordered(at_once, of_worker).boxed()
    }
}

impl Handle {
    fn ranks(&self) -> std::ops::Range<Rank> {
        0..self.layout.epoch.members.len()
    }

    async fn ask<T: DeserializeOwned>(&self, rank: Rank, query: PinnedQuery) -> Result<T, ReadError> {
        let (address, request) = (&self.layout.epoch.members[rank].address, ToWorker::Pinned { pin: self.id, query });
        let answer = ask::<Option<T>>(&self.host, address, &request, QUERY_LIMIT).await;
        answer.ok_or(ReadError::Unavailable)?.ok_or(ReadError::PinLost)
    }

    /// A worker that misses this lets the pin lapse, which is the worst that can happen.
    async fn tell_all(&self, query: PinnedQuery) {
        join_all(self.ranks().map(|rank| self.ask::<()>(rank, query.clone()))).await;
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let handle = self.handle.clone();
        self.handle.host.runtime.spawn(async move { handle.tell_all(PinnedQuery::Release).await }.boxed());
    }
}
