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
mod ports;
mod process;
mod seaweed;

use std::time::{Duration, Instant};

pub use cluster::{Cluster, Node};
pub use ports::Ports;
pub use process::Process;
pub use seaweed::{weed, weed_server};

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
