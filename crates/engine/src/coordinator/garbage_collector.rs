//! Deleting old checkpoints, and keeping both logs short. No superstep waits for either.

use std::time::Duration;

use futures::{StreamExt, stream};
use tidewater_host::{Host, Log, StoreError};
use tidewater_model::Position;

use super::CoordinatorError;
use crate::checkpoint::{FOLDER, Origin};
use crate::{Checkpoint, Control, ControlRecord, ControlState};

const DELETES_AT_ONCE: usize = 16;
/// A large cluster keeps some hundred thousand objects, so the store is listed when a new base or epoch has made
/// garbage. Otherwise it is listed this rarely, for what deposed workers wrote late.
const RELISTING: Duration = Duration::from_secs(60);
/// The most that one run adds to the log's wait, in case even monotonic time has jumped.
const COUNTED_MAX: Duration = Duration::from_secs(60);

pub(super) struct GarbageCollector<'a> {
    host: &'a Host,
    control: &'a Control,
    /// The revision of the log's retention at the last run, and when that was.
    counted: Option<(u64, Duration)>,
    updates_trimmed: Position,
    control_trimmed: Position,
    /// The epoch and the kept bases as of the last collection, and when that was.
    collected: Option<(Vec<u64>, Duration)>,
}

impl<'a> GarbageCollector<'a> {
    pub(super) fn new(host: &'a Host, control: &'a Control) -> Self {
        Self { host, control, counted: None, updates_trimmed: 0, control_trimmed: 0, collected: None }
    }

    /// No update or object is deleted unless the store is known to be the cluster's, which takes a checkpoint.
    pub(super) async fn run(&mut self, is_store_shared: bool) -> Result<(), CoordinatorError> {
        let state = self.control.read(ControlState::clone);
        let Some(epoch) = state.newest_epoch() else { return Ok(()) };
        if state.position >= state.snapshot_position + epoch.settings.limits.snapshot_records {
            let snapshot = ControlState { snapshot_position: state.position, ..state.clone() };
            self.control.propose(&ControlRecord::Snapshot(Box::new(snapshot))).await?;
        }
        // A snapshot stands in for all of the control log before it, so that is trimmed in every cluster.
        let needed = self
            .control
            .read(|state| state.snapshot_position)
            .saturating_sub(epoch.settings.limits.control_records_kept);
        trim(&*self.host.control, needed, &mut self.control_trimmed).await;
        if !is_store_shared || state.checkpoints().next().is_none() {
            return Ok(());
        }
        if let Some(margin) = epoch.settings.trim_after {
            self.trim_updates(&state, margin).await?;
        }
        let kept = state.checkpoints().flat_map(|checkpoint| [checkpoint.epoch.number, checkpoint.base]);
        let (kept, now) = (kept.chain([epoch.number]).collect(), self.host.runtime.now());
        if self.collected.as_ref().is_none_or(|(then_kept, then)| *then_kept != kept || now >= *then + RELISTING) {
            match self.collect(&state).await {
                Ok(()) => self.collected = Some((kept, now)),
                Err(error) => tracing::warn!("could not collect old checkpoints: {error}"),
            }
        }
        Ok(())
    }

    async fn collect(&self, state: &ControlState) -> Result<(), StoreError> {
        let mut keys = self.host.store.list(FOLDER).await?;
        keys.retain(|key| Origin::of(key).is_some_and(|origin| origin.is_garbage(state)));
        let deletions = stream::iter(keys).map(|key| async move { self.host.store.delete(&key).await });
        deletions.buffered(DELETES_AT_ONCE).fold(Ok(()), async |outcome, next| outcome.and(next)).await
    }

