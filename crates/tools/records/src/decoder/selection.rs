//! Finding the calls among what else a topic's records hold: by a condition, and in an array within a record.

use serde_json::value::RawValue;

use super::{Decoder, Encoding, without_line_end};
use crate::condition::Cell;
use crate::json::Object;
use crate::mapping::column_named;
use crate::{Condition, Error, Flaw, RECORD_ROWS_MAX, csv, marked};

/// Each row repeats what its record has beside the array, and this limits all those copies together.
const COPIED_BYTES_MAX: usize = 256 << 20;

/// Which parts of a record are calls. By default all are.
#[derive(Clone, Debug, Default)]
pub(super) struct Selection {
    pub condition: Option<Condition>,
    /// For CSV, the column of each of the condition's fields.
    columns: Vec<usize>,
    pub array: Option<String>,
}

impl Decoder {
    /// It leaves out the rows of a topic of which the condition is not true.
    pub fn only_where(mut self, condition: Condition) -> Result<Self, Error> {
        if let Encoding::Csv { columns, .. } = &self.encoding {
            let find = |name: &String| {
                let missing = || Error::NoColumn { name: name.clone(), option: "where", columns: columns.clone() };
                column_named(columns, name)?.ok_or_else(missing)
            };
            self.selection.columns = condition.fields().iter().map(find).collect::<Result<_, _>>()?;
        }
        self.selection.condition = Some(condition);
        Ok(self)
    }

    /// It reads a topic's JSON once for each element of this array, with the element in the array's place.
    pub fn for_each_in(mut self, array: String) -> Self {
        self.selection.array = Some(array);
        self
    }

    pub(super) fn is_selected(&self, row: &[u8]) -> Result<bool, Flaw> {
        let Selection { condition: Some(condition), columns: wanted, .. } = &self.selection else { return Ok(true) };
        let zone = self.mapping.time_format.zone.as_ref();
        let Encoding::Csv { columns, .. } = &self.encoding else {
            let object = Object::parse(row)?;
            let cells = condition.fields().iter().map(|name| object.cell(name));
            return condition.is_met(&cells.collect::<Result<Vec<_>, _>>()?, zone);
        };
        let (line, mut cells) = (without_line_end(row), Vec::from_iter(wanted.iter().map(|_| Cell::Null)));
        let separator = csv::separator_for(line, columns.len()).unwrap_or_else(|| csv::separator_of(line));
        let found = csv::split(line, separator, |index, text| {
            for (cell, _) in cells.iter_mut().zip(wanted).filter(|(_, wanted)| **wanted == index) {
                let text = String::from_utf8_lossy(text.trim_ascii()).replace("\"\"", "\"");
                *cell = if text.is_empty() { Cell::Null } else { Cell::Text(text.into()) };
            }
        })?;
        // A switch's other kinds of record have other columns. A separator within a field may shift any but the first.
        if found != columns.len() && (found < 2 || wanted.iter().any(|&column| column > 0)) {
            return Err(Flaw::Columns { found, expected: columns.len() });
        }
        condition.is_met(&cells, zone)
    }

    /// Visits the rows that an array makes of each of a record's `objects`, which are slices of it.
    ///
    /// Their numbers go into ids, and a letter may be tried with another array's name. So those of an array follow the
    /// objects' own and the count of commas and brackets before it, and no two arrays of a record share one.
    pub(super) fn visit_elements(
        &self,
        (record, objects): (&[u8], &[&[u8]]),
        array: &str,
        mut visit: impl FnMut(u32, Result<&[u8], Flaw>),
    ) {
        let offset = |part: &[u8], whole: &[u8]| part.as_ptr().addr() - whole.as_ptr().addr();
        let (mut first, mut counted_to, mut copied, mut row) = (objects.len(), 0, 0_usize, Vec::new());
        for (own_number, &object) in (0..).zip(objects) {
            let (text, elements) = match Object::parse(object).and_then(|it| elements_of(&it, array)) {
                Ok(found) => found,
                // It may be of a kind that has no calls, and is to be left out.
                Err(_) if self.is_selected(object) == Ok(false) => {
                    visit(own_number, Ok(object));
                    continue;
                }
                Err(flaw) => {
                    visit(0, Err(flaw));
                    continue;
                }
            };
            first += marked::count_separators(&record[counted_to..offset(text, record)]);
            counted_to = offset(text, record);
            copied = copied.saturating_add(elements.len().saturating_mul(object.len() - text.len()));
            if first + elements.len() > RECORD_ROWS_MAX || copied > COPIED_BYTES_MAX {
                return visit(0, Err(Flaw::Unreadable("small enough to be read for each element of its array")));
            }
            let (before, after) = (&object[..offset(text, object)], &object[offset(text, object) + text.len()..]);
            for (number, element) in (first as u32..).zip(elements) {
                row.clear();
                [before, element.get().as_bytes(), after].iter().for_each(|part| row.extend_from_slice(part));
                visit(number, Ok(&row));
            }
        }
    }
}

/// An array as it is written, and its elements. A null has none.
fn elements_of<'a>(object: &Object<'a>, array: &str) -> Result<(&'a [u8], Vec<&'a RawValue>), Flaw> {
    let text = object.value(array)?.ok_or_else(|| Flaw::Missing(array.into()))?.get();
    let elements = serde_json::from_str::<Option<_>>(text);
    let elements =
        elements.map_err(|_| Flaw::Invalid { field: array.into(), expected: "an array, as --each needs" })?;
    Ok((text.as_bytes(), elements.unwrap_or_default()))
}
