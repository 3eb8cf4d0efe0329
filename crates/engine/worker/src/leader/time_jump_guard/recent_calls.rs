//! How many calls were made when, which tells how many a jump of stream time would end.

use std::ops::RangeBounds;

use tidewater_graph::Checked;
use tidewater_model::Time;
use tidewater_model::time_jump::SLICES_PER_WINDOW;

/// As many as the rule reads: those of the window, and of four fifths of the one before.
pub(super) const RING_SLICES: usize = 128;

/// Counts of calls by slice of time, in a ring. Each place has a slice's number, and its count.
#[derive(Clone, Debug)]
pub(super) struct RecentCalls(Box<[Checked<[u64; 2], u32>; RING_SLICES]>);

impl Default for RecentCalls {
    fn default() -> Self {
        Self(Box::new([Checked::default(); RING_SLICES]))
    }
}

impl RecentCalls {
    #[inline]
    pub(super) fn add(&mut self, slice: Time, calls: u64) {
        let place = &mut self.0[slice as usize % RING_SLICES];
        let slice = u64::from(slice);
        let [held, count] = place.get();
        if held <= slice {
            *place = Checked::new([slice, if held == slice { count.saturating_add(calls) } else { calls }]);
        }
    }

    /// Counts calls as if they were spread evenly over the window that ends in `newest`.
    pub(super) fn spread(&mut self, newest: Time, calls: u64) {
        shares(newest, calls).for_each(|(slice, share)| self.add(slice, share));
    }

    pub(super) fn remove(&mut self, slice: Time, calls: u64) {
        let count = self.get(slice);
        if count > 0 {
            self.0[slice as usize % RING_SLICES] = Checked::new([slice.into(), count.saturating_sub(calls)]);
        }
    }

    pub(super) fn get(&self, slice: Time) -> u64 {
        let [held, calls] = self.0[slice as usize % RING_SLICES].get();
        if held == u64::from(slice) { calls } else { 0 }
    }

    pub(super) fn sum(&self, slices: impl RangeBounds<Time>) -> u64 {
        self.iter().filter(|(slice, _)| slices.contains(slice)).map(|(_, calls)| calls).fold(0, u64::saturating_add)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Time, u64)> {
        self.0
            .iter()
            .map(|place| place.get())
            .filter(|[_, calls]| *calls > 0)
            .map(|[slice, calls]| (slice as Time, calls))
    }
}

/// Each slice of the window that ends in `newest`, and its even share of so many calls. The newest has what is left over.
pub(super) fn shares(newest: Time, calls: u64) -> impl Iterator<Item = (Time, u64)> {
    let (share, rest) = (calls / u64::from(SLICES_PER_WINDOW), calls % u64::from(SLICES_PER_WINDOW));
    let slices = newest.saturating_sub(SLICES_PER_WINDOW - 1)..=newest;
    slices.map(move |slice| (slice, if slice == newest { share + rest } else { share }))
}
