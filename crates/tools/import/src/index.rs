//! Making, storing and reading the index of a run of rows.

use std::ops::RangeInclusive;
use std::pin::pin;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tidewater_client::{Client, Error};
use tidewater_model::{Contents, IndexEntry, IndexNode, IndexRun, NodeRef, Source, Time, Window};

use super::known::Entry;
use super::row::GoodRow;

pub const REQUESTS_AT_ONCE: usize = 8;

/// The store lacks a part of a file's index that is needed, or has a damaged one.
#[derive(Debug, thiserror::Error)]
#[error("the index of {file} {flaw}")]
pub struct Unusable {
    pub file: Source,
    pub flaw: &'static str,
}

impl Unusable {
    pub fn new(file: &Source, flaw: &'static str) -> Self {
        Self { file: file.clone(), flaw }
    }
}

/// The entries of a run, as its rows are read.
#[derive(Default)]
pub struct RunBuilder {
    calls: Vec<IndexEntry>,
    ids: Vec<IndexEntry>,
    /// Of the rows that have those ids.
    latest: Time,
    has_left_out: bool,
}

/// Why a row is not sent. The index of a file with ids has such a row's call too, *marked* by flipping these bits of its
/// key, so the numbers must never change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Omission {
    SameCall = 1,
    SameId = 2,
}

impl Omission {
    /// The bits of a key that a mark may flip.
    pub const MARK_BITS: u128 = 3;

    pub fn marked_by(flipped_bits: u32) -> Option<Self> {
        [Self::SameCall, Self::SameId].into_iter().find(|&omission| omission as u32 == flipped_bits)
    }
}

impl RunBuilder {
    /// Goes on from the first `rows` of a stored run, but for what has left the window.
    pub async fn resume(
        client: &Client,
        source: &Source,
        run: IndexRun,
        rows: u64,
        expired: Option<Time>,
    ) -> Result<Self> {
        let entries = async |root: Option<NodeRef>| {
            let wanted = |node: &NodeRef| !node.has_expired(expired);
            let mut entries = leaves(client, source, root, &wanted).try_concat().await?;
            entries.retain(|entry| u64::from(entry.row) < rows);
            anyhow::Ok(entries)
        };
        Ok(Self {
            calls: entries(run.calls).await?,
            ids: entries(run.ids).await?,
            latest: run.ids.map_or(0, |root| root.latest),
            has_left_out: run.has_left_out,
        })
    }

    #[inline]
    pub fn add(&mut self, row: &GoodRow, omission: Option<Omission>) {
        let contents = row.indexed_contents();
        let entry = |key| IndexEntry { key, row: (row.number % IndexRun::ROWS) as u32, contents };
        self.has_left_out |= omission.is_some();
        if omission.is_none() || row.id.is_some() {
            self.calls.push(entry(row.key() ^ omission.map_or(0, |omission| omission as u128)));
        }
        // A record that is left out as another file's call has been applied all the same, and its id with it.
        if let Some(id) = row.id.filter(|_| omission != Some(Omission::SameId)) {
            // Contents are compared in the tree of calls, so here they would only take room.
            self.ids.push(IndexEntry { contents: Contents::UNKNOWN, ..entry(id) });
            self.latest = self.latest.max(row.call.time);
        }
    }

    /// The run, and the objects that must be in the store before it is claimed.
    pub fn finish(self, window: Option<Time>) -> (IndexRun, Vec<Bytes>) {
        let mut objects = Vec::new();
        let calls = tree(self.calls, |entry| IndexEntry::time_of(entry.key), window, &mut objects);
        let ids = tree(self.ids, |_| self.latest, None, &mut objects);
        (IndexRun { calls, ids, has_left_out: self.has_left_out }, objects)
    }
}

/// Whether a file's index shows which of the rows that are not yet applied were left out.
pub async fn tells_left_out(client: &Client, source: &Source, entry: &Entry, expired: Option<Time>) -> Result<bool> {
    for &run in entry.file.runs().iter().skip((entry.applied / IndexRun::ROWS) as usize) {
        match SentRows::read(client, source, run, expired).await {
            Err(error) if error.is::<Unusable>() => return Ok(false),
            outcome => outcome?,
        };
    }
    Ok(!entry.has_surplus())
}

/// Which rows of a run were to be sent: the key of each row's entry, or `None` if all were.
#[derive(Default)]
pub struct SentRows(Option<Vec<u128>>);

impl SentRows {
    /// Rows that have `expired` may pass for left out, which changes nothing.
    pub async fn read(client: &Client, source: &Source, run: IndexRun, expired: Option<Time>) -> Result<Self> {
        if !run.has_left_out {
            return Ok(Self(None));
        }
        let mut keys = vec![0; IndexRun::ROWS as usize];
        let wanted = |node: &NodeRef| !node.has_expired(expired);
        for entry in leaves(client, source, run.calls, &wanted).try_concat().await? {
            keys[entry.row as usize] = entry.key;
        }
        Ok(Self(Some(keys)))
    }

    pub fn has(&self, row: &GoodRow) -> bool {
        self.0.as_ref().is_none_or(|keys| keys[(row.number % IndexRun::ROWS) as usize] == row.key())
    }
}

