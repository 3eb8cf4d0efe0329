//! A timing wheel of the owned vertices, by the second of each step at which they have their tick. Expiry needs no
//! other index.

use std::ops::Range;

use tidewater_model::{Time, VertexId, Window};

use crate::Slot;
use crate::check::crc;
use crate::lists::Lists;
use crate::parity::ensure_parity;

/// A step of up to a day and a half has a list for each second. In a longer one, neighbouring seconds share a list.
const LISTS_MAX: Time = 1 << 17;

#[derive(Debug)]
pub(crate) struct ExpirySchedule {
    window: Window,
    seconds_per_list: Time,
    lists: Lists<Slot>,
    /// Of the window and the seconds.
    parity: u32,
}

impl ExpirySchedule {
    pub(crate) fn new(window: Window, vertices: impl Iterator<Item = (Slot, VertexId)>) -> Self {
        let seconds_per_list = window.step().div_ceil(LISTS_MAX);
        let mut sorted = Vec::from_iter(vertices.map(|(slot, id)| (window.phase(id) / seconds_per_list, slot)));
        sorted.sort_unstable();
        let mut sorted = sorted.into_iter().peekable();
        let lists = Lists::build(window.step().div_ceil(seconds_per_list), |list, slots| {
            slots.extend(std::iter::from_fn(|| sorted.next_if(|&(its, _)| its == list)).map(|(_, slot)| slot));
        });
        Self { window, seconds_per_list, lists, parity: parity(window, seconds_per_list) }
    }

    pub(crate) fn set(&mut self, slot: Slot, id: VertexId, is_owned: bool) {
        ensure_parity(parity(self.window, self.seconds_per_list) == self.parity);
        self.lists.set(self.window.phase(id) / self.seconds_per_list, slot, is_owned.then_some(slot));
    }

    /// Each vertex that has a tick as stream time goes from the start of `times` to its end, once however many it has.
    /// Where seconds share a list, the others in that list come too.
    pub(crate) fn ticking(&self, times: Range<Time>) -> impl Iterator<Item = Slot> {
        ensure_parity(parity(self.window, self.seconds_per_list) == self.parity);
        let (step, list_count) = (self.window.step(), self.window.step().div_ceil(self.seconds_per_list));
        // Lists are counted on from one step into the next.
        let list = |time: u64| {
            let (steps, phase) = (time / u64::from(step), (time % u64::from(step)) as Time);
            steps * u64::from(list_count) + u64::from(phase / self.seconds_per_list)
        };
        let lists = list(u64::from(times.start) + 1)..=list(times.end.into());
        let lists = lists.take(if times.is_empty() { 0 } else { list_count as usize });
        lists.flat_map(move |list| self.lists.iter((list % u64::from(list_count)) as Slot).copied())
    }
}

fn parity(window: Window, seconds_per_list: Time) -> u32 {
    crc(0, bytemuck::bytes_of(&[window.length(), window.step(), seconds_per_list]))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const VERTICES: Slot = 3_000;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100))]
        #[test]
        fn the_work_is_in_proportion_to_the_callers_whose_ticks_came(
            length in prop_oneof![1..100_u32, Just(7 * 86_400), any::<u32>().prop_map(|length| length.max(1))],
            start: Time,
            steps in prop_oneof![Just(0.0), 0.0..0.001, 0.0..1.2, 0.0..1e6],
        ) {
            let window = Window::new(length);
            let end = start.saturating_add((steps * f64::from(window.step())) as Time);
            let mut schedule = ExpirySchedule::new(window, (100..VERTICES + 100).map(|slot| (slot, slot.into())));
            (0..100).for_each(|slot| schedule.set(slot, slot.into(), true));
            (VERTICES..VERTICES + 100).for_each(|slot| schedule.set(slot, slot.into(), false));

            let has_tick = |&slot: &Slot| {
                window.next_tick(slot.into(), start.into()) < window.next_tick(slot.into(), end.into())
            };
            let (mut ticking, needless): (Vec<_>, Vec<_>) = schedule.ticking(start..end).partition(has_tick);
            ticking.sort_unstable();
            prop_assert_eq!(ticking, Vec::from_iter((0..VERTICES).filter(has_tick)));
            let needless_max = if window.step() <= LISTS_MAX { 0 } else { 8 };
            prop_assert!(needless.len() <= needless_max);
        }
    }
}
