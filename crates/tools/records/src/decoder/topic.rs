//! The calls in one record of a topic. Each is read by the rules for a row of a file, but a record also has a timestamp,
//! and may hold several rows.

use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use regex::bytes::Regex;
use serde_json::value::RawValue;
use tidewater_model::{Edge, Fields, Time};

use super::{Decoder, Encoding, json_values, without_line_end};
use crate::absent::is_among;
use crate::json::{Object, is_vacant};
use crate::mapping::{FIELDS, TIME, Value};
use crate::members::{Member, Presence, members_of, value_hash, words};
use crate::survey::Signs;
use crate::{FieldMapping, Flaw, PLAUSIBLE_TIME_MIN, csv, marked};

/// The most rows that one record may hold.
pub const RECORD_ROWS_MAX: usize = 1 << 20;
const UNREAD_TIME: &str = "read, though it looks like the call's time (name that with --time, or give --kafka-time)";
/// A number is taken for a time if it is within so many seconds before the record's timestamp, or a day after it.
const DELAY_MAX: i128 = 366 * DAY as i128;
const DAY: Time = 86_400;
const OTHER_ORDER: Flaw = Flaw::Unreadable("in the order of --csv: it is a header with other columns, or is below one");
const NAME_CHARACTERS_MAX: usize = 64;
const FIRST_FIELD: usize = FIELDS - FieldMapping::COUNT;
const KIND: usize = FIRST_FIELD + 1;
const IMEI: usize = FIRST_FIELD + 3;

/// A date in any order, and then a time of day.
static WRITTEN_TIME: LazyLock<Regex> = LazyLock::new(|| {
    let date = r"(\d{1,4}[-/. ](\d\d?|[A-Za-z]{3,9})[-/. ]\d{1,4}|[A-Za-z]{3,9} \d\d?,? \d{4})";
    let pattern = format!(r"(?-u)^(([A-Za-z]{{3}},? )?{date}[Tt ,:]+\d\d?[:.]\d\d|(19|20)\d{{6}}[T ]\d\d:?\d\d)");
    Regex::new(&pattern).expect("it is a valid pattern")
});

/// The timestamp that came with a record. It dates a call that has no time of its own.
#[derive(Clone, Copy, Debug)]
pub struct Timestamp {
    /// Since 1970, if the producer kept to Kafka's rules.
    pub milliseconds: Option<i64>,
    /// Whether it is taken even if the record seems to have a time under another name.
    pub is_trusted: bool,
}

impl Timestamp {
    /// Some producers count seconds, or less than milliseconds. No count is a time after 1980 in two of those units.
    fn time(self) -> Option<Time> {
        let count = self.milliseconds?;
        let times = [1_000, 1, 1_000_000, 1_000_000_000].map(|per_second| Time::try_from(count / per_second).ok());
        times.into_iter().flatten().find(|&time| time >= PLAUSIBLE_TIME_MIN).or(times[0].filter(|_| self.is_trusted))
    }
}

/// One good row of a record.
#[derive(Clone, Copy, Debug)]
pub struct TopicCall {
    /// Its number among the record's rows, unless the record is one plain row.
    pub row: Option<u32>,
    /// The call.
    pub edge: Edge,
    /// Its fields, if the mapping names any and it has any.
    pub fields: Option<Fields>,
    pub(crate) signs: Signs,
    /// For each of the call's fields, whether the object that would have it is null.
    pub(crate) is_within_null: [bool; FieldMapping::COUNT],
}

/// What a record holds.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    /// In order.
    pub calls: Vec<TopicCall>,
    /// What is wrong with its first bad row.
    pub flaw: Option<Flaw>,
    /// How many of its rows do not meet the decoder's condition. A record whose array is empty counts as one.
    pub left_out: u32,
    /// The record's timestamp, or 0. It says only which records came later.
    pub sent: i64,
    /// The id of its schema, if it names one.
    pub schema: Option<u32>,
    /// Those of its first good row, if that is JSON.
    pub(crate) members: Vec<Member>,
    /// What that row has for each field.
    pub(crate) presences: [Presence; FIELDS],
}

