//! Noticing logs that have gone back on most voters at once, or that a rebuild has replaced.
//!
//! The active coordinator tells the store every second what the last records of both logs are, and every coordinator
//! holds the logs against that. No write waits for it, so the last second can be lost unnoticed. But one that starts
//! confirms nothing and claims nothing until it has seen the store, or has the word of another that has.

mod comparison;
mod release_0_1;
mod storing;
#[cfg(test)]
mod tests;

use std::convert::Infallible;

use tidewater_cluster::control::Control;
use tidewater_cluster::log::ask_coordinators;
use tidewater_cluster::site::is_store_in_use;
use tidewater_cluster::store::{SharedStore, adoption_key};
use tidewater_host::{Address, LogName, RETRY_PAUSE, StoreError, Watched, race};
use tidewater_model::ClusterId;
use tidewater_protocol::anchor::{Anchors, Doubt, FOLDER, LogRange, replacement_key, revival_key};
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::to_coordinator::Compare;
use tidewater_protocol::record_id::RecordId;

use self::comparison::Found;
use self::storing::Storer;
use crate::limits::anchors::{ANSWER_LIMIT, INTERVAL, WARN_EVERY};

/// What to say of a control log that lacks something.
const ADVICE: &str = "it was wiped or rolled back, or `log` names an old copy. Put the coordinators' newer disks back and \
    restart every node, run `tidewater rebuild`, or restore a backup. To go back to a cold copy, put back its store too";

/// One coordinator's watch over the logs.
pub(crate) struct AnchorWatch {
    address: Address,
    known: Watched<Known>,
    found: Found,
}

#[derive(Default)]
struct Known {
    /// Whether the logs have been compared with the cluster's store since it started, here or by another coordinator.
    has_looked: bool,
    /// What to say of the control log. This node's view was folded from the wrong one, so only a restart clears it.
    control_loss: Option<String>,
    /// What to say of the update log, and how many losses had been accepted when it was found.
    update_loss: Option<(usize, String)>,
    /// Whether the store says that a rebuild has replaced these logs, and whether an operator has put it aside there.
    is_replaced: bool,
    is_revived: bool,
}

impl AnchorWatch {
    pub(crate) fn new(address: Address) -> Self {
        Self { address, known: Watched::default(), found: Found::default() }
    }

    /// Why nothing may be written or deleted, if nothing may.
    pub(crate) fn doubt(&self, control: &Control) -> Option<Doubt> {
        control.read(|state| self.known.with(|known| known.doubt(state)))
    }

    /// Whether an epoch may be claimed. Its leader judges the update log too.
    pub(crate) fn trusts_control_log(&self) -> bool {
        self.known.with(|known| known.has_looked && known.control_loss.is_none())
    }

    pub(crate) fn has_lost_control_log(&self) -> bool {
        self.known.with(|known| known.control_loss.is_some())
    }

    /// The answer to [`Compare`].
    pub(crate) async fn answer(
        &self,
        control: &Control,
        read: Option<RecordId>,
        last_write: Option<Anchors>,
    ) -> Result<(), Doubt> {
        let comparing = async {
            self.known.until(|known| (known.has_looked || known.control_loss.is_some()).then_some(())).await;
            let binds = |write: &Anchors| {
                control.read(|it| write.binds(it) && !it.lost_writes().is_accepted(write.ranges.updates.last_record()))
            };
            let of_write = match last_write.filter(|write| binds(write) && !self.has_lost_control_log()) {
                Some(write) => self.require_updates(control, write.ranges.updates, "a gateway").await?,
                None => None,
            };
            let of_control = match read {
                Some(record) => self.found.doubt_of(control, record).await?,
                None => None,
            };
            self.doubt(control).max(of_write.map(Doubt::Closed)).max(of_control).map_or(Ok(()), Err)
        };
        control.host().runtime.within(ANSWER_LIMIT, comparing).await.unwrap_or(Err(Doubt::Unconfirmed))
    }

    /// Runs until the control log fails.
    pub(crate) async fn run(&self, control: &Control, store: &SharedStore) -> Result<Infallible, ControlError> {
        race(Box::pin(self.keep_looking(control, store)), Box::pin(self.hear_others(control))).await
    }

    /// Spares a coordinator that restarts the wait for a store that is out.
    async fn hear_others(&self, control: &Control) -> Result<Infallible, ControlError> {
        let host = control.host();
        while !self.known.with(|known| known.has_looked) {
            let others =
                Vec::from_iter(control.read(ControlState::coordinators).into_iter().filter(|it| *it != self.address));
            let request = Compare { read: Some(control.last_record()), last_write: None };
            if ask_coordinators(host, &others, &request).await.is_ok() {
                self.known.update(|known| known.has_looked = true);
            }
            host.runtime.sleep(RETRY_PAUSE).await;
        }
        std::future::pending().await
    }

