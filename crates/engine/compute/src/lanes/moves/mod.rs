//! Moving vertices between workers.
