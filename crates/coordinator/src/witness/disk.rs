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
use crate::limits::witness_disk::FAILURE_PAUSE;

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
        let mut is_first = true;
        loop {
            let has_news = |known: &Known, log: LogName| {
                known.logs[log].chain.end() > known.on_disk.map_or(0, |anchors| anchors.ranges[log].until)
            };
            let is_due = |known: &Known| known.is_sound() && LogName::BOTH.iter().any(|&log| has_news(known, log));
            let ends = self
                .known
                .until(|known| is_due(known).then(|| PerLog::from_fn(|log| known.logs[log].chain.end())))
                .await;
            let has_dropped = |log: &LogName| self.known.with(|known| !known.logs[*log].dropped.is_empty());
            if std::mem::take(&mut is_first) || LogName::BOTH.iter().any(has_dropped) {
                let WitnessSummary { anchors, note } = await_summary(host).await?;
                self.copy_records_before_leap(control, anchors.updates.position, &note).await?;
                for log in LogName::BOTH {
                    self.known.update(|known| known.logs[log].resume_at(anchors[log]));
                    self.backfill(control, log, &note).await?;
                }
                continue;
            }
            let (cluster, starts) =
                control.read(|state| (state.cluster(), PerLog::from_fn(|log| anchored_after(state, log, ends[log]))));
            let (ranges, records) = self.known.with(|known| {
                let ranges = PerLog::from_fn(|log| known.logs[log].chain.range_after(starts[log]));
                (ranges, PerLog::from_fn(|log| known.logs[log].unsynced.clone()))
            });
            let anchors = Anchors { cluster, losses_accepted, ranges };
            append(host, records, anchors.note()).await?;
            self.known.update(|known| {
                (known.on_disk, known.remembered) = (Some(anchors), None);
                LogName::BOTH.into_iter().for_each(|log| known.logs[log].note_written(ranges[log].until));
            });
        }
    }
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
            if chain.end() == chain.start() {
                let before = checksum.wrapping_sub(LogRange::of(record).sum);
                chain = Chain::after(Anchor { position: position - 1, checksum: before });
            }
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

/// Returns once the disk has these records, and this note of its anchors.
pub(super) async fn append(host: &Host, records: PerLog<Vec<WitnessedRecord>>, note: Bytes) -> Result<(), Damaged> {
    let has_them = |summary: &WitnessSummary| {
        LogName::BOTH.iter().all(|&log| records[log].last().is_none_or(|last| last.anchor == summary.anchors[log]))
    };
    while let Err(error) = host.witness.append(records.clone(), note.clone()).await {
        pause_after_failure(host, &error.to_string()).await;
        match host.witness.summary().await {
            Ok(summary) if summary.note == note && has_them(&summary) => break,
            Err(LogError::Untrustworthy(_)) => return Err(Damaged),
            _ => {}
        }
    }
    Ok(())
}

async fn pause_after_failure(host: &Host, reason: &str) {
    tracing::warn!("this coordinator is no witness while its `dir` fails: {reason}");
    host.runtime.sleep(FAILURE_PAUSE).await;
}

/// How far each log is anchored.
pub(super) fn ends(anchors: &Anchors) -> PerLog<Position> {
    PerLog::from_fn(|log| anchors.ranges[log].until)
}
