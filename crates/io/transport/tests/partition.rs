//! A partition closes no socket. This cuts a real connection, in a network namespace of the test's own.
#![cfg(test)]
#![cfg(target_os = "linux")]

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_host::{Network, Service};
use tidewater_transport::{Identity, Server, TcpNetwork};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const INSIDE: &str = "TIDEWATER_TEST_IN_NAMESPACE";
/// Far more than is needed, and far less than the kernel would take if left to itself.
const PATIENCE: Duration = Duration::from_secs(120);

struct LastMessage(watch::Sender<Bytes>);

#[async_trait::async_trait]
impl Service for LastMessage {
    fn receive(&self, message: Bytes) {
        self.0.send_replace(message);
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        request
    }
}

fn run(script: &str) {
    let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap());
    assert!(Command::new("sh").args(["-ec", script]).env("PATH", path).status().unwrap().success(), "{script}");
}

#[tokio::test]
async fn a_cut_connection_fails_by_itself_and_is_replaced_after_healing() {
    if std::env::var_os(INSIDE).is_none() {
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--net"]).arg(std::env::current_exe().unwrap()).env(INSIDE, "yes");
        let output = again.output().unwrap();
        return assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
        );
    }
    run("ip link set lo up");
    let identity = Identity { cluster: "test".into(), tls: None };
    let server = Server::bind(([127, 0, 0, 1], 0).into(), identity.clone()).unwrap();
    let address = server.address().to_string().into();
    let (sender, mut last) = watch::channel(Bytes::new());
    tokio::spawn(server.serve(Arc::new(LastMessage(sender))));
    let network = TcpNetwork::new(identity);
    network.send(&address, "before".into());
    last.changed().await.unwrap();
    network.call(&address, Bytes::new()).await.unwrap();

    run("nft add table inet cut; nft add chain inet cut in '{ type filter hook input priority 0; policy drop; }'");
    network.send(&address, "during".into());
    for attempt in ["an open connection", "a new one"] {
        assert!(timeout(PATIENCE, network.call(&address, Bytes::new())).await.expect(attempt).is_err());
    }

    run("nft delete table inet cut");
    network.call(&address, Bytes::new()).await.unwrap();
    let delivered = async {
        while *last.borrow() != "after" {
            network.send(&address, "after".into());
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, delivered).await.unwrap();
}
