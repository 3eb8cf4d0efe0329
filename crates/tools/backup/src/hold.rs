//! Keeping a cluster's checkpoints from being collected, and downloading one.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Hold, HoldEnd};
use tidewater_model::Position;
use tidewater_protocol::control::{Checkpoint, Held, HoldAnswer};
use tidewater_worker::checkpoint::portable;

use super::origin::Origin;

/// Far shorter than the time after which a coordinator ends a hold.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
const DOWNLOADS_AT_ONCE: usize = 8;

/// A hold that the cluster has granted.
pub struct Holding<'a> {
    client: &'a Client,
    /// The random number by which it is renewed and ended.
    pub id: u64,
    /// What is held.
    pub answer: HoldAnswer,
}

impl<'a> Holding<'a> {
    /// With `mark_end` it is granted only if most voters confirm that the gateway's log has every acknowledged update.
    pub async fn take(client: &'a Client, mark_end: bool) -> Result<Self> {
        let id = getrandom::u64()?;
        let answer = client.hold(Hold { id, mark_end }).await?;
        let answer = HoldAnswer::decode(&answer).context("use the same version of Tidewater as the cluster runs")?;
        Ok(Self { client, id, answer })
    }

    /// Keeps the hold during `work`, and ends it. If that makes a backup, `backed_up` gives the cutoff to tell the cluster.
    pub async fn during<T>(
        &self,
        work: impl Future<Output = Result<T>>,
        backed_up: fn(&T) -> Option<Position>,
    ) -> Result<T> {
        let (renewer, id) = (self.client.clone(), self.id);
        let renewing = tokio::spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                // If the hold lapses, an object may go missing, and that fails the work.
                drop(renewer.hold(Hold { id, mark_end: false }).await);
            }
        });
        let outcome = work.await;
        renewing.abort();
        let end = HoldEnd { id, backed_up: outcome.as_ref().ok().and_then(backed_up) };
        if let Err(error) = self.client.with_patience(Duration::from_secs(2)).end_hold(end).await {
            eprintln!("The cluster could not be told that this has ended: {error}");
        }
        outcome
    }
}

/// Does `work`, which makes no backup, under a hold.
pub async fn holding<T>(client: &Client, work: impl AsyncFnOnce(Held) -> Result<T>) -> Result<T> {
    let holding = Holding::take(client, false).await?;
    holding.during(work(holding.answer.held.clone()), |_| None).await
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
