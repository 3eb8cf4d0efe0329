//! A record's own id, which is the same in every format.

use std::num::NonZero;

use xxhash_rust::xxh3::xxh3_128;

use crate::decimal::without_zero_fraction;
use crate::links;
use crate::mapping::Value;

/// A counter keeps its value, and so its order. Other text is hashed, and has the top bit set.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RecordId {
    pub key: u128,
    /// What it was under the [earlier rules](crate::Edition), if that differs. Those hashed all but plain digits as written.
    pub earlier_key: Option<NonZero<u128>>,
}

impl RecordId {
    pub(crate) fn read(value: Value<'_>) -> Result<Self, &'static str> {
        match value {
            Value::Text(text) if links::is_unknown(text) => Err("an id, but a mark for a missing one"),
            Value::Text(text) if links::is_no_name(text) => {
                Err("an id with all its digits (a spreadsheet may have rounded it; export the column as text)")
            }
            Value::Text(text) => Ok(Self::of_text(text)),
            Value::Integer(counter @ 0..) => Ok(Self { key: counter.cast_unsigned(), earlier_key: None }),
            Value::Integer(negative) => Self::read(Value::Text(negative.to_string().as_bytes())),
            Value::Missing | Value::Timestamp { .. } => Err("text or a whole number"),
        }
    }

    /// A data frame makes 7 of `007` and writes it as `7.0`, and databases differ in the case of a UUID.
    fn of_text(text: &[u8]) -> Self {
        let digits = without_zero_fraction(text);
        let counter = str::from_utf8(digits).ok().filter(|_| digits[0].is_ascii_digit()).and_then(|it| it.parse().ok());
        let (key, is_plain) = match counter.map(i128::cast_unsigned) {
            Some(counter) => (counter, digits == text && matches!(text, b"0" | [b'1'..=b'9', ..])),
            None if is_uuid(text) && text.iter().any(u8::is_ascii_uppercase) => {
                (hash(&text.to_ascii_lowercase()), false)
            }
            None => (hash(text), true),
        };
        let id = Self { key, earlier_key: None };
        if is_plain { id } else { id.written_as(text) }
    }

    /// Notes that the file has these bytes for it, which are not its plainest form.
    pub(crate) fn written_as(self, bytes: &[u8]) -> Self {
        Self { earlier_key: NonZero::new(hash(bytes.trim_ascii())), ..self }
    }
}

fn hash(text: &[u8]) -> u128 {
    xxh3_128(text) | 1 << 127
}

fn is_uuid(text: &[u8]) -> bool {
    text.split(|&byte| byte == b'-').map(<[u8]>::len).eq([8, 4, 4, 4, 12])
        && text.iter().all(|&byte| byte == b'-' || byte.is_ascii_hexdigit())
}
