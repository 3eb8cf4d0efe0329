//! jemalloc, set to give freed memory back even while the process is idle.
//!
//! A worker near its memory limit makes the cluster refuse inserts, and is then nearly idle. If what expiry frees
//! stayed resident, the refusals would never end. `journal/allocator.md` compares the alternatives.
//!
//! It serves the C libraries too. The system's allocator would keep the buffers of every Kafka client that has closed.

use std::ffi::c_uint;
use std::ptr::null_mut;
use std::sync::Arc;
use std::time::Duration;

use tidewater_host::Runtime;
use tidewater_protocol::memory::PURGE_PERCENT;
use tikv_jemalloc_sys::mallctl;

/// No worker takes memory faster than this.
const GROWTH_BYTES_PER_MILLISECOND_MAX: u64 = 2 << 20;
const PURGE_PAUSE_MIN: Duration = Duration::from_millis(5);

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Two seconds is long enough for one superstep's buffers to serve the next. A large block of zeros is to be untouched
/// pages, and not used ones wiped, since the programs' columns leave most of theirs unwritten. A thread keeps only
/// small blocks for itself, since it never gives those back while idle, and a gateway has many threads. Pages of
/// adjacency lists must be too large for that, or defragmenting them would only hand each the block of the one before.
/// Blocks of a mebibyte or more have an arena of their own. `MALLOC_CONF` overrides these.
// SAFETY: jemalloc reads this symbol as a pointer to a C string, which a reference to its first byte is.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
#[unsafe(export_name = "malloc_conf")]
static OPTIONS: &u8 =
    &c"background_thread:true,max_background_threads:1,dirty_decay_ms:2000,calloc_madvise_threshold:262144,tcache_max:1024,\
    oversize_threshold:1048576"
        .to_bytes_with_nul()[0];

/// Has this thread allocate from the same arena as the others that call this. A compacted graph is made by one thread
/// and changed by another, and with an arena each, the gaps that the first's is left with would never be filled.
pub fn use_first_arena() {
    set::<c_uint>("thread.arena", 0);
}

/// Whether large blocks are kept for a second once they are freed, or go back to the system at once. Each step of a worker's
/// full run frees lists and messages of other sizes than the next step needs, and two seconds of those would be a third of
/// its memory. An import's steps are alike, and would spend an eighth of their time on taking the same pages again.
#[allow(unsafe_code)]
pub fn keep_large_blocks(are_kept: bool) {
    // Their arena is made on first use, and its number follows those of the ordinary ones.
    drop(std::hint::black_box(Vec::<u8>::with_capacity(64 << 20)));
    let mut arena: c_uint = 0;
    // SAFETY: the name is a C string, and this control writes one unsigned int.
    unsafe { mallctl(c"opt.narenas".as_ptr(), (&raw mut arena).cast(), &mut size_of::<c_uint>(), null_mut(), 0) };
    set(&format!("arena.{arena}.dirty_decay_ms"), if are_kept { 1_000_isize } else { 0 });
}

/// Sets one of the controls that take a number.
#[allow(unsafe_code)]
fn set<Number: Copy>(control: &str, mut value: Number) {
    let name = format!("{control}\0");
    // SAFETY: the name is a C string. jemalloc reads the value only if it has the size that the control takes.
    let status =
        unsafe { mallctl(name.as_ptr().cast(), null_mut(), null_mut(), (&raw mut value).cast(), size_of::<Number>()) };
    if status != 0 {
        tracing::warn!(status, "more memory may be used, since the allocator refused {control}");
    }
}

/// Starts a thread that gives freed memory back at once while the process is near `limit_bytes`. Two seconds' worth of
/// a large superstep's buffers would otherwise count against the limit.
pub fn purge_near_limit(runtime: Arc<dyn Runtime>, limit_bytes: u64) -> std::io::Result<()> {
    let watch = move || {
        loop {
            let room = (limit_bytes / 100 * PURGE_PERCENT).saturating_sub(runtime.resident_bytes());
            if room == 0 {
                purge();
            }
            std::thread::sleep(Duration::from_millis(room / GROWTH_BYTES_PER_MILLISECOND_MAX).max(PURGE_PAUSE_MIN));
        }
    };
    std::thread::Builder::new().name("purging".into()).spawn(watch).map(drop)
}

#[allow(unsafe_code)]
fn purge() {
    // SAFETY: the name is a C string, and this control reads and writes nothing. Arena 4096 stands for all of them.
    unsafe { mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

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
