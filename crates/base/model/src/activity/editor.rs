//! Adding calls to an activity, and taking out what has ended.

use std::ops::Range;

use super::links::{self, StoredLink};
use super::recent::PackedCall;
use super::{Activity, Bucket, RecentCall, Sections, varint};
use crate::{CallRecord, Fields, Time, Window};

/// Makes the bytes of activities. It keeps nothing but its buffers from one to the next. [`Activity`] has an example.
#[derive(Debug, Default)]
pub struct ActivityEditor {
    bytes: Vec<u8>,
    /// The new calls that count, each with the tick at which it ends.
    calls: Vec<(u64, CallRecord)>,
    links: Vec<StoredLink>,
    /// The new calls that are recent, each with the time until which it is.
    recent: Vec<(u64, RecentCall)>,
}

/// An activity after an edit.
#[derive(Debug)]
pub struct Edited<'a> {
    /// Its packed form.
    pub bytes: &'a [u8],
    /// A stretch of the old bytes with which the new ones end. For a busy caller that is nearly all of them.
    pub kept_tail: Range<usize>,
}

impl ActivityEditor {
    /// The activity at stream time `now`, with more of its caller's calls, none of which is later than that.
    pub fn edit(&mut self, old: Activity<'_>, now: Time, calls: &[CallRecord]) -> Edited<'_> {
        self.edit_after(&[], old, now, calls)
    }

    /// The same, with a packed [note](crate::MarkNote) in front of the old bytes and of the new.
    pub fn edit_after(&mut self, note: &[u8], old: Activity<'_>, now: Time, calls: &[CallRecord]) -> Edited<'_> {
        let sections = old.sections();
        let next_tick = old.window.next_tick(old.caller, now.into());
        let ticks = next_tick..next_tick + Window::TICKS as u64;
        let with_ticks = calls.iter().map(|&call| (old.window.last_tick(old.caller, call.time), call));
        self.calls.clear();
        self.calls.extend(with_ticks.filter(|(tick, _)| ticks.contains(tick)));
        self.bytes.clear();
        self.bytes.extend_from_slice(note);

        let old_ticks = ticks.filter(|&tick| !sections.bucket(tick).is_empty());
        let used_ticks = old_ticks.chain(self.calls.iter().map(|&(tick, _)| tick));
        let used = used_ticks.fold(0_u8, |bits, tick| bits | 1 << (tick - next_tick));
        if used == 0 {
            return Edited { bytes: &self.bytes, kept_tail: 0..0 };
        }
        let first_tick = next_tick + u64::from(used.trailing_zeros());
        varint::put(&mut self.bytes, first_tick);
        self.bytes.push(used >> used.trailing_zeros());
        for offset in (0..Window::TICKS as u64).filter(|offset| used >> offset & 1 == 1) {
            self.put_bucket(sections.bucket(next_tick + offset), next_tick + offset);
        }
        let handsets = links::unpack(sections.handsets, sections.first_tick);
        self.put_links(handsets, first_tick, Activity::HANDSETS_MAX, |fields| fields.imei);
        let cells = links::unpack(sections.cells, sections.first_tick);
        self.put_links(cells, first_tick, Activity::CELLS_MAX, |fields| fields.cell);

        let kept = self.put_recent(old, sections.recent, now);
        let start = note.len() + old.bytes.len() - size_of_val(sections.recent);
        let offset = |index: usize| start + index * size_of::<PackedCall>();
        Edited { bytes: &self.bytes, kept_tail: offset(kept.start)..offset(kept.end) }
    }

    #[inline]
    fn put_bucket(&mut self, old: &[u8], tick: u64) {
        let mut calls = self.calls.iter().filter(|&&(its_tick, _)| its_tick == tick).peekable();
        varint::put_section(&mut self.bytes, |bytes| {
            if calls.peek().is_none() {
                return bytes.extend_from_slice(old);
            }
            let mut bucket = Bucket::unpack(old);
            calls.for_each(|&(_, call)| bucket.add(call));
            bucket.pack(bytes);
        });
    }

    fn put_links(
        &mut self,
        old: impl Iterator<Item = StoredLink>,
        first_tick: u64,
        links_max: usize,
        value: impl Fn(Fields) -> u64,
    ) {
        self.links.clear();
        self.links.extend(old.filter(|link| link.tick >= first_tick).take(links_max));
        let uses = self.calls.iter().map(|&(tick, call)| StoredLink { tick, value: value(call.fields) });
        uses.filter(|used| used.value != 0).for_each(|used| links::add(&mut self.links, used, links_max));
        varint::put_section(&mut self.bytes, |bytes| links::pack(&self.links, first_tick, bytes));
    }

    /// Merges the new calls with the old ones. Returns the old ones that follow the last of the new.
    fn put_recent(&mut self, activity: Activity<'_>, old: &[PackedCall], now: Time) -> Range<usize> {
        let with_end = |call: RecentCall| (call.end(activity.caller, activity.window), call);
        let new = self.calls.iter().map(|&(_, call)| with_end(RecentCall::of(call)));
        self.recent.clear();
        self.recent.extend(new.filter(|&(end, _)| end > now.into()));
        self.recent.sort_unstable();

        let old = &old[..old.partition_point(|packed| with_end(RecentCall::unpack(packed)).0 > now.into())];
        let mut copied = 0;
        let mut room = Activity::RECENT_CALLS_MAX;
        for &new in self.recent.iter().rev() {
            let greater = old[copied..].partition_point(|packed| with_end(RecentCall::unpack(packed)) > new);
            if greater >= room {
                break;
            }
            self.bytes.extend_from_slice(old[copied..copied + greater].as_flattened());
            self.bytes.extend_from_slice(&new.1.pack());
            copied += greater;
            room -= greater + 1;
        }
        let kept = copied..old.len().min(copied + room);
        self.bytes.extend_from_slice(old[kept.clone()].as_flattened());
        kept
    }
}

impl<'a> Sections<'a> {
    #[inline]
    fn bucket(&self, tick: u64) -> &'a [u8] {
        self.buckets.get(tick.wrapping_sub(self.first_tick) as usize).copied().unwrap_or_default()
    }
}
