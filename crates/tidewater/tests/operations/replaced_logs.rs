//! Logs that a rebuild has replaced acknowledge nothing more, and those that it has refused to replace go on.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use tidewater_client::Wanted;
use tidewater_coordinator::REPLACEMENT_WAIT;
use tidewater_harness::Process;
use tidewater_model::{Batch, ClusterId, Record};
use tidewater_protocol::anchor::{replacement_key, revival_key};
use tidewater_storage::{LogSpec, open_log};
use tokio::runtime::Handle;

use crate::rebuild::{copy, succeed};
use crate::roles::{Site, await_output};
use crate::{assert_refused, extend_and_check, write};

const REPLACED: &str = "has replaced these logs";

/// A cluster that has been stopped after batch 0, and whose coordinator's disk has then been copied.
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
        copy(&copied.path("witness"), &copied.path("copy"));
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
        [self.site.start(&["coordinator", "--dir=witness", store]), self.site.start(&["gateway", store])]
    }

    fn rebuild(&self, more: &[&str]) -> Command {
        self.site.command(&[&["rebuild", "--witness=copy", "--into=rebuilt"], more].concat())
    }

    async fn assert_acknowledges_nothing(&self) {
        let client = self.site.client().with_patience(Duration::from_secs(3));
        client.write(&Batch::default()).await.expect_err("replaced logs have acknowledged a write");
    }
}

#[tokio::test]
async fn the_old_control_log_tells_a_coordinator_that_has_no_store_until_an_operator_says_otherwise() {
    let old = Copied::new().await;
    succeed(&mut old.rebuild(&[]));
    old.rename("store", "unmounted");
    let nodes = old.start_writing();
    old.assert_acknowledges_nothing().await;
    await_output(&nodes[0], REPLACED);
    drop(nodes);

    old.rename("unmounted", "store");
    let _nodes = (old.start_writing(), old.site.start(&["worker"]));
    let [replaced, revived] = [replacement_key, revival_key].map(|key| format!("store/{}", key(old.cluster)));
    old.rename(&replaced, &revived);
    extend_and_check(&old.site.client(), 1).await;
}

#[tokio::test]
async fn what_the_store_has_told_a_coordinator_outlasts_the_store_and_a_restart() {
    let old = Copied::new().await;
    old.rename("log", "away");
    succeed(&mut old.rebuild(&[]));
    let word = old.path("store").join(replacement_key(old.cluster));
    let waited = word.metadata().unwrap().modified().unwrap().elapsed().unwrap();
    assert!(waited >= REPLACEMENT_WAIT, "coordinators that it cannot reach had only {waited:?} to look");
    assert!(!old.path("log").exists());
    old.rename("away", "log");

    let nodes = old.start_writing();
    await_output(&nodes[0], REPLACED);
    old.site.await_control(|state| state.replaced_at().is_some()).await;
    fs::remove_file(word).unwrap();
    old.assert_acknowledges_nothing().await;
    drop(nodes);
    let nodes = old.start_writing_with("--store=unmounted");
    old.assert_acknowledges_nothing().await;
    await_output(&nodes[0], REPLACED);
}

#[tokio::test]
async fn a_coordinator_that_only_the_store_can_tell_of_a_rebuild_waits_for_that_store() {
    let old = Copied::new().await;
    old.rename("log", "away");
    succeed(&mut old.rebuild(&[]));
    old.rename("away", "log");
    old.rename("store", "unmounted");
    let nodes = old.start_writing();
    await_output(&nodes[0], "votes only once it has seen the cluster's store");
    old.assert_acknowledges_nothing().await;

    old.rename("unmounted", "store");
    await_output(&nodes[0], REPLACED);
    old.assert_acknowledges_nothing().await;
}

#[tokio::test]
async fn a_running_coordinator_is_asked_and_sealed_though_a_copy_of_its_disk_is_given() {
    let old = Copied::new().await;
    copy(&old.path("store"), &old.path("stale"));
    let _nodes = old.start_writing_with("--store=stale");
    write(&old.site.client(), 1).await;
    assert_refused(&mut old.rebuild(&[]), "have taken updates meanwhile");
    write(&old.site.client(), 2).await;

    // Neither its store nor its log hears of this one.
    succeed(&mut old.rebuild(&["--accept-loss", "--log=elsewhere"]));
    old.assert_acknowledges_nothing().await;
}

#[tokio::test]
async fn a_rebuild_that_cannot_use_the_new_logs_leaves_the_cluster_running() {
    let site = Site::new("");
    let _nodes = ["coordinator", "gateway", "worker"].map(|role| site.start(&[role]));
    extend_and_check(&site.client(), 0).await;
    let used = open_log(&LogSpec::Folder(site.folder.path().join("used")), "updates", &Handle::current()).unwrap();
    used.append(Record::Advance(7).encode()).await.unwrap();
    assert_refused(&mut site.command(&["rebuild", "--into=used"]), "never replaces data");
    extend_and_check(&site.client(), 1).await;
}
