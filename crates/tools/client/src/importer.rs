//! Writes that are declared as one import, so that the cluster computes once, after the last of them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tidewater_api::{LARGE_IMPORT_ROWS, NO_SUCH_CHUNK, PartOfImport, StoredChunk};
use tidewater_model::{Batch, BulkChunk, Import, Position};
use tokio::sync::Mutex;

use crate::{Client, Error};

/// A cluster that refuses rows for this long needs a superstep, and is holding that back for the import.
const HELD_BACK_AFTER: Duration = Duration::from_secs(3);
/// A chunk is collected only after many minutes of refusals, so one that is lost more often has met a store that keeps nothing.
const STORINGS_MAX: usize = 8;

/// An import under way. It is declared before its first write, and should be [ended](Self::end) even after a failure,
/// since the cluster otherwise waits for a timeout.
pub struct Importer {
    client: Client,
    import: Import,
    take_old_calls: bool,
    is_in_batches: bool,
    rows_sent: AtomicU64,
    /// The position of the declaration, while the import is open.
    began: Mutex<Option<Position>>,
}

impl Importer {
    /// Sends nothing yet.
    pub fn new(client: &Client, import: Import) -> Self {
        Self {
            client: client.clone(),
            import,
            take_old_calls: false,
            is_in_batches: false,
            rows_sent: AtomicU64::new(0),
            began: Mutex::default(),
        }
    }

    /// For rows that were within the cluster's [bounds](Client::bounds). None is then refused for having aged since.
    pub fn taking_old_calls(self) -> Self {
        Self { take_old_calls: true, ..self }
    }

    /// Says whether its rows come in batches, which the log must have room for, or in chunks.
    pub fn in_batches(self, is_in_batches: bool) -> Self {
        Self { is_in_batches, ..self }
    }

    /// Has no effect.
    #[deprecated = "no row can move the window any more; say where it ends with `Client::advance`"]
    pub fn trusting_times(self) -> Self {
        self
    }

    /// Returns once the whole batch is durable.
    pub async fn write(&self, batch: &Batch) -> Result<Position, Error> {
        self.send(batch.updates.len() as u64, |client, import| async move { client.write_as(batch, import).await })
            .await
    }

    /// Gives a stored chunk of so many rows its place in the log.
    pub async fn log_chunk(&self, chunk: &StoredChunk, rows: u64) -> Result<Position, Error> {
        self.send(rows, |client, import| async move { client.log_chunk_as(chunk, import).await }).await
    }

    /// The same for what [`BulkChunk::pack`] made. It is stored again if the store has let go of it since, as happens to a
    /// chunk that waits long for its turn.
    pub async fn log_or_store_again(&self, chunk: &BulkChunk, object: Bytes) -> Result<Position, Error> {
        let stored = StoredChunk { source: chunk.source.clone(), seq: chunk.seq, digest: chunk.digest };
        for _ in 0..STORINGS_MAX {
            match self.log_chunk(&stored, chunk.rows).await {
                Err(Error::Refused(problem)) if problem.detail == NO_SUCH_CHUNK => {}
                outcome => return outcome,
            }
            self.client.store_chunk(chunk, object.clone()).await?;
        }
        self.log_chunk(&stored, chunk.rows).await
    }

    /// Declares it now, and not with its first write. That fails if the cluster's disks have no room for it.
    pub async fn declare(&self) -> Result<(), Error> {
        self.begin().await.map(drop)
    }

    /// Lets the cluster compute. Another write would declare the rest of the rows as a new import.
    pub async fn end(&self) -> Result<(), Error> {
        if let Some(began) = self.began.lock().await.take() {
            self.client.end_import(began).await?;
        }
        Ok(())
    }

    async fn send<Write: Future<Output = Result<Position, Error>>>(
        &self,
        rows: u64,
        write: impl Fn(Client, PartOfImport) -> Write,
    ) -> Result<Position, Error> {
        let import = PartOfImport { import: Some(self.begin().await?), take_old_calls: self.take_old_calls };
        let position = match write(self.client.with_patience(HELD_BACK_AFTER), import).await {
            Err(error) if error.is_temporary() => {
                if matches!(&error, Error::Refused(problem) if problem.status == 429) {
                    self.end().await?;
                }
                write(self.client.clone(), import).await?
            }
            outcome => outcome?,
        };
        self.rows_sent.fetch_add(rows, Ordering::Relaxed);
        Ok(position)
    }

    async fn begin(&self) -> Result<Position, Error> {
        let mut began = self.began.lock().await;
        if let Some(position) = *began {
            return Ok(position);
        }
        let rows = self.import.rows.saturating_sub(self.rows_sent.load(Ordering::Relaxed));
        Ok(*began.insert(
            self.client
                .begin_import(Import { rows, ..self.import.clone() }, self.is_in_batches && rows >= LARGE_IMPORT_ROWS)
                .await?,
        ))
    }
}