/// Returns the root. `latest` gives the time of the leaf that ends with an entry.
fn tree(
    mut entries: Vec<IndexEntry>,
    latest: impl Fn(&IndexEntry) -> Time + Sync,
    window: Option<Time>,
    objects: &mut Vec<Bytes>,
) -> Option<NodeRef> {
    entries.par_sort_unstable();
    let leaf = |entries: &[IndexEntry]| IndexNode::Leaf {
        latest: latest(&entries[entries.len() - 1]),
        entries: entries.into(),
    };
    let parts = by_step(&entries, window).into_par_iter().flat_map(|step| step.par_chunks(IndexNode::ENTRIES_MAX));
    let (leaves, encoded): (Vec<_>, Vec<_>) = parts.map(|entries| leaf(entries).encode()).unzip();
    objects.extend(encoded);
    if leaves.len() <= 1 {
        return leaves.first().copied();
    }
    let (root, object) = IndexNode::Branch(leaves).encode();
    objects.push(object);
    Some(root)
}

/// Cuts sorted calls at each step of the window, since a leaf is deleted only once its latest call has left. Those that
/// the latest of all takes out of the window stay together.
fn by_step(mut calls: &[IndexEntry], window: Option<Time>) -> Vec<&[IndexEntry]> {
    let mut steps = Vec::new();
    if let Some((length, latest)) = window.zip(calls.last().map(|last| IndexEntry::time_of(last.key))) {
        let step = Window::new(length).step();
        for end in (1..=length.div_ceil(step) + 1).map_while(|count| latest.checked_sub(count.checked_mul(step)?)) {
            let (earlier, later) = calls.split_at(calls.partition_point(|call| IndexEntry::time_of(call.key) <= end));
            steps.push(later);
            calls = earlier;
        }
    }
    steps.push(calls);
    steps.reverse();
    steps
}

pub async fn store(client: &Client, objects: Vec<(Source, Bytes)>) -> Result<()> {
    let store = |(source, object)| async move { client.store_index(&source, object).await };
    let stored = stream::iter(objects).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, store).await;
    stored.context("the store does not take the index of the rows")
}

/// Gives `add` the key and the number of each claimed row of a file whose call `has_keys` wants.
pub async fn for_each_call(
    client: &Client,
    source: &Source,
    entry: &Entry,
    expired: Option<Time>,
    has_keys: impl Fn(RangeInclusive<u128>) -> bool + Sync,
    mut add: impl FnMut(u128, u64) -> Result<()>,
) -> Result<()> {
    for_each_entry(client, source, entry, |run| run.calls, expired, has_keys, |key, row, _| add(key, row)).await
}

/// The same for either tree of each run, and with each row's contents.
pub async fn for_each_entry(
    client: &Client,
    source: &Source,
    entry: &Entry,
    tree: fn(&IndexRun) -> Option<NodeRef>,
    expired: Option<Time>,
    has_keys: impl Fn(RangeInclusive<u128>) -> bool + Sync,
    mut add: impl FnMut(u128, u64, Contents) -> Result<()>,
) -> Result<()> {
    let is_wanted = |node: &NodeRef| !node.has_expired(expired) && has_keys(node.keys());
    for (run, first_row) in entry.file.runs().iter().zip((0..).step_by(IndexRun::ROWS as usize)) {
        let mut leaves = pin!(leaves(client, source, tree(run), &is_wanted));
        while let Some(entries) = leaves.try_next().await? {
            for IndexEntry { key, row, contents } in entries {
                let row = first_row + u64::from(row);
                if row < entry.claimed() && has_keys(key..=key) {
                    add(key, row, contents)?;
                }
            }
        }
    }
    Ok(())
}

/// The entries of each leaf below `root` that is wanted.
pub fn leaves<'a>(
    client: &'a Client,
    source: &'a Source,
    root: Option<NodeRef>,
    is_wanted: &'a (impl Fn(&NodeRef) -> bool + Sync),
) -> impl Stream<Item = Result<Vec<IndexEntry>>> {
    let read = move |node: NodeRef| async move {
        match IndexNode::decode(&fetch(client, source, &node.name(source)).await?) {
            Ok((found, content)) if found.name(source) == node.name(source) => Ok(content),
            _ => bail!(Unusable::new(source, "is damaged")),
        }
    };
    let list = move |root: NodeRef| async move {
        let mut leaves = vec![root];
        if !root.is_leaf
            && let IndexNode::Branch(below) = read(root).await?
        {
            leaves = below;
        }
        anyhow::Ok(stream::iter(leaves.into_iter().filter(is_wanted).map(Ok)))
    };
    let entries = move |leaf| async move {
        match read(leaf).await? {
            IndexNode::Leaf { entries, .. } => Ok(entries),
            // Only a false claim calls a branch a leaf, and that must keep no other file out.
            IndexNode::Branch(_) => Ok(Vec::new()),
        }
    };
    stream::iter(root.filter(is_wanted)).then(list).try_flatten().map_ok(entries).try_buffered(REQUESTS_AT_ONCE)
}

/// One object of the index of the file that `source` stands for.
pub async fn fetch(client: &Client, source: &Source, name: &str) -> Result<Bytes> {
    match client.index_segment(name).await {
        Err(Error::Refused(problem)) if problem.status == 404 => bail!(Unusable::new(source, "is not in the store")),
        outcome => outcome.context("cannot read the index of an earlier file; try again once the store is back"),
    }
}
