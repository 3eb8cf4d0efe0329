//! From one record of CSV or JSON to a call.

mod selection;
mod selector;
mod topic;

use tidewater_model::Time;

use self::selection::Selection;
pub use self::selector::{Rows, Selector};
pub use self::topic::{Contents, RECORD_ROWS_MAX, Timestamp, TopicCall};
use crate::convention::Clue;
use crate::first_times::{FirstTimes, Spoilt};
use crate::json::Object;
use crate::mapping::{Call, FIELDS, Value, clues};
use crate::preamble::names;
use crate::{Edition, Error, FieldMapping, Flaw, Mapping, Numbering, Preference, csv, number_cache};

/// How a record is written.
#[derive(Clone, Debug)]
pub enum Encoding {
    /// An object.
    Json,
    /// One line of values, whose columns have these names. Without a separator, each record may use any.
    #[allow(missing_docs)]
    Csv { columns: Vec<String>, separator: Option<u8> },
}

impl Encoding {
    /// Values with any of the usual separators between them.
    pub fn csv(columns: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self::Csv { columns: columns.into_iter().map(Into::into).collect(), separator: None }
    }
}

/// A mapping that has been found to fit an encoding.
#[derive(Clone, Debug)]
pub struct Decoder {
    mapping: Mapping,
    encoding: Encoding,
    /// For CSV, the column of each field.
    indexes: [Option<usize>; FIELDS],
    /// How many empty cells a row may have beyond the columns.
    spare_cells: usize,
    selection: Selection,
}

impl Decoder {
    /// For records that come with times of their own, as Kafka's do, and so need no field for one.
    pub fn new(mapping: Mapping, encoding: Encoding) -> Result<Self, Error> {
        Self::with_times(mapping, encoding, true)
    }

    pub(crate) fn for_file(mapping: Mapping, encoding: Encoding) -> Result<Self, Error> {
        Self::with_times(mapping, encoding, false)
    }

    fn with_times(mut mapping: Mapping, encoding: Encoding, has_own_times: bool) -> Result<Self, Error> {
        let indexes = match &encoding {
            Encoding::Csv { columns, .. } => mapping.locate(columns, has_own_times)?,
            Encoding::Json => [None; FIELDS],
        };
        mapping.partition.yield_to(indexes);
        Ok(Self { mapping, encoding, indexes, spare_cells: 0, selection: Selection::default() })
    }

