//! Undo records: what each write replaced, kept until its superstep is settled.
//!
//! Every container that lasts between supersteps has its own [`UndoLog`], and records at the moment of a write. So work
//! can be dropped at any await, and the containers can be taken back in any order.

/// What a container is to do with its [`UndoLog`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UndoStep {
    /// Forget the records, so that the present state is the one to go back to.
    Settle {
        /// The most that the next records may take. With 0, none are made.
        bytes_max: usize,
    },
    /// Go back to the state that was last settled, and record from there again.
    Undo,
}

impl UndoStep {
    /// The same for one of so many logs that share the bound.
    pub fn shared_by(self, logs: usize) -> Self {
        match self {
            Self::Settle { bytes_max } => Self::Settle { bytes_max: bytes_max / logs.max(1) },
            Self::Undo => self,
        }
    }
}

/// Why there is no way back to the settled state. Some parts may have gone back already, so none can be used afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum CannotUndo {
    #[error("no undo records were being kept")]
    NotRecording,
    #[error("the superstep changed too much to be undone")]
    TooLarge,
    #[error("a program that converges or counts triangles cannot be undone")]
    Program,
    #[error("the checksums after undoing differ from the settled ones")]
    Mismatch,
}

/// One container's undo records. The default makes none until it is first settled.
///
/// ```
/// use tidewater_graph::{UndoLog, UndoStep};
///
/// let mut value = 1;
/// let mut log = UndoLog::default().step(UndoStep::Settle { bytes_max: 100 }, drop)?;
/// for new in [2, 3] {
///     let old = std::mem::replace(&mut value, new);
///     log.record(|| old);
/// }
/// log.step(UndoStep::Undo, |old| value = old)?;
/// assert_eq!(value, 1);
/// # Ok::<(), tidewater_graph::CannotUndo>(())
/// ```
#[derive(Clone, Debug)]
pub struct UndoLog<Record> {
    records: Vec<Record>,
    bytes: usize,
    bytes_max: usize,
    /// Why some write has no record, if one has none. No more are made then.
    gap: Option<CannotUndo>,
}

impl<Record> Default for UndoLog<Record> {
    fn default() -> Self {
        Self { records: Vec::new(), bytes: 0, bytes_max: 0, gap: Some(CannotUndo::NotRecording) }
    }
}

impl<Record> UndoLog<Record> {
    /// Whether the next record will be kept.
    #[inline(always)]
    pub fn is_recording(&self) -> bool {
        self.gap.is_none()
    }

    /// Adds a record, if they are being kept.
    #[inline(always)]
    pub fn record(&mut self, record: impl FnOnce() -> Record) {
        self.record_with_heap(0, record);
    }

    /// The same for a record that owns so many bytes besides.
    #[inline(always)]
    pub fn record_with_heap(&mut self, heap_bytes: usize, record: impl FnOnce() -> Record) {
        if self.is_recording() {
            self.records.push(record());
            self.bytes += size_of::<Record>() + heap_bytes;
            if self.bytes > self.bytes_max {
                self.gap = Some(CannotUndo::TooLarge);
            }
        }
    }

    /// Notes a change that no record can take back.
    pub fn give_up(&mut self, reason: CannotUndo) {
        self.gap = Some(reason);
    }

    /// Empties the log. To undo, it first gives `restore` each record, newest first.
    ///
    /// It takes the log out of its container, so that `restore` can use the ordinary writes without their being recorded.
    pub fn step(self, step: UndoStep, restore: impl FnMut(Record)) -> Result<Self, CannotUndo> {
        let Self { mut records, mut bytes_max, gap, .. } = self;
        let count = records.len();
        match (step, gap) {
            (UndoStep::Settle { bytes_max: next }, _) => bytes_max = next,
            (UndoStep::Undo, None) => records.drain(..).rev().for_each(restore),
            (UndoStep::Undo, Some(reason)) => return Err(reason),
        }
        if bytes_max == 0 {
            return Ok(Self::default());
        }
        records.clear();
        // The next superstep is likely to be about as large as this one, unless this one was very large.
        records.shrink_to((4 * count).min(KEPT_BYTES_MAX / size_of::<Record>().max(1)));
        Ok(Self { records, bytes: 0, bytes_max, gap: None })
    }
}

const KEPT_BYTES_MAX: usize = 1 << 20;

#[cfg(test)]
mod tests {
    use super::*;

    fn settled(bytes_max: usize) -> UndoLog<u64> {
        UndoLog::default().step(UndoStep::Settle { bytes_max }, drop).unwrap()
    }

    fn refusal(log: UndoLog<u64>) -> Option<CannotUndo> {
        log.step(UndoStep::Undo, drop).err()
    }

    #[test]
    fn a_log_that_outgrows_its_bound_stops_growing_until_it_is_settled() {
        let mut log = settled(80);
        (0..1_000).for_each(|record| log.record(|| record));
        assert_eq!(log.records.len(), 11);
        assert_eq!(refusal(log.clone()), Some(CannotUndo::TooLarge));
        assert_eq!(refusal(log.step(UndoStep::Settle { bytes_max: 80 }, drop).unwrap()), None);
        assert_eq!(refusal(settled(0)), Some(CannotUndo::NotRecording));
    }
}
