//! The indexes of imported files in the store: that a claim has its index, and that nothing else is kept.
//!
//! An importer takes a missing node for a reason to refuse, so deleting too much here can never make a row count twice.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_frontend::ImportedFiles;
use tidewater_host::{Store, StoreError};
use tidewater_model::{FileIndex, IndexNode, IndexRun, IndexSegment, KnownFile, NodeRef, Source, Time, Window};
use tidewater_protocol::sources::{SourcePage, SourceReport};

use super::LEADER_LIMIT;
use crate::cluster::{Cluster, START_WAIT};
use crate::limits::UNDO_STEP_LIMIT;
use crate::refusal::Refusal;

pub const FILES_PER_PAGE: usize = 1_000;
const REQUESTS_AT_ONCE: usize = 16;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A node is stored before its claim is logged, so it is deleted only if two sweeps find no claim to it.
const SWEEP_INTERVAL: Duration = Duration::from_secs(3600);

/// The leader keeps about 200 bytes for each run of a file's index. So many runs stand for 500 billion rows.
const RUNS_PER_TOKEN_MAX: usize = 250_000;

pub type KnownFiles = BTreeMap<Source, OwnedFile>;

pub struct OwnedFile {
    /// The name of its token.
    pub owner: Option<Arc<str>>,
    pub file: Arc<KnownFile>,
    pub rows_sent: u64,
    /// How many of its runs take the leader's memory.
    pub runs_kept: usize,
}

/// The files that importers know, as of the log's end.
pub async fn known_files(cluster: &Cluster) -> Result<KnownFiles, Refusal> {
    let end = cluster.confirmed_end().await?;
    let prefix = Source::new(KnownFile::SOURCE_PREFIX).ok();
    let mut files = KnownFiles::new();
    let mut after = None;
    loop {
        let page = SourcePage { prefix: prefix.clone(), after, owner: None, limit: FILES_PER_PAGE };
        let (_, reports) = cluster.reader(LEADER_LIMIT).await?.sources(page, end, LEADER_LIMIT).await?;
        after = reports.get(FILES_PER_PAGE - 1).map(|last| last.source.clone());
        files.extend(reports.into_iter().filter_map(
            |SourceReport { source, owner, file, rows_sent, runs_kept, .. }| {
                Some((source, OwnedFile { owner, file: file?, rows_sent, runs_kept }))
            },
        ));
        if after.is_none() {
            return Ok(files);
        }
    }
}

