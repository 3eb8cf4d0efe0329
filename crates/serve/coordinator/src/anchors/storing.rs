//! Telling the store how far the logs have come.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_host::{Log, LogError, LogName, PerLog};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Anchors, LogRange};
use tidewater_protocol::log_fault::trial;

use super::comparison::Found;
use crate::limits::anchors::{BYTES_MAX, READ_LIMIT, RECORDS_MAX, RECORDS_MIN};

/// The active coordinator's part.
pub(super) struct Storer {
    /// How many records the next anchor covers. Every coordinator reads them, so of large ones it takes fewer.
    records: PerLog<Position>,
    /// What had been served when it began. The control log has the checksum of those updates, and only workers can tell
    /// whether the log still has them. An anchor of changed ones would shut the right log out.
    inherited: Option<Position>,
}

impl Default for Storer {
    fn default() -> Self {
        Self { records: PerLog::from_fn(|_| RECORDS_MAX), inherited: None }
    }
}

impl Storer {
    /// Puts new anchors in the place of the `stored` ones, which the logs have been found to contain. A failure is left
    /// to the next time.
    pub(super) async fn store(&mut self, control: &Control, found: &Found, mut stored: Vec<Anchors>) {
        let host = control.host();
        let (mut anchors, control_end, first_update) = control.read(|state| {
            stored.retain(|it| it.is_of_cluster(state));
            let losses_accepted = state.lost_writes().accepted_count();
            let anchors = Anchors { cluster: state.cluster(), losses_accepted, ranges: PerLog::default() };
            // Updates that came with a backup are in the store.
            let first = state.restored_cutoff().max(*self.inherited.get_or_insert(state.declared().cutoff));
            (anchors, state.position(), first)
        });
        // On a deposed leader's word, the newest writes would go without an anchor.
        let Ok(mut update_end) = host.updates.proven_end(trial(LogName::Updates)).await else { return };
        // The halt may be for a wrong log. A trial that went into that must not shut the right one out.
        if control.read(|state| state.halt_in_force().is_some()) {
            let anchored = stored.iter().filter(|it| it.losses_accepted >= anchors.losses_accepted);
            let known = anchored.map(|it| it.ranges.updates.until).fold(first_update, Position::max);
            let reading = host.runtime.within(READ_LIMIT, last_write(&*host.updates, known, update_end));
            update_end = reading.await.and_then(Result::ok).unwrap_or(update_end);
        }
        let ends = PerLog { updates: update_end, control: control_end };
        for log in LogName::BOTH {
            let binding = stored.iter().filter(|it| it.losses_accepted >= anchors.losses_accepted);
            let furthest = binding.map(|it| it.ranges[log]).max().filter(|range| range.until >= ends[log]);
            let first = if log == LogName::Updates { first_update } else { 0 };
            let reading = self.last_records(found, &**log.of(host), log, first, ends[log]);
            anchors.ranges[log] = match furthest {
                Some(range) => range,
                None => match host.runtime.within(READ_LIMIT, reading).await {
                    Some(Ok(range)) => range,
                    _ => return,
                },
            };
        }
        let is_due = anchors.is_significant() && !stored.contains(&anchors);
        if is_due && host.store.put(&anchors.key(), Bytes::new()).await.is_err() {
            return;
        }
        stored.retain(|older| supersedes(&anchors, older));
        let store = Arc::clone(&host.store);
        host.runtime.spawn(Box::pin(async move {
            for older in stored {
                drop(store.delete(&older.key()).await);
            }
        }));
    }

    /// As many of the last records up to `end` as can be read, of those after `first`.
    async fn last_records(
        &mut self,
        found: &Found,
        log: &dyn Log,
        name: LogName,
        first: Position,
        end: Position,
    ) -> Result<LogRange, LogError> {
        let mut count = self.records[name].min(end.saturating_sub(first));
        loop {
            match found.read(log, name, (end - count, end)).await {
                Ok((range, bytes)) => {
                    let fitting = (count * BYTES_MAX).checked_div(bytes as u64).unwrap_or(RECORDS_MAX);
                    self.records[name] = fitting.clamp(RECORDS_MIN, RECORDS_MAX);
                    return Ok(range);
                }
                Err(LogError::Trimmed(_) | LogError::Untrustworthy(_)) => count /= 2,
                Err(error) => return Err(error),
            }
        }
    }
}

/// The position of the newest record up to `end` that is no trial, or `known` if none of the last ones after that is.
async fn last_write(log: &dyn Log, known: Position, end: Position) -> Result<Position, LogError> {
    let (mut last, after) = (known.min(end), known.max(end.saturating_sub(RECORDS_MAX)));
    let mut reader = log.read_after(after);
    for position in after + 1..=end {
        if reader.next().await?.payload != trial(LogName::Updates) {
            last = position;
        }
    }
    Ok(last)
}

/// Whether `newer` makes `older` needless, given that the logs contain both. Of two that reach as far, just one does.
fn supersedes(newer: &Anchors, older: &Anchors) -> bool {
    let order = |it: &Anchors| (it.losses_accepted, it.ranges.control, it.ranges.updates, it.cluster.is_some());
    let covers = LogName::BOTH.iter().all(|&log| newer.ranges[log].until >= older.ranges[log].until);
    order(newer) > order(older) && (covers || newer.losses_accepted > older.losses_accepted)
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::record_id::RecordId;

    use super::*;

    fn anchors(losses_accepted: usize, updates: u64, control: u64) -> Anchors {
        let range = |position| LogRange::of(RecordId::new(position, b"record"));
        Anchors { cluster: None, losses_accepted, ranges: PerLog { updates: range(updates), control: range(control) } }
    }

    #[test]
    fn anchors_are_deleted_only_for_others_that_reach_as_far_in_both_logs_or_have_given_them_up() {
        let older = anchors(0, 5, 5);
        let newer = [anchors(0, 6, 5), anchors(0, 5, 6), anchors(1, 1, 1), older, anchors(0, 4, 9), anchors(0, 9, 4)];
        assert_eq!(newer.map(|newer| supersedes(&newer, &older)), [true, true, true, false, false, false]);
    }
}
