//! Rows of numbers as JSON, or as CSV or Parquet a page at a time, so that a table of any size takes little memory.

use std::borrow::Cow;
use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use parquet::basic::{Compression, LogicalType, Repetition, Type as PhysicalType};
use parquet::data_type::{ByteArray, ByteArrayType, DoubleType, FixedLenByteArray, FixedLenByteArrayType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;
use serde::{Serialize, Serializer};
use tidewater_api::ExportFormat;
use tidewater_programs::ABSENT;
use tidewater_query::{NULL, Texts, as_float};

use crate::refusal::Refusal;

const ROW_GROUP_BYTES: usize = 16 << 20;
/// The most digits that a decimal of 16 bytes may have in Parquet.
const DECIMAL_DIGITS: u32 = 38;

/// The integers of a table: `u64` in an export, and `i128` in a query's answer.
pub trait Cell: Copy + Into<i128> + itoa::Integer + Serialize + Send + Sync + 'static {
    /// The value that stands for nothing in a column of this form, if any does.
    fn null(form: &Form) -> Option<i128>;

    fn is_null(self, form: &Form) -> bool {
        Self::null(form) == Some(self.into())
    }
}

impl Cell for u64 {
    fn null(form: &Form) -> Option<i128> {
        matches!(form, Form::Optional).then_some(ABSENT.into())
    }
}

impl Cell for i128 {
    fn null(_: &Form) -> Option<i128> {
        Some(NULL)
    }
}

/// One column of a table.
#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub form: Form,
}

/// How a column's integers are shown.
#[derive(Clone, Debug)]
pub enum Form {
    /// Ids and other labels, which need a `u64`.
    Unsigned,
    /// Counts and times. Parquet has them as signed, since a difference of unsigned numbers wraps in pandas.
    Count,
    /// They may be negative or need 128 bits, so Parquet has them as decimals.
    Wide,
    /// As true or false in JSON, and as 1 or 0 in a table.
    Boolean,
    /// As counts, but [`ABSENT`] as nothing.
    Optional,
    /// As fractions of this.
    Over(f64),
    /// As the floats that a query's fractions stand for.
    Fraction,
    /// As the name at that position.
    Name(&'static [&'static str]),
    /// As the texts that a query's values stand for.
    Text(Arc<Texts>),
    /// As so many bytes, which [`push_bytes`] has put in further cells. Only the last column of Parquet may have this form.
    Bytes,
}

/// One cell in JSON.
pub struct JsonCell<'a, C>(pub &'a Form, pub C);

/// Whole rows in JSON, as a list of lists.
pub struct JsonRows<'a, C> {
    pub columns: &'a [Column],
    pub cells: &'a [C],
}

/// A table being written.
pub struct Encoder<C> {
    columns: Vec<Column>,
    output: Output<C>,
}

enum Output<C> {
    Csv(Vec<u8>),
    Parquet { writer: Box<SerializedFileWriter<Vec<u8>>>, cells: Vec<C>, text_bytes: usize },
}

impl Column {
    pub fn unsigned(name: &str) -> Self {
        Self { name: name.into(), form: Form::Unsigned }
    }

    pub fn count(name: &str) -> Self {
        Self { name: name.into(), form: Form::Count }
    }
}

impl Form {
    /// The letters of a cell, which only names and texts have.
    fn text(&self, cell: i128) -> Cow<'_, str> {
        match self {
            _ if cell == NULL => Cow::default(),
            Self::Name(names) => names[cell as usize].into(),
            Self::Text(texts) => texts.text(cell),
            _ => Cow::default(),
        }
    }
}

impl<C: Cell> Serialize for JsonCell<'_, C> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(form, cell) = *self;
        match form {
            _ if cell.is_null(form) => serializer.serialize_none(),
            Form::Unsigned | Form::Count | Form::Wide | Form::Optional | Form::Bytes => cell.serialize(serializer),
            Form::Boolean => serializer.serialize_bool(cell.into() != 0),
            Form::Over(divisor) => serializer.serialize_f64(cell.into() as f64 / divisor),
            Form::Fraction => serializer.serialize_f64(as_float(cell.into())),
            Form::Name(_) | Form::Text(_) => serializer.serialize_str(&form.text(cell.into())),
        }
    }
}

impl<C: Cell> Serialize for JsonRows<'_, C> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let shown =
            |row: &[C]| Vec::from_iter(self.columns.iter().zip(row).map(|(it, &cell)| JsonCell(&it.form, cell)));
        serializer.collect_seq(self.cells.chunks(self.columns.len()).map(shown))
    }
}

impl<C: Cell> Encoder<C> {
    pub fn new(format: ExportFormat, columns: Vec<Column>) -> Result<Self, Refusal> {
        let output = match format {
            ExportFormat::Csv => {
                let mut header = csv::Writer::from_writer(Vec::new());
                header.write_record(columns.iter().map(|column| &column.name)).map_err(Refusal::unavailable)?;
                Output::Csv(header.into_inner().map_err(Refusal::unavailable)?)
            }
            ExportFormat::Parquet => {
                Output::Parquet { writer: Box::new(parquet_writer::<C>(&columns)?), cells: Vec::new(), text_bytes: 0 }
            }
        };
        Ok(Self { columns, output })
    }

