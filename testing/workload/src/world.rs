//! The way in: one model's base graph, stream and readers.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_model::{Edge, Fields, Time, VertexId, Window};

use crate::calls::{Call, DAY_HOURS, Role};
use crate::cell::Contents;
use crate::contacts::{Contact, Contacts};
use crate::people::{Day, FIRST_DAY, Moment, Person};
use crate::rings::Rings;
use crate::rng::{Purpose, Rng};
use crate::switches::{Scratch, Switches};
use crate::timetable::{BASE_DAYS, Timetable};
use crate::{Changes, InvalidWorkload, Model, Share, Stream, Traffic};

/// For each subscriber, by crews and by relatives abroad.
const EDGES_ADDED_BY_FIELDS: f64 = 1.2;

/// The population that a [`Model`] describes. It takes about a megabyte at any size, and clones share that.
#[derive(Clone)]
pub struct World {
    model: Model,
    pub(crate) contacts: Arc<Contacts>,
    pub(crate) rings: Arc<Rings>,
    /// Only with a window.
    pub(crate) timetable: Option<Timetable>,
    /// Only with fields.
    pub(crate) switches: Option<Arc<Switches>>,
}

impl World {
    /// Lays out the towns and hubs.
    pub fn new(model: Model) -> Result<Self, InvalidWorkload> {
        model.check()?;
        let contacts = Arc::new(Contacts::new(&model));
        let timetable = Timetable::new(&model);
        let switches = |(fields, timetable)| Arc::new(Switches::new(&model, fields, contacts.clone(), timetable));
        let switches = model.fields.zip(timetable).map(switches);
        Ok(Self { model, contacts, rings: Arc::new(Rings::new(&model)), timetable, switches })
    }

    /// What it was made from.
    pub fn model(&self) -> &Model {
        &self.model
    }

    /// About how many edges the graph has at any time.
    pub fn edges_estimate(&self) -> u64 {
        let of_contacts = f64::from(self.model.subscribers) * if self.model.sparse { 1.94 } else { 7.5 };
        let of_crews = self.model.fields.map_or(0.0, |_| f64::from(self.model.subscribers) * EDGES_ADDED_BY_FIELDS);
        (of_contacts * self.contacts.habits.contacts + of_crews) as u64
    }

    /// One slice of the graph before the stream. No edge appears twice, in this slice or in another.
    /// But with a window, an edge has a row for each day on which it was called, and those rows follow each other.
    /// With fields, it has a row for each call.
    pub fn base(&self, slice: Share) -> impl Iterator<Item = Edge> + Send + use<> {
        self.base_inserts(slice).map(|(edge, _)| edge)
    }

    /// The same rows, with their fields if they have any.
    pub fn base_inserts(&self, slice: Share) -> impl Iterator<Item = (Edge, Option<Fields>)> + Send + use<> {
        let plain = self.base_of(slice.of(if self.switches.is_some() { 0 } else { self.model.subscribers }));
        plain.map(|edge| (edge, None)).chain(self.base_calls(slice).map(|call| (call.edge(), Some(call.fields))))
    }

    /// Those of the rows that have fields, which is all or none.
    pub fn base_calls(&self, slice: Share) -> impl Iterator<Item = Call> + Send + use<> {
        let world = self.clone();
        let mut scratch = Scratch::default();
        let of_cell = move |person| {
            let switches = world.switches.as_ref()?;
            let mut calls = Vec::new();
            for day in BASE_DAYS {
                let cell = (person, Moment { day, ..Moment::BASE });
                switches.add_calls(&world, cell, 0..DAY_HOURS, &mut scratch, &mut calls);
            }
            calls.sort_unstable();
            Some(calls)
        };
        slice.of(self.model.subscribers).map_while(of_cell).flatten()
    }

    /// With a window, a time that no call of the base graph is later than.
    pub fn base_end(&self) -> Option<Time> {
        Some(self.timetable?.time(BASE_DAYS.end, 0.0))
    }

    pub(crate) fn base_of<Cells: Iterator<Item = Person>>(
        &self,
        mut cells: Cells,
    ) -> impl Iterator<Item = Edge> + use<Cells> {
        let world = self.clone();
        let (mut contacts, mut contents, mut edges) = (Default::default(), Contents::default(), Vec::new());
        std::iter::from_fn(move || {
            while edges.is_empty() {
                let person = cells.next()?;
                let Some(timetable) = world.timetable else {
                    world.fill(person, Moment::BASE, false, &mut contacts, &mut contents);
                    edges.append(&mut contents.edges);
                    continue;
                };
                for day in BASE_DAYS {
                    world.fill(
                        person,
                        Moment { day, ..Moment::BASE },
                        day > BASE_DAYS.start,
                        &mut contacts,
                        &mut contents,
                    );
                    let time = timetable.time(day, f64::from(person) / f64::from(world.model.subscribers));
                    let calls =
                        contents.edges.iter().map(|&edge| Edge { weight: timetable.calls(edge, day), time, ..edge });
                    edges.extend(calls.filter(|calls| calls.weight > 0));
                }
                edges.sort_unstable();
            }
            edges.pop()
        })
    }

