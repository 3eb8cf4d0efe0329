//! The update log as a gateway appends to it: only once another node has shown that these logs are the cluster's. A read
//! that takes its floor from the control log waits for the same.
//!
//! An old copy of the logs takes records as readily as the original, and has the same names and identity. So a gateway logs
//! a greeting, and asks the active coordinator and the leaders whether their control log has it. They answer only if
//! they know their own to be sound. It then goes on asking how far they have got, in case the cluster moves without it.
//! While the active coordinator is silent it asks the other coordinators, and `store_witness.rs` asks the store.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tidewater_host::{Address, Log, LogError, LogReader};
use tidewater_model::Position;

use super::store_witness::StoreWitness;
use super::write_notes::WriteNotes;
use crate::calls::{ask, ask_all};
use crate::protocol::{Testimony, to_coordinator, to_worker};
use crate::receipt::{Receipt, Receipts};
use crate::tasks::{RETRY_PAUSE, race};
use crate::watched::Watched;
use crate::{Control, ControlError, ControlRecord, ControlState, Epoch, Landmark, REPLICAS_MAX, Site};

/// How long an append waits for the first answer.
const WAIT: Duration = Duration::from_secs(5);
const RECHECK_PAUSE: Duration = Duration::from_secs(2);
const NOTE_DELAY: Duration = Duration::from_secs(1);
/// How long an append waits for the control log and for workers, while the store is out.
const WITNESS_LIMIT: Duration = Duration::from_secs(15);
const CALL_LIMIT: Duration = Duration::from_secs(6);

/// Why a gateway does not rely on its logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Unvouched {
    #[error("no coordinator or leader has yet confirmed that this gateway's logs are the cluster's")]
    Unknown,
    #[error("this gateway's logs are not the cluster's: they are an old copy, or have gone back. Correct its `log`")]
    Foreign,
}

impl From<Unvouched> for LogError {
    fn from(why: Unvouched) -> Self {
        match why {
            Unvouched::Unknown => Self::Unavailable(why.to_string()),
            Unvouched::Foreign => Self::Untrustworthy(why.to_string()),
        }
    }
}

#[derive(Clone, Copy)]
enum Witness {
    Coordinator,
    Leader(usize),
}

impl Witness {
    fn address(self, state: &ControlState) -> Option<Address> {
        match self {
            Self::Coordinator => state.coordinator.clone(),
            Self::Leader(replica) => state.replica(replica).members().get(Epoch::LEADER).map(|it| it.address.clone()),
        }
    }
}

pub(super) struct VouchedLog {
    control: Control,
    /// Whether the logs are the cluster's, once someone has said.
    is_own: Watched<Option<bool>>,
    store_witness: StoreWitness,
    receipts: Receipts,
    notes: WriteNotes,
    /// A write that was refused for want of a witness, until it has one.
    unwitnessed: Mutex<Option<Landmark>>,
    acknowledged: Watched<Acknowledged>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Acknowledged {
    last: Option<Landmark>,
    /// Whether the log has since been found changed, so that a superstep may have taken another record in its place.
    is_doubted: bool,
}

impl VouchedLog {
    pub(super) fn new(control: &Control) -> Self {
        let (is_own, store_witness, receipts, notes, unwitnessed, acknowledged) = Default::default();
        Self { control: control.clone(), is_own, store_witness, receipts, notes, unwitnessed, acknowledged }
    }

    pub(super) fn is_foreign(&self) -> bool {
        self.is_own.with(|is_own| *is_own == Some(false)) || self.store_witness.has_disproved()
    }

    /// Fails unless the logs are known to be the cluster's, or are found to be within `wait`.
    pub(super) async fn ensure_own(&self, wait: Duration) -> Result<(), Unvouched> {
        let runtime = &*self.control.host().runtime;
        if runtime.within(wait, self.is_own.until(|is_own| *is_own)).await.ok_or(Unvouched::Unknown)? {
            self.store_witness.consult(runtime).await;
        }
        if self.is_foreign() { Err(Unvouched::Foreign) } else { Ok(()) }
    }

