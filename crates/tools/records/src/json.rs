//! Finding a field in a JSON object. A map would keep only the last of two members with one name, and so hide that
//! the record says two things.

use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::condition::Cell;
use crate::{Edition, Flaw, marked};

/// Every member of an object, with its value still as it was written.
pub(crate) struct Object<'a>(Vec<(String, &'a RawValue)>);

impl<'a> Object<'a> {
    pub(crate) fn parse(record: &'a [u8]) -> Result<Self, Flaw> {
        serde_json::from_slice(record).map_err(unreadable)
    }

    /// A field as text, which is empty if it is null. Numbers become text too, so that they mean what they would in CSV.
    /// A dot in the name may be part of a member's, or lead into a nested object, but not both. If no member has a name
    /// with commas, that is a list of names, of which the first that has a value counts.
    pub(crate) fn text(&self, name: &str, edition: Edition) -> Result<Option<String>, Flaw> {
        const SCALAR: &str = "one value, but an object or an array (a dot in a field's name leads into an object)";
        let is_recent = edition != Edition::Earlier;
        let found = if is_recent { self.value(name)? } else { self.find(name, |one, other| one == other)? };
        if found.is_none() && edition == Edition::Present && name.contains(',') {
            let names = name.split(',').filter(|name| !name.is_empty());
            let mut vacant = None;
            for name in names {
                match self.text(name, edition)? {
                    Some(text) if !is_vacant(&text) => return Ok(Some(text)),
                    // A default still says more than a null.
                    text => vacant = vacant.max(text),
                }
            }
            return Ok(vacant);
        }
        let text = |value: &RawValue| match value.get() {
            "null" => Ok(String::new()),
            text if text.starts_with('"') => serde_json::from_str(text).map_err(unreadable),
            text if text.starts_with(['{', '[']) && is_recent => {
                Err(Flaw::Invalid { field: name.into(), expected: SCALAR })
            }
            // A number keeps its digits, which a float would round.
            other => Ok(other.into()),
        };
        found.map(text).transpose()
    }

    /// A field as it is written. Its name may be in another case, unless a member has just that name.
    pub(crate) fn value(&self, name: &str) -> Result<Option<&'a RawValue>, Flaw> {
        match self.find(name, |one, other| one == other)? {
            None => self.find(name, are_same_but_for_case),
            found => Ok(found),
        }
    }

    /// A field for a condition. Whatever is within a null is null too.
    pub(crate) fn cell(&self, name: &str) -> Result<Cell<'a>, Flaw> {
        Ok(match self.value(name)?.map(RawValue::get) {
            None if self.is_within_null(name) => Cell::Null,
            None => Cell::Absent,
            Some("null") => Cell::Null,
            Some(text) if text.starts_with('"') => {
                Cell::Text(serde_json::from_str::<String>(text).map_err(unreadable)?.into())
            }
            Some(text) if text.starts_with(['{', '[']) => Cell::Nested,
            Some(other) => Cell::Text(other.into()),
        })
    }

    /// Whether an object on the way to this field is null.
    pub(crate) fn is_within_null(&self, name: &str) -> bool {
        let is_null = |name: &str| self.value(name).is_ok_and(|it| it.is_some_and(|value| value.get() == "null"));
        name.match_indices('.').any(|(dot, _)| is_null(&name[..dot]))
    }

    fn find(&self, name: &str, matches: Matches) -> Result<Option<&'a RawValue>, Flaw> {
        let nested = if name.contains('.') { self.nested(name, name, matches)? } else { None };
        only(self.member(name, name, matches)?.into_iter().chain(nested), name)
    }

    fn nested(&self, path: &str, field: &str, matches: Matches) -> Result<Option<&'a RawValue>, Flaw> {
        let Some((key, rest)) = path.split_once('.') else { return self.member(path, field, matches) };
        match self.member(key, field, matches)?.map(RawValue::get) {
            Some(inner) if inner.starts_with('{') => Self::parse(inner.as_bytes())?.nested(rest, field, matches),
            _ => Ok(None),
        }
    }

    fn member(&self, key: &str, field: &str, matches: Matches) -> Result<Option<&'a RawValue>, Flaw> {
        only(self.0.iter().filter(|(name, _)| matches(name, key)).map(|&(_, value)| value), field)
    }
}

/// Whether a field's text stands for no value that its producer gave.
pub(crate) fn is_vacant(text: &str) -> bool {
    text.is_empty() || marked::is_unsent(text)
}

/// Whether a member's name is the one that is wanted.
type Matches = fn(&str, &str) -> bool;

fn are_same_but_for_case(one: &str, other: &str) -> bool {
    one.chars().flat_map(char::to_lowercase).eq(other.chars().flat_map(char::to_lowercase))
}

fn only<T>(mut values: impl Iterator<Item = T>, field: &str) -> Result<Option<T>, Flaw> {
    let first = values.next();
    if values.next().is_some() { Err(Flaw::Repeated(field.into())) } else { Ok(first) }
}

fn unreadable(_: serde_json::Error) -> Flaw {
    Flaw::Unreadable("a JSON object")
}

impl<'a> Deserialize<'a> for Object<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Members)
    }
}

struct Members;

impl<'a> Visitor<'a> for Members {
    type Value = Object<'a>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut members: M) -> Result<Object<'a>, M::Error> {
        std::iter::from_fn(|| members.next_entry().transpose()).collect::<Result<_, _>>().map(Object)
    }
}
