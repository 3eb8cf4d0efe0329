//! Following the control log, and writing to it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidewater_host::{Host, Log, LogError, RETRY_PAUSE, Task, Watched};
use tidewater_model::Position;
use tidewater_protocol::control::{
    ControlRecord, ControlState, FinishedBackup, Orders, Promotion, Restoration, SkipError, StoredRule, StoredRules,
    SwitchError, TimeNote, Trial, TrialError, TrustError, WindowEnd,
};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::ControlError;
use tidewater_protocol::record_id::RecordId;

use crate::limits::control::WARN_EVERY;
use crate::log::{Prefix, with_whole_log};

/// A new reader looks for a snapshot in stretches of this many records, from the end backwards.
const SEARCH_RECORDS: u64 = 4096;

/// A live view of the control log. Clones share it.
///
/// ```
/// use tidewater_cluster::control::Control;
///
/// let cluster = tidewater_host::MemoryCluster::default();
/// let one = cluster.block_on(Control::connect(&cluster.host()))?;
/// cluster.block_on(one.change_orders(|orders| orders.migration_bytes_per_s = Some(0)))?;
///
/// // Whoever connects later has read everything that was logged before.
/// let another = cluster.block_on(Control::connect(&cluster.host()))?;
/// assert_eq!(another.read(|state| state.orders().migration_bytes_per_s), Some(0));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Control {
    host: Host,
    view: Arc<Watched<View>>,
    /// The state's revision, apart, so that a thousand waiting heartbeats are not woken by every superstep.
    revision: Arc<Watched<u64>>,
    /// Whether this handle may give an order at a [`ControlState::orders_revision`].
    may_order_at: Arc<dyn Fn(u64) -> bool + Send + Sync>,
    _follower: Arc<Task>,
}

struct View {
    state: ControlState,
    /// The last record that was read.
    last: RecordId,
    failure: Option<ControlError>,
}

impl Control {
    /// Waits, through any outage, until it has read everything that was in the log when it was called.
    pub async fn connect(host: &Host) -> Result<Self, ControlError> {
        let mut trimmed = None;
        loop {
            match Self::read_to(host, append(host, &ControlRecord::Marker).await?).await {
                // The log was trimmed past the snapshot that had just been found, so by now it has a newer one.
                Err(ControlError::Log(LogError::Trimmed(position))) if Some(position) > trimmed => {
                    trimmed = Some(position)
                }
                outcome => return outcome,
            }
        }
    }

    /// Reads the log as far as `end`, from the last snapshot before that, and appends nothing.
    pub async fn read_to(host: &Host, end: Position) -> Result<Self, ControlError> {
        let mut control = Self::resume(host, find_snapshot(&*host.control, end).await?);
        let view = Arc::clone(&control.view);
        control.host = with_whole_log(host, move || view.with(|view| Prefix::of(&view.state)));
        control.read_until(end).await?;
        Ok(control)
    }

    /// Goes on from a state that someone else has read.
    pub fn resume(host: &Host, state: ControlState) -> Self {
        let mut reader = host.control.read_after(state.position());
        let revision = Arc::new(Watched::new(state.revision()));
        let view = Arc::new(Watched::new(View { state, last: RecordId::new(0, b""), failure: None }));
        let (shared, shared_revision) = (Arc::clone(&view), Arc::clone(&revision));
        let follower = Task::spawn(&*host.runtime, async move {
            let failure = loop {
                match reader
                    .next()
                    .await
                    .map(|entry| (RecordId::new(entry.position, &entry.payload), ControlRecord::of_entry(&entry)))
                {
                    Ok((last, Ok(record))) => shared.update(|view| {
                        view.state.apply(last.position, record);
                        view.last = last;
                    }),
                    Ok((_, Err(error))) => break error.into(),
                    Err(error) => break error.into(),
                }
                let newest = shared.with(|view| view.state.revision());
                shared_revision.update_if(|number| std::mem::replace(number, newest) != newest);
            };
            shared.update(|view| view.failure = Some(failure));
        });
        Self { host: host.clone(), view, revision, may_order_at: Arc::new(|_| true), _follower: Arc::new(follower) }
    }

