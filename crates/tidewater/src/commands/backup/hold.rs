//! Keeping a cluster's checkpoints from being collected, and downloading one.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Hold, HoldEnd};
use tidewater_model::Position;
use tidewater_protocol::control::{Checkpoint, Held};
use tidewater_worker::checkpoint::portable;

use super::origin::Origin;

/// Far shorter than the time after which a coordinator ends a hold.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
const DOWNLOADS_AT_ONCE: usize = 8;

/// Does `work` under a hold. If that makes a backup, `backed_up` gives its cutoff, and the cluster is told.
pub async fn holding<T>(
    client: &Client,
    backed_up: Option<fn(&T) -> Position>,
    work: impl AsyncFnOnce(Held) -> Result<T>,
) -> Result<T> {
    let id = getrandom::u64()?;
    let held = client.hold(Hold { id, mark_end: backed_up.is_some() }).await?;
    let held = Held::decode(&held).context("use the same version of Tidewater as the cluster runs")?;
    let renewer = client.clone();
    let renewing = tokio::spawn(async move {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            // If the hold lapses, an object may go missing, and that fails the work.
            drop(renewer.hold(Hold { id, mark_end: false }).await);
        }
    });
    let outcome = work(held).await;
    renewing.abort();
    let backed_up = backed_up.zip(outcome.as_ref().ok()).map(|(cutoff_of, made)| cutoff_of(made));
    if let Err(error) = client.with_patience(Duration::from_secs(2)).end_hold(HoldEnd { id, backed_up }).await {
        eprintln!("The cluster could not be told that this has ended: {error}");
    }
    outcome
}

/// An object of a checkpoint that is missing or damaged in the cluster's store. An older checkpoint may be whole.
#[derive(Debug, thiserror::Error)]
#[error("{key} cannot be used: {reason}")]
pub struct Unusable {
    key: String,
    reason: String,
}

/// Gives `keep` every object of a checkpoint with its name, once it has been checked.
pub async fn download(
    origin: &impl Origin,
    checkpoint: &Checkpoint,
    keep: impl AsyncFn(&str, Bytes) -> Result<()>,
) -> Result<()> {
    let fetch = async |name: String| {
        let key = checkpoint.key_of(&name);
        let unusable = |reason: String| Unusable { key: key.clone(), reason };
        let stored = origin.object(&key).await?.ok_or_else(|| unusable("it is missing".into()))?;
        let (object, further) =
            portable::take_out(checkpoint, &name, &stored).map_err(|error| unusable(error.to_string()))?;
        keep(&name, object).await.map(|()| further)
    };
    let mut names = checkpoint.first_names();
    while !names.is_empty() {
        names = stream::iter(names).map(&fetch).buffer_unordered(DOWNLOADS_AT_ONCE).try_concat().await?;
    }
    Ok(())
}
