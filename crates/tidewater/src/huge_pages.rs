//! Huge pages for the memory that a worker has already filled.
//!
//! A superstep's reads are scattered over the whole partition, and finding each one's page takes longer than fetching
//! it. Asking the allocator for huge pages would make whole ones resident at the first touch, and put the kernel's search
//! for them in the way of a superstep. So a thread looks for the stretches that are nearly all resident anyway, and
//! has the kernel collapse those. `journal/update-cost.md` has the figures.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_host::Runtime;
use tidewater_protocol::memory::SHORT_PERCENT;

const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const PAGES: usize = HUGE_PAGE_BYTES / PAGE_BYTES;
/// The others become resident too, so this bounds what huge pages can add to memory. In practice they add under 1%.
const RESIDENT_PAGES_MIN: usize = PAGES * 7 / 8;
/// From Linux 6.1. Earlier kernels refuse it, and the worker goes on with small pages.
const MADV_COLLAPSE: libc::c_int = 25;
/// A smaller worker gains little, and there may be hundreds of those on a machine.
const WORKER_BYTES_MIN: u64 = 48 << 20;
/// Freeing part of a huge page splits it again, so the search goes on.
const SEARCH_PAUSE: Duration = Duration::from_secs(3);
/// The thread rests this many times as long as it works. A low priority would not do, since page faults wait for it.
const REST_PER_WORK: u32 = 4;

/// Starts that thread, unless huge pages are turned off on this machine. It does nothing while memory is short.
pub fn collapse_in_background(runtime: Arc<dyn Runtime>, limit_bytes: Option<u64>) -> std::io::Result<()> {
    let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if !setting.is_ok_and(|setting| !setting.contains("[never]")) || !has_usual_pages() {
        return Ok(());
    }
    let worthwhile = WORKER_BYTES_MIN..limit_bytes.map_or(u64::MAX, |limit| limit / 100 * SHORT_PERCENT);
    let is_worthwhile = move || worthwhile.contains(&runtime.resident_bytes());
    let search = move || {
        loop {
            std::thread::sleep(SEARCH_PAUSE);
            if is_worthwhile() {
                collapse_all(&is_worthwhile);
            }
        }
    };
    std::thread::Builder::new().name("collapsing".into()).spawn(search).map(drop)
}

fn collapse_all(is_worthwhile: impl Fn() -> bool) {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let mut began = Instant::now();
    for start in maps.lines().filter_map(anonymous_mapping).flat_map(filled_stretches) {
        collapse(start);
        // Most stretches are huge pages already, and take far less than this.
        if began.elapsed() > Duration::from_millis(1) {
            std::thread::sleep(began.elapsed() * REST_PER_WORK);
            if !is_worthwhile() {
                return;
            }
            began = Instant::now();
        }
    }
}

/// The addresses in a line of `/proc/self/maps`, if they are private, writable and no file's.
fn anonymous_mapping(line: &str) -> Option<Range<usize>> {
    let [addresses, "rw-p", _, _, _] = Vec::from_iter(line.split_whitespace())[..] else { return None };
    let (start, end) = addresses.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

/// The start of each stretch that could be a huge page, and is nearly all resident.
fn filled_stretches(addresses: Range<usize>) -> impl Iterator<Item = usize> {
    let numbers = addresses.start.div_ceil(HUGE_PAGE_BYTES)..addresses.end / HUGE_PAGE_BYTES;
    numbers.map(|number| number * HUGE_PAGE_BYTES).filter(|&start| resident_pages(start) >= RESIDENT_PAGES_MIN)
}

#[allow(unsafe_code)]
fn has_usual_pages() -> bool {
    // SAFETY: it only returns a number.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) == PAGE_BYTES as libc::c_long }
}

#[allow(unsafe_code)]
fn resident_pages(start: usize) -> usize {
    let mut states = [0_u8; PAGES];
    // SAFETY: the kernel writes one byte for each page, which are no smaller than this. It refuses unmapped addresses.
    unsafe { libc::mincore(std::ptr::without_provenance_mut(start), HUGE_PAGE_BYTES, states.as_mut_ptr()) };
    states.iter().filter(|&&state| state & 1 == 1).count()
}

/// If no huge page can be had now, the next search asks again.
#[allow(unsafe_code)]
fn collapse(start: usize) {
    // SAFETY: this advice never changes what memory holds, whatever has come to be at the address.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(start), HUGE_PAGE_BYTES, MADV_COLLAPSE) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_private_memory_that_is_no_files_is_searched() {
        let lines = [
            "7f00-7fa0 rw-p 00000000 00:00 0 ",
            "7f00-7fa0 rw-p 00000000 fe:00 9986314     /usr/bin/tidewater",
            "7f00-7fa0 rw-p 00000000 00:00 0           [stack]",
            "7f00-7fa0 ---p 00000000 00:00 0 ",
        ];
        assert_eq!(lines.map(anonymous_mapping), [Some(0x7f00..0x7fa0), None, None, None]);
    }

    #[test]
    #[cfg(target_arch = "x86_64")]
    fn a_stretch_that_has_been_written_is_found_and_untouched_ones_are_left() {
        let mut block = vec![0_u8; 32 * HUGE_PAGE_BYTES];
        let address = block.as_ptr().addr();
        let start = address.next_multiple_of(HUGE_PAGE_BYTES) + 8 * HUGE_PAGE_BYTES;
        std::hint::black_box(&mut block[start - address..][..HUGE_PAGE_BYTES]).fill(7);
        assert_eq!(Vec::from_iter(filled_stretches(address..address + block.len())), [start]);
    }
}
