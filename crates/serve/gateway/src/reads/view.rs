//! How a program's rows of integers are shown to clients.

use serde::ser::{Serialize, SerializeMap, Serializer};
use tidewater_cluster::control::Control;
use tidewater_frontend::{ReadError, ensure_on};
use tidewater_inquiry::Scorers;
use tidewater_programs as programs;
use tidewater_programs::{Meaning, Row};
use tidewater_protocol::results::{Layout, Stamp};

use super::table::{Column, Form, JsonCell};
use crate::refusal::Refusal;

/// The first columns of some rows, as a client sees them.
pub struct View {
    /// The program's number.
    pub program: usize,
    pub columns: Vec<Column>,
}

impl View {
    /// Of the rows that a program publishes for vertices. Without a name it is the cluster's first.
    pub fn of_vertices(
        control: &Control,
        layout: &Layout,
        stamp: Stamp,
        scorers: &Scorers,
        name: Option<&str>,
        raw: bool,
    ) -> Result<Self, Refusal> {
        let program = name.map_or(Ok(0), |name| find(layout, name))?;
        ensure_on(control, layout, program)?;
        let schema = &layout.schemas[program];
        let shown = scorers.schema(&schema.name).filter(|_| !raw).map_or(usize::MAX, |score| score.plain_columns);
        Ok(Self {
            program,
            columns: schema.shown_columns().iter().take(shown).map(|it| show(it, stamp, raw, false)).collect(),
        })
    }

    /// Of the rows of its ranking.
    pub fn of_groups(
        control: &Control,
        layout: &Layout,
        stamp: Stamp,
        scorers: &Scorers,
        name: &str,
        raw: bool,
    ) -> Result<Self, Refusal> {
        let program = find(layout, name)?;
        ensure_on(control, layout, program)?;
        let schema = &layout.schemas[program];
        if schema.group_columns.is_empty() {
            return Err(Refusal::malformed(format!("the program {} finds no rings", schema.name)));
        }
        let shown = scorers.schema(&schema.name).filter(|_| !raw).map_or(usize::MAX, |score| score.plain_ring_columns);
        Ok(Self {
            program,
            columns: schema.group_columns.iter().take(shown).map(|it| show(it, stamp, raw, true)).collect(),
        })
    }

    /// A row as a JSON object.
    pub fn object<'a>(&'a self, row: &'a Row) -> impl Serialize + 'a {
        Object { columns: &self.columns, row }
    }
}

fn find(layout: &Layout, name: &str) -> Result<usize, ReadError> {
    layout.program(name).ok_or_else(|| ReadError::UnknownProgram(name.into()))
}

fn show(column: &programs::Column, stamp: Stamp, raw: bool, is_of_groups: bool) -> Column {
    let form = match column.meaning {
        Meaning::Share { one } if !raw => Form::Over(one as f64 * stamp.vertices as f64),
        Meaning::Fraction { one } if !raw => Form::Over(one as f64),
        Meaning::Optional if !raw => Form::Optional,
        Meaning::Boolean if !raw => Form::Boolean,
        Meaning::Id => Form::Unsigned,
        // Nothing is then shown as the greatest `u64`.
        Meaning::Optional => Form::Wide,
        _ if is_of_groups || column.fits_i64() => Form::Count,
        _ => Form::Wide,
    };
    Column { name: column.name.clone(), form }
}

struct Object<'a> {
    columns: &'a [Column],
    row: &'a Row,
}

impl Serialize for Object<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(Some(self.columns.len()))?;
        for (column, &value) in self.columns.iter().zip(self.row) {
            object.serialize_entry(&column.name, &JsonCell(&column.form, value))?;
        }
        object.end()
    }
}
