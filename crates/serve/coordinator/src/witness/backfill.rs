//! Copying to a witness's disk what it had to read before it could sync.
//!
//! A witness writes nothing until it has read as far as the others' anchors, which may be further than memory reaches.
//! It then keeps only the records' checksums. It reads those records again before its first sync, since every witness
//! may get a new disk in turn, and none may count on another's copy.

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_host::{Anchor, Entry, LogError, LogName, PerLog, RETRY_PAUSE, Room, WitnessSummary, WitnessedRecord};
use tidewater_model::Position;
use tidewater_protocol::record_id::RecordId;

use super::{Followed, Known, Witness, anchored_after, disk, log_of, never_trimmed_after};
use crate::limits::witness_disk::ROOM_INTERVAL;
use crate::limits::witness_follower::LOOK_LIMIT;

/// A record that has been read and not synced, without its payload.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Dropped {
    anchor: Anchor,
    checksum: u64,
}

impl Followed {
    /// Leaves the unsynced records to be read again, if they have reached this size.
    pub(super) fn drop_payloads_over(&mut self, bytes: usize) {
        if self.unsynced_bytes < bytes {
            return;
        }
        self.dropped.extend(std::mem::take(&mut self.unsynced).into_iter().map(
            |WitnessedRecord { anchor, payload }| Dropped {
                anchor,
                checksum: RecordId::new(anchor.position, &payload).checksum,
            },
        ));
        self.unsynced_bytes = 0;
    }

    pub(super) fn first_unwritten(&self) -> Position {
        let first = self.dropped.front().map(|it| it.anchor).or(self.unsynced.first().map(|it| it.anchor));
        first.map_or(self.chain.end() + 1, |anchor| anchor.position)
    }

    /// Notes that nothing up to this position is left to be written.
    pub(super) fn note_written(&mut self, position: Position) {
        self.dropped.drain(..self.dropped.partition_point(|record| record.anchor.position <= position));
        if self.dropped.is_empty() {
            self.dropped.shrink_to_fit();
        }
        self.unsynced.retain(|record| record.anchor.position > position);
        self.unsynced_bytes = self.unsynced.iter().map(|record| record.payload.len()).sum();
    }

    /// Passes over what the disk has from a backfill that a restart cut short, if its copy `ends` with a record that
    /// has been read again. To write those twice would begin the copy anew.
    fn resume_at(&mut self, ends: Anchor) {
        let mut anchors = self.dropped.iter().map(|it| it.anchor).chain(self.unsynced.iter().map(|it| it.anchor));
        if anchors.any(|anchor| anchor == ends) {
            self.note_written(ends.position);
        }
    }
}

impl Witness {
    /// Writes a slice of the dropped records. The disk keeps its old note, so it vouches for nothing more.
    ///
    /// The control log goes first. A rebuild from this disk then knows of the newest checkpoints, so the updates that those
    /// stand in for can be left out or trimmed with no vote, for which this witness may itself be needed.
    pub(super) async fn write_backlog(
        &self,
        control: &Control,
        WitnessSummary { anchors, note }: WitnessSummary,
        slice_bytes: usize,
    ) -> Result<(), LogError> {
        let host = control.host();
        self.copy_records_before_leap(control, anchors.updates.position, &note).await?;
        self.known.update(|known| LogName::BOTH.map(|log| known.logs[log].resume_at(anchors[log])));
        let first_dropped = |log| self.known.with(|known| Some(known.logs[log].dropped.front()?.anchor.position));
        if first_dropped(LogName::Control).is_some() {
            return self.backfill(control, LogName::Control, &note, slice_bytes).await;
        }
        let Some(first) = first_dropped(LogName::Updates) else { return Ok(()) };
        let at_hand = self.known.with(|known| known.logs.control.unsynced.clone());
        if let Some(last) = at_hand.last().map(|last| last.anchor.position) {
            disk::append(host, PerLog { updates: Vec::new(), control: at_hand }, note.clone()).await?;
            self.known.update(|known| known.logs.control.note_written(last));
        }
        let (saved, end) = self.known.with(|known| (known.saved, known.logs.updates.chain.end()));
        let needless = control.read(|state| saved.min(anchored_after(state, LogName::Updates, end)));
        if first <= needless {
            self.known.update(|known| known.logs.updates.note_written(needless));
            return Ok(());
        }
        self.backfill(control, LogName::Updates, &note, slice_bytes).await?;
        // Trimming has to keep up.
        if host.witness.room() > Room::Ample && first < control.read(|it| it.witnessed_after(Room::Low, |_| true)) {
            host.runtime.sleep(ROOM_INTERVAL).await;
        }
        Ok(())
    }

