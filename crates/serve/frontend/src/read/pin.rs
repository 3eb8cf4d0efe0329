//! Reading many things from one superstep, however long it takes. This needs every worker, so it fails in a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use tidewater_cluster::control::Control;
use tidewater_host::{Host, Task, race};
use tidewater_model::{ActivityTotals, Edge, Forget, Rank, Superstep, Time, VertexId};
use tidewater_programs::Row;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::messages::{AboutPin, to_worker};
use tidewater_protocol::results::{
    Contacts, Cursor, Digests, Layout, News, NotedMark, PIN_LEASE, Page, PinId, PinMoment, PinnedQuery, Proof, Scan,
    ScanPage, Selection, Stamp, Summary, VertexResult, pinned_query,
};
use tidewater_protocol::rpc::{Request, ask, ask_all};

use super::ReadError;
use super::selector::ReplicaSelector;
use crate::limits::read_pin::{FULL_RUN_LIMIT, PINNING_LIMIT, QUERY_LIMIT, WORKERS_AT_ONCE_MIN};

/// In a large cluster it asks one in this many.
const WORKERS_PER_ASKED: usize = 16;
/// The users of so many handsets are a few MiB at most.
const HANDSETS_AT_ONCE: usize = 256;

/// Items in pages, in no particular order. After an error the rest are missing.
pub type Pages<T> = BoxStream<'static, Result<Vec<T>, ReadError>>;

/// A [`PinnedQuery`] whose answer is a `T`.
trait Query<T>: Request<Envelope = PinnedQuery, Response = Option<T>> {}

impl<T, Q: Request<Envelope = PinnedQuery, Response = Option<T>>> Query<T> for Q {}

