//! What a gateway asks of the cluster.
//!
//! - A [`Writer`] logs records, and acknowledges them once they are safe. [`Outcomes`] say what has become of each.
//! - A [`Reader`] answers questions from completed supersteps, and never goes back.
//! - A [`Screener`] answers the commonest of them, one number's score, from the gateway's own memory.
//! - A [`Monitor`] says whether those supersteps are keeping up.
//!
//! [`Frontend::connect`] makes the first two. This crate knows neither HTTP nor partitions.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod clock;
mod connect;
mod health;
mod limits;
mod read;
mod screen;
mod subscribe;
mod window_end;
mod write;

pub use self::clock::{Present, WrongClock};
pub use self::connect::Frontend;
pub use self::health::{Dependency, Health, Monitor, ZoneHarm, ZoneLoss};
pub use self::read::{Answer, DefaultProgram, DescribeProgram, Pages, Pin, ReadError, Reader, Wanted, ensure_on};
pub use self::screen::{Screener, ScreeningFigures};
pub use self::subscribe::Subscription;
pub use self::window_end::Dates;
pub use self::write::{
    Drain, ImportedFiles, Obstacle, OutcomeUnknown, Outcomes, PlannedUndo, ReadSources, UndoError, Writer,
};
