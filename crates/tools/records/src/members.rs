//! The members of a row of JSON, as far as they show whether a field has [moved to another](crate::changes).

use tidewater_model::hash::checksum;

use crate::FieldMapping;

const MEMBERS_MAX: usize = 256;
/// For each field of a call, words of which other names for it are made. Nearly anything has a kind or a type.
const ALIKE: [&[&str]; FieldMapping::COUNT] = [
    &["duration", "dur", "sec", "secs", "seconds", "billsec", "length", "len", "elapsed", "talk", "talktime"],
    &[],
    &["answered"],
    &["imei", "imeisv", "pei", "handset"],
    &["cell", "cellid", "cgi", "ecgi", "eci", "mast"],
];
/// Words that make such a name one of something else: the ringing, a text, or the other party.
const OTHER: [&str; 19] = [
    "ring", "ringing", "alert", "alerting", "setup", "wait", "queue", "timeout", "sms", "text", "msg", "message", "b",
    "to", "dst", "called", "callee", "last", "type",
];
/// Words for why a call was not answered.
const OF_FAILURE: [&str; 12] = [
    "cause", "reason", "fail", "failed", "failure", "error", "status", "code", "missed", "rejected", "release", "ring",
];

/// What a row has under a name that the mapping gives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Presence {
    #[default]
    Absent,
    /// The object that would have it is null, so the name may or may not be right.
    WithinNull,
    /// A null, an empty text, or a default that was not sent.
    Vacant,
    /// With the [hash](value_hash) of its value.
    Filled(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Member {
    /// A hash of its name and its depth.
    pub name: u64,
    /// The [hash](value_hash) of its value, unless it is vacant.
    pub value: Option<u32>,
    /// Whether that is one value, and not 0 or false.
    pub is_telling: bool,
    /// For each field of a call, whether this has a name that the field could have.
    pub is_like: [bool; FieldMapping::COUNT],
    /// Whether its name, or that of an object around it, is one for why a call failed.
    pub is_of_failure: bool,
}

pub(crate) fn value_hash(text: &[u8]) -> u32 {
    checksum(0, text) as u32
}

/// A row's first members, at any depth. Only a row that lacks a field needs to have their words read.
pub(crate) fn members_of(json: &[u8], reads_words: bool) -> Vec<Member> {
    let (mut members, mut depth, mut failure_depth, mut text, mut at) =
        (Vec::with_capacity(16), 0, None, &json[..0], 0);
    while let Some(&byte) = json.get(at).filter(|_| members.len() < MEMBERS_MAX) {
        at += 1;
        match byte {
            b'{' => depth += 1,
            b'}' => depth = u64::saturating_sub(depth, 1),
            b'"' => {
                text = quoted(&json[at..]);
                at += text.len() + 1;
            }
            b':' => {
                let mut member = member(checksum(depth, text), json[at..].trim_ascii_start());
                failure_depth = failure_depth.filter(|&outer| outer < depth);
                if reads_words && member.value.is_some() {
                    let has = |wanted: &[&str]| {
                        words(text).any(|word| wanted.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes())))
                    };
                    failure_depth = failure_depth.or(has(&OF_FAILURE).then_some(depth));
                    member.is_of_failure = failure_depth.is_some();
                    member.is_like = ALIKE.map(|alike| !member.is_of_failure && has(alike) && !has(&OTHER));
                }
                members.push(member);
            }
            _ => {}
        }
    }
    members
}

fn member(name: u64, rest: &[u8]) -> Member {
    let (text, is_nested) = match rest {
        [b'{' | b'[', ..] => (&rest[..1], true),
        [b'"', rest @ ..] => (quoted(rest), false),
        [b'n', ..] => (&rest[..0], false),
        _ => (rest.split(|byte| b",}] \t\r\n".contains(byte)).next().unwrap_or_default(), false),
    };
    let value = (!text.is_empty() && !text.starts_with(br"\u0000?")).then(|| value_hash(text));
    let is_telling = value.is_some() && !is_nested && !matches!(text, b"0" | b"0.0" | b"false" | b"PT0S");
    Member { name, value, is_telling, is_like: Default::default(), is_of_failure: false }
}

/// What comes before the quotation mark that ends a text.
fn quoted(rest: &[u8]) -> &[u8] {
    let mut end = 0;
    while let Some(&byte) = rest.get(end).filter(|&&byte| byte != b'"') {
        end += if byte == b'\\' { 2 } else { 1 };
    }
    &rest[..end.min(rest.len())]
}

/// Of a name such as `call_duration` or `servedIMEI`.
pub(crate) fn words(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    name.chunk_by(|one, next| {
        one.is_ascii_alphabetic()
            && next.is_ascii_alphabetic()
            && !(one.is_ascii_lowercase() && next.is_ascii_uppercase())
    })
}
