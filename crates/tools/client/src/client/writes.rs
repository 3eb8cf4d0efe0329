//! Writing batches, and learning what has become of their updates.

use std::ops::Deref;

use serde::Serialize;
use tidewater_api::{BatchAcknowledgement, PartOfImport};
use tidewater_model::{Batch, Imported, Position, Record};

use super::{ANSWER_LIMIT, BINARY, part_of};
use crate::{Client, Error};

/// How a batch is to be taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteOptions<'a> {
    /// What is to become of its new calls that are dated within the span of an imported file. By default the write
    /// [fails](Error::meets_a_file).
    pub imported: Imported,
    /// Its calls were within the [bounds](Client::bounds), so none is to be refused for having aged since.
    pub take_old_calls: bool,
    /// Why its flags, clears and unflags are made. Each mark keeps this, as does the audit log.
    pub reason: Option<&'a str>,
}

/// Says that a batch is durable, and what has become of its updates.
#[derive(Clone, Copy, Debug)]
pub struct Written {
    /// The answer to the last attempt. Its `imported` includes those of any earlier one.
    pub acknowledgement: BatchAcknowledgement,
    /// Whether the client has sent it more than once. Its `repeats` may then be its own updates, from an earlier attempt.
    pub is_retried: bool,
}

impl Written {
    /// How many of its updates have no effect, because their ids were surely used or closed before this write began. Unless
    /// the program has sent these very updates before, they must be sent again under new ids.
    pub fn reused_ids(&self) -> u64 {
        if self.is_retried { 0 } else { self.repeats }
    }
}

impl Deref for Written {
    type Target = BatchAcknowledgement;

    fn deref(&self) -> &BatchAcknowledgement {
        &self.acknowledgement
    }
}

#[derive(Serialize)]
struct Query<'a> {
    imported: Option<Imported>,
    reason: Option<&'a str>,
}

impl Client {
    /// Returns once the whole batch is durable. Updates whose ids were [used before](Written::reused_ids) have no effect.
    /// This logs a warning of those, and [`write_with`](Self::write_with) returns their number.
    pub async fn write(&self, batch: &Batch) -> Result<Position, Error> {
        self.write_with(batch, WriteOptions::default()).await.map(position_after_warning)
    }

    /// The same for a batch whose calls were within the [bounds](Self::bounds). None is refused for having aged since.
    pub async fn write_taking_old_calls(&self, batch: &Batch) -> Result<Position, Error> {
        Ok(self.write_with(batch, WriteOptions { take_old_calls: true, ..WriteOptions::default() }).await?.position)
    }

    /// The same for a batch with flags, clears or unflags. Each mark keeps the reason, as does the audit log.
    pub async fn mark(&self, batch: &Batch, reason: &str) -> Result<Position, Error> {
        let options = WriteOptions { reason: Some(reason), ..WriteOptions::default() };
        self.write_with(batch, options).await.map(position_after_warning)
    }

    /// Returns once the whole batch is durable, and says what has become of its updates.
    pub async fn write_with(&self, batch: &Batch, options: WriteOptions<'_>) -> Result<Written, Error> {
        self.post_batch(batch, None, options).await
    }

    /// How many of the calls that this client and its clones have written were [a forgotten
    /// number's](BatchAcknowledgement::forgotten), and have no effect.
    pub fn forgotten_calls(&self) -> u64 {
        self.session.warnings().forgotten()
    }

    pub(crate) async fn write_as(&self, batch: &Batch, part: PartOfImport) -> Result<Position, Error> {
        let options = WriteOptions { take_old_calls: part.take_old_calls, ..WriteOptions::default() };
        Ok(self.post_batch(batch, part.import, options).await?.position)
    }

    async fn post_batch(
        &self,
        batch: &Batch,
        import: Option<Position>,
        WriteOptions { imported, take_old_calls, reason }: WriteOptions<'_>,
    ) -> Result<Written, Error> {
        let path = part_of("/v1/updates", PartOfImport { import, take_old_calls });
        let query = Query { imported: Some(imported).filter(|it| *it != Imported::Refuse), reason };
        let body = Record::Batch(batch.clone()).encode();
        let posting = self.session.post_counted(&path, &query, BINARY, body, ANSWER_LIMIT);
        let (mut acknowledgement, attempts): (BatchAcknowledgement, _) = posting.await?;
        if attempts > 1 {
            acknowledgement.imported += std::mem::take(&mut acknowledgement.imported_repeats);
        }
        self.session.warnings().note(&acknowledgement);
        Ok(Written { acknowledgement, is_retried: attempts > 1 })
    }
}

fn position_after_warning(written: Written) -> Position {
    let count = written.reused_ids();
    if count > 0 {
        tracing::warn!(
            "{count} updates have no effect, because their ids were used or closed before. Unless they were sent again on \
             purpose, send them under new ids"
        );
    }
    written.position
}
