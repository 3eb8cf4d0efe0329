//! Logging a superstep's declaration and its completion, while the workers compute.
//!
//! An anchored declaration is enough to keep what is shown from going back: every later epoch goes on above the highest
//! declaration, whether or not that was completed. So the record that completes a superstep needs no vote of its own.

use std::sync::Arc;

use tidewater_cluster::control::Control;
use tidewater_cluster::quorum::{await_anchored, await_majority};
use tidewater_host::{Task, Watched};
use tidewater_protocol::anchor::{Depth, LogRange, Motion};
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::error::EpochError;

use crate::timing::PhaseTimer;

/// A declaration or a completion on its way into the control log.
pub(super) struct PendingRecord {
    outcome: Arc<Watched<Option<Result<(), EpochError>>>>,
    _task: Task,
}

impl PendingRecord {
    /// Starts to log the declaration of a superstep that has taken these records, and to have both anchored.
    pub(super) fn declaration(control: &Control, record: ControlRecord, taken: LogRange) -> Self {
        Self::spawn(control, declare(control.clone(), record, taken))
    }

    /// Starts to log a superstep's completion, as soon as its declaration is anchored.
    pub(super) fn completion(control: &Control, record: ControlRecord, declaration: Self) -> Self {
        Self::spawn(control, complete(control.clone(), record, declaration))
    }

    /// Waits until the record has been read back, and a declaration anchored too.
    pub(super) async fn outcome(&self) -> Result<(), EpochError> {
        self.outcome.until(|outcome| outcome.clone()).await
    }

    /// Waits until that has failed, which is normally never.
    pub(super) async fn failure(&self) -> EpochError {
        self.outcome.until(|outcome| outcome.clone()?.err()).await
    }

    fn spawn(control: &Control, work: impl Future<Output = Result<(), EpochError>> + Send + 'static) -> Self {
        let outcome = Arc::<Watched<_>>::default();
        let shared = Arc::clone(&outcome);
        let _task = Task::spawn(&*control.host().runtime, async move {
            let result = work.await;
            shared.update(|outcome| *outcome = Some(result));
        });
        Self { outcome, _task }
    }
}

async fn declare(control: Control, record: ControlRecord, taken: LogRange) -> Result<(), EpochError> {
    let mut timer = PhaseTimer::start(&control.host().runtime);
    // A declaration binds every later epoch, so none may be made of records that have taken lost ones' places.
    if !taken.is_empty() {
        await_majority(&control, Motion::on_updates(taken, Depth::Read)).await.map_err(|_| EpochError::Unwitnessed)?;
    }
    timer.end("vote on records");
    let declared = control.log(&record).await?;
    timer.end("append declaration");
    if !await_anchored(&control, declared, taken).await? {
        return Err(EpochError::Unwitnessed);
    }
    timer.end("vote on declaration");
    timer.log_record();
    Ok(())
}

async fn complete(control: Control, record: ControlRecord, declaration: PendingRecord) -> Result<(), EpochError> {
    let mut timer = PhaseTimer::start(&control.host().runtime);
    declaration.outcome().await?;
    timer.end("await anchor");
    control.propose(&record).await?;
    timer.end("append completion");
    timer.log_record();
    Ok(())
}
