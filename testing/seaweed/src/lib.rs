//! Builds SeaweedFS, the real S3 server that tests run against. It needs nothing else of the workspace, so
//! `cargo xtask test` can have it built while the tests are compiled.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

const SEAWEED: &str = "github.com/seaweedfs/seaweedfs/weed";
const SEAWEED_VERSION: &str = "v0.0.0-20261109003541-7506e5f91cd6";
/// The oldest Go that builds it.
const GO_VERSION: &str = "1.26.6";

/// The program, built once for each user. That takes a few minutes.
pub fn weed() -> PathBuf {
    let cache = std::env::home_dir().expect("a home folder").join(".cache/tidewater");
    fs::create_dir_all(&cache).expect("a cache folder");
    let lock = File::create(cache.join("weed.lock")).expect("a lock file");
    lock.lock().expect("a lock");
    let binary = cache.join(format!("weed-{SEAWEED_VERSION}"));
    if !binary.exists() {
        // `go install` refuses a module with `replace` lines, so it is built as a tool of an empty one.
        let module = tempfile::tempdir_in(&cache).expect("a temporary folder");
        let go = recent_go(module.path());
        for step in
            ["mod init build".into(), format!("get -tool {SEAWEED}@{SEAWEED_VERSION}"), format!("build {SEAWEED}")]
        {
            run(&go, &step, module.path());
        }
        fs::rename(module.path().join("weed"), &binary).expect("a place in the cache");
    }
    binary
}

/// The system's Go if it will do.
/// Debian's and Ubuntu's will not, but they can fetch a newer one, which is just a module.
fn recent_go(folder: &Path) -> PathBuf {
    let numbers =
        |version: &str| -> Vec<u32> { version.split(|c: char| !c.is_ascii_digit()).flat_map(str::parse).collect() };
    if numbers(&run("go", "env GOVERSION", folder)) >= numbers(GO_VERSION) {
        return "go".into();
    }
    let [cache, system, processor] =
        ["GOMODCACHE", "GOOS", "GOARCH"].map(|name| run("go", &format!("env {name}"), folder));
    let toolchain = format!("golang.org/toolchain@v0.0.1-go{GO_VERSION}.{system}-{processor}");
    run("go", &format!("mod download {toolchain}"), folder);
    // A module's files cannot be run until they are marked so.
    let root = Path::new(&cache).join(toolchain);
    run("chmod", "-R +x bin pkg/tool", &root);
    root.join("bin/go")
}

/// What a program prints. It must succeed.
fn run(program: impl AsRef<Path>, arguments: &str, folder: &Path) -> String {
    let program = program.as_ref();
    let output = Command::new(program).args(arguments.split(' ')).current_dir(folder).env_remove("GOROOT").output();
    let output = output.unwrap_or_else(|error| panic!("building SeaweedFS needs {}: {error}", program.display()));
    assert!(output.status.success(), "{} {arguments}: {}", program.display(), String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).trim().into()
}
