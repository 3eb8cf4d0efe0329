//! Rereading a witness's disk, slowly and for ever, and filling its gaps from the logs while those still have the records.

use std::convert::Infallible;
use std::ops::RangeInclusive;

use tidewater_cluster::control::Control;
use tidewater_host::{Anchor, Entry, LogError, LogName, Room, WitnessedRecord};
use tidewater_model::Position;
use tidewater_protocol::anchor::LogRange;
use tidewater_protocol::control::{ControlState, ReplicaState};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::record_id::RecordId;

use super::{Witness, log_of, never_trimmed_after};
use crate::limits::witness_follower::LOOK_LIMIT;
use crate::limits::witness_scrubbing::{PATCH_BYTES, PAUSE_MAX, PAUSE_MIN, PAUSE_PER_PASS, REST_PER_READ};

impl Witness {
    pub(super) async fn keep_scrubbing(&self, control: &Control) -> Result<Infallible, ControlError> {
        let runtime = &control.host().runtime;
        loop {
            let anchors = self.known.until(|known| known.on_disk.filter(|_| known.is_sound())).await;
            let began = runtime.now();
            for log in LogName::BOTH {
                // A failure is left to the next pass.
                drop(self.scrub(control, log, anchors.ranges[log].until).await);
            }
            runtime.sleep(((runtime.now() - began) * PAUSE_PER_PASS).clamp(PAUSE_MIN, PAUSE_MAX)).await;
        }
    }

    async fn scrub(&self, control: &Control, log: LogName, end: Position) -> Result<(), LogError> {
        let host = control.host();
        let needed_after = |last: Anchor| control.read(|state| next_needed(state, log, last.position + 1..=end));
        let mut last = Anchor::default();
        while let Some(needed) = needed_after(last) {
            let began = host.runtime.now();
            let found = host.witness.read_after(log, needed.start() - 1).await?;
            let mut anchors = Vec::from_iter(found.into_iter().map(|record| record.anchor));
            let rest = (host.runtime.now() - began) * REST_PER_READ;
            if anchors.is_empty() {
                anchors.push(Anchor { position: end + 1, checksum: 0 });
            }
            for next in anchors {
                // What is needed is looked up anew, since a trim may have made the gap.
                while next.position > last.position + 1
                    && let Some(gap) = needed_after(last).filter(|gap| *gap.start() < next.position)
                {
                    let before = Anchor { position: gap.start() - 1, ..last };
                    last = self.fill_gap(control, log, before, *gap.end().min(&(next.position - 1))).await?;
                }
                last = next;
            }
            if !rest.is_zero() {
                host.runtime.sleep(rest.min(PAUSE_MIN)).await;
            }
        }
        Ok(())
    }

    /// Copies some of the records after `last` and up to `end` from the log, and returns how far it has come.
    async fn fill_gap(
        &self,
        control: &Control,
        log: LogName,
        mut last: Anchor,
        end: Position,
    ) -> Result<Anchor, LogError> {
        let host = control.host();
        let is_saved = last.position < control.read(|state| never_trimmed_after(state, log));
        if host.witness.room() > if is_saved { Room::Ample } else { Room::Low } {
            return Ok(Anchor { position: end, ..last });
        }
        let (mut reader, mut records, mut bytes) = (log_of(host, log).read_after(last.position), Vec::new(), 0);
        while last.position < end && bytes < PATCH_BYTES {
            let silence = || Err(LogError::Unavailable("the log is silent".into()));
            let passed = match host.runtime.within(LOOK_LIMIT, reader.next()).await.unwrap_or_else(silence) {
                Ok(Entry { position, payload }) => {
                    let checksum = last.checksum.wrapping_add(LogRange::of(RecordId::new(position, &payload)).sum);
                    (last, bytes) = (Anchor { position, checksum }, bytes + payload.len());
                    records.push(WitnessedRecord { anchor: last, payload });
                    continue;
                }
                Err(error @ LogError::Unavailable(_)) => return Err(error),
                Err(LogError::Trimmed(_)) => control.read(|state| never_trimmed_after(state, log)),
                Err(_) => 0,
            };
            last.position = passed.clamp(last.position + 1, end);
            break;
        }
        if self.is_sound() && !records.is_empty() {
            host.witness.fill_gap(log, records).await?;
        }
        Ok(last)
    }
}

/// The first stretch `among` these positions that a rebuild may need, and that no witness trims however full its disk.
fn next_needed(
    state: &ControlState,
    log: LogName,
    among: RangeInclusive<Position>,
) -> Option<RangeInclusive<Position>> {
    let fallback = |it: &ReplicaState| it.fallback_cutoff(|_| true).or(it.checkpoints.last().map(|last| last.cutoff));
    let (after, before_leap) = match log {
        LogName::Control => (state.snapshot_position(), None),
        LogName::Updates => {
            let saved = state.carrying_replicas().filter_map(fallback).min().unwrap_or(0);
            (saved.max(state.restored_cutoff()), state.records_before_leap())
        }
    };
    let needed = before_leap.into_iter().chain([after + 1..=Position::MAX]);
    let overlaps = needed.map(|it| *it.start().max(among.start())..=*it.end().min(among.end()));
    overlaps.filter(|overlap| !overlap.is_empty()).min_by_key(|overlap| *overlap.start())
}
