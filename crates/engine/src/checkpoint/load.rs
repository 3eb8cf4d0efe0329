//! Reading a checkpoint back: from this worker's own disk if what is there checks out, and otherwise from the store.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_graph::Graph;
use tidewater_host::{Host, StoreError};
use tidewater_model::Rank;
use tidewater_model::format::take;

use super::{Kind, key, open};
use crate::Checkpoint;
use crate::error::EpochError;
use crate::lead::Sequencer;
use crate::tasks::RETRY_PAUSE;

/// How long a recovery waits for a store that is down, before it makes do with older checkpoints or the log alone.
const STORE_PATIENCE: Duration = Duration::from_secs(10);
const FETCHES_AT_ONCE: usize = 16;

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

    /// The graph that the worker `rank` held.
    pub(crate) async fn graph(&self, checkpoint: &Checkpoint, rank: Rank) -> Result<Graph, EpochError> {
        let (epoch, base) = (&checkpoint.epoch, checkpoint.base);
        let first = self.fetch(key(epoch, base, Kind::Base(rank, 0))).await?;
        let (part_count, bytes): (usize, &[u8]) = take(&mut &*first)?;
        let parts = (1..part_count).map(|part| key(epoch, base, Kind::Base(rank, part)));
        let deltas = (base..=checkpoint.head).skip(1).map(|cut| key(epoch, cut, Kind::Delta(rank)));
        let mut objects = stream::iter(parts.chain(deltas)).map(|key| self.fetch(key)).buffered(FETCHES_AT_ONCE);
        let mut bytes = bytes.to_vec();
        for _ in 1..part_count {
            let part = objects.next().await.expect("every part was asked for")?;
            bytes.extend(take::<(usize, &[u8])>(&mut &*part)?.1);
        }
        let mut graph = Graph::read(&bytes)?;
        drop(bytes);
        while let Some(delta) = objects.next().await {
            graph.replay(&delta?)?;
        }
        Ok(graph.checked(rank)?)
    }

    pub(crate) async fn sequencer(&self, checkpoint: &Checkpoint) -> Result<Sequencer, EpochError> {
        Ok(take(&mut &*self.fetch(key(&checkpoint.epoch, checkpoint.head, Kind::Sequencer)).await?)?)
    }

    async fn fetch(&self, key: String) -> Result<Bytes, EpochError> {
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
