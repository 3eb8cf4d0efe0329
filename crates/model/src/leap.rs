//! What decides whether stream time may leap: what a gateway logs of the time, and what is remembered of the log.
//!
//! `docs/api.md` states the rule. The engine and the reference each implement it, and share only these types.

use serde::{Deserialize, Serialize};

use crate::{Edge, Fields, Position, Time};

/// Once so many calls wait, they are evidence enough for any leap.
pub const WAITING_CALLS_MAX: u64 = 30_000;

/// The most calls that a leap may end for each call that is as early.
pub const ENDED_CALLS_PER_EARLY_CALL: u64 = 10;

/// The most calls that a step of up to a [`stride`] may end for each call that is about as early.
pub const ENDED_CALLS_PER_NEAR_CALL: u64 = 100;

/// Calls are counted by so many slices of the window.
pub const SLICES_PER_WINDOW: Time = 70;

/// The seconds in one of those slices.
pub fn slice_length(window: Time) -> Time {
    window.div_ceil(SLICES_PER_WINDOW)
}

/// The longest move of stream time that is no leap: a tenth of the window.
pub fn stride(window: Time) -> Time {
    window.div_ceil(10)
}

/// What a gateway knew of the time when it logged a record. The inserts of a record without one never wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dating {
    /// The latest time that the gateway allowed an insert to have.
    pub time_max: Time,
    /// What `time_max` follows from.
    pub basis: TimeBasis,
    /// Who sent the record.
    pub sender: Sender,
}

impl Dating {
    /// Whether the record's calls need evidence for a leap. A stream that `is_live` has been at the present before, so
    /// it leaps no further than real time has gone.
    pub fn may_wait(self, is_live: bool) -> bool {
        self.sender == Sender::Writer && (!is_live || self.basis == TimeBasis::Unproven)
    }
}

/// What a gateway's limit on times follows from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeBasis {
    /// The present, on which the clocks agree.
    Present,
    /// A time that has passed, whichever of the clocks that differ is right.
    SurelyReached,
    /// A present by which most machines have outvoted the one that the cluster went by before.
    Unproven,
}

/// Who sent a dated record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    /// An ordinary writer, whose calls may have to wait.
    Writer,
    /// A declared import, which has checked its own dates.
    Importer,
    /// An operator who has confirmed the time. No call that is dated up to `time_max` waits any longer.
    Operator,
}

/// A leap that ended most of the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leap {
    /// The record that brought it about.
    pub position: Position,
    /// The stream time that it, or a later such leap, reached.
    pub time: Time,
}

/// All that the rule remembers of the log, as a checkpoint stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeapState {
    /// Whether stream time has ever been at the present.
    pub is_live: bool,
    /// How many calls have been applied in each recent seventieth of the window, by the number of that slice of time.
    pub calls_by_slice: Vec<(Time, u64)>,
    /// The calls that wait, earliest first.
    pub waiting: Vec<(Edge, Option<Fields>)>,
    /// The leap from before which the graph is kept.
    pub kept_leap: Option<Leap>,
}
