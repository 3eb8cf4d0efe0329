//! The pages of the program itself that only its start has needed.
//!
//! They count as resident, and so against `memory_limit`. Relocations, the command line's parser and whatever lies beside
//! those in the file can be an eighth of the smallest limit.

use std::ffi::{c_int, c_void};

/// Gives up the pages of its code and constants. Those that are used again come back from the system's cache.
#[allow(unsafe_code)]
pub fn unmap() {
    unsafe extern "C" fn visit(object: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the loader passes a valid description, with so many headers.
        let (base, headers, page_bytes) = unsafe {
            let headers = std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            ((*object).dlpi_addr as usize, headers, libc::sysconf(libc::_SC_PAGESIZE) as usize)
        };
        for segment in headers.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0) {
            let start = base + segment.p_vaddr as usize;
            let [first, last] = [start.div_ceil(page_bytes), (start + segment.p_filesz as usize) / page_bytes];
            let (address, bytes) = ((first * page_bytes) as *mut c_void, last.saturating_sub(first) * page_bytes);
            // SAFETY: these pages lie wholly in a segment that is never written, so the file has the same bytes.
            unsafe { libc::madvise(address, bytes, libc::MADV_DONTNEED) };
        }
        // The first object is the program. Its libraries are left alone.
        1
    }
    // SAFETY: `visit` keeps no pointer.
    unsafe { libc::dl_iterate_phdr(Some(visit), std::ptr::null_mut()) };
}
