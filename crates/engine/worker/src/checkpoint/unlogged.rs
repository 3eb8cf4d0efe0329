//! Finding checkpoints by listing the store, for a cluster whose control log has forgotten them.
//!
//! Only the control log says when a checkpoint is whole. So one that is found here is read to its end, and counts only if
//! it has the share of each rank that its leader names. Earlier releases named none, so each edge must have both ends too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tidewater_compute::Shape;
use tidewater_host::{LANES_MAX, Lanes, StoreError};
use tidewater_model::format::{FormatError, take};
use tidewater_model::hash::mix_all;
use tidewater_model::{ClusterId, Rank, Time, Window};
use tidewater_protocol::control::Checkpoint;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::store::checkpoint_keys::{Kind, Origin, key};
use tidewater_protocol::store::checkpoint_objects::open;

use super::unpack::{Compressed, Unpacking};
use crate::leader::Sequencer;

/// What a listing has of one barrier.
#[derive(Default)]
struct Listed {
    /// Those that have saved anything for it, and whether any of that is of a base.
    ranks: BTreeSet<Rank>,
    has_base: bool,
}

enum Unusable {
    /// An object is missing or damaged.
    Broken,
    Store(StoreError),
}

impl From<StoreError> for Unusable {
    fn from(error: StoreError) -> Self {
        if matches!(error, StoreError::Missing(_)) { Self::Broken } else { Self::Store(error) }
    }
}

impl From<FormatError> for Unusable {
    fn from(_: FormatError) -> Self {
        Self::Broken
    }
}

impl From<EpochError> for Unusable {
    fn from(_: EpochError) -> Self {
        Self::Broken
    }
}

/// The whole checkpoint with the greatest cutoff among the store's `keys`, of those that are wanted.
pub async fn newest(
    cluster: ClusterId,
    keys: &BTreeSet<String>,
    window: Option<Time>,
    get: impl AsyncFn(&str) -> Result<Bytes, StoreError>,
    is_wanted: impl Fn(&Checkpoint) -> bool,
) -> Result<Option<Checkpoint>, StoreError> {
    let shape = Shape { lanes: Lanes::in_turn(LANES_MAX), window: window.map(Window::new) };
    let mut best: Option<Checkpoint> = None;
    for ((epoch, nonce), barriers) in barriers(cluster, keys).into_iter().rev() {
        for mut found in candidates(Origin { cluster, epoch, nonce, barrier: 0 }, &barriers) {
            if !found.first_names().iter().all(|name| keys.contains(&found.key_of(name))) {
                continue;
            }
            let trying = async {
                let key = found.key_of(&found.sequencer_name());
                let contents = open(&key, &get(&key).await?)?;
                if named_ranks(&contents).is_some_and(|named| !found.epoch.ranks().eq(named)) {
                    return Err(Unusable::Broken);
                }
                found.cutoff = Sequencer::decode(contents)?.position();
                let is_news = best.as_ref().is_none_or(|best| found.cutoff > best.cutoff);
                Ok((is_news, is_news && is_wanted(&found) && is_whole(&found, &shape, &get).await?))
            };
            match trying.await {
                Ok((_, true)) => best = Some(found),
                // The epoch's other checkpoints are older still.
                Ok((false, _)) => break,
                Ok(_) | Err(Unusable::Broken) => {}
                Err(Unusable::Store(error)) => return Err(error),
            }
        }
    }
    Ok(best)
}

/// The ranks that follow the sequencer in its object.
fn named_ranks(mut contents: &[u8]) -> Option<Vec<Rank>> {
    take::<(Sequencer, Option<Vec<Rank>>)>(&mut contents).ok()?.1
}

/// By each epoch's number and nonce.
fn barriers(cluster: ClusterId, keys: &BTreeSet<String>) -> BTreeMap<(u64, u64), BTreeMap<u64, Listed>> {
    let mut epochs = BTreeMap::<_, BTreeMap<_, Listed>>::new();
    for (key, origin) in keys.iter().filter_map(|key| Some((key, Origin::of(key).filter(|it| it.cluster == cluster)?)))
    {
        let listed = epochs.entry((origin.epoch, origin.nonce)).or_default().entry(origin.barrier).or_default();
        let kind = key.rsplit('/').next().and_then(|name| name.split('.').nth(1)?.split_once('-'));
        if let Some((kind, Ok(rank))) = kind.map(|(kind, rank)| (kind, rank.parse())) {
            listed.ranks.insert(rank);
            listed.has_base |= kind == "base";
        }
    }
    epochs
}

/// What could be checkpoints of one epoch, the newest first. They have no cutoffs yet.
fn candidates(origin: Origin, barriers: &BTreeMap<u64, Listed>) -> impl Iterator<Item = Checkpoint> {
    let spans = barriers.keys().rev().flat_map(|&head| {
        let unbroken =
            barriers.range(..=head).rev().zip(0..).take_while(move |((barrier, _), back)| **barrier + back == head);
        unbroken.filter(|((_, listed), _)| listed.has_base).map(move |((base, _), _)| *base..=head)
    });
    spans.map(move |span| {
        let ranks = BTreeSet::from_iter(barriers.range(span.clone()).flat_map(|(_, listed)| &listed.ranks).copied());
        let names = Vec::from_iter(ranks.iter().map(|rank| format!("rank {rank}")));
        let mut checkpoint = Checkpoint::restored(origin.cluster, &names, span, 0);
        let epoch = Arc::make_mut(&mut checkpoint.epoch);
        (epoch.number, epoch.nonce) = (origin.epoch, origin.nonce);
        epoch.term.vacant = (0..ranks.last().copied().unwrap_or(0)).filter(|rank| !ranks.contains(rank)).collect();
        checkpoint
    })
}

/// It has one worker's share in memory at a time.
async fn is_whole(
    checkpoint: &Checkpoint,
    shape: &Shape,
    get: &impl AsyncFn(&str) -> Result<Bytes, StoreError>,
) -> Result<bool, Unusable> {
    let read = async |barrier, kind| {
        let key = key(&checkpoint.epoch, barrier, kind);
        Ok::<_, Unusable>(Compressed::of(&key, &get(&key).await?)?)
    };
    let mut balance = 0_u64;
    for rank in checkpoint.epoch.ranks() {
        let mut parts = vec![read(checkpoint.base, Kind::Base(rank, 0)).await?];
        for part in 1..parts[0].part_count()? {
            parts.push(read(checkpoint.base, Kind::Base(rank, part)).await?);
        }
        let mut unpacking = Unpacking::of_base(parts, shape, |_| Ok(()))?;
        for barrier in checkpoint.base + 1..=checkpoint.head {
            unpacking.replay(read(barrier, Kind::Delta(rank)).await?)?;
        }
        let graph = unpacking.finish(rank)?;
        for slot in graph.owned() {
            let own = graph.head(slot).id();
            for other in graph.neighbours(slot).map(|(other, _)| graph.head(other).id()) {
                balance = balance.wrapping_add(mix_all([own, other])).wrapping_sub(mix_all([other, own]));
            }
        }
    }
    Ok(balance == 0)
}
