//! Logs that a rebuild has replaced acknowledge nothing more, and those that it has refused to replace go on.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use tidewater_client::Wanted;
use tidewater_coordinator::REPLACEMENT_WAIT;
use tidewater_harness::Process;
use tidewater_model::{Batch, ClusterId};
use tidewater_protocol::anchor::{replacement_key, revival_key};

use crate::anchors::await_anchor;
use crate::rebuild::{assert_fails, copy, succeed};
use crate::roles::{Site, await_output};
use crate::{extend_and_check, write};

const REPLACED: &str = "has replaced these logs";

/// A cluster that has been stopped after batch 0, and whose log has then been copied.
struct Copied {
    site: Site,
    cluster: ClusterId,
}

impl Copied {
    async fn new() -> Self {
        let mut copied = Self { site: Site::new(""), cluster: ClusterId::default() };
        let nodes = (copied.start_writing(), copied.site.start(&["worker"]));
        extend_and_check(&copied.site.client(), 0).await;
        copied.cluster = copied.site.client().status(Wanted::LATEST).await.unwrap().value.cluster;
        drop(nodes);
        copy(&copied.path("log"), &copied.path("copy"));
        copied
    }

    fn path(&self, name: &str) -> PathBuf {
        self.site.folder.path().join(name)
    }

    fn rename(&self, from: &str, to: &str) {
        drop(fs::remove_dir_all(self.path(to)));
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    /// The coordinator and the gateway.
    fn start_writing(&self) -> [Process; 2] {
        self.start_writing_with("--store=store")
    }

    fn start_writing_with(&self, store: &str) -> [Process; 2] {
        [self.site.start(&["coordinator", store]), self.site.start(&["gateway", store])]
    }

    fn rebuild(&self, more: &[&str]) -> Command {
        self.site.command(&[&["rebuild", "--log=copy", "--into=rebuilt"], more].concat())
    }

    async fn assert_acknowledges_nothing(&self) {
        let client = self.site.client().with_patience(Duration::from_secs(3));
        client.write(&Batch::default()).await.expect_err("replaced logs have acknowledged a write");
    }
}

#[tokio::test]
async fn what_the_store_has_told_a_coordinator_outlasts_the_store_and_a_restart_until_an_operator_says_otherwise() {
    let old = Copied::new().await;
    succeed(&mut old.rebuild(&[]));
    let word = old.path("store").join(replacement_key(old.cluster));
    let waited = word.metadata().unwrap().modified().unwrap().elapsed().unwrap();
    assert!(waited >= REPLACEMENT_WAIT, "coordinators that it cannot reach had only {waited:?} to look");

    let nodes = old.start_writing();
    await_output(&nodes[0], REPLACED);
    old.site.await_control(|state| state.replaced_at().is_some()).await;
    fs::remove_file(word).unwrap();
    old.assert_acknowledges_nothing().await;
    drop(nodes);
    let nodes = old.start_writing_with("--store=unmounted");
    old.assert_acknowledges_nothing().await;
    await_output(&nodes[0], REPLACED);
    drop(nodes);

    let _nodes = (old.start_writing(), old.site.start(&["worker"]));
    fs::write(old.path("store").join(revival_key(old.cluster)), "").unwrap();
    extend_and_check(&old.site.client(), 1).await;
}

#[tokio::test]
async fn a_coordinator_that_only_the_store_can_tell_of_a_rebuild_waits_for_that_store() {
    let old = Copied::new().await;
    succeed(&mut old.rebuild(&[]));
    old.rename("store", "unmounted");
    let nodes = old.start_writing();
    await_output(&nodes[0], "only once it has seen the cluster's store");
    old.assert_acknowledges_nothing().await;

    old.rename("unmounted", "store");
    await_output(&nodes[0], REPLACED);
    old.assert_acknowledges_nothing().await;
}

#[tokio::test]
async fn a_cluster_that_has_run_on_is_rebuilt_from_a_copy_only_if_the_loss_is_accepted_and_then_stops() {
    let old = Copied::new().await;
    let _nodes = old.start_writing();
    await_anchor(&old.path("store"), write(&old.site.client(), 1).await).await;
    assert_fails(&mut old.rebuild(&[]), "their disks may be old");
    write(&old.site.client(), 2).await;

    succeed(&mut old.rebuild(&["--accept-loss"]));
    old.assert_acknowledges_nothing().await;
}

#[tokio::test]
async fn a_rebuild_that_is_refused_the_old_logs_or_the_new_ones_leaves_the_cluster_running() {
    let old = Copied::new().await;
    let _nodes = (old.start_writing(), old.site.start(&["worker"]));
    assert_fails(&mut old.site.command(&["rebuild", "--into=copy"]), "never replaces data");
    assert_fails(&mut old.site.command(&["rebuild", "--into=rebuilt"]), "stop the coordinators");
    extend_and_check(&old.site.client(), 1).await;
}