/// Refuses to describe `files` if the token would then have more runs than its budget, and more than before.
pub fn ensure_within_budget(
    known: &KnownFiles,
    token: Option<&str>,
    files: &BTreeMap<Source, KnownFile>,
) -> Result<(), Refusal> {
    let is_listed = |source: &Source| source.as_str().starts_with(KnownFile::SOURCE_PREFIX);
    if files.iter().any(|(source, file)| !is_listed(source) && !file.runs().is_empty()) {
        let detail = format!("only a source that begins with `{}` may have an index", KnownFile::SOURCE_PREFIX);
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    let owned = || known.iter().filter(|(_, it)| token.is_none() || it.owner.as_deref() == token);
    let before: usize = owned().map(|(_, it)| it.runs_kept).sum();
    let unchanged = owned().filter(|(source, _)| !files.contains_key(source)).map(|(_, it)| it.runs_kept);
    let after: usize = unchanged.chain(files.values().map(|file| file.runs().len())).sum();
    if after > before.max(RUNS_PER_TOKEN_MAX) {
        let detail = format!(
            "this token's files would pass their budget of {RUNS_PER_TOKEN_MAX} runs, each of which is the index of up to \
             {} rows of one file; import with another token, or take the index of old files away",
            IndexRun::ROWS
        );
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    Ok(())
}

/// One cluster's folder of indexes.
pub struct Indexes<'a> {
    store: &'a dyn Store,
    folder: String,
    /// The latest time whose calls have all left the window.
    expired: Option<Time>,
}

impl<'a> Indexes<'a> {
    pub async fn of(cluster: &'a Cluster) -> Result<Self, Refusal> {
        let folder = FileIndex::folder(cluster.known_id()?);
        let expired = window_now(cluster).and_then(|(window, now)| window.latest_expired(now));
        Ok(Self { store: cluster.store().await?, folder, expired })
    }

    /// Whether the calls of this time have all left the window, unless an undo brings them back.
    pub fn has_left(&self, time: Time) -> bool {
        Some(time) <= self.expired
    }

    pub fn is_name(name: &str) -> bool {
        NodeRef::latest_in_name(name).is_some() || IndexSegment::is_name(name)
    }

    pub fn key(&self, name: &str) -> String {
        format!("{}/{name}", self.folder)
    }

    async fn names(&self) -> Result<Vec<String>, StoreError> {
        let keys = self.store.list(&self.folder).await?;
        let names = keys.iter().filter_map(|key| key.rsplit('/').next());
        Ok(names.filter(|name| Self::is_name(name)).map(String::from).collect())
    }

    /// The names of the objects that have not left the window, which are all that a backup needs.
    pub async fn live_names(&self) -> Result<Vec<String>, StoreError> {
        Ok(self.names().await?.into_iter().filter(|name| !self.has_expired(name)).collect())
    }

    fn has_expired(&self, name: &str) -> bool {
        NodeRef::latest_in_name(name).is_some_and(|time| self.has_left(time))
    }

    /// Refuses a file that would gain an index which the store lacks. It would keep out every file of its times.
    pub async fn ensure_stored(
        &self,
        source: &Source,
        file: &KnownFile,
        old: Option<&KnownFile>,
    ) -> Result<(), Refusal> {
        if file.claim.is_none() && file.index.is_some() && old != Some(file) {
            let detail = "a file with an `index` needs a `claim`; import it with this release's `tidewater import`";
            return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
        }
        let old_runs = old.map_or(&[][..], KnownFile::runs);
        let new_runs = file.runs().iter().enumerate().filter(|&(number, run)| old_runs.get(number) != Some(run));
        for root in Vec::from_iter(new_runs.flat_map(|(_, run)| run.roots().copied())) {
            if !self.has_tree(source, root).await? {
                return Err(Refusal::new(StatusCode::CONFLICT, format!("store all of the index of {source} first")));
            }
        }
        Ok(())
    }

    async fn has_tree(&self, source: &Source, root: NodeRef) -> Result<bool, StoreError> {
        if root.has_expired(self.expired) {
            return Ok(true);
        }
        let Some(leaves) = self.leaves(source, root).await? else { return Ok(false) };
        let needed = leaves.into_iter().filter(|leaf| !leaf.has_expired(self.expired));
        let keys = Vec::from_iter(needed.map(|leaf| self.key(&leaf.name(source))));
        let answers = stream::iter(keys).map(|key| async move { self.store.contains(&key).await });
        answers.buffer_unordered(REQUESTS_AT_ONCE).try_all(std::future::ready).await
    }

    /// `None` if the root is missing or damaged.
    pub(super) async fn leaves(&self, source: &Source, root: NodeRef) -> Result<Option<Vec<NodeRef>>, StoreError> {
        if root.is_leaf {
            return Ok(Some(vec![root]));
        }
        let object = match self.store.get(&self.key(&root.name(source))).await {
            Err(StoreError::Missing(_)) => return Ok(None),
            object => object?,
        };
        Ok(match IndexNode::decode(&object) {
            Ok((found, IndexNode::Branch(leaves))) if found == root => Some(leaves),
            _ => None,
        })
    }

    /// Deletes what has left the window, and returns the names of the rest.
    async fn delete_expired(&self) -> Result<Vec<String>, StoreError> {
        let (expired, others) = self.names().await?.into_iter().partition(|name| self.has_expired(name));
        self.delete(expired).await?;
        Ok(others)
    }

    /// Deletes those `names` that no file needs and that were `suspects` already. Returns the new suspects.
    async fn sweep(
        &self,
        names: Vec<String>,
        files: &KnownFiles,
        suspects: &BTreeSet<String>,
    ) -> Result<BTreeSet<String>, StoreError> {
        let mut unneeded = BTreeSet::from_iter(names);
        for (source, OwnedFile { file, .. }) in files {
            if file.index.is_some_and(|index| Some(index.latest) <= self.expired) {
                continue;
            }
            for number in 0..IndexSegment::count(file) {
                unneeded.remove(&IndexSegment::name(source, number));
            }
            for root in Vec::from_iter(file.runs().iter().flat_map(|run| run.roots().copied())) {
                for node in self.leaves(source, root).await?.into_iter().flatten().chain([root]) {
                    unneeded.remove(&node.name(source));
                }
            }
        }
        self.delete(unneeded.intersection(suspects).cloned().collect()).await?;
        Ok(&unneeded - suspects)
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), StoreError> {
        let delete = |name: String| async move { self.store.delete(&self.key(&name)).await };
        stream::iter(names).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, delete).await
    }
}

/// The window and the stream time, by the newest superstep that this gateway has heard of.
fn window_now(cluster: &Cluster) -> Option<(Window, Time)> {
    let latest = cluster.latest()?;
    Some((Window::new(latest.layout.epoch.settings.window?), latest.value.stream_time.time))
}

/// What `reading` gives, with its [settled time](ImportedFiles::settled_time).
pub async fn read_settled(
    cluster: &Cluster,
    reading: impl Future<Output = Result<ImportedFiles, Refusal>>,
) -> Result<(ImportedFiles, Time), Refusal> {
    // The results come first, so that the files include any that has moved their time.
    let (time, cutoff) = cluster.latest().map_or((0, 0), |it| (it.value.stream_time.time, it.stamp.cutoff));
    let files = reading.await?;
    let settled = files.settled_time(time, cutoff);
    Ok((files, settled))
}

/// The latest time whose calls have all left the window, and cannot come back with an undo.
pub async fn expired_for_good(cluster: &Cluster) -> Result<Option<Time>, Refusal> {
    let Some((window, _)) = window_now(cluster) else { return Ok(None) };
    Ok(window.latest_expired(read_settled(cluster, read_files(cluster)).await?.1))
}