/// One completed superstep, which the workers keep until the last clone of this is dropped.
///
/// ```
/// # use tidewater_frontend::{Frontend, Wanted};
/// # use tidewater_testkit::example_cluster;
/// # use tidewater_model::{Batch, Change, Edge, Record, Source};
/// let cluster = example_cluster(2);
/// let host = cluster.host();
/// let reader = cluster.block_on(Frontend::connect(host.clone()))?.reader;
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
    control: Control,
    selector: Arc<ReplicaSelector>,
    layout: Arc<Layout>,
    id: PinId,
    superstep: Superstep,
    /// Set for a shadow that is being compared, whose results no other reader may see.
    is_unfiltered: bool,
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
        selector: &Arc<ReplicaSelector>,
        layout: Arc<Layout>,
        moment: PinMoment,
    ) -> Option<Self> {
        let leader = &layout.epoch.members[Epoch::LEADER].address;
        let request = to_worker::Pin { known: Proof::new(&layout.epoch, 0), moment };
        let limit = if moment == PinMoment::FullRun { FULL_RUN_LIMIT } else { PINNING_LIMIT };
        let superseded = control.until_claimed(|state| state.has_superseded(&layout.epoch).then_some(None));
        let granted = race(superseded, ask(host, leader, &request, limit)).await;
        let (id, News { summary, layout: later }) = granted.flatten()?;
        let layout = later.map_or(Some(layout), |later| later.epoch.is_coherent().then_some(later))?;
        let (control, selector) = (control.clone(), Arc::clone(selector));
        let superstep = summary.stamp.superstep;
        Some(Self::new(
            Handle { host: host.clone(), control, selector, layout, id, superstep, is_unfiltered: false },
            summary,
        ))
    }

    /// Lets a shadow's results be read through this pin.
    pub(super) fn of_shadow(mut self) -> Self {
        self.handle.is_unfiltered = true;
        self
    }

    fn new(handle: Handle, summary: Arc<Summary>) -> Self {
        let renewing = handle.clone();
        let renewal = Task::spawn(&*handle.host.runtime, async move {
            loop {
                renewing.host.runtime.sleep(PIN_LEASE / 4).await;
                renewing.tell_all(to_worker::RenewPin { pin: renewing.id }).await;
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

    /// The control log, which may since have switched off some of its programs.
    pub fn control(&self) -> &Control {
        &self.handle.control
    }

    /// Its programs and workers.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.handle.layout
    }

    /// Whether every worker still holds it. The first page of an export comes from only one of them.
    pub async fn ensure_held(&self) -> Result<(), ReadError> {
        let asking = self.handle.ranks().map(|rank| self.handle.ask(rank, pinned_query::Lookup { ids: Vec::new() }));
        try_join_all(asking).await.map(drop)
    }

    /// The outcome of some work on this pin. `None` if the work should start again on a later pin, which another
    /// replica can give: because it failed in a way that `is_broken`, or because this replica has fallen behind.
    pub async fn unless_replaced<T, E>(
        &self,
        work: impl Future<Output = Result<T, E>>,
        is_broken: impl Fn(&E) -> bool,
    ) -> Option<Result<T, E>> {
        let view = self.handle.selector.view();
        let replaced = view.replacement_for(self.layout().epoch.replica).map(|()| None);
        match race(work.map(Some), replaced).await? {
            Err(error) if is_broken(&error) && view.replicas().len() > 1 => None,
            outcome => Some(outcome),
        }
    }

    /// Every vertex's results, from its home.
    pub fn results(&self) -> Pages<VertexResult> {
        self.pages(|cursor| pinned_query::Results { cursor })
    }

    /// Every edge, from its caller's owner.
    pub fn edges(&self) -> Pages<Edge> {
        self.pages(|cursor| pinned_query::Edges { cursor })
    }

    /// Every vertex that each worker holds, straight from its partition. One held twice would be listed twice.
    pub fn owners(&self) -> Pages<(VertexId, Rank)> {
        self.pages(|cursor| pinned_query::Owners { cursor })
    }

    /// The totals of every vertex that has an activity, from its owner.
    pub fn activities(&self) -> Pages<(VertexId, ActivityTotals)> {
        self.pages(|cursor| pinned_query::Activities { cursor })
    }

    /// The same vertices, each with its packed [activity](tidewater_model::Activity).
    pub fn packed_activities(&self) -> Pages<(VertexId, Vec<u8>)> {
        self.pages(|cursor| pinned_query::PackedActivities { cursor })
    }

    /// Every flagged vertex, or every cleared one, from its owner.
    pub fn marked(&self, is_cleared: bool) -> Pages<VertexId> {
        if is_cleared {
            self.pages(|cursor| pinned_query::Marked { is_cleared: true, cursor })
        } else {
            self.pages(|cursor| pinned_query::Marked { is_cleared: false, cursor })
        }
    }

    /// Every mark with its note, from its owner.
    pub fn noted_marks(&self) -> Pages<NotedMark> {
        self.pages(|cursor| pinned_query::NotedMarks { cursor })
    }

    /// Those of some numbers that are cleared. Every worker is asked, since no result names the owner of one that has
    /// no calls.
    pub async fn cleared_among(&self, ids: &[VertexId]) -> Result<BTreeSet<VertexId>, ReadError> {
        let ranks = self.handle.ranks().filter(|_| !ids.is_empty());
        let asking = ranks.map(|rank| self.handle.ask(rank, pinned_query::Cleared { ids: ids.to_vec() }));
        Ok(try_join_all(asking).await?.into_iter().flatten().collect())
    }

    /// Those of some numbers that have neither a call nor a mark.
    pub async fn unknown_among(&self, ids: &[VertexId]) -> Result<BTreeSet<VertexId>, ReadError> {
        let results = ids.iter().zip(self.lookup(ids).await?);
        let missing = Vec::from_iter(results.filter(|(_, result)| result.is_none()).map(|(&id, _)| id));
        let cleared = self.cleared_among(&missing).await?;
        Ok(missing.into_iter().filter(|id| !cleared.contains(id)).collect())
    }

    /// The marks of those of some numbers that have one, each with its note. Every worker is asked, likewise.
    pub async fn marks(&self, ids: &[VertexId]) -> Result<Vec<NotedMark>, ReadError> {
        let asking = self.handle.ranks().map(|rank| self.handle.ask(rank, pinned_query::Marks { ids: ids.to_vec() }));
        Ok(try_join_all(asking).await?.concat())
    }

    /// The summaries of all of a program's ranked groups, highest first.
    pub async fn ranking(&self, program: usize) -> Result<Vec<Row>, ReadError> {
        self.handle.ask(self.layout().epoch.ranking_home(), pinned_query::Ranking { program }).await
    }

    /// The summary of the group with this key, if it is ranked.
    pub async fn ranked_group(&self, program: usize, key: u64) -> Result<Option<Row>, ReadError> {
        self.handle.ask(self.layout().epoch.ranking_home(), pinned_query::RankedGroup { program, key }).await
    }

    /// The results of these vertices, in the same order.
    pub async fn lookup(&self, ids: &[VertexId]) -> Result<Vec<Option<VertexResult>>, ReadError> {
        let mut by_home = BTreeMap::<Rank, Vec<VertexId>>::new();
        ids.iter().for_each(|&id| by_home.entry(self.layout().epoch.homes().of(id)).or_default().push(id));
        let asking = by_home.into_iter().map(|(home, ids)| self.handle.ask(home, pinned_query::Lookup { ids }));
        let answers = try_join_all(asking).await?;
        let found: BTreeMap<_, _> = answers.into_iter().flatten().flatten().map(|result| (result.id, result)).collect();
        Ok(ids.iter().map(|id| found.get(id).cloned()).collect())
    }

    /// The vertices that a selection picks, in its order. Every home scans its results for this.
    pub async fn select(&self, selection: Selection) -> Result<Vec<VertexResult>, ReadError> {
        let query = pinned_query::Select { selection: selection.clone() };
        let asking = self.handle.ranks().map(|rank| self.handle.ask(rank, query.clone()));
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
        self.ask_owners(vertices, |ids| pinned_query::Contacts { ids, from, limit }).await
    }

    /// For each of these vertices in turn, the time of its edge to `callee`, which it must have.
    pub async fn last_calls(&self, callers: &[&VertexResult], callee: VertexId) -> Result<Vec<Time>, ReadError> {
        self.ask_owners(callers, |callers| pinned_query::LastCalls { callers, callee }).await
    }

    /// One of these forgets that [cannot place](Forget::cannot_place) some calls of these callers. The forgets must be in the
    /// order of their numbers.
    pub async fn unplaced(&self, callers: &[&VertexResult], forgets: &[Forget]) -> Result<Option<Forget>, ReadError> {
        let query = |callers| pinned_query::Unplaced { callers, forgets: forgets.to_vec() };
        Ok(self.ask_owners(callers, query).await?.into_iter().flatten().next())
    }

    /// The packed [activity](tidewater_model::Activity) of each of these vertices in turn.
    pub async fn whole_activities(&self, vertices: &[&VertexResult]) -> Result<Vec<Vec<u8>>, ReadError> {
        self.ask_owners(vertices, |ids| pinned_query::WholeActivities { ids }).await
    }

    /// The vertices that use each of these handsets. A junk handset has none, and so have all unless some program reads
    /// shared handsets.
    pub async fn handset_users(&self, handsets: BTreeSet<u64>) -> Result<BTreeMap<u64, Vec<VertexId>>, ReadError> {
        let mut by_home = BTreeMap::<Rank, Vec<u64>>::new();
        handsets.into_iter().for_each(|it| by_home.entry(self.layout().epoch.homes().of(it)).or_default().push(it));
        let asking = by_home.into_iter().map(async |(home, handsets)| {
            let mut users = Vec::new();
            for some in handsets.chunks(HANDSETS_AT_ONCE) {
                users.extend(self.handle.ask(home, pinned_query::HandsetUsers { handsets: some.to_vec() }).await?);
            }
            Ok::<_, ReadError>(handsets.into_iter().zip(users))
        });
        Ok(try_join_all(asking).await?.into_iter().flatten().collect())
    }

    /// Asks each vertex's owner about it, and gives the answers in the order of the vertices.
    async fn ask_owners<T: Clone + DeserializeOwned + Send, Q: Query<Vec<Option<T>>>>(
        &self,
        vertices: &[&VertexResult],
        query: impl Fn(Vec<VertexId>) -> Q,
    ) -> Result<Vec<T>, ReadError> {
        let mut by_owner = BTreeMap::<Rank, BTreeSet<VertexId>>::new();
        vertices.iter().for_each(|vertex| _ = by_owner.entry(vertex.owner).or_default().insert(vertex.id));
        // An owner answers a page at a time, so that others' questions are answered in between.
        let asking = by_owner.into_iter().map(async |(owner, ids)| {
            let (mut ids, mut found) = (Vec::from_iter(ids), Vec::new());
            while !ids.is_empty() {
                let page = self.handle.ask(owner, query(ids.clone())).await?;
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

    /// The workers that hold it.
    pub fn ranks(&self) -> Vec<Rank> {
        self.handle.ranks().collect()
    }

    /// One page of one worker's part of a query.
    pub async fn scan(&self, rank: Rank, scan: Scan, cursor: Cursor) -> Result<ScanPage, ReadError> {
        self.handle.ask(rank, pinned_query::Scan { scan, cursor }).await
    }

    /// Checksums of all results, and of their second copies.
    pub async fn digest(&self) -> Result<Digests, ReadError> {
        let asking = self.handle.ranks().map(|rank| self.handle.ask(rank, pinned_query::Digest {}));
        Ok(Digests::total(try_join_all(asking).await?))
    }

    /// The same of the results that this superstep replaced, if it was a full run at their cutoff.
    pub(super) async fn replaced_digest(&self) -> Result<Option<Digests>, ReadError> {
        let asking = self.handle.ranks().map(|rank| self.handle.ask(rank, pinned_query::ReplacedDigest {}));
        Ok(try_join_all(asking).await?.into_iter().collect::<Option<Vec<_>>>().map(Digests::total))
    }

    fn pages<T: DeserializeOwned + Send + 'static, Q: Query<Page<T>> + 'static>(
        &self,
        query: fn(Cursor) -> Q,
    ) -> Pages<T> {
        let pin = self.clone();
        let of_worker = move |rank| {
            stream::try_unfold((pin.clone(), Some(Cursor::default())), move |(pin, cursor)| async move {
                let Some(cursor) = cursor else { return Ok(None) };
                let (items, next) = pin.handle.ask(rank, query(cursor)).await?;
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
    fn ranks(&self) -> std::vec::IntoIter<Rank> {
        Vec::from_iter(self.layout.epoch.ranks()).into_iter()
    }

    async fn ask<T: DeserializeOwned + Send>(&self, rank: Rank, query: impl Query<T>) -> Result<T, ReadError> {
        let address = &self.layout.epoch.member(rank).address;
        let answer = ask(&self.host, address, &AboutPin { pin: self.id, query }, QUERY_LIMIT).await;
        let epoch = &self.layout.epoch;
        match answer {
            Some(Some(answer)) if self.is_unfiltered || self.selector.view().allows(epoch, self.superstep) => {
                Ok(answer)
            }
            // A worker that stays silent after its part in the epoch is not waited for: it may never come back.
            None if !self.control.read(|state| state.has_superseded(epoch) || state.has_vacated(epoch, rank)) => {
                Err(ReadError::Unavailable)
            }
            _ => Err(ReadError::PinLost),
        }
    }

    /// A worker that misses this lets the pin lapse, which is the worst that can happen.
    async fn tell_all(&self, request: impl Request) {
        ask_all(&self.host, &self.layout.epoch.addresses(self.ranks()), &request, QUERY_LIMIT).await;
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let handle = self.handle.clone();
        self.handle
            .host
            .runtime
            .spawn(async move { handle.tell_all(to_worker::ReleasePin { pin: handle.id }).await }.boxed());
    }
}
