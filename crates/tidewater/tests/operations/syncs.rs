//! What a start needs is synced when it is written, so that no power cut leaves it empty.

use std::fs;

use tidewater_harness::Process;

use crate::roles::{Site, await_output};

const LIBRARY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/syncs.c");

fn assert_synced(process: &Process, endings: &[&str]) {
    let output = process.output();
    for ending in endings {
        let is_its_sync = |line: &str| line.contains("synced ") && line.trim_end_matches(".new").ends_with(ending);
        assert!(output.lines().any(is_its_sync), "{ending} was not synced: {output}");
    }
}

#[test]
fn certificates_are_synced() {
    let site = Site::new("");
    let mut command = crate::tidewater(&["certificates", "--out", "keys"]);
    let preloading = site.command_with_library(&[], LIBRARY);
    command.envs(preloading.get_envs().filter_map(|(name, value)| Some((name, value?)))).current_dir(&site.folder);
    let mut process = Process::spawn(&mut command);
    assert!(process.wait().success());
    assert_synced(&process, &["/keys", "/authority.pem", "/node.pem", "/node.key", "/gateway.pem", "/gateway.key"]);
}

#[test]
fn up_syncs_its_settings_and_knows_its_kafka_though_the_note_of_that_is_empty() {
    let site = Site::new("");
    fs::write(site.file(), "").unwrap();
    let arguments = ["up", "--dir=own", "--workers=1", &format!("--port={}", site.ports.at(0))];
    let mut up = Process::spawn(&mut site.command_with_library(&arguments, LIBRARY));
    await_output(&up, "the console is at");
    assert_synced(&up, &["/own/tidewater.toml", "/own/data/seats.toml", "/own/data/log-kind"]);
    up.stop();

    let folder = site.folder.path().join("own");
    fs::write(folder.join("data/log-kind"), "").and_then(|()| fs::create_dir(folder.join("kafka"))).unwrap();
    let mut up = Process::spawn(&mut site.command(&arguments));
    assert!(!up.wait().success() && up.output().contains("of the brokers in"));
}
