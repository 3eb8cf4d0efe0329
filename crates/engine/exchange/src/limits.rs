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
    /// The longest that a recovery waits for one besides.
    pub(crate) const RECOVERY_PATIENCE_MAX: Duration = Duration::from_secs(300);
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

pub(crate) mod slices {
    /// Each round of a full run has at most this many slices,
    pub(crate) const SLICES_MAX: usize = 16;
    /// A slice may be as large as so many instalments of an exchange,
    pub(crate) const SLICE_INSTALMENTS_MAX: usize = 8;
    /// if that is at most one part in so many of the memory that the worker has left.
    pub(crate) const ROOM_PER_SLICE_BYTE: usize = 8;
}
