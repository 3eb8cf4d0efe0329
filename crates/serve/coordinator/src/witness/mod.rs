//! A coordinator as a witness: it follows both logs, syncs what it reads, and votes for records that it holds.
//!
//! It moves its anchors only along logs that contain its old ones and those of the other witnesses. So a log that has
//! lost an acknowledged or shown record gets no vote from it, whatever has taken that record's place.

mod backfill;
mod catch_up;
mod chain;
pub(crate) mod disk;
mod follower;
mod forgetting;
mod handover;
mod last_writes;
pub(crate) mod release_0_1;
mod replacement;
mod scrubbing;
mod spilling;
mod store;
mod trimming;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::AtomicBool;

use futures::future::select_all;
use futures::{FutureExt, TryFutureExt};
use tidewater_cluster::control::Control;
use tidewater_cluster::store::SharedStore;
use tidewater_host::{Address, Host, LogName, PerLog, Room, Watched, WitnessedRecord, race};
use tidewater_model::Position;
use tidewater_protocol::anchor::{ANCHORED_RECORDS_MIN, Anchors, Depth, LogRange, Motion, Objection, Proviso, Vote};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::error::ControlError;
use tidewater_protocol::record_id::RecordId;

use self::backfill::Dropped;
use self::chain::Chain;
use self::disk::Damaged;
use self::follower::Follower;
use self::last_writes::OldAnchors;
use crate::limits::witness::VOTE_LIMIT;

pub(crate) struct Witness {
    id: u64,
    address: Address,
    accepts_loss: AtomicBool,
    known: Watched<Known>,
}

#[derive(Default)]
struct Known {
    logs: PerLog<Followed>,
    /// What its disk holds. `None` until that has been read.
    on_disk: Option<Anchors>,
    /// What its disk held before it was damaged, until it has synced anchors again.
    remembered: Option<Anchors>,
    /// Checkpoints stand in for the updates before this, so its disk need not have them.
    saved: Position,
    /// Whether its disk refuses even the smallest sync.
    is_stuck: bool,
    /// Whether a rebuild has replaced these logs.
    is_replaced: bool,
    /// Whether it has looked for such a rebuild since it started, where one would have left its word.
    has_looked_for_replacement: bool,
    /// Why it will not catch up unless an operator acts.
    refusal: Option<&'static str>,
    /// How far its anchors in the store reach, and how far votes are waiting for them to.
    in_store: PerLog<Position>,
    wanted_in_store: PerLog<Position>,
    /// The last change of the list after which the logs have been compared with the former witnesses' anchors.
    handover_heard: Position,
}

/// What a witness knows of one log.
#[derive(Default)]
struct Followed {
    chain: Chain,
    trust: Trust,
    /// Whether something suggests that the log has changed behind its reader. It does not vote until it has looked.
    is_suspect: bool,
    /// Anchors that the log has yet to be compared with, each with whose it is.
    required: VecDeque<(LogRange, String)>,
    old_anchors: OldAnchors,
    /// What has been read and not synced: first the records that must be read again, and then those that are at hand.
    dropped: VecDeque<Dropped>,
    unsynced: Vec<WitnessedRecord>,
    unsynced_bytes: usize,
}

#[derive(Clone, Default, PartialEq)]
enum Trust {
    #[default]
    Unchecked,
    Sound,
    /// The log lacks an anchor, and this is what to say of that.
    Lost(String),
}

impl Known {
    fn is_sound(&self) -> bool {
        LogName::BOTH.iter().all(|&log| self.logs[log].trust == Trust::Sound)
    }

    /// Whether no rebuild has replaced these logs.
    fn is_current(&self) -> bool {
        self.has_looked_for_replacement && !self.is_replaced
    }

    fn loss(&self, log: LogName) -> Option<&String> {
        if let Trust::Lost(reason) = &self.logs[log].trust { Some(reason) } else { None }
    }

    fn has_synced_control(&self, position: Position) -> bool {
        self.is_sound() && self.on_disk.is_some_and(|anchors| anchors.ranges.control.until >= position)
    }

    /// Has the logs compared with these anchors.
    fn require(&mut self, ranges: PerLog<LogRange>, holder: &str) {
        for log in LogName::BOTH {
            let Followed { required, .. } = &mut self.logs[log];
            if required.iter().all(|(range, _)| *range != ranges[log]) {
                required.push_back((ranges[log], holder.into()));
            }
        }
    }

