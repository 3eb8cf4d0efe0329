//! Refusing to vote once most witnesses have lost their disks.
//!
//! Those may have been the whole majority for a write, so logs that have lost it look sound to everyone who is left. The
//! store cannot settle that, since its anchors are a second behind.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use tidewater_cluster::control::Control;
use tidewater_host::{Address, RETRY_PAUSE};
use tidewater_protocol::control::ControlState;

use super::Witness;
use super::catch_up::Heard;
use crate::limits::witness_catch_up::MEMORY_PATIENCE;

const REFUSAL: &str = "most coordinators have lost their disks, so nothing shows that the logs still have every \
    acknowledged write. Start them with their own `dir`s. If those are gone for good, or to return to a cold copy, start \
    these coordinators, or `tidewater up`, once with --accept-loss, which takes the logs as they are";

impl Witness {
    /// Takes an operator's word that the logs are to count as they are, if most witnesses have lost their disks.
    pub(crate) fn accept_loss(&self) {
        self.accepts_loss.store(true, Ordering::Relaxed);
    }

    /// For a witness with an empty disk. Returns once those that have theirs must have had a part in every majority.
    pub(super) async fn await_memory(&self, control: &Control, has_store_anchors: impl Fn() -> bool) {
        let runtime = &control.host().runtime;
        let (mut heard, refusal_due) = (Heard::new(), runtime.now() + MEMORY_PATIENCE);
        loop {
            let (lists, listed) = control.read(|state| (lists_that_voted(state, &self.address), state.witnesses()));
            if !lists.is_empty() {
                // A disk may have moved to another address.
                let asked = Vec::from_iter(lists.concat().into_iter().chain(listed).sorted().dedup());
                self.recall_others(control, &asked, &mut heard).await;
            }
            if control.read(|state| lists.iter().all(|list| is_remembered(state, list, &heard, has_store_anchors()))) {
                break;
            }
            if self.accepts_loss.load(Ordering::Relaxed) {
                tracing::info!("most coordinators have lost their disks, and --accept-loss takes the logs as they are");
                break;
            }
            if runtime.now() >= refusal_due && self.known.update(|known| known.refusal.replace(REFUSAL)).is_none() {
                tracing::error!("{REFUSAL}");
            }
            runtime.sleep(RETRY_PAUSE).await;
        }
        self.known.update(|known| known.refusal = None);
    }
}

/// The lists whose majorities a witness has to know of. A newcomer must too, or it would pass for one that remembers.
fn lists_that_voted(state: &ControlState, own: &Address) -> Vec<Vec<Address>> {
    let (enrolled, mut present) = (state.enrolled_witnesses(), state.witnesses());
    present.retain(|witness| enrolled.contains(own) || enrolled.contains(witness));
    let present = Some(present).filter(|list| enrolled.contains(own) || list.len() > 1);
    state.handover().into_iter().flat_map(|it| it.former_lists.clone()).chain(present).collect()
}

/// A lone witness goes by the store, since the loss of one machine must need no operator.
fn is_remembered(state: &ControlState, list: &[Address], heard: &Heard, has_store_anchors: bool) -> bool {
    let voters = list.len().min(state.enrolled_witnesses().len());
    let remembering = BTreeSet::from_iter(heard.values().filter(|(_, anchors)| anchors.binds(state)).map(|(id, _)| id));
    voters <= 1 || remembering.len() + usize::from(has_store_anchors && voters.is_multiple_of(2)) > voters / 2
}
