//! Starts real clusters for tests, and does them harm.
//!
//! Everything here blocks, waits for conditions rather than for times, and panics with the cluster's output when it
//! cannot do what was asked. Whatever it started is killed when it is dropped.
//!
//! ```no_run
//! # async fn test(binary: &str) {
//! use tidewater_client::Wanted;
//! use tidewater_harness::Cluster;
//!
//! // In a test of the package `tidewater`, the binary is env!("CARGO_BIN_EXE_tidewater").
//! let mut cluster = Cluster::start(binary, &["--workers", "3"]);
//! cluster.node("worker-1").kill();
//! cluster.crash();
//! cluster.resume(&["--workers", "2"]);
//! assert_eq!(cluster.client().status(Wanted::default()).await.unwrap().value.edges, 0);
//! # }
//! ```

mod cluster;
mod folder;
mod ports;
mod post_mortem;
mod process;
mod seaweed;

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

pub use cluster::{Cluster, Node};
pub use folder::Folder;
pub use ports::Ports;
pub use post_mortem::post_mortem;
pub use process::Process;
pub use seaweed::{S3_CREDENTIALS, weed, weed_server};

/// Only a failing test waits this long, so it can afford to suit the slowest machine.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// Asks `probe` until it has something to give.
#[track_caller]
pub fn wait_for<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Waits until the answer to a plain GET holds these words, in its head or its body.
#[track_caller]
pub fn await_page(address: &str, path: &str, words: &str) {
    wait_for(&format!("{path} to say {words}"), || page(address, path)?.contains(words).then_some(()));
}

/// Waits until a metric of exactly this name is served.
#[track_caller]
pub fn await_metric_named(address: &str, name: &str) {
    let is_its_line = |line: &str| line.split([' ', '{']).next() == Some(name);
    wait_for(&format!("the metric {name}"), || page(address, "/metrics")?.lines().any(is_its_line).then_some(()));
}

fn page(address: &str, path: &str) -> Option<String> {
    let mut stream = TcpStream::connect(address).ok()?;
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
    std::io::read_to_string(stream).ok()
}
