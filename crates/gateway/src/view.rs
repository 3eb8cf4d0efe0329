//! How a program's rows of integers are shown to clients.

use serde::ser::{Serialize, SerializeMap, Serializer};
use tidewater_api::MAIN_PROGRAM;
use tidewater_engine::{Layout, ReadError, Stamp};
use tidewater_programs::{self as programs, Meaning, Row};

use crate::refusal::Refusal;
use crate::table::Column;

/// The fraud program's further columns are shown only on request, so that its plain answers keep a fixed shape.
const FRAUD_COLUMNS_SHOWN: usize = 3;
const RING_COLUMNS_SHOWN: usize = 4;

/// The first columns of some rows, as a client sees them.
pub struct View {
    /// The program's number.
    pub program: usize,
    pub columns: Vec<Column>,
}

impl View {
    /// Of the rows that a program publishes for vertices.
    pub fn of_vertices(layout: &Layout, stamp: Stamp, name: Option<&str>, raw: bool) -> Result<Self, Refusal> {
        let program = find(layout, name)?;
        let schema = &layout.schemas[program];
        let shown = if schema.name == MAIN_PROGRAM && !raw { FRAUD_COLUMNS_SHOWN } else { usize::MAX };
        Ok(Self { program, columns: schema.columns.iter().take(shown).map(|it| show(it, stamp, raw)).collect() })
    }

    /// Of the rows of its ranking.
    pub fn of_groups(layout: &Layout, stamp: Stamp, name: Option<&str>, raw: bool) -> Result<Self, Refusal> {
        let program = find(layout, name)?;
        let schema = &layout.schemas[program];
        if schema.group_columns.is_empty() {
            return Err(Refusal::malformed(format!("the program {} finds no rings; only fraud does", schema.name)));
        }
        let shown = if schema.name == MAIN_PROGRAM && !raw { RING_COLUMNS_SHOWN } else { usize::MAX };
        Ok(Self { program, columns: schema.group_columns.iter().take(shown).map(|it| show(it, stamp, raw)).collect() })
    }

    /// A row as a JSON object.
    pub fn object<'a>(&'a self, row: &'a Row) -> impl Serialize + 'a {
        Object { columns: &self.columns, row }
    }
}

fn find(layout: &Layout, name: Option<&str>) -> Result<usize, Refusal> {
    match name {
        None => Ok(layout.program(MAIN_PROGRAM).unwrap_or(0)),
        Some(name) => Ok(layout.program(name).ok_or_else(|| ReadError::UnknownProgram(name.into()))?),
    }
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
