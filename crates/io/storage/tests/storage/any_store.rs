//! What every store must do.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_host::{Store, StoreError};

/// Runs the whole suite on an empty store, from a thread that tokio does not know.
pub async fn conforms(store: Arc<dyn Store>) {
    let (done, finished) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        futures::executor::block_on(suite(&*store));
        done.send(()).unwrap();
    });
    finished.await.unwrap();
}

async fn suite(store: &dyn Store) {
    assert_eq!(store.get("a/b").await, Err(StoreError::Missing("a/b".into())));
    assert_eq!(store.contains("a/b").await, Ok(false));
    assert_eq!(store.list("a").await, Ok(vec![]));
    assert_eq!(store.delete("a/b").await, Ok(()));

    for key in ["a/b", "a/c/d", "ab/e"] {
        store.put(key, key.into()).await.unwrap();
        assert_eq!(store.get(key).await.unwrap(), key);
        assert_eq!(store.contains(key).await, Ok(true));
    }
    assert_eq!(sorted(store, "a").await, ["a/b", "a/c/d"]);
    assert_eq!(sorted(store, "").await, ["a/b", "a/c/d", "ab/e"]);
    store.delete("a/c/d").await.unwrap();
    assert_eq!(sorted(store, "a/").await, ["a/b"]);

    let large: Bytes = (0..16_000_000_u64).flat_map(u64::to_le_bytes).collect();
    for object in [large, Bytes::new()] {
        let key = format!("sized/{}", object.len());
        store.put(&key, object.clone()).await.unwrap();
        assert!(store.get(&key).await.unwrap() == object);
        store.delete(&key).await.unwrap();
    }
}

async fn sorted(store: &dyn Store, folder: &str) -> Vec<String> {
    let mut keys = store.list(folder).await.unwrap();
    keys.sort();
    keys
}
