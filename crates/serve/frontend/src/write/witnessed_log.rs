//! The update log as a gateway appends to it: an append succeeds once a majority of the witnesses has anchored its record.
//!
//! An old copy of the logs takes records as readily as the original. So a gateway logs a greeting, and appends nothing, and
//! takes no floor from the control log, until the witnesses have read that too. It then goes on comparing its log with theirs.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::{mpsc, oneshot};
use futures::{FutureExt, StreamExt, stream};
use tidewater_cluster::control::Control;
use tidewater_cluster::log::WitnessedEnds;
use tidewater_cluster::quorum::{await_majority, put_to_vote};
use tidewater_host::{Log, LogError, LogReader, RETRY_PAUSE, Room, Semaphore, Watched, race};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Anchors, Depth, LogRange, Motion, Objection, Proviso};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::rpc::ask;

use super::last_write::LastWrite;
use crate::limits::write_witnessed_log::{
    LAG_MAX, LOOK_UPS_MAX, MEMORY_LIMIT, RECHECK_PAUSE, RECORDS_PER_VOTE_MAX, WAIT,
};

const NO_MAJORITY: &str = "most witnesses do not answer: coordinators are down, or have started and wait for the \
    store, or this gateway's logs are not the cluster's";
const NO_ROOM: &str = "too few coordinators have room on their disks. Writes resume once a checkpoint lets them delete \
    old records, or room is made";

/// Why a gateway does not rely on its logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum UnverifiedLogs {
    #[error("too few coordinators have confirmed that this gateway's logs are the cluster's")]
    Unknown,
    #[error("this gateway's logs are not the cluster's: they are an old copy, or have gone back. Correct its `log`")]
    Foreign,
}

pub(crate) struct WitnessedLog {
    control: Control,
    known: Watched<Known>,
    look_ups: Semaphore,
    appends: mpsc::UnboundedSender<(Bytes, Reply)>,
}

type Reply = oneshot::Sender<Result<Position, LogError>>;

/// The records that writers have handed to a [`WitnessedLog`], for its task to append.
pub(crate) struct AppendQueue(mpsc::UnboundedReceiver<(Bytes, Reply)>);

#[derive(Default)]
struct Known {
    /// Whether the logs are the cluster's, once the witnesses have said.
    is_own: Option<bool>,
    /// What came of the last vote on the update log.
    last_vote: Option<Result<(), Objection>>,
    /// A record that got no majority in time. Appends wait until it has one, or retries would fill the log.
    unanchored: Option<RecordId>,
    /// Whether a vote on a write has told of a disk that is down to its margin, since the witnesses were last tested.
    is_room_in_doubt: bool,
    last_write: LastWrite,
}

impl WitnessedLog {
    pub(crate) fn new(control: &Control) -> (Self, AppendQueue) {
        let (appends, queue) = mpsc::unbounded();
        let look_ups = Semaphore::new(LOOK_UPS_MAX);
        (Self { control: control.clone(), known: Watched::default(), look_ups, appends }, AppendQueue(queue))
    }

    pub(crate) fn is_foreign(&self) -> bool {
        self.known.with(|known| known.is_own == Some(false))
    }

    pub(crate) fn is_own(&self) -> bool {
        self.known.with(|known| known.is_own == Some(true))
    }

    /// Why the witnesses would not anchor a write just now, if they would not.
    pub(crate) fn objection(&self) -> Option<Objection> {
        self.known.with(|known| known.last_vote.clone()?.err())
    }

    /// Fails unless the logs are known to be the cluster's, or are found to be within `wait`.
    pub(crate) async fn ensure_own(&self, wait: Duration) -> Result<(), UnverifiedLogs> {
        let is_own = self.control.host().runtime.within(wait, self.known.until(|known| known.is_own)).await;
        if is_own.ok_or(UnverifiedLogs::Unknown)? { Ok(()) } else { Err(UnverifiedLogs::Foreign) }
    }

