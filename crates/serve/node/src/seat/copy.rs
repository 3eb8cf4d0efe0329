//! Reading a log out of voters' folders, without the voters.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Disk, DiskError, Entry, Log, LogError, LogName, LogReader};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Anchors, LogRange};
use tidewater_protocol::control::{ControlState, CopiedLog};
use tidewater_quorum::SeatReader;
use tidewater_storage::CompressedLog;

/// One voter's copy of one log, as it was when it was opened.
pub struct LogCopy {
    name: LogName,
    disk: Arc<dyn Disk>,
    /// What its summary says.
    pub seat: SeatReader,
}

impl LogCopy {
    /// Fails if the folder has no sound summary of this log.
    pub async fn open(disk: &Arc<dyn Disk>, name: LogName) -> Result<Self, DiskError> {
        Ok(Self { name, disk: Arc::clone(disk), seat: SeatReader::open(Arc::clone(disk), name).await? })
    }

    /// Its records. The `others` fill in what it has trimmed or cannot read, as far as they are known to agree with it.
    pub fn filled_from<'a>(&'a self, others: impl IntoIterator<Item = &'a Self>) -> SalvagedLog {
        let copies = Vec::from_iter([self].into_iter().chain(others));
        let sources = copies.iter().map(|it| (Arc::clone(&it.disk), it.seat.shared_with(&self.seat))).collect();
        let first = copies.iter().map(|it| it.seat.first()).fold(self.seat.first(), Position::min);
        SalvagedLog { name: self.name, sources, first, end: self.seat.last(), shift: 0 }
    }
}

/// What the store's anchors say that this log has, in the cluster whose control log folds to `state`.
pub fn anchored(stored: &[Anchors], state: &ControlState, log: LogName) -> Vec<LogRange> {
    stored.iter().filter(|anchors| anchors.binds(state)).map(|anchors| anchors.ranges[log]).collect()
}

/// A log that can only be read. Its readers go on after a record that no voter can give.
#[derive(Clone)]
pub struct SalvagedLog {
    name: LogName,
    /// Each with the last position at which it is known to agree with the first.
    sources: Vec<(Arc<dyn Disk>, Position)>,
    first: Position,
    end: Position,
    /// What its readers add to the voters' positions.
    shift: Position,
}

impl SalvagedLog {
    /// The last position that it has.
    pub fn end(&self) -> Position {
        self.end
    }

    /// The voters' position for one of the cluster's. An update log goes on from the backup that it was restored from.
    pub fn own_position(&self, state: &ControlState, position: Position) -> Position {
        position.saturating_sub(self.shift_in(state))
    }

    fn shift_in(&self, state: &ControlState) -> Position {
        if self.name == LogName::Updates { state.restored_cutoff() } else { 0 }
    }

    /// Whether it is shown to lack any of these records. Trimmed or damaged ones show nothing, since a sound log has such too.
    pub async fn lacks(&self, state: &ControlState, ranges: &[LogRange]) -> bool {
        let shift = self.shift_in(state);
        let log = CompressedLog::new(Arc::new(Self { shift, ..self.clone() }), false);
        for range in ranges {
            if range.until > self.end + shift || range.is_in(&log).await == Ok(false) {
                return true;
            }
        }
        false
    }

    /// The state at the end of a control log, from its beginning or from its last snapshot.
    pub async fn fold(&self) -> Result<ControlState> {
        let (mut reader, mut copy) = (self.read_after(self.first - 1), CopiedLog::default());
        let mut unread = None;
        for position in self.first..=self.end {
            match reader.next().await {
                Ok(entry) => copy.push(&entry)?,
                Err(LogError::Unavailable(why)) => return Err(anyhow!(why)),
                Err(_) => unread = unread.or(Some(position)),
            }
        }
        let lacking = |position| anyhow!("no voter can give position {position} of the control log; restore a backup");
        let state = copy.fold().map_err(lacking)?;
        if state.position() < self.end { Err(lacking(unread.unwrap_or(self.first))) } else { Ok(state) }
    }
}

fn read_only() -> LogError {
    LogError::Untrustworthy("the old voters can only be read".into())
}

#[async_trait]
impl Log for SalvagedLog {
    async fn append(&self, _: Bytes) -> Result<Position, LogError> {
        Err(read_only())
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        Ok(self.end)
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        Err(read_only())
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        let sources = self.sources.iter().map(|(disk, agreed)| (Arc::clone(disk), *agreed, None)).collect();
        Box::new(Reader { name: self.name, sources, position, shift: self.shift })
    }

    async fn trim_before(&self, _: Position) -> Result<(), LogError> {
        Err(read_only())
    }
}

struct Reader {
    name: LogName,
    /// Each is opened when it is first needed.
    sources: Vec<(Arc<dyn Disk>, Position, Option<SeatReader>)>,
    position: Position,
    shift: Position,
}

#[async_trait]
impl LogReader for Reader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        self.position += 1;
        let (position, mut is_trimmed) = (self.position.saturating_sub(self.shift), true);
        for (disk, _, copy) in self.sources.iter_mut().filter(|(_, agreed, _)| position <= *agreed) {
            let copy = match copy {
                Some(copy) => copy,
                None => match SeatReader::open(Arc::clone(disk), self.name).await {
                    Ok(opened) => copy.insert(opened),
                    Err(error) => return Err(LogError::Unavailable(error.to_string())),
                },
            };
            is_trimmed &= position < copy.first();
            if copy.skip_to(position)
                && let Ok(Some(entry)) = copy.next().await
            {
                return Ok(Entry { position: self.position, ..entry });
            }
        }
        let damaged = || LogError::Untrustworthy(format!("every copy of the record at position {position} is damaged"));
        Err(if is_trimmed { LogError::Trimmed(position) } else { damaged() })
    }
}
