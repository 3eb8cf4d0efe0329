//! A disk behind a system's cache. A power cut keeps any part of what was not synced, and a failed sync forgets that it
//! has anything to write.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewater_host::{Disk, DiskError};

use super::world::World;

/// Small, so that small writes tear.
const SECTOR_BYTES: usize = 32;

#[derive(Clone, Default)]
struct File {
    cached: Option<Vec<u8>>,
    durable: Option<Vec<u8>>,
    dirty: Vec<Range<usize>>,
    /// Offsets that have been harmed, and not written since.
    harmed: BTreeSet<usize>,
}

impl File {
    /// Writes out the dirty sectors that `survives` picks.
    fn write_out(&mut self, mut survives: impl FnMut() -> bool) {
        let Some(cached) = &self.cached else {
            self.durable.take_if(|_| survives());
            return;
        };
        if survives() {
            self.durable.get_or_insert_default().resize(cached.len(), 0);
        }
        let Some(durable) = &mut self.durable else { return };
        for range in self.dirty.drain(..) {
            let end = range.end.min(cached.len()).min(durable.len());
            for sector in (range.start..end).step_by(SECTOR_BYTES).filter(|_| survives()) {
                let sector = sector..end.min(sector + SECTOR_BYTES);
                durable[sector.clone()].copy_from_slice(&cached[sector.clone()]);
                self.harmed.retain(|offset| !sector.contains(offset));
            }
        }
        self.harmed.retain(|offset| *offset < cached.len());
    }
}

/// What a disk holds.
#[derive(Clone, Default)]
pub struct Contents(BTreeMap<String, File>);

impl Contents {
    pub fn drop_unsynced(&mut self) {
        self.0.values_mut().for_each(|file| (file.cached, file.dirty) = (file.durable.clone(), Vec::new()));
    }
}

pub struct State {
    pub contents: Contents,
    pub notes: BTreeMap<String, Bytes>,
    pub capacity: u64,
    /// The longest that a sync takes. The shortest is half of it.
    pub sync_time: Duration,
    /// How many of the next syncs fail.
    pub failing_syncs: u32,
    pub syncs: u64,
}

impl State {
    pub fn used(&self) -> u64 {
        self.contents.0.values().filter_map(|file| Some(file.cached.as_ref()?.len() as u64)).sum()
    }

    pub fn leave_free(&mut self, bytes: u64) {
        self.capacity = self.used() + bytes;
    }

    pub fn names(&self, suffix: &str) -> Vec<String> {
        let present = self.contents.0.iter().filter(|(name, file)| file.cached.is_some() && name.ends_with(suffix));
        present.map(|(name, _)| name.clone()).collect()
    }

    pub fn bytes_of(&self, name: &str) -> Option<Vec<u8>> {
        self.contents.0.get(name)?.cached.clone()
    }

    pub fn harm(&self) -> Vec<(&String, &usize)> {
        self.contents.0.iter().flat_map(|(name, file)| file.harmed.iter().map(move |offset| (name, offset))).collect()
    }

    /// Flips a bit. The offset wraps around.
    pub fn flip(&mut self, name: &str, offset: usize) {
        let file = self.contents.0.get_mut(name).unwrap();
        let Some(offset) = offset.checked_rem(file.cached.as_ref().unwrap().len()) else { return };
        for copy in [&mut file.cached, &mut file.durable].into_iter().flatten() {
            copy.get_mut(offset).into_iter().for_each(|byte| *byte ^= 4);
        }
        file.harmed.insert(offset);
    }

    pub fn lose(&mut self, name: &str) {
        self.contents.0.insert(name.into(), File { harmed: [0].into(), ..File::default() });
    }
}

pub struct SimDisk {
    world: Arc<World>,
    state: Mutex<State>,
}

impl SimDisk {
    pub fn new(world: Arc<World>) -> Arc<Self> {
        let (contents, notes) = Default::default();
        let state = State {
            contents,
            notes,
            capacity: 1 << 40,
            sync_time: Duration::from_millis(2),
            failing_syncs: 0,
            syncs: 0,
        };
        Arc::new(Self { world, state: Mutex::new(state) })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn cut_power(&self) {
        let mut state = self.state();
        state.notes.clear();
        state.contents.0.values_mut().for_each(|file| file.write_out(|| self.world.below(3) != 0));
        state.contents.drop_unsynced();
    }

    async fn change(&self, name: &str, change: impl FnOnce(&mut File)) -> Result<(), DiskError> {
        let sync_time = {
            let mut state = self.state();
            change(state.contents.0.entry(name.into()).or_default());
            state.sync_time / 2
        };
        self.world.sleep(sync_time + Duration::from_micros(self.world.below(sync_time.as_micros() as u64))).await;
        let mut state = self.state();
        let fails = state.failing_syncs > 0;
        (state.failing_syncs, state.syncs) = (state.failing_syncs.saturating_sub(1), state.syncs + 1);
        let file = state.contents.0.entry(name.into()).or_default();
        if fails {
            file.dirty.clear();
            return Err(DiskError("a sync has failed".into()));
        }
        // What lies behind a summary in its file is never read.
        if name.ends_with(".summary") && file.dirty.iter().any(|range| range.start == 0) {
            file.harmed.clear();
        }
        file.write_out(|| true);
        if file.cached.is_none() {
            state.contents.0.remove(name);
        }
        Ok(())
    }
}

#[async_trait]
impl Disk for SimDisk {
    async fn list(&self) -> Result<Vec<(String, u64)>, DiskError> {
        let length = |(name, file): (&String, &File)| Some((name.clone(), file.cached.as_ref()?.len() as u64));
        Ok(self.state().contents.0.iter().filter_map(length).collect())
    }

    async fn read(&self, name: &str, offset: u64, length: u64) -> Result<Bytes, DiskError> {
        self.world.sleep(Duration::from_micros(100)).await;
        let file = Bytes::from(self.state().bytes_of(name).unwrap_or_default());
        Ok(file.slice(file.len().min(offset as usize)..file.len().min((offset + length) as usize)))
    }

    async fn write(&self, name: &str, offset: u64, bytes: Bytes) -> Result<(), DiskError> {
        let range = offset as usize..offset as usize + bytes.len();
        let length = self.state().contents.0.get(name).and_then(|file| file.cached.as_ref()).map_or(0, Vec::len);
        if range.end.saturating_sub(length) as u64 > self.free_bytes().await? {
            return Err(DiskError("there is no space left".into()));
        }
        let write = |file: &mut File| {
            let cached = file.cached.get_or_insert_default();
            cached.resize(cached.len().max(range.end), 0);
            cached[range.clone()].copy_from_slice(&bytes);
            file.dirty.push(range);
        };
        self.change(name, write).await
    }

    async fn truncate(&self, name: &str, length: u64) -> Result<(), DiskError> {
        self.change(name, |file| file.cached.get_or_insert_default().resize(length as usize, 0)).await
    }

    async fn remove(&self, name: &str) -> Result<(), DiskError> {
        self.change(name, |file| file.cached = None).await
    }

    async fn free_bytes(&self) -> Result<u64, DiskError> {
        let state = self.state();
        Ok(state.capacity.saturating_sub(state.used()))
    }

    fn note(&self, name: &str) -> Option<Bytes> {
        self.state().notes.get(name).cloned()
    }

    fn set_note(&self, name: &str, note: &[u8]) {
        self.state().notes.insert(name.into(), Bytes::copy_from_slice(note));
    }
}
