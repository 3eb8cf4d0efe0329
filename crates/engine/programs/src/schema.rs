//! The shape of a program's results.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The most columns that a row can have.
pub const ROW_COLUMNS_MAX: usize = 6;

/// What an [optional](Meaning::Optional) column holds for nothing.
pub const ABSENT: u64 = u64::MAX;

/// The values of some columns, followed by zeros.
pub type Row = [u64; ROW_COLUMNS_MAX];

/// A row that starts with these values.
pub fn row<const N: usize>(values: [u64; N]) -> Row {
    const { assert!(N <= ROW_COLUMNS_MAX) };
    std::array::from_fn(|column| values.get(column).copied().unwrap_or(0))
}

/// A program's name and columns.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schema {
    /// What readers call the program.
    pub name: String,
    /// How many times vertices look at their neighbours: from 1 to 255. For a program that converges it is the limit.
    pub rounds: usize,
    /// What it publishes for each vertex.
    pub columns: Vec<Column>,
    /// What it publishes for each ranked group.
    pub group_columns: Vec<Column>,
}

/// One column of results.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    /// What readers call it.
    pub name: String,
    /// How to show it.
    pub meaning: Meaning,
    /// How many bytes its values need, from 1 to 8. A value that needs more has the program switched off.
    pub bytes: usize,
}

/// How to show a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Meaning {
    /// A vertex's id.
    Id,
    /// A whole number.
    Number,
    /// 1 for yes, 0 for no.
    Boolean,
    /// A share of a whole, kept in fixed point as a multiple of an even share: the value over `one`, over the number of
    /// vertices.
    Share {
        /// The value of an even share.
        one: u64,
    },
    /// A number in fixed point: the value over `one`.
    Fraction {
        /// The value that stands for 1.
        one: u64,
    },
    /// A whole number, or [`ABSENT`], which is shown as empty and compares as the highest of all.
    /// A vertex that is not in the graph counts as absent here, and as 0 in every other column.
    Optional,
    /// 1 if the program gives this vertex no score, so that the 0 in its columns of numbers says nothing. Answers then
    /// have `"scored": false`, and no alert tells of a fall. It must be the last column, and tables leave it out.
    Unscored,
}

/// A value that is too large for its column. The value is not named, since it may be a subscriber's number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Misfit {
    column: Column,
}

impl fmt::Display for Misfit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Column { name, bytes, .. } = &self.column;
        write!(formatter, "a value does not fit its {bytes}-byte column \"{name}\"")
    }
}

impl std::error::Error for Misfit {}

impl Column {
    /// A column.
    pub fn new(name: &str, meaning: Meaning, bytes: usize) -> Self {
        assert!((1..=8).contains(&bytes), "a column has 1 to 8 bytes");
        Self { name: name.to_owned(), meaning, bytes }
    }

    /// Whether its values can be written as signed integers, which may be subtracted. A plain number of eight bytes may
    /// be a hash, and need them all.
    pub fn fits_i64(&self) -> bool {
        self.meaning != Meaning::Id && (self.bytes < 8 || self.meaning != Meaning::Number)
    }

    /// The value that some packed bytes begin with.
    #[inline]
    fn unpack(&self, bytes: &[u8]) -> u64 {
        let packed = match bytes.first_chunk() {
            Some(word) => u64::from_le_bytes(*word) & u64::MAX >> (64 - 8 * self.bytes),
            None => bytes[..self.bytes].iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)),
        };
        packed.wrapping_sub(self.bias())
    }

    /// What is added to a value while it is packed, so that zero bytes stand for [`ABSENT`] and not for a true 0.
    #[inline]
    fn bias(&self) -> u64 {
        matches!(self.meaning, Meaning::Optional).into()
    }
}

impl Schema {
    /// The position of a vertex column.
    pub fn column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// The vertex columns that readers are shown as such.
    pub fn shown_columns(&self) -> &[Column] {
        self.columns.split(|column| column.meaning == Meaning::Unscored).next().unwrap_or_default()
    }

    /// False if a row says that it is [unscored](Meaning::Unscored).
    pub fn is_scored(&self, row: &[u64]) -> bool {
        !self.columns.iter().zip(row).any(|(column, &value)| column.meaning == Meaning::Unscored && value != 0)
    }

    /// The size of a packed row.
    pub fn row_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.bytes).sum()
    }

    /// Appends a row in as few bytes as its columns allow. After an error, `bytes` ends with part of one.
    #[inline]
    pub fn pack(&self, row: &Row, bytes: &mut Vec<u8>) -> Result<(), Misfit> {
        for (column, value) in self.columns.iter().zip(row) {
            let value = value.wrapping_add(column.bias());
            if (value.leading_zeros() as usize) < 64 - 8 * column.bytes {
                return Err(Misfit { column: column.clone() });
            }
            // Copying all eight bytes and cutting back is quicker than copying a number that is not known in advance.
            bytes.extend_from_slice(&value.to_le_bytes());
            bytes.truncate(bytes.len() - (8 - column.bytes));
        }
        Ok(())
    }

    /// The row of a vertex that is not in the graph, which is the one that packs to zeros.
    pub fn vacant_row(&self) -> Row {
        self.unpack(&[0; size_of::<Row>()])
    }

    /// A way to read one column of packed rows, without unpacking the others.
    pub fn column_reader(&self, column: usize) -> impl Fn(&[u8]) -> u64 + '_ {
        let start = self.columns[..column].iter().map(|column| column.bytes).sum::<usize>();
        let column = &self.columns[column];
        #[inline]
        move |row| column.unpack(&row[start..])
    }

    /// The inverse of [`Schema::pack`].
    pub fn unpack(&self, mut bytes: &[u8]) -> Row {
        let mut row = Row::default();
        for (column, value) in self.columns.iter().zip(&mut row) {
            *value = column.unpack(bytes);
            bytes = &bytes[column.bytes..];
        }
        row
    }
}
