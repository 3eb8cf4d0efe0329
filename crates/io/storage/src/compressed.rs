//! A log whose large records are compressed by whoever appends them.
//!
//! Positions and payloads are as without it, so no reader or checksum can tell.

use std::cell::RefCell;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Entry, Log, LogCopies, LogError, LogReader, LogVoter, Quota, RECORD_BYTES_MAX};
use tidewater_model::Position;
use tidewater_model::format::Format;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::get_frame_content_size;

/// It holds a whole record, with that one's own envelope.
const COMPRESSED: Format = Format { name: "compressed record", tag: *b"TWuz", version: 1 };
/// Level 3 takes half as long again and leaves as much, and level -1 leaves a seventh more.
const LEVEL: i32 = 1;
/// A smaller record would save less than its frame in the log takes.
const PLAIN_BYTES_MIN: usize = 512;

thread_local! {
    // Making one takes longer than a record of a hundred updates does.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A log that reads compressed records, and writes them if it is told to.
pub struct CompressedLog {
    log: Arc<dyn Log>,
    compresses: bool,
}

impl CompressedLog {
    /// Writers that compress and writers that do not may share a log.
    pub fn new(log: Arc<dyn Log>, compresses: bool) -> Self {
        Self { log, compresses }
    }
}

/// A record that is too long stays so, since its readers need not have room for it.
fn compress(plain: Bytes) -> Bytes {
    if !(PLAIN_BYTES_MIN..=RECORD_BYTES_MAX).contains(&plain.len()) {
        return plain;
    }
    let frame = COMPRESSOR.with_borrow_mut(|it| it.compress(&plain)).expect("any bytes can be compressed");
    let compressed = COMPRESSED.seal(frame.len(), |bytes| bytes.extend(&frame));
    if compressed.len() < plain.len() { compressed } else { plain }
}

/// `None` for anything that [`compress`] has not made.
fn decompress(logged: &[u8]) -> Option<Bytes> {
    let frame = COMPRESSED.open(logged).ok()?;
    let length = get_frame_content_size(&frame).ok()?.filter(|&length| length <= RECORD_BYTES_MAX as u64)?;
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&frame, length as usize)).ok().map(Bytes::from)
}

#[async_trait]
impl Log for CompressedLog {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        self.log.append(if self.compresses { compress(payload) } else { payload }).await
    }

    async fn append_within(&self, payload: Bytes, quota: Quota) -> Result<Option<Position>, LogError> {
        self.log.append_within(if self.compresses { compress(payload) } else { payload }, quota).await
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        self.log.end_hint().await
    }

    async fn proven_end(&self, filler: Bytes) -> Result<Position, LogError> {
        self.log.proven_end(filler).await
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        self.log.check_appends().await
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        Box::new(Decompressing(self.log.read_after(position)))
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        self.log.trim_before(position).await
    }

    async fn copies(&self) -> Option<LogCopies> {
        self.log.copies().await
    }

    async fn is_filling(&self) -> bool {
        self.log.is_filling().await
    }

    async fn voters(&self) -> Option<Vec<LogVoter>> {
        self.log.voters().await
    }
}

struct Decompressing(Box<dyn LogReader>);

#[async_trait]
impl LogReader for Decompressing {
    async fn next(&mut self) -> Result<Entry, LogError> {
        let Entry { position, payload } = self.0.next().await?;
        Ok(Entry { position, payload: decompress(&payload).unwrap_or(payload) })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;
    use tidewater_model::hash::mix;

    use super::*;

    #[test]
    fn every_reader_gets_what_was_appended_and_only_what_shrinks_is_compressed() {
        let cluster = MemoryCluster::default();
        let plain = cluster.host().updates;
        let [writer, reader] = [true, false].map(|compresses| CompressedLog::new(Arc::clone(&plain), compresses));
        let noise = Vec::from_iter((0..500).flat_map(|number| mix(number).to_le_bytes()));
        let lookalike = COMPRESSED.seal(0, |bytes| bytes.extend(b"no frame")).to_vec();
        let records = [(vec![7; RECORD_BYTES_MAX], true), (vec![7; 100], false), (noise, false), (lookalike, false)];
        cluster.block_on(async {
            for (record, shrinks) in records {
                let before = writer.append(record.clone().into()).await.unwrap() - 1;
                assert_eq!(reader.read_after(before).next().await.unwrap().payload, record);
                assert_eq!(plain.read_after(before).next().await.unwrap().payload.len() < record.len(), shrinks);
            }
        });
        assert_eq!(compress(vec![7; RECORD_BYTES_MAX + 1].into()).len(), RECORD_BYTES_MAX + 1);
    }
}
