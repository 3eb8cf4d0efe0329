//! A reader's own thread, which follows a log with blocking calls and stays a little ahead.

use async_trait::async_trait;
use tidewater_host::{Entry, LogError, LogReader};
use tokio::sync::mpsc;

/// How many batches a reader may have fetched but not yet handed out.
const BATCHES_AHEAD_MAX: usize = 2;

/// A place in a log, read with blocking calls.
pub(crate) trait Cursor: Send + 'static {
    /// The next records, of at most about the size of the largest.
    /// It waits up to a second for some, and may return none.
    fn fetch(&mut self) -> Result<Vec<Entry>, LogError>;
}

/// Follows `cursor` until the reader is dropped or meets an error that waiting will not mend.
pub(crate) fn follow(mut cursor: impl Cursor) -> Box<dyn LogReader> {
    let (sender, batches) = mpsc::channel(BATCHES_AHEAD_MAX);
    std::thread::spawn(move || {
        while !sender.is_closed() {
            match cursor.fetch() {
                Ok(batch) if batch.is_empty() => {}
                Ok(batch) => drop(sender.blocking_send(Ok(batch))),
                Err(LogError::Unavailable(reason)) => {
                    std::thread::sleep(std::time::Duration::from_millis(500));
                    // A conversion moves the log away as soon as it has dropped its readers.
                    if !sender.is_closed() {
                        tracing::warn!("waiting for the log: {reason}");
                    }
                }
                // The reader gets the same answer however often it asks.
                Err(error) => while sender.blocking_send(Err(error.clone())).is_ok() {},
            }
        }
    });
    Box::new(Tail { batches, ready: Vec::new().into_iter() })
}

struct Tail {
    batches: mpsc::Receiver<Result<Vec<Entry>, LogError>>,
    ready: std::vec::IntoIter<Entry>,
}

#[async_trait]
impl LogReader for Tail {
    async fn next(&mut self) -> Result<Entry, LogError> {
        loop {
            if let Some(entry) = self.ready.next() {
                return Ok(entry);
            }
            let stopped = || LogError::Untrustworthy("its reader has stopped".into());
            self.ready = self.batches.recv().await.ok_or_else(stopped)??.into_iter();
        }
    }
}
