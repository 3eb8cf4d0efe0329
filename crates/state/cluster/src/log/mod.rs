//! The update log as the roles see it, over the host's plain [`Log`](tidewater_host::Log).

mod appends;
mod before_time_jumps;
mod check;
mod first;
mod restored;
mod shelf;

pub use self::appends::{Appends, find_fault, is_free_of};
pub use self::before_time_jumps::BeforeTimeJumps;
pub use self::check::{LogCheck, Pass, ask_coordinators, await_refusal};
pub use self::first::first_appended;
pub use self::restored::{Prefix, Segment, with_whole_log};
