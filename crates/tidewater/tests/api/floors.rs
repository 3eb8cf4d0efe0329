//! Reads that bring no `min_superstep`.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

#[tokio::test]
async fn a_read_with_no_floor_is_not_older_than_another_gateways_answer() {
    let cluster = start(&["--workers", "2"]).await;
    let (first, second) =
        (Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE), cluster.node("gateway-1"));
    let address = cluster.gateways()[1].trim_start_matches("http://");
    let paths = ["status", "subscribers/1", "rings", "suspects", "export/edges"];
    for (path, round) in paths.repeat(4).into_iter().zip(0..) {
        // The request waits in the socket, so that the gateway has it before any word of the new supersteps.
        let mut connection = TcpStream::connect(address).await.unwrap();
        second.freeze();
        let mut shown = 0;
        for seq in 3 * round..3 * round + 3 {
            let position = first.write(&Batch::numbered(Source::new("a").unwrap(), seq, [Change::Flag(seq)])).await;
            shown = first.status(Wanted::including(position.unwrap())).await.unwrap().superstep;
        }
        let request = format!("GET /v1/{path}?wait_ms=120000 HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
        connection.write_all(request.as_bytes()).await.unwrap();
        second.thaw();
        let mut answer = String::new();
        // A gateway may close a connection that has been silent for long, and a recovery refuses a pin.
        drop(connection.read_to_string(&mut answer).await);
        if let Some(superstep) = answer.lines().find_map(|line| line.strip_prefix("Tidewater-Superstep: ")) {
            assert!(superstep.parse::<u64>().unwrap() >= shown, "after superstep {shown}: {answer}");
        } else {
            assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 503"), "{answer}");
        }
    }
}

#[tokio::test]
async fn without_the_control_log_every_read_needs_a_floor_and_0_will_do() {
    let cluster = start(&["--workers", "1"]).await;
    apply(&cluster, "a", &test_vector()).await;
    let others = [vec![cluster.node("worker-0")], cluster.coordinators()].concat();
    others.iter().for_each(tidewater_harness::Node::freeze);

    let document = get(&cluster, "/openapi.json").await.json();
    let mut refusals = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            if operation["parameters"].as_array().into_iter().flatten().any(|it| it["name"] == "min_superstep") {
                let path = path.replace("{id}", "1").replace("{label}", "1").replace("{table}", "edges");
                let method = method.to_uppercase().parse().unwrap();
                let needed = match &*path {
                    "/v1/alerts" => "&threshold=1",
                    "/v1/numbers" => "&text=0&region=GB",
                    _ => "",
                };
                let path = format!("{path}?wait_ms=0{needed}");
                refusals.push(tokio::spawn(Reply::to(request(&cluster, method, &path))));
            }
        }
    }
    assert!(refusals.len() > 10);
    for refusal in refusals {
        refusal.await.unwrap().assert_refused(503, "brought no min_superstep");
    }
    assert_eq!(get(&cluster, "/v1/status?min_superstep=0").await.status, 200);

    // A new client has no floor, and the last known status gives it none.
    let client = cluster.client().with_patience(std::time::Duration::ZERO);
    client.with_patience(PATIENCE).last_known_status(false).await.unwrap();
    // None is ever answered. On a busy machine, a client without patience may give up before it hears why.
    let are_all_told_why = async || {
        let refusals = tokio::join!(
            async { client.subscriber(1, Wanted::LATEST).await.err() },
            async { client.lookup(&[1], Wanted::LATEST).await.err() },
            async { client.status(Wanted::LATEST).await.err() },
        );
        let refusals = <[_; 3]>::from(refusals).map(|refusal| refusal.expect("it was answered"));
        let heard = refusals.iter().filter(|it| !matches!(it, tidewater_client::Error::Unreachable { .. }));
        heard.inspect(|it| assert!(it.to_string().contains("brought no min_superstep"), "{it}")).count() == 3
    };
    eventually("each read is told that it needs a floor", are_all_told_why).await;
    std::thread::scope(|threads| {
        threads.spawn(|| run(&cluster, &["get", "1"]).unwrap_err());
        assert!(run(&cluster, &["status"]).unwrap().contains("10 edges"));
    });
    others.iter().for_each(tidewater_harness::Node::thaw);
}
