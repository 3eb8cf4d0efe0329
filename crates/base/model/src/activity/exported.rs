//! An activity as it leaves a cluster: a version, the window's length, the packed bytes, and a checksum that binds them
//! to their caller.

use super::Activity;
use crate::hash::checksum;
use crate::{Time, VertexId, Window};

const VERSION: u8 = 1;

impl<'a> Activity<'a> {
    /// The bytes that [`Activity::from_exported`] takes.
    ///
    /// ```
    /// # use tidewater_model::{Activity, Window};
    /// let exported = Activity::new(7, Window::new(60), b"packed").exported();
    /// assert_eq!(Activity::from_exported(7, &exported).map(Activity::window), Some(Window::new(60)));
    /// assert!(Activity::from_exported(8, &exported).is_none());
    /// ```
    pub fn exported(self) -> Vec<u8> {
        let mut bytes = [&[VERSION][..], &self.window.length().to_le_bytes(), self.bytes].concat();
        bytes.extend(checksum(self.caller, &bytes).to_le_bytes());
        bytes
    }

    /// `None` unless this release exports these bytes for this caller.
    pub fn from_exported(caller: VertexId, exported: &'a [u8]) -> Option<Self> {
        let (checked, &sum) = exported.split_last_chunk()?;
        let (&length, bytes) = checked.strip_prefix(&[VERSION])?.split_first_chunk()?;
        let length = Time::from_le_bytes(length);
        let is_sound = length > 0 && checksum(caller, checked) == u64::from_le_bytes(sum);
        is_sound.then(|| Self::new(caller, Window::new(length), bytes))
    }
}
