//! Telling a cluster's own nodes from those of a namesake that was given the same logs.
//!
//! The store alone cannot tell, since a share that is not mounted looks like another cluster's, and neither can the
//! coordinators' addresses, since those may change. So a node is refused only if it has neither in common with the cluster.

use bytes::Bytes;
use tidewater_host::{Store, StoreError};
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::site::{SITE_MARKS, Site};
use tidewater_protocol::store::Voters;

use crate::control::Control;
use crate::limits::site::{MARK_LIMIT, RETRY_PAUSE, WARN_EVERY};
use crate::store::{MARKS, adoption_key, mark_key};

/// Why a node may not use its logs.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum SiteError {
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error(
        "these logs belong to a cluster of the same name, with the coordinators [{}] and the store {}, and nothing \
         shows that this node is one of its own. Give it logs of its own. If it is the same cluster, correct `store` \
         under [cluster], or if that store is gone for good, put an empty object named {} in the new one",
        .0.coordinators.join(", "),
        .0.store,
        .0.mark_key()
    )]
    Namesake(Site),
}

/// Returns once the logs are known to be this node's cluster's. That takes a coordinator to have [settled](settle).
pub async fn join(site: &Site, control: &Control) -> Result<(), SiteError> {
    await_admission(control, |logged| site.resembles(logged)).await
}

/// The same for a coordinator. Blank logs get its site, and of two the first wins.
pub async fn settle(site: &Site, control: &Control) -> Result<(), SiteError> {
    if control.read(|state| state.site().is_none()) {
        mark(site, control).await;
        control.propose(&ControlRecord::Settle(site.clone())).await?;
    }
    join(site, control).await?;
    if control.read(|state| state.site() != Some(site)) {
        mark(site, control).await;
    }
    Ok(())
}

/// Until the first checkpoint, nothing else in the store shows that it is the cluster's. A store that is out, or that
/// some cluster has used already, is left alone.
pub async fn mark(site: &Site, control: &Control) {
    let host = control.host();
    let marking = async {
        if host.store.list(MARKS).await.is_ok_and(|marks| marks.is_empty()) {
            drop(host.store.put(&site.mark_key(), Bytes::new()).await);
        }
    };
    if control.read(|state| state.checkpoints().next().is_none()) {
        host.runtime.within(MARK_LIMIT, marking).await;
    }
}

/// Gives the cluster this site, whatever it had.
pub async fn impose(site: &Site, control: &Control) -> Result<(), ControlError> {
    if control.read(|state| state.site() != Some(site)) {
        control.propose(&ControlRecord::Move(site.clone())).await?;
    }
    Ok(())
}

