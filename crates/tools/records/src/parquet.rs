//! Calls as Parquet. Only the columns that the mapping names are decoded.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::Arc;

use parquet::basic::{ConvertedType, LogicalType, TimeUnit};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType};
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::schema::types::ColumnDescriptor;
use tidewater_model::Time;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use crate::arrow_schema::duration_scale;
use crate::convention::Clue;
use crate::first_times::{FirstTimes, Spoilt};
use crate::mapping::{FIELDS, ID, TIME, Value, clues};
use crate::read_ahead::{BLOCK_ROWS, Block};
use crate::time::DAY_SECONDS;
use crate::{Edition, Error, FieldMapping, Mapping, Numbering, Place, Preference, Row, number_cache};

const DECIMAL_DIGITS_MAX: u32 = 38;
/// Where the duration is among a mapping's fields.
const DURATION: usize = FIELDS - FieldMapping::COUNT;

/// Cuts a Parquet file into blocks of cells.
pub(crate) struct ParquetRows {
    reader: SerializedFileReader<File>,
    mapping: Arc<Mapping>,
    names: Arc<[String]>,
    indexes: [Option<usize>; FIELDS],
    /// What the durations count, if the file says so.
    duration_kind: Option<Kind>,
    /// Of the whole file. A row's other columns are not decoded, so this and its number stand for how it is written.
    file_hash: u64,
    next_group: usize,
    columns: [Option<Column>; FIELDS],
    /// How many rows of the present group have not been decoded.
    undecoded: usize,
    rows_cut: u64,
}

struct ParquetBlock {
    mapping: Arc<Mapping>,
    /// Of all the file's columns.
    names: Arc<[String]>,
    file_hash: u64,
    rows_before: u64,
    rows: usize,
    columns: [Option<Vec<Cell>>; FIELDS],
}

/// One column of one row group.
struct Column {
    name: String,
    reader: ColumnReader,
    kind: Kind,
    /// The definition level of a value that is not null.
    defined: i16,
}

enum Cell {
    Number(Value<'static>),
    Text(ByteArray),
    Uuid(Box<Uuid>),
}

struct Uuid {
    bytes: ByteArray,
    /// As any other format has it.
    text: String,
}

/// What a column's numbers mean.
#[derive(Clone, Copy)]
enum Kind {
    Plain,
    Unsigned,
    Uuid,
    Timestamp {
        ticks_per_second: i64,
        is_utc: Option<bool>,
    },
    /// Since midnight.
    TimeOfDay {
        ticks_per_second: i64,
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
        let indexes = mapping.locate(&names, false)?;
        let mut mapping = mapping.clone();
        mapping.partition.yield_to(indexes);
        if let Some(time) = indexes[TIME].filter(|_| mapping.needs_times && mapping.time_format.zone.is_none())
            && let Some(Kind::Timestamp { is_utc: Some(false), .. }) = Kind::of(&schema.column(time))
        {
            return Err(Error::NoZone(names[time].clone()));
        }
        let duration = indexes[DURATION].filter(|_| mapping.edition != Edition::Earlier);
        let scale = duration.map(|column| duration_scale(reader.metadata().file_metadata(), column)).transpose()?;
        // A column that knows its unit is read as seconds.
        mapping.fields.duration_unit = mapping.fields.duration_unit.filter(|_| scale.flatten().is_none());
        Ok(Self {
            indexes,
            duration_kind: scale.flatten().map(|scale| Kind::Decimal { scale }),
            reader,
            file_hash: file_hash ^ mapping.partition.seed(),
            mapping: Arc::new(mapping),
            names: names.into(),
            next_group: 0,
            columns: Default::default(),
            undecoded: 0,
            rows_cut: 0,
        })
    }

