//! Metrics and health checks for the roles that serve no HTTP of their own: workers, coordinators and feeds.
//!
//! The port is plain HTTP and asks for no token. It tells only a process's own figures, and can change nothing.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

/// A connection carries one request and has this long, so whoever holds connections open takes little, and not for long.
const CONNECTION_LIMIT: Duration = Duration::from_secs(2);
/// Beyond this the oldest is closed, so that silent connections never keep a probe waiting.
const CONNECTIONS_MAX: usize = 64;
const REQUEST_BYTES_MAX: usize = 16 << 10;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Whether a process is doing its work, or else why not.
pub type Readiness = Result<(), String>;

/// Serves `/metrics`, `/healthz` and `/readyz` at an address, if one is given. `look` adds the role's figures.
pub async fn serve(address: Option<SocketAddr>, look: impl Fn(&mut Registry) -> Readiness) -> Result<Infallible> {
    let Some(address) = address else { return std::future::pending().await };
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot serve metrics on {address}"))?;
    tracing::info!("serving metrics on {}", listener.local_addr()?);
    Ok(serve_on(listener, CONNECTION_LIMIT, look).await)
}

async fn serve_on(listener: TcpListener, limit: Duration, look: impl Fn(&mut Registry) -> Readiness) -> Infallible {
    let look = &look;
    let connections = futures::stream::repeat(()).then(async |()| {
        // Requests that have arrived are read before the next connection can evict them.
        tokio::task::yield_now().await;
        listener.accept().await
    });
    // Dropping a sender closes its connection.
    let mut open = VecDeque::<oneshot::Sender<()>>::new();
    let connections = connections.filter_map(async |accepted| {
        if accepted.is_err() {
            tokio::time::sleep(ACCEPT_PAUSE).await;
        }
        accepted.ok()
    });
    let serving = connections.for_each_concurrent(None, |(stream, _)| {
        open.retain(|connection| !connection.is_closed());
        if open.len() == CONNECTIONS_MAX {
            open.pop_front();
        }
        let (sender, evicted) = oneshot::channel();
        open.push_back(sender);
        async move {
            let service = service_fn(async |request| answer(&request, look));
            let mut http = http1::Builder::new();
            http.keep_alive(false).max_buf_size(REQUEST_BYTES_MAX);
            tokio::select! {
                _ = tokio::time::timeout(limit, http.serve_connection(TokioIo::new(stream), service)) => {}
                _ = evicted => {}
            }
        }
    });
    serving.await;
    unreachable!("connections never run out")
}

/// Adds a figure that is read anew for each scrape.
pub fn gauge(registry: &mut Registry, name: &str, help: &str, value: u64) {
    registry.register(name, help, ConstGauge::new(value));
}

fn answer<B>(
    request: &Request<B>,
    look: impl Fn(&mut Registry) -> Readiness,
) -> Result<Response<String>, hyper::http::Error> {
    let mut registry = Registry::with_prefix("tidewater");
    let readiness = look(&mut registry);
    let plain = |status, text: &str| Response::builder().status(status).body(format!("{text}\n"));
    match (request.uri().path(), readiness) {
        ("/healthz", _) | ("/readyz", Ok(())) => plain(StatusCode::OK, "ok"),
        ("/readyz", Err(why)) => plain(StatusCode::SERVICE_UNAVAILABLE, &why),
        ("/metrics", readiness) => {
            gauge(&mut registry, "ready", "1 while this process's /readyz answers 200", readiness.is_ok().into());
            let mut text = String::new();
            encode(&mut text, &registry).expect("a string can always be written");
            let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
            Response::builder().header(CONTENT_TYPE, kind).body(text)
        }
        _ => plain(StatusCode::NOT_FOUND, "this port serves /metrics, /healthz and /readyz"),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn silent_connections_make_way_for_a_probe() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let probing = async {
            let mut silent = Vec::new();
            for _ in 0..CONNECTIONS_MAX + 8 {
                silent.push(TcpStream::connect(address).await.unwrap());
            }
            let (mut probe, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
            probe.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").await.unwrap();
            probe.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
            assert_eq!(silent[0].read(&mut [0]).await.unwrap(), 0);
        };
        // No connection runs out of time, so only being evicted can make room.
        let serving = serve_on(listener, Duration::from_secs(3600), |_| Ok(()));
        let probing = tokio::time::timeout(Duration::from_secs(30), probing);
        tokio::select! {
            outcome = probing => outcome.expect("the probe waits behind the silent connections"),
            never = serving => match never {},
        }
    }
}
