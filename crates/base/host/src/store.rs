//! Immutable objects by name.

use async_trait::async_trait;
use bytes::Bytes;

/// Why a store did not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// There is no object of this name.
    #[error("the store has no object {0}")]
    Missing(String),
    /// Worth trying again.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
}

/// Immutable objects under names like `a/b/c`. Every call fails if the store falls silent. Callers bring their own checksums.
#[async_trait]
pub trait Store: Send + Sync {
    /// Returns once the object is saved. Nobody ever sees half of it.
    async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError>;

    /// The whole object.
    async fn get(&self, key: &str) -> Result<Bytes, StoreError>;

    /// The same, for a caller that did not believe the last answer. A store with several endpoints begins each
    /// `attempt` at another.
    async fn get_again(&self, key: &str, _attempt: usize) -> Result<Bytes, StoreError> {
        self.get(key).await
    }

    /// Whether there is such an object, without reading it.
    async fn contains(&self, key: &str) -> Result<bool, StoreError>;

    /// The same, but a store that can be exchanged between two looks, as a folder can, fails unless the place in which it
    /// looks has the `neighbour` too.
    async fn contains_beside(&self, key: &str, _neighbour: &str) -> Result<bool, StoreError> {
        self.contains(key).await
    }

    /// An object's size in bytes. A store that can tell it without reading the object does so.
    async fn size(&self, key: &str) -> Result<u64, StoreError> {
        Ok(self.get(key).await?.len() as u64)
    }

    /// A hash of when and where an object was written, which a copy of it does not share. `None` if the store cannot tell.
    async fn fingerprint(&self, _key: &str) -> Result<Option<u64>, StoreError> {
        Ok(None)
    }

    /// How many more bytes it would take, if it can tell.
    async fn spare_bytes(&self) -> Option<u64> {
        None
    }

    /// The full names of all objects under `folder`, at any depth, in any order.
    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError>;

    /// Removes an object, if it is there.
    async fn delete(&self, key: &str) -> Result<(), StoreError>;
}
