//! How one operator's ordinary subscribers use their phones.

use tidewater_model::{Edge, Fields, VertexId};

use super::numbers::{self, Prefix};
use super::phone::{FIRST_JUNK_IMEI, Handsets, Phone, Talk, imei};
use super::style::Styles;
use super::{Camouflage, DAY_HOURS, Role};
use crate::people::{Day, WEEK};
use crate::rng::{Purpose, Rng};

/// How busy each hour of the local day is, before the night's floor is added.
const DAY_CURVE: [f64; DAY_HOURS as usize] = [
    0.08, 0.02, 0.0, 0.0, 0.0, 0.02, 0.1, 0.3, 0.6, 0.8, 0.9, 0.95, 0.95, 0.9, 0.85, 0.85, 0.9, 1.0, 1.0, 0.95, 0.8,
    0.6, 0.4, 0.2,
];
const SUBSCRIBERS_PER_CELL: u32 = 200;

/// What differs between one operator's records and another's. Each share is of the subscribers.
pub(crate) struct Market {
    pub first_number: VertexId,
    pub(super) subscribers: u32,
    /// The hour, in UTC, at which the local day begins.
    pub midnight: u32,
    /// The share of a day's calls in each local hour.
    pub(super) hour_shares: [f64; DAY_HOURS as usize],
    /// A local hour for each value of a random byte.
    hours: [u8; 256],
    night_workers: f64,
    pub(super) talk: Talk,
    /// How much people differ in their talk, from 0 to 1.
    individuality: f64,
    never_text: f64,
    cells_mean: f64,
    on_other_networks: f64,
    /// The share of a mass caller's strangers of whom the operator sees nothing else.
    pub(super) unlisted_strangers: f64,
    handsets: HandsetHabits,
    migrants: Migrants,
    pub(super) styles: Styles,
    phones: Rng,
    talkers: Rng,
    sleepers: Rng,
    relatives: Rng,
}

struct HandsetHabits {
    /// These draw their handset from a pool, so that some meet in one: dual SIMs, and phones that were handed down.
    pooled: f64,
    pool_size: u32,
    changing: f64,
    junk: f64,
    junk_ids: u32,
}

struct Migrants {
    share: f64,
    /// The share of them whose homeland is costly to call.
    costly: f64,
    /// The mean weight of an edge to a relative.
    calls: f64,
    /// How many times as long as other calls those last.
    length: f64,
    /// The share of relatives who call too.
    returned: f64,
}

impl Market {
    /// Unless it `is_varied`, every seed has the same habits.
    pub fn new(subscribers: u32, seed: u64, is_varied: bool, camouflage: Option<Camouflage>) -> Self {
        let root = Rng::new(seed, Purpose::Market);
        let mut rng = root.of(0);
        let mut coins = root.of(1);
        let mut draw = |usual: f64, low: f64, high: f64| if is_varied { rng.log_between(low, high) } else { usual };
        // A factor by which so many of the varied markets lack something altogether.
        let mut unless = |lacking: f64| f64::from(!(is_varied && coins.chance(lacking)));

        let floor = draw(0.03, 0.004, 0.3);
        let contrast = draw(1.0, 0.5, 2.5) * unless(0.06);
        let busyness = DAY_CURVE.map(|it| floor + libm::pow(it, contrast));
        let hour_shares = busyness.map(|it| it / busyness.iter().sum::<f64>());
        let sims_per_pooled_handset = draw(0.25, 0.04, 0.7);
        let pooled = (draw(0.06, 0.01, 0.3) / sims_per_pooled_handset).min(1.0) * unless(0.08);
        Self {
            first_number: numbers::first_domestic(seed, is_varied),
            subscribers,
            // Many operators' files have local times, which are then read as UTC.
            midnight: if is_varied { root.of(2).below(DAY_HOURS) * unless(0.35) as u32 } else { 0 },
            hour_shares,
            hours: quantiles(&hour_shares),
            night_workers: draw(0.03, 0.005, 0.1) * unless(0.25),
            talk: Talk {
                texts: draw(0.3, 0.1, 0.6),
                unanswered: draw(0.2, 0.06, 0.4),
                seconds: draw(120.0, 50.0, 280.0),
                sigma: draw(1.1, 0.7, 1.4),
            },
            individuality: draw(0.7, 0.3, 1.0) * unless(0.25),
            never_text: draw(0.15, 0.03, 0.45) * unless(0.35),
            cells_mean: draw(4.0, 1.6, 9.0),
            on_other_networks: draw(0.15, 0.03, 0.55) * unless(0.25),
            unlisted_strangers: draw(0.0, 0.05, 0.6) * unless(0.5),
            handsets: HandsetHabits {
                pooled,
                pool_size: (pooled * f64::from(subscribers) / sims_per_pooled_handset) as u32,
                changing: draw(0.02, 0.005, 0.25),
                junk: draw(0.005, 0.005, 0.12) * unless(0.4),
                junk_ids: draw(1.0, 1.0, 4.0) as u32,
            },
            migrants: Migrants {
                share: draw(0.05, 0.01, 0.4) * unless(0.08),
                costly: draw(0.05, 0.01, 0.25) * unless(0.4),
                calls: draw(2.5, 1.1, 6.0),
                length: draw(2.5, 0.8, 5.0),
                returned: draw(0.5, 0.1, 0.9) * unless(0.2),
            },
            styles: Styles::new(is_varied, camouflage, root.of(3)),
            phones: root.of(4),
            talkers: root.of(5),
            sleepers: root.of(6),
            relatives: root.of(7),
        }
    }

