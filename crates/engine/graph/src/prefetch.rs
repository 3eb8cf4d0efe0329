//! Asking for memory before it is needed.
//!
//! A superstep's reads are scattered over a partition far larger than any cache, and each leads to the next: an id to a
//! slot, to a page, to an adjacency list, to the neighbours' values. Taken one vertex at a time, nearly all of it is
//! waiting. Taken one stage of that chain at a time for a batch of vertices, the waits overlap.

/// Enough to keep a core's memory requests in flight,
/// and few enough that what they fetch is still there when it is used.
pub const PREFETCH_BATCH: usize = 32;

const LINE_BYTES: usize = 64;

/// Starts to bring a small item into the cache. A packed one may lie across two lines.
#[inline(always)]
pub fn prefetch<T>(item: &T) {
    let start = std::ptr::from_ref(item).cast::<i8>();
    prefetch_address(start);
    if size_of::<T>() > align_of::<T>() {
        prefetch_address(start.wrapping_add(size_of::<T>() - 1));
    }
}

/// Starts to bring some items into the cache.
#[inline]
pub fn prefetch_all<T>(items: &[T]) {
    let (start, misalignment) = (items.as_ptr().cast::<i8>(), items.as_ptr().addr() % LINE_BYTES);
    for line in 0..(misalignment + size_of_val(items)).div_ceil(LINE_BYTES) {
        prefetch_address(start.wrapping_add(line * LINE_BYTES));
    }
}

#[inline(always)]
#[allow(unsafe_code)]
fn prefetch_address(address: *const i8) {
    // SAFETY: every x86-64 processor has the instruction, and it reads nothing, whatever the address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
