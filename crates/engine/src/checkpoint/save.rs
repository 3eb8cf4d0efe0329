//! One worker's side of saving. The superstep pays for a clone of page tables; the rest happens in the background.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use futures::future::{OptionFuture, join_all};
use serde::Serialize;
use tidewater_graph::{Graph, Journal, Partition};
use tidewater_host::{Host, StoreError};
use tidewater_model::format::append;

use super::{Barrier, FOLDER, Kind, Origin, Urgency, key, seal};
use crate::Epoch;
use crate::peers::{Aggregate, Outbox};
use crate::tasks::{RETRY_PAUSE, Task};

const RETRY_PAUSE_MAX: Duration = Duration::from_secs(5);

/// A base shares its links and disks with supersteps and the log. So after each part a worker rests, for long enough
/// that its machine spends only one part in this many of the time on bases, however slow they are to store.
const TIME_PER_STORING: u32 = 4;
/// Every worker encodes its base at once. A low priority is not enough: with no core idle, some worker is kept waiting
/// at each exchange. Longer rests would cost memory, since pages that change meanwhile exist twice.
const TIME_PER_ENCODING: u32 = 6;
/// A store that is slow to answer is no reason to take many minutes. Much less would not spare a slow link.
const REST_MAX: Duration = Duration::from_secs(4);
/// Roughly what a base takes for each vertex and each end of an edge, before it is compressed.
const BYTES_PER_LOAD: usize = 8;

/// How far the workers are with their checkpoints. Each field counts workers.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct SaveProgress {
    /// Those whose last delta is still on its way.
    pub unsaved_deltas: u64,
    /// Those whose last base is.
    pub unsaved_bases: u64,
    /// Those whose last attempt the store refused.
    pub failing: u64,
    /// Those that had no delta at the last barrier, because their journals had overflowed.
    pub gaps: u64,
    /// Those whose deltas have grown larger than their bases.
    pub outgrown_bases: u64,
}

impl Aggregate for SaveProgress {
    const TAG: [u8; 4] = *b"save";
}

pub(crate) struct Saver {
    host: Host,
    epoch: Arc<Epoch>,
    delta: Option<Upload>,
    base: Option<Upload>,
    has_gap: bool,
    delta_bytes_since_base: usize,
    /// The cache holds nothing that is older than this cut.
    cache_cleared_before: u64,
    clearing: Option<Task>,
}

struct Upload {
    progress: Arc<Progress>,
    _task: Task,
}

#[derive(Default)]
struct Progress {
    bytes: AtomicUsize,
    is_done: AtomicBool,
    is_failing: AtomicBool,
}

impl Saver {
    pub(crate) fn new(host: &Host, epoch: &Arc<Epoch>) -> Self {
        Self {
            host: host.clone(),
            epoch: Arc::clone(epoch),
            delta: None,
            base: None,
            has_gap: false,
            delta_bytes_since_base: 0,
            cache_cleared_before: 0,
            clearing: None,
        }
    }

    /// Starts to save a tidy partition, and on the leader the sequencer's state.
    pub(crate) fn cut(
        &mut self,
        cut: Barrier,
        partition: &mut Partition,
        sequencer: Option<impl Serialize + Send + 'static>,
    ) {
        // From the graph, since the last base may be from before an import, or not yet encoded.
        let graph_bytes = partition.counts().load() as usize * BYTES_PER_LOAD;
        let (rank, journal_bytes_max) =
            (partition.rank(), self.epoch.settings.limits.journal_bytes_min.max(graph_bytes));
        let journal = partition.journal().restart(journal_bytes_max);
        self.has_gap = journal.is_none();
        self.delta_bytes_since_base += journal.iter().flatten().map(Vec::len).sum::<usize>();
        let depot = self.depot(cut);
        self.delta = Some(self.upload(async move |progress| {
            let encode = |state| {
                depot.host.runtime.offload(move || {
                    let mut bytes = Vec::new();
                    append(&mut bytes, &state);
                    vec![bytes]
                })
            };
            let small =
                [(Kind::Delta(rank), journal), (Kind::Sequencer, OptionFuture::from(sequencer.map(encode)).await)];
            let objects = small.into_iter().filter_map(|(kind, contents)| Some((kind, contents?)));
            join_all(objects.map(|(kind, contents)| depot.save(kind, contents, &progress))).await;
        }));
        if cut.base.is_some() {
            let (depot, graph) = (self.depot(cut), Graph::clone(partition));
            self.base = Some(self.upload(async move |progress| depot.save_base(graph, &progress).await));
            self.delta_bytes_since_base = 0;
        }
    }

    pub(crate) fn report(&self, journal: &Journal, outbox: &mut Outbox) {
        let is_pending = |upload: &Option<Upload>| {
            upload.as_ref().is_some_and(|upload| !upload.progress.is_done.load(Ordering::Acquire))
        };
        let is_failing = |upload: &Upload| upload.progress.is_failing.load(Ordering::Relaxed);
        // By then the deltas take about as long to replay as the base does to read. The next one counts too, so that
        // the first cut after placement has been built is a base.
        let is_fresh = journal.length().is_some_and(|bytes| self.delta_bytes_since_base + bytes <= self.base_bytes());
        outbox.add(SaveProgress {
            unsaved_deltas: is_pending(&self.delta).into(),
            unsaved_bases: is_pending(&self.base).into(),
            failing: self.delta.iter().chain(&self.base).any(is_failing).into(),
            gaps: self.has_gap.into(),
            outgrown_bases: (!is_fresh).into(),
        });
    }

