//! The terms in which every crew's behaviour is described, and which styles a market has.

use super::phone::Talk;
use super::{Camouflage, Role, Trade, frauds, look_alikes, services};
use crate::people::{Day, WEEK};
use crate::rng::Rng;

/// How many crews of each trade there are, relative to each other. Trades with small crews have more.
const CREWS: [(Trade, f64); 14] = [
    (Trade::Wangiri, 1.2),
    (Trade::SimBox, 0.8),
    (Trade::Irsf, 3.0),
    (Trade::SubscriptionRing, 1.2),
    (Trade::ScamCentre, 0.9),
    (Trade::Driver, 3.5),
    (Trade::CallCentre, 2.0),
    (Trade::Telemarketer, 2.5),
    (Trade::OfficeGateway, 2.5),
    (Trade::Business, 3.0),
    (Trade::SharedPhone, 6.0),
    (Trade::Traveller, 2.0),
    (Trade::Expatriate, 2.5),
    (Trade::Machine, 1.2),
];
/// A market that is not varied has so many styles of each trade that all seeds are much alike.
const USUAL_STYLES: u32 = 1_000;

/// How the crews of one kind behave.
#[derive(Clone, Debug)]
pub(super) struct Style {
    pub sizes: (f64, f64),
    pub origin: Origin,
    /// The share of members who also have a private life.
    pub lives: f64,
    /// Without this, members have handsets as anybody does.
    pub handsets: Option<Sharing>,
    /// How many cells the crew works from. Without this, members move about as anybody does.
    pub cells: Option<f64>,
    /// On how many days of a week a member works.
    pub days: Day,
    pub work: Vec<Routine>,
    /// Calls that are made on every day, and are no part of the work.
    pub cover: Vec<Routine>,
}

/// Whose numbers a crew has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Customer,
    OtherNetwork,
    Abroad,
    CostlyRange,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Sharing {
    pub handsets_per_sim: f64,
    pub sims_per_handset: f64,
}

/// One kind of call that each member makes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Routine {
    pub whom: Whom,
    /// How many different parties a member has. Without this, each call has a new one.
    pub parties: Option<f64>,
    pub daily: f64,
    pub hours: Hours,
    pub talk: Talk,
    /// The share of the calls that the other party makes.
    pub incoming: f64,
    /// The share of a member's calls that are returned, and the mean seconds of those.
    pub returned: f64,
    pub returned_seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Whom {
    Strangers,
    /// Strangers from one list for the whole crew.
    Listed,
    /// People who live near each other.
    Acquaintances,
    Members,
    /// The crew's first member.
    Leader,
    /// People in one foreign country.
    Homeland,
    /// People in any foreign country.
    Abroad,
    /// Foreign numbers that the whole crew calls, in a range that is known to be costly or in one that is not.
    Premium {
        is_known: bool,
    },
}

/// When in the local day the calls are made.
#[derive(Clone, Copy, Debug)]
pub(super) enum Hours {
    /// When everyone else calls.
    Waking,
    Shift {
        start: u32,
        length: u32,
    },
    /// So many hours on end, from another start each day.
    Burst(u32),
}

impl Hours {
    pub const ALWAYS: Self = Self::Shift { start: 0, length: 24 };

    pub fn office(rng: &mut Rng) -> Self {
        Self::Shift { start: 7 + rng.below(4), length: 8 + rng.below(5) }
    }

    pub fn night(rng: &mut Rng) -> Self {
        Self::Shift { start: (22 + rng.below(5)) % 24, length: 2 + rng.below(6) }
    }
}

impl Sharing {
    pub const ONE_EACH: Self = Self { handsets_per_sim: 1.0, sims_per_handset: 1.0 };
}

impl Routine {
    /// Calls to ever new parties, at the usual hours, that nobody returns.
    pub fn new(whom: Whom, daily: f64, talk: Talk) -> Self {
        let hours = Hours::Waking;
        Self { whom, parties: None, daily, hours, talk, incoming: 0.0, returned: 0.0, returned_seconds: talk.seconds }
    }

