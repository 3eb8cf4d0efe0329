//! This crate's durations and limits, under the names of the modules that use them.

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
}

pub(crate) mod scrubber {
    pub(crate) const PAUSE: std::time::Duration = std::time::Duration::from_secs(2);
}
