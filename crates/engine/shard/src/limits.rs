//! This crate's durations and limits, under the names of the modules that use them.

use std::time::Duration;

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
