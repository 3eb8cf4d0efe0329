//! What exports write in place of a value that they lack.

/// The nulls of databases, data frames, spreadsheets and programming languages.
const NULLS: [&str; 14] = [
    "\\n",
    "null",
    "(null)",
    "<null>",
    "[null]",
    "none",
    "nil",
    "nan",
    "nat",
    "na",
    "<na>",
    "n/a",
    "#n/a",
    "undefined",
];

/// Whether a text says that there is no value, as an empty one does.
#[inline]
pub(crate) fn is_null(text: &[u8]) -> bool {
    is_among(text, &NULLS) || text.is_empty()
}

/// The same for a field in which any text could be a name, such as a handset or an id. All rows with one placeholder
/// would otherwise seem to share something.
#[inline]
pub(crate) fn names_nothing(text: &[u8]) -> bool {
    let is_spreadsheet_error = matches!(text, [b'#', .., b'!' | b'?']);
    is_null(text)
        || is_among(text, &["unknown", "anonymous", "-1", "-1.0"])
        || is_spreadsheet_error
        || text.iter().all(u8::is_ascii_punctuation)
}

/// Upper and lower case are the same.
#[inline]
pub(crate) fn is_among(text: &[u8], words: &[&str]) -> bool {
    words.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes()))
}
