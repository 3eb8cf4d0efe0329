//! The time that writers put on their calls.
//!
//! It follows the real time, but never runs more than a second ahead of a batch that is still under way. So whenever
//! the cluster first applies a batch, stream time is known to within that second, unless full memory has moved it on.

use std::time::Instant;

use tidewater_model::Time;

pub struct Clock {
    origin: (Instant, Time),
    now: Time,
    /// The time of each writer's latest batch.
    under_way: Vec<Time>,
}

impl Clock {
    pub fn new(now: Time, writers: usize) -> Self {
        Self { origin: (Instant::now(), now), now, under_way: vec![now; writers] }
    }

    /// The time for a writer's next batch. Its last one must have been acknowledged.
    pub fn next(&mut self, writer: usize) -> Time {
        let real = self.origin.1 + self.origin.0.elapsed().as_secs() as Time;
        self.under_way[writer] = self.now;
        if self.now < real && self.under_way.iter().all(|&time| time == self.now) {
            self.now += 1;
            self.under_way[writer] = self.now;
        }
        self.now
    }
}
