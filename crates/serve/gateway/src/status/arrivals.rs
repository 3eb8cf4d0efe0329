//! What enters the update log, through whichever gateway. The log is read here, since workers may be stalled.

use std::time::{Duration, Instant};

use tidewater_host::{Entry, Log, LogError, LogReader};
use tidewater_model::{Position, Record};
use tokio::time::timeout;

/// These readings are only reports, so none holds up a sample or an answer for longer than this.
const READ_LIMIT: Duration = Duration::from_millis(500);

/// Counts the updates between one end of the log and the next.
#[derive(Default)]
pub struct ArrivalMeter(Option<Tail>);

struct Tail {
    reader: Box<dyn LogReader>,
    position: Position,
    /// The updates read since the last rate, which was as of `since`.
    updates: u64,
    since: Instant,
}

impl ArrivalMeter {
    /// The updates a second since the last rate. There is none at the first call, or while the log is slow or down.
    pub async fn rate(&mut self, log: &dyn Log) -> Option<f64> {
        timeout(READ_LIMIT, self.read_to_end(log)).await.ok()?.inspect_err(|_| self.0 = None).ok()?
    }

    /// If this is dropped, the next call goes on where it stopped.
    async fn read_to_end(&mut self, log: &dyn Log) -> Result<Option<f64>, LogError> {
        let end = log.end_hint().await?;
        let now = Instant::now();
        let Some(tail) = &mut self.0 else {
            self.0 = Some(Tail { reader: log.read_after(end), position: end, updates: 0, since: now });
            return Ok(None);
        };
        while tail.position < end {
            let entry = tail.reader.next().await?;
            tail.position = entry.position;
            tail.updates += updates_in(&entry);
            // A reader that has a backlog at hand never yields, and would outrun the limit.
            tokio::task::coop::consume_budget().await;
        }
        let elapsed = now - std::mem::replace(&mut tail.since, now);
        Ok(Some(std::mem::take(&mut tail.updates) as f64 / elapsed.as_secs_f64()))
    }
}

/// Whether the log is known to have an update after this position.
pub async fn has_updates_after(log: &dyn Log, position: Position) -> bool {
    let search = async {
        let end = log.end_hint().await.ok().filter(|&end| end > position)?;
        let mut reader = log.read_after(position);
        loop {
            let entry = reader.next().await.ok()?;
            match updates_in(&entry) {
                0 if entry.position < end => {}
                updates => return Some(updates > 0),
            }
        }
    };
    timeout(READ_LIMIT, search).await == Ok(Some(true))
}

fn updates_in(entry: &Entry) -> u64 {
    Record::decode(&entry.payload).map_or(0, |record| record.updates())
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;
    use tidewater_model::{Batch, Change, Source};

    use super::*;

    fn flags(count: u64) -> bytes::Bytes {
        Record::Batch(Batch::numbered(Source::new("a").unwrap(), 0, (0..count).map(Change::Flag))).encode()
    }

    #[tokio::test]
    async fn the_rate_counts_the_updates_since_the_last_one_and_no_other_records() {
        let log = MemoryCluster::default().host().updates;
        let mut meter = ArrivalMeter::default();
        log.append(flags(1000)).await.unwrap();
        let outer = Instant::now();
        assert_eq!(meter.rate(&*log).await, None);
        let inner = Instant::now();
        for record in [flags(30), flags(12), Record::ConsistencyCheck.encode()] {
            log.append(record).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
        let highest = 42.0 / inner.elapsed().as_secs_f64();
        let rate = meter.rate(&*log).await.unwrap();
        assert!((42.0 / outer.elapsed().as_secs_f64()..=highest).contains(&rate), "{rate}");
        assert_eq!(meter.rate(&*log).await, Some(0.0));

        assert!(has_updates_after(&*log, 2).await);
        assert!(!has_updates_after(&*log, 3).await && !has_updates_after(&*log, 4).await);
    }
}
