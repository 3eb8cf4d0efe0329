//! How far a cluster may have moved stream time by itself.
//!
//! It may do so only while it refuses inserts for want of memory, no faster than real time, and never past the present.

use std::collections::BTreeMap;

use tidewater_model::Time;

use crate::history::{BatchName, Micros};

const SECOND: i64 = 1_000_000;

pub struct Advance {
    /// The Unix time when the history began, rounded down.
    origin: Time,
    /// The most, in microseconds, by which a call's time was ahead of the history's clock when it was sent.
    offset: i64,
    /// When each writer's latest batch was first sent.
    sent: BTreeMap<usize, Micros>,
    /// From when until when each batch that was refused for want of memory was under way.
    refused: BTreeMap<BatchName, (Micros, Micros)>,
}

impl Advance {
    pub fn new(origin: Time, stream_time: Time) -> Self {
        Self { origin, offset: i64::from(stream_time) * SECOND, sent: BTreeMap::new(), refused: BTreeMap::new() }
    }

    pub fn sending(&mut self, name: BatchName, at: Micros, latest_call: Time) {
        self.sent.insert(name.writer, at);
        self.offset = self.offset.max(i64::from(latest_call) * SECOND - at as i64);
    }

    pub fn memory_full(&mut self, name: BatchName) {
        self.refused.extend(self.sent.get(&name.writer).map(|&from| (name, (from, Micros::MAX))));
    }

    pub fn sent(&mut self, name: BatchName, at: Micros) {
        self.refused.entry(name).and_modify(|(_, until)| *until = at);
    }

    /// The latest stream time that can have been logged by this moment without a call. It is 0 if none can.
    pub fn time_max(&self, at: Micros) -> Time {
        let begun = self.refused.values().filter(|&&(from, _)| from <= at);
        let Some(last) = begun.map(|&(_, until)| until.min(at) as i64).max() else { return 0 };
        let (at_real_speed, present) = (self.offset + last, (i64::from(self.origin) + 1) * SECOND + last);
        (at_real_speed.min(present) / SECOND).try_into().unwrap_or(Time::MAX)
    }
}
