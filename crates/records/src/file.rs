//! A file of calls, whatever its format. The format is told by the first bytes, not by the name.

use std::fmt;
use std::fs::File;
use std::io::{Read, Seek};
use std::path::Path;

use tidewater_model::Edge;
use xxhash_rust::xxh3::xxh3_64;

use crate::lines::Lines;
use crate::mapping::Call;
use crate::parquet::ParquetRows;
use crate::{Decoder, Encoding, Error, Flaw, Mapping, csv};

/// Where a row is in its file, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// In a text file, whose header and blank lines count too.
    Line(u64),
    /// In Parquet.
    Row(u64),
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Line(number) => write!(formatter, "line {number}"),
            Self::Row(number) => write!(formatter, "row {number}"),
        }
    }
}

/// One row of a file. In a text file that is one whole line, so a stray quotation mark spoils no other row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Where it is.
    pub place: Place,
    /// What it says.
    pub call: Result<Edge, Flaw>,
    /// Whether it is a last line that may still be being written, so that `call` may be wrong.
    pub is_unfinished: bool,
    /// A hash of the row as it is written, which is the same under every mapping.
    pub fingerprint: u64,
    /// Its own id, if the mapping names a field for that and the row is good. Plain digits below 2^127 are that number,
    /// and any other text is a hash with the top bit set.
    pub id: Option<u128>,
}

impl Row {
    #[inline]
    pub(crate) fn new(place: Place, call: Result<Call, Flaw>, is_unfinished: bool, fingerprint: u64) -> Self {
        let id = call.as_ref().ok().and_then(|call| call.id);
        Self { place, call: call.map(|call| call.edge), is_unfinished, fingerprint, id }
    }
}

/// The rows of one file, in order.
pub struct CallFile {
    rows: Rows,
    /// Shares its offset with the reader's own handle.
    file: File,
}

enum Rows {
    /// `is_pending` is set while `lines` stands on a row that has not been returned.
    Text {
        lines: Lines,
        decoder: Box<Decoder>,
        is_pending: bool,
    },
    Parquet(Box<ParquetRows>),
}

impl CallFile {
    /// Opens CSV, JSON lines, either of them gzipped, or Parquet. CSV has a header unless `columns` are given.
    pub fn open(path: &Path, mapping: &Mapping, columns: Option<&[String]>) -> Result<Self, Error> {
        let mut file = File::open(path)?;
        let mut start = Vec::new();
        file.by_ref().take(4).read_to_end(&mut start)?;
        file.rewind()?;
        let rows = match &start[..] {
            b"PAR1" => Rows::Parquet(Box::new(ParquetRows::open(file.try_clone()?, mapping)?)),
            _ => text_rows(Lines::new(file.try_clone()?)?, mapping, columns)?,
        };
        Ok(Self { rows, file })
    }

    /// The next row. An error means that the rest of the file cannot be read.
    #[inline]
    pub fn next_row(&mut self) -> Result<Option<Row>, Error> {
        let (lines, decoder, is_pending) = match &mut self.rows {
            Rows::Text { lines, decoder, is_pending } => (lines, decoder, is_pending),
            Rows::Parquet(rows) => return rows.next_row(),
        };
        if !std::mem::take(is_pending) && !lines.advance()? {
            return Ok(None);
        }
        let call = decoder.read(lines.text(), None);
        let is_unfinished = !(lines.is_finished() || (decoder.notices_truncation() && call.is_ok()));
        Ok(Some(Row::new(lines.place(), call, is_unfinished, xxh3_64(lines.text()))))
    }

    /// The last row that was returned, as it is written. Of Parquet, only the columns that are read.
    pub fn text(&self) -> String {
        match &self.rows {
            Rows::Text { lines, .. } => String::from_utf8_lossy(lines.text()).into(),
            Rows::Parquet(rows) => rows.text(),
        }
    }

    /// About how many of the file's bytes have been read.
    pub fn bytes_read(&mut self) -> u64 {
        self.file.stream_position().unwrap_or(0)
    }
}

fn text_rows(mut lines: Lines, mapping: &Mapping, columns: Option<&[String]>) -> Result<Rows, Error> {
    // A file that is meant for a spreadsheet may name its separator in a line of its own.
    let names_separator = |line: &[u8]| matches!(line.strip_prefix(b"sep="), Some([_]));
    if !lines.advance()? || (names_separator(lines.text()) && !lines.advance()?) {
        return Err(Error::Empty);
    }
    let separator = csv::separator_of(lines.text());
    let (encoding, is_pending) = match columns {
        Some(columns) => (Encoding::Csv { columns: columns.to_vec(), separator }, true),
        None if lines.text().trim_ascii().starts_with(b"{") => (Encoding::Json, true),
        None if is_json_array(lines.text()) => return Err(Error::JsonArray),
        None => {
            let mut columns = Vec::new();
            let name = |_, name: &[u8]| columns.push(String::from_utf8_lossy(name.trim_ascii()).into());
            csv::split(lines.text(), separator, name).map_err(|flaw| Error::Row(lines.place(), flaw))?;
            (Encoding::Csv { columns, separator }, false)
        }
    };
    Ok(Rows::Text { decoder: Box::new(Decoder::with_times(mapping.clone(), encoding, false)?), lines, is_pending })
}

/// A header may begin with a bracket too, but not with a brace or nothing after it.
fn is_json_array(line: &[u8]) -> bool {
    line.trim_ascii().strip_prefix(b"[").is_some_and(|rest| matches!(rest.trim_ascii(), [] | [b'{', ..]))
}