    async fn backfill(
        &self,
        control: &Control,
        log: LogName,
        note: &Bytes,
        slice_bytes: usize,
    ) -> Result<(), LogError> {
        let host = control.host();
        let dropped = |index: usize| self.known.with(|known| known.logs[log].dropped.get(index).copied());
        let Some(first) = dropped(0) else { return Ok(()) };
        let mut reader = log_of(host, log).read_after(first.anchor.position - 1);
        let (mut records, mut bytes) = (PerLog::<Vec<WitnessedRecord>>::default(), 0);
        let mut done = first.anchor.position - 1;
        while let Some(Dropped { anchor, checksum }) = dropped(records[log].len())
            && anchor.position == done + 1
            && bytes < slice_bytes
        {
            let has_changed = |known: &mut Known| (known.logs[log].dropped.front() != Some(&first)).then_some(None);
            match tidewater_host::race(async { Some(reader.next().await) }, self.known.until(has_changed)).await {
                // The follower has found a loss, and has started again.
                None => return Ok(()),
                Some(Ok(entry)) if RecordId::new(anchor.position, &entry.payload).checksum == checksum => {
                    (bytes, done) = (bytes + entry.payload.len(), anchor.position);
                    records[log].push(WitnessedRecord { anchor, payload: entry.payload });
                    continue;
                }
                Some(Err(LogError::Unavailable(_))) => host.runtime.sleep(RETRY_PAUSE).await,
                Some(Err(LogError::Trimmed(_))) => {
                    done = anchor.position.max(control.read(|state| never_trimmed_after(state, log)));
                }
                Some(_) => {
                    tracing::warn!(
                        anchor.position,
                        "this coordinator keeps no copy of a record that has changed since it was read"
                    );
                    self.known.update(|known| known.logs[log].is_suspect |= log == LogName::Updates);
                    done = anchor.position;
                }
            }
            break;
        }
        if !records[log].is_empty() {
            disk::append(host, records, note.clone()).await?;
        }
        self.known.update(|known| known.logs[log].note_written(done));
        Ok(())
    }