    /// Whether the log has this very record, which it must have reached. Witnesses remember the recent ones.
    pub(crate) async fn contains(&self, record: RecordId) -> Result<bool, LogError> {
        let (host, request) = (self.control.host(), to_coordinator::LookUp { position: record.position });
        for witness in self.control.read(ControlState::witnesses) {
            if let Some(Some(known)) = ask(host, &witness, &request, MEMORY_LIMIT).await {
                return Ok(known == record);
            }
        }
        let reading = async {
            let _permit = self.look_ups.acquire().await;
            record.is_in(&*host.updates).await
        };
        let outcome = host.runtime.within(WAIT, reading).await;
        outcome.unwrap_or_else(|| Err(LogError::Unavailable(format!("it does not give position {}", record.position))))
    }

    /// Asks most witnesses how far the logs go. Only the cluster's own control log says who they are.
    pub(crate) async fn witnessed_ends(&self) -> Result<WitnessedEnds, LogError> {
        let runtime = &self.control.host().runtime;
        let asking = async {
            loop {
                match WitnessedEnds::ask(&self.control, self.last_write()).await {
                    Err(Objection::Halted(reason)) => return Err(LogError::Untrustworthy(reason)),
                    _ if self.is_foreign() => return Err(LogError::Untrustworthy(UnverifiedLogs::Foreign.to_string())),
                    Ok(ends) if self.is_own() => return Ok(ends),
                    _ => runtime.sleep(RETRY_PAUSE).await,
                }
            }
        };
        runtime.within(WAIT, asking).await.unwrap_or_else(|| Err(LogError::Unavailable(NO_MAJORITY.into())))
    }

    /// Runs until the control log fails.
    pub(crate) async fn run(&self, queue: AppendQueue) -> Result<(), ControlError> {
        self.control.until(|state| state.witnesses().first().map(drop)).await?;
        let checking = race(self.keep_comparing_control_log(), self.keep_testing_witnesses());
        race(checking, self.keep_appending(queue).map(Ok)).await
    }

    /// One task makes all appends, so it sees which of them the log has answered together. Those share a vote.
    async fn keep_appending(&self, AppendQueue(queue): AppendQueue) {
        let append = |(payload, reply): (Bytes, Reply)| async move {
            let position = self.control.host().updates.append(payload.clone()).await;
            (position.map(|position| RecordId::new(position, &payload)), reply)
        };
        let answered = queue.map(append).buffer_unordered(usize::MAX).ready_chunks(RECORDS_PER_VOTE_MAX);
        let runs = answered.flat_map(|appends| stream::iter(consecutive_runs(appends)));
        runs.for_each_concurrent(None, |(range, replies)| self.acknowledge(range, replies)).await;
    }

    /// Answers the writers of consecutive records that have just been appended.
    async fn acknowledge(&self, range: LogRange, replies: Vec<Reply>) {
        let outcome = self.control.host().runtime.within(WAIT, self.anchor(range)).await;
        if outcome != Some(Ok(())) {
            self.known.update(|known| known.unanchored = Some(range.last_record()));
        }
        for (reply, position) in replies.into_iter().zip(range.after + 1..) {
            drop(reply.send(match outcome {
                Some(Ok(())) => Ok(position),
                Some(Err(_)) => Err(LogError::Unavailable(format!(
                    "it gave this write position {position}, which the witnesses have seen given out before"
                ))),
                None => Err(LogError::Unavailable(NO_MAJORITY.into())),
            }));
        }
    }

    async fn keep_comparing_control_log(&self) -> Result<(), ControlError> {
        let (control, runtime) = (&self.control, &self.control.host().runtime);
        let mut greeting = control.greet().await?;
        loop {
            let was_own = self.known.with(|known| known.is_own);
            let record = if was_own == Some(true) { control.last_record() } else { greeting };
            match put_to_vote(control, Motion::on_control(record, Depth::Read)).await {
                Ok(majority) => {
                    self.known.update(|known| known.is_own = Some(true));
                    // If the cluster has gone on in a copy of this log, a record of its own here shows the difference.
                    if runtime.within(LAG_MAX, control.read_until(majority.control_end)).await.is_none() {
                        control.greet().await?;
                        continue;
                    }
                }
                Err(Objection::Differs) if was_own != Some(false) => {
                    tracing::error!("{}", UnverifiedLogs::Foreign);
                    self.known.update(|known| known.is_own = Some(false));
                    // The first greeting may be in both logs.
                    greeting = control.greet().await?;
                }
                // This gateway has fallen far behind, or the cluster has long gone on in a copy. A new greeting tells which.
                Err(Objection::TooOld) => {
                    self.known.update(|known| known.is_own.take_if(|is_own| *is_own));
                    greeting = control.greet().await?;
                }
                Err(_) => {}
            }
            runtime
                .sleep(if self.known.with(|known| known.is_own.is_none()) { RETRY_PAUSE } else { RECHECK_PAUSE })
                .await;
        }
    }

