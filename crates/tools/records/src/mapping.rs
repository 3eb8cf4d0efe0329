//! Which fields make a call, and the rules for their values. Each format only finds the [`Value`]s.

use std::borrow::Cow;

use tidewater_model::{Edge, Fields, Time, VertexId};

use crate::convention::Clue;
use crate::decimal::{exact_whole_number, without_zero_fraction};
use crate::edition::field_refused_earlier;
use crate::record_id::RecordId;
use crate::strict::{DEFAULT_WEIGHT, WEIGHTS, plain_id, whole_number};
use crate::survey::{DurationSigns, Signs};
use crate::time::{DAY_SECONDS, PLAUSIBLE_TIME_MIN, seconds, whole_part};
use crate::{
    Edition, Error, FieldMapping, Flaw, NumberFlaw, Numbering, Partition, Preference, TimeFormat, number_cache,
};

/// How many fields a mapping can name.
pub(crate) const FIELDS: usize = OPTIONS.len();
/// The options that name them.
const OPTIONS: [&str; 11] =
    ["src", "dst", "weight", "time", "id", "date", "duration", "kind", "answered", "imei", "cell"];
/// Where some are among those.
pub(crate) const WEIGHT: usize = 2;
pub(crate) const TIME: usize = 3;
pub(crate) const ID: usize = 4;
pub(crate) const DATE: usize = 5;

/// Which fields of a record make a call, and how they are written. In JSON, a dot leads into a nested object.
#[derive(Clone, Debug)]
pub struct Mapping {
    /// The caller.
    pub src: String,
    /// The one called.
    pub dst: String,
    /// The number of calls.
    pub weight: Weight,
    /// When. By default `time`, unless a record lacks that and came with a time of its own.
    pub time: Option<String>,
    /// The day, if `time` has only the time of day.
    pub date: Option<String>,
    /// The record's own id, if it has one: any text.
    pub id: Option<String>,
    /// The call's duration, kind, answer, handset and cell.
    pub fields: FieldMapping,
    /// How subscribers are written.
    pub numbering: Numbering,
    /// How to read digits that are a national number and an international one alike. By default a file's
    /// [`Convention`](crate::Convention) decides, and in a topic they are refused.
    pub if_ambiguous: Option<Preference>,
    /// Whether the calls' times matter. If not, a file may have none, and its calls then have the time 0.
    pub needs_times: bool,
    /// How times are written.
    pub time_format: TimeFormat,
    /// Which rules apply.
    pub edition: Edition,
    /// The fields that are the same for all records. [`CallFile::open`](crate::CallFile::open) finds them.
    pub partition: Partition,
}

/// How many calls a record stands for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Weight {
    /// Its `weight` if it has one, and otherwise 1.
    #[default]
    Usual,
    /// This field, which must be there, so that a misspelt name does not pass for a default.
    Field(String),
    /// 1, whatever it says.
    Ignored,
}

/// What a good record says.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub edge: Edge,
    pub id: Option<RecordId>,
    pub fields: Option<Fields>,
    pub signs: Signs,
}

/// One field of one record.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Value<'a> {
    Missing,
    Text(&'a [u8]),
    Integer(i128),
    /// Seconds since 1970.
    Timestamp {
        seconds: i64,
        /// By UTC's clock or a local one, if the file says.
        is_utc: Option<bool>,
    },
}

impl<'a> Value<'a> {
    #[inline]
    pub(crate) fn text(text: &'a [u8]) -> Self {
        match text.trim_ascii() {
            [] => Self::Missing,
            text => Self::Text(text),
        }
    }

    /// As a part of a time, of which a timestamp gives only its day.
    fn as_text(self) -> Option<Cow<'a, str>> {
        Some(match self {
            Self::Missing => return None,
            Self::Text(text) => String::from_utf8_lossy(text),
            Self::Integer(digits) => digits.to_string().into(),
            Self::Timestamp { seconds, .. } => {
                let midnight = chrono::DateTime::from_timestamp(seconds, 0).filter(|_| seconds % DAY_SECONDS == 0)?;
                midnight.date_naive().to_string().into()
            }
        })
    }
}

impl Default for Mapping {
    fn default() -> Self {
        Self {
            src: "src".into(),
            dst: "dst".into(),
            weight: Weight::Usual,
            time: None,
            date: None,
            id: None,
            fields: FieldMapping::default(),
            numbering: Numbering::default(),
            if_ambiguous: None,
            needs_times: true,
            time_format: TimeFormat::default(),
            edition: Edition::Present,
            partition: Partition::default(),
        }
    }
}

impl Mapping {
    /// The fields that the [`OPTIONS`] name. Other arrays are in this order too.
    pub(crate) fn names(&self) -> [Option<&str>; FIELDS] {
        let weight = match &self.weight {
            Weight::Usual => Some("weight"),
            Weight::Field(name) => Some(name.as_str()),
            Weight::Ignored => None,
        };
        let time = Some(self.time.as_deref().unwrap_or("time"));
        let [duration, kind, answered, imei, cell] = self.fields.names();
        let (id, date) = (self.id.as_deref(), self.date.as_deref());
        [Some(&self.src), Some(&self.dst), weight, time, id, date, duration, kind, answered, imei, cell]
    }

