//! An epoch's workers on one thread, for examples and unit tests.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use tidewater_host::{MemoryCluster, Runtime, Service};
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::settings::Settings;

use super::Peers;
use super::mailbox::Mailbox;

/// Runs `work` on each of `size` workers, and returns the outputs by rank, or the first error.
///
/// Each worker has a machine to itself in a [`MemoryCluster`], so all share one clock, one store and the two logs.
pub fn in_memory<T>(
    size: usize,
    settings: Settings,
    work: impl AsyncFn(Peers) -> Result<T, EpochError>,
) -> Result<Vec<T>, EpochError> {
    let member =
        |name: String| Member { machine: name.clone(), address: (&*name).into(), name, incarnation: 0, zone: None };
    let members = (0..size).map(|rank| member(format!("worker-{rank}"))).collect();
    let epoch = Arc::new(Epoch {
        cluster: Default::default(),
        number: 1,
        replica: 0,
        replicas: 1,
        is_shadow: false,
        is_voluntary: false,
        is_repairable: true,
        nonce: 0,
        home_key: 0,
        members,
        settings,
        reason: String::new(),
        term: Default::default(),
    });
    let cluster = MemoryCluster::default();
    let join = |rank: usize| {
        let mailbox = Arc::new(Mailbox::default());
        cluster.serve(
            epoch.members[rank].address.clone(),
            Arc::new(FrameReceiver(Arc::clone(&mailbox), cluster.host().runtime)),
        );
        Peers::new(&cluster.host(), &epoch, rank, &mailbox)
    };
    let everyone: Vec<Peers> = (0..size).map(join).collect();
    cluster.block_on(try_join_all(everyone.into_iter().map(|peers| work(peers))))
}

/// It answers no probes, so a worker that has stopped makes the others fail instead of waiting for ever.
struct FrameReceiver(Arc<Mailbox>, Arc<dyn Runtime>);

#[async_trait]
impl Service for FrameReceiver {
    fn receive(&self, message: Bytes) {
        self.0.receive(&message, self.1.now());
    }

    async fn answer(&self, _: Bytes) -> Bytes {
        std::future::pending().await
    }
}
