//! Logs that are stale and still answer: whatever a client takes as final is right, or is refused with 503.

use tidewater_model::{Batch, Change, Source};

use super::*;

impl ByHand {
    /// Gives what the command printed: as an error if it failed.
    fn back_up(&self, gateway: u16, options: &[&str]) -> Result<String, String> {
        let (url, out) = (format!("http://127.0.0.1:{}", self.site.ports.at(gateway)), tempfile::tempdir().unwrap());
        let mut backup =
            Process::spawn(crate::tidewater(&["backup", "--url", &url, "--out"]).arg(out.path()).args(options));
        if backup.wait().success() { Ok(backup.output()) } else { Err(backup.output()) }
    }

    /// A starved gateway may be refused for its silence at first. It must never succeed.
    fn await_refusal_of_backups(&self, gateway: u16, words: &str) {
        let began = Instant::now();
        while let said = self.back_up(gateway, &[]).expect_err("the backup has succeeded")
            && !said.contains(words)
        {
            assert!(began.elapsed() < PATIENCE, "{said}");
        }
    }

    /// Starts gateway 1 on the logs in the folder `stale`.
    async fn stale_gateway(&self) -> Process {
        let mut command = self.site.command(&["gateway", "--audit", "audit-1"]);
        command.arg(format!("--listen=127.0.0.1:{}", self.site.ports.at(1))).arg("--coordinators");
        command.arg(self.listed.map(|number| self.coordinator_address(number)).join(","));
        let gateway =
            Process::spawn(command.arg("--log").arg(self.path("stale")).arg("--store").arg(self.path("store")));
        self.request(1, "/readyz", None).await;
        gateway
    }

    /// Gives the folder `stale` the cluster's own control log, as when only the update log's leader has been deposed.
    fn share_control_log(&self) {
        fs::create_dir(self.path("stale")).unwrap();
        symlink(self.path("log/control"), self.path("stale/control")).unwrap();
    }

    async fn must_get(&self, gateway: u16, path: &str) -> serde_json::Value {
        let began = Instant::now();
        loop {
            match self.request(gateway, path, None).await {
                (StatusCode::OK, body) => return serde_json::from_str(&body).unwrap(),
                (status, body) => assert!(status == 503 && began.elapsed() < PATIENCE, "{body}"),
            }
        }
    }
}

async fn assert_no_backup_after_going_back(folders: &[&str]) {
    let cluster = ByHand::new();
    let nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    drop(nodes);
    let go_back = cluster.save(folders);
    let without_worker = [cluster.coordinator(0), cluster.coordinator(1), cluster.gateway(0)];
    cluster.must_flag(0, 100).await;
    drop(without_worker);

    go_back();
    let _nodes = cluster.start_all();
    cluster.await_health("halted").await;
    cluster.await_refusal_of_backups(0, "`tidewater rebuild` brings those updates back");
    let said = cluster.back_up(0, &["--accept-loss"]).unwrap();
    assert!(said.contains("may lack acknowledged updates"), "{said}");
}

#[tokio::test]
async fn logs_that_have_gone_back_are_backed_up_only_if_the_loss_is_accepted() {
    assert_no_backup_after_going_back(&["log"]).await;
}

#[tokio::test]
async fn an_update_log_that_has_lost_its_end_is_backed_up_only_if_the_loss_is_accepted() {
    assert_no_backup_after_going_back(&["log/updates"]).await;
}

#[tokio::test]
async fn a_gateway_with_a_copy_of_the_logs_gives_neither_a_backup_nor_their_end() {
    let cluster = ByHand::new();
    let nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    drop(nodes);
    copy(&cluster.path("log"), &cluster.path("stale"));
    let _nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 1).await;

    let _stale = cluster.stale_gateway().await;
    cluster.await_refusal_of_backups(1, "give another gateway");
    assert_eq!(cluster.request(1, "/v1/log/end", None).await.0, 503);
}

#[tokio::test]
async fn a_gateway_whose_update_log_stands_still_says_nothing_final_on_its_word() {
    let cluster = ByHand::new();
    let ([_first, _second, _gateway, worker], client) = (cluster.start_all(), cluster.site.client());
    extend_and_check(&client, 0).await;
    cluster.share_control_log();
    copy(&cluster.path("log/updates"), &cluster.path("stale/updates"));
    let _stale = cluster.stale_gateway().await;
    cluster.must_get(1, "/v1/status").await;

    // No superstep then tells the gateway that the log has gone on.
    client.reserve(1).await.unwrap();
    drop(worker);
    let ids = client.reserve(1).await.unwrap();
    let end = client.log_end().await.unwrap().position;

    let rows = format!("source,seq,op,src,dst,weight,time\n{},{},flag,7,,,\n", ids.source, ids.first_seq);
    let (status, body) = cluster.request(1, "/v1/updates", Some(rows)).await;
    assert_eq!(status, 503, "{body}");
    assert!(cluster.must_get(1, "/v1/log/end").await["position"].as_u64().unwrap() >= end);
    cluster.await_refusal_of_backups(1, "end before the witnesses' do");
}

#[tokio::test]
async fn a_record_that_was_never_acknowledged_does_not_take_the_place_of_one_in_a_backup() {
    let site = Site::new("[engine]\ncheckpoint_interval = '1h'");
    let cluster = ByHand { home: site.folder.path().join("home"), listed: [0, 1], accepts_loss: false, site };
    let (_nodes, client) = (cluster.start_all(), cluster.site.client());
    extend_and_check(&client, 0).await;
    tidewater_harness::wait_for("the first checkpoint", || cluster.path("store/checkpoints").exists().then_some(()));
    let replaced = write(&client, 1).await;
    extend_and_check(&client, 2).await;

    cluster.share_control_log();
    let open = |name| FolderLog::open(&cluster.path(name), &Handle::current()).unwrap();
    let (own, stale) = (open("log/updates"), open("stale/updates"));
    let other = Record::Batch(Batch::numbered(Source::new("other").unwrap(), 0, [Change::Flag(1)])).encode();
    let mut reader = own.read_after(0);
    for position in 1..=own.end_hint().await.unwrap() {
        let payload = reader.next().await.unwrap().payload;
        stale.append(if position == replaced { other.clone() } else { payload }).await.unwrap();
    }
    let _stale = cluster.stale_gateway().await;
    cluster.await_refusal_of_backups(1, "not all those that the cluster acknowledged");
    cluster.back_up(0, &[]).unwrap();
}
