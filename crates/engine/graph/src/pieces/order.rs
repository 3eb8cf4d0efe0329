//! The order of a folded piece's edge pairs. It goes by a short hash, since that can be sorted without comparisons.

use super::records::{Code, Ends};

/// The high bits come from the vertex, which keeps its pairs together but for the rare collision.
const VERTEX_BITS: u32 = 21;
const DIGIT_BITS: u32 = 11;
const DIGITS: usize = u32::BITS.div_ceil(DIGIT_BITS) as usize;
/// Fewer records than this are quicker to compare than to count.
const RADIX_LENGTH_MIN: usize = if cfg!(test) { 8 } else { 512 };

#[inline(always)]
fn short_key([vertex, other]: Ends) -> u32 {
    let hash = |id: u64| (id.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> u32::BITS) as u32;
    hash(vertex) & !(u32::MAX >> VERTEX_BITS) | hash(other) >> VERTEX_BITS
}

/// What pairs are sorted by.
#[inline(always)]
pub(super) fn key(ends: Ends) -> (u32, u64, u64) {
    (short_key(ends), ends[0], ends[1])
}

/// The last record of each pair, in order. Ids that were chosen to collide cost only an ordinary sort.
pub(super) fn latest(records: &[(Ends, Code)]) -> Vec<(Ends, Code)> {
    let keyed = records.iter().zip(0..u32::MAX).map(|(&(ends, _), position)| [short_key(ends), position]);
    let order = sorted(keyed.collect());
    let mut latest = Vec::from_iter(order.iter().map(|&[_, position]| records[position as usize]));
    let mut start = 0;
    for run in order.chunk_by(|one, next| one[0] == next[0]) {
        if run.len() > 1 {
            latest[start..start + run.len()].sort_by_key(|&(ends, _)| (ends[0], ends[1]));
        }
        start += run.len();
    }
    latest.dedup_by(|later, earlier| {
        let is_same = later.0 == earlier.0;
        if is_same {
            earlier.1 = later.1;
        }
        is_same
    });
    latest
}

/// Sorts keys with their positions, which must be ascending already.
fn sorted(mut items: Vec<[u32; 2]>) -> Vec<[u32; 2]> {
    if items.len() < RADIX_LENGTH_MIN {
        items.sort_unstable();
        return items;
    }
    let digit = |item: [u32; 2], place: usize| (item[0] >> (place as u32 * DIGIT_BITS)) as usize % (1 << DIGIT_BITS);
    let mut counts = [[0_u32; 1 << DIGIT_BITS]; DIGITS];
    items.iter().for_each(|&item| (0..DIGITS).for_each(|place| counts[place][digit(item, place)] += 1));
    let mut spare = vec![[0; 2]; items.len()];
    for (place, starts) in counts.iter_mut().enumerate() {
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for &item in &items {
            let next = &mut starts[digit(item, place)];
            spare[*next as usize] = item;
            *next += 1;
        }
        std::mem::swap(&mut items, &mut spare);
    }
    items
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewater_model::hash::mix;

    use super::*;

    #[test]
    fn a_hub_whose_pairs_have_equal_short_keys_keeps_the_last_record_of_each() {
        let records = Vec::from_iter((0..30_000).map(|number| ([number % 3, mix(mix(number) % 5_000)], Code(number))));
        let expected = BTreeMap::from_iter(records.iter().map(|&record| (key(record.0), record)));
        assert!(latest(&records).into_iter().eq(expected.into_values()));
    }
}
