//! Which numbers a model was told are fraud, so that nobody judges it by how well it finds those.

use serde::{Deserialize, Serialize};
use tidewater_model::VertexId;
use tidewater_model::hash::{below, mix_all};

/// With so many, one other number in 100,000 passes for an example.
const BYTES_PER_NUMBER: usize = 3;
/// A model travels in the control log. Beyond 8,192 numbers, ever more others pass for examples.
const BYTES_MAX: usize = 24 << 10;
const PROBES_MAX: usize = 16;

/// A Bloom filter. It never misses an example, and the other numbers that it takes for one are random, so to leave all
/// of them out biases no figure.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Examples {
    count: usize,
    #[serde(with = "hex")]
    filter: Vec<u8>,
}

impl Examples {
    pub fn new(ids: &[VertexId]) -> Self {
        let mut examples = Self { count: ids.len(), filter: vec![0; (BYTES_PER_NUMBER * ids.len()).min(BYTES_MAX)] };
        for &id in ids {
            examples.places(id).for_each(|(byte, bit)| examples.filter[byte] |= bit);
        }
        examples
    }

    pub fn may_contain(&self, id: VertexId) -> bool {
        !self.filter.is_empty() && self.places(id).all(|(byte, bit)| self.filter[byte] & bit != 0)
    }

    /// The fewest others pass if about half of the bits are set.
    fn places(&self, id: VertexId) -> impl Iterator<Item = (usize, u8)> + use<> {
        let bits = 8 * self.filter.len();
        let probes = (7 * bits / 10 / self.count.max(1)).clamp(1, PROBES_MAX);
        (0..probes as u64).map(move |probe| below(mix_all([id, probe]), bits)).map(|bit| (bit / 8, 1 << (bit % 8)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_example_is_missed_however_many_there_are_and_few_others_pass() {
        for (count, others_max) in [(0, 0), (1, 200), (1_000, 5), (8_192, 5), (150_000, 60_000)] {
            let ids = Vec::from_iter(447_400_000_000..447_400_000_000 + count);
            let examples = Examples::new(&ids);
            assert!(ids.iter().all(|&id| examples.may_contain(id)));
            let others = (447_500_000_000..447_500_100_000).filter(|&id| examples.may_contain(id)).count();
            assert!(others <= others_max && examples.filter.len() <= BYTES_MAX, "{others} beside {count}");
        }
    }

    /// Trained models are kept, so the places must never change.
    #[test]
    fn the_filter_keeps_its_layout() {
        assert_eq!(serde_json::to_string(&Examples::new(&[7, 8])).unwrap(), r#"{"count":2,"filter":"a2feb0574467"}"#);
    }
}
