//! Where the rows of bulk imports are kept, and whether there is room for them.
//!
//! A copy in the log lets an import outlast the store, but it takes every coordinator's disk and links. A cluster that trims
//! its log already trusts the store with the only copy, so there a large import has none.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use axum::http::StatusCode;
use bytes::Bytes;
use futures::future::join;
use parking_lot::Mutex;
use tidewater_api::LARGE_IMPORT_ROWS;
use tidewater_cluster::chunk_copy;
use tidewater_frontend::Writer;
use tidewater_host::{LogVoter, Store};
use tidewater_model::{BulkChunk, ChunkPiece};
use tidewater_protocol::memory::EndCounts;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{CallDates, RecentEnds};
use crate::limits::{CHUNK_CHECKS_MAX, CHUNK_CHECKS_MIN, DESCRIPTION_AGE_MAX, DESCRIPTIONS_MAX, STORED_ROW_BYTES};
use crate::refusal::Refusal;

const LOG_DISKS_HAVE: &str = "most coordinators' disks have";

pub struct Chunks {
    checks: Semaphore,
    /// The setting of this name.
    imports_in_store_only: Option<bool>,
    /// Whether the store has refused the last chunk's marker.
    is_marker_refused: AtomicBool,
    /// Those of the last few chunks that were stored here, each with when it was made.
    descriptions: Mutex<VecDeque<(Instant, Description)>>,
}

/// What a gateway works out from a chunk's object, and does not take from the client.
pub struct Description {
    pub chunk: BulkChunk,
    pub sketch_key: Option<u64>,
    pub ends: EndCounts,
    /// How many of its rows have fields.
    pub call_records: u64,
    pub recent_ends: RecentEnds,
    pub dates: CallDates,
}

impl Chunks {
    pub fn new(imports_in_store_only: Option<bool>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let checks = Semaphore::new(cores.clamp(CHUNK_CHECKS_MIN, CHUNK_CHECKS_MAX));
        Self {
            checks,
            imports_in_store_only,
            is_marker_refused: AtomicBool::new(false),
            descriptions: Mutex::default(),
        }
    }

    /// Keeps the description of a chunk that has just been stored, since it is about to be logged.
    pub fn remember(&self, description: Description, made: Instant) {
        let mut descriptions = self.descriptions.lock();
        descriptions.retain(|(made, _)| made.elapsed() < DESCRIPTION_AGE_MAX);
        if descriptions.len() == DESCRIPTIONS_MAX {
            descriptions.pop_front();
        }
        descriptions.push_back((made, description));
    }

    /// Takes it, unless it is so old that the window may have moved on.
    pub fn recall(&self, stored: &BulkChunk, sketch_key: Option<u64>) -> Option<Description> {
        let mut descriptions = self.descriptions.lock();
        let name = |chunk: &BulkChunk| (chunk.digest, chunk.generation, chunk.seq, chunk.source.clone());
        let position = descriptions.iter().position(|(_, it)| name(&it.chunk) == name(stored))?;
        let (made, description) = descriptions.remove(position)?;
        (made.elapsed() < DESCRIPTION_AGE_MAX && description.sketch_key == sketch_key).then_some(description)
    }

    /// Waits until few enough chunks are being unpacked.
    pub async fn begin_check(&self) -> SemaphorePermit<'_> {
        self.checks.acquire().await.expect("it is never closed")
    }

    /// Whether the chunks of an import that has declared so many rows get no copy in the log.
    pub fn are_in_store_only(&self, writer: &Writer, rows: u64) -> bool {
        let is_trimmed = writer.control().read(|state| state.cluster_settings()?.trim_after).is_some();
        is_trimmed && self.imports_in_store_only.unwrap_or(rows >= LARGE_IMPORT_ROWS)
    }

    /// Refuses a large import that would fill the store's disk, or those of most coordinators. A bucket does not tell its room.
    pub async fn ensure_room(
        &self,
        writer: &Writer,
        rows: u64,
        is_in_batches: bool,
        voters: &[LogVoter],
    ) -> Result<(), Refusal> {
        if rows < LARGE_IMPORT_ROWS {
            return Ok(());
        }
        if is_in_batches {
            return ensure_fit(
                rows,
                spare_bytes_of_most(voters),
                LOG_DISKS_HAVE,
                "Make room, or import them with --bulk",
            );
        }
        ensure_fit(rows, writer.store().spare_bytes().await, "the store's disk has", "Make room there")?;
        if self.are_in_store_only(writer, rows) {
            return Ok(());
        }
        let advice = "The log keeps a copy of an import unless it is trimmed. Make room, or set `trim_after` if the store \
                      may have the only copy, and leave `imports_in_store_only` unset";
        ensure_fit(rows, spare_bytes_of_most(voters), LOG_DISKS_HAVE, advice)
    }

    /// Has the store keep an admitted chunk of an import that has declared so many rows, and logs all of any copy but the
    /// last piece, which is returned.
    ///
    /// The two go side by side until the store refuses. Then the store goes first, or an importer that keeps trying
    /// while that is full would add a chunk to the log each time.
    pub async fn keep(
        &self,
        writer: &Writer,
        chunk: &BulkChunk,
        object: &Bytes,
        declared_rows: u64,
    ) -> Result<Option<ChunkPiece>, Refusal> {
        if self.are_in_store_only(writer, declared_rows) {
            writer.keep_chunk(chunk).await?;
            return Ok(None);
        }
        let keeping = async {
            let kept = writer.keep_chunk(chunk).await;
            self.is_marker_refused.store(kept.is_err(), Ordering::Relaxed);
            kept
        };
        let copying = chunk_copy::log_first_pieces(writer.log(), object);
        if self.is_marker_refused.load(Ordering::Relaxed) {
            keeping.await?;
            return Ok(Some(copying.await?));
        }
        let (kept, last_piece) = join(keeping, copying).await;
        kept?;
        Ok(Some(last_piece?))
    }
}

/// The room that a majority of the voters has. One that is silent may have any.
fn spare_bytes_of_most(voters: &[LogVoter]) -> Option<u64> {
    let mut spare = Vec::from_iter(voters.iter().map(|voter| if voter.answers { voter.spare_bytes } else { u64::MAX }));
    spare.sort_unstable();
    spare.get(voters.len().checked_sub(1)? / 2).copied()
}

fn ensure_fit(rows: u64, spare_bytes: Option<u64>, disks_have: &str, advice: &str) -> Result<(), Refusal> {
    let needed = rows.saturating_mul(STORED_ROW_BYTES);
    let Some(spare) = spare_bytes.filter(|&spare| spare < needed) else { return Ok(()) };
    let [needed, spare] = [needed, spare].map(|bytes| bytes / 1_000_000);
    let detail = format!("{rows} rows take about {needed} MB, and {disks_have} {spare} MB to spare. {advice}");
    Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, detail))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_most_voters_together_refuse_an_import() {
        let most = |voters: &[Option<u64>]| {
            let voter = |spare: &Option<u64>| LogVoter {
                answers: spare.is_some(),
                spare_bytes: spare.unwrap_or(0),
                ..LogVoter::default()
            };
            spare_bytes_of_most(&Vec::from_iter(voters.iter().map(voter)))
        };
        assert_eq!(most(&[Some(9), Some(1), Some(5)]), Some(5));
        assert_eq!(most(&[Some(9), Some(1)]), Some(1));
        assert_eq!(most(&[None, Some(1), None]), Some(u64::MAX));
        assert_eq!(most(&[]), None);
    }
}