    /// Some exports end each row with a separator, but not the header. Only a file whose rows all do so may, since in any
    /// other a spare cell means that a separator within a field has shifted the rest.
    pub(crate) fn expect_spare_cells_of<'a>(&mut self, first_rows: impl IntoIterator<Item = &'a [u8]>) {
        let Encoding::Csv { columns, separator: Some(separator) } = &self.encoding else { return };
        let spare_cells = |row| {
            let mut are_empty = self.mapping.edition != Edition::Earlier;
            let found = csv::split(row, *separator, |index, cell| {
                are_empty &= index < columns.len() || cell.trim_ascii().is_empty();
            });
            // A row that is bad whatever the others are like shows nothing.
            found
                .ok()
                .filter(|_| are_empty)?
                .checked_sub(columns.len())
                .filter(|&spare| spare > 0 || self.read(row, None).is_ok())
        };
        self.spare_cells = first_rows.into_iter().filter_map(spare_cells).min().unwrap_or(0);
    }

    /// Whether a record that was cut short would always be found flawed.
    pub(crate) fn notices_truncation(&self) -> bool {
        matches!(self.encoding, Encoding::Json)
    }

    /// Reads a line of a file.
    #[inline]
    pub(crate) fn read(&self, line: &[u8], preference: Option<Preference>) -> Result<Call, Flaw> {
        if let Encoding::Csv { .. } = self.encoding {
            return self.with_values(line, |values| self.mapping.call_in_file(values, preference, true));
        }
        let texts = self.json_texts(line)?;
        let mut call = self.mapping.call_in_file(json_values(&texts), preference, false)?;
        call.signs.lacks = self.members_lacking(&texts);
        Ok(call)
    }

    /// For each field of a call, whether it is named and an object has no such member.
    #[inline]
    fn members_lacking(&self, texts: &[Option<String>; FIELDS]) -> [bool; FieldMapping::COUNT] {
        let (names, first) = (self.mapping.fields.names(), FIELDS - FieldMapping::COUNT);
        std::array::from_fn(|index| names[index].is_some() && texts[first + index].is_none())
    }

    /// What a line's numbers show, by another numbering than the mapping's.
    pub(crate) fn clues(&self, line: &[u8], numbering: Numbering) -> [Option<Clue>; 2] {
        self.with_values(line, |values| Ok(clues(values, |text| number_cache::clue(numbering, text))))
            .unwrap_or_default()
    }

    pub(crate) fn mapping(&self) -> &Mapping {
        &self.mapping
    }

    /// If a line of CSV is a header, whether it has every field where this decoder looks for it.
    pub(crate) fn fits_header(&self, line: &[u8]) -> Option<bool> {
        let Encoding::Csv { separator: Some(separator), .. } = self.encoding else { return None };
        self.fits_header_with(line, separator, false)
    }

    fn fits_header_with(&self, line: &[u8], separator: u8, has_own_times: bool) -> Option<bool> {
        let columns = names(line.strip_prefix(b"#").unwrap_or(line), separator).ok()?;
        let has = |name: &&String| columns.iter().any(|column| column.to_lowercase() == name.to_lowercase());
        let mut ends = [&self.mapping.src, &self.mapping.dst].into_iter().zip(self.indexes);
        let is_header = self.indexes[..2] != [None; 2] && ends.all(|(name, index)| index.is_none() || has(&name));
        is_header.then(|| self.mapping.locate(&columns, has_own_times).is_ok_and(|indexes| indexes == self.indexes))
    }

    /// Whether a line, which may be a bad row, has a number as one of its ends and more than a date for its time.
    pub(crate) fn has_end_and_time(&self, line: &[u8], is_number: fn(&[u8]) -> bool) -> bool {
        let has_both = self.with_values(line, |[src, dst, _, time, ..]| {
            let has_end = [src, dst].iter().any(|end| matches!(end, Value::Text(text) if is_number(text)));
            Ok(has_end
                && matches!(time, Value::Text(text) if text.iter().filter(|byte| byte.is_ascii_digit()).count() > 8))
        });
        has_both == Ok(true)
    }

    pub(crate) fn check_time(&self, line: &[u8], time: Time, first_times: &mut FirstTimes) -> Result<(), Spoilt> {
        let columns = if let Encoding::Csv { columns, .. } = &self.encoding { &columns[..] } else { &[] };
        self.with_values(line, |values| Ok(first_times.check(&self.mapping, values, time, columns)))
            .map_err(Spoilt::Row)?
    }

    #[inline]
    fn with_values<T>(
        &self,
        record: &[u8],
        apply: impl FnOnce([Value<'_>; FIELDS]) -> Result<T, Flaw>,
    ) -> Result<T, Flaw> {
        let Encoding::Csv { columns, separator } = &self.encoding else {
            return apply(json_values(&self.json_texts(record)?));
        };
        let line = without_line_end(record);
        let separator = separator.or_else(|| csv::separator_for(line, columns.len())).unwrap_or(b',');
        let mut values = [Value::Missing; FIELDS];
        self.mapping.partition.fill(&mut values);
        let wanted = &self.indexes[..FIELDS - if self.mapping.fields.is_empty() { FieldMapping::COUNT } else { 0 }];
        let mut filled_cells = 0;
        let found = csv::split(line, separator, |index, text| {
            if index < columns.len() || !text.trim_ascii().is_empty() {
                filled_cells = index + 1;
            }
            for (value, &wanted) in values.iter_mut().zip(wanted) {
                if wanted == Some(index) {
                    *value = Value::text(text);
                }
            }
        })?;
        // A handset and a cell stand for the hashes of their texts.
        let names = [FIELDS - 2, FIELDS - 1].map(|field| match (values[field], self.indexes[field]) {
            (Value::Text(text), Some(index)) if text.contains(&b'"') => csv::unescaped(line, separator, index),
            _ => None,
        });
        for (value, name) in values[FIELDS - 2..].iter_mut().zip(&names) {
            *value = name.as_deref().map_or(*value, Value::text);
        }
        let lacks_spare_cells = found < columns.len() + self.spare_cells && self.spare_cells > 0;
        let found = if found <= columns.len() + self.spare_cells { filled_cells } else { found };
        // A spreadsheet does not always write the empty cells at the end of a row, under columns that have no name.
        if found != columns.len() && columns.get(found..).is_none_or(|rest| rest.iter().any(|name| !name.is_empty())) {
            return Err(Flaw::Columns { found, expected: columns.len() });
        }
        apply(values).and_then(|read| if lacks_spare_cells { Err(Flaw::NoSpareCell) } else { Ok(read) })
    }

    fn json_texts(&self, record: &[u8]) -> Result<[Option<String>; FIELDS], Flaw> {
        self.texts_of(&Object::parse(record)?)
    }

    fn texts_of(&self, object: &Object<'_>) -> Result<[Option<String>; FIELDS], Flaw> {
        let mut texts = <[Option<String>; FIELDS]>::default();
        for (text, name) in texts.iter_mut().zip(self.mapping.names()) {
            if let Some(name) = name {
                *text = object.text(name, self.mapping.edition)?;
            }
        }
        for (field, text) in self.mapping.partition.texts() {
            texts[field].get_or_insert_with(|| text.into());
        }
        Ok(texts)
    }
}

fn json_values(texts: &[Option<String>; FIELDS]) -> [Value<'_>; FIELDS] {
    texts.each_ref().map(|text| text.as_ref().map_or(Value::Missing, |text| Value::text(text.as_bytes())))
}

#[inline]
pub(crate) fn without_line_end(line: &[u8]) -> &[u8] {
    let mut line = line.strip_suffix(b"\n").unwrap_or(line);
    while let [rest @ .., b'\r'] = line {
        line = rest;
    }
    line
}
