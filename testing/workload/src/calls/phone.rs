//! The handsets and cells that one SIM calls from, and how its calls go.

use tidewater_model::{CallKind, Fields};

use crate::people::{Day, WEEK};
use crate::rng::Rng;

const FIRST_IMEI: u64 = 350_000_000_000_000;
const IMEIS: u64 = 10_000_000_000_000;
/// The first of the ids that cheap handsets report, which were never given one of their own.
pub(super) const FIRST_JUNK_IMEI: u64 = 123_456_789_012_345;

/// The id of the handset that a generator stands for.
pub(super) fn imei(mut handset: Rng) -> u64 {
    Fields::handset(FIRST_IMEI + handset.word() % IMEIS)
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Handsets {
    One(u64),
    /// The SIM moves from one to the other once a week.
    Changing {
        imeis: [u64; 2],
        weekday: Day,
    },
    /// Any of `count` handsets from `first` on, in a crew's circle of `size`.
    Pooled {
        pool: Rng,
        size: u32,
        first: u32,
        count: u32,
    },
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Phone {
    pub handsets: Handsets,
    pub first_cell: u64,
    pub cells: u32,
}

/// How a caller's records turn out.
#[derive(Clone, Copy, Debug)]
pub(super) struct Talk {
    /// The share of records that are texts.
    pub texts: f64,
    /// The share of voice calls that nobody answers.
    pub unanswered: f64,
    /// The mean of the answered calls' seconds, and the sigma of their lognormal law.
    pub seconds: f64,
    pub sigma: f64,
}

impl Phone {
    /// That of a caller on another network.
    pub const UNKNOWN: Self = Self { handsets: Handsets::One(0), first_cell: 0, cells: 1 };

    pub fn call(&self, talk: Talk, day: Day, rng: &mut Rng) -> Fields {
        let imei = match self.handsets {
            Handsets::One(imei) => imei,
            Handsets::Changing { imeis, weekday } => imeis[((day + weekday) / WEEK % 2) as usize],
            Handsets::Pooled { pool, size, first, count } => imei(pool.of(((first + rng.below(count)) % size).into())),
        };
        // The first cells, which stand for home and work, get most calls.
        let cell = self.first_cell + (rng.unit() * rng.unit().sqrt() * f64::from(self.cells)) as u64;
        if rng.chance(talk.texts) {
            return Fields { duration: 0, kind: CallKind::Sms, is_answered: true, imei, cell };
        }
        let is_answered = !rng.chance(talk.unanswered);
        let duration = if is_answered { rng.lognormal(talk.seconds, talk.sigma).ceil() as u16 } else { 0 };
        Fields { duration, kind: CallKind::Voice, is_answered, imei, cell }
    }
}
