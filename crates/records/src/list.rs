//! Lists of subscribers, such as those that are flagged.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use crate::lines::Lines;
use crate::text::has_long_number;
use crate::{Error, Flaw, Numbering, Place, Preference, Reading, csv};

/// What exports write in place of a number that they lack.
const GAP_WORDS: [&str; 7] = ["n/a", "na", "nan", "null", "none", "anonymous", "unknown"];

/// One line of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Where it is.
    pub place: Place,
    /// Whom it names. It has at least one reading.
    pub reading: Reading,
}

/// Reads one number a line. Titles and a header may come first, and comments anywhere.
pub fn read_numbers(path: &Path, numbering: Numbering, preference: Option<Preference>) -> Result<Vec<Listed>, Error> {
    let mut lines = Lines::new(BufReader::new(File::open(path)?), None)?;
    let mut numbers = Vec::new();
    let mut is_empty = true;
    let mut header = None;
    while lines.advance()? {
        let (line, place) = (lines.text(), lines.place());
        is_empty = false;
        if csv::is_blank(line) || matches!(line, [b'#', b' ', ..] | [b'#']) {
            continue;
        }
        let is_under_header =
            matches!((header, place), (Some(Place::Line(above)), Place::Line(this)) if above + 1 == this);
        let reading = read_line(line, |text| numbering.read(text, preference));
        match reading {
            Ok(reading) => numbers.push(Listed { place, reading }),
            Err(_) if numbers.is_empty() && !is_under_header && is_heading(line) => {
                // A title is a phrase, and a header is one word.
                header = (!line.trim_ascii().contains(&b' ')).then_some(place);
            }
            Err(flaw) => return Err(Error::Row(place, flaw)),
        }
    }
    if is_empty { Err(Error::Empty) } else { Ok(numbers) }
}

fn read_line(line: &[u8], read: impl Fn(&[u8]) -> Reading) -> Result<Reading, Flaw> {
    // Spaces group a number's digits, and an address has semicolons of its own.
    let separator = Some(csv::separator_of(line)).filter(|&it| it != csv::SPACES && !line.contains(&b':'));
    let mut cells = Vec::new();
    csv::split(line, separator.unwrap_or(b','), |_, cell| cells.push(cell.trim_ascii()))?;
    cells.retain(|cell| !cell.is_empty());
    let [cell] = cells[..] else {
        return Err(Flaw::Unreadable(
            "one number alone. Another column might say that it is honest, so first keep only the rows and the column \
             that you mean, as with `cut -d, -f1`",
        ));
    };
    match read(cell) {
        Reading { by_rule: Err(flaw), as_printed: None } => Err(flaw.in_list()),
        reading => Ok(reading),
    }
}

/// Whether a line is words, and not a number that could not be read, which must never be dropped as a header.
fn is_heading(line: &[u8]) -> bool {
    let text = String::from_utf8_lossy(line);
    let is_date_or_time = |word: &&str| word.matches(['-', '/', ':', '.']).count() > 1 && word.contains("20");
    let words = text.split([' ', ',', ';', '\t', '"']).filter(|word| !is_date_or_time(word));
    let digits = words.flat_map(str::chars).filter(char::is_ascii_digit).count();
    let begins_with_letter =
        text.trim_start_matches(['"', ' ', ',', ';', '\t', '#', '_']).starts_with(char::is_alphabetic);
    let first_cell = text.split([',', ';', '\t']).next().unwrap_or_default().trim_matches(['"', ' ', '#']);
    let is_gap = GAP_WORDS.iter().any(|word| first_cell.eq_ignore_ascii_case(word)) || first_cell.ends_with(['!', '?']);
    begins_with_letter && !is_gap && digits <= 6 && !has_long_number(line) && !text.contains('@')
}
