//! The state of the network: which directions are cut, slow or lossy just now.

use std::collections::BTreeMap;
use std::ops::{BitOr, Not};
use std::time::Duration;

use event_listener::Event;
use fastrand::Rng;
use parking_lot::Mutex;

const LATENCY_MICROSECONDS: std::ops::Range<u64> = 200..500;

/// A set of nodes and services.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Parties(u64);

impl Parties {
    pub(crate) const NONE: Self = Self(0);
    pub(crate) const UPDATES: Self = Self(1 << 63);
    pub(crate) const CONTROL: Self = Self(1 << 62);
    pub(crate) const STORE: Self = Self(1 << 61);
    pub(super) const NODES_MAX: usize = 61;

    pub(crate) fn node(number: usize) -> Self {
        assert!(number < Self::NODES_MAX);
        Self(1 << number)
    }

    pub(crate) fn nodes(numbers: impl IntoIterator<Item = usize>) -> Self {
        numbers.into_iter().map(Self::node).fold(Self::NONE, BitOr::bitor)
    }

    pub(crate) fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

impl BitOr for Parties {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Not for Parties {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

impl std::fmt::Debug for Parties {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.0.count_ones() > 48 {
            return write!(formatter, "all but {:?}", !*self);
        }
        let services = [(Self::UPDATES, "updates"), (Self::CONTROL, "control"), (Self::STORE, "store")];
        let nodes = (0..Self::NODES_MAX).filter(|&number| self.meets(Self::node(number)));
        let services = services.into_iter().filter(|(service, _)| self.meets(*service)).map(|(_, name)| name);
        formatter.debug_set().entries(nodes).entries(services).finish()
    }
}

/// What happens to traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    /// It waits, as it does in a TCP connection that outlives a partition.
    Hold,
    /// So many percent of it are lost, as they are when connections break.
    Lose(u8),
    /// It takes up to so many milliseconds longer.
    Delay(u64),
}

/// An effect on the traffic in one direction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Condition {
    pub from: Parties,
    pub to: Parties,
    pub effect: Effect,
}

#[derive(Default)]
pub(crate) struct LinkFaults {
    /// By a number that is unique among those in force.
    conditions: Mutex<BTreeMap<usize, Condition>>,
    cleared: Event,
}

impl LinkFaults {
    /// Returns the number by which to [lift](LinkFaults::lift) it.
    pub(crate) fn impose(&self, condition: Condition) -> usize {
        let mut conditions = self.conditions.lock();
        let number = conditions.last_key_value().map_or(0, |(last, _)| last + 1);
        conditions.insert(number, condition);
        number
    }

    pub(crate) fn lift(&self, number: usize) {
        self.conditions.lock().remove(&number);
        self.cleared.notify(usize::MAX);
    }

    pub(super) fn latency(&self, from: Parties, to: Parties, rng: &mut Rng) -> Duration {
        let usual = Duration::from_micros(rng.u64(LATENCY_MICROSECONDS));
        self.effects(from, to).into_iter().fold(usual, |latency, effect| match effect {
            Effect::Delay(most) => latency + Duration::from_micros(rng.u64(..most * 1000)),
            _ => latency,
        })
    }

    /// Waits while the way is blocked, and returns whether what waited is still there.
    pub(super) async fn passage(&self, from: Parties, to: Parties, mut rng: Rng) -> bool {
        while self.effects(from, to).contains(&Effect::Hold) {
            self.cleared.listen().await;
        }
        let loses = |effect| matches!(effect, Effect::Lose(percent) if rng.u8(..100) < percent);
        !self.effects(from, to).into_iter().any(loses)
    }

    fn effects(&self, from: Parties, to: Parties) -> Vec<Effect> {
        let applies = |condition: &&Condition| condition.from.meets(from) && condition.to.meets(to);
        self.conditions.lock().values().filter(applies).map(|condition| condition.effect).collect()
    }
}
