//! Sums by small dense key, cleared in time proportional to what was added.

/// How many edges lead to each worker, or to each group.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    sums: Vec<u32>,
    keys: Vec<u32>,
}

impl Tally {
    /// Empties the tally, and makes room for keys below `keys`.
    pub(crate) fn reset(&mut self, keys: usize) {
        for key in self.keys.drain(..) {
            self.sums[key as usize] = 0;
        }
        if self.sums.len() < keys {
            self.sums.resize(keys, 0);
        }
    }

    /// Adds an amount above zero.
    #[inline]
    pub(crate) fn add(&mut self, key: usize, amount: u32) {
        if self.sums[key] == 0 {
            self.keys.push(key as u32);
        }
        self.sums[key] += amount;
    }

    #[inline]
    pub(crate) fn get(&self, key: usize) -> u32 {
        self.sums[key]
    }

    /// The keys with their sums, in the order first seen.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (usize, u32)> + '_ {
        self.keys.iter().map(|&key| (key as usize, self.sums[key as usize]))
    }
}
