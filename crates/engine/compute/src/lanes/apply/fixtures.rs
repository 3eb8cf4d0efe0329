//! Small graphs, for examples and for the tests of this crate and the worker.

use tidewater_model::{Change, Edge, VertexId};
use tidewater_protocol::error::EpochError;

use super::Shard;
use crate::exchange::{Inbox, Outbox, Peers};

/// One call at time 0.
pub fn insert(src: VertexId, dst: VertexId) -> Change {
    Change::Insert(Edge { src, dst, weight: 1, time: 0 })
}

/// A share of a cycle through so many vertices, not yet committed.
pub async fn cycle(peers: &mut Peers, vertices: u64) -> Result<Shard, EpochError> {
    let (mut shard, submitted) = (Shard::empty(peers), if peers.is_leader() { vertices } else { 0 });
    shard.apply_changes(peers, (0..submitted).map(|id| insert(id, (id + 1) % vertices))).await?;
    shard.store_mut().pace_readers(&peers.host().runtime);
    Ok(shard)
}

/// Exchanges the shards' reports, as the end of a superstep does.
pub async fn reports(peers: &mut Peers, shard: &mut Shard) -> Result<Inbox, EpochError> {
    let mut outbox = Outbox::default();
    shard.report(&mut outbox);
    peers.exchange(outbox).await
}
