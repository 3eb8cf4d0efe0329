//! Putting a bulk chunk's copy into the update log, and reading it back when the store has lost the chunk.
//!
//! A store that has gone back, as from a copy to its original, lacks chunks that were acknowledged meanwhile, and nothing
//! told the two apart at the time. The copy lasts until the log is trimmed past it.

use bytes::Bytes;
use futures::{StreamExt, stream};
use tidewater_host::{Host, Log, LogError};
use tidewater_model::{BulkChunk, ChunkPiece, Position, Record};

use crate::limits::chunk_copy::PIECE_LIMIT;

/// Other writes wait behind these.
const PIECES_AT_ONCE: usize = 4;

/// Logs all of an object but its last piece, which is returned, and is to be logged with the chunk's record.
///
/// After a failure it goes on with one piece at a time. A slow log times out the appends that queue behind others, and an
/// importer that then began the whole chunk again would keep it that busy for ever.
pub async fn log_first_pieces(log: &dyn Log, object: &Bytes) -> Result<ChunkPiece, LogError> {
    let mut pieces = Vec::from_iter(object.chunks(ChunkPiece::BYTES_MAX).map(|piece| object.slice_ref(piece)));
    let last = pieces.pop().unwrap_or_default();
    let append = |bytes| log.append(ChunkPiece { earlier: Vec::new(), bytes }.encode_after(Record::Advance(0)));
    let mut earlier = Vec::new();
    let mut together = stream::iter(pieces.clone()).map(append).buffered(PIECES_AT_ONCE);
    while let Some(Ok(position)) = together.next().await {
        earlier.push(position);
    }
    drop(together);
    for piece in pieces.split_off(earlier.len()) {
        earlier.push(append(piece).await?);
    }
    Ok(ChunkPiece { earlier, bytes: last })
}

/// The object of the chunk at `position`, if the log has all of it. An outage is an error, and never taken for a loss.
pub async fn read(host: &Host, position: Position, chunk: &BulkChunk) -> Result<Option<Bytes>, LogError> {
    let Some(last) = read_piece(host, position).await? else { return Ok(None) };
    let mut object = Vec::new();
    for &earlier in last.earlier.iter().filter(|earlier| (1..position).contains(earlier)) {
        let Some(piece) = read_piece(host, earlier).await? else { return Ok(None) };
        object.extend_from_slice(&piece.bytes);
    }
    object.extend_from_slice(&last.bytes);
    Ok(chunk.check(&object).is_ok().then(|| object.into()))
}

async fn read_piece(host: &Host, position: Position) -> Result<Option<ChunkPiece>, LogError> {
    let mut reader = host.updates.read_after(position - 1);
    match host.runtime.within(PIECE_LIMIT, reader.next()).await {
        None => Err(LogError::Unavailable(format!("it has not given position {position}"))),
        Some(Err(outage @ LogError::Unavailable(_))) => Err(outage),
        Some(entry) => Ok(entry.ok().and_then(|entry| ChunkPiece::decode(&entry.payload).ok())),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_host::{LogReader, MemoryCluster};
    use tidewater_model::Source;
    use tidewater_model::hash::{Digest, mix};

    use super::*;

    /// A log that is so slow that any append which has to wait for another times out.
    struct SlowLog(Host, futures::lock::Mutex<()>);

    #[async_trait::async_trait]
    impl Log for SlowLog {
        async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
            let _turn = self.1.try_lock().ok_or_else(|| LogError::Unavailable("timed out".into()))?;
            self.0.runtime.sleep(Duration::from_millis(1)).await;
            self.0.updates.append(payload).await
        }

        async fn end_hint(&self) -> Result<Position, LogError> {
            self.0.updates.end_hint().await
        }

        async fn check_appends(&self) -> Result<(), LogError> {
            self.0.updates.check_appends().await
        }

        fn read_after(&self, position: Position) -> Box<dyn LogReader> {
            self.0.updates.read_after(position)
        }

        async fn trim_before(&self, position: Position) -> Result<(), LogError> {
            self.0.updates.trim_before(position).await
        }
    }

    #[test]
    fn a_log_that_times_out_queued_appends_still_gets_a_whole_copy() {
        let cluster = MemoryCluster::default();
        let log = SlowLog(cluster.host(), futures::lock::Mutex::default());
        let object = Bytes::from_iter((0..6 * ChunkPiece::BYTES_MAX as u64).map(|index| mix(index) as u8));
        let empty = BulkChunk::pack(Source::new("import").unwrap(), 0, &[]).0;
        let chunk = BulkChunk { digest: Digest::of(&object), ..empty };
        cluster.block_on(async {
            let last = log_first_pieces(&log, &object).await.unwrap();
            let position = log.append(last.encode_after(Record::Bulk(chunk.clone()))).await.unwrap();
            assert!(read(&log.0, position, &chunk).await == Ok(Some(object)));
        });
    }

    #[test]
    fn a_copy_of_any_size_is_read_back_unless_it_is_another_object_or_lacks_a_piece() {
        let cluster = MemoryCluster::default();
        let (host, empty) = (cluster.host(), BulkChunk::pack(Source::new("import").unwrap(), 0, &[]).0);
        cluster.block_on(async {
            for length in [1, ChunkPiece::BYTES_MAX, ChunkPiece::BYTES_MAX + 1, 6 * ChunkPiece::BYTES_MAX] {
                let object = Bytes::from_iter((0..length as u64).map(|index| mix(index) as u8));
                let chunk = BulkChunk { digest: Digest::of(&object), ..empty.clone() };
                let last = log_first_pieces(&*host.updates, &object).await.unwrap();
                let bare = host.updates.append(Record::Bulk(chunk.clone()).encode()).await.unwrap();
                let position = host.updates.append(last.encode_after(Record::Bulk(chunk.clone()))).await.unwrap();
                assert!(read(&host, position, &chunk).await == Ok(Some(object)), "{length}");
                assert_eq!(read(&host, position, &empty).await, Ok(None));
                assert_eq!(read(&host, bare, &chunk).await, Ok(None));
                let partial = ChunkPiece { earlier: vec![bare], ..last };
                let partial = partial.encode_after(Record::Bulk(chunk.clone()));
                assert_eq!(read(&host, host.updates.append(partial).await.unwrap(), &chunk).await, Ok(None));
            }
        });
    }
}
