//! Looking at the update log again after a halt on it, so that the halt ends when the log is put back.
//!
//! A new epoch judges the log for itself. This only says when that could have another outcome.

use tidewater_host::{Host, LogError};
use tidewater_model::{Position, Record};
use tidewater_protocol::log_mismatch::{LogMismatch, Stretch};
use tidewater_protocol::record_id::RecordId;

use crate::limits::log_watch::{PAUSE_MAX, PAUSE_MIN, SILENCE};

/// What one reading of a stretch of the log came to.
#[derive(Clone, Copy)]
struct Look {
    read: Stretch,
    /// Whether the log said that the next record is damaged or gone.
    is_refused: bool,
}

/// Waits until the log, from the last record that was `applied`, reads as far as is `known` to the control log, and either
/// no longer has the `mismatch`, or reads otherwise than it does now. It may have been put back before it is first seen.
///
/// Records beyond that count only if one of them is damaged, since a log may grow without being mended.
pub(crate) async fn await_change(host: &Host, applied: Position, known: Position, mismatch: LogMismatch) {
    let (start, mut until) = (Stretch::empty(applied.saturating_sub(1), 0), applied.max(known));
    let mut first = sure_look(host, start, until).await;
    if first.read.until == until {
        let whole = look(host, start, Position::MAX).await;
        if whole.is_refused {
            (first, until) = (whole, whole.read.until + 1);
        }
    }
    tracing::info!("waiting for the update log to be put back");
    let mut pause = PAUSE_MIN;
    loop {
        host.runtime.sleep(pause).await;
        let Look { read, .. } = look(host, start, until).await;
        if read.until == until && (read != first.read || is_gone(host, mismatch, start).await) {
            return tracing::info!("the update log has changed again");
        }
        pause = PAUSE_MAX.min(pause * 2);
    }
}

/// Waits until a log that did not hold `position` reads from there as far as is `known`. No trim is ever undone, but
/// files that have been moved away look just like one.
pub(crate) async fn await_return(host: &Host, position: Position, known: Position) {
    let first = position.min(known);
    await_change(host, first, known, LogMismatch::Lacks(Stretch::empty(first.saturating_sub(1), 0))).await;
}

/// Whether the log passes the test that it failed, and refuses no record from there, or from `start`, to its end.
async fn is_gone(host: &Host, mismatch: LogMismatch, start: Stretch) -> bool {
    let (passes, tested) = match mismatch {
        LogMismatch::Lacks(wanted) => {
            let Look { read, .. } =
                look(host, Stretch::empty(wanted.after, wanted.checksum_before), wanted.until).await;
            (read == wanted, wanted.until)
        }
        LogMismatch::Has { after, record } => {
            let Look { read, .. } = look(host, Stretch::empty(after, 0), after + 1).await;
            (read.until == after + 1 && read != Stretch::of(record), after)
        }
        LogMismatch::Refuses => (true, start.until),
    };
    // The leader's own record changes nothing, but even that stays out of a log that is short or damaged.
    passes
        && !sure_look(host, Stretch::empty(tested.min(start.until), 0), Position::MAX).await.is_refused
        && (!matches!(mismatch, LogMismatch::Refuses) || host.updates.append(Record::Advance(0).encode()).await.is_ok())
}

/// A look that was not cut short by a slow log, after which the next would seem to have found a change.
async fn sure_look(host: &Host, start: Stretch, until: Position) -> Look {
    loop {
        let end = host.updates.end_hint().await.unwrap_or(until);
        let look = look(host, start, until).await;
        if look.is_refused || look.read.until >= until.min(end) {
            return look;
        }
        host.runtime.sleep(PAUSE_MIN).await;
    }
}

