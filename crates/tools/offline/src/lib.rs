//! The commands that compute from files, with no cluster.

#![allow(missing_docs, reason = "a comment on a command's arguments would become its help")]

// Its `println` and `eprintln` take the place of the standard ones.
#[macro_use]
extern crate tidewater_command;

pub mod activity_file;
mod files;
pub mod model;
pub mod run;
pub mod train;