    /// Takes whole rows, one after another, and returns whatever bytes are ready.
    pub fn push(&mut self, page: &[C]) -> Result<Bytes, Refusal> {
        match &mut self.output {
            Output::Csv(text) => {
                rows(&self.columns, page).for_each(|row| write_line(text, &self.columns, row));
                Ok(std::mem::take(text).into())
            }
            Output::Parquet { writer, cells, text_bytes } => {
                cells.extend(page);
                for (at, Column { form, .. }) in self.columns.iter().enumerate() {
                    if let Form::Text(_) = form {
                        let texts = rows(&self.columns, page).map(|row| form.text(row[at].into()));
                        *text_bytes += texts.map(|text| text.len()).sum::<usize>();
                    }
                }
                if size_of_val(&cells[..]) + *text_bytes >= ROW_GROUP_BYTES {
                    *text_bytes = 0;
                    write_row_group(writer, &self.columns, &std::mem::take(cells))?;
                }
                Ok(std::mem::take(writer.inner_mut()).into())
            }
        }
    }

    /// The last bytes.
    pub fn finish(self) -> Result<Bytes, Refusal> {
        match self.output {
            Output::Csv(text) => Ok(text.into()),
            Output::Parquet { mut writer, cells, .. } => {
                if !cells.is_empty() {
                    write_row_group(&mut writer, &self.columns, &cells)?;
                }
                Ok(writer.into_inner()?.into())
            }
        }
    }
}

/// The most bytes that a query's answer takes as JSON, which is its longest form.
pub fn text_bytes(columns: &[Column], cells: &[i128]) -> usize {
    const HEAD_BYTES: usize = 210;
    const FLOAT_BYTES_MAX: usize = 24;
    let escaped_bytes = |byte| if matches!(byte, ..b' ' | b'"' | b'\\') { r"\u0000".len() } else { 1 };
    let cell_bytes = |(column, &cell): (&Column, &i128)| match &column.form {
        _ if cell == NULL => "null".len(),
        Form::Boolean => "false".len(),
        Form::Fraction => FLOAT_BYTES_MAX,
        form @ (Form::Name(_) | Form::Text(_)) => form.text(cell).bytes().map(escaped_bytes).sum::<usize>() + 2,
        _ => cell.unsigned_abs().checked_ilog10().unwrap_or(0) as usize + 1 + usize::from(cell < 0),
    };
    let names: usize = columns.iter().map(|column| 2 * column.name.len() + 3).sum();
    let punctuation = cells.len() + 2 * cells.len() / columns.len();
    HEAD_BYTES + names + punctuation + columns.iter().cycle().zip(cells).map(cell_bytes).sum::<usize>()
}

pub fn media_type(format: ExportFormat) -> &'static str {
    match format {
        ExportFormat::Csv => "text/csv",
        ExportFormat::Parquet => "application/vnd.apache.parquet",
    }
}

/// Adds the value of a column of [`Form::Bytes`] to some cells.
pub fn push_bytes(cells: &mut Vec<u64>, bytes: &[u8]) {
    cells.push(bytes.len() as u64);
    cells
        .extend(bytes.chunks(size_of::<u64>()).map(|it| it.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))));
}

/// The inverse of [`push_bytes`].
fn byte_array(cells: &[impl Cell]) -> ByteArray {
    let bytes = cells[1..].iter().flat_map(|&cell| (cell.into() as u64).to_le_bytes());
    Vec::from_iter(bytes.take(cells[0].into() as usize)).into()
}

fn rows<'a, C: Cell>(columns: &[Column], mut cells: &'a [C]) -> impl Iterator<Item = &'a [C]> + Clone {
    let ends_with_bytes = matches!(columns.last(), Some(Column { form: Form::Bytes, .. }));
    std::iter::from_fn(move || {
        cells.first()?;
        let bytes = if ends_with_bytes { cells[columns.len() - 1].into() as usize } else { 0 };
        Some(cells.split_off(..columns.len() + bytes.div_ceil(size_of::<u64>())).expect("a page holds whole rows"))
    })
}

fn write_line(text: &mut Vec<u8>, columns: &[Column], row: &[impl Cell]) {
    for (column, &cell) in columns.iter().zip(row) {
        match &column.form {
            // Readers of CSV skip an empty line.
            form if cell.is_null(form) => text.extend(if row.len() == 1 { &b"\"\""[..] } else { b"" }),
            Form::Unsigned | Form::Count | Form::Wide | Form::Boolean | Form::Optional | Form::Bytes => {
                text.extend(itoa::Buffer::new().format(cell).as_bytes());
            }
            Form::Over(divisor) => text.extend(format!("{:e}", cell.into() as f64 / divisor).as_bytes()),
            Form::Fraction => text.extend(format!("{:?}", as_float(cell.into())).as_bytes()),
            form @ (Form::Name(_) | Form::Text(_)) => match &*form.text(cell.into()) {
                name if name.is_empty() || name.contains([',', '"', '\r', '\n']) => {
                    text.extend(format!("\"{}\"", name.replace('"', "\"\"")).as_bytes());
                }
                name => text.extend(name.as_bytes()),
            },
        }
        text.push(b',');
    }
    text.pop();
    text.push(b'\n');
}

