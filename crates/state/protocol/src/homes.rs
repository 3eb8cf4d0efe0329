//! Which worker is the home of what.
//!
//! A keyed hash puts every vertex and every group into one of [`BUCKETS`] *buckets*. An epoch begins with an equal run
//! of buckets for each worker, so a home is found by arithmetic. Once a term has moved buckets, a [`BucketTable`] says
//! who holds each.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_graph::ensure_parity;
use tidewater_model::hash::mix;
use tidewater_model::{Rank, VertexId};

/// Enough that 1,000 workers' shares differ by 6%, and few enough that the table of homes takes 32 KiB.
pub const BUCKETS: usize = 1 << 14;

/// A number below [`BUCKETS`].
pub type Bucket = usize;

/// The rankings are kept with this bucket. It begins on the last worker, since the leader has enough to do.
pub const RANKING_BUCKET: Bucket = BUCKETS - 1;

/// The homes of one term. A clone is cheap.
#[derive(Clone, Debug)]
pub struct Homes {
    key: u64,
    rank_count: usize,
    /// The exclusive or of those two. If either changed in memory, vertices would be looked for in the wrong homes.
    parity: u64,
    worker_count: usize,
    table: Option<BucketTable>,
}

impl Homes {
    /// Those of a cluster with one worker.
    pub const SINGLE: Self = Self::new(0, 1, 1, None);

    pub(crate) const fn new(key: u64, rank_count: usize, worker_count: usize, table: Option<BucketTable>) -> Self {
        Self { key, rank_count, parity: key ^ rank_count as u64, worker_count, table }
    }

    /// Every rank is below this, and some may be vacant.
    #[inline]
    pub fn count(&self) -> usize {
        self.rank_count
    }

    /// How many workers there are.
    pub fn worker_count(&self) -> usize {
        self.worker_count
    }

    /// The bucket that a vertex is in, for as long as the cluster lives.
    #[inline]
    pub fn bucket(&self, id: VertexId) -> Bucket {
        ensure_parity(self.key ^ self.rank_count as u64 == self.parity);
        (mix(id ^ self.key) >> (u64::BITS - BUCKETS.ilog2())) as Bucket
    }

    /// The worker that records a vertex's owner and serves its results.
    #[inline]
    pub fn of(&self, id: VertexId) -> Rank {
        self.of_bucket(self.bucket(id))
    }

    /// The worker that gathers the group with this key. Programs may choose keys by the published hash, as communities
    /// are named after the member whose hash is least, so it is mixed once more.
    #[inline]
    pub fn of_group(&self, key: u64) -> Rank {
        self.of(mix(key))
    }

    /// A bucket's home.
    #[inline]
    pub fn of_bucket(&self, bucket: Bucket) -> Rank {
        match &self.table {
            None => bucket * self.rank_count / BUCKETS,
            Some(table) => table.0.homes[bucket].into(),
        }
    }
}

/// The workers that hold a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holders {
    /// The worker with its directory entries, groups and results.
    pub home: Rank,
    /// The worker with the second copy of its results. A lone worker has none.
    pub backup: Option<Rank>,
}

impl Holders {
    /// The home, and then the backup.
    pub fn ranks(self) -> impl Iterator<Item = Rank> {
        [self.home].into_iter().chain(self.backup)
    }

    /// Whether this worker is one of them.
    #[inline]
    pub fn contains(self, rank: Rank) -> bool {
        self.home == rank || self.backup == Some(rank)
    }
}

/// Neighbouring buckets that have the same holders. Tables and their changes are logged in this form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BucketRun {
    pub buckets: Range<Bucket>,
    pub holders: Holders,
}

impl BucketRun {
    /// Joins buckets, which come in ascending order, into as few runs as there can be.
    pub fn join(buckets: impl IntoIterator<Item = (Bucket, Holders)>) -> Vec<Self> {
        let mut runs = Vec::<Self>::new();
        for (bucket, holders) in buckets {
            match runs.last_mut() {
                Some(last) if last.holders == holders && last.buckets.end == bucket => last.buckets.end += 1,
                _ => runs.push(Self { buckets: bucket..bucket + 1, holders }),
            }
        }
        runs
    }
}

/// Each bucket's home and backup.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "Vec<BucketRun>", try_from = "Vec<BucketRun>")]
pub struct BucketTable(Arc<Columns>);

/// Homes are looked up for every update and backups are not, so each has its own lines of the cache.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Columns {
    homes: [u16; BUCKETS],
    /// A bucket with no backup has its home here.
    backups: [u16; BUCKETS],
}

impl BucketTable {
    pub(crate) fn from_fn(holders: impl Fn(Bucket) -> Holders) -> Self {
        let homes = std::array::from_fn(|bucket| holders(bucket).home as u16);
        let backups = std::array::from_fn(|bucket| holders(bucket).backup.map_or(homes[bucket], |rank| rank as u16));
        Self(Arc::new(Columns { homes, backups }))
    }

    /// Who holds a bucket.
    #[inline]
    pub fn holders(&self, bucket: Bucket) -> Holders {
        let home = self.0.homes[bucket].into();
        Holders { home, backup: Some(self.0.backups[bucket].into()).filter(|&backup| backup != home) }
    }

    /// The whole table, in as few runs as there can be.
    pub fn runs(&self) -> Vec<BucketRun> {
        BucketRun::join((0..BUCKETS).map(|bucket| (bucket, self.holders(bucket))))
    }

    /// This table with some buckets in other hands. `None` if a run names a bucket or a rank that cannot be.
    pub(crate) fn with(mut self, runs: &[BucketRun]) -> Option<Self> {
        let columns = Arc::make_mut(&mut self.0);
        for BucketRun { buckets, holders } in runs {
            columns.homes.get_mut(buckets.clone())?.fill(holders.home.try_into().ok()?);
            columns.backups.get_mut(buckets.clone())?.fill(holders.backup.unwrap_or(holders.home).try_into().ok()?);
        }
        Some(self)
    }
}

impl From<BucketTable> for Vec<BucketRun> {
    fn from(table: BucketTable) -> Self {
        table.runs()
    }
}

impl TryFrom<Vec<BucketRun>> for BucketTable {
    type Error = &'static str;

    fn try_from(runs: Vec<BucketRun>) -> Result<Self, Self::Error> {
        Self::from_fn(|_| Holders { home: 0, backup: None }).with(&runs).ok_or("a run of buckets is out of range")
    }
}

impl fmt::Debug for BucketTable {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.runs().fmt(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "has changed in memory"]
    fn a_key_of_which_a_bit_has_changed_names_no_home() {
        Homes { key: 5, ..Homes::new(7, 3, 3, None) }.of(1);
    }
}
