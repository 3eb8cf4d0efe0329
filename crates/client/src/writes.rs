//! Writes and operators' orders. Sending one twice does what sending it once does.

use std::time::Duration;

use bytes::Bytes;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_api::{
    Acknowledgement, BINARY, MigrationCap, Orders, Recomputation, Retirement, Skip, Skipped, StoredChunk,
};
use tidewater_model::{Batch, BulkChunk, Position, Record};

use crate::gateways::ANSWER_LIMIT;
use crate::{Client, Error};

/// A chunk is tens of megabytes, which go to the store and back.
const CHUNK_LIMIT: Duration = Duration::from_secs(120);

const RECOMPUTATION_LIMIT: Duration = Duration::from_secs(1_200);

impl Client {
    /// Returns once the whole batch is durable.
    pub async fn write(&self, batch: &Batch) -> Result<Position, Error> {
        let body = Record::Batch(batch.clone()).encode();
        let answer: Acknowledgement = self.post("/v1/updates", BINARY, body, ANSWER_LIMIT).await?;
        Ok(answer.position)
    }

    /// Puts what [`BulkChunk::pack`] made into the cluster's store. Chunks may be stored in any order.
    pub async fn store_chunk(&self, chunk: &BulkChunk, object: Bytes) -> Result<StoredChunk, Error> {
        let path = format!("/v1/imports/chunks?source={}&seq={}", chunk.source, chunk.seq);
        self.post(&path, BINARY, object, CHUNK_LIMIT).await
    }

    /// Gives a stored chunk its place in the log, which makes it apply.
    pub async fn log_chunk(&self, chunk: &StoredChunk) -> Result<Position, Error> {
        let answer: Acknowledgement = self.post_json("/v1/imports", chunk, CHUNK_LIMIT).await?;
        Ok(answer.position)
    }

    /// Leaves a worker out of the cluster, or with `retired` false lets it back in.
    pub async fn retire(&self, worker: &str, retired: bool) -> Result<Orders, Error> {
        self.post_json("/v1/admin/retire", &Retirement { worker: worker.into(), retired }, ANSWER_LIMIT).await
    }

    /// Caps what each worker spends on migration. 0 pauses it, and `None` lifts the cap.
    pub async fn cap_migration(&self, bytes_per_s: Option<u64>) -> Result<Orders, Error> {
        self.post_json("/v1/admin/migration", &MigrationCap { bytes_per_s }, ANSWER_LIMIT).await
    }

    /// Has a halted cluster go on, for ever, without the position that it cannot read. Returns all that was skipped.
    pub async fn skip(&self, position: Position, accept_loss: bool) -> Result<Vec<Skipped>, Error> {
        self.post_json("/v1/admin/skip", &Skip { position, accept_loss }, ANSWER_LIMIT).await
    }

    /// Has the cluster compute everything from scratch, and returns digests of its results before and after.
    pub async fn recompute(&self) -> Result<Recomputation, Error> {
        self.post_json("/v1/admin/recompute", &(), RECOMPUTATION_LIMIT).await
    }

    pub(crate) async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        limit: Duration,
    ) -> Result<T, Error> {
        let body = serde_json::to_vec(body).expect("plain data always serialises");
        self.post(path, "application/json", body.into(), limit).await
    }

    async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        kind: &str,
        body: Bytes,
        limit: Duration,
    ) -> Result<T, Error> {
        let body = &body;
        self.persist(limit, |gateway| async move {
            gateway.fetch(gateway.request(Method::POST, path).header(CONTENT_TYPE, kind).body(body.clone())).await
        })
        .await
    }
}
