//! Encoding and storing a delta or a base in the background, at a pace that spares the supersteps.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::{OptionFuture, join, join_all};
use futures::{FutureExt, StreamExt};
use serde::Serialize;
use tidewater_compute::{Base, Encoded};
use tidewater_host::{Host, RETRY_PAUSE, StoreError, Task};
use tidewater_model::Rank;
use tidewater_model::format::append;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::store::checkpoint_keys::{Kind, key};
use tidewater_protocol::store::checkpoint_objects::seal;

use super::plan::{Barrier, Urgency};
use crate::limits::checkpoint_upload::{REST_MAX, RESTING_SLOTS_MAX, RETRY_PAUSE_MAX};

/// A base shares its links and disks with supersteps and the log. So after each part a worker rests, for long enough
/// that its machine spends only one part in this many of the time on bases, however slow they are to store.
const TIME_PER_STORING: u32 = 4;
/// Every worker encodes its base at once. A low priority is not enough: with no core idle, some worker is kept waiting
/// at each exchange. Longer rests would cost memory, since pages that change meanwhile exist twice.
const TIME_PER_ENCODING: u32 = 6;

/// A part is compressed, cached, stored and read back in turn, so one at a time leaves most of a link idle.
const URGENT_PARTS_AT_ONCE: usize = 8;

/// A delta or a base on its way. Dropping it stops the work.
pub(super) struct Upload {
    barrier: u64,
    progress: Arc<Progress>,
    _task: Task,
}

#[derive(Default)]
struct Progress {
    bytes: AtomicUsize,
    parts: AtomicUsize,
    is_done: AtomicBool,
    is_failing: AtomicBool,
    is_corrupt: AtomicBool,
    lacks_base: AtomicBool,
}

impl Upload {
    /// There is no journal if it overflowed, and no sequencer except on the leader. The delta is added to `base`.
    pub(super) fn of_delta(
        writer: Writer,
        rank: Rank,
        journal: Option<Vec<Vec<u8>>>,
        sequencer: Option<impl Serialize + Send + 'static>,
        base: Option<&Self>,
    ) -> Self {
        let saved_base = base.filter(|base| !base.is_pending()).map(|base| base.barrier);
        Self::spawn(writer, async move |writer| {
            writer.save_delta(rank, journal, sequencer).await;
            if let Some(barrier) = saved_base {
                writer.look_for_base(barrier, rank).await;
            }
        })
    }

    /// It is never finished unless the graph turns out to have this seal.
    pub(super) fn of_base(writer: Writer, base: Base, seal: u64) -> Self {
        Self::spawn(writer, async move |writer| writer.save_base(base, seal).await)
    }

    pub(super) fn barrier(&self) -> u64 {
        self.barrier
    }

    pub(super) fn is_pending(&self) -> bool {
        !self.progress.is_done.load(Ordering::Acquire)
    }

    /// Whether the store refused the last attempt.
    pub(super) fn is_failing(&self) -> bool {
        self.progress.is_failing.load(Ordering::Relaxed)
    }

    /// Whether the store has lost the base of this delta, as one has that was adopted in another's place.
    pub(super) fn lacks_base(&self) -> bool {
        self.progress.lacks_base.load(Ordering::Relaxed)
    }

    /// Whether the graph was found to have changed in memory.
    pub(super) fn is_corrupt(&self) -> bool {
        self.progress.is_corrupt.load(Ordering::Relaxed)
    }

    /// The size of a base's parts, or 0 until that is known.
    pub(super) fn encoded_bytes(&self) -> usize {
        self.progress.bytes.load(Ordering::Relaxed)
    }

    /// How many parts a base has, or 0 until they have all been saved.
    pub(super) fn saved_parts(&self) -> u64 {
        self.progress.parts.load(Ordering::Relaxed) as u64
    }

    fn spawn<Work: Future<Output = ()> + Send + 'static>(writer: Writer, work: impl FnOnce(Writer) -> Work) -> Self {
        let (runtime, progress) = (Arc::clone(&writer.host.runtime), Arc::clone(&writer.progress));
        let (finished, barrier) = (Arc::clone(&progress), writer.barrier);
        let task = Task::spawn(&*runtime, work(writer).map(move |()| finished.is_done.store(true, Ordering::Release)));
        Self { barrier, progress, _task: task }
    }
}

/// Writes the objects of one barrier to the cache and the store.
pub(super) struct Writer {
    host: Host,
    epoch: Arc<Epoch>,
    barrier: u64,
    is_urgent: bool,
    progress: Arc<Progress>,
}

