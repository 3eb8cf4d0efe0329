//! What tests against real servers share.

use std::net::TcpListener;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Only a test that has already failed waits this long.
pub const PATIENCE: Duration = Duration::from_secs(300);

/// Room for one cluster of servers: a folder, 30 ports, and a share of the cores.
pub struct Site {
    pub folder: TempDir,
    pub first_port: u16,
    _claim: TcpListener,
    _turn: SemaphorePermit<'static>,
}

impl Site {
    pub async fn new() -> Self {
        static TURNS: LazyLock<Semaphore> =
            LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(6)));
        _ = tracing_subscriber::fmt().with_test_writer().try_init();
        let turn = TURNS.acquire().await.unwrap();
        // A block of ports belongs to whoever holds the one below it.
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim = |port: u16| bind(port).filter(|_| (1..=30).all(|step| bind(port + step).is_some()));
        let claim = (3_000..4_000).step_by(31).find_map(claim).unwrap();
        let first_port = claim.local_addr().unwrap().port() + 1;
        Self { folder: tempfile::tempdir().unwrap(), first_port, _claim: claim, _turn: turn }
    }
}

pub async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !condition().await {
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    if started.elapsed() > Duration::from_millis(500) {
        println!("waited {:.1?} until {what}", started.elapsed());
    }
}
