//! What can be wrong with one record, and with a whole file.

use crate::time::NO_EPOCH;
use crate::{NumberFlaw, Place};

/// What is wrong with a record. It names fields and never quotes them, so it is fit for any log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Flaw {
    #[error("it is not {0}")]
    Unreadable(&'static str),
    #[error(
        "the quotation mark that opens its field {0} is not closed on the same line, just before the next field (a field may hold no line break)"
    )]
    Quotes(usize),
    #[error("it has {found} columns, not {expected}")]
    Columns { found: usize, expected: usize },
    #[error("it has no `{0}`")]
    Missing(String),
    #[error("it has more than one `{0}`")]
    Repeated(String),
    #[error("`{field}` is not {expected}")]
    Invalid { field: String, expected: &'static str },
    #[error("it is a call, and stands above the header; move the header to the top")]
    AboveHeader,
    #[error("it is a header with other columns, so the rows below it would be misread; make them a file of their own")]
    OtherHeader,
    #[error(
        "it lacks the empty cell that the rows above end with, so a separator within a field may have shifted those; put \
         such fields in quotation marks, or end all rows alike"
    )]
    NoSpareCell,
    #[error("it begins like a comment, and yet is a call; delete it, or put its first field in quotation marks")]
    Commented,
    #[error("its time is too far ahead, after the end of the window")]
    Early,
    #[error(
        "an earlier import rejected it for its date, and it may have been corrected and imported since. If \
         the date is right, import such rows as a file that has no others"
    )]
    WasEarly,
    #[error("an earlier record has its id, with other numbers or another time")]
    ReusedId,
}

impl Flaw {
    /// The field at fault, unless the record could not be divided into fields.
    pub fn field(&self) -> Option<&str> {
        match self {
            Self::Missing(field) | Self::Repeated(field) | Self::Invalid { field, .. } => Some(field),
            _ => None,
        }
    }

    /// Whether the options are at fault and not the record, so that nothing is gained by setting it aside.
    pub fn is_of_options(&self) -> bool {
        matches!(self, Self::Invalid { expected, .. } if *expected == NO_EPOCH)
    }

    /// Whether it is a number that fits a national reading and an international one.
    pub fn is_ambiguous(&self) -> bool {
        matches!(self, Self::Invalid { expected, .. } if *expected == NumberFlaw::Ambiguous.expected())
    }
}

impl NumberFlaw {
    /// The flaw of a line in a list of numbers.
    pub fn in_list(self) -> Flaw {
        Flaw::Invalid { field: "number".into(), expected: self.expected() }
    }
}

/// Why a file or a mapping cannot be used at all. The caller knows the file's name, and adds it.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("it is damaged or cut short, or uses a feature that is not read: {0}")]
    Parquet(parquet::errors::ParquetError),
    #[error("there is no column `{name}` among {:.500}; name the right one with --{option}", columns.join(", "))]
    NoColumn { name: String, option: &'static str, columns: Vec<String> },
    #[error("no row has a member `{name}`; name the right one with --{option}, or leave that option out")]
    NoMember { name: String, option: &'static str },
    #[error(
        "the durations in `{0}` can hardly be seconds, with so many of several hours. Give --duration-unit \
         milliseconds or the like, or --duration-unit seconds if they are right"
    )]
    DurationUnit(String),
    #[error(
        "all durations in `{0}` are under a second, so they may be a spreadsheet's fractions of a day. Export them like \
         00:05:36, or give --duration-unit seconds if they are right"
    )]
    DurationFractions(String),
    #[error(
        "some durations in `{0}` are like 1.234 and others have no point, so the point may divide thousands or begin a \
         fraction; export them as whole seconds with no separator, or give --duration-unit seconds if it begins a fraction"
    )]
    DurationNotation(String),
    #[error(
        "the column `{0}` has local times, with no zone; name a --time-zone, or give --utc-offset +00:00 if they are UTC"
    )]
    NoZone(String),
    #[error("more than one column is called `{0}`, in upper or lower case; rename all but one")]
    AmbiguousColumn(String),
    #[error("the column `{0}` must hold one number, text, date or timestamp in each row")]
    ColumnType(String),
    #[error("it has no header above its first call; name its columns in order with --csv, as in --csv src,dst,time")]
    NoHeader,
    #[error(
        "there is no column `{0}`, and the header is not in UTF-8; name its encoding, as in --encoding windows-1252"
    )]
    HeaderNotUtf8(String),
    #[error("it is {0}")]
    OtherFormat(&'static str),
    #[error("it is a JSON array, or an object over several lines; write one object a line, as `jq -c '.[]'` does")]
    JsonDocument,
    #[error("it is empty, without even a header")]
    Empty,
    #[error("{0}: {1}")]
    Row(Place, Flaw),
}

impl From<parquet::errors::ParquetError> for Error {
    fn from(error: parquet::errors::ParquetError) -> Self {
        Self::Parquet(error)
    }
}
