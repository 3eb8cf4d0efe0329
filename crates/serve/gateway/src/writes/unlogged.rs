//! How many chunks a token may have in the store that it has not logged.
//!
//! A chunk may be stored through one gateway and logged through another, so the count is kept in the store too: an empty
//! object for each chunk, named for its token, its time and its digest.

use bytes::Bytes;
use tidewater_host::Store;
use tidewater_model::Time;
use tidewater_model::hash::Digest;

use crate::cluster::Cluster;
use crate::limits::{UNLOGGED_CHUNK_SECONDS, UNLOGGED_CHUNKS_MAX};
use crate::refusal::Refusal;
use crate::security::Caller;

/// One token's unlogged chunks.
pub struct UnloggedChunks<'a> {
    store: &'a dyn Store,
    folder: String,
    /// The key of each marker, with the digest in it.
    markers: Vec<(String, String)>,
}

impl<'a> UnloggedChunks<'a> {
    /// Reads them, and forgets the old ones. Writers without a token count as one.
    pub async fn of(caller: &Caller, cluster: &'a Cluster, now: Time) -> Result<Self, Refusal> {
        let token = Digest::of(caller.name.as_deref().unwrap_or_default().as_bytes());
        let (store, folder) = (cluster.store().await?, format!("log/{}/unlogged/{token:.16}", cluster.known_id()?));
        let mut markers = Vec::new();
        for key in store.list(&folder).await? {
            let name = key.rsplit('/').next().and_then(|name| name.split_once('-'));
            let Some((Ok(time), digest)) = name.map(|(time, digest)| (time.parse::<Time>(), digest)) else { continue };
            if now.saturating_sub(time) > UNLOGGED_CHUNK_SECONDS {
                store.delete(&key).await?;
            } else {
                markers.push((key.clone(), digest.to_owned()));
            }
        }
        Ok(Self { store, folder, markers })
    }

    /// Counts a chunk that is about to be stored, if the budget allows it. Storing one again is free.
    pub async fn add(self, digest: Digest, now: Time) -> Result<(), Refusal> {
        if self.keys_of(digest).next().is_some() {
            return Ok(());
        }
        if self.markers.len() < UNLOGGED_CHUNKS_MAX {
            let key = format!("{}/{now}-{digest}", self.folder);
            self.store.put(&key, Bytes::new()).await?;
            // Only a look after the put sees the uploads that were counted at the same moment.
            if self.store.list(&self.folder).await?.len() <= UNLOGGED_CHUNKS_MAX {
                return Ok(());
            }
            self.store.delete(&key).await?;
        }
        Err(Refusal::busy(format!(
            "this token has used its budget of {UNLOGGED_CHUNKS_MAX} chunks that are stored and not logged. \
             Each counts until it is logged, or for {} hours",
            UNLOGGED_CHUNK_SECONDS / 3600
        )))
    }

    /// Stops counting a chunk that has been logged.
    pub async fn remove(self, digest: Digest) -> Result<(), Refusal> {
        for key in self.keys_of(digest) {
            self.store.delete(key).await?;
        }
        Ok(())
    }

    fn keys_of(&self, digest: Digest) -> impl Iterator<Item = &String> {
        let wanted = digest.to_string();
        self.markers.iter().filter(move |(_, digest)| *digest == wanted).map(|(key, _)| key)
    }
}
