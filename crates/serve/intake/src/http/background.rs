//! Threads of low priority for inquiries and exports.
//!
//! Putting a large answer together takes a thread for tens of milliseconds. On the gateway's own threads that would
//! hold up writes and point reads, and on a shared machine supersteps too.

use std::sync::LazyLock;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use crate::limits::BACKGROUND_THREADS;

static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(BACKGROUND_THREADS).thread_name("inquiries").on_thread_start(lower_priority).enable_all();
    builder.build().expect("a gateway can start threads")
});

/// Does some work on those threads, along with whatever it spawns. If this is dropped, so is the work.
pub async fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let mut task = JoinSet::new();
    task.spawn_on(work, THREADS.handle());
    task.join_all().await.remove(0)
}

/// The same for a whole route.
pub async fn route(request: Request, next: Next) -> Response {
    run(next.run(request)).await
}

fn lower_priority() {
    // Elsewhere a priority belongs to the whole process.
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(10)
    {
        tracing::warn!("inquiries and exports keep their priority: {error}");
    }
}
