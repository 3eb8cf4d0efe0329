//! When an edge's calls were made, as exactly as the window needs to know.

use serde::{Deserialize, Serialize};
use tidewater_model::{Edge, Time, VertexId, Window};

/// Without a window, calls are dated to so many seconds.
pub const MINUTE: Time = 60;

/// The calls of one edge, as its caller keeps them. The default has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimedWeight {
    /// Without a window: their weight, and the minute of the latest.
    #[allow(missing_docs)]
    Total { weight: u32, minute: u32 },
    /// With one: the weight that ends at each of the caller's next ticks. It is a ring, indexed by the tick's number,
    /// so nothing in it changes as time passes, until some of its calls end.
    ByTick([u32; Window::TICKS]),
}

impl Default for TimedWeight {
    #[inline]
    fn default() -> Self {
        Self::Total { weight: 0, minute: 0 }
    }
}

impl TimedWeight {
    /// The calls of a ring, which may be empty.
    pub fn by_tick(ring: [u32; Window::TICKS]) -> Self {
        if ring == [0; Window::TICKS] { Self::default() } else { Self::ByTick(ring) }
    }

    /// The weight of all of them.
    #[inline]
    pub fn weight(self) -> u32 {
        match self {
            Self::Total { weight, .. } => weight,
            Self::ByTick(ring) => ring.into_iter().fold(0, u32::saturating_add),
        }
    }
}

/// The window, if there is one, and stream time. They give a [`TimedWeight`] its meaning.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct Clock {
    pub window: Option<Window>,
    pub now: Time,
}

impl Clock {
    /// Whether these calls count, or have ended already.
    #[inline]
    pub fn counts(self, calls: Edge) -> bool {
        self.window.is_none_or(|window| window.counts(calls.src, calls.time, self.now))
    }

    /// Adds calls that [count](Clock::counts), and are no later than stream time.
    #[inline]
    pub fn add(self, made: TimedWeight, calls: Edge) -> TimedWeight {
        let Some(window) = self.window else {
            let latest = if let TimedWeight::Total { minute, .. } = made { minute } else { 0 };
            let weight = made.weight().saturating_add(calls.weight);
            return TimedWeight::Total { weight, minute: latest.max(calls.time / MINUTE) };
        };
        let mut ring = if let TimedWeight::ByTick(ring) = made { ring } else { Default::default() };
        let weight = &mut ring[index(window.last_tick(calls.src, calls.time))];
        *weight = weight.saturating_add(calls.weight);
        TimedWeight::ByTick(ring)
    }

    /// The weight that ends at each tick, with the earliest time that has that end. Without a window it is all one.
    pub fn calls(self, caller: VertexId, made: TimedWeight) -> Vec<(u32, Time)> {
        let (TimedWeight::ByTick(ring), Some(window)) = (made, self.window) else {
            return Vec::from_iter(self.latest(caller, made).map(|time| (made.weight(), time)));
        };
        let next = window.next_tick(caller, self.now.into());
        let ticks = (next..next + Window::TICKS as u64).filter(|&tick| ring[index(tick)] > 0);
        ticks.map(|tick| (ring[index(tick)], window.earliest_call(caller, tick))).collect()
    }

    /// The time of the latest call, rounded down to a minute, or to the earliest time that has the same end.
    pub fn latest(self, caller: VertexId, made: TimedWeight) -> Option<Time> {
        match made {
            TimedWeight::Total { weight, minute } => (weight > 0).then(|| minute.saturating_mul(MINUTE)),
            TimedWeight::ByTick(ring) => {
                let window = self.window?;
                let next = window.next_tick(caller, self.now.into());
                let last = (next..next + Window::TICKS as u64).rfind(|&tick| ring[index(tick)] > 0)?;
                Some(window.earliest_call(caller, last))
            }
        }
    }
}

#[inline]
fn index(tick: u64) -> usize {
    (tick % Window::TICKS as u64) as usize
}
