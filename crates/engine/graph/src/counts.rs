//! Running totals of a partition, kept up to date so that no superstep has to count.

use tidewater_model::hash::{mix, mix_all};
use tidewater_model::{Mark, Rank, VertexId};

use crate::activities::StoredActivity;
use crate::clock::TimedWeight;
use crate::{EdgePair, ensure_parity};

/// What a partition holds. The checksums are wrapping sums, so they can be added over workers and taken apart again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Counts {
    /// The owned vertices.
    pub vertices: u64,
    /// The owned slots: those of the vertices, and those that only remember a mark.
    pub owned_slots: u64,
    /// The edges that start at them.
    pub edges_out: u64,
    /// The edges that end at them.
    pub edges_in: u64,
    /// The edges that start at them and end on another worker.
    pub edges_cut: u64,
    /// The sum of [`edge_checksum`] over the edges that start here.
    pub checksum_out: u64,
    /// The same over the edges that end here. Over all workers the two are equal, unless an edge is lost or doubled.
    pub checksum_in: u64,
    /// The sum of [`owner_checksum`] over the owned slots.
    pub checksum_owners: u64,
    /// The size of the activities.
    pub activity_bytes: u64,
    /// A sum over the activities, which does not depend on who owns them.
    pub checksum_activities: u64,
    /// Sums over what only one worker keeps: the marks, and when calls were made.
    checksum_marks: u64,
    checksum_times: u64,
    /// The vertices, owned slots and ends of edges, counted once more. It shows if one of those counts changes in memory.
    total: u64,
}

/// Whether something is being added to the counts or taken from them, as a factor modulo 2^64.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sign(u64);

impl Sign {
    /// It is being added.
    pub const ADD: Self = Self(1);
    /// It is being taken away.
    pub const REMOVE: Self = Self(u64::MAX);

    /// Changes a wrapping sum.
    #[inline]
    pub fn apply(self, total: &mut u64, amount: u64) {
        *total = total.wrapping_add(amount.wrapping_mul(self.0));
    }
}

impl Counts {
    /// The sum of the owned vertices' loads.
    pub fn load(&self) -> u64 {
        self.vertices + self.edges_out + self.edges_in
    }

    /// The same. Panics if a count has changed in memory.
    pub fn checked(self) -> Self {
        let counts = [self.vertices, self.owned_slots, self.edges_out, self.edges_in];
        ensure_parity(counts.into_iter().fold(0, u64::wrapping_add) == self.total);
        self
    }

    /// A checksum of all the edges, times, marks and activities. It is kept up as they are written, so one that is taken
    /// from the graph itself differs if any has changed in memory since.
    pub fn seal(&self) -> u64 {
        let unpaired = self.checksum_marks.wrapping_add(self.checksum_times).wrapping_add(self.checksum_activities);
        mix_all([self.checksum_out, self.checksum_in, unpaired])
    }

    /// Counts vertices that come or go.
    #[inline]
    pub fn count_vertices(&mut self, sign: Sign, vertices: u64) {
        sign.apply(&mut self.vertices, vertices);
        sign.apply(&mut self.total, vertices);
    }

    /// Counts a slot that comes to be owned, or ceases to be.
    pub fn count_owned(&mut self, sign: Sign, id: VertexId, rank: Rank) {
        sign.apply(&mut self.owned_slots, 1);
        sign.apply(&mut self.total, 1);
        sign.apply(&mut self.checksum_owners, owner_checksum(id, rank));
    }

    /// Counts a mark.
    pub fn count_mark(&mut self, sign: Sign, id: VertexId, mark: Option<Mark>) {
        sign.apply(&mut self.checksum_marks, mark.map_or(0, |mark| mix_all([id, mark as u64])));
    }

    /// Replaces the calls of an edge at its caller. They come with their weight.
    #[inline(always)]
    pub fn replace_made(&mut self, ends: [VertexId; 2], [before, after]: [(u32, TimedWeight); 2], is_cut: bool) {
        self.count_made(Sign::REMOVE, ends, before, is_cut);
        self.count_made(Sign::ADD, ends, after, is_cut);
    }

