//! This crate's durations and limits, under the names of the modules that use them.

use std::time::Duration;

pub(crate) mod publish_history {
    /// A search ends its run after about this many operations, so that a long rule is answered in time.
    pub(crate) const SEARCH_WORK_MAX: usize = 1 << 24;
    /// It gives way to other searches after about this many.
    pub(crate) const TURN_WORK_MAX: usize = 1 << 18;
    /// A history of counters has this many times the usual room. With several replicas any may grow so far, in order to
    /// reach back over the last consistency checks.
    pub(crate) const GROWTH_MAX: usize = 8;
    /// Over a minute of the shortest supersteps, if every one of them skips.
    pub(crate) const SKIPS_MAX: usize = 8192;
}

pub(crate) mod publish_pins {
    use super::Duration;

    pub(crate) const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
    /// However short memory is, it may grow this much under a pin, so that a full cluster can still be read.
    pub(crate) const GROWTH_BYTES_MIN: u64 = 16 << 20;
    /// A pin also keeps what expiry would free, so while memory is full it is evicted at this age.
    pub(crate) const FULL_AGE_MAX: Duration = Duration::from_secs(30);
    /// An excerpt for an export or a scan has as many vertices and ties as so many pages have items. Under a backlog, only
    /// a few are served in each superstep.
    pub(crate) const EXCERPT_PAGES: usize = 8;
    /// So many activities are a few MiB at most.
    pub(crate) const WHOLE_ACTIVITIES_MAX: usize = 256;
    /// So many marks take about a MiB with the longest notes.
    pub(crate) const NOTED_MARKS_MAX: usize = 2_048;
}

pub(crate) mod publish_versions {
    /// Each failed epoch can leave one staged superstep behind. Forgetting an old one can only delay a read.
    pub(crate) const STAGED_MAX: usize = 3;
}
