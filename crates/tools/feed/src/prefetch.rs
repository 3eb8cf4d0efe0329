//! Keeping what Kafka's library fetches ahead from filling a feed's memory.
//!
//! The library limits its queues by the size of the records' values alone, and does not tell what else they hold. So the
//! feed goes by what the process really takes. Once that is too much, its consumers fetch only when they have nothing left,
//! and then little. Memory is the whole process's, and so is all the state here.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use tokio::time::sleep;

/// A feed of ordinary records stays well below this.
const RESIDENT_BYTES_MAX: usize = 384 << 20;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// Memory is also looked at whenever zstd has unpacked so much.
const LOOK_BYTES: usize = 1 << 20;
const WITHOUT_PREFETCH: &[(&str, &str)] = &[("queued.min.messages", "1")];

static IS_SHORT: AtomicBool = AtomicBool::new(false);
static LARGE_FETCHERS: AtomicUsize = AtomicUsize::new(0);
static UNPACKED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Leave for a consumer to make large fetches, which it must keep until its threads have ended. It is only for work that is
/// done [`within_memory`], since any batch may be refused meanwhile.
pub(crate) struct LargeFetches(());

impl LargeFetches {
    /// Gzip can unpack this to 260 MiB, and lz4 and snappy to less. Zstd could to 8 GiB, and so is [broken off](may_unpack).
    pub const SETTINGS: &[(&str, &str)] = &[("fetch.max.bytes", "262144")];

    /// `None` once memory has been short.
    pub fn allow() -> Option<Self> {
        (!IS_SHORT.load(SeqCst)).then(|| {
            LARGE_FETCHERS.fetch_add(1, SeqCst);
            Self(())
        })
    }
}

impl Drop for LargeFetches {
    fn drop(&mut self) {
        LARGE_FETCHERS.fetch_sub(1, SeqCst);
    }
}

/// Does work that may be broken off at any moment, and begins it anew without prefetching if it takes too much memory.
pub(crate) async fn within_memory<T>(work: impl AsyncFn() -> T) -> T {
    if !IS_SHORT.load(SeqCst) {
        tokio::select! {
            // If memory is short, it may have ended at a batch that was refused for that.
            outcome = Box::pin(work()) => if !IS_SHORT.load(SeqCst) { return outcome },
            () = async { while !look() { sleep(LOOK_INTERVAL).await } } => {}
        }
        tracing::warn!("large records have filled the feed's memory, so until it is restarted it fetches none ahead");
    }
    while !may_unpack() {
        sleep(LOOK_INTERVAL).await;
    }
    Box::pin(work()).await
}

/// The settings that every new consumer must have.
pub(crate) fn fixed_settings() -> &'static [(&'static str, &'static str)] {
    if IS_SHORT.load(SeqCst) { WITHOUT_PREFETCH } else { &[] }
}

/// No batch of zstd may be, from when memory is short until no large fetch is left. The library does not say whose it is.
pub(crate) fn may_unpack() -> bool {
    !IS_SHORT.load(SeqCst) || LARGE_FETCHERS.load(SeqCst) == 0
}

pub(crate) fn note_unpacked(bytes: usize) {
    if LARGE_FETCHERS.load(SeqCst) > 0 && UNPACKED_BYTES.fetch_add(bytes, SeqCst) + bytes >= LOOK_BYTES {
        UNPACKED_BYTES.store(0, SeqCst);
        look();
    }
}

/// Whether memory is short, or has been.
fn look() -> bool {
    let is_short = memory_stats::memory_stats().is_some_and(|usage| usage.physical_mem > RESIDENT_BYTES_MAX);
    IS_SHORT.fetch_or(is_short, SeqCst) || is_short
}
