//! The changes to the graph: visit each cell in turn, move it on by a day, and say what is different.
//!
//! One visit's changes all touch one person. Sent together they would dirty the same few vertices, which would flatter
//! an incremental engine. So each is held back by a delay that depends only on its edge: that scatters a visit over a
//! few hundred thousand changes, and keeps the changes to any one edge in order.

use std::collections::VecDeque;
use std::iter::StepBy;
use std::ops::Range;

use tidewater_model::{Change, Edge, Time};

use crate::cell::Contents;
use crate::contacts::Contact;
use crate::people::{Moment, Person};
use crate::rng::{Purpose, Rng};
use crate::timetable::Timetable;
use crate::{START_TIME, Share, World};

const DELAYS_MAX: usize = 256;
const VISITS_PER_DELAY_MAX: f64 = 512.0;

/// One substream of changes. Every expiry is of a live edge, and every insert is of a new one unless it is a repeat
/// call. With a window there are only calls and flags. It ends only if there are more substreams than people and this
/// one has nobody.
pub struct Changes {
    world: World,
    substream: Share,
    /// The cells that have not had today's visit.
    waiting: StepBy<Range<Person>>,
    /// The state of those cells.
    yesterday: Moment,
    relocation: Option<Relocation>,
    visits_per_delay: usize,
    delayed: Delayed,
    due: std::vec::IntoIter<Change>,
    repeats: Rng,
    /// The cell last visited, before and after: its contacts, and what it held then and not at the other moment.
    contacts: [Vec<Contact>; 2],
    contents: [Contents; 2],
}

/// A round of visits that move no cell on, but show each where people have gone.
struct Relocation {
    share: f64,
    cells: std::iter::Chain<StepBy<Range<Person>>, std::iter::Take<StepBy<Range<Person>>>>,
}

impl Changes {
    pub(crate) fn new(world: World, substream: Share) -> Self {
        let model = *world.model();
        let waiting = substream.of(model.subscribers);
        // Twice the longest delay must be less than a day, so that a repeat call comes before its edge's expiry.
        let delays = (waiting.len() / 2).clamp(1, DELAYS_MAX);
        let visits_max = (VISITS_PER_DELAY_MAX * (1.0 - model.repeats)) as usize;
        let mut changes = Self {
            visits_per_delay: (waiting.len() / (2 * delays)).clamp(1, visits_max),
            delayed: Delayed {
                queues: vec![Vec::new(); 2 * delays].into(),
                rng: Rng::new(model.seed, Purpose::Delays),
            },
            due: Vec::new().into_iter(),
            repeats: Rng::new(model.seed, Purpose::Repeats).of(substream.index().into()),
            yesterday: world.start(),
            relocation: None,
            contacts: Default::default(),
            contents: Default::default(),
            world,
            substream,
            waiting,
        };
        changes.lead_in();
        changes
    }

    /// With a window, fills the queues with the calls that would have been held back as the base graph's last day
    /// ended. Otherwise the first calls would be sparse, and stream time would rush ahead and end many calls at once.
    fn lead_in(&mut self) {
        // The base graph has that day's own calls already.
        let Some(timetable) = self.world.timetable.map(Timetable::with_other_rng) else { return };
        let visits = self.delayed.queues.len() * self.visits_per_delay;
        let cells = self.waiting.clone().skip(self.waiting.len().saturating_sub(visits));
        for (person, count) in cells.zip(1_usize..) {
            self.call_for_a_day(person, self.yesterday, timetable);
            if count.is_multiple_of(self.visits_per_delay) {
                self.delayed.advance();
            }
        }
    }

    /// Relocates people, with all their contacts, until `share` of everyone has been. Ordinary churn waits meanwhile.
    /// Call it on every substream.
    pub fn relocate(&mut self, share: f64) {
        assert!(self.relocation.is_none(), "one relocation at a time");
        if self.world.timetable.is_some() {
            // They call from where they now are, and their old contacts fade from the window.
            self.yesterday.relocated = share;
            return;
        }
        let all = self.substream.of(self.world.model().subscribers);
        let visited = all.len() - self.waiting.len();
        self.relocation = Some(Relocation { share, cells: self.waiting.clone().chain(all.take(visited)) });
    }

    /// Whether a relocation still has cells to visit. Its last changes trail off among the ordinary ones that follow.
    pub fn is_relocating(&self) -> bool {
        self.relocation.is_some()
    }

    /// With a window, the time that the visits have reached.
    pub(crate) fn stream_time(&self) -> Option<Time> {
        let waiting = self.waiting.len() as f64 / self.substream.of(self.world.model().subscribers).len() as f64;
        Some(self.world.timetable?.time(self.yesterday.day + 1, 1.0 - waiting))
    }

    /// A part of the base graph that has every edge which the changes so far can have touched.
    pub(crate) fn base_visited(&self) -> impl Iterator<Item = Edge> + use<> {
        let all = self.substream.of(self.world.model().subscribers);
        let is_first_round = self.yesterday == Moment::BASE && self.relocation.is_none();
        let visited = all.len() - if is_first_round { self.waiting.len() } else { 0 };
        self.world.base_of(all.take(visited))
    }

