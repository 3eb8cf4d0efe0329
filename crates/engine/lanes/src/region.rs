//! Zeroed memory that lies on huge pages if it is large, and asking for memory before it is needed.
//!
//! A superstep's reads are scattered over the whole partition, and with small pages, finding each one's page takes longer
//! than fetching it. A large region is mapped by itself, so it also grows without a copy, takes no memory where it has
//! not been written, and goes back to the system at once.

#![allow(unsafe_code)]

use std::alloc::{self, Layout};
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use bytemuck::Pod;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Only so large a region asks for huge pages, since its last one is resident however little of it is used. A worker may
/// have hundreds of smaller ones. It has the full pages of those made huge in the background.
pub(crate) const HUGE_BYTES_MIN: usize = 16 << 20;
const LINE_BYTES: usize = 64;

/// Like a `Box<[T]>`. `start` points to `length` items that nothing else refers to, and dangles if there are none.
pub(crate) struct Region<T: Pod> {
    start: NonNull<T>,
    length: usize,
}

// SAFETY: it owns its items, as a `Box` does.
unsafe impl<T: Pod + Send> Send for Region<T> {}
// SAFETY: as above.
unsafe impl<T: Pod + Sync> Sync for Region<T> {}

impl<T: Pod> Region<T> {
    pub(crate) fn zeroed(length: usize) -> Self {
        Self::zeroed_part(length, length * size_of::<T>())
    }

    /// The same for a part of something that has so many bytes in all.
    pub(crate) fn zeroed_part(length: usize, whole_bytes: usize) -> Self {
        #[cfg(not(target_os = "linux"))]
        let _ = (whole_bytes, HUGE_BYTES_MIN);
        let layout = Self::layout(length);
        let start = match layout.size() {
            0 => return Self { start: NonNull::dangling(), length },
            #[cfg(target_os = "linux")]
            HUGE_PAGE_BYTES.. => mapping::advise(mapping::map(layout.size()), layout.size(), whole_bytes),
            // SAFETY: the size is not zero.
            _ => unsafe { alloc::alloc_zeroed(layout) },
        };
        Self { start: NonNull::new(start.cast()).unwrap_or_else(|| alloc::handle_alloc_error(layout)), length }
    }

    /// Adds zeros at the end, up to this length.
    pub(crate) fn grow(&mut self, length: usize) {
        assert!(length >= self.length);
        let mut grown = Self::zeroed(length);
        #[cfg(target_os = "linux")]
        if size_of_val(&**self) >= HUGE_PAGE_BYTES {
            let [from, to] = [&*self, &grown].map(|it| (it.start.as_ptr().cast(), size_of_val(&**it)));
            // SAFETY: both are so large that they are mappings. The old one is forgotten, since it is gone.
            unsafe { mapping::move_onto(from, to) };
            // It has the old one's advice now.
            mapping::advise(to.0, to.1, to.1);
            return std::mem::forget(std::mem::replace(self, grown));
        }
        grown[..self.length].copy_from_slice(self);
        *self = grown;
    }

    fn layout(length: usize) -> Layout {
        Layout::array::<T>(length).expect("a region fits in memory")
    }
}

impl<T: Pod> Default for Region<T> {
    fn default() -> Self {
        Self::zeroed(0)
    }
}

impl<T: Pod> Drop for Region<T> {
    fn drop(&mut self) {
        let (start, layout) = (self.start.as_ptr().cast(), Self::layout(self.length));
        match layout.size() {
            0 => {}
            // SAFETY: `zeroed` went by the same size.
            #[cfg(target_os = "linux")]
            HUGE_PAGE_BYTES.. => unsafe { mapping::unmap(start, layout.size()) },
            // SAFETY: as above.
            _ => unsafe { alloc::dealloc(start, layout) },
        }
    }
}

impl<T: Pod> Deref for Region<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: see the type. Any bytes make a `Pod`.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.length) }
    }
}

