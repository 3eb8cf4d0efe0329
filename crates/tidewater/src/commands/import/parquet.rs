//! Calls as Parquet. Any kind of integer will do, and a timestamp for `time`.

use std::fs::File;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use itertools::izip;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::schema::types::ColumnDescriptor;
use tidewater_model::Edge;

use super::file::Rules;

const PAGE_ROWS: usize = 1 << 16;

pub fn read(file: File, rules: Rules, progress: &ProgressBar, visit: &mut dyn FnMut(Edge) -> Result<()>) -> Result<()> {
    let reader = SerializedFileReader::new(file)?;
    let schema = reader.metadata().file_metadata().schema_descr();
    let names: Vec<_> = schema.columns().iter().map(|column| column.path().string()).collect();
    let located = rules.locate(&names)?;
    let mut rows_before = 0;
    for index in 0..reader.num_row_groups() {
        let group = reader.get_row_group(index)?;
        let open = |found: &Option<_>| found.map(|(name, index)| Column::open(&*group, name, index)).transpose();
        let mut columns = located.iter().map(open).collect::<Result<Vec<_>>>()?;
        let rows = usize::try_from(group.metadata().num_rows())?;
        for start in (0..rows).step_by(PAGE_ROWS) {
            let count = PAGE_ROWS.min(rows - start);
            let page = |column: &mut Option<Column>| match column {
                Some(column) => column.read(count, rows_before),
                None => Ok(vec![1; count]),
            };
            let pages = columns.iter_mut().map(page).collect::<Result<Vec<_>>>()?;
            for (row, &src, &dst, &weight, &time) in
                izip!(rows_before + 1.., &pages[0], &pages[1], &pages[2], &pages[3])
            {
                visit(rules.edge([src, dst, weight, time]).with_context(|| format!("row {row}"))?)?;
            }
            rows_before += count;
        }
        progress.inc(group.metadata().compressed_size().unsigned_abs());
    }
    Ok(())
}

/// One column of one row group.
struct Column {
    name: &'static str,
    reader: ColumnReader,
    kind: Kind,
}

#[derive(Clone, Copy)]
enum Kind {
    Signed,
    Unsigned,
    Timestamp { ticks_per_second: i64 },
}

impl Kind {
    fn of(column: &ColumnDescriptor) -> Option<Self> {
        use ConvertedType::*;
        let timestamp = |ticks_per_second| Some(Self::Timestamp { ticks_per_second });
        // Nanoseconds came after the older kind of annotation, and have no counterpart in it.
        match (column.converted_type(), column.logical_type_ref()) {
            _ if column.max_rep_level() > 0 => None,
            (INT_8 | INT_16 | INT_32 | INT_64, _) | (NONE, None) => Some(Self::Signed),
            (UINT_8 | UINT_16 | UINT_32 | UINT_64, _) => Some(Self::Unsigned),
            (TIMESTAMP_MILLIS, _) => timestamp(1_000),
            (TIMESTAMP_MICROS, _) => timestamp(1_000_000),
            (_, Some(LogicalType::Timestamp(time))) if time.unit == TimeUnit::NANOS => timestamp(1_000_000_000),
            _ => None,
        }
    }
}

impl Column {
    fn open(group: &dyn RowGroupReader, name: &'static str, index: usize) -> Result<Self> {
        let kind = Kind::of(group.metadata().column(index).column_descr());
        let kind = kind.with_context(|| format!("the column `{name}` must hold integers"))?;
        Ok(Self { name, reader: group.get_column_reader(index)?, kind })
    }

    fn read(&mut self, count: usize, rows_before: usize) -> Result<Vec<i128>> {
        let (name, kind) = (self.name, self.kind);
        let (values, levels) = match &mut self.reader {
            ColumnReader::Int32ColumnReader(reader) => widened(reader, count, |value| match kind {
                Kind::Unsigned => value.cast_unsigned().into(),
                Kind::Signed | Kind::Timestamp { .. } => value.into(),
            })?,
            ColumnReader::Int64ColumnReader(reader) => widened(reader, count, |value| match kind {
                Kind::Unsigned => value.cast_unsigned().into(),
                Kind::Signed => value.into(),
                Kind::Timestamp { ticks_per_second } => value.div_euclid(ticks_per_second).into(),
            })?,
            _ => bail!("the column `{name}` must hold integers"),
        };
        if let Some(null) = levels.iter().position(|&level| level == 0) {
            bail!("row {}: `{name}` is missing", rows_before + null + 1);
        }
        ensure!(values.len() == count, "the column `{name}` is shorter than the file says");
        Ok(values)
    }
}

/// The next values, and their definition levels, in which 0 marks a null.
fn widened<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    count: usize,
    widen: impl Fn(T::T) -> i128,
) -> Result<(Vec<i128>, Vec<i16>)> {
    let (mut values, mut levels) = (Vec::new(), Vec::new());
    reader.read_records(count, Some(&mut levels), None, &mut values)?;
    Ok((values.into_iter().map(widen).collect(), levels))
}
