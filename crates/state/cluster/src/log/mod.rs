//! The update log as the roles see it, over the host's plain [`Log`](tidewater_host::Log).

mod appends;
mod before_leaps;
mod ends;
mod first;
mod restored;
mod shelf;
mod spilled;

pub use self::appends::{Appends, find_fault, is_free_of};
pub use self::before_leaps::BeforeLeaps;
pub use self::ends::WitnessedEnds;
pub use self::first::first_appended;
pub use self::restored::{Prefix, Segment, with_whole_log};
pub use self::spilled::Spilled;
