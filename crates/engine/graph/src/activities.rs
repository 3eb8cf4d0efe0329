//! A vertex's packed [activity](tidewater_model::Activity), after the [note](tidewater_model::MarkNote) of its mark.

pub(crate) mod parts;
mod patch;

pub use self::patch::ActivityPatch;
use crate::check;

/// One slot's bytes, with their checksum.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct StoredActivity<'a> {
    pub bytes: &'a [u8],
    pub checksum: u32,
}

impl<'a> StoredActivity<'a> {
    /// The most that an entry holds. No true activity has a third of that.
    pub const BYTES_MAX: usize = u16::MAX as usize - size_of::<u32>();

    /// Works out the checksum.
    #[inline]
    pub fn of(bytes: &'a [u8]) -> Self {
        if bytes.is_empty() { Self::default() } else { Self { bytes, checksum: check::crc(!0, bytes) } }
    }
}
