//! Calls that come too late for any rule on `recent`: they count in the window, but ended over an hour before stream time.

use tidewater_model::{Batch, Change, Edge, Fields, RecentCall, Time};
use tidewater_programs::{Counters, RecentActivity};

use crate::cluster::Cluster;

/// When the calls of one write stop being recent.
#[derive(Default)]
pub struct RecentEnds {
    ends: Vec<Time>,
}

impl RecentEnds {
    pub fn of_batch(is_wanted: bool, batch: &Batch) -> Self {
        let calls = batch.updates.iter().enumerate().filter_map(|(row, update)| match update.change {
            Change::Insert(call) => Some((call, batch.fields.get(row))),
            _ => None,
        });
        Self::of(is_wanted, calls)
    }

    /// Only a call with fields is ever recent.
    pub fn of(is_wanted: bool, calls: impl Iterator<Item = (Edge, Option<Fields>)>) -> Self {
        let mut found = Self::default();
        for (call, fields) in calls.take_while(|_| is_wanted).filter(|(call, _)| call.src != call.dst) {
            let lasts = fields.map(|fields| Time::from(fields.duration) + RecentCall::SECONDS);
            found.ends.extend(lasts.map(|lasts| call.time.saturating_add(lasts)));
        }
        found
    }

    /// Whether the cluster runs `recent`. Without it no rule reads recent calls.
    pub fn are_wanted(cluster: &Cluster) -> bool {
        // Before its first superstep the programs are not known, and the count is made in case.
        cluster.latest().is_none_or(|latest| latest.layout.program(RecentActivity::NAME).is_some())
    }

    /// How many are too late, if their record has left stream time here.
    pub fn count_too_late(&self, cluster: &Cluster, stream_time: Time) -> u64 {
        if self.ends.is_empty() || !Self::are_wanted(cluster) {
            return 0;
        }
        self.ends.iter().filter(|&&end| end <= stream_time).count() as u64
    }
}
