//! Records of the update log that a witness has moved to the store, because its disk was too full to sync anything.

use tidewater_host::{Entry, Store, StoreError};
use tidewater_model::{ClusterId, Position};
use tidewater_protocol::anchor::Anchors;

use super::shelf::{self, positions_in};
use super::{BeforeLeaps, Segment};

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
        shelf::put_segment(store, &self.folder(), segment).await
    }

    /// Some consecutive records from `first` on, or none if no sound object has that one. The records from before a leap
    /// count too, since a witness on a new disk may have found them trimmed.
    pub async fn get(self, store: &dyn Store, first: Position) -> Result<Vec<Entry>, StoreError> {
        let entries = shelf::get(store, &self.folder(), first).await?;
        if entries.is_empty() { BeforeLeaps(self.cluster).get(store, first).await } else { Ok(entries) }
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
