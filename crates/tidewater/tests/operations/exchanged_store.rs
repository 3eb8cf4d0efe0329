//! A store comes and goes while a node looks into it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{MemoryCluster, Store, StoreError};
use tidewater_protocol::store::{Finding, Search};
use tidewater_storage::{StoreSpec, open_store};
use tokio::runtime::Handle;

/// More than a search takes.
const LOOKS: u32 = 4;

/// Each look goes to the store that the next bit of `turns` names.
struct Exchanged {
    stores: [Arc<dyn Store>; 2],
    turns: u32,
    looks: AtomicU32,
}

impl Exchanged {
    fn next(&self) -> &dyn Store {
        let look = self.looks.fetch_add(1, Ordering::Relaxed);
        assert!(look < LOOKS);
        &*self.stores[(self.turns >> look & 1) as usize]
    }
}

#[async_trait]
impl Store for Exchanged {
    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        self.next().contains(key).await
    }

    async fn contains_beside(&self, key: &str, neighbour: &str) -> Result<bool, StoreError> {
        self.next().contains_beside(key, neighbour).await
    }

    async fn put(&self, _: &str, _: Bytes) -> Result<(), StoreError> {
        unreachable!("a search only looks")
    }

    async fn get(&self, _: &str) -> Result<Bytes, StoreError> {
        unreachable!("a search only looks")
    }

    async fn list(&self, _: &str) -> Result<Vec<String>, StoreError> {
        unreachable!("a search only looks")
    }

    async fn delete(&self, _: &str) -> Result<(), StoreError> {
        unreachable!("a search only looks")
    }
}

/// Searches in every order of looks that has at most so many exchanges.
async fn assert_never_mixed(stores: [Arc<dyn Store>; 2], exchanges_max: usize) {
    for (store, key) in stores.iter().zip(["checkpoint", "chunk"]) {
        store.put(key, Bytes::new()).await.unwrap();
    }
    let exchanges = |turns: &u32| (1..LOOKS).filter(|look| (turns >> look ^ turns >> (look - 1)) & 1 == 1).count();
    for turns in (0..1 << LOOKS).filter(|turns| exchanges(turns) <= exchanges_max) {
        let store = Exchanged { stores: stores.clone(), turns, looks: AtomicU32::new(0) };
        let finding = Search::new("chunk", vec!["checkpoint".into()]).run(&store).await;
        let mixed = Some(Finding { has_object: true, lag: 0 });
        assert_ne!(finding, mixed, "one store's checkpoint vouches for the other's chunk, in the turns {turns:04b}");
    }
}

/// Like S3, these answer for one object at a time.
fn servers() -> [Arc<dyn Store>; 2] {
    [(); 2].map(|()| MemoryCluster::default().host().store)
}

#[tokio::test]
async fn a_folder_never_vouches_for_anothers_object_however_often_they_are_exchanged() {
    let folder = tempfile::tempdir().unwrap();
    let open = |name| open_store(&StoreSpec::Folder(folder.path().join(name)), &Handle::current()).unwrap();
    assert_never_mixed(["store", "other"].map(open), usize::MAX).await;
}

#[tokio::test]
async fn a_server_that_is_exchanged_once_never_vouches_for_the_others_object() {
    assert_never_mixed(servers(), 1).await;
}

/// Each answer is that of a store which stays. So nothing is acknowledged on these votes alone: the log has a copy of a
/// chunk, or else its import waits for a checkpoint.
#[tokio::test]
#[should_panic = "vouches for the other's chunk"]
async fn limit_a_server_that_is_exchanged_and_put_back_vouches_for_the_others_object() {
    assert_never_mixed(servers(), 2).await;
}
