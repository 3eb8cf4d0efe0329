//! SeaweedFS, the real S3 server that tests run against.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

const SEAWEED: &str = "github.com/seaweedfs/seaweedfs/weed";
const SEAWEED_VERSION: &str = "v0.0.0-20261109003541-7506e5f91cd6";

/// The program, built once for each user. That takes a few minutes.
pub fn weed() -> PathBuf {
    let cache = tidewater_kafka::cache_folder();
    fs::create_dir_all(&cache).expect("a cache folder");
    let lock = File::create(cache.join("weed.lock")).expect("a lock file");
    lock.lock().expect("a lock");
    let binary = cache.join(format!("weed-{SEAWEED_VERSION}"));
    if !binary.exists() {
        // `go install` refuses a module with `replace` lines, so it is built as a tool of an empty one.
        let module = tempfile::tempdir_in(&cache).expect("a temporary folder");
        for step in
            ["mod init build".into(), format!("get -tool {SEAWEED}@{SEAWEED_VERSION}"), format!("build {SEAWEED}")]
        {
            let output = Command::new("go").args(step.split(' ')).current_dir(&module).output();
            let output = output.expect("building SeaweedFS needs Go");
            assert!(output.status.success(), "go {step}: {}", String::from_utf8_lossy(&output.stderr));
        }
        fs::rename(module.path().join("weed"), &binary).expect("a place in the cache");
    }
    binary
}
