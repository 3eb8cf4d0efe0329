//! From a request's body to a [`Batch`], or to the reason why not.
//!
//! Each format only splits its rows into `Fields` of text. The rules are here, once, so the formats cannot disagree.
//! They take only the [strict](tidewater_records::strict) form of each field, since a program wrote it, but a subscriber
//! may also be a phone number.

mod binary;
mod call_fields;
mod csv;
mod json;
mod subscribers;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::ops::RangeInclusive;

use axum::http::StatusCode;
use tidewater_api::BINARY;
use tidewater_model::{
    BATCH_UPDATES_MAX, Batch, Change, Edge, Forget, InvalidSource, Mark, Source, Time, Update, VertexId,
};
use tidewater_records::NumberFlaw;
use tidewater_records::strict::{DEFAULT_WEIGHT, TIMES, WEIGHTS, whole_number};

use self::call_fields::CallFields;
pub use self::json::Updates;
use self::subscribers::Origin;
pub use self::subscribers::{Doubt, Subscribers};
use crate::refusal::Refusal;

/// Reads a body of one media type.
pub type Parser = fn(&[u8], Clock, &mut Subscribers) -> Result<Batch, Refusal>;

/// The parser for a body of this type.
pub fn parser_for(media_type: &str) -> Result<Parser, Refusal> {
    match media_type {
        "text/csv" => Ok(csv::parse),
        "application/json" => Ok(json::parse),
        BINARY => Ok(binary::parse),
        _ => Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "set Content-Type to application/json or text/csv")),
    }
}

/// Why a gateway may not know the present, and what to do about it.
pub const CLOCKS_IN_DOUBT: &str = "the machines' clocks do not agree, with each other or with the last time that the cluster knew, or too few can be read";
/// What to do when the cluster cannot tell the time.
pub const CLOCKS_ADVICE: &str = "check the clocks, and that the workers run. If the clocks are right, as after a long stop, \
                                 run `tidewater advance now`";

/// What a request needs to know of the cluster's time.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The time of an insert that brings none. `None` while the clocks are in doubt.
    pub now: Option<Time>,
    /// Whether the cluster has a window.
    pub has_window: bool,
}

impl Clock {
    /// Fields end with the window, so they need one.
    pub fn ensure_window(self) -> Result<(), Refusal> {
        let detail = "a call's duration, kind, answered, imei and cell are kept only by a cluster that was started with \
                      --window. Nothing of this write was applied";
        if self.has_window { Ok(()) } else { Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail)) }
    }
}

