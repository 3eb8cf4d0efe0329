//! The past, as files in a folder or on S3: snapshots of what was served, and cases. None of it changes a cluster.

pub mod case;
pub mod history;
pub mod snapshot;
pub mod threshold;

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tidewater_client::Status;
use tidewater_host::Store;
use tidewater_storage::{StoreSpec, open_store};

use super::backup::archive::persist;
use crate::settings::Written;

/// Where snapshots and cases are kept. Each file appears whole or not at all.
struct Place {
    name: Written<StoreSpec>,
    store: Arc<dyn Store>,
}

/// A place as a gateway takes it.
pub fn create_store(name: Written<StoreSpec>) -> Result<Arc<dyn Store>> {
    Ok(Place::create(name)?.store)
}

impl Place {
    /// The files name subscribers, so a new folder is private.
    fn create(name: Written<StoreSpec>) -> Result<Self> {
        if let StoreSpec::Folder(folder) = &*name {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(folder)
                .with_context(|| format!("cannot make {name}"))?;
        }
        Self::open(name)
    }

    fn open(name: Written<StoreSpec>) -> Result<Self> {
        ensure!(!matches!(&*name, StoreSpec::Folder(folder) if !folder.is_dir()), "there is no folder {name}");
        Ok(Self { store: open_store(&name, &tokio::runtime::Handle::current())?, name })
    }

    async fn put(&self, key: &str, file: Bytes) -> Result<()> {
        let outcome = persist(async || self.store.put(key, file.clone()).await).await;
        outcome.with_context(|| format!("cannot write {key} in {}", self.name))
    }

    async fn contains(&self, key: &str) -> Result<bool> {
        let outcome = persist(async || self.store.contains(key).await).await;
        outcome.with_context(|| format!("cannot look for {key} in {}", self.name))
    }

    /// Reads a file, and names it in any error of `parse`.
    async fn read<T>(&self, key: &str, parse: impl FnOnce(Bytes) -> Result<T>) -> Result<T> {
        let file = persist(async || self.store.get(key).await).await;
        file.map_err(Into::into).and_then(parse).with_context(|| format!("cannot read {key} in {}", self.name))
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        persist(async || self.store.list(folder).await).await.with_context(|| format!("cannot list {}", self.name))
    }
}

/// The names in SQL of the scoring program's `score` and `flagged`. A bare name is that of the first program that has it.
fn score_columns(status: &Status) -> [String; 2] {
    let program = status.programs.iter().find(|it| Some(&it.name) == status.score_program.as_ref());
    ["score", "flagged"].map(|column| {
        let own = program.filter(|it| it.columns.iter().any(|name| name == column));
        own.map_or(column.into(), |it| format!("{}_{column}", it.name))
    })
}
