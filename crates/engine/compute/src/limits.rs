//! This crate's durations and limits, under the names of the modules that use them.

use std::time::Duration;

pub(crate) mod exchange_instalments {
    /// A longer message goes in pieces, since a network's frames have a limit and a relay puts several senders' into one.
    pub(crate) const PIECE_BYTES_MAX: usize = 64 << 20;
    /// What all senders' instalments may come to if they can meet at one relay. A frame holds 2 GiB, with its headers.
    pub(crate) const RELAYED_BYTES_MAX: usize = 3 << 29;
}

pub(crate) mod exchange {
    use super::Duration;

    pub(crate) const PROBE_PAUSE: Duration = Duration::from_millis(500);
    pub(crate) const PROBE_LIMIT: Duration = Duration::from_secs(1);
    /// A dead peer is the coordinator's to notice, and sooner. This is for one that only its peers cannot reach.
    pub(crate) const UNANSWERED_PROBES_MAX: usize = 8;
    /// A large frame on a slow link may take long, but not for ever.
    pub(crate) const PROBES_IN_TRANSIT_MAX: usize = 240;
    /// How often one frame is asked for again.
    pub(crate) const RESENDS_MAX: usize = 3;
    /// Passing on an outbox of this size takes the leader about as long as a frame or two.
    pub(crate) const SHORTCUT_BYTES_MAX: usize = 64 << 10;
    /// An exchange in which some outbox is larger has passed the leader in vain. So many more then go directly, which is a
    /// few supersteps.
    pub(crate) const EXCHANGES_WITHOUT_SHORTCUT: u32 = 50;
    /// An exchange in bulk has instalments so many times as large, since only its first can travel beside other work.
    pub(crate) const BULK_INSTALMENTS: usize = 8;
}

pub(crate) mod exchange_routes {
    /// A relay is judged by about so many supersteps,
    pub(crate) const RECENT_SUPERSTEPS: u64 = 8;
    /// and stays unless it has been waited for this long in them.
    pub(crate) const LATE_MILLISECONDS_MIN: u64 = 80;
}

pub(crate) mod migrate_rebuild {
    use super::Duration;

    /// How long a step plans for each unit of effort, and at most.
    pub(crate) const TIME_PER_EFFORT: Duration = Duration::from_millis(500);
    pub(crate) const STEP_TIME_MAX: Duration = Duration::from_secs(1);
}

pub(crate) mod planning {
    /// Each sends every other a message in each exchange, so workers do not use more lanes than bring them to this many.
    pub(crate) const PARTITIONERS_MAX: usize = 256;
}

pub(crate) mod publish_history {
    /// A search ends its run after about this many operations, so that a long rule is answered in time.
    pub(crate) const SEARCH_WORK_MAX: usize = 1 << 24;
    /// It gives way to other searches after about this many.
    pub(crate) const TURN_WORK_MAX: usize = 1 << 18;
    /// A history of counters has this many times the usual room. With several replicas any may grow so far, in order to
    /// reach back over the last meetings.
    pub(crate) const GROWTH_MAX: usize = 8;
    /// Over a minute of the shortest supersteps, if every one of them leaps.
    pub(crate) const LEAPS_MAX: usize = 8192;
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
}

pub(crate) mod publish_versions {
    /// Each failed epoch can leave one staged superstep behind. Forgetting an old one can only delay a read.
    pub(crate) const STAGED_MAX: usize = 3;
}

pub(crate) mod rounds_converging_agenda {
    /// A list shorter than this grows without being searched for repeats.
    pub(crate) const UNMERGED_MAX: usize = 1 << 12;
}

pub(crate) mod rounds_converging_histories {
    /// The most changes that a history keeps in the shared list.
    pub(crate) const SHARED_CHANGES_MAX: usize = 16;
}

pub(crate) mod rounds_handsets_filtered_table {
    /// With more numbers than this in each word of the filter, over one absent number in twenty would pass it.
    pub(crate) const NUMBERS_PER_WORD_MAX: usize = 8;
}

pub(crate) mod rounds_handsets_pair_table {
    /// A page of about a kilobyte is quick to copy, and its allocation costs each entry about two bytes.
    pub(crate) const PAGE_ENTRIES_MAX: usize = 96;
    /// A smaller page is merged into the one before it.
    pub(crate) const PAGE_ENTRIES_MIN: usize = PAGE_ENTRIES_MAX / 4;
}

pub(crate) mod rounds_programs {
    /// Beside a score, one superstep may take a program so many exchanges,
    pub(crate) const EXCHANGES_MAX: u64 = 50_000;
    /// or add so many bytes to its long histories,
    pub(crate) const HISTORY_GROWTH_BYTES_MIN: u64 = 16 << 20;
    /// and so many more for each vertex,
    pub(crate) const HISTORY_GROWTH_VERTEX_BYTES: u64 = 256;
    /// or have it look for so many triangles, which takes about a second,
    pub(crate) const PROBES_MIN: u64 = 1 << 25;
    /// and at least so many more for each end of a pair that has changed.
    pub(crate) const PROBES_PER_END_MIN: u64 = 256;
    /// Each round of a full run has at most this many slices,
    pub(crate) const SLICES_MAX: usize = 16;
    /// A slice may be as large as so many instalments of an exchange,
    pub(crate) const SLICE_INSTALMENTS_MAX: usize = 8;
    /// if that is at most one part in so many of the memory that the worker has left.
    pub(crate) const ROOM_PER_SLICE_BYTE: usize = 8;
}

pub(crate) mod directory {
    /// New vertices stop joining a worker whose load is this many percent of the mean.
    pub(crate) const JOIN_LOAD_PERCENT_MAX: u64 = 104;
}

pub(crate) mod shard {
    /// So many changes or arriving vertices take a few MiB at most, and a hundred times as long as a look at the memory.
    pub(crate) const STEPS_BETWEEN_CHECKS: usize = 4096;
    /// An update takes five times its own size as it passes from lane to lane, so a large wave is applied in slices. The
    /// tests' waves are small, and so are their slices.
    pub(crate) const SLICE_UPDATES_PER_LANE: usize = if cfg!(test) { 32 } else { 1 << 13 };
}

pub(crate) mod bulk {
    /// A step then takes about a tenth of a second, beside which a round trip or a pause of one machine is short.
    pub(crate) const STEP_ROWS_PER_LANE: u64 = 250_000;
    /// The rows of several steps are in memory at once.
    pub(crate) const ROOM_PER_STEP_BYTE: u64 = 8;
    /// A call graph has fewer ends than this for each vertex. They take less than its values and results will.
    pub(crate) const STAGED_ENDS_PER_VERTEX: u64 = 24;
    pub(crate) const STAGED_ENDS_MIN: u64 = if cfg!(test) { 1 } else { 1 << 20 };
    pub(crate) const BLOCK_ENDS: usize = if cfg!(test) { 4 } else { 1 << 10 };
    /// A lane makes ties of so many ends in one phase, which takes a few MiB.
    pub(crate) const PIECE_ENDS: usize = if cfg!(test) { 50 } else { 1 << 15 };
}

pub(crate) mod scrubber {
    pub(crate) const PAUSE: std::time::Duration = std::time::Duration::from_secs(2);
}
