//! From one record of CSV or JSON to a call.

use tidewater_model::{Edge, Time};

use crate::json::Object;
use crate::mapping::{Call, FIELDS, Value};
use crate::{Error, Flaw, Mapping, csv};

/// How a record is written.
#[derive(Clone, Debug)]
pub enum Encoding {
    /// An object.
    Json,
    /// One line of values, whose columns have these names.
    #[allow(missing_docs)]
    Csv { columns: Vec<String>, separator: u8 },
}

impl Encoding {
    /// Values with commas between them.
    pub fn csv(columns: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self::Csv { columns: columns.into_iter().map(Into::into).collect(), separator: b',' }
    }
}

/// A mapping that has been found to fit an encoding.
#[derive(Clone, Debug)]
pub struct Decoder {
    mapping: Mapping,
    encoding: Encoding,
    /// For CSV, the column of each field.
    indexes: [Option<usize>; FIELDS],
}

impl Decoder {
    /// For records that come with times of their own, as Kafka's do, and so need no field for one.
    pub fn new(mapping: Mapping, encoding: Encoding) -> Result<Self, Error> {
        Self::with_times(mapping, encoding, true)
    }

    pub(crate) fn with_times(mapping: Mapping, encoding: Encoding, has_own_times: bool) -> Result<Self, Error> {
        let indexes = match &encoding {
            Encoding::Csv { columns, .. } => mapping.locate(columns, has_own_times)?,
            Encoding::Json => [None; FIELDS],
        };
        Ok(Self { mapping, encoding, indexes })
    }

    /// Whether a record that was cut short would always be found flawed.
    pub(crate) fn notices_truncation(&self) -> bool {
        matches!(self.encoding, Encoding::Json)
    }

    /// Reads one record. `own_time` stands in if it has no `time`, and the mapping names no other field for that.
    #[inline]
    pub fn call(&self, record: &[u8], own_time: Option<Time>) -> Result<Edge, Flaw> {
        self.read(record, own_time).map(|call| call.edge)
    }

    #[inline]
    pub(crate) fn read(&self, record: &[u8], own_time: Option<Time>) -> Result<Call, Flaw> {
        let Encoding::Csv { columns, separator } = &self.encoding else { return self.json_call(record, own_time) };
        let mut values = [Value::Missing; FIELDS];
        let found = csv::split(without_line_end(record), *separator, |index, text| {
            for (value, wanted) in values.iter_mut().zip(self.indexes) {
                if wanted == Some(index) {
                    *value = Value::text(text);
                }
            }
        })?;
        if found != columns.len() {
            return Err(Flaw::Columns { found, expected: columns.len() });
        }
        self.mapping.call(values, own_time)
    }

    fn json_call(&self, record: &[u8], own_time: Option<Time>) -> Result<Call, Flaw> {
        let object = Object::parse(record)?;
        let mut texts = <[String; FIELDS]>::default();
        for (text, name) in texts.iter_mut().zip(self.mapping.names()) {
            if let Some(name) = name {
                *text = object.text(name)?;
            }
        }
        self.mapping.call(texts.each_ref().map(|text| Value::text(text.as_bytes())), own_time)
    }
}

#[inline]
pub(crate) fn without_line_end(line: &[u8]) -> &[u8] {
    let mut line = line.strip_suffix(b"\n").unwrap_or(line);
    while let [rest @ .., b'\r'] = line {
        line = rest;
    }
    line
}