    /// The host that it connected with, whose update log now has the cluster's positions. After a restore those are
    /// not the log's own, so nothing may use the update log except through this.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// Looks at the state, as far as it has been read.
    pub fn read<R>(&self, look: impl FnOnce(&ControlState) -> R) -> R {
        self.view.with(|view| look(&view.state))
    }

    /// Waits until `check` returns something.
    pub async fn until<R>(&self, mut check: impl FnMut(&ControlState) -> Option<R>) -> Result<R, ControlError> {
        self.view.until(|view| check(&view.state).map(Ok).or_else(|| view.failure.clone().map(Err))).await
    }

    /// Waits until an epoch after this one has been claimed.
    pub async fn epoch_after(&self, number: u64) {
        self.until_claimed(|state| (state.epoch_number() > number).then_some(())).await;
    }

    /// Waits until `check` returns something. It is asked again only after a claim, or another change in which
    /// replicas there are and which of them may be read.
    pub async fn until_claimed<R>(&self, check: impl Fn(&ControlState) -> Option<R>) -> R {
        loop {
            match self.read(|state| check(state).ok_or(state.revision())) {
                Ok(found) => return found,
                Err(seen) => self.revision.until(|newest| (*newest > seen).then_some(())).await,
            }
        }
    }

    /// Reads up to the log's true end.
    pub async fn catch_up(&self) -> Result<(), ControlError> {
        self.propose(&ControlRecord::Marker).await
    }

    /// Whether this epoch has ended, as of the log's true end.
    pub async fn has_superseded(&self, epoch: &Epoch) -> Result<bool, ControlError> {
        self.catch_up().await?;
        Ok(self.read(|state| state.has_superseded(epoch)))
    }

    /// Waits until the log can no longer be followed, which is normally never.
    pub async fn failure(&self) -> ControlError {
        self.view.until(|view| view.failure.clone()).await
    }

    /// Appends a record, through any outage, and reads up to it. Only the state tells whether it was accepted.
    pub async fn propose(&self, record: &ControlRecord) -> Result<(), ControlError> {
        self.place(record).await.map(drop)
    }

    /// Logs a record by which other nodes can tell whether they have the same log.
    pub async fn greet(&self) -> Result<RecordId, ControlError> {
        self.log(&ControlRecord::Greeting(self.host.runtime.unix_time().as_nanos() as u64)).await
    }

    /// Proposes a record, and returns what other nodes know it by.
    pub async fn log(&self, record: &ControlRecord) -> Result<RecordId, ControlError> {
        Ok(RecordId::new(self.place(record).await?, &record.encode()))
    }

    /// The last record that has been read.
    pub fn last_record(&self) -> RecordId {
        self.view.with(|view| view.last)
    }

    /// Proposes a record, and returns where it is.
    async fn place(&self, record: &ControlRecord) -> Result<Position, ControlError> {
        let read = self.read(|state| state.position());
        let error = match append(&self.host, record).await {
            Ok(position) if position > read => return self.read_until(position).await.map(|()| position),
            Ok(position) => LogError::Untrustworthy(format!("it has given out position {position} again")),
            Err(error) => error,
        };
        Err(self.fail(error))
    }

    /// Gives this view up, since the log is not what it has read.
    pub(crate) fn fail(&self, error: LogError) -> ControlError {
        self.view.update(|view| view.failure.insert(error.into()).clone())
    }

    /// A handle whose order fails unless `is_current` accepts the [revision](ControlState::orders_revision). Each order's
    /// record names the state that it was made from, so none can come between the check and the record either.
    pub async fn unless_overtaken(
        &self,
        is_current: impl Fn(u64) -> bool + Send + Sync + 'static,
    ) -> Result<Self, ControlError> {
        self.catch_up().await?;
        let conditional = Self { may_order_at: Arc::new(is_current), ..self.clone() };
        conditional.ensure_not_overtaken().map(|()| conditional)
    }