    /// Clears the cache of everything from before the newest committed base.
    pub(crate) fn clear_cache_before(&mut self, base: u64) {
        if base <= self.cache_cleared_before {
            return;
        }
        self.cache_cleared_before = base;
        let (cache, nonce) = (Arc::clone(&self.host.cache), self.epoch.nonce);
        self.clearing = Some(Task::spawn(&*self.host.runtime, async move {
            let is_stale =
                |key: &String| Origin::of(key).is_none_or(|origin| origin.nonce != nonce || origin.cut < base);
            for key in cache.list(FOLDER).await.unwrap_or_default().into_iter().filter(is_stale) {
                if let Err(error) = cache.delete(&key).await {
                    tracing::debug!("could not clear the cache: {error}");
                }
            }
        }));
    }

    fn base_bytes(&self) -> usize {
        self.base.as_ref().map_or(0, |base| base.progress.bytes.load(Ordering::Relaxed))
    }

    fn depot(&self, cut: Barrier) -> Depot {
        Depot {
            host: self.host.clone(),
            epoch: Arc::clone(&self.epoch),
            cut: cut.number,
            is_urgent: cut.base == Some(Urgency::Urgent),
        }
    }

    fn upload<Work: Future<Output = ()> + Send + 'static>(&self, work: impl FnOnce(Arc<Progress>) -> Work) -> Upload {
        let progress = Arc::<Progress>::default();
        let (work, shared) = (work(Arc::clone(&progress)), Arc::clone(&progress));
        let task = Task::spawn(&*self.host.runtime, async move {
            work.await;
            shared.is_done.store(true, Ordering::Release);
        });
        Upload { progress, _task: task }
    }
}

/// Where the objects of one cut go.
struct Depot {
    host: Host,
    epoch: Arc<Epoch>,
    cut: u64,
    is_urgent: bool,
}

impl Depot {
    async fn save_base(&self, graph: Graph, progress: &Progress) {
        let (rank, members) = (graph.rank(), &self.epoch.members);
        let neighbours = members.iter().filter(|member| member.machine == members[rank].machine).count() as u32;
        let parts = self.encode(graph).await;
        progress.bytes.store(parts.iter().map(Vec::len).sum(), Ordering::Relaxed);
        let (count, mut rest) = (parts.len(), Duration::ZERO);
        // The first part goes last, so that no base looks whole before it is.
        for (number, part) in parts.into_iter().enumerate().rev() {
            self.rest(rest).await;
            let mut heading = Vec::new();
            append(&mut heading, &(count, part.len()));
            let took = self.save(Kind::Base(rank, number), vec![heading, part], progress).await;
            rest = took * (TIME_PER_STORING * neighbours - 1);
        }
    }

    async fn encode(&self, graph: Graph) -> Vec<Vec<u8>> {
        let (runtime, part_bytes) = (&self.host.runtime, self.epoch.settings.limits.base_part_bytes);
        let (mut began, mut parts) = (runtime.now(), Vec::new());
        let mut encoder = runtime.offload(move || graph.into_parts(part_bytes)).await;
        loop {
            self.rest((runtime.now() - began) * (TIME_PER_ENCODING - 1)).await;
            began = runtime.now();
            let (Some(part), remainder) = runtime.offload(move || (encoder.next(), encoder)).await else {
                return parts;
            };
            parts.push(part);
            encoder = remainder;
        }
    }

    /// Even in a lull, which may end at any moment: bases at full speed fill every link, and stall the next superstep.
    /// Only after an import is that the lesser evil.
    async fn rest(&self, duration: Duration) {
        if !self.is_urgent {
            self.host.runtime.sleep(duration.min(REST_MAX)).await;
        }
    }

    /// Tries until it succeeds, and returns how long the store took. The cache is only a convenience.
    async fn save(&self, kind: Kind, pieces: Vec<Vec<u8>>, progress: &Progress) -> Duration {
        let (Self { host, epoch, cut, .. }, name) = (self, key(&self.epoch, self.cut, kind));
        let (key, object) = (&key(epoch, *cut, kind), host.runtime.offload(move || seal(&name, pieces)).await);
        if let Err(error) = host.cache.put(key, object.clone()).await {
            tracing::warn!("could not cache a checkpoint: {error}");
        }
        let attempt = async || {
            host.store.put(key, object.clone()).await?;
            if epoch.settings.trim_after.is_some() && host.store.get(key).await? != object {
                return Err(StoreError::Unavailable(format!("{key} did not read back as it was written")));
            }
            Ok(())
        };
        let (began, mut pause) = (host.runtime.now(), RETRY_PAUSE);
        while let Err(error) = attempt().await {
            tracing::warn!("could not save a checkpoint, and will try again: {error}");
            progress.is_failing.store(true, Ordering::Relaxed);
            host.runtime.sleep(pause).await;
            pause = RETRY_PAUSE_MAX.min(pause * 2);
        }
        progress.is_failing.store(false, Ordering::Relaxed);
        host.runtime.now() - began
    }
}
