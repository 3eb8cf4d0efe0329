//! Updates as JSON. Numbers stay text until the shared rules read them, so that none passes through a float.

use std::borrow::Cow;

use serde::Deserialize;
use serde_json::value::RawValue;
use tidewater_model::Batch;
use tidewater_records::strict::plain_id;
use utoipa::ToSchema;

use super::{Builder, CallFields, Clock, Fault, Fields, Subscribers, number, quoted};
use crate::refusal::Refusal;

/// Updates that enter the log together or not at all.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object")]
pub struct Updates<'a> {
    /// In the order in which they apply.
    #[serde(borrow)]
    #[schema(value_type = Vec<Update>, max_items = 10_000)]
    updates: Vec<&'a RawValue>,
}

/// A change to the graph. One whose `source` and `seq` have been seen before is skipped.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Update<'a> {
    /// Who numbered this update, such as a switch.
    #[serde(borrow)]
    #[schema(value_type = String, pattern = "^[A-Za-z0-9._:-]{1,64}$")]
    source: Cow<'a, str>,
    /// Its number there. Numbers may arrive in any order, with gaps.
    #[schema(value_type = u64)]
    seq: &'a RawValue,
    /// `insert` adds to the edge from `src` to `dst`, and `expire` removes it. `flag` marks `src` as known fraud, `clear` as
    /// known to be honest, and `unflag` takes either mark away. With `_if_unmarked`, `_if_flagged` or `_if_cleared` at its
    /// end, each of those three applies only if `src` is in that state at this point of the log. `forget` drops the mark,
    /// the calls and the activity of `src`: all of them, or those from before `time`. It shares a batch only with marks.
    #[serde(borrow)]
    #[schema(value_type = String, pattern = "^(insert|expire|forget|(flag|clear|unflag)(_if_(unmarked|flagged|cleared))?)$")]
    op: Cow<'a, str>,
    /// The caller, or the subscriber to mark: an id, or a string with a phone number such as `"07400 123456"`.
    #[schema(value_type = u64)]
    src: &'a RawValue,
    /// The one called.
    #[schema(value_type = Option<u64>)]
    dst: Option<&'a RawValue>,
    /// How many calls an insert adds.
    #[schema(value_type = Option<u32>, minimum = 1, default = 1)]
    weight: Option<&'a RawValue>,
    /// Unix seconds; now by default.
    #[schema(value_type = Option<u32>)]
    time: Option<&'a RawValue>,
    /// The call's seconds. This and the next four need an insert of weight 1, and a cluster with a window.
    #[schema(value_type = Option<u64>)]
    duration: Option<&'a RawValue>,
    /// `voice` or `sms`.
    #[schema(value_type = Option<String>, default = "voice")]
    kind: Option<&'a RawValue>,
    /// By default true, unless `duration` is given as 0.
    #[schema(value_type = Option<bool>)]
    answered: Option<&'a RawValue>,
    /// The caller's handset: a whole number, or a string with any text.
    #[schema(value_type = Option<u64>)]
    imei: Option<&'a RawValue>,
    /// The caller's cell, likewise.
    #[schema(value_type = Option<u64>)]
    cell: Option<&'a RawValue>,
}

impl Update<'_> {
    fn add_to(&self, builder: &mut Builder<'_>) -> Result<(), Refusal> {
        match self.texts() {
            Ok(texts) => builder.push(Ok(self.fields(texts.each_ref().map(|text| text.as_bytes())))),
            Err(fault) => builder.push(Err(fault)),
        }
    }

    /// The members that may be strings, which may have escapes.
    fn texts(&self) -> Result<[Cow<'_, str>; 7], Fault> {
        Ok([
            subscriber("src", Some(self.src))?,
            subscriber("dst", self.dst)?,
            text(self.duration)?,
            text(self.kind)?,
            text(self.answered)?,
            key("imei", self.imei)?,
            key("cell", self.cell)?,
        ])
    }

    fn fields<'a>(&'a self, [src, dst, call @ ..]: [&'a [u8]; 7]) -> Fields<'a> {
        let numbers = [Some(self.seq), self.weight, self.time];
        let [seq, weight, time] = numbers.map(|number| number.map_or("", RawValue::get).as_bytes());
        let (source, op) = (self.source.as_bytes(), self.op.as_bytes());
        Fields { source, seq, op, src, dst, weight, time, call: CallFields(call) }
    }
}

/// A value as CSV would have it.
fn text(value: Option<&RawValue>) -> Result<Cow<'_, str>, Fault> {
    match value.map_or("", RawValue::get) {
        string if string.starts_with('"') => {
            serde_json::from_str(string).map_err(|why| Fault::Shape(without_position(&why)))
        }
        other => Ok(other.into()),
    }
}

/// Any text names a handset or a cell, but a float or an object would name another than was meant.
fn key<'a>(field: &'static str, value: Option<&'a RawValue>) -> Result<Cow<'a, str>, Fault> {
    let written = value.map_or("", RawValue::get).as_bytes();
    if written.starts_with(b"\"") || written.iter().all(|byte| byte.is_ascii_digit() || *byte == b'-') {
        return text(value);
    }
    Err(Fault::CallField { field, found: quoted(written), expected: "a whole number or a string" })
}

/// An id is a whole number, and a phone number is a string. A float may have been rounded by whatever wrote it.
fn subscriber<'a>(field: &'static str, value: Option<&'a RawValue>) -> Result<Cow<'a, str>, Fault> {
    let (written, text) = (value.map_or("", RawValue::get), text(value)?);
    let is_phone_number = written.starts_with('"') && !text.is_empty() && plain_id(text.as_bytes()).is_none();
    if !is_phone_number && !written.is_empty() {
        number(field, written.as_bytes(), 0..=u64::MAX)?;
    }
    Ok(text)
}

pub fn parse(body: &[u8], clock: Clock, subscribers: &mut Subscribers) -> Result<Batch, Refusal> {
    let Updates { updates } = serde_json::from_slice(body)
        .map_err(|why| Refusal::malformed(format!(r#"the body must be {{"updates": [...]}}, but: {why}"#)))?;
    let mut builder = Builder::new(clock, subscribers);
    for text in updates {
        match serde_json::from_str::<Update>(text.get()) {
            Ok(update) => update.add_to(&mut builder)?,
            Err(why) => builder.push(Err(Fault::Shape(without_position(&why))))?,
        }
    }
    Ok(builder.batch)
}

/// The position would count from the start of the row, not of the body, and so mislead.
fn without_position(error: &serde_json::Error) -> String {
    let message = error.to_string();
    message.rsplit_once(" at line ").map_or(message.as_str(), |(message, _)| message).into()
}
