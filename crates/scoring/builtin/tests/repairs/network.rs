//! A worker's link, which can fail part of the way through a hop.

use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_exchange::Mailbox;
use tidewater_host::{Address, Network, Service, Unreachable};

/// Where a worker dies.
#[derive(Clone, Copy, Debug)]
pub struct Death {
    /// How many more hops it sends whole.
    pub hops: u64,
    /// How many frames it sends of the one after those.
    pub frames: u64,
}

pub struct Link {
    pub mailbox: Arc<Mailbox>,
    network: Arc<dyn Network>,
    /// With the term and the number of the hop before that of the last frame.
    death: Mutex<Option<(Death, (u64, u64))>>,
}

impl Link {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self { mailbox: Arc::default(), network, death: Mutex::default() }
    }

    /// `None` mends the link.
    pub fn fail_at(&self, death: Option<Death>) {
        *self.death.lock().unwrap() = death.map(|death| (death, self.last_hop()));
    }

    /// The term and the number of the last hop that this worker has got through sending.
    pub fn last_hop(&self) -> (u64, u64) {
        let (hop, _) = self.mailbox.progress(0);
        (hop.term, hop.number)
    }
}

#[async_trait]
impl Network for Link {
    fn send(&self, to: &Address, message: Bytes) {
        if let Some((death, last_hop)) = &mut *self.death.lock().unwrap() {
            if std::mem::replace(last_hop, self.last_hop()) != *last_hop {
                death.frames = if death.hops == 0 { 0 } else { death.frames };
                death.hops = death.hops.saturating_sub(1);
            }
            match (death.hops, death.frames) {
                (0, 0) => return,
                (0, _) => death.frames -= 1,
                _ => {}
            }
        }
        self.network.send(to, message);
    }

    async fn call(&self, to: &Address, request: Bytes) -> Result<Bytes, Unreachable> {
        self.network.call(to, request).await
    }
}

#[async_trait]
impl Service for Link {
    fn receive(&self, message: Bytes) {
        self.mailbox.receive(&message, Default::default());
    }

    async fn answer(&self, _: Bytes) -> Bytes {
        std::future::pending().await
    }
}
