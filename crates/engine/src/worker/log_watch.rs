//! Looking at the update log again after a halt on it, so that the halt ends when the log is put back.
//!
//! A new epoch judges the log for itself. This only says when that could have another outcome.

use std::time::Duration;

use tidewater_host::{Host, LogError};
use tidewater_model::Position;
use tidewater_model::hash::checksum;

const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(16);
/// A log that gives no record for this long has no more, or is not answering.
const SILENCE: Duration = Duration::from_secs(3);

/// What one reading of a stretch of the log came to.
#[derive(Clone, Copy)]
struct Look {
    reached: Position,
    checksum: u64,
    /// Whether the log said that the next record is damaged or gone.
    is_refused: bool,
}

/// Waits until the log, from the last record that was `applied`, reads as far as is `known` to the control log, and otherwise than it does now.
///
/// Records beyond that count only if one of them is damaged, since a log may grow without being mended.
pub(super) async fn await_change(host: &Host, applied: Position, known: Position) {
    let (after, mut until) = (applied.saturating_sub(1), applied.max(known));
    let mut first = sure_look(host, after, until).await;
    if first.reached == until {
        let whole = look(host, after, Position::MAX).await;
        if whole.is_refused {
            (first, until) = (whole, whole.reached + 1);
        }
    }
    tracing::info!("waiting for the update log to be put back");
    let mut pause = PAUSE_MIN;
    loop {
        host.runtime.sleep(pause).await;
        let Look { reached, checksum, .. } = look(host, after, until).await;
        if reached == until && (first.reached < until || checksum != first.checksum) {
            return tracing::info!("the update log has changed again");
        }
        pause = PAUSE_MAX.min(pause * 2);
    }
}

/// A look that was not cut short by a slow log, after which the next would seem to have found a change.
async fn sure_look(host: &Host, after: Position, until: Position) -> Look {
    loop {
        let end = host.updates.end().await.unwrap_or(until);
        let look = look(host, after, until).await;
        if look.is_refused || look.reached >= until.min(end) {
            return look;
        }
        host.runtime.sleep(PAUSE_MIN).await;
    }
}

async fn look(host: &Host, after: Position, until: Position) -> Look {
    let mut reader = host.updates.read_after(after);
    let mut look = Look { reached: after, checksum: 0, is_refused: false };
    while look.reached < until {
        match host.runtime.within(SILENCE, reader.next()).await {
            Some(Ok(entry)) => {
                (look.reached, look.checksum) = (entry.position, checksum(look.checksum, &entry.payload))
            }
            Some(Err(LogError::Untrustworthy(_) | LogError::Trimmed(_))) => return Look { is_refused: true, ..look },
            Some(Err(LogError::Unavailable(_))) | None => break,
        }
    }
    look
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use async_trait::async_trait;
    use bytes::Bytes;
    use futures::future::join;
    use tidewater_host::{Log, LogReader, MemoryCluster};

    use super::*;

    const LONG: Duration = Duration::from_secs(600);

    /// A log whose first reader gets nothing.
    struct SlowAtFirst(Arc<dyn Log>, AtomicBool);

    #[async_trait]
    impl Log for SlowAtFirst {
        async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
            self.0.append(payload).await
        }

        async fn end(&self) -> Result<Position, LogError> {
            self.0.end().await
        }

        async fn check_appends(&self) -> Result<(), LogError> {
            self.0.check_appends().await
        }

        fn read_after(&self, position: Position) -> Box<dyn LogReader> {
            self.0.read_after(if self.1.swap(false, Ordering::Relaxed) { 1000 } else { position })
        }

        async fn trim_before(&self, position: Position) -> Result<(), LogError> {
            self.0.trim_before(position).await
        }
    }

    /// Whether a change is reported of a log that should have five records, has `present`, and later gets `added` more.
    fn is_reported(is_slow: bool, present: usize, added: usize) -> bool {
        let cluster = MemoryCluster::default();
        let host = Host { updates: Arc::new(SlowAtFirst(cluster.host().updates, is_slow.into())), ..cluster.host() };
        let append = async |count| {
            for _ in 0..count {
                host.updates.append(Bytes::from("record")).await.unwrap();
            }
        };
        cluster.block_on(append(present));
        let adding = async {
            host.runtime.sleep(LONG / 2).await;
            append(added).await;
        };
        cluster.block_on(join(host.runtime.within(LONG, await_change(&host, 1, 5)), adding)).0.is_some()
    }

    #[test]
    fn a_log_that_was_only_slow_to_answer_has_not_changed() {
        assert!(!is_reported(true, 5, 0));
        assert!(is_reported(true, 3, 2));
    }

    #[test]
    fn a_log_that_grows_but_is_still_short_has_not_been_put_back() {
        assert!(!is_reported(false, 3, 1));
        assert!(is_reported(false, 3, 2));
    }
}
