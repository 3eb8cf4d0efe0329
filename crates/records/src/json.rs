//! Finding a field in a JSON object. A map would keep only the last of two members with one name, and so hide that
//! the record says two things.

use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::Flaw;

/// Every member of an object, with its value still as it was written.
pub(crate) struct Object<'a>(Vec<(String, &'a RawValue)>);

impl<'a> Object<'a> {
    pub(crate) fn parse(record: &'a [u8]) -> Result<Self, Flaw> {
        serde_json::from_slice(record).map_err(unreadable)
    }

    /// A field as text, which is empty if it is missing. Numbers become text too, so that they mean what they would
    /// in CSV. A dot in the name may be part of a member's, or lead into a nested object, but not both.
    pub(crate) fn text(&self, name: &str) -> Result<String, Flaw> {
        let nested = if name.contains('.') { self.nested(name, name)? } else { None };
        let found = only(self.member(name, name)?.into_iter().chain(nested), name)?;
        match found.map(RawValue::get) {
            None | Some("null") => Ok(String::new()),
            Some(text) if text.starts_with('"') => serde_json::from_str(text).map_err(unreadable),
            // A number keeps its digits, which a float would round.
            Some(other) => Ok(other.into()),
        }
    }

    fn nested(&self, path: &str, field: &str) -> Result<Option<&'a RawValue>, Flaw> {
        let Some((key, rest)) = path.split_once('.') else { return self.member(path, field) };
        match self.member(key, field)?.map(RawValue::get) {
            Some(inner) if inner.starts_with('{') => Self::parse(inner.as_bytes())?.nested(rest, field),
            _ => Ok(None),
        }
    }

    fn member(&self, key: &str, field: &str) -> Result<Option<&'a RawValue>, Flaw> {
        only(self.0.iter().filter(|(name, _)| name == key).map(|&(_, value)| value), field)
    }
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
