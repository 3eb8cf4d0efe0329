//! What the commands share: safe output to a terminal, finding a cluster, and the options that say how calls are written.

// Its macros take the place of the standard ones in the modules that follow, and in crates that take them.
#[macro_use]
pub mod terminal;

pub mod call_fields;
pub mod connection;
pub mod fatal;
pub mod fields;
pub mod help;
pub mod inputs;
pub mod output;
pub mod preview;
pub mod rejects;
mod tables;
