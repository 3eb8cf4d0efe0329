//! When one lane's vertices have to be looked at, as stream time passes. Expiry needs no other index.

use std::ops::Range;

use tidewater_lanes::{Checked, Slot};
use tidewater_model::hash::Map;
use tidewater_model::{Time, VertexId, Window};

/// A superstep reads a list or two, and a vertex that leaves searches one. With this many, neither takes long in the
/// largest lane, and the smallest does not notice their memory.
const LISTS_MAX: Time = 1 << 12;

/// A timing wheel of the owned slots, by the second of each step at which they have their tick.
pub(super) struct Wheel {
    window: Window,
    seconds_per_list: Time,
    /// Each entry is a second and a slot.
    lists: Vec<Vec<Checked<[u32; 2]>>>,
}

impl Wheel {
    pub(super) fn new(window: Window) -> Self {
        let seconds_per_list = window.step().div_ceil(LISTS_MAX);
        Self { window, seconds_per_list, lists: vec![Vec::new(); window.step().div_ceil(seconds_per_list) as usize] }
    }

    pub(super) fn insert(&mut self, slot: Slot, id: VertexId) {
        let (list, entry) = self.entry(slot, id);
        if list.len() == list.capacity() {
            list.reserve_exact(list.len() / 4 + 2);
        }
        list.push(entry);
    }

    pub(super) fn remove(&mut self, slot: Slot, id: VertexId) {
        let (list, entry) = self.entry(slot, id);
        let at = list.iter().position(|other| bytemuck::bytes_of(other) == bytemuck::bytes_of(&entry));
        tidewater_lanes::ensure_parity(at.is_some());
        at.map(|at| list.swap_remove(at));
        if list.capacity() > 2 * list.len() + 4 {
            list.shrink_to_fit();
        }
    }

    /// Each slot that has a tick as stream time goes from the start of `times` to its end, once however many it has.
    pub(super) fn ticking(&self, times: Range<Time>) -> Vec<Slot> {
        let step = u64::from(self.window.step());
        let first = (u64::from(times.start) + 1) % step;
        let end = first + step.min(times.len() as u64);
        let mut slots = Vec::new();
        for seconds in [first..end.min(step), 0..end.saturating_sub(step)].into_iter().filter(|it| !it.is_empty()) {
            let [from, to] = [seconds.start, seconds.end - 1].map(|it| (it as Time / self.seconds_per_list) as usize);
            let entries = self.lists[from..=to].iter().flatten().map(|entry| entry.get());
            slots.extend(entries.filter(|&[second, _]| seconds.contains(&second.into())).map(|[_, slot]| slot));
        }
        slots
    }

    fn entry(&mut self, slot: Slot, id: VertexId) -> (&mut Vec<Checked<[u32; 2]>>, Checked<[u32; 2]>) {
        let second = self.window.phase(id);
        (&mut self.lists[(second / self.seconds_per_list) as usize], Checked::new([second, slot]))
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
            let mut ticking = wheel.ticking(start..end);
            ticking.sort_unstable();
            assert_eq!(ticking, Vec::from_iter((0..1_000).filter(|&it| tick_after(it, start) < tick_after(it, end))));
        }
    }
}
