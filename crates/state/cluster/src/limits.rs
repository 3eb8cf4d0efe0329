//! This crate's durations and limits, under the names of the modules that use them.

use std::time::Duration;

pub(crate) mod chunk_copy {
    use super::Duration;

    /// A log's reader waits through any outage.
    pub(crate) const PIECE_LIMIT: Duration = Duration::from_secs(30);
}

pub(crate) mod control {
    use super::Duration;

    /// The outage may be a full disk, and the warnings may be going to that disk.
    pub(crate) const WARN_EVERY: Duration = Duration::from_secs(10);
}

pub(crate) mod log_check {
    use super::Duration;

    /// Longer than a coordinator takes to give up on a comparison.
    pub(crate) const CALL_LIMIT: Duration = Duration::from_secs(3);
    /// How long the coordinator that answered last is waited for, before all are asked.
    pub(crate) const PATIENCE: Duration = Duration::from_millis(500);
    pub(crate) const INTERVAL: Duration = Duration::from_secs(1);
}

pub(crate) mod site {
    use super::Duration;

    pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(500);
    pub(crate) const MARK_LIMIT: Duration = Duration::from_secs(10);
    pub(crate) const WARN_EVERY: Duration = Duration::from_secs(10);
}

pub(crate) mod store_missing_objects {
    use super::Duration;

    pub(crate) const ATTEMPT_PAUSE: Duration = Duration::from_millis(100);
    pub(crate) const LOOK_PAUSE_MIN: Duration = Duration::from_secs(2);
    pub(crate) const LOOK_PAUSE_MAX: Duration = Duration::from_secs(16);
}

pub(crate) mod store {
    use super::Duration;

    /// A voter may have to ask a slow store several times.
    pub(crate) const SEARCH_LIMIT: Duration = Duration::from_secs(10);
    pub(crate) const PROBE_LIMIT: Duration = Duration::from_secs(1);
}

pub(crate) mod store_voter_source {
    use super::Duration;

    pub(crate) const COORDINATOR_LIMIT: Duration = Duration::from_secs(1);
}
