//! Operators' orders. One that was held up, as in a frozen gateway, undoes no later one.

use std::io::Write;
use std::net::TcpStream;

use serde_json::json;
use tidewater_client::Conditions;
use tidewater_harness::Process;

use super::gate::Gate;
use super::*;

#[tokio::test]
async fn every_order_that_another_has_overtaken_is_refused() {
    let cluster = start(&["--workers=2", "--window=7d", "--programs=fraud,wcc"]).await;
    let client = cluster.client();
    let revision = async || client.serving().await.unwrap().orders_revision;
    for (path, order) in [
        ("migration", json!({"bytes_per_s": 0})),
        ("retire", json!({"worker": "worker-1", "retired": true})),
        ("program", json!({"program": "wcc", "on": false})),
        ("advance", json!({"until": "now"})),
        ("shadow/start", json!({})),
        ("shadow/stop", Value::Null),
        ("shadow/promote", Value::Null),
        ("trust", json!({"replica": 0})),
    ] {
        let earlier = revision().await;
        // This changes nothing, since the program is on.
        client.switch_program("wcc", true).await.unwrap();
        let later = revision().await;
        eventually("a final answer", async || {
            let held_up = request(&cluster, Method::POST, &format!("/v1/admin/{path}")).body(order.to_string());
            let held_up =
                held_up.header("content-type", "application/json").header("tidewater-orders-revision", earlier);
            let status = Reply::to(held_up).await.status;
            assert!(matches!(status, 412 | 503), "{path} got {status}");
            status == 412
        })
        .await;
        assert_eq!(revision().await, later, "{path}");
    }
}

