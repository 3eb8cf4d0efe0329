//! How a program's rows of integers are shown to clients.

use serde::ser::{Serialize, SerializeMap, Serializer};
use tidewater_engine::{Layout, ReadError, Stamp};
use tidewater_inquiry::Scorers;
use tidewater_programs::{self as programs, Meaning, Row};

use crate::refusal::Refusal;
use crate::table::Column;

/// The first columns of some rows, as a client sees them.
pub struct View {
    /// The program's number.
    pub program: usize,
    pub columns: Vec<Column>,
}

impl View {
    /// Of the rows that a program publishes for vertices. Without a name it is the cluster's first.
    pub fn of_vertices(
        layout: &Layout,
        stamp: Stamp,
        scorers: &Scorers,
        name: Option<&str>,
        raw: bool,
    ) -> Result<Self, Refusal> {
        let program = name.map_or(Ok(0), |name| find(layout, name))?;
        let schema = &layout.schemas[program];
        let shown = scorers.schema(&schema.name).filter(|_| !raw).map_or(usize::MAX, |score| score.plain_columns);
        Ok(Self { program, columns: schema.columns.iter().take(shown).map(|it| show(it, stamp, raw)).collect() })
    }

    /// Of the rows of its ranking. Without a name it is the first that has one.
    pub fn of_groups(
        layout: &Layout,
        stamp: Stamp,
        scorers: &Scorers,
        name: Option<&str>,
        raw: bool,
    ) -> Result<Self, Refusal> {
        let program = name.map_or(Ok(first_with_groups(layout)), |name| find(layout, name))?;
        let schema = &layout.schemas[program];
        if schema.group_columns.is_empty() {
            return Err(Refusal::malformed(format!("the program {} finds no rings", schema.name)));
        }
        let shown = scorers.schema(&schema.name).filter(|_| !raw).map_or(usize::MAX, |score| score.plain_ring_columns);
        Ok(Self { program, columns: schema.group_columns.iter().take(shown).map(|it| show(it, stamp, raw)).collect() })
    }

    /// A row as a JSON object.
    pub fn object<'a>(&'a self, row: &'a Row) -> impl Serialize + 'a {
        Object { columns: &self.columns, row }
    }
}

/// The first program that finds rings, or else the first.
pub fn first_with_groups(layout: &Layout) -> usize {
    layout.schemas.iter().position(|schema| !schema.group_columns.is_empty()).unwrap_or(0)
}

fn find(layout: &Layout, name: &str) -> Result<usize, ReadError> {
    layout.program(name).ok_or_else(|| ReadError::UnknownProgram(name.into()))
}

fn show(column: &programs::Column, stamp: Stamp, raw: bool) -> Column {
    let divisor = match column.meaning {
        Meaning::Share { one } if !raw => Some(one as f64 * stamp.vertices as f64),
        _ => None,
    };
    Column { name: column.name.clone(), divisor }
}

struct Object<'a> {
    columns: &'a [Column],
    row: &'a Row,
}

impl Serialize for Object<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(Some(self.columns.len()))?;
        for (column, &value) in self.columns.iter().zip(self.row) {
            match column.divisor {
                None => object.serialize_entry(&column.name, &value)?,
                Some(divisor) => object.serialize_entry(&column.name, &(value as f64 / divisor))?,
            }
        }
        object.end()
    }
}
