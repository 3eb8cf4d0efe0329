//! Calls as Parquet. Only the columns that the mapping names are decoded.

use std::fs::File;
use std::io::{BufRead, BufReader};

use parquet::basic::{ConvertedType, LogicalType, TimeUnit};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType};
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::schema::types::ColumnDescriptor;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use crate::convention::Clue;
use crate::first_times::FirstTimes;
use crate::mapping::{FIELDS, Value};
use crate::time::DAY_SECONDS;
use crate::{Error, Mapping, Place, Preference, Row};

const PAGE_ROWS: usize = 1 << 14;
const DECIMAL_DIGITS_MAX: u32 = 38;

pub(crate) struct ParquetRows {
    reader: SerializedFileReader<File>,
    mapping: Mapping,
    indexes: [Option<usize>; FIELDS],
    /// Of the whole file. A row's other columns are not decoded, so this and its number stand for how it is written.
    file_hash: u64,
    next_group: usize,
    columns: [Option<Column>; FIELDS],
    /// How many rows of the present group have not been decoded.
    undecoded: usize,
    page_rows: usize,
    /// How many rows have been returned: of the present page, and in all.
    returned_of_page: usize,
    returned: u64,
    first_times: FirstTimes,
}

/// One column of one row group.
struct Column {
    name: String,
    reader: ColumnReader,
    kind: Kind,
    /// The definition level of a value that is not null.
    defined: i16,
    page: Vec<Cell>,
}

enum Cell {
    Number(Value<'static>),
    Text(ByteArray),
}

/// What a column's numbers mean.
#[derive(Clone, Copy)]
enum Kind {
    Plain,
    Unsigned,
    Timestamp {
        ticks_per_second: i64,
        is_utc: bool,
    },
    /// Days since 1970.
    Date,
    /// So many of its last digits are a fraction.
    Decimal {
        scale: u32,
    },
}

impl ParquetRows {
    pub(crate) fn open(file: File, mapping: &Mapping) -> Result<Self, Error> {
        let file_hash = hash_of(&file)?;
        let reader = SerializedFileReader::new(file)?;
        let schema = reader.metadata().file_metadata().schema_descr();
        let names = Vec::from_iter(schema.columns().iter().map(|column| column.path().string()));
        Ok(Self {
            indexes: mapping.locate(&names, false)?,
            reader,
            mapping: mapping.clone(),
            file_hash,
            next_group: 0,
            columns: Default::default(),
            undecoded: 0,
            page_rows: 0,
            returned_of_page: 0,
            returned: 0,
            first_times: FirstTimes::default(),
        })
    }

    pub(crate) fn next_row(&mut self) -> Result<Option<Row>, Error> {
        if self.returned_of_page == self.page_rows && !self.read_page()? {
            return Ok(None);
        }
        self.returned_of_page += 1;
        self.returned += 1;
        let values = values_in(&self.columns, self.returned_of_page - 1);
        let call = self.mapping.call(values, None);
        let place = Place::Row(self.returned);
        if call.is_ok() && !self.first_times.is_settled() {
            self.first_times.check(&self.mapping, values).map_err(|flaw| Error::Row(place, flaw))?;
        }
        let fingerprint = xxh3_64_with_seed(&self.returned.to_le_bytes(), self.file_hash);
        Ok(Some(Row::new(place, call, false, fingerprint)))
    }

    /// Makes the last row that was returned the next one too.
    pub(crate) fn step_back(&mut self) {
        self.returned_of_page -= 1;
        self.returned -= 1;
    }

    pub(crate) fn prefer(&mut self, preference: Option<Preference>) {
        self.mapping.if_ambiguous = preference;
    }

    pub(crate) fn clues(&self, mapping: &Mapping) -> [Option<Clue>; 2] {
        mapping.clues(values_in(&self.columns, self.returned_of_page - 1))
    }

    pub(crate) fn text(&self) -> String {
        let text = |value| match value {
            Value::Missing => String::new(),
            Value::Text(text) => String::from_utf8_lossy(text).into(),
            Value::Integer(number) => number.to_string(),
            Value::Timestamp { seconds, .. } => seconds.to_string(),
        };
        // The caller, the callee, the weight and the time always have their places.
        let values = values_in(&self.columns, self.returned_of_page - 1).into_iter().enumerate();
        let read = values.filter(|&(field, _)| field < 4 || self.indexes[field].is_some());
        Vec::from_iter(read.map(|(_, value)| text(value))).join(",")
    }

