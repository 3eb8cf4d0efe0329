//! Calls as text: finding where the rows begin, and telling them from the lines that exports put around them.

use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::convention::Clue;
use crate::first_times::FirstTimes;
use crate::lines::Lines;
use crate::read_ahead::{BLOCK_ROWS, Block};
use crate::{Decoder, Encoding, Error, Flaw, Mapping, Numbering, Place, Preference, Row, csv};

/// How many lines may come before the header. Graph collections begin with long comments, which do not count.
const TITLE_LINES_MAX: u64 = 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// A block of long lines ends once it has this many bytes.
const BLOCK_BYTES: usize = 1 << 19;

/// Cuts a text file into blocks of lines.
pub(crate) struct TextRows {
    lines: Lines,
    format: Arc<Format>,
    /// Whether `lines` stands on a row that is in no block yet.
    is_pending: bool,
    /// What cut the last block short.
    failure: Option<Error>,
}

struct Format {
    decoder: Decoder,
    /// Files that were joined end to end have it again.
    header: Option<Vec<u8>>,
}

struct TextBlock {
    format: Arc<Format>,
    bytes: Vec<u8>,
    lines: Vec<(Place, Range<usize>)>,
    /// The line that has no line end, if this block has the end of such a file.
    unfinished: Option<Place>,
}

impl TextRows {
    /// CSV has a header unless `columns` are given. It also returns how many lines came before that.
    pub(crate) fn open(mut lines: Lines, mapping: &Mapping, columns: Option<&[String]>) -> Result<(Self, u64), Error> {
        let mut lines_skipped = 0;
        let mut titles = 0;
        let mut refusal = Refusal::default();
        while titles <= TITLE_LINES_MAX && lines.advance()? {
            let line = lines.text();
            let is_comment = matches!(line, [b'#' | b'%', ..]);
            let start = match columns {
                // A file that is meant for a spreadsheet may name its separator in a line of its own.
                _ if csv::is_blank(line) || matches!(line.strip_prefix(b"sep="), Some([_])) => None,
                Some(columns) => {
                    let separator = csv::separator_for(line, columns.len()).unwrap_or(csv::separator_of(line));
                    let encoding = Encoding::Csv { columns: columns.to_vec(), separator: Some(separator) };
                    let decoder = Decoder::for_file(mapping.clone(), encoding)?;
                    let is_header = names(line, separator).is_ok_and(|names| are_same(&names, columns));
                    let is_row = !is_header && (!is_comment || decoder.read(line, mapping.if_ambiguous).is_ok());
                    is_row.then_some((decoder, None))
                }
                None if is_json_document(line) => return Err(Error::JsonDocument),
                None if line.trim_ascii().starts_with(b"{") => {
                    Some((Decoder::for_file(mapping.clone(), Encoding::Json)?, None))
                }
                None => match under_header(&lines, mapping) {
                    Ok(decoder) => Some((decoder, Some(line.to_vec()))),
                    Err(error @ (Error::NoColumn { .. } | Error::Row(..))) => {
                        titles += u64::from(!is_comment);
                        if refusal.consider(error, line, is_comment) {
                            break;
                        }
                        None
                    }
                    Err(error) => return Err(error),
                },
            };
            if let Some((decoder, header)) = start {
                let is_pending = header.is_none();
                let format = Arc::new(Format { decoder, header });
                return Ok((Self { lines, format, is_pending, failure: None }, lines_skipped));
            }
            lines_skipped += 1;
        }
        Err(refusal.best.map_or(Error::Empty, |(_, error)| error))
    }

    pub(crate) fn next_block(&mut self) -> Result<Option<Arc<dyn Block>>, Error> {
        let mut block = TextBlock {
            format: Arc::clone(&self.format),
            bytes: Vec::with_capacity(BLOCK_BYTES),
            lines: Vec::with_capacity(BLOCK_ROWS),
            unfinished: None,
        };
        if self.failure.is_none() {
            self.failure = self.fill(&mut block).err();
        }
        if block.lines.is_empty() { self.failure.take().map_or(Ok(None), Err) } else { Ok(Some(Arc::new(block))) }
    }

    fn fill(&mut self, block: &mut TextBlock) -> Result<(), Error> {
        while block.lines.len() < BLOCK_ROWS
            && block.bytes.len() < BLOCK_BYTES
            && (std::mem::take(&mut self.is_pending) || self.lines.advance()?)
        {
            let start = block.bytes.len();
            block.bytes.extend_from_slice(self.lines.text());
            block.lines.push((self.lines.place(), start..block.bytes.len()));
            block.unfinished = (!self.lines.is_finished()).then(|| self.lines.place());
        }
        Ok(())
    }
}

impl TextBlock {
    fn line(&self, index: usize) -> &[u8] {
        &self.bytes[self.lines[index].1.clone()]
    }
}

impl Block for TextBlock {
    fn len(&self) -> usize {
        self.lines.len()
    }

