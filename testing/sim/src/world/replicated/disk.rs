//! A voter's disk, which loses or tears in a power cut whatever has not been synced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use tidewater_host::{Disk, DiskError};

use crate::world::World;

const SYNC_TIMES: (Duration, Duration) = (Duration::from_micros(50), Duration::from_millis(4));
/// Far smaller than a real sector, so that small records are torn too.
const SECTOR_BYTES: usize = 32;

/// Each file, by its name.
pub(crate) type Files = BTreeMap<String, Vec<u8>>;

/// The disk itself, with the memory of its machine. Faults change it while its voter is down.
#[derive(Default)]
pub(crate) struct SeatDisk {
    /// As a process sees them.
    pub files: Files,
    /// What the disk really has of each file that has been changed and not yet synced. `None` is nothing.
    unsynced: BTreeMap<String, Option<Vec<u8>>>,
    notes: BTreeMap<String, Bytes>,
    pub is_full: bool,
    /// `None` is without end.
    pub size: Option<u64>,
}

impl SeatDisk {
    pub(crate) fn bytes(&self) -> u64 {
        self.files.values().map(|file| file.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        if self.is_full { 0 } else { self.size.map_or(u64::MAX, |size| size.saturating_sub(self.bytes())) }
    }

    /// Returns how many files have lost something.
    pub(crate) fn cut_power(&mut self, rng: &mut Rng) -> u64 {
        self.notes.clear();
        let mut harmed = 0;
        for (name, old) in std::mem::take(&mut self.unsynced) {
            let new = self.files.remove(&name);
            let left = match (rng.u8(..3), old, &new) {
                (0, _, new) => new.clone(),
                (1, old, Some(new)) => Some(tear(&old.unwrap_or_default(), new, rng)),
                (_, old, _) => old,
            };
            harmed += u64::from(left != new);
            self.files.extend(left.map(|bytes| (name, bytes)));
        }
        harmed
    }

    /// Gives it other files, and leaves the machine's memory as it is.
    pub(crate) fn replace(&mut self, files: Files) {
        (self.files, self.unsynced) = (files, BTreeMap::new());
    }
}

/// Each sector is the old one or the new.
fn tear(old: &[u8], new: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut torn = old.to_vec();
    torn.resize(rng.usize(old.len().min(new.len())..=old.len().max(new.len())), 0);
    for (sector, written) in torn.chunks_mut(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES)).filter(|_| rng.bool()) {
        sector.iter_mut().zip(written).for_each(|(byte, written)| *byte = *written);
    }
    torn
}

/// One run's way to its disk.
pub(super) struct DiskClient {
    pub world: Arc<World>,
    pub disk: Arc<Mutex<SeatDisk>>,
}

impl DiskClient {
    async fn change(&self, name: &str, change: impl FnOnce(Vec<u8>) -> Option<Vec<u8>>) -> Result<(), DiskError> {
        {
            let mut disk = self.disk.lock();
            let free = disk.free_bytes();
            let SeatDisk { files, unsynced, .. } = &mut *disk;
            let old = files.get(name).cloned();
            let new = change(old.clone().unwrap_or_default());
            let [before, after] = [&old, &new].map(|file| file.as_ref().map(|bytes| bytes.len() as u64));
            if after > before && after.unwrap_or(0) - before.unwrap_or(0) >= free {
                return Err(DiskError(crate::world::NO_SPACE.into()));
            }
            unsynced.entry(name.into()).or_insert(old);
            files.remove(name);
            files.extend(new.map(|bytes| (name.into(), bytes)));
        }
        self.world.sleep_between(SYNC_TIMES.0, SYNC_TIMES.1).await;
        self.disk.lock().unsynced.remove(name);
        Ok(())
    }
}

#[async_trait]
impl Disk for DiskClient {
    async fn list(&self) -> Result<Vec<(String, u64)>, DiskError> {
        Ok(self.disk.lock().files.iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }

    async fn read(&self, name: &str, offset: u64, length: u64) -> Result<Bytes, DiskError> {
        let disk = self.disk.lock();
        let rest = disk.files.get(name).and_then(|bytes| bytes.get(offset as usize..)).unwrap_or_default();
        Ok(Bytes::copy_from_slice(&rest[..rest.len().min(length as usize)]))
    }

    async fn write(&self, name: &str, offset: u64, bytes: Bytes) -> Result<(), DiskError> {
        let place = offset as usize..offset as usize + bytes.len();
        self.change(name, |mut file| {
            file.resize(file.len().max(place.end), 0);
            file[place].copy_from_slice(&bytes);
            Some(file)
        })
        .await
    }

    async fn truncate(&self, name: &str, length: u64) -> Result<(), DiskError> {
        self.change(name, |mut file| {
            file.resize(length as usize, 0);
            Some(file)
        })
        .await
    }

    async fn remove(&self, name: &str) -> Result<(), DiskError> {
        self.change(name, |_| None).await
    }

    async fn free_bytes(&self) -> Result<u64, DiskError> {
        Ok(self.disk.lock().free_bytes())
    }

    fn note(&self, name: &str) -> Option<Bytes> {
        self.disk.lock().notes.get(name).cloned()
    }

    fn set_note(&self, name: &str, note: &[u8]) {
        self.disk.lock().notes.insert(name.into(), Bytes::copy_from_slice(note));
    }
}