impl From<Flaw> for Contents {
    fn from(flaw: Flaw) -> Self {
        Self { flaw: Some(flaw), ..Self::default() }
    }
}

impl Flaw {
    /// Whether a record lacks the field for its time, and has another that looks like one.
    pub fn is_unread_time(&self) -> bool {
        matches!(self, Self::Invalid { expected, .. } if *expected == UNREAD_TIME)
    }
}

impl Decoder {
    /// Reads a record of a topic. A row's number depends on its bytes alone, since that goes into an id.
    pub fn contents(&self, record: &[u8], timestamp: Timestamp) -> Contents {
        let mut contents = self.contents_where(record, timestamp, |_, row| self.is_selected(row));
        if contents.calls.is_empty() && contents.flaw.is_none() {
            contents.left_out = contents.left_out.max(1);
        }
        contents
    }

    /// Reads the rows with these numbers, whatever the condition says. A record that is one plain row has the row 0.
    pub fn contents_among(&self, record: &[u8], timestamp: Timestamp, is_wanted: impl Fn(u32) -> bool) -> Contents {
        self.contents_where(record, timestamp, |number, row| match self.is_selected(row) {
            Err(flaw) if number.is_none() && may_be_several(&flaw) => Err(flaw),
            _ => Ok(is_wanted(number.unwrap_or(0))),
        })
    }

