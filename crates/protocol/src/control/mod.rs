//! The control log's records, and the state that they fold into. `state.rs` has the rules that apply to every record.

mod accessors;
mod asked_programs;
mod assignment;
mod backups;
mod chunks;
mod claims;
mod completions;
pub(crate) mod compression;
mod cutoffs;
mod disputes;
mod fixtures;
mod history;
mod leap_hold;
mod lineage;
mod lost_writes;
mod meetings;
mod numbering;
mod past_programs;
mod repairs;
mod replica;
mod retention;
#[cfg(test)]
mod samples;
#[cfg(test)]
mod scenes;
mod shadows;
mod skips;
mod state;
mod switches;
mod terms;
mod time_note;
pub(crate) mod version_14;
mod witnesses;
mod worker_status;

pub use self::assignment::EpochAssignment;
pub use self::backups::{FinishedBackup, Held, Hold, Restoration};
pub use self::chunks::Chunks;
pub use self::claims::{Configuration, Role};
pub use self::completions::Completion;
pub use self::cutoffs::Cutoffs;
pub use self::disputes::{Dispute, TrustError};
pub use self::history::{EpochEvent, PastEpoch};
pub use self::meetings::{Arrival, Meeting, Meetings};
pub use self::numbering::{Numbering, REPLICAS_MAX};
pub use self::past_programs::{PastError, PastPrograms};
pub use self::repairs::Repairs;
pub use self::replica::{Checkpoint, Declaration, Dismissal, Halt, ReplicaState};
pub use self::retention::Retention;
pub use self::shadows::{Promotion, Served, Trial, TrialError};
pub use self::skips::Skips;
pub use self::state::{ControlRecord, ControlState, Orders, SkipError};
pub use self::switches::{Cause, SwitchError, SwitchOff};
pub use self::terms::Transition;
pub use self::time_note::TimeNote;
pub use self::witnesses::Handover;
pub use self::worker_status::{WorkerStatus, WorkerStatuses};
