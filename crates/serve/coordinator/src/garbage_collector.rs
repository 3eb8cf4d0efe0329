//! Deleting old checkpoints, and keeping both logs short. No superstep waits for either.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tidewater_cluster::control::Control;
use tidewater_host::{Host, Log, RECORD_BYTES_MAX, StoreError};
use tidewater_model::{Position, Record};
use tidewater_protocol::control::{Checkpoint, ControlRecord, ControlState, ReplicaState};
use tidewater_protocol::store::checkpoint_keys::{FOLDER, Origin, identifying_keys};

use crate::CoordinatorError;
use crate::anchors::AnchorWatch;
use crate::chunk_collector::ChunkCollector;
use crate::limits::garbage_collector::{COUNTED_MAX, DOWNTIME_MIN, HOLD_LEASE, RELISTING};
use crate::time_jump_copier::make_way_for_trim;
use crate::undo_points::PointKeeper;

const DELETES_AT_ONCE: usize = 16;

pub(crate) struct GarbageCollector<'a> {
    host: &'a Host,
    control: &'a Control,
    anchors: &'a AnchorWatch,
    /// The revision of the log's retention at the last run, and when that was.
    counted: Option<(u64, Duration)>,
    /// The epochs that have stopped and have no successor, or that hold back a log which is filling, and since when.
    down: BTreeMap<u64, Duration>,
    /// For each replica, how often it has been given up at work since it was last in step.
    false_starts: BTreeMap<usize, u32>,
    /// Each hold's last renewal, and when that was first seen.
    renewals: BTreeMap<Position, Duration>,
    chunks: ChunkCollector,
    points: PointKeeper,
    /// Whether the last trim fell short, because the store has yet to get its copy of the records.
    is_copy_behind: bool,
    updates_trimmed: Position,
    control_trimmed: Position,
    /// The epoch and the kept bases as of the last collection, and when that was.
    collected: Option<(Vec<u64>, Duration)>,
    has_store_failed: bool,
}

impl<'a> GarbageCollector<'a> {
    pub(crate) fn new(host: &'a Host, control: &'a Control, anchors: &'a AnchorWatch) -> Self {
        Self {
            host,
            control,
            anchors,
            counted: None,
            down: BTreeMap::new(),
            false_starts: BTreeMap::new(),
            renewals: BTreeMap::new(),
            chunks: ChunkCollector::default(),
            points: PointKeeper::default(),
            is_copy_behind: false,
            updates_trimmed: 0,
            control_trimmed: 0,
            collected: None,
            has_store_failed: false,
        }
    }

    /// Whether the store kept the last run from collecting.
    pub(crate) fn has_store_failed(&self) -> bool {
        self.has_store_failed
    }

    /// No update or object is deleted unless the store is known to be the cluster's, which takes a checkpoint.
    pub(crate) async fn run(&mut self, is_store_shared: bool, has_stopped: &[bool]) -> Result<(), CoordinatorError> {
        let state = self.control.read(ControlState::clone);
        let Some(settings) = state.cluster_settings() else { return Ok(()) };
        if state.position() >= state.snapshot_position() + settings.snapshot_records {
            let snapshot = state.to_snapshot();
            match snapshot.encode().len() {
                ..=RECORD_BYTES_MAX => self.control.propose(&snapshot).await?,
                // The cluster can do without one, though its nodes then take ever longer to start.
                bytes => tracing::error!(bytes, "the control log cannot be trimmed: a snapshot is too large for it"),
            }
        }
        // A snapshot stands in for all of the control log before it, so that is trimmed in every cluster.
        let needed = self.control.read(|state| state.snapshot_position()).saturating_sub(settings.control_records_kept);
        trim(&*self.host.control, needed, &mut self.control_trimmed).await;
        self.end_abandoned_holds(&state).await?;
        let has_checkpoints = state.checkpoints().next().is_some();
        self.has_store_failed = has_checkpoints;
        if !is_store_shared || !has_checkpoints {
            return Ok(());
        }
        // If the logs have gone back, the store may have the only copy of what they lost. It may have been another store at
        // the last look.
        let comparison = self.anchors.compare_with_store(self.control).await.inspect_err(|error| {
            tracing::warn!(
                "nothing is trimmed or collected, since the anchors in the store cannot be compared: {error}"
            )
        });
        if comparison != Ok(true) {
            return Ok(());
        }
        let mut is_filling = false;
        if let Some(trim_after) = settings.trim_after {
            is_filling = self.host.updates.is_filling().await;
            let margin = if is_filling { self.hurry(&state, trim_after).await } else { trim_after };
            self.release_replicas(&state, has_stopped, is_filling, margin).await?;
            self.trim_updates(&state, margin).await?;
        }
        let must_give_way = std::mem::take(&mut self.is_copy_behind) && is_filling;
        self.points.run(self.control, self.updates_trimmed, must_give_way).await?;
        self.chunks.run(self.control, &state, self.updates_trimmed).await?;
        let kept = state.checkpoints().chain(state.held_checkpoints()).chain(state.reserved_checkpoints());
        let kept = kept.flat_map(|it| [it.epoch.number, it.base]);
        let (kept, now) = (kept.chain([state.epoch_number()]).collect(), self.host.runtime.now());
        if self.collected.as_ref().is_none_or(|(then_kept, then)| *then_kept != kept || now >= *then + RELISTING) {
            if let Err(error) = self.collect(&state).await {
                tracing::warn!("could not collect old checkpoints: {error}");
                return Ok(());
            }
            self.collected = Some((kept, now));
        }
        self.has_store_failed = false;
        Ok(())
    }

