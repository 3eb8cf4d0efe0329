//! Telling the cluster's store from an empty one that every node finds at once, as when a share is not mounted.
//!
//! No vote can do that. The cluster's store is the one that holds its checkpoints, and whatever were saved in another
//! would be gone when the right one came back. Two empty objects settle what a store without them is: the cluster leaves
//! a *mark* in its own, which outlasts the loss of checkpoints, and an operator can have it *adopt* a new one.

use bytes::Bytes;
use tidewater_host::{Store, StoreError};
use tidewater_model::ClusterId;
use tidewater_protocol::store::{Finding, Voters, seal_key};

/// The folder of every cluster's marks.
pub(crate) const MARKS: &str = "clusters";

/// The key of the object which says that this cluster has used the store.
pub fn mark_key(cluster: ClusterId) -> String {
    format!("{MARKS}/{cluster}")
}

/// The key of the object by which an operator says that this cluster is to use the store from now on.
pub fn adoption_key(cluster: ClusterId) -> String {
    format!("{}.adopted", mark_key(cluster))
}

/// Marks a store that has just been found to be the cluster's, and seals the mark.
pub(super) async fn mark(store: &dyn Store, voters: &Voters) -> Result<(), StoreError> {
    let Some(mark) = voters.cluster.map(mark_key) else { return Ok(()) };
    ensure_present(store, &mark).await?;
    match seal_key(store, &mark).await? {
        Some(seal) => ensure_present(store, &seal).await,
        None => Ok(()),
    }
}

async fn ensure_present(store: &dyn Store, key: &str) -> Result<(), StoreError> {
    if store.contains(key).await? { Ok(()) } else { store.put(key, Bytes::new()).await }
}

/// Fails if the store on which the voters agree has taken the place of the cluster's, and no operator has said so.
///
/// An old copy has the mark too. So once checkpoints hold what the log does not, the mark is not enough.
pub(super) async fn ensure_not_replaced(
    store: &dyn Store,
    finding: Finding,
    voters: &Voters,
) -> Result<(), StoreError> {
    let has_none = finding.lag > 0 && finding.lag == voters.checkpoint_keys.len();
    let Some(cluster) = voters.cluster.filter(|_| has_none) else { return Ok(()) };
    let (mark, adoption) = (mark_key(cluster), adoption_key(cluster));
    if (!voters.is_only_copy && store.contains(&mark).await?) || store.contains(&adoption).await? {
        return Ok(());
    }
    Err(StoreError::Unavailable(format!(
        "it has none of the cluster's checkpoints (is the share mounted, and the bucket right?). If the old store is \
         gone for good, put an empty object named {adoption} in this one, and restart a worker"
    )))
}
