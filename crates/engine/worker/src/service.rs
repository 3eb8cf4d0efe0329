//! What a worker answers from the network's thread, whatever its computing thread is doing.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use tidewater_cluster::log::is_free_of;
use tidewater_host::{Semaphore, SemaphorePermit, Service, StoreError};
use tidewater_model::Superstep;
use tidewater_protocol::messages::{Pulse, ToWorker};
use tidewater_protocol::results::Trigger;
use tidewater_protocol::results::{News, PinnedQuery, Proof};
use tidewater_protocol::rpc::serve;
use tidewater_protocol::sources::Sources;
use tidewater_protocol::store::checkpoint_keys::is_key_of;
use tidewater_publish::Scanner;

use crate::WorkerState;
use crate::alert_searches::AlertSearches;
use crate::checks::call_back;
use crate::limits::alert_searches::SEARCH_TIME;
use crate::limits::service::{EXCERPTS_MAX, INLINE_RANKING_MAX, SCORES_HOLD, WATCH_HOLD};
use crate::scans::ScanScheduler;

pub(crate) struct WorkerService {
    worker: Arc<WorkerState>,
    /// Readers' long questions take one background thread between them, and feeds of alerts another. So neither waits
    /// for the other, and checkpoints wait for neither.
    scans: Semaphore,
    /// Held by a question for as long as it may have an excerpt of the graph.
    excerpts: Semaphore,
    alert_searches: AlertSearches,
    /// Likewise the gateways that are loading scores, which screenings wait for.
    score_pages: Semaphore,
    queries: ScanScheduler,
}

#[async_trait]
impl Service for WorkerService {
    fn receive(&self, message: Bytes) {
        self.worker.mailbox.receive(&message, self.worker.host.runtime.now());
    }

    fn messages_awaited(&self) -> usize {
        self.worker.mailbox.frames_awaited()
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        serve(request, |request| self.handle(request)).await
    }
}

impl WorkerService {
    pub(crate) fn new(worker: &Arc<WorkerState>) -> Self {
        Self {
            worker: Arc::clone(worker),
            scans: Semaphore::new(1),
            excerpts: Semaphore::new(EXCERPTS_MAX),
            alert_searches: AlertSearches::new(),
            score_pages: Semaphore::new(1),
            queries: ScanScheduler::new(&worker.host.runtime, worker.config.memory_limit),
        }
    }