    /// Returns how long a log that is filling is kept after checkpoints hold it. Only an operator's own choice is worth
    /// stopping writes for.
    async fn hurry(&self, state: &ControlState, trim_after: Duration) -> Duration {
        // The checkpoint from before the replicas last agreed gives way only at a consistency check, and without writes none is called.
        let point = state.replicas().iter().filter_map(ReplicaState::trim_point).min();
        if state.replicas().len() > 1 && state.reserved_checkpoints().any(|reserved| Some(reserved.cutoff) < point) {
            drop(self.host.updates.append(Record::ConsistencyCheck.encode()).await);
        }
        if state.supervision().is_some_and(|it| it.is_trim_after_given) { trim_after } else { Duration::ZERO }
    }

    async fn end_abandoned_holds(&mut self, state: &ControlState) -> Result<(), CoordinatorError> {
        let now = self.host.runtime.now();
        let before = std::mem::take(&mut self.renewals);
        for (&id, hold) in state.holds() {
            let since = before.get(&hold.renewed).copied().unwrap_or(now);
            self.renewals.insert(hold.renewed, since);
            if now - since >= HOLD_LEASE {
                self.control.end_hold(id, None).await?;
            }
        }
        Ok(())
    }

    /// While no kept checkpoint is whole, an older one may be the last copy of the graph.
    async fn collect(&self, state: &ControlState) -> Result<(), StoreError> {
        let mut keys = list_checkpoints(self.host).await?;
        // A store that an earlier release has filled must get room for a new checkpoint, so no count of parts is required.
        let has_successor =
            state.carrying_replicas().any(|it| it.checkpoints.iter().any(|kept| state.may_be_whole_in(kept, &keys)));
        keys.retain(|key| Origin::of(key).is_some_and(|origin| origin.is_garbage(state)));
        if !has_successor && !keys.is_empty() {
            return Err(StoreError::Unavailable("it lacks some object of every newer checkpoint".into()));
        }
        // The witnesses of earlier releases moved records there when their disks were full.
        if let Some(cluster) = state.cluster().filter(|_| has_successor) {
            keys.extend(self.host.store.list(&format!("spilled/{cluster}")).await?);
        }
        let deletions = stream::iter(keys).map(|key| async move { self.host.store.delete(&key).await });
        deletions.buffered(DELETES_AT_ONCE).fold(Ok(()), async |outcome, next| outcome.and(next)).await
    }

    /// Stops keeping the log for each replica that has been down for longer than the log is to be kept. While the log
    /// is filling, the same goes for one that is at work, but has saved nothing as new as another's oldest checkpoint.
    async fn release_replicas(
        &mut self,
        state: &ControlState,
        has_stopped: &[bool],
        is_filling: bool,
        margin: Duration,
    ) -> Result<(), CoordinatorError> {
        let now = self.host.runtime.now();
        let before = std::mem::take(&mut self.down);
        self.false_starts.retain(|&replica, _| !state.is_in_step(replica));
        let in_step = state.replica_numbers().filter(|&replica| state.is_in_step(replica));
        let point = in_step.filter_map(|replica| state.replica(replica).trim_point()).max();
        for epoch in state.epochs() {
            let is_down = has_stopped.get(epoch.replica) == Some(&true);
            let is_in_the_way =
                is_filling && !state.is_in_step(epoch.replica) && state.replica(epoch.replica).saved_cutoff() < point;
            if !is_down && !is_in_the_way {
                continue;
            }
            let since = before.get(&epoch.number).copied().unwrap_or(now);
            self.down.insert(epoch.number, since);
            // Each new start has twice as long, so that a recovery which needs more than the disks allow still ends.
            let false_starts = self.false_starts.get(&epoch.replica).copied().filter(|_| !is_down).unwrap_or(0);
            let patience = margin.max(DOWNTIME_MIN.saturating_mul(2_u32.saturating_pow(false_starts)));
            let is_due = now - since >= patience && state.may_release(epoch.replica);
            if is_due && can_recover(self.control, state, |lender| state.is_in_step(lender)).await {
                tracing::info!(epoch.replica, "no longer keeping the log for a replica that stays down or behind");
                *self.false_starts.entry(epoch.replica).or_default() += u32::from(!is_down);
                self.control.propose(&ControlRecord::Release { epoch: epoch.number }).await?;
            }
        }
        Ok(())
    }

