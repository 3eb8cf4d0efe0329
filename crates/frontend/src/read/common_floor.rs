//! The floor that all gateways have in common, for a read that brings none of its own.
//!
//! No gateway shows a superstep before the control log has it as complete. So whoever has read that log up to its true
//! end knows a superstep which is at least as recent as any answer so far, and which the homes or their backups have.
//! No worker is asked whether it is the newest, so this holds through a recovery.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use tidewater_cluster::control::Control;
use tidewater_host::{RETRY_PAUSE, Watched};
use tidewater_model::Superstep;
use tidewater_protocol::control::{Completion, ControlRecord};
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::rpc::ask;

use super::READ_LIMIT;
use super::view::View;

/// How long after the control log a worker may take to tell of a superstep, before it is asked.
const NEWS_PATIENCE: Duration = Duration::from_millis(50);

/// Looks for the control log's end, once for all the reads that are waiting.
#[derive(Default)]
pub(super) struct CommonFloor(Watched<Searches>);

/// Searches are numbered from 1.
#[derive(Default)]
struct Searches {
    begun: u64,
    /// The last that a read has waited for.
    wanted: u64,
    /// The last whose end has been read up to.
    finished: u64,
}

impl CommonFloor {
    /// A completed superstep that is no older than any that a gateway had shown before this call.
    pub(super) async fn find(&self, control: &Control) -> Superstep {
        // A search that is under way may have found the end before this read began.
        let own = self.0.update(|searches| {
            searches.wanted = searches.begun + 1;
            searches.wanted
        });
        self.0.until(|searches| (searches.finished >= own).then_some(())).await;
        control.read(|state| state.highest_completed())
    }

    /// Makes the searches, one at a time, and none while no read waits. It never ends.
    pub(super) async fn keep_searching(self: Arc<Self>, control: Control) {
        let host = control.host();
        loop {
            let begin = |searches: &mut Searches| {
                (searches.wanted > searches.begun).then(|| {
                    searches.begun += 1;
                    searches.begun
                })
            };
            let number = self.0.until(begin).await;
            match host.control.proven_end(ControlRecord::Marker.encode()).await {
                Ok(end) if control.read_until(end).await.is_ok() => self.0.update(|it| it.finished = number),
                _ => {
                    self.0.with(|searches| searches.wanted = number + 1);
                    host.runtime.sleep(RETRY_PAUSE).await;
                }
            }
        }
    }
}

/// Word of a superstep normally comes from a worker. If the leader is lost just as it has logged one as complete, none
/// of them knows, so this takes the proof to them. It never ends while the control log can be followed.
pub(super) async fn keep_up_with_completions(control: &Control, view: &View) {
    let host = control.host();
    let has_come = |completion: &Completion| {
        view.of(completion.replica).is_some_and(|known| known.summarised() >= completion.superstep)
    };
    while let Ok(completion) = control.until(|state| state.completed().cloned().filter(|it| !has_come(it))).await {
        host.runtime.sleep(NEWS_PATIENCE).await;
        if has_come(&completion) {
            continue;
        }
        let request = to_worker::Completed { proof: completion.proof() };
        let asking = completion.witnesses.iter().map(|address| {
            let request = &request;
            Box::pin(async move { ask(host, address, request, READ_LIMIT).await.flatten().ok_or(()) })
        });
        match select_ok(asking).await {
            Ok((news, _)) => _ = view.note_news(completion.replica, news, None),
            Err(()) => host.runtime.sleep(RETRY_PAUSE).await,
        }
    }
}
