//! Imports of which the log has no copy.

use std::fs;

use super::*;

/// To the cluster, a chunk that went to a store which has since been exchanged is simply gone.
#[tokio::test]
async fn an_import_that_has_exited_0_outlasts_the_loss_of_its_chunks() {
    let folder = tempfile::tempdir().unwrap();
    let [settings, calls] = ["settings.toml", "calls.csv"].map(|name| folder.path().join(name));
    fs::write(&settings, "[gateway]\nimports_in_store_only = true").unwrap();
    fs::write(&calls, "src,dst,time\n1,2,1780000000\n3,4,1780000000\n").unwrap();
    let options = ["--workers=1", "--config", settings.to_str().unwrap()];
    let mut cluster = start(&options).await;
    run(&cluster, &["import", "--bulk", calls.to_str().unwrap()]).unwrap();
    cluster.crash();

    let chunks = super::restore::files(&cluster.dir().join("data/store/log"));
    assert!(!chunks.is_empty());
    chunks.iter().try_for_each(fs::remove_file).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await.len(), 2);
}
