//! Deleting what the update log keeps in the store: imports' chunks, and the records of a restore or from before a time jump.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_cluster::control::Control;
use tidewater_cluster::log::BeforeTimeJumps;
use tidewater_host::{Host, StoreError};
use tidewater_model::{Position, Record};
use tidewater_protocol::control::{Chunks, ControlRecord, ControlState};

use crate::CoordinatorError;
use crate::limits::LOOK_LIMIT;
use crate::limits::chunk_collector::{GENERATION_MAX, GENERATION_MIN};

#[derive(Default)]
pub(crate) struct ChunkCollector {
    /// The generation at the last look into the store, and when that was.
    looked: Option<(u64, Duration)>,
    /// The generations below the first number are closed, and none of their acknowledged chunks is logged after the
    /// second.
    closed: Option<(u64, Position)>,
    /// The last position that was to be trimmed, and that the log still gave.
    outlasted_trim: Position,
}

/// An object in the store, by its key.
struct Object<'a> {
    key: &'a str,
    generation: u64,
    is_marker: bool,
    digest: &'a str,
}

impl<'a> Object<'a> {
    fn of(key: &'a str) -> Option<Self> {
        let [_, _, generation, kind, digest] = Vec::from_iter(key.split('/'))[..] else { return None };
        Some(Self { key, generation: generation.parse().ok()?, is_marker: kind == "logged", digest })
    }
}

impl ChunkCollector {
    /// Looks into the store once in each generation's time. The log has been trimmed before the position `trimmed`.
    pub(crate) async fn run(
        &mut self,
        control: &Control,
        state: &ControlState,
        trimmed: Position,
    ) -> Result<(), CoordinatorError> {
        let (Some(cluster), Some(settings)) = (state.cluster(), state.cluster_settings()) else { return Ok(()) };
        self.make_trim_final(control, trimmed.saturating_sub(1)).await?;
        let (host, generation) = (control.host(), state.chunks().generation);
        let period = settings.trim_after.unwrap_or(GENERATION_MAX).clamp(GENERATION_MIN, GENERATION_MAX);
        let now = host.runtime.now();
        self.looked.take_if(|(then, _)| *then != generation);
        if now < self.looked.get_or_insert((generation, now)).1 + period {
            return Ok(());
        }
        let Ok(keys) = host.store.list(&format!("log/{cluster}")).await else { return Ok(()) };
        let objects = Vec::from_iter(keys.iter().filter_map(|key| Object::of(key)));
        let open = *state.chunks().open().start();

        // A store may list a new object late, so a marker has a further generation in which to show.
        let mut garbage = never_logged(&objects, open.saturating_sub(1));
        if let Some((below, end)) = self.closed.take_if(|(_, end)| *end < trimmed) {
            control.propose(&ControlRecord::Chunks(Chunks { generation, collected: end })).await?;
            garbage.extend(objects.iter().filter(|object| object.generation < below).map(|object| object.key));
        }
        // A rebuild reads the restored records where they are.
        let ways = state.ways_back().chain(state.way_back_to_undo_points(Position::MAX));
        if ways.map(|way| way.starts[0] + 1).fold(trimmed, Position::min) > state.restored_cutoff() {
            garbage.extend(keys.iter().filter(|key| key.contains("/restored/")).map(String::as_str));
        }
        let is_garbage = |key: &&str| control.read(|latest| BeforeTimeJumps(cluster).is_garbage(key, latest, trimmed));
        garbage.extend(keys.iter().map(String::as_str).filter(is_garbage));
        if let Err(error) = delete(host, &garbage).await {
            tracing::warn!("could not collect old imports: {error}");
        }

        let left = || objects.iter().filter(|object| !garbage.contains(object.key));
        let generation = generation + u64::from(left().any(|object| object.generation + 1 >= open));
        let chunks = Chunks { generation, ..state.chunks() };
        if chunks != state.chunks() {
            control.propose(&ControlRecord::Chunks(chunks)).await?;
        }
        let open = *chunks.open().start();
        if self.closed.is_none() && settings.trim_after.is_some() && left().any(|object| object.generation < open) {
            // Only an append proves where the log ends.
            self.closed = host.updates.append(Record::Advance(0).encode()).await.ok().map(|end| (open, end));
        }
        self.looked = Some((generation, host.runtime.now()));
        Ok(())
    }

