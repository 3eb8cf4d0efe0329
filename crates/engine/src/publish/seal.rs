//! Checksums that lie beside results in memory, and are checked whenever those are read or replaced.
//!
//! Replicas compare digests of what they have written, which say nothing of what has become of it since. Reading every
//! result again for each meeting would be slow, and an idle cluster has no meetings.

use tidewater_model::hash::checksum;

use crate::Epoch;

/// How an epoch seals its results.
#[derive(Clone, Copy)]
pub(super) struct Sealer {
    /// A lone replica keeps no digest and no seals. Its results are checked by `verify`.
    is_on: bool,
}

/// All zeros where there are none.
pub(super) type Seal = [u8; 4];

impl Sealer {
    pub(super) fn new(epoch: &Epoch) -> Self {
        Self { is_on: epoch.replicas > 1 }
    }

    /// How many bytes of a seal must be kept.
    #[inline]
    pub(super) fn bytes(self) -> usize {
        if self.is_on { size_of::<Seal>() } else { 0 }
    }

    /// The seal of the row of this vertex or group.
    #[inline]
    pub(super) fn seal(self, key: u64, row: &[u8]) -> Seal {
        if self.is_on { (checksum(key, row) as u32).to_le_bytes() } else { Seal::default() }
    }

    /// A broken seal ends the process, and not only the epoch: its tables would go on answering through a recovery,
    /// and nothing else in its memory can be trusted either.
    #[inline]
    pub(super) fn check(self, key: u64, row: &[u8], seal: &[u8]) {
        assert!(
            !self.is_on || self.seal(key, row) == seal,
            "a result has changed in memory since it was computed; this machine may be faulty"
        );
    }
}
