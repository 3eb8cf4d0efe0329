//! The part of a decoder that decides which rows are left out, in a form that can be kept. By it a later feed, with
//! other options, finds the very rows that an earlier one left out.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::selection::Selection;
use super::{Decoder, Encoding};
use crate::mapping::FIELDS;
use crate::{Mapping, TimeFormat, Zone};

/// A condition, with all else that its answers depend on.
pub struct Selector(Decoder);

/// The numbers of a record's rows, by a condition's answer. A row that it has no answer for is in neither set.
#[derive(Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Rows {
    pub selected: BTreeSet<u32>,
    pub left_out: BTreeSet<u32>,
}

/// The condition, the array, the columns of CSV, and the zone. Clusters store this.
#[derive(Serialize, Deserialize)]
struct Stored(String, Option<String>, Option<Vec<String>>, Option<String>);

impl Decoder {
    /// The text of its [`Selector`], if it has a condition.
    pub fn selector(&self) -> Option<String> {
        let Selection { condition, array, .. } = &self.selection;
        let columns = self.columns().cloned();
        let zone = self.mapping.time_format.zone.as_ref().map(Zone::name);
        serde_json::to_string(&Stored(condition.as_ref()?.sql().into(), array.clone(), columns, zone)).ok()
    }

    fn columns(&self) -> Option<&Vec<String>> {
        if let Encoding::Csv { columns, .. } = &self.encoding { Some(columns) } else { None }
    }
}

impl Selector {
    /// Reads what [`Decoder::selector`] gave.
    pub fn parse(text: &str) -> Result<Self, String> {
        let Stored(sql, array, columns, zone) = serde_json::from_str(text).map_err(|error| error.to_string())?;
        let zone = zone.map(|name| Zone::at_offset(&name).or_else(|_| Zone::named(&name))).transpose()?;
        let decoder = Decoder {
            mapping: Mapping { time_format: TimeFormat { zone, ..TimeFormat::default() }, ..Mapping::default() },
            encoding: columns.map_or(Encoding::Json, Encoding::csv),
            indexes: [None; FIELDS],
            spare_cells: 0,
            selection: Selection::default(),
        };
        let decoder = array.into_iter().fold(decoder, Decoder::for_each_in);
        decoder.only_where(sql.parse()?).map(Self).map_err(|error| error.to_string())
    }

    /// Whether both take records for JSON, or for CSV with the same columns.
    pub fn has_columns_of(&self, other: &Self) -> bool {
        self.0.columns() == other.0.columns()
    }

    /// Whether both take a record's rows from the same array, or from none.
    pub fn has_array_of(&self, other: &Self) -> bool {
        self.0.selection.array == other.0.selection.array
    }

    /// The rows of a record, numbered as for [`Decoder::contents_among`].
    pub fn rows(&self, record: &[u8]) -> Rows {
        let mut rows = Rows::default();
        self.0.visit_rows(record, |number, row| {
            if self.0.is_selected(row)? { &mut rows.selected } else { &mut rows.left_out }.insert(number.unwrap_or(0));
            Ok(())
        });
        rows
    }
}
