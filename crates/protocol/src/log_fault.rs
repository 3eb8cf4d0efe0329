//! How a log can fail a node, and the probe that finds it out.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_host::{Host, Log};
use tidewater_model::{Position, Record};

use crate::control::ControlRecord;

/// A log that takes longer to answer a probe counts as silent.
pub const PROBE_LIMIT: Duration = Duration::from_secs(3);

/// One of the cluster's two logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum LogName {
    Updates,
    Control,
}

/// How a log has failed a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum LogFault {
    Silent,
    RefusesAppends(LogName),
}

impl LogName {
    /// This log, as the host reaches it.
    pub fn of(self, host: &Host) -> &Arc<dyn Log> {
        match self {
            Self::Updates => &host.updates,
            Self::Control => &host.control,
        }
    }

    /// A record that changes nothing, with which to test whether this log takes appends.
    pub fn trial(self) -> Bytes {
        match self {
            Self::Updates => Record::Advance(0).encode(),
            Self::Control => ControlRecord::Marker.encode(),
        }
    }

    /// Where this log ends, if it answers and is not known to refuse appends.
    pub async fn probe(self, host: &Host) -> Result<Position, LogFault> {
        let (log, runtime) = (self.of(host), &host.runtime);
        let end = runtime.within(PROBE_LIMIT, log.end()).await.and_then(Result::ok).ok_or(LogFault::Silent)?;
        let appends = runtime.within(PROBE_LIMIT, log.check_appends()).await.and_then(Result::ok);
        appends.map(|()| end).ok_or(LogFault::RefusesAppends(self))
    }
}
