//! How a log can fail a node, and the probe that finds it out.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_host::{Host, LogName};
use tidewater_model::{Position, Record};

use crate::control::ControlRecord;

/// A log that takes longer to answer a probe counts as silent.
pub const PROBE_LIMIT: Duration = Duration::from_secs(3);

/// How a log has failed a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum LogFault {
    Silent,
    RefusesAppends(LogName),
}

/// A record that changes nothing, with which to test whether a log takes appends.
pub fn trial(name: LogName) -> Bytes {
    match name {
        LogName::Updates => Record::Advance(0).encode(),
        LogName::Control => ControlRecord::Marker.encode(),
    }
}

/// Where a log ends, if it answers and is not known to refuse appends.
pub async fn probe(host: &Host, name: LogName) -> Result<Position, LogFault> {
    let (log, runtime) = (name.of(host), &host.runtime);
    let end = runtime.within(PROBE_LIMIT, log.end_hint()).await.and_then(Result::ok).ok_or(LogFault::Silent)?;
    let appends = runtime.within(PROBE_LIMIT, log.check_appends()).await.and_then(Result::ok);
    appends.map(|()| end).ok_or(LogFault::RefusesAppends(name))
}
