//! The way in: one model's base graph, stream and readers.

use std::sync::Arc;

use tidewater_model::{Edge, VertexId};

use crate::cell::Contents;
use crate::dice::{Dice, Purpose};
use crate::people::{FIRST_DAY, Moment, Person};
use crate::rings::Rings;
use crate::ties::Ties;
use crate::{Changes, InvalidWorkload, Model, Share, Stream, Traffic};

/// The population that a [`Model`] describes. It takes about a megabyte at any size, and clones share that.
#[derive(Clone)]
pub struct World {
    model: Model,
    pub(crate) ties: Arc<Ties>,
    pub(crate) rings: Arc<Rings>,
}

impl World {
    /// Lays out the towns and hubs.
    pub fn new(model: Model) -> Result<Self, InvalidWorkload> {
        model.check()?;
        Ok(Self { model, ties: Arc::new(Ties::new(&model)), rings: Arc::new(Rings::new(&model)) })
    }

    /// What it was made from.
    pub fn model(&self) -> &Model {
        &self.model
    }

    /// About how many edges the graph has at any time.
    pub fn edges_estimate(&self) -> u64 {
        (f64::from(self.model.subscribers) * if self.model.sparse { 1.94 } else { 7.5 }) as u64
    }

    /// One slice of the graph before the stream. No edge appears twice, in this slice or in another.
    pub fn base(&self, slice: Share) -> impl Iterator<Item = Edge> + Send + use<> {
        self.base_of(slice.of(self.model.subscribers))
    }

    pub(crate) fn base_of<Cells: Iterator<Item = Person>>(
        &self,
        mut cells: Cells,
    ) -> impl Iterator<Item = Edge> + use<Cells> {
        let world = self.clone();
        let (mut ties, mut contents) = (Vec::new(), Contents::default());
        std::iter::from_fn(move || {
            while contents.edges.is_empty() {
                let person = cells.next()?;
                contents.clear();
                world.ties.draw(&mut world.ties.caller(person), Moment::BASE, &[], &mut ties);
                ties.iter().for_each(|tie| contents.add_tie(&world.ties, person, tie));
                if let Some(ring) = world.rings.in_cell(person, FIRST_DAY) {
                    world.rings.fill(ring, &world.ties, &mut contents);
                }
            }
            contents.edges.pop()
        })
    }

    /// One slice of the subscribers who are flagged before the stream.
    pub fn flags(&self, slice: Share) -> Vec<VertexId> {
        let mut contents = Contents::default();
        for ring in slice.of(self.model.subscribers).filter_map(|person| self.rings.in_cell(person, FIRST_DAY)) {
            contents.edges.clear();
            self.rings.fill(ring, &self.ties, &mut contents);
        }
        contents.flags
    }

    /// One lane of the endless changes to the base graph, with no clock. Lanes may run at any pace against each other.
    pub fn changes(&self, lane: Share) -> Changes {
        Changes::new(self.clone(), lane)
    }

    /// One lane of the changes as switches send them: numbered, timed, and now and then late or twice.
    pub fn stream(&self, traffic: Traffic, lane: Share) -> Result<Stream, InvalidWorkload> {
        Stream::new(self, traffic, lane)
    }

    /// The subscribers that one of many analysts asks about. All share one Zipf order of popularity.
    pub fn reads(&self, reader: u32) -> impl Iterator<Item = VertexId> + Send + use<> {
        let (world, mut dice) = (self.clone(), Dice::new(self.model.seed, Purpose::Reads).of(reader.into()));
        std::iter::repeat_with(move || world.ties.people.number(dice.zipf_rank(world.model.subscribers), FIRST_DAY))
    }

    /// The planted truth: the fraud ring that a number belongs to whenever it is in the graph.
    pub fn ring_of(&self, number: VertexId) -> Option<u64> {
        Rings::of_member(&self.ties, number)
    }
}