    /// Whether the store has the checkpoint that each replica would recover from.
    async fn finds_checkpoints(&self, state: &ControlState) -> bool {
        let newest = state.replicas().iter().filter_map(|replica| replica.checkpoints.first());
        let keys = Vec::from_iter(newest.flat_map(identifying_keys));
        join_all(keys.iter().map(|key| self.host.store.contains(key))).await.into_iter().all(|found| found == Ok(true))
    }

    /// Logs the time that has passed for the points that wait, and trims behind those that have waited enough.
    async fn trim_updates(&mut self, state: &ControlState, margin: Duration) -> Result<(), CoordinatorError> {
        // Each replica must be able to recover by itself, so one that has no point holds all of the log.
        let points = state.replicas().iter().filter(|it| it.holds_log()).map(|it| it.trim_point().unwrap_or(0));
        let point = points.chain(state.reserved_checkpoints().map(|reserved| reserved.cutoff)).min().unwrap_or(0);
        // Until the log has been trimmed, a cluster goes on with a store that has lost its checkpoints.
        if point > self.updates_trimmed && !self.finds_checkpoints(state).await {
            return Ok(());
        }
        let now = self.host.runtime.now();
        // If another coordinator has written a revision, it has counted some of that time.
        let passed = self.counted.take().filter(|&(revision, _)| revision == state.retention().revision());
        let passed = passed.map_or(Duration::ZERO, |(_, then)| (now - then).min(COUNTED_MAX));
        // An update's wait begins with the delta that holds it, so it does not add to the wait for the next base.
        let saved = state.replicas().iter().filter(|it| it.holds_log()).map(|it| it.saved_cutoff().unwrap_or(0)).min();
        if let Some(next) = state.retention().after(passed, saved.unwrap_or(0), margin) {
            self.control.propose(&ControlRecord::Retention(next)).await?;
        }
        let (revision, due) = self.control.read(|state| (state.retention().revision(), state.retention().due()));
        self.counted = Some((revision, self.host.runtime.now()));
        // Until an undo has checkpoints of its own, a recovery replays far more than what follows the oldest one.
        if state.outdated_checkpoints().next().is_some() {
            return Ok(());
        }
        let wanted = due.min(point).min(state.held_position().unwrap_or(point));
        let needed =
            if wanted > self.updates_trimmed { make_way_for_trim(self.host, state, wanted).await } else { wanted };
        self.is_copy_behind = needed < wanted;
        if needed > self.updates_trimmed && can_recover(self.control, state, |_| true).await {
            trim(&*self.host.updates, needed, &mut self.updates_trimmed).await;
        }
        Ok(())
    }
}

/// The keys of all checkpoints' objects.
pub(crate) async fn list_checkpoints(host: &Host) -> Result<BTreeSet<String>, StoreError> {
    host.store.list(FOLDER).await.map(BTreeSet::from_iter)
}

