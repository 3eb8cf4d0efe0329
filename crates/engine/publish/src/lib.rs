//! Published results: what homes keep, and what readers are told.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod digest;
mod history;
mod limits;
mod pins;
mod publication;
mod publisher;
mod scores;
mod seal;
mod table;
mod versions;

pub use self::pins::{Fetched, HandsetUsers, PINS_MAX, Pinned, Pins, Scanner};
pub use self::publication::{Publication, PublicationWriter, RankChange};
pub use self::publisher::Publisher;
pub use self::versions::{Published, ResultVersions};
