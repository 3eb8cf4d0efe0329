//! Connections: how many there may be, how slow they may be, and TLS.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

use crate::limits::{CONNECTIONS_MAX, HEAD_BYTES_MAX, HEAD_LIMIT, PEER_CONNECTIONS_MAX, SEND_STALL_LIMIT};

/// Where a request came from.
#[derive(Clone, Copy)]
pub struct Peer(pub IpAddr);

pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router) -> Infallible {
    let seats = Arc::new(Mutex::new(Seats::default()));
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok((stream, address)) => (stream, address.ip()),
            Err(error) => {
                // Most likely there are no file descriptors left, and there will be again soon.
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        if seats.lock().take(peer) {
            let (seats, tls, router) = (seats.clone(), tls.clone(), router.clone());
            tokio::spawn(async move {
                attend(stream, Peer(peer), tls, router).await;
                seats.lock().leave(peer);
            });
        }
    }
}

async fn attend(stream: TcpStream, peer: Peer, tls: Option<TlsAcceptor>, router: Router) {
    stream.set_nodelay(true).ok();
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(SEND_STALL_LIMIT));
    let stream = Box::pin(stream);
    match tls {
        None => converse(stream, peer, router).await,
        Some(tls) => {
            if let Ok(Ok(stream)) = tokio::time::timeout(HEAD_LIMIT, tls.accept(stream)).await {
                converse(stream, peer, router).await;
            }
        }
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, peer: Peer, router: Router) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_LIMIT).max_buf_size(HEAD_BYTES_MAX).title_case_headers(true);
    let service = TowerToHyperService::new(Extension(peer).layer(router));
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "a connection ended badly");
    }
}

/// The open connections, counted by address so that one host cannot take them all.
#[derive(Default)]
struct Seats {
    taken: usize,
    by_peer: HashMap<IpAddr, usize>,
}

impl Seats {
    fn take(&mut self, peer: IpAddr) -> bool {
        let held = self.by_peer.get(&peer).copied().unwrap_or(0);
        let free = self.taken < CONNECTIONS_MAX && held < PEER_CONNECTIONS_MAX;
        if free {
            self.taken += 1;
            self.by_peer.insert(peer, held + 1);
        }
        free
    }

    fn leave(&mut self, peer: IpAddr) {
        self.taken -= 1;
        if let Some(held @ 2..) = self.by_peer.remove(&peer) {
            self.by_peer.insert(peer, held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_host_cannot_take_every_connection() {
        let (greedy, other) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        let mut seats = Seats::default();
        assert_eq!((0..CONNECTIONS_MAX).filter(|_| seats.take(greedy)).count(), PEER_CONNECTIONS_MAX);
        assert!(seats.take(other));
        seats.leave(greedy);
        assert!(seats.take(greedy) && !seats.take(greedy));
    }
}