    pub(crate) fn next_block(&mut self) -> Result<Option<Arc<dyn Block>>, Error> {
        while self.undecoded == 0 {
            if self.next_group == self.reader.num_row_groups() {
                return Ok(None);
            }
            let group = self.reader.get_row_group(self.next_group)?;
            for (column, index) in self.columns.iter_mut().zip(self.indexes) {
                *column = index.map(|index| Column::open(&*group, index)).transpose()?;
            }
            if let Some((column, kind)) = self.columns[DURATION].as_mut().zip(self.duration_kind) {
                column.kind = kind;
            }
            // An earlier import that named a zone found today's calls, so only one that named none is left to be known.
            if let Some(Column { kind: Kind::Timestamp { is_utc, .. }, .. }) = &mut self.columns[TIME]
                && self.mapping.edition == Edition::Earlier
            {
                *is_utc = Some(true);
            }
            self.undecoded = group.metadata().num_rows().try_into().map_err(ParquetError::from)?;
            self.next_group += 1;
        }
        let mut block = ParquetBlock {
            mapping: Arc::clone(&self.mapping),
            names: Arc::clone(&self.names),
            file_hash: self.file_hash,
            rows_before: self.rows_cut,
            rows: BLOCK_ROWS.min(self.undecoded),
            columns: Default::default(),
        };
        self.undecoded -= block.rows;
        self.rows_cut += block.rows as u64;
        for (cells, column) in block.columns.iter_mut().zip(&mut self.columns) {
            *cells = column.as_mut().map(|column| column.read(block.rows)).transpose()?;
        }
        Ok(Some(Arc::new(block)))
    }
}

impl ParquetBlock {
    fn values(&self, index: usize) -> [Value<'_>; FIELDS] {
        let mut values = self.columns.each_ref().map(|cells| match cells.as_ref().map(|cells| &cells[index]) {
            Some(Cell::Number(value)) => *value,
            Some(Cell::Text(text)) => Value::text(text.data()),
            Some(Cell::Uuid(uuid)) => Value::Text(uuid.text.as_bytes()),
            None => Value::Missing,
        });
        self.mapping.partition.fill(&mut values);
        values
    }
}

impl Block for ParquetBlock {
    fn len(&self) -> usize {
        self.rows
    }

    fn row(&self, index: usize, preference: Option<Preference>) -> Option<Row> {
        let number = self.rows_before + index as u64 + 1;
        let fingerprint = xxh3_64_with_seed(&number.to_le_bytes(), self.file_hash);
        let mut call = self.mapping.call_in_file(self.values(index), preference, false);
        if let (Ok(call), Some(Cell::Uuid(uuid))) = (&mut call, self.columns[ID].as_ref().map(|cells| &cells[index])) {
            call.id = call.id.map(|id| id.written_as(uuid.bytes.data()));
        }
        Some(Row::new(Place::Row(number), call, false, fingerprint))
    }

    fn clues(&self, index: usize, numbering: Numbering) -> [Option<Clue>; 2] {
        clues(self.values(index), |text| number_cache::clue(numbering, text))
    }

    fn check_time(&self, index: usize, time: Time, first_times: &mut FirstTimes) -> Result<(), Spoilt> {
        first_times.check(&self.mapping, self.values(index), time, &self.names)
    }

