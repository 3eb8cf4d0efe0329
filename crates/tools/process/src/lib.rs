//! What any of Tidewater's processes may need: diagnostics, a page for monitors, files that outlast a power cut, and
//! keeping other processes running.

pub mod durable;
pub mod logging;
pub mod monitoring;
pub mod open_files;
pub mod supervisor;