    /// Whether a row that the condition leaves out has a caller or a callee, so that other options may make a call of it.
    pub fn leaves_out_a_party(&self, record: &[u8]) -> bool {
        let mut has_party = false;
        self.visit_rows(record, |_, row| {
            let is_party =
                |[src, dst, ..]: [Value<'_>; FIELDS]| Ok(!matches!([src, dst], [Value::Missing, Value::Missing]));
            has_party |= !self.is_selected(row)? && self.with_values(row, is_party) == Ok(true);
            Ok(())
        });
        has_party
    }

    /// Whether the last header in a record of CSV has other columns, so that the records after it would be misread.
    pub fn changes_columns(&self, record: &[u8]) -> bool {
        let record = record.strip_prefix("\u{feff}".as_bytes()).unwrap_or(record);
        matches!(self.encoding, Encoding::Csv { .. })
            && record.rsplit(|&byte| byte == b'\n').find_map(|line| self.is_fitting_header(line)) == Some(false)
    }

    /// `None` unless the row is a header of CSV. Nearly none is, so the caller's column is looked for first.
    fn is_fitting_header(&self, row: &[u8]) -> Option<bool> {
        let name = self.mapping.src.as_bytes();
        let may_be_one = matches!(self.encoding, Encoding::Csv { .. })
            && row.windows(name.len().max(1)).any(|part| part.eq_ignore_ascii_case(name));
        may_be_one
            .then(|| self.fits_header_with(without_line_end(row), csv::separator_of(without_line_end(row)), true))?
    }

    fn contents_where(
        &self,
        record: &[u8],
        timestamp: Timestamp,
        is_wanted: impl Fn(Option<u32>, &[u8]) -> Result<bool, Flaw>,
    ) -> Contents {
        let mut contents = Contents { sent: timestamp.milliseconds.unwrap_or(0).max(0), ..Contents::default() };
        let mut is_in_order = true;
        contents.flaw = self.visit_rows(record, |number, row| {
            is_in_order = self.is_fitting_header(row).unwrap_or(is_in_order);
            if !is_in_order {
                return Err(OTHER_ORDER);
            }
            if is_wanted(number, row)? {
                return self.add_row(&mut contents, number, row, timestamp);
            }
            contents.left_out += 1;
            Ok(())
        });
        contents
    }

    /// Visits the record as one row, or if it proves to be none, each of its rows. Returns the first flaw.
    pub(super) fn visit_rows(
        &self,
        record: &[u8],
        mut visit: impl FnMut(Option<u32>, &[u8]) -> Result<(), Flaw>,
    ) -> Option<Flaw> {
        let record = match self.unframed(record) {
            Ok(record) => record,
            Err(flaw) => return Some(flaw),
        };
        let flaw = match &self.selection.array {
            Some(_) => Flaw::Unreadable("a JSON object"),
            // Spaces as the separator would pass over the ends of lines, and make one row of several.
            None if matches!(self.encoding, Encoding::Csv { .. }) && has_several_lines(record) => {
                Flaw::Unreadable("one line of CSV")
            }
            None => match visit(None, record).err()? {
                flaw if may_be_several(&flaw) => flaw,
                flaw => return Some(flaw),
            },
        };
        let rows = self.rows_of(record);
        if rows.is_empty() || (self.selection.array.is_none() && rows == [record.trim_ascii()]) {
            return Some(flaw);
        }
        if rows.len() > RECORD_ROWS_MAX {
            return Some(Flaw::Unreadable("a record of at most 1,048,576 rows"));
        }
        let mut first_flaw = None;
        let mut add = |number, row: Result<&[u8], Flaw>| {
            if let Err(flaw) = row.and_then(|row| visit(Some(number), row)) {
                first_flaw.get_or_insert(flaw);
            }
        };
        match &self.selection.array {
            Some(array) => self.visit_elements((record, &rows), array, add),
            None => (0..).zip(rows).for_each(|(number, row)| add(number, Ok(row))),
        }
        first_flaw
    }

    /// Adds a row's call. A bad one changes nothing.
    fn add_row(&self, to: &mut Contents, number: Option<u32>, row: &[u8], timestamp: Timestamp) -> Result<(), Flaw> {
        let (call, presences) = self.row_of_topic(row, timestamp)?;
        if to.calls.is_empty() && matches!(self.encoding, Encoding::Json) {
            let mut fields = self.mapping.fields.names().into_iter().zip(&presences[FIRST_FIELD..]);
            let lacks_any = fields.any(|(name, presence)| name.is_some() && !matches!(presence, Presence::Filled(_)));
            (to.members, to.presences) = (members_of(row, lacks_any), presences);
        }
        // Most records have one call, and a feed holds thousands of them.
        to.calls.reserve_exact(number.is_none().into());
        to.calls.push(TopicCall { row: number, ..call });
        Ok(())
    }

    /// Reads a record of one row. `own_time` stands in if it has no `time`, and the mapping names no other field for that.
    pub fn call(&self, record: &[u8], own_time: Option<Time>) -> Result<Edge, Flaw> {
        let timestamp = Timestamp { milliseconds: own_time.map(|time| i64::from(time) * 1000), is_trusted: true };
        self.row_of_topic(self.unframed(record)?, timestamp).map(|(call, _)| call.edge)
    }

    /// A schema registry's serializer writes a zero and four bytes of a schema's id before each record.
    fn unframed<'a>(&self, record: &'a [u8]) -> Result<&'a [u8], Flaw> {
        match (record, &self.encoding) {
            ([0, _, _, _, _, json @ ..], Encoding::Json) if matches!(json.trim_ascii(), [b'{' | b'[', ..]) => Ok(json),
            ([0, _, _, _, _, _, ..], _) => Err(Flaw::Unreadable(
                "text: it has a schema registry's frame (give --registry to read Avro and Protobuf)",
            )),
            _ => Ok(record.strip_prefix("\u{feff}".as_bytes()).unwrap_or(record)),
        }
    }

    /// The elements of a JSON array, or objects that follow each other, or else the lines. It stops one past the limit.
    fn rows_of<'a>(&self, record: &'a [u8]) -> Vec<&'a [u8]> {
        if let Encoding::Json = self.encoding {
            let values = serde_json::from_slice::<Vec<&RawValue>>(record).or_else(|_| {
                serde_json::Deserializer::from_slice(record).into_iter().take(RECORD_ROWS_MAX + 1).collect()
            });
            if let Ok(values) = values {
                return values.into_iter().map(|value| value.get().as_bytes()).collect();
            }
        }
        let lines = record.split(|&byte| byte == b'\n').map(without_line_end);
        lines.filter(|line| !line.trim_ascii().is_empty()).take(RECORD_ROWS_MAX + 1).collect()
    }

    fn row_of_topic(&self, row: &[u8], timestamp: Timestamp) -> Result<(TopicCall, [Presence; FIELDS]), Flaw> {
        let (mapping, is_csv) = (&self.mapping, matches!(self.encoding, Encoding::Csv { .. }));
        let read = |values: [Value<'_>; FIELDS], has_time_field: bool| {
            // In a file, an empty time is a bad row too.
            let own_time = timestamp.time().filter(|_| timestamp.is_trusted || !has_time_field);
            let call = mapping.call_with_signs(values, own_time, mapping.if_ambiguous, is_csv)?;
            // What a file is refused for will be a present time one day, but then records are not sent before it.
            let is_ahead =
                timestamp.time().is_some_and(|sent| call.edge.time > sent.saturating_add(DAY).max(PLAUSIBLE_TIME_MIN));
            mapping.check_time(values, is_ahead)?;
            if !has_time_field && !timestamp.is_trusted {
                self.ensure_no_other_time(row, call.edge.time)?;
            }
            Ok(TopicCall {
                row: None,
                edge: call.edge,
                fields: call.fields,
                signs: call.signs,
                is_within_null: Default::default(),
            })
        };
        if is_csv {
            let call = self.with_values(row, |values| read(values, self.indexes[TIME].is_some()))?;
            return Ok((call, Default::default()));
        }
        let object = Object::parse(row)?;
        let (mut texts, names) = (self.texts_of(&object)?, mapping.names());
        let presences = std::array::from_fn(|field| match (&texts[field], names[field]) {
            (Some(text), _) if is_vacant(text) => Presence::Vacant,
            (Some(text), _) => Presence::Filled(value_hash(text.as_bytes())),
            (None, Some(name)) if name.split(',').any(|name| object.is_within_null(name)) => Presence::WithinNull,
            (None, _) => Presence::Absent,
        });
        for (field, text) in texts.iter_mut().enumerate() {
            // As a name, it would be no handset that is known by its digits, and all unknown ones would be the same.
            if field >= IMEI && text.as_deref().is_some_and(|it| marked::is_undecoded(it) || is_number_in_base64(it)) {
                let expected =
                    "digits or a name, but a number as bytes (have its producer send it as a number or as text)";
                return Err(Flaw::Invalid { field: names[field].unwrap_or_default().into(), expected });
            }
            if let Some(text) = text.as_mut().filter(|text| marked::is_marked(text)) {
                *text = self.unmarked(field, text).into();
            }
        }
        let mut call = read(json_values(&texts), texts[TIME].is_some())?;
        call.signs.lacks = self.members_lacking(&texts);
        call.is_within_null = std::array::from_fn(|field| presences[FIRST_FIELD + field] == Presence::WithinNull);
        Ok((call, presences))
    }

    /// What a [marked](marked::marked) text means in this field.
    fn unmarked<'a>(&self, field: usize, text: &'a str) -> &'a str {
        let (mut names, may_be_unsent) =
            (marked::names(text), self.mapping.names()[field].is_some_and(|it| it.ends_with(',')));
        match field {
            // All withheld callers would otherwise be one subscriber, the number 0.
            0 | 1 if marked::is_unsent(text) && !may_be_unsent => "",
            KIND if let Some(name) = self.mapping.fields.name_of_kind(names.clone()) => name,
            _ => names.next().unwrap_or_default(),
        }
    }

    /// A timestamp says when a record was sent, which may be hours after the call.
    fn ensure_no_other_time(&self, row: &[u8], sent: Time) -> Result<(), Flaw> {
        let names = self.mapping.names();
        let mut found = None;
        let mut look = |name: &str, text: &[u8]| {
            let is_read = || names.iter().flatten().any(|it| it.eq_ignore_ascii_case(name));
            if found.is_none() && !is_read() && looks_like_a_time(name, text.trim_ascii(), sent) {
                found = Some(name.escape_debug().take(NAME_CHARACTERS_MAX).collect());
            }
        };
        match &self.encoding {
            Encoding::Json => visit_members(row, "", &mut look),
            Encoding::Csv { columns, .. } if columns.len() > self.indexes.iter().flatten().count() => {
                let line = without_line_end(row);
                let separator = csv::separator_for(line, columns.len()).unwrap_or(b',');
                csv::split(line, separator, |index, text| {
                    columns.get(index).into_iter().for_each(|it| look(it, text))
                })?;
            }
            Encoding::Csv { .. } => {}
        }
        found.map_or(Ok(()), |field| Err(Flaw::Invalid { field, expected: UNREAD_TIME }))
    }
}

