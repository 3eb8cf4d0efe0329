//! What a file's record says of its index, and the indexes that release 0.1.0 stored.
//!
//! Those have only 31 bits of each row. That shows which rows such a file lacks, but not for certain which it has.

use serde::{Deserialize, Serialize};

use crate::format::{Format, FormatError};
use crate::hash::Digest;
use crate::{ClusterId, FileSamples, FileVersion, KnownFile, Source, Time};

const SEGMENT: Format = Format { name: "segment of a file's index", tag: *b"TWix", version: 1 };

/// Says that a file has an index, and enough about it for most importers to know that they need not read that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileIndex {
    /// The time of its earliest call.
    pub earliest: Time,
    /// That of its latest.
    pub latest: Time,
    /// The hash of one of its lines, which a copy has too, however its times are read.
    pub line: u64,
}

impl FileIndex {
    /// Whether the two files could have an equal call.
    pub fn meets(self, other: Self) -> bool {
        self.earliest <= other.latest && other.earliest <= self.latest
    }

    /// Whether release 0.1.0 kept the file's rows, which it did not if they all had one time.
    pub fn has_rows(self) -> bool {
        self.earliest != self.latest
    }

    /// Where a cluster keeps all its indexes.
    pub fn folder(cluster: ClusterId) -> String {
        format!("indexes/{cluster}")
    }
}

/// One object of an index of release 0.1.0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSegment {
    /// The whole file. Its segments are replaced when it grows.
    pub version: FileVersion,
    /// Which of them this is, from 0.
    pub number: u64,
    /// The file's samples, in the first segment alone.
    pub samples: Option<FileSamples>,
    /// A hash of each of its rows, in order.
    pub rows: Vec<[u8; 4]>,
}

impl IndexSegment {
    /// How many rows each segment has, but for the last.
    pub const ROWS: usize = 250_000;

    /// How many segments a file has.
    pub fn count(file: &KnownFile) -> u64 {
        let count = |(index, version): (FileIndex, &FileVersion)| {
            if index.has_rows() { version.rows.div_ceil(Self::ROWS as u64) } else { 1 }
        };
        file.index.zip(file.versions.last()).filter(|_| file.claim.is_none()).map_or(0, count)
    }

    /// Whether it is a whole segment of the file as that now is.
    pub fn belongs_to(&self, file: &KnownFile) -> bool {
        let rows = || match file.index {
            Some(index) if index.has_rows() => {
                (self.version.rows - self.number * Self::ROWS as u64).min(Self::ROWS as u64)
            }
            _ => 0,
        };
        file.versions.last() == Some(&self.version)
            && self.number < Self::count(file)
            && self.rows.len() as u64 == rows()
            && self.samples.is_some() == (self.number == 0)
    }

    /// What a segment is called in its [folder](FileIndex::folder). A source's own name need not be fit for a key.
    pub fn name(source: &Source, number: u64) -> String {
        format!("{:.32}-{number}", Digest::of(source.as_str().as_bytes()))
    }

    /// Whether a segment could have this name.
    pub fn is_name(name: &str) -> bool {
        name.split_once('-').is_some_and(|(file, number)| {
            file.len() == 32
                && file.bytes().all(|it| it.is_ascii_hexdigit())
                && number.parse::<u64>().is_ok_and(|it| it.to_string() == number)
        })
    }

    /// Checks an object, and reads it.
    pub fn decode(object: &[u8]) -> Result<Self, FormatError> {
        SEGMENT.decode(object)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Record, SourceChange};

    const VERSION: FileVersion = FileVersion { rows: IndexSegment::ROWS as u64 + 1, hash: [6, 7] };

    fn file() -> KnownFile {
        let index = Some(FileIndex { earliest: 8, latest: 9, line: 10 });
        KnownFile { name: "n".into(), versions: vec![VERSION], provenance: None, samples: None, index, claim: None }
    }

    fn last() -> IndexSegment {
        IndexSegment { version: VERSION, number: 1, samples: None, rows: vec![[1, 2, 3, 4]] }
    }

    #[test]
    fn a_segment_belongs_only_to_the_version_and_the_place_that_it_was_made_for() {
        assert!(last().belongs_to(&file()));
        assert!(!last().belongs_to(&KnownFile { index: None, ..file() }));
        for other in [
            IndexSegment { version: FileVersion { hash: [6, 6], ..VERSION }, ..last() },
            IndexSegment { number: 0, samples: Some(FileSamples::default()), ..last() },
            IndexSegment { number: u64::MAX, ..last() },
            IndexSegment { rows: Vec::new(), ..last() },
            IndexSegment { samples: Some(FileSamples::default()), ..last() },
        ] {
            assert!(!other.belongs_to(&file()), "{other:?}");
        }
    }

    #[test]
    fn an_index_and_the_record_that_names_it_keep_their_layout() {
        let source = Source::new("abc").unwrap();
        let name = IndexSegment::name(&source, 1);
        assert_eq!(name, "ba7816bf8f01cfea414140de5dae2223-1");
        assert!(IndexSegment::is_name(&name) && !IndexSegment::is_name(&format!("{name}/..")));
        assert_eq!(*SEGMENT.open(&SEGMENT.encode(&last())).unwrap(), [0x91, 0xA1, 0x0F, 6, 7, 1, 0, 1, 1, 2, 3, 4]);
        let record = Record::Source(SourceChange::Files { based_on: 4, files: vec![(source, file())] });
        assert!(crate::record::RECORD.open(&record.encode()).unwrap().ends_with(&[6, 7, 3, 8, 9, 10, 0]));
        assert_eq!(Record::decode(&record.encode()), Ok(record));
    }

    #[test]
    fn a_files_provenance_keeps_its_layout() {
        let source = Source::new("f").unwrap();
        let mut provenance = crate::Provenance { folder: 1, contents: [(2, 3)].into(), ..Default::default() };
        provenance.reading.insert("a".into(), "b".into());
        provenance.early_calls.insert(4);
        provenance.lean_on(&source);
        let files = vec![(source, KnownFile { provenance: Some(provenance), ..file() })];
        let record = Record::Source(SourceChange::Files { based_on: 4, files });
        let layout = [6, 7, 5, 1, 1, 1, b'a', 1, b'b', 1, 2, 3, 1, 4, 1, 1, b'f', 0, 0, 1, 8, 9, 10, 0];
        assert!(crate::record::RECORD.open(&record.encode()).unwrap().ends_with(&layout));
        assert_eq!(Record::decode(&record.encode()), Ok(record));
    }
}
