//! Parity bits that lie beside what is kept in memory, and are checked whenever it is read.
//!
//! The [seals](crate::SealedGraph) notice nearly any change, but checking one takes a hash of every edge of 16 vertices.
//! Parity is sure to notice only a single bit, which is how memory usually fails, and costs so little that no reading
//! need do without it. So a bit that changes while it rests is never computed with.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use bytemuck::Pod;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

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

/// Something that a list can keep the parity of.
pub(crate) trait Folded: Copy {
    /// All its bits in one word, of which one changes if any one of them does.
    fn folded(&self) -> u64;
}

impl Folded for u8 {
    #[inline]
    fn folded(&self) -> u64 {
        (*self).into()
    }
}

impl Folded for u16 {
    #[inline]
    fn folded(&self) -> u64 {
        (*self).into()
    }
}

impl Folded for u32 {
    #[inline]
    fn folded(&self) -> u64 {
        (*self).into()
    }
}

/// The parity of some items, for each bit of a byte.
#[inline]
pub(crate) fn parity_of<T: Folded>(items: &[T]) -> u8 {
    fold_word(items.iter().fold(0, |all, item| all ^ item.folded()))
}

#[inline(always)]
pub(crate) fn is_odd(word: u64) -> bool {
    word.count_ones() % 2 == 1
}

#[inline(always)]
fn fold_word(word: u64) -> u8 {
    [32, 16, 8].into_iter().fold(word, |word, shift| word ^ word >> shift) as u8
}

/// Plain data with a byte of parity. It compares, hashes and is serialised as the data alone, and each of those checks it.
/// So a map notices a key that has changed, when it looks for the one that was there.
///
/// ```
/// let total = tidewater_graph::Checked::new(7_u64);
/// assert_eq!((total.get(), size_of_val(&total)), (7, 9));
/// ```
#[derive(Clone, Copy, Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
pub struct Checked<T> {
    data: T,
    parity: u8,
}

impl<T: Pod> Checked<T> {
    /// Adds the parity.
    #[inline(always)]
    pub fn new(data: T) -> Self {
        Self { data, parity: Self::parity(&data) }
    }

    /// The data. Panics if it has changed in memory.
    #[inline(always)]
    pub fn get(self) -> T {
        let data = self.data;
        ensure_parity(Self::parity(&data) == self.parity);
        data
    }

    /// Changes the data, having checked it.
    #[inline(always)]
    pub fn update(&mut self, change: impl FnOnce(T) -> T) {
        *self = Self::new(change(self.get()));
    }

    #[inline(always)]
    fn parity(data: &T) -> u8 {
        let (words, rest) = bytemuck::bytes_of(data).as_chunks();
        let mut last = [0; size_of::<u64>()];
        last[..rest.len()].copy_from_slice(rest);
        fold_word(words.iter().fold(u64::from_le_bytes(last), |all, word| all ^ u64::from_le_bytes(*word)))
    }
}

impl<T: Pod> Default for Checked<T> {
    #[inline]
    fn default() -> Self {
        Self::new(T::zeroed())
    }
}

impl<T: Pod + fmt::Debug> fmt::Debug for Checked<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(formatter)
    }
}

impl<T: Pod + PartialEq> PartialEq for Checked<T> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.get() == other.get()
    }
}

impl<T: Pod + Eq> Eq for Checked<T> {}

impl<T: Pod + Ord> PartialOrd for Checked<T> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T: Pod + Ord> Ord for Checked<T> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.get().cmp(&other.get())
    }
}

impl<T: Pod + Hash> Hash for Checked<T> {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get().hash(state);
    }
}

impl<T: Pod + Serialize> Serialize for Checked<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get().serialize(serializer)
    }
}

impl<'de, T: Pod + Deserialize<'de>> Deserialize<'de> for Checked<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::new)
    }
}

/// A number with parity across each byte, and across each place in a byte. No two or three changed bits cancel in that.
/// It is for what no seal, scrub or digest ever reads.
///
/// ```
/// let position = tidewater_graph::CrossChecked::new(7);
/// assert_eq!((position.get(), size_of_val(&position)), (7, 10));
/// ```
#[derive(Clone, Copy, Debug, Default, Pod, bytemuck::Zeroable, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
#[repr(C, packed)]
pub struct CrossChecked {
    number: u64,
    parities: [u8; 2],
}

impl CrossChecked {
    /// Adds the parities.
    #[inline]
    pub fn new(number: u64) -> Self {
        let nibbles = number ^ number >> 4;
        let pairs = nibbles ^ nibbles >> 2;
        let of_each_byte = (pairs ^ pairs >> 1) & 0x0101_0101_0101_0101;
        // The product has those eight bits side by side, in its highest byte.
        Self { number, parities: [fold_word(number), (of_each_byte.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8] }
    }

    /// The number. Panics if it has changed in memory.
    #[inline]
    pub fn get(self) -> u64 {
        ensure_parity(Self::new(self.number).parities == self.parities);
        self.number
    }
}

impl From<u64> for CrossChecked {
    fn from(number: u64) -> Self {
        Self::new(number)
    }
}

impl From<CrossChecked> for u64 {
    fn from(checked: CrossChecked) -> Self {
        checked.get()
    }
}

impl PartialEq for CrossChecked {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.get() == other.get()
    }
}

impl Eq for CrossChecked {}

impl PartialOrd for CrossChecked {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for CrossChecked {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.get().cmp(&other.get())
    }
}

#[cfg(test)]
pub(crate) mod tests {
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

    #[test]
    fn any_bit_that_changes_is_noticed() {
        for bit in 0..8 * 12 {
            let mut checked = [Checked::new(*b"eleven long")];
            assert_eq!(&checked[0].get(), b"eleven long");
            flip(&mut checked, bit);
            assert!(is_noticed(|| checked[0].get()) && is_noticed(|| checked[0].update(|_| [0; 11])));
        }
    }

    #[test]
    fn a_key_that_has_changed_is_neither_compared_nor_hashed() {
        let mut keys = [Checked::new(7_u64); 2];
        flip(&mut keys, 3);
        assert!(is_noticed(|| keys[1] == keys[0]) && is_noticed(|| keys[1] < keys[0]));
        assert!(is_noticed(|| Map::default().insert(keys[0], ())));
    }

    #[test]
    fn no_three_changed_bits_cancel_in_a_cross_checked_number() {
        let sound = CrossChecked::new(0x1234_5678_9ABC_DEF0);
        let bits = || (0..64).map(|bit| 1_u64 << bit);
        for changes in bits().flat_map(|a| bits().flat_map(move |b| bits().map(move |c| a | b | c))) {
            assert_ne!(CrossChecked::new(sound.get() ^ changes).parities, sound.parities, "{changes:b}");
        }
    }
}
