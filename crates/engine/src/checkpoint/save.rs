//! One worker's side of saving. The superstep pays for a clone of page tables; the rest happens in the background.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidewater_graph::{Graph, Partition};
use tidewater_host::{Host, StoreError};

use super::{Cut, FOLDER, Kind, Origin, key, seal};
use crate::Epoch;
use crate::exchange::{Outbox, Sum};
use crate::tasks::{RETRY_PAUSE, Task};

const RETRY_PAUSE_MAX: Duration = Duration::from_secs(5);

/// Workers take turns to write their bases, as if the store took this many bytes a second. All at once, they would hold
/// up whatever shares a disk or a network with it, and that may be the log.
const TURN_BYTES_PER_SECOND: f64 = 200e6;
/// The longest that the last worker waits for its turn.
const TURN_WAIT_MAX: Duration = Duration::from_secs(10);

/// Writes an object's contents.
type Writer = Box<dyn FnOnce(&mut Vec<u8>) + Send>;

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

    /// Starts to save a tidy partition, and on the lead the sequencer's state.
    pub(crate) fn cut(&mut self, cut: Cut, partition: &mut Partition, sequencer: Option<Vec<u8>>) {
        let (rank, journal_bytes_max) =
            (partition.rank(), self.epoch.settings.limits.journal_bytes_min.max(self.base_bytes()));
        let journal = partition.journal().restart(journal_bytes_max);
        self.has_gap = journal.is_none();
        self.delta_bytes_since_base += journal.as_ref().map_or(0, Vec::len);
        let small =
            [(Kind::Delta(rank), journal), (Kind::Sequencer, sequencer)].into_iter().filter_map(|(kind, contents)| {
                contents.map(|contents| (kind, Box::new(move |bytes: &mut Vec<u8>| bytes.extend(contents)) as Writer))
            });
        self.delta = Some(self.upload(cut, small.collect()));
        if cut.with_base {
            let graph = Graph::clone(partition);
            self.base = Some(self.upload(cut, vec![(Kind::Base(rank), Box::new(move |bytes| graph.write(bytes)))]));
            self.delta_bytes_since_base = 0;
        }
    }

    pub(crate) fn report(&self, outbox: &mut Outbox) {
        let is_pending = |upload: &Option<Upload>| {
            upload.as_ref().is_some_and(|upload| !upload.progress.is_done.load(Ordering::Acquire))
        };
        outbox.add(Sum::UnsavedDeltas, is_pending(&self.delta));
        outbox.add(Sum::UnsavedBases, is_pending(&self.base));
        outbox.add(Sum::Gaps, self.has_gap);
        // Replaying a delta costs several times what reading as many bytes of a base does.
        outbox.add(Sum::WornBases, self.delta_bytes_since_base > self.base_bytes() / 2);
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

    fn upload(&self, cut: Cut, objects: Vec<(Kind, Writer)>) -> Upload {
        let (host, epoch, progress) = (self.host.clone(), Arc::clone(&self.epoch), Arc::<Progress>::default());
        let shared = Arc::clone(&progress);
        let task = Task::spawn(&*self.host.runtime, async move {
            join_all(objects.into_iter().map(async |(kind, write)| {
                let (key, name) = (key(&epoch, cut.number, kind), key(&epoch, cut.number, kind));
                let object = host.runtime.offload(move || seal(&name, write)).await;
                shared.bytes.fetch_add(object.len(), Ordering::Relaxed);
                if let Kind::Base(rank) = kind {
                    let turn = Duration::from_secs_f64(object.len() as f64 / TURN_BYTES_PER_SECOND);
                    host.runtime.sleep(turn.min(TURN_WAIT_MAX / epoch.members.len() as u32) * rank as u32).await;
                }
                save(&host, &key, object, epoch.settings.trim_after.is_some()).await;
            }))
            .await;
            shared.is_done.store(true, Ordering::Release);
        });
        Upload { progress, _task: task }
    }
}

/// Tries until it succeeds. Supersteps do not wait for it, and the cache is only a convenience.
async fn save(host: &Host, key: &str, object: Bytes, must_read_back: bool) {
    if let Err(error) = host.cache.put(key, object.clone()).await {
        tracing::warn!("could not cache a checkpoint: {error}");
    }
    let attempt = async || {
        host.store.put(key, object.clone()).await?;
        if must_read_back && host.store.get(key).await? != object {
            return Err(StoreError::Unavailable(format!("{key} did not read back as it was written")));
        }
        Ok(())
    };
    let mut pause = RETRY_PAUSE;
    while let Err(error) = attempt().await {
        tracing::warn!("could not save a checkpoint, and will try again: {error}");
        host.runtime.sleep(pause).await;
        pause = RETRY_PAUSE_MAX.min(pause * 2);
    }
}