fn parquet_writer<C: Cell>(columns: &[Column]) -> Result<SerializedFileWriter<Vec<u8>>, ParquetError> {
    let field = |Column { name, form }: &Column| {
        let repetition = if C::null(form).is_some() { Repetition::OPTIONAL } else { Repetition::REQUIRED };
        let primitive = |physical, logical| {
            Type::primitive_type_builder(name, physical).with_logical_type(logical).with_repetition(repetition)
        };
        let integer = |is_signed| primitive(PhysicalType::INT64, Some(LogicalType::integer(64, is_signed)));
        let digits = DECIMAL_DIGITS as i32;
        let field = match form {
            Form::Unsigned => integer(false),
            Form::Count | Form::Boolean | Form::Optional => integer(true),
            Form::Wide => primitive(PhysicalType::FIXED_LEN_BYTE_ARRAY, Some(LogicalType::decimal(0, digits)))
                .with_length(size_of::<i128>() as i32)
                .with_precision(digits)
                .with_scale(0),
            Form::Over(_) | Form::Fraction => primitive(PhysicalType::DOUBLE, None),
            Form::Name(_) | Form::Text(_) => primitive(PhysicalType::BYTE_ARRAY, Some(LogicalType::String)),
            Form::Bytes => primitive(PhysicalType::BYTE_ARRAY, None),
        };
        field.build().map(Arc::new)
    };
    let schema = Type::group_type_builder("export").with_fields(columns.iter().map(field).collect::<Result<_, _>>()?);
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    SerializedFileWriter::new(Vec::new(), Arc::new(schema.build()?), Arc::new(properties))
}

fn write_row_group<C: Cell>(
    writer: &mut SerializedFileWriter<Vec<u8>>,
    columns: &[Column],
    cells: &[C],
) -> Result<(), Refusal> {
    let mut group = writer.next_row_group()?;
    for (index, column) in columns.iter().enumerate() {
        let values = rows(columns, cells).map(|row| row[index]);
        let levels = C::null(&column.form)
            .map(|_| Vec::from_iter(values.clone().map(|it| i16::from(!it.is_null(&column.form)))));
        let levels = levels.as_deref();
        let values = values.filter(|cell| !cell.is_null(&column.form)).map(Into::<i128>::into);
        let mut sink = group.next_column()?.expect("the schema was made from these columns");
        match &column.form {
            Form::Unsigned => {
                let values: Vec<_> = values.map(|cell| cell as i64).collect();
                sink.typed::<Int64Type>().write_batch(&values, levels, None)?
            }
            Form::Count | Form::Boolean | Form::Optional => {
                let values: Vec<_> = values.map(signed).collect::<Result<_, _>>()?;
                sink.typed::<Int64Type>().write_batch(&values, levels, None)?
            }
            Form::Fraction => {
                sink.typed::<DoubleType>().write_batch(&Vec::from_iter(values.map(as_float)), levels, None)?
            }
            Form::Wide => {
                let values: Vec<_> = values.map(decimal).collect::<Result<_, _>>()?;
                sink.typed::<FixedLenByteArrayType>().write_batch(&values, levels, None)?
            }
            Form::Over(divisor) => {
                let values: Vec<_> = values.map(|cell| cell as f64 / divisor).collect();
                sink.typed::<DoubleType>().write_batch(&values, levels, None)?
            }
            Form::Bytes => {
                let values: Vec<_> = rows(columns, cells).map(|row| byte_array(&row[index..])).collect();
                sink.typed::<ByteArrayType>().write_batch(&values, levels, None)?
            }
            form @ (Form::Name(_) | Form::Text(_)) => {
                let values: Vec<_> = values.map(|cell| ByteArray::from(&*form.text(cell))).collect();
                sink.typed::<ByteArrayType>().write_batch(&values, levels, None)?
            }
        };
        sink.close()?;
    }
    Ok(group.close().map(drop)?)
}

fn signed(value: i128) -> Result<i64, Refusal> {
    let detail = "a count needs over 63 bits, which its column in Parquet cannot hold; ask for CSV";
    value.try_into().map_err(|_| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
}

fn decimal(value: i128) -> Result<FixedLenByteArray, Refusal> {
    if value.unsigned_abs() >= 10_u128.pow(DECIMAL_DIGITS) {
        let detail = format!("a number has over {DECIMAL_DIGITS} digits, which Parquet cannot hold; ask for CSV");
        return Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    Ok(value.to_be_bytes().to_vec().into())
}
