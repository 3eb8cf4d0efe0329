//! Finding the common floor by asking nodes, which takes two round trips where the control log takes an append.
//!
//! No superstep is shown before most witnesses have anchored its declaration. So whoever has read the control log as far
//! as a majority of them knows every epoch that can have shown anything, and the last superstep that it declared.
//!
//! That superstep may have been shown since. But no worker shows one before the leader or its backup has it as complete:
//! the others hear of it from the leader or from a reader, and a gateway takes the log's word only to those two.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_cluster::control::Control;
use tidewater_host::Host;
use tidewater_model::{Position, Superstep};
use tidewater_protocol::anchor::{Depth, Motion};
use tidewater_protocol::control::{ControlState, ReplicaState};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::messages::{to_coordinator, to_worker};
use tidewater_protocol::results::Proof;
use tidewater_protocol::rpc::{ask, ask_all};

use super::READ_LIMIT;

/// A completed superstep that is no older than any that was shown before this call. `None` if too few nodes can tell.
pub(super) async fn poll(control: &Control) -> Option<Superstep> {
    control.read_until(witnessed_end(control).await?).await.ok()?;
    let (mut floor, mut unsettled) = control.read(|state| {
        let floor = state.highest_completed();
        let may_be_ahead = |replica: &&ReplicaState| {
            replica.is_running(replica.epoch_number()) && !replica.is_shadow() && replica.declared.superstep > floor
        };
        // Between two terms it is not known which term's workers to ask.
        let steady_epoch = |replica: &ReplicaState| replica.epoch.clone().filter(|_| replica.transition.is_none());
        let ahead = state.replicas().iter().filter(may_be_ahead);
        (floor, Vec::from_iter(ahead.map(|replica| (replica.declared.superstep, steady_epoch(replica)))))
    });
    let ask_replica = |(index, (_, epoch)): (usize, &(Superstep, Option<Arc<Epoch>>))| {
        let epoch = epoch.clone();
        async move { Some((index, newest_completed(control.host(), &*epoch?).await?)) }
    };
    let mut answers = FuturesUnordered::from_iter(unsettled.iter().enumerate().map(ask_replica));
    // A replica that is silent does not matter once another has passed all that it declared.
    while unsettled.iter().any(|(highest, _)| *highest > floor) {
        if let Some((index, completed)) = answers.next().await? {
            unsettled[index].0 = completed;
            floor = floor.max(completed);
        }
    }
    Some(floor)
}

/// A position of the control log that is at or after every record which had been anchored before this call.
///
/// The store reads no log, so more than half of the coordinators must answer, even if their number is even.
async fn witnessed_end(control: &Control) -> Option<Position> {
    let witnesses = control.read(ControlState::witnesses);
    let request = to_coordinator::Attest { motion: Motion::on_control(control.last_record(), Depth::Read) };
    let mut answers =
        FuturesUnordered::from_iter(witnesses.iter().map(|to| ask(control.host(), to, &request, READ_LIMIT)));
    let mut ends = BTreeMap::new();
    while ends.len() <= witnesses.len() / 2 {
        if let Some(Ok(vote)) = answers.next().await? {
            ends.insert(vote.witness, vote.control_end);
        }
    }
    ends.into_values().max()
}

/// The newest superstep that any worker of this term can have shown.
async fn newest_completed(host: &Host, epoch: &Epoch) -> Option<Superstep> {
    let request = to_worker::Vertices { proof: Proof::new(epoch, 0), ids: Vec::new() };
    let answers = ask_all(host, &epoch.announcers(), &request, READ_LIMIT).await;
    answers.into_iter().try_fold(0, |newest, answer| Some(answer??.0.superstep.max(newest)))
}
