//! The floor that all gateways have in common, for a read that brings none of its own.
//!
//! No gateway shows a superstep before the control log has it as complete. So whoever has read that log up to its true
//! end knows a superstep which is at least as recent as any answer so far, and which the homes or their backups have.
//! No worker is asked whether it is the newest, so this holds through a recovery. It takes one round trip to the voters.

use std::sync::Arc;

use futures::future::select_ok;
use tidewater_cluster::control::Control;
use tidewater_host::{RETRY_PAUSE, Watched};
use tidewater_model::Superstep;
use tidewater_protocol::control::{Completion, ControlRecord};
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::rpc::ask;

use super::READ_LIMIT;
use super::view::View;
use crate::limits::read_common_floor::{CROWD_PAUSE, NEWS_PATIENCE};

/// A search that has served this many reads is followed by a pause, in which more gather for the next.
const CROWD: usize = 8;

/// Looks for the floor, once for all the reads that are waiting.
#[derive(Default)]
pub(super) struct CommonFloor {
    /// The search that has yet to begin. One that is under way may have looked before a read began.
    next: Watched<Search>,
}

#[derive(Default)]
struct Search {
    reads: usize,
    floor: Arc<Watched<Option<Superstep>>>,
}

impl CommonFloor {
    /// A completed superstep that is no older than any that a gateway had shown before this call.
    pub(super) async fn find(&self) -> Superstep {
        let floor = self.next.update(|search| {
            search.reads += 1;
            Arc::clone(&search.floor)
        });
        floor.until(|floor| *floor).await
    }

    /// Makes the searches, one at a time, and none while no read waits. It never ends.
    pub(super) async fn keep_searching(self: Arc<Self>, control: Control) {
        loop {
            let search = self.next.until(|next| (next.reads > 0).then(|| std::mem::take(next))).await;
            read_to_true_end(&control).await;
            let floor = control.read(|state| state.highest_completed());
            search.floor.update(|found| *found = Some(floor));
            if search.reads >= CROWD {
                control.host().runtime.sleep(CROWD_PAUSE).await;
            }
        }
    }
}

async fn read_to_true_end(control: &Control) {
    let host = control.host();
    loop {
        if let Ok(end) = host.control.proven_end(ControlRecord::Marker.encode()).await
            && control.read_until(end).await.is_ok()
        {
            return;
        }
        host.runtime.sleep(RETRY_PAUSE).await;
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
