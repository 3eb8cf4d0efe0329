//! Keeping what Kafka's library fetches ahead from filling a feed's memory.
//!
//! The library limits its queues by the size of the records' values alone, and does not tell what else they hold. So the
//! feed goes by what the process really takes. Once that is too much, its consumers fetch only when they have nothing left.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::sleep;

/// A feed of ordinary records stays well below this.
const RESIDENT_BYTES_MAX: usize = 384 << 20;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
const WITHOUT_PREFETCH: &[(&str, &str)] = &[("queued.min.messages", "1")];

/// Memory is the whole process's, and so is this.
static IS_PREFETCH_OFF: AtomicBool = AtomicBool::new(false);

/// Does work that may be broken off at any moment, and begins it anew without prefetching if it takes too much memory.
pub(crate) async fn within_memory<T>(work: impl AsyncFn() -> T) -> T {
    if !IS_PREFETCH_OFF.load(Ordering::Relaxed) {
        tokio::select! {
            outcome = Box::pin(work()) => return outcome,
            () = await_shortage() => IS_PREFETCH_OFF.store(true, Ordering::Relaxed),
        }
        tracing::warn!("large records have filled the feed's memory, so until it is restarted it fetches none ahead");
    }
    Box::pin(work()).await
}

/// The settings that every new consumer must have.
pub(crate) fn fixed_settings() -> &'static [(&'static str, &'static str)] {
    if IS_PREFETCH_OFF.load(Ordering::Relaxed) { WITHOUT_PREFETCH } else { &[] }
}

async fn await_shortage() {
    while memory_stats::memory_stats().is_none_or(|usage| usage.physical_mem <= RESIDENT_BYTES_MAX) {
        sleep(LOOK_INTERVAL).await;
    }
}
