//! Reading one log as a witness, and finding out when it has lost records.

#[cfg(test)]
mod cut_off_tests;

use std::convert::Infallible;
use std::time::Duration;

use tidewater_cluster::control::Control;
use tidewater_host::{Anchor, Entry, Log, LogError, LogName, LogReader, RETRY_PAUSE, WitnessedRecord, race};
use tidewater_model::Position;
use tidewater_protocol::anchor::{LogRange, Objection};
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::rpc::ask_all;

use super::chain::Chain;
use super::{Followed, Trust, Witness, anchored_after, log_of, never_trimmed_after};
use crate::limits::witness_catch_up::CALL_LIMIT;
use crate::limits::witness_follower::{
    DROPPED_RECORDS_MAX, LOOK_LIMIT, LOOK_PAUSE, REREAD_INTERVAL, SHORT_LOOKS_MAX, UNSYNCED_BYTES_MAX,
};
use crate::witness::disk;

pub(super) const THIS_WITNESS: &str = "this coordinator";

/// A record that was anchored, and that the log lacks.
struct Loss {
    record: RecordId,
    /// Who had anchored it.
    holder: String,
    /// Whether the log only seemed to end before the record, as a deposed broker's does.
    is_shortfall: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Follower<'a> {
    pub witness: &'a Witness,
    pub control: &'a Control,
    pub log: LogName,
}

