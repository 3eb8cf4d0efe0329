//! What a partition stores about a vertex and each of its neighbours.

use serde::{Deserialize, Serialize};
use tidewater_model::{Calls, Rank, Time};

use crate::Slot;
use crate::lists::Item;

/// Who owns a vertex, and whether it is treated as a hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place(pub(crate) u16);

impl Place {
    /// The most workers that a cluster can have.
    pub const WORKERS_MAX: usize = 1 << 15;

    /// A place.
    pub fn new(owner: Rank, is_hub: bool) -> Self {
        assert!(owner < Self::WORKERS_MAX);
        Self((owner as u16) << 1 | u16::from(is_hub))
    }

    /// The worker that holds the vertex and its ties.
    #[inline]
    pub fn owner(self) -> Rank {
        usize::from(self.0 >> 1)
    }

    /// Whether the vertex has so many neighbours that it is spared their values.
    #[inline]
    pub fn is_hub(self) -> bool {
        self.0 & 1 == 1
    }
}

/// The two directed edges between a vertex and a neighbour. Both ends keep them, times included, so that each can
/// expire its own copy without a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// Their weights.
    pub calls: Calls,
    /// The time of the edge to the neighbour; 0 if there is none.
    pub made_at: Time,
    /// The time of the edge from the neighbour; 0 if there is none.
    pub received_at: Time,
}

impl Link {
    /// The same edges, as the neighbour sees them.
    pub fn reversed(self) -> Self {
        Self { calls: self.calls.reversed(), made_at: self.received_at, received_at: self.made_at }
    }

    /// Whether both edges are gone.
    pub fn is_empty(self) -> bool {
        self.calls == Calls::default()
    }

    /// With more calls to the neighbour. If the edge is already behind the horizon, it starts again from nothing.
    pub fn with_calls_made(self, weight: u32, time: Time, horizon: Option<Time>) -> Self {
        let live = horizon.map_or(self, |horizon| self.without_made_until(horizon));
        let calls = Calls { made: live.calls.made.saturating_add(weight), ..live.calls };
        Self { calls, made_at: live.made_at.max(time), ..live }
    }

    /// Without the edge to the neighbour.
    pub fn without_made(self) -> Self {
        Self { calls: Calls { made: 0, ..self.calls }, made_at: 0, ..self }
    }

    /// Without the edges whose time is at most `horizon`.
    pub fn after(self, horizon: Time) -> Self {
        self.without_made_until(horizon).reversed().without_made_until(horizon).reversed()
    }

    fn without_made_until(self, horizon: Time) -> Self {
        if self.made_at <= horizon { self.without_made() } else { self }
    }
}

/// One neighbour of an owned vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tie {
    /// The neighbour, owned or mirrored.
    pub other: Slot,
    /// The edges between the two.
    pub link: Link,
}

impl Item for Tie {
    #[inline]
    fn key(&self) -> Slot {
        self.other
    }

    #[inline]
    fn time(&self) -> Time {
        let Link { calls, made_at, received_at } = self.link;
        let made_at = if calls.made > 0 { made_at } else { Time::MAX };
        made_at.min(if calls.received > 0 { received_at } else { Time::MAX })
    }

    #[inline]
    fn counts(&self) -> [u32; 2] {
        [u32::from(self.link.calls.made > 0), u32::from(self.link.calls.received > 0)]
    }
}
