//! Passing the anchors on when the list of witnesses changes.
//!
//! A majority of the new list need share nobody with one of the old. So until the new list has anchored all that the
//! old one had, a witness hears the old one before it votes. It waits only for coordinators that are still listed:
//! to take one off the list is the operator's word that it may be gone for good.

use std::collections::BTreeMap;
use std::convert::Infallible;

use tidewater_cluster::control::Control;
use tidewater_cluster::quorum::put_to_vote;
use tidewater_host::{Address, LogName, PerLog, RETRY_PAUSE, race};
use tidewater_protocol::anchor::{Anchors, Depth, LogRange, Motion};
use tidewater_protocol::control::{ControlRecord, ControlState, Handover};
use tidewater_protocol::error::ControlError;

use super::catch_up::{Heard, STORE_PATIENCE, WARN_EVERY};
use super::{Known, Witness};

impl Witness {
    /// Takes part in each handover, and logs its end.
    pub(super) async fn keep_handing_over(&self, control: &Control) -> Result<Infallible, ControlError> {
        loop {
            let handover = control.until(|state| state.handover().cloned()).await?;
            let ending = control.until(|state| (state.handover() != Some(&handover)).then_some(()));
            race(ending, self.hand_over(control, &handover)).await?;
        }
    }

    /// Returns once no handover keeps this witness from voting.
    pub(super) async fn await_handover(&self, control: &Control) -> Result<(), ControlError> {
        let Some(position) = control.read(|state| Some(state.handover()?.position)) else { return Ok(()) };
        let ending = control.until(|state| state.handover().is_none().then_some(()));
        let has_verdict = |known: &Known| {
            known.handover_heard >= position || LogName::BOTH.iter().any(|&log| known.loss(log).is_some())
        };
        race(ending, self.known.until(|known| has_verdict(known).then_some(Ok(())))).await
    }

    async fn hand_over(&self, control: &Control, handover: &Handover) -> Result<(), ControlError> {
        self.hear_former_witnesses(control).await;
        let is_compared = |known: &Known| LogName::BOTH.iter().all(|&log| known.logs[log].required.is_empty());
        self.known.until(|known| (known.is_sound() && is_compared(known)).then_some(())).await;
        let updates = self.known.update(|known| {
            known.handover_heard = handover.position;
            LogRange::empty(known.logs.updates.chain.end())
        });
        loop {
            let ranges = PerLog { updates: Some(updates), control: Some(LogRange::of(control.last_record())) };
            if put_to_vote(control, Motion { ranges, ..Motion::on_updates(updates, Depth::Disk) }).await.is_ok() {
                return control.propose(&ControlRecord::HandedOver(handover.position)).await;
            }
            control.host().runtime.sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns once enough of every former list have answered. The logs must then contain their anchors.
    pub(super) async fn hear_former_witnesses(&self, control: &Control) {
        let host = control.host();
        let mut next_warning = host.runtime.now() + WARN_EVERY / 3;
        let mut heard = Heard::new();
        let mut has_store = false;
        while let Some(former) = control.read(|state| Some(state.handover()?.former_lists.clone())) {
            self.recall_others(control, &former.concat(), &mut heard).await;
            if former.iter().any(|list| list.len().is_multiple_of(2))
                && let Some(Ok(stored)) = host.runtime.within(STORE_PATIENCE, Anchors::list(&*host.store)).await
            {
                self.require_stored(control, &stored);
                has_store |= control.read(|state| stored.iter().any(|anchors| anchors.is_of_cluster(state)));
            }
            let missing = control
                .read(|state| Vec::from_iter(former.iter().flat_map(|list| awaited(state, list, &heard, has_store))));
            if missing.is_empty() {
                return;
            }
            if host.runtime.now() >= next_warning {
                tracing::warn!(
                    "this coordinator waits for more witnesses to answer: start [{}], or take them off `coordinators`",
                    missing.join(", ")
                );
                next_warning = host.runtime.now() + WARN_EVERY;
            }
            host.runtime.sleep(RETRY_PAUSE).await;
        }
    }
}

/// Those of a former list that have yet to be heard: none, once a majority of it have answered from their disks.
fn awaited(state: &ControlState, former: &[Address], heard: &Heard, has_store: bool) -> Vec<Address> {
    let answers = BTreeMap::from_iter(former.iter().filter_map(|address| heard.get(address).copied()));
    let with_memory = answers.values().filter(|anchors| anchors.binds(state)).count();
    if with_memory + never_voted(state, former, heard) + usize::from(has_store && former.len().is_multiple_of(2))
        > former.len() / 2
    {
        return Vec::new();
    }
    let is_awaited = |address: &Address| former.contains(address) && !heard.contains_key(address);
    state.witnesses().into_iter().filter(is_awaited).collect()
}

/// How many silent ones of a former list have been in no majority. A witness may have enrolled under another address than
/// is listed for it, so this is known only if every enrolled address is listed.
fn never_voted(state: &ControlState, former: &[Address], heard: &Heard) -> usize {
    let (enrolled, listed) = (state.enrolled_witnesses(), state.witnesses());
    if !enrolled.iter().all(|address| former.contains(address) || listed.contains(address)) {
        return 0;
    }
    former.iter().filter(|address| !enrolled.contains(address) && !heard.contains_key(*address)).count()
}
