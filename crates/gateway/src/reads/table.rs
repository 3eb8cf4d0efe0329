//! Rows of numbers as CSV or Parquet, a page at a time, so that an export of any size takes little memory.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::Compression;
use parquet::data_type::{DoubleType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use tidewater_api::ExportFormat;
use tidewater_programs::ABSENT;

const ROW_GROUP_ROWS: usize = 1 << 19;

/// One column of an export.
#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub form: Form,
}

/// How a column's integers are shown.
#[derive(Clone, Copy, Debug)]
pub enum Form {
    Integer,
    /// As true or false in JSON, and as 1 or 0 in a table.
    Boolean,
    /// As integers, but [`ABSENT`] as nothing.
    Optional,
    /// As fractions of this.
    Over(f64),
}

impl Column {
    pub fn integer(name: &str) -> Self {
        Self { name: name.into(), form: Form::Integer }
    }
}

/// A table being written.
pub struct Encoder {
    columns: Vec<Column>,
    output: Output,
}

enum Output {
    Csv(Vec<u8>),
    Parquet { writer: Box<SerializedFileWriter<Vec<u8>>>, cells: Vec<u64> },
}

impl Encoder {
    pub fn new(format: ExportFormat, columns: Vec<Column>) -> Result<Self, ParquetError> {
        let output = match format {
            ExportFormat::Csv => {
                let names: Vec<_> = columns.iter().map(|column| column.name.as_str()).collect();
                Output::Csv(format!("{}\n", names.join(",")).into())
            }
            ExportFormat::Parquet => Output::Parquet { writer: Box::new(parquet_writer(&columns)?), cells: Vec::new() },
        };
        Ok(Self { columns, output })
    }

    /// Takes whole rows, one after another, and returns whatever bytes are ready.
    pub fn push(&mut self, page: &[u64]) -> Result<Bytes, ParquetError> {
        assert!(page.len().is_multiple_of(self.columns.len()), "a page holds whole rows");
        match &mut self.output {
            Output::Csv(text) => {
                page.chunks(self.columns.len()).for_each(|row| write_line(text, &self.columns, row));
                Ok(std::mem::take(text).into())
            }
            Output::Parquet { writer, cells } => {
                cells.extend(page);
                if cells.len() >= ROW_GROUP_ROWS * self.columns.len() {
                    write_row_group(writer, &self.columns, &std::mem::take(cells))?;
                }
                Ok(std::mem::take(writer.inner_mut()).into())
            }
        }
    }

    /// The last bytes.
    pub fn finish(self) -> Result<Bytes, ParquetError> {
        match self.output {
            Output::Csv(text) => Ok(text.into()),
            Output::Parquet { mut writer, cells } => {
                if !cells.is_empty() {
                    write_row_group(&mut writer, &self.columns, &cells)?;
                }
                Ok(writer.into_inner()?.into())
            }
        }
    }
}

fn write_line(text: &mut Vec<u8>, columns: &[Column], row: &[u64]) {
    for (column, &cell) in columns.iter().zip(row) {
        match column.form {
            Form::Optional if cell == ABSENT => {}
            Form::Integer | Form::Boolean | Form::Optional => text.extend(itoa::Buffer::new().format(cell).as_bytes()),
            Form::Over(divisor) => text.extend(format!("{:e}", cell as f64 / divisor).as_bytes()),
        }
        text.push(b',');
    }
    text.pop();
    text.push(b'\n');
}

fn parquet_writer(columns: &[Column]) -> Result<SerializedFileWriter<Vec<u8>>, ParquetError> {
    let field = |Column { name, form }: &Column| match form {
        Form::Integer | Form::Boolean => format!("required int64 {name} (integer(64, false));"),
        Form::Optional => format!("optional int64 {name} (integer(64, false));"),
        Form::Over(_) => format!("required double {name};"),
    };
    let schema =
        parse_message_type(&format!("message export {{ {} }}", columns.iter().map(field).collect::<String>()))?;
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties))
}

fn write_row_group(
    writer: &mut SerializedFileWriter<Vec<u8>>,
    columns: &[Column],
    cells: &[u64],
) -> Result<(), ParquetError> {
    let mut group = writer.next_row_group()?;
    for (index, column) in columns.iter().enumerate() {
        let values = cells[index..].iter().step_by(columns.len());
        let mut sink = group.next_column()?.expect("the schema was made from these columns");
        match column.form {
            Form::Optional => {
                let levels: Vec<_> = values.clone().map(|&cell| i16::from(cell != ABSENT)).collect();
                let values: Vec<_> = values.filter(|&&cell| cell != ABSENT).map(|cell| cell.cast_signed()).collect();
                sink.typed::<Int64Type>().write_batch(&values, Some(&levels), None)?
            }
            Form::Integer | Form::Boolean => {
                let values: Vec<_> = values.map(|cell| cell.cast_signed()).collect();
                sink.typed::<Int64Type>().write_batch(&values, None, None)?
            }
            Form::Over(divisor) => {
                let values: Vec<_> = values.map(|&cell| cell as f64 / divisor).collect();
                sink.typed::<DoubleType>().write_batch(&values, None, None)?
            }
        };
        sink.close()?;
    }
    group.close().map(drop)
}
