//! The past, as files in a folder or on S3: snapshots of what was served, and cases. None of it changes a cluster.

#![allow(missing_docs, reason = "a comment on a command's arguments would become its help")]

// Its `println` and `eprintln` take the place of the standard ones.
#[macro_use]
extern crate tidewater_command;

pub mod case;
pub mod checksum;
pub mod history;
pub mod snapshot;
pub mod threshold;

use tidewater_backup::place::Place;
use tidewater_client::Status;

/// The names in SQL of the scoring program's `score` and `flagged`. A bare name is that of the first program that has it.
fn score_columns(status: &Status) -> [String; 2] {
    let program = status.programs.iter().find(|it| Some(&it.name) == status.score_program.as_ref());
    ["score", "flagged"].map(|column| {
        let own = program.filter(|it| it.columns.iter().any(|name| name == column));
        own.map_or(column.into(), |it| format!("{}_{column}", it.name))
    })
}
