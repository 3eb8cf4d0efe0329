//! A set of rows of one width, which numbers them in the order of their arrival.

use hashbrown::HashTable;
use tidewater_model::hash::TableKey;

use crate::Value;

pub(crate) struct RowSet {
    width: usize,
    /// Row after row.
    cells: Vec<Value>,
    numbers: HashTable<u32>,
    key: TableKey,
}

impl RowSet {
    pub(crate) fn new(width: usize) -> Self {
        Self { width, cells: Vec::new(), numbers: HashTable::new(), key: TableKey::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.numbers.len()
    }

    pub(crate) fn cells(&self) -> &[Value] {
        &self.cells
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        self.cells.capacity() * size_of::<Value>() + self.numbers.allocation_size()
    }

    pub(crate) fn clear(&mut self) {
        self.cells.clear();
        self.numbers.clear();
    }

    /// The row's number, and whether the row is new.
    #[inline]
    pub(crate) fn insert(&mut self, row: &[Value]) -> (usize, bool) {
        let stored = |&number: &u32| &self.cells[number as usize * self.width..][..self.width];
        let hash = hash_of(self.key, row);
        if let Some(&number) = self.numbers.find(hash, |number| stored(number).iter().eq(row)) {
            return (number as usize, false);
        }
        let number = self.numbers.len();
        self.numbers.insert_unique(hash, number as u32, |number| hash_of(self.key, stored(number)));
        self.cells.extend_from_slice(row);
        (number, true)
    }
}

#[inline]
fn hash_of(key: TableKey, row: &[Value]) -> u64 {
    row.iter().fold(0, |hash, &value| match (key.hash(hash ^ value as u64), (value >> 64) as u64) {
        (hash, 0) => hash,
        (hash, high) => key.hash(hash ^ high),
    })
}
