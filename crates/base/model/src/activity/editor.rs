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
    /// Whether its buckets or links are other than they were.
    pub has_lasting_changed: bool,
    /// If not, it has the handsets that it had.
    pub may_have_other_handsets: bool,
    /// Its [`Activity::next_recent_end`], if that is other than it was.
    pub new_recent_end: Option<u64>,
}

impl<'a> Edited<'a> {
    /// Bytes that no editor has made. It says nothing of how their activity differs from another.
    pub fn whole(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            kept_tail: 0..0,
            has_lasting_changed: false,
            may_have_other_handsets: false,
            new_recent_end: None,
        }
    }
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
        let mut with_calls = 0_u8;
        self.calls.clear();
        for &call in calls {
            let tick = old.window.last_tick(old.caller, call.time);
            if (next_tick..next_tick + Window::TICKS as u64).contains(&tick) {
                with_calls |= 1 << (tick - next_tick);
                self.calls.push((tick, call));
            }
        }
        self.bytes.clear();
        self.bytes.extend_from_slice(note);

        let old_lasting = &old.bytes[..old.bytes.len() - size_of_val(sections.recent)];
        let used = sections.used_from(next_tick) | with_calls;
        let first_tick = next_tick + u64::from(used.trailing_zeros());
        if used == 0 {
            let had_any = !old.is_empty();
            return Edited {
                has_lasting_changed: had_any,
                may_have_other_handsets: had_any,
                ..Edited::whole(&self.bytes)
            };
        }
        let mut may_have_other_handsets = false;
        if with_calls == 0 && first_tick == sections.first_tick {
            self.bytes.extend_from_slice(old_lasting);
        } else {
            super::put_forgotten(
                &mut self.bytes,
                super::take_forgotten(sections.forgotten).filter(|&(tick, _)| tick >= next_tick),
            );
            self.put_buckets(&sections, next_tick, [used, with_calls]);
            let ticks = [sections.first_tick, first_tick];
            may_have_other_handsets = self.put_links(sections.handsets, ticks, Activity::HANDSETS_MAX, |it| it.imei);
            self.put_links(sections.cells, ticks, Activity::CELLS_MAX, |fields| fields.cell);
        }
        let recent_start = self.bytes.len();
        let kept = self.put_recent(old, sections.recent, now);

        let offset = |index: usize| note.len() + old_lasting.len() + index * size_of::<PackedCall>();
        let next_end = |packed: Option<_>| packed.map(|packed| RecentCall::unpack(packed).end(old.caller, old.window));
        let old_end = next_end(sections.recent.last());
        Edited {
            bytes: &self.bytes,
            kept_tail: offset(kept.start)..offset(kept.end),
            has_lasting_changed: self.bytes[note.len()..recent_start] != *old_lasting,
            may_have_other_handsets,
            new_recent_end: next_end(self.bytes[recent_start..].last_chunk()).filter(|&end| Some(end) != old_end),
        }
    }

    /// `used` and `with_calls` have a bit for each tick from `next_tick` on.
    #[inline]
    fn put_buckets(&mut self, sections: &Sections<'_>, next_tick: u64, [mut used, with_calls]: [u8; 2]) {
        varint::put(&mut self.bytes, next_tick + u64::from(used.trailing_zeros()));
        self.bytes.push(used >> used.trailing_zeros());
        while used != 0 {
            let tick = next_tick + u64::from(used.trailing_zeros());
            let (old, has_calls) = (sections.bucket(tick), with_calls >> used.trailing_zeros() & 1 == 1);
            used &= used - 1;
            varint::put_section(&mut self.bytes, |bytes| match self.calls[..] {
                _ if !has_calls => bytes.extend_from_slice(old),
                [(_, call)] if Bucket::repack_with(old, call, bytes).is_some() => {}
                _ => {
                    let mut bucket = Bucket::unpack(old);
                    self.calls
                        .iter()
                        .filter(|&&(its_tick, _)| its_tick == tick)
                        .for_each(|&(_, call)| bucket.add(call));
                    bucket.pack(bytes);
                }
            });
        }
    }

    /// The ticks are the first of the old activity and of the new. If it returns false, the values are the same.
    #[inline(always)]
    fn put_links(
        &mut self,
        old: &[u8],
        [old_first_tick, first_tick]: [u64; 2],
        links_max: usize,
        value: impl Fn(Fields) -> u64,
    ) -> bool {
        let Self { bytes, calls, links, .. } = self;
        let uses = calls.iter().map(|&(tick, call)| StoredLink { tick, value: value(call.fields) });
        let uses = uses.filter(|used| used.value != 0);
        let start = bytes.len();
        // Nearly every call is made from a handset and a cell that its caller has used before.
        if old_first_tick == first_tick {
            varint::put_section(bytes, |bytes| bytes.extend_from_slice(old));
            if uses.clone().all(|used| links::renew(&mut bytes[start + 1..], first_tick, used)) {
                return false;
            }
            bytes.truncate(start);
        }
        let mut has_other_values = uses.clone().next().is_some();
        links.clear();
        for link in links::unpack(old, old_first_tick) {
            match link.tick >= first_tick && links.len() < links_max {
                true => links.push(link),
                false => has_other_values = true,
            }
        }
        uses.for_each(|used| links::add(links, used, links_max));
        varint::put_section(bytes, |bytes| links::pack(links, first_tick, bytes));
        has_other_values
    }

    /// Merges the new calls with the old ones. Returns the old ones that follow the last of the new.
    fn put_recent(&mut self, activity: Activity<'_>, old: &[PackedCall], now: Time) -> Range<usize> {
        let with_end = |call: RecentCall| (call.end(activity.caller, activity.window), call);
        self.recent.clear();
        for &(_, call) in &self.calls {
            self.recent.extend(Some(with_end(RecentCall::of(call))).filter(|&(end, _)| end > now.into()));
        }
        self.recent.sort_unstable();

        let is_recent = |packed: &PackedCall| with_end(RecentCall::unpack(packed)).0 > now.into();
        let old = if old.last().is_none_or(is_recent) { old } else { &old[..old.partition_point(is_recent)] };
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
    /// A bit for each tick from this one on that has a bucket.
    #[inline]
    fn used_from(&self, tick: u64) -> u8 {
        let used = self.buckets.iter().rfold(0_u8, |bits, bucket| bits << 1 | u8::from(!bucket.is_empty()));
        let [earlier, later] = [tick.saturating_sub(self.first_tick), self.first_tick.saturating_sub(tick)];
        used.unbounded_shr(earlier.min(8) as u32).unbounded_shl(later.min(8) as u32)
    }

    #[inline]
    fn bucket(&self, tick: u64) -> &'a [u8] {
        self.buckets.get(tick.wrapping_sub(self.first_tick) as usize).copied().unwrap_or_default()
    }
}
