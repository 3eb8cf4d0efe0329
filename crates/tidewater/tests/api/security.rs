//! Certificates, tokens and roles; what is audited, and what is kept out of the other logs.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tidewater_client::{Credentials, Error};

use super::*;

const SUBSCRIBER: u64 = 447_700_900_123;

fn make(folder: &Path, arguments: &[&str]) -> String {
    let output = Command::new(BINARY).args(arguments).current_dir(folder).output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// A cluster behind HTTPS and tokens.
struct Guarded {
    cluster: Cluster,
    secrets: TempDir,
    /// A reader's, a writer's and an admin's.
    tokens: [String; 3],
}

impl Guarded {
    async fn start() -> Self {
        let secrets = TempDir::new().unwrap();
        let folder = secrets.path();
        make(folder, &["certificates", "--out", "."]);
        let token = |(name, role)| make(folder, &["token", name, "--role", role, "--tokens", "tokens"]);
        let tokens = [("Rae", "reader"), ("Wil", "writer"), ("Ada", "admin")].map(token);
        let [certificate, key, file] = ["gateway.pem", "gateway.key", "tokens"].map(|name| folder.join(name));
        let settings = format!("[gateway]\ncertificate = {certificate:?}\nkey = {key:?}\ntokens = {file:?}");
        fs::write(folder.join("settings"), settings).unwrap();
        let cluster =
            Cluster::start(BINARY, &["--workers", "2", "--config", folder.join("settings").to_str().unwrap()]);
        let guarded = Self { cluster, secrets, tokens };
        guarded.client(Some(&guarded.tokens[0])).status(Wanted::LATEST).await.unwrap();
        guarded
    }

    fn authority(&self) -> Vec<u8> {
        fs::read(self.secrets.path().join("authority.pem")).unwrap()
    }

    fn client(&self, token: Option<&str>) -> Client {
        let credentials = Credentials { token: token.map(Into::into), authorities: Some(self.authority()) };
        Client::with_credentials(&self.cluster.gateways()[..1], &credentials).unwrap().with_patience(PATIENCE)
    }

    fn http(&self) -> reqwest::Client {
        let authority = reqwest::Certificate::from_pem(&self.authority()).unwrap();
        reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build().unwrap()
    }
}

#[tokio::test]
async fn every_documented_operation_needs_its_role() {
    let guarded = Guarded::start().await;
    let (http, url) = (guarded.http(), &guarded.cluster.gateways()[0]);
    let document = Reply::to(http.get(format!("{url}/openapi.json"))).await.json();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() > 10);
    for (path, operations) in paths {
        for (method, operation) in operations.as_object().unwrap() {
            let status = async |token: Option<&str>| {
                let request = http.request(method.to_uppercase().parse().unwrap(), format!("{url}{path}"));
                Reply::to(token.into_iter().fold(request, RequestBuilder::bearer_auth)).await.status
            };
            let least_role = match operation["tags"][0].as_str().unwrap() {
                "Operations" => {
                    assert_eq!(status(None).await, 200, "{path}");
                    continue;
                }
                tag => ["Reads", "Writes", "Administration"].iter().position(|known| *known == tag).unwrap(),
            };
            assert_eq!([status(None).await, status(Some("tw_guess")).await], [401, 401], "{path}");
            for (role, token) in guarded.tokens.iter().enumerate() {
                let status = status(Some(token)).await;
                assert!(status != 401 && (status == 403) == (role < least_role), "{path}, role {role}: {status}");
            }
        }
    }
}

#[tokio::test]
async fn strangers_get_no_connection_and_a_deleted_token_stops_working() {
    let guarded = Guarded::start().await;
    let (url, token) = (&guarded.cluster.gateways()[0], &guarded.tokens[0]);
    make(guarded.secrets.path(), &["certificates", "--out", "other"]);
    let other_authority = fs::read(guarded.secrets.path().join("other/authority.pem")).unwrap();
    for (url, authority) in [(url.clone(), other_authority), (url.replace("https", "http"), guarded.authority())] {
        let credentials = Credentials { token: Some(token.clone()), authorities: Some(authority) };
        let client = Client::with_credentials([url], &credentials).unwrap().with_patience(Duration::ZERO);
        assert!(matches!(client.status(Wanted::LATEST).await, Err(Error::Unreachable { .. })));
    }

    let file = guarded.secrets.path().join("tokens");
    let text = fs::read_to_string(&file).unwrap();
    assert!(guarded.tokens.iter().all(|token| !text.contains(token.trim_start_matches("tw_"))));
    fs::write(file.with_extension("new"), text.split_once('\n').unwrap().1).unwrap();
    fs::rename(file.with_extension("new"), file).unwrap();
    let revoked = guarded.client(Some(token));
    let refusal = tokio::time::timeout(PATIENCE, async {
        loop {
            if let Err(error) = revoked.status(Wanted::LATEST).await {
                break error;
            }
        }
    });
    assert!(refusal.await.unwrap().to_string().contains("revoked"));
    guarded.client(Some(&guarded.tokens[1])).status(Wanted::LATEST).await.unwrap();
}

#[tokio::test]
async fn only_the_audit_trail_names_a_subscriber() {
    let guarded = Guarded::start().await;
    let (cluster, [reader, writer, _]) = (&guarded.cluster, &guarded.tokens);
    let authority = guarded.secrets.path().join("authority.pem");
    let command = |token, words: &[&str]| {
        let access = ["--url", &cluster.gateways()[0], "--ca", authority.to_str().unwrap(), "--token", token];
        run(cluster, &[words, &access].concat())
    };
    let number = SUBSCRIBER.to_string();
    assert!(command(reader, &["flag", &number]).unwrap_err().contains("needs the role writer"));
    for words in [["flag", &number], ["get", &number], ["unflag", &number]] {
        command(writer, &words).unwrap();
    }
    command(reader, &["export", "edges"]).unwrap();
    let stray = guarded.http().get(format!("{}/v1/{number}", cluster.gateways()[0])).bearer_auth(reader);
    Reply::to(stray).await.assert_refused(404, "no such path");

    let audit = cluster.dir().join("data/gateway-0.audit");
    let lines: Vec<Value> = fs::read_to_string(&audit).unwrap().lines().map(|line| line.parse().unwrap()).collect();
    let deeds: Vec<_> = lines.iter().map(|line| [&line["who"], &line["action"]]).collect();
    assert_eq!(deeds, [["Wil", "flag"], ["Wil", "unflag"], ["Rae", "export"]]);
    assert_eq!(lines[0]["subscriber"], SUBSCRIBER);

    let metrics = Reply::to(guarded.http().get(format!("{}/metrics", cluster.gateways()[0]))).await;
    let everything_else =
        cluster.nodes().iter().map(|node| cluster.log(&node.name)).collect::<String>() + metrics.text();
    assert!([&number, reader, writer].iter().all(|secret| !everything_else.contains(*secret)));

    fs::remove_file(&audit).unwrap();
    fs::create_dir(&audit).unwrap();
    let flag = Batch::numbered(Source::new("a").unwrap(), 0, [Change::Flag(1)]);
    let unaudited = guarded.client(Some(writer)).with_patience(Duration::ZERO).write(&flag).await;
    assert!(unaudited.unwrap_err().to_string().contains("audit trail"));
}
