//! The update log as the roles see it, over the host's plain [`Log`](tidewater_host::Log).

mod appends;
mod ends;
mod restored;
mod spilled;

pub use self::appends::{Appends, find_fault, is_free_of};
pub use self::ends::WitnessedEnds;
pub use self::restored::{Prefix, Segment, with_whole_log};
pub use self::spilled::Spilled;
