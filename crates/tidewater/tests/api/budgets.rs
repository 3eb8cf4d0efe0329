//! A token that has taken all that it can is refused, and nobody else is.

use std::io::Write;
use std::net::TcpStream;
use std::time::Instant;

use reqwest::Response;
use serde_json::json;
use tempfile::TempDir;
use tidewater_client::Credentials;
use tidewater_gateway::{Role, issue_token};

use super::*;

const FAR_FUTURE: &str = "min_cutoff=999999&wait_ms=600000";

/// A cluster with a star of long numbers, a greedy reader, and an admin who must not notice.
struct Tenants {
    cluster: Cluster,
    greedy: String,
    admin: String,
    _secrets: TempDir,
}

impl Tenants {
    async fn start() -> Self {
        let secrets = TempDir::new().unwrap();
        let [tokens, settings] = ["tokens", "settings"].map(|name| secrets.path().join(name));
        let [greedy, admin] = [Role::Reader, Role::Admin].map(|it| issue_token(&tokens, &it.to_string(), it).unwrap());
        std::fs::write(&settings, format!("[gateway]\ntokens = {tokens:?}")).unwrap();
        let cluster = Cluster::start(BINARY, &["--workers", "2", "--config", settings.to_str().unwrap()]);
        let credentials = Credentials { token: Some(admin.clone()), authorities: None };
        let client = Client::with_credentials(&cluster.gateways()[..1], &credentials).unwrap().with_patience(PATIENCE);
        let star = Vec::from_iter((0..1000).map(|number| insert(1, u64::MAX - number, 1, 0)));
        let position = client.write(&Batch::numbered(Source::new("star").unwrap(), 0, star)).await.unwrap();
        client.status(Wanted::including(position)).await.unwrap();
        Self { cluster, greedy, admin, _secrets: secrets }
    }

    async fn ask(&self, token: &str, path: &str, body: Option<&Value>) -> Response {
        let request = request(&self.cluster, if body.is_some() { Method::POST } else { Method::GET }, path);
        let request = request.bearer_auth(token).header("content-type", "application/json");
        request.body(body.map(Value::to_string).unwrap_or_default()).send().await.unwrap()
    }

    /// Asks as the greedy reader, reading no answer, until it is refused for this budget.
    async fn exhaust(&self, path: &str, body: Option<&Value>, budget: &str) -> Vec<Response> {
        let (mut unread, began) = (Vec::new(), Instant::now());
        loop {
            let answer = self.ask(&self.greedy, path, body).await;
            match answer.status().as_u16() {
                200 => unread.push(answer),
                // A refusal takes nothing from the budget.
                status => {
                    let text = answer.text().await.unwrap();
                    assert!(matches!(status, 429 | 503), "{text}");
                    if status == 429 && text.contains("this token") && text.contains(budget) {
                        return unread;
                    }
                    eprintln!("{path} got {text}");
                }
            }
            assert!(unread.len() < 40 && began.elapsed() < PATIENCE, "there is no end to its {budget}");
        }
    }

    async fn assert_served(&self, path: &str, body: Option<&Value>) {
        assert_eq!(self.ask(&self.admin, path, body).await.status(), 200, "{path}");
    }

    fn connect(&self) -> TcpStream {
        TcpStream::connect(self.cluster.gateways()[0].trim_start_matches("http://")).unwrap()
    }
}

#[tokio::test]
async fn pins_feeds_and_unread_answers_count_against_their_own_token() {
    let tenants = Tenants::start().await;
    let (nothing, twenty_megabytes) = (json!({}), json!({ "ids": vec![1; 1000] }));
    for (path, body, budget) in [
        ("/v1/pins", Some(&nothing), "pins"),
        ("/v1/alerts?threshold=500", None, "feeds"),
        ("/v1/neighbourhoods?limit=1000", Some(&twenty_megabytes), "unread answers"),
    ] {
        let _unread = tenants.exhaust(path, body, budget).await;
        tenants.assert_served(path, body).await;
    }
}

#[tokio::test]
async fn requests_that_wait_take_nothing_from_other_tokens() {
    let (tenants, ids) = (Tenants::start().await, json!({ "ids": [1] }));
    let send = |head: &str, body_bytes: usize| {
        let (mut stream, token, body) = (tenants.connect(), &tenants.greedy, ids.to_string() + &" ".repeat(body_bytes));
        let headers = format!("Authorization: Bearer {token}\r\nContent-Type: application/json");
        let request =
            format!("{head}{FAR_FUTURE} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes()).unwrap();
        stream
    };
    let _lookups = Vec::from_iter((0..150).map(|_| send("POST /v1/lookup?", 500 << 10)));
    // A lookup that is refused for its body gives its place back, so no fixed number of these is sure to fill the
    // share.
    let ask_for_rings = |_| send("GET /v1/rings?limit=1001&", 0);
    let mut rings = Vec::from_iter((0..300).map(ask_for_rings));
    loop {
        let answer = tenants.ask(&tenants.greedy, "/v1/status?min_cutoff=999999&wait_ms=500", None).await;
        if answer.status() == 429
            && answer.text().await.is_ok_and(|it| it.contains("this token") && it.contains("reads that wait"))
        {
            break;
        }
        assert!(rings.len() < 1_000, "there is no end to its reads that wait");
        rings.extend((0..50).map(ask_for_rings));
    }

    tenants.assert_served("/v1/lookup", Some(&json!({ "ids": vec![u64::MAX; 10_000] }))).await;
    for path in ["/v1/export/edges", "/v1/log?cutoff=1", "/v1/rings?limit=1001"] {
        tenants.assert_served(path, None).await;
    }
    assert_eq!(tenants.ask(&tenants.admin, "/v1/status?min_cutoff=999999&wait_ms=1", None).await.status(), 503);
}