impl<T: Pod> DerefMut for Region<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as above.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.length) }
    }
}

/// Mappings are whole huge pages, and aligned to them.
#[cfg(target_os = "linux")]
mod mapping {
    use std::ptr::null_mut;

    use super::{HUGE_BYTES_MIN, HUGE_PAGE_BYTES};

    fn whole(bytes: usize) -> usize {
        bytes.next_multiple_of(HUGE_PAGE_BYTES)
    }

    /// Null if the system refuses.
    pub(super) fn map(bytes: usize) -> *mut u8 {
        let (bytes, access) = (whole(bytes), libc::PROT_READ | libc::PROT_WRITE);
        let kind = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        // SAFETY: the system chooses where the new mapping lies, and only parts of that one are unmapped.
        unsafe {
            let spacious = libc::mmap(null_mut(), bytes + HUGE_PAGE_BYTES, access, kind, -1, 0);
            if spacious == libc::MAP_FAILED {
                return null_mut();
            }
            let before = whole(spacious.addr()) - spacious.addr();
            let start = spacious.byte_add(before);
            if before > 0 {
                libc::munmap(spacious, before);
            }
            libc::munmap(start.byte_add(bytes), HUGE_PAGE_BYTES - before);
            start.cast()
        }
    }

    /// Asks for huge pages if the whole is large. If that is refused, the pages are small ones. Returns the start.
    pub(super) fn advise(start: *mut u8, bytes: usize, whole_bytes: usize) -> *mut u8 {
        if whole_bytes >= HUGE_BYTES_MIN && !start.is_null() {
            // SAFETY: this advice changes no contents, whatever the range.
            unsafe { libc::madvise(start.cast(), whole(bytes), libc::MADV_HUGEPAGE) };
        }
        start
    }

    /// # Safety
    /// It must be a whole mapping from [`map`], which is not used again.
    pub(super) unsafe fn unmap(start: *mut u8, bytes: usize) {
        // SAFETY: the caller's promise.
        unsafe { libc::munmap(start.cast(), whole(bytes)) };
    }

    /// Moves the pages of one mapping to the start of another that is no smaller.
    ///
    /// # Safety
    /// Both must be whole mappings from [`map`], and the first is not used again.
    pub(super) unsafe fn move_onto((from, bytes): (*mut u8, usize), (to, new_bytes): (*mut u8, usize)) {
        let how = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        // SAFETY: the caller's promise.
        if unsafe { libc::mremap(from.cast(), whole(bytes), whole(new_bytes), how, to) } == libc::MAP_FAILED {
            // The second may be gone by now, so nothing may unwind and unmap it.
            std::alloc::handle_alloc_error(std::alloc::Layout::array::<u8>(new_bytes).expect("it was mapped"));
        }
    }
}

/// Starts to bring a line into the cache. The address need not be valid.
#[inline(always)]
pub fn fetch<T>(address: *const T) {
    // SAFETY: every x86-64 processor has the instruction, and it reads nothing, whatever the address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    // SAFETY: likewise.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    let _ = address;
}

/// The same for all the lines of so many bytes.
#[inline(always)]
pub fn fetch_bytes<T>(start: *const T, bytes: usize) {
    let mut line = start.cast::<u8>().map_addr(|address| address & !(LINE_BYTES - 1));
    let end = start.addr() + bytes;
    while line.addr() < end {
        fetch(line);
        line = line.wrapping_add(LINE_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_region_keeps_its_items_and_gains_zeros_as_it_grows_from_the_heap_onto_huge_pages() {
        let mut region = Region::<u64>::default();
        for length in [1, 1_000, 262_143, 262_144, 262_145, 262_145, 600_000, 3_000_000] {
            let old = region.len();
            region.grow(length);
            assert!(region[..old].iter().copied().eq(1..=old as u64));
            assert!(region[old..].iter().all(|&item| item == 0));
            (old..length).for_each(|at| region[at] = at as u64 + 1);
        }
    }
}