    /// Calls in both directions with the same few parties.
    pub fn mutual(whom: Whom, parties: f64, daily: f64, talk: Talk) -> Self {
        Self { parties: Some(parties), incoming: 0.45, ..Self::new(whom, daily, talk) }
    }
}

impl Style {
    /// Customers with ordinary phones and no private lives, who work every day.
    pub fn new(sizes: (f64, f64), work: Vec<Routine>) -> Self {
        let origin = Origin::Customer;
        Self { sizes, origin, lives: 0.0, handsets: None, cells: None, days: WEEK, work, cover: Vec::new() }
    }
}

/// A varied market has a few styles of each trade, and every crew follows one with small differences. So a model that is
/// trained there has something to learn, and something that it has not seen in the next market.
pub(super) struct Styles {
    /// Running totals of [`CREWS`], as this market has them.
    totals: [f64; CREWS.len()],
    per_trade: u32,
    camouflage: Option<Camouflage>,
    /// The share of all crews that are [services](Trade::Service).
    pub services: f64,
    rng: Rng,
}

impl Styles {
    pub fn new(is_varied: bool, camouflage: Option<Camouflage>, mut rng: Rng) -> Self {
        let mut total = 0.0;
        let totals = CREWS.map(|(trade, crews)| {
            let least = if trade.is_fraud() { 0.5 } else { 0.2 };
            total += crews * if is_varied { rng.log_between(least, 2.5) } else { 1.0 };
            total
        });
        let per_trade = if is_varied { 1 + rng.below(4) } else { USUAL_STYLES };
        Self { totals, per_trade, camouflage, services: 0.0, rng }
    }

    /// A crew's role, and the generator of its style.
    pub fn role(&self, crew: u64) -> (Role, Rng) {
        let mut service = self.rng.of(2).of(crew);
        if service.chance(self.services) {
            return (Role::in_crew(crew, Trade::Service, Camouflage::None), service);
        }
        let mut rng = self.rng.of(0).of(crew);
        let choice = rng.unit() * self.totals[CREWS.len() - 1];
        let (trade, _) = CREWS[self.totals.partition_point(|&total| total < choice)];
        let mut style = self.rng.of(1).of(trade as u64).of(rng.below(self.per_trade).into());
        let drawn = style.pick(&Camouflage::ALL);
        let camouflage = if trade.is_fraud() { self.camouflage.unwrap_or(drawn) } else { Camouflage::None };
        (Role::in_crew(crew, trade, camouflage), style)
    }

    /// `usual` is how the market's ordinary people talk.
    pub fn of(&self, crew: u64, usual: Talk) -> (Role, Style) {
        let (role, mut rng) = self.role(crew);
        let care = frauds::Care::new(role.camouflage, rng.fork());
        let rng = &mut rng;
        let style = match role.trade {
            Trade::Wangiri => frauds::wangiri(care, usual, rng),
            Trade::SimBox => frauds::sim_box(care, usual, rng),
            Trade::Irsf => frauds::irsf(care, usual, rng),
            Trade::SubscriptionRing => frauds::subscription_ring(care, usual, rng),
            Trade::ScamCentre => frauds::scam_centre(care, usual, rng),
            Trade::Ring => unreachable!("rings are part of the graph of contacts"),
            Trade::Driver => look_alikes::drivers(rng),
            Trade::CallCentre => look_alikes::call_centre(usual, rng),
            Trade::Telemarketer => look_alikes::telemarketers(rng),
            Trade::OfficeGateway => look_alikes::office_gateway(usual, rng),
            Trade::Business => look_alikes::businesses(usual, rng),
            Trade::SharedPhone => look_alikes::shared_phone(usual, rng),
            Trade::Traveller => look_alikes::travellers(usual, rng),
            Trade::Expatriate => look_alikes::expatriates(usual, rng),
            Trade::Machine => look_alikes::machines(usual, rng),
            Trade::Service => services::any(usual, rng),
        };
        (role, style)
    }
}
