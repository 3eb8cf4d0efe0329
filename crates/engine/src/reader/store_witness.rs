//! Asking the store whether the cluster has moved on without this gateway, while no coordinator answers.
//!
//! A cluster that has moved to other logs and addresses is as silent as one that is down, but it goes on leaving
//! [milestones](Milestone) in the store. A coordinator compares those with its log by itself, so a gateway that hears from
//! one need not. Only proof counts: a store that fails or is slow stops nothing.

use std::time::Duration;

use tidewater_host::Runtime;

use super::Unvouched;
use crate::watched::Watched;
use crate::{Control, ControlError, Milestone};

/// How long a coordinator's word or a look at the store holds good. A coordinator is asked more often than this.
const VALIDITY: Duration = Duration::from_secs(3);
/// Requests wait only for the beginning of a look.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct StoreWitness(Watched<Known>);

/// Times are uptimes, which go on while a machine sleeps.
#[derive(Default)]
struct Known {
    valid_until: Duration,
    /// When the look that is under way was asked for.
    asked: Option<Duration>,
    has_disproved: bool,
}

impl StoreWitness {
    /// A coordinator has agreed with this gateway's logs. That outweighs the store, which may be the wrong one.
    pub(super) fn note_coordinator(&self, runtime: &dyn Runtime) {
        self.0.update(|known| (known.valid_until, known.has_disproved) = (runtime.uptime() + VALIDITY, false));
    }

    /// Whether the store has shown a milestone that the control log lacks.
    pub(super) fn has_disproved(&self) -> bool {
        self.0.with(|known| known.has_disproved)
    }

    /// Has the store looked at, unless something recent makes that needless.
    pub(super) async fn consult(&self, runtime: &(dyn Runtime + 'static)) {
        let now = runtime.uptime();
        if self.0.with(|known| now >= known.valid_until && !known.has_disproved) {
            let asked = self.0.update(|known| *known.asked.get_or_insert(now));
            let looking = self.0.until(|known| (known.asked != Some(asked)).then_some(()));
            runtime.within((asked + PATIENCE).saturating_sub(now), looking).await;
        }
    }

    /// Makes the looks, and none while no request wants one. It runs until the control log fails.
    pub(super) async fn keep_looking(&self, control: &Control) -> Result<(), ControlError> {
        let host = control.host();
        loop {
            self.0.until(|known| known.asked).await;
            let stored = Milestone::list(&*host.store).await.unwrap_or_default();
            let lacks_any = || control.read(|state| stored.iter().any(|milestone| state.lacks(milestone)));
            if lacks_any() {
                control.catch_up().await?;
            }
            let has_disproved = lacks_any();
            if has_disproved {
                tracing::error!("{}", Unvouched::Foreign);
            }
            self.0.update(|known| {
                *known = Known { valid_until: host.runtime.uptime() + VALIDITY, asked: None, has_disproved }
            });
        }
    }
}
