//! Holding a feed's calls against the indexes of imported files, so that none counts twice unasked.
//!
//! A call that is later than every file costs nothing, and for any other only the leaves with its time are read.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_client::{Client, Wanted};
use tidewater_model::{
    Edge, IndexEntry, IndexNode, IndexRun, KnownFile, NodeRef, Position, RowClaim, Source, Time, Window,
};

use crate::inserts::Insert;
use crate::matched_rows::MatchedRows;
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
    /// No call up to this time can count any more. It is asked for only once a node is missed.
    expired: Option<Time>,
    runs: Vec<Run>,
    /// The files of release 0.1.0, whose indexes cannot say that they have a call, with their names and times.
    inexact: Vec<(Source, String, RangeInclusive<Time>)>,
    nodes: NodeCache,
    matched: MatchedRows,
}

/// Why some call can be neither sent nor left out for now.
#[derive(PartialEq, Eq)]
pub(crate) enum Obstacle {
    /// An import has claimed its row and not applied it. The command would give that import up.
    Unfinished { file_name: String, closing: String },
    /// This part of an index is lost, damaged or inexact, unless it has left the window or been replaced.
    Unreadable { file_name: String, part: String },
}

/// By the key of each call that files have, those claimed rows: each one's run, and its number there.
type Found<'a> = BTreeMap<u128, Vec<(&'a Run, u32)>>;

/// One run of a file's index.
struct Run {
    /// The file's source, and the number of the run's first row.
    id: (Source, u64),
    file_name: String,
    seq_offset: u64,
    root: NodeRef,
    /// How many of its rows are claimed, and how many of those applied.
    claimed: u64,
    applied: u64,
}

/// By name.
#[derive(Default)]
struct NodeCache {
    nodes: HashMap<String, Arc<IndexNode>>,
    entries: usize,
}

impl<'a> ImportedCalls<'a> {
    pub fn new(client: &'a Client, equal_calls: EqualCalls) -> Self {
        let (runs, inexact, nodes, matched) = Default::default();
        Self { client, equal_calls, listed_at: None, expired: None, runs, inexact, nodes, matched }
    }

    pub fn listed_at(&self) -> Option<Position> {
        self.listed_at
    }

    /// Fails at a call that a file has, or makes it one that has no effect but to use up its id. After an obstacle, the
    /// calls must be screened again.
    pub async fn screen<T>(&mut self, inserts: &mut [Insert<T>]) -> Result<Option<Obstacle>, Error> {
        if self.listed_at.is_none() && self.equal_calls != EqualCalls::CountAgain {
            self.list().await?;
        }
        let latest = self.runs.iter().map(|run| run.root.latest).chain(self.inexact.iter().map(|it| *it.2.end())).max();
        let is_at_risk =
            |call: &Edge| Some(call.time) <= latest && Some(call.time) > self.expired && call.src != call.dst;
        let keys = BTreeSet::from_iter(inserts.iter().map(|it| it.call).filter(is_at_risk).map(IndexEntry::key_of));
        let times = BTreeSet::from_iter(keys.iter().copied().map(IndexEntry::time_of));
        let is_met = |span: &RangeInclusive<Time>| !span.is_empty() && times.range(span.clone()).next().is_some();
        if let Some((source, file_name, _)) = self.inexact.iter().find(|(.., span)| is_met(span)) {
            return Ok(Some(Obstacle::Unreadable { file_name: file_name.clone(), part: source.to_string() }));
        }
        let found = match self.nodes.find(self.client, &self.runs, keys).await? {
            Ok(found) => found,
            Err(unreadable) => return Ok(Some(unreadable)),
        };
        for Insert { source, offset, call, fields, .. } in inserts.iter_mut().filter(|_| !found.is_empty()) {
            let Some(rows) = found.get(&IndexEntry::key_of(*call)) else { continue };
            if let Some((Run { id: (file, _), file_name, seq_offset, .. }, _)) =
                rows.iter().find(|(run, row)| u64::from(*row) >= run.applied)
            {
                let closing =
                    format!("tidewater sources close {file} --below {}", RowClaim::revoked_below(*seq_offset));
                return Ok(Some(Obstacle::Unfinished { file_name: file_name.clone(), closing }));
            }
            if self.equal_calls == EqualCalls::Stop {
                return Err(Error::Stuck(format!(
                    "the call at offset {offset} of {source} is also in the imported file {}, and would count twice. \
                     Start the feed with --same-calls to leave such calls out, or with --anyway if they are different \
                     calls that happen to be equal",
                    rows[0].0.file_name
                )));
            }
            if self.matched.take((source, *offset), &Vec::from_iter(rows.iter().map(|&(run, row)| (&run.id, row)))) {
                (*call, *fields) = (Edge { src: 0, dst: 0, ..*call }, None);
            }
        }
        Ok(None)
    }