    async fn keep_looking(&self, control: &Control, store: &SharedStore) -> Result<Infallible, ControlError> {
        let runtime = &control.host().runtime;
        let (mut storer, mut next_warning, mut has_enrolled) = (Storer::default(), runtime.now() + INTERVAL, false);
        loop {
            let outcome = self.look(control).await;
            let has_looked = self.known.with(|known| known.has_looked || known.control_loss.is_some());
            if let Some(cluster) = control.read(ControlState::cluster) {
                if !has_looked && runtime.now() >= next_warning {
                    tracing::warn!(
                        "this coordinator confirms the logs only once it has seen the cluster's store, which alone may \
                         tell that they went back or were rebuilt (is the share mounted, and the bucket right?). If the \
                         old store is gone for good, put an empty object named {} in the new one",
                        adoption_key(cluster)
                    );
                    next_warning = runtime.now() + WARN_EVERY;
                }
                // The store may be away at the next start.
                if self.known.with(|known| known.is_replaced) && control.read(|state| state.replaced_at().is_none()) {
                    control.propose(&ControlRecord::Replaced(cluster)).await?;
                }
            }
            let has_begun = control.read(|state| state.cluster().is_some());
            if let Ok(Some(stored)) = outcome {
                if has_begun && !std::mem::replace(&mut has_enrolled, true) {
                    self.enrol(control).await?;
                }
                if control.read(|state| state.coordinator() == Some(&self.address)) && !store.is_foreign() {
                    storer.store(control, &self.found, stored).await;
                }
            }
            let beginning = control.until_claimed(|state| state.cluster().filter(|_| !has_begun));
            runtime.within(if has_looked { INTERVAL } else { RETRY_PAUSE * 2 }, beginning).await;
        }
    }

    /// Logs that this coordinator has served, after which the cluster's store is told from any other.
    async fn enrol(&self, control: &Control) -> Result<(), ControlError> {
        if !control.read(|state| state.enrolled_coordinators().contains(&self.address)) {
            control.propose(&ControlRecord::Enrol(self.address.clone())).await?;
        }
        release_0_1::delete_notes(control).await;
        Ok(())
    }

    /// Whether the logs answer, and nothing that is in the store just now casts doubt on them.
    pub(crate) async fn compare_with_store(&self, control: &Control) -> Result<bool, StoreError> {
        Ok(self.look(control).await?.is_some() && self.doubt(control).is_none())
    }

    /// Gives the store's anchors, if the logs have all that they name. Logs that have been replaced are anchored too, so
    /// that the rebuild learns of their last writes.
    async fn look(&self, control: &Control) -> Result<Option<Vec<Anchors>>, StoreError> {
        let store = &*control.host().store;
        // A blank store, as when a share is not mounted, has no anchors either. It can come or go between two requests.
        let unseen = control.read(|state| {
            let must_identify = !state.enrolled_coordinators().is_empty() && !self.known.with(|known| known.has_looked);
            must_identify.then(|| Box::new(state.clone()))
        });
        let is_own_store = async || match &unseen {
            Some(state) => is_store_in_use(store, state).await,
            None => Ok(true),
        };
        let was_own_store = is_own_store().await?;
        let (keys, notes) = (store.list(FOLDER).await?, release_0_1::Notes::list(control).await?);
        let is_own_store = was_own_store && is_own_store().await?;
        self.note_rebuild(control, &keys);
        let stored = Anchors::among(&keys);
        let comparing = self.compare(control, &stored, &notes).await;
        self.known.update(|known| known.has_looked |= is_own_store && comparing.is_ok());
        let doubt = comparing.err().or_else(|| control.read(|state| self.known.with(|known| known.loss(state))));
        Ok(doubt.is_none().then_some(stored))
    }

    /// Takes note of any loss. It fails if the logs do not answer.
    async fn compare(&self, control: &Control, stored: &[Anchors], notes: &release_0_1::Notes) -> Result<(), Doubt> {
        // The anchors may be of an epoch that this view has yet to read.
        if stored.iter().any(|it| it.cluster.is_some()) && control.read(|state| state.cluster().is_none()) {
            control.catch_up().await.map_err(|_| Doubt::Unconfirmed)?;
        }
        let (binding, accepted) = control.read(|state| {
            (Vec::from_iter(stored.iter().filter(|it| it.binds(state))), state.lost_writes().accepted_count())
        });
        let receipts = control.read(|state| notes.compare(state)).inspect_err(|reason| self.note_control_loss(reason));
        for range in binding.iter().map(|anchors| anchors.ranges.control) {
            if self.found.lacks(control, LogName::Control, range).await? {
                let position = range.until;
                self.note_control_loss(&format!(
                    "the control log lacks what the store knows of position {position}: {ADVICE}"
                ));
            }
        }
        if self.has_lost_control_log() {
            return Ok(());
        }
        let mut loss = None;
        let served = self.known.with(|known| !known.has_looked || known.update_loss.is_some());
        let served = served.then(|| control.read(served_ranges)).into_iter().flatten().map(|it| (it, "a superstep"));
        let receipts = receipts.unwrap_or_default().into_iter().map(|range| (range, "a receipt"));
        let anchors = binding.iter().map(|anchors| (anchors.ranges.updates, "the store"));
        for (range, holder) in Vec::from_iter(served.chain(receipts).chain(anchors)) {
            if loss.is_none() {
                loss = self.require_updates(control, range, holder).await?;
            }
        }
        let loss = loss.map(|reason| (accepted, reason));
        if self.known.update(|known| std::mem::replace(&mut known.update_loss, loss.clone())) != loss {
            loss.iter().for_each(|(_, reason)| tracing::error!("{reason}"));
        }
        if loss.is_none() {
            self.log_found_writes(control).await?;
        }
        Ok(())
    }

