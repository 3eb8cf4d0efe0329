//! The store on three SeaweedFS servers that keep three synced copies.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Signal, kill_process};
use tidewater_harness::{Ports, Process, weed, weed_server};
use tidewater_host::StoreError;
use tidewater_storage::open_store;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use crate::any_store;
use crate::servers::{Site, until};

const CREDENTIALS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "tidewater"), ("AWS_SECRET_ACCESS_KEY", "only-for-tests")];

fn start_server(folder: &Path, port: u16, masters: &str) -> Process {
    fs::create_dir(folder).unwrap();
    let replication = ["-master.defaultReplication=002", &format!("-master.peers={masters}")];
    Process::spawn(weed_server(folder, port).args(replication))
}

fn shell(weed: &Path, masters: &str, order: &str) -> String {
    let mut command = Command::new(weed);
    command.args(["shell", &format!("-master={masters}")]);
    let mut shell = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    writeln!(shell.stdin.take().unwrap(), "{order}").unwrap();
    String::from_utf8(shell.wait_with_output().unwrap().stdout).unwrap()
}

/// Stands before the server whose ports begin at `port`, and never answers its first connection.
/// Returns its own `port`.
async fn deaf_at_first(port: u16) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own_port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        let _ignored = listener.accept().await;
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(("127.0.0.1", port + 6)).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
        }
    });
    own_port - 6
}

/// Credentials come from the environment, so the test runs in a copy of this process that has them.
#[tokio::test(flavor = "multi_thread")]
async fn conforms_and_gets_past_failed_servers() {
    if std::env::var(CREDENTIALS[1].0).as_deref() != Ok(CREDENTIALS[1].1) {
        let mut copy = Command::new(std::env::current_exe().unwrap());
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("AWS_")) {
            copy.env_remove(name);
        }
        let output = copy.arg("s3_store::").envs(CREDENTIALS).output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        return assert!(said.contains("1 passed"), "{said}");
    }
    let (weed, site) = (weed(), Site::new().await);
    let block = Ports::reserve_for_seaweed();
    let ports = [0, 8, 16].map(|step| block.at(step));
    let masters = ports.map(|port| format!("127.0.0.1:{port}.{}", port + 1)).join(",");
    let servers = ports.map(|port| start_server(&site.folder.path().join(port.to_string()), port, &masters));
    let open = |path: &str, ports: &[u16]| {
        let urls: Vec<String> = ports.iter().map(|port| format!("http://127.0.0.1:{}", port + 6)).collect();
        open_store(&format!("s3://{path}?endpoints={}", urls.join(",")).parse().unwrap(), &Handle::current()).unwrap()
    };
    let orders = "s3.bucket.create -name tide\nfs.configure -locationPrefix=/buckets/tide/ -fsync -apply";
    until("the bucket is made", async || shell(&weed, &masters, orders).contains(r#""fsync":"#)).await;
    for port in ports {
        until("a server takes objects", async || open("tide", &[port]).put("probe", "x".into()).await.is_ok()).await;
    }

    // The servers tell each other of changes late, and a store leaves an endpoint that is slow for a second. So the
    // suite's three endpoints lead to one server, and the others are held to its outcome afterwards.
    any_store::conforms(open("tide/some/prefix", &[ports[0]; 3])).await;
    for port in ports {
        let is_level = async || open("tide/some/prefix", &[port]).list("a").await == Ok(vec!["a/b".into()]);
        until("a server lists what is left", is_level).await;
    }
    let store = open("tide/some/prefix", &ports);
    assert_eq!(store.get("none").await, Err(StoreError::Missing("none".into())));
    assert_eq!(store.contains("none").await, Ok(false));
    assert_eq!(open("tide", &ports).get("some/prefix/a/b").await.unwrap(), "a/b");

    let hedged = open("tide/some/prefix", &[deaf_at_first(ports[0]).await]);
    assert_eq!(hedged.get("a/b").await.unwrap(), "a/b");

    let mark = "an object that is in every server's own files";
    store.put("mark", mark.into()).await.unwrap();
    for port in ports {
        let mut search = Command::new("grep");
        search.args(["-rq", "--include=tide_*.dat", mark]).arg(site.folder.path().join(port.to_string()));
        assert!(search.status().unwrap().success(), "a copy is missing");
        until("a server knows the object", async || open("tide/some/prefix", &[port]).get("a/b").await.is_ok()).await;
    }
    kill_process(servers[0].pid(), Signal::STOP).unwrap();

    assert!(matches!(open("tide/some/prefix", &ports[..1]).get("a/b").await, Err(StoreError::Unavailable(_))));
    until("another server is asked", async || store.get("a/b").await.is_ok_and(|object| object == "a/b")).await;
}
