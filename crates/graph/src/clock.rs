//! When an edge's calls were made, as exactly as the window needs to know.

use serde::{Deserialize, Serialize};
use tidewater_model::{Edge, Time, VertexId, Window};

pub(crate) const MINUTE: Time = 60;

/// The calls of one edge, as its caller keeps them. The default has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Made {
    /// Without a window: their weight, and the minute of the latest.
    Total { weight: u32, minute: u32 },
    /// With one: the weight that ends at each of the caller's next turns. It is a ring, indexed by the turn's number,
    /// so nothing in it changes as time passes, until some of its calls end.
    ByTurn([u32; Window::TURNS]),
}

impl Default for Made {
    fn default() -> Self {
        Self::Total { weight: 0, minute: 0 }
    }
}

impl Made {
    pub(crate) fn by_turn(ring: [u32; Window::TURNS]) -> Self {
        if ring == [0; Window::TURNS] { Self::default() } else { Self::ByTurn(ring) }
    }

    #[inline]
    pub(crate) fn weight(self) -> u32 {
        match self {
            Self::Total { weight, .. } => weight,
            Self::ByTurn(ring) => ring.into_iter().fold(0, u32::saturating_add),
        }
    }

    /// Without the calls that end at these turns.
    #[inline]
    pub(crate) fn after_turns(self, turns: std::ops::Range<u64>) -> Self {
        let Self::ByTurn(mut ring) = self else { return self };
        turns.take(Window::TURNS).for_each(|turn| ring[index(turn)] = 0);
        Self::by_turn(ring)
    }
}

/// The window, if there is one, and stream time. They give a [`Made`] its meaning.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Clock {
    pub(crate) window: Option<Window>,
    pub(crate) now: Time,
}

impl Clock {
    /// Whether these calls count, or have ended already.
    #[inline]
    pub(crate) fn counts(self, calls: Edge) -> bool {
        self.window.is_none_or(|window| window.end(calls.src, calls.time) > self.now.into())
    }

    /// Adds calls that [count](Clock::counts), and are no later than stream time.
    #[inline]
    pub(crate) fn add(self, made: Made, calls: Edge) -> Made {
        let Some(window) = self.window else {
            let latest = if let Made::Total { minute, .. } = made { minute } else { 0 };
            let weight = made.weight().saturating_add(calls.weight);
            return Made::Total { weight, minute: latest.max(calls.time / MINUTE) };
        };
        let mut ring = if let Made::ByTurn(ring) = made { ring } else { Default::default() };
        let weight = &mut ring[index(window.last_turn(calls.src, calls.time))];
        *weight = weight.saturating_add(calls.weight);
        Made::ByTurn(ring)
    }

    /// The time of the latest call, rounded down to a minute, or to the earliest time that has the same end.
    pub(crate) fn latest(self, caller: VertexId, made: Made) -> Option<Time> {
        match made {
            Made::Total { weight, minute } => (weight > 0).then(|| minute.saturating_mul(MINUTE)),
            Made::ByTurn(ring) => {
                let window = self.window?;
                let next = window.next_turn(caller, self.now.into());
                let last = (next..next + Window::TURNS as u64).rfind(|&turn| ring[index(turn)] > 0)?;
                Some(window.earliest_call(caller, last))
            }
        }
    }
}

#[inline]
fn index(turn: u64) -> usize {
    (turn % Window::TURNS as u64) as usize
}
