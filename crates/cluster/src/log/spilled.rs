//! Records of the update log that a witness has moved to the store, because its disk was too full to sync anything.

use std::ops::RangeInclusive;

use tidewater_host::{Entry, Store, StoreError};
use tidewater_model::{ClusterId, Position};
use tidewater_protocol::anchor::Anchors;

use super::Segment;

const FOLDER: &str = "spilled";

/// The spilled records of one history. Accepting a loss begins another.
#[derive(Clone, Copy)]
pub struct Spilled {
    cluster: ClusterId,
    losses_accepted: usize,
}

impl Spilled {
    /// Those of the witnesses that have such anchors.
    pub fn of(anchors: &Anchors) -> Option<Self> {
        Some(Self { cluster: anchors.cluster?, losses_accepted: anchors.losses_accepted })
    }

    /// Returns once the store has these records, and has given them back.
    pub async fn put(self, store: &dyn Store, segment: &Segment) -> Result<(), StoreError> {
        let last = segment.first + segment.records.len() as Position - 1;
        let (key, object) = (format!("{}/{}-{last}", self.folder(), segment.first), segment.encode());
        store.put(&key, object.clone()).await?;
        let is_sound = store.get(&key).await? == object;
        is_sound
            .then_some(())
            .ok_or_else(|| StoreError::Unavailable(format!("{key} did not read back as it was written")))
    }

    /// Some consecutive records from `first` on, or none if no sound object has that one.
    pub async fn get(self, store: &dyn Store, first: Position) -> Result<Vec<Entry>, StoreError> {
        for key in store.list(&self.folder()).await? {
            if let Some(held) = positions_in(&key).filter(|held| held.contains(&first))
                && let Ok(Segment { records, .. }) = Segment::decode(*held.start(), &store.get(&key).await?)
            {
                let entries = held.zip(records).map(|(position, payload)| Entry { position, payload });
                return Ok(entries.filter(|entry| entry.position >= first).collect());
            }
        }
        Ok(Vec::new())
    }

    /// The keys of a cluster's objects that have only records before `saved`.
    pub async fn keys_before(
        store: &dyn Store,
        cluster: ClusterId,
        saved: Position,
    ) -> Result<Vec<String>, StoreError> {
        let mut keys = store.list(&format!("{FOLDER}/{cluster}")).await?;
        keys.retain(|key| positions_in(key).is_some_and(|held| *held.end() < saved));
        Ok(keys)
    }

    fn folder(self) -> String {
        format!("{FOLDER}/{}/{}", self.cluster, self.losses_accepted)
    }
}

fn positions_in(key: &str) -> Option<RangeInclusive<Position>> {
    let (first, last) = key.rsplit_once('/')?.1.split_once('-')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}
