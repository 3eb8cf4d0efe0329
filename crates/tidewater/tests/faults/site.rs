//! Room for a test on this machine: a share of its cores, and if need be namespaces of its own.

use std::path::Path;
use std::process::Command;
use std::sync::{Condvar, Mutex};
use std::{env, thread};

/// A cluster is a dozen processes, but a test spends most of its time waiting for timeouts.
const CORES_PER_TEST: usize = 2;
const IS_COPY: &str = "TIDEWATER_TEST_IS_COPY";

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// The right to run a cluster, until it is dropped.
pub struct CoreShare;

impl CoreShare {
    pub fn take() -> Self {
        let room = thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_TEST);
        *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= room).unwrap() += 1;
        Self
    }
}

impl Drop for CoreShare {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}

/// Runs the calling test as root of its own network and mounts, so that it can cut the one and fill the other.
pub fn in_namespaces(test: fn()) {
    const UNSHARE: [&str; 4] = ["unshare", "--map-root-user", "--net", "--mount"];
    if env::var_os(IS_COPY).is_some() {
        shell("ip link set lo up");
        return test();
    }
    let probe = Command::new(UNSHARE[0]).args(&UNSHARE[1..]).arg("true").status();
    assert!(
        probe.is_ok_and(|status| status.success()),
        "this test needs root, or a kernel that allows user namespaces"
    );
    run_copy(Command::new(UNSHARE[0]).args(&UNSHARE[1..]).arg(env::current_exe().unwrap()));
}

/// Runs the calling test with these credentials for S3, and no other settings of the user's for it.
pub fn with_credentials(key: &str, secret: &str, test: fn()) {
    if env::var_os(IS_COPY).is_some() {
        return test();
    }
    let mut copy = Command::new(env::current_exe().unwrap());
    for (name, _) in env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("AWS_")) {
        copy.env_remove(name);
    }
    run_copy(copy.env("AWS_ACCESS_KEY_ID", key).env("AWS_SECRET_ACCESS_KEY", secret));
}

fn run_copy(copy: &mut Command) {
    let (_turn, test) = (CoreShare::take(), thread::current());
    let output = copy.args(["--exact", test.name().unwrap(), "--nocapture"]).env(IS_COPY, "yes").output().unwrap();
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    println!("{said}");
    if !(output.status.success() && said.contains("1 passed")) {
        // A panic would bury the copy's last lines under a backtrace that tells nothing.
        std::panic::resume_unwind(Box::new("the test failed in its own process"));
    }
}

/// Runs a script, which must succeed.
pub fn shell(script: &str) {
    let path = format!("{}:/usr/sbin", env::var("PATH").unwrap());
    let output = Command::new("sh").args(["-ec", script]).env("PATH", path).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
}

/// Makes `to` a copy of the folder `from`, whatever it held before.
pub fn copy_folder(from: &Path, to: &Path) {
    let (from, to) = (from.display(), to.display());
    shell(&format!("mkdir -p '{to}'; find '{to}' -mindepth 1 -delete; cp -a '{from}/.' '{to}'"));
}