    async fn keep_testing_witnesses(&self) -> Result<(), ControlError> {
        let runtime = &self.control.host().runtime;
        loop {
            let unanchored = self.known.with(|known| known.unanchored);
            let range = unanchored.map_or(LogRange::empty(0), LogRange::of);
            let motion = Motion { proviso: Some(Proviso::HasRoom), ..self.motion_on(range) };
            let outcome = put_to_vote(&self.control, motion).await.map(drop);
            self.known.update(|known| {
                known.is_room_in_doubt = false;
                if matches!(outcome, Ok(()) | Err(Objection::Differs)) {
                    known.unanchored.take_if(|record| Some(*record) == unanchored);
                }
                known.last_vote = Some(outcome.clone());
            });
            let pause = if outcome.is_ok() { RECHECK_PAUSE } else { RETRY_PAUSE };
            let has_doubt = |known: &Known| known.unanchored.is_some() || known.is_room_in_doubt;
            let failing = self.known.until(|known| (outcome.is_ok() && has_doubt(known)).then_some(()));
            runtime.within(pause, failing).await;
        }
    }

    pub(super) fn last_write(&self) -> Option<Anchors> {
        self.control.read(|state| self.known.with(|known| known.last_write.anchors(state)))
    }

    fn motion_on(&self, range: LogRange) -> Motion {
        Motion { last_write: self.last_write(), ..Motion::on_updates(range, Depth::Disk) }
    }

    /// Waits until a majority has anchored records that have just been appended, in a log that has the earlier writes.
    async fn anchor(&self, range: LogRange) -> Result<(), Objection> {
        loop {
            let motion = Motion { may_be_old: false, ..self.motion_on(range) };
            let majority = await_majority(&self.control, motion).await?;
            if majority.room == Room::Margin {
                self.known.update(|known| known.is_room_in_doubt = true);
            }
            let cluster = self.control.read(ControlState::cluster);
            if self.known.with(|known| known.last_write.note(cluster, motion, majority)) {
                return Ok(());
            }
        }
    }

    /// Waits until an append is likely to be anchored.
    async fn await_witnesses(&self) -> Result<(), LogError> {
        let verdict = |known: &mut Known| match (known.is_own, &known.last_vote) {
            (_, Some(Err(Objection::Halted(reason)))) => Some(Err(LogError::Untrustworthy(reason.clone()))),
            (Some(false), _) => Some(Err(LogError::Untrustworthy(UnverifiedLogs::Foreign.to_string()))),
            (_, Some(Err(Objection::NoRoom))) => Some(Err(LogError::Unavailable(NO_ROOM.into()))),
            (Some(true), Some(Ok(()))) if known.unanchored.is_none() => Some(Ok(())),
            _ => None,
        };
        let outcome = self.control.host().runtime.within(WAIT, self.known.until(verdict)).await;
        outcome.unwrap_or_else(|| Err(LogError::Unavailable(NO_MAJORITY.into())))
    }
}

/// Answers the appends that have failed, and divides the others into runs of consecutive positions.
fn consecutive_runs(mut appends: Vec<(Result<RecordId, LogError>, Reply)>) -> Vec<(LogRange, Vec<Reply>)> {
    appends.sort_by_key(|(outcome, _)| outcome.as_ref().ok().copied());
    let mut runs: Vec<(LogRange, Vec<Reply>)> = Vec::new();
    for (outcome, reply) in appends {
        match (outcome, runs.last_mut()) {
            (Err(error), _) => drop(reply.send(Err(error))),
            (Ok(record), Some((range, replies))) if range.until + 1 == record.position => {
                *range = range.and(record);
                replies.push(reply);
            }
            (Ok(record), _) => runs.push((LogRange::of(record), vec![reply])),
        }
    }
    runs
}

