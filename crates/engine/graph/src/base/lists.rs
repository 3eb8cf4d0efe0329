//! One lane's piece of a base's adjacency lists.
//!
//! An edge pair between two owned vertices is written only at the earlier, and is passed on to the later. A list for each
//! slot would be allocated and grown a million times, all over memory. So those wait by blocks of slots, and a block is
//! sorted out when it is reached.

use std::ops::Range;
use std::slice::Iter;

use fixedbitset::FixedBitSet;
use tidewater_model::format::FormatError;
use tidewater_model::{Weights, Window};

use super::MALFORMED;
use super::columns::Column;
use crate::{EdgePair, Neighbour, Slot, TimedWeight};

pub(super) const BLOCK_SLOTS: usize = 256;

/// An edge pair as its later end has it.
#[derive(Clone, Copy)]
pub(super) struct Reverse {
    slot: Slot,
    other: Slot,
    weights: Weights,
}

impl Reverse {
    #[inline]
    pub(super) fn block(&self) -> usize {
        self.slot as usize / BLOCK_SLOTS
    }
}

/// What has been passed on to a block of slots, in the order of the slots that it came from.
#[derive(Clone, Default)]
pub(super) struct Block {
    edges: Vec<Reverse>,
    /// How many of them have calls whose times are written at these slots.
    timed: usize,
}

impl Block {
    #[inline]
    pub(super) fn push(&mut self, edge: Reverse) {
        self.edges.push(edge);
        self.timed += usize::from(edge.weights.made > 0);
    }

    pub(super) fn len(&self) -> usize {
        self.edges.len()
    }
}

/// The neighbours of some vertices in a row, by their numbers.
#[derive(Clone, Default)]
pub struct Lists {
    /// They begin with a block.
    pub(super) numbers: Range<usize>,
    /// The neighbours that are written at these vertices, and how many each has of those.
    forward: Vec<(Slot, Weights)>,
    degrees: Vec<u32>,
    timed: usize,
    reverse: Vec<Block>,
    neighbours: Vec<Neighbour>,
    /// Where each vertex's list begins, and where the last one's ends.
    starts: Vec<usize>,
}

impl Lists {
    /// The vertices' numbers.
    pub fn numbers(&self) -> Range<usize> {
        self.numbers.clone()
    }

    /// The list of one of those.
    #[inline]
    pub fn of(&self, number: usize) -> &[Neighbour] {
        let index = number - self.numbers.start;
        &self.neighbours[self.starts[index]..self.starts[index + 1]]
    }

    /// Reads the neighbours that are written here, and passes the edges with `owned` ones on to those.
    pub(super) fn read_forward(
        &mut self,
        degrees: &[u32],
        (steps, weights): (&[u32], &[[u32; 2]]),
        owned: &FixedBitSet,
        mut pass_on: impl FnMut(Reverse),
    ) -> Result<(), FormatError> {
        self.forward.clear();
        degrees[..self.numbers.len()].clone_into(&mut self.degrees);
        let mut ties = steps.iter().zip(weights);
        for (slot, &degree) in (self.numbers.start as Slot..self.numbers.end as Slot).zip(degrees) {
            let mut other = slot;
            for (&step, &[made, received]) in ties.by_ref().take(degree as usize) {
                other = other.wrapping_add(step);
                let (weights, is_owned) = (Weights { made, received }, owned.contains(other as usize));
                if other as usize >= owned.len() || (is_owned && other <= slot) {
                    return Err(MALFORMED);
                } else if is_owned {
                    pass_on(Reverse { slot: other, other: slot, weights: weights.reversed() });
                }
                self.forward.push((other, weights));
            }
        }
        self.timed = weights.iter().filter(|[made, _]| *made > 0).count();
        Ok(())
    }

    /// Takes what has been passed on to its blocks. Returns how many of all its edges have times.
    pub(super) fn take_reverse(&mut self, take: impl FnMut(usize) -> Block) -> usize {
        let Range { start, end } = self.numbers;
        self.reverse.extend((start.div_ceil(BLOCK_SLOTS)..end.div_ceil(BLOCK_SLOTS)).map(take));
        self.timed + self.reverse.iter().map(|block| block.timed).sum::<usize>()
    }

    /// Puts each vertex's list together, with its times.
    pub(super) fn complete(&mut self, mut times: Times<'_>) -> Result<(), FormatError> {
        let Self { forward, degrees, reverse, neighbours, starts, .. } = self;
        let (mut forward, mut sorted) = (&forward[..], Vec::new());
        neighbours.clear();
        starts.clear();
        starts.push(0);
        for (degrees, Block { edges, .. }) in degrees.chunks(BLOCK_SLOTS).zip(reverse.drain(..)) {
            // A counting sort, after which each is where its slot's edges end.
            let mut ends = [0; BLOCK_SLOTS];
            edges.iter().for_each(|edge| ends[edge.slot as usize % BLOCK_SLOTS] += 1);
            ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
            sorted.resize(edges.len(), (0, Weights::default()));
            for Reverse { slot, other, weights } in edges {
                let end = &mut ends[slot as usize % BLOCK_SLOTS];
                sorted[*end] = (other, weights);
                *end += 1;
            }
            let mut start = 0;
            for (&degree, end) in degrees.iter().zip(ends) {
                let own = forward.split_off(..degree as usize).expect("the degrees were added up");
                for ties in [own, &sorted[std::mem::replace(&mut start, end)..end]] {
                    for &(other, Weights { made, received }) in ties {
                        neighbours.push(Neighbour { other, edges: EdgePair { made: times.next(made)?, received } });
                    }
                }
                starts.push(neighbours.len());
            }
        }
        Ok(())
    }
}

/// When calls were made, from some edge on.
pub(super) struct Times<'a> {
    ticks: Iter<'a, u32>,
    counts: Iter<'a, u32>,
    minutes: Iter<'a, u32>,
}

impl<'a> Times<'a> {
    pub(super) const COLUMNS: [Column; 3] = [Column::Ticks, Column::Counts, Column::Minutes];

    pub(super) fn new(columns: [&'a [u32]; 3]) -> Self {
        let [ticks, counts, minutes] = columns.map(<[u32]>::iter);
        Self { ticks, counts, minutes }
    }

    /// How many counts and minutes go with these ticks.
    pub(super) fn numbers_after(ticks: &[u32]) -> [usize; 2] {
        let counts = ticks.iter().map(|ticks| if ticks.is_power_of_two() { 0 } else { ticks.count_ones() as usize });
        [counts.sum(), ticks.iter().filter(|&&ticks| ticks == 0).count()]
    }

    #[inline(always)]
    fn next(&mut self, weight: u32) -> Result<TimedWeight, FormatError> {
        let take = |column: &mut Iter<'_, u32>| column.next().copied().ok_or(MALFORMED);
        if weight == 0 {
            return Ok(TimedWeight::default());
        }
        let (mut ticks, mut ring) = (take(&mut self.ticks)?, [0; Window::TICKS]);
        if ticks == 0 {
            return Ok(TimedWeight::Total { weight, minute: take(&mut self.minutes)? });
        }
        let is_single = ticks.is_power_of_two();
        while ticks != 0 {
            let count = if is_single { weight } else { take(&mut self.counts)? };
            *ring.get_mut(ticks.trailing_zeros() as usize).ok_or(MALFORMED)? = count;
            ticks &= ticks - 1;
        }
        Some(TimedWeight::ByTick(ring)).filter(|made| made.weight() == weight).ok_or(MALFORMED)
    }
}
