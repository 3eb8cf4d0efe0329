//! Copying the records that lead up to a jump of stream time, or that an undo would replay, to the store. The log can then
//! be trimmed past them.
//!
//! The store's listing tells how far the copy has come, so any later coordinator goes on with it.

use bytes::Bytes;
use tidewater_cluster::chunk_copy;
use tidewater_cluster::log::{BeforeTimeJumps, Segment};
use tidewater_host::{Entry, Host, LogError, StoreError};
use tidewater_model::{BulkChunk, Position, Record};
use tidewater_protocol::control::{ControlState, Skips, WayBack};

use crate::limits::LOOK_LIMIT;
use crate::limits::time_jump_copier::{SEGMENT_BYTES, SEGMENTS_PER_RUN_MAX};

/// Goes on copying what a trim before `position` would take of any way back, and returns how far it is safe to trim.
pub(crate) async fn make_way_for_trim(host: &Host, state: &ControlState, mut position: Position) -> Position {
    for way in Vec::from_iter(state.ways_back().chain(state.way_back_to_undo_points(position - 1))) {
        if position <= way.starts[0] {
            continue;
        }
        let copier =
            Copier { host, copy: BeforeTimeJumps(state.cluster().unwrap_or_default()), skips: Skips::of(state) };
        // Until they are declared, the log may yet have other records there.
        let outcome = if state.declared().cutoff > way.last { copier.go_on(&way).await } else { Ok(false) };
        if let Err(error) = &outcome {
            tracing::warn!("could not trim the logs: the records that are to be kept cannot be copied: {error}");
        }
        if outcome != Ok(true) {
            position = way.starts[0];
        }
    }
    position
}

struct Copier<'a> {
    host: &'a Host,
    copy: BeforeTimeJumps,
    skips: Skips,
}

impl Copier<'_> {
    /// Returns whether the store now has all that is left of this way.
    async fn go_on(&self, way: &WayBack) -> Result<bool, LogError> {
        let stored = self.copy.list(&*self.host.store).await.map_err(unavailable)?;
        let (mut done, mut segments) = (way.starts[0], 0);
        while done < way.last && segments < SEGMENTS_PER_RUN_MAX {
            done = match stored.iter().find(|held| held.contains(&(done + 1))) {
                Some(held) => *held.end(),
                None => match self.copy_segment(done, way.last).await {
                    // The older checkpoints may have lost their records before the time jump came.
                    Err(LogError::Trimmed(_)) => way.starts.iter().copied().find(|&it| it > done).unwrap_or(way.last),
                    outcome => outcome.inspect(|_| segments += 1)?,
                },
            };
        }
        Ok(done >= way.last)
    }

    /// Copies some of the records between these positions, and returns the last.
    async fn copy_segment(&self, after: Position, last: Position) -> Result<Position, LogError> {
        let (store, mut reader) = (&*self.host.store, self.host.updates.read_after(after));
        let (mut segment, mut done, mut bytes) = (Segment { first: after + 1, records: Vec::new() }, after, 0);
        while done < last && bytes < SEGMENT_BYTES {
            let next = self.host.runtime.within(LOOK_LIMIT, reader.next()).await;
            let entry: Entry = next.ok_or_else(|| LogError::Unavailable("it is silent".into()))??;
            if let Ok(Record::Bulk(chunk)) = self.skips.decode(&entry).map(|it| it.record)
                && let Some(object) = self.read_chunk(entry.position, &chunk).await?
            {
                bytes += object.len();
                self.copy.put_chunk(store, entry.position, object).await.map_err(unavailable)?;
            }
            (done, bytes) = (entry.position, bytes + entry.payload.len());
            segment.records.push(entry.payload);
        }
        self.copy.put(store, &segment, bytes).await.map_err(unavailable)?;
        Ok(done)
    }

    /// `None` if it is lost already, which a backup will say.
    async fn read_chunk(&self, position: Position, chunk: &BulkChunk) -> Result<Option<Bytes>, LogError> {
        match self.host.store.get(&chunk.key(self.copy.0)).await {
            Ok(object) if chunk.check(&object).is_ok() => Ok(Some(object)),
            Err(outage @ StoreError::Unavailable(_)) => Err(unavailable(outage)),
            _ => chunk_copy::read(self.host, position, chunk).await,
        }
    }
}

#[expect(clippy::needless_pass_by_value, reason = "it is given to `map_err`")]
fn unavailable(error: StoreError) -> LogError {
    LogError::Unavailable(error.to_string())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_cluster::log::{Prefix, with_whole_log};
    use tidewater_host::MemoryCluster;
    use tidewater_protocol::control::{Chunks, ControlRecord, Declaration};
    use tidewater_protocol::epoch::Epoch;

    use super::*;

    #[test]
    fn the_log_is_trimmed_past_a_time_jump_only_once_the_store_has_all_that_is_left_of_the_way_back() {
        let saved = |base| ControlRecord::Checkpoint { epoch: 1, term: 0, base, head: base, cutoff: 10 * base };
        let declaration = Declaration { superstep: 1, cutoff: 50, log_checksum: 0, record_id: None };
        let records = [
            ControlRecord::Claim(Arc::new(Epoch::on_machines(["m"]))),
            saved(1),
            saved(2),
            ControlRecord::TimeJumpHold { cutoff: 45, time_jump: Some(45) },
            ControlRecord::Declare { epoch: 1, term: 0, declaration },
        ];
        let mut state = ControlState::default();
        records.into_iter().zip(1..).for_each(|(record, at)| state.apply(at, record));
        let cluster = MemoryCluster::default();
        let (host, payload) = (cluster.host(), Bytes::from(vec![7; SEGMENT_BYTES]));
        let trimmed_through = |collected| {
            let mut state = state.clone();
            state.apply(9, ControlRecord::Chunks(Chunks { generation: 0, collected }));
            with_whole_log(&host, move || Prefix::of(&state))
        };
        cluster.block_on(async {
            for _ in 0..50 {
                host.updates.append(payload.clone()).await.unwrap();
            }
            let host = trimmed_through(15);
            assert_eq!(make_way_for_trim(&host, &state, 50).await, 10, "one run does not copy it all");
            assert_eq!(make_way_for_trim(&host, &state, 50).await, 50);
            let host = trimmed_through(49);

            let mut reader = BeforeTimeJumps(state.cluster().unwrap()).read_after(&host, 20);
            for position in 21..45 {
                assert!(reader.next().await == Ok(Entry { position, payload: payload.clone() }), "at {position}");
            }
            assert!(matches!(reader.next().await, Err(LogError::Trimmed(_))));
        });
    }
}