    /// `None` while it has to wait for a record, a check or a sync.
    fn judge(&mut self, motion: Motion) -> Option<Result<(), Objection>> {
        let concerns = |log: &LogName| motion.ranges[*log].is_some() || motion.depth > Depth::Read;
        let concerned = || LogName::BOTH.into_iter().filter(concerns);
        if let Some(reason) = self.loss(LogName::Control).or_else(|| concerned().find_map(|log| self.loss(log))) {
            return Some(Err(Objection::Halted(reason.clone())));
        }
        let is_in_doubt = |log: &Followed| log.trust != Trust::Sound || log.is_suspect || log.is_missing_a_write();
        if concerned().any(|log| is_in_doubt(&self.logs[log])) {
            return None;
        }
        let ranges = || LogName::BOTH.into_iter().filter_map(|log| Some((log, motion.ranges[log]?)));
        for (log, range) in ranges() {
            match self.logs[log].chain.compare(range)? {
                Err(Objection::TooOld) if motion.may_be_old && log == LogName::Updates => {}
                Err(objection) => return Some(Err(objection)),
                // New writes share a vote, and each of them is acknowledged on it.
                Ok(()) if !motion.may_be_old && self.logs[log].chain.lacks_start_of(range) => {
                    return Some(Err(Objection::TooOld));
                }
                Ok(()) => {}
            }
        }
        let reached = |log| match motion.depth {
            Depth::Read => Position::MAX,
            Depth::Disk => self.on_disk.map_or(0, |anchors| anchors.ranges[log].until),
            Depth::Store => self.in_store[log],
        };
        ranges().all(|(log, range)| reached(log) >= range.until).then_some(Ok(()))
    }
}

impl Witness {
    pub(crate) fn new(id: u64, address: Address) -> Self {
        Self { id, address, accepts_loss: false.into(), known: Watched::default() }
    }

    /// Whether both logs are known to hold all that has been anchored.
    pub(crate) fn is_sound(&self) -> bool {
        self.known.with(|known| known.is_sound())
    }

    /// The same for the control log alone. An epoch may then be claimed, whose leader judges the update log too.
    pub(crate) fn trusts_control_log(&self) -> bool {
        self.known.with(|known| known.logs.control.trust == Trust::Sound)
    }

    /// Whether it is sound, and its disk has the control log up to this position.
    pub(crate) fn has_synced_control(&self, position: Position) -> bool {
        self.known.with(|known| known.has_synced_control(position))
    }

    pub(crate) fn has_lost_control_log(&self) -> bool {
        self.known.with(|known| known.loss(LogName::Control).is_some())
    }

    /// Its id and what its disk holds, for a witness that is catching up. `None` until it has read its disk.
    pub(crate) fn recall(&self) -> Option<(u64, Anchors)> {
        self.known.with(|known| Some((self.id, known.remembered.or(known.on_disk)?)))
    }

    /// The record that it has read at a position of the update log, if it remembers one and that log is sound.
    pub(crate) fn look_up(&self, position: Position) -> Option<RecordId> {
        self.known.with(|known| known.logs.updates.chain.record(position).filter(|_| known.is_sound()))
    }

    pub(crate) async fn vote(&self, control: &Control, motion: Motion) -> Result<Vote, Objection> {
        let logged_loss = control.read(|state| state.lost_writes().halt().map(|halt| halt.reason.clone()));
        if let Some(reason) = logged_loss.filter(|_| motion.ranges.updates.is_some()) {
            return Err(Objection::Halted(reason));
        }
        if let Some(refusal) = self.known.with(|known| known.refusal) {
            return Err(Objection::Halted(refusal.into()));
        }
        if motion.depth == Depth::Store {
            self.known.update(|known| {
                for log in LogName::BOTH {
                    let wanted = motion.ranges[log].map_or(0, |range| range.until).min(known.logs[log].chain.end());
                    known.wanted_in_store[log] = known.wanted_in_store[log].max(wanted);
                }
            });
        }
        if motion.proviso == Some(Proviso::LooksAgain) {
            self.known.update(|known| known.logs.updates.is_suspect = true);
        }
        let judging = async {
            self.await_handover(control).await.map_err(|_| Objection::Silent)?;
            if let Some(write) = motion.last_write {
                self.compare_last_write(control, write).await;
            }
            self.known.until(|known| known.judge(motion)).await
        };
        let outcome = control.host().runtime.within(VOTE_LIMIT, judging).await.unwrap_or(Err(Objection::Silent));
        // The log may have lost a record that this witness has read, and have given its position to the asker.
        if outcome == Err(Objection::Differs) && motion.ranges.updates.is_some() {
            self.known.update(|known| known.logs.updates.is_suspect = true);
        }
        outcome?;
        let room = control.host().witness.room();
        if motion.proviso == Some(Proviso::HasRoom) && room == Room::Margin {
            return Err(Objection::NoRoom);
        }
        let declared = control.read(|state| state.declared().cutoff);
        Ok(self.known.with(|known| Vote {
            witness: self.id,
            control_end: known.logs.control.chain.end(),
            last_updates: known.logs.updates.chain.range_after(declared),
            losses_accepted: known.on_disk.map_or(0, |anchors| anchors.losses_accepted),
            room,
        }))
    }

