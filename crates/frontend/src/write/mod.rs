//! Appending to the update log.

mod witnessed_log;

pub use self::witnessed_log::Unvouched;
pub(crate) use self::witnessed_log::WitnessedLog;
