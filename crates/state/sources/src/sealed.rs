//! A small record with a checksum, which shows whether it has changed in memory since it was last written.

use std::hash::{DefaultHasher, Hash, Hasher};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_graph::ensure_parity;

/// It is serialised as the record alone, and that checks it, so that no checkpoint keeps the damage.
#[derive(Clone, Debug)]
pub(super) struct Sealed<T> {
    record: T,
    checksum: u64,
}

impl<T: Hash> Sealed<T> {
    pub(super) fn new(record: T) -> Self {
        Self { checksum: checksum_of(&record), record }
    }

    /// Panics if it has changed in memory.
    pub(super) fn get(&self) -> &T {
        ensure_parity(checksum_of(&self.record) == self.checksum);
        &self.record
    }

    /// Changes the record, having checked it.
    pub(super) fn update(&mut self, change: impl FnOnce(&mut T)) {
        self.get();
        change(&mut self.record);
        self.checksum = checksum_of(&self.record);
    }
}

fn checksum_of(record: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    record.hash(&mut hasher);
    hasher.finish()
}

impl<T: Hash + Default> Default for Sealed<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T: Hash + Serialize> Serialize for Sealed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get().serialize(serializer)
    }
}

impl<'de, T: Hash + Deserialize<'de>> Deserialize<'de> for Sealed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::new)
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use tidewater_model::format::append;

    use super::*;

    #[test]
    fn a_record_that_has_changed_is_neither_read_nor_sealed_again_nor_saved() {
        let uses: [fn(Sealed<&str>); 3] =
            [|it| _ = it.get(), |mut it| it.update(|_| {}), |it| append(&mut Vec::new(), &it)];
        for using in uses {
            using(Sealed::new("ann"));
            assert!(catch_unwind(|| using(Sealed { record: "anm", ..Sealed::new("ann") })).is_err());
        }
    }
}
