//! Not taking a bad answer of the store for the truth: at first by asking again, and then by looking now and then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_host::{Host, Runtime, Store, StoreError};
use tidewater_model::hash::checksum;

use crate::limits::store_missing_objects::{ATTEMPT_PAUSE, LOOK_PAUSE_MAX, LOOK_PAUSE_MIN};

/// How many more times an object is asked for that seems to be missing or damaged.
const ATTEMPTS: usize = 4;

/// Why an object could not be read.
#[allow(missing_docs)]
pub enum Loss<Damage> {
    Store(StoreError),
    Damaged(Damage),
}

/// Opens the store's `answer` to a read. If the object is missing or damaged, it asks again, at each endpoint in turn.
pub async fn read_again<T, Damage>(
    host: &Host,
    key: &str,
    mut answer: Result<Bytes, StoreError>,
    open: impl Fn(&Bytes) -> Result<T, Damage>,
) -> Result<T, Loss<Damage>> {
    let mut attempt = 0;
    loop {
        match answer.map_err(Loss::Store).and_then(|object| open(&object).map_err(Loss::Damaged)) {
            Err(Loss::Damaged(_) | Loss::Store(StoreError::Missing(_))) if attempt < ATTEMPTS => attempt += 1,
            outcome => return outcome,
        }
        host.runtime.sleep(ATTEMPT_PAUSE).await;
        answer = host.store.get_again(key, attempt).await;
    }
}

/// The store as one epoch reads it. It remembers what it failed to get, since a halt may come of that.
pub struct MissingObjects {
    store: Arc<dyn Store>,
    /// By key, the checksum of an object that was asked for to the last attempt, or `None` if it did not come.
    answers: Mutex<BTreeMap<String, Option<u64>>>,
    has_been_read: AtomicBool,
}

impl MissingObjects {
    /// Wraps a store, to remember what it could not deliver.
    pub fn about(store: &Arc<dyn Store>) -> Arc<Self> {
        Arc::new(Self { store: Arc::clone(store), answers: Mutex::default(), has_been_read: false.into() })
    }

    /// Whether the epoch has been given any object.
    pub fn has_been_read(&self) -> bool {
        self.has_been_read.load(Ordering::Relaxed)
    }

    /// Waits until the store has an object that it lacked, or other bytes for one that was damaged. It does not
    /// look while the epoch `is_serving`, and so does without them.
    pub async fn await_better_answer(&self, runtime: &dyn Runtime, is_serving: impl Fn() -> bool) {
        let (mut pause, mut attempt) = (LOOK_PAUSE_MIN, 0);
        loop {
            let before = self.answers.lock().clone();
            runtime.sleep(pause).await;
            if is_serving() {
                continue;
            }
            for (key, answer) in &before {
                if let Ok(object) = self.store.get_again(key, attempt).await
                    && Some(checksum(0, &object)) != *answer
                    && self.answers.lock().get(key) == Some(answer)
                {
                    return tracing::info!("{key} can be read again");
                }
            }
            attempt += 1;
            pause = if before.is_empty() { LOOK_PAUSE_MIN } else { LOOK_PAUSE_MAX.min(pause * 2) };
        }
    }

    fn note(&self, key: &str, attempt: usize, answer: Result<Bytes, StoreError>) -> Result<Bytes, StoreError> {
        self.has_been_read.fetch_or(answer.is_ok(), Ordering::Relaxed);
        match &answer {
            Ok(_) if attempt < ATTEMPTS => self.answers.lock().remove(key),
            answer => self.answers.lock().insert(key.into(), answer.as_ref().ok().map(|object| checksum(0, object))),
        };
        answer
    }
}

#[async_trait]
impl Store for MissingObjects {
    async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError> {
        self.store.put(key, object).await
    }

    async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
        self.note(key, 0, self.store.get(key).await)
    }

    async fn get_again(&self, key: &str, attempt: usize) -> Result<Bytes, StoreError> {
        self.note(key, attempt, self.store.get_again(key, attempt).await)
    }

    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        self.store.contains(key).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.store.list(folder).await
    }

    async fn delete(&self, key: &str) -> Result<(), StoreError> {
        self.store.delete(key).await
    }
}