    /// Where each field is among these columns.
    pub(crate) fn locate(&self, columns: &[String], has_own_times: bool) -> Result<[Option<usize>; FIELDS], Error> {
        let is_needed = |option| match option {
            "weight" => self.weight != Weight::Usual,
            "time" => self.time.is_some() || (self.needs_times && !has_own_times),
            _ => true,
        };
        let mut indexes = [None; FIELDS];
        for (field, option) in OPTIONS.into_iter().enumerate() {
            let Some(name) = self.names()[field] else { continue };
            indexes[field] = column_named(columns, name)?;
            if indexes[field].is_none() && is_needed(option) && !self.partition.has(field) {
                return Err(Error::NoColumn { name: name.into(), option, columns: columns.to_vec() });
            }
        }
        Ok(indexes)
    }

    /// `parse` reads a subscriber's number by this mapping's numbering.
    #[inline]
    pub(crate) fn call(
        &self,
        values: [Value<'_>; FIELDS],
        own_time: Option<Time>,
        parse: impl Fn(&[u8]) -> Result<VertexId, NumberFlaw>,
    ) -> Result<Call, Flaw> {
        let flaw = |field: usize| {
            move |expected| {
                let name = self.names()[field].unwrap_or_default().into();
                match values[field] {
                    Value::Missing => Flaw::Missing(name),
                    _ => Flaw::Invalid { field: name, expected },
                }
            }
        };
        let edge = Edge {
            src: self.subscriber(values[0], &parse).map_err(flaw(0))?,
            dst: self.subscriber(values[1], &parse).map_err(flaw(1))?,
            weight: self.weight(values[2]).map_err(flaw(2))?,
            time: if self.date.is_some() {
                let date = values[DATE].as_text().ok_or("a date").map_err(flaw(DATE))?;
                let clock = values[TIME].as_text().ok_or("a time of day");
                clock.and_then(|clock| self.time_format.parse_apart(self.edition, &date, &clock)).map_err(flaw(TIME))?
            } else {
                self.time(values[TIME], own_time).map_err(flaw(TIME))?
            },
        };
        let id = self.id.as_ref().map(|_| RecordId::read(values[4])).transpose().map_err(flaw(4))?;
        let is_earlier = self.edition == Edition::Earlier;
        if is_earlier && let Some(field) = field_refused_earlier(&self.fields, values, edge) {
            return Err(flaw(field)("in a form that could be read when this file was imported"));
        }
        if self.fields.is_empty() || is_earlier {
            return Ok(Call { edge, id, fields: None, signs: Signs::default() });
        }
        let [_, _, _, _, _, _, call_values @ ..] = values;
        let fields = self
            .fields
            .read(call_values, self.edition)
            .map_err(|(index, expected)| flaw(FIELDS - FieldMapping::COUNT + index)(expected))?;
        if fields.is_some() && edge.weight != 1 {
            return Err(flaw(2)("1, as that of a call with fields must be"));
        }
        Ok(Call { edge, id, fields, signs: Signs::default() })
    }

    /// The call in a row of a file. Numbers in CSV are `is_localised`: written as some country writes them.
    #[inline]
    pub(crate) fn call_in_file(
        &self,
        values: [Value<'_>; FIELDS],
        preference: Option<Preference>,
        is_localised: bool,
    ) -> Result<Call, Flaw> {
        self.call_with_signs(values, None, preference, is_localised)
    }

    /// The same for a row that may have come with a time of its own.
    #[inline]
    pub(crate) fn call_with_signs(
        &self,
        values: [Value<'_>; FIELDS],
        own_time: Option<Time>,
        preference: Option<Preference>,
        is_localised: bool,
    ) -> Result<Call, Flaw> {
        let mut call =
            self.call(values, own_time, |text| number_cache::parse(self.numbering, text, preference, self.edition))?;
        if let Numbering::National(_) = self.numbering {
            let is_national = |(value, id): (Value<'_>, VertexId)| match value {
                Value::Text(text) => plain_id(without_zero_fraction(text)).is_some_and(|digits| digits != id),
                Value::Integer(digits) => digits != id.into(),
                Value::Missing | Value::Timestamp { .. } => false,
            };
            let end = values.into_iter().zip([call.edge.src, call.edge.dst]).position(is_national);
            call.signs.national_end = end.map(|end| end as u8);
        }
        call.signs.duration = DurationSigns::of(values[FIELDS - FieldMapping::COUNT], is_localised);
        Ok(call)
    }

    #[inline]
    fn subscriber(
        &self,
        value: Value<'_>,
        parse: impl Fn(&[u8]) -> Result<VertexId, NumberFlaw>,
    ) -> Result<VertexId, &'static str> {
        const EXPECTED: &str = "a whole number from 0 to 2^64-1";
        let parse = |text: &[u8]| parse(text).map_err(NumberFlaw::expected);
        match (value, self.numbering) {
            (Value::Text(text), _) => parse(text),
            (Value::Integer(number @ 0..), Numbering::National(_)) => parse(number.to_string().as_bytes()),
            (Value::Integer(id), _) => id.try_into().map_err(|_| EXPECTED),
            (Value::Missing | Value::Timestamp { .. }, _) => Err(EXPECTED),
        }
    }

    #[inline]
    fn weight(&self, value: Value<'_>) -> Result<u32, &'static str> {
        let weight = match value {
            Value::Missing if !matches!(self.weight, Weight::Field(_)) => return Ok(DEFAULT_WEIGHT),
            Value::Text(text) => whole_number(text).or_else(|| exact_whole_number(str::from_utf8(text).ok()?)),
            Value::Integer(weight) => weight.try_into().ok(),
            Value::Missing | Value::Timestamp { .. } => None,
        };
        match weight {
            Some(weight) if WEIGHTS.contains(&weight) => Ok(weight as u32),
            _ => Err("a number of calls from 1 to 2^32-1 (give --ignore-weights to count each row as one call)"),
        }
    }

    #[inline]
    fn time(&self, value: Value<'_>, own_time: Option<Time>) -> Result<Time, &'static str> {
        if let Some(pattern) = self.time_format.pattern.as_ref().filter(|_| self.edition == Edition::Present)
            && let Some(whole) = value.as_text().and_then(|text| pattern.with_lost_zero(text.trim_end_matches(".0")))
        {
            return self.time_format.parse(whole.as_bytes());
        }
        match (value, own_time) {
            (Value::Text(text), _) => self.time_format.parse_by(self.edition, text),
            (Value::Integer(count), _) => self.time_format.count(count),
            (Value::Timestamp { seconds: utc, is_utc: Some(true) }, _) => seconds(utc),
            (Value::Timestamp { seconds: count, is_utc: None }, _) => self.time_format.counted(count),
            (Value::Timestamp { seconds: local, is_utc: Some(false) }, _) => self.time_format.local(local),
            (Value::Missing, Some(time)) if self.time.is_none() => Ok(time),
            (Value::Missing, None) if self.time.is_none() && !self.needs_times => Ok(0),
            (Value::Missing, _) => Err("a time"),
        }
    }

    /// Refuses a time that is a number, and was hardly meant as it is read.
    pub(crate) fn check_time(&self, values: [Value<'_>; FIELDS], in_file: bool) -> Result<(), Flaw> {
        const PART: &str = "a whole time: a folder's name has only a part of one (name a field that has all of it)";
        let is_guessed = self.time_format.unit.is_none() && self.time_format.pattern.is_none();
        let is_part = |count| is_guessed && self.partition.has(TIME) && count < PLAUSIBLE_TIME_MIN.into();
        let count = self.time_count(values);
        let doubt = count.and_then(|count| self.time_format.doubt(count, in_file).or(is_part(count).then_some(PART)));
        doubt.map_or(Ok(()), |expected| Err(self.invalid_time(expected)))
    }

    /// For how many seconds the time of a good row stands, as far as its form shows.
    pub(crate) fn time_grain(&self, values: [Value<'_>; FIELDS]) -> Time {
        const DAY: i64 = crate::time::DAY_SECONDS;
        let text = match values[TIME] {
            // That is how a column of dates is read.
            Value::Timestamp { seconds, is_utc: Some(false) } if seconds % DAY == 0 => return DAY as Time,
            Value::Timestamp { .. } | Value::Missing => return 1,
            time => time.as_text().unwrap_or_default(),
        };
        match values[DATE].as_text().filter(|_| self.date.is_some()) {
            Some(date) => self.time_format.grain_of(&format!("{date} {text}")),
            None => self.time_format.grain_of(&text),
        }
    }

    /// The whole part of the time, if that is a number and matters.
    pub(crate) fn time_count(&self, values: [Value<'_>; FIELDS]) -> Option<i128> {
        match values[3] {
            _ if !self.needs_times || self.date.is_some() => None,
            Value::Text(text) => str::from_utf8(text).ok().and_then(whole_part).map(i128::from),
            Value::Integer(count) => Some(count),
            Value::Missing | Value::Timestamp { .. } => None,
        }
    }

    pub(crate) fn invalid_time(&self, expected: &'static str) -> Flaw {
        Flaw::Invalid { field: self.names()[3].unwrap_or_default().into(), expected }
    }
}

/// Upper and lower case are the same.
pub(crate) fn column_named(columns: &[String], name: &str) -> Result<Option<usize>, Error> {
    let matches = |column: &String| column.to_lowercase() == name.to_lowercase();
    let first = columns.iter().position(matches);
    if first == columns.iter().rposition(matches) { Ok(first) } else { Err(Error::AmbiguousColumn(name.into())) }
}

/// What `clue` finds in the caller and the callee.
pub(crate) fn clues(values: [Value<'_>; FIELDS], clue: impl Fn(&[u8]) -> Option<Clue>) -> [Option<Clue>; 2] {
    [values[0], values[1]].map(|value| match value {
        Value::Text(text) => clue(text),
        Value::Integer(number) => clue(number.to_string().as_bytes()),
        Value::Missing | Value::Timestamp { .. } => None,
    })
}
