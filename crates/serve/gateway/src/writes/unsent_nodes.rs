//! How much index a token may have in the store for rows that it has not sent.
//!
//! Nodes, claims and rows may each come through another gateway, so the count is kept in the store, as that of
//! [chunks](super::unlogged) is. A node counts until the rows of its run have come, or it has been deleted.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_host::{Store, StoreError};
use tidewater_model::hash::Digest;
use tidewater_model::{IndexNode, IndexRun, Source, Time};

use super::indexes::{Indexes, KnownFiles, OwnedFile, known_files};
use super::unsent_credits::UnsentCredits;
use crate::cluster::Cluster;
use crate::limits::{NODE_BYTES_MIN, SOURCE_PAGE_COST, UNSENT_INDEX_BYTES_MAX};
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::wall_clock::unix_time;

const REQUESTS_AT_ONCE: usize = 32;
/// The entries of a call and of its id, with their share of the branches.
const INDEX_BYTES_PER_ROW_MAX: u64 = 49;
/// A younger marker's node may still be on its way to the store.
const STORING_SECONDS_MAX: Time = 600;

/// One token's nodes that count against its budget.
pub struct UnsentNodes<'a> {
    store: &'a dyn Store,
    /// By the node's name. Gateways that store one node at the same time leave a marker each.
    markers: BTreeMap<String, Vec<Marker>>,
    /// What is allowed beyond the budget.
    extra_bytes: u64,
}

/// An empty object, whose name says when a node was stored and how large it is.
struct Marker {
    key: String,
    time: Time,
    bytes: u64,
}

impl<'a> UnsentNodes<'a> {
    /// Lists them.
    pub async fn of(caller: &Caller, cluster: &'a Cluster) -> Result<Self, Refusal> {
        let (store, folder) = (cluster.store().await?, folder_of(caller, cluster)?);
        let mut markers = BTreeMap::<_, Vec<_>>::new();
        for (name, marker) in store.list(&folder).await?.into_iter().filter_map(Marker::parse) {
            markers.entry(name).or_default().push(marker);
        }
        Ok(Self { store, markers, extra_bytes: 0 })
    }

    /// Counts a node that is about to be stored, if the budget allows it. Storing one again is free.
    pub async fn add(
        caller: &Caller,
        cluster: &'a Cluster,
        credits: &UnsentCredits,
        source: &Source,
        name: &str,
        bytes: usize,
    ) -> Result<(), Refusal> {
        let (folder, now) = (folder_of(caller, cluster)?, unix_time());
        let is_new = match credits.spend(&folder, name, NODE_BYTES_MIN.max(bytes as u64)) {
            Some(is_new) => is_new,
            None => {
                let mut unsent = Self::of(caller, cluster).await?;
                let is_new = !unsent.markers.contains_key(name);
                if is_new {
                    unsent.ensure_room(caller, cluster, source, now).await?;
                }
                let room = unsent.room();
                credits.renew(&folder, unsent.markers.into_keys().chain([name.into()]).collect(), room);
                is_new
            }
        };
        if is_new {
            cluster.store().await?.put(&format!("{folder}/{now}-{bytes}-{name}"), Bytes::new()).await?;
        }
        Ok(())
    }

    async fn ensure_room(
        &mut self,
        caller: &Caller,
        cluster: &Cluster,
        source: &Source,
        now: Time,
    ) -> Result<(), Refusal> {
        if self.room() == 0 {
            caller.account.scans.admit(SOURCE_PAGE_COST).await;
            let (indexes, files) = (Indexes::of(cluster).await?, known_files(cluster).await?);
            self.settle(&indexes, &files).await?;
            self.forget_deleted(&indexes, now).await?;
            // An index that is made again is stored whole before any record refers to it.
            self.extra_bytes =
                files.get(source).map_or(0, |file| file.rows_sent.saturating_mul(INDEX_BYTES_PER_ROW_MAX));
        }
        if self.room() == 0 {
            return Err(Refusal::busy(format!(
                "this token has used its budget of {} GiB of index for rows that it has not sent. Finish its imports that \
                 stopped part way. An index that no file refers to counts for two hours",
                UNSENT_INDEX_BYTES_MAX >> 30
            )));
        }
        Ok(())
    }

    /// Stops counting the nodes of the runs whose rows have all come.
    pub async fn settle(&mut self, indexes: &Indexes<'_>, files: &KnownFiles) -> Result<(), StoreError> {
        for (source, OwnedFile { file, rows_sent, .. }) in files {
            let claimed = file.claim.as_ref().map_or(0, |claim| claim.rows);
            for (run, first) in file.runs().iter().zip((0..).step_by(IndexRun::ROWS as usize)) {
                let end = claimed.min(first + IndexRun::ROWS);
                for root in [run.calls, run.ids].into_iter().flatten() {
                    if end <= *rows_sent && self.markers.contains_key(&root.name(source)) {
                        let mut leaves = indexes.leaves(source, root).await?.unwrap_or_default();
                        leaves.truncate(IndexNode::leaves_max(end.saturating_sub(first)));
                        // The root goes last, since only its marker leads to the others.
                        self.forget(leaves.iter().map(|leaf| leaf.name(source)).collect()).await?;
                        self.forget(vec![root.name(source)]).await?;
                    }
                }
            }
        }
        Ok(())
    }

    async fn forget_deleted(&mut self, indexes: &Indexes<'_>, now: Time) -> Result<(), StoreError> {
        let is_old = |markers: &[Marker]| markers.iter().all(|it| now.abs_diff(it.time) > STORING_SECONDS_MAX);
        let mut old = Vec::from_iter(self.markers.iter().filter(|(_, it)| is_old(it)).map(|(name, _)| name.clone()));
        if !old.is_empty() {
            let stored = BTreeSet::from_iter(indexes.live_names().await?);
            old.retain(|name| !stored.contains(name));
        }
        self.forget(old).await
    }

    async fn forget(&mut self, names: Vec<String>) -> Result<(), StoreError> {
        let markers = Vec::from_iter(names.iter().filter_map(|name| self.markers.remove(name)).flatten());
        let store = self.store;
        let delete = |marker: Marker| async move { store.delete(&marker.key).await };
        stream::iter(markers).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, delete).await
    }

    fn room(&self) -> u64 {
        let bytes: u64 = self.markers.values().map(|markers| markers[0].bytes.max(NODE_BYTES_MIN)).sum();
        UNSENT_INDEX_BYTES_MAX.saturating_sub(bytes.saturating_sub(self.extra_bytes))
    }
}

/// Where a token's markers are. Writers without a token count as one.
fn folder_of(caller: &Caller, cluster: &Cluster) -> Result<String, Refusal> {
    let token = Digest::of(caller.name.as_deref().unwrap_or_default().as_bytes());
    Ok(format!("unsent/{}/{token:.16}", cluster.known_id()?))
}

impl Marker {
    /// With the name of its node.
    fn parse(key: String) -> Option<(String, Self)> {
        let (time, rest) = key.rsplit('/').next()?.split_once('-')?;
        let (bytes, name) = rest.split_once('-')?;
        Some((name.into(), Self { time: time.parse().ok()?, bytes: bytes.parse().ok()?, key }))
    }
}
