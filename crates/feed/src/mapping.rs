//! From a record as its producer wrote it to a call.

use std::borrow::Cow;
use std::num::NonZero;
use std::str::FromStr;

use chrono::DateTime;
use serde_json::Value;
use tidewater_model::{Edge, Time};

/// How a record is written.
#[derive(Clone, Debug)]
pub enum Encoding {
    /// An object. A dot in a field's name leads into a nested one.
    Json,
    /// One line of values, whose columns have these names.
    Csv(Vec<String>),
}

/// What a time counts, if it is a number. Any other time must be as in RFC 3339.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum TimeUnit {
    Seconds,
    Milliseconds,
}

/// Which fields of a record make a call.
///
/// ```
/// use tidewater_feed::{Encoding, Mapping, TimeUnit};
///
/// let mut mapping = Mapping {
///     encoding: Encoding::Csv(vec!["caller".into(), "called".into()]),
///     src: "caller".into(),
///     dst: "called".into(),
///     weight: None,
///     time: None,
///     time_unit: TimeUnit::Seconds,
/// };
/// assert_eq!(mapping.unknown_field(), None);
/// mapping.time = Some("began".into());
/// assert_eq!(mapping.unknown_field(), Some("began"));
/// ```
#[derive(Clone, Debug)]
pub struct Mapping {
    /// How to find a field.
    pub encoding: Encoding,
    /// The caller.
    pub src: String,
    /// The one called.
    pub dst: String,
    /// The number of calls. By default `weight` if a record has that, and otherwise 1.
    pub weight: Option<String>,
    /// When. By default `time` if a record has that, and otherwise Kafka's own timestamp.
    pub time: Option<String>,
    /// See [`TimeUnit`].
    pub time_unit: TimeUnit,
}

/// What is wrong with a record. It names fields and never quotes them, so it is fit for any log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Flaw {
    #[error("it is not {0}")]
    Unreadable(&'static str),
    #[error("it has {found} columns, not {expected}")]
    Columns { found: usize, expected: usize },
    #[error("it has no `{0}`")]
    Missing(String),
    #[error("`{field}` is not {expected}")]
    Invalid { field: String, expected: &'static str },
    #[error("its time is too far ahead of the cluster's clock")]
    Early,
}

enum Fields<'a> {
    Json(Value),
    Csv(&'a [String], csv::ByteRecord),
}

impl Mapping {
    /// A field that is asked for, and that no record can have.
    pub fn unknown_field(&self) -> Option<&str> {
        let Encoding::Csv(columns) = &self.encoding else { return None };
        let mut named = [&self.src, &self.dst].into_iter().chain(&self.weight).chain(&self.time);
        named.find(|name| !columns.contains(name)).map(String::as_str)
    }

    pub(crate) fn call(&self, payload: &[u8], timestamp_ms: Option<i64>) -> Result<Edge, Flaw> {
        let fields = Fields::read(&self.encoding, payload)?;
        let id = |name: &str| fields.required(name, "a whole number from 0 to 2^64-1", number);
        let (src, dst) = (id(&self.src)?, id(&self.dst)?);
        let weight = match fields.choose(self.weight.as_deref(), "weight") {
            Some(name) => fields.required(name, "a number of calls from 1 to 2^32-1", number::<NonZero<u32>>)?.get(),
            None => 1,
        };
        let time = match fields.choose(self.time.as_deref(), "time") {
            Some(name) => fields.required(name, self.time_unit.description(), |text| self.time_unit.parse(text))?,
            None => timestamp_ms.and_then(seconds).ok_or_else(|| Flaw::Missing("time".into()))?,
        };
        Ok(Edge { src, dst, weight, time })
    }
}

impl<'a> Fields<'a> {
    fn read(encoding: &'a Encoding, payload: &[u8]) -> Result<Self, Flaw> {
        let Encoding::Csv(columns) = encoding else {
            let object = serde_json::from_slice(payload).ok().filter(Value::is_object);
            return object.map(Self::Json).ok_or(Flaw::Unreadable("a JSON object"));
        };
        let mut lines = csv::ReaderBuilder::new().has_headers(false).from_reader(payload).into_byte_records();
        match (lines.next(), lines.next()) {
            (Some(Ok(line)), None) if line.len() == columns.len() => Ok(Self::Csv(columns, line)),
            (Some(Ok(line)), None) => Err(Flaw::Columns { found: line.len(), expected: columns.len() }),
            _ => Err(Flaw::Unreadable("one line of CSV")),
        }
    }

    fn text(&self, name: &str) -> Option<Cow<'_, str>> {
        match self {
            Self::Json(object) => {
                match object.get(name).or_else(|| name.split('.').try_fold(object, |outer, key| outer.get(key)))? {
                    Value::Null => None,
                    Value::String(text) => Some(text.into()),
                    other => Some(other.to_string().into()),
                }
            }
            Self::Csv(columns, line) => {
                let bytes = &line[columns.iter().position(|column| column == name)?];
                (!bytes.is_empty()).then(|| String::from_utf8_lossy(bytes))
            }
        }
    }

    /// A field that the user named must be there, so that a misspelt name does not pass for a default.
    fn choose<'name>(&self, named: Option<&'name str>, usual: &'name str) -> Option<&'name str> {
        named.or_else(|| self.text(usual).map(|_| usual))
    }

    fn required<T>(&self, name: &str, expected: &'static str, parse: impl Fn(&str) -> Option<T>) -> Result<T, Flaw> {
        let text = self.text(name).ok_or_else(|| Flaw::Missing(name.into()))?;
        parse(text.trim()).ok_or_else(|| Flaw::Invalid { field: name.into(), expected })
    }
}

