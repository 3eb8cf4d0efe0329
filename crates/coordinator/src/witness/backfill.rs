//! Copying to a witness's disk what it had to read before it could sync.
//!
//! A witness writes nothing until it has read as far as the others' anchors, which may be further than memory reaches.
//! It then keeps only the records' checksums. It reads those records again before its first sync, since every witness
//! may get a new disk in turn, and none may count on another's copy.

use tidewater_cluster::control::Control;
use tidewater_host::{Anchor, LogError, LogName, PerLog, RETRY_PAUSE, WitnessedRecord};
use tidewater_model::Position;
use tidewater_protocol::record_id::RecordId;

use super::{Followed, Known, Witness, disk, log_of, never_trimmed_after};
use crate::limits::witness_disk::BACKFILL_BYTES;

/// A record that has been read and not synced, without its payload.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Dropped {
    anchor: Anchor,
    checksum: u64,
}

impl Followed {
    /// Makes room for reading on.
    pub(super) fn drop_payloads(&mut self) {
        self.dropped.extend(std::mem::take(&mut self.unsynced).into_iter().map(
            |WitnessedRecord { anchor, payload }| Dropped {
                anchor,
                checksum: RecordId::new(anchor.position, &payload).checksum,
            },
        ));
        self.unsynced_bytes = 0;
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
    pub(super) fn resume_at(&mut self, ends: Anchor) {
        let mut anchors = self.dropped.iter().map(|it| it.anchor).chain(self.unsynced.iter().map(|it| it.anchor));
        if anchors.any(|anchor| anchor == ends) {
            self.note_written(ends.position);
        }
    }
}

impl Witness {
    /// Writes some of the dropped records of a log. The disk keeps its old `note`, so it vouches for nothing more.
    pub(super) async fn backfill(&self, control: &Control, log: LogName, note: &bytes::Bytes) {
        let host = control.host();
        let dropped = |index: usize| self.known.with(|known| known.logs[log].dropped.get(index).copied());
        let Some(first) = dropped(0) else { return };
        let mut reader = log_of(host, log).read_after(first.anchor.position - 1);
        let (mut records, mut bytes) = (PerLog::<Vec<WitnessedRecord>>::default(), 0);
        let mut done = first.anchor.position - 1;
        while let Some(Dropped { anchor, checksum }) = dropped(records[log].len())
            && anchor.position == done + 1
            && bytes < BACKFILL_BYTES
        {
            let has_changed = |known: &mut Known| (known.logs[log].dropped.front() != Some(&first)).then_some(None);
            match tidewater_host::race(async { Some(reader.next().await) }, self.known.until(has_changed)).await {
                // The follower has found a loss, and has started again.
                None => return,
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
            disk::append(host, records, note.clone()).await;
        }
        self.known.update(|known| known.logs[log].note_written(done));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidewater_host::{Host, MemoryCluster, race};
    use tidewater_protocol::anchor::LogRange;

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
        let ranges = PerLog { updates: LogRange::of(anchor), control: LogRange::empty(0) };
        witness.known.update(|known| known.require(ranges, "b"));
        let follow = |log| Follower { witness, control, log }.run();
        let serving = race(witness.keep_syncing(control, 0), race(follow(LogName::Updates), follow(LogName::Control)));
        race(witness.known.until(|known| is_stopped(known).then_some(())), async { drop(serving.await) }).await;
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
