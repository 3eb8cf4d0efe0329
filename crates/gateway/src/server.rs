//! Connections: accepting them, how slow they may be, and TLS.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

use crate::limits::{HEAD_BYTES_MAX, HEAD_LIMIT, SEND_STALL_LIMIT};
use crate::seats::{Seat, Seats};

/// Where a request came from.
#[derive(Clone, Copy)]
pub struct Peer(pub IpAddr);

pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router) -> Infallible {
    let seats = Seats::default();
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok((stream, address)) => (stream, address.ip()),
            Err(error) => {
                // Most likely there are no file descriptors left, and strangers must not be the ones to keep them.
                tracing::warn!(%error, "cannot accept a connection");
                seats.make_way();
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            }
        };
        let (seat, tls, router) = (Arc::new(seats.admit(peer)), tls.clone(), router.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = attend(stream, Peer(peer), seat.clone(), tls, router) => {}
                () = seat.closed() => {}
            }
        });
    }
}

async fn attend(stream: TcpStream, peer: Peer, seat: Arc<Seat>, tls: Option<TlsAcceptor>, router: Router) {
    stream.set_nodelay(true).ok();
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(SEND_STALL_LIMIT));
    let stream = Box::pin(stream);
    match tls {
        None => converse(stream, peer, seat, router).await,
        Some(tls) => {
            if let Ok(Ok(stream)) = tokio::time::timeout(HEAD_LIMIT, tls.accept(stream)).await {
                converse(stream, peer, seat, router).await;
            }
        }
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, peer: Peer, seat: Arc<Seat>, router: Router) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_LIMIT).max_buf_size(HEAD_BYTES_MAX).title_case_headers(true);
    let service = TowerToHyperService::new((Extension(peer), Extension(seat)).layer(router));
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "a connection ended badly");
    }
}
