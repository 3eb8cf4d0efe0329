//! Reading the log on behalf of a request.

use std::time::Duration;

use tidewater_host::{Entry, LogReader};

use crate::refusal::Refusal;

/// A log's reader waits through any outage, and a request should not.
const RECORD_LIMIT: Duration = Duration::from_secs(30);

pub async fn next_entry(reader: &mut dyn LogReader) -> Result<Entry, Refusal> {
    let entry = tokio::time::timeout(RECORD_LIMIT, reader.next()).await;
    Ok(entry.map_err(|_| Refusal::unavailable("the log does not answer"))??)
}
