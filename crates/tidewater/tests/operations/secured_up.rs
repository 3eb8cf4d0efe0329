//! `up` keeps a cluster secured, however that was asked for.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;
use tidewater_client::{Client, Credentials, Wanted};
use tidewater_harness::{Cluster, PATIENCE, Ports, Process, wait_for};

use crate::roles::await_output;
use crate::up::is_alive;
use crate::{BINARY, assert_refused, extend_and_check, tidewater};

/// A folder with a file of tokens, and `secure.toml`, which names it.
struct Premises {
    folder: TempDir,
    ports: Ports,
    token: String,
}

impl Premises {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let issued = tidewater(&["token", "Ada", "--role=admin", "--tokens=tokens"]).current_dir(&folder).output();
        fs::write(folder.path().join("secure.toml"), "[gateway]\ntokens = 'tokens'\naudit = 'own.audit'").unwrap();
        Self { folder, ports: Ports::reserve(), token: String::from_utf8(issued.unwrap().stdout).unwrap() }
    }

    fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    fn up(&self, options: &[&str]) -> Command {
        let mut command = tidewater(&["up", "--dir=cluster", "--workers=1", &format!("--port={}", self.ports.at(0))]);
        command.args(options).current_dir(&self.folder);
        command
    }

    fn client(&self, token: Option<&str>) -> Client {
        let credentials = Credentials { token: token.map(Into::into), authorities: None };
        let url = format!("http://127.0.0.1:{}", self.ports.at(0));
        Client::with_credentials([url], &credentials).unwrap().with_patience(PATIENCE)
    }

    async fn admits_anyone(&self) -> bool {
        let outcome = self.client(None).status(Wanted::LATEST).await;
        outcome.inspect_err(|error| assert!(error.to_string().contains("send a token"), "{error}")).is_ok()
    }
}

#[tokio::test]
async fn the_variables_for_security_are_honoured() {
    for (name, value) in [("TIDEWATER_TOKENS", "tokens"), ("TIDEWATER_CONFIG", "secure.toml")] {
        let premises = Premises::new();
        let _up = Process::spawn(premises.up(&[]).env(name, value));
        assert!(!premises.admits_anyone().await, "{name}");
    }
    let premises = Premises::new();
    let mut up = Process::spawn(premises.up(&[]).env("TIDEWATER_NODE_KEY", "node.key"));
    assert!(!up.wait().success() && up.output().contains("all three"), "{}", up.output());
}

#[tokio::test]
async fn a_secured_folder_is_not_resumed_unsecured_until_its_record_of_that_is_deleted() {
    let premises = Premises::new();
    let mut up = Process::spawn(&mut premises.up(&["--config=secure.toml"]));
    extend_and_check(&premises.client(Some(&premises.token)), 0).await;
    up.stop();
    assert_refused(&mut premises.up(&[]), "data/protections");

    let mut up = Process::spawn(&mut premises.up(&["--config=secure.toml"]));
    extend_and_check(&premises.client(Some(&premises.token)), 1).await;
    up.stop();
    fs::remove_file(premises.join("cluster/data/protections")).unwrap();
    let _up = Process::spawn(&mut premises.up(&[]));
    extend_and_check(&premises.client(None), 2).await;
}

#[tokio::test]
async fn with_tokens_the_nodes_admit_no_stranger_and_a_worker_can_still_be_added() {
    let premises = Premises::new();
    let _up = Process::spawn(&mut premises.up(&["--config=secure.toml"]));
    let client = premises.client(Some(&premises.token));
    extend_and_check(&client, 0).await;

    // A stranger can work out every setting, but cannot read the keys, and has no use for tokens.
    let mut settings: toml::Table =
        fs::read_to_string(premises.join("cluster/tidewater.toml")).unwrap().parse().unwrap();
    settings.remove("security");
    settings.remove("gateway");
    fs::write(premises.join("guessed.toml"), settings.to_string()).unwrap();
    let worker = |file, dir| Process::spawn(tidewater(&["worker", file, dir]).current_dir(&premises.folder));
    await_output(&worker("--config=guessed.toml", "--dir=stranger"), "only one end uses TLS");

    let _added = worker("--config=cluster/tidewater.toml", "--dir=added");
    let joined = async {
        while client.status(Wanted::LATEST).await.unwrap().value.worker_count < 2 {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, joined).await.unwrap();
}

#[tokio::test]
async fn the_audit_log_is_where_the_settings_say() {
    let premises = Premises::new();
    let _up = Process::spawn(&mut premises.up(&["--config=secure.toml"]));
    extend_and_check(&premises.client(Some(&premises.token)), 0).await;
    assert!(premises.join("own.audit").exists());
    wait_for("a line", || fs::read_to_string(premises.join("own.audit")).unwrap().contains("Ada").then_some(()));
}

/// The disk that is lost makes all the mending get past the TLS too.
#[tokio::test]
async fn once_it_has_tokens_its_seats_answer_no_stranger() {
    let (premises, options) = (Premises::new(), ["--workers=1", "--coordinators=5"]);
    let mut cluster = Cluster::start(BINARY, &options);
    extend_and_check(&cluster.client(), 0).await;
    let min_superstep = cluster.client().status(Wanted::LATEST).await.unwrap().superstep;
    let (nodes, lost) = (cluster.nodes(), cluster.node("coordinator-0"));
    cluster.crash();
    wait_for("the nodes to die", || (!nodes.iter().any(is_alive)).then_some(()));
    fs::remove_dir_all(&lost.dir).unwrap();

    let settings = premises.join("tokens.toml");
    fs::write(&settings, format!("[gateway]\ntokens = {:?}", premises.join("tokens"))).unwrap();
    cluster.resume(&[&options[..], &["--config", settings.to_str().unwrap()]].concat());
    let credentials = Credentials { token: Some(premises.token.clone()), authorities: None };
    let client = Client::with_credentials(cluster.gateways(), &credentials).unwrap().with_patience(PATIENCE);
    extend_and_check(&client, 1).await;
    // This client does not remember what the other saw, and supersteps may not have been numbered anew.
    client.status(Wanted { min_superstep, ..Wanted::LATEST }).await.unwrap();

    let mut stranger: toml::Table = fs::read_to_string(cluster.dir().join("tidewater.toml")).unwrap().parse().unwrap();
    stranger.retain(|section, _| section == "cluster");
    let log = tidewater_node::host(&stranger.try_into().unwrap(), None).unwrap().updates;
    assert!(log.end_hint().await.is_err() && log.voters().await.unwrap().iter().all(|seat| !seat.answers));
}
