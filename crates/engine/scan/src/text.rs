//! Texts as values, in the order of their bytes.
//!
//! Workers make only one kind of text: some of a number's digits. Those are packed into a value, four bits each. Any
//! other text is *listed* before the scan begins. Its value is as much of it as can be packed, followed by its place in
//! that list. So both kinds can be compared, grouped and sorted together, and no row carries bytes.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{NULL, Value};

/// The longest text that needs no list.
pub const PACKED_LETTERS_MAX: usize = 24;
const PLACE_BITS: usize = 31;
/// What each code stands for. The end of a text is 0, and each `?` is any byte between its neighbours.
const ALPHABET: &[u8; 15] = b"\0?-?0123456789?";

/// The texts that some values may stand for, besides digits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Texts(Vec<Arc<str>>);

/// How an operation on letters reads its operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spelling {
    /// As a whole number's decimal digits, with any minus.
    Number,
    /// As a text. A listed one counts as null, since only the list has its letters.
    Text,
}

/// Which letters SQL's `substr` takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The first letter is 1, and the last -1.
    pub start: i32,
    /// It counts from the start even if that lies before the text.
    pub length: u32,
}

impl FromIterator<Arc<str>> for Texts {
    fn from_iter<I: IntoIterator<Item = Arc<str>>>(texts: I) -> Self {
        let mut texts = Vec::from_iter(texts);
        texts.sort();
        texts.dedup();
        assert!(texts.len() < 1 << PLACE_BITS, "whoever lists texts bounds their memory");
        Self(texts)
    }
}

impl Texts {
    /// All that are listed, in order.
    pub fn listed(&self) -> &[Arc<str>] {
        &self.0
    }

    /// `None` if the text would have to be listed, and is not.
    pub fn value(&self, text: &str) -> Option<Value> {
        match pack(text) {
            (packed, true) => Some(packed),
            (packed, false) => self.0.binary_search_by(|it| (**it).cmp(text)).ok().map(|at| packed + 1 + at as Value),
        }
    }

    /// The inverse.
    pub fn text(&self, value: Value) -> Cow<'_, str> {
        match Spelling::Text.read(value, str::to_owned) {
            Some(digits) => digits.into(),
            None => Cow::Borrowed(&self.0[place(value) - 1]),
        }
    }
}

impl Spelling {
    /// What `use_letters` makes of a value's letters, unless it is null.
    #[inline]
    pub(crate) fn read<T>(self, value: Value, use_letters: impl FnOnce(&str) -> T) -> Option<T> {
        match self {
            _ if value == NULL => None,
            // Dividing 128 bits is slow.
            Self::Number if let Ok(value) = u64::try_from(value) => {
                Some(use_letters(itoa::Buffer::new().format(value)))
            }
            Self::Number => Some(use_letters(itoa::Buffer::new().format(value))),
            Self::Text if place(value) > 0 => None,
            Self::Text => {
                let letters: [u8; PACKED_LETTERS_MAX] =
                    std::array::from_fn(|at| ALPHABET[(value >> shift(at)) as usize & 0xf]);
                Some(use_letters(str::from_utf8(&letters).ok()?.trim_end_matches('\0')))
            }
        }
    }
}

impl Slice {
    /// Those letters of a text that it has.
    pub fn of(self, text: &str) -> &str {
        let first = i64::from(self.start) + if self.start < 0 { text.chars().count() as i64 } else { -1 };
        let offset = |letters: i64| text.char_indices().nth(letters.max(0) as usize).map_or(text.len(), |it| it.0);
        &text[offset(first)..offset(first + i64::from(self.length))]
    }

    /// No text has more letters in it.
    pub fn letters_max(self) -> usize {
        (if self.start < 0 { self.length.min(self.start.unsigned_abs()) } else { self.length }) as usize
    }

    /// The value of those letters of some digits, which must not be too many to pack.
    pub(crate) fn of_digits(self, digits: &str) -> Value {
        pack(self.of(digits)).0
    }
}

/// A text's letters up to the first that has no code of its own, and whether that is all of it.
fn pack(text: &str) -> (Value, bool) {
    let mut packed = 0;
    for (at, byte) in text.bytes().take(PACKED_LETTERS_MAX).enumerate() {
        let code = match byte {
            ..b'-' => 1,
            b'-' => 2,
            b'.' | b'/' => 3,
            b'0'..=b'9' => 4 + byte - b'0',
            _ => 14,
        };
        packed |= Value::from(code) << shift(at);
        if ALPHABET[usize::from(code)] == b'?' {
            return (packed, false);
        }
    }
    (packed, text.len() <= PACKED_LETTERS_MAX)
}

fn shift(letter: usize) -> usize {
    PLACE_BITS + 4 * (PACKED_LETTERS_MAX - 1 - letter)
}

/// It counts from 1, and is 0 for digits.
fn place(value: Value) -> usize {
    value as usize & ((1 << PLACE_BITS) - 1)
}

/// SQL's `LIKE`: in the pattern, `%` stands for any letters, `_` for one, and `\` makes the next stand for itself.
pub fn is_like(text: &str, pattern: &str) -> bool {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    // What follows the last `%`, and the text that it has yet to be tried on.
    let mut retry = None;
    loop {
        let is_met = match pattern.next() {
            Some('%') => {
                retry = Some((pattern.clone(), text.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            Some('\\') => pattern.next() == text.next(),
            None if text.as_str().is_empty() => return true,
            wanted => wanted == text.next(),
        };
        if !is_met {
            let Some((rest, untried)) = &mut retry else { return false };
            if untried.next().is_none() {
                return false;
            }
            (pattern, text) = (rest.clone(), untried.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_in_the_order_of_their_texts_and_give_them_back() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut text = |letters: &str| {
            let (letters, digits) = (Vec::from_iter(letters.chars()), "4".repeat(random.usize(..3) * 11));
            let ending = String::from_iter((0..random.usize(..4)).map(|_| letters[random.usize(..letters.len())]));
            Arc::<str>::from(digits + &ending)
        };
        let listed = Texts::from_iter((0..3000).map(|_| text("\0 ,-./049:?aé")));
        let digits = (0..300).map(|_| text("-049")).filter(|it| it.len() <= PACKED_LETTERS_MAX);
        let all = Texts::from_iter(digits.chain(listed.listed().iter().cloned()));
        let values = Vec::from_iter(all.listed().iter().map(|text| listed.value(text).unwrap()));
        assert!(values.is_sorted_by(|one, next| one < next));
        assert!(values.iter().zip(all.listed()).all(|(&value, text)| *listed.text(value) == **text));
        assert_eq!(listed.value("b"), None);
    }
}
