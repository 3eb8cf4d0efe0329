//! Dividing one line of CSV into its fields.
//!
//! The `csv` crate is not used, because it accepts any bytes: a quotation mark that is never closed makes the rest of
//! the file one field, and it has no way to say so.

use crate::Flaw;

/// The separator that a header uses most, of the four that exports are written with.
pub(crate) fn separator_of(header: &[u8]) -> u8 {
    let uses = |separator: &u8| split(header, *separator, |_, _| ()).unwrap_or(0);
    b"|\t;,".iter().copied().max_by_key(uses).expect("there are four")
}

/// Visits each field with its index, and returns how many there are. A quoted field comes without the marks around it,
/// and with those inside still doubled.
#[inline]
pub(crate) fn split<'a>(line: &'a [u8], separator: u8, mut visit: impl FnMut(usize, &'a [u8])) -> Result<usize, Flaw> {
    let (mut rest, mut index) = (line, 0);
    loop {
        let (field, after) = match without_spaces(rest) {
            [b'"', inside @ ..] => quoted(inside, separator).ok_or(Flaw::Quotes(index + 1))?,
            bare => {
                let end = bare.iter().position(|&byte| byte == separator || byte == b'\r' || byte == b'\n');
                bare.split_at(end.unwrap_or(bare.len()))
            }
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

/// The field that `inside` begins with, and what follows its closing mark.
fn quoted(inside: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    let mut end = 0;
    loop {
        end += inside[end..].iter().position(|&byte| byte == b'"')?;
        if inside.get(end + 1) != Some(&b'"') {
            let after = without_spaces(&inside[end + 1..]);
            return after.first().is_none_or(|&byte| byte == separator).then_some((&inside[..end], after));
        }
        end += 2;
    }
}

#[inline]
fn without_spaces(mut text: &[u8]) -> &[u8] {
    while let [b' ', rest @ ..] = text {
        text = rest;
    }
    text
}