#[async_trait]
impl Log for WitnessedLog {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        self.await_witnesses().await?;
        let (reply, outcome) = oneshot::channel();
        // Once the control log has failed, the reply is dropped with the request.
        drop(self.appends.unbounded_send((payload, reply)));
        outcome.await.unwrap_or_else(|_| Err(LogError::Unavailable("this gateway is stopping".into())))
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        self.control.host().updates.end_hint().await
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        self.control.host().updates.check_appends().await
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        self.control.host().updates.read_after(position)
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        self.control.host().updates.trim_before(position).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use futures::future::join_all;
    use tidewater_host::{MemoryCluster, Service};
    use tidewater_protocol::anchor::Vote;
    use tidewater_protocol::control::ControlRecord;
    use tidewater_protocol::messages::ToCoordinator;
    use tidewater_protocol::rpc::serve;
    use tidewater_protocol::site::Site;

    use super::*;

    /// A witness that votes for everything, until it has gone on so far in other logs that it remembers none of these.
    #[derive(Default)]
    struct Witness {
        is_far_ahead: AtomicBool,
        /// The ranges of new writes that it has been asked to vote on.
        writes: Watched<Vec<LogRange>>,
    }

    #[async_trait]
    impl Service for Witness {
        fn receive(&self, _message: Bytes) {}

        async fn answer(&self, request: Bytes) -> Bytes {
            serve(request, async |request| match request {
                ToCoordinator::Attest { motion, reply } => {
                    self.writes.with(|writes| writes.extend(motion.ranges.updates.filter(|_| !motion.may_be_old)));
                    reply.with(match self.is_far_ahead.load(Ordering::Relaxed) {
                        true => Err(Objection::TooOld),
                        false => Ok(Vote { witness: 1, ..Vote::default() }),
                    })
                }
                _ => std::future::pending().await,
            })
            .await
        }
    }

    async fn connect(cluster: &MemoryCluster) -> Control {
        let control = Control::connect(&cluster.host()).await.unwrap();
        let site = Site { coordinators: vec!["coordinator".into()], store: String::new() };
        control.propose(&ControlRecord::Move(site)).await.unwrap();
        control
    }

    #[test]
    fn writes_that_are_logged_together_share_one_vote_which_covers_each() {
        let (cluster, witness) = (MemoryCluster::default(), Arc::new(Witness::default()));
        cluster.serve("coordinator".into(), witness.clone());
        let payloads = ["first", "second", "third"].map(Bytes::from);
        cluster.block_on(async {
            let (log, queue) = WitnessedLog::new(&connect(&cluster).await);
            let writing = join_all(payloads.clone().map(|payload| log.append(payload)));
            assert_eq!(race(log.run(queue).map(|_| Vec::new()), writing).await, [Ok(1), Ok(2), Ok(3)]);
        });
        let records = payloads.iter().zip(1..).map(|(payload, position)| RecordId::new(position, payload));
        assert_eq!(witness.writes.with(std::mem::take), [records.fold(LogRange::empty(0), LogRange::and)]);
    }

    #[test]
    fn a_run_ends_at_a_gap_and_at_a_position_that_was_given_out_twice() {
        let appended = |position| (Ok(RecordId::new(position, b"write")), oneshot::channel().0);
        let runs = consecutive_runs([8, 5, 4, 7, 8].map(appended).into());
        let runs = runs.iter().map(|(range, replies)| (range.after + 1..=range.until, replies.len()));
        assert_eq!(Vec::from_iter(runs), [(4..=5, 2), (7..=8, 2), (8..=8, 1)]);
    }

    #[test]
    fn a_gateway_that_the_witnesses_have_left_far_behind_stops_relying_on_its_logs() {
        let (cluster, witness) = (MemoryCluster::default(), Arc::new(Witness::default()));
        cluster.serve("coordinator".into(), witness.clone());
        cluster.block_on(async {
            let control = connect(&cluster).await;
            let (log, queue) = WitnessedLog::new(&control);
            let checking = async {
                for (is_far_ahead, outcome) in [(false, Ok(())), (true, Err(UnverifiedLogs::Unknown)), (false, Ok(()))]
                {
                    witness.is_far_ahead.store(is_far_ahead, Ordering::Relaxed);
                    control.host().runtime.sleep(WAIT).await;
                    assert_eq!(log.ensure_own(WAIT).await, outcome);
                }
                Ok(())
            };
            race(log.run(queue), checking).await.unwrap();
        });
    }
}