/// Whether the store lists every object of some checkpoint of each replica that `counts`. A copy that was made in part,
/// or a store that has been exchanged and put back, may have a checkpoint's first and last objects and lack any other.
async fn can_recover(control: &Control, state: &ControlState, counts: impl Fn(usize) -> bool) -> bool {
    let listed = match list_checkpoints(control.host()).await {
        Ok(keys) => keys,
        Err(error) => {
            tracing::warn!("could not trim the logs: the checkpoints cannot be listed: {error}");
            return false;
        }
    };
    let is_whole = |kept: &Checkpoint| state.is_whole_in(kept, &listed);
    let replicas = state.replica_numbers().filter(|&number| counts(number)).map(|number| state.replica(number));
    let mut holders = replicas.filter(|replica| replica.holds_log());
    let Some(lacking) = holders.find(|replica| !replica.checkpoints.iter().any(is_whole)) else { return true };
    // An append may have held this run up for so long that another coordinator has collected these checkpoints.
    let is_current = control.read(|latest| latest.checkpoints().eq(state.checkpoints()));
    // A store with nothing of them has been exchanged since its check, and the next check says so.
    let has_trace = |kept: &Checkpoint| kept.first_names().iter().any(|name| listed.contains(&kept.key_of(name)));
    if is_current && lacking.checkpoints.iter().any(|kept| state.base_parts(kept).is_some() && has_trace(kept)) {
        tracing::warn!("the log is not trimmed until the store has a whole checkpoint");
    }
    false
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use itertools::Itertools;
    use tidewater_host::MemoryCluster;
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::settings::Settings;
    use tidewater_protocol::store::checkpoint_keys::{Kind, key, name};

    use super::*;

    fn trim_point(kept: &[Checkpoint]) -> Option<Position> {
        ReplicaState { checkpoints: kept.to_vec(), ..ReplicaState::default() }.trim_point()
    }

    fn checkpoint(number: u64, base: u64, head: u64) -> Checkpoint {
        let settings = Settings { trim_after: Some(Duration::ZERO), ..Settings::default() };
        let epoch = Arc::new(Epoch { number, settings, ..Epoch::on_machines(["m"]) });
        Checkpoint { epoch, base, head, cutoff: number * 100 + head }
    }

    #[test]
    fn the_log_is_not_trimmed_into_a_store_that_lacks_any_one_object_of_every_checkpoint() {
        let kept = vec![checkpoint(1, 5, 7), checkpoint(1, 1, 4)];
        let [newer, older] = [&kept[0], &kept[1]].map(|kept| {
            let later_parts = [1, 2].map(|part| name(kept.base, Kind::Base(0, part)));
            Vec::from_iter(kept.first_names().iter().chain(&later_parts).map(|name| kept.key_of(name)))
        });
        let replica =
            ReplicaState { epoch: Some(Arc::clone(&kept[0].epoch)), checkpoints: kept, ..ReplicaState::default() };
        let mut state = ControlState::default().assuming_replicas(vec![replica]);
        for base in [1, 5] {
            state.apply(base, ControlRecord::BaseParts { epoch: 1, base, parts: 3 });
        }
        for lost in newer.iter().cartesian_product(&older) {
            let cluster = MemoryCluster::default();
            let (host, anchors) = (cluster.host(), AnchorWatch::new("coordinator".into()));
            let present = Vec::from_iter(newer.iter().chain(&older).filter(|&key| key != lost.0 && key != lost.1));
            cluster.block_on(async {
                let control = Control::connect(&host).await.unwrap();
                let mut collector = GarbageCollector::new(&host, &control, &anchors);
                for (arrivals, trimmed) in [(present, 0), (vec![lost.0], 104)] {
                    for key in arrivals {
                        host.store.put(key, "".into()).await.unwrap();
                    }
                    collector.trim_updates(&state, Duration::ZERO).await.unwrap();
                    assert_eq!(collector.updates_trimmed, trimmed, "without {lost:?}");
                }
            });
        }
    }

    #[test]
    fn an_old_checkpoint_is_not_collected_while_every_kept_one_lacks_a_part() {
        let (epoch, mut state) = (checkpoint(1, 1, 1).epoch, ControlState::default());
        state.apply(1, ControlRecord::Claim(Arc::clone(&epoch)));
        for base in 1..=4 {
            state.apply(2 * base, ControlRecord::Checkpoint { epoch: 1, term: 0, base, head: base, cutoff: base });
            state.apply(2 * base + 1, ControlRecord::BaseParts { epoch: 1, base, parts: 2 });
        }
        let cluster = MemoryCluster::default();
        let (host, anchors) = (cluster.host(), AnchorWatch::new("coordinator".into()));
        cluster.block_on(async {
            let control = Control::connect(&host).await.unwrap();
            let first_parts = Vec::from_iter((1..=4).cartesian_product([Kind::Sequencer, Kind::Base(0, 0)]));
            for (arrivals, is_collected) in [(first_parts, false), (vec![(3, Kind::Base(0, 1))], true)] {
                for (barrier, kind) in arrivals {
                    host.store.put(&key(&epoch, barrier, kind), "".into()).await.unwrap();
                }
                let outcome = GarbageCollector::new(&host, &control, &anchors).collect(&state).await;
                let is_left = host.store.contains(&key(&epoch, 1, Kind::Sequencer)).await.unwrap();
                assert_eq!((outcome.is_ok(), is_left), (is_collected, !is_collected));
            }
        });
    }

    #[test]
    fn the_log_is_not_trimmed_while_one_object_is_in_every_checkpoint() {
        assert_eq!(trim_point(&[checkpoint(1, 1, 4)]), None);
        assert_eq!(trim_point(&[checkpoint(1, 4, 4), checkpoint(1, 1, 4)]), None);
        assert_eq!(trim_point(&[checkpoint(1, 7, 7), checkpoint(1, 4, 7), checkpoint(1, 1, 4)]), Some(104));
        assert_eq!(trim_point(&[checkpoint(2, 1, 1), checkpoint(1, 1, 4)]), Some(104));
    }
}