    fn read_page(&mut self) -> Result<bool, Error> {
        while self.undecoded == 0 {
            if self.next_group == self.reader.num_row_groups() {
                return Ok(false);
            }
            let group = self.reader.get_row_group(self.next_group)?;
            for (column, index) in self.columns.iter_mut().zip(self.indexes) {
                *column = index.map(|index| Column::open(&*group, index)).transpose()?;
            }
            self.undecoded = group.metadata().num_rows().try_into().map_err(ParquetError::from)?;
            self.next_group += 1;
        }
        self.page_rows = PAGE_ROWS.min(self.undecoded);
        self.undecoded -= self.page_rows;
        self.returned_of_page = 0;
        self.columns.iter_mut().flatten().try_for_each(|column| column.read(self.page_rows))?;
        Ok(true)
    }
}

fn values_in(columns: &[Option<Column>; FIELDS], row_of_page: usize) -> [Value<'_>; FIELDS] {
    columns.each_ref().map(|column| match column.as_ref().map(|it| &it.page[row_of_page]) {
        Some(Cell::Number(value)) => *value,
        Some(Cell::Text(text)) => Value::text(text.data()),
        None => Value::Missing,
    })
}

fn hash_of(file: &File) -> std::io::Result<u64> {
    let mut input = BufReader::with_capacity(1 << 20, file);
    let mut hasher = Xxh3Default::new();
    loop {
        let bytes = input.fill_buf()?;
        if bytes.is_empty() {
            return Ok(hasher.digest());
        }
        hasher.update(bytes);
        let length = bytes.len();
        input.consume(length);
    }
}

impl Kind {
    fn of(column: &ColumnDescriptor) -> Option<Self> {
        use ConvertedType::*;
        let timestamp = |ticks_per_second, is_utc| Some(Self::Timestamp { ticks_per_second, is_utc });
        match (column.converted_type(), column.logical_type_ref()) {
            _ if column.max_rep_level() > 0 => None,
            (_, Some(LogicalType::Timestamp(time))) => match time.unit {
                TimeUnit::MILLIS => timestamp(1_000, time.is_adjusted_to_u_t_c),
                TimeUnit::MICROS => timestamp(1_000_000, time.is_adjusted_to_u_t_c),
                TimeUnit::NANOS => timestamp(1_000_000_000, time.is_adjusted_to_u_t_c),
            },
            (TIMESTAMP_MILLIS, _) => timestamp(1_000, true),
            (TIMESTAMP_MICROS, _) => timestamp(1_000_000, true),
            (DATE, _) => Some(Self::Date),
            (DECIMAL, _) => u32::try_from(column.type_scale())
                .ok()
                .filter(|&scale| scale <= DECIMAL_DIGITS_MAX)
                .map(|scale| Self::Decimal { scale }),
            // A column in which every value is null has the type `Unknown`.
            (INT_8 | INT_16 | INT_32 | INT_64 | UTF8 | ENUM, _)
            | (NONE, None | Some(LogicalType::Unknown | LogicalType::Uuid)) => Some(Self::Plain),
            (UINT_8 | UINT_16 | UINT_32 | UINT_64, _) => Some(Self::Unsigned),
            _ => None,
        }
    }

    fn cell(self, signed: i64, unsigned: u64) -> Cell {
        Cell::Number(match self {
            Self::Plain => Value::Integer(signed.into()),
            Self::Unsigned => Value::Integer(unsigned.into()),
            Self::Timestamp { ticks_per_second, is_utc } => {
                Value::Timestamp { seconds: signed.div_euclid(ticks_per_second), is_utc }
            }
            Self::Date => Value::Timestamp { seconds: signed.saturating_mul(DAY_SECONDS), is_utc: false },
            Self::Decimal { scale } => return decimal(signed.into(), scale),
        })
    }