    /// What to say if the update log lacks these records, which halts every replica.
    async fn require_updates(&self, control: &Control, range: LogRange, holder: &str) -> Result<Option<String>, Doubt> {
        if !self.found.lacks(control, LogName::Updates, range).await? {
            return Ok(None);
        }
        // If it lacks what has been served too, leaders halt by themselves, and no operator's word would let them go on.
        let (served, mut is_halted) =
            control.read(|state| (served_ranges(state), state.lost_writes().halt().is_some()));
        for range in served {
            is_halted = is_halted || self.found.lacks(control, LogName::Updates, range).await?;
        }
        if !is_halted {
            tracing::error!(
                position = range.until,
                "the update log is not what it was: it lacks what {holder} knows of"
            );
            control.propose(&ControlRecord::Lost(range.last_record())).await.map_err(|_| Doubt::Unconfirmed)?;
        }
        Ok(Some(format!(
            "the update log is not what it was: it lacks what {holder} knows of position {}. Put the newer log back, run \
             `tidewater rebuild`, or restore a backup",
            range.until
        )))
    }

    /// Ends a halt once the log has been put back.
    async fn log_found_writes(&self, control: &Control) -> Result<(), Doubt> {
        for write in control.read(|state| Vec::from_iter(state.lost_writes().open())) {
            if self.found.has_record(control, write).await? {
                tracing::info!(write.position, "the update log has the lost record again");
                control.propose(&ControlRecord::Found(write)).await.map_err(|_| Doubt::Unconfirmed)?;
            }
        }
        Ok(())
    }

    fn note_control_loss(&self, reason: &str) {
        if self.known.update(|known| known.control_loss.replace(reason.into())).is_none() {
            tracing::error!("{reason}");
        }
    }

    /// An unmounted share or an old copy lacks the rebuild's word too. So only an operator's own word undoes it.
    fn note_rebuild(&self, control: &Control, keys: &[String]) {
        let Some(cluster) = control.read(ControlState::cluster) else { return };
        let (is_replaced, is_revived) =
            (keys.contains(&replacement_key(cluster)), keys.contains(&revival_key(cluster)));
        let is_logged = control.read(|state| state.replaced_at().is_some());
        self.known.update(|known| {
            if is_replaced || (is_logged && !is_revived && !known.is_revived) {
                known.is_revived = false;
                if !std::mem::replace(&mut known.is_replaced, true) {
                    tracing::error!("{}", replacement(cluster));
                }
            } else if is_revived && !std::mem::replace(&mut known.is_revived, true) {
                known.is_replaced = false;
                tracing::warn!("going on with logs that a rebuild had replaced, as {} asks", revival_key(cluster));
            }
        });
    }
}

impl Known {
    fn doubt(&self, state: &ControlState) -> Option<Doubt> {
        let is_replaced = self.is_replaced || (state.replaced_at().is_some() && !self.is_revived);
        let replaced = state.cluster().filter(|_| is_replaced).map(|cluster| Doubt::Closed(replacement(cluster)));
        self.loss(state).max(replaced)
    }

    fn loss(&self, state: &ControlState) -> Option<Doubt> {
        let found = self.update_loss.as_ref().filter(|(then, _)| *then >= state.lost_writes().accepted_count());
        let of_updates = state.lost_writes().halt().map(|halt| &halt.reason).or(found.map(|(_, reason)| reason));
        match &self.control_loss {
            Some(reason) => Some(Doubt::WentBack(reason.clone())),
            None if !self.has_looked => Some(Doubt::Unconfirmed),
            None => of_updates.cloned().map(Doubt::Closed),
        }
    }
}

fn replacement(cluster: ClusterId) -> String {
    format!(
        "`tidewater rebuild` has replaced these logs. Give every node the new `log`. Or, to go on with the old logs after \
         all, delete {} in the store, and put an empty object named {} there",
        replacement_key(cluster),
        revival_key(cluster)
    )
}

/// Where the last superstep ended, and the last record that one is known to have taken from this cluster's own log.
fn served_ranges(state: &ControlState) -> [LogRange; 2] {
    let declared = state.declared();
    let record = declared.record_id.filter(|record| record.position > state.restored_cutoff());
    [LogRange::empty(declared.cutoff), record.map_or(LogRange::empty(0), LogRange::of)]
}
