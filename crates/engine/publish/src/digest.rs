//! Digests of results. One is taken from the tables when a check asks for it. The other is kept up to date as they
//! change, so that replicas can compare theirs at any consistency check.

use tidewater_model::hash::{checksum, mix_all};
use tidewater_model::{Rank, VertexId};
use tidewater_programs::Row;
use tidewater_protocol::epoch::{Epoch, Homes};
use tidewater_protocol::results::Digests;

use super::table::Table;

/// One worker's share of the [`Digests`], read from its table.
pub(super) fn share_of_digests(table: &Table, rank: Rank) -> Digests {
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
    Digests { homes: own, copies: (epoch.result_copies() > 1).then_some(copied) }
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
        Self { rank, is_ranking_home: homes.is_some() && rank == epoch.ranking_home(), homes, sum: 0 }
    }

    /// Only the total over all workers means anything, so a share stays as it is when rows change their home.
    pub(super) fn begin_term(&mut self, epoch: &Epoch) {
        *self = Self { sum: self.sum, ..Self::new(epoch, self.rank) };
    }

    pub(super) fn is_kept(&self) -> bool {
        self.homes.is_some()
    }

    /// The same worker's share of no results.
    pub(super) fn emptied(&self) -> Self {
        Self { sum: 0, ..self.clone() }
    }

    /// Takes over the shares of workers that leave.
    pub(super) fn add(&mut self, shares: u64) {
        self.sum = self.sum.wrapping_add(shares);
    }

    pub(super) fn sum(&self) -> u64 {
        self.sum
    }

    /// A vertex comes and goes with a row of zeros. So the sum is of each row's difference from that.
    #[inline]
    pub(super) fn note_row(&mut self, program: usize, id: VertexId, before: &[u8], after: &[u8]) {
        if self.homes.as_ref().is_some_and(|homes| homes.of(id) == self.rank) {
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
