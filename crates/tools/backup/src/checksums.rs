//! The checksums of a backup's records, and whether those are the records that the cluster acknowledged.

use tidewater_model::Position;
use tidewater_protocol::control::Declaration;
use tidewater_protocol::log_mismatch::Stretch;
use tidewater_protocol::record_id::RecordId;

/// The records that follow a backup's checkpoint.
#[derive(Default)]
pub struct Checksums {
    /// The checkpoint's cutoff, and the log's running checksum there.
    saved: (Position, u64),
    /// Each as it was logged. `None` for one that the backup leaves out.
    records: Vec<Option<u64>>,
}

impl Checksums {
    pub fn after(position: Position, running_checksum: u64) -> Self {
        Self { saved: (position, running_checksum), records: Vec::new() }
    }

    pub fn push(&mut self, checksum: Option<u64>) {
        self.records.push(checksum);
    }

    /// The log's running checksum at a position, if the backup has every record from its checkpoint to there.
    pub fn running_at(&self, position: Position) -> Option<u64> {
        let (saved, checksum) = self.saved;
        Some(self.between(saved, position)?.into_iter().fold(Stretch::empty(saved, checksum), Stretch::and).checksum)
    }

    /// The declaration's cutoff, if the records up to there are not those that the cluster has served.
    pub fn contradiction(&self, declared: Declaration) -> Option<Position> {
        self.running_at(declared.cutoff).is_some_and(|own| own != declared.log_checksum).then_some(declared.cutoff)
    }

    fn between(&self, after: Position, until: Position) -> Option<Vec<RecordId>> {
        let index = |position: Position| usize::try_from(position.checked_sub(self.saved.0)?).ok();
        let records = self.records.get(index(after)?..index(until)?)?.iter().zip(after + 1..);
        records.map(|(&checksum, position)| Some(RecordId { position, checksum: checksum? })).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The records from position 11 on. A question mark is one that is left out.
    fn backup(letters: &str) -> Checksums {
        let mut checksums = Checksums::after(10, 77);
        letters.bytes().for_each(|letter| checksums.push((letter != b'?').then_some(letter.into())));
        checksums
    }

    #[test]
    fn another_record_is_found_before_the_last_declaration() {
        let log_checksum = backup("ab").running_at(12).unwrap();
        let declared = Declaration { cutoff: 12, log_checksum, ..Declaration::default() };
        for (letters, found) in [("abcde", None), ("a", None), ("a?cd", None), ("xbcd", Some(12)), ("axcd", Some(12))] {
            assert_eq!(backup(letters).contradiction(declared), found, "{letters}");
        }
    }
}
