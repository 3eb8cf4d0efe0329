//! The real workers, coordinators and readers, on one thread and a virtual clock, in a world that a seed decides.
//!
//! ```
//! use tidewater_sim::Scenario;
//!
//! let report = Scenario::Calm.run(7, false);
//! assert_eq!(report.violation, None);
//! assert_eq!(report, Scenario::Calm.run(7, false));
//! ```

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod amender;
mod brittle;
mod campaign;
mod checks;
mod client;
mod cluster;
mod echo;
mod faults;
mod fields;
mod follower;
mod greed;
mod history;
mod load;
mod operator;
mod poll;
mod scenario;
mod screenings;
mod seat_faults;
mod setup;
mod shuffler;
mod spans;
mod stream;
mod world;

pub use campaign::{Campaign, Report};
pub use checks::Violation;
pub use scenario::ageing::Ageing;
pub use scenario::{LogKind, Scenario};
pub use world::{Channel, Coverage, Fuzz, Mutation, is_in_node};
