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
    pub forgotten: Vec<(Time, u64)>,
}

impl From<Activity<'_>> for ActivityContents {
    fn from(activity: Activity<'_>) -> Self {
        Self {
            buckets: activity.buckets().collect(),
            handsets: activity.kept_handsets().collect(),
            cells: activity.cells().collect(),
            recent: activity.recent().collect(),
            forgotten: activity.forgotten().collect(),
        }
    }
}

impl ActivityContents {
    /// Leaves out the buckets that a forget drops, with their recent calls and the links that were last used in them.
    pub fn forget(&mut self, forget: Forget, window: Window) {
        self.buckets.retain(|&(time, _)| !forget.drops(time));
        self.forgotten.retain(|&(time, _)| !forget.drops(time));
        self.handsets.retain(|link| !forget.drops(link.time));
        self.cells.retain(|link| !forget.drops(link.time));
        self.recent
            .retain(|call| !forget.drops(window.earliest_call(forget.id, window.last_tick(forget.id, call.time))));
    }

    /// Takes note that a forget has taken so many calls from its edges at this time, if it has a bucket there.
    pub fn note_forgotten(&mut self, time: Time, calls: u64) {
        match self.forgotten.binary_search_by_key(&time, |&(time, _)| time) {
            Ok(at) => self.forgotten[at].1 = self.forgotten[at].1.saturating_add(calls),
            Err(at) if self.buckets.iter().any(|bucket| bucket.0 == time) => self.forgotten.insert(at, (time, calls)),
            Err(_) => {}
        }
    }

    /// The bytes that [`Activity::new`] takes.
    pub fn pack(&self, caller: VertexId, window: Window) -> Vec<u8> {
        let mut bytes = Vec::new();
        let tick = |time| window.last_tick(caller, time);
        let Some(first_tick) = self.buckets.first().map(|&(time, _)| tick(time)) else { return bytes };
        super::put_forgotten(&mut bytes, self.forgotten.iter().map(|&(time, calls)| (tick(time), calls)));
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
