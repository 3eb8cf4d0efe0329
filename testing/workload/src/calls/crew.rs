//! Numbers that follow one style together, and their calls in any hour.

use tidewater_model::{Fields, VertexId};

use super::numbers::{self, Prefix};
use super::phone::{Handsets, Phone, Talk};
use super::style::{Hours, Origin, Routine, Sharing, Style, Whom};
use super::{Call, DAY_HOURS, HOUR_SECONDS, Market, Role};
use crate::people::{Day, WEEK};
use crate::rng::Rng;

pub(crate) const MEMBERS_MAX: u64 = 64;
/// The share of a fraud's numbers that analysts have flagged.
const FLAGGED_SHARE: f64 = 0.1;
/// The same for the honest, by mistake.
const MISTAKEN_SHARE: f64 = 0.003;
/// In a small network, a crew calls no more than this share of everyone in a day.
const DAILY_REACH_MAX: f64 = 0.15;

/// The people among whom a crew works.
pub(crate) trait Population {
    /// A number that nobody else has, for the member with this index among all crews' members.
    fn new_number(&self, index: u64) -> VertexId;

    /// Somebody with a private life who is in no crew yet, if this population can spare one.
    fn recruit(&mut self, rng: &mut Rng) -> Option<VertexId>;

    fn anyone(&self, rng: &mut Rng) -> VertexId;

    /// Somebody whom a person would know whose address `home` draws.
    fn acquaintance(&self, home: Rng, rng: &mut Rng) -> VertexId;
}

/// Every call has a member at one end at least.
pub(crate) struct Crew<'a> {
    market: &'a Market,
    pub role: Role,
    style: Style,
    members: Vec<Member>,
    /// After so many days, the members' working days come round again.
    cycle: Day,
    rng: Rng,
}

struct Member {
    number: VertexId,
    phone: Phone,
    /// Multiplies the calls of the style.
    zeal: f64,
    /// How far into its cycle it is on day 0.
    phase: Day,
    /// Stands in for the private life of a member who should have one, and could not be recruited.
    life: Option<Routine>,
    rng: Rng,
}

impl<'a> Crew<'a> {
    /// A fraud that works for only some days does so once in `history` days, or once a week if that is longer.
    pub fn new(market: &'a Market, id: u64, history: Day, population: &mut impl Population, mut rng: Rng) -> Self {
        let (role, style) = market.styles.of(id, market.talk);
        let size = (rng.log_between(style.sizes.0, style.sizes.1) as u32).min(MEMBERS_MAX as u32);
        let daily = f64::from(size) * style.work.iter().map(|routine| routine.daily).sum::<f64>();
        let zeal = rng.log_between(0.7, 1.4).min(DAILY_REACH_MAX * f64::from(market.subscribers) / daily.max(1.0));
        let cycle = if role.trade.is_fraud() && style.days < 5 { history.max(WEEK) } else { WEEK };
        let common_phase = rng.chance(0.6).then_some(rng.below(cycle));
        let prefix = match style.origin {
            Origin::Customer | Origin::OtherNetwork => None,
            Origin::Abroad => Some(Prefix::ordinary(&mut rng)),
            Origin::CostlyRange => Some(Prefix::costly(&mut rng)),
        };
        let equipment = rng.fork();
        let member = |place: u32| {
            let mut rng = rng.fork();
            let index = id * MEMBERS_MAX + u64::from(place);
            let has_life = prefix.is_none() && rng.chance(style.lives);
            let recruit = if has_life { population.recruit(&mut rng) } else { None };
            let number = recruit.or(prefix.map(|it| it.member(index))).unwrap_or_else(|| population.new_number(index));
            let friends = rng.log_between(4.0, 25.0);
            let life = Routine::mutual(Whom::Acquaintances, friends, friends * rng.between(0.2, 0.8), market.talk);
            Member {
                number,
                phone: equip(market, &style, number, [place, size], equipment),
                zeal: zeal * rng.between(0.6, 1.4),
                phase: common_phase.unwrap_or(rng.below(cycle)),
                life: (has_life && recruit.is_none()).then_some(life),
                rng,
            }
        };
        let members = (0..size).map(member).collect();
        Self { market, role, style, members, cycle, rng }
    }

    pub fn numbers(&self) -> impl Iterator<Item = VertexId> {
        self.members.iter().map(|member| member.number)
    }

    pub fn flags(&self) -> impl Iterator<Item = VertexId> {
        let share = if self.role.trade.is_fraud() { FLAGGED_SHARE } else { MISTAKEN_SHARE };
        self.numbers().filter(move |&number| self.rng.unit_of(number) < share)
    }

    /// The fields of a private call by the member at this place in [`Crew::numbers`].
    pub fn private_fields(&self, place: usize, dst: VertexId, day: Day, rng: &mut Rng) -> Fields {
        let Member { number, phone, .. } = &self.members[place];
        phone.call(self.market.talk_between(*number, dst), day, rng)
    }

