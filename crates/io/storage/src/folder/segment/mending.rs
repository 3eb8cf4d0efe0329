//! Makes a segment and its mirror whole again, each from the other.
//!
//! A power cut can take records from the mirror, which is not synced, and either file can be damaged. Left so, the next
//! harm to the other file would lose them. No byte below the mark ever changes, so copying those needs no lock.

use std::fs::File;
use std::os::unix::fs::FileExt;

use tidewater_host::LogError;

use super::{HEADER_BYTES, Place, Segment, encode_records, warn_of_damage};

impl Segment {
    /// Gives each file the header and the durable records that only the other has.
    pub fn mend(&self) -> Result<(), LogError> {
        if self.files().any(|file| self.header_in(file).is_err()) {
            self.locked(|| self.mend_header())?;
        }
        self.mend_records(self.header()?.mark)
    }

    /// The lock must be held, or the segment sealed, since a writer changes the header.
    pub(super) fn mend_header(&self) -> Result<(), LogError> {
        let (sound, harmed): (Vec<_>, Vec<_>) = self.files().partition(|file| self.header_in(file).is_ok());
        let ([sound], [harmed]) = (&sound[..], &harmed[..]) else { return Ok(()) };
        self.patch(harmed, &self.read_at(sound, 0, HEADER_BYTES)?, 0)
    }

    /// It stops at a record that neither file has, which is for its readers to report.
    pub(super) fn mend_records(&self, mark: Place) -> Result<(), LogError> {
        let Some(mirror) = &self.mirror else { return Ok(()) };
        let mut place = self.start();
        while place.offset < mark.offset {
            let (own, mirrored) = (self.read(&self.file, place, mark.offset)?, self.read(mirror, place, mark.offset)?);
            let are_alike = own.1 == mirrored.1;
            let ((entries, end), other) = if own.1 >= mirrored.1 { (own, mirror) } else { (mirrored, &self.file) };
            if end == place {
                break;
            } else if !are_alike {
                let payloads = Vec::from_iter(entries.into_iter().map(|entry| entry.payload));
                self.patch(other, &encode_records(place.position, &payloads), place.offset)?;
            }
            place = end;
        }
        Ok(())
    }

    fn patch(&self, file: &File, bytes: &[u8], offset: u64) -> Result<(), LogError> {
        warn_of_damage(
            &self.path,
            "one of its two files was not whole, as after a power cut, and is mended from the other",
        );
        file.write_all_at(bytes, offset).and_then(|()| file.sync_data()).map_err(|error| self.unavailable(&error))
    }
}