    fn text(&self, index: usize) -> String {
        let text = |value| match value {
            Value::Missing => String::new(),
            Value::Text(text) => String::from_utf8_lossy(text).into(),
            Value::Integer(number) => number.to_string(),
            Value::Timestamp { seconds, .. } => seconds.to_string(),
        };
        // The caller, the callee, the weight and the time always have their places.
        let read =
            self.values(index).into_iter().enumerate().filter(|&(field, _)| field < 4 || self.columns[field].is_some());
        Vec::from_iter(read.map(|(_, value)| text(value))).join(",")
    }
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
        let per_second = |unit: &TimeUnit| match unit {
            TimeUnit::MILLIS => 1_000,
            TimeUnit::MICROS => 1_000_000,
            TimeUnit::NANOS => 1_000_000_000,
        };
        match (column.converted_type(), column.logical_type_ref()) {
            _ if column.max_rep_level() > 0 => None,
            (_, Some(LogicalType::Timestamp(time))) => {
                timestamp(per_second(&time.unit), Some(time.is_adjusted_to_u_t_c))
            }
            // These are meant for UTC, but older writers had nothing else for local times.
            (TIMESTAMP_MILLIS, _) => timestamp(1_000, None),
            (TIMESTAMP_MICROS, _) => timestamp(1_000_000, None),
            (_, Some(LogicalType::Time(time))) => Some(Self::TimeOfDay { ticks_per_second: per_second(&time.unit) }),
            (TIME_MILLIS, _) => Some(Self::TimeOfDay { ticks_per_second: 1_000 }),
            (TIME_MICROS, _) => Some(Self::TimeOfDay { ticks_per_second: 1_000_000 }),
            (_, Some(LogicalType::Uuid)) => Some(Self::Uuid),
            (DATE, _) => Some(Self::Date),
            (DECIMAL, _) => u32::try_from(column.type_scale())
                .ok()
                .filter(|&scale| scale <= DECIMAL_DIGITS_MAX)
                .map(|scale| Self::Decimal { scale }),
            // A column in which every value is null has the type `Unknown`.
            (INT_8 | INT_16 | INT_32 | INT_64 | UTF8 | ENUM, _) | (NONE, None | Some(LogicalType::Unknown)) => {
                Some(Self::Plain)
            }
            (UINT_8 | UINT_16 | UINT_32 | UINT_64, _) => Some(Self::Unsigned),
            _ => None,
        }
    }

    fn cell(self, signed: i64, unsigned: u64) -> Cell {
        Cell::Number(match self {
            Self::Plain | Self::Uuid => Value::Integer(signed.into()),
            Self::Unsigned => Value::Integer(unsigned.into()),
            Self::Timestamp { ticks_per_second, is_utc } => {
                Value::Timestamp { seconds: signed.div_euclid(ticks_per_second), is_utc }
            }
            Self::Date => Value::Timestamp { seconds: signed.saturating_mul(DAY_SECONDS), is_utc: Some(false) },
            Self::TimeOfDay { ticks_per_second } => {
                let seconds = signed / ticks_per_second;
                let text = format!("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
                return Cell::Text(text.as_str().into());
            }
            Self::Decimal { scale } => return decimal(signed.into(), scale),
        })
    }

    fn cell_of_bytes(self, bytes: ByteArray) -> Cell {
        if let (Self::Uuid, Ok(octets)) = (self, bytes.data().try_into()) {
            let mut text = format!("{:032x}", u128::from_be_bytes(octets));
            [8, 13, 18, 23].into_iter().for_each(|place| text.insert(place, '-'));
            return Cell::Uuid(Box::new(Uuid { bytes, text }));
        }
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
        Ok(Self { name, reader: group.get_column_reader(index)?, kind, defined: column.max_def_level() })
    }

    fn read(&mut self, rows: usize) -> Result<Vec<Cell>, Error> {
        let Self { kind, defined, .. } = *self;
        let page = match &mut self.reader {
            ColumnReader::Int32ColumnReader(reader) => {
                cells(reader, rows, defined, |value| kind.cell(value.into(), value.cast_unsigned().into()))?
            }
            ColumnReader::Int64ColumnReader(reader) => {
                cells(reader, rows, defined, |value| kind.cell(value, value.cast_unsigned()))?
            }
            // Spark's timestamps are UTC, and Impala's are local.
            ColumnReader::Int96ColumnReader(reader) => cells(reader, rows, defined, |value| {
                Cell::Number(Value::Timestamp { seconds: value.to_seconds(), is_utc: None })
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
        if page.len() != rows {
            return Err(ParquetError::EOF(format!("the column `{}` is shorter than the file says", self.name)).into());
        }
        Ok(page)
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