    async fn handle(&self, request: ToWorker) -> Bytes {
        let WorkerState { host, config, status, mailbox, leader_requests, versions, pins, .. } = &*self.worker;
        match request {
            ToWorker::Progress { asker, rank, reply } => {
                let (sent, message) = mailbox.progress(rank);
                host.network.send(&asker, message);
                reply.with(sent)
            }
            ToWorker::Resend { asker, asker_rank, hop, reply } => {
                mailbox.kept(hop, asker_rank).into_iter().for_each(|frame| host.network.send(&asker, frame));
                reply.with(())
            }
            ToWorker::Probe { reply } => reply.with(Pulse {
                incarnation: config.member.incarnation,
                unix_time: host.runtime.unix_time(),
                uptime: host.runtime.uptime(),
                at_work: status.is_at_work(),
            }),
            // A vote from a peer's store would count that peer twice.
            ToWorker::Search { reply, .. } if self.worker.store_proxy.peer().is_some() => reply.with(None),
            ToWorker::Search { search, reply } => reply.with(search.run(&*host.store).await),
            ToWorker::StoreContains { key, reply } => reply.with(self.for_peer(host.store.contains(&key)).await),
            ToWorker::StoreGet { key, attempt, reply } => {
                let object = host.store.get_again(&key, attempt).map(|outcome| match outcome {
                    Err(StoreError::Missing(_)) => Ok(None),
                    outcome => outcome.map(Some),
                });
                reply.with(self.for_peer(object).await)
            }
            ToWorker::Cached { key, reply }
                if !self.worker.status.epoch().is_some_and(|it| is_key_of(it.cluster, &key)) =>
            {
                reply.with(None)
            }
            ToWorker::Cached { key, reply } => reply.with(host.cache.get(&key).await.ok()),
            ToWorker::StoreList { folder, reply } => reply.with(self.for_peer(host.store.list(&folder)).await),
            ToWorker::StorePut { key, object, reply } => reply.with(self.for_peer(host.store.put(&key, object)).await),
            ToWorker::Checks { slow_asker, reply } => reply.with(self.worker.findings.lock().exchange(slow_asker)),
            ToWorker::IsFreeOf { fault, reply } => reply.with(is_free_of(host, fault).await),
            ToWorker::CallBack { asker, incarnation, reply } => reply.with(call_back(host, &asker, incarnation).await),
            ToWorker::Hold { time, reply } => {
                host.runtime.sleep(time).await;
                reply.with(())
            }
            ToWorker::Reach { member, limit, reply } => reply.with(member.answers(host, limit).await),
            ToWorker::Watch { after, proof, reply } => reply.with(self.watch(after, proof).await),
            ToWorker::Completed { proof, reply } => {
                reply.with(versions.at_least_in_any_term(proof).map(|published| published.news(None)))
            }
            ToWorker::Vertices { proof, ids, reply } => {
                let published = versions.at_least(proof);
                reply.with(published.map(|it| (it.summary.stamp, ids.into_iter().map(|id| it.get(id)).collect())))
            }
            ToWorker::ScoreChanges { buckets, after, through, limit, reply } => reply
                .with(host.runtime.within(SCORES_HOLD, versions.score_changes(&buckets, after, through, limit)).await),
            ToWorker::Scores { proof, buckets, limit, reply } => {
                let (permit, published) = (self.score_pages.acquire().await, versions.at_least(proof));
                let page = move || published.map(|it| (it.proof().superstep, it.table.scores(&buckets, limit)));
                self.in_background(permit, || reply.with(page())).await
            }
            ToWorker::Ranking { proof, program, limit, reply } => {
                let permit = if limit > INLINE_RANKING_MAX { Some(self.scans.acquire().await) } else { None };
                let published = versions.at_least(proof);
                let list = move || reply.with(published.map(|it| (it.summary.stamp, it.table.ranking(program, limit))));
                match permit {
                    Some(permit) => self.in_background(permit, list).await,
                    None => list(),
                }
            }
            ToWorker::Crossings { proof, trigger, after, searched, reply } => {
                let published = versions.at_least(proof);
                let history = published.as_ref().map(|published| published.table.history().clone());
                // A table that is held cannot be used again for a later superstep, so it is held only if it is needed.
                let held = published.filter(|_| matches!(&trigger, Trigger::Rule(rule) if !rule.others.is_empty()));
                let rows = move |id| Some(held.as_ref()?.table.get(id)?.rows);
                let (clock, deadline) = (Arc::clone(&host.runtime), host.runtime.now() + SEARCH_TIME);
                let is_late = move || clock.now() >= deadline;
                let search = async move {
                    history?.crossings(&trigger, (after, searched), proof.superstep, is_late, rows).await
                };
                let (search, turns, spent) = self.alert_searches.run(&host.runtime, search.boxed()).await;
                let is_long = turns > 1 || search.as_ref().is_some_and(|search| search.stopped_at.is_some());
                reply.with(search.map(|search| (search, if is_long { spent } else { Duration::ZERO })))
            }
            ToWorker::Rises { proof, program, reply } => {
                reply.with(versions.at_least(proof).and_then(|published| published.table.history().rises(program)))
            }
            ToWorker::Sources { position, page, reply } => {
                let reports = leader_requests.consult(position, |sources| sources.list(&page));
                reply.with(host.runtime.within(WATCH_HOLD, reports).await)
            }
            ToWorker::HasSeen { ids, reply } => {
                let seen = leader_requests.consult(0, |sources| {
                    ids.iter().map(|(source, seq)| !sources.repeats_among(source, &(*seq..=*seq)).is_empty()).collect()
                });
                reply.with(host.runtime.within(WATCH_HOLD, seen).await)
            }
            ToWorker::CopySources { reply } => {
                reply.with(host.runtime.within(WATCH_HOLD, leader_requests.consult(0, Sources::copy)).await)
            }
            ToWorker::SkippedIn { positions, reply } => {
                let marks = leader_requests.consult(*positions.end(), |it| it.skipped_marks().part(&positions));
                reply.with(host.runtime.within(WATCH_HOLD, marks).await)
            }
            ToWorker::UnmetIn { positions, reply } => {
                reply.with(host.runtime.within(WATCH_HOLD, leader_requests.unmet_in(&positions)).await)
            }
            ToWorker::Pin { known, moment, reply } => {
                let granted = leader_requests.pin(known.epoch, moment, pins.count()).await;
                reply.with(granted.and_then(|(pin, _)| Some((pin, pins.renew(pin)?.published().news(Some(known))))))
            }
            ToWorker::Pass { superstep, reply } => {
                leader_requests.ask_to_pass(superstep);
                reply.with(())
            }
            ToWorker::RenewPin { pin, reply } => {
                pins.renew(pin);
                reply.with(())
            }
            ToWorker::ReleasePin { pin, reply } => {
                pins.release(pin);
                reply.with(())
            }
            ToWorker::QueryPin { pin, query: PinnedQuery::Scan { scan, cursor, reply }, .. } => {
                let scanner = self.queries.run(Scanner::new(scan, cursor), pins, pin, &self.scans).await;
                self.in_background(self.scans.acquire().await, || reply.with(scanner.map(Scanner::into_page))).await
            }
            ToWorker::QueryPin { pin, query, reply } => {
                // The pin is looked up afterwards, so that a question in the queue does not keep it from being evicted.
                let _room = self.excerpts.acquire().await;
                let Some(fetching) = pins.renew(pin).map(|pinned| pinned.fetch(&query)) else {
                    return reply.with(None);
                };
                let fetched = fetching.await;
                let permit = self.scans.acquire().await;
                let Some(pinned) = pins.renew(pin) else { return reply.with(None) };
                self.in_background(permit, move || pinned.answer(query, fetched)).await
            }
        }
    }

    /// Makes a request of the store for a peer that cannot reach it.
    async fn for_peer<T>(&self, request: impl Future<Output = Result<T, StoreError>>) -> Option<T> {
        if self.worker.store_proxy.is_direct() && !self.worker.store.is_foreign() { request.await.ok() } else { None }
    }

    /// The permit is held for as long as the work, even if the caller gives up meanwhile.
    async fn in_background(&self, permit: SemaphorePermit, work: impl FnOnce() -> Bytes + Send + 'static) -> Bytes {
        let work = move || {
            let _permit = permit;
            work()
        };
        self.worker.host.runtime.offload(work).await
    }

    async fn watch(&self, after: Superstep, proof: Option<Proof>) -> Option<News> {
        if let Some(proof) = proof {
            self.worker.versions.complete(proof);
        }
        let published = self.worker.host.runtime.within(WATCH_HOLD, self.worker.versions.after(after)).await?;
        Some(published.news(proof))
    }
}
