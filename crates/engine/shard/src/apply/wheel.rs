//! When one lane's vertices have to be looked at, as stream time passes. Expiry needs no other index.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use itertools::iproduct;
use tidewater_lanes::{Checked, Layout, Slot, ensure_parity};
use tidewater_model::hash::Map;
use tidewater_model::{Time, VertexId, Window};

/// A page has up to so many lists for so many slots. So a list has 64 to 128 entries on average, whatever the window and
/// however large the lane, and a vertex that leaves can search its own.
const PAGE_LISTS_MAX: Time = 1 << 12;
const PAGE_SLOTS: usize = 1 << 18;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Entry {
    slot: Slot,
    /// Its second's place in its spoke. In a step of over twelve days, neighbouring seconds share one.
    offset: u8,
}

/// A timing wheel of the owned slots, by the second of each step at which they have their tick.
pub(super) struct Wheel {
    window: Window,
    layout: Layout,
    /// In a long step, neighbouring seconds share a spoke. In a short one, a spoke has several lists in each page.
    seconds_per_spoke: Time,
    lists_per_spoke: usize,
    pages: Vec<Vec<Vec<Checked<Entry>>>>,
}

impl Wheel {
    pub(super) fn new(window: Window, layout: Layout) -> Self {
        let seconds_per_spoke = window.step().div_ceil(PAGE_LISTS_MAX);
        let lists_per_spoke = (PAGE_LISTS_MAX / window.step().div_ceil(seconds_per_spoke)) as usize;
        Self { window, layout, seconds_per_spoke, lists_per_spoke, pages: Vec::new() }
    }

    pub(super) fn insert(&mut self, slot: Slot, id: VertexId) {
        let (list, entry) = self.entry(slot, id);
        if list.len() == list.capacity() {
            list.reserve_exact(list.len() / 8 + 4);
        }
        list.push(entry);
    }

    pub(super) fn remove(&mut self, slot: Slot, id: VertexId) {
        let (list, entry) = self.entry(slot, id);
        let at = list.iter().position(|other| bytemuck::bytes_of(other) == bytemuck::bytes_of(&entry));
        ensure_parity(at.map(|at| list.swap_remove(at)).is_some());
        if list.is_empty() || list.capacity() > 2 * list.len() + 8 {
            list.shrink_to_fit();
        }
    }

    /// Each slot that has a tick as stream time goes from the start of `times` to its end, once however many it has.
    /// Where seconds share an offset, the others with that offset come too.
    pub(super) fn ticking(&self, times: Range<Time>) -> Vec<Slot> {
        let step = self.window.step();
        let ranges = if times.is_empty() {
            [None, None]
        } else {
            let [first, last] = [times.start + 1, times.end].map(|time| self.locate(time % step));
            let [lowest, highest] = [0, step - 1].map(|second| self.locate(second));
            match (times.len() < step as usize, (times.start + 1) % step <= times.end % step) {
                (true, true) => [Some(first..=last), None],
                (true, false) if last < first => [Some(first..=highest), Some(lowest..=last)],
                _ => [Some(lowest..=highest), None],
            }
        };
        let mut slots = Vec::new();
        for range in ranges.into_iter().flatten() {
            for (page, spoke) in iproduct!(&self.pages, range.start().0..=range.end().0) {
                let lists = &page[spoke * self.lists_per_spoke..][..self.lists_per_spoke];
                let entries = lists.iter().flatten().map(|entry| entry.get());
                slots.extend(entries.filter(|entry| range.contains(&(spoke, entry.offset))).map(|entry| entry.slot));
            }
        }
        slots
    }

    fn entry(&mut self, slot: Slot, id: VertexId) -> (&mut Vec<Checked<Entry>>, Checked<Entry>) {
        let ((spoke, offset), local) = (self.locate(self.window.phase(id)), self.layout.local(slot));
        while self.pages.len() <= local / PAGE_SLOTS {
            self.pages.push(vec![Vec::new(); PAGE_LISTS_MAX as usize]);
        }
        let list = spoke * self.lists_per_spoke + local % self.lists_per_spoke;
        (&mut self.pages[local / PAGE_SLOTS][list], Checked::new(Entry { slot, offset }))
    }

    /// The spoke and the offset of a second of the step.
    fn locate(&self, second: Time) -> (usize, u8) {
        let seconds_per_offset = self.seconds_per_spoke.div_ceil(1 << u8::BITS);
        ((second / self.seconds_per_spoke) as usize, (second % self.seconds_per_spoke / seconds_per_offset) as u8)
    }
}

/// The owned slots that have recent calls, by the second at which the next of those ends. It may list others too.
#[derive(Default)]
pub(super) struct RecentEnds {
    by_second: Map<Checked<Time>, Vec<Checked<Slot>>>,
    /// No earlier second has a list.
    first: Checked<Time>,
}

impl RecentEnds {
    #[inline]
    pub(super) fn add(&mut self, slot: Slot, end: Option<u64>) {
        // Stream time never reaches an end that is no `Time`.
        if let Some(end) = end.and_then(|end| Time::try_from(end).ok()) {
            self.by_second.entry(Checked::new(end)).or_default().push(Checked::new(slot));
            self.first.update(|first| first.min(end));
        }
    }

    pub(super) fn take_due(&mut self, now: Time, due: &mut Vec<Slot>) {
        let seconds = self.first.get()..=now;
        let take = |slots: Vec<Checked<Slot>>| due.extend(slots.into_iter().map(Checked::get));
        if seconds.size_hint().0 <= self.by_second.len() {
            seconds.filter_map(|second| self.by_second.remove(&Checked::new(second))).for_each(take);
        } else {
            self.by_second.extract_if(|second, _| second.get() <= now).map(|(_, slots)| slots).for_each(take);
        }
        self.first = Checked::new(now);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;

    #[test]
    fn just_the_slots_whose_ticks_have_come_are_found() {
        let slots = |numbers: Range<Slot>| numbers.map(|number| 601 * number);
        for (case, length) in (0..200).zip([1, 8, 60, 7 * 86_400, 100_003, Time::MAX].into_iter().cycle()) {
            let (window, start) = (Window::new(length), mix(case) as Time);
            let longest = u64::from(window.step()) * [1, 3][case as usize % 7 / 6] + 2;
            let span = (mix(!case) % longest) >> (case % 5 * 3);
            let end = start.saturating_add(span as Time);
            let mut wheel = Wheel::new(window, Layout::new(1));
            slots(0..1_100).for_each(|slot| wheel.insert(slot, slot.into()));
            slots(1_000..1_100).for_each(|slot| wheel.remove(slot, slot.into()));
            let tick_after = |slot: Slot, time: Time| window.next_tick(slot.into(), time.into());
            let has_tick = |&slot: &Slot| tick_after(slot, start) < tick_after(slot, end);
            let mut ticking = wheel.ticking(start..end);
            ticking.sort_unstable();
            let (ticking, needless): (Vec<_>, Vec<_>) = ticking.into_iter().partition(has_tick);
            assert_eq!(ticking, Vec::from_iter(slots(0..1_000).filter(has_tick)));
            assert!(needless.len() <= usize::from(length == Time::MAX));
        }
    }

    #[test]
    fn no_list_is_long_however_short_the_window_or_large_the_lane() {
        for length in [1, 600, 15_000, 7 * 86_400] {
            let mut wheel = Wheel::new(Window::new(length), Layout::new(1));
            (0..1 << 20).for_each(|slot| wheel.insert(slot, slot.into()));
            assert!(wheel.pages.iter().flatten().all(|list| list.len() < 256), "{length}");
        }
    }
}
