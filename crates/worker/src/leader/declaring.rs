//! Logging a superstep's declaration, and having it anchored while the workers compute.
//!
//! An anchored declaration is enough to keep what is shown from going back: every later epoch goes on above the highest
//! declaration, whether or not that was completed. So the record that completes a superstep waits for no witness.

use std::sync::Arc;

use tidewater_cluster::control::Control;
use tidewater_cluster::quorum::{await_anchored, await_majority};
use tidewater_host::{Task, Watched};
use tidewater_protocol::anchor::{Depth, LogRange, Motion};
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::error::EpochError;

/// One declaration on its way.
pub(super) struct Declaring {
    outcome: Arc<Watched<Option<Result<(), EpochError>>>>,
    _task: Task,
}

impl Declaring {
    /// Starts to log the declaration of a superstep that has taken these records.
    pub(super) fn start(control: &Control, declaration: ControlRecord, taken: LogRange) -> Self {
        let outcome = Arc::<Watched<_>>::default();
        let (own_control, own_outcome) = (control.clone(), Arc::clone(&outcome));
        let _task = Task::spawn(&*control.host().runtime, async move {
            let result = declare(&own_control, &declaration, taken).await;
            own_outcome.update(|outcome| *outcome = Some(result));
        });
        Self { outcome, _task }
    }

    /// Waits until a majority has anchored the declaration and its records.
    pub(super) async fn anchored(&self) -> Result<(), EpochError> {
        self.outcome.until(|outcome| outcome.clone()).await
    }

    /// Waits until that has failed, which is normally never.
    pub(super) async fn failure(&self) -> EpochError {
        self.outcome.until(|outcome| outcome.clone()?.err()).await
    }
}

async fn declare(control: &Control, declaration: &ControlRecord, taken: LogRange) -> Result<(), EpochError> {
    // A declaration binds every later epoch, so none may be made of records that have taken lost ones' places.
    if !taken.is_empty() {
        await_majority(control, Motion::on_updates(taken, Depth::Read)).await.map_err(|_| EpochError::Unwitnessed)?;
    }
    let declared = control.log(declaration).await?;
    await_anchored(control, declared, taken).await?.then_some(()).ok_or(EpochError::Unwitnessed)
}