    /// Runs until the control log fails.
    pub(super) async fn run(&self) -> Result<(), ControlError> {
        let saving = async { match self.receipts.keep_saving(&self.control).await {} };
        let noting = self.notes.keep_noting(&self.control, &self.receipts);
        let noting = race(race(self.keep_noting_writes(), noting), saving);
        race(race(self.keep_asking(), self.store_witness.keep_looking(&self.control)), noting).await
    }

    /// Returns once something other than the update log knows of a write, so that its loss would show.
    async fn await_witness(&self, write: Landmark) -> Result<(), LogError> {
        let noting = async {
            let noted = self.control.host().runtime.within(WITNESS_LIMIT, self.notes.note(write)).await;
            noted.ok_or_else(|| {
                *self.unwitnessed.lock() = Some(write);
                LogError::Unavailable("the store is out, and so is the control log or every worker".into())
            })
        };
        let Some(cluster) = self.control.read(|state| state.cluster) else { return noting.await };
        race(self.receipts.save(Receipt { cluster, write }).map(Ok), self.receipts.await_outage().then(|()| noting))
            .await
    }

    /// Only a starting coordinator reads receipts. So a write that has to wait for a superstep is noted in the control log
    /// and in the store, and nodes that are running would miss it too.
    async fn keep_noting_writes(&self) -> Result<(), ControlError> {
        let (control, host, mut seen) = (&self.control, self.control.host(), Acknowledged::default());
        loop {
            seen = self.acknowledged.until(|now| (*now != seen).then_some(*now)).await;
            let Some(write) = seen.last else { continue };
            host.runtime.sleep(NOTE_DELAY).await;
            let is_due = |state: &ControlState| {
                (seen.is_doubted || state.declared.cutoff < write.position) && !state.waiting_writes.contains(write)
            };
            if control.read(is_due) {
                control.propose(&ControlRecord::Acknowledged(write)).await?;
                if let Some(milestone) = control.read(ControlState::milestone) {
                    let store = Arc::clone(&host.store);
                    let storing = async move { drop(store.put(&milestone.key(), Bytes::new()).await) };
                    host.runtime.spawn(Box::pin(storing));
                }
            }
        }
    }

    /// Asks each node by itself, so that one which is frozen holds up no other. Silence changes nothing, so writes are
    /// taken while all of them are away.
    async fn keep_asking(&self) -> Result<(), ControlError> {
        let greeting = &Mutex::new(self.control.greet().await?);
        let witnesses = (0..REPLICAS_MAX).map(Witness::Leader).chain([Witness::Coordinator]);
        try_join_all(witnesses.map(|witness| self.keep_asking_one(witness, greeting))).await.map(drop)
    }

    async fn keep_asking_one(&self, witness: Witness, greeting: &Mutex<Landmark>) -> Result<(), ControlError> {
        let (control, host) = (&self.control, self.control.host());
        let is_own = || self.is_own.with(|is_own| *is_own);
        loop {
            if let Witness::Leader(replica) = witness {
                control.until_claimed(|state| state.replica(replica).epoch.as_ref().map(drop)).await;
            }
            let to = control.until(|state| witness.address(state)).await?;
            let mut shown = (is_own() != Some(true)).then(|| *greeting.lock());
            if shown.is_some_and(|it| it.position < control.read(|state| state.snapshot_position)) {
                // It may have been trimmed away.
                let anew = control.greet().await?;
                (*greeting.lock(), shown) = (anew, Some(anew));
            }
            let answer = match witness {
                Witness::Coordinator => ask(host, &to, &to_coordinator::Vouch { greeting: shown }, CALL_LIMIT).await,
                Witness::Leader(_) => ask(host, &to, &to_worker::Vouch { greeting: shown }, CALL_LIMIT).await,
            };
            if let Some(testimony) = answer.flatten() {
                let found = self.judge(testimony).await?;
                if found && matches!(witness, Witness::Coordinator) {
                    self.store_witness.note_coordinator(&*host.runtime);
                }
                // Only a greeting shows that the logs are the cluster's, though either question can show that they are not.
                if !found {
                    self.note_foreign();
                } else if shown.is_some() {
                    self.is_own.update(|is_own| *is_own = Some(true));
                }
            } else if matches!(witness, Witness::Coordinator) && is_own() == Some(true) {
                self.ask_standbys(&to).await?;
            }
            host.runtime.sleep(if is_own().is_none() { RETRY_PAUSE } else { RECHECK_PAUSE }).await;
        }
    }

