//! A row of any program as a JSON object, with the fields that its schema names.

use std::sync::Arc;

use serde::ser::{Serialize, SerializeMap, Serializer};
use tidewater_model::VertexId;
use tidewater_programs::{ABSENT, Meaning, Row, Schema};
use tidewater_protocol::results::{Crossing, Rule};

/// A subscriber's `id`, and every column of one program. If that reached its limit on rounds, `converged` is false.
/// If it gives this subscriber no score, `scored` is false, and if its counts have reached a cap, `complete` is.
///
/// ```
/// use tidewater_inquiry::Profile;
/// use tidewater_programs::{Column, Meaning, Schema, row};
///
/// let columns = vec![Column::new("hops", Meaning::Number, 1), Column::new("near", Meaning::Boolean, 1)];
/// let schema = Schema { name: "hops".into(), rounds: 3, columns, group_columns: Vec::new() };
/// let profile = Profile::new(&schema.into(), 7, row([2, 1]), true);
/// assert_eq!(serde_json::to_string(&profile)?, r#"{"id":7,"hops":2,"near":true}"#);
/// # Ok::<(), serde_json::Error>(())
/// ```
#[derive(Clone, Debug)]
pub struct Profile {
    schema: Arc<Schema>,
    id: VertexId,
    row: Row,
    has_converged: bool,
    is_cleared: bool,
}

impl Profile {
    /// A subscriber with a row of this schema.
    pub fn new(schema: &Arc<Schema>, id: VertexId, row: Row, has_converged: bool) -> Self {
        Self { schema: Arc::clone(schema), id, row, has_converged, is_cleared: false }
    }

    /// Adds `"cleared": true`, for a program that has no such column.
    pub(crate) fn with_clearance(self, is_cleared: bool) -> Self {
        Self { is_cleared, ..self }
    }

    /// Whose it is.
    pub fn id(&self) -> VertexId {
        self.id
    }

    fn write<Object: SerializeMap>(&self, object: &mut Object) -> Result<(), Object::Error> {
        object.serialize_entry("id", &self.id)?;
        if !self.has_converged {
            object.serialize_entry("converged", &false)?;
        }
        if !self.schema.is_scored(&self.row) {
            object.serialize_entry("scored", &false)?;
        }
        if !self.schema.is_complete(&self.row) {
            object.serialize_entry("complete", &false)?;
        }
        if self.is_cleared {
            object.serialize_entry("cleared", &true)?;
        }
        let mut cells = self.schema.shown_columns().iter().zip(self.row);
        cells.try_for_each(|(column, value)| object.serialize_entry(&column.name, &Cell(column.meaning, value)))
    }
}

impl Serialize for Profile {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(None)?;
        self.write(&mut object)?;
        object.end()
    }
}

/// A profile, and under `previous_COLUMN` what the watched column held in the superstep before. A rule's alert has
/// `matches` instead.
#[derive(Clone, Debug)]
pub struct Alert {
    profile: Profile,
    column: Option<usize>,
    previous: u64,
}

impl Alert {
    /// A crossing of a threshold in one column of this schema, or without a column, of a rule.
    pub fn new(schema: &Arc<Schema>, column: Option<usize>, crossing: &Crossing) -> Self {
        let profile = Profile::new(schema, crossing.id, crossing.after, crossing.has_converged);
        Self { profile, column, previous: crossing.before }
    }
}

impl Serialize for Alert {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(None)?;
        self.profile.write(&mut object)?;
        match self.column.map(|column| &self.profile.schema.columns[column]) {
            Some(column) => object
                .serialize_entry(&format_args!("previous_{}", column.name), &Cell(column.meaning, self.previous))?,
            None => {
                // The cap may be another program's.
                if self.previous == Rule::shown(Rule::OPEN) && self.profile.schema.is_complete(&self.profile.row) {
                    object.serialize_entry("complete", &false)?;
                }
                object.serialize_entry("matches", &(self.previous == 0))?
            }
        }
        object.end()
    }
}

struct Cell(Meaning, u64);

impl Serialize for Cell {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self(Meaning::Boolean, value) => serializer.serialize_bool(value != 0),
            Self(Meaning::Optional, ABSENT) => serializer.serialize_none(),
            Self(Meaning::Fraction { one }, value) => serializer.serialize_f64(value as f64 / one as f64),
            Self(_, value) => serializer.serialize_u64(value),
        }
    }
}