    /// Writes the records from before a leap of stream time that lie between the disk's `end` and the first that this
    /// witness has read. No anchor covers them, so they get no running checksum.
    async fn copy_records_before_leap(&self, control: &Control, end: Position, note: &Bytes) -> Result<(), LogError> {
        let (host, Some(wanted)) = (control.host(), control.read(|state| state.records_before_leap())) else {
            return Ok(());
        };
        let last = self.known.with(|known| known.logs.updates.first_unwritten() - 1).min(*wanted.end());
        let mut done = end.max(wanted.start() - 1);
        while done < last {
            let (mut reader, mut updates, mut bytes) = (host.updates.read_after(done), Vec::new(), 0);
            while done < last && bytes < disk::slice_bytes_max(host) {
                match host.runtime.within(LOOK_LIMIT, reader.next()).await {
                    Some(Ok(Entry { position, payload })) => {
                        (bytes, done) = (bytes + payload.len(), position);
                        updates.push(WitnessedRecord { anchor: Anchor { position, checksum: 0 }, payload });
                    }
                    None | Some(Err(LogError::Unavailable(_))) => {
                        host.runtime.sleep(RETRY_PAUSE).await;
                        break;
                    }
                    // A rebuild then keeps the graph as of the checkpoint, and says so.
                    Some(Err(_)) => done = last,
                }
            }
            if !updates.is_empty() {
                disk::append(host, PerLog { updates, control: Vec::new() }, note.clone()).await?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidewater_host::{Host, MemoryCluster, race};
    use tidewater_protocol::anchor::LogRange;
    use tidewater_protocol::control::{ControlRecord, Declaration};
    use tidewater_protocol::epoch::Epoch;

    use super::super::follower::Follower;
    use super::*;
    use crate::limits::witness_follower::UNSYNCED_BYTES_MAX;

    const RECORD_BYTES: usize = 1 << 19;

    async fn append(host: &Host, records: usize) -> RecordId {
        let payload = Bytes::from(vec![7; RECORD_BYTES]);
        for _ in 1..records {
            host.updates.append(payload.clone()).await.unwrap();
        }
        RecordId::new(host.updates.append(payload.clone()).await.unwrap(), &payload)
    }

    /// Runs a witness that has heard of another's `anchor`, until it is `stopped`.
    async fn run(host: &Host, anchor: RecordId, is_stopped: impl Fn(&Known) -> bool) {
        let (control, witness) = (&Control::connect(host).await.unwrap(), &Witness::new(1, "a".into()));
        witness.read_disk(control).await;
        witness.look_for_replacement(control).await;
        let ranges = PerLog { updates: LogRange::of(anchor), control: LogRange::empty(0) };
        witness.known.update(|known| known.require(ranges, "b"));
        let follow = |log| Follower { witness, control, log }.run();
        let following = race(follow(LogName::Updates), follow(LogName::Control));
        let serving = race(witness.keep_syncing(control, 0).map(drop), following.map(drop));
        race(witness.known.until(|known| is_stopped(known).then_some(())), serving).await;
    }

    async fn run_until_synced(host: &Host, anchor: RecordId) {
        run(host, anchor, |known| known.on_disk.is_some_and(|it| it.ranges.updates.until == anchor.position)).await;
    }

    async fn copy(host: &Host) -> Vec<WitnessedRecord> {
        let mut copy: Vec<WitnessedRecord> = Vec::new();
        loop {
            let after = copy.last().map_or(0, |last| last.anchor.position);
            match host.witness.read_after(LogName::Updates, after).await.unwrap() {
                records if records.is_empty() => return copy,
                records => copy.extend(records),
            }
        }
    }

    #[test]
    fn a_new_disk_gets_the_records_that_lead_up_to_a_leap_and_not_those_that_checkpoints_hold_since() {
        let cluster = MemoryCluster::default();
        let host = cluster.host();
        let saved = |base| ControlRecord::Checkpoint { epoch: 1, term: 0, base, head: base, cutoff: 10 * base };
        let claim = ControlRecord::Claim(Epoch::on_machines(["m"]).into());
        let leap = ControlRecord::LeapHold { cutoff: 15, leap: Some(15) };
        cluster.block_on(async {
            for _ in 0..300 {
                host.updates.append("call".into()).await.unwrap();
            }
            let last = RecordId::new(300, b"call");
            let declaration = Declaration { superstep: 1, cutoff: 300, log_checksum: 0, record_id: Some(last) };
            for record in [claim, saved(1), leap, saved(29), ControlRecord::Declare { epoch: 1, term: 0, declaration }]
            {
                host.control.append(record.encode()).await.unwrap();
            }
            run_until_synced(&host, last).await;
            let positions = copy(&host).await.into_iter().map(|record| record.anchor.position);
            assert_eq!(Vec::from_iter(positions.filter(|&position| position < 200)), [11, 12, 13, 14]);
        });
    }

    #[test]
    fn a_witness_keeps_all_that_it_catches_up_on_with_a_new_disk_an_old_one_or_half_a_backfill() {
        for (has_old_disk, was_cut_short) in [(false, false), (true, false), (true, true)] {
            let cluster = MemoryCluster::default();
            let host = cluster.host();
            cluster.block_on(async {
                if has_old_disk {
                    run_until_synced(&host, append(&host, 64).await).await;
                }
                if was_cut_short {
                    let (next, summary) = (append(&host, 1).await, host.witness.summary().await.unwrap());
                    let checksum = summary.anchors.updates.checksum.wrapping_add(LogRange::of(next).sum);
                    let anchor = Anchor { position: next.position, checksum };
                    let updates = vec![WitnessedRecord { anchor, payload: vec![7; RECORD_BYTES].into() }];
                    host.witness.append(PerLog { updates, control: Vec::new() }, summary.note).await.unwrap();
                }
                let last = append(&host, UNSYNCED_BYTES_MAX / RECORD_BYTES * 5 / 2).await;
                run_until_synced(&host, last).await;
                let positions = Vec::from_iter(copy(&host).await.iter().map(|record| record.anchor.position));
                assert_eq!(positions, Vec::from_iter(1..=last.position));
            });
        }
    }
}
