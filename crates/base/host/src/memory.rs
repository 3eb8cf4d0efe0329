//! Hosts that live in memory and never fail, for examples and unit tests. The simulator has the ones that do fail.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use tidewater_model::Position;

use crate::{
    Address, Entry, Host, Log, LogError, LogReader, Network, Quota, Runtime, Service, Spending, Store, StoreError,
    Unreachable,
};

/// A cluster's logs, store, network and clock, on one thread. Time passes only while every task is waiting.
///
/// ```
/// use std::time::Duration;
///
/// let cluster = tidewater_host::MemoryCluster::default();
/// let (writer, reader) = (cluster.host(), cluster.host());
/// let entry = cluster.block_on(async {
///     writer.runtime.sleep(Duration::from_secs(3600)).await;
///     writer.updates.append("hello".into()).await?;
///     reader.updates.read_after(0).next().await
/// })?;
/// assert_eq!((entry.position, reader.runtime.now().as_secs()), (1, 3600));
/// # Ok::<(), tidewater_host::LogError>(())
/// ```
#[derive(Clone, Default)]
pub struct MemoryCluster {
    runtime: Arc<MemoryRuntime>,
    network: Arc<MemoryNetwork>,
    updates: MemoryLog,
    control: MemoryLog,
    store: Arc<MemoryStore>,
}

impl MemoryCluster {
    /// A node's view of the cluster, with a cache of its own.
    pub fn host(&self) -> Host {
        Host {
            runtime: self.runtime.clone(),
            network: self.network.clone(),
            updates: Arc::new(self.updates.clone()),
            control: Arc::new(self.control.clone()),
            store: self.store.clone(),
            cache: Arc::new(MemoryStore::default()),
        }
    }

    /// Has `service` take whatever is sent to `address`.
    pub fn serve(&self, address: Address, service: Arc<dyn Service>) {
        lock(&self.network.0).insert(address, service);
    }

    /// Runs `future` to its end, and meanwhile every task that has been spawned. Panics if it can never end.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let (mut future, runtime) = (pin!(future), &self.runtime);
        let waker = Waker::from(Arc::clone(runtime));
        let context = &mut Context::from_waker(&waker);
        loop {
            if let Poll::Ready(output) = future.as_mut().poll(context) {
                return output;
            }
            let mut tasks = std::mem::take(&mut *lock(&runtime.tasks));
            tasks.retain_mut(|task| task.poll_unpin(context).is_pending());
            lock(&runtime.tasks).splice(..0, tasks);
            if !runtime.is_woken.swap(false, Ordering::Relaxed) {
                let (time, _sleepers) = lock(&runtime.timers).pop_first().expect("every task is waiting for another");
                *lock(&runtime.now) = time;
            }
        }
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A waiter is woken when this is dropped.
type Waiter = oneshot::Sender<()>;

#[derive(Default)]
struct MemoryRuntime {
    now: Mutex<Duration>,
    timers: Mutex<BTreeMap<Duration, Vec<Waiter>>>,
    tasks: Mutex<Vec<BoxFuture<'static, ()>>>,
    is_woken: AtomicBool,
}

impl Wake for MemoryRuntime {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Relaxed);
    }
}

impl Runtime for MemoryRuntime {
    fn now(&self) -> Duration {
        *lock(&self.now)
    }

    fn unix_time(&self) -> Duration {
        self.now()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (waiter, woken) = oneshot::channel();
        lock(&self.timers).entry(self.now().saturating_add(duration)).or_default().push(waiter);
        woken.map(drop).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        lock(&self.tasks).push(task);
        self.is_woken.store(true, Ordering::Relaxed);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(async move { work() }.boxed());
    }

    fn wait_while_computing(&self, work: Duration) -> BoxFuture<'static, Duration> {
        self.sleep(work).map(|()| Duration::ZERO).boxed()
    }

    fn resident_bytes(&self) -> u64 {
        0
    }
}

#[derive(Default)]
struct MemoryNetwork(Mutex<BTreeMap<Address, Arc<dyn Service>>>);

impl MemoryNetwork {
    fn service(&self, address: &Address) -> Result<Arc<dyn Service>, Unreachable> {
        let service = lock(&self.0).get(address).cloned();
        service.ok_or_else(|| Unreachable { address: address.clone(), reason: "nothing is served there".into() })
    }
}

#[async_trait]
impl Network for MemoryNetwork {
    fn send(&self, to: &Address, message: Bytes) {
        if let Ok(service) = self.service(to) {
            service.receive(message);
        }
    }

    async fn call(&self, to: &Address, request: Bytes) -> Result<Bytes, Unreachable> {
        Ok(self.service(to)?.answer(request).await)
    }
}

/// The records, and the readers that have reached the end. It never takes up the permission to trim.
#[derive(Clone, Default)]
struct MemoryLog(Arc<Mutex<(Vec<Bytes>, Vec<Waiter>)>>, Arc<Mutex<Spending>>);

#[async_trait]
impl Log for MemoryLog {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        let (records, readers) = &mut *lock(&self.0);
        records.push(payload);
        readers.clear();
        Ok(records.len() as Position)
    }

    async fn append_within(&self, payload: Bytes, quota: Quota) -> Result<Option<Position>, LogError> {
        let (records, readers) = &mut *lock(&self.0);
        let position = records.len() as Position + 1;
        Ok(lock(&self.1).take(quota, position).then(|| {
            records.push(payload);
            readers.clear();
            position
        }))
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        Ok(lock(&self.0).0.len() as Position)
    }

    async fn proven_end(&self, _filler: Bytes) -> Result<Position, LogError> {
        self.end_hint().await
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        Ok(())
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        Box::new(MemoryLogReader { log: self.clone(), position })
    }

    async fn trim_before(&self, _: Position) -> Result<(), LogError> {
        Ok(())
    }
}

struct MemoryLogReader {
    log: MemoryLog,
    position: Position,
}

#[async_trait]
impl LogReader for MemoryLogReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        loop {
            let (waiter, appended) = oneshot::channel();
            {
                let (records, readers) = &mut *lock(&self.log.0);
                if let Some(payload) = records.get(self.position as usize).cloned() {
                    self.position += 1;
                    return Ok(Entry { position: self.position, payload });
                }
                readers.push(waiter);
            }
            appended.map(drop).await;
        }
    }
}

#[derive(Default)]
struct MemoryStore(Mutex<BTreeMap<String, Bytes>>);

#[async_trait]
impl Store for MemoryStore {
    async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError> {
        lock(&self.0).insert(key.into(), object);
        Ok(())
    }

    async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
        lock(&self.0).get(key).cloned().ok_or_else(|| StoreError::Missing(key.into()))
    }

    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        Ok(lock(&self.0).contains_key(key))
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let prefix = format!("{folder}/");
        Ok(lock(&self.0).keys().filter(|key| key.starts_with(&prefix)).cloned().collect())
    }

    async fn delete(&self, key: &str) -> Result<(), StoreError> {
        lock(&self.0).remove(key);
        Ok(())
    }
}
