//! The store and the cache in a folder.

use std::time::Duration;

use tidewater_host::StoreError;
use tidewater_storage::{StoreSpec, open_cache, open_store};
use tokio::runtime::Handle;

use crate::any_store;
use crate::servers::until;

#[tokio::test]
async fn conforms() {
    let folder = tempfile::tempdir().unwrap();
    any_store::conforms(open_store(&StoreSpec::Folder(folder.path().join("new")), &Handle::current()).unwrap()).await;
}

#[test]
fn calls_on_a_folder_that_hangs_take_none_of_the_nodes_threads() {
    let folder = tempfile::tempdir().unwrap();
    // Opening a pipe hangs until it has a writer.
    let pipe = folder.path().join("hung");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let node = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
    let store = open_store(&StoreSpec::Folder(folder.path().into()), node.handle()).unwrap();
    let other_work = node.block_on(async {
        tokio::time::timeout(Duration::from_secs(1), store.get("hung")).await.unwrap_err();
        tokio::time::timeout(Duration::from_secs(60), tokio::task::spawn_blocking(|| ())).await
    });
    let _writer = std::fs::File::options().read(true).write(true).open(pipe).unwrap();
    other_work.unwrap().unwrap();
}

#[tokio::test]
async fn a_cache_outlives_its_folder() {
    let folder = tempfile::tempdir().unwrap();
    let cache = open_cache(&folder.path().join("disk/cache"), &Handle::current()).unwrap();
    cache.put("old/object", "old".into()).await.unwrap();
    std::fs::remove_dir_all(folder.path().join("disk")).unwrap();
    assert_eq!(cache.get("old/object").await, Err(StoreError::Missing("old/object".into())));
    any_store::conforms(cache).await;
}

#[tokio::test]
async fn the_draft_of_a_writer_that_was_killed_goes_when_other_objects_are_collected() {
    let folder = tempfile::tempdir().unwrap();
    let store = open_store(&StoreSpec::Folder(folder.path().into()), &Handle::current()).unwrap();
    store.put("checkpoints/2/base", "whole".into()).await.unwrap();
    let old = folder.path().join("checkpoints/1");
    std::fs::create_dir(&old).and_then(|()| std::fs::write(old.join("base#1"), "half")).unwrap();
    until("the draft has gone", async || store.delete("checkpoints/2/delta").await.is_ok() && !old.exists()).await;
    assert!(folder.path().join("checkpoints/2/base").exists());
}

#[test]
fn a_misnamed_store_is_explained() {
    for text in ["", "s3://", "gs://bucket", "s3://bucket?endpoint=x"] {
        assert!(text.parse::<StoreSpec>().unwrap_err().to_string().contains("give a folder or s3://"), "{text}");
    }
}