    /// Replaces its weight at its callee.
    #[inline(always)]
    pub fn replace_received(&mut self, ends: [VertexId; 2], [before, after]: [u32; 2]) {
        self.count_received(Sign::REMOVE, ends, before);
        self.count_received(Sign::ADD, ends, after);
    }

    /// Counts a note and activity.
    #[inline]
    pub fn count_activity(&mut self, sign: Sign, id: VertexId, activity: StoredActivity<'_>) {
        if !activity.bytes.is_empty() {
            sign.apply(&mut self.activity_bytes, activity.bytes.len() as u64);
            sign.apply(&mut self.checksum_activities, mix_all([id, activity.checksum.into()]));
        }
    }

    /// Counts one end of an edge pair.
    #[inline(always)]
    pub fn count_edges(&mut self, sign: Sign, id: VertexId, other: VertexId, edges: EdgePair, is_cut: bool) {
        self.count_made(sign, [id, other], (edges.made.weight(), edges.made), is_cut);
        self.count_received(sign, [other, id], edges.received);
    }

    #[inline(always)]
    fn count_made(&mut self, sign: Sign, [src, dst]: [VertexId; 2], (weight, made): (u32, TimedWeight), is_cut: bool) {
        if weight > 0 {
            sign.apply(&mut self.edges_out, 1);
            sign.apply(&mut self.total, 1);
            sign.apply(&mut self.edges_cut, is_cut.into());
            let checksum = edge_checksum(src, dst, weight);
            sign.apply(&mut self.checksum_out, checksum);
            sign.apply(&mut self.checksum_times, mix(checksum ^ fold_times(made)));
        }
    }

    #[inline(always)]
    fn count_received(&mut self, sign: Sign, [src, dst]: [VertexId; 2], weight: u32) {
        if weight > 0 {
            sign.apply(&mut self.edges_in, 1);
            sign.apply(&mut self.total, 1);
            sign.apply(&mut self.checksum_in, edge_checksum(src, dst, weight));
        }
    }
}

/// The counts of two parts of a partition.
impl std::ops::Add for Counts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let [one, other]: [[u64; 13]; 2] = bytemuck::cast([self, other]);
        bytemuck::cast::<[u64; 13], _>(std::array::from_fn(|field| one[field].wrapping_add(other[field])))
    }
}

/// When an edge's calls were made, in one word, which changes if any one count does.
#[inline(always)]
fn fold_times(made: TimedWeight) -> u64 {
    const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
    match made {
        TimedWeight::Total { minute, .. } => minute.into(),
        TimedWeight::ByTick(ring) => ring.iter().fold(1, |sum, &it| sum.wrapping_mul(ODD).wrapping_add(it.into())),
    }
}

/// An edge's share of the graph's checksum, which is the wrapping sum of these. It covers what both ends keep, which is
/// all that programs see.
#[inline]
pub fn edge_checksum(src: VertexId, dst: VertexId, weight: u32) -> u64 {
    mix_all([src, dst, weight.into()])
}

/// A packed activity's share of the checksum of all activities, which is the wrapping sum of these.
pub fn activity_checksum(id: VertexId, bytes: &[u8]) -> u64 {
    let mut counts = Counts::default();
    counts.count_activity(Sign::ADD, id, StoredActivity::of(bytes));
    counts.checksum_activities
}

/// A vertex's share of the checksum of who owns what.
pub fn owner_checksum(id: VertexId, owner: Rank) -> u64 {
    mix_all([id, owner as u64])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parity::tests::{flip, is_noticed};

    #[test]
    fn a_count_of_which_a_bit_has_changed_is_not_reported() {
        let mut sound = Counts::default();
        sound.count_vertices(Sign::ADD, 5);
        assert_eq!(sound.checked().vertices, 5);
        for bit in 0..4 * 64 {
            let mut counts = [5, 0, 0, 0];
            flip(&mut counts, bit);
            let [vertices, owned_slots, edges_out, edges_in] = counts;
            assert!(is_noticed(|| Counts { vertices, owned_slots, edges_out, edges_in, ..sound }.checked()), "{bit}");
        }
    }
}
