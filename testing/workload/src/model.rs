//! What a user chooses about the graph.

use std::ops::RangeInclusive;
use std::str::FromStr;

use tidewater_model::Time;

use crate::{Camouflage, Drift};

/// When every stream starts: the beginning of 2025. It is fixed so that a seed always gives the same bytes, and past
/// so that no cluster takes it for a bad clock.
pub const START_TIME: Time = 1_735_689_600;

/// The graph and how it changes. A *week* is the churn that redraws every contact once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Model {
    /// How many people there are. Hubs, robocallers and fraudsters add a quarter of a percent.
    pub subscribers: u32,
    /// Decides everything else.
    pub seed: u64,
    /// About 3 contacts a subscriber instead of 11, as in a short window of real calls.
    pub sparse: bool,
    /// Whether the seed also draws people's habits, several styles of fraud, and honest groups that look like it.
    /// Otherwise all seeds share their habits, and every ring is dense, has a flag and has little camouflage.
    pub varied: bool,
    /// The share of changes that are calls on live edges. The rest are half inserts and half expiries.
    pub repeats: f64,
    /// The share of people who move to another town in a week.
    pub movers: f64,
    /// How the communities themselves change.
    pub drift: Drift,
    /// The share of people who leave in a week, each replaced by a new number.
    pub joiners: f64,
    /// How many weeks a fraud ring lasts before another takes its place.
    pub ring_weeks: f64,
    /// The seconds of the cluster's window, if edges are to leave by that. Then a week of churn takes one window of
    /// stream time, every insert is one call, and `repeats` multiplies the calls by 1 / (1 - `repeats`).
    pub window: Option<Time>,
    /// Whether calls have fields, which needs a window. Crews of every [trade](crate::Trade) then add about 2% to the
    /// numbers.
    pub fields: Option<CallFields>,
}

/// What a user chooses about calls with fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallFields {
    /// That of every fraud. Without it, each style of fraud has its own.
    pub camouflage: Option<Camouflage>,
    /// Over how many time zones people are spread. A stream has a steady rate, so with few of them its nights pass
    /// quickly, and calls then leave the window many times as fast as they come. With 24 the load is level.
    pub time_zones: u32,
}

impl Model {
    /// The usual model at some size.
    pub const fn new(subscribers: u32, seed: u64) -> Self {
        Self {
            subscribers,
            seed,
            sparse: false,
            varied: false,
            repeats: 0.0,
            movers: 0.035,
            drift: Drift::NONE,
            joiners: 0.035,
            ring_weeks: 1.0,
            window: None,
            fields: None,
        }
    }

    pub(crate) fn check(&self) -> Result<(), InvalidWorkload> {
        within("the number of subscribers", self.subscribers.into(), 100.0..=2e9)?;
        within("the share of repeat calls", self.repeats, 0.0..=0.99)?;
        within("the share of movers", self.movers, 0.0..=1.0)?;
        within("the share of districts that move", self.drift.districts, 0.0..=1.0)?;
        within("the share of towns that merge or split", self.drift.mergers, 0.0..=1.0)?;
        within("the share of growth", self.drift.growth, 0.0..=0.5)?;
        within("the share of joiners", self.joiners, 0.0..=1.0)?;
        within("the window's seconds", self.window.unwrap_or(1).into(), 1.0..=1e8)?;
        if let Some(fields) = self.fields {
            within("the number of time zones", fields.time_zones.into(), 1.0..=24.0)?;
            self.window.ok_or(InvalidWorkload::FieldsWithoutWindow)?;
        }
        within("a ring's lifetime in weeks", self.ring_weeks, 0.1..=1e6)
    }
}

/// One of several parts that together make the whole: a slice of the base graph, or a substream.
/// Every edge and every flag belongs to exactly one part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    index: u32,
    count: u32,
}

impl Share {
    /// The only part of one.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Divides this part further.
    pub fn split(self, parts: u32) -> impl Iterator<Item = Self> {
        (0..parts).map(move |part| Self { index: self.index + part * self.count, count: self.count * parts })
    }

    /// Which part this is, from 0.
    pub fn index(self) -> u32 {
        self.index
    }

    /// How many parts there are.
    pub fn count(self) -> u32 {
        self.count
    }

    /// This part of `0..total`.
    pub(crate) fn of(self, total: u32) -> std::iter::StepBy<std::ops::Range<u32>> {
        (self.index..total).step_by(self.count as usize)
    }
}

impl FromStr for Share {
    type Err = InvalidWorkload;

    /// Reads `3/16`, the fourth part of sixteen.
    fn from_str(text: &str) -> Result<Self, InvalidWorkload> {
        let (index, count) = text.split_once('/').ok_or(InvalidWorkload::Share)?;
        match (index.parse::<u16>(), count.parse::<u16>()) {
            (Ok(index), Ok(count)) if index < count => Ok(Self { index: index.into(), count: count.into() }),
            _ => Err(InvalidWorkload::Share),
        }
    }
}

/// A choice that makes no workload.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum InvalidWorkload {
    #[error("{what} must be from {} to {}, not {value}", allowed.start(), allowed.end())]
    Range { what: &'static str, value: f64, allowed: RangeInclusive<f64> },
    #[error("write a slice as INDEX/COUNT, from 0/16 to 15/16 for example")]
    Share,
    #[error("write an episode as SIZE@START+LENGTH, with times in seconds: 5@20+10 for example")]
    Episode,
    #[error("the backgrounds are {0}")]
    Background(String),
    #[error("the levels of camouflage are none, some and careful")]
    Camouflage,
    #[error("calls with fields need a cluster with a window, such as --window 7d")]
    FieldsWithoutWindow,
}

pub(crate) fn within(what: &'static str, value: f64, allowed: RangeInclusive<f64>) -> Result<(), InvalidWorkload> {
    if allowed.contains(&value) { Ok(()) } else { Err(InvalidWorkload::Range { what, value, allowed }) }
}
