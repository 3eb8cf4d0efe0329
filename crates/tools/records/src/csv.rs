//! Dividing one line of CSV into its fields.
//!
//! The `csv` crate is not used, because it accepts any bytes: a quotation mark that is never closed makes the rest of
//! the file one field, and it has no way to say so.

use crate::Flaw;

/// Stands for any run of spaces and tabs, as in the edge lists of graph collections.
pub(crate) const SPACES: u8 = b' ';
/// What exports put between fields, the likeliest first.
pub(crate) const SEPARATORS: [u8; 5] = [b',', b';', b'\t', b'|', SPACES];

/// The separator that a line uses most. Spaces count only if it has no other.
pub(crate) fn separator_of(line: &[u8]) -> u8 {
    let uses = |separator: &u8| count(line, *separator).unwrap_or(0);
    let most = SEPARATORS.into_iter().filter(|&separator| separator != SPACES).rev().max_by_key(uses);
    most.filter(|separator| uses(separator) > 1 || uses(&SPACES) < 2).unwrap_or(SPACES)
}

/// The likeliest separator that divides a line into so many fields.
pub(crate) fn separator_for(line: &[u8], columns: usize) -> Option<u8> {
    SEPARATORS.into_iter().find(|&separator| count(line, separator) == Ok(columns))
}

fn count(line: &[u8], separator: u8) -> Result<usize, Flaw> {
    split(line, separator, |_, _| ())
}

/// Whether a line has no content: only separators and empty cells, or the rule that a database client draws.
pub(crate) fn is_blank(line: &[u8]) -> bool {
    const END_OF_FILE_MARK: u8 = 0x1a;
    line.iter().all(|byte| SEPARATORS.contains(byte) || b"\"-+=".contains(byte) || *byte == END_OF_FILE_MARK)
}

/// Visits each field with its index, and returns how many there are. A quoted field comes without the marks around it,
/// and with those inside still doubled or escaped.
#[inline]
pub(crate) fn split<'a>(line: &'a [u8], separator: u8, mut visit: impl FnMut(usize, &'a [u8])) -> Result<usize, Flaw> {
    if separator == SPACES {
        let fields = line.split(|&byte| byte == b' ' || byte == b'\t').filter(|field| !field.is_empty());
        return Ok(fields.enumerate().map(|(index, field)| visit(index, field)).count());
    }
    let (mut rest, mut index) = (line, 0);
    loop {
        let (field, after) = match without_spaces(rest) {
            whole @ [b'"', inside @ ..] => match quoted(inside, separator).or_else(|| escaped(inside, separator)) {
                Some(parts) => parts,
                // Database clients write tabs or bars and quote nothing, so there a quotation mark may be plain text.
                None if separator == b'\t' || separator == b'|' => bare(whole, separator),
                None => return Err(Flaw::Quotes(index + 1)),
            },
            whole => bare(whole, separator),
        };
        visit(index, field);
        index += 1;
        match after {
            [] => return Ok(index),
            [first, next @ ..] if *first == separator => rest = next,
            _ => return Err(Flaw::Unreadable("one line of CSV")),
        }
    }
}

/// A field's own text, if [`split`] has left quotation marks in it doubled or escaped.
#[cold]
pub(crate) fn unescaped(line: &[u8], separator: u8, index: usize) -> Option<Vec<u8>> {
    let mut found = None;
    split(line, separator, |at, field| found = found.or((at == index).then_some(field))).ok()?;
    let field = found.filter(|field| field.contains(&b'"'))?;
    let (before, inside) = line.split_at(field.as_ptr().addr() - line.as_ptr().addr());
    if !before.ends_with(b"\"") {
        return None;
    }
    let escape = if quoted(inside, separator).is_some() { b'"' } else { b'\\' };
    let mut bytes = field.iter().copied();
    Some(
        std::iter::from_fn(|| bytes.next().and_then(|it| if it == escape { bytes.next() } else { Some(it) })).collect(),
    )
}

#[inline]
fn bare(text: &[u8], separator: u8) -> (&[u8], &[u8]) {
    let end = text.iter().position(|&byte| byte == separator || byte == b'\r' || byte == b'\n');
    text.split_at(end.unwrap_or(text.len()))
}

/// The field that `inside` begins with, and what follows its closing mark.
fn quoted(inside: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    let mut end = 0;
    loop {
        end += inside[end..].iter().position(|&byte| byte == b'"')?;
        if inside.get(end + 1) != Some(&b'"') {
            return closed_at(inside, end, separator);
        }
        end += 2;
    }
}

/// The same, where a backslash escapes the next byte, as Spark and MySQL write.
fn escaped(inside: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    let mut end = 0;
    loop {
        end += inside.get(end..)?.iter().position(|&byte| byte == b'"' || byte == b'\\')?;
        if inside[end] == b'"' {
            return closed_at(inside, end, separator);
        }
        end += 2;
    }
}

fn closed_at(inside: &[u8], end: usize, separator: u8) -> Option<(&[u8], &[u8])> {
    let after = without_spaces(&inside[end + 1..]);
    after.first().is_none_or(|&byte| byte == separator).then_some((&inside[..end], after))
}

#[inline]
fn without_spaces(mut text: &[u8]) -> &[u8] {
    while let [b' ', rest @ ..] = text {
        text = rest;
    }
    text
}