    /// Finds out which calls have left the window, and so need no index.
    pub async fn follow_window(&mut self) -> Result<(), Error> {
        let status = persist(|| self.client.status(Wanted::LATEST)).await?.value;
        self.expired = status.window_s.and_then(|length| Window::new(length).latest_expired(status.stream_time));
        Ok(())
    }

    /// Lists the files as of the log's end.
    pub async fn list(&mut self) -> Result<(), Error> {
        let prefix = Source::new(KnownFile::SOURCE_PREFIX).ok();
        let (position, sources) = persist(|| self.client.sources_as_of(prefix.clone(), 0)).await?;
        (self.runs, self.inexact) = Default::default();
        for status in sources {
            let Some(KnownFile { name, index: Some(index), claim, .. }) = status.file else { continue };
            let file_name = name.escape_debug().to_string();
            let Some(claim) = claim else {
                self.inexact.push((status.source, file_name, index.earliest..=index.latest));
                continue;
            };
            let applied = status.lowest_open.unwrap_or(u64::MAX).saturating_sub(claim.seq_offset);
            for (run, first) in claim.runs.iter().zip((0..).step_by(IndexRun::ROWS as usize)) {
                self.runs.extend(run.calls.map(|root| Run {
                    id: (status.source.clone(), first),
                    file_name: file_name.clone(),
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
}

impl NodeCache {
    async fn find<'a>(
        &mut self,
        client: &Client,
        runs: &'a [Run],
        keys: BTreeSet<u128>,
    ) -> Result<Result<Found<'a>, Obstacle>, Error> {
        let is_wanted = |node: &NodeRef| !node.keys().is_empty() && keys.range(node.keys()).next().is_some();
        let mut found = Found::new();
        for run in runs.iter().filter(|run| is_wanted(&run.root)) {
            let mut wanted = vec![run.root];
            while let Some(node) = wanted.pop() {
                match self.get(client, &run.id.0, node).await?.as_deref() {
                    Some(IndexNode::Branch(leaves)) if node == run.root => {
                        wanted.extend(leaves.iter().filter(|it| is_wanted(it)))
                    }
                    // Only a false claim calls a branch a leaf.
                    Some(IndexNode::Branch(_)) => {}
                    Some(IndexNode::Leaf { entries, .. }) => {
                        for &key in keys.range(node.keys()) {
                            let from_key = &entries[entries.partition_point(|entry| entry.key < key)..];
                            let rows = from_key.iter().take_while(|entry| entry.key == key).map(|entry| entry.row);
                            for row in rows.filter(|&row| u64::from(row) < run.claimed) {
                                found.entry(key).or_default().push((run, row));
                            }
                        }
                    }
                    None => {
                        let (file_name, part) = (run.file_name.clone(), node.name(&run.id.0));
                        return Ok(Err(Obstacle::Unreadable { file_name, part }));
                    }
                }
            }
        }
        Ok(Ok(found))
    }

    /// `None` if the store lacks it, or has something else under its name.
    async fn get(&mut self, client: &Client, source: &Source, node: NodeRef) -> Result<Option<Arc<IndexNode>>, Error> {
        let name = node.name(source);
        if let Some(known) = self.nodes.get(&name) {
            return Ok(Some(known.clone()));
        }
        let decoded = match persist(|| client.index_segment(&name)).await {
            Err(tidewater_client::Error::Refused(problem)) if problem.status == 404 => None,
            object => IndexNode::decode(&object?).ok(),
        };
        let Some((_, content)) = decoded.filter(|(found, _)| found.name(source) == name) else { return Ok(None) };
        if self.entries > CACHED_ENTRIES_MAX {
            *self = Self::default();
        }
        self.entries += match &content {
            IndexNode::Leaf { entries, .. } => entries.len(),
            IndexNode::Branch(_) => IndexNode::LEAVES_MAX,
        };
        Ok(Some(self.nodes.entry(name).or_insert(content.into()).clone()))
    }
}
