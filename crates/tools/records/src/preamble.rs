//! Finding where the rows of a text file begin, and how they are written. No line that may be a call is passed over.

use std::collections::VecDeque;

use crate::lines::Lines;
use crate::list::is_heading;
use crate::notation::unwrap;
use crate::text::{Format, has_long_number};
use crate::{Decoder, Encoding, Error, Flaw, Mapping, Place, csv};

/// How many lines may come before the header. Graph collections begin with long comments, which do not count.
const TITLE_LINES_MAX: usize = 20;
/// How many rows show whether those of a file end with spare cells.
const FIRST_ROWS: usize = 100;
/// A date has fewer digits.
const PHONE_DIGITS_MIN: usize = 9;

/// What the first lines of a file have shown.
pub(crate) struct Preamble {
    pub format: Format,
    /// How many were titles, comments and the like.
    pub lines_skipped: u64,
    /// Those that were read beyond them.
    pub first_lines: VecDeque<Line>,
}

pub(crate) struct Line {
    pub place: Place,
    pub text: Vec<u8>,
    pub is_finished: bool,
}

impl Line {
    fn of(lines: &Lines) -> Self {
        Self { place: lines.place(), text: lines.text().into(), is_finished: lines.is_finished() }
    }
}

impl Preamble {
    /// CSV has a header unless `columns` are given.
    pub(crate) fn read(lines: &mut Lines, mapping: &Mapping, columns: Option<&[String]>) -> Result<Self, Error> {
        let mut preamble = match columns {
            Some(columns) => Self::before_columns(lines, mapping, columns)?,
            None => Self::with_header(lines, mapping)?,
        };
        while preamble.first_lines.len() < FIRST_ROWS && lines.advance()? {
            preamble.first_lines.push_back(Line::of(lines));
        }
        // Half a line lacks its spare cells, but it may be the only one.
        let whole = preamble.first_lines.iter().enumerate().filter(|(index, line)| line.is_finished || *index == 0);
        preamble.format.decoder.expect_spare_cells_of(whole.map(|(_, line)| &line.text[..]));
        Ok(preamble)
    }

    /// Reads up to a header, or to the first object of JSON.
    fn with_header(lines: &mut Lines, mapping: &Mapping) -> Result<Self, Error> {
        let (mut lines_skipped, mut titles) = (0, 0);
        let mut last_skipped = VecDeque::new();
        let mut refusal = Refusal::default();
        while titles <= TITLE_LINES_MAX && lines.advance()? {
            let line = lines.text();
            let is_json = line.trim_ascii().starts_with(b"{");
            let decoder = match line {
                _ if is_filler(line) => None,
                _ if is_json_document(line) => return Err(Error::JsonDocument),
                _ if is_json => Some(Decoder::for_file(mapping.clone(), Encoding::Json)?),
                _ => match under_header(lines, mapping) {
                    Ok(decoder) => Some(decoder),
                    Err(error @ (Error::NoColumn { .. } | Error::Row(..))) => {
                        titles += usize::from(!is_comment(line));
                        if refusal.consider(error, line, is_comment(line)) {
                            break;
                        }
                        None
                    }
                    Err(error) => return Err(error),
                },
            };
            if let Some(decoder) = decoder {
                let is_call = |Line { text, .. }: &&Line| {
                    let is_end_of_object = is_json && !is_comment(text) && text.trim_ascii().ends_with(b"}");
                    is_end_of_object || is_call(&decoder, text, mapping)
                };
                if let Some(call) = last_skipped.iter().find(is_call) {
                    let flaw = if is_json { Flaw::Unreadable("a JSON object") } else { Flaw::AboveHeader };
                    return Err(Error::Row(call.place, flaw));
                }
                let format = Format { decoder, header: (!is_json).then(|| line.into()) };
                let first_lines = is_json.then(|| Line::of(lines)).into_iter().collect();
                return Ok(Self { format, lines_skipped, first_lines });
            }
            lines_skipped += 1;
            // A file may have any number of comments, so only the first few are kept to be judged.
            if !is_filler(line) && (!is_comment(line) || last_skipped.len() < 10 * TITLE_LINES_MAX) {
                last_skipped.push_back(Line::of(lines));
            }
        }
        Err(refusal.best.map_or(Error::Empty, |(_, error)| error))
    }

