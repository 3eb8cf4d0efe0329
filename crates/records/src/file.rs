//! A file of calls, whatever its format. The format is told by the first bytes, not by the name.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::path::{Path, PathBuf};

use tidewater_model::{Edge, Fields};

use crate::convention::Tally;
use crate::lines::{BUFFER_BYTES, Lines};
use crate::mapping::Call;
use crate::parquet::ParquetRows;
use crate::text::TextRows;
use crate::{Charset, Convention, Error, Flaw, Mapping, Numbering};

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
    /// The call's fields, if the mapping names any and the row has any.
    pub fields: Option<Fields>,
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
        let fields = call.as_ref().ok().and_then(|call| call.fields);
        Self { place, call: call.map(|call| call.edge), fields, is_unfinished, fingerprint, id }
    }
}

/// What must be known of a text file, where it does not say so itself.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    /// The columns of CSV that has no header.
    pub columns: Option<Vec<String>>,
    /// By default UTF-8, or what a byte-order mark says.
    pub charset: Option<Charset>,
}

/// The rows of one file, in order.
pub struct CallFile {
    rows: Rows,
    /// Shares its offset with the reader's own handle.
    file: File,
    /// These three open the file a second time, if its convention is needed.
    path: PathBuf,
    mapping: Mapping,
    layout: Layout,
    convention: Option<Convention>,
}

enum Rows {
    Text(Box<TextRows>),
    Parquet(Box<ParquetRows>),
}

impl CallFile {
    /// Opens CSV or JSON lines, which may be compressed with gzip or zstd or come through a pipe, or Parquet.
    pub fn open(path: &Path, mapping: &Mapping, layout: &Layout) -> Result<Self, Error> {
        let mut file = File::open(path)?;
        let mut input = BufReader::with_capacity(BUFFER_BYTES, file.try_clone()?);
        let rows = if input.fill_buf()?.starts_with(b"PAR1") && file.rewind().is_ok() {
            Rows::Parquet(Box::new(ParquetRows::open(file.try_clone()?, mapping)?))
        } else {
            let lines = Lines::new(input, layout.charset)?;
            Rows::Text(Box::new(TextRows::open(lines, mapping, layout.columns.as_deref())?))
        };
        Ok(Self { rows, file, path: path.into(), mapping: mapping.clone(), layout: layout.clone(), convention: None })
    }

    /// The next row. An error means that the rest of the file cannot be read.
    ///
    /// The first ambiguous number has the whole file read for its [`Convention`], so other files do not pay for that.
    #[inline]
    pub fn next_row(&mut self) -> Result<Option<Row>, Error> {
        let row = self.read_row();
        match &row {
            Ok(Some(Row { call: Err(flaw), .. })) if self.convention.is_none() && flaw.is_ambiguous() => {
                self.read_again_by_convention()
            }
            _ => row,
        }
    }

    /// How the file writes bare numbers, if a row so far has raised the question.
    pub fn convention(&self) -> Option<Convention> {
        self.convention
    }

    /// Takes what an earlier reading found, so that rows which were appended since cannot change how the others are read.
    pub fn follow(&mut self, convention: Convention) {
        self.convention = Some(convention);
        match &mut self.rows {
            Rows::Text(rows) => rows.prefer(convention.preference()),
            Rows::Parquet(rows) => rows.prefer(convention.preference()),
        }
    }

    #[cold]
    fn read_again_by_convention(&mut self) -> Result<Option<Row>, Error> {
        self.follow(self.find_convention()?);
        match &mut self.rows {
            Rows::Text(rows) => rows.step_back(),
            Rows::Parquet(rows) => rows.step_back(),
        }
        self.read_row()
    }

    fn find_convention(&self) -> Result<Convention, Error> {
        if !self.file.metadata()?.is_file() {
            return Ok(Convention::Unknown);
        }
        // Only the rows' fields are wanted, so the calls are made in the cheapest way.
        let cheap = Mapping { numbering: Numbering::PaddedIds, needs_times: false, ..self.mapping.clone() };
        let mut whole = Self::open(&self.path, &cheap, &self.layout)?;
        let mut tally = Tally::default();
        // Half of a number could pass for one of the other kind.
        while whole.read_row()?.is_some_and(|row| !row.is_unfinished) && tally.convention() != Convention::Mixed {
            let clues = match &whole.rows {
                Rows::Text(rows) => rows.clues(&self.mapping),
                Rows::Parquet(rows) => rows.clues(&self.mapping),
            };
            clues.into_iter().flatten().for_each(|clue| tally.add(clue));
        }
        Ok(tally.convention())
    }

    #[inline]
    fn read_row(&mut self) -> Result<Option<Row>, Error> {
        match &mut self.rows {
            Rows::Text(rows) => rows.next_row(),
            Rows::Parquet(rows) => rows.next_row(),
        }
    }

    /// The last row that was returned, as it is written. Of Parquet, only the columns that are read.
    pub fn text(&self) -> String {
        match &self.rows {
            Rows::Text(rows) => rows.text(),
            Rows::Parquet(rows) => rows.text(),
        }
    }

    /// How many lines so far were no rows: titles, comments, repeated headers and rows of empty cells.
    pub fn lines_skipped(&self) -> u64 {
        match &self.rows {
            Rows::Text(rows) => rows.lines_skipped(),
            Rows::Parquet(_) => 0,
        }
    }

    /// About how many of the file's bytes have been read.
    pub fn bytes_read(&mut self) -> u64 {
        self.file.stream_position().unwrap_or(0)
    }
}
