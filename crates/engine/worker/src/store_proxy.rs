//! Reaching the store through a peer, for a worker whose own way to it has failed.
//!
//! A store that has lost one server fails only some of its clients. They cannot tell that from a lost route, and need
//! not: their checkpoints are saved either way.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_host::{Address, Host, Store, StoreError};
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::rpc::{Request, ask};

use crate::limits::store_proxy::{PEER_PROBE_LIMIT, PROBE_LIMIT, REQUEST_LIMIT};

/// Nothing is stored under this name. To be told so is an answer.
const PROBE_KEY: &str = "probe";

/// A worker's store, or a peer's in its place.
pub(crate) struct StoreProxy {
    host: Host,
    route: Mutex<StoreRoute>,
}

#[derive(Clone, PartialEq)]
enum StoreRoute {
    Direct,
    Through(Address),
    /// No peer reaches the store either, so requests go to it directly, in case it is back.
    Broken,
}

impl StoreProxy {
    pub(crate) fn new(host: &Host) -> Arc<Self> {
        Arc::new(Self { host: host.clone(), route: Mutex::new(StoreRoute::Direct) })
    }

    /// Whether the store answered the last probe. Only such a worker serves others, so requests never go round.
    pub(crate) fn is_direct(&self) -> bool {
        *self.route.lock() == StoreRoute::Direct
    }

    /// The peer through which requests go, if any.
    pub(crate) fn peer(&self) -> Option<Address> {
        if let StoreRoute::Through(peer) = &*self.route.lock() { Some(peer.clone()) } else { None }
    }

    /// Returns whether the store answers this worker, and if so goes back to using it.
    pub(crate) async fn probe(&self) -> bool {
        let answer = self.host.runtime.within(PROBE_LIMIT, self.host.store.contains(PROBE_KEY)).await;
        let has_answered = matches!(answer, Some(Ok(_)));
        if has_answered {
            *self.route.lock() = StoreRoute::Direct;
        }
        has_answered
    }

    /// Turns to the first of `peers` that shows that it reaches the store.
    pub(crate) async fn choose_peer(&self, peers: &[Address]) {
        let probe = to_worker::StoreContains { key: PROBE_KEY.into() };
        let answers = peers.iter().map(|peer| async {
            ask(&self.host, peer, &probe, PEER_PROBE_LIMIT).await.flatten().map(|_| peer.clone())
        });
        let first = FuturesUnordered::from_iter(answers).filter_map(std::future::ready).next().await;
        *self.route.lock() = first.map_or(StoreRoute::Broken, StoreRoute::Through);
    }

    async fn forward<T>(&self, peer: Address, request: impl Request<Response = Option<T>>) -> Result<T, StoreError> {
        let answer = ask(&self.host, &peer, &request, REQUEST_LIMIT).await.flatten();
        answer
            .ok_or_else(|| StoreError::Unavailable(format!("it does not answer, and {peer} could not reach it either")))
    }
}

#[async_trait]
impl Store for StoreProxy {
    async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError> {
        let Some(peer) = self.peer() else { return self.host.store.put(key, object).await };
        self.forward(peer, to_worker::StorePut { key: key.into(), object }).await
    }

    async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
        if self.peer().is_some() { self.get_again(key, 0).await } else { self.host.store.get(key).await }
    }

    async fn get_again(&self, key: &str, attempt: usize) -> Result<Bytes, StoreError> {
        let Some(peer) = self.peer() else { return self.host.store.get_again(key, attempt).await };
        let object = self.forward(peer, to_worker::StoreGet { key: key.into(), attempt }).await?;
        object.ok_or_else(|| StoreError::Missing(key.into()))
    }

    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        let Some(peer) = self.peer() else { return self.host.store.contains(key).await };
        self.forward(peer, to_worker::StoreContains { key: key.into() }).await
    }

    async fn contains_beside(&self, key: &str, neighbour: &str) -> Result<bool, StoreError> {
        if self.peer().is_some() {
            self.contains(key).await
        } else {
            self.host.store.contains_beside(key, neighbour).await
        }
    }

    async fn fingerprint(&self, key: &str) -> Result<Option<u64>, StoreError> {
        if self.peer().is_some() { Ok(None) } else { self.host.store.fingerprint(key).await }
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let Some(peer) = self.peer() else { return self.host.store.list(folder).await };
        self.forward(peer, to_worker::StoreList { folder: folder.into() }).await
    }

    /// Only coordinators collect garbage, so no peer offers to delete.
    async fn delete(&self, key: &str) -> Result<(), StoreError> {
        self.host.store.delete(key).await
    }
}