    /// One of them may have taken over in a copy of the logs, and then these logs will never name it.
    async fn ask_standbys(&self, active: &Address) -> Result<(), ControlError> {
        let site = self.control.read(|state| state.site.clone());
        let standbys = Vec::from_iter(site.iter().flat_map(Site::coordinator_addresses).filter(|it| it != active));
        let question = to_coordinator::Vouch { greeting: None };
        let answers = ask_all(self.control.host(), &standbys, &question, RECHECK_PAUSE).await;
        for testimony in answers.into_iter().flatten().flatten() {
            if !self.judge(testimony).await? {
                self.note_foreign();
            }
        }
        Ok(())
    }

    fn note_foreign(&self) {
        if self.is_own.update(|is_own| is_own.replace(false)) != Some(false) {
            tracing::error!("{}", Unvouched::Foreign);
        }
    }

    async fn judge(&self, Testimony { has_greeting, milestone }: Testimony) -> Result<bool, ControlError> {
        // After a restore another cluster answers. One that has computed nothing may be just a coordinator on blank logs.
        let is_reached = |state: &ControlState| {
            milestone.is_none_or(|it| !state.lacks(&it) && (state.cluster == Some(it.cluster) || it.superstep == 0))
        };
        // As a rule the other node has only read a little further.
        let reading_on = self.control.until(|state| is_reached(state).then_some(()));
        if has_greeting && self.control.host().runtime.within(RECHECK_PAUSE, reading_on).await.is_none() {
            self.control.catch_up().await?;
        }
        Ok(has_greeting && self.control.read(is_reached))
    }
}

#[async_trait]
impl Log for VouchedLog {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        self.ensure_own(WAIT).await?;
        // Retries would fill the log with records that are never acknowledged.
        let earlier = *self.unwitnessed.lock();
        if let Some(earlier) = earlier {
            self.await_witness(earlier).await?;
            self.unwitnessed.lock().take_if(|it| *it == earlier);
        }
        let outcome = self.control.host().updates.append(payload.clone()).await;
        match outcome {
            Ok(position) => {
                let write = Landmark::new(position, &payload);
                self.acknowledged.update(|it| *it = Acknowledged { last: it.last.max(Some(write)), is_doubted: false });
                self.await_witness(write).await?;
            }
            Err(LogError::Untrustworthy(_)) => self.acknowledged.update(|it| it.is_doubted = true),
            Err(_) => {}
        }
        outcome
    }

