//! Lists of subscribers, such as those that are flagged.

use std::cell::LazyCell;
use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use crate::absent::names_nothing;
use crate::convention::Tally;
use crate::lines::Lines;
use crate::preamble::is_filler;
use crate::text::has_long_number;
use crate::{Convention, Error, Flaw, NumberFlaw, Numbering, Place, Preference, Reading, csv};

/// One line of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Where it is.
    pub place: Place,
    /// Whom it names. It has at least one reading, or else is ambiguous.
    pub reading: Reading,
}

/// The numbers of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct List {
    /// In the order of their lines.
    pub numbers: Vec<Listed>,
    /// How it writes bare numbers, if any of them raised the question.
    pub convention: Option<Convention>,
    /// Whether it looks like an export, so that digits which are read as a national number may be an id.
    pub may_be_ids: bool,
}

/// The header of the lists that Tidewater exports.
const EXPORTED_HEADER: &[u8] = b"subscriber";

/// Reads one number a line. Titles and a header may come first, and comments anywhere.
pub fn read_numbers(path: &Path, numbering: Numbering, preference: Option<Preference>) -> Result<List, Error> {
    let mut lines = Lines::new(BufReader::new(File::open(path)?), None)?;
    let mut numbers = Vec::new();
    let mut cells = Vec::new();
    let mut is_empty = true;
    let mut header = None;
    let mut has_exported_header = false;
    while lines.advance()? {
        let (line, place) = (lines.text(), lines.place());
        is_empty = false;
        if is_filler(line) || matches!(line, [b'#', b' ', ..] | [b'#']) {
            continue;
        }
        let is_under_header =
            matches!((header, place), (Some(Place::Line(above)), Place::Line(this)) if above + 1 == this);
        let reading = only_cell(line).and_then(|cell| match numbering.read(cell, preference) {
            Reading { by_rule: Err(flaw), as_printed: None } if flaw != NumberFlaw::Ambiguous => Err(flaw.in_list()),
            reading => Ok((cell, reading)),
        });
        match reading {
            Ok((cell, reading)) => {
                numbers.push(Listed { place, reading });
                cells.push(cell.to_vec());
            }
            Err(_) if numbers.is_empty() && !is_under_header && is_heading(line) => {
                // A title is a phrase, and a header is one word.
                header = (!line.trim_ascii().contains(&b' ')).then_some(place);
                has_exported_header = line.trim_ascii() == EXPORTED_HEADER;
            }
            Err(flaw) => return Err(Error::Row(place, flaw)),
        }
    }
    if is_empty {
        return Err(Error::Empty);
    }
    let tally = LazyCell::new(|| {
        let mut tally = Tally::default();
        cells.iter().filter_map(|cell| numbering.clue(cell)).for_each(|clue| tally.add(clue));
        tally
    });
    let may_be_ids = preference != Some(Preference::National)
        && numbers.iter().any(|listed| listed.reading.is_national())
        && (tally.suggests_ids() || (has_exported_header && !tally.rules_out_ids()));
    let convention = numbers.iter().any(is_ambiguous).then(|| tally.convention());
    if let Some(preference) = convention.and_then(Convention::preference) {
        for (listed, cell) in numbers.iter_mut().zip(&cells).filter(|(listed, _)| is_ambiguous(listed)) {
            // A national list is no export, so a foreign subscriber with these digits is not the one that it means.
            listed.reading = Reading { by_rule: numbering.parse(cell, Some(preference)), as_printed: None };
        }
    }
    Ok(List { numbers, convention, may_be_ids })
}

fn is_ambiguous(listed: &Listed) -> bool {
    listed.reading.by_rule == Err(NumberFlaw::Ambiguous)
}

fn only_cell(line: &[u8]) -> Result<&[u8], Flaw> {
    // Spaces group a number's digits, and an address has semicolons of its own.
    let separator = Some(csv::separator_of(line)).filter(|&it| it != csv::SPACES && !line.contains(&b':'));
    let mut cells = Vec::new();
    csv::split(line, separator.unwrap_or(b','), |_, cell| cells.push(cell.trim_ascii()))?;
    cells.retain(|cell| !cell.is_empty());
    match cells[..] {
        [cell] if !has_spaced_column(cell) => Ok(cell),
        _ => Err(Flaw::Unreadable(
            "one number alone. Another column might say that it is honest, so first keep only the rows and the column \
             that you mean, as with `cut -d, -f1`",
        )),
    }
}

/// Whether more digits follow a whole number after a space. Where numbers vary in length they would join it.
fn has_spaced_column(cell: &[u8]) -> bool {
    const WHOLE_NUMBER_DIGITS_MIN: usize = 10;
    let groups = Vec::from_iter(cell.split(|&byte| byte == b' ').filter(|group| !group.is_empty()));
    let is_digits = |group: &[u8]| group.iter().all(|&byte| byte.is_ascii_digit() || byte == b'+');
    groups.windows(2).any(|pair| pair[0].len() >= WHOLE_NUMBER_DIGITS_MIN && pair.iter().all(|it| is_digits(it)))
}

/// Whether a line is words, and not a number that could not be read, which must never be dropped as a header.
pub(crate) fn is_heading(line: &[u8]) -> bool {
    let text = String::from_utf8_lossy(line);
    let is_date_or_time = |word: &&str| word.matches(['-', '/', ':', '.']).count() > 1 && word.contains("20");
    let words = text.split([' ', ',', ';', '\t', '"']).filter(|word| !is_date_or_time(word));
    let digits = words.flat_map(str::chars).filter(char::is_ascii_digit).count();
    let begins_with_letter =
        text.trim_start_matches(['"', ' ', ',', ';', '\t', '#', '_']).starts_with(char::is_alphabetic);
    let first_cell = text.split([',', ';', '\t']).next().unwrap_or_default().trim_matches(['"', ' ', '#']);
    let is_gap = (!first_cell.is_empty() && names_nothing(first_cell.as_bytes())) || first_cell.ends_with(['!', '?']);
    begins_with_letter && !is_gap && digits <= 6 && !has_long_number(line) && !text.contains('@')
}
