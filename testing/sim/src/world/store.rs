//! The shared store, which is across the network, and a node's own disk, which is not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use tidewater_host::{Store, StoreError};

use super::observer::{attributing_to, copy_for_record};
use super::{Channel, NO_SPACE, Parties, World};

pub(crate) const CHECKPOINTS: &str = "checkpoints/";
pub(crate) const ANCHORS: &str = "anchors/";
pub(crate) const REFUSED_PUTS: &str = "objects that found no room";
pub(crate) const FAILED_STORE_REQUESTS: &str = "requests that the store failed";
const DISK_TIMES: (Duration, Duration) = (Duration::from_micros(50), Duration::from_millis(10));

/// The objects themselves.
#[derive(Default)]
pub(crate) struct Bucket {
    /// Faults and scenarios change these at will, behind the nodes' backs.
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    pub flaws: Mutex<Flaws>,
    /// How many bytes of objects it has room for. `None` is without end.
    pub size: Mutex<Option<u64>>,
    /// While there are any, everything fails.
    outages: AtomicUsize,
    /// Everything that was ever put, and when, in order.
    past: Mutex<Vec<(Duration, String, Bytes)>>,
}

/// How a bucket misleads its readers, though its objects are whole.
#[derive(Default)]
pub(crate) struct Flaws {
    /// How many reads and look-ups in a hundred are told that there is no such object.
    pub denied_percent: u8,
    /// The objects that give an error.
    pub unreadable: BTreeSet<String>,
    /// The objects whose next download has a wrong byte.
    pub spoiled_once: BTreeSet<String>,
}

impl Bucket {
    pub(crate) fn bytes(&self) -> u64 {
        self.objects.lock().values().map(|object| object.len() as u64).sum()
    }

    /// A new object takes the place of an old one only when it is whole, so it needs room beside it.
    fn put(&self, key: String, object: Bytes, world: &World) -> Result<(), StoreError> {
        if self.size.lock().is_some_and(|size| self.bytes() + object.len() as u64 > size) {
            world.observer.count(REFUSED_PUTS, 1_u64);
            return Err(StoreError::Unavailable(NO_SPACE.into()));
        }
        self.past.lock().push((world.now(), key.clone(), object.clone()));
        self.objects.lock().insert(key.clone(), object);
        Ok(())
    }

    fn look_up(&self, key: &str, world: &World) -> Result<Option<Bytes>, StoreError> {
        let flaws = self.flaws.lock();
        if flaws.unreadable.contains(key) {
            return Err(StoreError::Unavailable("a bad sector".into()));
        }
        let is_denied = flaws.denied_percent > 0 && world.rng().u8(..100) < flaws.denied_percent;
        Ok(self.objects.lock().get(key).cloned().filter(|_| !is_denied))
    }

    fn download(&self, key: String, world: &World) -> Result<Bytes, StoreError> {
        match self.look_up(&key, world)? {
            Some(object) if self.flaws.lock().spoiled_once.remove(&key) => {
                Ok(object.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == object.len() / 2)).collect())
            }
            found => found.ok_or(StoreError::Missing(key)),
        }
    }

    /// The same objects, kept apart from now on.
    pub(crate) fn copy(&self) -> Self {
        Self { objects: Mutex::new(self.objects.lock().clone()), ..Self::default() }
    }

    /// Goes back to some earlier moment, and brings back what had been deleted by then too.
    pub(crate) fn roll_back(&self, rng: &mut Rng) {
        let past = self.past.lock();
        *self.objects.lock() =
            past[..rng.usize(..=past.len())].iter().cloned().map(|(_, key, object)| (key, object)).collect();
    }

    pub(crate) fn past(&self) -> Vec<(Duration, String, Bytes)> {
        self.past.lock().clone()
    }

    pub(crate) fn begin_outage(&self) -> Outage<'_> {
        self.outages.fetch_add(1, Ordering::Relaxed);
        Outage(self)
    }
}

/// Ends an outage when it is dropped, even one that is cut short.
pub(crate) struct Outage<'a>(&'a Bucket);

impl Drop for Outage<'_> {
    fn drop(&mut self) {
        self.0.outages.fetch_sub(1, Ordering::Relaxed);
    }
}

/// One node's way to a bucket.
pub(super) struct StoreClient {
    pub world: Arc<World>,
    /// The node, unless the bucket is its own disk.
    pub remote_for: Option<Parties>,
    pub bucket: Arc<Bucket>,
}

impl StoreClient {
    fn bucket(&self) -> Arc<Bucket> {
        let private = self.world.private_store.lock();
        let private = private.as_ref().filter(|(users, _)| self.remote_for.is_some_and(|node| users.meets(node)));
        Arc::clone(private.map_or(&self.bucket, |(_, bucket)| bucket))
    }

    async fn request<T: Send + 'static>(
        &self,
        act: impl FnOnce(&Bucket) -> T + Send + 'static,
    ) -> Result<T, StoreError> {
        let bucket = self.bucket();
        let act = move |world: &World| {
            world.activity.notify(usize::MAX);
            (bucket.outages.load(Ordering::Relaxed) == 0).then(|| act(&bucket))
        };
        self.world.sleep_between(DISK_TIMES.0, DISK_TIMES.1).await;
        let outcome = match self.remote_for {
            Some(party) => self.world.request((party, Parties::STORE), act).await.flatten(),
            None => attributing_to(None, || act(&self.world)),
        };
        if outcome.is_none() && self.remote_for.is_some() {
            self.world.observer.count(FAILED_STORE_REQUESTS, 1_u64);
        }
        outcome.ok_or_else(|| StoreError::Unavailable("no answer".into()))
    }
}

#[async_trait]
impl Store for StoreClient {
    async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError> {
        if self.world.read_only.lock().zip(self.remote_for).is_some_and(|(refused, node)| refused.meets(node)) {
            return self.request(|_| Err(StoreError::Unavailable("access denied".into()))).await?;
        }
        let (key, world) = (key.to_owned(), Arc::clone(&self.world));
        let object = copy_for_record(&object);
        self.request(move |bucket| bucket.put(key, object, &world)).await?
    }

    async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
        let (is_checkpoint, key) = (key.starts_with(CHECKPOINTS), key.to_owned());
        let world = Arc::clone(&self.world);
        let object = self.request(move |bucket| bucket.download(key, &world)).await??;
        Ok(if is_checkpoint { self.world.mutator.pass(Channel::Checkpoints, object) } else { object })
    }

    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        let (key, world) = (key.to_owned(), Arc::clone(&self.world));
        Ok(self.request(move |bucket| bucket.look_up(&key, &world)).await??.is_some())
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let prefix = format!("{folder}/");
        let mut keys: Vec<String> = self
            .request(move |bucket| {
                bucket.objects.lock().keys().filter(|key| key.starts_with(&prefix)).cloned().collect()
            })
            .await?;
        self.world.rng().shuffle(&mut keys);
        Ok(keys)
    }

    async fn delete(&self, key: &str) -> Result<(), StoreError> {
        let key = key.to_owned();
        self.request(move |bucket| drop(bucket.objects.lock().remove(&key))).await
    }
}
