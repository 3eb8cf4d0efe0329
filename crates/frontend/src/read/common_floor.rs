//! The floor that all gateways have in common, for a read that brings none of its own.
//!
//! No gateway shows a superstep before the control log has it as complete. So whoever has read that log up to its true
//! end knows a superstep which is at least as recent as any answer so far, and which the homes or their backups have.
//! No worker is asked whether it is the newest, so this holds through a recovery. But on Kafka it takes an append, so
//! a gateway may be allowed to try `floor_poll.rs` too, and the quicker way then wins.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, pending, select_ok};
use tidewater_cluster::control::Control;
use tidewater_host::{RETRY_PAUSE, Watched, race};
use tidewater_model::Superstep;
use tidewater_protocol::control::{Completion, ControlRecord};
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::rpc::ask;

use super::READ_LIMIT;
use super::floor_poll::poll;
use super::view::View;
use crate::limits::read_common_floor::{
    CROWD_PAUSE, LOG_HEAD_START, NEWS_PATIENCE, POLL_HEAD_START, PROOF_INTERVAL, PROOF_LIFETIME,
};

/// A search that has served this many reads is followed by a pause, in which more gather for the next.
const CROWD: usize = 8;

/// Looks for the floor, once for all the reads that are waiting.
#[derive(Default)]
pub(super) struct CommonFloor {
    /// The search that has yet to begin. One that is under way may have looked before a read began.
    next: Watched<Search>,
    /// Whether any search has been made since the log's true end was last looked for.
    is_in_use: Watched<bool>,
    are_polls_allowed: Watched<bool>,
    /// The uptime until which a poll counts.
    polls_count_until: Watched<Duration>,
}

#[derive(Default)]
struct Search {
    reads: usize,
    floor: Arc<Watched<Option<Superstep>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Log,
    Poll,
}

impl CommonFloor {
    pub(super) fn allow_polls(&self) {
        self.are_polls_allowed.update(|are_allowed| *are_allowed = true);
    }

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
        let searching = async {
            let mut quicker = Way::Log;
            loop {
                let search = self.next.until(|next| (next.reads > 0).then(|| std::mem::take(next))).await;
                let floor;
                (floor, quicker) = self.search(&control, quicker).await;
                search.floor.update(|found| *found = Some(floor));
                self.is_in_use.update(|is_in_use| *is_in_use = true);
                if search.reads >= CROWD {
                    control.host().runtime.sleep(CROWD_PAUSE).await;
                }
            }
        };
        join(searching, self.keep_proving(&control)).await;
    }

    async fn search(&self, control: &Control, first: Way) -> (Superstep, Way) {
        let runtime = &control.host().runtime;
        let by_log = async {
            if first == Way::Poll && self.does_poll_count(control) {
                runtime.sleep(POLL_HEAD_START).await;
            }
            self.read_to_true_end(control).await;
            control.read(|state| state.highest_completed())
        };
        let by_poll = async {
            if first == Way::Log {
                runtime.sleep(LOG_HEAD_START).await;
            }
            while self.does_poll_count(control) {
                match poll(control).await {
                    Some(floor) => {
                        tracing::debug!(name: "floors found by a poll", floor, "found the common floor without the log");
                        return floor;
                    }
                    None => runtime.sleep(RETRY_PAUSE).await,
                }
            }
            pending().await
        };
        race(by_log.map(|floor| (floor, Way::Log)), by_poll.map(|floor| (floor, Way::Poll))).await
    }

    fn does_poll_count(&self, control: &Control) -> bool {
        self.are_polls_allowed.with(|are_allowed| *are_allowed)
            && self.polls_count_until.with(|until| control.host().runtime.uptime() < *until)
    }

    async fn keep_proving(&self, control: &Control) {
        self.are_polls_allowed.until(|are_allowed| are_allowed.then_some(())).await;
        loop {
            self.is_in_use.until(|is_in_use| std::mem::take(is_in_use).then_some(())).await;
            control.host().runtime.sleep(PROOF_INTERVAL).await;
            self.read_to_true_end(control).await;
        }
    }

    async fn read_to_true_end(&self, control: &Control) {
        let host = control.host();
        loop {
            let lapses = host.runtime.uptime() + PROOF_LIFETIME;
            if let Ok(end) = host.control.proven_end(ControlRecord::Marker.encode()).await
                && control.read_until(end).await.is_ok()
            {
                return self.polls_count_until.with(|until| *until = lapses.max(*until));
            }
            host.runtime.sleep(RETRY_PAUSE).await;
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
