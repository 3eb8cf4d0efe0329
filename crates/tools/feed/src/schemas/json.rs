//! Writing typed values as the JSON that means the same to the reader of records.

use std::fmt::Display;

use serde::Serialize;

/// A small record can stand for far more text than this, since it need not spell out names and defaults.
pub(super) const TEXT_BYTES_MAX: usize = 64 << 20;
/// From here on, a float of 32 bits lacks digits of a whole number.
const EXACT_FLOAT_END: f32 = (1 << f32::MANTISSA_DIGITS) as f32;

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
        match str::from_utf8(bytes) {
            Ok(text) => self.plain(text),
            Err(_) => {
                self.text(format_args!("0x{}", String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")))))
            }
        }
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