/// As Kafka Connect writes a decimal in JSON. An IMEI takes seven bytes, and a longer text may be a pseudonym.
fn is_number_in_base64(text: &str) -> bool {
    let is_number = |bytes: Vec<u8>| bytes.len() <= 7 || bytes.iter().all(|&byte| byte == 0);
    text.ends_with('=') && BASE64_STANDARD.decode(text).is_ok_and(is_number)
}

/// A line's end within quotation marks does not count, unless they are never closed.
fn has_several_lines(record: &[u8]) -> bool {
    let parts = || record.trim_ascii().split(|&byte| byte == b'"');
    record.trim_ascii().contains(&b'\n')
        && (parts().count() % 2 == 0 || parts().step_by(2).any(|it| it.contains(&b'\n')))
}

/// Whether a record that has this flaw as one row may be several.
fn may_be_several(flaw: &Flaw) -> bool {
    matches!(flaw, Flaw::Unreadable(_) | Flaw::Quotes(_) | Flaw::Columns { .. })
}

/// Visits each member that is no object, with its path and its text. Deep ones are passed over.
fn visit_members(object: &[u8], path: &str, visit: &mut impl FnMut(&str, &[u8])) {
    let members = serde_json::from_slice::<std::collections::BTreeMap<String, &RawValue>>(object);
    for (name, value) in members.unwrap_or_default() {
        let name = if path.is_empty() { name } else { format!("{path}.{name}") };
        match value.get().as_bytes() {
            inner @ [b'{', ..] if name.matches('.').count() < 3 => visit_members(inner, &name, visit),
            // A marked text is a default or an enum's value, and its escape has digits.
            [b'{' | b'[', ..] | [b'"', b'\\', ..] => {}
            [b'"', text @ .., b'"'] | text => visit(&name, text),
        }
    }
}

