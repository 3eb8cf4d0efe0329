//! Writing typed values as the JSON that means the same to the reader of records.

use std::fmt::Display;

use apache_avro::BigDecimal;
use serde::Serialize;
use tidewater_records::{TYPE_MEMBER, marked, undecoded};

/// A small record can stand for far more text than this, since it need not spell out names and defaults.
pub(super) const TEXT_BYTES_MAX: usize = 64 << 20;
/// So many bytes are a digest or a UUID, which names a thing as it is. Fewer may be a packed number.
const NAME_BYTES_MIN: usize = 16;
/// From here on, a float of 32 bits lacks digits of a whole number.
const EXACT_FLOAT_END: f32 = (1 << f32::MANTISSA_DIGITS) as f32;

/// It takes long to write out a number of a million digits.
const DECIMAL_BITS_MAX: u64 = 512;

/// Each method gives `None` once the text is too long.
#[derive(Default)]
pub(super) struct Json(pub Vec<u8>);

impl Json {
    pub fn plain(&mut self, value: &(impl Serialize + ?Sized)) -> Option<()> {
        serde_json::to_writer(&mut self.0, value).ok().filter(|()| self.0.len() <= TEXT_BYTES_MAX)
    }

    pub fn text(&mut self, value: impl Display) -> Option<()> {
        self.plain(&format_args!("{value}"))
    }

    /// A large one is in scientific notation, which the reader takes for no subscriber and no time.
    pub fn float(&mut self, value: f32) -> Option<()> {
        if value.abs() >= EXACT_FLOAT_END { self.text(format_args!("{value:e}")) } else { self.plain(&value) }
    }

    /// Bytes that are no text must not pass for a number's digits, which a switch packs in an order of its own.
    pub fn bytes(&mut self, bytes: &[u8]) -> Option<()> {
        let in_hexadecimal = || format!("0x{}", String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))));
        let (text, is_text) = match str::from_utf8(bytes) {
            Ok(text) => (text.into(), !text.trim_ascii().contains(char::is_control)),
            Err(_) => (in_hexadecimal(), false),
        };
        let is_name =
            bytes.len() >= NAME_BYTES_MIN && bytes.iter().filter(|&&byte| byte == 0).count() < bytes.len() / 2;
        self.plain(&if is_text || is_name { text } else { undecoded(&text) })
    }

    /// The reader would not know whether `3.000` is three or three thousand, so a fraction ends with no zero.
    pub fn decimal(&mut self, decimal: &BigDecimal) -> Option<()> {
        let (digits, scale) = decimal.as_bigint_and_scale();
        if digits.bits() > DECIMAL_BITS_MAX || scale.unsigned_abs() > DECIMAL_BITS_MAX {
            return self.plain("out of range");
        }
        let text = decimal.to_plain_string();
        self.plain(if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { &text })
    }

    /// Adds the names of its type to the object that has just been written, since another type may have the same fields.
    pub fn name_type(&mut self, name: &str, full_name: &str) -> Option<()> {
        if self.0.pop_if(|last| *last == b'}').is_some() {
            self.0.extend((self.0.last() != Some(&b'{')).then_some(b','));
            self.plain(TYPE_MEMBER)?;
            self.0.push(b':');
            self.plain(&marked(true, [name, full_name]))?;
            self.0.push(b'}');
        }
        Some(())
    }

    pub fn array<T>(
        &mut self,
        elements: impl IntoIterator<Item = T>,
        write: impl FnMut(&mut Self, T) -> Option<()>,
    ) -> Option<()> {
        self.list(*b"[]", elements, write)
    }

    /// The members must come in the same order every time, since the numbers of rows depend on it.
    pub fn object<T>(
        &mut self,
        members: impl IntoIterator<Item = (impl AsRef<str>, T)>,
        mut write: impl FnMut(&mut Self, T) -> Option<()>,
    ) -> Option<()> {
        self.list(*b"{}", members, |json, (name, value)| {
            json.plain(name.as_ref())?;
            json.0.push(b':');
            write(json, value)
        })
    }

    fn list<T>(
        &mut self,
        [opening, closing]: [u8; 2],
        items: impl IntoIterator<Item = T>,
        mut write: impl FnMut(&mut Self, T) -> Option<()>,
    ) -> Option<()> {
        self.0.push(opening);
        for (index, item) in items.into_iter().enumerate() {
            self.0.extend((index > 0).then_some(b','));
            write(self, item)?;
        }
        self.0.push(closing);
        Some(())
    }
}
