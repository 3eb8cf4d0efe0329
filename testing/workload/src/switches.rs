//! A world's calls with their fields, as its switches hand them over.
//!
//! Every cell is *polled* once an hour, in turn, for the calls of its last hour, and some cells' switches are up to an
//! hour behind. So the latest time rises steadily, and records come up to two hours out of order. A cell's contacts call
//! in only a few hours of a day, which one hash tells, so most polls cost next to nothing.

use std::iter::StepBy;
use std::ops::Range;
use std::sync::Arc;

use tidewater_model::{Change, Fields, Time, VertexId};

use crate::calls::{
    Call, Crew, DAY_HOURS, DAY_SECONDS, HOUR_SECONDS, MEMBERS_MAX, Market, Population, Role, foreign_member_index,
};
use crate::cell::Contents;
use crate::contacts::{Contact, Contacts};
use crate::people::{Day, Moment, Person, Special, WEEK};
use crate::rng::{Purpose, Rng};
use crate::series::Series;
use crate::timetable::{BASE_DAYS, Timetable};
use crate::{CallFields, Model, Share, World};

const SUBSCRIBERS_PER_CREW: u32 = 800;
/// In so many hours of a day, at most, do one cell's contacts call.
const SESSIONS: usize = 2;
const SLOW_SWITCH_SHARE: f64 = 0.1;
const SWITCH_LAG_SECONDS_MAX: f64 = 3_400.0;
/// One poll's calls all touch one person, which would flatter an incremental engine. So this many are shuffled together,
const SHUFFLED_CALLS: usize = 1 << 15;
/// unless that takes more than this part of an hour's polls.
const SHUFFLES_PER_HOUR_MIN: usize = 32;

/// What a world with fields has besides its contacts.
pub(crate) struct Switches {
    pub market: Market,
    contacts: Arc<Contacts>,
    timetable: Timetable,
    crews: Series,
    subscribers: u32,
    time_zones: u32,
    rng: Rng,
}

/// A world's people on the day when a crew formed. A crew recruits none of them, since only numbers of its own keep its
/// edges out of every other cell.
struct Residents<'a> {
    switches: &'a Switches,
    then: Moment,
}

impl Population for Residents<'_> {
    fn new_number(&self, index: u64) -> VertexId {
        self.switches.contacts.people.special_number(Special::Other, FIRST_MEMBER + index)
    }

    fn recruit(&mut self, _: &mut Rng) -> Option<VertexId> {
        None
    }

    fn anyone(&self, rng: &mut Rng) -> VertexId {
        self.switches.contacts.people.number(rng.below(self.switches.subscribers), self.then.day)
    }

    fn acquaintance(&self, mut home: Rng, rng: &mut Rng) -> VertexId {
        let contacts = &self.switches.contacts;
        let address = contacts.geography.address(home.below(self.switches.subscribers));
        let person = contacts.acquaintance(&address, contacts.usual_kind(rng), self.then, rng);
        contacts.people.number(person, self.then.day)
    }
}

/// The first of [`Special::Other`] is the number that a flash crowd calls.
const FIRST_MEMBER: u64 = 1;

/// Room for a cell's contacts and edges.
#[derive(Default)]
pub(crate) struct Scratch {
    contacts: [Vec<Contact>; 2],
    contents: Contents,
    /// The cell that they are of.
    filled: Option<(Person, Moment)>,
}

impl Switches {
    pub fn new(model: &Model, fields: CallFields, contacts: Arc<Contacts>, timetable: Timetable) -> Self {
        let rng = Rng::new(model.seed, Purpose::Crews);
        Self {
            market: Market::new(model.subscribers, model.seed, model.varied, fields.camouflage),
            contacts,
            timetable,
            crews: Series::new(model, SUBSCRIBERS_PER_CREW, rng.of(0)),
            subscribers: model.subscribers,
            time_zones: fields.time_zones,
            rng,
        }
    }

    pub fn role_of(&self, number: VertexId) -> Option<Role> {
        let domestic = || self.contacts.people.special_index(Special::Other, number)?.checked_sub(FIRST_MEMBER);
        Some(self.market.role(foreign_member_index(number).or_else(domestic)? / MEMBERS_MAX))
    }

    /// The flags of the crew that a cell holds on some day.
    pub fn flags(&self, person: Person, day: Day) -> Vec<VertexId> {
        self.crew(person, day).map_or_else(Vec::new, |(crew, _)| crew.flags().collect())
    }

    fn crew(&self, person: Person, day: Day) -> Option<(Crew<'_>, Residents<'_>)> {
        let id = self.crews.in_cell(person, day)?;
        let mut residents = Residents { switches: self, then: self.crews.formed(id) };
        Some((Crew::new(&self.market, id, WEEK, &mut residents, self.rng.of(1).of(id)), residents))
    }

