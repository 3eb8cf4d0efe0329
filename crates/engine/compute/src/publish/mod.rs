//! Published results: what homes keep, and what readers are told.

mod digest;
mod history;
mod pins;
mod publisher;
mod scores;
mod seal;
mod table;
mod versions;

pub use self::pins::{Fetched, PINS_MAX, Pinned, Pins, Scanner};
pub use self::publisher::Publisher;
pub use self::versions::{Published, ResultVersions};
