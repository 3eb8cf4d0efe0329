//! Digests of results. One is taken from the tables when a check asks for it. The other is kept up to date as they
//! change, so that replicas can compare theirs at any meeting.

use serde::{Deserialize, Serialize};
use tidewater_model::hash::{checksum, mix_all};
use tidewater_model::{Rank, VertexId};
use tidewater_programs::Row;

use super::Table;
use crate::{Epoch, Homes};

/// Checksums of every row and ranked group, read from the tables that answer reads. Neither depends on placement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests {
    /// Of what the homes have.
    pub homes: u64,
    /// Of the second copies, if the epoch keeps any. Over all workers, it must equal the other.
    pub copies: Option<u64>,
}

impl Digests {
    /// One worker's share.
    pub(super) fn of(table: &Table, rank: Rank) -> Self {
        let epoch = &table.layout().epoch;
        let (homes, mut own, mut copied) = (epoch.homes(), 0_u64, 0_u64);
        let mut add = |home, hash| {
            let sum = if home == rank { &mut own } else { &mut copied };
            *sum = sum.wrapping_add(hash);
        };
        for result in table.slots_from(0).map(|slot| table.result(slot)) {
            add(homes.of(result.id), mix_all([result.id].into_iter().chain(result.rows.concat())));
        }
        for program in 0..table.layout().schemas.len() {
            for (summary, place) in table.ranking(program, usize::MAX).into_iter().zip(0..) {
                add(epoch.ranking_home(), mix_all([program as u64, place].into_iter().chain(summary)));
            }
        }
        Self { homes: own, copies: (epoch.result_copies() > 1).then_some(copied) }
    }

    pub(crate) fn total(shares: impl IntoIterator<Item = Self>) -> Self {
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

/// One worker's share: a wrapping sum over the rows and ranked groups whose home it is. The total over all workers does
/// not depend on how many there are, or on where the second copies are.
#[derive(Clone)]
pub(super) struct RunningDigest {
    /// `None` in a lone replica, which has nobody to compare with and so does not pay for this.
    homes: Option<Homes>,
    rank: Rank,
    is_ranking_home: bool,
    sum: u64,
}

impl RunningDigest {
    pub(super) fn new(epoch: &Epoch, rank: Rank) -> Self {
        let homes = (epoch.replicas > 1).then(|| epoch.homes());
        Self { homes, rank, is_ranking_home: homes.is_some() && rank == epoch.ranking_home(), sum: 0 }
    }

    pub(super) fn sum(&self) -> u64 {
        self.sum
    }

    /// A vertex comes and goes with a row of zeros. So the sum is of each row's difference from that.
    #[inline]
    pub(super) fn note_row(&mut self, program: usize, id: VertexId, before: &[u8], after: &[u8]) {
        if self.homes.is_some_and(|homes| homes.of(id) == self.rank) {
            let hash = |row| mix_all([checksum(program as u64, row), id]);
            self.sum = self.sum.wrapping_sub(hash(before)).wrapping_add(hash(after));
        }
    }

    pub(super) fn note_group(&mut self, program: usize, key: u64, before: Option<&Row>, after: Option<&Row>) {
        if self.is_ranking_home {
            let hash = |row: &Row| mix_all([program as u64, key].into_iter().chain(*row));
            self.sum = self.sum.wrapping_sub(before.map_or(0, hash)).wrapping_add(after.map_or(0, hash));
        }
    }
}
