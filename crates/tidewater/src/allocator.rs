//! jemalloc, set to give freed memory back even while the process is idle.
//!
//! A worker near its memory limit makes the cluster refuse inserts, and is then nearly idle. If what expiry frees
//! stayed resident, the refusals would never end. `journal/allocator.md` compares the alternatives.
//!
//! It serves the C libraries too. The system's allocator would keep the buffers of every Kafka client that has closed.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Two seconds is long enough for one superstep's buffers to serve the next. A large block of zeros is to be untouched
/// pages, and not used ones wiped, since the programs' columns leave most of theirs unwritten. A thread keeps only
/// small blocks for itself, since it never gives those back while idle, and a gateway has many threads.
/// `MALLOC_CONF` overrides these.
// SAFETY: jemalloc reads this symbol as a pointer to a C string, which a reference to its first byte is.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
#[unsafe(export_name = "malloc_conf")]
static OPTIONS: &u8 =
    &c"background_thread:true,max_background_threads:1,dirty_decay_ms:2000,calloc_madvise_threshold:262144,tcache_max:4096"
        .to_bytes_with_nul()[0];

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use tidewater_host::Runtime;
    use tidewater_transport::TokioRuntime;

    #[tokio::test]
    async fn an_idle_process_gives_freed_memory_back() {
        let runtime = TokioRuntime::new().unwrap();
        let blocks = std::hint::black_box(vec![vec![1_u8; 10_000]; 30_000]);
        let peak = runtime.resident_bytes();
        drop(blocks);
        tidewater_harness::wait_for("memory to go back", || (runtime.resident_bytes() < peak / 3).then_some(()));
    }
}
