//! What became of the flags, clears, unflags and forgets that the audit log shows as sent.
//!
//! A mark's line is written before its batch is logged, and only the workers know later whether its id was new and
//! its condition held. So the outcome follows in lines of its own, and no write waits for them.

use std::collections::HashMap;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use tidewater_api::MarkReason;
use tidewater_model::{Batch, Change, Mark, MarkNote, Position, Source, Time, VertexId};
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::sources::SkippedMarks;

use super::Action;
use crate::refusal::Refusal;

/// The marks of one request.
#[derive(Serialize, Deserialize)]
pub struct SentMarks {
    /// Tells this request's lines from those of others, which may have the same ids.
    request: String,
    reason: Option<String>,
    marks: Vec<SentMark>,
}

#[derive(Serialize, Deserialize)]
struct SentMark {
    /// Its place in its batch.
    index: u32,
    source: Source,
    seq: u64,
    change: Change,
}

impl SentMark {
    fn is_conditional(&self) -> bool {
        matches!(self.change, Change::MarkIf { .. })
    }
}

/// Marks that may have been logged, and whose outcome is not in the file yet.
#[derive(Serialize, Deserialize)]
pub(super) struct PendingMarks {
    pub who: Option<String>,
    pub from: IpAddr,
    pub sent: SentMarks,
    /// Of their record, which has their request's id in it, and
    pub checksum: u64,
    /// which comes after this position, if the log has it at all.
    pub after: Position,
    /// Where it is, once that is known.
    #[serde(skip)]
    pub position: Option<Position>,
    /// How often it has been looked for.
    #[serde(skip)]
    pub searches: u32,
    /// How many `skipped` lines a gateway had written when it was killed.
    #[serde(skip)]
    pub skips_written: usize,
}

impl SentMarks {
    /// `None` if the batch has none. A reason is then refused, since nothing would keep it.
    pub fn of(batch: &Batch, reason: Option<&str>) -> Result<Option<Self>, Refusal> {
        let reason = reason.map(MarkReason::checked).transpose().map_err(Refusal::malformed)?;
        let reason = reason.filter(|text| !text.is_empty());
        let marks = batch.updates.iter().zip(0..).filter(|(update, _)| update.change.is_mark());
        // A copy of an earlier row is the same mark, and a line that called it skipped would disown that.
        let mut firsts = HashMap::new();
        let marks = marks.filter(|&(update, index)| {
            let (first, change) = *firsts
                .entry((&batch.sources[usize::from(update.source)], update.seq))
                .or_insert((index, update.change));
            first == index || change != update.change
        });
        let marks = Vec::from_iter(marks.map(|(update, index)| SentMark {
            index,
            source: batch.sources[usize::from(update.source)].clone(),
            seq: update.seq,
            change: update.change,
        }));
        let request = || format!("{:012x}", getrandom::u64().expect("the system has random numbers") >> 16);
        if marks.is_empty() && reason.is_some() {
            return Err(Refusal::malformed("a reason is for a flag, clear or unflag, and this batch has none"));
        }
        Ok((!marks.is_empty()).then(|| Self { request: request(), reason, marks }))
    }

    /// What the marks themselves keep of this request.
    pub fn note(&self, token: Option<&str>, time: Time) -> MarkNote {
        MarkNote { token: token.map(String::from), time, reason: self.reason.clone() }
    }

    /// The id by which the audit file and the log know this request.
    pub fn request(&self) -> &str {
        &self.request
    }

    pub(super) fn count(&self) -> usize {
        self.marks.len()
    }

    pub(super) fn has_conditions(&self) -> bool {
        self.marks.iter().any(SentMark::is_conditional)
    }

    /// The line which says that none of them was logged.
    pub(super) fn withdrawal(&self) -> Action<'_> {
        Action::Withdrawn { request: &self.request }
    }

    /// A line for each.
    pub(super) fn actions(&self) -> Vec<Action<'_>> {
        let actions = self.marks.iter().map(|mark| {
            let line = MarkLine { reason: self.reason.as_deref(), ..self.line(mark) };
            match mark.change {
                Change::Flag(_) | Change::MarkIf { mark: Some(Mark::Flagged), .. } => Action::Flag(line),
                Change::Clear(_) | Change::MarkIf { mark: Some(Mark::Cleared), .. } => Action::Clear(line),
                Change::Forget(_) => Action::Forget(line),
                _ => Action::Unflag(line),
            }
        });
        actions.collect()
    }

    fn line<'a>(&'a self, mark: &'a SentMark) -> MarkLine<'a> {
        MarkLine {
            subscriber: mark.change.ends().0,
            source: &mark.source,
            seq: mark.seq,
            request: &self.request,
            row: mark.index + 1,
            only_if: match mark.change {
                Change::MarkIf { expected, .. } => Some(Mark::state_name(expected)),
                _ => None,
            },
            before: match mark.change {
                Change::Forget(forget) => forget.keeps_later.then_some(forget.before),
                _ => None,
            },
            reason: None,
        }
    }
}

impl PendingMarks {
    /// Marks that are about to be logged, in a `record` that comes `after` some position.
    pub(super) fn new(who: Option<&str>, from: IpAddr, sent: SentMarks, record: &[u8], after: Position) -> Self {
        let (who, checksum) = (who.map(String::from), RecordId::new(after, record).checksum);
        Self { who, from, sent, checksum, after, position: None, searches: 0, skips_written: 0 }
    }

    /// The lines that say what became of them, or the one which says that nobody knows.
    pub(super) fn outcome(&self, repeats: &SkippedMarks, unmet: &SkippedMarks) -> Vec<Action<'_>> {
        let unknown = || vec![Action::Unknown { request: &self.sent.request, position: self.position }];
        self.known_outcome(repeats, unmet).unwrap_or_else(unknown)
    }

    /// A line for each mark that was skipped, and one that counts the rest. `None` if the leader has forgotten.
    fn known_outcome(&self, repeats: &SkippedMarks, unmet: &SkippedMarks) -> Option<Vec<Action<'_>>> {
        let SentMarks { request, marks, .. } = &self.sent;
        let position = self.position?;
        let repeats = repeats.of(position)?;
        let unmet = if self.sent.has_conditions() { unmet.of(position)? } else { Vec::new() };
        let mut conditions = (0..).map(|number| unmet.binary_search(&number).is_err());
        let skipped = marks.iter().filter(|mark| {
            repeats.binary_search(&mark.index).is_ok() || (mark.is_conditional() && conditions.next() == Some(false))
        });
        let mut actions = Vec::from_iter(skipped.map(|mark| Action::Skipped(self.sent.line(mark))));
        actions.push(Action::Applied { request, position, marks: marks.len() - actions.len() });
        actions.drain(..self.skips_written.min(actions.len() - 1));
        Some(actions)
    }
}

/// The particulars of one mark.
#[derive(Serialize)]
pub struct MarkLine<'a> {
    subscriber: VertexId,
    source: &'a Source,
    seq: u64,
    request: &'a str,
    /// Its place in its request, from 1. Two marks there may have one id.
    row: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    only_if: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    before: Option<Time>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
}
