//! What a worker answers from the network's thread, whatever its computing thread is doing.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::Service;
use tidewater_model::Superstep;

use super::Shared;
use crate::calls::{respond, serve};
use crate::protocol::ToWorker;
use crate::results::{News, Proof};

/// How long a watch is held before the reader is told that there is nothing new.
const WATCH_HOLD: Duration = Duration::from_millis(500);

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
            ToWorker::ReachesLogs => respond(&self.reaches_logs().await),
            ToWorker::IsAtWork => respond(&self.is_at_work()),
            ToWorker::Watch { after, proof } => respond(&self.watch(after, proof).await),
            ToWorker::Vertex { proof, id } => {
                respond(&self.shelf.at_least(proof).map(|published| (published.summary.stamp, published.table.get(id))))
            }
            ToWorker::Ranking { proof, program, limit } => {
                let published = self.shelf.at_least(proof);
                respond(&published.map(|published| (published.summary.stamp, published.table.ranking(program, limit))))
            }
            ToWorker::Crossings { proof, threshold, after } => {
                let history = self.shelf.at_least(proof).map(|published| published.table.history.clone());
                let search = move || respond(&history.and_then(|it| it.crossings(threshold, after, proof.superstep)));
                self.host.runtime.offload(search).await
            }
            ToWorker::Judge { position, intent, budgets } => {
                let verdict = self.desk.consult(position, |sources| sources.judge(&intent, budgets));
                respond(&self.host.runtime.within(WATCH_HOLD, verdict).await)
            }
            ToWorker::Sources { position, page } => {
                let reports = self.desk.consult(position, |sources| sources.list(&page));
                respond(&self.host.runtime.within(WATCH_HOLD, reports).await)
            }
            ToWorker::Pin { epoch, is_afresh } => respond(&self.desk.pin(epoch, is_afresh, self.pins.count()).await),
            ToWorker::Pinned { pin, query } => match self.pins.find(pin, &query, self.host.runtime.now()) {
                Some(pinned) => self.host.runtime.offload(move || pinned.answer(&query)).await,
                None => respond(&None::<()>),
            },
        }
    }

    fn is_at_work(&self) -> Result<(), String> {
        self.status.with(|status| match (&status.control.epoch, &status.trouble) {
            (_, Some(trouble)) => Err(format!("has given up ({})", trouble.reason)),
            (Some(epoch), None) if epoch.members.contains(&self.config.member) => Ok(()),
            _ => Err("has restarted or been left out".into()),
        })
    }

    async fn watch(&self, after: Superstep, proof: Option<Proof>) -> Option<News> {
        if let Some(proof) = proof {
            self.shelf.complete(proof);
        }
        let published = self.host.runtime.within(WATCH_HOLD, self.shelf.after(after)).await?;
        let knows_layout = proof.is_some_and(|proof| proof.epoch == published.proof().epoch);
        let layout = (!knows_layout).then(|| Arc::clone(published.table.layout()));
        Some(News { summary: Arc::clone(&published.summary), layout })
    }
}