    /// Has the records up to `last` count as trimmed for good, if the log has let go of them.
    ///
    /// A restart of Kafka can bring them back. Its copies are not compared behind a trim, so one may then serve a record
    /// that was never acknowledged. A log that trims a file at a time keeps the rest, which stays of use.
    async fn make_trim_final(&mut self, control: &Control, last: Position) -> Result<(), CoordinatorError> {
        let (host, chunks) = (control.host(), control.read(ControlState::chunks));
        if last <= chunks.collected.max(self.outlasted_trim) {
            return Ok(());
        }
        match host.runtime.within(LOOK_LIMIT, host.updates.read_after(last - 1).next()).await {
            Some(Ok(_)) => self.outlasted_trim = last,
            _ => control.propose(&ControlRecord::Chunks(Chunks { collected: last, ..chunks })).await?,
        }
        Ok(())
    }
}

/// The chunks of the generations below this one that have no marker.
fn never_logged<'a>(objects: &[Object<'a>], below: u64) -> BTreeSet<&'a str> {
    let markers = objects.iter().filter(|object| object.is_marker);
    let logged = BTreeSet::from_iter(markers.map(|marker| (marker.generation, marker.digest)));
    let is_unlogged = |it: &&Object<'_>| it.generation < below && !logged.contains(&(it.generation, it.digest));
    objects.iter().filter(is_unlogged).map(|chunk| chunk.key).collect()
}

pub(crate) async fn delete(host: &Host, keys: &BTreeSet<&str>) -> Result<(), StoreError> {
    for key in keys {
        host.store.delete(key).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewater_cluster::log::{Prefix, with_whole_log};
    use tidewater_host::LogError;
    use tidewater_model::{BulkChunk, Source};
    use tidewater_testkit::example_cluster;

    use super::*;

    #[test]
    fn a_logged_chunk_stays_until_the_log_is_trimmed_past_it_and_an_unlogged_one_only_until_it_cannot_be_logged() {
        let cluster = example_cluster(1);
        cluster.block_on(async {
            let control = Control::connect(&cluster.host()).await.unwrap();
            let (id, host) = (control.until(|state| state.cluster()).await.unwrap(), control.host());
            let logged = BulkChunk::pack(Source::new("import").unwrap(), 0, &[]).0;
            let unlogged = BulkChunk { digest: tidewater_model::hash::Digest::of(b"other"), ..logged.clone() };
            for key in [logged.key(id), logged.marker_key(id), unlogged.key(id)] {
                host.store.put(&key, "".into()).await.unwrap();
            }
            let mut collector = ChunkCollector::default();
            let mut stored_after = async |generations: u32, trimmed: Position| {
                for _ in 0..generations {
                    let state = control.read(ControlState::clone).assuming_trim_after(Duration::ZERO);
                    collector.run(&control, &state, trimmed).await.unwrap();
                    host.runtime.sleep(GENERATION_MIN).await;
                }
                let [logged, unlogged] = [logged.key(id), unlogged.key(id)];
                [host.store.contains(&logged).await.unwrap(), host.store.contains(&unlogged).await.unwrap()]
            };
            assert_eq!(stored_after(3, 0).await, [true, true]);
            assert_eq!(stored_after(9, 1).await, [true, false]);
            assert_eq!(stored_after(1, 2).await, [false, false]);
            assert_eq!(host.updates.read_after(0).next().await, Err(LogError::Trimmed(1)));
            assert_eq!(host.store.list("log").await.unwrap(), [""; 0]);
        });
    }

    #[test]
    fn records_that_return_after_a_trim_are_not_read() {
        let cluster = example_cluster(1);
        let mut trimmed = ControlState::default();
        trimmed.apply(1, ControlRecord::Chunks(Chunks { generation: 0, collected: 2 }));
        let before_restart = with_whole_log(&cluster.host(), move || Prefix::of(&trimmed));
        cluster.block_on(async {
            let control = Control::connect(&before_restart).await.unwrap();
            let state = control.until(|state| state.cluster_settings().map(|_| state.clone())).await.unwrap();
            for _ in 0..3 {
                control.host().updates.append(Record::Advance(0).encode()).await.unwrap();
            }
            ChunkCollector::default().run(&control, &state, 3).await.unwrap();

            let after_restart = Control::connect(&cluster.host()).await.unwrap();
            assert_eq!(after_restart.host().updates.read_after(1).next().await, Err(LogError::Trimmed(2)));
            assert!(after_restart.host().updates.read_after(2).next().await.is_ok());
        });
    }
}
