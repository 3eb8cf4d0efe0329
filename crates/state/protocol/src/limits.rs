//! This crate's durations and limits, under the names of the modules that use them.

pub(crate) mod containment {
    /// The message goes into the control log, whose records are bounded.
    pub(crate) const MESSAGE_CHARACTERS_MAX: usize = 400;
}

pub(crate) mod control_assignment {
    /// Far more than the state of the largest cluster.
    pub(crate) const BYTES_MAX: u64 = 1 << 28;
}

pub(crate) mod control_backups {
    /// Each hold makes every snapshot of the control log larger.
    pub(crate) const HOLDS_MAX: usize = 4;
}

pub(crate) mod control_undos {
    /// Each point makes every snapshot of the control log larger. With so many, an undo replays at most about a fifth of the
    /// time for which files are kept beyond what it must, and a file is kept that much longer at most.
    pub(crate) const POINTS_MAX: usize = 12;
    /// So many undos are remembered though no replay can meet them, for feeds of alerts that have been away.
    pub(crate) const RECENT_KEPT: usize = 16;
}

pub(crate) mod control_compression {
    /// Far more than the state of the largest cluster.
    pub(crate) const BYTES_MAX: u64 = 1 << 28;
}

pub(crate) mod control_starts {
    /// How many coordinators' last settings are remembered. Any other's next start asks for its own.
    pub(crate) const REMEMBERED_MAX: usize = 64;
}

pub(crate) mod control_coordinators {
    /// Coordinators that have moved leave their addresses behind, so only the latest are kept.
    pub(crate) const ENROLLED_MAX: usize = 16;
}

pub(crate) mod graph_sketch {
    /// So many calls are charged as a heavy edge, and one row cannot make more than one.
    pub(crate) const CALLS_PER_ROW_MAX: u32 = 16;
}

pub(crate) mod memory {
    /// A call graph has fewer mirrors than this for each vertex, even under hash placement, so any more are a hub's.
    pub(crate) const MIRRORS_PER_VERTEX_MAX: u64 = 16;
}

pub(crate) mod memory_first_import {
    /// or this much if the pair is cut, and both of its ends have long lists.
    pub(crate) const PAIR_BYTES_MAX: u64 = 44;
}

pub(crate) mod route_host_groups {
    /// Machines with fewer workers than this, on average, would make too many groups. Their workers are lumped together.
    pub(crate) const MACHINE_WORKERS_MIN: usize = 3;
    /// Such a group has one relay for small exchanges, and one more for each so many workers.
    pub(crate) const LUMPED_WORKERS_PER_RELAY: usize = 20;
}

pub(crate) mod route {
    /// Up to this many workers, passing messages on costs more than the frames that it saves. See `journal/routes.md`.
    pub(crate) const DIRECT_WORKERS_MAX: usize = 16;
    /// The same if all frames go through shared memory, where waking a worker for a second leg costs as much as many frames.
    /// See `journal/shared-memory-frames.md`.
    pub(crate) const SHARED_DIRECT_WORKERS_MAX: usize = 32;
    /// Up to this many, a third leg costs more than the frames that it saves, unless it keeps them off the network.
    pub(crate) const GRID_WORKERS_MAX: usize = 32;
    /// Up to this many, large messages go directly. Beyond it, connections between all pairs would cost too much memory.
    pub(crate) const BULK_DIRECT_WORKERS_MAX: usize = 128;
}
