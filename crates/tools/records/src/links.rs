//! How handsets and cells are read, in writes, files, feeds and queries alike.

use tidewater_model::Fields;

use crate::absent::{is_among, names_nothing};
use crate::decimal::{exact_whole_number, is_rounded, is_scientific, without_zero_fraction};
use crate::strict::whole_number;

/// What a message says that [`handset`] takes.
pub const HANDSET: &str =
    "all its digits (a spreadsheet may have rounded it), alone or grouped like 35-209900-176148-1";
/// The same for [`cell`].
pub const CELL: &str = "text or a number with all its digits (a spreadsheet may have rounded it)";
/// An IMEI of 14 digits that begins with 01 is at least this.
const IMEI_MIN: u64 = 1_000_000_000_000;

/// The number that stands for a handset or a cell. It is [`Fields::key`], except that a number is first freed from what
/// a spreadsheet or a data frame has made of it.
#[inline]
pub fn key(text: &[u8]) -> u64 {
    let text = without_zero_fraction(text.trim_ascii());
    let formatted = |text| imei(text).or_else(|| exact_whole_number(text).filter(|_| is_scientific(text)));
    whole_number(text).or_else(|| formatted(unwrapped(text)?)).unwrap_or_else(|| Fields::key(text))
}

/// Whether a text, such as `NULL` or `-1`, only says that the handset or the cell is not known.
#[inline]
pub fn is_unknown(text: &[u8]) -> bool {
    !text.first().is_some_and(u8::is_ascii_digit) && unwrapped(text).is_some_and(|text| names_nothing(text.as_bytes()))
}

/// The [`key`] of a cell. `None` for a number that has lost digits, as a spreadsheet shows every cell of one area as
/// `2.62011E+14`, and for a boolean.
#[inline]
pub fn cell(text: &[u8]) -> Option<u64> {
    whole_number(text).or_else(|| (!is_no_name(text)).then(|| key(text)))
}

/// The same for a handset, and also `None` for an IMEI whose groups could be a cell's. As text, that would count as
/// another handset than its digits.
#[inline]
pub fn handset(text: &[u8]) -> Option<u64> {
    whole_number(text).or_else(|| cell(text).filter(|_| !is_doubtful_imei(text)))
}

/// Whether a text is a float that may have been rounded, or a boolean. Many different things would share such a name.
pub(crate) fn is_no_name(text: &[u8]) -> bool {
    is_among(text, &["true", "false"])
        || unwrapped(text).is_some_and(|text| is_scientific(text) && exact_whole_number(text).is_none())
}

pub(crate) fn is_doubtful_imei(text: &[u8]) -> bool {
    unwrapped(text).is_some_and(|text| imei(text).is_none() && (is_float(text) && is_rounded(text) || is_grouped(text)))
}

/// Spreadsheets keep long numbers whole if they are written as `'352…` or `="352…"`.
fn unwrapped(text: &[u8]) -> Option<&str> {
    Some(str::from_utf8(text).ok()?.trim().trim_start_matches('=').trim_matches(['"', '\'']))
}

fn imei(text: &str) -> Option<u64> {
    let is_formatted = |text: &&str| text.len() > IMEI_MIN.ilog10() as usize && is_float(text);
    let formatted = || Some(text).filter(is_formatted).and_then(exact_whole_number);
    Fields::imei(unlabelled(text)).or_else(|| formatted().filter(|&number| number >= IMEI_MIN))
}

/// An IMEI without what 5G, IMS or a label puts around it, or the F that fills its last octet in BCD.
fn unlabelled(text: &str) -> &str {
    const LABELS: [&str; 4] = ["urn:gsma:imei", "imeisv", "imei sv", "imei"];
    let inside = text.trim_start_matches('<');
    let after =
        |label: &str| inside.split_at_checked(label.len()).filter(|(start, _)| start.eq_ignore_ascii_case(label));
    match LABELS.into_iter().find_map(after) {
        Some((_, rest)) => rest.trim_start_matches([':', '-', '=', ' ']).split([';', '>']).next().unwrap_or(rest),
        None => text.strip_suffix(['F', 'f']).filter(|digits| digits.len() == 15).unwrap_or(text),
    }
}

/// Without any of these signs, `12E4` could be hexadecimal.
fn is_float(text: &str) -> bool {
    text.contains(['+', '.', ','])
}

/// Whether the text has as many digits as an IMEI, with or without its check digit and its version, and no letter.
fn is_grouped(text: &str) -> bool {
    !text.contains(char::is_alphabetic) && (14..=17).contains(&text.bytes().filter(u8::is_ascii_digit).count())
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn an_imei_is_its_digits_however_it_was_printed_or_saved() {
        for text in [
            "35-209900-176148-1",
            "35 209900 176148 1",
            "352099/00/176148/1",
            "35209900.176148.1",
            "35209900-1761481",
            "35209900176148-1",
            "35\u{2013}209900\u{2013}176148\u{2013}1",
            "352\u{a0}099\u{a0}001\u{a0}761\u{a0}481",
            "352,099,001,761,481",
            "3520 9900 1761 481",
            " 352099001761481\t",
            "'352099001761481",
            "=\"35-209900-176148-1\"",
            "352099001761481.00",
            "3,52099001761481E+14",
            "3.52099001761481E14",
            "352099001761481F",
            "imei-352099001761481",
            "IMEI: 35 209900 176148 1",
            "<urn:gsma:imei:35209900-176148-1;svn=23>",
        ] {
            assert_eq!(handset(text.as_bytes()), Some(352_099_001_761_481), "{text}");
            assert_eq!(key(text.as_bytes()), 352_099_001_761_481, "{text}");
        }
        assert_eq!(handset(b"01-326300-123456-7"), handset(b"013263001234567"));
        assert_eq!(handset(b"35-209900-176148-23"), Some(3_520_990_017_614_823));
    }

    #[test]
    fn an_imei_that_is_rounded_or_grouped_like_a_cell_is_refused() {
        for text in ["3.52099E+14", "3,52E+14", "3.52099E14", "352-09-90017-61481", "352099001761481/01"] {
            assert_eq!(handset(text.as_bytes()), None, "{text}");
        }
    }

    #[test]
    fn cells_and_names_stand_for_their_hashes() {
        for text in ["262-01-12345-67890", "262-011-2345-67890", "262-01-123-4567890", "26201-12345-67890"] {
            assert_eq!(key(text.as_bytes()), xxh3_64(text.as_bytes()), "{text}");
        }
        for text in ["262-01-123", "7.1", "'7", "12E4", "A0000012345678", "phone-35-209900-176148-1"] {
            assert_eq!(handset(text.as_bytes()), Some(xxh3_64(text.as_bytes())), "{text}");
        }
    }
}
