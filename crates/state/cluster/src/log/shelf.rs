//! Stretches of the update log in a folder of the store. Each object is named for its first and last positions, and
//! for its bytes, which no listing tells. Earlier releases left those out.

use std::ops::RangeInclusive;

use bytes::Bytes;
use tidewater_host::{Entry, Store, StoreError};
use tidewater_model::Position;

use super::Segment;

/// Returns once the store has these records in the folder, and has given them back. They take so many bytes with their chunks.
pub(super) async fn put_segment(
    store: &dyn Store,
    folder: &str,
    segment: &Segment,
    bytes: usize,
) -> Result<(), StoreError> {
    let last = segment.first + segment.records.len() as Position - 1;
    put_checked(store, &format!("{folder}/{}-{last}.{bytes}", segment.first), segment.encode()).await
}

pub(super) async fn put_checked(store: &dyn Store, key: &str, object: Bytes) -> Result<(), StoreError> {
    store.put(key, object.clone()).await?;
    let is_sound = store.get(key).await? == object;
    is_sound.then_some(()).ok_or_else(|| StoreError::Unavailable(format!("{key} did not read back as it was written")))
}

/// Some consecutive records from `first` on, or none if no sound object in the folder has that one.
pub(super) async fn get(store: &dyn Store, folder: &str, first: Position) -> Result<Vec<Entry>, StoreError> {
    for key in store.list(folder).await? {
        if let Some(held) = positions_in(&key).filter(|held| held.contains(&first))
            && let Ok(Segment { records, .. }) = Segment::decode(*held.start(), &store.get(&key).await?)
        {
            let entries = held.zip(records).map(|(position, payload)| Entry { position, payload });
            return Ok(entries.filter(|entry| entry.position >= first).collect());
        }
    }
    Ok(Vec::new())
}

pub(super) fn positions_in(key: &str) -> Option<RangeInclusive<Position>> {
    let (first, last) = key.rsplit_once('/')?.1.split_once('-')?;
    Some(first.parse().ok()?..=last.split('.').next()?.parse().ok()?)
}

pub(super) fn bytes_in(key: &str) -> u64 {
    key.rsplit_once('.').and_then(|(_, bytes)| bytes.parse().ok()).unwrap_or(0)
}
