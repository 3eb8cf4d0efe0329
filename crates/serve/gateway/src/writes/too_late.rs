//! Calls that come too late for any rule on `recent`: they count in the window, but ended over an hour before stream time.

use std::sync::atomic::{AtomicU32, Ordering};

use tidewater_model::{Batch, Change, Edge, Fields, RecentCall, Time};
use tidewater_programs::{Counters, RecentActivity};

use crate::cluster::Cluster;

/// The latest call that this gateway has logged. No superstep may have shown it yet, and it has moved stream time.
#[derive(Default)]
pub struct LatestCall(AtomicU32);

/// When the calls of one write stop being recent.
#[derive(Default)]
pub struct RecentEnds {
    latest_call: Time,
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
            found.latest_call = found.latest_call.max(call.time);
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
}

impl LatestCall {
    /// Takes note of a write that has been logged, and counts its calls that are too late.
    pub fn count_too_late(&self, cluster: &Cluster, write: &RecentEnds) -> u64 {
        let logged = self.0.fetch_max(write.latest_call, Ordering::Relaxed).max(write.latest_call);
        if write.ends.is_empty() || !RecentEnds::are_wanted(cluster) {
            return 0;
        }
        let stream_time = cluster.latest().map_or(0, |latest| latest.value.stream_time.time).max(logged);
        write.ends.iter().filter(|&&end| end <= stream_time).count() as u64
    }
}