/// By its value, or by its name if the value has the digits for a date.
fn looks_like_a_time(name: &str, text: &[u8], sent: Time) -> bool {
    if !(6..=30).contains(&text.iter().filter(|byte| byte.is_ascii_digit()).count()) {
        return false;
    }
    let is_for_a_time = |word: &[u8]| {
        is_among(word, &["ts", "dt", "at", "when", "start", "started", "begin", "began", "created", "seizure"])
    };
    let last_word = words(name.as_bytes()).filter(|word| word[0].is_ascii_alphabetic()).last();
    if ["time", "date", "stamp", "epoch"].iter().any(|word| name.to_lowercase().contains(word))
        || last_word.is_some_and(is_for_a_time)
    {
        return true;
    }
    let whole = text.split(|&byte| byte == b'.').next().and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
    match whole.filter(|_| text.iter().filter(|byte| !byte.is_ascii_digit()).count() <= 1) {
        Some::<i128>(count) => {
            let is_recent = |seconds: i128| (-i128::from(DAY)..DELAY_MAX).contains(&(i128::from(sent) - seconds));
            [1, 1_000, 1_000_000, 1_000_000_000].iter().any(|per_second| is_recent(count / per_second))
                || packed_time(count).is_some_and(is_recent)
        }
        None => WRITTEN_TIME.is_match(text),
    }
}

/// The seconds since 1970 of digits like `20260514081520`, which may go on with milliseconds.
fn packed_time(count: i128) -> Option<i128> {
    let digits = count.to_string();
    let digits = digits.get(..14).filter(|_| matches!(digits.len(), 14 | 17))?;
    Some(chrono::NaiveDateTime::parse_from_str(digits, "%Y%m%d%H%M%S").ok()?.and_utc().timestamp().into())
}
