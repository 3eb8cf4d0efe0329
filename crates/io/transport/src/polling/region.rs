//! Memory that several processes map. This file has all of the crate's `unsafe`.
//!
//! A region is an anonymous file, so it has no name by which others could open it, takes no room in `/dev/shm`, and is
//! freed with the last process that maps it, however that process ends.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, fstat, memfd_create};

pub const WORD_BYTES: usize = size_of::<u64>();

pub struct Region(MmapRaw);

impl Region {
    /// A region of so many zeroed words, and the descriptor by which another process can [open](Region::open) it.
    pub fn create(words: usize) -> io::Result<(Self, OwnedFd)> {
        let file = File::from(memfd_create("tidewater-frames", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len((words * WORD_BYTES) as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        let file = file.into();
        Ok((Self::open(&file, words)?, file))
    }

    /// Maps a region. The mapping outlives the descriptor.
    pub fn open(file: &OwnedFd, words: usize) -> io::Result<Self> {
        let bytes = words * WORD_BYTES;
        // Touching a page beyond the end of a file would kill this process.
        if !fcntl_get_seals(file)?.contains(SealFlags::SHRINK) || usize::try_from(fstat(file)?.st_size) != Ok(bytes) {
            return Err(io::Error::other("the shared memory has the wrong size, or could shrink"));
        }
        MmapOptions::new().len(bytes).map_raw(file).map(Self)
    }

    #[allow(unsafe_code)]
    #[inline]
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: The mapping is aligned to a page, is readable and writable, and lasts as long as `self`. Its file is
        // sealed against shrinking, so every page stays backed. It is only ever seen as atomics, for which all bits are
        // valid and no write by another process is a data race.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / WORD_BYTES) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_short_or_could_become_so_is_not_mapped() {
        let (_, sealed) = Region::create(8).unwrap();
        assert!(Region::open(&sealed, 8).is_ok());
        assert!(Region::open(&sealed, 9).is_err());
        assert!(File::from(sealed).set_len(0).is_err());

        let unsealed = File::from(memfd_create("test", MemfdFlags::ALLOW_SEALING).unwrap());
        unsealed.set_len(64).unwrap();
        assert!(Region::open(&unsealed.into(), 8).is_err());
    }
}
