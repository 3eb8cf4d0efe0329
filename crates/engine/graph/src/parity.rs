//! Parity bits that lie beside what is kept in memory, and are checked whenever it is read.
//!
//! The [seals](crate::SealedGraph) notice nearly any change, but checking one takes a hash of every edge of 16 vertices.
//! Parity is sure to notice [any two changed bits](crate::check), and costs so little that no reading need do without it.
//! So bits that change while they rest are not computed with.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use bytemuck::Pod;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::check;

/// Wrong parity ends the process, since nothing else in its memory can be trusted either.
#[inline(always)]
pub fn ensure_parity(is_right: bool) {
    #[cold]
    #[inline(never)]
    fn fail() -> ! {
        panic!("something that was stored has changed in memory; this machine may be faulty")
    }
    if !is_right {
        fail()
    }
}

/// The parity of a [`Checked`]: a `u8` for up to 15 bytes, or a `u32` for more. No three changed bits cancel in either.
pub trait CheckBits: Pod + Eq {
    /// The parity of some data.
    fn of<T: Pod>(data: &T) -> Self;
}

impl CheckBits for u8 {
    #[inline(always)]
    fn of<T: Pod>(data: &T) -> Self {
        const { assert!(size_of::<T>() <= check::HAMMING_BYTES_MAX, "so large a type needs a `Checked<T, u32>`") };
        check::hamming(bytemuck::bytes_of(data))
    }
}

impl CheckBits for u32 {
    #[inline(always)]
    fn of<T: Pod>(data: &T) -> Self {
        check::crc(0, bytemuck::bytes_of(data))
    }
}

/// Plain data with parity. It compares, hashes and is serialised as the data alone, and each of those checks it.
/// So a map notices a key that has changed, when it looks for the one that was there.
///
/// ```
/// let total = tidewater_graph::Checked::<u64>::new(7);
/// assert_eq!((total.get(), size_of_val(&total)), (7, 9));
/// ```
#[derive(Clone, Copy, Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
pub struct Checked<T, Parity = u8> {
    data: T,
    parity: Parity,
}

impl<T: Pod, Parity: CheckBits> Checked<T, Parity> {
    /// Adds the parity.
    #[inline(always)]
    pub fn new(data: T) -> Self {
        Self { data, parity: Parity::of(&data) }
    }

    /// The data. Panics if it has changed in memory.
    #[inline(always)]
    pub fn get(self) -> T {
        let data = self.data;
        ensure_parity(Parity::of(&data) == { self.parity });
        data
    }

    /// The data without a check, and so only for prefetching, or for a search whose result is checked.
    #[inline(always)]
    pub fn peek(self) -> T {
        self.data
    }

    /// Changes the data, having checked it.
    #[inline(always)]
    pub fn update(&mut self, change: impl FnOnce(T) -> T) {
        *self = Self::new(change(self.get()));
    }
}

impl<T: Pod, Parity: CheckBits> Default for Checked<T, Parity> {
    #[inline]
    fn default() -> Self {
        Self::new(T::zeroed())
    }
}

impl<T: Pod + fmt::Debug, Parity: CheckBits> fmt::Debug for Checked<T, Parity> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(formatter)
    }
}

impl<T: Pod + PartialEq, Parity: CheckBits> PartialEq for Checked<T, Parity> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.get() == other.get()
    }
}

impl<T: Pod + Eq, Parity: CheckBits> Eq for Checked<T, Parity> {}

impl<T: Pod + Ord, Parity: CheckBits> PartialOrd for Checked<T, Parity> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T: Pod + Ord, Parity: CheckBits> Ord for Checked<T, Parity> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.get().cmp(&other.get())
    }
}

impl<T: Pod + Hash, Parity: CheckBits> Hash for Checked<T, Parity> {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get().hash(state);
    }
}

impl<T: Pod + Serialize, Parity: CheckBits> Serialize for Checked<T, Parity> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get().serialize(serializer)
    }
}

impl<'de, T: Pod + Deserialize<'de>, Parity: CheckBits> Deserialize<'de> for Checked<T, Parity> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::new)
    }
}

/// A number in which no three changed bits cancel.
pub type CrossChecked = Checked<u64>;

#[cfg(test)]
pub(crate) mod tests {
    use std::ops::Range;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use tidewater_model::hash::Map;

    use super::*;

    /// Whether a reading ends with the panic for wrong parity.
    pub(crate) fn is_noticed<T>(read: impl FnOnce() -> T) -> bool {
        let panic = catch_unwind(AssertUnwindSafe(read)).err();
        panic.is_some_and(|panic| panic.downcast_ref::<&str>().is_some_and(|it| it.contains("has changed in memory")))
    }

    pub(crate) fn flip<T: Pod>(items: &mut [T], bit: usize) {
        bytemuck::cast_slice_mut::<T, u8>(items)[bit / 8] ^= 1 << (bit % 8);
    }

    /// Every way of changing one or two of these bits.
    pub(crate) fn one_or_two(bits: Range<usize>) -> impl Iterator<Item = Vec<usize>> {
        let with_later = move |first: usize| (first + 1..bits.end).map(move |second| vec![first, second]);
        bits.flat_map(move |first| with_later(first).chain([vec![first]]))
    }

    #[test]
    fn any_two_bits_that_change_are_noticed() {
        for bits in one_or_two(0..8 * 12) {
            let mut checked = [Checked::<_>::new(*b"eleven long")];
            assert_eq!(&checked[0].get(), b"eleven long");
            bits.iter().for_each(|&bit| flip(&mut checked, bit));
            assert!(is_noticed(|| checked[0].get()) && is_noticed(|| checked[0].update(|_| [0; 11])));
        }
    }

    #[test]
    fn a_key_that_has_changed_is_neither_compared_nor_hashed() {
        let mut keys = [Checked::<u64>::new(7); 2];
        flip(&mut keys, 3);
        assert!(is_noticed(|| keys[1] == keys[0]) && is_noticed(|| keys[1] < keys[0]));
        assert!(is_noticed(|| Map::default().insert(keys[0], ())));
    }
}