impl Follower<'_> {
    /// Follows the log. After a loss it starts again from its disk, and so goes on once the update log has been put back.
    pub(super) async fn run(self) -> Result<Infallible, ControlError> {
        loop {
            self.start_from_disk().await;
            let Err(loss) = self.follow().await;
            let reason = self.describe(&loss);
            let trust = Trust::Lost(reason.clone());
            if self.update(|followed| std::mem::replace(&mut followed.trust, trust.clone())) != trust {
                tracing::error!("{reason}");
            }
            match self.log {
                // This node's view of the cluster was folded from the wrong log, so only a restart helps.
                LogName::Control => return std::future::pending().await,
                LogName::Updates => self.log_loss(&loss).await?,
            }
            self.sleep(LOOK_PAUSE).await;
        }
    }

    async fn start_from_disk(self) {
        let own = self.witness.known.with(|known| known.on_disk.unwrap_or_default().ranges[self.log]);
        let (start, declared, restored) = self.control.read(|state| {
            let needed = never_trimmed_after(state, self.log);
            (anchored_after(state, self.log, needed).max(self.first(state)), state.declared(), self.first(state))
        });
        let chain = match own.until {
            0 => Chain::after(Anchor { position: start, checksum: 0 }),
            _ => disk::load_chain(self.control.host(), self.log, own).await,
        };
        self.update(|followed| {
            (followed.chain, followed.unsynced, followed.unsynced_bytes) = (chain, Vec::new(), 0);
            followed.dropped.clear();
            let served = declared.record_id.filter(|record_id| record_id.position > restored).map(LogRange::of);
            let served = served.into_iter().chain([LogRange::empty(declared.cutoff)]);
            for range in served.filter(|_| self.log == LogName::Updates).chain([own]) {
                followed.required.retain(|(other, _)| *other != range);
                followed.required.push_front((range, THIS_WITNESS.into()));
            }
        });
    }

    async fn follow(self) -> Result<Infallible, Loss> {
        // A reader that began on a log which had lost its end may not notice that it has been put back.
        let is_lost = self.with(|followed| matches!(followed.trust, Trust::Lost(_)));
        let mut patience = LOOK_PAUSE * 2 * SHORT_LOOKS_MAX as u32;
        let reader = loop {
            if !is_lost {
                break self.reread_anchor().await?;
            }
            match self.control.host().runtime.within(patience, self.reread_anchor()).await {
                Some(outcome) => break outcome?,
                None => patience *= 2,
            }
        };
        race(self.read_on(reader), race(self.check_required(), self.keep_rereading())).await
    }

    async fn read_on(self, mut reader: Box<dyn LogReader>) -> Result<Infallible, Loss> {
        let mut failed_at = None;
        loop {
            let has_room =
                |it: &Followed| it.unsynced_bytes < UNSYNCED_BYTES_MAX && it.dropped.len() < DROPPED_RECORDS_MAX;
            self.witness.known.until(|it| (has_room(&it.logs[self.log]) || !it.is_sound()).then_some(())).await;
            let error = match reader.next().await {
                Ok(entry) => {
                    self.take(entry);
                    continue;
                }
                Err(error) => error,
            };
            // A record that a new reader cannot read either is trimmed or damaged, which is no sign of another log.
            let next = self.with(|followed| followed.chain.end() + 1);
            if failed_at.replace(next) == Some(next) && self.log().end_hint().await.is_ok_and(|end| end >= next) {
                let trimmed = matches!(error, LogError::Trimmed(_))
                    .then(|| self.control.read(|it| never_trimmed_after(it, self.log)));
                self.update(|followed| followed.chain.skip_to(next.max(trimmed.unwrap_or(0))));
            }
            self.sleep(RETRY_PAUSE).await;
            reader = self.reread_anchor().await?;
        }
    }

    fn take(self, Entry { position, payload }: Entry) {
        let record = RecordId::new(position, &payload);
        self.update(|followed| {
            followed.drop_payloads_over(UNSYNCED_BYTES_MAX);
            followed.unsynced_bytes += payload.len();
            followed.unsynced.push(WitnessedRecord { anchor: followed.chain.push(record), payload });
        });
    }

    /// Compares the log with each anchor that it must contain. The log is sound once none is left.
    async fn check_required(self) -> Result<Infallible, Loss> {
        let known = &self.witness.known;
        loop {
            self.update(|followed| {
                if followed.required.is_empty() {
                    followed.trust = Trust::Sound;
                }
            });
            let (range, holder) = known.until(|known| known.logs[self.log].required.front().cloned()).await;
            let comparing = known.until(|known| known.logs[self.log].chain.compare(range));
            let ending_early = async {
                self.await_shortfall(range.until).await;
                Err(Objection::Differs)
            };
            let is_lost = match race(comparing, ending_early).await {
                Err(Objection::TooOld) => range.last != 0 && self.has_other_record(range).await,
                outcome => outcome == Err(Objection::Differs),
            };
            if is_lost {
                let is_shortfall = self.with(|followed| followed.chain.end() < range.until);
                return Err(Loss { record: range.last_record(), holder, is_shortfall });
            }
            self.update(Followed::pass_required);
        }
    }

    /// Whether the log has another record at the end of an anchor that is older than the chain, as the store's may be
    /// after an outage.
    async fn has_other_record(self, range: LogRange) -> bool {
        loop {
            match self.look_up(range.last_record()).await {
                Some(Ok(is_there)) => return !is_there,
                None | Some(Err(LogError::Unavailable(_))) => self.sleep(LOOK_PAUSE).await,
                Some(Err(_)) => return self.had_other_record(range.last_record()).await,
            }
        }
    }

    /// Whether the log had another record at a position that is now trimmed or damaged, as far as any witness remembers.
    async fn had_other_record(self, record: RecordId) -> bool {
        let copies = self.control.host().witness.read_after(self.log, record.position - 1).await.unwrap_or_default();
        let own = copies.first().map(|copy| RecordId::new(copy.anchor.position, &copy.payload));
        match own.filter(|own| own.position == record.position) {
            Some(own) => own != record,
            None => self.have_others_read_another(record).await,
        }
    }

    async fn have_others_read_another(self, record: RecordId) -> bool {
        let others = self.control.read(ControlState::witnesses).into_iter().filter(|it| *it != self.witness.address);
        let others = Vec::from_iter(others.filter(|_| self.log == LogName::Updates));
        let request = to_coordinator::LookUp { position: record.position };
        let answers = ask_all(self.control.host(), &others, &request, CALL_LIMIT).await;
        let read = Vec::from_iter(answers.into_iter().flatten().flatten());
        !read.is_empty() && !read.contains(&record)
    }

    /// A reader may not notice that records behind it have changed. A leader does, when it asks for votes on what it has
    /// read. So this looks again after such a vote has failed, and at the records that no leader has taken for a while.
    async fn keep_rereading(self) -> Result<Infallible, Loss> {
        if self.log == LogName::Control {
            return std::future::pending().await;
        }
        let mut reread_until: Position = 0;
        loop {
            let end = self.with(|followed| followed.chain.end());
            let suspecting = self.witness.known.until(|known| known.logs.updates.is_suspect.then_some(()));
            if self.control.host().runtime.within(REREAD_INTERVAL, suspecting).await.is_some() {
                self.reread_anchor().await?;
                self.update(|followed| followed.is_suspect = false);
            } else if let Some(cutoff) = self.control.read(|it| Some(it.declared().cutoff).filter(|&it| it < end)) {
                self.reread(cutoff.max(reread_until.saturating_sub(1))).await?;
                reread_until = end;
            }
            self.log_found_writes().await;
        }
    }

    async fn reread_anchor(self) -> Result<Box<dyn LogReader>, Loss> {
        let (end, on_disk) = self.witness.known.with(|known| (known.logs[self.log].chain.end(), known.on_disk));
        let synced = on_disk.map(|anchors| anchors.ranges[self.log]).filter(|range| range.until > 0);
        let after = synced.map_or_else(|| self.control.read(|it| anchored_after(it, self.log, end)), |it| it.after);
        self.reread(after).await
    }

    /// Compares the log with the chain from a position to its end, and returns a reader that goes on from there.
    async fn reread(self, after: Position) -> Result<Box<dyn LogReader>, Loss> {
        let (start, end) = self.with(|followed| (followed.chain.start(), followed.chain.end()));
        let mut position = after.clamp(start, end);
        let mut reader = self.log().read_after(position);
        while position < end {
            let next = position + 1;
            let own = self.with(|followed| followed.chain.record(next));
            let lost = |is_shortfall| Loss {
                record: own.unwrap_or(LogRange::empty(next).last_record()),
                holder: THIS_WITNESS.into(),
                is_shortfall,
            };
            let reading = async {
                loop {
                    match reader.next().await {
                        Ok(entry) => return Some(Ok(RecordId::new(entry.position, &entry.payload))),
                        // A log that has trimmed a position has reached it, though the end that it gives may be stale.
                        Err(error @ LogError::Trimmed(_)) => return Some(Err(error)),
                        Err(error) if self.log().end_hint().await.is_ok_and(|end| end >= next) => {
                            return Some(Err(error));
                        }
                        Err(_) => self.sleep(LOOK_PAUSE).await,
                    }
                    reader = self.log().read_after(position);
                }
            };
            let ending_early = async {
                self.await_shortfall(next).await;
                None
            };
            match race(reading, ending_early).await.ok_or_else(|| lost(true))? {
                Ok(found) if own.is_some_and(|own| own != found) => return Err(lost(false)),
                Ok(_) => position = next,
                Err(error) => {
                    if let Some(last) = own.filter(|_| next == end)
                        && self.have_others_read_another(last).await
                    {
                        return Err(lost(false));
                    }
                    position += if matches!(error, LogError::Trimmed(_)) { (end - position).div_ceil(2) } else { 1 };
                    reader = self.log().read_after(position);
                }
            }
        }
        Ok(reader)
    }

    /// Returns if the log is found to end before `position`.
    async fn await_shortfall(self, position: Position) {
        let mut short_looks = 0;
        while short_looks < SHORT_LOOKS_MAX {
            self.sleep(LOOK_PAUSE).await;
            // Only an append proves where a log ends, and none may take a lost update's place.
            let end = match self.log {
                LogName::Control => match self.log().proven_end(ControlRecord::Marker.encode()).await {
                    Ok(end) if end < position => return,
                    Ok(_) => return std::future::pending().await,
                    failure => failure,
                },
                LogName::Updates => self.log().end_hint().await,
            };
            let is_short = end.map_or_else(|error| matches!(error, LogError::Untrustworthy(_)), |end| end < position);
            short_looks = if is_short { short_looks + 1 } else { 0 };
        }
    }

    /// Halts every replica, unless the log is to be compared once more.
    async fn log_loss(self, loss: &Loss) -> Result<(), ControlError> {
        // A witness that was cut off with a deposed broker gets past this only once the cut has ended.
        if loss.is_shortfall {
            if !self.calls_for_halt(loss).await {
                return Ok(());
            }
            self.control.catch_up().await?;
        }
        if self.calls_for_halt(loss).await {
            self.control.propose(&ControlRecord::Lost(loss.record)).await?;
        }
        Ok(())
    }

    /// If the log lacks what has been served too, leaders halt by themselves, and no operator's word would let them go on.
    async fn calls_for_halt(self, loss: &Loss) -> bool {
        let (served, is_halted) = self.control.read(|state| (state.declared(), state.lost_writes().halt().is_some()));
        let shows_loss = |end| end >= served.cutoff && !(loss.is_shortfall && end >= loss.record.position);
        if is_halted || !self.log().end_hint().await.is_ok_and(shows_loss) {
            return false;
        }
        let Some(record_id) = served.record_id else { return true };
        !matches!(self.look_up(record_id).await, None | Some(Ok(false)))
    }

    /// Ends a halt once the log has been put back.
    async fn log_found_writes(self) {
        for write in self.control.read(|state| Vec::from_iter(state.lost_writes().open())) {
            if self.with(|followed| followed.trust == Trust::Sound) && self.finds(write).await {
                tracing::info!(write.position, "the update log has the lost record again");
                // The control log remembers a failure, and the coordinator ends on it.
                drop(self.control.propose(&ControlRecord::Found(write)).await);
            }
        }
    }

    /// Whether the log has this very record, or had it when this witness read that position and has since been trimmed.
    async fn finds(self, record: RecordId) -> bool {
        match self.look_up(record).await {
            Some(Err(LogError::Trimmed(_))) => {
                self.with(|followed| followed.chain.record(record.position)) == Some(record)
            }
            outcome => outcome == Some(Ok(true)),
        }
    }

    async fn look_up(self, record: RecordId) -> Option<Result<bool, LogError>> {
        self.control.host().runtime.within(LOOK_LIMIT, record.is_in(self.log())).await
    }

    fn describe(self, Loss { record, holder, .. }: &Loss) -> String {
        let position = record.position;
        match self.log {
            LogName::Updates => format!(
                "the update log is not what it was: it lacks what {holder} had anchored at position {position}. Put the \
                 newer log back, run `tidewater rebuild`, or restore a backup"
            ),
            LogName::Control => {
                format!("the control log lacks what {holder} had anchored at position {position}: {ADVICE}")
            }
        }
    }

    /// The position after which the cluster has its own records. Earlier updates came with a backup.
    fn first(self, state: &ControlState) -> Position {
        if self.log == LogName::Updates { state.restored_cutoff() } else { 0 }
    }

    fn log(&self) -> &dyn Log {
        log_of(self.control.host(), self.log)
    }

    fn with<R>(self, look: impl FnOnce(&Followed) -> R) -> R {
        self.witness.known.with(|known| look(&known.logs[self.log]))
    }

    fn update<R>(self, change: impl FnOnce(&mut Followed) -> R) -> R {
        self.witness.known.update(|known| change(&mut known.logs[self.log]))
    }

    async fn sleep(self, duration: Duration) {
        self.control.host().runtime.sleep(duration).await;
    }
}