    fn row(&self, index: usize, preference: Option<Preference>) -> Option<Row> {
        let line = self.line(index);
        let call = self.format.decoder.read(line, preference);
        if call.is_err() && self.format.is_no_row(line) {
            return None;
        }
        let place = self.lines[index].0;
        let is_whole = self.unfinished != Some(place) || (self.format.decoder.notices_truncation() && call.is_ok());
        Some(Row::new(place, call, !is_whole, xxh3_64(line)))
    }

    fn clues(&self, index: usize, numbering: Numbering) -> [Option<Clue>; 2] {
        self.format.decoder.clues(self.line(index), numbering)
    }

    fn check_time(&self, index: usize, first_times: &mut FirstTimes) -> Result<(), Flaw> {
        self.format.decoder.check_time(self.line(index), first_times)
    }

    fn text(&self, index: usize) -> String {
        String::from_utf8_lossy(self.line(index)).into()
    }
}

impl Format {
    fn is_no_row(&self, line: &[u8]) -> bool {
        let is_header = self.header.as_deref() == Some(line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line));
        // A row may begin with that sign too, as #31# hides a caller, but then no space follows.
        let is_comment = matches!(line, [b'#' | b'%', b' ', ..] | [b'#' | b'%']) && !has_long_number(line);
        is_header || is_comment || csv::is_blank(line) || is_count_of_rows(line)
    }
}

/// The best reason why no line is a header: that of the line which looks most like one.
#[derive(Default)]
struct Refusal {
    best: Option<(usize, Error)>,
}

impl Refusal {
    /// Returns whether the line is a row of calls. No header is looked for below one, since the rows above would be lost.
    fn consider(&mut self, error: Error, line: &[u8], is_comment: bool) -> bool {
        let cells = match &error {
            Error::NoColumn { columns, .. } if !is_comment => {
                Vec::from_iter(columns.iter().filter(|it| !it.is_empty()))
            }
            _ => Vec::new(),
        };
        let is_number = |cell: &str| {
            cell.contains(|it: char| it.is_ascii_digit())
                && cell.chars().all(|it| it.is_ascii_digit() || "+ ()".contains(it))
        };
        let is_row = cells.iter().filter(|cell| is_number(cell)).count() > 1;
        let is_spaced_title = !is_row && csv::separator_of(line) == csv::SPACES;
        let likeness = if is_spaced_title { cells.len().min(1) } else { cells.len() };
        if self.best.as_ref().is_none_or(|(best, _)| likeness > *best && (!is_row || *best < 2)) {
            let error = match error {
                Error::NoColumn { .. } if is_row => Error::NoHeader,
                Error::NoColumn { name, .. } if str::from_utf8(line).is_err() => Error::HeaderNotUtf8(name),
                other => other,
            };
            self.best = Some((likeness, error));
        }
        is_row
    }
}

/// A decoder for the rows below the present line, if that is their header.
fn under_header(lines: &Lines, mapping: &Mapping) -> Result<Decoder, Error> {
    let decoder = |line: &[u8]| {
        let separator = csv::separator_of(line);
        let columns = names(line, separator).map_err(|flaw| Error::Row(lines.place(), flaw))?;
        Decoder::for_file(mapping.clone(), Encoding::Csv { columns, separator: Some(separator) })
    };
    // NumPy writes its header as a comment.
    let commented = lines.text().strip_prefix(b"#").and_then(|rest| decoder(rest).ok());
    commented.map_or_else(|| decoder(lines.text()), Ok)
}

fn names(line: &[u8], separator: u8) -> Result<Vec<String>, Flaw> {
    let mut names = Vec::new();
    csv::split(line, separator, |_, name| {
        let name = String::from_utf8_lossy(name);
        names.push(name.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}').into());
    })?;
    Ok(names)
}

fn are_same(names: &[String], columns: &[String]) -> bool {
    names.len() == columns.len() && names.iter().zip(columns).all(|(name, column)| name.eq_ignore_ascii_case(column))
}

/// A header may begin with a bracket too, but not with a brace or nothing after it.
fn is_json_document(line: &[u8]) -> bool {
    let line = line.trim_ascii();
    line == b"{" || line.strip_prefix(b"[").is_some_and(|rest| matches!(rest.trim_ascii(), [] | [b'{', ..]))
}

/// What database clients end with, such as `(2 rows)` and `2 rows selected.`
fn is_count_of_rows(line: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(line) else { return false };
    let Some((count, words)) = text.trim_matches(['(', ')', '.', ' ']).split_once(' ') else { return false };
    let words = words.trim_end_matches(" selected").trim_end_matches(" affected");
    count.parse::<u64>().is_ok() && (words == "row" || words == "rows")
}

/// Whether a line has as many digits in a row as only a phone number has.
pub(crate) fn has_long_number(line: &[u8]) -> bool {
    line.split(|byte| !byte.is_ascii_digit()).any(|digits| digits.len() > 6)
}
