//! Forgetting a number, so that its next owner begins with nothing. `journal/forgetting.md` has the reasons.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Edge, Time, VertexId, Window};

/// Without a window, a pair's calls have only the minute of the latest.
const MINUTE: Time = 60;

/// Drops a number's mark, its calls in both directions, and its activity. The calls go at the end of its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forget {
    /// The number.
    pub id: VertexId,
    /// Its calls that are logged later have no effect if they are dated before this.
    pub before: Time,
    /// Whether the calls that it has from that time on stay. If not, all that it has goes, whatever its date.
    pub keeps_later: bool,
}

/// What dates the forgets of a batch that have no time of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Forgetting {
    /// The clock, whose time the gateway has written into them.
    ByClock,
    /// The latest call before their record, unless the clock is earlier. A replay's new calls are all older than the clock.
    ByCalls,
}

impl Forget {
    /// Drops all that a number has. A gateway dates it.
    pub fn all(id: VertexId) -> Self {
        Self { id, before: 0, keeps_later: false }
    }

    /// Drops what a number has from before a time.
    pub fn before(id: VertexId, before: Time) -> Self {
        Self { id, before, keeps_later: true }
    }

    /// Whether it drops calls whose time is kept as `rounded`, which is rounded down.
    pub fn drops(self, rounded: Time) -> bool {
        !self.keeps_later || rounded < self.before
    }

    /// With the date that it has if its record is logged at this stream time.
    pub fn dated(self, forgetting: Option<Forgetting>, stream_time: Time) -> Self {
        let follows_calls = forgetting == Some(Forgetting::ByCalls) && !self.keeps_later;
        Self {
            before: if follows_calls { self.before.min(stream_time.saturating_add(1)) } else { self.before },
            ..self
        }
    }

    /// Whether a graph at this stream time may have calls that are to stay.
    pub fn may_keep_calls(self, stream_time: Time) -> bool {
        self.keeps_later && stream_time >= self.before
    }

    /// The same, but it [drops](Self::drops) nothing that may include a call which is to stay.
    pub fn sparing_later(self, window: Option<Window>, stream_time: Time) -> Self {
        let spared = if self.may_keep_calls(stream_time) { grain(window) - 1 } else { 0 };
        Self { before: self.before.saturating_sub(spared), ..self }
    }

    /// Whether calls of this weight, whose time is kept as `rounded`, may be on either side of its time.
    pub fn cannot_place(self, window: Option<Window>, weight: u32, rounded: Time) -> bool {
        let may_be_earlier = rounded < self.before || (window.is_none() && weight > 1);
        self.keeps_later && may_be_earlier && rounded.saturating_add(grain(window)) > self.before
    }
}

/// How many seconds are kept as one time.
fn grain(window: Option<Window>) -> Time {
    window.map_or(MINUTE, Window::step)
}

/// The numbers that have been forgotten, each with the time before which its late calls are ignored.
///
/// ```
/// use tidewater_model::{Edge, Forget, Forgotten};
///
/// let mut forgotten = Forgotten::default();
/// forgotten.add(&[Forget::before(7, 100)]);
/// let call = |time| Edge { src: 8, dst: 7, weight: 1, time };
/// assert!(forgotten.ignores(call(99)) && !forgotten.ignores(call(100)));
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forgotten {
    times: BTreeMap<VertexId, Time>,
    /// No time is later, so a live call needs no search.
    latest: Time,
}

impl Forgotten {
    /// Takes in the forgets of one record.
    pub fn add(&mut self, forgets: &[Forget]) {
        forgets.iter().for_each(|forget| self.set(forget.id, forget.before.max(self.time_of(forget.id))));
    }

    /// Gives a number this time, which may be earlier than it had.
    pub fn set(&mut self, id: VertexId, before: Time) {
        self.times.insert(id, before);
        self.latest = self.latest.max(before);
    }

    /// The time before which a number's calls are ignored, which is 0 if it has not been forgotten.
    pub fn time_of(&self, id: VertexId) -> Time {
        self.times.get(&id).copied().unwrap_or(0)
    }

    /// Keeps only so many numbers, with the latest times.
    pub fn truncate(&mut self, count: usize) {
        if let Some(excess @ 1..) = self.times.len().checked_sub(count) {
            let mut all = Vec::from_iter(self.times.iter().map(|(&id, &time)| (time, id)));
            all.select_nth_unstable(excess).0.iter().for_each(|(_, id)| _ = self.times.remove(id));
        }
    }

    /// Whether it may ignore a call at this time.
    #[inline]
    pub fn may_ignore(&self, time: Time) -> bool {
        time < self.latest
    }

    /// Whether a call that is logged now has no effect.
    #[inline]
    pub fn ignores(&self, call: Edge) -> bool {
        self.may_ignore(call.time) && [call.src, call.dst].iter().any(|&id| call.time < self.time_of(id))
    }

    /// Lets go of the numbers whose times have left the window, which ignores such calls by itself.
    pub fn expire(&mut self, latest_expired: Time) {
        self.times.retain(|_, before| *before > latest_expired);
    }

    /// Each number and its time.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (VertexId, Time)> {
        self.times.iter().map(|(&id, &before)| (id, before))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_numbers_time_never_goes_back_and_a_truncation_takes_the_earliest_times() {
        let (mut forgotten, count) = (Forgotten::default(), 100);
        forgotten.add(&Vec::from_iter((0..count).map(|id| Forget::before(id, 10 + id as Time))));
        forgotten.add(&[Forget::before(0, 500), Forget::before(3, 1), Forget::before(count, 400)]);
        forgotten.truncate(100);
        assert_eq!(Vec::from_iter(forgotten.iter().take(3)), [(0, 500), (2, 12), (3, 13)]);
        assert_eq!(forgotten.iter().count(), 100);

        forgotten.expire(12);
        assert_eq!(Vec::from_iter(forgotten.iter().take(2)), [(0, 500), (3, 13)]);
    }

    #[test]
    fn calls_that_can_be_placed_go_just_if_they_are_earlier_and_no_later_call_ever_goes() {
        for (length, before) in
            [None, Some(1), Some(70), Some(100)].into_iter().flat_map(|it| (0..200).map(move |time| (it, time)))
        {
            let (window, forget) = (length.map(Window::new), Forget::before(7, before));
            for (time, stream_time) in (0..200).flat_map(|time| [(time, time), (time, 300)]) {
                let rounded = window.map_or(time - time % MINUTE, |it| it.earliest_call(7, it.last_tick(7, time)));
                let is_dropped = forget.sparing_later(window, stream_time).drops(rounded);
                let is_refused = forget.may_keep_calls(stream_time) && forget.cannot_place(window, 1, rounded);
                assert_eq!(is_dropped, time < before && !is_refused, "{time} and {before} in {window:?}");
            }
        }
    }
}
