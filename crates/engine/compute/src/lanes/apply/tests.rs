//! The shard against the other core's.
