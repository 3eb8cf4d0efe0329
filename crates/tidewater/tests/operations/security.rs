//! Certificates, and who is refused for want of them.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tidewater_harness::Process;

use crate::roles::{Site, await_output};
use crate::{assert_refused, extend_and_check, tidewater};

/// Makes certificates, and returns the settings that name them.
fn certificates(out: &Path) -> String {
    let output = tidewater(&["certificates", "--out"]).arg(out).output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn keys_are_private_and_never_overwritten() {
    let out = tempfile::tempdir().unwrap();
    certificates(out.path());
    for file in ["node.key", "gateway.key", "authority.pem", "node.pem", "gateway.pem"] {
        assert_eq!(out.path().join(file).metadata().unwrap().permissions().mode() & 0o077, 0, "{file}");
    }
    assert_refused(tidewater(&["certificates", "--out"]).arg(out.path()), "exists already");
}

#[tokio::test]
async fn nodes_talk_over_mutual_tls_and_admit_no_outsider() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let site = Site::new(&certificates(ours.path()));
    let _nodes = [site.start(&["coordinator"]), site.start(&["gateway"]), site.start(&["worker", "--processes", "3"])];
    extend_and_check(&site.client(), 0).await;

    certificates(theirs.path());
    let mut forged = site.command(&["worker"]);
    forged.arg("--node-certificate").arg(theirs.path().join("node.pem"));
    forged.arg("--node-key").arg(theirs.path().join("node.key"));
    await_output(&Process::spawn(&mut forged), "TLS failed");

    let coordinator = format!("127.0.0.1:{}", site.ports.at(1));
    await_output(&Site::new("").start(&["worker", "--coordinators", &coordinator]), "only one end uses TLS");
    await_output(&site.start(&["worker", "--cluster", "other"]), "cluster `other` dialled a node of cluster `kestrel`");
    extend_and_check(&site.client(), 1).await;
}

#[test]
fn an_open_address_needs_security_or_insistence() {
    let site = Site::new("");
    for role in ["worker", "coordinator", "gateway"] {
        assert_refused(&mut site.command(&[role, "--listen", "0.0.0.0:0"]), "--insecure");
        assert_refused(site.command(&[role, "--listen", "0.0.0.0:0"]).env("TIDEWATER_INSECURE", "false"), "--insecure");
    }

    for exposed in [["--host=0.0.0.0", "--port=1"], ["--host=127.0.0.1", "--set=listeners=PLAINTEXT://:1"]] {
        let mut kafka = tidewater(&["kafka", "node", "--id=2", "--controllers=1@127.0.0.1:2", "--dir=kafka"]);
        assert_refused(kafka.args(exposed).current_dir(&site.folder), "--insecure");
    }

    let open = ["worker", "--listen", "0.0.0.0:0", "--advertise", "localhost"];
    await_output(&Process::spawn(site.command(&open).arg("--insecure")), "is listening on");
    let secured = Site::new(&certificates(&site.folder.path().join("certificates")));
    await_output(&secured.start(&open), "is listening on");
    assert_refused(&mut site.command(&["worker", "--node-key", "node.key"]), "all three");
}

#[test]
fn tokens_need_every_other_way_in_closed_or_insistence() {
    let keys = tempfile::tempdir().unwrap();
    let (security, tokens) = (certificates(keys.path()), keys.path().join("tokens"));
    std::fs::write(&tokens, "").unwrap();
    let (open, closed) = (format!("tokens = {tokens:?}"), format!("tokens = {tokens:?}\n{security}"));
    // A node that is let through says so, and then the refusal is waited for no longer.
    let assert_says_first = |command: &mut std::process::Command, expected: &str| {
        let process = Process::spawn(command);
        await_output(&process, "\n");
        let output = process.output();
        assert!(output.lines().next().unwrap().contains(expected), "{output}");
    };
    let no_tls = "error: tokens keep nobody out without mutual";

    let bare = Site::new("");
    assert_says_first(bare.command(&["gateway"]).env("TIDEWATER_TOKENS", &tokens), no_tls);
    for role in ["worker", "coordinator", "gateway"] {
        let (open, closed) = (Site::new(&open), Site::new(&closed));
        assert_says_first(&mut open.command(&[role]), no_tls);
        await_output(&open.start(&[role, "--insecure"]), "listening on");
        await_output(&closed.start(&[role]), "listening on");
    }
}

#[tokio::test]
async fn beyond_loopback_metrics_need_a_token_which_can_read_nothing_else() {
    let keys = tempfile::tempdir().unwrap();
    let (folder, site) = (keys.path(), Site::new(&certificates(keys.path())));
    let token = tidewater(&["token", "Prometheus", "--role=monitor", "--tokens=tokens"]).current_dir(folder).output();
    let token = String::from_utf8(token.unwrap().stdout).unwrap();
    let port = site.ports.at(0);
    let secured = ["gateway", "--certificate=gateway.pem", "--key=gateway.key", "--tokens=tokens"];
    let gateway = Process::spawn(site.command(&secured).arg(format!("--listen=0.0.0.0:{port}")).current_dir(folder));
    await_output(&gateway, "listening on");

    let authority = reqwest::Certificate::from_pem(&std::fs::read(folder.join("authority.pem")).unwrap()).unwrap();
    let http = reqwest::Client::builder().no_proxy().http1_only().tls_certs_only([authority]).build().unwrap();
    let token = token.trim();
    for (path, token, status) in
        [("healthz", "", 200), ("metrics", "", 401), ("metrics", token, 200), ("v1/status", token, 403)]
    {
        let request = http.get(format!("https://127.0.0.1:{port}/{path}")).bearer_auth(token);
        assert_eq!(request.send().await.unwrap().status(), status, "{path}");
    }
}