    fn visit_next(&mut self) -> Option<()> {
        if let Some(relocation) = &mut self.relocation {
            if let Some(person) = relocation.cells.next() {
                let visited = self.waiting.clone().next().is_none_or(|first| person < first);
                let before = Moment { day: self.yesterday.day + u32::from(visited), ..self.yesterday };
                let after = Moment { relocated: relocation.share, ..before };
                self.visit(person, before, after);
                return Some(());
            }
            self.yesterday.relocated = relocation.share;
            self.relocation = None;
        }
        if self.waiting.len() == 0 {
            self.waiting = self.substream.of(self.world.model().subscribers);
            self.yesterday.day += 1;
        }
        let person = self.waiting.next()?;
        let today = Moment { day: self.yesterday.day + 1, ..self.yesterday };
        if let Some(timetable) = self.world.timetable {
            self.call_for_a_day(person, today, timetable);
            self.replace_flags(person, today);
        } else {
            let changes = self.visit(person, self.yesterday, today);
            self.call_again(person, changes);
        }
        Some(())
    }

    /// Queues a day's calls on all of a cell's edges.
    fn call_for_a_day(&mut self, person: Person, today: Moment, timetable: Timetable) {
        let [_, new] = &mut self.contents;
        self.world.fill(person, today, false, &mut self.contacts, new);
        for &edge in &new.edges {
            for _ in 0..timetable.calls(edge, today.day) {
                let wait = self.repeats.below(self.delayed.delays());
                self.delayed.push(Change::Insert(Edge { weight: 1, time: START_TIME, ..edge }), wait);
            }
        }
    }

    /// Queues the flags that change, if the cell whose calls were just queued has a new ring.
    fn replace_flags(&mut self, person: Person, today: Moment) {
        let (World { contacts, rings, .. }, [old, new]) = (&self.world, &mut self.contents);
        if let Some(ring) =
            rings.in_cell(person, today.day - 1).filter(|&it| rings.in_cell(person, today.day) != Some(it))
        {
            old.clear();
            rings.fill(ring, contacts, old);
            let flags =
                old.flags.iter().copied().map(Change::Unflag).chain(new.flags.iter().copied().map(Change::Flag));
            flags.for_each(|change| self.delayed.push(change, 0));
        }
    }

    /// Queues what differs in a cell between two moments, and says how many changes that was.
    fn visit(&mut self, person: Person, before: Moment, after: Moment) -> usize {
        let World { contacts, rings, .. } = &self.world;
        let mut caller = contacts.caller(person);
        let ring = [before, after].map(|moment| rings.in_cell(person, moment.day));
        let is_next_day = before.day != after.day;
        if is_next_day && !caller.redraws(after.day) && ring[0] == ring[1] {
            return 0;
        }
        let [old_contacts, new_contacts] = &mut self.contacts;
        contacts.draw(&mut caller, before, &[], old_contacts);
        contacts.draw(&mut caller, after, if is_next_day { old_contacts } else { &[] }, new_contacts);
        for (side, contents) in self.contents.iter_mut().enumerate() {
            contents.clear();
            for contact in self.contacts[side].iter().filter(|contact| !self.contacts[1 - side].contains(contact)) {
                contents.add_contact(contacts, person, contact);
            }
            if let Some(ring) = ring[side].filter(|_| ring[0] != ring[1]) {
                rings.fill(ring, contacts, contents);
            }
        }

        let [old, new] = &self.contents;
        let lacks = |contents: &Contents, edge: &Edge| {
            contents.edges.iter().all(|held| (held.src, held.dst) != (edge.src, edge.dst))
        };
        let expiries =
            old.edges.iter().filter(|edge| lacks(new, edge)).map(|&Edge { src, dst, .. }| Change::Expire { src, dst });
        let inserts = new
            .edges
            .iter()
            .filter(|edge| lacks(old, edge))
            .map(|&edge| Change::Insert(Edge { time: START_TIME, ..edge }));
        let flags = old.flags.iter().copied().map(Change::Unflag).chain(new.flags.iter().copied().map(Change::Flag));
        expiries.chain(inserts).chain(flags).map(|change| self.delayed.push(change, 0)).count()
    }

    /// Queues repeat calls on the contacts that the last visit left, at any time before the next.
    fn call_again(&mut self, person: Person, changes: usize) {
        let share = self.world.model().repeats;
        let [_, live] = &mut self.contents;
        let calls = self.repeats.round(changes as f64 * share / (1.0 - share));
        if calls == 0 || self.contacts[1].is_empty() {
            return;
        }
        live.clear();
        self.contacts[1].iter().for_each(|contact| live.add_contact(&self.world.contacts, person, contact));
        for _ in 0..calls {
            let edge = live.edges[self.repeats.below(live.edges.len() as u32) as usize];
            let wait = self.repeats.below(self.delayed.delays());
            self.delayed.push(Change::Insert(Edge { weight: 1, time: START_TIME, ..edge }), wait);
        }
    }
}

impl Iterator for Changes {
    type Item = Change;

    fn next(&mut self) -> Option<Change> {
        while self.due.len() == 0 {
            for _ in 0..self.visits_per_delay {
                self.visit_next()?;
            }
            self.due = self.delayed.advance().into_iter();
        }
        self.due.next()
    }
}

/// Changes by how soon they are due.
struct Delayed {
    queues: VecDeque<Vec<Change>>,
    rng: Rng,
}

impl Delayed {
    fn delays(&self) -> u32 {
        self.queues.len() as u32 / 2
    }

    fn push(&mut self, change: Change, extra_delay: u32) {
        let (src, dst) = change.ends();
        let delay = self.rng.of(src).of(dst).below(self.delays()) + extra_delay;
        self.queues[delay as usize].push(change);
    }

    fn advance(&mut self) -> Vec<Change> {
        let due = self.queues.pop_front().unwrap_or_default();
        self.queues.push_back(Vec::with_capacity(due.len() * 5 / 4));
        due
    }
}