/// Extends a stretch as far as `until`, if the log lets it.
async fn look(host: &Host, mut read: Stretch, until: Position) -> Look {
    let mut reader = host.updates.read_after(read.until);
    while read.until < until {
        match host.runtime.within(SILENCE, reader.next()).await {
            Some(Ok(entry)) => read = read.and(RecordId::new(entry.position, &entry.payload)),
            Some(Err(LogError::Untrustworthy(_) | LogError::Trimmed(_))) => return Look { read, is_refused: true },
            Some(Err(LogError::Unavailable(_))) | None => break,
        }
    }
    Look { read, is_refused: false }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use async_trait::async_trait;
    use bytes::Bytes;
    use futures::future::join;
    use tidewater_host::{Log, LogReader, MemoryCluster};

    use super::*;

    const LONG: Duration = Duration::from_secs(600);

    /// A log that refuses appends, and whose first reader may get nothing.
    struct Faulty(Arc<dyn Log>, AtomicBool);

    #[async_trait]
    impl Log for Faulty {
        async fn append(&self, _: Bytes) -> Result<Position, LogError> {
            Err(LogError::Untrustworthy("it is damaged".into()))
        }

        async fn end_hint(&self) -> Result<Position, LogError> {
            self.0.end_hint().await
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
        let host = Host { updates: Arc::new(Faulty(cluster.host().updates, is_slow.into())), ..cluster.host() };
        let append = async |count| {
            for _ in 0..count {
                cluster.host().updates.append(Bytes::from("record")).await.unwrap();
            }
        };
        cluster.block_on(append(present));
        let adding = async {
            host.runtime.sleep(LONG / 2).await;
            append(added).await;
        };
        cluster
            .block_on(join(host.runtime.within(LONG, await_change(&host, 1, 5, LogMismatch::Refuses)), adding))
            .0
            .is_some()
    }

    #[test]
    fn a_log_that_was_only_slow_to_answer_has_not_changed() {
        assert!(!is_reported(true, 5, 0));
        assert!(is_reported(true, 3, 2));
    }

    #[test]
    fn a_log_that_never_changes_is_reported_only_if_it_lacks_the_mismatch_that_was_found() {
        let [present, other] = [b"record", b"others"].map(|payload| RecordId::new(3, payload));
        let beyond = Stretch::of(RecordId::new(6, b"record"));
        for (mismatch, is_gone) in [
            (LogMismatch::Lacks(Stretch::of(present)), true),
            (LogMismatch::Lacks(Stretch::of(other)), false),
            (LogMismatch::Lacks(beyond), false),
            (LogMismatch::Has { after: 2, record: other }, true),
            (LogMismatch::Has { after: 2, record: present }, false),
            (LogMismatch::Has { after: 5, record: RecordId::new(6, b"others") }, false),
        ] {
            let cluster = MemoryCluster::default();
            let host = cluster.host();
            (0..5).for_each(|_| _ = cluster.block_on(host.updates.append("record".into())).unwrap());
            let outcome = cluster.block_on(host.runtime.within(LONG, await_change(&host, 1, 5, mismatch)));
            assert_eq!(outcome.is_some(), is_gone, "{mismatch:?}");
        }
    }

    #[test]
    fn a_log_that_refused_an_append_is_reported_once_it_takes_one_but_is_offered_none_while_it_is_short() {
        for (present, is_gone, end) in [(5, true, 6), (4, false, 4)] {
            let cluster = MemoryCluster::default();
            let host = cluster.host();
            (0..present).for_each(|_| _ = cluster.block_on(host.updates.append("record".into())).unwrap());
            let outcome = cluster.block_on(host.runtime.within(LONG, await_change(&host, 1, 5, LogMismatch::Refuses)));
            assert_eq!((outcome.is_some(), cluster.block_on(host.updates.end_hint())), (is_gone, Ok(end)));
        }
        assert!(!is_reported(false, 5, 0), "it still refuses");
    }

    #[test]
    fn a_log_that_grows_but_is_still_short_has_not_been_put_back() {
        assert!(!is_reported(false, 3, 1));
        assert!(is_reported(false, 3, 2));
    }
}
