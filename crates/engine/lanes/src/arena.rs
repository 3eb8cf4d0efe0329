//! Small blocks of many sizes, each named by 32 bits.
//!
//! An arena grows by *segments*, which are small while it is small, and huge pages later. A block that is given back
//! waits for the next of its size. When too many wait, the emptiest segments are *evacuated*: their blocks' owners move
//! them elsewhere, and the segments go back to the system.

use bytemuck::Pod;

use crate::region::{HUGE_PAGE_BYTES, Region};

/// A block's segment, and its place in that. Zero is no block, and reads as zeros.
pub(crate) type Address = u32;

/// So many words can be read beyond the end of any block.
const MARGIN_WORDS: usize = 16;
const SEGMENT_BYTES_MIN: usize = 1 << 10;
/// Less waste than this is not worth a pass over the heads.
const WASTE_BYTES_MIN: usize = 16 << 10;
/// An arena that grows by so much in two supersteps is being loaded.
const FILLING_BYTES_MIN: usize = 128 << 10;

pub(crate) struct Arena<T: Pod> {
    /// One that has gone back is empty, and its number is used again.
    segments: Vec<Region<T>>,
    uses: Vec<Use>,
    /// The segment from which new blocks are cut, and how much of it has been.
    open: usize,
    open_words: usize,
    /// By their size.
    free: Vec<Vec<Address>>,
    total_words: usize,
    live_words: usize,
    /// What owners have given back since that was last asked.
    given_words: usize,
    /// What has been cut from segments since then, and in the time before.
    cut_words: [usize; 2],
}

#[derive(Clone, Copy, Default)]
struct Use {
    live_words: usize,
    is_evacuated: bool,
}

impl<T: Pod> Arena<T> {
    const SEGMENT_WORDS_MAX: usize = HUGE_PAGE_BYTES / size_of::<T>();

    pub(crate) fn new() -> Self {
        Self {
            segments: vec![Region::zeroed(MARGIN_WORDS)],
            uses: vec![Use::default()],
            open: 0,
            open_words: 0,
            free: Vec::new(),
            total_words: 0,
            live_words: 0,
            given_words: 0,
            cut_words: [0; 2],
        }
    }

    /// The words from a block's start to its segment's end.
    #[inline(always)]
    pub(crate) fn from(&self, address: Address) -> &[T] {
        let (segment, offset) = Self::split(address);
        &self.segments[segment][offset..]
    }

    #[inline(always)]
    pub(crate) fn block_mut(&mut self, address: Address, words: usize) -> &mut [T] {
        let (segment, offset) = Self::split(address);
        &mut self.segments[segment][offset..offset + words]
    }

    /// Where a block is, for prefetching.
    #[inline(always)]
    pub(crate) fn pointer(&self, address: Address) -> *const T {
        let (segment, offset) = Self::split(address);
        self.segments.get(segment).map_or(std::ptr::null(), |words| words.as_ptr().wrapping_add(offset))
    }

    /// A block with any contents.
    #[inline]
    pub(crate) fn take(&mut self, words: usize) -> Address {
        let address = self.free.get_mut(words).and_then(Vec::pop).unwrap_or_else(|| self.cut(words));
        self.uses[Self::split(address).0].live_words += words;
        self.live_words += words;
        address
    }

    #[inline]
    pub(crate) fn give(&mut self, address: Address, words: usize) {
        if address == 0 {
            return;
        }
        let segment = Self::split(address).0;
        self.uses[segment].live_words -= words;
        self.live_words -= words;
        self.given_words += words;
        if self.uses[segment].is_evacuated {
            return self.release_if_empty(segment);
        }
        if words >= self.free.len() {
            self.free.resize(words + 1, Vec::new());
        }
        self.free[words].push(address);
    }

    /// Copies words from one block to another.
    #[inline]
    pub(crate) fn copy(&mut self, from: Address, to: Address, words: usize) {
        let [(source, start), (target, offset)] = [from, to].map(Self::split);
        match self.segments.get_disjoint_mut([source, target]) {
            Ok([source, target]) => target[offset..offset + words].copy_from_slice(&source[start..start + words]),
            Err(_) => self.segments[source].copy_within(start..start + words, offset),
        }
    }

    /// Whether a block's owner is to [move](Arena::relocate) it.
    #[inline]
    pub(crate) fn is_evacuated(&self, address: Address) -> bool {
        self.uses[Self::split(address).0].is_evacuated
    }

    pub(crate) fn relocate(&mut self, address: Address, words: usize) -> Address {
        let new = self.take(words);
        self.copy(address, new, words);
        self.give(address, words);
        self.given_words -= words;
        new
    }

