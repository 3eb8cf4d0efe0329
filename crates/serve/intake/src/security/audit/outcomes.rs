//! Finding out what became of marks, whether or not their gateway heard where they were logged.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_frontend::Reader;
use tidewater_host::{Log, LogError};
use tidewater_model::Position;
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::sources::SkippedMarks;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::marks::PendingMarks;
use crate::limits::{AUDIT_COUNT_PERIOD, AUDIT_MARKS_AWAITED_MAX};

/// A record is looked for among so many that follow the last which is known to have come before it.
const SEARCH_RECORDS_MAX: u64 = 200_000;
/// How long the log may take to give one of them.
const READ_LIMIT: Duration = Duration::from_secs(10);

/// Requests that wait for one task, up to a limit on their marks.
#[derive(Default)]
pub(super) struct Queue {
    /// With the number of marks in them.
    waiting: Mutex<(Vec<PendingMarks>, usize)>,
    arrivals: Notify,
}

impl Queue {
    pub fn push(&self, marks: PendingMarks) {
        let (waiting, count) = &mut *self.waiting.lock();
        if *count < AUDIT_MARKS_AWAITED_MAX {
            *count += marks.sent.count();
            waiting.push(marks);
            self.arrivals.notify_one();
        }
    }

    pub async fn take(&self) -> Vec<PendingMarks> {
        self.arrivals.notified().await;
        std::mem::take(&mut *self.waiting.lock()).0
    }
}

/// Looks for these marks' records, up to the log's end. After an error, the next search goes on from where this one was.
pub(super) async fn search(log: &dyn Log, sought: &mut [PendingMarks]) -> Result<(), LogError> {
    let end = log.end_hint().await?;
    sought.sort_by_key(|marks| marks.after);
    // The log may repeat an append, and an earlier release's retry is the very same record. So each request gets the
    // first copy that came after it.
    let mut found = HashMap::<u64, Vec<Position>>::from_iter(sought.iter().map(|marks| (marks.checksum, Vec::new())));
    let mut read = 0;
    for marks in sought {
        let last = end.min(marks.after + SEARCH_RECORDS_MAX);
        read = read.max(marks.after);
        let mut reader = None;
        while read < last {
            let next = timeout(READ_LIMIT, reader.get_or_insert_with(|| log.read_after(read)).next()).await;
            match next.unwrap_or_else(|_| Err(LogError::Unavailable("it gives no record".into()))) {
                Ok(entry) => {
                    read = entry.position;
                    found.entry(RecordId::new(read, &entry.payload).checksum).and_modify(|it| it.push(read));
                }
                Err(LogError::Trimmed(_)) => break,
                Err(error) => return Err(error),
            }
        }
        marks.position = found[&marks.checksum].iter().copied().find(|&position| position > marks.after);
        marks.searches = if last < end { u32::MAX } else { marks.searches + 1 };
        marks.after = read;
    }
    Ok(())
}

/// Asks the leader which marks of these records were repeats, and whose conditions failed, through any outage.
pub(super) async fn skipped_among(reader: &Reader, logged: &[PendingMarks]) -> [SkippedMarks; 2] {
    let positions = || logged.iter().filter_map(|marks| marks.position);
    let Some((first, last)) = positions().min().zip(positions().max()) else { return Default::default() };
    let has_conditions = logged.iter().any(|marks| marks.sent.has_conditions());
    loop {
        let repeats = reader.skipped_marks(first..=last, AUDIT_COUNT_PERIOD).await;
        let unmet = if has_conditions {
            reader.unmet_conditions(first..=last, AUDIT_COUNT_PERIOD).await
        } else {
            Ok(SkippedMarks::default())
        };
        if let (Ok(repeats), Ok(unmet)) = (repeats, unmet) {
            return [repeats, unmet];
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;
    use tidewater_model::{Batch, Change, Source};

    use super::*;
    use crate::security::audit::SentMarks;

    #[test]
    fn each_request_gets_the_first_copy_of_its_record_that_came_after_it_however_late() {
        // Nothing drives its clock, so no limit runs out.
        let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (cluster, _entered) = (MemoryCluster::default(), timers.enter());
        let batch = Batch::numbered(Source::new("desk").unwrap(), 0, [Change::Flag(1)]);
        let mut sought = [("retried", 0), ("retried", 2), ("late", 3)].map(|(record, after)| {
            let sent = SentMarks::of(&batch, None).unwrap().unwrap();
            PendingMarks::new(None, [127, 0, 0, 1].into(), sent, record.as_bytes(), after)
        });
        let log = &*cluster.host().updates;
        for record in ["other", "retried", "other", "retried"] {
            cluster.block_on(log.append(record.into())).unwrap();
        }
        cluster.block_on(search(log, &mut sought)).unwrap();
        assert_eq!(sought.each_ref().map(|marks| marks.position), [Some(2), Some(4), None]);
        cluster.block_on(log.append("late".into())).unwrap();
        cluster.block_on(search(log, &mut sought[2..])).unwrap();
        assert_eq!(sought[2].position, Some(5));
    }
}