    /// Adds a cell's calls in some hours of one day, which are counted in UTC.
    pub fn add_calls(
        &self,
        world: &World,
        (person, today): (Person, Moment),
        hours: Range<u32>,
        scratch: &mut Scratch,
        calls: &mut Vec<Call>,
    ) {
        let day = today.day;
        let midnight = self.midnight(person);
        let sessions = self.market.sessions(person.into(), day, 0);
        let sessions: [u32; SESSIONS] = std::array::from_fn(|session| (sessions[session] + midnight) % DAY_HOURS);
        if sessions.iter().any(|hour| hours.contains(hour)) {
            let follows = scratch.filled.replace((person, today)) == Some((person, Moment { day: day - 1, ..today }));
            world.fill(person, today, follows, &mut scratch.contacts, &mut scratch.contents);
            self.market.add_relatives(self.contacts.people.number(person, day), &mut scratch.contents.edges);
            for &edge in &scratch.contents.edges {
                for nth in 0..self.timetable.calls(edge, day) {
                    let mut rng = self.rng.of(edge.src).of(edge.dst).of(u64::from(day) << 32 | u64::from(nth));
                    let hour = rng.pick(&sessions);
                    if hours.contains(&hour) {
                        let time = self.time(person, day, hour, rng.below(HOUR_SECONDS));
                        let fields = self.market.fields(edge.src, edge.dst, day, &mut rng);
                        calls.push(Call { src: edge.src, dst: edge.dst, time, fields, is_in_role: false });
                    }
                }
            }
        }
        let Some((crew, residents)) = self.crew(person, day) else { return };
        for hour in hours {
            let first = calls.len();
            crew.add_calls(&residents, day, (hour + DAY_HOURS - midnight) % DAY_HOURS, calls);
            calls[first..].iter_mut().for_each(|call| call.time = self.time(person, day, hour, call.time));
        }
    }

    /// Neighbours share a time zone, and so most of somebody's contacts do.
    #[inline]
    fn midnight(&self, person: Person) -> u32 {
        let location = u64::from(self.contacts.people.first_location(person));
        (self.market.midnight + (location * u64::from(self.time_zones) / u64::from(self.subscribers)) as u32)
            % DAY_HOURS
    }

    /// The time of a call at some second of the hour that a cell reports when it is polled in this `hour`.
    fn time(&self, person: Person, day: Day, hour: u32, second: Time) -> Time {
        let slowness = (1.0 - self.rng.of(2).unit_of(person.into()) / SLOW_SWITCH_SHARE).max(0.0);
        self.before_poll(person, day, hour, f64::from(HOUR_SECONDS - second) + slowness * SWITCH_LAG_SECONDS_MAX)
    }

    fn before_poll(&self, person: Person, day: Day, hour: u32, seconds: f64) -> Time {
        let polled = (f64::from(hour) + f64::from(person) / f64::from(self.subscribers)) / f64::from(DAY_HOURS);
        self.timetable.time(day, polled - seconds / f64::from(DAY_SECONDS))
    }
}

/// One substream of calls and flags. It ends only if there are more substreams than people and this one has nobody.
pub(crate) struct Polls {
    world: World,
    switches: Arc<Switches>,
    cells: StepBy<Range<Person>>,
    /// The cells that have not had this hour's poll.
    waiting: StepBy<Range<Person>>,
    today: Moment,
    hour: u32,
    due: Vec<(Change, Option<Fields>)>,
    calls: Vec<Call>,
    scratch: Scratch,
    rng: Rng,
}

impl Polls {
    pub fn new(world: World, switches: Arc<Switches>, substream: Share) -> Self {
        let cells = substream.of(switches.subscribers);
        Self {
            waiting: cells.clone(),
            cells,
            today: Moment { day: BASE_DAYS.end, ..Moment::BASE },
            hour: 0,
            due: Vec::new(),
            calls: Vec::new(),
            scratch: Scratch::default(),
            rng: switches.rng.of(3).of(substream.index().into()),
            world,
            switches,
        }
    }

    /// From now on, this share of people call from where they have been relocated to.
    pub fn relocate(&mut self, share: f64) {
        self.today.relocated = share;
    }

    /// The time that the polls have reached.
    pub fn now(&self) -> Time {
        let person = self.waiting.clone().next().unwrap_or(self.switches.subscribers);
        self.switches.before_poll(person, self.today.day, self.hour, 0.0)
    }

    /// A private call that is made just now, outside any cell.
    pub fn call_now(&mut self, src: VertexId, dst: VertexId) -> Call {
        let time = self.now();
        let fields = self.switches.market.fields(src, dst, self.today.day, &mut self.rng);
        Call { src, dst, time, fields, is_in_role: false }
    }

    fn poll_next(&mut self) -> Option<()> {
        if self.waiting.len() == 0 {
            self.waiting = self.cells.clone();
            self.hour = (self.hour + 1) % DAY_HOURS;
            self.today.day += Day::from(self.hour == 0);
        }
        let person = self.waiting.next()?;
        let hours = self.hour..self.hour + 1;
        self.switches.add_calls(&self.world, (person, self.today), hours, &mut self.scratch, &mut self.calls);
        self.due.extend(self.calls.drain(..).map(|call| (Change::Insert(call.edge()), Some(call.fields))));
        if self.hour == person % DAY_HOURS {
            self.replace_flags(person);
        }
        Some(())
    }

    /// Queues the flags that have changed in a cell since yesterday. None changes twice, so their order is free.
    fn replace_flags(&mut self, person: Person) {
        let [old, new] = [self.today.day - 1, self.today.day].map(|day| self.world.flags_in_cell(person, day));
        let ended = old.iter().filter(|id| !new.contains(id)).map(|&id| Change::Unflag(id));
        let begun = new.iter().filter(|id| !old.contains(id)).map(|&id| Change::Flag(id));
        self.due.extend(ended.chain(begun).map(|change| (change, None)));
    }
}

impl Iterator for Polls {
    type Item = (Change, Option<Fields>);

    fn next(&mut self) -> Option<Self::Item> {
        while self.due.is_empty() {
            for _ in 0..(self.cells.len() / SHUFFLES_PER_HOUR_MIN).max(1) {
                self.poll_next()?;
                if self.due.len() >= SHUFFLED_CALLS {
                    break;
                }
            }
        }
        Some(self.due.swap_remove(self.rng.below(self.due.len() as u32) as usize))
    }
}
