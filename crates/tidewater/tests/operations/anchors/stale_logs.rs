//! Logs that are stale and still answer: whatever a client takes as final is right, or is refused with 503.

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

    /// Starts gateway 1 on the logs in the folder `stale`, and a host for those.
    async fn stale_gateway(&self) -> [Process; 2] {
        let mut host = self.site.command(&["coordinator", "--log-only", "--listen=127.0.0.1:0", "--dir=host"]);
        let host = Process::spawn(host.arg("--log").arg(self.path("stale")));
        let mut command = self.site.command(&["gateway", "--audit", "audit-1"]);
        command.arg(format!("--listen=127.0.0.1:{}", self.site.ports.at(1))).arg("--coordinators");
        command.arg(self.listed.map(|number| self.coordinator_address(number)).join(","));
        let gateway =
            Process::spawn(command.arg("--log").arg(self.path("stale")).arg("--store").arg(self.path("store")));
        self.request(1, "/readyz", None).await;
        [host, gateway]
    }
}

async fn assert_no_backup_after_going_back(folders: &[&str]) {
    let cluster = ByHand::new();
    let nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    drop(nodes);
    let go_back = cluster.save(folders);
    let without_worker = [cluster.coordinator(0), cluster.coordinator(1), cluster.gateway(0)];
    cluster.anchor_flag(100).await;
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
    assert_no_backup_after_going_back(&["updates"]).await;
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
    for path in ["/v1/log/end", "/v1/rules", "/v1/admin/shadow"] {
        assert_eq!(cluster.request(1, path, None).await.0, 503, "{path}");
    }
}
