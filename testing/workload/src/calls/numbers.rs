//! Phone numbers with country codes.

use tidewater_model::VertexId;

use crate::rng::{Purpose, Rng};

const USUAL_COUNTRY: u64 = 44;
/// Other operators find the last costly to call.
const HOME_COUNTRIES: [u64; 8] = [USUAL_COUNTRY, 27, 33, 55, 62, 86, 254, 370];
/// None is a home country, and none begins with a costly range.
const FOREIGN_COUNTRIES: [u64; 16] = [12, 20, 34, 39, 40, 48, 49, 61, 63, 79, 90, 91, 92, 234, 353, 880];
/// Satellite networks, international services, and countries with high termination fees.
const COSTLY_RANGES: [u64; 16] = [870, 8816, 88213, 88234, 883, 979, 53, 224, 232, 252, 371, 216, 247, 675, 677, 678];
/// The costly ranges from this one on are countries, where honest people have relatives.
const FIRST_COSTLY_COUNTRY: usize = 6;
const DOMESTIC_NUMBERS: u64 = 100_000_000_000;
/// The operator's own numbers are below this, counted from the country's first.
const FIRST_OF_RIVALS: u64 = 1 << 36;
const FOREIGN_NUMBERS: u32 = 100_000_000;
/// A crew's foreign numbers are longer than any other foreign ones, and end with the member's index.
const MEMBER_NUMBERS: u64 = 10_000_000_000;
const MEMBER_PREFIX_MIN: u64 = 10_000;

/// The first number of the network's own country.
pub(crate) fn first_domestic(seed: u64, is_varied: bool) -> VertexId {
    DOMESTIC_NUMBERS * if is_varied { Rng::new(seed, Purpose::Country).pick(&HOME_COUNTRIES) } else { USUAL_COUNTRY }
}

pub(super) fn is_domestic(first: VertexId, number: VertexId) -> bool {
    (first..first + DOMESTIC_NUMBERS).contains(&number)
}

/// Whether the number is one of those that the graph of contacts is made of.
pub(super) fn is_listed(first: VertexId, number: VertexId) -> bool {
    (first..first + FIRST_OF_RIVALS).contains(&number)
}

/// A domestic number of which the operator sees nothing else.
pub(super) fn unlisted(first: VertexId, rng: &mut Rng) -> VertexId {
    first + FIRST_OF_RIVALS + rng.word() % (DOMESTIC_NUMBERS - FIRST_OF_RIVALS)
}

/// The leading digits of some foreign numbers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Prefix(u64);

impl Prefix {
    pub fn ordinary(rng: &mut Rng) -> Self {
        Self(rng.pick(&FOREIGN_COUNTRIES))
    }

    pub fn costly(rng: &mut Rng) -> Self {
        Self(rng.pick(&COSTLY_RANGES))
    }

    /// Where somebody's relatives live.
    pub fn homeland(costly_share: f64, rng: &mut Rng) -> Self {
        if rng.chance(costly_share) {
            Self(rng.pick(&COSTLY_RANGES[FIRST_COSTLY_COUNTRY..]))
        } else {
            Self::ordinary(rng)
        }
    }

    pub fn number(self, rng: &mut Rng) -> VertexId {
        self.0 * u64::from(FOREIGN_NUMBERS) + u64::from(rng.below(FOREIGN_NUMBERS))
    }

    /// It has fifteen digits.
    pub fn member(self, index: u64) -> VertexId {
        let padded = self.0 * 10_u64.pow(MEMBER_PREFIX_MIN.ilog10() - self.0.ilog10());
        padded * MEMBER_NUMBERS + index % MEMBER_NUMBERS
    }
}

/// The index from which a crew's foreign number was made.
pub(crate) fn foreign_member_index(number: VertexId) -> Option<u64> {
    (number >= MEMBER_PREFIX_MIN * MEMBER_NUMBERS).then_some(number % MEMBER_NUMBERS)
}
