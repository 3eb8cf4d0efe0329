//! Witnesses for a write that has no [receipt](crate::receipt), because the store is out or the cluster has no identity yet.
//!
//! A note in the control log shows if the update log goes back alone. In case both do, the fact that the control log has
//! the note is [entrusted](crate::entrusted) to workers.

use crate::entrusted::entrust;
use crate::shared_store::Voters;
use crate::watched::Watched;
use crate::{Control, ControlError, ControlRecord, ControlState, Landmark, Milestone};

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
    pub(super) async fn keep_noting(&self, control: &Control) -> Result<(), ControlError> {
        loop {
            let write = self.0.until(|known| known.wanted.filter(|_| known.wanted != known.noted)).await;
            control.propose(&ControlRecord::Acknowledged(write)).await?;
            let witnesses = |state: &ControlState| Some((Voters::of(state).workers, state.newest_epoch()?.clone()));
            if let Some((workers, epoch)) = control.read(witnesses) {
                let milestone = Milestone { acknowledged: write.position, ..Milestone::new(&epoch, 0) };
                entrust(control.host(), &workers, milestone).await;
            }
            self.0.update(|known| known.noted = Some(write));
        }
    }
}
