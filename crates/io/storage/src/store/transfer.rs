//! Moving an object's bytes. Many nodes may share one link, so what ends a transfer is silence, and not slowness.

use std::fs::File;
use std::io::Read;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path as Key;
use object_store::{GetOptions, GetRange, GetResult, GetResultPayload};
use tidewater_host::StoreError;
use tokio::time::{Instant, sleep, timeout};

use super::Endpoint;

/// How long an endpoint may stay silent.
pub(super) const SILENCE_LIMIT: Duration = Duration::from_secs(5);
/// An upload at this pace, or one that ends within the limit on silence, raises no question.
const USUAL_BYTES_PER_SECOND: f64 = 2e6;
/// How many times its usual time an upload may take at an endpoint that answers, until one has needed more.
const SLOWNESS_ALLOWED: u32 = 4;
const DOUBLINGS_MAX: u32 = 10;
const FILE_PIECE_BYTES: u64 = 256 << 10;

/// Holds a call to the limit on silence.
pub(super) async fn in_time<T>(call: impl Future<Output = object_store::Result<T>>) -> Result<T, StoreError> {
    timeout(SILENCE_LIMIT, call).await.map_err(|_| no_answer_in(SILENCE_LIMIT))?.map_err(convert)
}

fn no_answer_in(limit: Duration) -> StoreError {
    StoreError::Unavailable(format!("no answer in {limit:.0?}"))
}

fn convert(error: object_store::Error) -> StoreError {
    match error {
        object_store::Error::NotFound { ref path, .. } if is_missing(&error) => StoreError::Missing(path.clone()),
        error => unavailable(error),
    }
}

/// A server that is starting says that there is no such bucket, which is no news of the object.
pub(super) fn is_missing(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { source, .. } if !source.to_string().contains("NoSuchBucket"))
}

pub(super) fn unavailable(error: impl ToString) -> StoreError {
    StoreError::Unavailable(error.to_string())
}

/// The bytes of an object that has been found. A download that breaks off goes on from where it was, for as long as
/// each attempt brings something.
pub(super) async fn download(store: Endpoint, key: &Key, mut found: GetResult) -> Result<Bytes, StoreError> {
    let mut object = Vec::new();
    object.try_reserve_exact(found.meta.size as usize).map_err(unavailable)?;
    loop {
        let (before, if_match) = (object.len(), found.meta.e_tag.clone());
        let mut pieces = match found.payload {
            GetResultPayload::Stream(pieces) => pieces,
            GetResultPayload::File(file, _) => return read_file(file, object).await,
        };
        let failure = loop {
            match in_time(pieces.try_next()).await {
                Ok(Some(piece)) => object.extend_from_slice(&piece),
                Ok(None) => return Ok(object.into()),
                Err(failure) => break unavailable(failure),
            }
        };
        drop(pieces);
        if object.len() == before {
            return Err(failure);
        }
        let rest = GetOptions { range: Some(GetRange::Offset(object.len() as u64)), if_match, ..GetOptions::default() };
        found = in_time(store.fetch(key, rest)).await.map_err(|_| failure)?;
    }
}

/// The folder may be a share, across a slow link.
async fn read_file(mut file: File, mut object: Vec<u8>) -> Result<Bytes, StoreError> {
    loop {
        let read = tokio::task::spawn_blocking(move || {
            let count = (&file).take(FILE_PIECE_BYTES).read_to_end(&mut object);
            (file, object, count)
        });
        let count;
        (file, object, count) =
            timeout(SILENCE_LIMIT, read).await.map_err(|_| no_answer_in(SILENCE_LIMIT))?.map_err(unavailable)?;
        if (count.map_err(unavailable)? as u64) < FILE_PIECE_BYTES {
            return Ok(object.into());
        }
    }
}

/// Nothing shows how far an upload has come. So one that is overdue goes on while its endpoint answers other requests.
/// That endpoint may have lost it all the same, so there is a limit, which doubles whenever it is reached.
#[derive(Default)]
pub(super) struct Uploader {
    doublings: AtomicU32,
}

impl Uploader {
    pub(super) async fn put(&self, store: &Endpoint, key: &Key, object: Bytes) -> Result<(), StoreError> {
        let (began, doublings) = (Instant::now(), self.doublings.load(Ordering::Relaxed));
        let sending = Duration::from_secs_f64(object.len() as f64 / USUAL_BYTES_PER_SECOND);
        let limit = (SILENCE_LIMIT + sending) * (SLOWNESS_ALLOWED << doublings);
        let silence = async {
            sleep(sending + SILENCE_LIMIT / 4).await;
            while !matches!(in_time(store.look(key)).await, Err(StoreError::Unavailable(_))) {
                sleep(SILENCE_LIMIT / 4).await;
            }
            // Even if that request fails at once, the upload has its usual time.
            tokio::time::sleep_until(began + sending + SILENCE_LIMIT).await;
        };
        tokio::select! {
            biased;
            outcome = store.save(key, object) => outcome.map_err(convert)?,
            () = silence => return Err(no_answer_in(began.elapsed())),
            () = sleep(limit) => {
                self.doublings.fetch_max(DOUBLINGS_MAX.min(doublings + 1), Ordering::Relaxed);
                return Err(no_answer_in(limit));
            }
        };
        // Only a large object shows that the link is quick again.
        if sending >= SILENCE_LIMIT / 10 && began.elapsed() < sending + SILENCE_LIMIT {
            self.doublings.store(0, Ordering::Relaxed);
        }
        Ok(())
    }
}
