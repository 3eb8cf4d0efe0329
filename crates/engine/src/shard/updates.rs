//! Getting each update to the owners of its two ends.
//!
//! An update travels from the leader to its callee's home, on to its caller's home, and from there to both owners,
//! picking up each end's place on the way. All updates of one edge take the same path, so they stay in the order of the
//! log. Each function here is one stop, and takes its inbox by value to free it before the next exchange.

use tidewater_graph::{EdgeExpiry, Partition, Place, VertexRef};
use tidewater_host::{Host, StoreError};
use tidewater_model::format::FormatError;
use tidewater_model::{Change, Edge, Mark, Omission, VertexId};

use super::Directory;
use crate::EpochError;
use crate::leader::AdmittedChunk;
use crate::peers::{Channel, Inbox, Peers, SendBuffers};
use crate::tasks::RETRY_PAUSE;

/// The updates of the imported chunk that this worker is to read, if any.
pub(crate) async fn read_chunk(peers: &Peers, chunks: &[AdmittedChunk]) -> Result<Vec<Change>, EpochError> {
    let Some(admitted) = chunks.get(peers.rank()) else { return Ok(Vec::new()) };
    Ok(admitted.sequence(fetch_chunk(peers.host(), admitted).await?).collect())
}

pub(super) fn place_callees(
    directory: &mut Directory,
    inbox: Inbox,
    to_callers: &mut SendBuffers,
) -> Result<(), FormatError> {
    let homes = directory.homes();
    for batch in inbox.batches::<Change>(Channel::Updates) {
        let (_, batch) = batch?;
        directory.prefetch(batch.iter().map(|update| update.ends().1));
        for update in batch {
            let (src, dst) = update.ends();
            if let Some(callee) = place(directory, dst, update, None) {
                to_callers.write(homes.of(src), &(update, callee));
            }
        }
    }
    Ok(())
}

pub(super) fn place_callers(directory: &mut Directory, inbox: Inbox) -> Result<SendBuffers, FormatError> {
    let mut to_owners = SendBuffers::default();
    for batch in inbox.batches::<(Change, Place)>(Channel::Updates) {
        let (_, batch) = batch?;
        directory.prefetch(batch.iter().map(|(update, _)| update.ends().0));
        for (update, callee) in batch {
            let Some(caller) = place(directory, update.ends().0, update, Some(callee)) else { continue };
            to_owners.write(caller.owner(), &(update, caller, callee));
            if callee.owner() != caller.owner() {
                to_owners.write(callee.owner(), &(update, caller, callee));
            }
        }
    }
    Ok(to_owners)
}

/// Where one end of an update is. `None` if it does not exist and the update would not create it.
#[inline]
fn place(directory: &mut Directory, id: VertexId, change: Change, other_end: Option<Place>) -> Option<Place> {
    match change {
        Change::Insert(_) | Change::Flag(_) | Change::Clear(_) => Some(directory.find_or_place(id, other_end)),
        Change::Expire { .. } | Change::Unflag(_) => directory.find(id),
    }
}

pub(super) fn apply_expiries(partition: &mut Partition, inbox: &Inbox) -> Result<(), EpochError> {
    for batch in inbox.batches::<EdgeExpiry>(Channel::Expiries) {
        let (_, batch) = batch?;
        partition.prefetch_for_change(batch.iter().flat_map(|edge| [edge.src, edge.dst]));
        if !batch.into_iter().all(|expiry| partition.apply_expiry(expiry)) {
            return Err(EpochError::Inconsistent("calls expired that their callee never had"));
        }
    }
    Ok(())
}

pub(super) fn apply_changes(partition: &mut Partition, inbox: Inbox) -> Result<(), FormatError> {
    for batch in inbox.batches::<(Change, Place, Place)>(Channel::Updates) {
        let (_, batch) = batch?;
        partition.prefetch_for_change(batch.iter().flat_map(|(update, ..)| <[_; 2]>::from(update.ends())));
        for (change, caller, callee) in batch {
            let (src, dst) = change.ends();
            let (src, dst) = (VertexRef { id: src, place: caller }, VertexRef { id: dst, place: callee });
            match change {
                Change::Insert(calls) => partition.add_calls(calls, caller, callee),
                Change::Expire { .. } => partition.remove_edge(src, dst),
                Change::Flag(_) => partition.set_mark(src, Some(Mark::Flagged)),
                Change::Clear(_) => partition.set_mark(src, Some(Mark::Cleared)),
                Change::Unflag(_) => partition.set_mark(src, None),
            }
        }
    }
    Ok(())
}

/// Waits out an outage of the store, which a new epoch would only meet again. A chunk is part of the log, so one that
/// is missing or damaged is as grave as a damaged record.
async fn fetch_chunk(
    host: &Host,
    AdmittedChunk { chunk, position, .. }: &AdmittedChunk,
) -> Result<Vec<Edge>, EpochError> {
    let key = chunk.key();
    let lost = |reason: String| EpochError::Unreadable(*position, Omission::of_chunk(chunk, reason));
    loop {
        match host.store.get(&key).await {
            Ok(object) => return chunk.unpack(&object).map_err(|error| lost(error.to_string())),
            Err(StoreError::Missing(_)) => return Err(lost("that is missing".into())),
            Err(error) => tracing::warn!("could not read an import, and will try again: {error}"),
        }
        host.runtime.sleep(RETRY_PAUSE).await;
    }
}
