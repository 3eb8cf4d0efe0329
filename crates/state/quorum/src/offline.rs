//! The folder of a seat that is not running: filling it with an existing log, and reading one out of it.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_host::{Address, Disk, DiskError, Entry, LogName};
use tidewater_model::Position;

use crate::config::{Config, SEATS_MAX};
use crate::frame::{Frame, RecordId};
use crate::rules::{Point, Standing};
use crate::store::{Store, Summary, log_name, read_summary, segment_name};

/// The term of the records that a log is given before it has ever had a leader.
const FIRST_TERM: u64 = 1;

/// Whose folder is being filled.
#[derive(Clone, Copy, Debug)]
pub struct Seating {
    /// The seat.
    pub seat: usize,
    /// How many there are.
    pub seats: usize,
    /// A random number other than 0. All seats that are given the same records must have the same one, and no others.
    pub origin: u64,
}

/// Writes records to a seat's folder at given positions. A folder that is left unfinished starts as a damaged one.
pub struct SeatWriter {
    disk: Arc<dyn Disk>,
    store: Store,
    batch_bytes: u64,
}

impl SeatWriter {
    /// The first record will be at `first`. The folder must hold nothing of this log.
    pub async fn create(
        disk: Arc<dyn Disk>,
        log: LogName,
        seating: Seating,
        first: Position,
    ) -> Result<Self, DiskError> {
        let Seating { seat, seats, origin } = seating;
        assert!(seat < seats && seats <= SEATS_MAX && origin != 0 && first != 0, "{seating:?} from {first}");
        if disk.list().await?.iter().any(|(name, _)| name.starts_with(log_name(log))) {
            return Err(DiskError(format!("the folder already holds the {} log", log_name(log))));
        }
        let base = if first == 1 { Point::default() } else { Point { term: FIRST_TERM, index: first - 1 } };
        let blank = Summary::new(seat, seats, Standing::Damaged);
        let summary = Summary { origin, term: FIRST_TERM, trim: first, base, settled: base.index, ..blank };
        let batch_bytes = Config::new("", Vec::new(), seat).segment_bytes;
        Ok(Self { disk, store: Store::new(log, summary, batch_bytes, 0), batch_bytes })
    }

    /// Adds the next record, and returns its position.
    pub async fn append(&mut self, payload: &[u8]) -> Result<Position, DiskError> {
        let at = Point { term: FIRST_TERM, index: self.store.last() + 1 };
        self.store.append(Frame::record(at, RecordId { writer: 0, number: at.index }, payload));
        if self.store.unsettled_bytes() >= self.batch_bytes {
            self.flush().await?;
        }
        Ok(at.index)
    }

    /// Syncs all the records, and marks them as committed.
    pub async fn finish(mut self) -> Result<(), DiskError> {
        self.flush().await?;
        self.store.trust_disk();
        for _ in 0..2 {
            self.store.save_again();
            self.flush().await?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), DiskError> {
        if let Some(batch) = self.store.begin_batch() {
            batch.write(&*self.disk).await?;
            self.store.end_batch();
        }
        // No marker is of this start, so the seat begins in doubt like any other.
        self.store.settle(self.store.last(), u64::MAX);
        Ok(())
    }
}

/// Reads one seat's copy of a log, and changes nothing.
pub struct SeatReader {
    disk: Arc<dyn Disk>,
    log: LogName,
    store: Store,
    /// The next position to give.
    position: Position,
    /// The sound frames from there up to `fetched_until`.
    fetched: VecDeque<Frame>,
    fetched_until: Position,
}

impl SeatReader {
    /// Fails if the folder has no sound summary of this log.
    pub async fn open(disk: Arc<dyn Disk>, log: LogName) -> Result<Self, DiskError> {
        let missing = || DiskError(format!("the folder has no summary of the {} log", log_name(log)));
        let summary = read_summary(&*disk, log).await?.ok_or_else(missing)?;
        let config = Config::new("", vec![Address::from(""); summary.markers.len()], summary.seat);
        let store = Store::open(&*disk, log, &config, 0).await?;
        Ok(Self {
            disk,
            log,
            position: store.summary().base.index + 1,
            store,
            fetched: VecDeque::new(),
            fetched_until: 0,
        })
    }

    /// Whose folder it is. The origin is 0 if nothing was ever committed in it.
    pub fn seating(&self) -> Seating {
        Seating { seat: self.store.summary().seat, seats: self.store.seats(), origin: self.store.summary().origin }
    }

    /// The first position that it holds.
    pub fn first(&self) -> Position {
        self.store.summary().base.index + 1
    }

    /// The last position that it knows to be committed. Later ones may have been acknowledged too.
    pub fn committed(&self) -> Position {
        self.store.summary().settled
    }

    /// The last position that it holds.
    pub fn last(&self) -> Position {
        self.store.last()
    }

    /// Of a quorum of seats, the one whose end is the greatest has every committed record.
    pub fn end(&self) -> Point {
        self.store.end()
    }

    /// Its entry at this position, or the last that it has trimmed if that is later.
    pub fn point_at(&self, position: Position) -> Option<Point> {
        self.store.point_at(position)
    }

    /// The last position up to which it is known to have the same records as `other`.
    pub fn shared_with(&self, other: &Self) -> Position {
        if self.last() + 1 < other.first() {
            return self.committed();
        }
        let both = (self.first().max(other.first()) - 1..=self.last().min(other.last())).rev();
        both.into_iter().find(|&at| self.store.term_of(at) == other.store.term_of(at)).unwrap_or(0)
    }

    /// The standing in which its voter would start.
    pub fn standing(&self) -> Standing {
        self.store.standing()
    }

    /// Passes over the records before `position`. Returns false if it has gone beyond that already.
    pub fn skip_to(&mut self, position: Position) -> bool {
        while self.fetched.pop_front_if(|frame| frame.at().index < position).is_some() {}
        self.position = self.position.max(position);
        self.position == position
    }

    /// The next record, up to [`SeatReader::last`]. Fails at a damaged one, and then goes on with the one after it.
    pub async fn next(&mut self) -> Result<Option<Entry>, DiskError> {
        let position = self.position;
        if position > self.last() {
            return Ok(None);
        }
        if position > self.fetched_until {
            let (frames, until) = match self.store.extent_of(position) {
                Some(extent) => {
                    let bytes = self.disk.read(&segment_name(self.log, extent.first), 0, extent.bytes).await?;
                    (Frame::salvage(bytes), extent.last)
                }
                None => (self.store.frames(position, self.last(), u64::MAX), self.last()),
            };
            let is_wanted =
                |it: &Frame| (position..=until).contains(&it.at().index) && self.store.has(it, it.at().index);
            (self.fetched, self.fetched_until) = (frames.into_iter().filter(is_wanted).collect(), until);
        }
        self.position += 1;
        let frame = self.fetched.pop_front_if(|frame| frame.at().index == position);
        let damaged = || DiskError(format!("the record at position {position} is damaged"));
        frame.map(|frame| Some(frame.to_record())).ok_or_else(damaged)
    }
}
