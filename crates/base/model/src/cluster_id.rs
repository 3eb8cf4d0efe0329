//! What tells one cluster from every other, and from its own self before a restore.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A cluster's identity. Positions, superstep numbers and stored objects mean something only under the same one.
///
/// ```
/// # use tidewater_model::ClusterId;
/// let id = ClusterId::from_seed(7);
/// assert_eq!((id.to_string().len(), id.to_string().parse()), (16, Ok(id)));
/// ```
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] [u8; 8]);

/// Some text that is not a [`ClusterId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a cluster's id is 16 hexadecimal digits")]
pub struct InvalidClusterId;

impl ClusterId {
    /// The id for a random number. An id is public, so it is a hash from which the number cannot be worked out.
    pub fn from_seed(seed: u64) -> Self {
        Self(*Sha256::digest(seed.to_le_bytes()).first_chunk().expect("a digest has 32 bytes"))
    }
}

impl FromStr for ClusterId {
    type Err = InvalidClusterId;

    fn from_str(text: &str) -> Result<Self, InvalidClusterId> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| InvalidClusterId)
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
