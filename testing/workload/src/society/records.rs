//! A society's calls one by one, with their fields, and with crews among its people.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::{Edge, Time, VertexId};

use super::people::People;
use super::{Background, Society};
use crate::calls::{Call, Camouflage, Crew, DAY_HOURS, DAY_SECONDS, HOUR_SECONDS, Market, Population, Role};
use crate::model::within;
use crate::people::{Day, WEEK};
use crate::rng::{Purpose, Rng};
use crate::{InvalidWorkload, START_TIME};

/// Crews' own numbers have indexes from here on, beyond those of any resident or newcomer.
const FIRST_MEMBER: u32 = 1 << 30;
/// The share of a crowded society's crews that are services.
const SERVICES_SHARE: f64 = 0.5;

/// Some days of one operator's call records, its flags, and the truth about it.
///
/// ```
/// use tidewater_workload::{Records, Survey};
///
/// let records = Records::new(Survey::new(5_000, 7))?;
/// assert!(records.calls.len() > 5_000 && records.roles.values().any(|role| role.trade.is_fraud()));
/// # Ok::<(), tidewater_workload::InvalidWorkload>(())
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct Records {
    /// How most of its honest people are connected.
    pub background: Background,
    /// In no order. The last day ends at [`START_TIME`].
    pub calls: Vec<Call>,
    /// In order. Some are mistaken.
    pub flags: Vec<VertexId>,
    /// The frauds and their honest look-alikes. A fraud that has not struck yet has no role.
    pub roles: BTreeMap<VertexId, Role>,
}

/// What a user chooses about [`Records`]. The seed draws the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Survey {
    pub subscribers: u32,
    pub seed: u64,
    pub background: Option<Background>,
    /// That of every fraud. Without it, each style of fraud has its own.
    pub camouflage: Option<Camouflage>,
    pub days: u32,
    /// Whether it has the [rings](crate::Trade::Ring) of a society without fields too.
    pub has_rings: bool,
    /// Whether it also has [services](crate::Trade::Service), and about as many of them as of all other crews.
    pub is_crowded: bool,
    /// Another period has the same people, habits and styles, with other crews and other calls.
    pub period: u32,
}

impl Survey {
    /// A week with the five frauds.
    pub const fn new(subscribers: u32, seed: u64) -> Self {
        let (background, camouflage) = (None, None);
        Self { subscribers, seed, background, camouflage, days: WEEK, has_rings: false, is_crowded: false, period: 0 }
    }
}

struct Residents<'a> {
    people: People,
    market: &'a Market,
}

impl Population for Residents<'_> {
    fn new_number(&self, index: u64) -> VertexId {
        self.people.number(FIRST_MEMBER + index as u32)
    }

    fn recruit(&mut self, rng: &mut Rng) -> Option<VertexId> {
        let mut candidates = std::iter::repeat_with(|| rng.below(self.people.residents)).take(3);
        let person = candidates.find(|&person| self.market.is_customer(self.people.number(person)))?;
        self.people.recruit(person).then(|| self.people.number(person))
    }

    fn anyone(&self, rng: &mut Rng) -> VertexId {
        self.people.number(rng.below(self.people.residents))
    }

    fn acquaintance(&self, mut home: Rng, rng: &mut Rng) -> VertexId {
        match self.people.contacts(home.below(self.people.residents)) {
            [] => self.anyone(rng),
            contacts => self.people.number(rng.pick(contacts)),
        }
    }
}

