//! A store's folder comes and goes while a node looks into it.

use std::fs;

use tidewater_protocol::store::{Finding, Search};
use tidewater_storage::{StoreSpec, open_store};
use tokio::runtime::Handle;

#[tokio::test]
async fn a_store_that_is_exchanged_and_put_back_never_vouches_for_the_others_object() {
    let folder = tempfile::tempdir().unwrap();
    let [place, own, other] = ["store", "own", "other"].map(|name| folder.path().join(name));
    for (store, key) in [(&place, "checkpoint"), (&other, "chunk")] {
        fs::create_dir(store).and_then(|()| fs::write(store.join(key), "")).unwrap();
    }
    let store = open_store(&StoreSpec::Folder(place.clone()), &Handle::current()).unwrap();
    let searching = tokio::spawn(async move {
        let search = Search { key: "chunk".into(), checkpoint_keys: vec!["checkpoint".into()] };
        for _ in 0..5000 {
            assert_ne!(search.run(&*store).await, Some(Finding { has_object: true, lag: 0 }));
        }
    });
    let search = searching.abort_handle();
    let exchanging = std::thread::spawn(move || {
        while !search.is_finished() {
            for (from, to) in [(&place, &own), (&other, &place), (&place, &other), (&own, &place)] {
                fs::rename(from, to).unwrap();
            }
        }
    });
    searching.await.unwrap();
    exchanging.join().unwrap();
}
