//! The changes as switches send them: on a clock, numbered, in bursts, and now and then late or twice.

use std::collections::BTreeMap;
use std::iter::{Peekable, StepBy};
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use tidewater_model::{Change, Edge, Fields, Time};

use crate::model::within;
use crate::people::{FIRST_DAY, Person, Special};
use crate::rng::{Purpose, Rng};
use crate::switches::Polls;
use crate::{Changes, InvalidWorkload, START_TIME, Share, World};

/// Ordinary bursts last this long and run at twice the mean rate.
const BURST_SECONDS: f64 = 0.25;
const RETRY_SECONDS_MEAN: f64 = 1.0;
const LATE_SECONDS_MEAN: f64 = 5.0;

/// How fast, and how unevenly, updates are sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Traffic {
    /// The mean updates a second of all substreams together, not counting retries and episodes.
    pub rate: f64,
    /// The share of the time that is spent in short bursts at twice the mean rate.
    pub bursts: f64,
    /// The share of updates that are sent twice.
    pub retries: f64,
    /// The share of records that arrive seconds after their time, and after records with higher numbers.
    pub late: f64,
    /// The rate is multiplied by the episode's size.
    pub surge: Option<Episode>,
    /// This share of everyone calls one new number, on top of the other traffic.
    pub flash_crowd: Option<Episode>,
    /// This share of everyone relocates with all their contacts. The rate rises to fit that into the episode.
    pub relocation: Option<Episode>,
}

impl Traffic {
    /// The usual traffic at some rate.
    pub const fn new(rate: f64) -> Self {
        Self { rate, bursts: 0.05, retries: 0.01, late: 0.01, surge: None, flash_crowd: None, relocation: None }
    }

    /// Says what is out of range, if anything is.
    pub fn check(&self) -> Result<(), InvalidWorkload> {
        let size = |episode: Option<Episode>| episode.map_or(1.0, |episode| episode.size);
        within("the rate", self.rate, 0.01..=1e9)?;
        within("the share of time in bursts", self.bursts, 0.0..=0.4)?;
        within("the share of retries", self.retries, 0.0..=1.0)?;
        within("the share of late records", self.late, 0.0..=0.5)?;
        within("a surge's factor", size(self.surge), 1.0..=1e3)?;
        within("a flash crowd's share", size(self.flash_crowd), 0.0..=1.0)?;
        within("a relocation's share", size(self.relocation), 0.0..=1.0)
    }
}

/// Something unusual that happens once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Episode {
    /// A factor or a share, depending on what happens.
    pub size: f64,
    /// When it starts, from the start of the stream.
    pub start_s: f64,
    /// How long it lasts.
    pub length_s: f64,
}

impl Episode {
    fn covers(&self, now_s: f64) -> bool {
        (self.start_s..self.start_s + self.length_s).contains(&now_s)
    }
}

impl FromStr for Episode {
    type Err = InvalidWorkload;

    /// Reads `5@20+10`: size 5, from second 20, for 10 seconds.
    fn from_str(text: &str) -> Result<Self, InvalidWorkload> {
        let parse = || {
            let (size, times) = text.split_once('@')?;
            let (start, length) = times.split_once('+')?;
            let episode =
                Self { size: size.parse().ok()?, start_s: start.parse().ok()?, length_s: length.parse().ok()? };
            ((0.0..1e9).contains(&episode.start_s) && (1e-3..1e9).contains(&episode.length_s)).then_some(episode)
        };
        parse().ok_or(InvalidWorkload::Episode)
    }
}

/// One row of the stream. Each substream is one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sent {
    /// When it is due, from the start of the stream.
    pub at: Duration,
    /// Its number in its substream.
    pub seq: u64,
    /// What it does.
    pub change: Change,
    /// An insert's fields, if the model has them.
    pub fields: Option<Fields>,
    /// When it happened. An insert's edge has the same time.
    pub time: Time,
    /// Whether it was sent before.
    pub is_retry: bool,
}

/// One substream of updates, in the order in which they are due.
///
/// ```
/// use tidewater_workload::{Model, Share, Traffic, World};
///
/// let world = World::new(Model::new(1_000, 42))?;
/// let stream = world.stream(Traffic::new(2_000.0), Share::WHOLE)?;
/// let first_second = Vec::from_iter(stream.take_while(|sent| sent.at.as_secs() < 1));
/// assert!((1_500..4_500).contains(&first_second.len()));
/// assert!(first_second.is_sorted_by_key(|sent| sent.at));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Stream {
    world: World,
    traffic: Traffic,
    substreams: f64,
    origin: Origin,
    /// When the next change is due.
    now_s: f64,
    next_seq: u64,
    has_relocated: bool,
    /// The people who have yet to join the flash crowd.
    crowd: Peekable<StepBy<Range<Person>>>,
    /// By when they are due.
    retries: BTreeMap<(Duration, u64), Sent>,
    /// The times of records that have a number but are stuck on the way, by when they come free.
    stuck: BTreeMap<(Duration, u64), Time>,
    /// The same in every substream, so that all burst together.
    bursts: Rng,
    rng: Rng,
}

/// Where a stream's updates come from, without fields and with them.
enum Origin {
    Changes(Changes),
    Polls(Polls),
}