/// What is wrong with one update.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Fault {
    #[error("`{0}` is missing")]
    Missing(&'static str),
    #[error("`{field}` is {found}, but must be a whole number from {} to {}", allowed.start(), allowed.end())]
    Number { field: &'static str, found: String, allowed: RangeInclusive<u64> },
    #[error("`{field}` is {found}, which is not {}", flaw.cause())]
    Subscriber { field: &'static str, found: String, flaw: NumberFlaw },
    #[error(
        "`op` is {0}, but must be insert, expire, forget, flag, clear or unflag; the last three may end in _if_unmarked, _if_flagged or _if_cleared"
    )]
    Op(String),
    #[error("`{0}` does not apply to this op, so leave it out")]
    Unwanted(&'static str),
    #[error("`{field}` is {found}, but must be {expected}")]
    CallField { field: &'static str, found: String, expected: &'static str },
    #[error("`{0}` describes one call, so `weight` must be 1")]
    SeveralCalls(&'static str),
    #[error("`time` is {0}, which is after the year 2106; send Unix seconds, not milliseconds")]
    Milliseconds(u64),
    #[error("{CLOCKS_IN_DOUBT}, so an insert needs a `time`; {CLOCKS_ADVICE}")]
    ClocksInDoubt,
    #[error(transparent)]
    Source(#[from] InvalidSource),
    #[error("{0}")]
    Shape(String),
}

impl Fault {
    /// The refusal of a batch that has this fault in a row.
    pub fn in_row(self, row: usize) -> Refusal {
        match self {
            // The sender may be right, so it must try again and not give the call up.
            Self::ClocksInDoubt => Refusal::unavailable(self),
            _ => Refusal::bad_row(row, self),
        }
    }
}

/// One update as text. A field that was left out is empty.
struct Fields<'a> {
    source: &'a [u8],
    seq: &'a [u8],
    op: &'a [u8],
    src: &'a [u8],
    dst: &'a [u8],
    weight: &'a [u8],
    time: &'a [u8],
    call: CallFields<'a>,
}

impl Fields<'_> {
    fn change(&self, clock: Clock, origin: Origin<'_>, subscribers: &mut Subscribers) -> Result<Change, Fault> {
        let mut id = |field, text| subscribers.read(origin, field, text);
        let absent = |field, text: &[u8]| if text.is_empty() { Ok(()) } else { Err(Fault::Unwanted(field)) };
        let (src, time) = (id("src", self.src)?, self.time()?);
        match self.op {
            b"insert" => {
                let (dst, weight) = (id("dst", self.dst)?, self.weight()?);
                Ok(Change::Insert(Edge { src, dst, weight, time: time.or(clock.now).ok_or(Fault::ClocksInDoubt)? }))
            }
            b"expire" => absent("weight", self.weight).and(Ok(Change::Expire { src, dst: id("dst", self.dst)? })),
            b"" => Err(Fault::Missing("op")),
            op => {
                let forget = || Change::Forget(time.map_or(Forget::all(src), |time| Forget::before(src, time)));
                let mark = if op == b"forget" { Some(forget()) } else { mark(op, src) };
                let mark = mark.ok_or_else(|| Fault::Op(quoted(op)))?;
                absent("dst", self.dst).and(absent("weight", self.weight)).and(Ok(mark))
            }
        }
    }

    fn call_fields(&self, change: Change) -> Result<Option<tidewater_model::Fields>, Fault> {
        match (self.call.first_given(), change) {
            (None, _) => Ok(None),
            (Some(_), Change::Insert(Edge { weight: 1, .. })) => self.call.read(),
            (Some(field), Change::Insert(_)) => Err(Fault::SeveralCalls(field)),
            (Some(field), _) => Err(Fault::Unwanted(field)),
        }
    }

    fn weight(&self) -> Result<u32, Fault> {
        if self.weight.is_empty() { Ok(DEFAULT_WEIGHT) } else { Ok(number("weight", self.weight, WEIGHTS)? as u32) }
    }

    fn time(&self) -> Result<Option<Time>, Fault> {
        match whole_number(self.time) {
            _ if self.time.is_empty() => Ok(None),
            Some(time) => time.try_into().map(Some).map_err(|_| Fault::Milliseconds(time)),
            None => Err(Fault::Number { field: "time", found: quoted(self.time), allowed: TIMES }),
        }
    }
}

/// What an op such as `flag` or `unflag_if_cleared` does to a subscriber.
fn mark(op: &[u8], id: VertexId) -> Option<Change> {
    let plain = |op| match op {
        "flag" => Some(Change::Flag(id)),
        "clear" => Some(Change::Clear(id)),
        "unflag" => Some(Change::Unflag(id)),
        _ => None,
    };
    let op = str::from_utf8(op).ok()?;
    let Some((op, state)) = op.split_once("_if_") else { return plain(op) };
    let (_, expected) = Mark::STATES.into_iter().find(|(name, _)| *name == state)?;
    Some(plain(op)?.only_if(expected))
}

fn number(field: &'static str, text: &[u8], allowed: RangeInclusive<u64>) -> Result<u64, Fault> {
    if text.is_empty() {
        return Err(Fault::Missing(field));
    }
    let value = whole_number(text).filter(|value| allowed.contains(value));
    value.ok_or_else(|| Fault::Number { field, found: quoted(text), allowed })
}

fn quoted(text: &[u8]) -> String {
    format!("`{}`", String::from_utf8_lossy(&text[..text.len().min(40)]))
}

fn too_many_updates() -> Refusal {
    Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, format!("a batch holds at most {BATCH_UPDATES_MAX} updates; split it"))
}

/// A batch, growing row by row.
struct Builder<'a> {
    clock: Clock,
    subscribers: &'a mut Subscribers,
    batch: Batch,
    source_indexes: HashMap<Vec<u8>, u16>,
}

impl<'a> Builder<'a> {
    fn new(clock: Clock, subscribers: &'a mut Subscribers) -> Self {
        Self { clock, subscribers, batch: Batch::default(), source_indexes: HashMap::new() }
    }

    fn push(&mut self, fields: Result<Fields<'_>, Fault>) -> Result<(), Refusal> {
        let row = self.batch.updates.len() + 1;
        if row > BATCH_UPDATES_MAX {
            return Err(too_many_updates());
        }
        let in_row = |fault: Fault| fault.in_row(row);
        let fields = fields.map_err(in_row)?;
        let update = self.update(row, &fields).map_err(in_row)?;
        self.batch.fields.add(row - 1, fields.call_fields(update.change).map_err(in_row)?);
        self.batch.updates.push(update);
        Ok(())
    }

    fn update(&mut self, row: usize, fields: &Fields<'_>) -> Result<Update, Fault> {
        let source = self.source_index(fields.source)?;
        let seq = number("seq", fields.seq, 0..=u64::MAX)?;
        let origin = Origin { row, source: &self.batch.sources[usize::from(source)], seq };
        Ok(Update { source, seq, change: fields.change(self.clock, origin, self.subscribers)? })
    }

    fn source_index(&mut self, name: &[u8]) -> Result<u16, Fault> {
        // Most rows have the source of the row before, which is cheaper to compare than to hash.
        if let Some(last) = self.batch.updates.last()
            && self.batch.sources[usize::from(last.source)].as_str().as_bytes() == name
        {
            return Ok(last.source);
        }
        if let Some(&index) = self.source_indexes.get(name) {
            return Ok(index);
        }
        let index = u16::try_from(self.batch.sources.len()).expect("a batch has no more sources than updates");
        self.batch.sources.push(Source::new(String::from_utf8_lossy(name))?);
        self.source_indexes.insert(name.to_vec(), index);
        Ok(index)
    }
}