    /// Replaces `contents` with all that a cell holds. It is less work if `contacts` were last used for the day before.
    pub(crate) fn fill(
        &self,
        person: Person,
        moment: Moment,
        follows: bool,
        contacts: &mut [Vec<Contact>; 2],
        contents: &mut Contents,
    ) {
        contacts.reverse();
        let [today, yesterday] = contacts;
        self.contacts.draw(&mut self.contacts.caller(person), moment, if follows { yesterday } else { &[] }, today);
        contents.clear();
        today.iter().for_each(|contact| contents.add_contact(&self.contacts, person, contact));
        if let Some(ring) = self.rings.in_cell(person, moment.day) {
            self.rings.fill(ring, &self.contacts, contents);
        }
    }

    /// The state of the world as the stream starts.
    pub(crate) fn start(&self) -> Moment {
        Moment { day: if self.timetable.is_some() { BASE_DAYS.end - 1 } else { FIRST_DAY }, ..Moment::BASE }
    }

    /// One slice of the subscribers who are flagged before the stream.
    pub fn flags(&self, slice: Share) -> Vec<VertexId> {
        slice.of(self.model.subscribers).flat_map(|person| self.flags_in_cell(person, self.start().day)).collect()
    }

    pub(crate) fn flags_in_cell(&self, person: Person, day: Day) -> Vec<VertexId> {
        let mut contents = Contents::default();
        if let Some(ring) = self.rings.in_cell(person, day) {
            self.rings.fill(ring, &self.contacts, &mut contents);
        }
        if let Some(switches) = &self.switches {
            contents.flags.extend(switches.flags(person, day));
        }
        contents.flags
    }

    /// One substream of the endless changes to the base graph, with no clock. Substreams may run at any pace against
    /// each other. Calls with fields come only as a [stream](World::stream).
    pub fn changes(&self, substream: Share) -> Changes {
        assert!(self.switches.is_none(), "a change has no room for fields");
        Changes::new(self.clone(), substream)
    }

    /// One substream of the changes as switches send them: numbered, timed, and now and then late or twice.
    pub fn stream(&self, traffic: Traffic, substream: Share) -> Result<Stream, InvalidWorkload> {
        Stream::new(self, traffic, substream)
    }

    /// The subscribers that one of many analysts asks about. All share one Zipf order of popularity.
    pub fn reads(&self, reader: u32) -> impl Iterator<Item = VertexId> + Send + use<> {
        let (world, mut rng) = (self.clone(), Rng::new(self.model.seed, Purpose::Reads).of(reader.into()));
        std::iter::repeat_with(move || world.contacts.people.number(rng.zipf_rank(world.model.subscribers), FIRST_DAY))
    }

    /// The planted truth: the fraud ring or crew that a number belongs to whenever it is in the graph.
    pub fn ring_of(&self, number: VertexId) -> Option<u64> {
        if self.switches.is_some() {
            return self.role_of(number).filter(|role| role.trade.is_fraud()).map(|role| role.group);
        }
        self.rings.of_member(&self.contacts, number)
    }

    /// With fields, what a number does whenever it is in the graph.
    pub fn role_of(&self, number: VertexId) -> Option<Role> {
        let in_ring = || self.rings.of_member(&self.contacts, number).map(Role::in_ring);
        self.switches.as_ref()?.role_of(number).or_else(in_ring)
    }

    /// With fields, the roles in the window as the stream starts. A fraud that has not struck in it has none.
    pub fn base_roles(&self) -> BTreeMap<VertexId, Role> {
        let Some((window, now)) = self.model.window.map(Window::new).zip(self.base_end()) else {
            return BTreeMap::new();
        };
        let calls = self.base_calls(Share::WHOLE).filter(|call| window.counts(call.src, call.time, now));
        let mut roles = BTreeMap::new();
        for (id, has_struck) in calls.flat_map(|call| [(call.src, call.is_in_role), (call.dst, false)]) {
            roles.extend(self.role_of(id).filter(|role| role.counts(has_struck)).map(|role| (id, role)));
        }
        roles
    }
}