impl Stream {
    pub(crate) fn new(world: &World, traffic: Traffic, substream: Share) -> Result<Self, InvalidWorkload> {
        traffic.check()?;
        let model = world.model();
        let crowd = traffic.flash_crowd.map_or(0.0, |crowd| crowd.size * f64::from(model.subscribers));
        Ok(Self {
            world: world.clone(),
            traffic,
            substreams: substream.count().into(),
            origin: match &world.switches {
                Some(switches) => Origin::Polls(Polls::new(world.clone(), switches.clone(), substream)),
                None => Origin::Changes(world.changes(substream)),
            },
            now_s: 0.0,
            next_seq: 0,
            has_relocated: false,
            crowd: substream.of(crowd as u32).peekable(),
            retries: BTreeMap::new(),
            stuck: BTreeMap::new(),
            bursts: Rng::new(model.seed, Purpose::Bursts),
            rng: Rng::new(model.seed, Purpose::Traffic).of(substream.index().into()),
        })
    }

    /// Changes the mean rate from here on.
    pub fn set_rate(&mut self, rate: f64) {
        assert!(rate > 0.0);
        self.traffic.rate = rate;
    }

    /// A part of the base graph that has every edge which this substream can have changed so far.
    /// It grows with the stream, and not with the graph. It is not for a model with fields.
    pub fn base_visited(&self) -> impl Iterator<Item = Edge> + use<> {
        let Origin::Changes(changes) = &self.origin else { panic!("polls visit every cell within the hour") };
        changes.base_visited()
    }

    /// Updates a second in all substreams, just now.
    fn rate(&self) -> f64 {
        let Traffic { rate, bursts, surge, relocation, .. } = self.traffic;
        let is_relocating = matches!(&self.origin, Origin::Changes(changes) if changes.is_relocating());
        if let Some(relocation) = relocation.filter(|_| is_relocating) {
            // An edge is replaced if either end leaves.
            let replaced = 1.0 - (1.0 - relocation.size).powi(2);
            return rate + 2.0 * replaced * self.world.edges_estimate() as f64 / relocation.length_s;
        }
        let bursting = self.bursts.of((self.now_s / BURST_SECONDS) as u64).chance(bursts);
        let unevenness = if bursting { 2.0 } else { (1.0 - 2.0 * bursts) / (1.0 - bursts) };
        rate * unevenness * surge.filter(|surge| surge.covers(self.now_s)).map_or(1.0, |surge| surge.size)
    }

    /// When the next member of the flash crowd calls.
    fn crowd_due_s(&mut self) -> Option<f64> {
        let (crowd, &person) = self.traffic.flash_crowd.zip(self.crowd.peek())?;
        let callers = crowd.size * f64::from(self.world.model().subscribers);
        Some(crowd.start_s + crowd.length_s * f64::from(person) / callers)
    }

    fn next_in_crowd(&mut self) -> Option<(Change, Option<Fields>)> {
        let people = &self.world.contacts.people;
        let (src, dst) = (people.number(self.crowd.next()?, FIRST_DAY), people.special_number(Special::Other, 0));
        if let Origin::Polls(polls) = &mut self.origin {
            let call = polls.call_now(src, dst);
            return Some((Change::Insert(call.edge()), Some(call.fields)));
        }
        Some((Change::Insert(Edge { src, dst, weight: 1, time: START_TIME }), None))
    }

    fn next_change(&mut self) -> Option<(Change, Option<Fields>)> {
        if let Some(relocation) = self.traffic.relocation.filter(|it| !self.has_relocated && it.start_s <= self.now_s) {
            match &mut self.origin {
                Origin::Changes(changes) => changes.relocate(relocation.size),
                Origin::Polls(polls) => polls.relocate(relocation.size),
            }
            self.has_relocated = true;
        }
        self.now_s += self.rng.exponential(self.substreams / self.rate());
        match &mut self.origin {
            Origin::Changes(changes) => Some((changes.next()?, None)),
            Origin::Polls(polls) => polls.next(),
        }
    }

    /// The number and time of the record that is sent next. Lateness changes only these, so expiries stay true.
    fn stamp(&mut self, at: Duration) -> (u64, Time) {
        let time = match &self.origin {
            Origin::Changes(changes) => {
                changes.stream_time().unwrap_or(START_TIME.saturating_add(at.as_secs() as Time))
            }
            Origin::Polls(polls) => polls.now(),
        };
        if self.rng.chance(self.traffic.late) {
            let free = at + Duration::from_secs_f64(self.rng.exponential(LATE_SECONDS_MEAN));
            self.stuck.insert((free, self.next_seq), time);
            self.next_seq += 1;
        }
        if let Some(stuck) = self.stuck.first_entry().filter(|stuck| stuck.key().0 <= at) {
            return (stuck.key().1, stuck.remove());
        }
        self.next_seq += 1;
        (self.next_seq - 1, time)
    }
}

impl Iterator for Stream {
    type Item = Sent;

    fn next(&mut self) -> Option<Sent> {
        let crowd_s = self.crowd_due_s().filter(|&due_s| due_s < self.now_s);
        let at = Duration::from_secs_f64(crowd_s.unwrap_or(self.now_s));
        if let Some(retry) = self.retries.first_entry().filter(|retry| retry.key().0 <= at) {
            return Some(retry.remove());
        }
        let (mut change, fields) = if crowd_s.is_some() { self.next_in_crowd() } else { self.next_change() }?;
        let (seq, mut time) = self.stamp(at);
        match &mut change {
            // A whole record has a time of its own, and is late already.
            Change::Insert(edge) if fields.is_some() => time = edge.time,
            Change::Insert(edge) => edge.time = time,
            _ => {}
        }
        let sent = Sent { at, seq, change, fields, time, is_retry: false };
        if self.rng.chance(self.traffic.retries) {
            let at = at + Duration::from_secs_f64(self.rng.exponential(RETRY_SECONDS_MEAN));
            self.retries.insert((at, seq), Sent { at, is_retry: true, ..sent });
        }
        Some(sent)
    }
}
