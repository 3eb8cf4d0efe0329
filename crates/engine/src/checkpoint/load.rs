//! Reading a checkpoint back: from this worker's own disk if what is there checks out, and otherwise from the store.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tidewater_graph::Graph;
use tidewater_host::{Host, StoreError};
use tidewater_model::Rank;
use tidewater_model::format::{FormatError, take};

use super::{Kind, key, open};
use crate::Checkpoint;
use crate::error::EpochError;
use crate::tasks::RETRY_PAUSE;

/// How long a recovery waits for a store that is down, before it makes do with older checkpoints or the log alone.
const STORE_PATIENCE: Duration = Duration::from_secs(10);
const FETCHES_AT_ONCE: usize = 32;

/// One worker's share of a checkpoint, as it was stored.
pub(crate) struct Stored {
    rank: Rank,
    base: Vec<Vec<u8>>,
    deltas: Vec<Vec<u8>>,
}

impl Stored {
    /// The graph that the worker held. `lap` is told as each stage ends.
    pub(crate) fn into_graph(self, mut lap: impl FnMut(&'static str)) -> Result<Graph, FormatError> {
        let parts = self.base.iter().map(|part| Ok(split_part(part)?.1)).collect::<Result<Vec<_>, _>>()?;
        let mut graph = Graph::from_parts(&parts)?;
        drop(self.base);
        lap("base");
        self.deltas.into_iter().try_for_each(|delta| graph.replay(&delta))?;
        lap("deltas");
        graph.checked(self.rank)
    }
}

/// How many parts a base has, and this one's bytes.
fn split_part(mut part: &[u8]) -> Result<(usize, &[u8]), FormatError> {
    take(&mut part)
}

pub(crate) struct Loader<'a> {
    host: &'a Host,
    patience: Duration,
    /// When the store began to fail, unless it has answered since. A long load must not count as a long outage.
    down_since: Mutex<Option<Duration>>,
}

impl<'a> Loader<'a> {
    /// If the log may have been trimmed, nothing can stand in for the store, so it is waited for however long it takes.
    pub(crate) fn new(host: &'a Host, checkpoints: &[Checkpoint]) -> Self {
        let is_only_copy = checkpoints.iter().any(|checkpoint| checkpoint.epoch.settings.trim_after.is_some());
        Self { host, patience: if is_only_copy { Duration::MAX } else { STORE_PATIENCE }, down_since: Mutex::default() }
    }

    pub(crate) async fn share(&self, checkpoint: &Checkpoint, rank: Rank) -> Result<Stored, EpochError> {
        let (epoch, cut) = (&checkpoint.epoch, checkpoint.base);
        let part = |number| key(epoch, cut, Kind::Base(rank, number));
        let base = async {
            let first = self.fetch(part(0)).await?;
            let others = self.fetch_all((1..split_part(&first)?.0).map(part)).await?;
            Ok([first].into_iter().chain(others).collect())
        };
        let deltas = (cut..=checkpoint.head).skip(1).map(|cut| key(epoch, cut, Kind::Delta(rank)));
        let (base, deltas) = futures::try_join!(base, self.fetch_all(deltas))?;
        Ok(Stored { rank, base, deltas })
    }

    /// What the lead saved of its own.
    pub(crate) async fn sequencer<T: DeserializeOwned>(&self, checkpoint: &Checkpoint) -> Result<T, EpochError> {
        Ok(take(&mut &*self.fetch(key(&checkpoint.epoch, checkpoint.head, Kind::Sequencer)).await?)?)
    }

    /// They are fetched in any order, so that one which is slow to come holds up no other.
    async fn fetch_all(&self, keys: impl Iterator<Item = String>) -> Result<Vec<Vec<u8>>, EpochError> {
        let fetches =
            stream::iter(keys.enumerate()).map(|(number, key)| self.fetch(key).map_ok(move |got| (number, got)));
        let objects: BTreeMap<usize, Vec<u8>> = fetches.buffer_unordered(FETCHES_AT_ONCE).try_collect().await?;
        Ok(objects.into_values().collect())
    }

    async fn fetch(&self, key: String) -> Result<Vec<u8>, EpochError> {
        if let Some(contents) = self.host.cache.get(&key).await.ok().and_then(|object| open(&key, &object).ok()) {
            return Ok(contents);
        }
        loop {
            let outcome = self.host.store.get(&key).await;
            if !self.is_worth_retrying(&outcome) {
                return Ok(open(&key, &outcome?)?);
            }
            self.host.runtime.sleep(RETRY_PAUSE).await;
        }
    }

    fn is_worth_retrying(&self, outcome: &Result<Bytes, StoreError>) -> bool {
        let (mut down_since, now) = (self.down_since.lock(), self.host.runtime.now());
        *down_since = matches!(outcome, Err(StoreError::Unavailable(_))).then(|| down_since.unwrap_or(now));
        down_since.is_some_and(|since| now - since < self.patience)
    }
}