    fn ensure_not_overtaken(&self) -> Result<(), ControlError> {
        let is_current = (self.may_order_at)(self.read(ControlState::orders_revision));
        if is_current { Ok(()) } else { Err(ControlError::Overtaken) }
    }

    async fn propose_order(&self, record: &ControlRecord) -> Result<(), ControlError> {
        self.ensure_not_overtaken()?;
        self.propose(record).await
    }

    /// Changes the operators' orders, and returns them as they then are. Making `change` twice must do no harm.
    pub async fn change_orders(&self, change: impl Fn(&mut Orders)) -> Result<Orders, ControlError> {
        let change = |_: &ControlState, orders: &mut Orders| {
            change(orders);
            Ok::<_, Infallible>(())
        };
        let Ok(orders) = self.try_change_orders(change).await?;
        Ok(orders)
    }

    /// The same, unless `change` refuses. It judges by the very orders that it replaces, so no other comes between.
    pub async fn try_change_orders<E>(
        &self,
        change: impl Fn(&ControlState, &mut Orders) -> Result<(), E>,
    ) -> Result<Result<Orders, E>, ControlError> {
        loop {
            let changed = self.read(|state| {
                let mut orders = Orders { revision: state.orders().revision + 1, ..state.orders().clone() };
                change(state, &mut orders).map(|()| orders)
            });
            let Ok(orders) = changed else { return Ok(changed) };
            self.propose_order(&ControlRecord::Orders(orders.clone())).await?;
            if self.read(|state| *state.orders() == orders) {
                return Ok(Ok(orders));
            }
        }
    }

    /// Says where the window ends, unless something has.
    pub async fn begin_window_at(&self, end: WindowEnd) -> Result<(), ControlError> {
        while let Some(record) = self.read(|state| state.window_end().is_none().then(|| state.moving_window_end(end))) {
            self.propose(&record).await?;
        }
        Ok(())
    }

    /// Moves the window's end, if it has one, unless `change` refuses. It judges by the very end that it replaces.
    pub async fn change_window_end<E>(
        &self,
        change: impl Fn(WindowEnd) -> Result<WindowEnd, E>,
    ) -> Result<Result<(), E>, ControlError> {
        self.catch_up().await?;
        loop {
            let due = |state: &ControlState| {
                let Some(end) = state.window_end() else { return Ok(None) };
                change(end).map(|changed| (changed != end).then(|| state.moving_window_end(changed)))
            };
            match self.read(due) {
                Ok(Some(record)) => self.propose_order(&record).await?,
                outcome => return Ok(outcome.map(drop)),
            }
        }
    }

    /// Stores a rule or drops it, unless `judge` refuses the change. It judges the very rules that it changes.
    ///
    /// An order that changes nothing is logged too, since that voids the record of an earlier one which is still on its way.
    pub async fn set_rule<E>(
        &self,
        name: &str,
        rule: Option<StoredRule>,
        judge: impl Fn(&StoredRules) -> Result<(), E>,
    ) -> Result<Result<(), E>, ControlError> {
        let is_done = |state: &ControlState| state.rules().get(name) == rule.as_ref();
        let due = |state: &ControlState| {
            if !is_done(state) {
                judge(state.rules())?;
            }
            Ok(state.setting_rule(name, rule.clone()))
        };
        loop {
            match self.read(due) {
                Ok(record) => self.propose_order(&record).await?,
                Err(refusal) => return Ok(Err(refusal)),
            }
            if self.read(is_done) {
                return Ok(Ok(()));
            }
        }
    }

    /// Stops keeping the graphs from before jumps of stream time.
    pub async fn forget_leaps(&self) -> Result<(), ControlError> {
        for record in self.read(ControlState::ending_time_jump_holds) {
            self.propose_order(&record).await?;
        }
        Ok(())
    }

    /// Has the cluster go on without the position of the update log on which it has halted. Asking twice does no harm.
    pub async fn skip(&self, position: Position, accepts_loss: bool) -> Result<Result<(), SkipError>, ControlError> {
        let log_end = self.host.updates.end_hint().await.unwrap_or(position);
        loop {
            self.propose(&ControlRecord::Skip { position, accepts_loss, log_end }).await?;
            if let Some(outcome) = self.read(|state| state.outcome_of_skip(position, accepts_loss)) {
                return Ok(outcome);
            }
        }
    }

