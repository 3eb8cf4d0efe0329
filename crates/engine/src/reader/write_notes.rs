//! Witnesses for a write that has no [receipt](crate::receipt), because the store is out or the cluster has no identity yet.
//!
//! A note in the control log shows if the update log goes back alone. In case both do, the fact that the control log has
//! the note is [entrusted](crate::entrusted) to workers. If none takes it, the write has no witness, and waits.

use std::time::Duration;

use crate::entrusted::entrust;
use crate::receipt::Receipts;
use crate::shared_store::Voters;
use crate::watched::Watched;
use crate::{Control, ControlError, ControlRecord, ControlState, Landmark, Milestone};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// One gateway's notes. Writes that come together share one.
#[derive(Default)]
pub(super) struct WriteNotes(Watched<Known>);

#[derive(Default)]
struct Known {
    wanted: Option<Landmark>,
    noted: Option<Landmark>,
}

impl WriteNotes {
    /// Returns once this write or a later one has been noted.
    pub(super) async fn note(&self, write: Landmark) {
        self.0.update(|known| known.wanted = known.wanted.max(Some(write)));
        self.0.until(|known| (known.noted >= Some(write)).then_some(())).await;
    }

    /// Runs until the control log fails.
    pub(super) async fn keep_noting(&self, control: &Control, receipts: &Receipts) -> Result<(), ControlError> {
        loop {
            let write = self.0.until(|known| known.wanted.filter(|_| known.wanted != known.noted)).await;
            control.propose(&ControlRecord::Acknowledged(write)).await?;
            // Later writes wait their turn, or a slow disk would never have the one that is asked about.
            while !entrust_note(control, write).await && !receipts.has_saved(write) {
                control.host().runtime.sleep(RETRY_PAUSE).await;
            }
            self.0.update(|known| known.noted = Some(write));
        }
    }
}

/// Returns whether some worker has it, or the cluster has never had any.
async fn entrust_note(control: &Control, write: Landmark) -> bool {
    let witnesses = |state: &ControlState| Some((Voters::of(state).workers, state.newest_epoch()?.clone()));
    let Some((workers, epoch)) = control.read(witnesses) else { return true };
    entrust(control.host(), &workers, Milestone::of_write(&epoch, write)).await
}
