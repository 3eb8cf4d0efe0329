//! Where the contents of a backup come from.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, LocalBoxStream};
use tidewater_client::Client;
use tidewater_model::Position;

use super::archive::OBJECTS_AT_ONCE;

/// One position of the update log, as the cluster applies it.
pub struct Exported {
    /// The encoded record.
    pub record: Bytes,
    /// The chunk that the record names, if it does.
    pub object: Option<Bytes>,
}

/// A cluster's checkpoints, update log and indexes.
#[expect(async_fn_in_trait, reason = "its futures stay on one thread")]
pub trait Origin {
    /// An object of a checkpoint, or `None` if the store has lost it.
    async fn object(&self, key: &str) -> Result<Option<Bytes>>;

    /// The positions after `after`, in order, and at least up to `cutoff`.
    async fn log_after(&self, after: Position, cutoff: Position) -> Result<LocalBoxStream<'_, Result<Exported>>>;

    /// Gives `keep` each object of the imported files' indexes, with its name. Returns whether all could be read.
    async fn copy_indexes(&self, keep: impl AsyncFn(&str, Bytes) -> Result<()>) -> Result<bool>;

    /// The name of the region by which numbers are read. Only gateways' settings have it.
    async fn region(&self) -> Result<Option<String>>;
}

impl Origin for Client {
    async fn region(&self) -> Result<Option<String>> {
        Ok(self.region().await?)
    }

    async fn object(&self, key: &str) -> Result<Option<Bytes>> {
        match self.object(key).await {
            Err(tidewater_client::Error::Refused(problem)) if problem.status == 404 => Ok(None),
            stored => Ok(Some(stored?)),
        }
    }

    async fn log_after(&self, after: Position, cutoff: Position) -> Result<LocalBoxStream<'_, Result<Exported>>> {
        let log = self.log_after(after, cutoff).await.context("cannot read the log")?;
        let entries = stream::try_unfold(log, async |mut log| {
            let broken =
                "cannot read the log; if `tidewater status` names a damaged record, --up-to saves those before it";
            let entry = log.next_entry().await.context(broken)?;
            Ok(entry.map(|entry| (Exported { record: entry.bytes, object: entry.object }, log)))
        });
        Ok(entries.boxed_local())
    }

    /// They hold no update, and an importer notices one that is missing, damaged or of another version. So the backup is
    /// made without those that the cluster cannot give.
    async fn copy_indexes(&self, keep: impl AsyncFn(&str, Bytes) -> Result<()>) -> Result<bool> {
        let warn = |error| {
            eprintln!(
                "Not all indexes of imported files are in this backup: {error}. A cluster that is restored from it may \
                 ask for those files again."
            );
        };
        let Ok(names) = self.index_names().await.map_err(warn) else { return Ok(false) };
        let is_absent =
            |error: &_| matches!(error, tidewater_client::Error::Refused(it) if [400, 404].contains(&it.status));
        let fetch = async |name: String| (self.index_segment(&name).await, name);
        let mut segments = std::pin::pin!(stream::iter(names).map(fetch).buffer_unordered(OBJECTS_AT_ONCE));
        while let Some((object, name)) = segments.next().await {
            match object {
                Ok(object) => keep(&name, object).await?,
                // It has just left the window, or is no index.
                Err(error) if is_absent(&error) => warn(error),
                // Each of the others would use up the patience again.
                Err(error) => {
                    warn(error);
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

/// Whether a gateway has refused to give a part of the log because that has been trimmed.
pub fn is_trimmed(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(tidewater_client::Error::Refused(problem)) if problem.status == 410)
}