#[tokio::test]
async fn an_order_without_a_condition_that_lay_in_a_frozen_gateway_undoes_no_later_one() {
    let cluster = start(&["--workers=1"]).await;
    let (address, other) = (cluster.gateways()[0].trim_start_matches("http://"), &cluster.gateways()[1..]);
    let other = Client::new(other).unwrap().with_patience(PATIENCE);
    let send = |path: &str, order: Value| {
        let (mut socket, body) = (TcpStream::connect(address).unwrap(), order.to_string());
        let headers = format!("Host: {address}\r\nContent-Type: application/json\r\nConnection: close");
        write!(socket, "POST /v1/admin/{path} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
            .unwrap();
        socket
    };
    cluster.node("gateway-0").freeze();
    let held_up =
        [send("migration", json!({"bytes_per_s": 1})), send("hand-over", json!({"source": "desk", "token": "ann"}))];
    tokio::time::sleep(Duration::from_secs(1)).await;
    other.cap_migration(Some(2)).await.unwrap();
    other.hand_over(Source::new("desk").unwrap(), "bob").await.unwrap();
    cluster.node("gateway-0").thaw();
    for answer in held_up.map(|socket| std::io::read_to_string(socket).unwrap()) {
        assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
    }
    apply(&cluster, "later", &test_vector()).await;
    assert_eq!(get(&cluster, "/v1/status").await.json()["orders"]["migration_bytes_per_s"], 2);
    let sources = get(&cluster, "/v1/sources").await;
    assert!(sources.text().contains("\"bob\""), "{}", sources.text());
}

#[tokio::test]
async fn an_order_that_follows_the_answer_to_another_is_taken_just_after_a_pause() {
    let cluster = start(&["--workers=1"]).await;
    let cap = async |cap: u64| {
        post(&cluster, "/v1/admin/migration", "application/json", json!({"bytes_per_s": cap}).to_string()).await
    };
    // On a busy machine the control log may be too slow for an order, and then the pause proves nothing.
    eventually("two orders after a pause", async || {
        cluster.node("gateway-0").freeze();
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.node("gateway-0").thaw();
        if cap(1).await.status != 200 {
            return false;
        }
        let second = cap(2).await;
        assert!(!second.text().contains("held the order up"), "{}", second.text());
        second.status == 200
    })
    .await;
}

#[tokio::test]
async fn clients_that_give_orders_at_once_all_succeed() {
    let cluster = start(&["--workers=1"]).await;
    let client = cluster.client();
    futures::future::try_join_all((1..=4).map(|cap| client.cap_migration(Some(cap)))).await.unwrap();
}

#[tokio::test]
async fn retire_returns_only_once_no_pin_needs_the_worker() {
    let cluster = start(&["--workers=4", "--programs=degrees"]).await;
    let client = cluster.client();
    apply(&cluster, "calls", &test_vector()).await;
    // The leader leaves by a new epoch, and any other by a term.
    for rank in [2, 0] {
        let name = client.status_by_worker(Wanted::LATEST).await.unwrap().value.workers.remove(rank).name;
        let pin = client.pin(Wanted::LATEST).await.unwrap();
        let mut command = Process::spawn(Command::new(BINARY).args(["retire", &name, "--url", &cluster.gateways()[0]]));
        eventually("the wait for the pin", async || {
            pin.query::<Value>("SELECT count(*) FROM edges").await.unwrap();
            assert!(command.ended().is_none(), "{}", command.output());
            command.output().contains("waiting for the exports and pins")
        })
        .await;
        eventually("the status", async || get(&cluster, "/v1/status").await.json()["left_out"][&name] == "retiring")
            .await;
        pin.release().await;
        assert!(command.wait().success());
    }
}

#[tokio::test]
async fn a_pause_of_a_retiring_worker_does_not_end_the_wait_for_its_pins() {
    for is_paused_first in [false, true] {
        let cluster = start(&["--workers=3", "--programs=degrees"]).await;
        let client = cluster.client();
        apply(&cluster, "calls", &test_vector()).await;
        let name = client.status_by_worker(Wanted::LATEST).await.unwrap().value.workers.remove(2).name;
        let (pin, worker) = (client.pin(Wanted::LATEST).await.unwrap(), cluster.node(&name));
        if is_paused_first {
            // The coordinator learns of the pin from a heartbeat, of which there are many in this time.
            tokio::time::sleep(Duration::from_secs(2)).await;
            worker.freeze();
        }
        let mut command = Process::spawn(Command::new(BINARY).args(["retire", &name, "--url", &cluster.gateways()[0]]));
        eventually("the wait for the pin", async || {
            assert!(command.ended().is_none(), "{}", command.output());
            command.output().contains("waiting for the exports and pins")
        })
        .await;
        if !is_paused_first {
            worker.freeze();
            // This is twice the time after which a worker is silent.
            tokio::time::sleep(Duration::from_secs(4)).await;
        }
        worker.thaw();
        assert!(command.ended().is_none(), "{}", command.output());
        pin.release().await;
        assert!(command.wait().success());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_a_rule_that_is_delayed_on_its_way_undoes_no_later_one() {
    let cluster = start(&["--workers=1"]).await;
    let (gate, colleague) = (Gate::to(&cluster), cluster.client());
    let delayed = Client::new([&gate.url]).unwrap().with_patience(PATIENCE);
    let from = |score: u32| Conditions { when: format!("score >= {score}"), until: None };
    for (wanted, meanwhile) in [(Some(700), "high"), (None, "high"), (Some(700), "other"), (None, "other")] {
        colleague.create_rule("high", from(800), true).await.unwrap();
        gate.hold("POST /v1/rules/");
        let late = async {
            match wanted {
                Some(score) => delayed.create_rule("high", from(score), true).await.map(drop),
                None => delayed.drop_rule("high").await,
            }
        };
        let later = async {
            gate.await_request().await;
            colleague.create_rule(meanwhile, from(600), true).await.unwrap();
            gate.open();
        };
        let (outcome, ()) = tokio::join!(late, later);
        let stored = colleague.rules().await.unwrap().into_iter().find(|it| it.name == "high").map(|it| it.conditions);
        if meanwhile == "high" {
            assert_eq!(stored, Some(from(600)));
            assert!(outcome.unwrap_err().to_string().contains("changed the rule high"));
        } else {
            outcome.unwrap();
            assert_eq!(stored, wanted.map(from));
        }
    }
}
