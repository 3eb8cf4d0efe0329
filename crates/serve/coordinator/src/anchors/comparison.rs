//! Holding a log against records that it once had.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tidewater_cluster::control::Control;
use tidewater_host::{Log, LogError, LogName, PerLog};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Doubt, LogRange};
use tidewater_protocol::log_fault::trial;
use tidewater_protocol::record_id::RecordId;

use crate::limits::anchors::{FOUND_MAX, READ_LIMIT};

/// What the logs have lately been found to have.
#[derive(Default)]
pub(super) struct Found(Mutex<PerLog<Seen>>);

#[derive(Default)]
struct Seen {
    /// An idle cluster names the same ones every second.
    ranges: VecDeque<LogRange>,
    /// The records of the last anchor, each with its size. Under a trickle the next has most of them again.
    records: Vec<(RecordId, usize)>,
}

impl Found {
    /// The records between two positions, which the log must have reached, and their size.
    pub(super) async fn read(
        &self,
        log: &dyn Log,
        name: LogName,
        (after, until): (Position, Position),
    ) -> Result<(LogRange, usize), LogError> {
        let mut records = self.0.lock()[name].records.clone();
        records.retain(|(record, _)| (after + 1..=until).contains(&record.position));
        if records.first().is_some_and(|(first, _)| first.position != after + 1) {
            records.clear();
        }
        let mut reader = log.read_after(after + records.len() as Position);
        while after + (records.len() as Position) < until {
            let entry = reader.next().await?;
            records.push((RecordId::new(entry.position, &entry.payload), entry.payload.len()));
        }
        let range = records.iter().map(|(record, _)| *record).fold(LogRange::empty(after), LogRange::and);
        let (bytes, seen) = (records.iter().map(|(_, bytes)| bytes).sum(), &mut self.0.lock()[name]);
        seen.ranges.truncate(FOUND_MAX - 1);
        seen.ranges.push_front(range);
        // A gateway names one record.
        if records.len() > 1 {
            seen.records = records;
        }
        Ok((range, bytes))
    }

    /// Whether the log is shown to lack these records. Trimmed or damaged ones show nothing, since a sound log has such too.
    pub(super) async fn lacks(&self, control: &Control, log: LogName, range: LogRange) -> Result<bool, Doubt> {
        match self.look(control, log, range).await {
            Err(LogError::Unavailable(_)) => Err(Doubt::Unconfirmed),
            outcome => Ok(outcome == Ok(false)),
        }
    }

    /// Whether the update log is shown to have this record.
    pub(super) async fn has_record(&self, control: &Control, record: RecordId) -> Result<bool, Doubt> {
        match self.look(control, LogName::Updates, LogRange::of(record)).await {
            Err(LogError::Unavailable(_)) => Err(Doubt::Unconfirmed),
            outcome => Ok(outcome == Ok(true)),
        }
    }

    /// What to think of a node that has read this control record.
    pub(super) async fn doubt_of(&self, control: &Control, record: RecordId) -> Result<Option<Doubt>, Doubt> {
        match self.look(control, LogName::Control, LogRange::of(record)).await {
            Ok(is_there) => Ok((!is_there).then_some(Doubt::Foreign)),
            Err(LogError::Unavailable(_)) => Err(Doubt::Unconfirmed),
            Err(_) => Ok(Some(Doubt::TooOld)),
        }
    }

    async fn look(&self, control: &Control, name: LogName, range: LogRange) -> Result<bool, LogError> {
        let (host, log) = (control.host(), &**name.of(control.host()));
        let looking = async {
            if !reaches(log, name, range.until).await? {
                self.0.lock()[name] = Seen::default();
                return Ok(false);
            }
            if range.is_empty() || self.0.lock()[name].ranges.contains(&range) {
                return Ok(true);
            }
            let is_there = match self.read(log, name, (range.after, range.until)).await {
                Err(LogError::Trimmed(_) | LogError::Untrustworthy(_)) => range.last_record().is_in(log).await?,
                outcome => outcome?.0 == range,
            };
            if !is_there {
                self.0.lock()[name] = Seen::default();
            }
            Ok(is_there)
        };
        let late = || Err(LogError::Unavailable("it does not answer".into()));
        host.runtime.within(READ_LIMIT, looking).await.unwrap_or_else(late)
    }
}

/// A deposed leader gives an end that is too early, but never one that is too late.
async fn reaches(log: &dyn Log, name: LogName, position: Position) -> Result<bool, LogError> {
    let unknown = |error: LogError| LogError::Unavailable(error.to_string());
    Ok(position == 0
        || log.end_hint().await.map_err(unknown)? >= position
        || log.proven_end(trial(name)).await.map_err(unknown)? >= position)
}