    /// Logs the time that has passed for the points that wait, and trims behind those that have waited enough.
    async fn trim_updates(&mut self, state: &ControlState, margin: Duration) -> Result<(), CoordinatorError> {
        // Each replica must be able to recover by itself, so one that has no point holds all of the log.
        let points = state.replicas.iter().map(|replica| trim_point(&replica.checkpoints).unwrap_or(0));
        let (point, now) = (points.min().unwrap_or(0), self.host.runtime.now());
        // If another coordinator has written a revision, it has counted some of that time.
        let passed = self.counted.take().filter(|&(revision, _)| revision == state.retention.revision());
        let passed = passed.map_or(Duration::ZERO, |(_, then)| (now - then).min(COUNTED_MAX));
        if let Some(next) = state.retention.after(passed, point, margin) {
            self.control.propose(&ControlRecord::Retention(next)).await?;
        }
        let (revision, due) = self.control.read(|state| (state.retention.revision(), state.retention.due()));
        self.counted = Some((revision, self.host.runtime.now()));
        trim(&*self.host.updates, due.min(point), &mut self.updates_trimmed).await;
        Ok(())
    }
}

/// A failure is left to the next run.
async fn trim(log: &dyn Log, position: Position, trimmed: &mut Position) {
    if position > *trimmed {
        match log.trim_before(position).await {
            Ok(()) => *trimmed = position,
            Err(error) => tracing::warn!("could not trim the logs: {error}"),
        }
    }
}

/// The cutoff of the oldest kept checkpoint, if the checkpoints can stand in for the log behind it even after losing
/// any one object. Neighbouring ones share the deltas that were saved while the newer one's base was on its way.
fn trim_point(kept: &[Checkpoint]) -> Option<Position> {
    let [newest, .., oldest] = kept else { return None };
    let are_independent = oldest.epoch.number < newest.epoch.number || oldest.head < newest.base;
    let were_read_back = kept.iter().all(|checkpoint| checkpoint.epoch.settings.trim_after.is_some());
    (are_independent && were_read_back).then_some(oldest.cutoff)
}

/// Checkpoints from an epoch that the control log has never heard of mean that it was wiped or rolled back. Going on
/// would give old superstep numbers new meanings.
pub(super) async fn check_control_log(host: &Host, control: &Control, limit: Duration) -> Result<(), CoordinatorError> {
    // A large cluster's checkpoints take long to list. That must not hold up a running one, but a blank log can wait.
    let keys = match control.read(ControlState::epoch_number) {
        0 => host.store.list(FOLDER).await.ok(),
        _ => host.runtime.within(limit, host.store.list(FOLDER)).await.and_then(Result::ok),
    };
    let keys = keys.unwrap_or_default();
    let stored = keys.iter().filter_map(|key| Origin::of(key)).map(|origin| origin.epoch).max().unwrap_or(0);
    if stored > control.read(ControlState::epoch_number) {
        // The epoch may just be newer than what has been read so far.
        control.propose(&ControlRecord::Marker).await?;
    }
    match control.read(ControlState::epoch_number) {
        logged if logged < stored => Err(CoordinatorError::ControlLogChanged { logged, stored }),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Epoch, Settings};

    fn checkpoint(number: u64, base: u64, head: u64) -> Checkpoint {
        let settings = Settings { trim_after: Some(Duration::ZERO), ..Settings::default() };
        let epoch = Arc::new(Epoch { number, settings, ..Epoch::on_machines(["m"]) });
        Checkpoint { epoch, base, head, cutoff: number * 100 + head }
    }

    #[test]
    fn the_log_is_not_trimmed_while_one_object_is_in_every_checkpoint() {
        assert_eq!(trim_point(&[checkpoint(1, 1, 4)]), None);
        assert_eq!(trim_point(&[checkpoint(1, 4, 4), checkpoint(1, 1, 4)]), None);
        assert_eq!(trim_point(&[checkpoint(1, 7, 7), checkpoint(1, 4, 7), checkpoint(1, 1, 4)]), Some(104));
        assert_eq!(trim_point(&[checkpoint(2, 1, 1), checkpoint(1, 1, 4)]), Some(104));
    }
}
