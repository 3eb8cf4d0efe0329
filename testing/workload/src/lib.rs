//! The synthetic call stream: a call graph of any size, and its changes, from a seed alone.
//!
//! Nothing here holds the graph. It is divided into *cells*, one a person, and a cell's edges on any *day* are a pure
//! function of the seed. No two cells can hold the same edge. So the base graph is every cell on the first day, in any
//! order and on any number of machines, and the stream is the difference between one day and the next, cell by cell.
//! A contact lasts seven days, and the first day is no different from any other, so the graph's statistics stay as they are,
//! unless the model has a [`Drift`].
//!
//! A day is a unit of churn and not of time: it lasts as long as the stream takes to visit every cell.
//! For a cluster with a [window](Model::window), the stream has each day's calls instead, and no expiries.
//! With [fields](Model::fields) too, those are whole records, among which are the frauds that only such records show.
//!
//! ```
//! use tidewater_workload::{Model, Share, World};
//!
//! let world = World::new(Model::new(10_000, 42))?;
//! let edges = world.base(Share::WHOLE).count();
//! assert!((70_000..80_000).contains(&edges));
//!
//! // The changes alone, or `world.stream(..)` for numbered updates with their times, retries and all.
//! let changes: Vec<_> = world.changes(Share::WHOLE).take(1_000).collect();
//! # Ok::<(), tidewater_workload::InvalidWorkload>(())
//! ```

mod calls;
mod cell;
mod changes;
mod contacts;
mod drift;
mod folder;
mod geography;
mod groups;
mod habits;
mod model;
mod people;
mod rings;
mod rng;
mod series;
mod shuffle;
mod society;
mod stream;
mod switches;
mod timetable;
mod world;

pub use calls::{Call, Camouflage, Role, Trade};
pub use changes::Changes;
pub use drift::Drift;
pub use folder::{Written, write_folder};
pub use model::{CallFields, InvalidWorkload, Model, START_TIME, Share};
pub use society::{Background, Records, Society, Survey};
pub use stream::{Episode, Sent, Stream, Traffic};
pub use world::World;
