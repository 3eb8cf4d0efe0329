//! A store's folder comes and goes while a node looks into it.

use std::fs;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tempfile::TempDir;
use tidewater_host::{Store, StoreError};
use tidewater_protocol::store::Search;
use tidewater_storage::{StoreSpec, open_store};
use tokio::runtime::Handle;

/// The folders `store` and `other` change places after each look.
struct Exchanged(Arc<dyn Store>, TempDir);

impl Exchanged {
    fn after<T>(&self, finding: T) -> T {
        for (from, to) in [("store", "aside"), ("other", "store"), ("aside", "other")] {
            fs::rename(self.1.path().join(from), self.1.path().join(to)).unwrap();
        }
        finding
    }
}

#[async_trait]
impl Store for Exchanged {
    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        self.after(self.0.contains(key).await)
    }

    async fn contains_beside(&self, key: &str, neighbour: &str) -> Result<bool, StoreError> {
        self.after(self.0.contains_beside(key, neighbour).await)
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

#[tokio::test]
async fn a_store_that_is_exchanged_and_put_back_never_vouches_for_the_others_object() {
    let folder = tempfile::tempdir().unwrap();
    let open = |name| open_store(&StoreSpec::Folder(folder.path().join(name)), &Handle::current()).unwrap();
    let [own, other] = ["store", "other"].map(open);
    own.put("checkpoint", Bytes::new()).await.unwrap();
    other.put("chunk", Bytes::new()).await.unwrap();
    let search = Search { key: "chunk".into(), checkpoint_keys: vec!["checkpoint".into()], needs_seal: false };
    assert_eq!(search.run(&Exchanged(own, folder)).await, None);
}
