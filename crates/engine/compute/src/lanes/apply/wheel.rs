//! When one lane's vertices have to be looked at, as stream time passes. Expiry needs no other index.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use tidewater_lanes::{Checked, Slot};
use tidewater_model::hash::Map;
use tidewater_model::{Time, VertexId, Window};

/// A superstep reads a list or two, and a vertex that leaves searches one. With this many, neither takes long in the
/// largest lane, and the smallest does not notice their memory.
const LISTS_MAX: Time = 1 << 12;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Entry {
    slot: Slot,
    /// Its second's place among those of its list. In a step of over twelve days, neighbouring seconds share one.
    offset: u8,
}

/// A timing wheel of the owned slots, by the second of each step at which they have their tick.
pub(super) struct Wheel {
    window: Window,
    seconds_per_list: Time,
    lists: Vec<Vec<Checked<Entry>>>,
}

impl Wheel {
    pub(super) fn new(window: Window) -> Self {
        let seconds_per_list = window.step().div_ceil(LISTS_MAX);
        Self { window, seconds_per_list, lists: vec![Vec::new(); window.step().div_ceil(seconds_per_list) as usize] }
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
        tidewater_lanes::ensure_parity(at.is_some());
        at.map(|at| list.swap_remove(at));
        if list.capacity() > 2 * list.len() + 8 {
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
            for list in range.start().0..=range.end().0 {
                let entries = self.lists[list].iter().map(|entry| entry.get());
                slots.extend(entries.filter(|entry| range.contains(&(list, entry.offset))).map(|entry| entry.slot));
            }
        }
        slots
    }

    fn entry(&mut self, slot: Slot, id: VertexId) -> (&mut Vec<Checked<Entry>>, Checked<Entry>) {
        let (list, offset) = self.locate(self.window.phase(id));
        (&mut self.lists[list], Checked::new(Entry { slot, offset }))
    }

    /// The list and the offset of a second of the step.
    fn locate(&self, second: Time) -> (usize, u8) {
        let seconds_per_offset = self.seconds_per_list.div_ceil(1 << u8::BITS);
        ((second / self.seconds_per_list) as usize, (second % self.seconds_per_list / seconds_per_offset) as u8)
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
        for (case, length) in (0..200).zip([1, 8, 60, 7 * 86_400, 100_003, Time::MAX].into_iter().cycle()) {
            let (window, start) = (Window::new(length), mix(case) as Time);
            let span = mix(!case) % (u64::from(window.step()) * [1, 3][case as usize % 7 / 6] + 2) >> (case % 5 * 3);
            let end = start.saturating_add(span as Time);
            let mut wheel = Wheel::new(window);
            (0..1_100).for_each(|slot| wheel.insert(slot, slot.into()));
            (1_000..1_100).for_each(|slot| wheel.remove(slot, slot.into()));
            let tick_after = |slot: Slot, time: Time| window.next_tick(slot.into(), time.into());
            let has_tick = |&slot: &Slot| tick_after(slot, start) < tick_after(slot, end);
            let mut ticking = wheel.ticking(start..end);
            ticking.sort_unstable();
            let (ticking, needless): (Vec<_>, Vec<_>) = ticking.into_iter().partition(has_tick);
            assert_eq!(ticking, Vec::from_iter((0..1_000).filter(has_tick)));
            assert!(needless.len() <= usize::from(length == Time::MAX));
        }
    }
}
