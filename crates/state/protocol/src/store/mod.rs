//! What nodes ask each other about the object store, and the keys of its objects.

pub mod checkpoint_keys;
pub mod checkpoint_objects;
mod vote;
mod voters;

pub use self::vote::{Finding, Search, Vote, decide, is_tied, seal_key, without_copies};
pub use self::voters::Voters;