impl TimeUnit {
    fn parse(self, text: &str) -> Option<Time> {
        let counted = match self {
            Self::Seconds => number(text),
            Self::Milliseconds => number(text).and_then(seconds),
        };
        counted.or_else(|| DateTime::parse_from_rfc3339(text).ok()?.timestamp().try_into().ok())
    }

    fn description(self) -> &'static str {
        match self {
            Self::Seconds => "whole Unix seconds or an RFC 3339 time",
            Self::Milliseconds => "whole Unix milliseconds or an RFC 3339 time",
        }
    }
}

/// It may start with a plus, as phone numbers do.
fn number<T: FromStr>(text: &str) -> Option<T> {
    text.parse().ok()
}

fn seconds(milliseconds: i64) -> Option<Time> {
    milliseconds.div_euclid(1000).try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plain(encoding: Encoding) -> Mapping {
        let (src, dst) = ("src".into(), "dst".into());
        Mapping { encoding, src, dst, weight: None, time: None, time_unit: TimeUnit::Seconds }
    }

    fn csv() -> Mapping {
        plain(Encoding::Csv(["note", "dst", "src", "weight"].map(String::from).into()))
    }

    #[test]
    fn fields_are_found_and_defaults_filled_in() {
        let json = plain(Encoding::Json);
        let nested = Mapping { src: "from.number".into(), time_unit: TimeUnit::Milliseconds, ..json.clone() };
        for (mapping, record, (src, dst, weight, time)) in [
            (&json, r#"{"src": 18446744073709551615, "dst": "+447700900123"}"#, (u64::MAX, 447_700_900_123, 1, 7)),
            (&json, r#"{"src": 1, "dst": 2, "weight": 3, "time": "1970-01-01T01:01:00.9+01:00"}"#, (1, 2, 3, 60)),
            (&nested, r#"{"from": {"number": 1}, "dst": 2, "weight": null, "time": 9999}"#, (1, 2, 1, 9)),
            (&csv(), "\"a, b\",2, 1,4\r\n", (1, 2, 4, 7)),
            (&csv(), ",2,1,", (1, 2, 1, 7)),
        ] {
            assert_eq!(mapping.call(record.as_bytes(), Some(7_500)), Ok(Edge { src, dst, weight, time }), "{record}");
        }
    }

    #[test]
    fn a_flaw_is_named_without_quoting_the_record() {
        let json = plain(Encoding::Json);
        let misspelt = Mapping { weight: Some("cuont".into()), ..json.clone() };
        for (mapping, record, expected) in [
            (&json, "", "not a JSON object"),
            (&json, "[555]", "not a JSON object"),
            (&json, r#"{"src": 555}"#, "no `dst`"),
            (&json, r#"{"src": 555.0, "dst": 2}"#, "`src` is not a whole number"),
            (&json, r#"{"src": 555, "dst": 18446744073709551616}"#, "`dst` is not a whole number"),
            (&json, r#"{"src": 555, "dst": 2, "weight": 0}"#, "`weight` is not"),
            (&json, r#"{"src": 555, "dst": 2, "time": 1700000000000}"#, "Unix seconds"),
            (&json, r#"{"src": 555, "dst": 2}"#, "no `time`"),
            (&misspelt, r#"{"src": 555, "dst": 2, "count": 3}"#, "no `cuont`"),
            (&csv(), "a,555,1", "3 columns, not 4"),
            (&csv(), "a,555,1,1\na,555,1,1", "one line"),
        ] {
            let flaw = mapping.call(record.as_bytes(), None).unwrap_err().to_string();
            assert!(flaw.contains(expected) && !flaw.contains("555"), "{record}: {flaw}");
        }
        assert_eq!(Mapping { time: Some("when".into()), ..csv() }.unknown_field(), Some("when"));
    }
}