    /// Reads up to the first call, whose separator is the file's.
    fn before_columns(lines: &mut Lines, mapping: &Mapping, columns: &[String]) -> Result<Self, Error> {
        let separator_in = |line: &[u8]| csv::separator_for(line, columns.len()).unwrap_or(csv::separator_of(line));
        let decoder_for = |separator| {
            Decoder::for_file(mapping.clone(), Encoding::Csv { columns: columns.to_vec(), separator: Some(separator) })
        };
        let (mut lines_skipped, mut first_lines, mut of_call) = (0, VecDeque::new(), None);
        while of_call.is_none() && first_lines.len() <= TITLE_LINES_MAX && lines.advance()? {
            let line = lines.text();
            let separator = separator_in(line);
            of_call = is_call(&decoder_for(separator)?, line, mapping).then_some(separator);
            let is_header = names(line, separator).is_ok_and(|names| are_same(&names, columns));
            let is_remark = first_lines.is_empty() && is_comment(line) && of_call.is_none();
            if is_filler(line) || is_header || is_remark {
                lines_skipped += 1;
            } else {
                first_lines.push_back(Line::of(lines));
            }
        }
        let likeliest_row = first_lines.iter().find(|line| !is_heading(&line.text)).or(first_lines.front());
        let separator = of_call.unwrap_or(separator_in(&likeliest_row.ok_or(Error::Empty)?.text));
        // A line with a word in each column may be a header that has them in another order, so it stays a bad row.
        let is_title = |line: &&Line| {
            let words = names(&line.text, separator).unwrap_or_default().into_iter().filter(|it| !it.is_empty());
            is_heading(&line.text) && words.count() < if separator == csv::SPACES { columns.len() } else { 2 }
        };
        let titles = first_lines.iter().take(first_lines.len() - 1).take_while(is_title).count();
        first_lines.drain(..titles);
        let format = Format { decoder: decoder_for(separator)?, header: None };
        Ok(Self { format, lines_skipped: lines_skipped + titles as u64, first_lines })
    }
}

/// A file that is meant for a spreadsheet may name its separator in a line of its own.
pub(crate) fn is_filler(line: &[u8]) -> bool {
    csv::is_blank(line) || matches!(line.strip_prefix(b"sep="), Some([_]))
}

fn is_comment(line: &[u8]) -> bool {
    matches!(line, [b'#' | b'%', ..])
}

/// Whether a line is a call, or one that only looks like a comment: `#31#` hides a caller, and `%2B` is a plus.
fn is_call(decoder: &Decoder, line: &[u8], mapping: &Mapping) -> bool {
    let mut decoder = decoder.clone();
    decoder.expect_spare_cells_of([line]);
    decoder.read(line, mapping.if_ambiguous).is_ok()
        || matches!(line, [b'#' | b'%', b'0'..=b'9', ..]) && has_long_number(line)
        || !is_comment(line) && decoder.has_end_and_time(line, is_phone_number)
}

fn is_phone_number(cell: &[u8]) -> bool {
    unwrap(cell).is_ok_and(|it| it.is_address || it.text.bytes().filter(u8::is_ascii_digit).count() >= PHONE_DIGITS_MIN)
}

fn has_two_phone_numbers(line: &[u8]) -> bool {
    let cells = names(line, csv::separator_of(line)).unwrap_or_default();
    cells.iter().filter(|cell| is_phone_number(cell.as_bytes())).count() > 1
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
        let is_row =
            cells.iter().filter(|cell| is_number(cell)).count() > 1 || (!is_comment && has_two_phone_numbers(line));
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

pub(crate) fn names(line: &[u8], separator: u8) -> Result<Vec<String>, Flaw> {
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