    /// Makes a replica a shadow with these programs, in place of any trial that is under way. `None` ends the trial.
    pub async fn order_trial(&self, trial: Option<Trial>) -> Result<Result<(), TrialError>, ControlError> {
        self.catch_up().await?;
        while let Some(revision) = self.read(|state| (state.served().trial != trial).then_some(state.served().revision))
        {
            if let Err(refusal) = self.read(|state| state.may_order(trial.as_ref())) {
                return Ok(Err(refusal));
            }
            self.propose_order(&ControlRecord::Try { revision: revision + 1, trial: trial.clone() }).await?;
        }
        Ok(Ok(()))
    }

    /// Switches a served program off, or has it tried again. It is on only once a superstep with it has completed.
    pub async fn switch(&self, program: &str, is_on: bool) -> Result<Result<(), SwitchError>, ControlError> {
        self.catch_up().await?;
        loop {
            let revision = match self.read(|state| (state.would_switch(program, is_on), state.served().revision + 1)) {
                (Ok(true), revision) => revision,
                (outcome, _) => return Ok(outcome.map(drop)),
            };
            self.propose_order(&ControlRecord::Switch { revision, program: program.into(), is_on }).await?;
            // A program that fails at once may be off again by now, and to try it for ever would be a crash loop.
            if is_on && self.read(|state| state.served().switched_on_at >= revision) {
                return Ok(Ok(()));
            }
        }
    }

    /// Has readers answered from the shadow from now on.
    pub async fn promote(&self) -> Result<Result<Promotion, TrialError>, ControlError> {
        self.catch_up().await?;
        loop {
            let epoch = match self.read(ControlState::may_order_promotion) {
                Ok(epoch) => epoch,
                Err(refusal) => return Ok(Err(refusal)),
            };
            self.propose_order(&ControlRecord::Promote { epoch }).await?;
            let promotions = self.read(|state| Vec::from_iter(state.replicas().iter().filter_map(|it| it.promotion)));
            if let Some(promotion) = promotions.into_iter().find(|promotion| promotion.epoch == epoch) {
                return Ok(Ok(promotion));
            }
        }
    }

    /// Has a disputed replica served again, on an operator's word. Any that was trusted before halts.
    pub async fn trust(&self, replica: usize) -> Result<Result<(), TrustError>, ControlError> {
        self.catch_up().await?;
        loop {
            match self.read(|state| state.may_trust(replica)) {
                Ok(epoch) => self.propose_order(&ControlRecord::Trust { epoch }).await?,
                Err(refusal) => return Ok(Err(refusal)),
            }
            if self.read(|state| state.replica(replica).dispute.is_none()) {
                return Ok(Ok(()));
            }
        }
    }

    /// Gives the cluster this name, unless it has one. Returns the one that it then has.
    pub async fn name(&self, name: &str) -> Result<String, ControlError> {
        if self.read(|state| state.name().is_none()) {
            self.propose(&ControlRecord::Name(name.into())).await?;
        }
        self.until(|state| state.name().map(String::from)).await
    }

    /// Gives the cluster this name, whatever it had.
    pub async fn rename(&self, name: &str) -> Result<(), ControlError> {
        if self.read(|state| state.name() != Some(name)) {
            self.propose(&ControlRecord::Rename(name.into())).await?;
        }
        Ok(())
    }

    /// Takes or renews a hold on the newest checkpoints. Returns false if there are too many others.
    pub async fn hold(&self, id: u64) -> Result<bool, ControlError> {
        self.propose(&ControlRecord::Hold(id)).await?;
        Ok(self.read(|state| state.holds().contains_key(&id)))
    }

    /// Ends a hold, and notes the backup that was made with it.
    pub async fn end_hold(&self, id: u64, backup: Option<FinishedBackup>) -> Result<(), ControlError> {
        self.propose(&ControlRecord::EndHold { id, backup }).await
    }