impl Records {
    /// It holds them all, at about 50 bytes a call.
    pub fn new(survey: Survey) -> Result<Self, InvalidWorkload> {
        let Survey { subscribers, seed, days, .. } = survey;
        within("the number of days", days.into(), 1.0..=366.0)?;
        within("the period", survey.period.into(), 0.0..=500.0)?;
        let services = if survey.is_crowded { SERVICES_SHARE } else { 0.0 };
        let market = Market::new(subscribers, seed, true, survey.camouflage).with_services(services);
        let (society, people) = Society::without_edges(survey, market.first_number)?;
        let mut habits = Rng::new(seed, Purpose::Crews);
        let rng = habits.of(survey.period.into());
        let mut residents = Residents { people, market: &market };
        let count = (f64::from(subscribers) / habits.log_between(110.0, 500.0) / (1.0 - services)) as u64;
        let ids = (0..count).map(|crew| u64::from(survey.period) * count + crew);
        let crews = Vec::from_iter(ids.map(|id| Crew::new(&market, id, days, &mut residents, rng.of(id))));
        let members = crews.iter().flat_map(|crew| crew.numbers().enumerate().map(move |(at, id)| (id, (crew, at))));
        let mut diary = Diary { market: &market, members: members.collect(), days, calls: Vec::new(), rng };

        crews.iter().for_each(|crew| diary.add_crew(crew, &residents));
        let struck = BTreeSet::from_iter(diary.calls.iter().filter(|call| call.is_in_role).map(|call| call.src));
        let of_crews = diary.members.iter().map(|(&id, (crew, _))| (id, crew.role));
        let mut roles = BTreeMap::from_iter(of_crews.filter(|(id, role)| role.counts(struck.contains(id))));
        let of_crews = crews.iter().flat_map(Crew::flags).filter(|id| roles.contains_key(id));
        let mut flags = BTreeSet::from_iter(of_crews);
        let mistakes = (flags.len() as f64 * habits.log_between(0.03, 1.0)).round() as u64;
        flags.extend((0..mistakes).map(|mistake| residents.anyone(&mut rng.of(!mistake))).chain(society.flags));
        for (members, ring) in society.rings.iter().zip(0..) {
            roles.extend(members.iter().map(|&id| (id, Role::in_ring(ring))));
        }

        let mut abroad = Vec::new();
        (0..subscribers).for_each(|person| market.add_relatives(residents.people.number(person), &mut abroad));
        let mut edges = residents.people.into_edges();
        // Some operators also carry their rivals' calls.
        if habits.chance(0.6) {
            edges.retain(|edge| market.is_customer(edge.src) || market.is_customer(edge.dst));
        }
        let repeats = edges.iter().map(|edge| f64::from(edge.weight - 1)).sum::<f64>() / f64::from(subscribers);
        let kept_repeats = (habits.log_between(15.0, 120.0) / repeats.max(1.0)).min(3.0);
        let sessions = habits.log_between(3.0, 60.0) as u32;
        diary.add_private(&edges, kept_repeats, sessions);
        diary.add_private(&abroad, 1.0, sessions);
        Ok(Self { background: society.background, calls: diary.calls, flags: flags.into_iter().collect(), roles })
    }
}

/// The calls so far.
struct Diary<'a> {
    market: &'a Market,
    /// Each member's crew, and its place in that.
    members: BTreeMap<VertexId, (&'a Crew<'a>, usize)>,
    days: Day,
    calls: Vec<Call>,
    rng: Rng,
}

impl Diary<'_> {
    fn start_of(&self, day: Day, local_hour: u32) -> Time {
        START_TIME - (self.days - day) * DAY_SECONDS + (local_hour + self.market.midnight) % DAY_HOURS * HOUR_SECONDS
    }

    fn add_crew(&mut self, crew: &Crew, residents: &Residents) {
        for (day, hour) in (0..self.days).flat_map(|day| (0..DAY_HOURS).map(move |hour| (day, hour))) {
            let first = self.calls.len();
            let start = self.start_of(day, hour);
            crew.add_calls(residents, day, hour, &mut self.calls);
            for call in &mut self.calls[first..] {
                call.time += start;
                // A stranger who calls back may have been recruited by another crew, and then has a phone of that one.
                if let Some(&(other, place)) = self.members.get(&call.src).filter(|(it, _)| it.role != crew.role) {
                    let own = other.private_fields(place, call.dst, day, &mut self.rng);
                    call.fields.imei = own.imei;
                    call.fields.cell = own.cell;
                }
            }
        }
    }

    /// In a week, an edge has its first call and this share of its further ones. A caller has so many sessions a day.
    fn add_private(&mut self, edges: &[Edge], kept_repeats: f64, sessions: u32) {
        let mut rng = self.rng.fork();
        for &Edge { src, dst, weight, .. } in edges {
            let member = self.members.get(&src);
            let weekly = 1.0 + f64::from(weight - 1) * kept_repeats;
            for _ in 0..rng.round(weekly * f64::from(self.days) / f64::from(WEEK)) {
                let day = rng.below(self.days);
                let session = rng.below(sessions);
                let hour = self.market.sessions(src, day, session / 8)[session as usize % 8];
                let fields = match member {
                    Some(&(crew, place)) => crew.private_fields(place, dst, day, &mut rng),
                    None => self.market.fields(src, dst, day, &mut rng),
                };
                let time = self.start_of(day, hour) + rng.below(HOUR_SECONDS);
                self.calls.push(Call { src, dst, time, fields, is_in_role: false });
            }
        }
    }
}
