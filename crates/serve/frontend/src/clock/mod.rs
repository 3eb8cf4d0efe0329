//! The present time, as several machines' clocks tell it.

mod advance;
mod clocks;
mod cluster_clock;
mod delays;
mod runs;

pub use self::clocks::WrongClock;
pub(crate) use self::cluster_clock::ClusterClock;
pub use self::cluster_clock::Present;