    /// The same, where this share of all crews are [services](super::Trade::Service).
    pub fn with_services(mut self, share: f64) -> Self {
        self.styles.services = share;
        self
    }

    /// What the members of a crew do.
    pub fn role(&self, crew: u64) -> Role {
        self.styles.role(crew).0
    }

    /// The local hours at which somebody is on the phone on one day, eight for each `page`. Some may be the same.
    #[inline]
    pub fn sessions(&self, person: u64, day: Day, page: u32) -> [u32; 8] {
        let mut own = self.sleepers.of(person);
        let habit = own.unit();
        let shift = if habit < self.night_workers { 10 } else { DAY_HOURS - 1 + (3.0 * habit) as u32 };
        let bytes = own.of(u64::from(day) << 32 | u64::from(page)).word().to_le_bytes();
        bytes.map(|byte| (u32::from(self.hours[usize::from(byte)]) + shift) % DAY_HOURS)
    }

    /// Adds the edges between a migrant and its relatives abroad. Most numbers have none.
    pub fn add_relatives(&self, number: VertexId, edges: &mut Vec<Edge>) {
        let mut rng = self.relatives.of(number);
        if !rng.chance(self.migrants.share) || !self.is_customer(number) {
            return;
        }
        let homeland = self.homeland(&mut rng);
        for _ in 0..rng.geometric(2.0) {
            let relative = homeland.number(&mut rng);
            let directions = 1 + usize::from(rng.chance(self.migrants.returned));
            for (src, dst) in [(number, relative), (relative, number)].into_iter().take(directions) {
                edges.push(Edge { src, dst, weight: rng.geometric(self.migrants.calls), time: 0 });
            }
        }
    }

    pub(super) fn homeland(&self, rng: &mut Rng) -> Prefix {
        Prefix::homeland(self.migrants.costly, rng)
    }

    /// Whether the operator knows a number's handset and cell.
    pub fn is_customer(&self, number: VertexId) -> bool {
        numbers::is_listed(self.first_number, number) && self.phones.unit_of(!number) >= self.on_other_networks
    }

    /// The fields of a private call from somebody's own phone.
    pub fn fields(&self, src: VertexId, dst: VertexId, day: Day, rng: &mut Rng) -> Fields {
        self.phone(src).call(self.talk_between(src, dst), day, rng)
    }

    pub(super) fn talk_between(&self, src: VertexId, dst: VertexId) -> Talk {
        let mut rng = self.talkers.of(src);
        let texts = if rng.chance(self.never_text) { 0.0 } else { self.talk.texts };
        let mut factor = || 1.0 + self.individuality * (rng.unit() - rng.unit());
        let is_domestic = [src, dst].iter().all(|&end| numbers::is_domestic(self.first_number, end));
        let length = if is_domestic { 1.0 } else { self.migrants.length };
        Talk {
            texts: texts * factor(),
            unanswered: self.talk.unanswered * factor(),
            seconds: self.talk.seconds * length * factor() * factor(),
            sigma: self.talk.sigma,
        }
    }

    pub(super) fn phone(&self, number: VertexId) -> Phone {
        if self.is_customer(number) { self.customers_phone(number) } else { Phone::UNKNOWN }
    }

    pub(super) fn customers_phone(&self, number: VertexId) -> Phone {
        let HandsetHabits { pooled, pool_size, changing, junk, junk_ids } = self.handsets;
        let mut rng = self.phones.of(number);
        let handset = |rng: &mut Rng| {
            imei(if rng.chance(pooled) { self.phones.of(0).of(rng.below(pool_size).into()) } else { rng.fork() })
        };
        let handsets = match rng.unit() {
            choice if choice < junk => Handsets::One(FIRST_JUNK_IMEI + u64::from(rng.zipf_rank(junk_ids))),
            choice if choice < junk + changing => {
                Handsets::Changing { imeis: [handset(&mut rng), handset(&mut rng)], weekday: rng.below(WEEK) }
            }
            _ => Handsets::One(handset(&mut rng)),
        };
        let further_cells = (self.cells_mean - 1.0) * (1.0 + self.individuality * rng.between(-1.3, 1.3));
        Phone { handsets, first_cell: self.any_cell(&mut rng), cells: 1 + rng.round(further_cells) }
    }

    pub(super) fn any_cell(&self, rng: &mut Rng) -> u64 {
        1 + u64::from(rng.below(self.subscribers.div_ceil(SUBSCRIBERS_PER_CELL)))
    }
}

fn quantiles(shares: &[f64]) -> [u8; 256] {
    std::array::from_fn(|byte| {
        let mut left = (byte as f64 + 0.5) / 256.0;
        let is_passed = |share: &&f64| {
            left -= **share;
            left > 0.0
        };
        shares.iter().take_while(is_passed).count() as u8
    })
}
