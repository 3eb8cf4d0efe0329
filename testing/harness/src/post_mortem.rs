//! What a failing test says last: which nodes have ended and why, and who leads and follows Kafka's topics.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::Path;

/// Names a file to which every report is added, so that whatever runs the tests can show them after all other output.
const COLLECTION: &str = "TIDEWATER_POST_MORTEMS";
/// A storm ends nodes by the dozen, and the last are the ones that matter.
const ENDINGS_SHOWN: usize = 12;

/// Prints the report on a cluster whose Kafka nodes, if it has any, have their disks under `folder` and still run.
///
/// `endings` has a line for each time that a node ended.
pub fn post_mortem(folder: &Path, endings: &[String]) {
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    let mut lines = vec![format!("--- {test} failed, and nodes had ended {} times", endings.len())];
    lines.extend_from_slice(&endings[endings.len().saturating_sub(ENDINGS_SHOWN)..]);
    let pressure = fs::read_to_string("/proc/pressure/cpu").unwrap_or_default();
    lines.extend(pressure.lines().take(1).map(|line| format!("the machine's CPU pressure: {line}")));
    for broker in brokers_under(folder) {
        let view = tidewater_kafka::describe_topics(&broker).unwrap_or_else(|error| error.to_string());
        lines.push(format!("the broker at {broker}: {view}"));
    }
    let report = lines.join("\n") + "\n";
    eprint!("{report}");
    if let Some(file) = std::env::var_os(COLLECTION) {
        drop(
            OpenOptions::new().create(true).append(true).open(file).and_then(|mut to| to.write_all(report.as_bytes())),
        );
    }
}

fn brokers_under(folder: &Path) -> Vec<String> {
    if let Ok(settings) = fs::read_to_string(folder.join("server.properties")) {
        return settings.lines().flat_map(|line| line.strip_prefix("listeners=PLAINTEXT://")).map(Into::into).collect();
    }
    let inside = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut brokers: Vec<_> = inside.flat_map(|entry| brokers_under(&entry.path())).collect();
    brokers.sort();
    brokers.dedup();
    brokers
}
