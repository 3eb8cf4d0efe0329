//! Holding a feed's calls against the indexes of imported files, so that none counts twice unasked.
//!
//! A call that is later than every file costs nothing, and for any other only the leaves with its time are read.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use tidewater_client::Client;
use tidewater_model::{Edge, IndexEntry, IndexNode, IndexRun, KnownFile, NodeRef, Position, RowClaim, Source};

use crate::inserts::Insert;
use crate::{Error, persist};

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

/// The files as of one position.
pub(crate) struct ImportedCalls<'a> {
    client: &'a Client,
    equal_calls: EqualCalls,
    /// `None` until the files have been listed.
    listed_at: Option<Position>,
    runs: Vec<Run>,
    nodes: NodeCache,
}

/// An import that has claimed a row and not applied it. Until it does or gives up, that call can be neither sent nor left out.
pub(crate) struct Unfinished {
    pub file_name: String,
    /// The command that gives the import up.
    pub closing: String,
}

/// One run of a file's index.
struct Run {
    source: Source,
    file_name: String,
    seq_offset: u64,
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
        Self { client, equal_calls, listed_at: None, runs: Vec::new(), nodes: NodeCache::default() }
    }

    pub fn listed_at(&self) -> Option<Position> {
        self.listed_at
    }

    /// Fails at a call that a file has, or makes it one that has no effect but to use up its id. If it returns an import,
    /// the calls must be screened again.
    pub async fn screen<T>(&mut self, inserts: &mut [Insert<T>]) -> Result<Option<Unfinished>, Error> {
        if self.listed_at.is_none() && self.equal_calls != EqualCalls::CountAgain {
            self.list().await?;
        }
        let (equal_calls, found) = (self.equal_calls, self.find(inserts).await?);
        for Insert { source, offset, call, fields, .. } in inserts.iter_mut().filter(|_| !found.is_empty()) {
            let Some(&(run, is_applied)) = found.get(&IndexEntry::key_of(*call)) else { continue };
            let file_name = run.file_name.escape_debug();
            if !is_applied {
                let below = RowClaim::revoked_below(run.seq_offset);
                let closing = format!("tidewater sources close {} --below {below}", run.source);
                return Ok(Some(Unfinished { file_name: file_name.to_string(), closing }));
            }
            if equal_calls == EqualCalls::Stop {
                return Err(Error::Stuck(format!(
                    "the call at offset {offset} of {source} is also in the imported file {file_name}, and would count \
                     twice. Start the feed with --same-calls to leave such calls out, or with --anyway if they are \
                     different calls that happen to be equal"
                )));
            }
            (*call, *fields) = (Edge { src: 0, dst: 0, ..*call }, None);
        }
        Ok(None)
    }

    /// Lists the files as of the log's end.
    pub async fn list(&mut self) -> Result<(), Error> {
        let prefix = Source::new(KnownFile::SOURCE_PREFIX).ok();
        let (position, sources) = persist(|| self.client.sources_as_of(prefix.clone(), 0)).await?;
        self.runs.clear();
        for status in sources {
            let Some(KnownFile { name, claim: Some(claim), .. }) = status.file else { continue };
            let applied = status.lowest_open.unwrap_or(u64::MAX).saturating_sub(claim.seq_offset);
            for (run, first) in claim.runs.iter().zip((0..).step_by(IndexRun::ROWS as usize)) {
                self.runs.extend(run.calls.map(|root| Run {
                    source: status.source.clone(),
                    file_name: name.clone(),
                    seq_offset: claim.seq_offset,
                    root,
                    claimed: claim.rows.saturating_sub(first),
                    applied: applied.saturating_sub(first),
                }));
            }
        }
        self.listed_at = Some(position);
        Ok(())
    }

    /// By the key of each call that a file has, a run that has it and whether that row is applied. An applied one comes first.
    async fn find<T>(&mut self, inserts: &[Insert<T>]) -> Result<BTreeMap<u128, (&Run, bool)>, Error> {
        let latest = self.runs.iter().map(|run| run.root.latest).max();
        let calls = inserts.iter().map(|it| it.call).filter(|call| Some(call.time) <= latest && call.src != call.dst);
        let keys = BTreeSet::from_iter(calls.map(IndexEntry::key_of));
        let is_wanted = |node: &NodeRef| !node.keys().is_empty() && keys.range(node.keys()).next().is_some();
        let mut found = BTreeMap::new();
        for run in self.runs.iter().filter(|run| is_wanted(&run.root)) {
            let mut wanted = vec![run.root];
            while let Some(node) = wanted.pop() {
                match self.nodes.get(self.client, &run.source, node).await?.as_deref() {
                    Some(IndexNode::Branch(leaves)) if node == run.root => {
                        wanted.extend(leaves.iter().filter(|it| is_wanted(it)))
                    }
                    Some(IndexNode::Leaf { entries, .. }) => {
                        for &key in keys.range(node.keys()) {
                            let entry = entries.get(entries.partition_point(|entry| entry.key < key));
                            let row = entry.filter(|entry| entry.key == key).map(|entry| u64::from(entry.row));
                            if let Some(row) = row.filter(|&row| row < run.claimed) {
                                let known = found.entry(key).or_insert((run, false));
                                if row < run.applied {
                                    *known = (run, true);
                                }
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
