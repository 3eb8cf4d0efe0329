//! Giving up what is kept for undoing imports, once it has had its time or outgrown its size.
//!
//! A point goes in three steps, so that no undo which a gateway has already begun is left without it: the point is closed,
//! a fence is logged, and a superstep passes that fence.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_cluster::control::Control;
use tidewater_cluster::log::BeforeTimeJumps;
use tidewater_model::{Position, Record, SourceChange, Time};
use tidewater_protocol::control::{ControlRecord, ControlState, PointChange};

use crate::CoordinatorError;
use crate::chunk_collector::delete;
use crate::limits::undo_points::{FENCE_WAIT, TICK_SECONDS_MAX, TICKS_MIN};

#[derive(Default)]
pub(crate) struct PointKeeper {
    /// The last closing that a fence follows, and that fence's position.
    fence: Option<(Position, Position)>,
    /// The points' time as it was last logged, and the moment that it stood for.
    counted: Option<(Time, Duration)>,
}

impl PointKeeper {
    /// The log has been trimmed before the position `trimmed`. With `must_give_way` it is full for want of a further trim.
    pub(crate) async fn run(
        &mut self,
        control: &Control,
        trimmed: Position,
        mut must_give_way: bool,
    ) -> Result<(), CoordinatorError> {
        self.count_time(control).await?;
        let Some(cluster) = control.read(|state| state.cluster().filter(|_| !state.undo_points().is_empty())) else {
            return Ok(());
        };
        let (host, copy) = (control.host(), BeforeTimeJumps(cluster));
        let Ok(keys) = copy.keys(&*host.store).await else { return Ok(()) };
        let due = |state: &ControlState, must_give_way| {
            let oldest = state.undo_points().iter().find(|point| point.closed_at.is_none())?;
            state.due_point_change(BeforeTimeJumps::bytes_after(&keys, oldest.cutoff()), must_give_way)
        };
        while let Some(change) = control.read(|state| due(state, std::mem::take(&mut must_give_way))) {
            control.propose(&ControlRecord::UndoPoints(change)).await?;
        }
        if self.release(control).await? {
            let is_garbage = |key: &&str| control.read(|state| copy.is_garbage(key, state, trimmed));
            let garbage = BTreeSet::from_iter(keys.iter().map(String::as_str).filter(is_garbage));
            // What is left goes with the next generation of chunks.
            drop(delete(host, &garbage).await);
        }
        Ok(())
    }

    /// Logs the time that has passed, while any point is open. An idle cluster's control log gets few such records.
    async fn count_time(&mut self, control: &Control) -> Result<(), CoordinatorError> {
        let (time, until) = control.read(|state| {
            let open = state.undo_points().iter().filter(|point| point.closed_at.is_none());
            (state.undo_time(), open.map(|point| point.until).min())
        });
        // If another coordinator has logged a time, it has counted some of what has passed.
        self.counted.take_if(|(logged, _)| *logged != time || until.is_none());
        let (now, Some(until)) = (control.host().runtime.now(), until) else { return Ok(()) };
        let since = self.counted.get_or_insert((time, now)).1;
        // Even monotonic time may jump.
        let passed = (now - since).as_secs().min(2 * u64::from(TICK_SECONDS_MAX)) as Time;
        if passed > (until.saturating_sub(time) / TICKS_MIN).min(TICK_SECONDS_MAX) {
            let time = time.saturating_add(passed);
            self.counted = Some((time, now - Duration::from_nanos((now - since).subsec_nanos().into())));
            control.propose(&ControlRecord::UndoPoints(PointChange::Tick(time))).await?;
        }
        Ok(())
    }

    /// Returns whether it has released any point.
    async fn release(&mut self, control: &Control) -> Result<bool, CoordinatorError> {
        let (host, Some(closing)) = (control.host(), control.read(ControlState::last_releasable_closing)) else {
            return Ok(false);
        };
        if self.fence.is_none() {
            let fence = host.updates.append(Record::Source(SourceChange::FENCE).encode()).await;
            self.fence = fence.ok().map(|position| (closing, position));
        }
        let Some((closed_by, fence)) = self.fence else { return Ok(false) };
        let passing = control.until(|state| (state.declared().cutoff >= fence).then_some(()));
        if host.runtime.within(FENCE_WAIT, passing).await.transpose()?.is_none() {
            return Ok(false);
        }
        self.fence = None;
        control.propose(&ControlRecord::UndoPoints(PointChange::Release { closed_by })).await?;
        Ok(true)
    }
}
