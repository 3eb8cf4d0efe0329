//! The way in: one model's base graph, stream and readers.

use std::sync::Arc;

use tidewater_model::{Edge, VertexId};

use crate::cell::Contents;
use crate::contacts::{Contact, Contacts};
use crate::people::{FIRST_DAY, Moment, Person};
use crate::rings::Rings;
use crate::rng::{Purpose, Rng};
use crate::timetable::{BASE_DAYS, Timetable};
use crate::{Changes, InvalidWorkload, Model, Share, Stream, Traffic};

/// The population that a [`Model`] describes. It takes about a megabyte at any size, and clones share that.
#[derive(Clone)]
pub struct World {
    model: Model,
    pub(crate) contacts: Arc<Contacts>,
    pub(crate) rings: Arc<Rings>,
    /// Only with a window.
    pub(crate) timetable: Option<Timetable>,
}

impl World {
    /// Lays out the towns and hubs.
    pub fn new(model: Model) -> Result<Self, InvalidWorkload> {
        model.check()?;
        Ok(Self {
            model,
            contacts: Arc::new(Contacts::new(&model)),
            rings: Arc::new(Rings::new(&model)),
            timetable: Timetable::new(&model),
        })
    }

    /// What it was made from.
    pub fn model(&self) -> &Model {
        &self.model
    }

    /// About how many edges the graph has at any time.
    pub fn edges_estimate(&self) -> u64 {
        (f64::from(self.model.subscribers) * if self.model.sparse { 1.94 } else { 7.5 } * self.contacts.habits.contacts)
            as u64
    }

    /// One slice of the graph before the stream. No edge appears twice, in this slice or in another.
    /// But with a window, an edge has a row for each day on which it was called, and those rows follow each other.
    pub fn base(&self, slice: Share) -> impl Iterator<Item = Edge> + Send + use<> {
        self.base_of(slice.of(self.model.subscribers))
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
        let mut contents = Contents::default();
        for ring in slice.of(self.model.subscribers).filter_map(|person| self.rings.in_cell(person, self.start().day)) {
            contents.edges.clear();
            self.rings.fill(ring, &self.contacts, &mut contents);
        }
        contents.flags
    }

    /// One substream of the endless changes to the base graph, with no clock. Substreams may run at any pace against
    /// each other.
    pub fn changes(&self, substream: Share) -> Changes {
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

    /// The planted truth: the fraud ring that a number belongs to whenever it is in the graph.
    pub fn ring_of(&self, number: VertexId) -> Option<u64> {
        self.rings.of_member(&self.contacts, number)
    }
}