/// What to say of a control log that lacks something.
pub(super) const ADVICE: &str = "it was wiped or rolled back, or `log` names an old copy. Put the newer logs back and \
    restart every node, run `tidewater rebuild`, or restore a backup. To go back to a cold copy, put back its store too, \
    empty every coordinator's `dir` that is not part of it, and start those once with --accept-loss";

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use async_trait::async_trait;
    use bytes::Bytes;
    use tidewater_host::{Host, MemoryCluster};

    use super::*;

    struct TrimmedReader(Position);

    #[async_trait]
    impl LogReader for TrimmedReader {
        async fn next(&mut self) -> Result<Entry, LogError> {
            Err(LogError::Trimmed(self.0))
        }
    }

    /// A log whose end is always out of date, and whose first three records are trimmed.
    struct StaleEnd(Arc<dyn Log>);

    #[async_trait]
    impl Log for StaleEnd {
        async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
            self.0.append(payload).await
        }

        async fn end_hint(&self) -> Result<Position, LogError> {
            Ok(0)
        }

        async fn check_appends(&self) -> Result<(), LogError> {
            self.0.check_appends().await
        }

        fn read_after(&self, position: Position) -> Box<dyn LogReader> {
            if position < 3 { Box::new(TrimmedReader(position + 1)) } else { self.0.read_after(position) }
        }

        async fn trim_before(&self, position: Position) -> Result<(), LogError> {
            self.0.trim_before(position).await
        }
    }

    /// Whether a witness that has read these records finds them in `abcd`, of which only `d` is left. `None` if it pauses.
    fn finds_in_trimmed_log(read: &str) -> Option<bool> {
        let cluster = MemoryCluster::default();
        let host = Host { updates: Arc::new(StaleEnd(cluster.host().updates)), ..cluster.host() };
        cluster.block_on(async {
            let (control, witness) = (Control::connect(&host).await.unwrap(), Witness::new(1, "a".into()));
            let follower = Follower { witness: &witness, control: &control, log: LogName::Updates };
            for (logged, read) in "abcd".bytes().zip(read.bytes()) {
                let position = host.updates.append(vec![logged].into()).await.unwrap();
                follower.take(Entry { position, payload: vec![read].into() });
            }
            host.runtime.within(LOOK_PAUSE / 2, follower.reread(0)).await.map(|outcome| outcome.is_ok())
        })
    }

    #[test]
    fn an_old_anchor_whose_record_the_log_cannot_give_is_compared_with_the_witnesss_own_copy() {
        let cluster = MemoryCluster::default();
        let host = Host { updates: Arc::new(StaleEnd(cluster.host().updates)), ..cluster.host() };
        cluster.block_on(async {
            let (control, witness) = (Control::connect(&host).await.unwrap(), Witness::new(1, "a".into()));
            let copy = WitnessedRecord { anchor: Anchor { position: 2, checksum: 0 }, payload: "b".into() };
            host.witness.fill_gap(LogName::Updates, vec![copy]).await.unwrap();
            let follower = Follower { witness: &witness, control: &control, log: LogName::Updates };
            for (position, anchored, is_lost) in [(2, b"b", false), (2, b"x", true), (1, b"x", false)] {
                assert_eq!(follower.has_other_record(LogRange::of(RecordId::new(position, anchored))).await, is_lost);
            }
        });
    }

    #[test]
    fn trimmed_records_are_passed_without_a_pause_though_the_end_is_stale() {
        assert_eq!(finds_in_trimmed_log("abcd"), Some(true));
        assert_eq!(finds_in_trimmed_log("abcx"), Some(false));
    }
}
