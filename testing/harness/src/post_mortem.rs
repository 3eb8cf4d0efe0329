//! What a failing test says last: which nodes have ended and why.

use std::fs::{self, OpenOptions};
use std::io::Write;

/// Names a file to which every report is added, so that whatever runs the tests can show them after all other output.
const COLLECTION: &str = "TIDEWATER_POST_MORTEMS";
/// A storm ends nodes by the dozen, and the last are the ones that matter.
const ENDINGS_SHOWN: usize = 12;

/// Prints the report on a cluster. `endings` has a line for each time that a node ended.
pub fn post_mortem(endings: &[String]) {
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    let mut lines = vec![format!("--- {test} failed, and nodes had ended {} times", endings.len())];
    lines.extend_from_slice(&endings[endings.len().saturating_sub(ENDINGS_SHOWN)..]);
    let pressure = fs::read_to_string("/proc/pressure/cpu").unwrap_or_default();
    lines.extend(pressure.lines().take(1).map(|line| format!("the machine's CPU pressure: {line}")));
    let report = lines.join("\n") + "\n";
    eprint!("{report}");
    if let Some(file) = std::env::var_os(COLLECTION) {
        drop(
            OpenOptions::new().create(true).append(true).open(file).and_then(|mut to| to.write_all(report.as_bytes())),
        );
    }
}
