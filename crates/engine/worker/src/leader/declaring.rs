//! Logging a superstep's declaration and its completion, while the workers compute.
//!
//! A logged declaration keeps what is shown from going back: every later epoch goes on above the highest declaration,
//! whether or not that was completed.

use std::sync::Arc;

use futures::TryFutureExt;
use futures::channel::oneshot;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::LogCheck;
use tidewater_host::{Task, Watched};
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::error::EpochError;

use crate::limits::leader_declaring::PAIRING_WAIT_MAX;
use crate::timing::PhaseTimer;

/// One of the two ends at which a completion and the next declaration wait for each other, so that they are appended
/// together. A log takes one request at a time, and the later record would otherwise wait for the whole of the earlier's.
pub(super) struct Rendezvous {
    own: oneshot::Sender<()>,
    other: oneshot::Receiver<()>,
}

impl Rendezvous {
    pub(super) fn pair() -> (Self, Self) {
        let (first_sender, first_receiver) = oneshot::channel();
        let (second_sender, second_receiver) = oneshot::channel();
        (Self { own: first_sender, other: second_receiver }, Self { own: second_sender, other: first_receiver })
    }

    /// Waits until the other end has arrived too, or has been dropped.
    async fn arrive(self) {
        drop(self.own);
        _ = self.other.await;
    }
}

/// A declaration or a completion on its way into the control log.
pub(super) struct PendingRecord {
    outcome: Arc<Watched<Option<Result<(), EpochError>>>>,
    _task: Task,
}

impl PendingRecord {
    /// Starts to log a superstep's declaration.
    pub(super) fn declaration(
        control: &Control,
        check: &Arc<LogCheck>,
        record: ControlRecord,
        pairing: Option<Rendezvous>,
    ) -> Self {
        let (check, declaring) = (Arc::clone(check), declare(control.clone(), record, pairing));
        Self::spawn(control, async move {
            // A declaration binds every later epoch, so none may be made of records that have taken lost ones' places.
            check.await_confirmation().await;
            declaring.await
        })
    }

    /// Starts to log a superstep's completion, as soon as its declaration is logged. Once it has been read back,
    /// `logged` is called.
    pub(super) fn completion(
        control: &Control,
        record: ControlRecord,
        declaration: Self,
        pairing: Option<Rendezvous>,
        logged: impl FnOnce() + Send + 'static,
    ) -> Self {
        Self::spawn(control, complete(control.clone(), record, declaration, pairing).map_ok(|()| logged()))
    }

    /// Waits until the record has been read back.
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

async fn declare(control: Control, record: ControlRecord, pairing: Option<Rendezvous>) -> Result<(), EpochError> {
    let mut timer = PhaseTimer::start(&control.host().runtime);
    if let Some(pairing) = pairing {
        pairing.arrive().await;
        timer.end("await completion");
    }
    control.propose(&record).await?;
    timer.end("append declaration");
    timer.log_record();
    Ok(())
}

async fn complete(
    control: Control,
    record: ControlRecord,
    declaration: PendingRecord,
    pairing: Option<Rendezvous>,
) -> Result<(), EpochError> {
    let mut timer = PhaseTimer::start(&control.host().runtime);
    declaration.outcome().await?;
    timer.end("await own declaration");
    if let Some(pairing) = pairing {
        control.host().runtime.within(PAIRING_WAIT_MAX, pairing.arrive()).await;
        timer.end("await declaration");
    }
    control.propose(&record).await?;
    timer.end("append completion");
    timer.log_record();
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_host::MemoryCluster;

    use super::*;

    /// The milliseconds at which a completion and the next declaration are logged, if they are ready at these.
    fn logged_at(completed_ms: u64, declared_ms: u64) -> [u128; 2] {
        let cluster = MemoryCluster::default();
        cluster.block_on(async {
            let control = Control::connect(&cluster.host()).await.unwrap();
            let runtime = &control.host().runtime;
            let began = runtime.now();
            let start = control.last_record().position;
            let (first, second) = Rendezvous::pair();
            let completing = runtime.sleep(Duration::from_millis(completed_ms));
            let previous = PendingRecord::spawn(&control, async {
                completing.await;
                Ok(())
            });
            let _completion = PendingRecord::completion(&control, ControlRecord::Marker, previous, Some(first), || ());
            let declaring = async {
                runtime.sleep(Duration::from_millis(declared_ms)).await;
                PendingRecord::declaration(
                    &control,
                    &Arc::new(LogCheck::trusting(&control)),
                    ControlRecord::Marker,
                    Some(second),
                )
            };
            let time_of = async |record| {
                control.read_until(start + record).await.unwrap();
                (runtime.now() - began).as_millis()
            };
            let (_declaration, earlier, later) = futures::future::join3(declaring, time_of(1), time_of(2)).await;
            [earlier, later]
        })
    }

    #[test]
    fn a_completion_is_logged_with_the_next_declaration_unless_that_is_late() {
        assert_eq!(logged_at(1, 2), [2, 2]);
        assert_eq!(logged_at(9, 2), [9, 9]);
        assert_eq!(logged_at(1, 20), [1 + PAIRING_WAIT_MAX.as_millis(), 20]);
    }
}