    /// Begins or completes a restore. Returns false if something else has taken these logs.
    pub async fn restore(&self, restoration: &Restoration) -> Result<bool, ControlError> {
        self.propose(&ControlRecord::Restore(Box::new(restoration.clone()))).await?;
        let is_logged = |logged: &Restoration| {
            logged.cluster == restoration.cluster && logged.is_complete >= restoration.is_complete
        };
        Ok(self.read(|state| state.restoration().is_some_and(is_logged)))
    }

    /// Waits until this view has taken in the control log up to `position`.
    pub async fn read_until(&self, position: Position) -> Result<(), ControlError> {
        self.until(|state| (state.position() >= position).then_some(())).await
    }
}

async fn append(host: &Host, record: &ControlRecord) -> Result<Position, LogError> {
    let (payload, mut next_warning) = (record.encode(), Duration::ZERO);
    loop {
        let reason = match host.control.append(payload.clone()).await {
            Err(LogError::Unavailable(reason)) => reason,
            outcome => return outcome,
        };
        if host.runtime.now() >= next_warning {
            tracing::warn!("the control log is unavailable: {reason}");
            next_warning = host.runtime.now() + WARN_EVERY;
        }
        host.runtime.sleep(RETRY_PAUSE).await;
    }
}

/// The newest snapshot at or before `end`, or the empty state if there is none.
async fn find_snapshot(log: &dyn Log, mut end: Position) -> Result<ControlState, ControlError> {
    let mut stretch = SEARCH_RECORDS;
    while end > 0 {
        let start = end.saturating_sub(stretch);
        match last_snapshot(log, start, end).await {
            Ok(Some(state)) => return Ok(state),
            Ok(None) => end = start,
            Err(ControlError::Log(LogError::Trimmed(_))) if stretch > 1 => stretch /= 2,
            Err(error) => return Err(error),
        }
    }
    Ok(ControlState::default())
}

async fn last_snapshot(log: &dyn Log, after: Position, end: Position) -> Result<Option<ControlState>, ControlError> {
    let (mut reader, mut last) = (log.read_after(after), None);
    for _ in after..end {
        if let ControlRecord::Snapshot(state) = ControlRecord::of_entry(&reader.next().await?)? {
            last = Some(*state);
        }
    }
    Ok(last)
}

impl Control {
    /// Gives a cluster that is being restored the old one's note. Once the restore is complete, it may have a later one.
    pub async fn restore_time_note(&self, note: TimeNote) -> Result<(), ControlError> {
        match self.read(|state| state.is_being_restored().then(|| TimeNote::revision_after(state.time_note()))) {
            Some(revision) => self.propose(&ControlRecord::Time(TimeNote { revision, ..note })).await,
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;

    use super::*;

    /// The term that a node arrives at, if it connects to a control log with these records.
    fn term_after(payloads: impl IntoIterator<Item = bytes::Bytes>) -> u64 {
        let cluster = MemoryCluster::default();
        let host = cluster.host();
        for payload in payloads {
            cluster.block_on(host.control.append(payload)).unwrap();
        }
        cluster.block_on(Control::connect(&host)).unwrap().read(|state| state.term())
    }

    fn take_over(term: u64) -> bytes::Bytes {
        ControlRecord::TakeOver { term, coordinator: "c".into() }.encode()
    }

    #[test]
    fn nothing_is_proposed_to_a_log_that_has_gone_back() {
        let cluster = MemoryCluster::default();
        let control = Control::resume(&cluster.host(), ControlState::default().assuming_position(5));
        assert!(cluster.block_on(control.catch_up()).is_err());
    }

    #[test]
    fn a_stray_record_is_passed_over() {
        assert_eq!(term_after([take_over(1), "somebody else's message, in the wrong topic".into(), take_over(2)]), 2);
    }

    #[test]
    fn a_new_reader_goes_on_from_where_the_newest_snapshot_was_taken() {
        let snapshot = ControlState::default().assuming_position(1).assuming_term(7);
        assert_eq!(term_after([take_over(1), take_over(8), ControlRecord::Snapshot(Box::new(snapshot)).encode()]), 8);
    }
}
