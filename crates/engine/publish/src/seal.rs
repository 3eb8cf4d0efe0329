//! Checksums that lie beside results in memory, and are checked whenever those are read or replaced.
//!
//! Replicas compare digests of what they have written, which say nothing of what has become of it since. Reading every
//! result again for each consistency check would be slow, and an idle cluster has no consistency checks.

use tidewater_model::hash::checksum;

pub(super) type Seal = [u8; 4];

/// The seal of some bytes, and of the key under which they are kept.
#[inline]
pub(super) fn seal(key: u64, bytes: &[u8]) -> Seal {
    (checksum(key, bytes) as u32).to_le_bytes()
}

/// A broken seal ends the process, and not only the epoch: its tables would go on answering through a recovery,
/// and nothing else in its memory can be trusted either.
#[inline]
pub(super) fn ensure_whole(is_whole: bool) {
    assert!(is_whole, "a result has changed in memory since it was computed; this machine may be faulty");
}