    /// Adds the calls of one local hour. Their times count from the start of that hour.
    pub fn add_calls(&self, population: &impl Population, day: Day, hour: u32, calls: &mut Vec<Call>) {
        for member in &self.members {
            let is_working = (day + member.phase) % self.cycle < self.style.days;
            let routines = self.style.work.iter().chain(&self.style.cover).chain(&member.life).enumerate();
            for (index, routine) in routines.skip(if is_working { 0 } else { self.style.work.len() }) {
                let mut today = member.rng.of(index as u64).of(day.into());
                let daily = routine.daily * member.zeal * today.between(0.6, 1.4);
                let expected = daily * self.share_of_day(routine.hours, hour, &mut today);
                let mut rng = today.of(hour.into());
                let unevenness = rng.between(0.5, 1.5);
                for _ in 0..rng.round(expected * unevenness) {
                    let party = self.party(member, routine, index, population, &mut rng);
                    if party.0 != member.number {
                        let is_work = index < self.style.work.len();
                        self.converse(member, party, routine, (day, is_work), &mut rng, calls);
                    }
                }
            }
        }
    }

    fn share_of_day(&self, hours: Hours, hour: u32, today: &mut Rng) -> f64 {
        let (start, length) = match hours {
            Hours::Waking => return self.market.hour_shares[hour as usize],
            Hours::Shift { start, length } => (start, length),
            Hours::Burst(length) => (today.below(DAY_HOURS - length), length),
        };
        f64::from((hour + DAY_HOURS - start) % DAY_HOURS < length) / f64::from(length)
    }

    /// The other end of one call of a member's routine, which has this `index` among them.
    fn party(
        &self,
        member: &Member,
        routine: &Routine,
        index: usize,
        population: &impl Population,
        rng: &mut Rng,
    ) -> (VertexId, Phone) {
        let is_common = matches!(routine.whom, Whom::Listed | Whom::Premium { .. });
        let mut list = if is_common { self.rng } else { member.rng }.of(!(index as u64));
        // The first on a list are called most.
        let mut entry = match routine.parties {
            Some(parties) => list.of((parties * rng.unit() * rng.unit().sqrt()) as u64),
            None => rng.fork(),
        };
        let number = match routine.whom {
            Whom::Members | Whom::Leader => {
                let place = if routine.whom == Whom::Leader { 0 } else { entry.below(self.members.len() as u32) };
                let other = &self.members[place as usize];
                return (other.number, other.phone);
            }
            Whom::Strangers | Whom::Listed if entry.chance(self.market.unlisted_strangers) => {
                numbers::unlisted(self.market.first_number, &mut entry)
            }
            Whom::Strangers | Whom::Listed => population.anyone(&mut entry),
            Whom::Acquaintances => population.acquaintance(list, &mut entry),
            Whom::Homeland => self.market.homeland(&mut list).number(&mut entry),
            Whom::Abroad | Whom::Premium { is_known: false } => Prefix::ordinary(&mut entry).number(&mut entry),
            Whom::Premium { is_known: true } => Prefix::costly(&mut entry).number(&mut entry),
        };
        (number, self.market.phone(number))
    }

    /// Adds one call, and perhaps the call that returns it.
    fn converse(
        &self,
        member: &Member,
        (other, others_phone): (VertexId, Phone),
        routine: &Routine,
        (day, is_in_role): (Day, bool),
        rng: &mut Rng,
        calls: &mut Vec<Call>,
    ) {
        let mut time = rng.below(HOUR_SECONDS);
        let mut talk = routine.talk;
        if !rng.chance(routine.incoming) {
            let fields = member.phone.call(talk, day, rng);
            calls.push(Call { src: member.number, dst: other, time, fields, is_in_role });
            if !rng.chance(routine.returned) {
                return;
            }
            time += rng.below(HOUR_SECONDS - time);
            talk = Talk { texts: talk.texts, seconds: routine.returned_seconds, ..self.market.talk };
        }
        let fields = others_phone.call(talk, day, rng);
        calls.push(Call { src: other, dst: member.number, time, fields, is_in_role: false });
    }
}

/// The phone of the member at one place in a crew of some size. `equipment` is the same for all of them.
fn equip(market: &Market, style: &Style, number: VertexId, [place, size]: [u32; 2], mut equipment: Rng) -> Phone {
    if style.origin != Origin::Customer {
        return Phone::UNKNOWN;
    }
    let mut phone = market.customers_phone(number);
    let mut own = equipment.of(number);
    if let Some(Sharing { handsets_per_sim, sims_per_handset }) = style.handsets {
        let each = handsets_per_sim.max(1.0);
        let spacing = if sims_per_handset > 1.0 { each / sims_per_handset } else { each.ceil() };
        phone.handsets = Handsets::Pooled {
            pool: equipment.fork(),
            size: (f64::from(size) * spacing).max(each).ceil() as u32,
            first: (f64::from(place) * spacing) as u32,
            count: own.round(each),
        };
    }
    if let Some(cells) = style.cells {
        phone.first_cell = market.any_cell(&mut equipment);
        phone.cells = own.round(cells);
    }
    phone
}
