//! Telling a cluster's own nodes from those of a namesake that was given the same logs.
//!
//! The store alone cannot tell, since a share that is not mounted looks like another cluster's, and neither can the
//! coordinators' addresses, since those may change. So a node is refused only if it has neither in common with the cluster.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_host::{Store, StoreError};

use crate::shared_store::{Voters, adoption_key, mark_key};
use crate::{Control, ControlError, ControlRecord};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// Where a node's settings say that the rest of its cluster is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Only workers must be told of these.
    pub coordinators: Vec<String>,
    /// The store's folder or servers.
    pub store: String,
}

/// Why a node may not use its logs.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum SiteError {
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error(
        "these logs belong to a cluster of the same name, with the coordinators [{}] and the store {}. This node has \
         neither. Give it logs of its own, or if it is the same cluster, correct `store` under [cluster], or list one of \
         those under `coordinators`",
        .0.coordinators.join(", "),
        .0.store
    )]
    Namesake(Site),
}

impl Site {
    /// Returns once the logs are known to be this node's cluster's. That takes a coordinator to have [settled](Self::settle).
    pub async fn join(&self, control: &Control) -> Result<(), SiteError> {
        let host = control.host();
        let mut next_warning = host.runtime.now() + WARN_EVERY;
        loop {
            let (logged, voters) = control.until(|state| Some((state.site.clone()?, Voters::of(state)))).await?;
            if self.resembles(&logged) {
                return Ok(());
            }
            match has_trace(&*host.store, &voters).await {
                Ok(true) => return Ok(()),
                Ok(false) if !voters.checkpoint_keys.is_empty() => return Err(SiteError::Namesake(logged)),
                _ if host.runtime.now() >= next_warning => {
                    tracing::warn!("waiting for the store to show otherwise: {}", SiteError::Namesake(logged));
                    next_warning = host.runtime.now() + WARN_EVERY;
                }
                _ => {}
            }
            host.runtime.sleep(RETRY_PAUSE).await;
        }
    }

    /// The same for a coordinator, whose site the cluster has from then on. Of two on blank logs, the first wins.
    pub async fn settle(&self, control: &Control) -> Result<(), SiteError> {
        if control.read(|state| state.site.is_none()) {
            control.propose(&ControlRecord::Settle(self.clone())).await?;
        }
        self.join(control).await?;
        Ok(self.impose(control).await?)
    }

    /// Gives the cluster this site, whatever it had.
    pub async fn impose(&self, control: &Control) -> Result<(), ControlError> {
        if control.read(|state| state.site.as_ref() != Some(self)) {
            control.propose(&ControlRecord::Move(self.clone())).await?;
        }
        Ok(())
    }

    /// Clusters on different machines may well have folders of one path, so that counts only for want of anything better.
    fn resembles(&self, other: &Self) -> bool {
        match self.coordinators.is_empty() || other.coordinators.is_empty() {
            true => self.store == other.store,
            false => self.coordinators.iter().any(|coordinator| other.coordinators.contains(coordinator)),
        }
    }
}

/// Whether the cluster has used this store, or an operator has said that it is to.
async fn has_trace(store: &dyn Store, voters: &Voters) -> Result<bool, StoreError> {
    let marks = voters.cluster.into_iter().flat_map(|cluster| [mark_key(cluster), adoption_key(cluster)]);
    for key in Vec::from_iter(marks).iter().chain(&voters.checkpoint_keys) {
        if store.contains(key).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use tidewater_host::{Host, MemoryCluster};

    use super::*;
    use crate::example_cluster;

    fn site(coordinators: &[&str], store: &str) -> Site {
        Site { coordinators: coordinators.iter().map(ToString::to_string).collect(), store: store.into() }
    }

    #[test]
    fn a_node_needs_a_coordinator_or_the_store_in_common_with_the_cluster() {
        let cluster = example_cluster(1);
        let elsewhere = Host { store: MemoryCluster::default().host().store, ..cluster.host() };
        cluster.block_on(async {
            let own = Control::connect(&cluster.host()).await.unwrap();
            site(&["a", "b"], "/store").settle(&own).await.unwrap();
            let other = Control::connect(&elsewhere).await.unwrap();
            for (site, control, is_let_in) in [
                // It has to wait for the first checkpoint.
                (site(&["c"], "/store"), &other, false),
                (site(&[], "/staging"), &other, false),
                (site(&["b", "c"], "/unmounted"), &other, true),
                (site(&[], "/store"), &other, true),
                (site(&["c"], "/mounted/here"), &own, true),
            ] {
                assert_eq!(site.join(control).await.is_ok(), is_let_in, "{site:?}");
            }

            let moved = site(&["c"], "/new");
            assert!(moved.settle(&other).await.is_err());
            let adoption = adoption_key(own.read(|state| state.cluster).unwrap());
            elsewhere.store.put(&adoption, "".into()).await.unwrap();
            moved.settle(&other).await.unwrap();
            assert_eq!(other.read(|state| state.site.clone()), Some(moved));
        });
    }
}
