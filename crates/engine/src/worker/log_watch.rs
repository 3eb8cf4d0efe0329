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
    is_stopped_by_damage: bool,
}

/// Waits until the log, from the last record that was `applied`, reads further or otherwise than it does now.
///
/// Records beyond those `known` to the control log count only if one of them is damaged, since a log may grow without being mended.
pub(super) async fn await_change(host: &Host, applied: Position, known: Position) {
    let (after, mut until) = (applied.saturating_sub(1), applied.max(known));
    let mut first = look(host, after, until).await;
    if first.reached == until {
        let whole = look(host, after, Position::MAX).await;
        if whole.is_stopped_by_damage {
            (first, until) = (whole, whole.reached + 1);
        }
    }
    tracing::info!("waiting for the update log to be put back");
    let mut pause = PAUSE_MIN;
    loop {
        host.runtime.sleep(pause).await;
        let Look { reached, checksum, .. } = look(host, after, until).await;
        if reached > first.reached || (reached == first.reached && checksum != first.checksum) {
            return tracing::info!("the update log has changed again");
        }
        pause = PAUSE_MAX.min(pause * 2);
    }
}

async fn look(host: &Host, after: Position, until: Position) -> Look {
    let mut reader = host.updates.read_after(after);
    let mut look = Look { reached: after, checksum: 0, is_stopped_by_damage: false };
    while look.reached < until {
        match host.runtime.within(SILENCE, reader.next()).await {
            Some(Ok(entry)) => {
                (look.reached, look.checksum) = (entry.position, checksum(look.checksum, &entry.payload))
            }
            Some(Err(LogError::Untrustworthy(_))) => return Look { is_stopped_by_damage: true, ..look },
            Some(Err(_)) | None => break,
        }
    }
    look
}
