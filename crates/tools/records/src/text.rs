//! Calls as text: cutting it into rows, and telling those from the lines that exports put around them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tidewater_model::Time;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::convention::Clue;
use crate::first_times::{FirstTimes, Spoilt};
use crate::lines::Lines;
use crate::preamble::{Line, Preamble};
use crate::read_ahead::{BLOCK_ROWS, Block};
use crate::{Decoder, Edition, Error, Flaw, Mapping, Numbering, Place, Preference, Row, csv};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// A block of long lines ends once it has this many bytes.
const BLOCK_BYTES: usize = 1 << 19;

/// Cuts a text file into blocks of lines.
pub(crate) struct TextRows {
    lines: Lines,
    format: Arc<Format>,
    /// Those that have been read, and are in no block yet.
    first_lines: VecDeque<Line>,
    /// What cut the last block short.
    failure: Option<Error>,
}

pub(crate) struct Format {
    pub decoder: Decoder,
    /// Files that were joined end to end have it again.
    pub header: Option<Vec<u8>>,
}

struct TextBlock {
    format: Arc<Format>,
    /// Of the rows' fingerprints.
    seed: u64,
    bytes: Vec<u8>,
    lines: Vec<(Place, Range<usize>)>,
    /// The line that has no line end, if this block has the end of such a file.
    unfinished: Option<Place>,
}

impl TextRows {
    /// CSV has a header unless `columns` are given. It also returns how many lines came before that.
    pub(crate) fn open(mut lines: Lines, mapping: &Mapping, columns: Option<&[String]>) -> Result<(Self, u64), Error> {
        let Preamble { format, lines_skipped, first_lines } = Preamble::read(&mut lines, mapping, columns)?;
        Ok((Self { lines, format: Arc::new(format), first_lines, failure: None }, lines_skipped))
    }

    pub(crate) fn next_block(&mut self) -> Result<Option<Arc<dyn Block>>, Error> {
        let mut block = TextBlock {
            format: Arc::clone(&self.format),
            seed: self.format.decoder.mapping().partition.seed(),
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
        self.first_lines.drain(..).for_each(|line| block.push(line.place, &line.text, line.is_finished));
        while block.lines.len() < BLOCK_ROWS && block.bytes.len() < BLOCK_BYTES && self.lines.advance()? {
            block.push(self.lines.place(), self.lines.text(), self.lines.is_finished());
        }
        Ok(())
    }
}

impl TextBlock {
    #[inline]
    fn push(&mut self, place: Place, line: &[u8], is_finished: bool) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(line);
        self.lines.push((place, start..self.bytes.len()));
        self.unfinished = (!is_finished).then_some(place);
    }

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
        let decoder = &self.format.decoder;
        let call = match decoder.read(line, preference) {
            Err(_) if self.format.is_no_row(line) => return None,
            Err(flaw) => match decoder.fits_header(line) {
                Some(true) => return None,
                Some(false) => Err(Flaw::OtherHeader),
                None => Err(flaw),
            },
            Ok(_) if begins_like_a_comment(line) && decoder.mapping().edition != Edition::Earlier => {
                Err(Flaw::Commented)
            }
            call => call,
        };
        let place = self.lines[index].0;
        let is_whole = self.unfinished != Some(place) || (self.format.decoder.notices_truncation() && call.is_ok());
        Some(Row::new(place, call, !is_whole, xxh3_64_with_seed(line, self.seed)))
    }

    fn clues(&self, index: usize, numbering: Numbering) -> [Option<Clue>; 2] {
        self.format.decoder.clues(self.line(index), numbering)
    }

    fn check_time(&self, index: usize, time: Time, first_times: &mut FirstTimes) -> Result<(), Spoilt> {
        self.format.decoder.check_time(self.line(index), time, first_times)
    }

    fn text(&self, index: usize) -> String {
        String::from_utf8_lossy(self.line(index)).into()
    }
}

impl Format {
    pub(crate) fn is_no_row(&self, line: &[u8]) -> bool {
        let is_header = self.header.as_deref() == Some(line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line));
        let is_comment = begins_like_a_comment(line) && !has_long_number(line);
        is_header || is_comment || csv::is_blank(line) || is_count_of_rows(line)
    }
}

/// A row may begin with that sign too, as #31# hides a caller, but then no space follows.
#[inline]
fn begins_like_a_comment(line: &[u8]) -> bool {
    matches!(line, [b'#' | b'%', b' ', ..] | [b'#' | b'%'])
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
