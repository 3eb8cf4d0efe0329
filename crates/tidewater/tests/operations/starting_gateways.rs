//! A gateway that listens, and has yet to join its cluster.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process};
use tidewater_client::Wanted;
use tidewater_harness::PATIENCE;

use crate::roles::Site;

#[tokio::test]
async fn an_order_without_a_condition_that_lay_in_a_gateway_frozen_as_it_started_undoes_no_later_one() {
    let site = Site::new("");
    let _cluster = ["gateway", "coordinator", "worker"].map(|role| site.start(&[role]));
    site.client().status(Wanted::LATEST).await.unwrap();
    let address = format!("127.0.0.1:{}", site.ports.at(2));
    let (starting, began) = (site.start(&["gateway", "--listen", &address]), Instant::now());
    // With any pause between the tries, it would have joined.
    let mut socket = loop {
        match TcpStream::connect(&address) {
            Ok(socket) => break socket,
            Err(error) => assert!(began.elapsed() < PATIENCE, "{error}"),
        }
    };
    kill_process(starting.pid(), Signal::STOP).unwrap();
    let order = r#"{"bytes_per_s": 1}"#;
    let headers = format!("Host: {address}\r\nContent-Type: application/json\r\nConnection: close");
    write!(socket, "POST /v1/admin/migration HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{order}", order.len())
        .unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    site.client().cap_migration(Some(2)).await.unwrap();
    kill_process(starting.pid(), Signal::CONT).unwrap();

    // A gateway that had begun to wait for the request may have given up on it by now.
    let answer = std::io::read_to_string(socket).unwrap_or_default();
    assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 503"), "{answer}");
    site.await_control(|state| state.orders().migration_bytes_per_s == Some(2)).await;
}
