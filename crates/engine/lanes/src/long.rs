//! The list of a vertex with hundreds of neighbours, or millions. No change to it takes longer for that.

use bytemuck::cast_slice;

use crate::index::{Entries, Index};
use crate::patch::change_of_crc;
use crate::{Checked, Degrees, Slot, Tie, Ties, crc, ensure_parity};

/// Each run of so many ties has a CRC of its neighbours, its calls made and its metas, one after another.
const RUN: usize = 16;

/// The columns are filled up to whole runs.
#[derive(Default)]
pub(crate) struct LongList {
    others: Vec<Slot>,
    made: Vec<u32>,
    metas: Vec<u16>,
    crcs: Vec<u32>,
    length: Checked<u32>,
    pub(crate) degrees: Checked<Degrees>,
    /// The position of each neighbour.
    positions: Index,
}

impl LongList {
    pub(crate) fn of(ties: impl ExactSizeIterator<Item = Tie>, degrees: Degrees) -> Self {
        let mut list = Self { degrees: Checked::new(degrees), ..Self::default() };
        list.positions.reserve(ties.len(), std::iter::empty());
        list.reserve(ties.len().div_ceil(RUN));
        ties.for_each(|tie| _ = list.push(tie));
        list
    }

    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.positions.len()
    }

    #[inline]
    pub(crate) fn ties(&self) -> Ties<'_> {
        let length = self.len();
        Ties { others: &self.others[..length], made: &self.made[..length], metas: &self.metas[..length] }
    }

    /// The calls made and the metas, with whatever fills their last run.
    #[inline]
    pub(crate) fn filled_columns(&self) -> (&[u32], &[u16]) {
        (&self.made, &self.metas)
    }

    #[inline]
    pub(crate) fn find(&self, other: Slot) -> Option<usize> {
        let is_it = |at: usize| {
            let is_it = self.others[at] == other;
            if !is_it {
                self.check_at(at);
            }
            is_it
        };
        self.positions.find(other.into(), is_it)
    }

    /// Replaces a tie with one that has the same neighbour.
    #[inline]
    pub(crate) fn put(&mut self, at: usize, tie: Tie) {
        let place = at % RUN;
        let metas_changed = u32::from(std::mem::replace(&mut self.metas[at], tie.meta) ^ tie.meta) << (16 * (at % 2));
        self.crcs[at / RUN] ^= change_of_crc([
            (std::mem::replace(&mut self.others[at], tie.other) ^ tie.other, RUN * 5 / 2 - 1 - place),
            (std::mem::replace(&mut self.made[at], tie.made) ^ tie.made, RUN * 3 / 2 - 1 - place),
            (metas_changed, RUN / 2 - 1 - place / 2),
        ]);
    }

    pub(crate) fn push(&mut self, tie: Tie) -> usize {
        let at = self.len();
        if at == self.others.len() {
            if self.crcs.len() == self.crcs.capacity() {
                self.reserve(self.crcs.len() / 8 + 1);
            }
            self.set_runs(at / RUN + 1);
        }
        self.put(at, tie);
        self.positions.insert(tie.other.into(), at, positions(&self.others[..at]));
        self.length.update(|length| length + 1);
        at
    }

    /// The last tie takes its place.
    pub(crate) fn remove(&mut self, at: usize) {
        let last_at = self.len() - 1;
        self.check_at(last_at);
        let [gone, last] = [at, last_at].map(|at| self.ties().get(at));
        self.positions.replace(gone.other.into(), at, None);
        if at != last_at {
            self.put(at, last);
            self.positions.replace(last.other.into(), last_at, Some(at));
        }
        self.length.update(|length| length - 1);
        self.set_runs(last_at.div_ceil(RUN));
        if last_at < self.others.capacity() / 3 {
            self.check();
            *self = Self::of(self.ties().iter(), self.degrees.get());
        }
    }

    /// Panics if the run with this position has changed in memory.
    #[inline]
    pub(crate) fn check_at(&self, at: usize) {
        let run = at / RUN * RUN..(at / RUN + 1) * RUN;
        let sum = crc(crc(0, cast_slice(&self.others[run.clone()])), cast_slice(&self.made[run.clone()]));
        ensure_parity(crc(sum, cast_slice(&self.metas[run])) == self.crcs[at / RUN]);
    }

    /// The same for all ties.
    pub(crate) fn check(&self) {
        ensure_parity(self.length.get() as usize == self.len());
        (0..self.len()).step_by(RUN).for_each(|at| self.check_at(at));
    }

    /// The same for the positions.
    pub(crate) fn check_positions(&self) {
        ensure_parity(self.ties().others.iter().enumerate().all(|(at, &other)| self.find(other) == Some(at)));
    }

    pub(crate) fn bytes(&self) -> usize {
        self.others.capacity() * 10 + self.crcs.capacity() * size_of::<u32>() + self.positions.bytes()
    }

    fn reserve(&mut self, runs: usize) {
        self.others.reserve_exact(runs * RUN);
        self.made.reserve_exact(runs * RUN);
        self.metas.reserve_exact(runs * RUN);
        self.crcs.reserve_exact(runs);
    }

    /// A new run is zeros, and so is its CRC.
    fn set_runs(&mut self, runs: usize) {
        self.others.resize(runs * RUN, 0);
        self.made.resize(runs * RUN, 0);
        self.metas.resize(runs * RUN, 0);
        self.crcs.resize(runs, 0);
    }

    #[cfg(test)]
    pub(crate) fn memory(&mut self) -> [&mut [u8]; 5] {
        use bytemuck::cast_slice_mut as bytes;
        [
            bytes(&mut self.others),
            bytes(&mut self.made),
            bytes(&mut self.metas),
            bytes(&mut self.crcs),
            self.positions.memory(),
        ]
    }
}

fn positions(others: &[Slot]) -> impl Entries {
    others.iter().enumerate().map(|(at, &other)| (other.into(), at))
}

/// A lane's long lists, by number.
#[derive(Default)]
pub(crate) struct LongLists {
    lists: Vec<LongList>,
    free: Vec<u32>,
    /// Of all but the one that is being edited.
    bytes: usize,
}

impl LongLists {
    #[inline]
    pub(crate) fn get(&self, number: u32) -> &LongList {
        &self.lists[number as usize]
    }

    /// For an edit that takes no memory.
    #[inline]
    pub(crate) fn get_mut(&mut self, number: u32) -> &mut LongList {
        &mut self.lists[number as usize]
    }

    pub(crate) fn resize<Output>(&mut self, number: u32, edit: impl FnOnce(&mut LongList) -> Output) -> Output {
        let list = &mut self.lists[number as usize];
        self.bytes -= list.bytes();
        let output = edit(list);
        self.bytes += list.bytes();
        output
    }

    pub(crate) fn add(&mut self, list: LongList) -> u32 {
        let number = self.free.pop().unwrap_or_else(|| {
            self.lists.push(LongList::default());
            self.lists.len() as u32 - 1
        });
        ensure_parity(self.resize(number, |old| std::mem::replace(old, list)).len() == 0);
        number
    }

    pub(crate) fn take(&mut self, number: u32) -> LongList {
        self.free.push(number);
        self.resize(number, std::mem::take)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes + self.lists.capacity() * size_of::<LongList>()
    }
}
