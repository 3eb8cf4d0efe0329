//! The parts of running programs that go by ids or by `view.rs`: the catalog, the watch on programs, groups, handsets,
//! tallies, publications, and the two open-ended kinds of program.

mod blamed;
mod catalog;
mod converging;
#[cfg(test)]
pub(crate) mod fixture;
pub(crate) mod groups;
pub(crate) mod handsets;
pub(crate) mod hubs;
mod members;
pub(crate) mod open_ended;
pub(crate) mod publication;
pub(crate) mod routing;
pub(crate) mod slices;
mod slot_vec;
pub(crate) mod tally;
mod triangles;
mod vertex;
pub(crate) mod view;
mod visible;
pub mod watch;
pub(crate) mod wire;
pub(crate) mod words;

pub use self::catalog::Catalog;
pub use self::handsets::HandsetUsers;
pub use self::publication::{Publication, RankChange};
pub(crate) use self::slices::{Waiting, roomy_slice_vertices, slice_vertices};
