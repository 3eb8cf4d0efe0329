//! The store's calls, over one or more endpoints.

use std::future::ready;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::path::Path as Key;
use object_store::{GetOptions, ObjectMeta};
use tidewater_host::{Store, StoreError};
use tidewater_model::hash::checksum;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::drafts::Drafts;
use super::endpoints::{Endpoint, Endpoints, Read};
use super::transfer::{Uploader, download, in_time, unavailable};
use crate::reserve::Reserve;

pub(super) struct Objects {
    shared: Arc<Shared>,
    runtime: Handle,
}

struct Shared {
    endpoints: Endpoints,
    uploader: Uploader,
    disk: Option<Disk>,
}

/// What only a store in a folder has to look after.
pub(super) struct Disk {
    pub folder: PathBuf,
    pub reserve: Reserve,
    pub drafts: Arc<Drafts>,
}

impl Objects {
    pub fn over(endpoints: Vec<Endpoint>, disk: Option<Disk>, runtime: &Handle) -> Self {
        let shared = Shared { endpoints: Endpoints::new(endpoints), uploader: Uploader::default(), disk };
        Self { shared: Arc::new(shared), runtime: runtime.clone() }
    }

    /// Runs a call on the store's runtime, since the caller may be on none.
    async fn run<T, F>(&self, key: &str, call: impl FnOnce(Arc<Shared>, Key) -> F) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let call = self.runtime.spawn(call(Arc::clone(&self.shared), Key::from(key)));
        let _abort = AbortOnDrop(call.abort_handle());
        call.await.map_err(unavailable)?
    }

    async fn head(&self, key: &str) -> Result<ObjectMeta, StoreError> {
        self.run(key, |shared, key| async move {
            let begin = |store: Endpoint, key| async move { in_time(store.look(&key)).await };
            shared.endpoints.read((Read::Presence, &key), None, begin, |_, found| ready(Ok(found))).await
        })
        .await
    }

    async fn get_from(&self, first: Option<usize>, key: &str) -> Result<Bytes, StoreError> {
        self.run(key, |shared, key| async move {
            let begin = |store: Endpoint, key| async move { in_time(store.fetch(&key, GetOptions::default())).await };
            shared.endpoints.read((Read::Object, &key), first, begin, |store, found| download(store, &key, found)).await
        })
        .await
    }
}

impl Shared {
    async fn upload(&self, store: Endpoint, key: &Key, object: Bytes) -> Result<(), StoreError> {
        let (bytes, upload) = (object.len() as u64, self.uploader.put(&store, key, object));
        let Some(Disk { reserve, drafts, .. }) = &self.disk else { return upload.await };
        in_time(reserve.ensure_room(bytes)).await?;
        tokio::select! {
            outcome = upload => outcome,
            never = drafts.keep(key) => never,
        }
    }
}

/// Both looks go through one descriptor, which stays with its folder whatever is mounted or moved there meanwhile.
fn look_beside(folder: &Path, key: &Key, neighbour: &Key) -> std::io::Result<bool> {
    let folder = std::fs::File::open(folder)?;
    let look = |key: &Key| rustix::fs::statat(&folder, key.as_ref(), rustix::fs::AtFlags::empty());
    look(neighbour)?;
    match look(key) {
        Err(rustix::io::Errno::NOENT) => Ok(false),
        outcome => Ok(outcome.map(|_| true)?),
    }
}

/// A transfer may go on for long, and must not keep its share of the link once nobody wants it.
struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[async_trait]
impl Store for Objects {
    async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError> {
        let put = self.run(key, |shared, key| async move {
            shared.endpoints.write(&key, |store| shared.upload(store, &key, object.clone())).await
        });
        put.await.map_err(no_such_bucket)
    }

    async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
        self.get_from(None, key).await
    }

    async fn get_again(&self, key: &str, attempt: usize) -> Result<Bytes, StoreError> {
        self.get_from(Some(attempt), key).await
    }

    async fn size(&self, key: &str) -> Result<u64, StoreError> {
        Ok(self.head(key).await?.size)
    }

    async fn fingerprint(&self, key: &str) -> Result<Option<u64>, StoreError> {
        // A file's tag has its inode, which tells even a copy that keeps its time.
        let ObjectMeta { last_modified, e_tag, .. } = self.head(key).await?;
        let origin = self.shared.endpoints.name().to_owned() + &e_tag.unwrap_or_default();
        Ok(Some(checksum(last_modified.timestamp_micros() as u64, origin.as_bytes())))
    }

    async fn spare_bytes(&self) -> Option<u64> {
        let asking = self.run("", |shared, _| async move {
            let Some(disk) = &shared.disk else { return Ok(None) };
            in_time(async { Ok(disk.reserve.spare_bytes().await) }).await
        });
        asking.await.ok()?
    }

    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        match self.size(key).await {
            Err(StoreError::Missing(_)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    async fn contains_beside(&self, key: &str, neighbour: &str) -> Result<bool, StoreError> {
        let Some(folder) = self.shared.disk.as_ref().map(|disk| disk.folder.clone()) else {
            return self.contains(key).await;
        };
        let neighbour = Key::from(neighbour);
        self.run(key, |_, key| async move {
            let looking = tokio::task::spawn_blocking(move || look_beside(&folder, &key, &neighbour));
            in_time(async { Ok(looking.await?) }).await?.map_err(unavailable)
        })
        .await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let list = self.run(folder, |shared, folder| async move {
            let folder = &folder;
            shared.endpoints.list(folder, |store| async move { store.keys_under(folder).await }).await
        });
        list.await.map_err(no_such_bucket)
    }

    async fn delete(&self, key: &str) -> Result<(), StoreError> {
        let delete = self.run(key, |shared, key| async move {
            // Only a folder whose objects are collected is swept, since any other may have a user's files too.
            if let Some((disk, top)) = shared.disk.as_ref().zip(key.parts().next()) {
                tokio::spawn(Arc::clone(&disk.drafts).sweep(Key::from_iter([top])));
            }
            let key = &key;
            shared.endpoints.write(key, |store| async move { in_time(store.remove(key)).await }).await
        });
        match delete.await {
            Err(StoreError::Missing(_)) => Ok(()),
            outcome => outcome,
        }
    }
}

/// What "not found" means for a call that names no existing object.
fn no_such_bucket(error: StoreError) -> StoreError {
    match error {
        StoreError::Missing(_) => StoreError::Unavailable("its bucket does not exist".into()),
        other => other,
    }
}

#[cfg(test)]
mod tests;
