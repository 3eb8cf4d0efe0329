//! Checksums of results, by which copies and replicas are compared.

use serde::{Deserialize, Serialize};

/// Checksums of every row and ranked group, read from the tables that answer reads. Neither depends on placement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests {
    /// Of what the homes have.
    pub homes: u64,
    /// Of the second copies, if the epoch keeps any. Over all workers, it must equal the other.
    pub copies: Option<u64>,
}

impl Digests {
    /// The sum of the workers' shares.
    pub fn total(shares: impl IntoIterator<Item = Self>) -> Self {
        let add = |sum: Self, share: Self| Self {
            homes: sum.homes.wrapping_add(share.homes),
            copies: sum.copies.zip(share.copies).map(|(sum, share)| sum.wrapping_add(share)),
        };
        shares.into_iter().reduce(add).unwrap_or_default()
    }

    /// Whether the second copies, if there are any, are the same as the first.
    pub fn do_copies_agree(&self) -> bool {
        self.copies.is_none_or(|copies| copies == self.homes)
    }
}
