//! What a schema knows of a value and JSON cannot say: that it has several names, that it was never sent, or that it is
//! bytes which nothing has decoded.
//!
//! Such a value is a text that begins with a NUL. Rows are numbered by the commas and brackets before them, and must keep
//! their numbers, so a mark adds none that is counted.

/// The member that has the names of a record's type.
pub const TYPE_MEMBER: &str = "$type";
/// How that begins, after another member.
const TYPE_OPENING: &[u8] = br#","$type":"\u0000="#;
const UNDECODED: &str = "\0#";
const SENT: &str = "\0=";
const UNSENT: &str = "\0?";

/// The text of a value that has these names, none with a space. One that was not sent is its field's default.
pub fn marked<'a>(is_sent: bool, names: impl IntoIterator<Item = &'a str>) -> String {
    [if is_sent { SENT } else { UNSENT }, &Vec::from_iter(names).join(" ")].concat()
}

/// The text of bytes that may be a packed number. A condition can compare it, and no field of a call takes it.
pub fn undecoded(text: &str) -> String {
    [UNDECODED, text].concat()
}

pub(crate) fn is_undecoded(text: &str) -> bool {
    text.starts_with(UNDECODED)
}

pub(crate) fn is_marked(text: &str) -> bool {
    text.starts_with(SENT) || is_unsent(text) || is_undecoded(text)
}

/// How many commas and opening brackets some JSON has, apart from those before the names of types.
pub(crate) fn count_separators(json: &[u8]) -> usize {
    (0..json.len()).filter(|&at| b",[".contains(&json[at]) && !json[at..].starts_with(TYPE_OPENING)).count()
}

pub(crate) fn is_unsent(text: &str) -> bool {
    text.starts_with(UNSENT)
}

/// All the names of a value. An ordinary text is its own only one.
pub(crate) fn names(text: &str) -> impl Iterator<Item = &str> + Clone {
    let list = text.strip_prefix(SENT).or_else(|| text.strip_prefix(UNSENT));
    list.or(text.strip_prefix(UNDECODED)).unwrap_or(text).splitn(if list.is_some() { usize::MAX } else { 1 }, ' ')
}
