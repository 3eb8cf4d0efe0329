//! Keeping a witness's records and anchors on its own disk.

use std::convert::Infallible;

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_host::{Anchor, Host, LogError, LogName, PerLog, WitnessSummary, WitnessedRecord};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Anchors, LogRange};
use tidewater_protocol::record_id::RecordId;

use super::chain::Chain;
use super::{Known, Witness, anchored_after};
use crate::limits::witness_disk::{BACKFILL_BYTES, BATCH_STEPS_MAX, FAILURE_PAUSE, SLICE_BYTES_MIN};

/// The disk has lost or changed what it had synced.
pub(super) struct Damaged;

impl Witness {
    /// Reads its anchors, and sets the disk aside if they do not bind this cluster. Returns whether the disk is one that
    /// it has used as this cluster's witness.
    pub(super) async fn read_disk(&self, control: &Control) -> bool {
        let host = control.host();
        let (found, is_empty) = loop {
            match host.witness.summary().await {
                Ok(summary) => break (Anchors::of_note(&summary.note), summary.note.is_empty()),
                Err(LogError::Unavailable(reason)) => pause_after_failure(host, &reason).await,
                Err(error) => {
                    tracing::warn!("this coordinator's disk is damaged, and counts as empty: {error}");
                    break (None, false);
                }
            }
        };
        let binding = found.filter(|anchors| control.read(|state| anchors.binds(state)));
        // The disk may be that of the cluster which has replaced these logs, and that still needs it.
        if found.is_some_and(|anchors| anchors.cluster.is_some() && !control.read(|state| anchors.is_of_cluster(state)))
        {
            self.await_current_logs(control).await;
        }
        while binding.is_none()
            && !is_empty
            && let Err(error) = host.witness.reset().await
        {
            pause_after_failure(host, &error.to_string()).await;
        }
        self.known.update(|known| known.on_disk = Some(binding.unwrap_or_default()));
        found.is_some_and(|anchors| control.read(|state| anchors.is_of_cluster(state)))
    }

    /// Syncs all that has been read since the last sync, so that writes which come together share one.
    pub(super) async fn keep_syncing(&self, control: &Control, losses_accepted: usize) -> Result<Infallible, Damaged> {
        let host = control.host();
        // After a start or a failure, the disk may have more than its anchors say.
        let mut is_in_doubt = true;
        let mut slice_bytes = slice_bytes_max(host);
        let batch_bytes_max = host.witness.step_bytes().max(SLICE_BYTES_MIN).saturating_mul(BATCH_STEPS_MAX);
        loop {
            let has_news = |known: &Known, log: LogName| {
                known.logs[log].chain.end() > known.on_disk.map_or(0, |anchors| anchors.ranges[log].until)
            };
            let is_due = |known: &Known| {
                known.is_sound() && known.is_current() && LogName::BOTH.iter().any(|&log| has_news(known, log))
            };
            let ends = self
                .known
                .until(|known| is_due(known).then(|| PerLog::from_fn(|log| known.logs[log].chain.end())))
                .await;
            self.known.with(|known| LogName::BOTH.map(|log| known.logs[log].drop_payloads_over(batch_bytes_max)));
            let has_dropped = |log: &LogName| self.known.with(|known| !known.logs[*log].dropped.is_empty());
            let has_backlog = LogName::BOTH.iter().any(has_dropped);
            if is_in_doubt || has_backlog {
                is_in_doubt = self.write_backlog(control, await_summary(host).await?, slice_bytes).await.is_err();
                if has_backlog {
                    self.known.with(|known| known.is_stuck = is_in_doubt && slice_bytes == SLICE_BYTES_MIN);
                }
                slice_bytes = (if is_in_doubt { slice_bytes / 4 } else { slice_bytes * 2 })
                    .clamp(SLICE_BYTES_MIN, slice_bytes_max(host));
                continue;
            }
            let (cluster, starts) =
                control.read(|state| (state.cluster(), PerLog::from_fn(|log| anchored_after(state, log, ends[log]))));
            let (ranges, records) = self.known.with(|known| {
                let ranges = PerLog::from_fn(|log| known.logs[log].chain.range_after(starts[log]));
                (ranges, PerLog::from_fn(|log| known.logs[log].unsynced.clone()))
            });
            let anchors = Anchors { cluster, losses_accepted, ranges };
            if append(host, records, anchors.note()).await.is_err() && await_summary(host).await?.note != anchors.note()
            {
                // A large batch may never fit, so it becomes a backlog.
                self.known.update(|known| LogName::BOTH.map(|log| known.logs[log].drop_payloads_over(SLICE_BYTES_MIN)));
                let is_small = !LogName::BOTH.iter().any(has_dropped);
                self.known.with(|known| known.is_stuck = is_small);
                is_in_doubt = true;
                continue;
            }
            self.known.update(|known| {
                (known.on_disk, known.remembered, known.is_stuck) = (Some(anchors), None, false);
                LogName::BOTH.into_iter().for_each(|log| known.logs[log].note_written(ranges[log].until));
            });
        }
    }
}

/// The most of a backlog that one sync writes. One needed record must not keep much of the disk from being freed.
pub(super) fn slice_bytes_max(host: &Host) -> usize {
    host.witness.step_bytes().clamp(SLICE_BYTES_MIN, BACKFILL_BYTES)
}

/// The records of this anchor, as the disk has them. Without them the chain is empty, and the log is read anew.
pub(super) async fn load_chain(host: &Host, log: LogName, anchor: LogRange) -> Chain {
    let empty = || Chain::after(Anchor { position: anchor.after, checksum: 0 });
    let mut chain = empty();
    while chain.end() < anchor.until {
        let records = host.witness.read_after(log, chain.end()).await.unwrap_or_default();
        if records.is_empty() {
            return empty();
        }
        for WitnessedRecord { anchor: Anchor { position, checksum }, payload } in records {
            let record = RecordId::new(position, &payload);
            let before = Anchor { position: position - 1, checksum: checksum.wrapping_sub(LogRange::of(record).sum) };
            if chain.end() == chain.start() {
                chain = Chain::after(before);
            }
            chain.skip_to_anchor(before);
            chain.push(record);
        }
    }
    chain
}

async fn await_summary(host: &Host) -> Result<WitnessSummary, Damaged> {
    loop {
        match host.witness.summary().await {
            Err(LogError::Unavailable(reason)) => pause_after_failure(host, &reason).await,
            outcome => return outcome.map_err(|_| Damaged),
        }
    }
}

/// Syncs these records, and this note of its anchors.
pub(super) async fn append(host: &Host, records: PerLog<Vec<WitnessedRecord>>, note: Bytes) -> Result<(), LogError> {
    let outcome = host.witness.append(records, note).await;
    if let Err(error) = &outcome {
        pause_after_failure(host, &error.to_string()).await;
    }
    outcome
}

async fn pause_after_failure(host: &Host, reason: &str) {
    tracing::warn!("this coordinator is no witness while its `dir` fails: {reason}");
    host.runtime.sleep(FAILURE_PAUSE).await;
}

/// How far each log is anchored.
pub(super) fn ends(anchors: &Anchors) -> PerLog<Position> {
    PerLog::from_fn(|log| anchors.ranges[log].until)
}
