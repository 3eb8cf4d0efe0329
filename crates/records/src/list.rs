//! Lists of subscribers, such as those that are flagged.

use std::fs::File;
use std::path::Path;

use tidewater_model::VertexId;

use crate::lines::Lines;
use crate::{Error, Flaw, Numbering, csv};

/// Reads one number a line. A first line that begins with a letter, and is no number, is a header.
pub fn read_numbers(path: &Path, numbering: Numbering) -> Result<Vec<VertexId>, Error> {
    let mut lines = Lines::new(File::open(path)?)?;
    let mut numbers = Vec::new();
    let mut may_be_header = true;
    while lines.advance()? {
        let flawed = |flaw| Error::Row(lines.place(), flaw);
        let mut text = &[][..];
        let found = csv::split(lines.text(), b',', |_, field| text = field.trim_ascii()).map_err(flawed)?;
        // Another column might say that the number is innocent, so it cannot be ignored.
        if found != 1 {
            return Err(flawed(Flaw::Unreadable(
                "one number alone. Another column might say that it is honest, so first keep only the rows and the \
                 column that you mean, as with `cut -d, -f1`",
            )));
        }
        match numbering.parse(text) {
            Ok(number) => numbers.push(number),
            Err(_) if may_be_header && String::from_utf8_lossy(text).starts_with(char::is_alphabetic) => {}
            Err(expected) => return Err(flawed(Flaw::Invalid { field: "number".into(), expected })),
        }
        may_be_header = false;
    }
    Ok(numbers)
}