    /// Whether it wastes more than one word for so many that are in use.
    pub(crate) fn is_wasteful(&self, words_per_wasted: usize) -> bool {
        self.wasted_words() > self.live_words / words_per_wasted + WASTE_BYTES_MIN / size_of::<T>()
    }

    /// How much has been given back since the last call.
    pub(crate) fn take_given_bytes(&mut self) -> usize {
        self.cut_words = [0, self.cut_words[0]];
        std::mem::take(&mut self.given_words) * size_of::<T>()
    }

    /// Chooses the segments with most waste, until they have two thirds of it. Each is freed with its last block.
    pub(crate) fn begin_evacuation(&mut self) {
        let waste = |segment: usize| self.segments[segment].len() - self.uses[segment].live_words - self.uncut(segment);
        let mut order = Vec::from_iter((1..self.segments.len()).filter(|&it| !self.segments[it].is_empty()));
        order.sort_by_key(|&it| std::cmp::Reverse(waste(it) * Self::SEGMENT_WORDS_MAX / self.segments[it].len()));
        // Blocks move in the order of their slots, so all the chosen segments are held until near the end.
        let (mut left, mut room) = (self.wasted_words() * 2 / 3, self.total_words / 6);
        let chosen = order.into_iter().take_while(|&segment| {
            let is_wanted = left > 0 && room > 0;
            (left, room) = (left.saturating_sub(waste(segment)), room.saturating_sub(self.uses[segment].live_words));
            is_wanted
        });
        for segment in Vec::from_iter(chosen) {
            self.uses[segment].is_evacuated = true;
            if segment == self.open {
                (self.open, self.open_words) = (0, 0);
            }
        }
        for list in &mut self.free {
            list.retain(|&address| !self.uses[Self::split(address).0].is_evacuated);
            list.shrink_to_fit();
        }
        (1..self.segments.len()).for_each(|segment| self.release_if_empty(segment));
    }

    pub(crate) fn live_bytes(&self) -> usize {
        self.live_words * size_of::<T>()
    }

    /// What it holds beyond its blocks.
    pub(crate) fn spare_bytes(&self) -> usize {
        let lists = self.free.iter().map(|list| size_of_val(list) + list.capacity() * size_of::<Address>());
        (self.total_words - self.live_words) * size_of::<T>() + lists.sum::<usize>()
    }

    #[inline(always)]
    fn split(address: Address) -> (usize, usize) {
        (address as usize / Self::SEGMENT_WORDS_MAX, address as usize % Self::SEGMENT_WORDS_MAX)
    }

    /// What is yet to be cut from a segment. In one that is mostly empty, it counts as waste.
    fn uncut(&self, segment: usize) -> usize {
        if segment == self.open && segment > 0 {
            (self.segments[segment].len() - self.open_words).min(self.live_words / 4 + SEGMENT_BYTES_MIN)
        } else {
            0
        }
    }

    fn wasted_words(&self) -> usize {
        self.total_words - self.live_words - self.uncut(self.open)
    }

    #[inline]
    fn cut(&mut self, words: usize) -> Address {
        if self.open_words + words + MARGIN_WORDS > self.segments[self.open].len() {
            self.open_segment(words);
        }
        self.open_words += words;
        self.cut_words[0] += words;
        (self.open * Self::SEGMENT_WORDS_MAX + self.open_words - words) as Address
    }

    #[cold]
    fn open_segment(&mut self, block_words: usize) {
        let wanted = (self.live_words / 8).max(SEGMENT_BYTES_MIN / size_of::<T>()).max(8 * block_words + MARGIN_WORDS);
        let words = wanted.next_power_of_two().min(Self::SEGMENT_WORDS_MAX);
        self.open = self.segments.iter().position(|segment| segment.is_empty()).unwrap_or_else(|| {
            self.segments.push(Region::default());
            self.uses.push(Use::default());
            self.segments.len() - 1
        });
        assert!(self.open <= Self::split(Address::MAX).0, "a lane holds too much; give the worker more threads");
        // The first touch of a huge page holds up a superstep for milliseconds on a virtual machine. So a segment that will
        // fill slowly gets small pages, which the worker makes a huge one once they are full.
        let is_filling = self.cut_words.iter().sum::<usize>() * size_of::<T>() >= FILLING_BYTES_MIN;
        self.segments[self.open] = Region::zeroed_part(words, if is_filling { self.live_bytes() / 2 } else { 0 });
        self.open_words = 0;
        self.total_words += words;
    }

    fn release_if_empty(&mut self, segment: usize) {
        if self.uses[segment].is_evacuated && self.uses[segment].live_words == 0 {
            self.total_words -= std::mem::take(&mut self.segments[segment]).len();
            self.uses[segment] = Use::default();
        }
    }
}