/// Returns once the logged site `is_own`, or this node has its store.
async fn await_admission(control: &Control, is_own: impl Fn(&Site) -> bool) -> Result<(), SiteError> {
    let host = control.host();
    let mut next_warning = host.runtime.now() + WARN_EVERY;
    loop {
        let (logged, voters) = control.until(|state| Some((state.site().cloned()?, Voters::of(state)))).await?;
        if is_own(&logged) {
            return Ok(());
        }
        match has_trace(&*host.store, &logged, &voters).await {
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

/// Whether this is the store that the cluster has used, and not a blank one or a share that is not mounted.
///
/// Until the first checkpoint, the store may have only the mark of an earlier site or cluster. One that no site names has none.
pub async fn is_store_in_use(store: &dyn Store, state: &ControlState) -> Result<bool, StoreError> {
    let (voters, site) = (Voters::of(state), state.site().filter(|site| !site.store.is_empty()));
    let Some(site) = site else {
        return Ok(voters.checkpoint_keys.is_empty() || has_trace_of_cluster(store, &voters).await?);
    };
    let has_any_mark = async || Ok(!store.list(SITE_MARKS).await?.is_empty() || !store.list(MARKS).await?.is_empty());
    Ok(has_trace(store, site, &voters).await? || (voters.checkpoint_keys.is_empty() && has_any_mark().await?))
}

/// Whether the cluster's site has used this store, or the cluster itself.
async fn has_trace(store: &dyn Store, logged: &Site, voters: &Voters) -> Result<bool, StoreError> {
    Ok(has_trace_of_cluster(store, voters).await? || store.contains(&logged.mark_key()).await?)
}

/// Whether the cluster has used this store, or an operator has said that it is to.
pub async fn has_trace_of_cluster(store: &dyn Store, voters: &Voters) -> Result<bool, StoreError> {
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
    use tidewater_testkit::example_cluster;

    use super::*;

    fn site(coordinators: &[&str], store: &str) -> Site {
        Site { coordinators: coordinators.iter().map(ToString::to_string).collect(), store: store.into() }
    }

    #[test]
    fn a_node_needs_a_coordinator_or_the_store_in_common_with_the_cluster() {
        let cluster = example_cluster(1);
        let elsewhere = Host { store: MemoryCluster::default().host().store, ..cluster.host() };
        cluster.block_on(async {
            let own = Control::connect(&cluster.host()).await.unwrap();
            settle(&site(&["coordinator", "b"], "/store"), &own).await.unwrap();
            let other = Control::connect(&elsewhere).await.unwrap();
            for (site, control, is_let_in) in [
                // It has to wait for the first checkpoint.
                (site(&["c"], "/store"), &other, false),
                (site(&[], "/staging"), &other, false),
                (site(&["b", "c"], "/unmounted"), &other, true),
                (site(&[], "/store"), &other, true),
                (site(&["c"], "/mounted/here"), &own, true),
            ] {
                assert_eq!(join(&site, control).await.is_ok(), is_let_in, "{site:?}");
            }

            let moved = site(&["c"], "/new");
            assert!(settle(&moved, &other).await.is_err());
            let adoption = adoption_key(own.read(|state| state.cluster()).unwrap());
            elsewhere.store.put(&adoption, "".into()).await.unwrap();
            settle(&moved, &other).await.unwrap();
            impose(&moved, &other).await.unwrap();
            assert_eq!(other.read(|state| state.site().cloned()), Some(moved));
        });
    }

    #[test]
    fn coordinators_that_were_wrong_from_the_first_can_be_corrected_but_let_no_namesake_in() {
        let cluster = MemoryCluster::default();
        let elsewhere = Host { store: MemoryCluster::default().host().store, ..cluster.host() };
        cluster.block_on(async {
            for (coordinator, host, is_let_in) in [
                ("wrong", cluster.host(), true),
                ("namesake", elsewhere.clone(), false),
                ("wrong again", cluster.host(), true),
                ("right", cluster.host(), true),
                ("namesake", elsewhere, false),
            ] {
                let (site, control) = (site(&[coordinator], "/store"), Control::connect(&host).await.unwrap());
                let outcome = host.runtime.within(WARN_EVERY, settle(&site, &control)).await;
                assert_eq!(matches!(outcome, Some(Ok(()))), is_let_in, "{coordinator}");
            }
        });
    }

    #[test]
    fn a_refusal_names_the_object_that_lets_a_new_store_in() {
        let cluster = example_cluster(1);
        let elsewhere = Host { store: MemoryCluster::default().host().store, ..cluster.host() };
        cluster.block_on(async {
            settle(&site(&["coordinator"], "/lost"), &Control::connect(&cluster.host()).await.unwrap()).await.unwrap();
            let (moved, control) = (site(&["another"], "/new"), Control::connect(&elsewhere).await.unwrap());
            let advice = settle(&moved, &control).await.unwrap_err().to_string();
            let named = advice.split(' ').skip_while(|word| *word != "named").nth(1).unwrap();
            elsewhere.store.put(named, Bytes::new()).await.unwrap();
            settle(&moved, &control).await.unwrap();
        });
    }
}
