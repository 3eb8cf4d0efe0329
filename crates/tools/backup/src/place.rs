//! The folder or bucket that holds snapshots and cases.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tidewater_host::Store;
use tidewater_past::SavedFile;
use tidewater_settings::Written;
use tidewater_storage::{StoreSpec, open_store};

use crate::archive::persist;

/// Where snapshots and cases are kept. Each file appears whole or not at all.
pub struct Place {
    /// As the user wrote it.
    pub name: Written<StoreSpec>,
    /// Its files.
    pub store: Arc<dyn Store>,
}

/// A place as a gateway takes it.
pub fn create_store(name: Written<StoreSpec>) -> Result<Arc<dyn Store>> {
    Ok(Place::create(name)?.store)
}

impl Place {
    /// The files name subscribers, so a new folder is private.
    pub fn create(name: Written<StoreSpec>) -> Result<Self> {
        if let StoreSpec::Folder(folder) = &*name {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(folder)
                .with_context(|| format!("cannot make {name}"))?;
        }
        Self::open(name)
    }

    /// A place that exists already.
    pub fn open(name: Written<StoreSpec>) -> Result<Self> {
        ensure!(!matches!(&*name, StoreSpec::Folder(folder) if !folder.is_dir()), "there is no folder {name}");
        Ok(Self { store: open_store(&name, &tokio::runtime::Handle::current())?, name })
    }

    /// Writes a file.
    pub async fn put(&self, key: &str, file: Bytes) -> Result<()> {
        let outcome = persist(async || self.store.put(key, file.clone()).await).await;
        outcome.with_context(|| format!("cannot write {key} in {}", self.name))
    }

    /// Whether it has this file.
    pub async fn contains(&self, key: &str) -> Result<bool> {
        let outcome = persist(async || self.store.contains(key).await).await;
        outcome.with_context(|| format!("cannot look for {key} in {}", self.name))
    }

    /// Reads and checks a file, and names it in any error of `parse`.
    pub async fn read<T>(&self, key: &str, parse: impl FnOnce(SavedFile) -> Result<T>) -> Result<T> {
        let file = persist(async || self.store.get(key).await).await.map_err(Into::into);
        let parsed = file.and_then(|file| SavedFile::check(key, file)).and_then(parse);
        parsed.with_context(|| format!("cannot read {key} in {}", self.name))
    }

    /// The keys in one of its folders.
    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        persist(async || self.store.list(folder).await).await.with_context(|| format!("cannot list {}", self.name))
    }
}
