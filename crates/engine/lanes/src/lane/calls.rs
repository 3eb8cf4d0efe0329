//! The calls of one tie.

use tidewater_model::{Weights, Window};

use super::Lane;
use crate::tie::{HEAVY, MINUTE_BITS, RECEIVED_MAX, TICK_BITS, TICK_MAX, bits_of_ticks};
use crate::{Degrees, EdgePair, Slot, Tie, TimedWeight};

/// A change to a tie's calls. Weights stop growing at `u32::MAX`.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Edit {
    /// With a window: more calls made, which end at the tick with this number, modulo [`Window::TICKS`].
    Made { tick: u32, calls: u32 },
    /// Without one: more calls made, in this minute.
    MadeAt { minute: u32, calls: u32 },
    /// More calls received.
    Received(u32),
    /// No more than so many of those received are left.
    LimitReceived(u32),
    /// The calls made that end at some ticks have ended. It has a bit for each tick, modulo [`Window::TICKS`].
    EndTicks(u8),
    /// None of those made is left.
    RemoveMade,
    /// The calls are these.
    Set(EdgePair),
}

/// What an [`Edit`] has done.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Edited {
    /// As it is now.
    pub tie: Tie,
    pub before: Weights,
    pub after: Weights,
}

impl Edit {
    /// What it makes of an edge pair.
    pub fn apply(self, EdgePair { mut made, mut received }: EdgePair) -> EdgePair {
        let mut ring = if let TimedWeight::ByTick(ring) = made { ring } else { Default::default() };
        match self {
            Self::Made { tick, calls } => {
                let weight = &mut ring[tick as usize % Window::TICKS];
                *weight = weight.saturating_add(calls);
                made = TimedWeight::by_tick(ring);
            }
            Self::MadeAt { minute, calls } => {
                let latest = if let TimedWeight::Total { minute, .. } = made { minute } else { 0 };
                made = TimedWeight::Total { weight: made.weight().saturating_add(calls), minute: latest.max(minute) };
            }
            Self::Received(calls) => received = received.saturating_add(calls),
            Self::LimitReceived(calls) => received = received.min(calls),
            Self::EndTicks(ticks) if matches!(made, TimedWeight::ByTick(_)) => {
                (0..Window::TICKS).filter(|tick| ticks >> tick & 1 == 1).for_each(|tick| ring[tick] = 0);
                made = TimedWeight::by_tick(ring);
            }
            Self::EndTicks(_) => {}
            Self::RemoveMade => made = TimedWeight::default(),
            Self::Set(edges) => return edges,
        }
        EdgePair { made, received }
    }

    /// The same in the usual cases, in which the tie is light and stays so.
    #[inline(always)]
    fn apply_to_light(self, tie: Tie, is_windowed: bool) -> Option<Tie> {
        let with_made = |made| Some(Tie { made, ..tie });
        match self {
            _ if tie.is_heavy() => None,
            Self::Made { tick, calls } if is_windowed => {
                let shift = tick % Window::TICKS as u32 * TICK_BITS;
                (calls < TICK_MAX - (tie.made >> shift & TICK_MAX)).then(|| with_made(tie.made + (calls << shift)))?
            }
            Self::MadeAt { minute, calls } if !is_windowed && minute < 1 << MINUTE_BITS && calls > 0 => {
                let (weight, latest) = (tie.made >> MINUTE_BITS, tie.made % (1 << MINUTE_BITS));
                let fits = calls < (HEAVY >> MINUTE_BITS) - weight;
                fits.then(|| with_made((weight + calls) << MINUTE_BITS | latest.max(minute)))?
            }
            Self::Received(calls) => {
                (calls <= RECEIVED_MAX - tie.received()).then(|| tie.with_received(tie.received() + calls))
            }
            Self::LimitReceived(calls) => Some(tie.with_received(tie.received().min(calls))),
            Self::EndTicks(ticks) if is_windowed => with_made(tie.made & !bits_of_ticks(ticks)),
            _ => None,
        }
    }
}

impl Lane {
    /// The weights of one of a slot's ties, as that is now.
    #[inline(always)]
    pub fn weights(&self, slot: Slot, tie: Tie) -> Weights {
        if tie.is_heavy() { self.heavy_weights(slot, tie.other) } else { tie.light_weights(self.window.is_some()) }
    }

    /// The same with the times of the calls made.
    #[inline(always)]
    pub fn edge_pair(&self, slot: Slot, tie: Tie) -> EdgePair {
        if tie.is_heavy() { self.heavy.get(slot, tie.other) } else { tie.light_edge_pair(self.window.is_some()) }
    }

    /// The first position from `from` on whose tie has calls made that end at some ticks, which are as in
    /// [`Edit::EndTicks`]. A search from zero checks the list, since a miss rests on all of it.
    #[inline]
    pub fn next_ending(&self, slot: Slot, from: usize, ticks: u8) -> Option<usize> {
        if from == 0 {
            self.check(slot);
        }
        let (ties, bits) = (self.ties(slot), bits_of_ticks(ticks) * u32::from(self.window.is_some()));
        let ends = |at: usize| {
            let edges = self.heavy.get(slot, ties.others[at]);
            Edit::EndTicks(ticks).apply(edges) != edges
        };
        let mut later = ties.made.get(from..)?.iter().zip(from..);
        later.find(|&(&made, at)| made & bits != 0 && (made != HEAVY || ends(at))).map(|(_, at)| at)
    }

    /// Changes the calls of the tie at a position, having checked it. It stays in the list even if none is left.
    #[inline(always)]
    pub fn edit_calls(&mut self, slot: Slot, at: usize, edit: Edit) -> Edited {
        self.check_at(slot, at);
        self.before_ties_change(slot);
        let (old, is_windowed) = (self.ties(slot).get(at), self.window.is_some());
        self.record_calls(slot, old);
        let edited = match edit.apply_to_light(old, is_windowed) {
            Some(tie) => Edited { tie, before: old.light_weights(is_windowed), after: tie.light_weights(is_windowed) },
            None => self.edit_in_full(slot, old, edit),
        };
        self.put_calls(slot, at, edited.tie, [Degrees::of(edited.before), Degrees::of(edited.after)]);
        edited
    }

    #[cold]
    fn heavy_weights(&self, slot: Slot, other: Slot) -> Weights {
        self.heavy.get(slot, other).weights()
    }

    #[inline(never)]
    fn edit_in_full(&mut self, slot: Slot, old: Tie, edit: Edit) -> Edited {
        let before = self.edge_pair(slot, old);
        let after = edit.apply(before);
        let tie = old.with_calls(after, self.window.is_some());
        if tie.is_heavy() {
            self.heavy.set(slot, tie.other, after);
        } else if old.is_heavy() {
            self.heavy.remove(slot, tie.other);
        }
        Edited { tie, before: before.weights(), after: after.weights() }
    }
}