impl Writer {
    pub(super) fn new(host: &Host, epoch: &Arc<Epoch>, Barrier { number, base }: Barrier) -> Self {
        let is_urgent = base == Some(Urgency::Urgent);
        Self { host: host.clone(), epoch: Arc::clone(epoch), barrier: number, is_urgent, progress: Arc::default() }
    }

    async fn save_delta(
        &self,
        rank: Rank,
        journal: Option<Vec<Vec<u8>>>,
        sequencer: Option<impl Serialize + Send + 'static>,
    ) {
        let encode = |state| {
            // They are for a rebuild that finds this checkpoint without the control log.
            let ranks = Vec::from_iter(self.epoch.ranks());
            self.host.runtime.offload(move || {
                let mut bytes = Vec::new();
                append(&mut bytes, &(state, Some(ranks)));
                vec![bytes]
            })
        };
        let objects =
            [(Kind::Delta(rank), journal), (Kind::Sequencer, OptionFuture::from(sequencer.map(encode)).await)];
        join_all(objects.into_iter().filter_map(|(kind, contents)| Some(self.save(kind, contents?)))).await;
    }

    async fn look_for_base(&self, barrier: u64, rank: Rank) {
        let found = self.host.store.contains(&key(&self.epoch, barrier, Kind::Base(rank, 0))).await;
        self.progress.lacks_base.store(found == Ok(false), Ordering::Relaxed);
    }

    /// Parts are stored while later ones are encoded, so that the whole base is never in memory. Edges do not wait
    /// for the store, since the graph's pages would be held, and they are larger. Activities do, since theirs are not.
    async fn save_base(&self, base: Base, seal: u64) {
        let (rank, members) = (base.rank(), &self.epoch.members);
        let on_this_machine =
            members.iter().filter(|member| member.machine == self.epoch.member(rank).machine).count() as u32;
        let (sender, mut parts) = mpsc::unbounded();
        let storing = async {
            let save = |number: usize, count: usize, part: Vec<u8>| {
                let mut heading = Vec::new();
                append(&mut heading, &(count, part.len()));
                self.save(Kind::Base(rank, number), vec![heading, part])
            };
            let (first, _) = parts.next().await.expect("even an empty graph has a part");
            let mut count = 1;
            let storing =
                parts.for_each_concurrent(if self.is_urgent { URGENT_PARTS_AT_ONCE } else { 1 }, |(part, receipt)| {
                    drop(receipt);
                    count += 1;
                    let saving = save(count - 1, count, part);
                    async move { self.rest(saving.await * (TIME_PER_STORING * on_this_machine - 1)).await }
                });
            storing.await;
            // The first part goes last, so that no base looks whole before it is.
            save(0, count, first).await;
            self.progress.parts.store(count, Ordering::Relaxed);
        };
        join(self.encode(base, seal, sender), storing).await;
    }

    /// Each part comes with a receipt, which is dropped when the part is taken.
    async fn encode(&self, mut base: Base, seal: u64, parts: mpsc::UnboundedSender<(Vec<u8>, oneshot::Sender<()>)>) {
        let share = f64::from(RESTING_SLOTS_MAX) / (base.slot_count() as f64).max(RESTING_SLOTS_MAX.into());
        let mut bytes = 0;
        while let Some(Encoded { parts: encoded, took, is_of_activities }) = base.step(&*self.host.runtime).await {
            for part in encoded {
                bytes += part.len();
                let (receipt, taking) = oneshot::channel();
                parts.unbounded_send((part, receipt)).expect("parts are taken until the last");
                if is_of_activities {
                    _ = taking.await;
                }
            }
            self.rest((took * (TIME_PER_ENCODING - 1)).mul_f64(share)).await;
        }
        if base.seal() != Some(seal) {
            self.progress.is_corrupt.store(true, Ordering::Relaxed);
            // While more parts may come, the first is not stored.
            std::future::pending::<()>().await;
        }
        self.progress.bytes.store(bytes, Ordering::Relaxed);
    }

    /// Even on an idle cluster, since updates may come at any moment: bases at full speed fill every link, and stall
    /// the next superstep. Only after an import is that the lesser evil.
    async fn rest(&self, duration: Duration) {
        if !self.is_urgent {
            self.host.runtime.sleep(duration.min(REST_MAX)).await;
        }
    }

    /// Tries until it succeeds, and returns how long the store took. The cache is only a convenience.
    async fn save(&self, kind: Kind, pieces: Vec<Vec<u8>>) -> Duration {
        let Self { host, epoch, barrier, progress, .. } = self;
        let name = key(epoch, *barrier, kind);
        let (key, object) = (&name.clone(), host.runtime.offload(move || seal(&name, pieces)).await);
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
