//! No secret shows in an error, or travels in the clear against the operator's word.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::Duration;

use tidewater_client::{Client, Credentials, Error, Wanted};
use tidewater_harness::{PATIENCE, Process};

use crate::roles::Site;
use crate::{assert_refused, tidewater};

/// Answers every request with this status and these headers, until the tests end. Returns its URL.
fn serve(head: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            drop(write!(stream, "HTTP/1.1 {head}\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"));
        }
    });
    url
}

#[tokio::test]
async fn the_client_follows_no_redirection() {
    let url = serve(format!("307 Temporary Redirect\r\nlocation: {}/", serve("418 I'm a teapot".into())));
    let outcome = Client::new([url]).unwrap().with_patience(PATIENCE).status(Wanted::LATEST).await;
    assert!(matches!(&outcome, Err(Error::Refused(problem)) if problem.status == 307), "{:?}", outcome.err());
}

#[test]
fn a_client_that_has_an_authority_takes_no_plain_url() {
    let folder = tempfile::tempdir().unwrap();
    assert!(tidewater(&["certificates", "--out"]).arg(folder.path()).output().unwrap().status.success());
    let authorities = Some(fs::read(folder.path().join("authority.pem")).unwrap());
    let credentials = Credentials { token: Some("tw_secret".into()), authorities };
    let client =
        |urls: &[&str]| Client::with_credentials(urls, &credentials).map(|it| it.with_patience(Duration::ZERO));
    assert!(client(&["https://ash:7400"]).is_ok());
    assert!(matches!(client(&["https://ash:7400", "HTTP://birch:7400"]), Err(Error::Setup(_))));
}

#[test]
fn a_plain_store_is_refused_where_the_environment_forbids_it() {
    let site = Site::new("");
    let mut coordinator = site.command(&["coordinator", "--store=s3://bucket?endpoints=http://127.0.0.1:1"]);
    let mut process = Process::spawn(coordinator.env("AWS_ALLOW_HTTP", "false"));
    assert!(!process.wait().success() && process.output().contains("AWS_ALLOW_HTTP"), "{}", process.output());
}

#[test]
fn a_badly_written_property_is_named_by_its_line_alone() {
    let site = Site::new("");
    for line in [
        "sasl.password hunter2",
        "sasl.password: hunter2==",
        "hunter2=",
        "security.protocol=SASL_SSL sasl.password=hunter2",
        "sasl.mechanism=PLAIN, sasl.password=hunter2",
        "sasl.mechanism=hunter2\nsecurity.protocol=SASL_PLAINTEXT",
    ] {
        fs::write(site.folder.path().join("login"), format!("# Kafka\n{line}")).unwrap();
        let mut command = site.command(&["convert", "--from=kafka://127.0.0.1:1?properties=login"]);
        let mut process = Process::spawn(command.current_dir(&site.folder));
        assert!(!process.wait().success());
        let output = process.output();
        assert!(output.contains("line 2 of login") && !output.contains("hunter2"), "{output}");
    }
}

#[test]
fn a_node_of_kafka_takes_its_secrets_from_a_file_and_repeats_none() {
    let folder = tempfile::tempdir().unwrap();
    let node = |settings: &str| {
        fs::write(folder.path().join("login"), format!("# Kafka\n\n{settings}")).unwrap();
        let mut command = tidewater(&["kafka", "node", "--id=2", "--host=127.0.0.1", "--controllers=1@127.0.0.1:2"]);
        command.args(["--dir=kafka", "--settings=login"]).current_dir(&folder);
        command
    };
    assert_refused(&mut node("listeners=PLAINTEXT://:1"), "--insecure");
    let mut process = Process::spawn(node("ssl.key.password: hunter2=").arg("--set=ssl.keystore.password=hunter2"));
    assert!(!process.wait().success());
    let output = process.output();
    assert!(output.contains("line 3 of login") && output.contains("move it to --settings"), "{output}");
    assert!(!output.contains("hunter2"), "{output}");
}

#[test]
fn a_password_may_look_like_the_name_of_a_property() {
    let login = tempfile::NamedTempFile::new().unwrap();
    fs::write(&login, "sasl.password=my.password").unwrap();
    let spec = format!("kafka://127.0.0.1:1?properties={}", login.path().display());
    assert!(spec.parse::<tidewater_storage::LogSpec>().is_ok());
}

#[test]
fn the_samples_reach_the_log_by_mutual_tls_and_keep_their_secrets_private() {
    for sample in [
        include_str!("../../../../deploy/tidewater.toml"),
        include_str!("../../../../deploy/kubernetes/tidewater.toml"),
    ] {
        assert!(!sample.contains("log = ") && sample.lines().any(|line| line.starts_with("node_certificate = ")));
    }
    let steps = include_str!("../../../../docs/operating/deploy.md").lines().filter(|line| line.starts_with("    "));
    let copies = Vec::from_iter(steps.filter(|line| line.contains("/etc/tidewater/environment")));
    assert!(!copies.is_empty() && copies.iter().all(|line| line.contains("install -m 600")), "{copies:?}");
}