    /// Runs until the control log fails.
    pub(crate) async fn run(&self, control: &Control, store: &SharedStore) -> Result<Infallible, ControlError> {
        loop {
            let losses_accepted = control.read(|state| state.lost_writes().accepted_count());
            let accepting =
                control.until(|state| (state.lost_writes().accepted_count() > losses_accepted).then_some(()));
            race(accepting, self.serve(control, store, losses_accepted).map_ok(|never| match never {})).await?;
        }
    }

    /// Serves as a witness until an operator gives its anchors up.
    async fn serve(
        &self,
        control: &Control,
        store: &SharedStore,
        losses_accepted: usize,
    ) -> Result<Infallible, ControlError> {
        let mut remembered = None;
        loop {
            let Damaged = self.serve_on_disk(control, store, losses_accepted, remembered).await?;
            remembered = self.recall().map(|(_, anchors)| anchors).filter(Anchors::is_significant);
        }
    }

    /// Serves until the disk is damaged. After that it copies the logs anew as on an empty one, and they must contain
    /// the anchors that it has `remembered`.
    async fn serve_on_disk(
        &self,
        control: &Control,
        store: &SharedStore,
        losses_accepted: usize,
        remembered: Option<Anchors>,
    ) -> Result<Damaged, ControlError> {
        self.known.update(|known| {
            let has_looked_for_replacement = known.has_looked_for_replacement && !known.is_replaced;
            *known = Known { remembered, has_looked_for_replacement, ..Known::default() };
            remembered.inspect(|anchors| known.require(anchors.ranges, follower::THIS_WITNESS));
        });
        let has_memory = self.read_disk(control).await || remembered.is_some();
        self.catch_up(control, has_memory).boxed().await?;
        let follow = |log| Follower { witness: self, control, log }.run();
        let duties = [
            follow(LogName::Updates).boxed(),
            follow(LogName::Control).boxed(),
            self.keep_storing(control, store).boxed(),
            self.keep_trimming(control, store).boxed(),
            self.keep_scrubbing(control).boxed(),
            self.keep_looking_for_replacement(control).boxed(),
            self.enrol(control).boxed(),
            self.keep_handing_over(control).boxed(),
        ];
        let syncing = self.keep_syncing(control, losses_accepted).map(|Err(damaged)| Ok(damaged)).boxed();
        race(select_all(duties).map(|(Err(error), ..)| Err(error)), syncing).await
    }
}

/// The position after which an anchor at `end` covers a log. A recovery checks the earlier updates against the last
/// declaration, and a snapshot stands for the earlier control records.
fn anchored_after(state: &ControlState, log: LogName, end: Position) -> Position {
    let checked = match log {
        LogName::Updates => state.declared().record_id.map_or(0, |record_id| record_id.position.saturating_sub(1)),
        LogName::Control => state.snapshot_position(),
    };
    checked.min(end.saturating_sub(ANCHORED_RECORDS_MIN)).max(end.saturating_sub(chain::RECORDS_MAX as Position / 2))
}

/// The position after which a rebuild needs a log, so that it is never trimmed.
fn never_trimmed_after(state: &ControlState, log: LogName) -> Position {
    match log {
        LogName::Updates => state.rebuilt_cutoff(),
        LogName::Control => state.snapshot_position(),
    }
}

fn log_of(host: &Host, log: LogName) -> &dyn tidewater_host::Log {
    match log {
        LogName::Updates => &*host.updates,
        LogName::Control => &*host.control,
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::Anchor;

    use super::*;

    fn starting_after(position: Position) -> Known {
        let mut known = Known::default();
        for log in LogName::BOTH {
            known.logs[log].chain = Chain::after(Anchor { position, checksum: 0 });
            known.logs[log].trust = Trust::Sound;
        }
        known
    }

    #[test]
    fn new_writes_get_no_vote_unless_it_has_read_every_one() {
        let mut known = starting_after(100);
        let writes = [100, 101, 102].map(|position| RecordId::new(position, b"write"));
        writes[1..].iter().for_each(|&write| _ = known.logs.updates.chain.push(write));
        for (first, outcome) in [(0, Err(Objection::TooOld)), (1, Ok(()))] {
            let range = writes[first + 1..].iter().copied().fold(LogRange::of(writes[first]), LogRange::and);
            let motion = Motion { may_be_old: false, ..Motion::on_updates(range, Depth::Read) };
            assert_eq!(known.judge(motion), Some(outcome));
        }
    }

    #[test]
    fn a_control_record_from_before_all_that_it_remembers_gets_no_vote() {
        let mut known = starting_after(100);
        let old = RecordId::new(7, b"logged in a copy that the cluster has left");
        assert_eq!(known.judge(Motion::on_control(old, Depth::Read)), Some(Err(Objection::TooOld)));
        assert_eq!(known.judge(Motion::on_updates(LogRange::of(old), Depth::Read)), Some(Ok(())));
    }
}
