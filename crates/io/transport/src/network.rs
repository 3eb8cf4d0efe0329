//! A node's links to its peers. A link exists from its first use until it fails,
//! so addresses that have gone cost nothing.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_host::{Address, Network, Unreachable};
use tokio::runtime::Handle;

use crate::connection::{Connection, Identity, Purpose};
use crate::error::{Failure, Reporter};
use crate::link::Link;

/// [`Network`] over TCP. Dropping it closes its connections.
pub struct TcpNetwork {
    state: Arc<NetworkState>,
    io: Handle,
    /// Makes of each address a stream number that no other process uses.
    streams: RandomState,
    next_generation: AtomicU64,
}

struct NetworkState {
    identity: Identity,
    reporter: Reporter,
    /// By [`Traffic`].
    links: [Mutex<HashMap<Address, Arc<Link>>>; 2],
}

#[derive(Clone, Copy)]
enum Traffic {
    Messages,
    Calls,
}

impl TcpNetwork {
    /// A network whose sockets are driven by the current tokio runtime.
    pub fn new(identity: Identity) -> Self {
        Self {
            state: Arc::new(NetworkState { identity, reporter: Reporter::default(), links: Default::default() }),
            io: Handle::current(),
            streams: RandomState::new(),
            next_generation: AtomicU64::new(0),
        }
    }

    fn link(&self, to: &Address, traffic: Traffic) -> Arc<Link> {
        let mut links = self.state.links[traffic as usize].lock();
        if let Some(link) = links.get(to) {
            return link.clone();
        }
        let purpose = match traffic {
            Traffic::Calls => Purpose::Calls,
            Traffic::Messages => Purpose::Messages {
                stream: self.streams.hash_one(to),
                generation: self.next_generation.fetch_add(1, Ordering::Relaxed),
            },
        };
        let link = Arc::new(Link::new());
        links.insert(to.clone(), link.clone());
        self.io.spawn(self.state.clone().drive(link.clone(), to.clone(), traffic, purpose));
        link
    }
}

impl NetworkState {
    async fn drive(self: Arc<Self>, link: Arc<Link>, to: Address, traffic: Traffic, purpose: Purpose) {
        let failure = match Connection::dial(&to, &self.identity, purpose).await {
            Ok((connection, outlet)) => link.run(connection, outlet).await,
            Err(failure) => failure,
        };
        // In this order, a caller that hears of the failure and tries again gets a new link.
        self.links[traffic as usize].lock().remove(&to);
        link.close(&failure);
        self.reporter.report(to, &failure);
    }
}

#[async_trait]
impl Network for TcpNetwork {
    fn send(&self, to: &Address, message: Bytes) {
        let link = self.link(to, Traffic::Messages);
        link.send(message);
        link.wake();
    }

    fn send_without_waking(&self, to: &Address, message: Bytes) {
        self.link(to, Traffic::Messages).send(message);
    }

    fn wake(&self, receiver: &Address) {
        let link = self.state.links[Traffic::Messages as usize].lock().get(receiver).cloned();
        if let Some(link) = link {
            link.wake();
        }
    }

    async fn call(&self, to: &Address, request: Bytes) -> Result<Bytes, Unreachable> {
        self.link(to, Traffic::Calls).call(request).await.map_err(|reason| Unreachable { address: to.clone(), reason })
    }
}

impl Drop for TcpNetwork {
    fn drop(&mut self) {
        for links in &self.state.links {
            links.lock().values().for_each(|link| link.close(&Failure::Closed));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn links_to_an_address_that_has_gone_are_reclaimed() {
        let network = TcpNetwork::new(Identity { cluster: "test".into(), tls: None });
        let nobody = "127.0.0.1:1".into();
        network.send(&nobody, Bytes::new());
        assert!(network.call(&nobody, Bytes::new()).await.is_err());
        let reclaimed = async {
            while network.state.links.iter().any(|links| !links.lock().is_empty()) {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(60), reclaimed).await.unwrap();
    }
}
