//! Holding a feed's calls against the indexes of imported files, so that none counts twice unasked.
//!
//! A call that is later than every file costs nothing, and for any other only the leaves with its time are read.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tidewater_client::Client;
use tidewater_model::{Edge, IndexEntry, IndexNode, IndexRun, KnownFile, NodeRef, Position, Source};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::inserts::Insert;
use crate::{Error, persist};

/// How long calls wait to hear whether there are new files. None can be imported while the workers do not answer.
const NEWS_WAIT: Duration = Duration::from_millis(500);
/// For how long the cluster is then left in peace.
const SILENCE_PAUSE: Duration = Duration::from_secs(2);
/// They take 32 bytes each.
const CACHED_ENTRIES_MAX: usize = 1 << 21;

/// What to do with a call whose caller, callee and time an imported file has too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EqualCalls {
    /// Stop, and leave it to the operator.
    Stop,
    /// It is the same call.
    LeaveOut,
    /// It is another.
    CountAgain,
}

pub(crate) struct ImportedCalls<'a> {
    client: &'a Client,
    equal_calls: EqualCalls,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// `None` until the files have been listed.
    listed_at: Option<Position>,
    silent_since: Option<Instant>,
    runs: Vec<Run>,
    nodes: NodeCache,
}

/// One run of a file's index.
struct Run {
    source: Source,
    file_name: String,
    root: NodeRef,
    /// How many of its rows are claimed, and how many of those applied.
    claimed: u64,
    applied: u64,
}

/// By name. `None` stands for a node that has left the window, or that the store has lost.
#[derive(Default)]
struct NodeCache {
    nodes: HashMap<String, Option<Arc<IndexNode>>>,
    entries: usize,
}

impl<'a> ImportedCalls<'a> {
    pub fn new(client: &'a Client, equal_calls: EqualCalls) -> Self {
        Self { client, equal_calls, known: Mutex::default() }
    }

    /// Fails at a call that a file has, or makes it one that has no effect but to use up its id.
    pub async fn screen<T>(&self, inserts: &mut [Insert<T>]) -> Result<(), Error> {
        if self.equal_calls == EqualCalls::CountAgain || inserts.is_empty() {
            return Ok(());
        }
        let known = &mut *self.known.lock().await;
        if known.is_out_of_date(self.client).await {
            known.list(self.client).await?;
        }
        let mut found = known.find(self.client, inserts).await?;
        if found.values().any(|(_, is_applied)| !is_applied) {
            known.list(self.client).await?;
            found = known.find(self.client, inserts).await?;
        }
        for Insert { source, offset, call, fields, .. } in inserts.iter_mut().filter(|_| !found.is_empty()) {
            let Some((file, is_applied)) = found.get(&IndexEntry::key_of(*call)) else { continue };
            if self.equal_calls == EqualCalls::Stop || !is_applied {
                let first = if *is_applied { "" } else { " That import has yet to be finished." };
                return Err(Error::Stuck(format!(
                    "the call at offset {offset} of {source} is also in the imported file {}, and would count twice.{first} \
                     Start the feed with --same-calls to leave such calls out, or with --anyway if they are different \
                     calls that happen to be equal",
                    file.escape_debug()
                )));
            }
            (*call, *fields) = (Edge { src: 0, dst: 0, ..*call }, None);
        }
        Ok(())
    }
}

impl Known {
    async fn is_out_of_date(&mut self, client: &Client) -> bool {
        let Some(listed_at) = self.listed_at else { return true };
        if self.silent_since.is_some_and(|since| since.elapsed() < SILENCE_PAUSE) {
            return false;
        }
        let news = timeout(NEWS_WAIT, client.import_overlap(0)).await.ok().and_then(Result::ok);
        self.silent_since = news.is_none().then(Instant::now);
        news.is_some_and(|news| news.files_changed_at > listed_at)
    }

    async fn list(&mut self, client: &Client) -> Result<(), Error> {
        let prefix = Source::new(KnownFile::SOURCE_PREFIX).ok();
        let (position, sources) = persist(|| client.sources_as_of(prefix.clone(), 0)).await?;
        self.runs.clear();
        for status in sources {
            let Some(KnownFile { name, claim: Some(claim), .. }) = status.file else { continue };
            let applied = status.lowest_open.unwrap_or(u64::MAX).saturating_sub(claim.seq_offset);
            for (run, first) in claim.runs.iter().zip((0..).step_by(IndexRun::ROWS as usize)) {
                self.runs.extend(run.calls.map(|root| Run {
                    source: status.source.clone(),
                    file_name: name.clone(),
                    root,
                    claimed: claim.rows.saturating_sub(first),
                    applied: applied.saturating_sub(first),
                }));
            }
        }
        self.listed_at = Some(position);
        Ok(())
    }

    /// By the key of each call that a file has, that file's name and whether its row has been applied.
    async fn find<T>(
        &mut self,
        client: &Client,
        inserts: &[Insert<T>],
    ) -> Result<BTreeMap<u128, (String, bool)>, Error> {
        let latest = self.runs.iter().map(|run| run.root.latest).max();
        let calls = inserts.iter().map(|it| it.call).filter(|call| Some(call.time) <= latest && call.src != call.dst);
        let keys = BTreeSet::from_iter(calls.map(IndexEntry::key_of));
        let is_wanted = |node: &NodeRef| !node.keys().is_empty() && keys.range(node.keys()).next().is_some();
        let mut found = BTreeMap::new();
        for run in self.runs.iter().filter(|run| is_wanted(&run.root)) {
            let mut wanted = vec![run.root];
            while let Some(node) = wanted.pop() {
                match self.nodes.get(client, &run.source, node).await?.as_deref() {
                    Some(IndexNode::Branch(leaves)) if node == run.root => {
                        wanted.extend(leaves.iter().filter(|it| is_wanted(it)))
                    }
                    Some(IndexNode::Leaf { entries, .. }) => {
                        for &key in keys.range(node.keys()) {
                            let entry = entries.get(entries.partition_point(|entry| entry.key < key));
                            let row = entry.filter(|entry| entry.key == key).map(|entry| u64::from(entry.row));
                            if let Some(row) = row.filter(|&row| row < run.claimed) {
                                found.entry(key).or_insert((run.file_name.clone(), false)).1 |= row < run.applied;
                            }
                        }
                    }
                    _ => {}
                }
            }
        }
        Ok(found)
    }
}

impl NodeCache {
    async fn get(&mut self, client: &Client, source: &Source, node: NodeRef) -> Result<Option<Arc<IndexNode>>, Error> {
        let name = node.name(source);
        if let Some(known) = self.nodes.get(&name) {
            return Ok(known.clone());
        }
        let content = match persist(|| client.index_segment(&name)).await {
            Err(tidewater_client::Error::Refused(problem)) if problem.status == 404 => None,
            object => IndexNode::decode(&object?).ok().map(|(_, content)| Arc::new(content)),
        };
        if self.entries > CACHED_ENTRIES_MAX {
            *self = Self::default();
        }
        self.entries += match content.as_deref() {
            Some(IndexNode::Leaf { entries, .. }) => entries.len(),
            _ => IndexNode::LEAVES_MAX,
        };
        Ok(self.nodes.entry(name).or_insert(content).clone())
    }
}