    fn cell_of_bytes(self, bytes: ByteArray) -> Cell {
        let Self::Decimal { scale } = self else { return Cell::Text(bytes) };
        // The most significant byte comes first, and has the sign.
        let sign = bytes.data().first().map_or(0, |first| i128::from(first.cast_signed() >> 7));
        let unscaled = bytes.data().iter().try_fold(sign, |high, &low| high.checked_mul(256)?.checked_add(low.into()));
        unscaled.map_or_else(|| Cell::Text("a decimal of over 38 digits".into()), |it| decimal(it, scale))
    }
}

impl Column {
    fn open(group: &dyn RowGroupReader, index: usize) -> Result<Self, Error> {
        let column = group.metadata().column(index).column_descr();
        let name = column.path().string();
        let kind = Kind::of(column).ok_or_else(|| Error::ColumnType(name.clone()))?;
        Ok(Self { name, reader: group.get_column_reader(index)?, kind, defined: column.max_def_level(), page: vec![] })
    }

    fn read(&mut self, rows: usize) -> Result<(), Error> {
        let Self { kind, defined, .. } = *self;
        self.page = match &mut self.reader {
            ColumnReader::Int32ColumnReader(reader) => {
                cells(reader, rows, defined, |value| kind.cell(value.into(), value.cast_unsigned().into()))?
            }
            ColumnReader::Int64ColumnReader(reader) => {
                cells(reader, rows, defined, |value| kind.cell(value, value.cast_unsigned()))?
            }
            // Spark's timestamps.
            ColumnReader::Int96ColumnReader(reader) => cells(reader, rows, defined, |value| {
                Cell::Number(Value::Timestamp { seconds: value.to_seconds(), is_utc: true })
            })?,
            // pandas turns a column of integers into these if one is missing.
            ColumnReader::DoubleColumnReader(reader) => {
                cells(reader, rows, defined, |value| float(value, f64::MANTISSA_DIGITS))?
            }
            ColumnReader::FloatColumnReader(reader) => {
                cells(reader, rows, defined, |value| float(value.into(), f32::MANTISSA_DIGITS))?
            }
            ColumnReader::ByteArrayColumnReader(reader) => cells(reader, rows, defined, |it| kind.cell_of_bytes(it))?,
            ColumnReader::FixedLenByteArrayColumnReader(reader) => {
                cells(reader, rows, defined, |it| kind.cell_of_bytes(it.into()))?
            }
            ColumnReader::BoolColumnReader(reader) => {
                cells(reader, rows, defined, |value| Cell::Number(Value::Text(if value { b"true" } else { b"false" })))?
            }
        };
        if self.page.len() != rows {
            return Err(ParquetError::EOF(format!("the column `{}` is shorter than the file says", self.name)).into());
        }
        Ok(())
    }
}

/// A number that its float may have rounded is shown as a spreadsheet would, and refused for that. A fraction is text.
fn float(value: f64, mantissa_digits: u32) -> Cell {
    if value.abs() >= (1_u64 << mantissa_digits) as f64 {
        Cell::Text(format!("{value:.5E}").as_str().into())
    } else if value.fract() == 0.0 {
        Cell::Number(Value::Integer(value as i128))
    } else {
        Cell::Text(value.to_string().as_str().into())
    }
}

fn decimal(unscaled: i128, scale: u32) -> Cell {
    let one = 10_i128.pow(scale);
    if unscaled % one == 0 {
        return Cell::Number(Value::Integer(unscaled / one));
    }
    let sign = if unscaled < 0 { "-" } else { "" };
    let (whole, fraction) = ((unscaled / one).unsigned_abs(), (unscaled % one).unsigned_abs());
    Cell::Text(format!("{sign}{whole}.{fraction:0width$}", width = scale as usize).as_str().into())
}

/// The next rows of a column, nulls included.
fn cells<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    rows: usize,
    defined: i16,
    cell: impl Fn(T::T) -> Cell,
) -> Result<Vec<Cell>, ParquetError> {
    let (mut values, mut levels) = (Vec::new(), Vec::new());
    reader.read_records(rows, Some(&mut levels), None, &mut values)?;
    let mut values = values.into_iter().map(cell);
    if defined == 0 {
        return Ok(values.collect());
    }
    let next = |level| if level == defined { values.next() } else { Some(Cell::Number(Value::Missing)) };
    Ok(levels.into_iter().map_while(next).collect())
}
