//! An activity as plain lists, which is how the reference has it.

use super::links::{self, StoredLink};
use super::{Activity, Bucket, Link, RecentCall, varint};
use crate::{Forget, Time, VertexId, Window};

/// All that an [`Activity`] holds, in the orders in which that gives it. Handsets are in the forms in which they were
/// logged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct ActivityContents {
    pub buckets: Vec<(Time, Bucket)>,
    pub handsets: Vec<Link>,
    pub cells: Vec<Link>,
    pub recent: Vec<RecentCall>,
}

impl From<Activity<'_>> for ActivityContents {
    fn from(activity: Activity<'_>) -> Self {
        Self {
            buckets: activity.buckets().collect(),
            handsets: activity.kept_handsets().collect(),
            cells: activity.cells().collect(),
            recent: activity.recent().collect(),
        }
    }
}

impl ActivityContents {
    /// Leaves out the buckets that a forget drops, with their recent calls and the links that were last used in them.
    pub fn forget(&mut self, forget: Forget, window: Window) {
        self.buckets.retain(|&(time, _)| !forget.drops(time));
        self.handsets.retain(|link| !forget.drops(link.time));
        self.cells.retain(|link| !forget.drops(link.time));
        self.recent
            .retain(|call| !forget.drops(window.earliest_call(forget.id, window.last_tick(forget.id, call.time))));
    }

    /// The bytes that [`Activity::new`] takes.
    pub fn pack(&self, caller: VertexId, window: Window) -> Vec<u8> {
        let mut bytes = Vec::new();
        let tick = |time| window.last_tick(caller, time);
        let Some(first_tick) = self.buckets.first().map(|&(time, _)| tick(time)) else { return bytes };
        varint::put(&mut bytes, first_tick);
        bytes.push(self.buckets.iter().map(|&(time, _)| 1 << (tick(time) - first_tick)).sum());
        for (_, bucket) in &self.buckets {
            varint::put_section(&mut bytes, |bytes| bucket.pack(bytes));
        }
        for links in [&self.handsets, &self.cells] {
            let stored = links.iter().map(|link| StoredLink { tick: tick(link.time), value: link.value });
            varint::put_section(&mut bytes, |bytes| links::pack(&Vec::from_iter(stored), first_tick, bytes));
        }
        bytes.extend(self.recent.iter().flat_map(|call| call.pack()));
        bytes
    }
}
