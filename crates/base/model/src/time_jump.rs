//! How earlier releases let stream time jump only on evidence: what their gateways logged of the time, and what is
//! remembered of their logs.
//!
//! It is frozen, since those logs must replay to the same graph. Today's gateways refuse a call that is out of
//! [`Bounds`](crate::Bounds) and log no [`Dating`] with a write, so nothing waits. `journal/leaps.md` has the old [`Rule`].

mod rule;

use serde::{Deserialize, Serialize};

pub use self::rule::Rule;
use crate::{Edge, Fields, Position, Time};

/// Once so many calls wait, they are evidence enough for any jump.
pub const WAITING_CALLS_MAX: u64 = 30_000;

/// The most calls that a move of stream time may end for each call that speaks for it,
pub const ENDED_CALLS_PER_CALL: u64 = 10;

/// and for each that came [in order](is_in_order), as those of a stream that has gone quiet do.
const ENDED_CALLS_PER_CALL_IN_ORDER: u64 = 100;

/// Calls are counted by so many slices of the window.
pub const SLICES_PER_WINDOW: Time = 70;

/// The seconds in one of those slices.
pub fn slice_length(window: Time) -> Time {
    window.div_ceil(SLICES_PER_WINDOW)
}

/// The longest move of stream time that is no jump: a tenth of the window.
pub fn stride(window: Time) -> Time {
    window.div_ceil(10)
}

/// How far ahead of the present those releases let a call be: a stride, up to an hour, and never all of the window.
pub fn released_lead_max(window: Time) -> Time {
    stride(window).min(window.saturating_sub(1)).min(3600)
}

/// Whether a call at `time` is dated within a stride of the one before it.
#[inline]
pub fn is_in_order(window: Time, previous: Time, time: Time) -> bool {
    time.abs_diff(previous) <= stride(window)
}

/// Whether a call at `time` shows that the stream had not reached the date of the one before it.
#[inline]
pub fn contradicts(window: Time, previous: Time, time: Time) -> bool {
    previous.saturating_sub(time) > stride(window)
}

/// The calls that are dated in some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// How many there are,
    pub calls: u64,
    /// and how many came [in order](is_in_order).
    pub in_order: u64,
}

impl std::ops::AddAssign for Count {
    fn add_assign(&mut self, other: Self) {
        self.calls += other.calls;
        self.in_order += other.in_order;
    }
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
    /// Whether a wrong date in the record could harm the graph. A stream that `is_live` has been at the present before, so
    /// it jumps no further than real time has gone.
    pub fn may_jump(self, is_live: bool) -> bool {
        !is_live || self.basis == TimeBasis::Unproven
    }

    /// Whether the record's calls need evidence for a time jump.
    pub fn may_wait(self, is_live: bool) -> bool {
        matches!(self.sender, Sender::Writer | Sender::ReleasedWriter) && self.may_jump(is_live)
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
    /// A writer, as earlier builds logged one.
    ReleasedWriter,
    /// Likewise any declared import.
    ReleasedImporter,
    /// Likewise an operator.
    ReleasedOperator,
    /// An ordinary writer, whose calls may have to wait.
    Writer,
    /// One whose dates have been checked, or are to be trusted.
    Importer,
    /// An operator who has confirmed the time. No call that is dated up to `time_max` waits any longer.
    Operator,
    /// A gateway that has seen how many edges the graph has, which bounds the [`Estimate`].
    Census {
        /// As of a superstep that had every record without a dating.
        edges: u32,
    },
}

impl Sender {
    /// Whether only earlier builds log it. Their rule holds until the log has a record from any other sender.
    pub fn is_released(self) -> bool {
        matches!(self, Self::ReleasedWriter | Self::ReleasedImporter | Self::ReleasedOperator)
    }
}

/// A jump that ended much of the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeJump {
    /// The record that brought it about.
    pub position: Position,
    /// The stream time that it, or a later such jump, reached.
    pub time: Time,
}

/// All that the rule remembers of the log, as a checkpoint stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeJumpState {
    /// Whether stream time has ever been at the present.
    pub is_live: bool,
    /// How many calls have been applied in each recent seventieth of the window, by the number of that slice of time.
    pub calls_by_slice: Vec<(Time, u64)>,
    /// The calls that wait, earliest first.
    pub waiting: Vec<(Edge, Option<Fields>)>,
    /// The jump from before which the graph was to be kept. The control log has that, so it is no longer read.
    pub kept_time_jump: Option<TimeJump>,
    /// From the first record on whose sender is not [released](Sender::is_released).
    pub support: Option<Support>,
}

/// What speaks for stream time, and for the dates of the calls that wait.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Support {
    /// The time of the last call in a batch.
    pub previous: Time,
    /// How many ended calls the waiting ones pay for: ten each, less one for each call that has counted since.
    pub evidence: u64,
    /// How many waiting calls count as having come since, once they are released: ten for each that [`contradicts`].
    pub doubt: u64,
    /// How many calls of each slice came [in order](is_in_order), whether they wait or not.
    pub in_order_by_slice: Vec<(Time, u64)>,
    /// This and the next two decided nothing of the graph, and are no longer read.
    pub counted: u64,
    #[allow(missing_docs)]
    pub kept_since: Option<Time>,
    #[allow(missing_docs)]
    pub named_time_jump: Option<(Position, u64)>,
    /// Until a [census](Sender::Census) has corrected it.
    pub estimate: Option<Estimate>,
}

/// The calls from before the log's first dated record, which nothing counted. They are taken to be spread over a window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    /// The slice of time with which that window ends.
    pub newest: Time,
    /// One for each id that had been seen, up to as many as can hold a time jump back.
    pub calls: u64,
}
