//! What a worker answers from the network's thread, whatever its computing thread is doing.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::Service;
use tidewater_model::Superstep;

use super::Shared;
use super::checks::{call_back, reaches_logs};
use crate::calls::{respond, serve};
use crate::protocol::ToWorker;
use crate::publish::{News, PinId, PinnedQuery, Proof};
use crate::semaphore::SemaphorePermit;

/// How long a watch is held before the reader is told that there is nothing new.
const WATCH_HOLD: Duration = Duration::from_millis(500);
/// A longer ranking is too much work for the network's thread, which supersteps need.
const INLINE_RANKING_MAX: usize = 1000;

#[async_trait]
impl Service for Shared {
    fn receive(&self, message: Bytes) {
        self.mailbox.receive(&message);
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        serve(request, |request| self.handle(request)).await
    }
}

impl Shared {
    async fn handle(&self, request: ToWorker) -> Bytes {
        match request {
            ToWorker::Progress { asker, rank } => {
                let (sent, message) = self.mailbox.progress(rank);
                self.host.network.send(&asker, message);
                respond(&sent)
            }
            ToWorker::Resend { asker, asker_rank, hop } => {
                self.mailbox.kept(hop, asker_rank).into_iter().for_each(|frame| self.host.network.send(&asker, frame));
                respond(&())
            }
            ToWorker::IsAtWork => respond(&self.is_at_work()),
            ToWorker::UnixTime => respond(&self.host.runtime.unix_time()),
            ToWorker::Search(search) => respond(&search.run(&*self.host.store).await),
            ToWorker::ReachesLogs => respond(&reaches_logs(&self.host).await),
            ToWorker::CallBack { asker, incarnation } => respond(&call_back(&self.host, &asker, incarnation).await),
            ToWorker::Incarnation => respond(&self.config.member.incarnation),
            ToWorker::Watch { after, proof } => respond(&self.watch(after, proof).await),
            ToWorker::Vertex { proof, id } => respond(
                &self.versions.at_least(proof).map(|published| (published.summary.stamp, published.table.get(id))),
            ),
            ToWorker::Ranking { proof, program, limit } => {
                let turn = if limit > INLINE_RANKING_MAX { Some(self.scans.acquire().await) } else { None };
                let published = self.versions.at_least(proof);
                let list = move || respond(&published.map(|it| (it.summary.stamp, it.table.ranking(program, limit))));
                match turn {
                    Some(turn) => self.in_background(turn, list).await,
                    None => list(),
                }
            }
            ToWorker::Crossings { proof, threshold, after } => {
                let turn = self.alert_searches.acquire().await;
                let history = self.versions.at_least(proof).map(|published| published.table.history().clone());
                let search = move || respond(&history.and_then(|it| it.crossings(threshold, after, proof.superstep)));
                self.in_background(turn, search).await
            }
            ToWorker::Judge { position, intent, budgets } => {
                let verdict = self.pin_queue.consult(position, |sources| sources.judge(&intent, budgets));
                respond(&self.host.runtime.within(WATCH_HOLD, verdict).await)
            }
            ToWorker::Sources { position, page } => {
                let reports = self.pin_queue.consult(position, |sources| sources.list(&page));
                respond(&self.host.runtime.within(WATCH_HOLD, reports).await)
            }
            ToWorker::Pin { epoch, is_full_run } => {
                respond(&self.pin_queue.pin(epoch, is_full_run, self.pins.count()).await)
            }
            ToWorker::Pinned { pin, query } => self.query_pin(pin, query).await,
        }
    }

    fn is_at_work(&self) -> Result<(), String> {
        self.status.with(|status| match (&status.control.replica.epoch, &status.trouble) {
            (_, Some(trouble)) => Err(format!("has given up ({})", trouble.reason)),
            (Some(epoch), None) if epoch.members.contains(&self.config.member) => Ok(()),
            _ => Err("has restarted or been left out".into()),
        })
    }

    async fn query_pin(&self, pin: PinId, query: PinnedQuery) -> Bytes {
        let renew = || self.pins.renew(pin);
        match query {
            PinnedQuery::Renew => respond(&renew().map(drop)),
            PinnedQuery::Release => {
                self.pins.release(pin);
                respond(&Some(()))
            }
            query => {
                // The pin is looked up afterwards, so that a question in the queue does not keep it from giving way.
                let turn = self.scans.acquire().await;
                let Some(pinned) = renew() else { return respond(&None::<()>) };
                self.in_background(turn, move || pinned.answer(&query)).await
            }
        }
    }

    /// The turn lasts as long as the work, even if the caller gives up meanwhile.
    async fn in_background(&self, turn: SemaphorePermit, work: impl FnOnce() -> Bytes + Send + 'static) -> Bytes {
        let work = move || {
            let _turn = turn;
            work()
        };
        self.host.runtime.offload(work).await
    }

    async fn watch(&self, after: Superstep, proof: Option<Proof>) -> Option<News> {
        if let Some(proof) = proof {
            self.versions.complete(proof);
        }
        let published = self.host.runtime.within(WATCH_HOLD, self.versions.after(after)).await?;
        let knows_layout = proof.is_some_and(|proof| proof.epoch == published.proof().epoch);
        let layout = (!knows_layout).then(|| Arc::clone(published.table.layout()));
        Some(News { summary: Arc::clone(&published.summary), layout })
    }
}