pub(super) async fn read_files(cluster: &Cluster) -> Result<ImportedFiles, Refusal> {
    let reading = ImportedFiles::read(cluster.writer(START_WAIT).await?, cluster.outcomes().await?);
    let read = tokio::time::timeout(UNDO_STEP_LIMIT, reading).await.map_err(Refusal::unavailable)?;
    read.map_err(Refusal::unavailable)
}

/// Collects whenever the window has moved by a step, and sweeps now and then. Every gateway does, and none needs to.
pub async fn keep_collecting(cluster: &Cluster) -> Infallible {
    let mut collected_step = None;
    let mut swept_at = Instant::now();
    let mut suspects = BTreeSet::new();
    loop {
        tokio::time::sleep(LOOK_INTERVAL).await;
        let step = window_now(cluster).map(|(window, now)| now / window.step());
        let is_sweep_due = swept_at.elapsed() >= SWEEP_INTERVAL;
        if step == collected_step && !is_sweep_due {
            continue;
        }
        collected_step = step;
        let collect = async {
            let indexes = Indexes { expired: expired_for_good(cluster).await?, ..Indexes::of(cluster).await? };
            let names = indexes.delete_expired().await?;
            if is_sweep_due {
                let earlier = std::mem::take(&mut suspects);
                suspects = indexes.sweep(names, &known_files(cluster).await?, &earlier).await?;
            }
            Ok::<_, Refusal>(())
        };
        if let Err(refusal) = collect.await {
            tracing::debug!("could not collect the indexes of imported files: {refusal:?}");
        }
        if is_sweep_due {
            swept_at = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;
    use tidewater_model::{FileVersion, IndexEntry, RowClaim};

    use super::*;

    fn owned(file: KnownFile) -> OwnedFile {
        OwnedFile { owner: Some("ann".into()), runs_kept: file.runs().len(), file: file.into(), rows_sent: 0 }
    }

    #[test]
    fn a_token_has_a_budget_of_runs_and_may_always_give_some_up() {
        let file = |runs| {
            let claim = Some(RowClaim { runs: vec![IndexRun::default(); runs], ..RowClaim::default() });
            KnownFile {
                name: "calls".into(),
                versions: Vec::new(),
                provenance: None,
                samples: None,
                index: None,
                claim,
            }
        };
        let source = |name: &str| Source::new(name).unwrap();
        let known = KnownFiles::from([(source("import:old"), owned(file(RUNS_PER_TOKEN_MAX + 2)))]);
        let is_taken =
            |token, name, runs| ensure_within_budget(&known, Some(token), &[(source(name), file(runs))].into()).is_ok();
        assert!(!is_taken("ann", "import:new", 1) && is_taken("ann", "import:old", RUNS_PER_TOKEN_MAX + 1));
        assert!(is_taken("bob", "import:new", 1) && !is_taken("bob", "unlisted", 1));
    }

    #[tokio::test]
    async fn a_node_goes_once_it_has_left_the_window_or_two_sweeps_have_found_no_claim_to_it() {
        let store = MemoryCluster::default().host().store;
        let indexes = Indexes { store: &*store, folder: "indexes".into(), expired: Some(10) };
        let [source, released] = ["import:new", "import:released"].map(|name| Source::new(name).unwrap());
        let put = async |node: IndexNode| {
            let (reference, object) = node.encode();
            store.put(&indexes.key(&reference.name(&source)), object).await.unwrap();
            reference
        };
        let leaf = |latest| IndexNode::Leaf {
            latest,
            entries: vec![IndexEntry { key: 0, row: 0, contents: Default::default() }],
        };
        let [expired, live, unclaimed] = [put(leaf(10)).await, put(leaf(11)).await, put(leaf(12)).await];
        let root = put(IndexNode::Branch(vec![expired, live])).await;
        let segment = IndexSegment::name(&released, 0);
        store.put(&indexes.key(&segment), "".into()).await.unwrap();

        let old = KnownFile {
            name: "calls".into(),
            versions: vec![FileVersion { rows: 2, hash: [0; 2] }],
            provenance: None,
            samples: None,
            index: Some(FileIndex { earliest: 10, latest: 11, line: 0 }),
            claim: None,
        };
        let runs = vec![IndexRun { calls: Some(root), ..IndexRun::default() }];
        let new = KnownFile { claim: Some(RowClaim { rows: 2, runs, ..RowClaim::default() }), ..old.clone() };
        let files = KnownFiles::from([(source.clone(), owned(new)), (released, owned(old))]);
        let mut kept = BTreeSet::from([segment, root.name(&source), live.name(&source), unclaimed.name(&source)]);
        let mut suspects = BTreeSet::new();
        for _ in 0..3 {
            suspects = indexes.sweep(indexes.delete_expired().await.unwrap(), &files, &suspects).await.unwrap();
            assert_eq!(BTreeSet::from_iter(indexes.names().await.unwrap()), kept);
            kept.remove(&unclaimed.name(&source));
        }
    }
}
