//! About how many distinct subscribers some calls have, and how many pairs of them talk: two HyperLogLogs. Beside those,
//! the calls' ends are counted in buckets of subscribers, where a hub shows as a bucket that is fuller than the rest.
//!
//! A call graph has one vertex and six such pairs for every sixteen rows. Charging each row for a new edge and two new
//! vertices would stop a first import at a thirtieth of what fits, and it can be placed well only as a whole.

use tidewater_model::hash::mix;
use tidewater_model::{Change, Edge, Record};

use crate::limits::graph_sketch::CALLS_PER_ROW_MAX;

const REGISTERS: usize = 1 << 12;
const BUCKETS: usize = 128;
/// Three times the standard error, so that a count is nearly never too low.
const MARGIN: f64 = 1.05;

/// Sketches that were made with the same key can be merged.
#[derive(Clone, Debug)]
pub struct GraphSketch {
    /// Those for vertices, and then those for pairs.
    registers: Vec<u8>,
    calls: u64,
    ends: [u64; BUCKETS],
}

impl Default for GraphSketch {
    fn default() -> Self {
        Self { registers: vec![0; 2 * REGISTERS], calls: 0, ends: [0; BUCKETS] }
    }
}

impl GraphSketch {
    /// Of these edges. The key must be secret, or a writer could choose numbers that go uncounted.
    pub fn of_edges(edges: impl IntoIterator<Item = Edge>, key: u64) -> Self {
        let mut sketch = Self::default();
        let (vertices, pairs) = sketch.registers.split_at_mut(REGISTERS);
        for edge in edges {
            let [src, dst] = [edge.src, edge.dst].map(|id| mix(mix(id ^ key) ^ key));
            for end in [src, dst] {
                note(vertices, end);
                sketch.ends[end as usize % BUCKETS] += 1;
            }
            note(pairs, mix(src.wrapping_add(dst)));
            sketch.calls += u64::from(edge.weight.min(CALLS_PER_ROW_MAX));
        }
        sketch
    }

    /// Of a batch's inserts, or the one that a chunk carries, if it does.
    pub fn of_record(record: &Record, key: u64) -> Option<Self> {
        match record {
            Record::Batch(batch) => {
                let inserts = batch.updates.iter().filter_map(|update| match update.change {
                    Change::Insert(edge) => Some(edge),
                    _ => None,
                });
                Some(Self::of_edges(inserts, key))
            }
            Record::Bulk(chunk) => {
                let (registers, counts) = chunk.sketch.split_at_checked(2 * REGISTERS)?;
                let (calls, ends) = counts.as_chunks().0.split_first()?;
                let ends = <[_; BUCKETS]>::try_from(ends).ok()?.map(u64::from_le_bytes);
                Some(Self { registers: registers.to_vec(), calls: u64::from_le_bytes(*calls), ends })
            }
            _ => None,
        }
    }

    /// For a chunk to carry.
    pub fn into_bytes(self) -> Vec<u8> {
        let counts = [self.calls].into_iter().chain(self.ends).flat_map(u64::to_le_bytes);
        self.registers.into_iter().chain(counts).collect()
    }

    /// Adds another's edges.
    pub fn merge(&mut self, other: &Self) {
        self.registers.iter_mut().zip(&other.registers).for_each(|(own, theirs)| *own = (*own).max(*theirs));
        self.calls = self.calls.saturating_add(other.calls);
        self.ends.iter_mut().zip(other.ends).for_each(|(own, theirs)| *own = own.saturating_add(theirs));
    }

    /// The sketch of its edges and another's.
    pub fn union(&self, other: &Self) -> Self {
        let mut merged = self.clone();
        merged.merge(other);
        merged
    }

    /// How many vertices it has, erring upwards.
    pub fn vertices(&self) -> u64 {
        count(&self.registers[..REGISTERS])
    }

    /// The sum of the rows' weights, as far as they matter to memory.
    pub fn calls(&self) -> u64 {
        self.calls
    }

    /// How many pairs of vertices have an edge in either direction, erring upwards.
    pub fn pairs(&self) -> u64 {
        count(&self.registers[REGISTERS..])
    }

    /// About how many neighbours its largest hub has. Rows that repeat an edge make this too high.
    pub fn hub_degree(&self) -> u64 {
        let mut ends = self.ends;
        ends.sort_unstable();
        (ends[BUCKETS - 1] - ends[BUCKETS / 2]).min(self.vertices())
    }
}

#[inline]
fn note(registers: &mut [u8], hash: u64) {
    let register = &mut registers[hash as usize % REGISTERS];
    *register = (hash.leading_zeros() as u8 + 1).max(*register);
}

fn count(ranks: &[u8]) -> u64 {
    let registers = REGISTERS as f64;
    let sum: f64 = ranks.iter().map(|&rank| 1.0 / (1_u64 << rank.min(63)) as f64).sum();
    let estimate = 0.7213 / (1.0 + 1.079 / registers) * registers * registers / sum;
    let empty = ranks.iter().filter(|&&rank| rank == 0).count() as f64;
    // While many registers are empty, their number says more.
    let is_sparse = estimate < 2.5 * registers && empty > 0.0;
    (MARGIN * if is_sparse { registers * (registers / empty).ln() } else { estimate }) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_counts_each_vertex_and_each_pair_once_and_errs_upwards() {
        let calls = |count: u64| (0..count).map(|row| Edge { src: 2 * row, dst: 2 * row + 1, weight: 1, time: 0 });
        for (count, key) in [0, 100, 2_000, 500_000].into_iter().zip(1..) {
            let sketch = GraphSketch::of_edges(calls(count), key);
            assert!((2 * count..=2 * count * 9 / 8).contains(&sketch.vertices()), "{count}: {}", sketch.vertices());
            assert!((count..=count * 9 / 8).contains(&sketch.pairs()), "{count}: {}", sketch.pairs());
            let returned = calls(count / 2).map(|call| Edge { src: call.dst, dst: call.src, ..call });
            assert_eq!(sketch.union(&GraphSketch::of_edges(returned, key)).registers, sketch.registers);
        }
    }
}
