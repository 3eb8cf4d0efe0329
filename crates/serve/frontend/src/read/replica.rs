//! A reader's calls to the workers of one replica. They keep no state of their own.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use itertools::Itertools;
use tidewater_cluster::control::Control;
use tidewater_host::{Address, Host, race};
use tidewater_model::Rank;
use tidewater_protocol::control::Completion;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::homes::Bucket;
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::results::{Proof, Stamped};
use tidewater_protocol::rpc::{Request, ask};

use super::view::{ReplicaView, View};
use super::{READ_LIMIT, READ_RETRY_PAUSE};
use crate::limits::read_replica::{HEDGE_DELAY, LONG_POLL_LIMIT, PASS_PAUSE};

/// Hears of each superstep that a replica completes, from one worker of its newest epoch, and moves on to the next if
/// that fails.
pub(super) async fn watch(host: &Host, control: &Control, view: &View, replica: usize) {
    let mut attempt = 0;
    loop {
        let (claimed, is_dropped) =
            control.read(|state| (state.replica(replica).epoch.clone(), !state.replica_numbers().contains(&replica)));
        let known = view.of(replica).filter(|_| !is_dropped);
        // After a claim or a repair, the worker that is being asked may be one that was lost.
        let last_loss = |epoch: &Option<Arc<Epoch>>| epoch.as_ref().map(|it| (it.number, it.term.last_repair));
        let seen = last_loss(&claimed);
        let superseded =
            control.until_claimed(|state| (last_loss(&state.replica(replica).epoch) != seen).then_some(()));
        let epochs = claimed.into_iter().chain(known.as_ref().map(|known| Arc::clone(&known.layout().epoch)));
        let Some(epoch) = epochs.max_by_key(|epoch| epoch.version()) else {
            superseded.await;
            continue;
        };
        let after = known.as_ref().map_or(0, ReplicaView::summarised);
        let proof = known.as_ref().map(ReplicaView::proof);
        // A worker that is draining will leave without a word of the supersteps that follow.
        let rank = epoch.staying_ranks().nth(attempt % epoch.staying_ranks().count()).unwrap_or(epoch.leader());
        let address = &epoch.member(rank).address;
        let ask_with = |worker: Address, proof| async move {
            ask(host, &worker, &to_worker::Watch { after, proof }, LONG_POLL_LIMIT).await
        };
        // Workers that have gone on to the next superstep learn from this proof that the last one is complete.
        let proving = async {
            let completion = next_completion(control, proof).await;
            let announcer = completion.witnesses.iter().find_or_first(|&worker| worker == address)?;
            ask_with(announcer.clone(), Some(completion.proof())).await
        };
        let asking = race(ask_with(address.clone(), proof), proving);
        let interrupted = async {
            superseded.await;
            Some(None)
        };
        let has_failed = match race(asking, interrupted).await {
            Some(Some(news)) => !view.note_news(replica, news, known),
            // Another worker may have completed a superstep that this one, cut off or restarted, knows nothing of.
            Some(None) => {
                attempt += usize::from(control.read(|state| state.replica(replica).declared.superstep) > after);
                false
            }
            None => true,
        };
        if has_failed {
            attempt += 1;
            host.runtime.sleep(READ_RETRY_PAUSE).await;
        }
    }
}

/// Waits until the control log has a later superstep of the same term as complete, which may be never.
async fn next_completion(control: &Control, known: Option<Proof>) -> Completion {
    let is_next = |proof: Proof| known.is_some_and(|known| proof.has_layout_of(known) && proof > known);
    match control.until(|state| state.completed().filter(|it| is_next(it.proof())).cloned()).await {
        Ok(completion) => completion,
        Err(_) => std::future::pending().await,
    }
}

/// While no updates come, a replica can have the floor's cutoff under a lower number, and would never pass it unasked.
pub(super) async fn keep_above_floor(host: &Host, view: &View, replica: usize) {
    loop {
        let (epoch, superstep) = view.shortfall(replica).await;
        ask(host, &epoch.members[Epoch::LEADER].address, &to_worker::Pass { superstep }, READ_LIMIT).await;
        host.runtime.sleep(PASS_PAUSE).await;
    }
}

/// Asks a bucket's home, and its backup too if the home is slow or has no answer.
pub(super) async fn ask_home<T: Send>(
    host: &Host,
    epoch: &Epoch,
    bucket: Bucket,
    request: &impl Request<Response = Option<Stamped<T>>>,
) -> Option<Stamped<T>> {
    let ask = |rank: Rank| {
        let address = &epoch.member(rank).address;
        Box::pin(async move { ask(host, address, request, READ_LIMIT).await.flatten().ok_or(()) })
    };
    let mut primary = ask(epoch.homes().of_bucket(bucket));
    let still_asking = match host.runtime.within(HEDGE_DELAY, &mut primary).await {
        Some(Ok(answer)) => return Some(answer),
        Some(Err(())) => None,
        None => Some(primary),
    };
    let asking: Vec<_> = still_asking.into_iter().chain(epoch.holders(bucket).backup.map(ask)).collect();
    if asking.is_empty() { None } else { select_ok(asking).await.ok().map(|(answer, _)| answer) }
}

/// Asks the leader of a replica's newest epoch, again and again for as long as `wait`.
pub(super) async fn ask_leader<T>(
    host: &Host,
    control: &Control,
    replica: usize,
    request: &impl Request<Response = Option<T>>,
    wait: Duration,
) -> Option<T> {
    let deadline = host.runtime.now() + wait;
    loop {
        if let Some(epoch) = control.read(|state| state.replica(replica).epoch.clone())
            && let Some(Some(answer)) = ask(host, &epoch.members[Epoch::LEADER].address, request, LONG_POLL_LIMIT).await
        {
            return Some(answer);
        }
        if host.runtime.now() >= deadline {
            return None;
        }
        host.runtime.sleep(READ_RETRY_PAUSE).await;
    }
}