    async fn end(&self) -> Result<Position, LogError> {
        self.control.host().updates.end().await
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
    use tidewater_host::{MemoryCluster, Service};
    use tidewater_model::ClusterId;

    use super::*;
    use crate::Milestone;
    use crate::calls::serve;
    use crate::protocol::ToCoordinator;

    /// A coordinator whose cluster has got this far.
    struct Standby(Milestone);

    #[async_trait]
    impl Service for Standby {
        fn receive(&self, _message: Bytes) {}

        async fn answer(&self, request: Bytes) -> Bytes {
            serve(request, async |request| match request {
                ToCoordinator::Vouch { reply, .. } => {
                    reply.with(Some(Testimony { has_greeting: true, milestone: Some(self.0) }))
                }
                _ => unreachable!("a gateway's log asks nothing else"),
            })
            .await
        }
    }

    /// A gateway that has been vouched for in this epoch, and hears from nobody any more.
    async fn left_alone(cluster: &MemoryCluster, epoch: &Epoch) -> VouchedLog {
        let control = Control::connect(&cluster.host()).await.unwrap();
        control.propose(&ControlRecord::Claim(Arc::new(epoch.clone()))).await.unwrap();
        let log = VouchedLog::new(&control);
        log.is_own.update(|is_own| *is_own = Some(true));
        log
    }

    #[test]
    fn a_gateway_that_hears_nobody_takes_writes_until_the_store_shows_that_the_cluster_has_moved_on() {
        let (cluster, epoch) = (MemoryCluster::default(), Epoch { number: 1, ..Epoch::on_machines(["m"]) });
        let (host, log) = (cluster.host(), cluster.block_on(left_alone(&cluster, &epoch)));
        let writing = async {
            for (number, is_taken) in [(1, true), (2, false)] {
                let milestone = Milestone::new(&Epoch { number, ..epoch.clone() }, 0);
                host.store.put(&milestone.key(), Bytes::new()).await.unwrap();
                host.runtime.sleep(WAIT).await;
                assert_eq!((log.append("write".into()).await.is_ok(), log.is_foreign()), (is_taken, !is_taken));
            }
            Ok(())
        };
        cluster.block_on(race(log.run(), writing)).unwrap();
    }

    #[test]
    fn a_gateway_stops_taking_writes_when_a_standby_has_moved_on_with_copies_of_the_logs_and_the_store() {
        let (cluster, epoch) = (MemoryCluster::default(), Epoch { number: 1, ..Epoch::on_machines(["m"]) });
        let (host, log) = (cluster.host(), cluster.block_on(left_alone(&cluster, &epoch)));
        let writing = async {
            let site = Site { coordinators: vec!["gone".into(), "standby on m".into()], store: String::new() };
            site.impose(&log.control).await?;
            log.control.propose(&ControlRecord::TakeOver { term: 1, coordinator: "gone".into() }).await?;
            for (number, is_taken) in [(1, true), (2, false)] {
                let milestone = Milestone::new(&Epoch { number, ..epoch.clone() }, 0);
                cluster.serve("standby".into(), Arc::new(Standby(milestone)));
                host.runtime.sleep(WAIT).await;
                assert_eq!((log.append("write".into()).await.is_ok(), log.is_foreign()), (is_taken, !is_taken));
            }
            Ok(())
        };
        cluster.block_on(race(log.run(), writing)).unwrap();
    }

    #[test]
    fn a_store_that_never_answers_delays_one_write() {
        let (cluster, epoch) = (MemoryCluster::default(), Epoch { number: 1, ..Epoch::on_machines(["m"]) });
        // Only its receipts are run, so no look ever ends.
        let (runtime, log) = (cluster.host().runtime, cluster.block_on(left_alone(&cluster, &epoch)));
        for position in 1..=3 {
            let saving = async { match log.receipts.keep_saving(&log.control).await {} };
            assert_eq!(cluster.block_on(race(log.append("write".into()), saving)), Ok(position));
            assert_eq!(runtime.now(), Duration::from_secs(1));
        }
    }

    #[test]
    fn logs_are_foreign_once_another_cluster_computes_in_their_clusters_place() {
        let cluster = MemoryCluster::default();
        let own = Epoch { number: 1, ..Epoch::on_machines(["m"]) };
        let restored = Epoch { cluster: ClusterId::from_seed(9), ..own.clone() };
        cluster.block_on(async {
            let control = Control::connect(&cluster.host()).await.unwrap();
            control.propose(&ControlRecord::Claim(Arc::new(own.clone()))).await.unwrap();
            let log = VouchedLog::new(&control);
            for (epoch, superstep, is_own) in [(&own, 0, true), (&restored, 0, true), (&restored, 1, false)] {
                let milestone = Some(Milestone::new(epoch, superstep));
                assert_eq!(log.judge(Testimony { has_greeting: true, milestone }).await.unwrap(), is_own);
            }
        });
    }
}
