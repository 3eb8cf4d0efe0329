//! The outline of one replica's log, which is all that replicas need to tell each other to be compared.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::segments;

/// An outline travels as one of Kafka's settings, and those have at most 32,767 characters.
const EPOCHS_MAX: usize = 900;

/// Two logs that have a record of the same epoch and offset agree up to there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    /// Where the records of each leader epoch end.
    pub epoch_ends: BTreeMap<i32, i64>,
    /// What lies before this offset has been trimmed.
    pub start: i64,
}

impl History {
    /// Reads a log that is not being written to, up to its first flaw. Gives nothing if it is told not to `go_on`.
    pub fn read(folder: &Path, is_dense: bool, go_on: impl Fn() -> bool) -> Option<Self> {
        let segments = segments::list(folder).unwrap_or_default();
        let mut history = Self { start: segments.first().map_or(0, |first| first.start), ..Self::default() };
        for segment in segments {
            let mut is_in_order = true;
            let flaw = segment.scan(is_dense, |batch| {
                is_in_order = batch.epoch >= history.reach().0;
                if is_in_order {
                    history.epoch_ends.insert(batch.epoch, batch.end);
                }
                is_in_order && go_on()
            });
            if flaw.is_some() || !is_in_order || !go_on() {
                break;
            }
        }
        while history.epoch_ends.len() > EPOCHS_MAX {
            history.epoch_ends.pop_first();
        }
        go_on().then_some(history)
    }

    /// The last record's epoch, and the offset after it.
    pub fn reach(&self) -> (i32, i64) {
        self.epoch_ends.last_key_value().map_or((-1, self.start), |(&epoch, &end)| (epoch, end))
    }

    pub fn end(&self) -> i64 {
        self.reach().1
    }

    /// The offset up to which the two are known to be the same.
    pub fn shared_with(&self, other: &Self) -> i64 {
        let ends = self.epoch_ends.iter().filter_map(|(epoch, end)| Some(end.min(other.epoch_ends.get(epoch)?)));
        ends.max().copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::segments::tests::{BATCH_BYTES, write};

    #[test]
    fn a_log_counts_only_up_to_its_first_bad_checksum() {
        let folder = tempfile::tempdir().unwrap();
        let first = write(folder.path(), 0, &[1, 1, 2]);
        write(folder.path(), 3, &[2, 4]);
        let read = || History::read(folder.path(), true, || true).unwrap().epoch_ends;
        assert_eq!(read(), [(1, 2), (2, 4), (4, 5)].into());

        let mut bytes = std::fs::read(&first).unwrap();
        bytes[2 * BATCH_BYTES - 1] ^= 1;
        std::fs::write(first, bytes).unwrap();
        assert_eq!(read(), [(1, 1)].into());
    }
}
