//! The requests that one endpoint of a store answers.

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path as Key;
use object_store::{GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, Result};
use tidewater_host::StoreError;

use super::transfer::in_time;

#[async_trait]
pub(super) trait Server: Send + Sync {
    async fn look(&self, key: &Key) -> Result<ObjectMeta>;

    async fn fetch(&self, key: &Key, options: GetOptions) -> Result<GetResult>;

    async fn save(&self, key: &Key, object: Bytes) -> Result<()>;

    async fn remove(&self, key: &Key) -> Result<()>;

    /// A listing may take any time, as long as the server does not fall silent.
    async fn keys_under(&self, folder: &Key) -> Result<Vec<String>, StoreError>;

    /// What tells its objects from copies that have kept their times and tags.
    fn name(&self) -> &str {
        ""
    }
}

#[async_trait]
impl<T: ObjectStore> Server for T {
    async fn look(&self, key: &Key) -> Result<ObjectMeta> {
        self.head(key).await
    }

    async fn fetch(&self, key: &Key, options: GetOptions) -> Result<GetResult> {
        self.get_opts(key, options).await
    }

    async fn save(&self, key: &Key, object: Bytes) -> Result<()> {
        self.put(key, object.into()).await.map(drop)
    }

    async fn remove(&self, key: &Key) -> Result<()> {
        self.delete(key).await
    }

    async fn keys_under(&self, folder: &Key) -> Result<Vec<String>, StoreError> {
        let (mut objects, mut keys) = (self.list(Some(folder)), Vec::new());
        while let Some(object) = in_time(objects.try_next()).await? {
            keys.push(object.location.into());
        }
        Ok(keys)
    }
}
